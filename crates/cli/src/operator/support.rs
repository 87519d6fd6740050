//! `support`: where is her money?

use std::process::ExitCode;

use clap::Args;
use tallyfern_admin::{CaseFinding, Explanation};
use tallyfern_wire::support::SupportCode;

use super::{Target, block_on};
use crate::terminal::{harmless, say};

#[derive(Args)]
#[command(after_help = "Example:\n  tallyfern support 0143 0905 5120 7738\n\n\
    Exit codes: 0 if her relay knows the code, 1 if it does not, 2 if it cannot be asked.")]
pub struct Options {
    /// The 16 digits that her wallet's `support-code` shows.
    #[arg(required = true)]
    code: Vec<String>,
    #[command(flatten)]
    target: Target,
    // Off, as people read the output. It gives programs fixed fields: use it in scripts (journal 9441).
    /// Print what the relay said, as one JSON object.
    #[arg(long)]
    json: bool,
}

pub fn run(Options { code, target, json }: &Options) -> anyhow::Result<ExitCode> {
    let (code, network): (SupportCode, _) = (code.join(" ").parse()?, target.network()?);
    let case = block_on(async { Ok(network.find_customer(code).await) })?;
    say(if *json { serde_json::to_string(&case)? } else { page(case.explain()) })?;
    Ok(match case.finding {
        CaseFinding::Found(_) => ExitCode::SUCCESS,
        CaseFinding::Unknown => ExitCode::FAILURE,
        _ => ExitCode::from(2),
    })
}

fn page(Explanation { summary, sections }: Explanation) -> String {
    let mut lines = vec![summary];
    for section in sections {
        lines.push(format!("\n{}", section.title));
        lines.extend(section.lines.iter().map(|it| format!("  {}", harmless(it))));
    }
    lines.join("\n")
}
