//! The promises that one session has asked for.

use std::collections::BTreeSet;

use tallyfern_wire::PaymentHash;

/// A relay signs only so many again for a phone that has missed its answers.
const MAX_UNANSWERED: usize = 16;

#[derive(Default)]
pub(crate) struct Promises {
    unanswered: BTreeSet<PaymentHash>,
    /// A promise needs the payee's relay, which may be down. So a sync waits no longer than this.
    awaited_until_ms: Option<u64>,
}

impl Promises {
    /// `wanted` is oldest first. Gives those to ask for now: the newest, whose payer may be at the stall.
    pub fn ask(&mut self, wanted: &[PaymentHash], until_ms: u64) -> Vec<PaymentHash> {
        self.unanswered.retain(|hash| wanted.contains(hash));
        let new = wanted.iter().rev().copied().filter(|hash| !self.unanswered.contains(hash));
        let new = Vec::from_iter(new.take(MAX_UNANSWERED - self.unanswered.len()));
        self.unanswered.extend(&new);
        let awaited = if new.is_empty() { self.awaited_until_ms } else { Some(until_ms) };
        self.awaited_until_ms = awaited.filter(|_| !self.unanswered.is_empty());
        new
    }

    pub fn awaited_until_ms(&self) -> Option<u64> {
        self.awaited_until_ms
    }

    pub fn stop_waiting(&mut self) {
        self.awaited_until_ms = None;
    }
}
