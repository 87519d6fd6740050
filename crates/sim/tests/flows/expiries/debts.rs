//! A payee hands a refunded payment back once, though the channel that paid it has closed (R5).

mod last_states;
mod late_claims;
mod other_phones;
mod unread;

use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::{Direction, Expiry, IncomingStage};
use tallyfern_wire::Amount;
use tallyfern_wire::channel::SPLICE_FEE;
use tallyfern_wire::phone::{ToPhone, ToRelay};

use super::{PAYEE, PAYER, paid_unheard};
use crate::{AMOUNT, BALANCE, hold, run_until_dropped, shown, visit};

/// What the payee would have, had no close cost it anything.
fn worth(world: &World) -> Amount {
    world.wallet(PAYEE).holdings().total() + world.wallet(PAYEE).chain_fees()
}

fn stage(world: &World) -> Option<IncomingStage> {
    world.env.phone_stores[PAYEE].payments.values().find_map(|it| match &it.direction {
        Direction::Incoming(got) => Some(got.stage),
        Direction::Outgoing(_) => None,
    })
}

/// Ends every fault, and lets both phones sync for long.
fn mend(world: &mut World) {
    world.heal();
    (0..world.env.shape.relays).for_each(|relay| world.start_relay(relay));
    world.wake(PAYER);
    world.wake(PAYEE);
    world.run_for(240_000);
}

fn assert_handed_back(world: &mut World) {
    mend(world);
    let wallet = world.wallet(PAYEE);
    assert_eq!((shown!(world, PAYER, Refunded), stage(world)), (1, Some(IncomingStage::Lapsed)));
    assert_eq!((worth(world), wallet.balance().channel), (BALANCE, wallet.balance().spendable));
}

/// The payee's relay dies as the reveal is on its way, and is back after the expiry.
fn reveal_to_a_dead_relay(mut world: World) -> World {
    let relay = world.env.shape.relays - 1;
    let expiry = hold(&mut world, PAYER, PAYEE, Expiry::After(60));
    world.wake(PAYEE);
    assert!(world.run_until(5000, |world| shown!(world, PAYEE, Pending) == 1));
    world.kill_relay(relay);
    world.run_for(15_000);
    world.sleep(PAYEE);
    world.run_to_height(expiry + 5);
    world.start_relay(relay);
    world.run_for(20_000);
    world
}

#[test]
fn a_relay_that_returns_after_the_expiry_does_not_both_pay_and_refund() {
    for relays in [1, 2] {
        let mut world =
            reveal_to_a_dead_relay(World::new(Shape { phones: 2, relays, ..Shape::default() }));
        assert_handed_back(&mut world);
        world.finish();
    }
}

#[test]
fn a_payee_with_no_other_money_hands_back_what_the_chain_has_left_it() {
    let mut world = super::world();
    world.withdraw(PAYEE, BALANCE - SPLICE_FEE).unwrap();
    mend(&mut world);
    world.sleep(PAYEE);
    let mut world = reveal_to_a_dead_relay(world);
    mend(&mut world);
    let wallet = world.wallet(PAYEE);
    assert_eq!((wallet.balance().channel, wallet.holdings().total()), (0, 0));
    assert!(wallet.is_settled());
}

/// The payee closes on its dead relay and moves, and its payer is refunded.
fn moved_with_pending_money() -> World {
    let (mut world, expiry) = paid_unheard();
    world.close(PAYEE).unwrap();
    world.wake(PAYEE);
    world.run_to_height(expiry + 10);
    visit(&mut world, PAYER);
    assert_eq!(world.wallet(PAYEE).invoice().payee.relay.0, 0);
    world
}

/// A second close leaves its channel short of the debt, and the payee has one more coin.
fn coins_left_beside_a_debt(coin: Amount) -> Amount {
    let mut world = moved_with_pending_money();
    world.withdraw(PAYEE, world.wallet(PAYEE).balance().spendable - SPLICE_FEE).unwrap();
    world.run_for(60_000);
    world.close(PAYEE).unwrap();
    world.run_for(240_000);
    world.deposit(PAYEE, coin).expect_err("it is too small for a deposit");
    world.run_for(10_000);
    let coins =
        world.ledger().coins(&world.env.shape.seed_of(Party::Phone(PAYEE)).coin_key().public());
    world.with_wallet(PAYEE, |it| it.keep_found_coins(coins));
    world.run_for(60_000);
    let balance = world.wallet(PAYEE).balance();
    assert!(
        balance.channel < AMOUNT && balance.on_chain == coin,
        "the case is not reached: {balance:?}"
    );
    mend(&mut world);
    assert!(world.wallet(PAYEE).is_settled());
    world.wallet(PAYEE).balance().on_chain
}

