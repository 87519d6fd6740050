//! What a peer can do to a trunk. The first relay is its host.

use bitcoin::OutPoint;
use tallyfern_channel::{Basis, Channel, ChannelKeys, Draft, Stake};
use tallyfern_sim::cheats::{Forger, Job, Miner, say};
use tallyfern_sim::{Death, Party, Shape, World};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::channel::{Changes, ChannelKind, Lock, Open, Side};
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{Amount, Preimage};

use crate::scene::*;
use crate::tools::purse;

const HOST: Party = RELAY;
const GUEST: Party = Party::Replica(1, 0);

/// The relay's side of the first trunk.
fn trunk(world: &World, relay: usize) -> Channel {
    let trunks = world.env.relay_stores[relay].channels().filter(|it| it.peer().is_some());
    let age = |it: &Channel| world.ledger().height_of(it.terms().funding.txid).unwrap_or(u32::MAX);
    trunks.map(|it| it.channel).min_by_key(age).unwrap()
}

/// What the guest has paid on the trunks after the first.
fn paid_on_later_trunks(world: &World) -> Amount {
    let (store, first) = (&world.env.relay_stores[1], trunk(world, 1).terms().tag());
    let later = world.trunks(1, 0).into_iter().filter(|&tag| tag != first);
    let balance = |it: Channel| it.state().balances.guest;
    let paid = later.map(|tag| {
        balance(store.first_channel(tag).unwrap().channel)
            - balance(store.channel(tag).unwrap().channel)
    });
    paid.sum()
}

/// The guest's phone pays the host's, and the host shows the preimage without asking for a lock. So
/// the guest owes it `AMOUNT` (R3). Gives the update in which the host means to take that.
fn run_up_a_debt(world: &mut World) -> (Forger, Changes, Preimage) {
    world.pay(1, 0, AMOUNT, Expiry::After(FAR)).unwrap();
    visit(world, 1);
    let (preimage, channel) = (payment_secret(world, 1, 0).preimage(), trunk(world, 0));
    let forger = Forger::take_over(world, HOST, GUEST, channel);
    assert!(say(&mut world.env, HOST, GUEST, &ToPeer::Claimed(preimage)));
    let changes = intended(world, &forger);
    assert_eq!(changes.repaid.iter().map(|it| it.amount).sum::<Amount>(), AMOUNT);
    (forger, changes, preimage)
}

/// The host has the repayment signed, and publishes it in place of its revocation. Gives all that
/// the guest pays.
fn publish_a_repayment(has_decoy: bool) -> Amount {
    let mut world = World::new(shape(2));
    let (forger, mut changes, preimage) = run_up_a_debt(&mut world);
    let (hash, expiry) = (preimage.hash(), world.height() + 15);
    changes.added.extend(has_decoy.then_some(Lock {
        hash,
        amount: 1,
        expiry,
        offered_by: Side::Host,
    }));
    forger.state().spoil = |step| step.revocation = None;
    forger.propose(&mut world.env, changes);
    world.run_for(100);
    let channel = forger.state().channel.clone();
    world.turn_thief(ACCOMPLICE, vec![Job::new(&channel)], Miner::Neutral);
    world.run_to_height(world.height() + 1);
    world.remove_taps();
    world.run_to_height(expiry + 10);
    let stake = world.env.shape.trunk_balance;
    stake - on_chain(&world, &channel, Side::Guest) + paid_on_later_trunks(&world)
}

#[test]
fn control_a_repayment_that_is_published_is_made_once() {
    assert_eq!(publish_a_repayment(false), AMOUNT);
}

#[test]
fn a_peers_own_lock_with_the_hash_of_a_debt_does_not_get_it_repaid_twice() {
    assert_eq!(publish_a_repayment(true), AMOUNT);
}

/// The guest's signature is lost, and the trunk closes in the state before. `Claimed` is only the
/// shortest way to a debt.
#[test]
fn a_repayment_that_is_not_in_the_published_state_is_made_on_the_next_trunk() {
    let mut world = World::new(shape(2));
    world.pay(1, 0, AMOUNT, Expiry::After(FAR)).unwrap();
    visit(&mut world, 1);
    let (preimage, channel) = (payment_secret(&world, 1, 0).preimage(), trunk(&world, 0));
    world.rewrite((GUEST, HOST), |all| all.retain(|it| !matches!(it, ToPeer::Step(..))));
    assert!(say(&mut world.env, HOST, GUEST, &ToPeer::Claimed(preimage)));
    wait(&mut world, |world| trunk(world, 1).pending_changes().is_some());
    world.env.chain.ledger.submit(Job::new(&channel).commitment(world.ledger())).unwrap();
    world.run_to_height(world.height() + 1);
    world.remove_taps();
    world.run_to_height(world.height() + 25);
    visit(&mut world, 1);
    assert!(shows(&world, 1, |it| matches!(it, Event::Delivered { .. })));
    assert!(!world.trunks(1, 0).is_empty());
    let stake = world.env.shape.trunk_balance;
    let paid = stake - on_chain(&world, &channel, Side::Guest) + paid_on_later_trunks(&world);
    assert_eq!(paid, AMOUNT, "the payer has paid its relay, which must pass that on");
}

