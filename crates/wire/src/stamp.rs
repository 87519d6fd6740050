//! Records that prove who wrote them (R14).
//!
//! A phone keeps a running hash of its penalty records, and signs it in each envelope. That one
//! signature, the *stamp*, vouches for any unbroken run of records that ends there, so a tower
//! keeps few stamps and can still show its mates that it has made nothing up.

use bitcoin::hashes::{Hash, HashEngine, sha256};
use serde::{Deserialize, Serialize};

use crate::crypto::{Secret, SignKey, Signature, VerifyKey, digest};
use crate::envelope::{MAX_ENVELOPE_RECORDS, Record, RecordKind};
use crate::ids::byte_string;
use crate::tower::Ticket;
use crate::{Tag, codec};

byte_string!(
    /// Stands for a claim record, or for all of a channel's penalty records so far.
    public RecordHash,
    16
);

impl RecordHash {
    /// Before a channel's first stamped record.
    pub const START: Self = Self([0; 16]);

    /// The tag keeps one search for a second preimage from serving against every channel.
    #[must_use]
    pub fn then(self, tag: &Tag, record: &Record) -> Self {
        let mut engine = sha256::Hash::engine();
        let place = codec::encode(&(record.state, record.kind));
        for part in [b"tower record\0", &tag.0[..], &self.0, &place, &record.bytes] {
            engine.input(part);
        }
        let hash = sha256::Hash::from_engine(engine).to_byte_array();
        Self(*hash.first_chunk().expect("a hash is longer"))
    }

    #[must_use]
    pub fn then_all(self, tag: &Tag, records: &[Record]) -> Self {
        records.iter().fold(self, |hash, record| hash.then(tag, record))
    }
}

/// The claim record that was stamped together with a run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claim {
    Absent,
    Whole(Record),
    /// All that a tower keeps of it with the run.
    Hashed(RecordHash),
    /// A gated record and its key, as towers copy it. The stamp does not cover the key.
    Opened(Record, Secret),
}

impl Claim {
    pub fn record(&self) -> Option<&Record> {
        match self {
            Self::Whole(record) | Self::Opened(record, _) => Some(record),
            Self::Absent | Self::Hashed(_) => None,
        }
    }

    pub fn hash(&self, tag: &Tag) -> Option<RecordHash> {
        match self {
            Self::Absent => None,
            Self::Whole(record) | Self::Opened(record, _) => {
                Some(RecordHash::START.then(tag, record))
            }
            Self::Hashed(hash) => Some(*hash),
        }
    }
}

/// Penalty records that a phone wrote one after another. Their states may have gaps.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// The running hash before the first of them.
    pub before: RecordHash,
    pub penalties: Vec<Record>,
    pub claim: Claim,
    pub stamp: Signature,
}

impl Run {
    pub fn records(&self) -> impl Iterator<Item = &Record> {
        self.penalties.iter().chain(self.claim.record())
    }

    pub fn is_well_formed(&self) -> bool {
        let is_penalty = |record: &Record| record.kind == RecordKind::Penalty;
        self.records().count() <= MAX_ENVELOPE_RECORDS
            && self.penalties.iter().all(is_penalty)
            && self.penalties.is_sorted_by(|a, b| a.state < b.state)
            && !self.claim.record().is_some_and(is_penalty)
    }

    /// This also proves that the owner of `key` chose the ticket's uploader and relay.
    #[must_use]
    pub fn is_stamped_by(&self, key: &VerifyKey, ticket: &Ticket) -> bool {
        key.verifies(self.stamped(ticket), &self.stamp)
    }

    /// What its stamp signs under this ticket.
    pub fn stamped(&self, ticket: &Ticket) -> [u8; 32] {
        stamped(ticket, self.before, &self.penalties, &self.claim)
    }
}

fn stamped(ticket: &Ticket, before: RecordHash, penalties: &[Record], claim: &Claim) -> [u8; 32] {
    let Ticket { relay, tag, uploader, .. } = ticket;
    let (after, claim) = (before.then_all(tag, penalties), claim.hash(tag));
    let claim = claim.as_ref().map_or(&[][..], |hash| &hash.0);
    digest("stamp", &[&tag.0, &uploader.0, &relay.0.to_le_bytes(), &after.0, claim])
}

/// What an envelope holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parcel {
    pub stamp_key: VerifyKey,
    pub run: Run,
}

impl Parcel {
    pub fn stamp(
        key: &SignKey,
        ticket: &Ticket,
        before: RecordHash,
        penalties: Vec<Record>,
        claim: Option<Record>,
    ) -> Self {
        let claim = claim.map_or(Claim::Absent, Claim::Whole);
        let stamp = key.sign(stamped(ticket, before, &penalties, &claim));
        Self { stamp_key: key.public(), run: Run { before, penalties, claim, stamp } }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RelayId;
    use crate::crypto::DhPublic;

    #[test]
    fn a_stamp_vouches_for_any_run_that_ends_at_it_and_for_nothing_else() {
        let (key, tag) = (SignKey::new(Secret([1; 32])), Tag([2; 16]));
        let ticket_of = |relay, tag, by| Ticket::new(RelayId(relay), &key, tag, DhPublic([by; 32]));
        let ticket = ticket_of(0, tag, 3);
        let penalty = |state| Record { state, kind: RecordKind::Penalty, bytes: vec![7; 96] };
        let claim = Record { kind: RecordKind::Claim { deadline: 50 }, ..penalty(10) };
        let (all, start) = ([2, 3, 9].map(penalty).to_vec(), RecordHash::START);
        let before = start.then_all(&tag, &all[..2]);
        let Parcel { stamp_key, run } =
            Parcel::stamp(&key, &ticket, before, all[2..].to_vec(), Some(claim.clone()));
        let hashed = Claim::Hashed(run.claim.hash(&tag).unwrap());
        let whole = Run { before: start, penalties: all, claim: hashed, ..run.clone() };
        assert!([&run, &whole].iter().all(|it| it.is_stamped_by(&stamp_key, &ticket)));

        let late = Claim::Whole(Record { kind: RecordKind::Claim { deadline: 51 }, ..claim });
        let forgeries: [&dyn Fn(&mut Run); 6] = [
            &|run| run.penalties[0].bytes[0] ^= 1,
            &|run| run.penalties[2].state -= 1,
            &|run| drop(run.penalties.remove(1)),
            &|run| run.penalties.push(penalty(11)),
            &|run| run.claim = Claim::Absent,
            &|run| run.claim = late.clone(),
        ];
        for forge in forgeries {
            let mut forged = whole.clone();
            forge(&mut forged);
            assert!(!forged.is_stamped_by(&stamp_key, &ticket));
        }
        for other in [ticket_of(1, tag, 3), ticket_of(0, Tag([0; 16]), 3), ticket_of(0, tag, 4)] {
            assert!(!run.is_stamped_by(&stamp_key, &other));
        }
    }
}
