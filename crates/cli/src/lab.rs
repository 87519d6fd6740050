//! `generate`, `run` and `audit`.

use std::io;
use std::path::Path;
use std::process::ExitCode;

use tallyfern_lab::report::Report;
use tallyfern_lab::{generate, run};

use crate::terminal::say;
use crate::{local, process};

pub const EXIT_CODES: &str =
    "Exit code: 0 if every promise held, 1 on a violation, 2 if there is no verdict.";

pub fn generate(options: &generate::Options) -> anyhow::Result<ExitCode> {
    match generate::write(options, io::stdout().lock()) {
        Err(error) if !is_closed_pipe(&error) => Err(error),
        _ => Ok(ExitCode::SUCCESS),
    }
}

pub fn run(script: &Path, out: &Path) -> anyhow::Result<ExitCode> {
    process::raise_open_file_limit()?;
    let options = run::Options::new(local::this_program()?);
    conclude(&run::run(script, out, options)?)
}

pub fn conclude(report: &Report) -> anyhow::Result<ExitCode> {
    say(report.to_string().trim_end())?;
    Ok(verdict(report.violations))
}

pub fn audit(dir: &Path) -> anyhow::Result<ExitCode> {
    let audit = tallyfern_lab::audit::audit(dir)?;
    say(audit.to_string().trim_end())?;
    Ok(verdict(audit.violations()))
}

fn verdict(violations: u64) -> ExitCode {
    if violations == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn is_closed_pipe(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
}
