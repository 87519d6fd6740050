//! The rules about tower records, checked by opening every envelope with its tower's key.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::Transaction;
use tallyfern_channel::records::state_number;
use tallyfern_tower::{Store, ToMate};
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::envelope::{Finding, PairKey, Record, RecordKind, Subject};
use tallyfern_wire::gate::{GatedClaim, is_gated};
use tallyfern_wire::tower::{FromTower, ToTower};
use tallyfern_wire::{ConnectionId, GroupId, StateNumber, Tag, codec};

use crate::{Env, Frame, Party};

const QUORUM: usize = 2;
/// R15: in a group of this many, a claim needs a witness besides.
const WITNESSED_TOWERS: usize = 4;
/// A tower's own three seconds, and the longest that news of the chain is under way.
const STALE_MS: u64 = 8000;
/// Searching a tower's disk is slow, so it is done for one request in this many.
const SEARCH_EVERY: u32 = 4;

/// The tower's end of the link, and the two parts of the request's id. A phone numbers each of its
/// links' requests apart.
type Request = (ConnectionId, u64, u32);

#[derive(Default)]
pub(crate) struct Envelopes {
    keys: BTreeMap<(Party, Tag), Option<PairKey>>,
    unanswered: BTreeMap<Request, (Tag, Vec<Record>)>,
    /// The towers that have acknowledged a state's penalty record (false) or claim record (true).
    acknowledged: BTreeMap<(Tag, StateNumber, bool), BTreeSet<Party>>,
    /// The claim records that have been sent for each state. Any one does for the others.
    claims: BTreeMap<(Tag, StateNumber), BTreeSet<Vec<u8>>>,
    /// The penalty records that have been sent for those states since.
    revoked_claims: BTreeMap<(Tag, StateNumber), Vec<u8>>,
}

impl Envelopes {
    pub fn has_penalty_quorum(&self, tag: Tag, state: StateNumber) -> bool {
        self.acknowledged.get(&(tag, state, false)).is_some_and(|towers| towers.len() >= QUORUM)
    }
}

fn is_claim(record: &Record) -> bool {
    record.kind != RecordKind::Penalty
}

impl Env {
    /// Whether enough towers of one group have acknowledged the state's claim record.
    pub(super) fn has_claim_quorum(&self, tag: Tag, state: StateNumber) -> bool {
        let Some(towers) = self.wiretap.envelopes.acknowledged.get(&(tag, state, true)) else {
            return false;
        };
        (0..self.directory.group_count()).any(|group| {
            let mates = || self.directory.group(GroupId(group)).map(|it| Party::Tower(it.id.0));
            let witnesses = usize::from(mates().count() >= WITNESSED_TOWERS);
            mates().filter(|it| towers.contains(it)).count() >= QUORUM + witnesses
        })
    }

    pub(crate) fn note_acknowledged(&mut self, tower: Party, tag: Tag, record: &Record) {
        let acknowledged = &mut self.wiretap.envelopes.acknowledged;
        acknowledged.entry((tag, record.state, is_claim(record))).or_default().insert(tower);
    }

