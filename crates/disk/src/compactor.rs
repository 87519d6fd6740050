//! Compacting until nothing is left to do.
//!
//! fjall's worker is not started. It makes one step for each flush, though a large store needs several,
//! and it would not keep to the gate.

use std::io;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};

use fjall::{AbstractTree, Keyspace};

use crate::gate::{Gate, NO_READER};
use crate::versions::Versions;
use crate::{Fault, levels};

/// Each run in the first level slows reads, so writers must not outrun the compactions.
const MAX_RUNS: usize = 36;
/// Writes that can wait should do so from here on, so that the others never meet `MAX_RUNS`.
const MANY_RUNS: usize = 16;
const REWRITTEN_TABLE_BYTES: u64 = 64_000_000;
/// Stores that are loaded alike all compact at once, and soonest at a peak. With this a compaction has a
/// third of another thread's share of a busy core (journal 9382).
const NICENESS: i32 = 5;

pub(crate) struct Compactor {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

struct Shared {
    gate: Gate,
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
        gate: Gate,
        keyspaces: Vec<Keyspace>,
        versions: Arc<Versions>,
    ) -> io::Result<Self> {
        let (state, changed) = Default::default();
        let shared = Arc::new(Shared { gate, keyspaces, versions, state, changed });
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

    pub fn is_behind(&self) -> bool {
        self.shared.versions.latest().most_runs() >= MANY_RUNS && self.is_busy()
    }

    pub fn check(&self) -> Result<(), Fault> {
        if self.shared.state().has_failed { Err(Fault::Poisoned) } else { Ok(()) }
    }

    pub fn rewrite(&self, keyspace: &Keyspace) -> Result<(), Fault> {
        let Shared { gate, versions, .. } = &*self.shared;
        gate.compact_until_in_the_way(keyspace, || rewrite(keyspace), || versions.renew())
    }

    /// No keyspace may take another flush meanwhile.
    pub fn is_far_behind(&self) -> bool {
        self.shared.keyspaces.iter().any(has_too_many_runs)
    }
}

impl Drop for Compactor {
    fn drop(&mut self) {
        self.shared.gate.halt_compactions();
        self.shared.change(|it| it.is_closed = true);
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

fn has_too_many_runs(keyspace: &Keyspace) -> bool {
    keyspace.tree.l0_run_count() > MAX_RUNS
}

fn rewrite(keyspace: &Keyspace) -> fjall::Result<()> {
    let table_bytes = REWRITTEN_TABLE_BYTES.max(levels::least_table_bytes(keyspace));
    Ok(keyspace.tree.major_compact(table_bytes, NO_READER)?)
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
        // Elsewhere that would lower the whole process. If it fails, compactions only come sooner.
        if cfg!(target_os = "linux") {
            rustix::process::nice(NICENESS).ok();
        }
        while self.wait_until_wanted() {
            let is_halted = || self.gate.check_compactions().is_err();
            let has_stepped = self.round().ok().or_else(|| is_halted().then_some(false));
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
        self.keyspaces.iter().try_fold(false, |any, keyspace| Ok(self.step(keyspace)? || any))
    }

    fn step(&self, keyspace: &Keyspace) -> Result<bool, Fault> {
        let version = || keyspace.tree.current_version().id();
        let (before, strategy) = (version(), levels::strategy(keyspace));
        let step = || Ok(keyspace.tree.compact(strategy.clone(), NO_READER)?);
        self.gate.compact(keyspace, step, || self.versions.renew())?;
        // The fullest level may have no step that is small enough for the strategy.
        if has_too_many_runs(keyspace) && version() == before {
            self.gate.compact(keyspace, || rewrite(keyspace), || self.versions.renew())?;
        }
        Ok(version() != before)
    }
}
