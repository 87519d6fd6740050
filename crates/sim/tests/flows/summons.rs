//! R28: a restored wallet summons a relay that fails to close, and takes the exit if it never answers.

mod gone_relays;

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use tallyfern_sim::{Action, Death, Disk, Party, RelayStore, Shape, World};
use tallyfern_wire::chain::{OutputStatus, is_exit, is_summons, summons_blocks};
use tallyfern_wire::{Amount, Height};

use crate::{AMOUNT, BALANCE, FEE, LONG, closers, hold, left_elsewhere, shown, visit};

fn world(replicas: usize) -> World {
    World::new(Shape { phones: 2, replicas, ..Shape::default() })
}

fn summonses(world: &World) -> usize {
    world.env.history.broadcasts.values().filter(|tx| is_summons(tx)).count()
}

fn exits(world: &World) -> usize {
    let offered = world.env.history.broadcasts.iter().filter(|(_, tx)| is_exit(tx));
    offered.filter(|&(&txid, _)| world.ledger().height_of(txid).is_some()).count()
}

/// Phone 0 restores its file, and sleeps once it has rung. Gives the first height of its exit.
fn summon(world: &mut World) -> Height {
    world.take_over(0);
    ring(world)
}

fn ring(world: &mut World) -> Height {
    world.wake(0);
    assert!(world.run_until(60_000, |world| world.wallet(0).exit_height().is_some()));
    world.sleep(0);
    world.wallet(0).exit_height().unwrap()
}

fn last_call(world: &World, exit: Height) -> Height {
    exit - Height::from(world.env.shape.penalty_window)
}

fn worth(world: &World) -> Amount {
    world.wallet(0).holdings().total() + world.wallet(0).chain_fees()
}

#[track_caller]
fn assert_paid_by_commitment(world: &mut World, exit: Height, balance: Amount) {
    world.wake(0);
    world.run_to_height(exit + 30);
    assert_eq!((exits(world), worth(world)), (0, balance));
    world.finish();
}

/// What the relay's operator is told.
fn warnings(world: &World) -> usize {
    world.env.history.logs.iter().filter(|it| it.what.contains("has summoned")).count()
}

#[test]
fn a_relay_that_closes_at_a_restore_is_not_summoned() {
    let mut world = world(1);
    world.take_over(0);
    world.wake(0);
    world.run_to_height(world.height() + 40);
    assert_eq!((summonses(&world), closers(&world)), (0, vec![Party::Replica(0, 0)]));
    world.finish();
}

#[test]
fn the_exit_pays_the_whole_channel_in_any_state_and_not_a_block_early() {
    let mut world = world(1);
    hold(&mut world, 1, 0, LONG);
    visit(&mut world, 0);
    hold(&mut world, 0, 1, LONG);
    let terms = world.wallet(0).channel().unwrap().terms().clone();
    world.kill_relay(0);
    let exit = summon(&mut world);
    let OutputStatus::Spent(summons) = world.ledger().output(terms.bell().unwrap()) else {
        panic!("the bell has not rung")
    };
    assert_eq!(exit - summons.height, Height::from(summons_blocks(terms.penalty_window)));
    assert_eq!(world.wallet(0).holdings().exit_height, Some(exit));

    world.run_to_height(exit - 5);
    world.wake(0);
    world.run_to_height(exit - 1);
    assert_eq!(exits(&world), 0);
    world.run_to_height(exit + 20);
    assert_eq!((exits(&world), world.wallet(0).balance().stuck), (1, 0));
    assert!(world.wallet(0).balance().spendable > terms.capacity - 2000);
    assert!(!closers(&world).contains(&Party::Phone(0)), "a restored wallet publishes no state");

    world.start_relay(0);
    visit(&mut world, 1);
    assert_eq!(shown!(world, 1, Received), 0, "its hold went with the exit");
    world.finish();
}

#[test]
fn a_relay_that_is_back_in_time_answers_and_keeps_its_side() {
    let mut world = world(1);
    hold(&mut world, 0, 1, LONG);
    visit(&mut world, 1);
    world.kill_relay(0);
    let exit = summon(&mut world);
    world.run_to_height(exit - 10);
    world.start_relay(0);
    world.run_to_height(exit - 1);
    assert_eq!((closers(&world), warnings(&world)), (vec![Party::Replica(0, 0)], 1));
    assert_paid_by_commitment(&mut world, exit, BALANCE - AMOUNT - FEE);
}

