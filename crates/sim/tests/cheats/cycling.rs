//! Replacement cycling. A cheat replaces an honest spend with one that also has a coin of its own, and
//! then spends that coin elsewhere. Neither spend is left in the mempool.
//!
//! No test here has a reorg or a colluding tower. Those of pins have a flood, and some a miner's help.
//! In the rest, blocks are all but empty.

use bitcoin::hashes::Hash;
use bitcoin::secp256k1::Message;
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::taproot::LeafVersion;
use bitcoin::transaction::Version;
use bitcoin::{
    EcdsaSighashType, OutPoint, Script, ScriptBuf, TapLeafHash, TapSighashType, Transaction, TxIn,
    TxOut, Witness, absolute,
};
use tallyfern_chain::Rejection;
use tallyfern_channel::Channel;
use tallyfern_sim::cheats::{Job, Miner, Trick};
use tallyfern_sim::{Party, Shape, World};
use tallyfern_wire::channel::Side;
use tallyfern_wire::crypto::SECP;
use tallyfern_wire::phone::ToRelay;
use tallyfern_wire::{Amount, Height, Preimage};

use crate::scene::*;
use crate::tools::{claims_at, in_mempool};

const PURSE: Amount = 100_000_000;

/// An input that is signed `SINGLE|ANYONECANPAY`, and its payout.
type Take = (TxIn, TxOut);

/// The receiver's channel, its preimage, and the payment's expiry.
type Lock = (Channel, Preimage, Height);

/// How the cheat spends its coin elsewhere.
#[derive(Clone, Copy, PartialEq)]
enum Eviction {
    /// It does not, so the replacement stays in the mempool.
    Never,
    Outbid,
    /// A miner puts that spend first, whatever it pays.
    Mined,
}

/// What it does with a transaction that is replaced or refused.
#[derive(Clone, Copy, PartialEq)]
enum Mempool {
    Keeps,
    /// As Bitcoin's does.
    Forgets,
}

impl Mempool {
    fn of(self, mut world: World) -> World {
        if self == Self::Forgets {
            world.env.chain.ledger.forget_replaced();
        }
        world
    }
}

struct Cycler {
    coin: OutPoint,
    worth: Amount,
    eviction: Eviction,
}

impl Cycler {
    fn new(world: &mut World, eviction: Eviction) -> Self {
        let coin = world.env.chain.ledger.fund(Self::script().to_p2wsh(), PURSE).unwrap();
        world.env.chain.is_mining = false;
        Self { coin, worth: PURSE, eviction }
    }

    fn script() -> ScriptBuf {
        ScriptBuf::from_bytes(vec![0x51])
    }

    /// What it has paid in fees.
    fn cost(&self) -> Amount {
        PURSE - self.worth
    }

    /// Spends its coin, after `take` if there is one.
    fn spend(&self, world: &World, take: Option<&Take>, fee: Amount) -> Option<Transaction> {
        let witness = Witness::from_slice(&[Self::script().as_bytes()]);
        let own = TxIn { previous_output: self.coin, witness, ..TxIn::default() };
        let spare =
            take.filter(|(_, payout)| payout.value.to_sat() > 0).map_or(0, |(input, payout)| {
                (spent(world, input.previous_output).value - payout.value).to_sat()
            });
        let value = bitcoin::Amount::from_sat((self.worth + spare).checked_sub(fee)?);
        let change = TxOut { value, script_pubkey: Self::script().to_p2wsh() };
        let (input, output) = take.cloned().into_iter().chain([(own.clone(), change)]).unzip();
        let lock_time = absolute::LockTime::ZERO;
        Some(Transaction { version: Version::TWO, lock_time, input, output })
    }

    /// For the least that the mempool asks.
    fn submit(&self, world: &mut World, take: Option<&Take>) -> Option<Transaction> {
        let is_forced = take.is_none() && self.eviction == Eviction::Mined;
        let mut fee = if is_forced { 0 } else { 400 };
        loop {
            let tx = self.spend(world, take, fee)?;
            let ledger = &mut world.env.chain.ledger;
            match if is_forced { ledger.force(tx.clone()) } else { ledger.submit(tx.clone()) } {
                Ok(()) => return Some(tx),
                Err(Rejection::ReplacementTooCheap { required, .. }) => fee = required,
                Err(_) => return None,
            }
        }
    }

    fn cycle(&mut self, world: &mut World, take: &Take) {
        if self.submit(world, Some(take)).is_some() && self.eviction != Eviction::Never {
            self.evict(world);
        }
    }

    fn evict(&mut self, world: &mut World) {
        let tx = self.submit(world, None).expect("its purse lasts");
        self.coin = OutPoint::new(tx.compute_txid(), 0);
        self.worth = tx.output[0].value.to_sat();
    }
}

