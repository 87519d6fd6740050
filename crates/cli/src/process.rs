//! What a long-running command sets up first.

use std::io::{self, IsTerminal};
use std::num::NonZeroUsize;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use anyhow::Context;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::MakeWriter;

use crate::log_queue::LogQueue;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    /// One object a line.
    Json,
}

/// An operator may wait for the lines of these.
const ALWAYS_LOGGED: [&str; 2] =
    ["tallyfern_replica::machine::recovery=info", "tallyfern_relay::remains=info"];

/// How long a process that must end may take to say why.
const LAST_WORDS: Duration = Duration::from_secs(5);

static NODE_LOG: OnceLock<Arc<LogQueue>> = OnceLock::new();

/// Logs to standard error at `level`, unless `RUST_LOG` says otherwise.
pub fn start_logging(level: LevelFilter) {
    log_to(io::stderr, LogFormat::Text, level);
}

/// The same for a node, which goes on though nobody reads it.
pub fn start_node_logging(format: LogFormat) -> anyhow::Result<()> {
    let queue = LogQueue::start(io::stderr()).context("cannot start threads")?;
    log_to(NODE_LOG.get_or_init(|| queue).clone(), format, LevelFilter::INFO);
    Ok(())
}

/// For a process that is about to end: gives a slow reader time for the lines that are queued.
pub fn drain_log() {
    if let Some(queue) = NODE_LOG.get() {
        queue.drain(LAST_WORDS);
    }
}

/// Calls `end` if the process is still there soon, as standard error may block for ever.
pub fn end_soon(end: fn() -> !) {
    let wait = move || {
        thread::sleep(LAST_WORDS);
        end()
    };
    thread::Builder::new().spawn(wait).ok();
}

fn log_to(
    writer: impl for<'a> MakeWriter<'a> + Send + Sync + 'static,
    format: LogFormat,
    level: LevelFilter,
) {
    let wanted = EnvFilter::builder().with_default_directive(level.into()).from_env_lossy();
    let always = ALWAYS_LOGGED.map(|directive| directive.parse().expect("it is well formed"));
    let logger = tracing_subscriber::fmt()
        .with_env_filter(always.into_iter().fold(wanted, EnvFilter::add_directive))
        .with_writer(writer)
        .with_ansi(io::stderr().is_terminal())
        // Its report of a closed standard error would panic.
        .log_internal_errors(false);
    match format {
        LogFormat::Text => logger.init(),
        LogFormat::Json => logger.json().flatten_event(true).init(),
    }
}

/// Every phone is a socket, and the usual soft limit is 1,024.
pub fn raise_open_file_limit() -> anyhow::Result<()> {
    rlimit::increase_nofile_limit(u64::MAX).map(drop).context("cannot raise the open-file limit")
}

pub fn runtime(threads: NonZeroUsize) -> anyhow::Result<Runtime> {
    let runtime = Builder::new_multi_thread().worker_threads(threads.get()).enable_all().build();
    runtime.context("cannot start threads")
}

/// Runs `work` until it ends, or drops it at Ctrl-C or SIGTERM and gives `None`.
pub fn unless_stopped<T>(work: impl Future<Output = T>) -> anyhow::Result<Option<T>> {
    let runtime = runtime(NonZeroUsize::MIN)?;
    let outcome = runtime.block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            biased;
            _ = interrupt.recv() => Ok(None),
            _ = terminate.recv() => Ok(None),
            done = work => Ok(Some(done)),
        }
    });
    // A name lookup that is under way must not hold up the exit.
    runtime.shutdown_background();
    outcome
}
