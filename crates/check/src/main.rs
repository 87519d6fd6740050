use std::fs::File;
use std::io::{self, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use clap::Parser;
use tallyfern_check::workload::Workload;
use tallyfern_check::{Blocks, Record, check};

#[derive(Parser)]
#[command(about)]
enum Command {
    /// Check a finished run. Exits with 1 on a violation, and 2 if there is no verdict.
    Record { dir: PathBuf },
    /// Print a script with uneven traffic, little room, lost phones, faults and a breach.
    Script(Workload),
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Record { dir } => check_folder(&dir),
        Command::Script(workload) => print_script(&workload),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}

fn check_folder(dir: &Path) -> anyhow::Result<ExitCode> {
    let open = |name| {
        let path = dir.join(name);
        File::open(&path).map(BufReader::new).with_context(|| format!("cannot open {path:?}"))
    };
    let record = Record::read(open("script.jsonl")?, open("history.jsonl")?)?;
    let mut blocks = Blocks::default();
    for block in tallyfern_simchain::read_blocks(&dir.join("chain"))? {
        let block = block?;
        blocks.add(block.height, block.txs);
    }
    let verdict = check(&record, &blocks);
    write!(io::stdout(), "{verdict}")?;
    Ok(if verdict.kinds().is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn print_script(workload: &Workload) -> anyhow::Result<ExitCode> {
    let mut out = BufWriter::new(io::stdout().lock());
    workload.lines().iter().try_for_each(|line| writeln!(out, "{line}"))?;
    out.flush()?;
    Ok(ExitCode::SUCCESS)
}
