//! Compacting until nothing is left to do.
//!
//! fjall's worker makes one step for each flush. A large store needs several, and would fall behind
//! until saves had to wait for a step that only a save asks for.

use std::io;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use fjall::{AbstractTree, Database, Keyspace};

use crate::versions::Versions;
use crate::{Fault, lists};

/// Each run in the first level slows reads, so writers must not outrun the compactions.
const MAX_RUNS: usize = 36;
const WORKER_PAUSE: Duration = Duration::from_millis(5);

pub(crate) struct Compactor {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

struct Shared {
    database: Database,
    keyspaces: Vec<Keyspace>,
    versions: Arc<Versions>,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    is_wanted: bool,
    is_stepping: bool,
    is_closed: bool,
    has_failed: bool,
}

impl Compactor {
    pub fn start(
        database: Database,
        keyspaces: Vec<Keyspace>,
        versions: Arc<Versions>,
    ) -> io::Result<Self> {
        let (state, changed) = Default::default();
        let shared = Arc::new(Shared { database, keyspaces, versions, state, changed });
        let own = shared.clone();
        let thread = thread::Builder::new().name("compact".into()).spawn(move || own.run())?;
        Ok(Self { shared, thread: Some(thread) })
    }

    pub fn wake(&self) {
        self.shared.change(|it| it.is_wanted = true);
    }

    pub fn is_busy(&self) -> bool {
        let state = self.shared.state();
        (state.is_wanted || state.is_stepping) && !state.has_failed
    }

    pub fn check(&self) -> Result<(), Fault> {
        if self.shared.state().has_failed { Err(Fault::Poisoned) } else { Ok(()) }
    }

    /// No keyspace may take another flush meanwhile.
    pub fn is_far_behind(&self) -> bool {
        self.shared.keyspaces.iter().any(has_too_many_runs)
    }
}

impl Drop for Compactor {
    fn drop(&mut self) {
        self.shared.change(|it| it.is_closed = true);
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

fn has_too_many_runs(keyspace: &Keyspace) -> bool {
    keyspace.tree.l0_run_count() > MAX_RUNS
}

impl Shared {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.state());
        self.changed.notify_one();
    }

    fn run(&self) {
        while self.wait_until_wanted() {
            // A panic inside fjall must stop the store too, as it does in fjall's own worker.
            let round = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| self.round()));
            let has_stepped = round.ok().and_then(Result::ok);
            self.change(|it| {
                it.is_stepping = false;
                it.is_wanted |= has_stepped == Some(true);
                it.has_failed = has_stepped.is_none();
            });
        }
    }

    fn wait_until_wanted(&self) -> bool {
        let waited = self.changed.wait_while(self.state(), |it| !it.is_wanted && !it.is_closed);
        let mut state = waited.expect("no holder panics");
        state.is_stepping = std::mem::take(&mut state.is_wanted);
        !state.is_closed && !state.has_failed
    }

    /// One step in each keyspace. Tells whether there may be more.
    fn round(&self) -> Result<bool, Fault> {
        let any =
            self.keyspaces.iter().try_fold(false, |any, keyspace| Ok(self.step(keyspace)? || any));
        self.versions.renew();
        any
    }

    fn step(&self, keyspace: &Keyspace) -> Result<bool, Fault> {
        let version = || keyspace.tree.current_version().id();
        let is_alone = || self.database.active_compactions() == 0;
        let (before, was_alone) = (version(), is_alone());
        if was_alone {
            lists::check_in_step(keyspace)?;
            let oldest_seen = self.database.supervisor.snapshot_tracker.get_seqno_safe_to_gc();
            let strategy = keyspace.config.compaction_strategy.clone();
            keyspace.tree.compact(strategy, oldest_seen).map_err(fjall::Error::from)?;
        }
        // The tables that fjall's worker has taken are hidden from the strategy.
        if !was_alone || !is_alone() {
            thread::sleep(WORKER_PAUSE);
            return Ok(true);
        }
        // The fullest level may have no step that is small enough for the strategy.
        if has_too_many_runs(keyspace) && version() == before {
            keyspace.major_compact()?;
        }
        Ok(version() != before)
    }
}
