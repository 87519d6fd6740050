//! However a phone is lost and restored, its history ends as that of a twin that was never lost.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tallyfern_sim::{PhoneStore, Shape, World};
use tallyfern_wallet::phone::{Entry, PaymentStatus, PaymentSummary, TransferStatus};
use tallyfern_wallet::{Event, Expiry};

use super::{DAY, OTHER, OWNER, PHONE, TOWERS, refuse_pages, seeds};
use crate::{AMOUNT, visit};

const STEPS: u64 = 6;

fn payments(world: &World) -> Vec<PaymentSummary> {
    let all = world.env.phone_stores[OWNER].payments.values().filter(|it| !it.is_unspent_note());
    all.map(|it| Entry { created_ms: 0, payment: it.clone() }.into()).collect()
}

/// A restore can move the wallet, which changes the fees of later payments.
fn history(world: &World) -> Vec<(String, u64, Option<u64>)> {
    let lines = payments(world).into_iter().map(|it| (it.status.name(), it.amount, it.id));
    let mut lines = Vec::from_iter(lines);
    lines.sort();
    lines
}

fn assert_last_events_agree(world: &World, case: &str) {
    for line in payments(world) {
        let told = |event: &Event| match *event {
            Event::Pending { hash, .. } if hash == line.hash => Some(PaymentStatus::Pending),
            Event::Received { hash, .. } if hash == line.hash => Some(PaymentStatus::Received),
            Event::Lapsed { hash, .. } if hash == line.hash => Some(PaymentStatus::Lapsed),
            _ if event.order_id() != line.id => None,
            Event::Saved { .. } => Some(PaymentStatus::Saved),
            Event::Delivered { .. } => Some(PaymentStatus::Delivered),
            Event::Refunded { .. } => Some(PaymentStatus::Refunded),
            Event::Rejected { .. } => Some(PaymentStatus::Cancelled),
            _ => None,
        };
        let mut told = Vec::from_iter(world.events(OWNER).filter_map(told));
        assert_eq!(told.last(), Some(&line.status), "a last event differs: {line:?}, {case}");
        told.retain(|it| ![PaymentStatus::Pending, PaymentStatus::Saved, line.status].contains(it));
        assert_eq!(told, [], "an outcome has changed: {line:?}, {case}");
    }
}

fn stay(world: &mut World, ms: u64) {
    world.wake(OWNER);
    world.run_for(ms);
    world.sleep(OWNER);
}

/// Both twins do the same. `copy` comes while an order is queued, and `lose` after it has left.
fn life(seed: u64, mut lose: impl FnMut(&mut World, &[PhoneStore])) -> World {
    let mut world = World::new(Shape { seed, phones: 2, ..Shape::default() });
    let (mut dice, mut copies) = (StdRng::seed_from_u64(seed), Vec::new());
    stay(&mut world, 20_000);
    for amount in AMOUNT..AMOUNT + STEPS {
        let kind = dice.random_range(0..6);
        let id = match kind {
            0 | 1 => world.pay(OTHER, OWNER, amount, DAY),
            2 => world.pay(OWNER, OTHER, amount, Expiry::After(40)),
            _ => world.pay(OWNER, OTHER, amount, DAY),
        };
        copies.push(world.image(OWNER).0);
        match kind {
            0 | 1 => visit(&mut world, OTHER),
            3 => world.cancel(OWNER, id.unwrap()),
            _ => {}
        }
        stay(&mut world, 3000);
        copies.push(world.image(OWNER).0);
        if kind == 2 {
            world.run_to_height(world.height() + 40);
        } else if dice.random() {
            visit(&mut world, OTHER);
        }
        if dice.random() {
            world.pay(OTHER, OWNER, amount + STEPS, DAY).unwrap();
            visit(&mut world, OTHER);
        }
        lose(&mut world, &copies);
        stay(&mut world, 60_000);
    }
    [OWNER, OTHER].into_iter().for_each(|phone| world.wake(phone));
    world.run_to_height(world.height() + 130);
    world
}

