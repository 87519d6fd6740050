//! The Taproot keys of outputs that have no key path.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bitcoin::hashes::Hash;
use bitcoin::key::TapTweak;
use bitcoin::secp256k1::{Parity, PublicKey, SecretKey, XOnlyPublicKey};
use bitcoin::{TapNodeHash, TapTweakHash};
use tallyfern_wire::crypto::{SECP, VerifyKey};

/// BIP 341's point with no known secret, which rules out key-path spends.
pub(super) static UNSPENDABLE: LazyLock<XOnlyPublicKey> = LazyLock::new(|| {
    "50929b74c1a04954b78b4b6035e97a5e078a5a0f28ec96d547bfee9ace803ac0".parse().expect("a point")
});

/// The table takes 512 kB, and as long to make as it saves on so many keys. Few phones get there.
const KEYS_BEFORE_TABLE: u32 = 2000;
static KEYS_MADE: AtomicU32 = AtomicU32::new(0);

/// For each byte of a tweak, the multiples of the generator that its values from 1 stand for.
static TABLE: LazyLock<[Vec<PublicKey>; 32]> = LazyLock::new(|| {
    std::array::from_fn(|place| {
        let one =
            SecretKey::from_slice(&std::array::from_fn::<_, 32, _>(|it| (it == place).into()));
        let unit = one.expect("it is below the curve's order").public_key(&SECP);
        std::iter::successors(Some(unit), |last| last.combine(&unit).ok()).take(255).collect()
    })
});

pub(super) fn output_key(root: TapNodeHash) -> (VerifyKey, Parity) {
    let count = |made| (made < KEYS_BEFORE_TABLE).then_some(made + 1);
    let (key, parity) = match KEYS_MADE.fetch_update(Relaxed, Relaxed, count) {
        Ok(_) => by_multiplying(root),
        Err(_) => by_adding(TapTweakHash::from_key_and_tweak(*UNSPENDABLE, Some(root))),
    };
    (VerifyKey(key.serialize()), parity)
}

fn by_multiplying(root: TapNodeHash) -> (XOnlyPublicKey, Parity) {
    let (key, parity) = UNSPENDABLE.tap_tweak(&SECP, Some(root));
    (key.to_x_only_public_key(), parity)
}

/// Twice as fast. A tweak is no secret, so it may choose what is read.
fn by_adding(tweak: TapTweakHash) -> (XOnlyPublicKey, Parity) {
    static START: LazyLock<PublicKey> = LazyLock::new(|| UNSPENDABLE.public_key(Parity::Even));
    let mut terms = Vec::with_capacity(TABLE.len() + 1);
    terms.push(*START);
    // Copied, so that the reads of cold memory overlap.
    for (multiples, byte) in TABLE.iter().zip(tweak.to_byte_array()) {
        terms.extend(usize::from(byte).checked_sub(1).map(|it| multiples[it]));
    }
    let sum = PublicKey::combine_keys(&Vec::from_iter(&terms));
    sum.expect("nobody knows the point's secret").x_only_public_key()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_table_gives_the_keys_of_bip_341() {
        for number in 0..4000u32 {
            let root = TapNodeHash::hash(&number.to_le_bytes());
            let tweak = TapTweakHash::from_key_and_tweak(*UNSPENDABLE, Some(root));
            assert_eq!(by_adding(tweak), by_multiplying(root));
        }
    }
}
