//! Each balance against the chain: its channel, its coins, and the fees that it says it has borne.

use std::collections::HashSet;

use bitcoin::OutPoint;
use tallyfern_wire::Amount;

use super::ledger::Ledger;
use super::record::{Closers, Record};
use super::{Kind, Violations};
use crate::history::Balance;

/// What a phone with a close may leave on chain as not worth a sweep, and count as a fee.
const DUST_ALLOWANCE: Amount = 1000;
/// An output of up to this much counts beyond that allowance, unless it is of another's close.
const SWEEP_FEE: Amount = 58;

pub fn check(record: &Record, ledger: &mut Ledger, found: &mut Violations) {
    let closers = record.closers();
    for (phone, seen) in record.sorted_phones() {
        let Some(balance) = seen.balance.as_deref() else { continue };
        check_outputs(balance, ledger, found);
        if balance.chain_fees > 0 && !seen.cheated {
            let has_closed = record.gaps_since(phone, i64::MIN).next().is_some();
            check_fees(balance, has_closed, (ledger, &closers), found);
        }
    }
}

/// Each output is taken as it is counted, so that no two balances rest on the same one.
fn check_outputs(balance: &Balance, ledger: &mut Ledger, found: &mut Violations) {
    let name = format_args!("phone {}", balance.phone);
    let mut take = |outpoint: OutPoint| ledger.take(outpoint);
    if let Some(funding) = balance.funding.filter(|_| balance.channel > 0)
        && take(funding).is_none_or(|capacity| capacity < balance.channel)
    {
        let channel = balance.channel;
        let cause = format_args!("funding {funding} is not its own unspent {channel} or more");
        found.add(Kind::ChainDisagrees, name, cause);
    }
    let Some(coins) = &balance.coins else { return };
    let mut total = 0;
    for &coin in coins {
        let Some(amount) = take(coin) else {
            let cause = format_args!("coin {coin} is missing, spent or counted twice");
            return found.add(Kind::ChainDisagrees, name, cause);
        };
        total += u128::from(amount);
    }
    if total != u128::from(balance.onchain) {
        let cause = format_args!("its coins are worth {total}, not {}", balance.onchain);
        found.add(Kind::ChainDisagrees, name, cause);
    }
}

/// `chain_fees` must hide no loss, so miners must have had that much on the money's way.
fn check_fees(
    balance: &Balance,
    has_closed: bool,
    (ledger, closers): (&Ledger, &Closers),
    found: &mut Violations,
) {
    let Some(coins) = &balance.coins else { return };
    let mut to_visit = Vec::from_iter(balance.funding.iter().chain(coins).map(|it| it.txid));
    let (mut paid, mut seen) = (if has_closed { DUST_ALLOWANCE } else { 0 }, HashSet::new());
    while paid < balance.chain_fees
        && let Some(txid) = to_visit.pop()
    {
        let Some(confirmed) = ledger.get(txid).filter(|_| seen.insert(txid)) else { continue };
        // Holds lie in the split, which spends the commitment.
        let parents = || confirmed.spent().map(|it| it.txid);
        let mut closes = parents().chain([txid]).filter_map(|it| closers.get(&it));
        if closes.all(|it| *it == Some(balance.phone)) {
            let left = confirmed.outpoints().filter_map(|it| ledger.unspent(it));
            paid += left.filter(|&value| value <= SWEEP_FEE).sum::<Amount>();
        }
        paid += confirmed.fee;
        to_visit.extend(parents());
    }
    if paid < balance.chain_fees {
        let cause = format_args!("it bore {} in fees, and miners got {paid}", balance.chain_fees);
        found.add(Kind::WrongBalance, format_args!("phone {}", balance.phone), cause);
    }
}
