//! A channel closes in mid-claim. Each payment that has time left is paid all the same.

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_sim::{Action, Party, PhoneStore, Shape, World};
use tallyfern_wallet::{Direction, Expiry, IncomingStage};
use tallyfern_wire::Height;
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::limits::MAX_CLAIM_HASHES;

use crate::{LONG, closers, hold, shown, visit};

const PAYEE: usize = 1;
const NEAR: Expiry = Expiry::After(36);
const PROMISED_MS: u64 = 30_000;

/// Ends the payee's wake at this step of it. Tells whether there was such a step.
type Upset = fn(&mut World, u32) -> bool;

fn cut(world: &mut World, frames: u32) -> bool {
    world.cut_after(PAYEE, frames);
    world.wake(PAYEE);
    world.run_until(900, |world| !world.phone(PAYEE).is_online())
}

fn kill(world: &mut World, edge: u32) -> bool {
    world.crash_at_write(Party::Phone(PAYEE), edge);
    world.wake(PAYEE);
    let has_died = world.run_until(900, |world| !world.is_fused(Party::Phone(PAYEE)));
    world.sleep(PAYEE);
    has_died
}

/// Payments with these expiries are held, and the payee's claim is cut short at each step in turn.
/// `then` gets the first one's expiry. Gives how many of those worlds had a close.
fn at_every_step(relays: u16, expiries: &[Expiry], then: impl Fn(&mut World, Height)) -> usize {
    let mut closes = 0;
    for (name, upset) in [("cut", cut as Upset), ("kill", kill)] {
        for step in 1.. {
            let shape = Shape { seed: step.into(), phones: 2, relays, ..Shape::default() };
            let mut world = World::new(shape);
            let held: Vec<_> = expiries.iter().map(|&it| hold(&mut world, 0, PAYEE, it)).collect();
            if !upset(&mut world, step) {
                assert!(step > 6, "only {step} steps");
                break;
            }
            then(&mut world, held[0]);
            let last = (held.len() - 1).to_string();
            world.wake(PAYEE);
            let is_paid = world.run_until(PROMISED_MS, |world| is_received(world, &last));
            assert!(is_paid, "{name} at step {step}, with {relays} relays");
            visit(&mut world, 0);
            closes += usize::from(!closers(&world).is_empty());
            world.finish();
        }
    }
    closes
}

/// By the stores, lost ones too, as a kill can come between storing a payment and showing it.
fn is_received(world: &World, id: &str) -> bool {
    let lost = world.env.history.lost_payments.get(&PAYEE).into_iter().flatten();
    lost.chain(world.env.phone_stores[PAYEE].payments.values()).any(|payment| {
        matches!(&payment.direction, Direction::Incoming(got)
            if got.memo == id && got.stage == IncomingStage::Received)
    })
}

#[test]
fn a_close_over_a_payment_that_expires_does_not_strand_the_others() {
    // Just before the relay closes, as it does, once that is final, and past the expiry.
    for (relays, blocks_left) in [(1, 23), (2, 22), (1, 19), (2, 16), (2, 0)] {
        let away = |world: &mut World, expiry| world.run_to_height(expiry - blocks_left);
        let closes = at_every_step(relays, &[NEAR, LONG], away);
        assert!(closes > 0 || blocks_left > 22);
    }
}

#[test]
fn a_payee_that_closes_in_mid_claim_is_paid() {
    for relays in [1, 2] {
        at_every_step(relays, &[LONG], |world, _| world.close(PAYEE).unwrap());
    }
}

#[test]
fn a_payee_that_moves_after_a_close_in_mid_claim_is_paid() {
    let closes = at_every_step(2, &[NEAR, LONG], |world, expiry| {
        world.run_to_height(expiry - 15);
        if !closers(world).is_empty() {
            world.set_status(1, RelayStatus::Draining);
        }
    });
    assert!(closes > 0);
}

#[test]
fn a_payee_that_is_lost_in_mid_claim_is_paid() {
    for relays in [1, 2] {
        at_every_step(relays, &[NEAR, LONG], |world, _| world.restore_from_seed(PAYEE));
    }
}

#[test]
fn a_restored_payee_shows_nothing_pending_for_a_lock_that_was_only_proposed() {
    let is_drafted: fn(&World) -> bool = |it| it.hosted_channel(PAYEE).drafted_state().is_some();
    let is_signed: fn(&World) -> bool = |it| it.hosted_channel(PAYEE).pending_changes().is_some();
    for is_proposed in [is_drafted, is_signed] {
        let mut world = World::new(Shape { phones: 2, ..Shape::default() });
        hold(&mut world, 0, PAYEE, LONG);
        world.wake(PAYEE);
        assert!(world.run_until(5000, is_proposed));
        world.restore_from_seed(PAYEE);
        assert!(world.run_until(PROMISED_MS, |world| is_received(world, "0")));
        assert_eq!(shown!(world, PAYEE, Pending), 1);
        world.finish();
    }
}

