//! Spending one's own plain coins.

use bitcoin::hashes::Hash;
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::{TapSighashType, Transaction, TxOut, Witness};
use tallyfern_wire::Amount;
use tallyfern_wire::channel::Coin;
use tallyfern_wire::crypto::SignKey;

use super::fees::{COIN_INPUT_VBYTES, FRAME_VBYTES, OUTPUT_VBYTES};
use super::path::{input, output, transaction};
use super::scripts::pay_to;

/// What the key of the coin at input `at` signs.
pub(super) fn coin_digest(
    cache: &mut SighashCache<&Transaction>,
    at: usize,
    spent: &[TxOut],
) -> [u8; 32] {
    let digest =
        cache.taproot_key_spend_signature_hash(at, &Prevouts::All(spent), TapSighashType::Default);
    digest.expect("every input has its coin").to_byte_array()
}

/// Turns `coin` into `pieces` and a rest, all at its own key. It pays `fee_rate` for itself, and
/// `extra_fee` for a parent. `None` if the coin is too small.
pub fn recoin(
    coin: &Coin,
    key: &SignKey,
    pieces: &[Amount],
    fee_rate: Amount,
    extra_fee: Amount,
) -> Option<Transaction> {
    let vbytes = FRAME_VBYTES + COIN_INPUT_VBYTES + (pieces.len() as u64 + 1) * OUTPUT_VBYTES;
    let fee = vbytes.checked_mul(fee_rate)?.checked_add(extra_fee)?;
    let rest = pieces
        .iter()
        .try_fold(coin.amount.checked_sub(fee)?, |rest, piece| rest.checked_sub(*piece))?;
    let outputs = pieces.iter().chain([&rest]).map(|&amount| output(amount, pay_to(&coin.key)));
    let mut tx = transaction(0, vec![input(coin.outpoint, 0)], outputs.collect());
    let digest =
        coin_digest(&mut SighashCache::new(&tx), 0, &[output(coin.amount, pay_to(&coin.key))]);
    tx.input[0].witness = Witness::from_slice(&[key.sign(digest).0]);
    Some(tx)
}