/// Gives what it has done.
fn lose(world: &mut World, copies: &[PhoneStore], dice: &mut StdRng) -> String {
    let (has_pages, frames) = (dice.random::<bool>(), dice.random_range(1..25));
    let mut story = format!("pages {has_pages}, {frames} frames");
    if !has_pages {
        refuse_pages(world);
    }
    world.cut_after(OWNER, frames);
    world.wake(OWNER);
    world.run_for(15_000);
    world.vanish(OWNER);
    world.run_for(1000);
    world.remove_taps();
    for _ in 0..dice.random_range(1..=3) {
        let way = *["new", "in place", "old copy"].choose(dice).unwrap();
        if way == "old copy" {
            world.run_copy(OWNER, copies.choose(dice).unwrap().clone());
        }
        if way == "new" {
            world.restore_from_seed(OWNER)
        } else {
            world.take_over(OWNER)
        }
        let (has_towers, frames) = (dice.random_bool(0.7), dice.random_range(1..120));
        story += &format!("; {way}, towers {has_towers}, {frames} frames");
        if !has_towers {
            world.partition(&[&[PHONE], &TOWERS]);
        }
        world.cut_after(OWNER, frames);
        world.wake(OWNER);
        world.run_for(40_000);
        world.vanish(OWNER);
        world.heal();
        let lost = payments(world).into_iter().find(|it| it.status == PaymentStatus::Elsewhere);
        assert_eq!(lost, None, "seed {}, {story}", world.env.shape.seed);
    }
    story
}

/// Those that have shown a bug, unless others are asked for.
fn once_wrong() -> impl Iterator<Item = u64> {
    [33, 64, 69, 101].into_iter().filter(|_| seeds(0..0).is_empty())
}

fn restored_life(seed: u64) -> (World, String) {
    let (mut dice, mut losses) = (StdRng::seed_from_u64(!seed), Vec::new());
    let world = life(seed, |world, copies| {
        losses.push(dice.random_bool(0.4).then(|| lose(world, copies, &mut dice)));
    });
    (world, format!("seed {seed}, lost as {losses:?}"))
}

#[test]
fn any_restores_leave_the_payments_of_a_twin_that_was_never_lost() {
    for seed in seeds(0..12).chain(once_wrong()) {
        let (restored, case) = restored_life(seed);
        assert_eq!(history(&restored), history(&life(seed, |_, _| {})), "{case}");
        assert_last_events_agree(&restored, &case);
    }
}

#[test]
fn no_restores_among_payments_leave_money_unexplained() {
    use TransferStatus::{BroughtForward, Corrected, Elsewhere, Reversed};
    for seed in seeds(0..12).chain(once_wrong()) {
        let (world, case) = restored_life(seed);
        let mut lines = world.env.phone_stores[OWNER].transfers.values();
        let line =
            lines.find(|it| matches!(it.status, BroughtForward | Corrected | Elsewhere | Reversed));
        assert_eq!(line, None, "money is unexplained: {case}");
    }
}

#[test]
fn a_payee_on_a_slow_link_that_is_lost_in_mid_backlog_has_received_all() {
    const BACKLOG: u64 = 120;
    for lost_ms in (10_000..70_000).step_by(6000) {
        let mut world = World::new(Shape { phones: 2, ..Shape::default() });
        (0..BACKLOG).for_each(|it| _ = world.pay(OTHER, OWNER, 1000 + it, DAY).unwrap());
        visit(&mut world, OTHER);
        refuse_pages(&mut world);
        let usual = (world.env.shape.phone_rtt_ms, None);
        (world.env.shape.phone_rtt_ms, world.env.shape.phone_kbit_s) = (1000, Some(8));
        world.wake(OWNER);
        world.run_for(lost_ms);
        world.vanish(OWNER);
        world.run_for(5000);
        world.remove_taps();
        (world.env.shape.phone_rtt_ms, world.env.shape.phone_kbit_s) = usual;
        world.restore_from_seed(OWNER);
        stay(&mut world, 300_000);
        let is_received = |it: &&PaymentSummary| it.status == PaymentStatus::Received;
        let received = payments(&world).iter().filter(is_received).count() as u64;
        assert_eq!(received, BACKLOG, "some are not received after {lost_ms} ms");
    }
}
