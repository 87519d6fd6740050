//! R20: a short claim needs a place, and a relay has no more than the chain could serve.

use tallyfern_sim::cheats::{Job, Miner, TowerLie, Trick, edit};
use tallyfern_sim::{Action, Death, Disk, Party, Shape, World};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::phone::ToRelay;
use tallyfern_wire::places::PlaceWish;
use tallyfern_wire::tower::{FromTower, ToTower};
use tallyfern_wire::{Amount, GroupId, Height};

use crate::scene::*;

const SMALL: Amount = 200;

/// The last phone pays, and the others are payees. Blocks come only when a test mines them.
fn crowd(payees: usize, towers: u16, block_txs: u32) -> World {
    let mut world = World::new(Shape { phones: payees + 1, towers, ..shape(1) });
    world.env.chain.is_mining = false;
    world.env.shape.block_txs = block_txs;
    world.env.chain.ledger.set_block_txs(block_txs);
    restart_towers(&mut world);
    world
}

fn restart_towers(world: &mut World) {
    for tower in (0..world.env.shape.towers).map(Party::Tower) {
        world.kill(tower, Death::Crash);
        world.start(tower, Disk::Kept);
    }
    world.run_for(3000);
}

fn hold_for(world: &mut World, payees: impl IntoIterator<Item = usize>, lifetime: Height) {
    let (payer, expiry) = (world.env.shape.phones - 1, world.height() + lifetime);
    for payee in payees {
        world.pay(payer, payee, SMALL, Expiry::At(expiry)).unwrap();
    }
    visit(world, payer);
}

fn count(world: &World, phone: usize, test: fn(&Event) -> bool) -> usize {
    world.events(phone).filter(|it| test(it)).count()
}

/// The payee reveals under the shortest window, and is gone before its settlement.
fn occupy(world: &mut World, payee: usize) {
    hold_for(world, [payee], NEAR);
    world.wake(payee);
    wait(world, |world| shows(world, payee, is_pending));
    world.run_for(100);
    world.vanish(payee);
}

/// Each question for a place reaches only two towers of its group, and the pairs take turns.
fn ask_in_pairs(world: &mut World) {
    world.tap(|frame, _| {
        if let (RELAY, Party::Tower(tower)) = (frame.from, frame.to) {
            let is_kept_from = |it: &ToTower| {
                matches!(it, ToTower::Places { request, .. }
                    if u64::from(request.number + u32::from(tower)) % 3 == request.session % 3)
            };
            edit(frame, |all| all.retain(|it| !is_kept_from(it)));
        }
        Action::Pass
    });
}

/// Eighty claims would fill twenty blocks, and time out after fifteen.
#[test]
fn a_relay_gets_no_more_short_claims_to_stall_than_are_all_paid() {
    const PAYEES: usize = 80;
    for (towers, in_pairs, most) in [(3, false, 2), (3, true, 3), (6, false, 2), (6, true, 2)] {
        let mut world = crowd(PAYEES, towers, 4);
        world.play(0, Trick::Stall);
        if in_pairs {
            ask_in_pairs(&mut world);
        }
        hold_for(&mut world, 0..PAYEES, 30);
        for wave in [0..PAYEES / 2, PAYEES / 2..PAYEES] {
            wave.clone().for_each(|payee| world.wake(payee));
            world.run_for(8000);
            wave.for_each(|payee| world.sleep(payee));
            restart_towers(&mut world);
        }
        let revealed: Vec<_> = (0..PAYEES).filter(|&it| shows(&world, it, is_pending)).collect();
        assert!((1..=most).contains(&revealed.len()), "{towers} {in_pairs}: {revealed:?}");

        let jobs = (0..PAYEES).map(|payee| Job::new(&world.hosted_channel(payee)));
        world.turn_thief(RELAY, jobs.collect(), Miner::Bribed);
        pass_blocks(&mut world, 26);
        for payee in 0..PAYEES {
            let due = if revealed.contains(&payee) { START + SMALL } else { START };
            assert_eq!(coins(&world, payee), due, "{towers} {in_pairs}");
        }
        assert!(world.env.history.findings.is_empty(), "{:?}", world.env.history.findings);
    }
}

#[test]
fn a_payee_takes_no_place_that_was_given_for_other_windows() {
    let mut world = crowd(1, 3, 2000);
    world.distrust(RELAY);
    for tower in TOWERS {
        world.rewrite((RELAY, tower), |all| {
            for message in all {
                if let ToTower::Places { wish: PlaceWish::Take(_, windows), .. } = message {
                    *windows = vec![29];
                }
            }
        });
    }
    hold_for(&mut world, [0], NEAR);
    world.wake(0);
    world.run_for(20_000);
    assert!(!shows(&world, 0, is_pending));
}

#[test]
fn a_place_costs_no_round_trip_and_a_long_window_needs_none() {
    let [(short_ms, short_asks), (long_ms, long_asks)] = [NEAR, FAR].map(|lifetime| {
        let mut world = crowd(1, 3, 2000);
        hold_for(&mut world, [0], lifetime);
        let (heard, since_ms) = (overhear(&mut world, (RELAY, TOWERS[0])), world.now_ms());
        world.wake(0);
        wait(&mut world, |world| shows(world, 0, is_received));
        let took_ms = world.now_ms() - since_ms;
        world.run_for(2000);
        let asks = heard.take().into_iter().filter(|it| matches!(it, ToTower::Places { .. }));
        (took_ms, asks.count())
    });
    assert_eq!((short_asks, long_asks), (1, 0));
    assert!(short_ms < long_ms + shape(1).phone_rtt_ms / 4, "{short_ms} against {long_ms}");
}

