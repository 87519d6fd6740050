//! A sync that succeeds leaves nothing to collect.

use std::collections::BTreeSet;

use tallyfern_wire::PaymentHash;

use crate::{Party, World};

impl World {
    /// Those that the phone's relay has committed for it.
    pub(crate) fn letters_for(&self, phone: usize) -> BTreeSet<PaymentHash> {
        let id = self.env.shape.seed_of(Party::Phone(phone)).link_key().public();
        let store = self.env.relay_stores.get(usize::from(self.wallet(phone).relay().0));
        store.into_iter().flat_map(|it| it.letters_for(id)).map(|it| it.face.hash).collect()
    }

    /// The first time that a phone is synced after its wake, it has claimed each payment whose letter
    /// waited for it then, and waits still. No fault excuses that, as the phone could go on waiting.
    pub(crate) fn check_sync(&mut self, phone: usize) {
        if !self.waiting_at_wake.contains_key(&phone) || !self.wallet(phone).is_up_to_date() {
            return;
        }
        let waited = self.waiting_at_wake.remove(&phone).expect("it is there");
        let (waits, trails) = (self.letters_for(phone), self.payments());
        let is_left = |id: &u64| {
            let (trail, hash) = (&trails[id], trails[id].sent.map(|it| it.face.hash));
            trail.order.to == phone
                && trail.got.is_empty()
                && hash.is_some_and(|it| waited.contains(&it) && waits.contains(&it))
        };
        for id in Vec::from_iter(self.deliverable().map(|(id, _)| id).filter(is_left)) {
            let detail = format_args!("it is synced, and {id} has waited since before its wake");
            self.env.find(Party::Phone(phone), "synced unpaid", detail);
        }
    }
}
