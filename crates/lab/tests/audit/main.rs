//! Scripts, histories, the audit, the report and the generator, as their users meet them.

mod chain;
mod closes;
mod files;
mod generated;
mod payments;
mod report;
mod run;
mod sales;
