//! One change of a list of tables at a time, and none once fjall may be wrong about the list in force.
//!
//! After an error fjall may not know that its last list came into force, and would write the next
//! one over it. A compaction takes too long to keep saves out. So its filter, which keeps every
//! item, leaves the gate while the tables are merged, and enters again before the list is written.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread::{self, ThreadId};
use std::time::Duration;

use fjall::compaction::filter::{
    CompactionFilter, CompactionFilterResult, Context, Factory, ItemAccessor, Verdict,
};
use fjall::{AbstractTree, Keyspace, SeqNo};
use rustix::io::Errno;

use crate::{Fault, descriptors, lists};

/// Views hold their own tables, so fjall need keep no older value, table or list for them.
pub(crate) const NO_READER: SeqNo = SeqNo::MAX;
const RETRY_PAUSE: Duration = Duration::from_millis(500);

#[derive(Clone, Default)]
pub(crate) struct Gate(Arc<Shared>);

#[derive(Default)]
struct Shared {
    inside: Mutex<Option<ThreadId>>,
    left: Condvar,
    is_shut: AtomicBool,
    has_halted_compactions: AtomicBool,
    /// Taken first. Otherwise one would wait inside for another that has yet to enter again.
    compacting: Mutex<()>,
    /// Whether the compaction under way is to give way, if it is one that may.
    gives_way: Mutex<Option<bool>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

/// Neither the echo of an earlier failure, nor a compaction that was called off.
fn is_a_cause(fault: &Fault) -> bool {
    match fault {
        Fault::Poisoned => false,
        Fault::Io(error) => error.raw_os_error() != Some(Errno::CANCELED.raw_os_error()),
        _ => true,
    }
}

impl Gate {
    /// `then` runs before any other change begins. After a want of descriptors it is tried again.
    pub fn change(
        &self,
        keyspace: &Keyspace,
        mut change: impl FnMut() -> fjall::Result<()>,
        then: impl FnOnce(),
    ) -> Result<(), Fault> {
        let outcome = self.patiently(keyspace, || self.attempt(keyspace, &mut change));
        let outcome = outcome.map(|()| then());
        self.leave();
        // Saves and compactions run in the background, and their owner is told only that one failed.
        if let Some(error) = outcome.as_ref().err().filter(|it| is_a_cause(it)) {
            let folder = keyspace.path().display();
            tracing::error!(?error, %folder, "the store cannot write its tables");
        }
        outcome
    }

    pub fn compact(
        &self,
        keyspace: &Keyspace,
        compact: impl FnMut() -> fjall::Result<()>,
        then: impl FnOnce(),
    ) -> Result<(), Fault> {
        let _alone = lock(&self.0.compacting);
        self.check_compactions()?;
        self.change(keyspace, compact, then)
    }

    /// As `compact`, but it fails once `make_way` is called, and leaves no file behind.
    pub fn compact_until_in_the_way(
        &self,
        keyspace: &Keyspace,
        compact: impl FnMut() -> fjall::Result<()>,
        then: impl FnOnce(),
    ) -> Result<(), Fault> {
        let _alone = lock(&self.0.compacting);
        self.check_compactions()?;
        let first_id = keyspace.tree.next_table_id();
        *lock(&self.0.gives_way) = Some(false);
        let outcome = self.change(keyspace, compact, then);
        if lock(&self.0.gives_way).take() == Some(true) && outcome.is_err() {
            self.change(keyspace, || Ok(lists::remove_unlisted(keyspace, first_id)?), || ())?;
        }
        outcome
    }

    pub fn make_way(&self) {
        lock(&self.0.gives_way).iter_mut().for_each(|it| *it = true);
    }

    /// If it succeeds, it is still inside.
    fn attempt(
        &self,
        keyspace: &Keyspace,
        change: impl FnOnce() -> fjall::Result<()>,
    ) -> Result<(), Fault> {
        self.enter()?;
        let outcome = catch_unwind(AssertUnwindSafe(change));
        let Err(error) = outcome.inspect_err(|_| self.shut()).map_err(|_| Fault::Poisoned)? else {
            return Ok(());
        };
        let fault = Fault::from(error);
        // After any other error, an fsync proves nothing.
        let get_in_step =
            if descriptors::are_lacking(&fault) { lists::take_back } else { lists::check_in_step };
        if self.is_inside() && self.patiently(keyspace, || get_in_step(keyspace)).is_err() {
            self.shut();
        }
        self.leave();
        Err(fault)
    }

    fn patiently(
        &self,
        keyspace: &Keyspace,
        mut work: impl FnMut() -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        let mut outcome = work();
        while outcome.as_ref().is_err_and(descriptors::are_lacking)
            && self.check_compactions().is_ok()
        {
            thread::sleep(RETRY_PAUSE);
            outcome = descriptors::check(keyspace.path()).and_then(|()| work());
        }
        outcome
    }

    /// For good. One that is under way ends at its next item, and nothing waits for descriptors.
    pub fn halt_compactions(&self) {
        self.0.has_halted_compactions.store(true, SeqCst);
    }

    pub fn check_compactions(&self) -> Result<(), Fault> {
        if self.0.has_halted_compactions.load(SeqCst) { Err(Fault::Poisoned) } else { Ok(()) }
    }

    pub fn check(&self) -> Result<(), Fault> {
        if self.0.is_shut.load(SeqCst) { Err(Fault::Poisoned) } else { Ok(()) }
    }

    fn shut(&self) {
        self.0.is_shut.store(true, SeqCst);
        self.halt_compactions();
    }

    fn enter(&self) -> Result<(), Fault> {
        let waited = self.0.left.wait_while(lock(&self.0.inside), |it| it.is_some());
        *waited.expect("no holder panics") = Some(thread::current().id());
        self.check()
    }

    fn is_inside(&self) -> bool {
        *lock(&self.0.inside) == Some(thread::current().id())
    }

    fn leave(&self) {
        lock(&self.0.inside).take_if(|it| *it == thread::current().id());
        self.0.left.notify_all();
    }
}

impl Factory for Gate {
    fn name(&self) -> &str {
        "gate"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        self.leave();
        Box::new(self.clone())
    }
}

impl CompactionFilter for Gate {
    fn filter_item(&mut self, _: ItemAccessor<'_>, _: &Context) -> CompactionFilterResult {
        if self.check_compactions().is_err() || *lock(&self.0.gives_way) == Some(true) {
            return Err(io::Error::from(Errno::CANCELED).into());
        }
        Ok(Verdict::Keep)
    }

    fn finish(self: Box<Self>) {
        if self.enter().is_err() {
            // It can return no error. `change` catches this.
            resume_unwind(Box::new(()));
        }
    }
}