fn spent(world: &World, outpoint: OutPoint) -> TxOut {
    let height = world.ledger().height_of(outpoint.txid).unwrap();
    let mut txs = world.ledger().block(height).unwrap().txs.into_iter();
    let tx = txs.find(|tx| tx.compute_txid() == outpoint.txid).unwrap();
    tx.output[outpoint.vout as usize].clone()
}

fn output_of(world: &World, channel: &Channel, vout: u32) -> Option<OutPoint> {
    Some(OutPoint::new(spender(world, channel.terms().funding)?.compute_txid(), vout))
}

/// The relay publishes. Late in each block it cycles out the towers' spend of output `vout`,
/// with the signature that it has read in the mempool, and offers its own. Gives what that cost.
fn cycle_towers_out(
    world: &mut World,
    (channel, vout): (&Channel, u32),
    is_awake: bool,
    eviction: Eviction,
) -> Amount {
    let (mut cycler, mut take) = (Cycler::new(world, eviction), None);
    world.turn_thief(RELAY, vec![Job::new(channel)], Miner::Neutral);
    world.run_for(100);
    world.mine(1);
    let target = output_of(world, channel, vout).unwrap();
    while spender(world, target).is_none() {
        world.run_for(1000);
        let is_target = |it: &Take| it.0.previous_output == target;
        let parts = |tx: Transaction| tx.input.into_iter().zip(tx.output).find(is_target);
        take = take.or_else(|| in_mempool(world, target).and_then(parts));
        if is_awake && !world.phone(PAYEE).is_online() {
            world.wake(PAYEE);
        }
        world.run_for(950);
        cycler.cycle(world, take.as_ref().expect("the towers have made their offer"));
        world.turn_thief(ACCOMPLICE, vec![Job::new(channel)], Miner::Neutral);
        world.run_for(50);
        world.mine(1);
    }
    cycler.cost()
}

/// The relay has the preimage, and so the payer's money. All three towers have the claim record.
fn rob_a_payee(is_awake: bool, eviction: Eviction, mempool: Mempool) {
    let mut world = mempool.of(world());
    let expiry = hold(&mut world, NEAR);
    world.play(0, Trick::Stall);
    visit(&mut world, PAYEE);
    assert!(shows(&world, PAYEE, is_pending));
    let channel = world.hosted_channel(PAYEE);
    let claim = channel.publishable().state.claims[0].clone();
    world.kill_relay(0);
    let blocks = claim.timeout - world.height();
    pass_blocks(&mut world, blocks);

    let cost = cycle_towers_out(&mut world, (&channel, 3), is_awake, eviction);
    world.sleep(PAYEE);
    outwait(&mut world, expiry);
    let (got, window) = (coins(&world, PAYEE) - START, claim.window);
    assert_eq!(got, AMOUNT, "the relay paid {cost} in fees, for a window of {window} blocks");
}

#[test]
fn control_a_rewrapped_claim_pays_the_payee() {
    rob_a_payee(false, Eviction::Never, Mempool::Keeps);
}

#[test]
fn a_relay_cannot_cycle_its_towers_claim_out_of_the_mempool() {
    rob_a_payee(false, Eviction::Outbid, Mempool::Keeps);
}

#[test]
fn a_relay_cannot_cycle_out_the_claim_of_a_payee_that_is_awake() {
    rob_a_payee(true, Eviction::Outbid, Mempool::Keeps);
}

/// The relay publishes the state from before a payment that the payee has shown as received.
fn publish_a_revoked_state(penalty_window: u16, eviction: Eviction, mempool: Mempool) {
    let mut world = mempool.of(World::new(Shape { penalty_window, ..shape(1) }));
    let revoked = world.hosted_channel(PAYEE);
    hold(&mut world, NEAR);
    visit(&mut world, PAYEE);
    assert!(shows(&world, PAYEE, is_received));

    let cost = cycle_towers_out(&mut world, (&revoked, 0), false, eviction);
    outwait(&mut world, 0);
    let (got, capacity) = (coins(&world, PAYEE), revoked.terms().capacity);
    assert!(
        got > capacity - 30_000,
        "the victim has {got} of {capacity}, and the relay paid {cost}"
    );
}

#[test]
fn control_a_rewrapped_penalty_pays_the_victim() {
    publish_a_revoked_state(WINDOW, Eviction::Never, Mempool::Keeps);
}

#[test]
fn a_relay_cannot_cycle_a_penalty_out_of_the_mempool() {
    publish_a_revoked_state(WINDOW, Eviction::Outbid, Mempool::Keeps);
}

