//! What the chain says of each phone's channels, read without the product's resolver.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat;

use bitcoin::{OutPoint, ScriptBuf, Transaction};
use tallyfern_channel::tx::BUDGET;
use tallyfern_wire::chain::{
    OutputStatus, USUAL_FEE_RATE, coin_script, is_commitment, is_exit, shown_preimages,
};
use tallyfern_wire::channel::SPLICE_FEE;
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::{Amount, PaymentHash};

use crate::World;

/// A full block's rate may still be bid for so long.
const FLOOD_BLOCKS: usize = 3;
/// A child pays for a parent of this size too.
const PARENT_VBYTES: Amount = 300;

/// An output this small does not pay for its own spend.
const DUST: Amount = 400;

/// The most that the reserve pays for a split: a budget, less the holds' seal.
const SPLIT_BUDGET: Amount = BUDGET - 86;
/// A split pays the usual rate for its size. Each hold's share of that is rounded up.
const SPLIT_FEE: Amount = 180;
const HOLD_FEE: Amount = 43 + 1;

pub(super) struct Blocks {
    all: Vec<Confirmed>,
    /// What lies unspent under the scripts of each phone's closes, in outputs of dust.
    dust: BTreeMap<usize, Amount>,
}

struct Confirmed {
    tx: Transaction,
    /// As much of its fee as the chain can fairly have cost a phone.
    fair_fee: Amount,
    /// The phone whose funding it spends, or a script that has followed from that.
    closes_for: Option<usize>,
    is_splice: bool,
    /// The scripts of its inputs and outputs, but for the payouts of a friendly close.
    moves: Vec<ScriptBuf>,
    /// What its holds have paid, if it is a split.
    from_holds: Amount,
}

/// A phone may pay twice the going `rate`, once the relay's budget for a claim or a split is used up.
/// A transaction that pays more has burnt the phone's money.
fn fair_fee(tx: &Transaction, fee: Amount, rate: Amount) -> Amount {
    if is_split(tx) {
        return from_holds(tx, fee);
    }
    let budget = if shown_preimages(tx).next().is_some() { BUDGET } else { 0 };
    let outbidding = 2 * rate.max(USUAL_FEE_RATE) * (tx.vsize() as Amount + PARENT_VBYTES);
    fee.saturating_sub(budget).min(outbidding)
}

fn is_split(tx: &Transaction) -> bool {
    let is_signed_by_both = matches!(&tx.input[..], [vault] if vault.witness.iter().filter(|it| it.len() == 64).count() == 2);
    let has_holds = tx.output.iter().skip(2).any(|it| it.script_pubkey.is_p2wsh());
    is_signed_by_both && has_holds && !is_commitment(tx)
}

/// Hundreds of holds pay the rest of their split's fee, which both sides have signed.
fn from_holds(tx: &Transaction, fee: Amount) -> Amount {
    // A phone that signs more than its size is worth has been cheated.
    let holds = tx.output.len().saturating_sub(2) as Amount;
    let due = fee.min(SPLIT_FEE + holds * HOLD_FEE);
    if is_split(tx) { due.saturating_sub(SPLIT_BUDGET) } else { 0 }
}

impl Blocks {
    pub fn read(world: &World) -> Self {
        let channels = || world.env.history.channels.values();
        let mut owners: BTreeMap<_, _> =
            channels().map(|(phone, channel)| (channel.terms().funding, *phone)).collect();
        let keys = channels().flat_map(|(_, it)| [it.terms().keys.host, it.terms().keys.guest]);
        let plain: BTreeSet<_> = keys.filter_map(|key| coin_script(&key)).collect();
        let (mut values, mut scripts, mut all) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
        let mut rates = BTreeMap::<_, Vec<Amount>>::new();
        let blocks = (1..=world.height()).filter_map(|height| world.ledger().block(height));
        for (at, tx) in blocks.enumerate().flat_map(|(at, it)| repeat(at).zip(it.txs)) {
            let spent = || tx.input.iter().map(|input| input.previous_output);
            let closes_for = spent().find_map(|it| owners.get(&it)).copied();
            let is_splice = spent().any(|it| channels().any(|(_, of)| of.terms().funding == it))
                && !is_commitment(&tx);
            let mut fee: Amount = spent().filter_map(|it| values.get(&it)).sum();
            // A withdrawal has a funding and a bell beside its payout, and a deposit another input.
            let is_friendly = tx.input.len() == 1 && tx.output.len() <= 2 && !is_exit(&tx);
            let paid = tx.output.iter().map(|it| &it.script_pubkey).filter(|_| !is_friendly);
            let moves =
                Vec::from_iter(spent().filter_map(|it| scripts.get(&it)).chain(paid).cloned());
            let txid = tx.compute_txid();
            for (output, vout) in tx.output.iter().zip(0..) {
                let (outpoint, value) = (OutPoint::new(txid, vout), output.value.to_sat());
                values.insert(outpoint, value);
                scripts.insert(outpoint, output.script_pubkey.clone());
                fee = fee.saturating_sub(value);
                // A relay may fund one phone's channel with change from another's close.
                let is_funding = owners.contains_key(&outpoint);
                if !is_splice && !is_funding && !plain.contains(&output.script_pubkey) {
                    owners.extend(closes_for.map(|phone| (outpoint, phone)));
                }
            }
            rates.entry(at).or_default().push(fee / tx.vsize() as Amount);
            all.push((
                at,
                tx,
                if is_splice { SPLICE_FEE } else { fee },
                closes_for,
                is_splice,
                moves,
            ));
        }
        rates.retain(|_, block| block.len() >= world.env.shape.block_txs as usize);
        rates.values_mut().for_each(|block| block.sort_unstable());
        let confirmed = |(at, tx, fee, closes_for, is_splice, moves): (usize, _, _, _, _, _)| {
            let full = rates.range(at.saturating_sub(FLOOD_BLOCKS)..=at);
            let rate = full.map(|(_, block)| block[block.len() / 2]).max().unwrap_or(0);
            let (fair_fee, from_holds) = (fair_fee(&tx, fee, rate), from_holds(&tx, fee));
            Confirmed { tx, fair_fee, closes_for, is_splice, moves, from_holds }
        };
        let all = all.into_iter().map(confirmed).collect();
        let mut dust = BTreeMap::new();
        for (outpoint, phone) in owners {
            if let OutputStatus::Unspent { amount: amount @ ..=DUST, .. } =
                world.ledger().output(outpoint)
            {
                *dust.entry(phone).or_default() += amount;
            }
        }
        Self { all, dust }
    }

