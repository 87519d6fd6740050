//! The thread on which the app's logger runs, so that nothing it does can reach a wallet's call.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, channel, sync_channel};
use std::sync::{Arc, Mutex, OnceLock};
use std::thread::{self, ThreadId};
use std::time::Duration;
use std::{io, mem, process};

use crate::logging::{LogLevel, WalletLogger};

/// Past this, lines are dropped and counted.
const MAX_WAITING_LINES: usize = 1000;
/// For the lines that wait, and then again for the one that the logger has.
const PATIENCE: Duration = Duration::from_secs(2);

struct Line {
    lost_before: u64,
    level: LogLevel,
    text: String,
}

pub struct LogThread {
    logger: Arc<dyn WalletLogger>,
    lines: SyncSender<Line>,
    lost: u64,
    is_given_up: Arc<AtomicBool>,
    /// Closed as the thread ends.
    ended: Receiver<()>,
    thread: Arc<OnceLock<ThreadId>>,
    process: u32,
}

/// Only the library's own Python code uses it.
#[derive(uniffi::Object)]
pub struct LogLoop(Mutex<Option<Box<dyn FnOnce() + Send>>>);

#[uniffi::export]
impl LogLoop {
    /// Gives the logger its lines, until it is replaced.
    fn run(&self) {
        let work = self.0.lock().ok().and_then(|mut it| it.take());
        work.into_iter().for_each(|work| work());
    }
}

impl LogThread {
    pub fn start(logger: Arc<dyn WalletLogger>) -> io::Result<Self> {
        let (log, work) = Self::unstarted(logger);
        thread::Builder::new().name("tallyfern-log".into()).spawn(move || work.run())?;
        Ok(log)
    }

    /// The caller finds a thread for the loop.
    pub fn unstarted(logger: Arc<dyn WalletLogger>) -> (Self, LogLoop) {
        let ((lines, waiting), (running, ended)) = (sync_channel(MAX_WAITING_LINES), channel());
        let (is_given_up, thread) = (Arc::new(AtomicBool::new(false)), Arc::new(OnceLock::new()));
        let (its_logger, must_stop, its_thread) =
            (logger.clone(), is_given_up.clone(), thread.clone());
        let work = move || {
            its_thread.get_or_init(|| thread::current().id());
            let wanted = waiting.iter().take_while(|_| !must_stop.load(Ordering::Relaxed));
            for Line { lost_before, level, text } in wanted {
                if lost_before > 0 {
                    let gap = format!("the logger fell behind, and missed lines={lost_before}");
                    let _ = its_logger.log(LogLevel::Warning, gap);
                }
                let _ = its_logger.log(level, text);
            }
            // Freeing the logger runs the app's code too.
            drop((its_logger, running));
        };
        let log =
            Self { logger, lines, lost: 0, is_given_up, ended, thread, process: process::id() };
        (log, LogLoop(Mutex::new(Some(Box::new(work)))))
    }

    /// It never waits.
    pub fn push(&mut self, level: LogLevel, text: String) {
        if self.is_lost_to_a_fork() {
            let Ok(own) = Self::start(self.logger.clone()) else { return };
            mem::replace(self, own).finish();
        }
        let sent = self.lines.try_send(Line { lost_before: self.lost, level, text });
        self.lost = if sent.is_ok() { 0 } else { self.lost + 1 };
    }

    /// Gives the logger a moment for its last lines.
    pub fn finish(self) {
        if self.is_lost_to_a_fork() {
            // The parent's thread may have had the channel locked.
            return mem::forget(self);
        }
        drop(self.lines);
        if self.thread.get() != Some(&thread::current().id()) {
            let _ = self.ended.recv_timeout(PATIENCE);
            self.is_given_up.store(true, Ordering::Relaxed);
            let _ = self.ended.recv_timeout(PATIENCE);
        }
    }

    fn is_lost_to_a_fork(&self) -> bool {
        self.process != process::id()
    }
}
