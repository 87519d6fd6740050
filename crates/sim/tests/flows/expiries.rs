//! What the passing of time may decide of a payment, and what it may not.

mod debts;

use tallyfern_sim::cheats::Job;
use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::{Direction, Expiry, IncomingStage};
use tallyfern_wire::Height;
use tallyfern_wire::deadlines::MAX_EXPIRY_BLOCKS;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::ToPhone;

use crate::common::last_expiry;
use crate::{AMOUNT, BALANCE, FEE, hold, run_until_dropped, shown, visit};

const PAYER: usize = 0;
const PAYEE: usize = 1;
const PAYERS: Party = Party::Replica(0, 0);
const PAYEES: Party = Party::Replica(1, 0);

fn world() -> World {
    World::new(Shape { phones: 2, ..Shape::default() })
}

/// The payee's relay has paid, and dies before the payer's has heard. Gives the expiry.
fn paid_unheard() -> (World, Height) {
    let mut world = world();
    let expiry = hold(&mut world, PAYER, PAYEE, Expiry::After(40));
    world.wake(PAYEE);
    run_until_dropped(&mut world, |frame| {
        (frame.from, frame.to) == (PAYEES, PAYERS)
            && frame.messages().iter().any(|it| matches!(it, ToPeer::Claimed(_)))
    });
    world.partition(&[&[PAYERS], &[PAYEES]]);
    visit(&mut world, PAYEE);
    world.kill_relay(1);
    (world, expiry)
}

#[test]
fn a_payee_that_closes_on_its_dead_relay_does_not_keep_a_refunded_payment() {
    let (mut world, expiry) = paid_unheard();
    world.close(PAYEE).unwrap();
    world.wake(PAYEE);
    world.run_to_height(expiry + 1);
    visit(&mut world, PAYER);
    world.drain();
    assert_eq!((shown!(world, PAYER, Refunded), shown!(world, PAYEE, Lapsed)), (1, 1));
    assert!(world.wallet(PAYEE).balance().spendable <= BALANCE, "it is both refunded and kept");
}

/// The payee's relay is out until the payer's has refunded. The payer sleeps on.
#[test]
fn a_payment_whose_token_never_comes_is_kept_and_not_shown_as_received() {
    let (mut world, expiry) = paid_unheard();
    world.run_to_height(expiry + 1);
    world.heal();
    world.start_relay(1);
    world.run_for(20_000);
    for _ in 0..=MAX_EXPIRY_BLOCKS / 8000 {
        world.mine(8000);
        world.run_for(5000);
    }
    world.run_for(60_000);
    for phone in [PAYEE, PAYER] {
        world.wake(phone);
        world.run_for(30_000);
    }
    assert_eq!((shown!(world, PAYER, Refunded), shown!(world, PAYEE, Received)), (1, 0));
    let kept = &world.env.phone_stores[PAYEE].payments.values().next().unwrap().direction;
    assert!(matches!(kept, Direction::Incoming(got) if got.stage == IncomingStage::Elsewhere));
    assert_eq!(world.wallet(PAYEE).balance().spendable, BALANCE + AMOUNT);
}

/// The payer closes on a state with the hold, before its relay has heard that it has signed.
fn close_on_an_unsaved_hold(world: &mut World, is_cancelled: bool) {
    visit(world, PAYER);
    let id = world.pay(PAYER, PAYEE, AMOUNT, Expiry::After(300)).unwrap();
    world.wake(PAYER);
    world.cut_after(PAYER, 1);
    world.run_for(3000);
    world.sleep(PAYER);
    world.kill_relay(0);
    if is_cancelled {
        world.cancel(PAYER, id);
    }
    world.close(PAYER).unwrap();
    world.wake(PAYER);
    world.run_for(12_000);
    let sending = world.wallet(PAYER).balance().sending;
    assert_eq!((shown!(world, PAYER, Saved), sending), (0, AMOUNT + FEE));

    world.start_relay(0);
    world.wake(PAYEE);
    world.run_for(30_000);
    assert_eq!(shown!(world, PAYEE, Received), 0, "the close has started a payment");
    let sending = world.wallet(PAYER).balance().sending;
    assert_eq!((shown!(world, PAYER, Rejected), sending), (1, 0), "its money is locked");
}

