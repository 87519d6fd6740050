//! The library's log, passed to the app without its secrets.

use std::fmt::{self, Write};
use std::sync::{Arc, Mutex, Once};

use tallyfern_wallet::phone::text::harmless;
use tracing::field::{Field, Visit};
use tracing::subscriber::Interest;
use tracing::{Event, Level, Metadata, Subscriber, span};

use crate::forks::{CallsUnderWay, Held};
use crate::log_thread::{LogLoop, LogThread};

/// A field with any other name is left out, so that a new one cannot leak before it is listed.
const SHOWN_FIELDS: [&str; 11] = [
    "addresses",
    "budget_ms",
    "bytes",
    "cause",
    "error",
    "link",
    "link.relay",
    "outcome",
    "outputs",
    "payments",
    "stay",
];
const MAX_LINE_BYTES: usize = 1000;

static LOG: Mutex<Option<(LogThread, LogLevel)>> = Mutex::new(None);

#[derive(Clone, Copy, PartialEq, PartialOrd, uniffi::Enum)]
pub enum LogLevel {
    Warning,
    /// Each sync's start and end.
    Info,
    /// Each write, and each link that fails.
    Debug,
    /// Each frame's size.
    Trace,
}

impl From<Level> for LogLevel {
    fn from(level: Level) -> Self {
        match level {
            Level::ERROR | Level::WARN => Self::Warning,
            Level::INFO => Self::Info,
            Level::DEBUG => Self::Debug,
            Level::TRACE => Self::Trace,
        }
    }
}

#[derive(Debug, thiserror::Error, uniffi::Error)]
pub enum LogError {
    #[error("the line was not logged")]
    Failed,
}

impl From<uniffi::UnexpectedUniFFICallbackError> for LogError {
    fn from(_: uniffi::UnexpectedUniFFICallbackError) -> Self {
        Self::Failed
    }
}

/// It is called on a thread of its own, so it may block, or call a wallet.
#[uniffi::export(with_foreign)]
pub trait WalletLogger: Send + Sync {
    /// A failure loses the line, and nothing else.
    fn log(&self, level: LogLevel, line: String) -> Result<(), LogError>;
}

/// Gives `logger` the lines of all wallets in this process, down to `level`. With none, the log
/// stops. No line has a key, a word, an amount, a memo or a payee. The call waits a few seconds at
/// most for the last logger to take its lines.
#[uniffi::export]
fn set_logger(logger: Option<Arc<dyn WalletLogger>>, level: LogLevel) {
    replace_log(logger.and_then(|it| LogThread::start(it).ok()).map(|it| (it, level)));
}

/// As `set_logger`, for the library's own Python code, which runs the loop on a thread of Python's.
#[uniffi::export]
fn set_logger_with_loop(logger: Arc<dyn WalletLogger>, level: LogLevel) -> LogLoop {
    let (log, work) = LogThread::unstarted(logger);
    replace_log(Some((log, level)));
    work
}

fn replace_log(next: Option<(LogThread, LogLevel)>) {
    static INSTALLED: Once = Once::new();
    INSTALLED.call_once(|| {
        tracing::subscriber::set_global_default(ToApp).expect("the library has no other log");
    });
    let last = log().and_then(|mut log| std::mem::replace(&mut *log, next));
    // This runs the app's code, which must not find the lock taken.
    if let Some((thread, _)) = last {
        thread.finish();
    }
}

/// `None` in a child that was forked while another thread had the log.
fn log() -> Option<Held<'static, Option<(LogThread, LogLevel)>>> {
    static CALLS: CallsUnderWay = CallsUnderWay::none();
    Some(CALLS.begin().ok()?.lock(&LOG))
}

#[derive(Default)]
struct Line(String);

impl Visit for Line {
    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        let _ = match field.name() {
            "message" => write!(self.0, "{value:?}"),
            name if SHOWN_FIELDS.contains(&name) => write!(self.0, " {name}={value:?}"),
            _ => Ok(()),
        };
    }
}

struct ToApp;

impl Subscriber for ToApp {
    fn register_callsite(&self, _: &'static Metadata<'static>) -> Interest {
        Interest::sometimes()
    }

    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        let is_ours = metadata.is_event() && metadata.target().starts_with("tallyfern_");
        let level = LogLevel::from(*metadata.level());
        is_ours && log().is_some_and(|log| matches!(*log, Some((_, finest)) if level <= finest))
    }

    fn event(&self, event: &Event<'_>) {
        let mut line = Line::default();
        event.record(&mut line);
        let mut line = harmless(&line.0);
        line.truncate(line.floor_char_boundary(MAX_LINE_BYTES));
        if let Some(Some((thread, _))) = log().as_deref_mut() {
            thread.push((*event.metadata().level()).into(), line);
        }
    }

    // No span is ever enabled.
    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }
    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}
