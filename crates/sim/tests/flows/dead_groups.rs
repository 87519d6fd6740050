//! What a phone pays for groups of towers that are down, and what a relay can make of that (R14).

use std::collections::BTreeSet;

use tallyfern_sim::{Action, Death, Disk, Party, Shape, World};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::phone::{ToPhone, ToRelay};
use tallyfern_wire::tower::ToTower;

use crate::{AMOUNT, hold, shown};

const RTT_MS: u64 = 400;
const PAYER: usize = 0;
const PAYEE: usize = 1;
const DAY: Expiry = Expiry::After(43_200);
const RECHECK_MS: u64 = 600_000;

fn world() -> World {
    let (towers, penalty_window, phone_rtt_ms) = (15, 40, RTT_MS);
    World::new(Shape { phones: 2, towers, penalty_window, phone_rtt_ms, ..Shape::default() })
}

/// Two of each of the payee's first so many groups.
fn towers_of(world: &World, groups: usize) -> Vec<Party> {
    let directory = &world.env.directory;
    let order = directory.group_order(&world.wallet(PAYEE).channel().unwrap().terms().tag());
    let towers = order.into_iter().take(groups).flat_map(|group| directory.group(group).take(2));
    towers.map(|tower| Party::Tower(tower.id.0)).collect()
}

fn kill(world: &mut World, groups: usize) {
    towers_of(world, groups).into_iter().for_each(|tower| world.kill(tower, Death::Crash));
    world.run_for(2000);
}

/// Gives the round trips from the wake to the money, and which of the payee's groups it used.
fn collect(world: &mut World) -> (u64, BTreeSet<usize>) {
    let (paid, seen) = (shown!(world, PAYEE, Received), world.events(PAYEE).count());
    world.pay(PAYER, PAYEE, AMOUNT, DAY).unwrap();
    world.wake(PAYER);
    assert!(world.run_until(30_000, |world| shown!(world, PAYER, Saved) > paid));
    world.run_for(1000);
    world.restart_phone(PAYEE);
    let woke_ms = world.now_ms();
    world.wake(PAYEE);
    assert!(world.run_until(30_000, |world| shown!(world, PAYEE, Received) > paid));
    let round_trips = (world.now_ms() - woke_ms) / RTT_MS;
    world.run_for(10 * RTT_MS);
    world.sleep(PAYEE);
    let directory = &world.env.directory;
    let order = directory.group_order(&world.wallet(PAYEE).channel().unwrap().terms().tag());
    let used = world.events(PAYEE).skip(seen).filter_map(|event| match event {
        Event::TowerAck { tower, .. } => {
            order.iter().position(|&it| it == directory.tower(*tower).unwrap().group)
        }
        _ => None,
    });
    (round_trips, used.collect())
}

#[test]
fn a_dead_home_group_costs_no_round_trip() {
    let mut world = world();
    let (usual, _) = collect(&mut world);
    kill(&mut world, 1);
    assert_eq!(collect(&mut world), (usual, [1].into()));
    world.finish();
}

/// The other two could give a height, but no claim can use them.
#[test]
fn two_dead_towers_of_four_do_not_keep_a_payee_from_the_next_group() {
    for phone_kbit_s in [Some(8), None] {
        let shape = || Shape { phones: 2, towers: 7, phone_rtt_ms: RTT_MS, ..Shape::default() };
        let mut worlds =
            (0..20).map(|seed| World::new(Shape { seed, penalty_window: 40, ..shape() }));
        let has_four_first = |world: &World| towers_of(world, 1).contains(&Party::Tower(0));
        let mut world = worlds.find(has_four_first).unwrap();
        world.env.shape.phone_kbit_s = phone_kbit_s;
        let (usual, _) = collect(&mut world);
        kill(&mut world, 1);
        let (taken, used) = collect(&mut world);
        assert!(taken <= usual + 1 && !used.contains(&0), "{taken} for {usual}, to {used:?}");
    }
}

