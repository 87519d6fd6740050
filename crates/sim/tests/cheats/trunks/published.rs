//! Trunk locks on chain. The first relay hosts the trunk.

use bitcoin::{OutPoint, ScriptBuf, Transaction, TxOut, Witness};
use tallyfern_channel::Channel;
use tallyfern_channel::tx::reserve;
use tallyfern_sim::cheats::Job;
use tallyfern_sim::{Party, World};
use tallyfern_wallet::Event;
use tallyfern_wire::channel::{Lock, Side};
use tallyfern_wire::crypto::digest;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::limits::MAX_TRUNK_LOCKS;
use tallyfern_wire::payment::{Face, Note, Notice, PaymentSecret};
use tallyfern_wire::peer::{ToPeer, Wish};
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{Amount, Height, PaymentHash, RefundToken, codec};

use crate::scene::*;
use crate::sitting_payees::open_script;
use crate::tools::spend;

const HOST: Party = RELAY;
const GUEST: Party = Party::Replica(1, 0);

/// The relay's side of the first trunk.
fn trunk(world: &World, relay: usize) -> Channel {
    let trunks = world.env.relay_stores[relay].channels().filter(|it| it.peer().is_some());
    let age = |it: &Channel| world.ledger().height_of(it.terms().funding.txid).unwrap_or(u32::MAX);
    trunks.map(|it| it.channel).min_by_key(age).unwrap()
}

/// A payment's lock is on chain, and its payee sleeps. As in `cheats/trunks/recalls.rs`.
fn publish_lock(world: &mut World) -> (OutPoint, Height) {
    let expiry = hold(world, FAR);
    world.rewrite((GUEST, Party::Phone(PAYEE)), |all| {
        all.retain(|it| !matches!(it, ToPhone::Step(_) | ToPhone::Draft(_)))
    });
    world.delay(HOST, GUEST, 100);
    world.wake(PAYEE);
    wait(world, |world| trunk(world, 0).pending_changes().is_some());
    world.sleep(PAYEE);
    world.remove_taps();
    world.rewrite((GUEST, HOST), |all| all.retain(|it| !matches!(it, ToPeer::Wish(..))));
    world.run_for(500);
    world.delay(HOST, GUEST, 0);
    let commitment = Job::new(&trunk(world, 0)).commitment(world.ledger());
    let lock = OutPoint::new(commitment.compute_txid(), 3);
    assert!(world.confirm_instead(commitment));
    pass_blocks(world, 3);
    world.remove_taps();
    (lock, expiry)
}

fn in_mempool(world: &World, outpoint: OutPoint) -> Option<Transaction> {
    let waiting = world.env.history.broadcasts.iter().filter(|it| world.ledger().in_mempool(*it.0));
    waiting.map(|it| it.1).find(|tx| tx.input[0].previous_output == outpoint).cloned()
}

/// The payee moves, and both relays do what R25 says. The lock's return is in the mempool.
fn recall_lock() -> (World, OutPoint, Height) {
    let mut world = World::new(shape(2));
    let (lock, expiry) = publish_lock(&mut world);
    world.set_status(1, RelayStatus::Retired);
    world.wake(PAYEE);
    wait(&mut world, |world| in_mempool(world, lock).is_some());
    (world, lock, expiry)
}

/// The payer reads the waiver in the mempool, and
/// spends the lock to itself with that and an item of 32 bytes. It has no key of the trunk.
fn copy_a_waiver(shows_preimage: bool) {
    let (mut world, lock, expiry) = recall_lock();
    let witness = in_mempool(&world, lock).unwrap().input.remove(0).witness;
    let (waiver, script, own) = (&witness[1], &witness[2], outside_key("the payer's"));
    let item = if shows_preimage { payment_secret(&world, PAYER, 0).preimage().0 } else { [0; 32] };
    _ = world.env.chain.ledger.submit(spend(lock, &[waiver, &item, script], &own, AMOUNT - 10_000));

    world.run_for(30_000);
    world.sleep(PAYEE);
    outwait(&mut world, expiry);
    [PAYER, PAYEE].into_iter().for_each(|phone| visit(&mut world, phone));
    let is_delivered = shows(&world, PAYER, |it| matches!(it, Event::Delivered { .. }));
    assert_eq!(
        (is_delivered, shows(&world, PAYEE, is_received), paid_to(&world, &own)),
        (true, true, 0),
        "delivered, received, and what the payer took from the trunk"
    );
}

#[test]
fn control_a_waiver_and_a_false_preimage_spend_nothing() {
    copy_a_waiver(false);
}

#[test]
fn a_waiver_does_not_let_whoever_knows_the_preimage_take_the_lock() {
    copy_a_waiver(true);
}

#[test]
fn a_payer_that_shows_its_own_preimage_cannot_have_an_unpaid_payment_called_delivered() {
    let (world, lock, expiry) = recall_lock();
    let (mut tx, preimage) =
        (in_mempool(&world, lock).unwrap(), payment_secret(&world, PAYER, 0).preimage());
    let [_, waiver, script] = tx.input[0].witness.to_vec().try_into().unwrap();
    tx.input[0].witness = Witness::from_slice(&[&waiver[..], &preimage.0, &script]);
    tx.output.push(TxOut { value: bitcoin::Amount::ZERO, script_pubkey: ScriptBuf::new_p2a() });
    assert!(world.ledger().clone().force(tx).is_err());
    assert_paid_if_delivered(world, expiry);
}

