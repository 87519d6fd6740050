//! Whatever a restore cannot find, no id that has paid is taken for a free one.
//!
//! `DOUBT_SEEDS=1000..2000 cargo test --workspace --test flows no_paid_id` runs other seeds.

mod blind_spots;
mod lies;
mod lost_lines;
mod lost_moves;
mod outcomes;
mod removed;
mod traceless;

use std::cell::Cell;
use std::rc::Rc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyfern_sim::{Action, Death, Disk, Party, Shape, World};
use tallyfern_wallet::{AskedId, Doubt, Expiry};
use tallyfern_wire::backup::{Backup, BackupEnd, ChannelBackup};
use tallyfern_wire::diary::{DiaryRequest, PageId, PageSet, Wanted};
use tallyfern_wire::phone::{ToPhone, ToRelay};
use tallyfern_wire::tower::ToTower;
use tallyfern_wire::{Amount, GroupId, RelayId, codec};

use super::{OTHER, OWNER, PHONE, RELAY, restore, watch_pages, world};
use crate::visit;

const DAY: Expiry = Expiry::After(2000);

/// An id and its price.
type Paid = (u64, Amount);

fn newest_order(world: &World, price: Amount) -> Paid {
    let mut lines = world.env.phone_stores[OWNER].payments.values().rev();
    let is_it = |id: &u64| world.wallet(OWNER).paid_in_notes(*id).is_some() || price >= 1000;
    (lines.find_map(|it| it.order_id().filter(is_it)).unwrap(), price)
}

fn pay(world: &mut World) -> Paid {
    world.pay(OWNER, OTHER, 1000, DAY).unwrap();
    let paid = newest_order(world, 1000);
    [OWNER, OTHER, OWNER].into_iter().for_each(|phone| stay(world, phone, 3000));
    paid
}

fn sell_offline(world: &mut World, price: Amount) -> Paid {
    world.keep_purse(OWNER, 500, 2000, None).unwrap();
    visit(world, OWNER);
    world.open_till(OTHER, 500);
    let code = world.pay_from_purse(OWNER, OTHER, price).unwrap();
    world.accept_notes(OTHER, &code).unwrap();
    visit(world, OTHER);
    newest_order(world, price)
}

fn stay(world: &mut World, phone: usize, time_ms: u64) {
    world.wake(phone);
    world.run_for(time_ms);
    world.sleep(phone);
}

fn restore_and_stay(world: &mut World) {
    restore(world);
    stay(world, OWNER, 30_000);
}

fn is_free(world: &World, (id, price): Paid) -> bool {
    let mut lines = world.env.phone_stores[OWNER].payments.values();
    lines.all(|it| it.order_id() != Some(id))
        && world.wallet(OWNER).doubts_about(AskedId::Payment(id, Some(price))).is_empty()
}

fn takes_new_orders(world: &World) -> bool {
    is_free(world, (u64::MAX, 1000))
}

/// Towers take the phone to have these pages already, and so never send them.
fn hide(world: &mut World, pages: &[PageId]) {
    for tower in 0..world.env.shape.towers {
        let pages = pages.to_vec();
        world.rewrite((PHONE, Party::Tower(tower)), move |all: &mut Vec<ToTower>| {
            for message in all {
                if let ToTower::Diary(request) = message
                    && let DiaryRequest::Read { wanted, .. } = &mut **request
                {
                    let (from, mut held): (_, PageSet) =
                        codec::decode(&codec::encode(wanted)).unwrap();
                    pages.iter().for_each(|&page| held.insert(page));
                    *wanted = Wanted::new(from, &held);
                }
            }
        });
    }
}

fn stall_pages(world: &mut World) {
    world.rewrite((PHONE, RELAY), |all| all.retain(|it| !matches!(it, ToRelay::Page { .. })));
    for tower in (0..world.env.shape.towers).map(Party::Tower) {
        world.rewrite((PHONE, tower), |all| all.retain(|it| !matches!(it, ToTower::Diary(_))));
    }
}

fn add_group(world: &mut World) {
    let group = world.add_group();
    world.restart_towers();
    world.run_for(4000);
    world.open_group(group).unwrap();
    world.restart_towers();
    world.run_for(4000);
}

fn towers_of(group: u16) -> impl Iterator<Item = Party> {
    (3 * group..3 * group + 3).map(Party::Tower)
}

