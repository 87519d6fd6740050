//! A claim record that takes two towers to open (R15).
//!
//! The record is sealed under a key of its own, which is wrapped for each pair of the group's towers.
//! A tower gives its share to its mates only once it has the record. So whoever can read the
//! preimages has had the share of an honest tower, which gets the key from the other honest one.
//!
//! The number of wrapped keys (1 byte), the earliest timeout (4) and the shortest window (2) of the
//! record's locks, the wrapped keys, and the sealed record. Its length is odd, as no earlier one's is.
//!
//! A *marked* record has a mark for each tower in the place of one more wrapped key. By its mark, a
//! tower tells that it could open the record, before it has seen any mate's share.

use crate::crypto::{SEAL_OVERHEAD_BYTES, Secret, VerifyKey, sha256};
use crate::envelope::{ONLY_MESSAGE, PairKey, Share, WrappedKey, gate_key, quorums, unwrap, wrap};
use crate::stamp::RecordHash;
use crate::{Height, StateNumber};

/// For a group of five, the largest.
const MAX_KEYS: usize = 11;
/// The pairs of four and of five towers, and the marks.
const MARKED_KEYS: [usize; 2] = [7, MAX_KEYS];
const MARK_BYTES: usize = 8;
const HEADER_BYTES: usize = 7;
const KEY_BYTES: usize = size_of::<WrappedKey>();
/// The most that the gate adds to a record.
pub const MAX_GATE_BYTES: usize = HEADER_BYTES + MAX_KEYS * KEY_BYTES + SEAL_OVERHEAD_BYTES;

/// Whether a claim record is gated. Releases before 0.7.0 wrote none that is.
pub fn is_gated(record: &[u8]) -> bool {
    !record.len().is_multiple_of(2)
}

/// Where a record belongs. A share is good only there, as a breach looks nowhere else.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slot {
    pub stamp_key: VerifyKey,
    pub state: StateNumber,
}

/// What a tower's share is good for.
#[derive(Clone, Copy, Debug)]
pub struct Binding {
    pub slot: Slot,
    /// Where the record's run begins. The stamp says only where it ends, so a colluder could otherwise
    /// get the key without handing over the penalty records that the phone owes (R4).
    pub before: RecordHash,
}

/// How long the first of a state's claim locks stands, once its commitment has confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Term {
    pub timeout: Height,
    pub window: u16,
}

impl Term {
    /// Whether a tower still takes the record from a phone. It then has a third of the window to
    /// reach a mate.
    pub fn admits_upload(self, published: Height, tip: Height) -> bool {
        self.has_over_sixths(4, published, tip)
    }

    /// Whether a tower still takes the record with no share. It then has a sixth of the window to
    /// reach a mate.
    pub fn admits_bare_offer(self, published: Height, tip: Height) -> bool {
        self.has_over_sixths(3, published, tip)
    }

    /// Whether a tower still takes the record from a mate. It then has a third of the window to claim.
    pub fn admits_offer(self, published: Height, tip: Height) -> bool {
        self.has_over_sixths(2, published, tip)
    }

    /// Whether a tower still takes a marked record with its key. It then has a sixth of the window to claim.
    pub fn admits_key(self, published: Height, tip: Height) -> bool {
        self.has_over_sixths(1, published, tip)
    }

    /// Whether a claim can still be mined before the relay may take the lock back.
    pub fn admits_claim(self, published: Height, tip: Height) -> bool {
        self.has_over_sixths(0, published, tip)
    }

    fn has_over_sixths(self, sixths: u64, published: Height, tip: Height) -> bool {
        let window_end = published.saturating_add(Height::from(self.window).saturating_sub(1));
        let left = window_end.max(self.timeout).saturating_sub(tip);
        6 * u64::from(left) > sixths * u64::from(self.window)
    }
}

#[derive(Clone, Copy)]
pub struct GatedClaim<'a> {
    term: Term,
    keys: &'a [[u8; KEY_BYTES]],
    marks: &'a [[u8; MARK_BYTES]],
    sealed: &'a [u8],
}