/// It needs no waiver, as a spend of any coin can show a preimage.
#[test]
fn a_payer_that_shows_its_preimage_before_the_recall_cannot_have_it_called_delivered() {
    let (mut world, script) = (World::new(shape(2)), open_script());
    let coin = world.env.chain.ledger.fund(script.to_p2wsh(), 1000).unwrap();
    let (_, expiry) = publish_lock(&mut world);
    let (preimage, own) = (payment_secret(&world, PAYER, 0).preimage(), outside_key("the payer's"));
    let shown = spend(coin, &[&preimage.0, script.as_bytes()], &own, 700);
    world.env.chain.ledger.submit(shown).unwrap();
    pass_blocks(&mut world, 3);
    world.set_status(1, RelayStatus::Retired);
    world.wake(PAYEE);
    assert_paid_if_delivered(world, expiry);
}

fn assert_paid_if_delivered(mut world: World, expiry: Height) {
    world.run_for(30_000);
    outwait(&mut world, expiry);
    visit(&mut world, PAYER);
    let is_delivered = shows(&world, PAYER, |it| matches!(it, Event::Delivered { .. }));
    assert!(
        !is_delivered || shows(&world, PAYEE, is_received),
        "it is delivered, and its payee is not paid"
    );
}

/// The phone is the guest's accomplice, and so declines none.
fn post_letters(world: &mut World, faces: impl Iterator<Item = Face>) {
    world.wake(PAYER);
    world.run_for(500);
    world.rewrite((HOST, Party::Phone(PAYER)), |all: &mut Vec<ToPhone>| all.clear());
    let (payee, key) =
        (world.wallet(PAYER).invoice().payee, world.env.shape.seed_of(GUEST).link_key());
    let secret = PaymentSecret::for_payer(&key, &payee).unwrap();
    let note = Note::new(RefundToken([1; 32]).hash(), String::new());
    let to = (&world.env.directory.relays[0].link_key, &payee.phone, &payee.identity_key);
    let notices = faces.flat_map(|face| {
        let notice = Notice::seal(&key, &secret, to, &face, &note).unwrap().0.into();
        codec::encode(&ToPeer::Notice { face, notice, key: None, marks: <_>::default() })
    });
    let (notices, link) = (notices.collect(), world.env.connection(GUEST, HOST).unwrap());
    world.env.inject(link, notices);
    world.run_for(100);
}

/// The guest wishes for locks of 1 with no payment behind them, and publishes the host's proposal. Gives
/// what the host has lost. It may first make up their letters too, for a phone of the host that is awake.
fn close_over_made_up_locks(count: usize, has_letters: bool) -> Amount {
    let mut world = World::new(shape(2));
    let mut channel = trunk(&world, 1);
    let (tag, expiry) = (channel.terms().tag(), world.height() + 30);
    let stake = channel.state().balances.host + reserve(channel.terms().kind);
    let hashes = (0..count).map(|number| PaymentHash(digest("made up", &[&number.to_le_bytes()])));
    if has_letters {
        post_letters(&mut world, hashes.clone().map(|hash| Face { hash, amount: 1, expiry }));
    }
    let wishes = hashes.flat_map(|hash| {
        let lock = Lock { hash, amount: 1, expiry, offered_by: Side::Guest };
        codec::encode(&ToPeer::Wish(tag, Wish::Add(lock)))
    });
    let heard = overhear::<ToPeer>(&mut world, (HOST, GUEST));
    world.rewrite((HOST, GUEST), |all| all.retain(|it| !matches!(it, ToPeer::Step(..))));
    let link = world.env.connection(GUEST, HOST).unwrap();
    world.env.inject(link, wishes.collect());
    world.run_for(20);
    world.kill_relay(1);
    for message in heard.take() {
        if let ToPeer::Step(_, step) = message {
            channel.receive(*step, |_| Ok(())).unwrap();
        }
    }
    world.env.chain.ledger.submit(Job::new(&channel).commitment(world.ledger())).unwrap();
    outwait(&mut world, expiry);
    stake - on_chain(&world, &channel, Side::Host)
}

#[test]
fn control_a_guests_close_over_one_lock_costs_its_host_little() {
    assert!(close_over_made_up_locks(1, false) < SWEEPS);
}

#[test]
fn a_guest_cannot_spend_its_hosts_reserve_on_made_up_locks() {
    let lost = close_over_made_up_locks(MAX_TRUNK_LOCKS, false);
    assert!(lost < 50_000, "locks of {MAX_TRUNK_LOCKS} in all have cost the host {lost}");
}

#[test]
fn a_guest_cannot_spend_its_hosts_reserve_on_locks_for_made_up_letters() {
    let lost = close_over_made_up_locks(400, true);
    assert!(lost < 50_000, "locks with letters have cost the host {lost}");
}

/// The host's phone makes payments of 1, and the guest publishes their locks.
#[test]
#[should_panic(expected = "of 1 have cost their offerer")]
fn a_peer_cannot_burn_a_relays_money_by_publishing_its_tiny_locks() {
    let mut world = World::new(shape(2));
    let expiry = world.height() + NEAR;
    for _ in 0..100 {
        world.pay(PAYER, PAYEE, 1, tallyfern_wallet::Expiry::At(expiry)).unwrap();
    }
    visit(&mut world, PAYER);
    let first = trunk(&world, 0);
    let stake = first.state().balances.host + reserve(first.terms().kind);
    world.wake(PAYEE);
    wait(&mut world, |world| trunk(world, 1).state().locks.len() >= 20);
    world.sleep(PAYEE);
    let channel = trunk(&world, 1);
    world.kill_relay(1);
    outwait(&mut world, expiry);
    let (locks, lost) =
        (channel.state().locks.len(), stake - on_chain(&world, &channel, Side::Host));
    assert!(lost < 3000, "{locks} locks of 1 have cost their offerer {lost}");
}
