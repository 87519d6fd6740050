//! A timer that is good to a tenth of a millisecond. Tokio's rounds each wait up by one or two, and
//! a payment crosses the emulated link a dozen times.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use tokio::sync::Notify;

/// From this round trip on, Tokio's error is under one percent of it, and not worth a thread that
/// takes a third of the fleet's CPU.
const LONG_ROUND_TRIP_MS: u32 = 250;

pub(super) struct Alarm {
    is_precise: bool,
    set_for: Instant,
    settings: mpsc::Sender<Instant>,
    bell: Arc<Notify>,
}

impl Alarm {
    pub fn new(rtt_ms: u32) -> io::Result<Self> {
        let ((settings, set), bell) = (mpsc::channel::<Instant>(), Arc::new(Notify::new()));
        let ringer = bell.clone();
        thread::Builder::new().name("alarm".into()).spawn(move || {
            let mut wait = Duration::MAX;
            loop {
                wait = match set.recv_timeout(wait) {
                    Ok(due) => due.saturating_duration_since(Instant::now()),
                    Err(RecvTimeoutError::Timeout) => {
                        ringer.notify_one();
                        Duration::MAX
                    }
                    Err(RecvTimeoutError::Disconnected) => return,
                };
            }
        })?;
        Ok(Self {
            is_precise: rtt_ms < LONG_ROUND_TRIP_MS,
            set_for: Instant::now(),
            settings,
            bell,
        })
    }

    /// Never early, and safe to cancel. Without a time it waits for ever.
    pub async fn until(&mut self, due: Option<Instant>) {
        let Some(due) = due else { return std::future::pending().await };
        while let Some(now) = Some(Instant::now()).filter(|&now| now < due) {
            if !self.is_precise {
                return tokio::time::sleep_until(due.into()).await;
            }
            if self.set_for <= now || due < self.set_for {
                self.set_for = due;
                self.settings.send(due).expect("the thread lives as long as the sender");
            }
            self.bell.notified().await;
        }
    }
}
