//! Promise 5's last sentence: each phone ends with what its payments add up to.

use std::collections::{HashMap, HashSet};

use bitcoin::{OutPoint, Txid};

use crate::blocks::Blocks;
use crate::record::{Balance, Event, Phone};
use crate::run::Run;
use crate::verdict::{Kind, Verdict};

/// An output worth less than its sweep is left on chain, and counted as a fee.
const DUST_ALLOWANCE: u64 = 1000;
/// Such an output counts beyond that allowance, if the chain has it on the money's way, and not in another
/// phone's close.
const SWEEP_FEE: u64 = 58;

pub fn check(run: &Run, blocks: &Blocks, verdict: &mut Verdict) {
    let mut gains = HashMap::<Phone, i128>::new();
    for payment in run.payments.values() {
        if !payment.received.is_empty() {
            *gains.entry(payment.to).or_default() += i128::from(payment.amount);
        }
        if payment.is_delivered() {
            let fee = payment.saved.first().map_or(0, |saved| saved.fee);
            *gains.entry(payment.from).or_default() -= i128::from(payment.amount) + i128::from(fee);
        }
    }
    let published = run.record.history.iter().filter_map(|line| match &line.event {
        Event::Published(it) => Some((it.txid, it.phone)),
        _ => None,
    });
    let (published_for, mut claimed) = (HashMap::from_iter(published), HashSet::new());
    for (phone, life) in &run.phones {
        let [balance] = life.balances[..] else {
            let is_idle = life.balances.is_empty() && !gains.contains_key(phone);
            let example = format_args!("phone {phone} has {} balances", life.balances.len());
            verdict.require(is_idle && life.gaps.is_empty(), Kind::WrongBalance, example);
            continue;
        };
        verdict.count("balances");
        let Balance { channel, onchain, chain_fees, penalty, .. } = *balance;
        let due = i128::from(run.record.world.phone_balance) + gains.get(phone).unwrap_or(&0);
        let has: i128 = [channel, onchain, chain_fees].map(i128::from).iter().sum();
        // The fleet works `penalty` out as the remainder, so it must not be able to hide a loss.
        let is_explained = penalty == 0 || !life.gaps.is_empty() && (penalty > 0 || life.cheats);
        let example = format_args!("phone {phone} is due {due}, has {has}, with penalty {penalty}");
        let adds_up = has - i128::from(penalty) == due;
        verdict.require(adds_up && is_explained, Kind::WrongBalance, example);
        check_on_chain(run, blocks, balance, &published_for, &mut claimed, verdict);
    }
}

fn check_on_chain(
    run: &Run,
    blocks: &Blocks,
    balance: &Balance,
    published_for: &HashMap<Txid, Option<Phone>>,
    claimed: &mut HashSet<OutPoint>,
    verdict: &mut Verdict,
) {
    let (phone, (funding, coins)) = (balance.phone, balance.outpoints());
    let mut worth = |at: OutPoint| {
        blocks.unspent(at).filter(|_| claimed.insert(at)).map(|output| output.value.to_sat())
    };
    let is_funded = funding.map_or(Some(0), &mut worth) >= Some(balance.channel);
    verdict.require(is_funded, Kind::MoneyNotOnChain, format_args!("phone {phone}'s channel"));
    let has_coins = coins.iter().map(|&at| worth(at)).sum::<Option<u64>>() == Some(balance.onchain);
    verdict.require(has_coins, Kind::MoneyNotOnChain, format_args!("phone {phone}'s coins"));

    // Nor may `chain_fees` hide a loss: miners must have been paid that much on the money's way.
    let fees = balance.chain_fees;
    verdict.keep_highest("balances: highest chain fees", fees.try_into().unwrap_or(i64::MAX));
    let mut allowed = run.phones[&phone].gaps.first().map_or(0, |_| DUST_ALLOWANCE);
    let mut to_visit: Vec<_> = funding.into_iter().chain(coins).collect();
    let mut seen = HashSet::new();
    while allowed < fees
        && let Some(at) = to_visit.pop()
    {
        let confirmed = blocks.get(at.txid).filter(|it| it.height > run.base_height);
        if let Some(confirmed) = confirmed.filter(|it| seen.insert(it.id)) {
            // Holds lie in the split, which spends the commitment.
            let parents = confirmed.tx.input.iter().map(|input| input.previous_output.txid);
            let mut closes = parents.chain([at.txid]).filter_map(|it| published_for.get(&it));
            let is_anothers = closes.any(|it| *it != Some(phone));
            let left = confirmed.outpoints().filter(|at| !is_anothers && !claimed.contains(at));
            let left = left.filter_map(|at| blocks.unspent(at)).map(|it| it.value.to_sat());
            allowed += confirmed.fee + left.filter(|&value| value <= SWEEP_FEE).sum::<u64>();
            to_visit.extend(confirmed.tx.input.iter().map(|input| input.previous_output));
        }
    }
    let example = format_args!("phone {phone} bore {fees} in fees, and miners got {allowed}");
    verdict.require(fees <= allowed || run.phones[&phone].cheats, Kind::WrongBalance, example);
}