/// The guest opens all the trunks that it can, and never uses them. Gives how many stand 2,000 blocks
/// on, and the host's funds before and after.
fn open_trunks_of_one_unit() -> (usize, Amount, Amount) {
    let (relay_funds, trunk_balance) = (Some(60_000_000), 5_000_000);
    let mut world = World::new(Shape { relay_funds, trunk_balance, ..shape(2) });
    world.run_to_height(world.height() + 10);
    let (before, seed) = (purse(&world), world.env.shape.seed_of(ACCOMPLICE));
    let key = seed.coin_key();
    let coins = world.env.chain.ledger.faucet(&[(key.public(), 1); 64]).unwrap();
    let heard = overhear::<ToPeer>(&mut world, (HOST, GUEST));
    let is_answer = |it: &ToPeer| matches!(it, ToPeer::Open(_) | ToPeer::OpenRefused);
    world.rewrite((HOST, GUEST), move |all| all.retain(|it| !is_answer(it)));
    let ask = |world: &mut World, message: Open| {
        heard.borrow_mut().clear();
        assert!(say(&mut world.env, GUEST, HOST, &ToPeer::Open(message.into())));
        world.run_for(100);
        let answer = heard.borrow().iter().find(|it| is_answer(it)).cloned();
        if let Some(ToPeer::Open(answer)) = answer { Some(*answer) } else { None }
    };
    let (kind, mut opened) = (ChannelKind::trunk(0, world.margins()), Vec::<OutPoint>::new());
    for (coin, number) in coins.into_iter().zip(0u8..) {
        world.run_to_height(world.height() + 2);
        let keys = ChannelKeys::new(seed.derive("trunk", &[&[number]]));
        let stake = Stake::new(keys, 1, vec![(coin.outpoint, 1, key.clone())], key.public());
        let guest = stake.contribution.clone();
        let request = Open::Request { kind, guest, host_balance: 1, splice_fee: None };
        let Some(accept) = ask(&mut world, request) else { continue };
        let basis = Basis { kind, penalty_window: WINDOW, splice: None };
        let (draft, commit) = Draft::commit(basis, stake, accept).unwrap();
        let (funded, tx) = draft.sign(ask(&mut world, commit).unwrap()).unwrap();
        world.env.chain.ledger.submit(tx).unwrap();
        opened.push(funded.channel.terms().funding);
    }
    pass_blocks(&mut world, 2000);
    let standing = opened.iter().filter(|&&it| spender(&world, it).is_none()).count();
    (standing, before, purse(&world))
}

#[test]
fn a_host_opens_no_trunk_of_an_older_kind() {
    let in_flight_cap = 20_000_000;
    for (kind, is_opened) in [
        (ChannelKind::trunk(in_flight_cap, world().margins()), true),
        (ChannelKind::HostPaidTrunk { in_flight_cap }, false),
        (ChannelKind::UnwaivableTrunk { in_flight_cap }, false),
    ] {
        let mut world = World::new(shape(2));
        world.run_to_height(world.height() + 10);
        let (seed, balance) = (world.env.shape.seed_of(ACCOMPLICE), 2 * in_flight_cap);
        let key = seed.coin_key();
        let coin = world.env.chain.ledger.faucet(&[(key.public(), balance)]).unwrap()[0];
        let keys = ChannelKeys::new(seed.derive("trunk", &[]));
        let coins = vec![(coin.outpoint, balance, key.clone())];
        let guest = Stake::new(keys, balance, coins, key.public()).contribution;
        let request = Open::Request { kind, guest, host_balance: 1, splice_fee: None };
        let heard = overhear::<ToPeer>(&mut world, (HOST, GUEST));
        assert!(say(&mut world.env, GUEST, HOST, &ToPeer::Open(request.into())));
        world.run_for(100);
        assert_eq!(heard.borrow().iter().any(|it| matches!(it, ToPeer::Open(_))), is_opened);
    }
}

#[test]
fn a_guest_that_brings_one_unit_to_each_trunk_cannot_take_all_its_hosts_funds() {
    let (standing, before, left) = open_trunks_of_one_unit();
    assert!(left > before / 4, "{standing} trunks stand, and leave {left} of {before}");
}

#[test]
fn a_host_gets_its_reserves_back_from_trunks_that_are_never_used() {
    let (standing, before, left) = open_trunks_of_one_unit();
    assert_eq!(standing, 0, "unused trunks still tie up {}", before - left);
}

