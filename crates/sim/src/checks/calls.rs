//! Whether a payee called for a payment in time (R21).

use tallyfern_replica::Batch;
use tallyfern_wallet::Event;
use tallyfern_wire::Height;
use tallyfern_wire::payment::Face;

use crate::history::History;
use crate::{Env, Party};

impl History {
    pub(super) fn was_released_in_time(&self, face: Face) -> bool {
        self.releases
            .get(&face.hash)
            .is_some_and(|it| it.height <= self.margins.cutoff(face.expiry))
    }

    /// Whether it was first revealed in a wake that began past its cutoff.
    pub(super) fn was_revealed_late(&self, face: Face) -> bool {
        let is_it = |it: &Event| matches!(it, Event::Pending { hash, .. } if *hash == face.hash);
        let Some(shown) = self.events.iter().find(|it| is_it(&it.what)) else { return false };
        // A crash at the write loses the event, and a restore can show another much later.
        let sent = self.reveals.get(&face.hash).filter(|(_, sent_ms)| *sent_ms < shown.at_ms);
        let (handset, at_ms) = sent.copied().unwrap_or((shown.handset, shown.at_ms));
        self.woke_at(handset, at_ms) > Some(self.margins.cutoff(face.expiry))
    }

    /// The tip at the start of the handset's last wake before that moment.
    fn woke_at(&self, handset: Party, at_ms: u64) -> Option<Height> {
        let sleeps = self.sleeps.iter().filter(|it| Party::Phone(it.0) == handset);
        let woke_ms = sleeps.map(|it| it.2).filter(|&end_ms| end_ms <= at_ms).max()?;
        self.tips.range(..=woke_ms).next_back().map(|(_, &tip)| tip)
    }
}

impl Env {
    /// A relay stores no draft but a blank one for a payment that its payee has never released.
    pub(crate) fn note_drafts(&mut self, relay: u16, batch: &Batch) {
        for stored in self.relay_stores[usize::from(relay)].channels_in(batch) {
            let History { routes, releases, .. } = &self.history;
            let drafted =
                stored.channel.drafted_state().filter(|_| !stored.channel.has_blank_draft());
            let is_released = (drafted.iter().flat_map(|it| it.claimed_hashes()))
                .all(|hash| !routes.contains_key(hash) || releases.contains_key(hash));
            let broken = "it drafts a claim that was not released";
            self.require(Party::Replica(relay, 0), is_released, "R21", broken);
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyfern_wire::PaymentHash;

    use super::*;
    use crate::history::Noted;

    /// The phone wakes at the cutoff at 100 ms, and past it at 200 ms and 300 ms.
    fn is_late(sent_ms: Option<u64>, shown_ms: u64) -> bool {
        let face = Face { hash: PaymentHash([1; 32]), amount: 1, expiry: 2000 };
        let (party, height) = (Party::Phone(0), History::default().margins.cutoff(face.expiry));
        let what = Event::Pending { hash: face.hash, amount: 1, memo: String::new() };
        let history = History {
            events: vec![Noted { at_ms: shown_ms, height, party, handset: party, what }],
            reveals: sent_ms.map(|at_ms| (face.hash, (party, at_ms))).into_iter().collect(),
            sleeps: vec![(0, 0, 100), (0, 190, 200), (0, 290, 300)],
            tips: [(0, height), (195, height + 1)].into(),
            ..History::default()
        };
        history.was_revealed_late(face)
    }

    #[test]
    fn a_reveal_whose_event_was_lost_is_judged_by_its_own_wake() {
        assert!(!is_late(Some(150), 350));
        assert!(is_late(Some(250), 350));
        assert!(is_late(Some(250), 250) && is_late(None, 250));
        assert!(!is_late(Some(250), 150));
    }
}