#[test]
fn a_relay_and_a_miner_cannot_cycle_a_penalty_out_for_the_default_window() {
    publish_a_revoked_state(1800, Eviction::Mined, Mempool::Keeps);
}

/// The receiver's own spend of `lock` with the preimage, signed so that it can add a coin.
fn own_take(world: &World, channel: &Channel, lock: OutPoint, preimage: Preimage) -> Take {
    let job = Job::new(channel).knowing(&[preimage]).publishing_at(None);
    let mut tx = job.commitment(world.ledger());
    assert_eq!(tx.input[0].previous_output, lock);
    let (key, spent) = (channel.keys().signer(), spent(world, lock));
    let (mut items, mut cache) = (tx.input[0].witness.to_vec(), SighashCache::new(&tx));
    items[0] = if spent.script_pubkey.is_p2tr() {
        let script = Script::from_bytes(&items[items.len() - 2]);
        let leaf = TapLeafHash::from_script(script, LeafVersion::TapScript);
        let (spent, flag) = (Prevouts::One(0, spent), TapSighashType::SinglePlusAnyoneCanPay);
        let digest = cache.taproot_script_spend_signature_hash(0, &spent, leaf, flag).unwrap();
        key.sign(digest.to_byte_array()).0.to_vec()
    } else {
        let script = Script::from_bytes(&items[items.len() - 1]);
        let flag = EcdsaSighashType::SinglePlusAnyoneCanPay;
        let digest = cache.p2wsh_signature_hash(0, script, spent.value, flag).unwrap();
        let secret = key.even_secret();
        let digest = Message::from_digest(digest.to_byte_array());
        SECP.sign_ecdsa(&digest, &secret).serialize_der().to_vec()
    };
    items[0].push(0x83);
    tx.input[0].witness = Witness::from_slice(&items);
    (tx.input.remove(0), tx.output.remove(0))
}

/// No input can be added to a payee's success. So it offers the one that has an anchor, and puts
/// its coin into a child. Gives that success, and the child's first input.
fn success_and_anchor(
    world: &mut World,
    channel: &Channel,
    preimage: Preimage,
) -> (Transaction, Take) {
    let success = claims_at(world, channel, &[preimage], 50).remove(0);
    world.env.chain.ledger.submit(success.clone()).unwrap();
    let previous_output = OutPoint::new(success.compute_txid(), 1);
    let take = (TxIn { previous_output, ..TxIn::default() }, success.output[1].clone());
    (success, take)
}

/// The lock's receiver keeps each timeout out until `expiry` has passed, or that has cost more than the
/// lock, and then takes the lock. The payer must not be refunded as well.
fn cycle_timeouts_out(world: &mut World, (channel, preimage, expiry): Lock, eviction: Eviction) {
    let mut cycler = Cycler::new(world, eviction);
    while world.height() <= expiry + 1 {
        world.run_for(1000);
        let lock = output_of(world, &channel, 3).filter(|&it| spender(world, it).is_none());
        if let Some(lock) = lock.filter(|&it| in_mempool(world, it).is_some()) {
            let take = own_take(world, &channel, lock, preimage);
            if world.height() > expiry || cycler.cost() > AMOUNT {
                cycler.eviction = Eviction::Never;
            }
            cycler.cycle(world, &take);
            if !channel.terms().kind.is_trunk() && in_mempool(world, lock).is_some() {
                let (_, anchor) = success_and_anchor(world, &channel, preimage);
                cycler.cycle(world, &anchor);
            }
        }
        world.run_for(1000);
        world.mine(1);
    }
    assert_not_refunded_and_paid(world, &channel, cycler.cost());
}

fn assert_not_refunded_and_paid(world: &mut World, channel: &Channel, cost: Amount) {
    world.env.chain.is_mining = true;
    outwait(world, 0);
    visit(world, PAYER);
    let is_refunded = world.wallet(PAYER).balance().spendable == START;
    let balance = channel.state().balances.guest;
    let is_paid = on_chain(world, channel, Side::Guest) > balance + AMOUNT / 2;
    assert!(is_refunded != is_paid, "refunded: {is_refunded}, paid: {is_paid}, for {cost} in fees");
}

/// The payee has a signed claim lock, and tells nobody the preimage. Its relay closes on time.
fn silent_claim_lock(world: &mut World) -> Lock {
    let expiry = hold(world, NEAR);
    let ends = (Party::Phone(PAYEE), RELAY);
    world.rewrite(ends, |all| all.retain(|it| !matches!(it, ToRelay::Upload(_))));
    world.wake(PAYEE);
    wait(world, |world| shows(world, PAYEE, is_pending));
    world.sleep(PAYEE);
    (own_channel(world, PAYEE), payment_secret(world, PAYER, 0).preimage(), expiry)
}

