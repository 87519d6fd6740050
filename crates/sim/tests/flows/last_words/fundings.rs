//! What goes on chain waits for the pages that a restore needs to follow it.

use tallyfern_sim::World;
use tallyfern_wallet::phone::TransferStatus;

use super::{DAY, OTHER, OWNER, pay_batch, refuse_pages, restore, world};
use crate::{AMOUNT, hold, shown};

fn knows_withdrawal(world: &World) -> bool {
    let mut transfers = world.env.phone_stores[OWNER].transfers.values();
    transfers
        .any(|it| it.amount == -AMOUNT.cast_signed() && it.status != TransferStatus::BroughtForward)
}

/// The phone splices on a slow link, far ahead of its diary. It and its relay are then lost.
fn lost_after_splice(order: impl FnOnce(&mut World)) -> World {
    let mut world = world();
    refuse_pages(&mut world);
    (0..6).for_each(|_| _ = hold(&mut world, OWNER, OTHER, DAY));
    pay_batch(&mut world, (OWNER, OTHER), 0..200);
    world.sleep(OWNER);
    world.remove_taps();
    order(&mut world);
    world.env.shape.phone_rtt_ms = 2000;
    world.wake(OWNER);
    assert!(world.run_until(120_000, |it| it.wallet(OWNER).next_channel().is_some()));
    refuse_pages(&mut world);
    world.run_for(8000);
    world.vanish(OWNER);
    world.remove_taps();
    world.kill_relay(0);
    world.env.shape.phone_rtt_ms = 100;
    world
}

fn restored_after_splice(order: impl FnOnce(&mut World)) -> World {
    let mut world = lost_after_splice(order);
    restore(&mut world);
    world
}

/// 0.7.0 signed once towers had the channel's terms, and its state could be on a later page.
#[test]
fn a_restore_takes_the_exit_of_a_channel_whose_state_no_page_has() {
    let mut world = lost_after_splice(|it| it.deposit(OWNER, 500_000).unwrap());
    world.erase_last_page(OWNER);
    restore(&mut world);
    let is_summoned = world.run_until(120_000, |it| it.wallet(OWNER).exit_height().is_some());
    assert!(is_summoned, "the channel is not found");
    world.sleep(OWNER);
    world.mine(world.wallet(OWNER).exit_height().unwrap() - world.height());
    world.wake(OWNER);
    let had = world.env.shape.phone_balance;
    assert!(world.run_until(120_000, |it| it.wallet(OWNER).balance().spendable > had));
}

#[test]
fn a_splice_is_signed_only_once_towers_have_its_state() {
    let world = restored_after_splice(|it| it.deposit(OWNER, 500_000).unwrap());
    let stuck = world.wallet(OWNER).balance().stuck;
    assert!(stuck > world.env.shape.phone_balance, "the balance is lost: {stuck}");
}

#[test]
fn a_withdrawals_splice_is_signed_only_once_towers_have_its_id() {
    let world = restored_after_splice(|it| it.withdraw(OWNER, AMOUNT).unwrap());
    assert!(knows_withdrawal(&world), "its repeat would be paid");
}

fn with_a_withdrawal_from_plain_coins_whose_page_is_refused() -> tallyfern_sim::World {
    let mut world = world();
    (0..2).for_each(|relay| world.kill_relay(relay));
    world.close(OWNER).unwrap();
    world.wake(OWNER);
    assert!(world.run_until(300_000, |it| it.wallet(OWNER).is_closed()));
    world.run_to_height(world.height() + 110);
    refuse_pages(&mut world);
    world.withdraw(OWNER, AMOUNT).unwrap();
    world.run_for(60_000);
    world
}

#[test]
fn a_withdrawal_from_plain_coins_is_broadcast_only_once_towers_have_its_id() {
    let mut world = with_a_withdrawal_from_plain_coins_whose_page_is_refused();
    assert_eq!(world.ledger().coins(&world.bank_key(OWNER)), []);
    world.remove_taps();
    assert!(world.run_until(60_000, |it| shown!(it, OWNER, Spliced) == 1));
}

#[test]
fn a_sync_ends_while_a_withdrawal_from_plain_coins_waits_for_towers() {
    let mut world = with_a_withdrawal_from_plain_coins_whose_page_is_refused();
    (0..2).for_each(|relay| world.start_relay(relay));
    assert!(world.run_until(60_000, |it| it.wallet(OWNER).is_synced()), "the sync never ends");
    assert!(world.wallet(OWNER).lasting_obstacle().is_some(), "it names no cause");
}

#[test]
fn a_leave_takes_the_place_of_a_withdrawal_that_waits_for_towers() {
    let mut world = with_a_withdrawal_from_plain_coins_whose_page_is_refused();
    world.leave(OWNER).unwrap();
    assert!(world.run_until(60_000, |it| it.wallet(OWNER).holdings().total() == 0));
    world.remove_taps();
    world.run_for(60_000);
    assert_eq!(world.ledger().coins(&world.bank_key(OWNER)).len(), 1);
}
