//! Sealing between a phone and its towers, through a relay that can neither read nor forge.
//!
//! A tower that has stored an envelope also gives the relay a share. A quorum of shares opens the
//! gated reveal that came with the envelope, so the relay learns the preimages no sooner than the
//! phone would have sent them, but a round trip earlier.

use serde::{Deserialize, Serialize};

use crate::crypto::{DhKey, DhPublic, Nonce, Secret, sha256};
use crate::gate::Binding;
use crate::ids::byte_string;
use crate::stamp::Parcel;
use crate::{Height, Preimage, StateNumber, Tag, codec};

/// The most records in one envelope.
pub const MAX_ENVELOPE_RECORDS: usize = 64;
/// The longest sealed body: the largest claim record, and every other record a large penalty.
pub const MAX_ENVELOPE_BYTES: usize = 192 * 1024;

/// Every key here seals one message.
pub(crate) const ONLY_MESSAGE: Nonce = [0; 12];

byte_string!(
    /// Fresh for each question, so that an old answer cannot be replayed.
    public Challenge,
    16
);
byte_string!(
    /// A sealed 32-byte key.
    public WrappedKey,
    48
);
byte_string!(secret Share, 32);
byte_string!(secret Mac, 16);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RecordKind {
    Penalty,
    /// While the funding is unspent, it is refused from the payee's deadline on.
    Claim {
        deadline: Height,
    },
}

/// Encrypted under its commitment's txid, so a tower reads it only once that is published.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub state: StateNumber,
    pub kind: RecordKind,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finding {
    /// The height is fresh, the funding is unspent at it, and every uploaded record is on disk.
    Good,
    /// The funding is spent. An upload's penalty records are on disk all the same.
    Spent,
    /// The claim record's deadline has come.
    Late,
    /// The tower's view of the chain is not fresh.
    Behind,
    /// A quota or the disk is full.
    Full,
    /// The ticket or the envelope is not valid, or a different record is already stored.
    Denied,
    /// The claim record's commitment has confirmed. The record is on disk, and came in time to be used.
    Taken,
}

/// A tower's answer, which only it and the phone can make.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    pub height: Height,
    pub finding: Finding,
    /// How many of the channel's penalty records the tower has. For a page, its [`crate::diary::Room`].
    pub penalties: u64,
    mac: Mac,
}

/// What an attestation answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Subject([u8; 32]);

impl Subject {
    pub fn of_challenge(challenge: &Challenge) -> Self {
        let mut bytes = [0; 32];
        bytes[..16].copy_from_slice(&challenge.0);
        Self(bytes)
    }

    pub fn of_body(body: &[u8]) -> Self {
        Self(sha256(body))
    }
}

/// Shared by one channel's uploader and one tower.
#[derive(Clone, Copy, Debug)]
pub struct PairKey(Secret);

impl PairKey {
    /// From either end. `None` if `other` is of low order.
    pub fn new(own: &DhKey, other: &DhPublic, tag: &Tag) -> Option<Self> {
        Some(Self(own.agree(other)?.derive("tower pair key", &[&tag.0])))
    }

    pub fn attest(
        &self,
        subject: &Subject,
        height: Height,
        finding: Finding,
        penalties: u64,
    ) -> Attestation {
        let context =
            [&subject.0[..], &height.to_le_bytes(), &[finding as u8], &penalties.to_le_bytes()];
        let mac = *self.0.derive("attestation", &context).0.first_chunk().expect("a key is longer");
        Attestation { height, finding, penalties, mac: Mac(mac) }
    }

    #[must_use]
    pub fn verifies(&self, subject: &Subject, attestation: &Attestation) -> bool {
        let Attestation { height, finding, penalties, .. } = *attestation;
        let expected = self.attest(subject, height, finding, penalties).mac;
        aws_lc_rs::constant_time::verify_slices_are_equal(&expected.0, &attestation.mac.0).is_ok()
    }

    pub fn share(&self, subject: &Subject) -> Share {
        Share(self.0.derive("share", &[&subject.0]).0)
    }

    /// For a gated claim record whose sealed part has this `hash`.
    pub(crate) fn claim_share(&self, Binding { slot, before }: Binding, hash: &[u8; 32]) -> Share {
        let context = [&slot.stamp_key.0[..], &slot.state.to_le_bytes(), &before.0, hash];
        Share(self.0.derive("claim share", &context).0)
    }