fn sit_on_a_claim_lock(eviction: Eviction, mempool: Mempool) {
    let mut world = mempool.of(world());
    let lock = silent_claim_lock(&mut world);
    cycle_timeouts_out(&mut world, lock, eviction);
}

/// How a pin goes without being paid for.
#[derive(Clone, Copy, PartialEq)]
enum Undoing {
    /// It has replaced the cheat's own claim, which has the better rate.
    ReplacedClaim,
    /// A miner spends its parent's coin elsewhere, and mines the claim.
    DoubleSpend,
}

const CLAIM_FEE: Amount = 20_000;
const BALLAST_FEE: Amount = 5000;

/// A plain claim, the pin's cheap parent, another spend of that parent's coin, and the pin.
fn pin_of(
    world: &World,
    take: &Take,
    (claims, ballasts): (Cycler, Cycler),
) -> (Transaction, Transaction, Transaction, Transaction) {
    let claim = claims.spend(world, Some(take), CLAIM_FEE).unwrap();
    let mut ballast = ballasts.spend(world, None, BALLAST_FEE).unwrap();
    let elsewhere = ballasts.spend(world, None, 0).unwrap();
    let script_pubkey = ScriptBuf::from_bytes(vec![0x6a; 4000]);
    ballast.output.push(TxOut { value: bitcoin::Amount::ZERO, script_pubkey });
    let coin = OutPoint::new(ballast.compute_txid(), 0);
    let pins = Cycler { coin, worth: PURSE - BALLAST_FEE, ..ballasts };
    let pin = pins.spend(world, Some(take), AMOUNT + AMOUNT / 4).unwrap();
    (claim, ballast, elsewhere, pin)
}

/// In a flood, the lock's receiver sets a pin that offers more than the lock is worth, and has a cheap
/// parent. It undoes the pin after the expiry.
fn pin_and_undo(world: &mut World, (channel, preimage, expiry): Lock, undoing: Undoing) {
    let [claims, ballasts] = [(); 2].map(|()| Cycler::new(world, Eviction::Never));
    while output_of(world, &channel, 3).is_none() {
        world.run_for(2000);
        world.mine(1);
    }
    let (parent, take) = if channel.terms().kind.is_trunk() {
        (None, own_take(world, &channel, output_of(world, &channel, 3).unwrap(), preimage))
    } else {
        let (success, anchor) = success_and_anchor(world, &channel, preimage);
        (Some(success), anchor)
    };
    flood_until(world, expiry + 2, 150.0);
    let (claim, ballast, elsewhere, pin) = pin_of(world, &take, (claims, ballasts));
    let early_claim = (undoing == Undoing::ReplacedClaim).then(|| claim.clone());
    for tx in early_claim.into_iter().chain([ballast, pin.clone()]) {
        world.env.chain.ledger.submit(tx).unwrap();
    }
    while world.height() <= expiry + 3 {
        world.run_for(2000);
        if undoing == Undoing::DoubleSpend && world.height() == expiry + 1 {
            world.env.chain.ledger.force(elsewhere.clone()).unwrap();
            for tx in parent.iter().chain([&claim]) {
                world.env.chain.ledger.force(tx.clone()).ok();
            }
        }
        world.mine(1);
    }
    assert_eq!(world.ledger().height_of(pin.compute_txid()), None);
    assert_not_refunded_and_paid(world, &channel, CLAIM_FEE + BALLAST_FEE);
}

fn pin_a_claim_lock(undoing: Undoing, mempool: Mempool) {
    let mut world = mempool.of(world());
    let lock = silent_claim_lock(&mut world);
    pin_and_undo(&mut world, lock, undoing);
}

#[test]
fn a_payee_gains_nothing_by_a_pin_that_its_own_replaced_claim_undoes() {
    pin_a_claim_lock(Undoing::ReplacedClaim, Mempool::Keeps);
}

#[test]
fn a_payee_gains_nothing_by_a_pin_that_a_miner_undoes() {
    pin_a_claim_lock(Undoing::DoubleSpend, Mempool::Keeps);
}

#[test]
fn a_peer_gains_nothing_by_a_pin_on_a_trunk_lock_that_it_undoes() {
    for undoing in [Undoing::ReplacedClaim, Undoing::DoubleSpend] {
        let mut world = World::new(shape(2));
        let lock = silent_trunk_lock(&mut world);
        pin_and_undo(&mut world, lock, undoing);
    }
}

#[test]
fn control_a_claim_that_replaces_its_timeout_is_delivered() {
    sit_on_a_claim_lock(Eviction::Never, Mempool::Keeps);
}

