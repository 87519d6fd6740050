//! The same for a phone that is lost at any point of a transfer.

use tallyfern_wire::chain::{OutputStatus, is_commitment};
use tallyfern_wire::channel::SPLICE_FEE;

use super::*;
use crate::{BALANCE, visit};

type Act = fn(&mut World);

/// The balance never shows more than `most` meanwhile.
fn sync_below(world: &mut World, most: u64) {
    world.sleep(PHONE);
    world.wake(PHONE);
    let is_inflated = world.run_until(40_000, |it| it.wallet(PHONE).holdings().total() > most);
    assert!(!is_inflated, "it has {most}, and shows {:?}", world.wallet(PHONE).holdings());
}

fn settle(world: &mut World) -> Lines {
    world.sleep(PHONE);
    world.mine(BURIED_BLOCKS);
    sync(world);
    lines(world)
}

fn restore_twice(world: &mut World) {
    restore(world);
    restore(world);
}

fn restore_in_place_and_anew(world: &mut World) {
    restore_in_place(world);
    restore(world);
}

fn restore_with_history(world: &mut World) {
    world.restore_with_history(PHONE);
    find_coins(world);
    sync(world);
}

fn restore_with_history_alone(world: &mut World) {
    without_towers(world, restore_with_history);
    sync(world);
}

const WAYS: [(&str, Act); 5] = [
    ("anew", restore),
    ("in place", restore_in_place),
    ("twice", restore_twice),
    ("in place and anew", restore_in_place_and_anew),
    ("with its history", restore_with_history),
];