    /// What is in an envelope whose body is `subject`, if the uploader sealed it. Nothing in it is
    /// skipped, as a tower must not vouch for what it has not read.
    pub fn open(&self, subject: &Subject, key: &WrappedKey, body: &[u8]) -> Option<Parcel> {
        if body.len() > MAX_ENVELOPE_BYTES {
            return None;
        }
        let plain = unwrap(self.wrapping_key(subject), key)?.open(ONLY_MESSAGE, &[], body)?;
        codec::decode(&plain).ok().filter(|parcel: &Parcel| parcel.run.is_well_formed())
    }

    /// Bound to the body, so that a tower that learns the body's key cannot write for the phone.
    fn wrapping_key(&self, subject: &Subject) -> Secret {
        self.0.derive("envelope key", &[&subject.0])
    }
}

pub(crate) fn wrap(under: Secret, key: Secret) -> WrappedKey {
    let sealed = under.seal(ONLY_MESSAGE, &[], key.0.to_vec());
    WrappedKey(sealed.try_into().expect("a key and a tag"))
}

pub(crate) fn unwrap(under: Secret, key: &WrappedKey) -> Option<Secret> {
    under.open(ONLY_MESSAGE, &[], &key.0)?.try_into().ok().map(Secret)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelope {
    #[serde(with = "serde_bytes")]
    pub body: Vec<u8>,
    /// For each tower of the group, in order.
    pub keys: Vec<WrappedKey>,
}

impl Envelope {
    /// `fresh` must never have sealed anything else.
    pub fn seal(fresh: Secret, parcel: &Parcel, towers: &[PairKey]) -> (Self, Subject) {
        let body = fresh.seal(ONLY_MESSAGE, &[], codec::encode(parcel));
        let subject = Subject::of_body(&body);
        let keys = towers.iter().map(|tower| wrap(tower.wrapping_key(&subject), fresh)).collect();
        (Self { body, keys }, subject)
    }
}

/// Preimages that open with the shares of any two or any three towers of a group, or of its only one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatedReveal {
    #[serde(with = "serde_bytes")]
    sealed: Vec<u8>,
    /// For each of `quorums` or of `triples`, in order.
    keys: Vec<WrappedKey>,
}

pub(crate) fn quorums(towers: usize) -> impl Iterator<Item = (usize, usize)> {
    let pairs = (0..towers).flat_map(|second| (0..second).map(move |first| (first, second)));
    pairs.chain((towers == 1).then_some((0, 0)))
}

fn triples(towers: usize) -> impl Iterator<Item = [usize; 3]> {
    (2..towers).flat_map(|third| quorums(third).map(move |(first, second)| [first, second, third]))
}

fn triple_key([first, second, third]: [Share; 3]) -> Secret {
    gate_key(&Share(gate_key(&first, &second).0), &third)
}

pub(crate) fn gate_key(first: &Share, second: &Share) -> Secret {
    Secret(first.0).derive("gate key", &[&second.0])
}

impl GatedReveal {
    /// `fresh` must never have sealed anything else, the envelope included.
    pub fn seal(fresh: Secret, preimages: &[Preimage], shares: &[Share]) -> Self {
        let gates =
            quorums(shares.len()).map(|(one, other)| gate_key(&shares[one], &shares[other]));
        Self::behind(gates, fresh, preimages)
    }

    /// As `seal`, but it takes three shares.
    pub fn seal_for_three(fresh: Secret, preimages: &[Preimage], shares: &[Share]) -> Self {
        let gates = triples(shares.len()).map(|places| triple_key(places.map(|at| shares[at])));
        Self::behind(gates, fresh, preimages)
    }

    fn behind(gates: impl Iterator<Item = Secret>, fresh: Secret, preimages: &[Preimage]) -> Self {
        Self {
            sealed: fresh.seal(ONLY_MESSAGE, &[], codec::encode(preimages)),
            keys: gates.map(|gate| wrap(gate, fresh)).collect(),
        }
    }

    /// `shares` has a place for each tower of the group, in order.
    pub fn open(&self, shares: &[Option<Share>]) -> Option<Vec<Preimage>> {
        self.open_with_key(shares).map(|(preimages, _)| preimages)
    }