/// At 8 kbit/s, there is time for one copy of a claim to the relay and one to each tower, if the transport
/// repeats none. This counts them, as the simulator does not make a phone's connections share one link.
#[test]
fn a_claim_fits_a_narrow_link_though_the_relay_reaches_only_two_towers_of_four() {
    let shape = Shape { phones: 2, towers: 4, phone_rtt_ms: RTT_MS, ..Shape::default() };
    let mut world = World::new(Shape { penalty_window: 40, ..shape });
    world.partition(&[&[Party::Replica(1, 0)], &towers_of(&world, 1)]);
    world.run_for(15_000);
    let copies = std::rc::Rc::new(std::cell::Cell::new(0));
    let count = copies.clone();
    world.tap(move |frame, _| {
        let is_claim = frame.from == Party::Phone(PAYEE) && frame.bytes.len() > 1200;
        count.set(count.get() + usize::from(is_claim));
        Action::Pass
    });
    world.env.shape.phone_kbit_s = Some(8);
    world.pay(PAYER, PAYEE, AMOUNT, DAY).unwrap();
    world.wake(PAYER);
    assert!(world.run_until(30_000, |world| shown!(world, PAYER, Saved) == 1));
    world.restart_phone(PAYEE);
    world.wake(PAYEE);
    assert!(world.run_until(30_000, |world| world.wallet(PAYEE).outlook().is_shared));
    assert!(world.run_until(30_000, |world| shown!(world, PAYEE, Received) == 1));
    assert_eq!(copies.get(), 5, "copies of the claim");
}

#[test]
fn a_narrow_link_counts_as_shared_though_the_relay_has_gone_in_mid_claim() {
    let mut world = world();
    world.pay(PAYER, PAYEE, AMOUNT, DAY).unwrap();
    world.wake(PAYER);
    assert!(world.run_until(30_000, |world| shown!(world, PAYER, Saved) == 1));
    world.restart_phone(PAYEE);
    world.env.shape.phone_kbit_s = Some(8);
    world.wake(PAYEE);
    assert!(world.run_until(30_000, |world| shown!(world, PAYEE, Pending) == 1));
    world.kill_relay(1);
    assert!(world.run_until(30_000, |world| world.wallet(PAYEE).outlook().is_shared));
}

#[test]
fn two_dead_groups_are_dialled_at_one_wake_and_then_cost_nothing_until_they_are_back() {
    for dead in [2, 3] {
        let mut world = world();
        let (usual, _) = collect(&mut world);
        kill(&mut world, dead);
        let (first, used) = collect(&mut world);
        // Its greeting has no height, and so no blank draft.
        assert!(
            first <= usual + 1 + 3 && used == [dead].into(),
            "{first} round trips, to {used:?}"
        );
        assert_eq!(collect(&mut world), (usual, [dead].into()));
        world.run_for(RECHECK_MS);
        assert_eq!(collect(&mut world), (usual, [dead].into()));

        towers_of(&world, dead).into_iter().for_each(|tower| world.start(tower, Disk::Kept));
        world.run_for(RECHECK_MS);
        assert_eq!(collect(&mut world).0, usual);
        assert_eq!(collect(&mut world), (usual, [0].into()));
        world.finish();
    }
}

#[test]
fn a_relay_that_calls_every_group_dead_gets_a_phone_no_further_than_the_next() {
    let mut world = world();
    let relay = Party::Replica(1, 0);
    world.partition(&[&[relay], &towers_of(&world, 2)]);
    world.kill(relay, Death::Crash);
    world.start(relay, Disk::Kept);
    world.run_for(5000);
    for _ in 0..3 {
        let (_, used) = collect(&mut world);
        assert!(used.last().is_some_and(|&furthest| furthest <= 1), "{used:?}");
    }
    // Nor does its word on what went directly.
    let (phone, frames) = (Party::Phone(PAYEE), Vec::from_iter((1..40).map(ToPhone::Unreached)));
    world.rewrite((relay, phone), move |all| all.extend(frames.clone()));
    let (_, used) = collect(&mut world);
    assert!(used.last().is_some_and(|&furthest| furthest <= 1), "{used:?}");
}

