//! Promise 4, while groups of towers are added and retired.

use tallyfern_channel::Channel;
use tallyfern_sim::cheats::Trick;
use tallyfern_sim::{Death, Party, Shape, World};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::GroupId;
use tallyfern_wire::channel::Side;
use tallyfern_wire::phone::{ToPhone, ToRelay};

use crate::scene::*;

const FIRST: GroupId = GroupId(0);

fn apply(world: &mut World) {
    world.restart_towers();
    world.run_for(4000);
}

pub fn grow(world: &mut World) -> GroupId {
    let group = world.add_group();
    apply(world);
    world.open_group(group).unwrap();
    apply(world);
    group
}

pub fn retire(world: &mut World, group: GroupId) {
    world.retire_group(group).unwrap();
    apply(world);
}

pub fn remove(world: &mut World, group: GroupId) {
    world.remove_group(group, false).unwrap();
    apply(world);
}

fn towers_of(world: &World, group: GroupId) -> Vec<Party> {
    world.env.directory.group(group).map(|tower| Party::Tower(tower.id.0)).collect()
}

fn home(world: &World) -> GroupId {
    world.env.directory.home_group(&own_channel(world, PAYEE).terms().tag())
}

/// Gives the relay's state from before.
fn receive(world: &mut World) -> Channel {
    let (old, paid) = (world.hosted_channel(PAYEE), received(world));
    world.pay(PAYER, PAYEE, 20_000, Expiry::After(FAR)).unwrap();
    visit(world, PAYER);
    world.wake(PAYEE);
    world.run_for(3000);
    world.sleep(PAYEE);
    assert_eq!(received(world), paid + 1);
    old
}

fn received(world: &World) -> usize {
    world.events(PAYEE).filter(|it| is_received(it)).count()
}

fn last_guard(world: &World) -> GroupId {
    let mut guards = world.events(PAYEE).filter_map(|event| match event {
        Event::TowerAck { tower, .. } => Some(world.env.directory.tower(*tower).unwrap().group),
        _ => None,
    });
    guards.next_back().unwrap()
}

#[track_caller]
fn assert_punished(world: &mut World, revoked: &Channel) {
    abscond(world, std::slice::from_ref(revoked), &[]);
    outwait(world, 0);
    assert_avenged(world, revoked, Side::Guest, "a breach");
}

#[test]
fn a_breach_of_a_phone_that_sleeps_throughout_is_punished_after_every_step() {
    for steps in 1..=6 {
        let mut world = world();
        let old = receive(&mut world);
        let all: [fn(&mut World); 6] = [
            |world| _ = grow(world),
            |world| retire(world, FIRST),
            |world| remove(world, FIRST),
            |world| _ = [grow(world), grow(world)],
            |world| retire(world, GroupId(1)),
            |world| remove(world, GroupId(1)),
        ];
        all[..steps].iter().for_each(|step| step(&mut world));
        assert_punished(&mut world, &old);
    }
}

#[test]
fn an_heir_that_has_more_of_a_channels_records_still_takes_the_old_ones() {
    let mut world = world();
    let old = receive(&mut world);
    while home(&world) == FIRST {
        grow(&mut world);
    }
    (0..3).for_each(|_| _ = receive(&mut world));
    assert_eq!(last_guard(&world), home(&world));
    retire(&mut world, FIRST);
    remove(&mut world, FIRST);
    towers_of(&world, home(&world))[1..].iter().for_each(|&it| world.kill(it, Death::Crash));
    assert_punished(&mut world, &old);
}

#[test]
fn no_force_removes_a_group_before_its_heirs_have_its_records() {
    let mut world = world();
    let old = receive(&mut world);
    let heirs = grow(&mut world);
    world.retire_group(FIRST).unwrap();
    let refusal = |world: &mut World| world.remove_group(FIRST, true).unwrap_err();
    assert!(refusal(&mut world).contains("does not have the last change"));
    world.partition(&[&TOWERS, &towers_of(&world, heirs)[2..]]);
    apply(&mut world);
    assert_eq!(refusal(&mut world), "tower-5 has yet to copy the records of tower-0");
    world.heal();
    world.kill(TOWERS[0], Death::Crash);
    world.run_for(15_000);
    assert_eq!(world.remove_group(FIRST, false).unwrap_err(), "tower-0 does not answer");
    world.remove_group(FIRST, true).unwrap();
    assert_punished(&mut world, &old);
}

/// Gives whether the channel has been spliced, which ends all its old states.
fn is_spliced_after_a_removal(is_forced: bool) -> bool {
    let mut world = world();
    let old = receive(&mut world);
    grow(&mut world);
    if is_forced {
        TOWERS.into_iter().for_each(|tower| world.kill(tower, Death::Crash));
    }
    retire(&mut world, FIRST);
    world.remove_group(FIRST, is_forced).unwrap();
    apply(&mut world);
    [PAYER, PAYEE].into_iter().for_each(|phone| world.wake(phone));
    world.run_for(20_000);
    [PAYER, PAYEE].into_iter().for_each(|phone| world.sleep(phone));
    receive(&mut world);
    assert!(!shows(&world, PAYEE, |it| *it == Event::Closed));
    is_spent(&world, &old)
}

#[test]
fn a_phone_ends_its_old_states_once_their_group_is_removed_with_no_copy() {
    assert!(is_spliced_after_a_removal(true), "its old states stay unguarded");
}

