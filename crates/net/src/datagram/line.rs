//! The callers that a door has no room for yet, by how long they have waited.
//!
//! It keeps their hellos, so a place costs no packet. A phone's next dial says how long it has waited,
//! and so takes the place of the last.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;

use super::routes::{Arrival, Source};
use super::{Datagram, Id, waited_by};
use crate::Limits;

const MAX_CALLERS: usize = 8192;
/// Each takes a file descriptor.
const MAX_PIPES: usize = 512;
/// A dial with less time left would end before its answer came.
const ANSWER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Line {
    /// By since when each has waited, with the last moment for its answer.
    callers: BTreeMap<(Instant, Id), (Box<Arrival>, Instant)>,
    ids: BTreeSet<Id>,
    pipes: usize,
}

fn is_pipe(arrival: &Arrival) -> bool {
    matches!(arrival.source, Source::Pipe(_))
}

impl Line {
    pub fn is_empty(&self) -> bool {
        self.callers.is_empty()
    }

    pub fn has(&self, id: &Id) -> bool {
        self.ids.contains(id)
    }

    /// A full line gives up the caller that has waited least.
    pub fn join(&mut self, arrival: Box<Arrival>) {
        let Datagram::Hello(hello) = arrival.datagram() else { return };
        let (id, age) = (hello.id(), Duration::from_millis(hello.stamp.into()));
        let since = arrival.at.checked_sub(waited_by(hello) + age).unwrap_or(arrival.at);
        let until = arrival.at + Limits::phones().handshake_timeout.saturating_sub(age + ANSWER);
        if (is_pipe(&arrival) && self.pipes >= MAX_PIPES) || !self.ids.insert(id) {
            return;
        }
        self.pipes += usize::from(is_pipe(&arrival));
        self.callers.insert((since, id), (arrival, until));
        if self.callers.len() > MAX_CALLERS
            && let Some(((_, id), (arrival, _))) = self.callers.pop_last()
        {
            self.forget(id, &arrival);
        }
    }

    /// The one that has waited longest, of those whose dials go on.
    pub fn take_next(&mut self, now: Instant) -> Option<Box<Arrival>> {
        loop {
            let ((_, id), (arrival, until)) = self.callers.pop_first()?;
            self.forget(id, &arrival);
            if now < until {
                return Some(arrival);
            }
        }
    }

    fn forget(&mut self, id: Id, arrival: &Arrival) {
        self.ids.remove(&id);
        self.pipes -= usize::from(is_pipe(arrival));
    }
}