#[test]
fn an_idle_phone_with_an_old_height_is_as_quick_as_one_with_a_fresh_one() {
    let waits = [100_000, 300_000].map(|idle_ms| {
        let mut world = world();
        [PAYER, PAYEE].into_iter().for_each(|phone| world.wake(phone));
        world.run_for(idle_ms);
        let tapped_ms = world.now_ms();
        world.pay(PAYER, PAYEE, AMOUNT, DAY).unwrap();
        assert!(world.run_until(10_000, |world| shown!(world, PAYER, Saved) == 1));
        let saved_ms = world.now_ms();
        assert!(world.run_until(10_000, |world| shown!(world, PAYEE, Received) == 1));
        let waits = [saved_ms, world.now_ms()].map(|ms| (ms - tapped_ms) / (RTT_MS / 2));
        world.finish();
        waits
    });
    assert_eq!(waits[0], waits[1]);
}

#[test]
fn an_old_height_serves_no_short_expiry() {
    let mut world = world();
    world.wake(PAYER);
    world.run_for(2000);
    world.env.chain.is_mining = false;
    world.run_for(300_000);
    assert_eq!(hold(&mut world, PAYER, PAYEE, Expiry::After(200)), world.height() + 200);
}

#[test]
fn an_idle_phone_whose_towers_have_all_gone_reveals_nothing_and_gives_the_claim_back() {
    let mut world = world();
    world.wake(PAYEE);
    world.run_for(300_000);
    world.wake(PAYER);
    world.run_for(2000);
    kill(&mut world, 5);
    world.pay(PAYER, PAYEE, AMOUNT, DAY).unwrap();
    world.run_for(30_000);
    let state = world.wallet(PAYEE).channel().unwrap().state();
    assert!(state.number == 2 && state.claims.is_empty() && shown!(world, PAYEE, Pending) == 0);
    world.finish();
    assert_eq!(shown!(world, PAYEE, Received), 2);
}

#[test]
fn a_question_that_fails_at_the_relay_after_a_release_keeps_no_claim_back() {
    let mut world = world();
    let (relay, phone) = (Party::Replica(1, 0), Party::Phone(PAYEE));
    world.wake(PAYEE);
    world.run_for(300_000);
    world.rewrite((phone, relay), |all| all.sort_by_key(|it| matches!(it, ToRelay::Ask(_))));
    for tower in (0..world.env.shape.towers).map(Party::Tower) {
        world.rewrite((relay, tower), |all| all.retain(|it| !matches!(it, ToTower::Ask { .. })));
    }
    hold(&mut world, PAYER, PAYEE, DAY);
    assert!(world.run_until(30_000, |world| shown!(world, PAYEE, Received) == 1));
}

#[test]
fn a_payee_that_reaches_no_tower_does_not_leave_its_relay_in_mid_claim() {
    let mut world = World::new(Shape::default());
    let (phone, towers) = (Party::Phone(PAYEE), [0, 1, 2].map(Party::Tower));
    hold(&mut world, PAYER, PAYEE, Expiry::After(100));
    world.partition(&[&[phone], &towers]);
    world.rewrite((phone, Party::Replica(1, 0)), |all| {
        all.retain(|it| !matches!(it, ToRelay::Upload(_)))
    });
    let has_dialled = std::rc::Rc::new(std::cell::Cell::new(false));
    let seen = has_dialled.clone();
    world.tap(move |frame, _| {
        seen.set(seen.get() || (frame.from, frame.to) == (phone, Party::Replica(0, 0)));
        Action::Pass
    });
    world.wake(PAYEE);
    world.run_for(120_000);
    assert_eq!(world.wallet(PAYEE).channel().unwrap().state().claims.len(), 1);
    assert!(!has_dialled.get(), "it has left in mid-claim");
    world.heal();
    assert!(world.run_until(30_000, |world| shown!(world, PAYEE, Received) == 1));
}
