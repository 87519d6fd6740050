//! Work that another thread may do while the logic goes on.

use std::sync::{Arc, Mutex};

use super::pool::run_beside;

/// Whichever thread gets to it first does it, so the logic never waits in the pool's line.
pub(crate) struct Job<T>(Arc<Mutex<Stage<T>>>);

struct Stage<T> {
    work: Option<Box<dyn FnOnce() -> T + Send>>,
    result: Option<T>,
}

impl<T> Stage<T> {
    fn run(&mut self) {
        if let Some(work) = self.work.take() {
            self.result = Some(work());
        }
    }
}

fn run_unless_begun<T>(stage: &Mutex<Stage<T>>) {
    if let Ok(mut stage) = stage.try_lock() {
        stage.run();
    }
}

impl<T: Send + 'static> Job<T> {
    pub fn start(work: impl FnOnce() -> T + Send + 'static) -> Self {
        let stage = Arc::new(Mutex::new(Stage { work: Some(Box::new(work)), result: None }));
        let unless_dropped = Arc::downgrade(&stage);
        run_beside(move || {
            unless_dropped.upgrade().inspect(|it| run_unless_begun(it));
        });
        Self(stage)
    }

    /// Does it now, unless another thread has begun.
    pub fn run_unless_begun(&self) {
        run_unless_begun(&self.0);
    }

    pub fn finish(self) -> T {
        let mut stage = self.0.lock().expect("a panic in the pool ends the process");
        stage.run();
        stage.result.take().expect("it has run")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;
    use crate::parts::signatures::pool::MAX_THREADS;

    #[test]
    fn a_job_is_finished_though_the_whole_pool_is_busy() {
        let block = |_| {
            let (go_on, told) = mpsc::channel::<()>();
            (go_on, Job::start(move || told.recv().is_err()))
        };
        let busy = Vec::from_iter((0..MAX_THREADS).map(block));
        assert_eq!(Job::start(|| 7).finish(), 7);
        for (go_on, job) in busy {
            drop(go_on);
            assert!(job.finish());
        }
    }
}