impl<'a> GatedClaim<'a> {
    /// `secret` is the phone's alone. The same arguments give the same bytes. `record` has an even length.
    pub fn seal(
        secret: Secret,
        record: Vec<u8>,
        (binding, term): (Binding, Term),
        towers: &[PairKey],
    ) -> Vec<u8> {
        let key = secret.derive("claim key", &[&sha256(&record)]);
        let sealed = key.seal(ONLY_MESSAGE, &[], record);
        let hash = sha256(&sealed);
        let shares: Vec<_> = towers.iter().map(|tower| tower.claim_share(binding, &hash)).collect();
        let mut bytes = vec![quorums(shares.len()).count() as u8];
        bytes.extend(term.timeout.to_le_bytes());
        bytes.extend(term.window.to_le_bytes());
        for (first, second) in quorums(shares.len()) {
            bytes.extend(wrap(pair_gate(shares[first], shares[second]), key).0);
        }
        bytes.extend(sealed);
        bytes
    }

    /// Marks what `seal` has given for the same binding and the same four or five towers.
    pub fn mark(record: &mut Vec<u8>, binding: Binding, towers: &[PairKey]) {
        let count = usize::from(record[0]);
        if !MARKED_KEYS.contains(&(count + 1)) {
            return;
        }
        let at = HEADER_BYTES + count * KEY_BYTES;
        let hash = sha256(&record[at..]);
        let marks = towers.iter().flat_map(|tower| mark_of(tower.claim_share(binding, &hash)));
        record.splice(at..at, marks.chain([0; KEY_BYTES]).take(KEY_BYTES));
        record[0] += 1;
    }

    /// `None` for a record of an earlier release, and for one that no phone would write.
    pub fn read(record: &'a [u8]) -> Option<Self> {
        let (&[count, t0, t1, t2, t3, w0, w1], rest) = record.split_first_chunk()?;
        let (keys, sealed) = rest.split_at_checked(usize::from(count) * KEY_BYTES)?;
        let (timeout, window) =
            (Height::from_le_bytes([t0, t1, t2, t3]), u16::from_le_bytes([w0, w1]));
        let is_marked = MARKED_KEYS.contains(&count.into());
        let (keys, marks) = keys.split_at(keys.len() - usize::from(is_marked) * KEY_BYTES);
        let (keys, marks) = (keys.as_chunks().0, marks.as_chunks().0);
        let claim = Self { term: Term { timeout, window }, keys, marks, sealed };
        (is_gated(record) && (1..=MAX_KEYS).contains(&count.into())).then_some(claim)
    }

    pub fn term(&self) -> Term {
        self.term
    }

    pub fn is_marked(&self) -> bool {
        !self.marks.is_empty()
    }

    /// Whether the phone has marked the record for the tower with this share.
    pub fn is_marked_for(&self, share: Share) -> bool {
        self.marks.contains(&mark_of(share))
    }

    pub fn share(&self, tower: &PairKey, binding: Binding) -> Share {
        tower.claim_share(binding, &sha256(self.sealed))
    }

    /// The record's key, if these are the shares of two towers of its group, in any order.
    pub fn key(&self, own: Share, other: Share) -> Option<Secret> {
        let gate = pair_gate(own, other);
        let key = self.keys.iter().find_map(|key| unwrap(gate, &WrappedKey(*key)))?;
        self.open(key).map(|_| key)
    }

    /// The record's key, if it is for a development group of this one tower.
    pub fn sole_key(&self, tower: &PairKey, binding: Binding) -> Option<Secret> {
        let share = (self.keys.len() == 1).then(|| self.share(tower, binding))?;
        self.key(share, share)
    }

    /// The record as earlier releases wrote it: still encrypted under its commitment's txid.
    pub fn open(&self, key: Secret) -> Option<Vec<u8>> {
        key.open(ONLY_MESSAGE, &[], self.sealed)
    }
}

fn mark_of(share: Share) -> [u8; MARK_BYTES] {
    *Secret(share.0).derive("claim mark", &[]).0.first_chunk().expect("a secret is longer")
}