fn lose_and_restore(seed: u64) {
    let mut dice = ChaCha8Rng::seed_from_u64(seed);
    let mut world = World::new(Shape { seed, phones: 2, ..Shape::default() });
    let (pages, mut paid) = (watch_pages(&mut world), Vec::new());
    for _ in 0..dice.random_range(2..7) {
        match dice.random_range(0..6) {
            0 => restore_and_stay(&mut world),
            1 => add_group(&mut world),
            _ => paid.push(pay(&mut world)),
        }
    }
    assert!(takes_new_orders(&world), "seed {seed}: {}", world.wallet(OWNER).doubts());
    match dice.random_range(0..3) {
        0 => paid.push(sell_offline(&mut world, dice.random_range(1..=500))),
        1 => {
            stall_pages(&mut world);
            paid.extend([pay(&mut world), pay(&mut world)]);
        }
        _ => {}
    }
    world.remove_taps();

    let mut lost = Vec::from_iter(pages.borrow().iter().map(|it| it.0));
    let at = dice.random_range(0..=lost.len());
    match dice.random_range(0..4) {
        0 => lost.retain(|_| dice.random_ratio(1, 4)),
        1 => lost.truncate(at),
        2 => drop(lost.drain(..at)),
        _ => lost.clear(),
    }
    hide(&mut world, &lost);
    let groups = 0..world.env.directory.group_count();
    let mut dead = Vec::from_iter(groups.filter(|_| dice.random_ratio(1, 4)).flat_map(towers_of));
    dead.extend(dice.random_ratio(1, 3).then(|| Party::Replica(dice.random_range(0..2), 0)));
    dead.iter().for_each(|&party| world.kill(party, Death::Crash));
    for round in 0..dice.random_range(1..=3) {
        if round > 0 && dice.random() {
            world.take_over(OWNER)
        } else {
            world.restore_from_seed(OWNER)
        }
        world.wake(OWNER);
        let time_ms = dice.random_range(0..30_000);
        let is_wrong = world.run_until(time_ms, |it| paid.iter().any(|&id| is_free(it, id)));
        assert!(!is_wrong, "seed {seed}: restore {round} would pay an id again");
        world.sleep(OWNER);
    }

    world.remove_taps();
    dead.iter().for_each(|&party| world.start(party, Disk::Kept));
    world.run_for(5000);
    restore_and_stay(&mut world);
    assert!(!paid.iter().any(|&it| is_free(&world, it)), "seed {seed}: a healed one would");
    assert!(takes_new_orders(&world), "seed {seed}: healed, but {}", world.wallet(OWNER).doubts());
}

#[test]
fn no_paid_id_is_free_whatever_is_lost_and_healing_clears_the_doubts() {
    let seeds = std::env::var("DOUBT_SEEDS").unwrap_or("0..40".into());
    let (first, end) = seeds.split_once("..").expect("a range such as 0..40");
    (first.parse().unwrap()..end.parse().unwrap()).for_each(lose_and_restore);
}

#[test]
fn a_payment_that_only_a_dead_relay_knows_is_in_doubt_until_that_answers() {
    let mut world = world();
    stall_pages(&mut world);
    let paid = pay(&mut world);
    world.remove_taps();
    world.kill_relay(0);
    for _ in 0..2 {
        restore_and_stay(&mut world);
        assert!(!is_free(&world, paid));
        assert!(world.wallet(OWNER).doubts().has(Doubt::SilentRelay(RelayId(0))));
    }
    world.start_relay(0);
    stay(&mut world, OWNER, 60_000);
    assert!(!is_free(&world, paid) && takes_new_orders(&world), "{}", world.wallet(OWNER).doubts());
}

#[test]
fn a_silent_group_stops_orders_just_if_it_has_pages_wherever_it_is_in_the_order() {
    for (seed, silent) in (0..6).flat_map(|seed| [(seed, 0), (seed, 2)]) {
        let mut world = World::new(Shape { seed, phones: 2, ..Shape::default() });
        let paid = pay(&mut world);
        (0..2).for_each(|_| add_group(&mut world));
        world.leave(OWNER).unwrap();
        stay(&mut world, OWNER, 20_000);
        world.mine(150);
        world.run_for(10_000);
        towers_of(silent).for_each(|tower| world.kill(tower, Death::Crash));
        restore_and_stay(&mut world);
        assert!(!is_free(&world, paid), "seed {seed}");
        assert_eq!(takes_new_orders(&world), silent != 0, "seed {seed}");
    }
}