#[test]
fn a_payee_cannot_cycle_its_relays_timeout_out_until_the_payer_is_refunded() {
    sit_on_a_claim_lock(Eviction::Outbid, Mempool::Keeps);
}

/// The payee's relay has a trunk lock and falls silent. The payer has given it the preimage.
fn silent_trunk_lock(world: &mut World) -> Lock {
    let trunk = |world: &World| {
        let trunks = world.env.relay_stores[1].channels().filter(|it| it.peer().is_some());
        trunks.map(|it| it.channel).find(|it| !it.state().locks.is_empty())
    };
    let expiry = hold(world, NEAR);
    world.wake(PAYEE);
    wait(world, |world| trunk(world).is_some());
    world.sleep(PAYEE);
    let lock = (trunk(world).unwrap(), payment_secret(world, PAYER, 0).preimage(), expiry);
    world.kill_relay(1);
    lock
}

fn sit_on_a_trunk_lock(eviction: Eviction, mempool: Mempool) {
    let mut world = mempool.of(World::new(shape(2)));
    let lock = silent_trunk_lock(&mut world);
    cycle_timeouts_out(&mut world, lock, eviction);
}

#[test]
fn control_a_trunk_success_that_replaces_its_timeout_is_delivered() {
    sit_on_a_trunk_lock(Eviction::Never, Mempool::Keeps);
}

#[test]
fn a_peer_cannot_cycle_a_trunk_timeout_out_until_the_payer_is_refunded() {
    sit_on_a_trunk_lock(Eviction::Outbid, Mempool::Keeps);
}

/// Fees are eightfold until past the expiry, so the commitment needs a child on its keyless anchor.
/// The peer replaces each, and shows its preimage only once the payer has been refunded.
fn flood_a_trunks_close(mempool: Mempool, eviction: Eviction) {
    let mut world = mempool.of(World::new(shape(2)));
    let (channel, preimage, expiry) = silent_trunk_lock(&mut world);
    let mut cycler = Cycler::new(&mut world, eviction);
    flood_until(&mut world, expiry + 1, 8.0);
    while world.height() <= expiry + 4 {
        world.run_for(1900);
        if let Some(commitment) = in_mempool(&world, channel.terms().funding) {
            let previous_output = OutPoint::new(commitment.compute_txid(), 1);
            if in_mempool(&world, previous_output).is_some() && world.height() <= expiry {
                let anchor = TxIn { previous_output, ..TxIn::default() };
                cycler.cycle(&mut world, &(anchor, commitment.output[1].clone()));
            }
        }
        let lock = output_of(&world, &channel, 3).filter(|&it| spender(&world, it).is_none());
        if let Some(lock) = lock.filter(|_| world.height() > expiry) {
            cycler.eviction = Eviction::Never;
            let take = own_take(&world, &channel, lock, preimage);
            cycler.cycle(&mut world, &take);
        }
        world.run_for(100);
        world.mine(1);
    }
    assert_not_refunded_and_paid(&mut world, &channel, cycler.cost());
}

#[test]
fn a_peer_cannot_cycle_the_child_of_a_trunks_commitment_out_in_a_flood() {
    flood_a_trunks_close(Mempool::Keeps, Eviction::Outbid);
}

/// In a flood that no commitment's own fee meets, the cheat replaces its relay's commitment and child by
/// its own, and then takes that child out. It has its commitment mined, and claims, after the expiry.
fn cycle_commitments_out(mempool: Mempool) {
    let mut world = mempool.of(world());
    let (channel, preimage, expiry) = silent_claim_lock(&mut world);
    let commitment = Job::new(&channel).commitment(world.ledger());
    let previous_output = OutPoint::new(commitment.compute_txid(), 1);
    let anchor = (TxIn { previous_output, ..TxIn::default() }, commitment.output[1].clone());
    let mut cycler = Cycler::new(&mut world, Eviction::Outbid);
    flood_until(&mut world, expiry + 1, 8.0);
    while world.height() <= expiry {
        world.run_for(1000);
        if in_mempool(&world, channel.terms().funding).is_some() {
            let mut fee = 400;
            while let Err(Rejection::ReplacementTooCheap { required, .. }) = {
                let child = cycler.spend(&world, Some(&anchor), fee).unwrap();
                world.env.chain.ledger.submit_package(vec![commitment.clone(), child])
            } {
                fee = required.max(fee + fee / 8);
            }
            cycler.evict(&mut world);
        }
        world.run_for(1000);
        world.mine(1);
    }
    let job = Job::new(&channel).knowing(&[preimage]);
    world.turn_thief(Party::Phone(PAYEE), vec![job], Miner::Neutral);
    assert_not_refunded_and_paid(&mut world, &channel, cycler.cost());
}