/// Its relay may never have heard it sign the state that it publishes.
#[test]
fn a_payee_that_closes_in_mid_claim_and_is_then_lost_is_paid() {
    at_every_step(2, &[LONG], |world, _| {
        world.close(PAYEE).unwrap();
        world.env.chain.is_mining = false;
        world.wake(PAYEE);
        assert!(world.run_until(5000, |world| !closers(world).is_empty()));
        world.restore_from_seed(PAYEE);
        world.wake(PAYEE);
        world.run_for(1000);
        // The backup is made, and the relay's own commitment loses.
        let own = world.env.history.commitments[0].what.clone();
        world.env.chain.ledger.force(own).unwrap();
        world.env.chain.is_mining = true;
    });
    for blocks in [1, 3] {
        at_every_step(2, &[LONG], |world, _| {
            world.close(PAYEE).unwrap();
            world.wake(PAYEE);
            world.run_to_height(world.height() + blocks);
            world.sleep(PAYEE);
            world.run_to_height(world.height() + 3);
            world.restore_from_seed(PAYEE);
        });
    }
}

/// The other phone may have claimed on chain, and the file has followed that close to its end.
#[test]
fn a_payee_that_is_superseded_in_mid_claim_and_restores_its_file_is_paid() {
    for blocks in [1, 5] {
        at_every_step(2, &[LONG], |world, _| {
            let twin = world.start_twin(PAYEE, PhoneStore::new(world.env.directory.clone()));
            world.wake(twin);
            world.run_to_height(world.height() + blocks);
            world.end_twin(PAYEE);
            world.wake(PAYEE);
            world.run_to_height(world.height() + 12);
            world.take_over(PAYEE);
        });
    }
}

#[test]
fn several_unopened_locks_are_paid_within_30_seconds_at_a_round_trip_of_two() {
    const PAYMENTS: usize = 600;
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    // Only a phone that has just claimed many is shown them all at once.
    (0..PAYMENTS).for_each(|_| _ = world.pay(0, PAYEE, 100, LONG).unwrap());
    [0, PAYEE, 0].into_iter().for_each(|phone| crate::visit(&mut world, phone));
    assert_eq!(shown!(world, PAYEE, Received), PAYMENTS);
    (0..PAYMENTS).for_each(|_| _ = world.pay(0, PAYEE, 100, LONG).unwrap());
    crate::visit(&mut world, 0);
    world.wake(PAYEE);
    let is_signed = |it: &World| it.hosted_channel(PAYEE).publishable().state.claims.len() > 1;
    assert!(world.run_until(5000, is_signed));
    world.vanish(PAYEE);
    crate::common::publish_hosted(&mut world, PAYEE);
    world.run_to_height(world.height() + 3);
    assert_eq!(shown!(world, PAYEE, Pending), PAYMENTS);
    world.env.shape.phone_rtt_ms = 2000;
    world.wake(PAYEE);
    world.run_for(PROMISED_MS);
    assert!(shown!(world, PAYEE, Received) > PAYMENTS + MAX_CLAIM_HASHES, "those on chain");
    world.run_for(10_000);
    assert_eq!(shown!(world, PAYEE, Received), 2 * PAYMENTS);
    world.env.shape.phone_rtt_ms = 100;
    world.finish();
}

/// The two share a lock, which times out with the first. The second's cutoff is some 40 blocks later.
#[test]
fn a_payment_whose_lock_times_out_on_chain_is_paid_in_the_next_channel() {
    for blocks_left in [18, 17, 14] {
        let away = |world: &mut World, expiry| world.run_to_height(expiry - blocks_left);
        assert!(at_every_step(2, &[Expiry::After(135), Expiry::After(190)], away) > 0);
    }
}

/// The payee signs for one lock of payments with these lives, and is away until a minute before the
/// first cutoff. Its channel has closed by then.
fn assert_paid_from_one_lock(lives: &[Height]) {
    let mut world = World::new(Shape { phones: 2, margins: Margins::LONG, ..Shape::default() });
    // Only a phone that has just claimed many is shown them all at once.
    lives.iter().for_each(|_| _ = world.pay(0, PAYEE, 100, Expiry::After(43_200)).unwrap());
    [0, PAYEE, 0].into_iter().for_each(|phone| visit(&mut world, phone));
    let start = world.height() + world.margins().cutoff_blocks();
    lives.iter().for_each(|life| _ = world.pay(0, PAYEE, 100, Expiry::At(start + life)).unwrap());
    visit(&mut world, 0);
    world.wake(PAYEE);
    let is_signed = |world: &World| {
        let claims = world.hosted_channel(PAYEE).publishable().state.claims.clone();
        claims.first().is_some_and(|it| it.hashes.len() == lives.len())
    };
    assert!(world.run_until(5000, is_signed));
    world.vanish(PAYEE);
    world.set_status(1, RelayStatus::Retired);
    world.run_to_height(world.cutoff(start + lives[0]) - 30);
    assert_eq!((closers(&world).len(), shown!(world, PAYEE, Pending)), (1, lives.len()));
    world.wake(PAYEE);
    world.run_to_height(world.cutoff(start + lives[0]) + 10);
    assert_eq!(shown!(world, PAYEE, Received), 2 * lives.len(), "it woke in time for all");
}