    pub(super) fn check_request(&mut self, frame: &Frame, message: ToTower) {
        let link = self.far_end(frame.connection).expect("a frame is seen once its link is up");
        let envelopes = &mut self.wiretap.envelopes;
        let (request, tag, records) = match message {
            ToTower::Ask { request, tag, .. } => (request, tag, Vec::new()),
            ToTower::Keep(_) | ToTower::Diary(_) | ToTower::Grant(_) => return,
            ToTower::Upload { request, ticket, key, body, .. } => {
                let agree = || {
                    PairKey::new(
                        &self.shape.seed_of(frame.to).link_key(),
                        &ticket.uploader,
                        &ticket.tag,
                    )
                };
                let pair_key = *envelopes.keys.entry((frame.to, ticket.tag)).or_insert_with(agree);
                let parcel = pair_key.and_then(|it| it.open(&Subject::of_body(&body), &key, &body));
                let records = parcel.iter().flat_map(|it| it.run.records()).cloned().collect();
                (request, ticket.tag, records)
            }
        };
        for claim in records.iter().filter(|it| is_claim(it)) {
            envelopes.claims.entry((tag, claim.state)).or_default().insert(claim.bytes.clone());
        }
        for penalty in records.iter().filter(|it| !is_claim(it)) {
            if envelopes.claims.contains_key(&(tag, penalty.state)) {
                envelopes.revoked_claims.insert((tag, penalty.state), penalty.bytes.clone());
            }
        }
        let claimed = records.iter().find(|it| is_claim(it)).map(|it| it.state);
        let is_covered = |state| {
            envelopes.has_penalty_quorum(tag, state)
                || records.iter().any(|it| it.state == state && !is_claim(it))
        };
        let channel = self.history.channels.get(&tag).map(|(_, it)| it);
        let funding = channel.map(|it| it.terms().funding);
        let is_claimed = |tx: &Transaction| {
            claimed.is_some()
                && Some(tx.input[0].previous_output) == funding
                && state_number(tx) == claimed
        };
        let is_closed = funding.is_some_and(|funding| match self.chain.ledger.output(funding) {
            OutputStatus::Spent(spend) => is_claimed(&spend.tx),
            _ => false,
        });
        let mut undone =
            self.history.undone.keys().filter_map(|it| self.history.broadcasts.get(it));
        // A state can be published before the relay has revoked the one before it.
        let revoked = channel.filter(|_| is_closed || undone.any(is_claimed));
        let revoked = revoked.map_or(StateNumber::MAX, |it| it.state().number);
        let is_whole = (records.iter().filter(|it| is_claim(it)))
            .all(|claim| (0..claim.state.min(revoked)).all(is_covered));
        let is_shut = records.iter().filter(|it| is_claim(it)).all(|it| is_gated(&it.bytes));
        let gated = records.iter().filter(|it| is_claim(it));
        let window = gated.filter_map(|it| Some(GatedClaim::read(&it.bytes)?.term().window)).min();
        envelopes.unanswered.insert((link, request.session, request.number), (tag, records));
        // A restored wallet has lost the records that it owed.
        let owner = self.history.channels.get(&tag).map(|(phone, _)| phone);
        let is_fair = is_whole
            || owner.is_some_and(|it| self.history.lost_payments.contains_key(it))
            || !self.history.cheats.is_empty();
        self.require(
            frame.from,
            is_fair,
            "R4",
            "a claim record travels without a penalty record that is owed",
        );
        self.require(frame.from, is_shut, "R4", "one tower could read a claim record");
        let is_long = window.is_none_or(|window| window >= self.shape.margins.window());
        self.require(frame.from, is_long, "R20", "it sends a claim record for a short window");
        // An upload can wait for its dial while its claim, judged at its gated reveal, is settled.
        if let (Party::Phone(phone), Some(state)) = (frame.from, claimed)
            && !is_closed
            && self.stored_channel(phone).is_some_and(|it| it.state().number <= state)
        {
            self.check_windows(phone);
        }
    }

    /// The preimages of its claim locks are leaving the phone.
    pub(super) fn check_windows(&mut self, phone: usize) {
        let Some(channel) = self.stored_channel(phone) else { return };
        let window = self.shape.margins.window();
        let is_whole = channel.state().claims.iter().all(|lock| lock.window >= window);
        self.require(Party::Phone(phone), is_whole, "R20", "it reveals under a short window");
    }

    fn is_on_disk(&self, tower: Party, record: &[u8]) -> bool {
        let has_it = |value: &[u8]| value.windows(record.len()).any(|it| it == record);
        let mut entries = self.tower_stores[&tower].range(Vec::new()..vec![u8::MAX]);
        entries.any(|entry| entry.is_ok_and(|(_, value)| has_it(&value)))
    }