#[test]
fn a_small_coin_goes_towards_a_debt() {
    assert_eq!(coins_left_beside_a_debt(2 * SPLICE_FEE), 0, "it is both refunded and kept");
}

#[test]
#[should_panic(expected = "it is both refunded and kept")]
fn a_coin_that_only_covers_a_deposits_fee_goes_towards_a_debt() {
    assert_eq!(coins_left_beside_a_debt(SPLICE_FEE), 0, "it is both refunded and kept");
}

fn bring_relay_back(world: &mut World) {
    world.heal();
    world.start_relay(1);
    world.run_for(5000);
    world.restart_phone(PAYEE);
    world.wake(PAYEE);
}

#[test]
fn a_payee_that_has_moved_hands_it_back_at_its_new_relay() {
    let mut world = moved_with_pending_money();
    assert_handed_back(&mut world);
    world.finish();
}

#[test]
fn it_is_handed_back_once_wherever_a_second_close_cuts_in() {
    for frames in 1..6 {
        let mut world = moved_with_pending_money();
        world.sleep(PAYEE);
        bring_relay_back(&mut world);
        run_until_dropped(&mut world, |frame| {
            (frame.from, frame.to) == (super::PAYERS, Party::Phone(PAYEE))
                && frame.messages().iter().any(|it| matches!(it, ToPhone::Welcome(_)))
        });
        assert_eq!(shown!(world, PAYEE, Lapsed), 1);
        world.sleep(PAYEE);
        world.wake(PAYEE);
        world.cut_after(PAYEE, frames);
        world.run_for(3000);
        world.sleep(PAYEE);
        world.close(PAYEE).unwrap();
        assert_handed_back(&mut world);
        world.finish();
    }
}

#[test]
fn a_payee_that_is_restored_with_the_money_in_its_channel_hands_it_back() {
    let (mut world, expiry) = paid_unheard();
    world.restore_from_seed(PAYEE);
    world.wake(PAYEE);
    world.run_to_height(expiry + 1);
    assert_handed_back(&mut world);
    world.finish();
}

#[test]
fn a_restored_payee_that_is_shown_the_token_again_does_not_hand_it_back_twice() {
    for has_diary in [true, false] {
        let mut world = moved_with_pending_money();
        world.tap(|frame, _| {
            let tells = frame.from == Party::Phone(PAYEE)
                && frame.messages().iter().any(|it| matches!(it, ToRelay::VerdictStored(_)));
            if tells { Action::Drop } else { Action::Pass }
        });
        bring_relay_back(&mut world);
        world.run_for(90_000);
        let left = world.wallet(PAYEE).balance().channel;
        assert!(left <= BALANCE);
        world.restore_from_seed(PAYEE);
        if !has_diary {
            world.erase_diary(PAYEE);
        }
        world.remove_taps();
        mend(&mut world);
        assert!(worth(&world) > left - AMOUNT, "it has paid twice");
    }
}

#[test]
fn a_payee_that_is_restored_after_its_close_does_not_keep_a_refunded_payment() {
    let mut world = moved_with_pending_money();
    world.restore_from_seed(PAYEE);
    assert_not_kept(world);
}

/// Nothing shows whether the lost phone has handed it back in a later channel.
#[test]
#[should_panic(expected = "it is both refunded and kept")]
fn a_payee_that_is_restored_with_no_diary_does_not_keep_a_refunded_payment() {
    let mut world = moved_with_pending_money();
    world.restore_from_seed(PAYEE);
    world.erase_diary(PAYEE);
    assert_not_kept(world);
}

/// The world's own checks show that it has not been handed back twice.
fn assert_not_kept(mut world: World) {
    mend(&mut world);
    assert!(worth(&world) + banked(&world) <= BALANCE, "it is both refunded and kept");
    assert_eq!(stage(&world), Some(IncomingStage::Lapsed));
    assert!(world.wallet(PAYEE).is_settled());
    world.finish();
}

