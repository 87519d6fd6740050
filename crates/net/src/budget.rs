//! The memory that a listener's connections of one kind share.
//!
//! When it runs out, those that have held their part longest are cut off, the hog's first. A sound
//! peer's buffers empty all the time, so it is never among them for long.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use crate::outbox::{Ending, Outbox};
use crate::{CloseCause, Holdings};

/// A buffer this small is not counted, so that ordinary traffic takes no shared lock.
const UNCOUNTED_BYTES: usize = 4096;

pub struct Budget {
    limit_bytes: usize,
    book: Mutex<Book>,
}

#[derive(Default)]
struct Book {
    last_turn: u64,
    bytes: Holdings,
    holders: HashMap<u64, Weak<Outbox>>,
}

impl Book {
    fn remove(&mut self, turn: u64) -> Option<Weak<Outbox>> {
        self.bytes.remove(turn);
        self.holders.remove(&turn)
    }
}

impl Budget {
    pub fn new(limit_bytes: usize) -> Arc<Self> {
        Arc::new(Self { limit_bytes, book: Mutex::default() })
    }

    fn book(&self) -> MutexGuard<'_, Book> {
        self.book.lock().expect("no holder panics")
    }
}

/// What one direction of one connection holds. A dialled connection has no budget.
pub struct Share {
    budget: Option<Arc<Budget>>,
    owner: Weak<Outbox>,
    turn: Option<u64>,
}

/// Connections that must go.
#[must_use]
pub struct Evicted(Vec<Weak<Outbox>>);

impl Share {
    pub fn new(budget: Option<Arc<Budget>>, owner: Weak<Outbox>) -> Self {
        Self { budget, owner, turn: None }
    }

    pub fn set(&mut self, bytes: usize) -> Evicted {
        let (is_counted, mut evicted) = (bytes > UNCOUNTED_BYTES, Vec::new());
        if let Some(budget) = self.budget.as_ref().filter(|_| is_counted || self.turn.is_some()) {
            let source = self.owner.upgrade().map(|it| it.source()).unwrap_or_default();
            let mut book = budget.book();
            self.turn.and_then(|turn| book.remove(turn));
            book.last_turn += 1;
            self.turn = is_counted.then(|| self.turn.unwrap_or(book.last_turn));
            if let Some(turn) = self.turn {
                book.holders.insert(turn, self.owner.clone());
                book.bytes.set(turn, source, bytes);
            }
            while book.bytes.total() > budget.limit_bytes
                && let Some(turn) = book.bytes.first_to_go()
            {
                evicted.extend(book.remove(turn));
            }
        }
        Evicted(evicted)
    }

    pub fn clear(&mut self) {
        // Holding less evicts nobody.
        drop(self.set(0));
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.clear();
    }
}

impl Evicted {
    /// The caller must hold no outbox's lock.
    pub fn cut_off(self) {
        for outbox in self.0.iter().filter_map(Weak::upgrade) {
            let limit_bytes = outbox.limits.max_shared_bytes();
            outbox.end(Ending::Fail(CloseCause::OverBudget { limit_bytes }));
        }
    }
}
