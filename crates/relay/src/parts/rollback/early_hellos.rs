//! Hellos that come while a start awaits its witnesses, which usually takes a second.
//!
//! A datagram gets no refusal, and after an outage its phone may not dial again for 10 s.

use std::collections::BTreeMap;

use tallyfern_wire::{ConnectionId, PhoneId};

use crate::effects::{Effects, Timer};
use crate::timing::EARLY_HELLOS_MS;

/// Few enough to be taken in one turn, and to leave seats for other relays.
const MAX_HELLOS: usize = 4000;

type Hellos = BTreeMap<ConnectionId, (PhoneId, Vec<u8>)>;

#[derive(Default)]
pub(crate) struct EarlyHellos {
    hellos: Hellos,
    /// Set by the first. A longer wait may not end at all, so phones are then refused.
    until_ms: Option<u64>,
}

impl EarlyHellos {
    /// Tells whether it is kept.
    pub fn keep(
        &mut self,
        connection: ConnectionId,
        phone: PhoneId,
        hello: &[u8],
        now_ms: u64,
    ) -> bool {
        let until_ms = *self.until_ms.get_or_insert(now_ms + EARLY_HELLOS_MS);
        let is_kept = now_ms < until_ms && self.hellos.len() < MAX_HELLOS;
        self.hellos.extend(is_kept.then(|| (connection, (phone, hello.to_vec()))));
        is_kept
    }

    pub(super) fn forget(&mut self, connection: ConnectionId) {
        self.hellos.remove(&connection);
    }

    pub(super) fn take_due(&mut self, is_waiting: bool, effects: &mut Effects) -> Hellos {
        let is_late = |at_ms| effects.is_due(at_ms, Timer::Witnesses);
        let is_due = !self.hellos.is_empty() && (!is_waiting || self.until_ms.is_some_and(is_late));
        if is_due { std::mem::take(&mut self.hellos) } else { Hellos::new() }
    }
}
