//! A run's clock, and the history that is written by it.

use std::io;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use tallyfern_wire::Height;
use tokio::time::sleep_until;

use crate::history::{Event, Line, Writer};
use crate::script::{Millis, RunHeight};

const MAX_QUEUED_LINES: usize = 100_000;
/// Events are handed on this early, so that a busy moment of a reader makes none late.
const LOOKAHEAD: Duration = Duration::from_millis(200);
/// The `t` of all that happens during set-up.
const SET_UP_T: Millis = -1;

/// Cheap to clone. A thread of its own does the writing, so that a slow disk holds up no phone.
#[derive(Clone)]
pub struct Recorder {
    clock: Arc<Clock>,
    jobs: mpsc::SyncSender<Job>,
}

#[derive(Default)]
struct Clock {
    start: OnceLock<Instant>,
    base_height: AtomicU32,
    tip: AtomicU32,
}

enum Job {
    Write(Line),
    Flush(mpsc::Sender<io::Result<()>>),
}

impl Recorder {
    pub fn new(writer: Writer) -> io::Result<Self> {
        let (jobs, queue) = mpsc::sync_channel(MAX_QUEUED_LINES);
        thread::Builder::new().name("history".into()).spawn(move || {
            let mut outcome = Ok(());
            for job in queue {
                match job {
                    Job::Write(line) => outcome = outcome.and_then(|()| writer.write(&line)),
                    Job::Flush(done) => {
                        let so_far = std::mem::replace(&mut outcome, Ok(()));
                        done.send(so_far.and_then(|()| writer.flush())).ok();
                    }
                }
            }
        })?;
        Ok(Self { clock: Arc::default(), jobs })
    }

    /// The chain's own height that counts as 0.
    pub fn set_base(&self, height: Height) {
        self.clock.base_height.store(height, Relaxed);
        self.set_tip(height);
    }

    pub fn set_tip(&self, height: Height) {
        self.clock.tip.store(height, Relaxed);
    }

    pub fn tip(&self) -> Height {
        self.clock.tip.load(Relaxed)
    }

    /// Ends the set-up: `t` is 0 at `start`.
    pub fn start(&self, start: Instant) {
        self.clock.start.get_or_init(|| start);
    }

    pub fn has_started(&self) -> bool {
        self.clock.start.get().is_some()
    }

    /// Waits until a moment before an event with this `t` is due, and says when it is.
    pub async fn approach(&self, t: Millis) -> Instant {
        let after = Duration::from_millis(t.try_into().unwrap_or(0));
        let due = self.clock.start.get().map_or_else(Instant::now, |&start| start + after);
        if due > Instant::now() + LOOKAHEAD {
            sleep_until((due - LOOKAHEAD / 2).into()).await;
        }
        due
    }

    pub fn run_height(&self, height: Height) -> RunHeight {
        RunHeight::from(height) - RunHeight::from(self.clock.base_height.load(Relaxed))
    }

    pub fn chain_height(&self, height: RunHeight) -> Height {
        let height = height.saturating_add(self.clock.base_height.load(Relaxed).into());
        height.clamp(0, Height::MAX.into()) as Height
    }

    /// A line with the present time and height.
    pub fn line(&self, event: Event) -> Line {
        let t = self.clock.start.get().map_or(SET_UP_T, |at| at.elapsed().as_millis() as Millis);
        Line { t, height: self.run_height(self.tip()), event }
    }

    pub fn record(&self, event: Event) {
        self.write(self.line(event));
    }

    /// For what happened in the block at `height`.
    pub fn record_at(&self, height: Height, event: Event) {
        self.write(Line { height: self.run_height(height), ..self.line(event) });
    }

    /// A failure shows at the next [`Self::flush`].
    pub fn write(&self, line: Line) {
        self.jobs.send(Job::Write(line)).ok();
    }

    /// Blocks until all lines so far are in the file.
    pub fn flush(&self) -> anyhow::Result<()> {
        let (done, outcome) = mpsc::channel();
        self.jobs.send(Job::Flush(done)).ok();
        outcome.recv()?.context("cannot write the history")
    }
}
