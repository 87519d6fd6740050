//! Promise 4, from the blocks: a penalty takes the vault in time, and for the victim.

use tallyfern_channel::tx::BUDGET;
use tallyfern_wire::Height;

use super::ledger::{Confirmed, Ledger, Sides};
use super::record::{CloseId, Published, Record};
use super::{Kind, Violations, closes};

pub fn check(record: &Record, ledger: &Ledger, found: &mut Violations) {
    for ((close, txid), published) in &record.published {
        let Some(commitment) = txid.and_then(|txid| ledger.get(txid)) else { continue };
        let penalty = ledger.penalty(commitment.txid);
        if penalty.is_some() && !published.revoked {
            found.add(Kind::WrongClose, close, "its vault was taken with a revocation secret");
        }
        let last = commitment.height + Height::from(record.world.penalty_window);
        match penalty.filter(|it| it.height <= last).zip(commitment.sides()) {
            Some((penalty, sides)) => {
                if !pays_victim(ledger, commitment, penalty, &sides) {
                    found.add(Kind::ThiefPaid, close, "money of its victim's has gone elsewhere");
                }
            }
            None => check_shown_penalty(record, close, published, found),
        }
    }
}

/// For a close with no timely penalty on chain. One with none in the history is judged already.
fn check_shown_penalty(
    record: &Record,
    close: &CloseId,
    published: &Published,
    found: &mut Violations,
) {
    let blocks = closes::blocks_to_penalty(record, close, published);
    if published.revoked && blocks.is_some_and(|it| it <= record.world.penalty_window.into()) {
        closes::blame_guard(record, close, published, found);
    }
}

/// The penalty, and each claim, may spend its budget on fees.
fn pays_victim(
    ledger: &Ledger,
    commitment: &Confirmed,
    penalty: &Confirmed,
    sides: &Sides,
) -> bool {
    let Sides { publisher: thief, other: victim, .. } = sides;
    let spends = |from| Confirmed::outpoints(from).filter_map(|at| ledger.spender(at));
    // A tower with only the claim's record pays the victim, and the thief sweeps the budget's rest.
    let is_fair = |first: &Confirmed, spend: &Confirmed| {
        let rest = first.outpoints().zip(&first.tx.output).nth(1);
        let sweeps_rest = rest.is_some_and(|(at, rest)| {
            rest.script_pubkey.is_p2wsh() && spend.spent().any(|spent| spent == at)
        });
        let claim = if sweeps_rest { first } else { spend };
        spend.pays(thief) == 0 || (claim.pays(victim) > 0 && spend.pays(thief) <= BUDGET)
    };
    penalty.pays(victim) + BUDGET >= commitment.tx.output[0].value.to_sat()
        && spends(commitment).all(|first| spends(first).chain([first]).all(|it| is_fair(first, it)))
}
