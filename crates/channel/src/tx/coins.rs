//! Spending one's own plain coins.

use bitcoin::hashes::Hash;
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::{OutPoint, TapSighashType, Transaction, TxOut, Witness};
use tallyfern_wire::Amount;
use tallyfern_wire::chain::{self, USUAL_FEE_RATE};
use tallyfern_wire::channel::{Coin, SPLICE_FEE};
use tallyfern_wire::crypto::{SignKey, VerifyKey};

use super::bidding::going_rate;
use super::commitment::ANCHOR;
use super::fees::{COIN_INPUT_VBYTES, FRAME_VBYTES, OUTPUT_VBYTES};
use super::path::{input, output, transaction};
use super::scripts::{anchor, pay_to};
use super::{ChainView, FeeCoin};

/// What one more coin adds to a transaction's fee.
pub const COIN_SPEND_FEE: Amount = COIN_INPUT_VBYTES * USUAL_FEE_RATE;
/// Of a `recoin` with no pieces.
pub(crate) const RECOIN_VBYTES: u64 = FRAME_VBYTES + COIN_INPUT_VBYTES + OUTPUT_VBYTES;
/// As many as `SPLICE_FEE` pays for.
pub const MAX_PAYOUT_COINS: usize =
    ((SPLICE_FEE / USUAL_FEE_RATE - FRAME_VBYTES - 2 * OUTPUT_VBYTES) / COIN_INPUT_VBYTES) as usize;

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
    let vbytes = RECOIN_VBYTES + pieces.len() as u64 * OUTPUT_VBYTES;
    let fee = vbytes.checked_mul(fee_rate)?.checked_add(extra_fee)?;
    let rest = pieces
        .iter()
        .try_fold(coin.amount.checked_sub(fee)?, |rest, piece| rest.checked_sub(*piece))?;
    let outputs = pieces.iter().chain([&rest]).map(|&amount| output(amount, pay_to(&coin.key)));
    let coin = chain::Coin { outpoint: coin.outpoint, amount: coin.amount };
    Some(spend(&[(coin, key.clone())], None, outputs.collect()))
}

/// A child on `parent`'s anchor, when no one coin has the `fee` that it would pay with one. `None`
/// if they do not have it between them.
pub(crate) fn pooled_child(
    parent: &Transaction,
    coins: &[FeeCoin],
    fee: Amount,
    chain: &ChainView,
) -> Option<Transaction> {
    let (first, more) = coins.split_first()?;
    let rest = coins.iter().map(|it| it.coin.amount).sum::<Amount>().checked_sub(fee)?;
    let rest = rest.saturating_sub(more.len() as u64 * COIN_INPUT_VBYTES * going_rate(chain));
    let own = |&FeeCoin { coin: Coin { outpoint, amount, .. }, key }: &FeeCoin| {
        (chain::Coin { outpoint, amount }, key.clone())
    };
    let anchored = OutPoint::new(parent.compute_txid(), ANCHOR);
    let change = vec![output(rest, pay_to(&first.coin.key))];
    Some(spend(&Vec::from_iter(coins.iter().map(own)), Some(anchored), change))
}

/// `SPLICE_FEE`, or what the chain asks if that is more, or if `SPLICE_FEE` would be half of all
/// that is sent.
pub fn payout_fee(coins: usize, worth: Amount, amount: Option<Amount>) -> Amount {
    let vbytes = FRAME_VBYTES + coins as u64 * COIN_INPUT_VBYTES + OUTPUT_VBYTES;
    if amount.is_none() && worth <= 2 * SPLICE_FEE {
        return vbytes * USUAL_FEE_RATE;
    }
    SPLICE_FEE.max((vbytes + OUTPUT_VBYTES) * USUAL_FEE_RATE)
}

/// Pays `to` the `amount`, or else all, for [`payout_fee`]. The rest goes to the first coin's key.
/// `None` if the coins are too small.
pub fn payout(
    coins: &[(chain::Coin, SignKey)],
    amount: Option<Amount>,
    to: &VerifyKey,
) -> Option<Transaction> {
    let worth = coins.iter().try_fold(0, |sum, (coin, _)| coin.amount.checked_add(sum))?;
    let free = worth.checked_sub(payout_fee(coins.len(), worth, amount))?;
    let amount = amount.unwrap_or(free);
    let rest = free.checked_sub(amount)?;
    let change = (rest > 0).then(|| output(rest, pay_to(&coins[0].1.public())));
    Some(spend(coins, None, [output(amount, pay_to(to))].into_iter().chain(change).collect()))
}

fn spend(
    coins: &[(chain::Coin, SignKey)],
    anchored: Option<OutPoint>,
    outputs: Vec<TxOut>,
) -> Transaction {
    let inputs = coins.iter().map(|(coin, _)| coin.outpoint).chain(anchored);
    let spent = coins.iter().map(|(it, key)| output(it.amount, pay_to(&key.public())));
    let spent: Vec<_> = spent.chain(anchored.map(|_| anchor())).collect();
    let mut tx = transaction(0, inputs.map(|outpoint| input(outpoint, 0)).collect(), outputs);
    for (at, (_, key)) in coins.iter().enumerate() {
        let digest = coin_digest(&mut SighashCache::new(&tx), at, &spent);
        tx.input[at].witness = Witness::from_slice(&[key.sign(digest).0]);
    }
    tx
}

#[cfg(test)]
mod tests {
    use bitcoin::Txid;
    use tallyfern_wire::crypto::Secret;

    use super::*;
    use crate::tx::MAX_FUNDING_COINS;

    #[test]
    fn a_payout_of_any_number_of_coins_pays_the_least_rate() {
        let key = SignKey::new(Secret([1; 32]));
        for count in 1..=MAX_FUNDING_COINS as u32 {
            let outpoint = |vout| OutPoint::new(Txid::all_zeros(), vout);
            let coin = |vout| (chain::Coin { outpoint: outpoint(vout), amount: 5000 }, key.clone());
            let coins: Vec<_> = (0..count).map(coin).collect();
            let tx = payout(&coins, Some(1000), &key.public()).unwrap();
            let paid_out: Amount = tx.output.iter().map(|it| it.value.to_sat()).sum();
            let fee = 5000 * Amount::from(count) - paid_out;
            assert!(fee >= tx.vsize() as Amount * USUAL_FEE_RATE, "{count} coins pay {fee}");
            assert_eq!(fee == SPLICE_FEE, count as usize <= MAX_PAYOUT_COINS);
        }
    }
}
