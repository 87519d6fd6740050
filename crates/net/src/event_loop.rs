//! One thread for a node's logic and its sockets.
//!
//! Waking a thread costs more than most messages do, so work is not handed from one to another, and
//! a busy node sleeps through what arrives between two beats. Only while the logic needs much of its
//! thread, or is stuck on a disk, does a second thread stand in and serve the sockets.

mod beat;

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use rustix::time::{ClockId::ThreadCPUTime, clock_gettime};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Notify;
use tokio::task::yield_now;

pub use self::beat::Beat;

/// Tasks wait for a stuck logic as long as these two together, at most.
const STUCK_AFTER: Duration = Duration::from_millis(75);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// The logic's share of a core at which the stand-in comes, and at which it leaves. Sockets cost about
/// as much again.
const BUSY_SHARES: (f32, f32) = (0.4, 0.3);
/// For a logic that takes its input by beats, the stand-in lets packets gather for this long.
const NAP: Duration = Duration::from_millis(4);
/// Each keeps memory of its own, and Tokio starts one whenever none is idle at that instant.
const MAX_HELPER_THREADS: usize = 8;
const TASKS_IN_A_PASS: u32 = 1024;
/// A new socket is accepted in one pass over the tasks, and read in the next.
const PASSES: usize = 2;

thread_local! {
    /// Set on a thread that is in `run`.
    static DOZER: RefCell<Option<Dozer>> = const { RefCell::new(None) };
    /// Set on a stand-in.
    static NAPS: Cell<bool> = const { Cell::new(false) };
}

struct Dozer {
    alarm: Arc<Alarm>,
    next_beat: Option<(Instant, Waker)>,
}

/// Wakes the logic.
struct Alarm {
    thread: Thread,
    has_rung: AtomicBool,
    has_dozed: AtomicBool,
    rung: Notify,
}

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        self.has_rung.store(true, SeqCst);
        self.rung.notify_one();
        self.thread.unpark();
    }
}

/// Runs `logic` on this thread, and the tasks that it spawns whenever it waits. It may block.
pub fn run<F: Future>(logic: F) -> io::Result<F::Output> {
    let mut builder = Builder::new_current_thread();
    builder.max_blocking_threads(MAX_HELPER_THREADS);
    let runtime =
        builder.enable_all().event_interval(TASKS_IN_A_PASS).on_thread_park(doze).build()?;
    let (has_rung, has_dozed, rung) = Default::default();
    let alarm = Arc::new(Alarm { thread: thread::current(), has_rung, has_dozed, rung });
    DOZER.set(Some(Dozer { alarm: alarm.clone(), next_beat: None }));
    let (work, waker) = (Work::default(), Waker::from(alarm.clone()));
    let output = thread::scope(|scope| {
        let ((_running, ended), shared) = (mpsc::channel(), (&runtime, &work, &*alarm));
        let helper = thread::Builder::new().name("stand-in".into());
        let helper = helper.spawn_scoped(scope, move || stand_in(shared, &ended))?;
        let _in_runtime = runtime.enter();
        let mut logic = pin!(logic);
        loop {
            alarm.has_rung.store(false, SeqCst);
            if let Poll::Ready(output) =
                work.time(|| logic.as_mut().poll(&mut Context::from_waker(&waker)))
            {
                return Ok(output);
            }
            if work.has_help.load(SeqCst) {
                helper.thread().unpark();
            }
            runtime.block_on(async {
                alarm.rung.notified().await;
                // So that what the logic has sent leaves, and it finds all that has arrived.
                for _ in 0..PASSES {
                    yield_now().await;
                }
            });
        }
    });
    DOZER.take();
    // A failed node must end even if one of its threads is stuck on the disk.
    runtime.shutdown_background();
    output
}

/// Every task waits. Unlike the runtime's own sleep, this one does not end when a socket is ready.
fn doze() {
    if NAPS.get() {
        return thread::park_timeout(NAP);
    }
    let beat = DOZER.with_borrow(|dozer| {
        dozer.as_ref().and_then(|it| Some((it.alarm.clone(), it.next_beat.clone()?)))
    });
    let Some((alarm, (at, waiter))) = beat else { return };
    while !alarm.has_rung.load(SeqCst) {
        match at.checked_duration_since(Instant::now()) {
            Some(left) => thread::park_timeout(left),
            None => {
                set_next_beat(None);
                return waiter.wake();
            }
        }
    }
}

fn set_next_beat(beat: Option<(Instant, Waker)>) {
    DOZER.with_borrow_mut(|dozer| {
        if let Some(dozer) = dozer {
            dozer.alarm.has_dozed.store(true, SeqCst);
            dozer.next_beat = beat;
        }
    });
}

/// The CPU time that the logic has used since the last look, and since when it is running now.
///
/// Time on the clock would call the stand-in whenever the machine is short of cores. But it takes no
/// system call to read, and is never less. So it serves until it has seemed much.
#[derive(Default)]
struct Work {
    times: Mutex<(Duration, Option<Instant>)>,
    counts_cpu: AtomicBool,
    has_help: AtomicBool,
}

impl Work {
    fn times(&self) -> MutexGuard<'_, (Duration, Option<Instant>)> {
        self.times.lock().expect("no holder panics")
    }

    fn time<T>(&self, work: impl FnOnce() -> T) -> T {
        let cpu_time = || Duration::try_from(clock_gettime(ThreadCPUTime)).unwrap_or_default();
        let (before, began) = (self.counts_cpu.load(SeqCst).then(cpu_time), Instant::now());
        self.times().1 = Some(began);
        let output = work();
        let spent = before.map_or_else(|| began.elapsed(), |it| cpu_time().saturating_sub(it));
        let mut times = self.times();
        *times = (times.0 + spent, None);
        output
    }

    fn needs_help(&self, most_share: f32) -> bool {
        let (spent, since) = &mut *self.times();
        let share = std::mem::take(spent).div_duration_f32(LOOK_EVERY);
        let was_cpu = self.counts_cpu.swap(share > BUSY_SHARES.1 / 2.0, SeqCst);
        (was_cpu && share > most_share) || since.is_some_and(|since| since.elapsed() >= STUCK_AFTER)
    }
}

/// The runtime's tasks are run by whichever thread has entered it first.
fn stand_in((runtime, work, alarm): (&Runtime, &Work, &Alarm), ended: &mpsc::Receiver<()>) {
    while ended.recv_timeout(LOOK_EVERY) == Err(RecvTimeoutError::Timeout) {
        if work.needs_help(BUSY_SHARES.0) {
            NAPS.set(alarm.has_dozed.load(SeqCst));
            work.has_help.store(true, SeqCst);
            runtime.block_on(async {
                loop {
                    tokio::time::sleep(LOOK_EVERY).await;
                    if !work.needs_help(BUSY_SHARES.1) {
                        return;
                    }
                }
            });
            work.has_help.store(false, SeqCst);
        }
    }
}

/// Under [`run`], the thread sleeps through its sockets and timers meanwhile. Only another thread
/// that wakes the logic gets it up earlier.
pub async fn doze_until(at: Instant) {
    struct Dozing;
    impl Drop for Dozing {
        fn drop(&mut self) {
            set_next_beat(None);
        }
    }
    let (_dozing, mut timer) = (Dozing, pin!(tokio::time::sleep_until(at.into())));
    poll_fn(|context| {
        if at <= Instant::now() {
            return Poll::Ready(());
        }
        set_next_beat(Some((at, context.waker().clone())));
        timer.as_mut().poll(context)
    })
    .await;
}