#[test]
fn a_close_starts_no_payment_and_its_hold_comes_back_at_once() {
    for is_cancelled in [true, false] {
        let mut world = world();
        close_on_an_unsaved_hold(&mut world, is_cancelled);
        world.finish();
    }
}

#[test]
fn a_stalled_chain_stretches_no_expiry() {
    for (stall_ms, is_resumed) in [(3000, false), (20_000, false), (55_000, true), (110_000, false)]
    {
        let mut world = world();
        world.wake(PAYER);
        world.run_until_quiet();
        world.env.chain.is_mining = false;
        world.run_for(stall_ms);
        world.env.chain.is_mining = is_resumed;
        world.run_for(2000);
        let height = world.height();
        world.pay(PAYER, PAYEE, AMOUNT, Expiry::After(40)).unwrap();
        assert!(world.run_until(3000, |world| shown!(world, PAYER, Saved) == 1));
        let expiry = last_expiry(&world, PAYER);
        let is_exact = (height + 39..=world.height() + 40).contains(&expiry);
        assert!(is_exact, "{} blocks for 40, after a stall of {stall_ms} ms", expiry - height);
    }
}

/// The payer stays awake through `mishap`, and its payee never wakes.
fn assert_refunded_by_the_expiry(mishap: fn(&mut World)) {
    let mut world = world();
    let expiry = hold(&mut world, PAYER, PAYEE, Expiry::After(80));
    world.wake(PAYER);
    mishap(&mut world);
    world.run_to_height(expiry + 1);
    assert!(world.wallet(PAYER).balance().sending == 0, "its money is held past the expiry");
}

#[test]
fn control_a_refund_comes_by_its_expiry() {
    assert_refunded_by_the_expiry(|_| ());
}

#[test]
fn a_refund_in_a_closed_channel_comes_by_its_expiry() {
    assert_refunded_by_the_expiry(|world| world.close(PAYER).unwrap());
}

#[test]
#[should_panic(expected = "held past the expiry")]
fn a_refund_comes_by_its_expiry_though_the_payers_relay_is_down() {
    assert_refunded_by_the_expiry(|world| world.kill_relay(0));
}

#[test]
fn a_hold_that_has_come_back_on_chain_is_not_also_sending() {
    let mut world = world();
    let expiry = hold(&mut world, PAYER, PAYEE, Expiry::After(80));
    world.kill_relay(0);
    world.wake(PAYER);
    world.close(PAYER).unwrap();
    let window = world.wallet(PAYER).directory().penalty_window;
    world.run_to_height(expiry + 3 * Height::from(window));
    assert!(world.wallet(PAYER).is_closed());
    let (has, fees) = (world.wallet(PAYER).holdings(), world.wallet(PAYER).chain_fees());
    assert_eq!(has.total() + fees, BALANCE);
    assert!(has.sending == 0, "it is shown twice: {has:?}");
}

#[test]
fn a_height_that_is_held_up_shortens_no_expiry() {
    let mut world = world();
    world.tap(|frame, _| match frame.from {
        Party::Tower(_) => Action::Delay(10_000),
        _ => Action::Pass,
    });
    world.mine(20);
    world.run_for(130_000);
    world.pay(PAYER, PAYEE, AMOUNT, Expiry::After(40)).unwrap();
    world.wake(PAYER);
    assert!(world.run_until(60_000, |world| shown!(world, PAYER, Saved) == 1));
    let life = last_expiry(&world, PAYER) - world.height();
    assert!(life >= 39, "{life} blocks for 40");
}

/// The payer never hears `Saved`, and it publishes the state with the hold.
#[test]
fn a_payment_that_was_saved_unheard_before_a_close_is_not_queued_past_its_expiry() {
    let mut world = world();
    world.pay(PAYER, PAYEE, AMOUNT, Expiry::After(45)).unwrap();
    world.wake(PAYER);
    run_until_dropped(&mut world, |frame| {
        let is_saved = |it: &ToPhone| matches!(it, ToPhone::Saved(1));
        frame.to == Party::Phone(PAYER) && frame.messages().iter().any(is_saved)
    });
    world.vanish(PAYER);
    let expiry = world.height() + 45;
    let commitment = Job::new(world.wallet(PAYER).channel().unwrap()).commitment(world.ledger());
    world.close(PAYER).unwrap();
    assert!(world.confirm_instead(commitment));
    world.run_to_height(expiry);
    visit(&mut world, PAYER);
    assert_eq!(world.wallet(PAYER).balance().sending, AMOUNT + FEE, "the hold is still on chain");
    assert_eq!(shown!(world, PAYER, Saved), 1, "it is shown as queued");
    let holdings = world.wallet(PAYER).holdings();
    assert!(holdings.total() + holdings.sending <= BALANCE, "it is closing too: {holdings:?}");
    world.finish();
    assert_eq!(shown!(world, PAYER, Refunded), 1);
}