#[test]
fn a_relay_answers_in_a_flood_that_outlasts_the_wait() {
    let mut world = world(1);
    world.kill_relay(0);
    let exit = summon(&mut world);
    world.run_to_height(exit - 20);
    world.flood(40, 30.0);
    world.start_relay(0);
    world.run_to_height(exit - 1);
    let funding = world.wallet(0).closes().next().unwrap().0.terms().funding;
    assert!(matches!(world.ledger().output(funding), OutputStatus::Spent(_)));
}

#[test]
fn a_relay_that_is_cut_off_from_the_phone_hears_of_the_restore_from_the_chain() {
    let mut world = world(1);
    world.partition(&[&[Party::Phone(0)], &[Party::Replica(0, 0)]]);
    world.take_over(0);
    world.wake(0);
    assert!(world.run_until(90_000, |world| world.wallet(0).balance().spendable > BALANCE - 2000));
    assert_eq!((summonses(&world), closers(&world)), (1, vec![Party::Replica(0, 0)]));
    world.heal();
    world.finish();
}

/// The command line gives up 3 s after a relay's first refusal, unless some relay has answered.
#[test]
fn a_summoned_relay_that_refuses_slowly_does_not_keep_the_phone_from_its_new_one() {
    let mut world = world(1);
    hold(&mut world, 0, 1, LONG);
    world.kill(Party::Replica(0, 0), Death::Crash);
    summon(&mut world);
    world.wake(0);
    assert!(world.run_until(60_000, |world| shown!(world, 0, Moved) == 1));
    world.run_for(10_000);
    world.sleep(0);
    let is_answered = Rc::new(Cell::new(false));
    let seen = is_answered.clone();
    world.tap(move |frame, _| {
        seen.update(|it| it || (frame.from, frame.to) == (Party::Replica(1, 0), Party::Phone(0)));
        Action::Pass
    });
    for round_trip_ms in [100, 600, 1000, 1800] {
        world.run_for(5000);
        world.env.shape.phone_rtt_ms = round_trip_ms;
        is_answered.set(false);
        world.wake(0);
        // The refusal takes two round trips.
        world.run_for(2 * round_trip_ms + 3000);
        assert!(is_answered.get(), "at {round_trip_ms} ms");
        world.sleep(0);
    }
}

#[test]
fn one_replica_with_no_quorum_answers_at_the_last_call() {
    let mut world = world(3);
    let down = [0, 1].map(|index| Party::Replica(0, index));
    down.into_iter().for_each(|replica| world.kill(replica, Death::PowerCut));
    let exit = summon(&mut world);
    world.run_to_height(last_call(&world, exit) - 1);
    assert_eq!(closers(&world), [], "its copy may be old");
    world.run_to_height(exit);
    assert_eq!(closers(&world), [Party::Replica(0, 2)]);
    down.into_iter().for_each(|replica| world.start(replica, Disk::Kept));
    assert_paid_by_commitment(&mut world, exit, BALANCE);
}

/// Relay 0 goes back to before phone 1's payments, and before phone 0's too if `is_revoked`.
fn summon_a_halted_relay(is_revoked: bool) -> World {
    let mut world = World::new(Shape::default());
    world.snapshot(Party::Replica(0, 0));
    hold(&mut world, if is_revoked { 0 } else { 2 }, 1, LONG);
    visit(&mut world, 1);
    world.env.history.has_old_disks = true;
    world.kill_relay(0);
    world.env.relay_stores[0] = RelayStore::default();
    world.start(Party::Replica(0, 0), Disk::Old);
    world.run_for(5000);
    let exit = summon(&mut world);
    let own = |world: &World| closers(world).iter().filter(|it| it.relay() == Some(0)).count();
    world.run_to_height(last_call(&world, exit) - 1);
    assert_eq!(own(&world), 0, "its state may be revoked");
    world.run_to_height(exit + 5);
    world.wake(0);
    world.run_to_height(exit + 30);
    assert_eq!((own(&world), exits(&world)), (1, 0));
    world
}

#[test]
fn a_halted_relay_answers_at_the_last_call_and_keeps_its_side() {
    assert_eq!(worth(&summon_a_halted_relay(false)), BALANCE);
}

#[test]
fn a_halted_relay_whose_answer_is_revoked_loses_what_the_exit_would_take() {
    assert!(worth(&summon_a_halted_relay(true)) > 2 * BALANCE);
}