#[test]
fn a_payee_cannot_cycle_its_relays_commitment_out_in_a_flood() {
    cycle_commitments_out(Mempool::Keeps);
}

#[test]
fn control_trunk_locks_that_would_overfill_the_blocks_time_out_together() {
    time_out_five_blocks_of_locks(0, false);
}

#[test]
fn overdue_trunk_locks_that_overfill_the_blocks_time_out_by_their_expiry() {
    time_out_five_blocks_of_locks(1, false);
}

#[test]
fn trunk_locks_time_out_by_their_expiry_though_their_peer_takes_one_late() {
    time_out_five_blocks_of_locks(0, true);
}

/// The relay has no leader for the first `late` blocks in which it could offer their timeouts. The peer may
/// replace the first offer by the success of one lock.
fn time_out_five_blocks_of_locks(late: Height, takes_one: bool) {
    const LOCKS: u32 = 40;
    let mut world = World::new(tallyfern_sim::Shape { block_txs: LOCKS / 5, ..shape(2) });
    let expiry = world.height() + NEAR;
    for _ in 0..LOCKS {
        world.pay(PAYER, PAYEE, 10_000, tallyfern_wallet::Expiry::At(expiry)).unwrap();
    }
    visit(&mut world, PAYER);
    world.wake(PAYEE);
    let trunk = |world: &World| crate::trunks::trunk(world, 1);
    wait(&mut world, |world| trunk(world).state().locks.len() == LOCKS as usize);
    world.sleep(PAYEE);
    let channel = trunk(&world);
    world.kill_relay(1);
    world.run_to_height(world.margins().trunk_timeout(expiry) - 1);
    world.kill_relay(0);
    world.env.chain.is_mining = false;
    world.mine(1 + late);
    world.start_relay(0);
    wait(&mut world, |world| world.leader(0).is_some());
    let mut taker = takes_one.then(|| Cycler::new(&mut world, Eviction::Never));
    while world.height() < expiry {
        world.run_for(2000);
        let preimage = payment_secret(&world, PAYER, 0).preimage();
        let place = channel.state().locks.iter().position(|it| it.hash == preimage.hash());
        let lock = output_of(&world, &channel, 3 + place.unwrap() as u32);
        if let Some(lock) = lock.filter(|&it| in_mempool(&world, it).is_some())
            && let Some(taker) = taker.take()
        {
            let take = own_take(&world, &channel, lock, preimage);
            taker.submit(&mut world, Some(&take)).unwrap();
        }
        world.mine(1);
    }
    let locks = (0..LOCKS).map(|at| output_of(&world, &channel, 3 + at).unwrap());
    let left = locks.filter(|&it| spender(&world, it).is_none()).count();
    assert_eq!(left, 0, "locks stand at their expiry");
}

/// Only the channel itself defends here.
mod on_a_ledger_that_forgets {
    use super::*;

    #[test]
    fn a_relay_cannot_cycle_its_towers_claim_out_of_the_mempool() {
        rob_a_payee(false, Eviction::Outbid, Mempool::Forgets);
    }

    #[test]
    fn a_relay_cannot_cycle_out_the_claim_of_a_payee_that_is_awake() {
        rob_a_payee(true, Eviction::Outbid, Mempool::Forgets);
    }

    #[test]
    fn a_relay_cannot_cycle_a_penalty_out_of_the_mempool() {
        publish_a_revoked_state(WINDOW, Eviction::Outbid, Mempool::Forgets);
    }

    #[test]
    fn a_relay_and_a_miner_cannot_cycle_a_penalty_out_for_the_default_window() {
        publish_a_revoked_state(1800, Eviction::Mined, Mempool::Forgets);
    }

    #[test]
    fn a_payee_cannot_cycle_its_relays_timeout_out_until_the_payer_is_refunded() {
        sit_on_a_claim_lock(Eviction::Outbid, Mempool::Forgets);
    }

    #[test]
    #[should_panic(expected = "refunded: true, paid: true, for")]
    fn a_payee_cannot_cycle_its_relays_commitment_out_in_a_flood() {
        cycle_commitments_out(Mempool::Forgets);
    }

    /// Its payee signs a success alone, and so can add a coin to it. No flood is needed.
    #[test]
    #[should_panic(expected = "refunded: true, paid: true, for")]
    fn a_payee_in_a_channel_of_an_older_kind_cannot_cycle_its_relays_timeout_out() {
        let mut world = Mempool::Forgets.of(crate::upgrades::solo_claims::aged(world()));
        let lock = silent_claim_lock(&mut world);
        cycle_timeouts_out(&mut world, lock, Eviction::Outbid);
    }

