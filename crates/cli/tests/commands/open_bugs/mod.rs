//! Bugs of docs/known-issues.md. Each test asserts the right result, and is expected to fail.

mod deploy;
mod firms;
mod reports;
mod sales;

use serde_json::Value;

use crate::rig::Shell;

/// From the first line of this `kind` that the command prints.
#[track_caller]
fn field(shell: &Shell, command: &str, kind: &str, name: &str) -> Value {
    let lines = shell.json(command);
    let line = lines.iter().find(|it| it["kind"] == kind);
    line.unwrap_or_else(|| panic!("`{command}` gave no {kind}: {lines:?}"))[name].clone()
}