#[test]
fn the_exit_of_a_splice_works_and_the_splice_leaves_no_bell_behind() {
    let mut world = world(1);
    let first = world.wallet(0).channel().unwrap().terms().bell().unwrap();
    world.deposit(0, 50_000).unwrap();
    world.wake(0);
    assert!(world.run_until(60_000, |world| shown!(world, 0, Spliced) == 1));
    assert!(matches!(world.ledger().output(first), OutputStatus::Spent(_)));
    assert_eq!(closers(&world), [], "a splice's spend of the bell is no summons");
    world.sleep(0);
    world.kill_relay(0);
    let exit = summon(&mut world);
    world.run_to_height(exit);
    world.wake(0);
    assert!(world.run_until(60_000, |world| world.wallet(0).balance().spendable > 2 * BALANCE));
}

#[test]
fn the_words_alone_get_the_balance_back_from_a_relay_that_is_gone() {
    let mut world = world(1);
    hold(&mut world, 1, 0, LONG);
    visit(&mut world, 0);
    hold(&mut world, 0, 1, LONG);
    let capacity = world.wallet(0).channel().unwrap().terms().capacity;
    world.kill_relay(0);
    world.restore_from_seed(0);
    let exit = ring(&mut world);
    assert_eq!(world.wallet(0).balance().stuck, BALANCE - FEE);
    world.run_to_height(exit);
    world.wake(0);
    assert!(world.run_until(60_000, |world| world.wallet(0).balance().spendable > capacity - 2000));
    assert_eq!((exits(&world), world.env.phone_stores[0].payments.len()), (1, 2));
    world.run_for(30_000);
    assert_eq!(left_elsewhere(&world, 0), 1, "only its relay knew how the held payment ended");
    assert!(world.env.phone_stores[0].payments.values().all(|it| !it.is_open()));
}

/// However far the splice has come, some exit in the diary is for the funding that the chain has.
#[test]
fn the_words_get_the_money_of_a_phone_and_a_relay_that_are_lost_at_any_frame_of_a_splice() {
    let mut spliced = 0;
    for frames in 1..=12 {
        let mut world = world(1);
        let first = world.wallet(0).channel().unwrap().terms().bell().unwrap();
        world.withdraw(0, 1000).unwrap();
        world.cut_after(0, frames);
        world.wake(0);
        world.run_for(1500);
        world.kill_relay(0);
        world.restore_from_seed(0);
        world.run_to_height(world.height() + 2);
        spliced += usize::from(matches!(world.ledger().output(first), OutputStatus::Spent(_)));
        let exit = ring(&mut world);
        world.mine(exit - world.height());
        world.wake(0);
        let is_paid = |world: &World| world.wallet(0).balance().spendable > 2 * BALANCE;
        assert!(world.run_until(60_000, is_paid), "cut after {frames}");
    }
    assert!((1..12).contains(&spliced), "{spliced} were spliced");
}

/// The lost phone turns up in mid-summons, closes with a hold, and is put away for good.
fn lost_phone_closes(stays_for_its_split: bool, towers_down: Range<u16>) -> World {
    let mut world = world(1);
    let expiry = hold(&mut world, 0, 1, LONG);
    let lost = world.image(0);
    world.kill_relay(0);
    world.restore_from_seed(0);
    ring(&mut world);
    let restored = world.image(0);

    towers_down.clone().for_each(|tower| world.kill(Party::Tower(tower), Death::Crash));
    world.run_image(0, lost);
    world.close(0).unwrap();
    if !towers_down.is_empty() {
        world.with_wallet(0, |wallet| wallet.close_unchecked()).unwrap();
    }
    world.wake(0);
    assert!(world.run_until(60_000, |world| !closers(world).is_empty()));
    let window = Height::from(world.env.shape.penalty_window);
    world.run_to_height(world.height() + if stays_for_its_split { window + 10 } else { 3 });

    world.run_image(0, restored);
    towers_down.for_each(|tower| world.start(Party::Tower(tower), Disk::Kept));
    world.wake(0);
    world.run_to_height(expiry.max(world.height()) + 2 * window + 20);
    world
}

fn has_all_back(world: &World) -> bool {
    let balance = world.wallet(0).balance();
    balance.spendable + balance.on_chain > BALANCE - AMOUNT / 2
}

#[test]
fn a_lost_phone_that_closes_after_the_restore_strands_no_balance() {
    assert!(has_all_back(&lost_phone_closes(false, 0..0)), "the vault is stranded");
}

#[test]
fn a_lost_phone_that_closes_after_the_restore_strands_no_hold() {
    assert!(has_all_back(&lost_phone_closes(true, 0..0)), "the hold is stranded");
}

#[test]
fn a_lost_phone_that_closes_while_its_towers_are_down_strands_no_balance() {
    assert!(has_all_back(&lost_phone_closes(false, 0..3)), "the vault is stranded");
}