/// A tower need not know its place in the phone's directory.
fn pair_gate(first: Share, second: Share) -> Secret {
    if first.0 <= second.0 { gate_key(&first, &second) } else { gate_key(&second, &first) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Tag;
    use crate::crypto::DhKey;

    const SLOT: Slot = Slot { stamp_key: VerifyKey([1; 32]), state: 7 };
    const BINDING: Binding = Binding { slot: SLOT, before: RecordHash::START };
    const TERM: Term = Term { timeout: 1000, window: 900 };

    fn sealed_for(count: u8) -> (Vec<u8>, Vec<PairKey>) {
        let uploader = DhKey::new(Secret([9; 32]));
        let pair =
            |it| PairKey::new(&uploader, &Secret([it; 32]).link_key().public(), &Tag([1; 16]));
        let towers: Vec<_> = (1..=count).filter_map(pair).collect();
        (GatedClaim::seal(Secret([8; 32]), vec![5; 520], (BINDING, TERM), &towers), towers)
    }

    #[test]
    fn any_two_towers_open_a_record_and_no_one_does() {
        for count in 2..=5 {
            let (bytes, towers) = sealed_for(count);
            let claim = GatedClaim::read(&bytes).unwrap();
            assert!(claim.term() == TERM && bytes.len() <= 520 + MAX_GATE_BYTES);
            for (at, tower) in towers.iter().enumerate() {
                assert!(claim.sole_key(tower, BINDING).is_none());
                for (other_at, other) in towers.iter().enumerate() {
                    let key = claim.key(claim.share(tower, BINDING), claim.share(other, BINDING));
                    let opened = key.and_then(|key| claim.open(key));
                    assert_eq!(opened, (at != other_at).then(|| vec![5; 520]));
                }
            }
        }
    }

    #[test]
    fn a_mark_fits_only_a_tower_of_the_group_and_the_run_that_the_phone_sent() {
        let stranger = sealed_for(6).1[5];
        for count in [4, 5] {
            let (mut bytes, towers) = sealed_for(count);
            assert!(!GatedClaim::read(&bytes).unwrap().is_marked());
            GatedClaim::mark(&mut bytes, BINDING, &towers);
            let claim = GatedClaim::read(&bytes).unwrap();
            let fits = |tower, binding| claim.is_marked_for(claim.share(tower, binding));
            let shortened = Binding { before: RecordHash([1; 16]), ..BINDING };
            assert!(towers.iter().all(|tower| fits(tower, BINDING) && !fits(tower, shortened)));
            assert!(!fits(&stranger, BINDING) && bytes.len() <= 520 + MAX_GATE_BYTES);
            let [own, other] = [0, 3].map(|at| claim.share(&towers[at], BINDING));
            assert!(claim.key(own, other).is_some());
        }
    }

    #[test]
    fn the_only_tower_of_a_group_opens_a_record_alone() {
        let (bytes, towers) = sealed_for(1);
        assert!(GatedClaim::read(&bytes).unwrap().sole_key(&towers[0], BINDING).is_some());
    }

    #[test]
    fn a_share_for_another_shelf_state_or_run_opens_nothing() {
        let (bytes, towers) = sealed_for(3);
        let claim = GatedClaim::read(&bytes).unwrap();
        let slots = [Slot { stamp_key: VerifyKey([2; 32]), ..SLOT }, Slot { state: 8, ..SLOT }];
        let others = slots.map(|slot| Binding { slot, ..BINDING });
        for other in others.into_iter().chain([Binding { before: RecordHash([1; 16]), ..BINDING }])
        {
            assert!(
                claim
                    .key(claim.share(&towers[0], BINDING), claim.share(&towers[1], other))
                    .is_none()
            );
        }
    }

    #[test]
    fn a_phone_has_the_first_third_of_the_window_and_a_mate_the_second() {
        // Published at 500, the lock stands up to block 1,399.
        let last = |admits: fn(Term, Height, Height) -> bool, published| {
            (0..2000).rfind(|&tip| admits(TERM, published, tip)).unwrap()
        };
        assert_eq!((last(Term::admits_upload, 500), last(Term::admits_offer, 500)), (798, 1098));
        assert_eq!((last(Term::admits_upload, 10), last(Term::admits_offer, 10)), (399, 699));
    }
}
