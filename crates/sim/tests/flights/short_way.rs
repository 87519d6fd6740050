//! Which wakes have a blank draft, and what one costs that the relay cannot back (R32).

use tallyfern_sim::{Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::phone::{ToPhone, ToRelay};

use crate::scene::*;

const RTT_MS: u64 = 400;
const HOUR_BLOCKS: u32 = 1800;

fn with_letters(lives: &[Expiry], queued: usize) -> World {
    let mut world = new_world(Shape { phone_rtt_ms: RTT_MS, ..shape() });
    lives.iter().for_each(|&life| _ = hold(&mut world, PAYER, PAYEE, life));
    (0..queued).for_each(|_| _ = world.pay(PAYEE, PAYER, 100, DAY).unwrap());
    world
}

/// Wakes the payee. Gives the round trips from its hello until it has had so many payments in all.
fn round_trips_until(world: &mut World, received: usize) -> u64 {
    let down = Heard::between(world, DOWN);
    world.wake(PAYEE);
    wait(world, |world| shown!(world, PAYEE, Received) >= received);
    (world.now_ms() + RTT_MS / 2 - down.times(is_welcome)[0]) / RTT_MS
}

fn spoil_first_release(world: &mut World) {
    let mut is_first = true;
    world.rewrite(UP, move |all: &mut Vec<ToRelay>| {
        for message in all {
            if let ToRelay::Release(release) = message {
                release.token.0[0] ^= u8::from(std::mem::take(&mut is_first));
            }
        }
    });
}

/// The relay's counts: short, long and missed.
fn ways(world: &mut World) -> [u64; 3] {
    world.run_for(3000);
    let claims = world.leader_status(1).claims;
    [claims.short, claims.long, claims.missed]
}

#[test]
fn a_wake_takes_the_short_way_unless_a_cutoff_is_within_six_hours() {
    let hours = |count| Expiry::After(count * HOUR_BLOCKS);
    let cases = [(&[hours(7)][..], 3), (&[hours(24), hours(700)], 3), (&[hours(24), hours(5)], 4)];
    for (lives, round_trips) in cases {
        let mut world = with_letters(lives, 0);
        assert_eq!(round_trips_until(&mut world, lives.len()), round_trips, "{lives:?}");
        assert_eq!(ways(&mut world), if round_trips == 3 { [1, 0, 0] } else { [0, 1, 0] });
        finish_with_no_close(&mut world);
    }
}

#[test]
fn a_blank_lock_stands_no_longer_than_a_payee_can_ask_for() {
    for (hours, way) in [(7 * 24, [1, 0, 0]), (7 * 24 + 2, [0, 1, 0]), (700, [0, 1, 0])] {
        let mut world = with_letters(&[Expiry::After(hours * HOUR_BLOCKS)], 0);
        round_trips_until(&mut world, 1);
        assert_eq!(ways(&mut world), way, "{hours} hours");
    }
}

#[test]
fn a_wake_whose_greeting_was_lost_takes_the_short_way_again() {
    for queued in [0, 3] {
        let mut world = with_letters(&[DAY], queued);
        world.wake(PAYEE);
        lose(&mut world, DOWN, is_welcome);
        world.sleep(PAYEE);
        assert!(world.hosted_channel(PAYEE).has_blank_draft());
        assert_eq!(round_trips_until(&mut world, 1), 3, "{queued} queued");
        assert_eq!(shown!(world, PAYEE, Saved), queued);
        finish_with_no_close(&mut world);
    }
}

#[test]
fn a_wake_whose_signatures_were_lost_repeats_them_and_is_backed() {
    for queued in [0, 3] {
        let mut world = with_letters(&[DAY], queued);
        sign_unheard(&mut world);
        let signed = world.wallet(PAYEE).channel().unwrap().live_changes().count();
        assert_eq!(signed, 1 + queued.min(1));
        assert_eq!(round_trips_until(&mut world, 1), 3, "{queued} queued");
        assert_eq!((shown!(world, PAYEE, Saved), ways(&mut world)), (queued, [1, 0, 0]));
        finish_with_no_close(&mut world);
    }
}

#[test]
fn a_lock_that_is_refused_costs_the_other_payments_the_round_trip_that_they_saved() {
    for queued in [0, 3] {
        let mut world = with_letters(&[DAY, DAY], queued);
        spoil_first_release(&mut world);
        world.distrust(Party::Phone(PAYEE));
        assert_eq!(round_trips_until(&mut world, 1), 4, "{queued} queued");
        assert_eq!(ways(&mut world), [0, 1, 1]);
        world.sleep(PAYEE);
        assert_eq!(round_trips_until(&mut world, 2), 3, "{queued} queued");
        finish_with_no_close(&mut world);
    }
}

#[test]
fn a_close_over_a_blank_lock_ends_for_the_phone_long_before_the_lock_times_out() {
    for is_restored in [true, false] {
        let mut world = with_letters(&[DAY], 0);
        spoil_first_release(&mut world);
        world.wake(PAYEE);
        lose(&mut world, DOWN, |it| matches!(it, ToPhone::Step(step) if step.commitment.is_some()));
        world.sleep(PAYEE);
        assert!(world.hosted_channel(PAYEE).publishable().is_blank);
        match is_restored {
            true => world.restore_from_seed(PAYEE),
            false => crate::common::publish_hosted(&mut world, PAYEE),
        }
        world.wake(PAYEE);
        world.run_to_height(world.height() + 2 * u32::from(world.env.shape.penalty_window));
        assert_eq!((shown!(world, PAYEE, Received), shown!(world, PAYEE, Closed)), (1, 1));
        assert!(world.wallet(PAYEE).is_settled(), "restored: {is_restored}");
    }
}

/// Each payment could have a blank draft by itself, and together they are several budgets.
#[test]
fn a_crowd_that_wakes_briefly_while_its_payers_relay_hangs_keeps_its_channels() {
    const CROWD: usize = 48;
    let (amount, relay_funds, trunk_balance) = (190_000, Some(60_000_000), 5_000_000);
    let shape = Shape { phones: 2 * CROWD, phone_rtt_ms: RTT_MS, ..shape() };
    let mut world = World::new(Shape { relay_funds, trunk_balance, ..shape });
    let payees = Vec::from_iter((1..2 * CROWD).step_by(2));
    for &payee in &payees {
        world.pay(payee - 1, payee, amount, DAY).unwrap();
        visit(&mut world, payee - 1);
    }
    world.set_paused(PAYERS_RELAY, true);
    payees.iter().for_each(|&payee| world.wake(payee));
    world.run_for(4 * RTT_MS);
    payees.iter().for_each(|&payee| world.vanish(payee));
    world.run_for(25_000);
    world.set_paused(PAYERS_RELAY, false);
    assert!(ways(&mut world)[2] > 0, "none was signed blank");
    finish_with_no_close(&mut world);
}

#[test]
fn a_letter_that_does_not_open_leaves_the_others_their_draft() {
    let mut world = with_letters(&[DAY, DAY], 0);
    let mut is_first = true;
    world.rewrite(DOWN, move |all: &mut Vec<ToPhone>| {
        for message in all {
            if let ToPhone::Letter(letter) = message {
                letter.face.amount += u64::from(std::mem::take(&mut is_first));
            }
        }
    });
    let (up, down) = (Heard::between(&mut world, UP), Heard::between(&mut world, DOWN));
    assert_eq!(round_trips_until(&mut world, 1), 4);
    assert_eq!(up.count(|it| matches!(it, ToRelay::Refuse(_))), 1);
    assert_eq!((down.count(has_blank_locks), down.count(is_claim_draft)), (1, 2));
}
