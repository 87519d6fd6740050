//! `scenario`.

use std::io;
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
    #[arg(long, value_name = "DIR", required_unless_present = "script_only")]
    out: Option<PathBuf>,
    // Off, as a scenario is meant to be played. It lets `run` or `remote` play the script: use it
    // to edit one, or for several machines. The gain was not measured (journal 059).
    /// Write the script to standard output, and play nothing.
    #[arg(long, conflicts_with_all = ["out", "judge_only"])]
    script_only: bool,
    // Off, as it needs a finished run. It gives the figures without a second one: use it after
    // `run` or `remote`. The gain was not measured (journal 059).
    /// Play nothing, and judge the finished run of this script in DIR.
    #[arg(long)]
    judge_only: bool,
}

pub fn run(Options { scenario, out, judge_only, .. }: &Options) -> anyhow::Result<ExitCode> {
    let Some(out) = out else {
        return scenarios::write_script(scenario, io::stdout().lock()).map(|()| ExitCode::SUCCESS);
    };
    let outcome = if *judge_only {
        scenarios::judge(scenario, out)?
    } else {
        process::raise_open_file_limit()?;
        let options = run::Options::new(local::this_program()?);
        scenarios::play(scenario, out, options)?
    };
    say(outcome.to_string().trim_end())?;
    Ok(match (outcome.report.violations, outcome.met_targets()) {
        (0, true) => ExitCode::SUCCESS,
        (0, false) => ExitCode::from(MISSED_TARGET),
        _ => ExitCode::FAILURE,
    })
}
