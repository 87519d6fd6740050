//! What a payee's next batch waits for. Letters that are shown together are a *flight*, and are
//! claimed together if they can be, as a further batch costs a round trip and two tower records.

use std::collections::BTreeSet;

use tallyfern_wire::PaymentHash;

#[derive(Default)]
pub(super) struct Gathering {
    /// The last letter of each flight. A phone releases its letters in order.
    flight_ends: BTreeSet<PaymentHash>,
    /// When the last release came, if more of its flight is to come.
    released_ms: Option<u64>,
    /// The last releases that were passed on had more of their flight behind them.
    is_in_mid_flight: bool,
    /// Released letters whose locks are awaited, and until when.
    awaited: BTreeSet<PaymentHash>,
    locks_due_ms: u64,
}

impl Gathering {
    pub fn end_flight(&mut self, last: Option<PaymentHash>) {
        self.flight_ends.extend(last);
    }

    pub fn on_release(&mut self, hash: &PaymentHash, now_ms: u64) {
        self.released_ms = (!self.flight_ends.remove(hash)).then_some(now_ms);
    }

    /// A release has gone to its payer's relay. A batch that `could_leave` waits only for its own flight.
    pub fn await_lock(&mut self, hash: PaymentHash, could_leave: bool, due_ms: u64) {
        if self.is_in_mid_flight || !could_leave {
            if self.is_in_mid_flight || self.awaited.is_empty() {
                self.locks_due_ms = due_ms;
            }
            self.awaited.insert(hash);
        }
    }

    pub fn on_releases_passed(&mut self) {
        self.is_in_mid_flight = self.released_ms.is_some();
    }

    /// Its lock has come, or has been refused.
    pub fn on_answer(&mut self, hash: &PaymentHash) {
        self.awaited.remove(hash);
    }

    pub fn forget(&mut self, hash: &PaymentHash) {
        self.awaited.remove(hash);
        if self.flight_ends.remove(hash) {
            self.released_ms = None;
        }
    }

    /// None once their time is over.
    pub fn awaited_locks(&self, now_ms: u64) -> impl Iterator<Item = &PaymentHash> {
        self.awaited.iter().take_while(move |_| now_ms < self.locks_due_ms)
    }

    /// When the batch leaves, unless all that it waits for comes sooner. A release may take `gap_ms`.
    pub fn until_ms(&self, gap_ms: u64) -> u64 {
        let release_due_ms = self.released_ms.map_or(0, |at_ms| at_ms + gap_ms);
        release_due_ms.max(if self.awaited.is_empty() { 0 } else { self.locks_due_ms })
    }

    pub fn stop_waiting(&mut self) {
        self.awaited.clear();
        (self.released_ms, self.is_in_mid_flight) = (None, false);
    }
}
