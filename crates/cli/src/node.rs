//! `chain`, `relay` and `tower`: one node from its config file.

use std::num::{NonZeroU8, NonZeroUsize};
use std::path::PathBuf;
use std::process::ExitCode;

use clap::Args;

use crate::process::{self, LogFormat};

#[derive(Args)]
pub struct Options {
    /// The node's TOML file. Relative paths in it count from its folder.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Threads that serve the chain's connections. Relays and towers choose their own.
    #[arg(long, env = "TALLYFERN_THREADS", default_value = "2")]
    threads: NonZeroU8,
    /// How the log on standard error is written.
    #[arg(long, env = "TALLYFERN_LOG_FORMAT", default_value = "text", ignore_case = true)]
    log_format: LogFormat,
}

pub fn chain(options: &Options) -> anyhow::Result<ExitCode> {
    let config = tallyfern_simchain::Config::read(&options.config)?;
    serve(options, || block_on(options.threads.into(), tallyfern_simchain::run(config)))
}

pub fn tower(options: &Options) -> anyhow::Result<ExitCode> {
    let config = tallyfern_tower::Config::read(&options.config)?;
    serve(options, || block_on(NonZeroUsize::MIN, tallyfern_tower::run(config)))
}

pub fn relay(options: &Options) -> anyhow::Result<ExitCode> {
    let config = tallyfern_relay::Config::read(&options.config)?;
    serve(options, || tallyfern_relay::run(config, process::drain_log))
}

fn block_on(
    threads: NonZeroUsize,
    node: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let runtime = process::runtime(threads)?;
    let outcome = runtime.block_on(node);
    // A failed node must exit even if one of its threads is stuck on the disk.
    runtime.shutdown_background();
    outcome
}

/// No signal is handled: all that a node has acknowledged is on disk, so any end is a clean one.
fn serve(options: &Options, node: impl FnOnce() -> anyhow::Result<()>) -> anyhow::Result<ExitCode> {
    process::start_node_logging(options.log_format)?;
    process::raise_open_file_limit()?;
    let outcome = node().inspect_err(|_| {
        process::end_soon(|| std::process::exit(1));
        // A full queue would drop the last line.
        process::drain_log();
    });
    match (outcome, options.log_format) {
        (Err(error), LogFormat::Json) => {
            tracing::error!(error = format!("{error:#}"), "the node has stopped");
            process::drain_log();
            Ok(ExitCode::FAILURE)
        }
        (outcome, _) => outcome.map(|()| ExitCode::SUCCESS),
    }
}