    /// In a spend from one of the phone's channels.
    pub fn shows_preimage(&self, phone: usize, hash: PaymentHash) -> bool {
        let own = self.all.iter().filter(|it| it.closes_for == Some(phone));
        own.flat_map(|it| shown_preimages(&it.tx)).any(|preimage| preimage.hash() == hash)
    }

    /// The most that the chain can fairly have cost the phone with these keys. Its host pays for
    /// commitments.
    pub fn fees_of(&self, phone: usize, keys: &BTreeSet<VerifyKey>) -> Amount {
        let scripts: Vec<_> = keys.iter().filter_map(coin_script).collect();
        // A spend that leads to none of its coins, such as the relay's sweep, is not the phone's cost.
        let mut parents = BTreeSet::new();
        let cost = |it: &Confirmed| {
            let pays_phone = it.tx.output.iter().any(|it| scripts.contains(&it.script_pubkey));
            let leads_there = it.is_splice || parents.contains(&it.tx.compute_txid());
            let is_own = pays_phone || (it.closes_for == Some(phone) && leads_there);
            parents.extend(it.tx.input.iter().filter(|_| is_own).map(|it| it.previous_output.txid));
            // Its relay pays for a top-up, a renewal and a friendly close.
            let is_free = it.is_splice && !it.moves.iter().any(|it| scripts.contains(it));
            match is_own && !is_commitment(&it.tx) && !is_free {
                true => it.fair_fee,
                false if it.closes_for == Some(phone) => it.from_holds,
                false => 0,
            }
        };
        let fees = self.all.iter().rev().map(cost);
        fees.chain(self.dust.get(&phone).copied()).sum()
    }
}

#[cfg(test)]
mod tests {
    use tallyfern_wallet::Expiry;

    use super::*;
    use crate::cheats::{Job, Miner};
    use crate::{Party, Shape};

    /// Seed 94100002. The relay publishes, so nothing in the split leads to a coin of the phone's.
    #[test]
    fn a_phone_may_have_paid_just_what_its_holds_put_into_their_split() {
        let mut world = World::new(Shape { penalty_window: 8, ..Shape::default() });
        for _ in 0..286 {
            world.pay(0, 1, 1, Expiry::After(1000)).unwrap();
        }
        world.wake(0);
        world.run_for(5000);
        world.sleep(0);
        let channel = world.hosted_channel(0);
        let held: Amount = channel.state().locks.iter().map(|hold| hold.amount).sum();
        assert!(held > 500, "{held}");
        world.turn_thief(Party::Replica(0, 0), vec![Job::new(&channel)], Miner::Neutral);
        world.run_to_height(world.height() + 12);
        let keys = BTreeSet::from([channel.terms().keys.guest]);
        let blocks = Blocks::read(&world);
        assert_eq!(blocks.fees_of(0, &keys), held);
        let split = blocks.all.iter().find(|it| it.from_holds > 0).unwrap();
        assert!(from_holds(&split.tx, 1_000_000) < 2 * held, "any fee that was signed is excused");
    }

    /// Whatever is excused, a relay could have stolen unseen.
    #[test]
    fn a_phone_may_have_paid_nothing_for_a_top_up() {
        let mut world = World::new(Shape { phone_room: 0, ..Shape::default() });
        let old = world.hosted_channel(1);
        world.pay(0, 1, 5000, Expiry::After(1000)).unwrap();
        (0..2).for_each(|phone| world.wake(phone));
        world.run_for(20_000);
        let new = world.hosted_channel(1);
        assert_ne!(new.terms().funding, old.terms().funding);
        assert_eq!(new.state().balances.guest, old.state().balances.guest + 5000);
        let keys = BTreeSet::from([old, new].map(|it| it.terms().keys.guest));
        let excused = Blocks::read(&world).fees_of(1, &keys);
        assert_eq!(excused, 0, "a fee that the relay paid is excused");
    }

    #[test]
    fn a_phone_may_have_paid_just_what_a_deposit_a_withdrawal_and_leaving_cost() {
        let mut world = World::new(Shape::default());
        world.wake(0);
        world.deposit(0, 50_000).unwrap();
        world.run_for(20_000);
        world.withdraw(0, 5000).unwrap();
        world.run_for(20_000);
        world.leave(0).unwrap();
        world.run_for(20_000);
        assert!(world.wallet(0).channel().is_none());
        let own = [world.env.shape.seed_of(Party::Phone(0)).coin_key().public(), world.bank_key(0)];
        let keys: BTreeSet<_> =
            world.channels_of(0).map(|it| it.terms().keys.guest).chain(own).collect();
        let coins = keys.iter().flat_map(|key| world.ledger().coins(key)).map(|it| it.amount);
        let paid = world.env.shape.phone_balance + 50_000 - coins.sum::<Amount>();
        assert_eq!([paid, Blocks::read(&world).fees_of(0, &keys)], [2 * SPLICE_FEE; 2]);
    }
}
