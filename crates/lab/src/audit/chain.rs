//! The history against the chain: its closes, its penalties and its summonses.

use std::collections::{HashMap, HashSet};

use bitcoin::{OutPoint, Txid};
use tallyfern_wire::chain::{is_commitment, is_exit, is_summons};

use super::ledger::Ledger;
use super::record::{Penalized, Record};
use super::{Kind, Violations};
use crate::history::{FaultOp, Publisher};
use crate::script::RunHeight;

pub fn check(record: &Record, ledger: &Ledger, found: &mut Violations) {
    check_commitments(record, ledger, found);
    check_penalties(record, ledger, found);
    check_summonses(record, ledger, found);
    for txid in &ledger.invalid {
        found.add(Kind::ChainDisagrees, txid, "it spends money that is not there");
    }
}

fn check_commitments(record: &Record, ledger: &Ledger, found: &mut Violations) {
    let commitments = || ledger.all().filter(|it| is_commitment(&it.tx));
    let mut unnamed: HashMap<Txid, _> = commitments().map(|it| (it.txid, it)).collect();
    let mut lines_without_txid = 0;
    for ((close, _), published) in &record.published {
        let Some(txid) = published.txid else {
            lines_without_txid += 1;
            continue;
        };
        let Some(commitment) = unnamed.remove(&txid) else {
            found.add(Kind::ChainDisagrees, close, format_args!("no commitment {txid} on chain"));
            continue;
        };
        let is_by_phone = commitment.sides().is_some_and(|it| it.is_by_guest);
        if close.phone.is_some() && is_by_phone != (published.by == Publisher::Phone) {
            found.add(Kind::ChainDisagrees, close, format_args!("{txid} is the other side's"));
        }
        let height = RunHeight::from(commitment.height);
        let real = record.base_height.map(|base| height - RunHeight::from(base));
        if let Some(real) = real.filter(|&real| real != published.at.height) {
            let cause = format_args!("published at {real}, not at {}", published.at.height);
            found.add(Kind::ChainDisagrees, close, cause);
        }
    }
    if lines_without_txid == 0 {
        for txid in commitments().map(|it| it.txid).filter(|txid| unnamed.contains_key(txid)) {
            found.add(Kind::ChainDisagrees, txid, "a commitment with no `published` line");
        }
    } else if lines_without_txid != unnamed.len() {
        let cause = format_args!("{} commitments for {lines_without_txid} lines", unnamed.len());
        found.add(Kind::ChainDisagrees, "`published` with no txid", cause);
    }
}

fn check_penalties(record: &Record, ledger: &Ledger, found: &mut Violations) {
    let reorgs = record.fault_lines.iter().filter(|(_, fault)| fault.op == FaultOp::Reorg);
    let reorgs_t = Vec::from_iter(reorgs.map(|&(t, _)| t));
    for (close, penalties) in &record.penalized {
        let commitments: HashSet<_> = record.commitments(close).filter_map(|c| c.txid).collect();
        let punishes = |txid| {
            let is_its =
                |spent: OutPoint| commitments.is_empty() || commitments.contains(&spent.txid);
            ledger.get(txid).is_some_and(|penalty| penalty.spent().any(is_its))
        };
        // After a reorg another wrapping of the penalty may be the one that stayed.
        let stays_since =
            |t| penalties.iter().any(|it| it.at.t >= t && it.txid.is_some_and(punishes));
        for &Penalized { at, txid } in penalties {
            let Some(txid) = txid.filter(|&txid| !punishes(txid)) else { continue };
            if !reorgs_t.iter().any(|&t| at.t <= t && stays_since(t)) {
                let cause = format_args!("no penalty {txid} spends from its commitment on chain");
                found.add(Kind::ChainDisagrees, close, cause);
            }
        }
    }
}

/// Only a restored phone summons its relay, and the relay answers with a commitment.
fn check_summonses(record: &Record, ledger: &Ledger, found: &mut Violations) {
    for exit in ledger.all().filter(|it| is_exit(&it.tx)) {
        found.add(
            Kind::ChainDisagrees,
            exit.txid,
            "an exit: a relay has left a summons unanswered",
        );
    }
    let closers = record.closers();
    for summons in ledger.all().filter(|it| is_summons(&it.tx)) {
        let funding = OutPoint::new(summons.tx.input[0].previous_output.txid, 0);
        let Some(answer) = ledger.spender(funding).filter(|it| is_commitment(&it.tx)) else {
            found.add(Kind::ChainDisagrees, summons.txid, "a summons that no commitment answers");
            continue;
        };
        let Some(&Some(phone)) = closers.get(&answer.txid) else { continue };
        let height =
            RunHeight::from(summons.height) - RunHeight::from(record.base_height.unwrap_or(0));
        if !record.phones[&phone].was_restored(..record.clock.first_seen_t(height + 1)) {
            let cause = format_args!("phone {phone} summoned its relay, and was not restored");
            found.add(Kind::WrongClose, summons.txid, cause);
        }
    }
}
