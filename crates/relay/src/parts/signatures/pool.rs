//! The threads that work beside the logic.
//!
//! Their jobs come one by one and take about 0.1 ms each, so a pool that spins for more work, or wakes
//! a thread for each job, wastes much (journal 9561).

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Condvar, LazyLock, Mutex, MutexGuard};
use std::thread;

/// They keep ahead of the one thread that decides.
pub(super) const MAX_THREADS: usize = 4;
/// A further thread is woken only once more jobs wait than this for each that is awake.
const BACKLOG: usize = 2;

static POOL: LazyLock<Arc<Pool>> = LazyLock::new(|| {
    Pool::start(thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS))
});

/// Work is begun in the order of its arrival.
pub(super) fn run_beside(work: impl FnOnce() + Send + 'static) {
    POOL.add(Box::new(work));
}

type Work = Box<dyn FnOnce() + Send>;

struct Pool {
    threads: usize,
    line: Mutex<Line>,
    call: Condvar,
}

#[derive(Default)]
struct Line {
    waiting: VecDeque<Work>,
    /// With those that have been called.
    awake: usize,
    /// That no thread has followed yet.
    calls: usize,
}

impl Pool {
    fn start(threads: usize) -> Arc<Self> {
        let pool = Arc::new(Self { threads, line: Mutex::default(), call: Condvar::new() });
        for _ in 0..threads {
            let (pool, signer) = (pool.clone(), thread::Builder::new().name("signer".into()));
            signer.spawn(move || pool.serve()).expect("threads can be started");
        }
        pool
    }

    fn line(&self) -> MutexGuard<'_, Line> {
        self.line.lock().expect("no holder panics")
    }

    fn add(&self, work: Work) {
        let mut line = self.line();
        line.waiting.push_back(work);
        if line.awake < self.threads && line.waiting.len() > line.awake * BACKLOG {
            line.awake += 1;
            line.calls += 1;
            drop(line);
            self.call.notify_one();
        }
    }

    fn serve(&self) {
        let mut line = self.line();
        loop {
            line = self.call.wait_while(line, |it| it.calls == 0).expect("no holder panics");
            line.calls -= 1;
            while let Some(work) = line.waiting.pop_front() {
                drop(line);
                catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| std::process::abort());
                line = self.line();
            }
            line.awake -= 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn a_second_thread_is_woken_only_for_a_backlog_and_all_work_is_done() {
        let (pool, (done, results)) = (Pool::start(MAX_THREADS), mpsc::channel());
        let report = |number| {
            let done = done.clone();
            pool.add(Box::new(move || done.send(number).unwrap()));
        };
        let ((begun, has_begun), (go_on, told)) = (mpsc::channel(), mpsc::channel::<()>());
        pool.add(Box::new(move || _ = (begun.send(()), told.recv())));
        has_begun.recv().unwrap();
        (0..BACKLOG).for_each(report);
        assert_eq!(pool.line().awake, 1);
        report(BACKLOG);
        assert!(results.iter().take(BACKLOG + 1).eq(0..=BACKLOG));

        drop(go_on);
        for burst in 1..200 {
            (0..burst).for_each(report);
            assert_eq!(results.iter().take(burst).sum::<usize>(), (0..burst).sum::<usize>());
        }
    }
}
