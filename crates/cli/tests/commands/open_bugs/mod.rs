//! Bugs of docs/known-issues.md. Each test asserts the right result, and is expected to fail.

mod reports;