/// The guest asks for a trunk with a coin that it has made up, and asks again in each block.
#[test]
fn a_peer_that_never_finishes_a_trunk_does_not_keep_its_hosts_coins() {
    let mut world = World::new(shape(2));
    world.run_to_height(world.height() + 10);
    let (seed, in_flight_cap) = (world.env.shape.seed_of(ACCOMPLICE), 20_000_000);
    let (key, keys) = (seed.coin_key(), ChannelKeys::new(seed.derive("trunk", &[])));
    let coins = vec![(
        OutPoint::new(bitcoin::hashes::Hash::all_zeros(), 7),
        2 * in_flight_cap,
        key.clone(),
    )];
    let guest = Stake::new(keys, 2 * in_flight_cap, coins, key.public()).contribution;
    let kind = ChannelKind::trunk(in_flight_cap, world.margins());
    let request = Open::Request { kind, guest, host_balance: 1, splice_fee: None };
    let heard = overhear::<ToPeer>(&mut world, (HOST, GUEST));
    let is_answer = |it: &ToPeer| matches!(it, ToPeer::Open(_) | ToPeer::OpenRefused);
    world.rewrite((HOST, GUEST), move |all| all.retain(|it| !is_answer(it)));
    for _ in 0..40 {
        assert!(say(&mut world.env, GUEST, HOST, &ToPeer::Open(request.clone().into())));
        world.run_to_height(world.height() + 1);
    }
    let offers = heard.borrow().iter().filter(|it| matches!(it, ToPeer::Open(_))).count();
    assert!((10..=22).contains(&offers), "coins were set aside in {offers} of 40 blocks");
}

/// Blocks overtake each step of an honest opening in turn, so that its answer comes after one side has given up.
#[test]
fn a_late_answer_to_a_trunk_that_was_given_up_is_no_violation() {
    for (slow, after_ms) in [(HOST, 0), (HOST, 3000), (GUEST, 0), (GUEST, 3000)] {
        let mut world = World::new(shape(2));
        world.run_to_height(world.height() + 10);
        world.env.chain.is_mining = false;
        world.delay(slow, if slow == HOST { GUEST } else { HOST }, 2500);
        assert!(say(&mut world.env, HOST, GUEST, &ToPeer::WantTrunk(20_000_000)));
        world.run_for(after_ms + 100);
        for _ in 0..12 {
            world.mine(1);
            world.run_for(50);
        }
        world.run_for(10_000);
        let findings = world.check();
        assert!(findings.iter().all(|it| it.check != "violation"), "{slow:?}: {findings:?}");
    }
}

#[test]
fn a_late_answer_is_not_taken_for_that_to_the_next_request() {
    let mut world = World::new(shape(2));
    world.run_to_height(world.height() + 10);
    world.env.chain.is_mining = false;
    let trunks = |world: &World| {
        world.env.relay_stores[1].channels().filter(|it| it.peer().is_some()).count()
    };
    let (before, heard) = (trunks(&world), overhear::<ToPeer>(&mut world, (GUEST, HOST)));
    world.set_paused(HOST, true);
    for blocks in [25, 0] {
        assert!(say(&mut world.env, HOST, GUEST, &ToPeer::WantTrunk(20_000_000)));
        world.run_for(20);
        for _ in 0..blocks {
            world.mine(1);
            world.run_for(20);
        }
    }
    assert_eq!(heard.borrow().iter().filter(|it| matches!(it, ToPeer::Open(_))).count(), 2);
    world.set_paused(HOST, false);
    world.run_for(1000);
    assert_eq!(trunks(&world), before + 1);
    assert!(world.check().iter().all(|it| it.check != "violation"));
}

/// The payee wakes, and sleeps again without having seen the draft of its claim.
fn miss_draft(world: &mut World, relay: Party) {
    world.rewrite((relay, Party::Phone(PAYEE)), |all| {
        all.retain(|it| !matches!(it, ToPhone::Draft(_)))
    });
    world.wake(PAYEE);
    wait(world, |world| world.hosted_channel(PAYEE).drafted_state().is_some());
    world.run_for(10);
    world.sleep(PAYEE);
    world.remove_taps();
}

#[test]
fn a_payee_that_wakes_past_the_cutoff_is_not_paid_with_a_lock_on_a_closed_trunk() {
    let mut world = World::new(shape(2));
    let expiry = hold(&mut world, life(10));
    miss_draft(&mut world, GUEST);
    let commitment = Job::new(&trunk(&world, 0)).commitment(world.ledger());
    world.env.chain.ledger.submit(commitment).unwrap();
    world.run_to_height(world.cutoff(expiry) + 2);
    visit(&mut world, PAYEE);
    assert!(!shows(&world, PAYEE, is_pending), "it is paid two blocks past the cutoff");
}

/// The host settles its own lock for the second payment of a draft. Then the guest loses its quorum.
#[test]
fn a_sentry_does_not_panic_at_the_deadline_of_a_draft() {
    let mut world = World::new(Shape { replicas: 3, ..shape(2) });
    let (host, guest) = (world.leader(0).unwrap(), world.leader(1).unwrap());
    let expiry = hold(&mut world, life(30));
    hold(&mut world, life(31));
    miss_draft(&mut world, guest);
    let (settled, channel) = (vec![payment_secret(&world, PAYER, 1).preimage()], trunk(&world, 0));
    let forger = Forger::take_over(&mut world, host, guest, channel);
    forger.propose(&mut world.env, Changes { settled, ..Changes::default() });
    world.run_for(1000);
    assert_eq!(trunk(&world, 1).state().locks.len(), 1);
    let others = world.env.shape.replicas_of(1).filter(|&it| it != guest);
    others.for_each(|replica| world.kill(replica, Death::Crash));
    world.run_to_height(expiry);
}