fn banked(world: &World) -> Amount {
    world.ledger().coins(&world.bank_key(PAYEE)).iter().map(|it| it.amount).sum()
}

#[test]
fn a_restored_payee_cannot_spend_a_pending_payment() {
    let (mut world, expiry) = paid_unheard();
    world.run_to_height(expiry + 10);
    world.start_relay(1);
    world.restore_from_seed(PAYEE);
    world.wake(PAYEE);
    world.run_for(240_000);
    let balance = world.wallet(PAYEE).balance();
    assert_eq!((balance.pending, balance.channel - balance.spendable), (AMOUNT, AMOUNT));
    assert_not_kept(world);
}

#[test]
fn a_payee_that_is_lost_at_any_frame_of_its_repayment_hands_it_back_once() {
    for has_moved in [false, true] {
        for lost_ms in (0..1000).step_by(100) {
            let mut world = if has_moved { moved_with_pending_money() } else { refunded_unheard() };
            world.sleep(PAYEE);
            bring_relay_back(&mut world);
            assert!(world.run_until(60_000, |it| shown!(it, PAYEE, Lapsed) == 1));
            world.run_for(lost_ms);
            world.vanish(PAYEE);
            world.restore_from_seed(PAYEE);
            println!("moved: {has_moved}, lost after {lost_ms} ms");
            assert_not_kept(world);
        }
    }
}

fn refunded_unheard() -> World {
    let (mut world, expiry) = paid_unheard();
    world.run_to_height(expiry + 10);
    visit(&mut world, PAYER);
    world
}

#[test]
fn a_payee_that_has_left_does_not_keep_a_refunded_payment() {
    let mut world = moved_with_pending_money();
    // The first leave ends the channel, and the second sends the coins that it has paid.
    for _ in 0..2 {
        _ = world.leave(PAYEE);
        world.run_for(60_000);
    }
    assert_eq!(banked(&world) + world.wallet(PAYEE).chain_fees(), BALANCE);
    assert!(world.withdraw(PAYEE, 1).is_err(), "it withdraws pending money");
    assert_not_kept(world);
}

#[test]
fn a_payee_that_leaves_before_its_close_has_paid_out_hands_it_back() {
    let (mut world, expiry) = paid_unheard();
    world.run_to_height(expiry + 5);
    visit(&mut world, PAYER);
    world.close(PAYEE).unwrap();
    world.wake(PAYEE);
    world.run_for(8000);
    bring_relay_back(&mut world);
    let is_at_empty_channel = |world: &World| {
        let wallet = world.wallet(PAYEE);
        wallet.channel().is_some_and(|it| it.state().balances.guest == 0)
            && wallet.balance().on_chain == 0
            && stage(world) == Some(IncomingStage::Lapsed)
    };
    assert!(world.run_until(60_000, is_at_empty_channel), "the case is not reached");
    world.leave(PAYEE).unwrap();
    assert_not_kept(world);
}

#[test]
fn a_leave_sends_no_claims_coin_that_a_scan_has_found_before_its_close_is_read() {
    leave_after_a_restore_with_no_towers(reveal_to_a_dead_relay(super::world()));
}

#[test]
fn a_payee_that_is_restored_with_no_towers_as_its_next_channel_opens_hands_it_back() {
    let mut world = reveal_to_a_dead_relay(super::world());
    visit(&mut world, PAYEE);
    leave_after_a_restore_with_no_towers(world);
}

fn leave_after_a_restore_with_no_towers(mut world: World) {
    world.restore_from_seed(PAYEE);
    let towers = Vec::from_iter((0..world.env.shape.towers).map(Party::Tower));
    world.partition(&[&[Party::Phone(PAYEE)], &towers]);
    world.wake(PAYEE);
    // As a phone's unfinished leave does in every turn.
    for _ in 0..1000 {
        world.run_for(20);
        _ = world.leave(PAYEE);
    }
    assert!((1..=BALANCE).contains(&banked(&world)), "it has sent {}", banked(&world));
    // Silent towers are asked again at the next wake.
    world.sleep(PAYEE);
    assert_not_kept(world);
}