#[test]
fn a_restore_that_sleeps_through_a_groups_removal_asks_its_heir_again() {
    let mut world = world();
    let paid = pay(&mut world);
    add_group(&mut world);
    world.partition(&[&[PHONE], &Vec::from_iter(towers_of(0))]);
    world.restore_from_seed(OWNER);
    stay(&mut world, OWNER, 1000);
    world.heal();
    world.retire_group(GroupId(0)).unwrap();
    world.restart_towers();
    world.run_for(15_000);
    world.remove_group(GroupId(0), false).unwrap();
    world.restart_towers();
    stay(&mut world, OWNER, 60_000);
    assert!(!is_free(&world, paid) && takes_new_orders(&world), "{}", world.wallet(OWNER).doubts());
}

fn restore_from_a_relay_that_hides_payments(world: &mut World) {
    restore_from_a_lying_relay(world, |it| it.sent.clear());
}

fn restore_from_a_lying_relay(
    world: &mut World,
    mut lie: impl FnMut(&mut ChannelBackup) + 'static,
) {
    restore_from_an_edited_backup(world, move |it| it.channels.iter_mut().for_each(&mut lie));
}

fn restore_from_an_edited_backup(world: &mut World, mut edit: impl FnMut(&mut Backup) + 'static) {
    world.remove_taps();
    world.distrust(RELAY);
    let mut whole = Vec::new();
    world.rewrite((RELAY, PHONE), move |all: &mut Vec<ToPhone>| {
        for message in all {
            let ToPhone::BackupPart(part) = message else { continue };
            whole.append(part);
            if let Ok((mut backup, end)) = codec::decode::<(Backup, BackupEnd)>(&whole) {
                edit(&mut backup);
                (*part, whole) = (codec::encode(&(backup, end)), Vec::new());
            }
        }
    });
    restore_and_stay(world);
}

#[test]
fn a_relay_cannot_hide_a_payment_with_no_page_behind_a_receipt_with_none() {
    let mut world = world();
    pay(&mut world);
    stall_pages(&mut world);
    world.pay(OTHER, OWNER, 2000, DAY).unwrap();
    let paid = pay(&mut world);
    restore_from_a_relay_that_hides_payments(&mut world);
    assert!(!is_free(&world, paid), "its id is free");
}

#[test]
fn a_relay_that_hides_a_payment_with_no_page_leaves_its_sum_unexplained() {
    let mut world = world();
    pay(&mut world);
    stall_pages(&mut world);
    let paid = pay(&mut world);
    restore_from_a_relay_that_hides_payments(&mut world);
    assert!(!is_free(&world, paid));
    assert!(world.wallet(OWNER).doubts().has(Doubt::Unexplained(1002)));
}

#[test]
fn a_fundings_page_that_has_overtaken_others_is_no_doubt() {
    let mut world = world();
    sell_offline(&mut world, 7);
    restore(&mut world);
    let (mut next, has_overtaken) = (0, Rc::new(Cell::new(false)));
    let seen = has_overtaken.clone();
    // The first page that a later one overtakes never reaches the towers.
    world.tap(move |frame, _| {
        let page = |message| match message {
            ToTower::Diary(request) => match *request {
                DiaryRequest::Write { upload, .. } => Some(upload.page.id.number),
                DiaryRequest::Read { .. } => None,
            },
            _ => None,
        };
        let messages =
            matches!(frame.to, Party::Tower(_)) && !matches!(frame.from, Party::Tower(_));
        let Some(number) = messages.then(|| frame.messages().into_iter().find_map(page)).flatten()
        else {
            return Action::Pass;
        };
        seen.set(seen.get() || number > next);
        next += u32::from(number == next && !seen.get());
        if seen.get() && number == next { Action::Drop } else { Action::Pass }
    });
    assert!(world.run_until(60_000, |_| has_overtaken.get()));
    world.vanish(OWNER);
    world.run_for(1000);
    world.remove_taps();
    restore_and_stay(&mut world);
    assert!(takes_new_orders(&world), "{}", world.wallet(OWNER).doubts());
}

#[test]
fn a_diary_that_has_lost_its_first_pages_is_in_doubt() {
    let mut world = world();
    let pages = watch_pages(&mut world);
    let paid = pay(&mut world);
    let lost = Vec::from_iter(pages.borrow().iter().map(|it| it.0));
    pay(&mut world);
    hide(&mut world, &lost);
    restore_and_stay(&mut world);
    assert!(!is_free(&world, paid));
}