    #[test]
    fn a_peer_cannot_cycle_a_trunk_timeout_out_until_the_payer_is_refunded() {
        sit_on_a_trunk_lock(Eviction::Outbid, Mempool::Forgets);
    }

    #[test]
    fn a_peer_and_a_miner_cannot_cycle_a_trunk_timeout_out_for_nothing() {
        sit_on_a_trunk_lock(Eviction::Mined, Mempool::Forgets);
    }

    #[test]
    fn a_peer_gains_nothing_by_a_pin_on_a_trunk_lock_that_a_miner_undoes() {
        let mut world = Mempool::Forgets.of(World::new(shape(2)));
        let lock = silent_trunk_lock(&mut world);
        pin_and_undo(&mut world, lock, Undoing::DoubleSpend);
    }

    /// Timeouts share a transaction, and the peer shows only the preimage of a lock of 1.
    #[test]
    fn a_peer_cannot_cycle_a_trunk_timeout_out_by_its_neighbour() {
        let mut world = Mempool::Forgets.of(World::new(shape(2)));
        let expiry = world.height() + NEAR;
        for amount in [AMOUNT, 1] {
            world.pay(PAYER, PAYEE, amount, tallyfern_wallet::Expiry::At(expiry)).unwrap();
        }
        visit(&mut world, PAYER);
        world.wake(PAYEE);
        wait(&mut world, |world| crate::trunks::trunk(world, 1).state().locks.len() == 2);
        world.sleep(PAYEE);
        let channel = crate::trunks::trunk(&world, 1);
        world.kill_relay(1);
        let [large, small] = [0, 1].map(|at| payment_secret(&world, PAYER, at).preimage());
        let vout = |own: Preimage, other: Preimage| 3 + u32::from(own.hash() > other.hash());
        let mut cycler = Cycler::new(&mut world, Eviction::Outbid);
        while world.height() <= expiry + 1 {
            world.run_for(1000);
            let is_late = world.height() > expiry;
            let (own, other) = if is_late { (large, small) } else { (small, large) };
            let lock = output_of(&world, &channel, vout(own, other));
            if let Some(lock) = lock.filter(|&it| in_mempool(&world, it).is_some()) {
                cycler.eviction = if is_late { Eviction::Never } else { Eviction::Outbid };
                let take = own_take(&world, &channel, lock, own);
                cycler.cycle(&mut world, &take);
            }
            world.run_for(1000);
            world.mine(1);
        }
        assert!(cycler.cost() > 0);
        world.env.chain.is_mining = true;
        outwait(&mut world, 0);
        let gain = on_chain(&world, &channel, Side::Guest) - channel.state().balances.guest;
        assert!(gain < AMOUNT / 2, "the peer has taken the large lock after its refund");
    }

    #[test]
    fn a_peer_cannot_keep_a_trunk_timeout_out_by_taking_a_neighbour_in_each_block() {
        take_neighbours(0, None);
    }

    #[test]
    fn a_peer_cannot_keep_a_trunk_timeout_out_by_cycling_one_neighbour_and_taking_the_rest() {
        take_neighbours(1, None);
    }

    #[test]
    fn a_peer_cannot_keep_a_trunk_timeout_out_by_its_neighbours_when_the_leader_changes() {
        (1..=3).for_each(|after| take_neighbours(8, Some((after, 0))));
    }

    #[test]
    fn a_peer_cannot_keep_a_trunk_timeout_out_by_its_neighbours_when_a_block_has_no_leader() {
        (1..=3).for_each(|after| take_neighbours(1, Some((after, 1))));
    }

    #[test]
    fn a_peer_cannot_keep_a_trunk_timeout_out_by_its_neighbours_when_two_blocks_have_no_leader() {
        (1..=2).for_each(|after| take_neighbours(1, Some((after, 2))));
    }