/// A tower counts as fresh for 3 s, and a life counts from the quorum's lowest height.
#[test]
fn a_short_life_is_whole_though_one_tower_has_just_lost_the_chain() {
    const LIFE: Height = 45;
    let mut world = world();
    world.run_to_height(world.height() + 1);
    world.run_for(1500);
    world.delay(Party::Chain, Party::Tower(0), 10_000);
    world.run_to_height(world.height() + 1);
    world.run_for(100);
    world.wake(PAYER);
    world.run_for(400);
    let asked = world.height() + LIFE;
    world.pay(PAYER, PAYEE, AMOUNT, Expiry::After(LIFE)).unwrap();
    assert!(world.run_until(1500, |world| shown!(world, PAYER, Saved) == 1));
    assert_eq!(last_expiry(&world, PAYER), asked, "it expires early");
}

/// The payer closes while its relay is down, and moves. Gives the payment's expiry.
fn move_with_a_held_payment(world: &mut World, life: Height) -> Height {
    let expiry = hold(world, PAYER, PAYEE, Expiry::After(life));
    world.kill_relay(0);
    world.wake(PAYER);
    world.close(PAYER).unwrap();
    world.run_for(120_000);
    expiry
}

#[test]
fn a_payment_is_not_saved_for_ever_at_a_dead_relay() {
    let mut world = world();
    let expiry = move_with_a_held_payment(&mut world, 80);
    world.run_to_height(expiry + 80);
    sleep_for_over_60_days(&mut world);
    assert_eq!(crate::left_elsewhere(&world, PAYER), 1);
}

fn sleep_for_over_60_days(world: &mut World) {
    world.sleep(PAYER);
    for _ in 0..=2 * MAX_EXPIRY_BLOCKS / 8000 {
        world.mine(8000);
        world.run_for(1000);
    }
    world.run_for(60_000);
    world.wake(PAYER);
    world.run_for(30_000);
}

#[test]
fn a_payer_that_sleeps_for_months_after_its_close_hears_of_its_refund() {
    let mut world = world();
    let expiry = hold(&mut world, PAYER, PAYEE, Expiry::After(80));
    world.close(PAYER).unwrap();
    world.wake(PAYER);
    world.run_for(10_000);
    world.sleep(PAYER);
    world.run_to_height(expiry + 80);
    sleep_for_over_60_days(&mut world);
    world.run_for(120_000);
    assert_eq!(shown!(world, PAYER, Refunded), 1);
}

#[test]
fn an_awake_payer_that_has_moved_hears_of_a_delivery_in_time() {
    for pause_ms in [200_000, 220_000, 240_000] {
        let mut world = World::new(Shape { phones: 2, penalty_window: 1800, ..Shape::default() });
        move_with_a_held_payment(&mut world, 400);
        world.start_relay(0);
        world.run_for(pause_ms);
        world.wake(PAYEE);
        assert!(world.run_until(30_000, |world| shown!(world, PAYER, Delivered) == 1));
    }
}

#[test]
fn a_payment_is_not_shown_as_saved_past_its_expiry_while_its_relay_is_down() {
    let mut world = world();
    let expiry = hold(&mut world, PAYER, PAYEE, Expiry::After(80));
    world.kill_relay(0);
    world.run_to_height(expiry + 1);
    world.wake(PAYER);
    world.run_for(20_000);
    let mut payments = world.env.phone_stores[PAYER].payments.values();
    let status = payments.find_map(|it| Some(it.outgoing()?.status()));
    assert_eq!(status, Some(tallyfern_wallet::phone::PaymentStatus::Overdue));
    world.start_relay(0);
    assert!(world.run_until(60_000, |it| shown!(it, PAYER, Refunded) == 1));
}
