//! Revocation secrets, chained as in BOLT 3: each yields the earlier ones, so few need storing.

use serde::{Deserialize, Serialize};
use tallyfern_wire::crypto::{Secret, sha256};
use tallyfern_wire::{RevocationSecret, StateNumber};

use crate::memo::Memo;

const INDEX_BITS: u32 = 48;
/// States count up from 0, and BOLT 3's indexes count down from here.
pub const LAST_STATE: StateNumber = (1 << INDEX_BITS) - 1;

/// Neighbouring states share all but this many of the 48 hashes from the seed.
const STRETCH_BITS: u32 = 5;

/// One's own secrets. It remembers where the stretches in use begin.
#[derive(Clone, Default)]
pub struct Stretches(Memo<StateNumber, RevocationSecret, 2>);

impl Stretches {
    /// `seed` must always give the same.
    pub fn secret(&self, seed: impl FnOnce() -> Secret, state: StateNumber) -> RevocationSecret {
        let last = state | ((1 << STRETCH_BITS) - 1);
        let root = self.0.get(last, || secret(&seed(), last));
        descend(root.0, STRETCH_BITS, LAST_STATE - state)
    }
}

fn secret(seed: &Secret, state: StateNumber) -> RevocationSecret {
    descend(seed.0, INDEX_BITS, LAST_STATE - state)
}

fn descend(mut value: [u8; 32], bits: u32, index: u64) -> RevocationSecret {
    for bit in (0..bits).rev().filter(|bit| index >> bit & 1 == 1) {
        value[bit as usize / 8] ^= 1 << (bit % 8);
        value = sha256(&value);
    }
    RevocationSecret(value)
}

/// The secrets that the other side has revealed, from state 0 on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevealedSecrets {
    count: StateNumber,
    /// Oldest first: one for each set bit of `count`, covering that many states.
    roots: Vec<RevocationSecret>,
}

#[derive(Debug, PartialEq, Eq)]
pub struct NotFromOneSeed;

impl RevealedSecrets {
    /// The first `count` secrets of one's own chain.
    pub fn first(count: StateNumber, secret: impl Fn(StateNumber) -> RevocationSecret) -> Self {
        let bits = (0..INDEX_BITS).rev().filter(|bit| count >> bit & 1 == 1);
        Self { count, roots: bits.map(|bit| secret((count >> bit << bit) - 1)).collect() }
    }

    pub fn has_first(&self, count: StateNumber) -> bool {
        self.count == count && self.roots.len() == count.count_ones() as usize
    }

    /// Adds the secret of the next state, if it yields every one that it replaces.
    pub fn push(&mut self, secret: RevocationSecret) -> Result<(), NotFromOneSeed> {
        let bits = self.count.trailing_ones();
        let kept = self.roots.len() - bits as usize;
        let mut replaced = self.roots[kept..].iter().rev().zip(0..);
        if !replaced.all(|(root, bit)| descend(secret.0, bits, 1 << bit) == *root) {
            return Err(NotFromOneSeed);
        }
        self.roots.truncate(kept);
        self.roots.push(secret);
        self.count += 1;
        Ok(())
    }

