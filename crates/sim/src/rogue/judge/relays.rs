//! What honest relays have, and what the chain has cost them, read without the product's resolver.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, ScriptBuf, Transaction};
use tallyfern_channel::tx::{BUDGET, lock_cost, reserve};
use tallyfern_channel::{Channel, records};
use tallyfern_wire::Amount;
use tallyfern_wire::chain::{OutputStatus, coin_script};
use tallyfern_wire::channel::Side;

use super::{Findings, is_open, unless};
use crate::{Party, World};

/// What the chain may cost a relay for one channel, from its funding to its last sweep.
const COST_OF_A_CHANNEL: Amount = 3000;
/// And for each lock that is published, beside a claim lock's budget.
const COST_OF_A_LOCK: Amount = 1000;
/// For each coin that it cuts, of at most so many.
const COST_OF_A_PIECE: Amount = 43;
const MAX_PIECES: usize = 4096;
/// What a hold or a trunk lock carries for its spend, whoever takes it.
const PREPAID_SPEND: Amount = 160;
/// An output this small does not pay for its own spend.
const DUST: Amount = 400;

/// Its coins, and what it would get by publishing each open channel. Locks count for nothing.
pub(super) fn worth(world: &World, relay: u16) -> Amount {
    let store = &world.env.relay_stores[usize::from(relay)];
    let key = world.env.shape.seed_of(Party::Replica(relay, 0)).coin_key().public();
    let at_key = world.ledger().coins(&key).into_iter().map(|coin| coin.outpoint);
    let coins: BTreeSet<_> = store.coins().chain(at_key).collect();
    let coins = coins.into_iter().map(|coin| unspent(world, coin));
    let open = store.kept_channels().map(|it| it.channel).filter(|it| is_open(world, it));
    let shares = open.map(|channel| {
        let own_reserve =
            if channel.side() == Side::Host { reserve(channel.terms().kind) } else { 0 };
        channel.state().balances[channel.side()] + own_reserve + bell(world, &channel)
    });
    coins.chain(shares).sum()
}

fn unspent(world: &World, outpoint: OutPoint) -> Amount {
    match world.ledger().output(outpoint) {
        OutputStatus::Unspent { amount, .. } => amount,
        _ => 0,
    }
}

/// A splice gives it back, and any other close leaves it on chain.
fn bell(world: &World, channel: &Channel) -> Amount {
    channel.terms().bell().map_or(0, |bell| unspent(world, bell))
}

/// Nothing has left the relay but fees, and those are no more than its channels allow at the
/// highest fee `rate` of the run.
pub(super) fn judge(
    world: &World,
    relay: u16,
    (before, rate): (Amount, Amount),
    findings: &mut Findings,
) {
    let store = &world.env.relay_stores[usize::from(relay)];
    let channels = Vec::from_iter(store.channels().map(|it| it.channel));
    let (worth, fees) = (worth(world, relay), fees(world, relay, &channels));
    // A penalty must not hide a theft elsewhere.
    let forfeits: Amount = channels.iter().map(|it| forfeit(world, it)).sum();
    unless(findings, worth + fees >= before + forfeits, "relay loses", || {
        format!(
            "relay-{relay} lacks {}. It had {before}, is due {forfeits} in penalties, has {worth}, and may have paid {fees} in fees",
            before + forfeits - worth - fees
        )
    });
    let allowed: Amount = channels.iter().map(|it| allowance(world, it, rate)).sum();
    let allowed = allowed + cost_of_coins(world, relay);
    unless(findings, worth + allowed >= before, "relay drained", || {
        format!(
            "relay-{relay} had {before}, and has {worth}. Its channels and coins may cost {allowed}"
        )
    });
}

/// A relay that runs out of free coins cuts more.
fn cost_of_coins(world: &World, relay: u16) -> Amount {
    let key = world.env.shape.seed_of(Party::Replica(relay, 0)).coin_key().public();
    let (script, ledger) = (coin_script(&key).expect("the key is valid"), world.ledger());
    let blocks = (2..=world.height()).filter_map(|height| ledger.block(height));
    let is_cut = |tx: &Transaction| {
        !tx.is_coinbase() && tx.output.iter().all(|it| it.script_pubkey == script)
    };
    let pieces = blocks.flat_map(|it| it.txs).filter(is_cut).map(|tx| tx.output.len() - 1);
    pieces.sum::<usize>().min(MAX_PIECES) as Amount * COST_OF_A_PIECE
}

