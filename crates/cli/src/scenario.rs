//! `scenario`.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Args;
use tallyfern_lab::{run, scenarios};

use crate::terminal::say;
use crate::{local, process};

pub const EXIT_CODES: &str = "Exit code: 0 if every promise held and every target was met, \
    1 on a violation, 2 if there is no verdict, 3 if only a target was missed.";
const MISSED_TARGET: u8 = 3;

#[derive(Args)]
#[group(skip)]
pub struct Options {
    #[command(flatten)]
    scenario: scenarios::Options,
    /// The folder for the script, the history, the figures and the nodes' files.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

pub fn run(Options { scenario, out }: &Options) -> anyhow::Result<ExitCode> {
    process::raise_open_file_limit()?;
    let options = run::Options::new(local::this_program()?);
    let runtime = process::runtime(options.fleet_threads)?;
    let outcome = runtime.block_on(scenarios::play(scenario, out, options))?;
    say(outcome.to_string().trim_end())?;
    Ok(match (outcome.report.violations, outcome.met_targets()) {
        (0, true) => ExitCode::SUCCESS,
        (0, false) => ExitCode::from(MISSED_TARGET),
        _ => ExitCode::FAILURE,
    })
}