#[test]
fn the_sync_that_hears_of_a_removal_with_no_copy_ends_the_old_states() {
    let mut world = world();
    let old = receive(&mut world);
    grow(&mut world);
    visit(&mut world, PAYEE);
    TOWERS.into_iter().for_each(|tower| world.kill(tower, Death::Crash));
    retire(&mut world, FIRST);
    world.remove_group(FIRST, true).unwrap();
    apply(&mut world);
    world.wake(PAYEE);
    assert!(world.run_until(60_000, |world| world.wallet(PAYEE).is_synced()));
    assert!(is_spent(&world, &old), "its old states stay unguarded until another wake");
}

#[test]
fn a_removal_whose_records_were_copied_costs_no_splice() {
    assert!(!is_spliced_after_a_removal(false));
}

#[test]
fn a_phone_with_an_old_directory_gets_owed_records_to_a_group_that_stays() {
    for is_removed in [false, true] {
        let mut world = World::new(Shape { phones: 4, ..shape(2) });
        // Its relay is the second, so the first has the directory to give.
        let (relay, phone) = (Party::Replica(1, 0), Party::Phone(PAYEE));
        let old = world.hosted_channel(PAYEE);
        world.distrust(relay);
        world.rewrite((relay, phone), |all| {
            all.retain(|it| !matches!(it, ToPhone::Directory(_) | ToPhone::LaterDirectory))
        });
        world.rewrite((phone, relay), |all| all.retain(|it| !matches!(it, ToRelay::Upload(_))));
        world.pay(PAYEE, PAYER, AMOUNT, Expiry::After(FAR)).unwrap();
        visit(&mut world, PAYEE);
        assert!(world.hosted_channel(PAYEE).state().number > old.state().number);
        assert!(!shows(&world, PAYEE, |it| matches!(it, Event::TowerAck { .. })));

        let heirs = grow(&mut world);
        retire(&mut world, FIRST);
        if is_removed {
            remove(&mut world, FIRST);
        } else {
            world.kill(RELAY, Death::Crash);
        }
        world.wake(PAYEE);
        wait(&mut world, |world| shows(world, PAYEE, |it| matches!(it, Event::TowerAck { .. })));
        assert_eq!(last_guard(&world), heirs);
    }
}

#[test]
fn a_phone_whose_groups_have_all_gone_is_paid_at_its_next_wake() {
    let mut world = world();
    let heirs = grow(&mut world);
    retire(&mut world, FIRST);
    remove(&mut world, FIRST);
    receive(&mut world);
    assert_eq!(last_guard(&world), heirs);
    world.finish();
}

/// The relay stalls every claim.
fn stall(payees: usize) -> World {
    let mut world = World::new(Shape { phones: payees + 1, ..shape(1) });
    world.env.chain.is_mining = false;
    world.env.shape.block_txs = 8;
    world.env.chain.ledger.set_block_txs(8);
    apply(&mut world);
    world.play(0, Trick::Stall);
    let expiry = Expiry::At(world.height() + life(0));
    (0..payees).for_each(|payee| _ = world.pay(payees, payee, 20_000, expiry).unwrap());
    visit(&mut world, payees);
    world
}

/// Gives how many of them have revealed.
fn wake_all(world: &mut World, payees: std::ops::Range<usize>) -> usize {
    payees.clone().for_each(|payee| world.wake(payee));
    world.run_for(8000);
    payees.clone().for_each(|payee| world.sleep(payee));
    payees.filter(|&payee| shows(world, payee, is_pending)).count()
}

#[test]
fn the_stalled_claims_of_a_removed_group_are_paid() {
    const PAYEES: usize = 24;
    let mut world = stall(PAYEES);
    let heirs = grow(&mut world);
    assert_eq!(wake_all(&mut world, 0..PAYEES), PAYEES);
    retire(&mut world, FIRST);
    remove(&mut world, FIRST);
    assert_eq!(world.env.directory.serving_groups().collect::<Vec<_>>(), [heirs]);

    let channels = Vec::from_iter((0..PAYEES).map(|payee| world.hosted_channel(payee)));
    abscond(&mut world, &channels, &[]);
    pass_blocks(&mut world, 26);
    (0..PAYEES).for_each(|payee| assert_eq!(coins(&world, payee), START + 20_000));
}

/// Its last group but one has refused it, which would have the wallet close if that still served.
#[test]
fn a_payee_closes_over_no_claim_that_a_retiring_group_has_refused() {
    let mut world = world();
    grow(&mut world);
    let home = home(&world);
    hold(&mut world, FAR);
    world.retire_group(home).unwrap();
    apply(&mut world);
    // The payee hears of the change only from the towers, once it has revealed.
    let phone = Party::Phone(PAYEE);
    world.distrust(RELAY);
    world.rewrite((RELAY, phone), |all| {
        all.retain(|it| !matches!(it, ToPhone::Directory(_) | ToPhone::LaterDirectory))
    });
    let is_elsewhere = move |it: &ToRelay| matches!(it, ToRelay::Upload(it) if it.group != home);
    world.rewrite((phone, RELAY), move |all| all.retain(|it| !is_elsewhere(it)));
    let heirs = towers_of(&world, GroupId(1 - home.0));
    world.partition(&[&[phone], &heirs]);
    world.wake(PAYEE);
    world.run_for(20_000);
    assert!(shows(&world, PAYEE, is_pending) && world.wallet(PAYEE).close_report().is_none());
    world.heal();
    wait(&mut world, |world| received(world) == 1);
}