    /// Also gives the key that it was sealed with, which opens its dockets.
    pub fn open_with_key(&self, shares: &[Option<Share>]) -> Option<(Vec<Preimage>, Secret)> {
        let key = quorums(shares.len()).zip(&self.keys).find_map(|((first, second), key)| {
            unwrap(gate_key(&shares[first]?, &shares[second]?), key)
        });
        let key = key.or_else(|| {
            triples(shares.len()).zip(&self.keys).find_map(|([first, second, third], key)| {
                unwrap(triple_key([shares[first]?, shares[second]?, shares[third]?]), key)
            })
        })?;
        Some((codec::decode(&key.open(ONLY_MESSAGE, &[], &self.sealed)?).ok()?, key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RelayId;
    use crate::stamp::RecordHash;
    use crate::tower::Ticket;

    fn pair_keys() -> Vec<PairKey> {
        let uploader = DhKey::new(Secret([9; 32]));
        let tower = |seed| Secret([seed; 32]).link_key();
        (1..=3)
            .map(|n| PairKey::new(&tower(n), &uploader.public(), &Tag([1; 16])).unwrap())
            .collect()
    }

    #[test]
    fn a_tower_opens_its_own_copy_and_cannot_write_another_body_for_its_neighbour() {
        let towers = pair_keys();
        let key = Secret([4; 32]).identity_key();
        let ticket = Ticket::new(RelayId(0), &key, Tag([1; 16]), DhPublic([2; 32]));
        let stamp = |records| Parcel::stamp(&key, &ticket, RecordHash::START, records, None);
        let parcel =
            stamp(vec![Record { state: 4, kind: RecordKind::Penalty, bytes: vec![7; 96] }]);
        let (envelope, subject) = Envelope::seal(Secret([5; 32]), &parcel, &towers);
        let open = |tower: usize, key: usize, body: &[u8]| {
            towers[tower].open(&Subject::of_body(body), &envelope.keys[key], body)
        };
        assert_eq!(open(1, 1, &envelope.body).unwrap(), parcel);
        assert_eq!(open(1, 0, &envelope.body), None);
        let (forged, _) = Envelope::seal(Secret([5; 32]), &stamp(Vec::new()), &towers[..1]);
        assert_eq!(open(1, 1, &forged.body), None);

        let mut attestation = towers[0].attest(&subject, 10, Finding::Spent, 3);
        assert!(towers[0].verifies(&subject, &attestation));
        assert!(!towers[1].verifies(&subject, &attestation));
        assert!(!towers[0].verifies(&subject, &Attestation { height: 11, ..attestation }));
        assert!(!towers[0].verifies(&subject, &Attestation { penalties: 4, ..attestation }));
        attestation.finding = Finding::Good;
        assert!(!towers[0].verifies(&subject, &attestation));
    }

    #[test]
    fn a_reveal_opens_with_as_many_shares_as_it_was_sealed_for_and_no_fewer() {
        let (fresh, preimages) = (Secret([6; 32]), [Preimage([7; 32])]);
        for towers in [4, 5] {
            let shares = Vec::from_iter((0..towers).map(|it| Share([it; 32])));
            let reveals = [GatedReveal::seal, GatedReveal::seal_for_three];
            for (needed, seal) in (2..).zip(reveals) {
                let reveal = seal(fresh, &preimages, &shares);
                for set in 0..1_u32 << towers {
                    let given =
                        (0..).zip(&shares).map(|(at, &it)| (set >> at & 1 == 1).then_some(it));
                    let opened = reveal.open(&Vec::from_iter(given));
                    assert_eq!(opened.is_some(), set.count_ones() >= needed);
                }
            }
        }
    }

    /// It would vouch for records that it cannot read, if a relay spoke to it in its own version.
    #[test]
    fn a_tower_from_before_0_7_0_opens_no_envelope() {
        let (towers, key) = (pair_keys(), Secret([4; 32]).identity_key());
        let ticket = Ticket::new(RelayId(0), &key, Tag([1; 16]), DhPublic([2; 32]));
        let parcel = Parcel::stamp(&key, &ticket, RecordHash::START, Vec::new(), None);
        let (envelope, subject) = Envelope::seal(Secret([5; 32]), &parcel, &towers);
        for version in [&[][..], &[6]] {
            let older_key = towers[0].0.derive("wrapping key", &[&subject.0, version]);
            assert!(unwrap(older_key, &envelope.keys[0]).is_none());
        }
    }

    #[test]
    fn a_reveal_opens_with_any_two_shares_and_never_with_one() {
        let subject = Subject::of_body(b"body");
        let shares: Vec<_> = pair_keys().iter().map(|tower| tower.share(&subject)).collect();
        let preimages = vec![Preimage([3; 32])];
        let reveal = GatedReveal::seal(Secret([6; 32]), &preimages, &shares);
        for held in 0..8u8 {
            let known: Vec<_> = (0..3).map(|n| (held >> n & 1 == 1).then_some(shares[n])).collect();
            assert_eq!(reveal.open(&known), (held.count_ones() >= 2).then(|| preimages.clone()));
        }
        assert_eq!(reveal.open(&[Some(shares[0]); 3]), None);
    }
}
