//! A listener's places for the connections that have one set of limits.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use tallyfern_wire::crypto::DhPublic;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::outbox::{Ending, Outbox};
use crate::{CloseCause, Limits};

/// Empty until the connection is made.
type Occupant = Arc<OnceLock<Arc<Outbox>>>;

pub struct Seats {
    free: Arc<Semaphore>,
    most_for_a_key: Option<usize>,
    /// Oldest first.
    by_key: Mutex<HashMap<DhPublic, Vec<Occupant>>>,
}

pub struct Seat {
    seats: Arc<Seats>,
    key: DhPublic,
    occupant: Occupant,
    _permit: OwnedSemaphorePermit,
}

impl Seats {
    pub fn new(limits: &Limits) -> Arc<Self> {
        let free = Arc::new(Semaphore::new(limits.max_connections.min(Semaphore::MAX_PERMITS)));
        let most_for_a_key = limits.max_connections_of_a_key;
        Arc::new(Self { free, most_for_a_key, by_key: Mutex::default() })
    }

    fn by_key(&self) -> MutexGuard<'_, HashMap<DhPublic, Vec<Occupant>>> {
        self.by_key.lock().expect("no holder panics")
    }

    /// Anyone can replay a hello, so a key's oldest connection that has shown no more makes room.
    pub fn take(self: &Arc<Self>, key: DhPublic) -> Option<Seat> {
        let (permit, occupant) = (self.free.clone().try_acquire_owned().ok()?, Occupant::default());
        if let Some(most) = self.most_for_a_key {
            let mut by_key = self.by_key();
            let seated = by_key.entry(key).or_default();
            if seated.len() >= most {
                let is_unproven = |it: &Occupant| it.get().is_some_and(|it| !it.is_proven());
                let oldest = seated.remove(seated.iter().position(is_unproven)?);
                oldest.get()?.end(Ending::Fail(CloseCause::HandshakeTimeout));
            }
            seated.push(occupant.clone());
        }
        Some(Seat { seats: self.clone(), key, occupant, _permit: permit })
    }
}

impl Seat {
    pub fn give_to(&self, outbox: &Arc<Outbox>) {
        self.occupant.get_or_init(|| outbox.clone());
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let mut by_key = self.seats.by_key();
        if let Some(seated) = by_key.get_mut(&self.key) {
            seated.retain(|it| !Arc::ptr_eq(it, &self.occupant));
            if seated.is_empty() {
                by_key.remove(&self.key);
            }
        }
    }
}