#[test]
fn a_refused_payment_stays_held_and_is_paid_once_a_place_is_free() {
    let mut world = crowd(2, 3, 1);
    occupy(&mut world, 0);
    hold_for(&mut world, [1], NEAR);
    let said = overhear(&mut world, (Party::Phone(1), RELAY));
    world.wake(1);
    world.run_for(15_000);
    assert!(said.borrow().iter().any(|it| matches!(it, ToRelay::CancelClaims(_))));
    assert!(!shows(&world, 1, is_pending));
    visit(&mut world, 0);
    world.run_for(1500);
    assert!(shows(&world, 1, is_received));
}

#[test]
fn a_payment_at_its_cutoff_waits_for_a_place_and_is_refunded_with_no_close_if_none_comes() {
    for is_freed in [true, false] {
        let mut world = crowd(2, 3, 1);
        occupy(&mut world, 0);
        hold_for(&mut world, [1], 30);
        world.wake(1);
        world.run_for(1000);
        pass_blocks(&mut world, 2);
        if is_freed {
            visit(&mut world, 0);
        }
        pass_blocks(&mut world, 12);
        visit(&mut world, 2);
        assert_eq!(shows(&world, 1, is_received), is_freed);
        assert_eq!(shows(&world, 2, |it| matches!(it, Event::Refunded { .. })), !is_freed);
        assert!(world.env.history.commitments.is_empty());
    }
}

#[test]
fn a_payment_with_a_long_window_does_not_wait_with_one_that_gets_no_place() {
    let mut world = crowd(2, 3, 1);
    occupy(&mut world, 0);
    // Near enough to each other for the relay to release them together.
    hold_for(&mut world, [1], 45);
    hold_for(&mut world, [1], 140);
    world.wake(1);
    world.run_for(6000);
    // With an update always under way, both are ready again by the time of the next batch.
    for _ in 0..80 {
        world.pay(1, 0, 1, Expiry::After(FAR)).unwrap();
        world.run_for(50);
    }
    assert_eq!(count(&world, 1, is_received), 1);
}

#[test]
fn a_place_at_the_next_group_is_given_up_even_after_a_sleep() {
    let mut world = crowd(8, 6, 1);
    let home = |phone| world.env.directory.home_group(&own_channel(&world, phone).terms().tag());
    let (first, second): (Vec<_>, _) = (0..8).partition(|&phone| home(phone) == GroupId(0));
    let mates = if first.len() > second.len() { first } else { second };
    occupy(&mut world, mates[0]);
    occupy(&mut world, mates[1]);
    visit(&mut world, mates[1]);
    for &payee in &mates[2..4] {
        hold_for(&mut world, [payee], NEAR);
        visit(&mut world, payee);
        assert!(shows(&world, payee, is_received));
    }
}

#[test]
fn one_dishonest_tower_keeps_nobody_from_a_place() {
    for lie in TowerLie::ALL {
        let mut world = crowd(1, 3, 2000);
        hold_for(&mut world, [0], NEAR);
        world.corrupt(TOWERS[0], lie);
        world.delay(TOWERS[2], RELAY, 20);
        world.wake(0);
        assert!(world.run_until(10_000, |world| shows(world, 0, is_received)), "{lie:?}");
    }
    let mut world = crowd(1, 3, 2000);
    hold_for(&mut world, [0], NEAR);
    world.delay(TOWERS[2], RELAY, 20);
    // The relay cannot tell that this `Good` is worth nothing.
    world.rewrite((TOWERS[0], RELAY), |all: &mut Vec<FromTower>| {
        all.iter_mut().for_each(|answer| answer.attestation.height += 1)
    });
    world.wake(0);
    assert!(world.run_until(10_000, |world| shows(world, 0, is_received)));
}

#[test]
fn a_busy_payee_is_not_held_up_by_a_silent_tower() {
    let mut world = crowd(1, 3, 2000);
    world.corrupt(TOWERS[0], TowerLie::Withhold);
    world.env.shape.phone_rtt_ms = 10;
    (0..2).for_each(|phone| world.wake(phone));
    world.run_for(1000);
    for paid in 1..=20 {
        world.pay(1, 0, SMALL, Expiry::After(NEAR)).unwrap();
        assert!(world.run_until(300, |world| count(world, 0, is_received) == paid), "{paid}");
    }
}

/// A long window needs no place. The relay stalls every claim, and publishes all after their timeout.
fn assert_long_stalls_are_paid(payees: usize) {
    let mut world = crowd(payees, 3, 1);
    world.play(0, Trick::Stall);
    hold_for(&mut world, 0..payees, FAR);
    (0..payees).for_each(|payee| world.wake(payee));
    world.run_for(3000);
    (0..payees).for_each(|payee| world.sleep(payee));
    assert!((0..payees).all(|payee| shows(&world, payee, is_pending)));
    let late = Some(world.height() + FAR);
    let jobs = (0..payees).map(|payee| Job::new(&world.hosted_channel(payee)).publishing_at(late));
    world.turn_thief(RELAY, jobs.collect(), Miner::Bribed);
    pass_blocks(&mut world, FAR + 2 * Height::from(WINDOW));
    let robbed = (0..payees).filter(|&payee| coins(&world, payee) == START).count();
    assert!(robbed == 0, "the relay has kept {robbed} payments");
}

#[test]
fn control_stalled_claims_that_fit_their_window_are_all_paid() {
    assert_long_stalls_are_paid(20);
}

#[test]
#[should_panic(expected = "the relay has kept")]
fn stalled_claims_that_overfill_their_window_are_all_paid() {
    assert_long_stalls_are_paid(50);
}
