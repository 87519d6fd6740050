//! The `tallyfern` command.

mod lab;
mod node;
mod process;
mod terminal;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// Payments between phones that are rarely online at the same time.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run the simulated chain.
    Chain(node::Options),
    /// Write a churn script to standard output.
    #[command(after_help = "Example:\n  tallyfern generate --phones 1000 --rate 40 > day.jsonl")]
    Generate(tallyfern_lab::generate::Options),
    /// Check a run's history against the promises.
    #[command(after_help = lab::EXIT_CODES)]
    Audit {
        /// The folder that `run` wrote.
        dir: PathBuf,
    },
}

impl Command {
    /// For the lab's commands, 1 means a broken promise and nothing else.
    fn error_code(&self) -> ExitCode {
        match self {
            Self::Generate(_) | Self::Audit { .. } => ExitCode::from(2),
            _ => ExitCode::FAILURE,
        }
    }

    fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Chain(options) => node::chain(&options),
            Self::Generate(options) => lab::generate(&options),
            Self::Audit { dir } => lab::audit(&dir),
        }
    }
}

fn main() -> ExitCode {
    let command = Cli::parse().command;
    let error_code = command.error_code();
    command.run().unwrap_or_else(|error| {
        terminal::warn(format_args!("error: {error:#}"));
        error_code
    })
}