#[test]
fn an_unopened_lock_of_150_is_paid_a_minute_before_its_cutoff() {
    assert_paid_from_one_lock(&[600; 150]);
}

#[test]
fn an_unopened_lock_of_200_is_paid_a_minute_before_its_cutoff() {
    assert_paid_from_one_lock(&[600; 200]);
}

#[test]
fn an_unopened_lock_with_a_later_payment_is_paid_a_minute_before_its_cutoff() {
    assert_paid_from_one_lock(&[600, 5000]);
}

/// Gives how many of `payments` with one cutoff reach a payee that wakes 30 s before it.
fn paid_near_the_cutoff(payments: usize, round_trip_ms: u64) -> usize {
    let mut world = World::new(Shape { phones: 6, penalty_window: 1800, ..Shape::default() });
    let expiry = world.height() + 100;
    for payer in [0, 2, 3, 4, 5] {
        (0..payments / 5)
            .for_each(|_| _ = world.pay(payer, PAYEE, 100, Expiry::At(expiry)).unwrap());
        visit(&mut world, payer);
    }
    world.run_to_height(world.cutoff(expiry) - 15);
    world.env.shape.phone_rtt_ms = round_trip_ms;
    world.wake(PAYEE);
    world.run_to_height(expiry);
    assert_eq!(closers(&world), []);
    shown!(world, PAYEE, Received)
}

#[test]
fn a_backlog_of_2000_near_its_cutoff_is_paid_at_a_round_trip_of_one() {
    assert_eq!(paid_near_the_cutoff(2000, 1000), 2000);
}

#[test]
fn a_backlog_near_its_cutoff_is_paid_on_a_slow_link() {
    assert_eq!(paid_near_the_cutoff(1000, 2000), 1000);
    assert_eq!(paid_near_the_cutoff(300, 3000), 300);
}

#[test]
fn a_backlog_of_1000_near_its_cutoff_is_paid_at_a_round_trip_of_three() {
    assert_eq!(paid_near_the_cutoff(1000, 3000), 1000, "the rest are refunded");
}

/// The simulator has no packets, so this counts the calls. At 8 kbit/s one of them costs the channel.
fn assert_slow_dial_goes_alone(is_in_mid_claim: bool, follows_silent_wake: bool) {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    let expiry = hold(&mut world, 0, PAYEE, NEAR);
    if is_in_mid_claim {
        world.wake(PAYEE);
        assert!(world.run_until(3000, |it| it.hosted_channel(PAYEE).pending_changes().is_some()));
        world.vanish(PAYEE);
    }
    let fast_ms = std::mem::replace(&mut world.env.shape.phone_rtt_ms, 1700);
    if follows_silent_wake {
        world.wake(PAYEE);
        world.run_for(1000);
        world.vanish(PAYEE);
    }
    world.run_to_height(world.cutoff(expiry) - 1);
    let calls = Rc::new(Cell::new(0));
    let count = calls.clone();
    world.tap(move |frame, _| {
        let is_call = frame.is_hello && !matches!(frame.to, Party::Replica(1, _));
        count.set(count.get() + usize::from(is_call && frame.from == Party::Phone(PAYEE)));
        Action::Pass
    });
    world.wake(PAYEE);
    world.run_for(3900);
    assert_eq!(calls.get(), 0, "it calls others beside its relay");
    world.run_to_height(expiry);
    assert_eq!(closers(&world), []);
    world.env.shape.phone_rtt_ms = fast_ms;
    world.finish();
}

#[test]
fn a_slow_dial_in_mid_claim_is_not_taken_for_silence() {
    assert_slow_dial_goes_alone(true, false);
}

#[test]
fn a_slow_dial_in_mid_claim_is_not_taken_for_silence_after_a_wake_in_vain() {
    assert_slow_dial_goes_alone(true, true);
}

#[test]
fn a_slow_dial_for_a_payment_near_its_cutoff_goes_alone() {
    assert_slow_dial_goes_alone(false, false);
}

#[test]
#[should_panic(expected = "it calls others beside its relay")]
fn a_slow_dial_for_a_payment_near_its_cutoff_goes_alone_after_a_wake_in_vain() {
    assert_slow_dial_goes_alone(false, true);
}

/// Its own payment's hold keeps the close from ending.
#[test]
fn a_file_that_is_restored_after_it_signed_a_blank_draft_claims_the_lock_at_once() {
    for frames in 1..8 {
        let mut world = World::new(Shape { phones: 2, ..Shape::default() });
        visit(&mut world, PAYEE);
        hold(&mut world, 0, PAYEE, Expiry::After(43_200));
        world.pay(PAYEE, 0, 700, LONG).unwrap();
        _ = cut(&mut world, frames);
        world.vanish(PAYEE);
        world.run_for(1000);
        world.take_over(PAYEE);
        world.wake(PAYEE);
        let is_paid = world.run_until(PROMISED_MS, |it| shown!(it, PAYEE, Received) == 1);
        assert!(is_paid && shown!(world, PAYEE, Interrupted) == 0, "after {frames} frames");
        world.finish();
    }
}