    pub fn get(&self, state: StateNumber) -> Option<RevocationSecret> {
        if state >= self.count {
            return None;
        }
        let bits = (state ^ self.count).ilog2();
        let root = self.roots[(self.count >> bits).count_ones() as usize - 1];
        Some(descend(root.0, bits, LAST_STATE - state))
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::hex::FromHex;

    use super::*;

    fn from_hex(text: &str) -> RevocationSecret {
        RevocationSecret(FromHex::from_hex(text).unwrap())
    }

    #[test]
    fn secrets_match_the_generation_vectors_of_bolt_3() {
        let vectors = [
            (0x00, LAST_STATE, "02a40c85b6f28da08dfdbe0926c53fab2de6d28c10301f8f7c4073d5e42e3148"),
            (0xff, LAST_STATE, "7cc854b54e3e0dcdb010d7a3fee464a9687be6e8db3be6854c475621e007a5dc"),
            (
                0xff,
                0xaaaaaaaaaaa,
                "56f4008fb007ca9acf0e15b054d5c9fd12ee06cea347914ddbaed70d1c13a528",
            ),
            (
                0xff,
                0x555555555555,
                "9015daaeb06dba4ccc05b91b2f73bd54405f2be9f217fbacd3c5ac2e62327d31",
            ),
            (0x01, 1, "915c75942a26bb3a433a8ce2cb0427c29ec6c1775cfc78328b57f6ba7bfeaa9c"),
        ];
        for (seed, index, expected) in vectors {
            assert_eq!(secret(&Secret([seed; 32]), LAST_STATE - index), from_hex(expected));
        }
    }

    #[test]
    fn remembered_stretches_give_the_same_secrets_in_any_order() {
        let (seed, stretches) = (Secret([5; 32]), Stretches::default());
        for state in (0..200).chain([LAST_STATE, 31, 1 << 40, 32, 0]) {
            assert_eq!(stretches.secret(|| seed, state), secret(&seed, state));
        }
    }

    #[test]
    fn the_correct_storage_sequence_of_bolt_3_is_taken_and_read_back() {
        let sequence = [
            "7cc854b54e3e0dcdb010d7a3fee464a9687be6e8db3be6854c475621e007a5dc",
            "c7518c8ae4660ed02894df8976fa1a3659c1a8b4b5bec0c4b872abeba4cb8964",
            "2273e227a5b7449b6e70f1fb4652864038b1cbf9cd7c043a7d6456b7fc275ad8",
            "27cddaa5624534cb6cb9d7da077cf2b22ab21e9b506fd4998a51d54502e99116",
            "c65716add7aa98ba7acb236352d665cab17345fe45b55fb879ff80e6bd0c41dd",
            "969660042a28f32d9be17344e09374b379962d03db1574df5a8a5a47e19ce3f2",
            "a5a64476122ca0925fb344bdc1854c1c0a59fc614298e50a33e331980a220f32",
            "05cde6323d949933f7f7b78776bcc1ea6d9b31447732e3802e1f7ac44b650e17",
        ]
        .map(from_hex);
        let mut revealed = RevealedSecrets::default();
        sequence.iter().for_each(|&secret| revealed.push(secret).unwrap());
        assert!((0..8).map(|state| revealed.get(state).unwrap()).eq(sequence));
    }

    /// BOLT 3's eight incorrect sequences: a run of secrets from seed 00 among those of seed ff.
    #[test]
    fn the_incorrect_storage_sequences_of_bolt_3_fail_where_it_says() {
        let cases = [
            (0..1, 1),
            (0..2, 3),
            (2..3, 3),
            (0..4, 7),
            (4..5, 5),
            (4..6, 7),
            (6..7, 7),
            (7..8, 7),
        ];
        for (foreign, refused_at) in cases {
            let mut revealed = RevealedSecrets::default();
            let seed = |state| Secret([if foreign.contains(&state) { 0 } else { 0xff }; 32]);
            let refused = (0..8).find(|&state| revealed.push(secret(&seed(state), state)).is_err());
            assert_eq!(refused, Some(refused_at), "foreign secrets at {foreign:?}");
        }
    }

    #[test]
    fn every_revealed_secret_and_no_other_can_be_read_from_few_roots() {
        let (seed, mut revealed) = (Secret([5; 32]), RevealedSecrets::default());
        for count in 0..130 {
            assert!((0..count).all(|state| revealed.get(state) == Some(secret(&seed, state))));
            assert_eq!(revealed.get(count), None);
            assert!(revealed.roots.len() <= 7);
            assert_eq!(revealed, RevealedSecrets::first(count, |state| secret(&seed, state)));
            revealed.push(secret(&seed, count)).unwrap();
        }
    }
}