fn allowance(world: &World, channel: &Channel, rate: Amount) -> Amount {
    let published = match world.ledger().output(channel.terms().funding) {
        OutputStatus::Spent(spend) => Some(spend.tx),
        OutputStatus::Unspent { .. } => None,
        OutputStatus::Unknown => return 0,
    };
    let is_phones = !channel.terms().kind.is_trunk();
    // Beside both balances and the anchor, which may all be there or not.
    let outputs = published.map_or(0, |tx| tx.output.len().saturating_sub(2)) as Amount;
    let holds = channel.live_states().map(|it| it.state.locks.len()).max().unwrap_or(0) as Amount;
    let budgets =
        if is_phones { outputs * BUDGET } else { outputs * lock_cost(channel.terms().kind) };
    rate * (COST_OF_A_CHANNEL + (outputs + holds) * COST_OF_A_LOCK) + budgets
}

/// What the other side has lost by publishing a revoked state. On a trunk it keeps the old locks (R11).
fn forfeit(world: &World, channel: &Channel) -> Amount {
    let OutputStatus::Spent(spend) = world.ledger().output(channel.terms().funding) else {
        return 0;
    };
    let is_revoked = records::state_number(&spend.tx).is_some_and(|it| it < channel.state().number);
    let balances = channel.live_states().map(|it| it.state.balances[channel.side().other()]);
    let kept = channel.terms().kind.in_flight_cap().unwrap_or(0);
    balances.min().filter(|_| is_revoked).unwrap_or(0).saturating_sub(kept)
}

/// Of every transaction that spends the relay's coins or from its channels, and the dust and
/// the bells that they leave.
fn fees(world: &World, relay: u16, channels: &[Channel]) -> Amount {
    let script = |key| coin_script(&key).expect("the key is valid");
    let keys_of = |side: fn(&Channel) -> Side| {
        channels.iter().map(move |it| script(it.terms().keys[side(it)]))
    };
    let coin_key = world.env.shape.seed_of(Party::Replica(relay, 0)).coin_key().public();
    let own: BTreeSet<ScriptBuf> = keys_of(Channel::side).chain([script(coin_key)]).collect();
    let theirs: BTreeSet<_> = keys_of(|it| it.side().other()).collect();
    let mut scripted: BTreeSet<_> = channels.iter().map(|it| it.terms().funding).collect();
    // Holds, trunk locks and plain vaults: whoever takes one pays for that, past what was prepaid.
    let mut leaves = BTreeSet::new();
    let (mut values, mut shared, mut fees) = (BTreeMap::new(), scripted.clone(), 0);
    shared.extend(channels.iter().filter_map(|it| it.terms().bell()));
    let blocks = (1..=world.height()).filter_map(|height| world.ledger().block(height));
    for tx in blocks.flat_map(|block| block.txs) {
        let spent = || tx.input.iter().map(|input| input.previous_output);
        let pays_relay = tx.output.iter().any(|it| own.contains(&it.script_pubkey));
        let is_own = |it: &OutPoint| shared.contains(it) || (pays_relay && leaves.contains(it));
        let put_in: Amount = spent().filter(is_own).map(|it| values[&it]).sum();
        let is_close = spent().any(|it| scripted.contains(&it));
        let mut fee: Amount = spent().filter_map(|it| values.get(&it)).sum();
        leaves.retain(|leaf| !pays_relay || spent().all(|it| it != *leaf));
        let txid = tx.compute_txid();
        for (output, vout) in tx.output.iter().zip(0..) {
            let (outpoint, value) = (OutPoint::new(txid, vout), output.value.to_sat());
            let script = &output.script_pubkey;
            values.insert(outpoint, value);
            fee = fee.saturating_sub(value);
            if value <= DUST && put_in > 0 {
                fees += value;
            } else if own.contains(script) {
                shared.insert(outpoint);
            } else if is_close && script.is_p2wsh() {
                leaves.insert(outpoint);
            } else if is_close && script.is_p2tr() && !theirs.contains(script) {
                shared.insert(outpoint);
                scripted.insert(outpoint);
            }
        }
        fees += fee.min(put_in);
    }
    let left = channels.iter().filter(|it| !is_open(world, it)).map(|it| bell(world, it));
    fees + left.sum::<Amount>() + leaves.len() as Amount * PREPAID_SPEND
}