    /// The peer has a large lock and eight of 1. In each block it replaces their joint timeout with the
    /// success of one more small one, and it cycles out whatever timeout of the large one is left.
    /// It takes the first `cycled` of those successes out again. The relay may have an outage: so
    /// many blocks after the timeout, and for so many whole blocks.
    fn take_neighbours(cycled: usize, outage: Option<(Height, Height)>) {
        let mut world = Mempool::Forgets.of(World::new(shape(2)));
        let expiry = world.height() + NEAR;
        for amount in [AMOUNT].into_iter().chain([1; 8]) {
            world.pay(PAYER, PAYEE, amount, tallyfern_wallet::Expiry::At(expiry)).unwrap();
        }
        visit(&mut world, PAYER);
        world.wake(PAYEE);
        wait(&mut world, |world| crate::trunks::trunk(world, 1).state().locks.len() == 9);
        world.sleep(PAYEE);
        let channel = crate::trunks::trunk(&world, 1);
        world.kill_relay(1);
        let preimages =
            Vec::from_iter((0..9).map(|at| payment_secret(&world, PAYER, at).preimage()));
        let (mut taken, mut cost) = (0, 0);
        let mut cyclers = Vec::from_iter((0..9).map(|_| Cycler::new(&mut world, Eviction::Never)));
        cyclers[1..=cycled].iter_mut().for_each(|it| it.eviction = Eviction::Outbid);
        while world.height() <= expiry + 1 {
            if let Some((_, blocks)) =
                outage.filter(|(after, _)| world.height() == MARGINS.trunk_timeout(expiry) + after)
            {
                world.kill_relay(0);
                world.mine(blocks);
                world.start_relay(0);
                wait(&mut world, |world| world.leader(0).is_some());
            }
            world.run_for(1900);
            let timeout = |world: &World, at: usize| {
                let place =
                    channel.state().locks.iter().position(|it| it.hash == preimages[at].hash());
                let lock = output_of(world, &channel, 3 + place? as u32)?;
                in_mempool(world, lock).map(|tx| (lock, tx.input.len()))
            };
            if let Some((_, locks)) = timeout(&world, 0) {
                let is_late = world.height() > expiry;
                taken += usize::from(locks > 1 && !is_late);
                let at = if locks > 1 && !is_late { taken } else { 0 };
                cyclers[0].eviction = if is_late { Eviction::Never } else { Eviction::Outbid };
                let take =
                    own_take(&world, &channel, timeout(&world, at).unwrap().0, preimages[at]);
                cyclers[at].cycle(&mut world, &take);
                cost = cyclers.iter().map(Cycler::cost).sum();
            }
            world.run_for(100);
            world.mine(1);
        }
        assert!(taken > 0);
        world.env.chain.is_mining = true;
        outwait(&mut world, 0);
        visit(&mut world, PAYER);
        let is_refunded = world.wallet(PAYER).balance().spendable > START - AMOUNT / 2;
        let gain = on_chain(&world, &channel, Side::Guest) - channel.state().balances.guest;
        assert_eq!(
            is_refunded,
            gain < AMOUNT / 2,
            "{outage:?}: the peer has gained {gain}, for {cost}"
        );
    }

    /// The pin is in the mempool before the commitment that it spends from has confirmed.
    #[test]
    fn a_peer_gains_nothing_by_a_pin_that_is_as_old_as_its_commitment() {
        let mut world = Mempool::Forgets.of(World::new(shape(2)));
        let (channel, preimage, expiry) = silent_trunk_lock(&mut world);
        let [claims, ballasts] = [(); 2].map(|()| Cycler::new(&mut world, Eviction::Never));
        let commitment = Job::new(&crate::trunks::trunk(&world, 0)).commitment(world.ledger());
        let unpublished = world.ledger().clone();
        world.env.chain.ledger.force(commitment.clone()).unwrap();
        world.env.chain.ledger.mine(1);
        let take = own_take(&world, &channel, output_of(&world, &channel, 3).unwrap(), preimage);
        let (claim, ballast, elsewhere, pin) = pin_of(&world, &take, (claims, ballasts));
        world.env.chain.ledger = unpublished;

        flood_until(&mut world, expiry + 2, 150.0);
        world.env.chain.ledger.force(commitment).unwrap();
        for tx in [ballast, pin.clone()] {
            world.env.chain.ledger.submit(tx).unwrap();
        }
        while world.height() <= expiry + 3 {
            world.run_for(2000);
            if world.height() == expiry + 1 {
                world.env.chain.ledger.force(elsewhere.clone()).unwrap();
                world.env.chain.ledger.force(claim.clone()).ok();
            }
            world.mine(1);
        }
        assert_eq!(world.ledger().height_of(pin.compute_txid()), None);
        assert_not_refunded_and_paid(&mut world, &channel, CLAIM_FEE + BALLAST_FEE);
    }

    #[test]
    fn control_a_child_brings_a_trunks_commitment_through_a_flood() {
        flood_a_trunks_close(Mempool::Forgets, Eviction::Never);
    }

    #[test]
    #[should_panic(expected = "refunded: true, paid: true, for")]
    fn a_peer_cannot_cycle_the_child_of_a_trunks_commitment_out_in_a_flood() {
        flood_a_trunks_close(Mempool::Forgets, Eviction::Outbid);
    }

    #[test]
    #[should_panic(expected = "refunded: true, paid: true, for")]
    fn a_payee_gains_nothing_by_a_pin_that_a_miner_undoes() {
        pin_a_claim_lock(Undoing::DoubleSpend, Mempool::Forgets);
    }
}
