//! The tries to leave a claim record with towers after its commitment has confirmed (R15).

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::envelope::{Finding, PairKey, Subject};
use tallyfern_wire::tower::FromTower;
use tallyfern_wire::{PaymentHash, frame};

use crate::io::LinkId;
use crate::records::home::Line;

/// The tries of one coverage.
#[derive(Default)]
pub(crate) struct ClosedClaims {
    tries: BTreeMap<Line, Try>,
    /// The channels whose record the phone can still send, now or in a few blocks.
    owed: BTreeSet<Line>,
}

pub(crate) struct Try {
    pub number: u32,
    /// The next begins no sooner.
    pub until_ms: u64,
    /// The same, once every tower has answered or hung up.
    pub rests_until_ms: u64,
    pub subject: Subject,
    /// Those that have yet to answer.
    pub links: BTreeMap<LinkId, PairKey>,
    pub greeted: BTreeSet<LinkId>,
    /// How many more towers must take the record.
    pub lacking: usize,
    pub payments: Vec<PaymentHash>,
}

impl ClosedClaims {
    pub fn is_owed(&self, line: Line) -> bool {
        self.owed.contains(&line)
    }

    pub fn note_owed(&mut self, line: Line, is_owed: bool) {
        _ = if is_owed { self.owed.insert(line) } else { self.owed.remove(&line) };
    }

    pub fn has_link(&self, link: LinkId) -> bool {
        self.tries.values().any(|it| it.links.contains_key(&link))
    }

    /// The number of the try that is due, if one is.
    pub fn due(&self, line: Line, now_ms: u64) -> Option<u32> {
        let Some(last) = self.tries.get(&line) else { return Some(0) };
        let at_ms = if last.links.is_empty() { last.rests_until_ms } else { last.until_ms };
        (now_ms >= at_ms).then_some(last.number + 1)
    }

    /// Gives the links that the last try still had.
    pub fn begin(&mut self, line: Line, new: Try) -> Vec<LinkId> {
        self.tries.insert(line, new).into_iter().flat_map(|old| old.links.into_keys()).collect()
    }

    pub fn on_closed(&mut self, link: LinkId) {
        self.tries.values_mut().for_each(|it| _ = it.links.remove(&link));
    }

    /// Gives the links that are done with, and the payments whose record a quorum now has.
    pub fn on_frame(&mut self, link: LinkId, bytes: &[u8]) -> (Vec<LinkId>, Vec<PaymentHash>) {
        let own = self.tries.values_mut().find(|it| it.links.contains_key(&link));
        let Some(own) = own else { return Default::default() };
        // A tower's first frame answers the dial.
        if own.greeted.insert(link) {
            return Default::default();
        }
        let key = own.links.remove(&link).expect("it was found by the link");
        // A tower that has yet to read the commitment's block says `Good`.
        let has_taken = |FromTower { attestation, .. }: &FromTower| {
            matches!(attestation.finding, Finding::Taken | Finding::Good)
                && key.verifies(&own.subject, attestation)
        };
        let has_taken = frame::messages(bytes).unwrap_or_default().iter().any(has_taken);
        own.lacking = own.lacking.saturating_sub(has_taken.into());
        if own.lacking > 0 {
            return (vec![link], Vec::new());
        }
        let links = std::mem::take(&mut own.links).into_keys().chain([link]);
        (links.collect(), std::mem::take(&mut own.payments))
    }

    pub fn into_links(self) -> impl Iterator<Item = LinkId> {
        self.tries.into_values().flat_map(|it| it.links.into_keys())
    }
}