/// Cuts the phone off after each number of frames of `act`, and restores it. `twin` gives the lines
/// that may then have been added, as the chain decides whether the transfer was made.
fn lose_at_every_frame(start: fn() -> World, act: Act, twin: fn(&World) -> Vec<Lines>) {
    let mut wrong = Vec::new();
    for frames in 1.. {
        let mut was_cut = false;
        for (way, lose) in WAYS {
            let mut world = start();
            let before = lines(&world);
            world.sleep(PHONE);
            act(&mut world);
            world.wake(PHONE);
            world.cut_after(PHONE, frames);
            world.run_for(20_000);
            was_cut |= !world.is_online(PHONE);
            world.sleep(PHONE);
            lose(&mut world);
            let mut added = settle(&mut world);
            for line in before {
                let at = added.iter().position(|it| *it == line);
                added.remove(at.unwrap_or_else(|| panic!("{frames} frames, {way}: no {line:?}")));
            }
            let all = world.env.phone_stores[PHONE].transfers.values();
            let closes = all.filter(|it| matches!(it.status, Closing | Closed)).count();
            if !twin(&world).contains(&added) || closes > commitments(&world) {
                wrong.push(format!("{frames} frames, {way}: {closes} closes, {added:?}"));
            }
        }
        if !was_cut {
            break;
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

/// How many of the phone's channels have really closed.
fn commitments(world: &World) -> usize {
    let own = world.env.history.channels.values().filter(|it| it.0 == PHONE);
    let statuses = own.map(|it| world.ledger().output(it.1.terms().funding));
    statuses.filter(|it| matches!(it, OutputStatus::Spent(it) if is_commitment(&it.tx))).count()
}

fn with_a_channel() -> World {
    let mut world = World::new(Shape::default());
    sync(&mut world);
    world
}

fn withdraw(world: &mut World) {
    world.withdraw(PHONE, AMOUNT).unwrap();
}

/// An order that never left the phone has no line.
fn withdrawn_or_cancelled(world: &World) -> Vec<Lines> {
    match world.ledger().coins(&world.bank_key(PHONE)).is_empty() {
        true => vec![vec![], vec![(Cancelled, 0)]],
        false => vec![vec![(Withdrawn, -(AMOUNT + SPLICE_FEE).cast_signed())]],
    }
}

#[test]
fn a_withdrawal_from_a_channel_is_restored_as_withdrawn_or_cancelled() {
    lose_at_every_frame(with_a_channel, withdraw, withdrawn_or_cancelled);
}

#[test]
fn a_withdrawal_from_plain_coins_is_restored_as_withdrawn_or_cancelled() {
    lose_at_every_frame(with_plain_coins, withdraw, withdrawn_or_cancelled);
}

#[test]
fn a_withdrawal_that_a_restore_has_outrun_changes_nothing_before_it_is_cancelled() {
    let mut outrun = 0;
    for (frames, (way, lose)) in (1..12).flat_map(|it| WAYS.map(|way| (it, way))) {
        let mut world = with_a_channel();
        world.sleep(PHONE);
        let before = lines(&world);
        withdraw(&mut world);
        world.wake(PHONE);
        world.cut_after(PHONE, frames);
        world.run_for(20_000);
        world.sleep(PHONE);
        lose(&mut world);
        if world.ledger().coins(&world.bank_key(PHONE)).is_empty() {
            let mut after = lines(&world);
            outrun += after.extract_if(.., |it| *it == (Elsewhere, 0)).count();
            assert_eq!(after, before, "{frames} frames, {way}");
        }
    }
    assert!(outrun > 0, "no restore has found one under way");
}

#[test]
fn a_leave_from_plain_coins_has_one_line_however_it_is_restored() {
    let repeats: Act = |world| {
        world.env.chain.is_mining = false;
        restore(world);
        _ = world.leave(PHONE);
        world.run_for(5000);
        world.env.chain.is_mining = true;
        sync(world);
    };
    for is_mining in [false, true] {
        let story = |lose: Act| {
            let mut world = with_plain_coins();
            world.env.chain.is_mining = is_mining;
            world.leave(PHONE).unwrap();
            world.run_for(10_000);
            world.vanish(PHONE);
            world.env.chain.is_mining = true;
            lose(&mut world);
            settle(&mut world)
        };
        for (way, lose) in WAYS.into_iter().chain([("and repeated", repeats)]) {
            assert_eq!(story(lose), story(sync), "{way}, mined before: {is_mining}");
        }
    }
}

#[test]
fn a_deposit_is_restored_with_the_fee_of_its_splice_and_no_close() {
    let deposit = |world: &mut World| world.deposit(PHONE, AMOUNT).unwrap();
    lose_at_every_frame(with_a_channel, deposit, |world| {
        let fee = (BALANCE + AMOUNT - world.wallet(PHONE).holdings().total()).cast_signed();
        let fee = (fee > 0).then_some((ChainFee, -fee));
        vec![fee.into_iter().chain([(Deposited, AMOUNT.cast_signed())]).collect()]
    });
}

fn close(world: &mut World) {
    world.with_wallet(PHONE, |wallet| wallet.close()).unwrap();
}

#[test]
fn a_close_is_restored_with_its_fees() {
    lose_at_every_frame(with_a_channel, close, |world| {
        let fees = (BALANCE - world.wallet(PHONE).holdings().total()).cast_signed();
        let fee = (fees > 0).then_some((Closed, -fees));
        let splice = SPLICE_FEE.cast_signed();
        vec![fee.into_iter().collect(), vec![(ChainFee, -splice), (Closed, splice - fees)]]
    });
}

#[test]
fn a_second_restore_never_counts_a_channel_that_has_paid_out() {
    let mut world = with_a_channel();
    let old = world.image(PHONE).0;
    restore(&mut world);
    world.withdraw(PHONE, BALANCE - AMOUNT).unwrap();
    sync(&mut world);
    world.restore_from_seed(PHONE);
    sync_below(&mut world, AMOUNT);
    assert_eq!(world.wallet(PHONE).holdings().total(), AMOUNT - SPLICE_FEE);
    world.sleep(PHONE);
    world.run_copy(PHONE, old);
    world.take_over(PHONE);
    sync_below(&mut world, AMOUNT);
}

#[test]
fn the_history_of_a_replaced_file_has_given_nothing_away() {
    let mut world = with_a_channel();
    let (before, old) = (lines(&world), world.image(PHONE));
    restore(&mut world);
    world.run_image(PHONE, old);
    world.wake(PHONE);
    assert!(world.run_until(600_000, |it| lines(it).iter().any(|line| line.0 == Elsewhere)));
    restore_with_history(&mut world);
    assert_eq!(lines(&world), before);
}

#[test]
fn a_history_that_is_restored_with_no_towers_lists_a_close_once() {
    let mut world = with_a_channel();
    close(&mut world);
    assert!(world.run_until(3_600_000, |it| lines(it).iter().any(|line| line.0 == Closed)));
    sync(&mut world);
    let before = lines(&world);
    for _ in 0..2 {
        restore_with_history_alone(&mut world);
        assert_eq!(lines(&world), before);
    }
}

#[test]
fn a_diary_that_is_read_during_a_deposit_lists_its_fee_once() {
    for frames in 1..30 {
        let mut world = with_a_channel();
        without_towers(&mut world, |world| {
            restore(world);
            world.sleep(PHONE);
        });
        world.wake(PHONE);
        assert!(world.run_until(60_000, |it| it.wallet(PHONE).status() == Status::Open));
        world.sleep(PHONE);
        world.deposit(PHONE, AMOUNT).unwrap();
        world.wake(PHONE);
        world.cut_after(PHONE, frames);
        world.run_for(20_000);
        sync(&mut world);
        let mut lines = settle(&mut world);
        lines.retain(|it| it.0 == ChainFee);
        assert_eq!(lines.len(), 1, "after {frames} frames: {lines:?}");
    }
}

#[test]
fn small_notes_that_a_restored_close_loses_are_not_brought_forward() {
    let mut world = with_a_channel();
    world.keep_purse(PHONE, 1500, 160, None).unwrap();
    world.pay(PHONE, 0, 5000, Expiry::After(120)).unwrap();
    visit(&mut world, PHONE);
    world.close(PHONE).unwrap();
    world.wake(PHONE);
    world.run_to_height(world.height() + 10);
    restore(&mut world);
    world.run_to_height(world.height() + 300);
    let lines = settle(&mut world);
    assert!(lines.iter().all(|it| it.0 != BroughtForward), "{lines:?}");
}

/// Another copy has paid nearly all, and the relay is down.
fn with_an_old_file() -> World {
    let mut world = with_a_channel();
    let old = world.image(PHONE).0;
    world.pay(PHONE, 0, BALANCE - AMOUNT, LONG).unwrap();
    world.wake(0);
    sync(&mut world);
    world.sleep(PHONE);
    world.kill_relay(world.wallet(PHONE).relay().0);
    world.run_copy(PHONE, old);
    world.take_over(PHONE);
    world
}

#[test]
fn an_old_file_names_no_spent_money_before_it_has_read_its_diary() {
    sync_below(&mut with_an_old_file(), AMOUNT);
}

#[test]
fn an_old_file_names_no_spent_money_though_its_towers_are_down_too() {
    let mut world = with_an_old_file();
    without_towers(&mut world, |world| {
        sync_below(world, AMOUNT);
        assert!(world.wallet(PHONE).holdings().incomplete);
    });
    sync_below(&mut world, AMOUNT);
    let holdings = world.wallet(PHONE).holdings();
    assert!(holdings.total() > 0 && !holdings.incomplete, "{holdings:?}");
}