    fn require_claim_on_disk(&mut self, tower: Party, tag: Tag, state: StateNumber) {
        let claims = &self.wiretap.envelopes.claims[&(tag, state)];
        // A later upload of the same batch can replace it with the penalty, which takes the lock too.
        let penalty = self.wiretap.envelopes.revoked_claims.get(&(tag, state));
        let is_stored = claims.iter().chain(penalty).any(|record| self.is_on_disk(tower, record));
        self.require(
            tower,
            is_stored,
            "R15",
            "it calls a claim record taken that is not on its disk",
        );
    }

    pub(super) fn check_offers(&mut self, frame: &Frame) {
        let Ok(ToMate::Offer(offers)) = codec::decode(&frame.bytes) else { return };
        for claim in offers.iter().filter_map(|offer| offer.run.claim.record()) {
            let is_stored = self.is_on_disk(frame.from, &claim.bytes);
            self.require(
                frame.from,
                is_stored,
                "R15",
                "it gives its share for a claim record that is not on its disk",
            );
        }
    }

    pub(super) fn check_answer(&mut self, frame: &Frame, answer: &FromTower) {
        let (tower, height) = (frame.from, answer.attestation.height);
        let key = (frame.connection, answer.request.session, answer.request.number);
        let request = self.wiretap.envelopes.unanswered.remove(&key);
        let Some((tag, records)) = request else { return };
        match answer.attestation.finding {
            Finding::Good => {}
            Finding::Taken => {
                let claims = records.iter().filter(|it| is_claim(it));
                return claims
                    .for_each(|claim| self.require_claim_on_disk(tower, tag, claim.state));
            }
            _ => return,
        }
        let status =
            self.hosted(tag).map(|(_, it)| self.chain.ledger.output(it.channel.terms().funding));
        let is_spent = matches!(status, Some(OutputStatus::Spent(spend)) if spend.height <= height);
        self.require(tower, !is_spent, "R13", "it acknowledges a channel that has closed");
        let mut old_tips = self.history.tips.range(..self.now_ms().saturating_sub(STALE_MS));
        let is_fresh = old_tips.next_back().is_none_or(|(_, &tip)| tip <= height);
        self.require(tower, is_fresh, "R13", "it vouches for a height that is stale");
        for record in records {
            self.note_acknowledged(tower, tag, &record);
            match record.kind {
                RecordKind::Claim { deadline } => {
                    self.require(
                        tower,
                        height < deadline,
                        "R15",
                        "it acknowledges a late claim record",
                    );
                }
                RecordKind::Penalty if answer.request.number.is_multiple_of(SEARCH_EVERY) => {
                    let mut entries = self.tower_stores[&tower].range(Vec::new()..vec![u8::MAX]);
                    let is_stored = entries
                        .any(|entry| entry.is_ok_and(|(_, value)| value.ends_with(&record.bytes)));
                    drop(entries);
                    self.require(
                        tower,
                        is_stored,
                        "R13",
                        "it acknowledges a record that is not on its disk",
                    );
                }
                RecordKind::Penalty => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Shape, World};

    #[test]
    fn a_claim_needs_a_quorum_of_one_group_and_a_witness_if_it_has_four() {
        let cases: [(_, &[_], _); 4] =
            [(3, &[0, 1], true), (3, &[0, 3], false), (4, &[0, 1], false), (4, &[0, 1, 3], true)];
        for (group_towers, towers, is_enough) in cases {
            let shape = Shape { group_towers, towers: 2 * group_towers, ..Shape::default() };
            let mut world = World::new(shape);
            let tag = world.hosted_channel(0).terms().tag();
            let parties = towers.iter().copied().map(Party::Tower).collect();
            world.env.wiretap.envelopes.acknowledged.insert((tag, 1, true), parties);
            assert_eq!(world.env.has_claim_quorum(tag, 1), is_enough, "{towers:?}");
        }
    }
}
