//! The library's log, passed to the app without its secrets.

use std::fmt::{self, Write};
use std::sync::{Arc, Once, PoisonError, RwLock};

use tallyfern_wallet::phone::text::harmless;
use tracing::field::{Field, Visit};
use tracing::subscriber::Interest;
use tracing::{Event, Level, Metadata, Subscriber, span};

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

static LOGGER: RwLock<Option<(Arc<dyn WalletLogger>, LogLevel)>> = RwLock::new(None);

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

/// It is called inside the wallet's calls, so it must be quick, and must not call a wallet.
#[uniffi::export(with_foreign)]
pub trait WalletLogger: Send + Sync {
    /// A failure loses the line, and nothing else.
    fn log(&self, level: LogLevel, line: String) -> Result<(), LogError>;
}

/// Gives `logger` the lines of all wallets in this process, down to `level`. With none, the log
/// stops. No line has a key, a word, an amount, a memo or a payee.
#[uniffi::export]
fn set_logger(logger: Option<Arc<dyn WalletLogger>>, level: LogLevel) {
    static INSTALLED: Once = Once::new();
    INSTALLED.call_once(|| {
        tracing::subscriber::set_global_default(ToApp).expect("the library has no other log");
    });
    let mut kept = LOGGER.write().unwrap_or_else(PoisonError::into_inner);
    // Freeing the last one runs the app's code, which must not find the lock taken.
    let _last = std::mem::replace(&mut *kept, logger.map(|it| (it, level)));
    drop(kept);
}

fn logger_for(metadata: &Metadata<'_>) -> Option<Arc<dyn WalletLogger>> {
    let kept = LOGGER.read().unwrap_or_else(PoisonError::into_inner);
    let (logger, finest) = kept.as_ref()?;
    let is_ours = metadata.is_event() && metadata.target().starts_with("tallyfern_");
    (is_ours && LogLevel::from(*metadata.level()) <= *finest).then(|| logger.clone())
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
        logger_for(metadata).is_some()
    }

    fn event(&self, event: &Event<'_>) {
        let Some(logger) = logger_for(event.metadata()) else { return };
        let mut line = Line::default();
        event.record(&mut line);
        let mut line = harmless(&line.0);
        line.truncate(line.floor_char_boundary(MAX_LINE_BYTES));
        let _ = logger.log((*event.metadata().level()).into(), line);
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
