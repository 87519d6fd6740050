//! Links with round trips of seconds, or few bytes a second.

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_sim::{Action, Death, Frame, Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::channel::{Changes, ClaimEnd, Open};
use tallyfern_wire::codec;
use tallyfern_wire::phone::{Ending, Hello, Outcome, ToPhone, ToRelay};

use crate::{AMOUNT, LONG, hold, shown, visit};

const PAYER: usize = 0;
const PAYEE: usize = 1;
const SERVERS_MS: u64 = 150;

fn world() -> World {
    World::new(Shape { phones: 2, ..Shape::default() })
}

/// Counts the payee's dials of its relay from now on.
fn count_dials(world: &mut World) -> Rc<Cell<usize>> {
    let dials = Rc::new(Cell::new(0));
    let count = dials.clone();
    world.tap(move |frame, _| {
        let is_theirs = (frame.from, frame.to) == (Party::Phone(PAYEE), Party::Replica(1, 0));
        count.set(count.get() + usize::from(frame.is_hello && is_theirs));
        Action::Pass
    });
    dials
}

/// Wakes the payee, and gives its wait for this many more payments.
fn wait_ms(world: &mut World, payments: usize) -> u64 {
    let (woke_ms, total) = (world.now_ms(), shown!(world, PAYEE, Received) + payments);
    world.wake(PAYEE);
    assert!(world.run_until(300_000, |world| shown!(world, PAYEE, Received) >= total));
    world.now_ms() - woke_ms
}

#[test]
fn a_phone_that_knew_a_fast_link_dials_once_on_a_slow_one_and_loses_no_round_trip() {
    for rtt_ms in [1000, 2000, 3000, 5000] {
        let mut world = world();
        hold(&mut world, PAYER, PAYEE, LONG);
        world.env.shape.phone_rtt_ms = rtt_ms;
        let dials = count_dials(&mut world);
        let wait_ms = wait_ms(&mut world, 1);
        assert!(wait_ms <= 5 * rtt_ms + SERVERS_MS, "{wait_ms} ms at {rtt_ms}");
        world.run_for(30_000);
        assert_eq!(dials.get(), 1, "at {rtt_ms} ms");
        world.env.shape.phone_rtt_ms = 100;
        world.finish();
    }
}

#[test]
fn a_dial_outlives_a_power_cut_that_takes_its_hello() {
    for rtt_ms in [100, 3000] {
        let mut world = World::new(Shape { phones: 2, replicas: 1, ..Shape::default() });
        let (phone, relay) = (Party::Phone(PAYEE), Party::Replica(1, 0));
        world.env.shape.phone_rtt_ms = rtt_ms;
        visit(&mut world, PAYEE);
        hold(&mut world, PAYER, PAYEE, LONG);
        world.run_for(2 * rtt_ms);
        let (woke_ms, earlier) = (world.now_ms(), world.env.connection(relay, phone));
        world.wake(PAYEE);
        assert!(world.run_until(10_000, |it| it.env.connection(relay, phone) > earlier));
        world.kill(relay, Death::PowerCut);
        world.run_for(135);
        world.start_relay(1);
        assert!(world.run_until(60_000, |it| it.env.connection(phone, relay).is_some()));
        let took_ms = world.now_ms() - woke_ms;
        let dial_ms = tallyfern_net::Limits::phones().handshake_timeout.as_millis() as u64;
        assert!(took_ms < dial_ms, "answered after {took_ms} ms at {rtt_ms}");
        let left_ms = 30_000 - took_ms;
        assert!(world.run_until(left_ms, |it| shown!(it, PAYEE, Received) == 1), "at {rtt_ms} ms");
        world.env.shape.phone_rtt_ms = 100;
        world.finish();
    }
}

#[test]
fn a_wallet_remembers_its_round_trip_across_a_restart() {
    let mut world = world();
    for rtt_ms in [2400, 200, 1000] {
        world.env.shape.phone_rtt_ms = rtt_ms;
        world.wake(PAYEE);
        world.run_for(5 * rtt_ms + 1000);
        visit(&mut world, PAYEE);
        world.restart_phone(PAYEE);
        let remembered_ms = world.wallet(PAYEE).round_trip_ms();
        assert!(remembered_ms.abs_diff(rtt_ms) <= rtt_ms / 4, "{remembered_ms} for {rtt_ms}");
    }
}

#[test]
fn a_payee_that_needs_a_top_up_is_paid_in_eight_round_trips_and_two_blocks() {
    // Room for none of the payments or for some, and a wake at each moment of a block.
    let cases = [0, 2 * AMOUNT].into_iter().flat_map(|it| (0..8).map(move |at| (it, 250 * at)));
    for ((phone_room, pause_ms), rtt_ms) in cases.flat_map(|it| [(it, 2900), (it, 3000)]) {
        let mut world = World::new(Shape { phones: 2, phone_room, ..Shape::default() });
        (0..4).for_each(|_| _ = hold(&mut world, PAYER, PAYEE, LONG));
        world.run_for(pause_ms);
        world.env.shape.phone_rtt_ms = rtt_ms;
        let wait_ms = wait_ms(&mut world, 4);
        assert!(wait_ms <= 8 * rtt_ms + 4100 + SERVERS_MS, "{wait_ms} ms, room {phone_room}");
        world.env.shape.phone_rtt_ms = 100;
        world.finish();
    }
}

#[test]
fn a_payment_behind_the_payers_own_is_saved_a_round_trip_after_it() {
    let mut world = world();
    world.env.shape.phone_rtt_ms = 1000;
    world.wake(PAYER);
    world.run_for(10_000);
    for _ in 0..2 {
        world.pay(PAYER, PAYEE, AMOUNT, LONG).unwrap();
        world.run_for(500);
    }
    world.run_for(2000 + SERVERS_MS);
    assert_eq!(shown!(world, PAYER, Saved), 2);
    world.env.shape.phone_rtt_ms = 100;
    world.finish();
}

#[test]
fn a_slow_payees_second_top_up_of_a_wake_goes_before_the_payment_that_fits() {
    let mut world = World::new(Shape { phones: 2, phone_room: 0, ..Shape::default() });
    hold(&mut world, PAYER, PAYEE, LONG);
    world.env.shape.phone_rtt_ms = 3000;
    world.wake(PAYER);
    wait_ms(&mut world, 1);
    world.run_for(20_000);
    for amount in [10, 500_000] {
        world.pay(PAYER, PAYEE, amount, LONG).unwrap();
    }
    assert!(world.run_until(30_000, |world| shown!(world, PAYER, Saved) == 3));
    let wait_ms = wait_ms(&mut world, 2);
    assert!(wait_ms <= 8 * 3000 + 4100, "{wait_ms} ms");
}

#[test]
fn on_a_fast_link_what_fits_is_paid_before_the_top_up() {
    let mut world = World::new(Shape { phones: 2, phone_room: 2 * AMOUNT, ..Shape::default() });
    (0..4).for_each(|_| _ = hold(&mut world, PAYER, PAYEE, LONG));
    assert!(wait_ms(&mut world, 2) < 1000);
    wait_ms(&mut world, 2);
    world.finish();
}

/// The relay has gone ahead into the new channel, and the phone hears nothing of that.
#[test]
fn a_payee_that_misses_the_switch_signs_nothing_uncovered_and_is_paid_all_the_same() {
    for sleeps in [false, true] {
        let mut world = World::new(Shape { phones: 2, phone_room: 0, ..Shape::default() });
        hold(&mut world, PAYER, PAYEE, LONG);
        world.wake(PAYEE);
        world.run_for(1000);
        let has_drafted = Rc::new(Cell::new(false));
        let seen = has_drafted.clone();
        world.tap(move |frame, _| {
            if frame.to == Party::Phone(PAYEE) && frame.from.relay().is_some() && !seen.get() {
                let mut messages = frame.messages();
                messages.retain(|it| !matches!(it, ToPhone::Attestation { .. }));
                seen.set(messages.iter().any(|it| matches!(it, ToPhone::Draft(_))));
                frame.set_messages(&messages);
            }
            Action::Pass
        });
        assert!(world.run_until(10_000, |_| has_drafted.get()));
        world.run_for(if sleeps { 0 } else { 60 });
        assert_eq!(shown!(world, PAYEE, Spliced), 0);
        sleeps.then(|| world.sleep(PAYEE));
        assert!(wait_ms(&mut world, 1) < 2000);
        world.finish();
    }
}

fn with_backlog(payments: usize, link: (u64, Option<u64>)) -> World {
    with_backlog_of(100, payments, link)
}

fn with_backlog_of(amount: u64, payments: usize, (rtt_ms, kbit_s): (u64, Option<u64>)) -> World {
    // Each payer has few enough payments to be no flood.
    let payers = 2..2 + payments.div_ceil(60);
    let mut world =
        World::new(Shape { phones: payers.end, penalty_window: 1800, ..Shape::default() });
    for payer in payers.clone().cycle().take(payments) {
        world.pay(payer, PAYEE, amount, Expiry::After(43_200)).unwrap();
    }
    payers.for_each(|payer| visit(&mut world, payer));
    (world.env.shape.phone_rtt_ms, world.env.shape.phone_kbit_s) = (rtt_ms, kbit_s);
    world
}

fn assert_carries(link: (u64, Option<u64>), payments: usize) {
    let mut world = with_backlog(payments, link);
    let dials = count_dials(&mut world);
    let wait_ms = wait_ms(&mut world, payments);
    assert_eq!(dials.get(), 1, "{link:?}");
    assert!(wait_ms <= 30_000, "{link:?} takes over 30 s: {wait_ms} ms");
}

/// The table of docs/promises.md, with the next test.
#[test]
fn each_link_carries_its_backlog_within_30_seconds_on_one_connection() {
    for (link, payments) in [
        ((3000, Some(8)), 25),
        ((2000, Some(8)), 40),
        ((100, Some(8)), 60),
        ((3000, Some(64)), 150),
        ((1000, Some(64)), 500),
        ((3000, None), 1000),
    ] {
        assert_carries(link, payments);
    }
}

#[test]
fn the_slowest_and_narrowest_link_carries_30_payments_within_30_seconds() {
    assert_carries((3000, Some(8)), 30);
}

/// Their claim locks are large enough to have late rungs.
#[test]
fn the_narrowest_link_carries_60_larger_payments_within_30_seconds() {
    let wait_ms = wait_ms(&mut with_backlog_of(10_000, 60, (100, Some(8))), 60);
    assert!(wait_ms <= 30_000, "it takes over 30 s: {wait_ms} ms");
}

#[test]
fn a_backlog_of_100_on_a_wide_link_lacks_only_the_round_trip_that_a_blank_draft_saves() {
    let trips =
        |payments| wait_ms(&mut with_backlog(payments, (1000, Some(1000))), payments) / 1000;
    assert_eq!(trips(100), trips(1) + 1);
}

#[test]
fn a_link_that_was_found_narrow_is_not_greeted_with_a_long_backlog_again() {
    let mut world = with_backlog(100, (2000, Some(8)));
    world.wake(PAYEE);
    world.run_for(18_000);
    world.vanish(PAYEE);
    world.run_for(10_000);
    let wait_ms = wait_ms(&mut world, 1);
    assert!(wait_ms <= 21_000, "{wait_ms} ms");
}

#[test]
fn a_payer_on_the_narrowest_link_hears_250_outcomes_in_time_beside_letters_and_an_outbox() {
    let mut world = World::new(Shape { phones: 3, penalty_window: 1800, ..Shape::default() });
    let pay = |world: &mut World| world.pay(PAYEE, 2, 100, Expiry::After(43_200)).unwrap();
    (0..250).for_each(|_| _ = pay(&mut world));
    [PAYEE, 2].into_iter().for_each(|phone| visit(&mut world, phone));
    (0..30).for_each(|_| _ = pay(&mut world));
    hold(&mut world, PAYER, PAYEE, Expiry::After(43_200));
    (world.env.shape.phone_rtt_ms, world.env.shape.phone_kbit_s) = (1000, Some(8));
    world.wake(PAYEE);
    world.run_for(30_000);
    assert_eq!((shown!(world, PAYEE, Delivered), shown!(world, PAYEE, Received)), (250, 1));
}

fn assert_each_wake_collects(wake_ms: u64) {
    let mut world = with_backlog(400, (2000, Some(8)));
    for _wake in 0..6 {
        let received = shown!(world, PAYEE, Received);
        world.wake(PAYEE);
        world.run_for(wake_ms);
        world.vanish(PAYEE);
        assert!(shown!(world, PAYEE, Received) > received, "a wake gets nothing after {received}");
        world.run_for(10_000);
    }
}

/// The first verdicts come 0.15 s later. The claim record's gate takes 0.17 s on this link.
#[test]
#[should_panic(expected = "a wake gets nothing after 0")]
fn each_short_wake_on_the_narrowest_link_collects_some_of_a_large_backlog() {
    assert_each_wake_collects(18_000);
}

#[test]
fn each_wake_of_21_seconds_on_the_narrowest_link_collects_some_of_a_large_backlog() {
    assert_each_wake_collects(21_000);
}

#[test]
fn each_wake_of_26_seconds_on_the_narrowest_link_collects_some_of_a_large_backlog() {
    assert_each_wake_collects(26_000);
}

/// The payee has made more payments than three wakes can see to. They `are_delivered`, or in its outbox.
fn assert_busy_payee_is_paid_first_and_each_wake_counts(are_delivered: bool) {
    let mut world = World::new(Shape { phones: 3, penalty_window: 1800, ..Shape::default() });
    let payments = if are_delivered { 1200 } else { 400 };
    (0..payments).for_each(|_| _ = world.pay(PAYEE, 2, 100, Expiry::After(43_200)).unwrap());
    if are_delivered {
        [PAYEE, 2].into_iter().for_each(|phone| visit(&mut world, phone));
    }
    hold(&mut world, PAYER, PAYEE, Expiry::After(43_200));
    (world.env.shape.phone_rtt_ms, world.env.shape.phone_kbit_s) = (1000, Some(8));
    let wait_ms = wait_ms(&mut world, 1);
    assert!(wait_ms <= 16_000, "{wait_ms} ms");
    let done = |it: &World| shown!(it, PAYEE, Saved) + shown!(it, PAYEE, Delivered);
    for _wake in 0..2 {
        let before = done(&world);
        world.vanish(PAYEE);
        world.wake(PAYEE);
        world.run_for(20_000);
        assert!(done(&world) > before, "a wake gets nothing after {before}");
    }
    (world.env.shape.phone_rtt_ms, world.env.shape.phone_kbit_s) = (100, None);
    world.finish();
}

#[test]
fn on_a_narrow_link_a_payment_comes_before_old_outcomes_and_each_wake_hears_some() {
    assert_busy_payee_is_paid_first_and_each_wake_counts(true);
}

#[test]
fn on_a_narrow_link_a_payment_comes_before_the_outbox_and_each_wake_saves_some() {
    assert_busy_payee_is_paid_first_and_each_wake_counts(false);
}

/// The wallet closes over a short claim that has gone unsettled for five blocks of coverage.
#[test]
fn a_slow_dial_does_not_have_a_payee_close_over_the_claim_that_it_slept_on() {
    let mut world = world();
    hold(&mut world, PAYER, PAYEE, LONG);
    world.wake(PAYEE);
    let reveals = |it: &ToRelay| matches!(it, ToRelay::Upload(it) if it.reveal.is_some());
    crate::run_until_dropped(&mut world, move |frame| {
        frame.from == Party::Phone(PAYEE) && frame.messages().iter().any(reveals)
    });
    world.vanish(PAYEE);
    world.env.shape.phone_rtt_ms = 3000;
    wait_ms(&mut world, 1);
    world.run_for(20_000);
    assert_eq!(crate::closers(&world), []);
}

#[test]
fn a_letter_that_is_never_released_brings_no_top_up_and_holds_no_payment_up() {
    let mut world = World::new(Shape { phones: 2, phone_room: 0, ..Shape::default() });
    hold(&mut world, PAYER, PAYEE, LONG);
    world.rewrite((Party::Replica(1, 0), Party::Phone(PAYEE)), |all| {
        all.retain(|it| !matches!(it, ToPhone::Letter(_)))
    });
    world.wake(PAYEE);
    world.run_for(500);
    world.pay(PAYEE, PAYER, 10, LONG).unwrap();
    assert!(world.run_until(1000, |world| shown!(world, PAYEE, Saved) == 1));
    world.run_for(10_000);
    assert_eq!(shown!(world, PAYEE, Spliced), 0);
}

/// With no question in the hello, the relay asks for no lock before the payee has spoken again.
fn await_releases(world: &mut World) {
    world.tap(|frame, _| {
        if frame.is_hello && frame.from == Party::Phone(PAYEE) && frame.to.relay().is_some() {
            let hello = Hello { question: None, ..codec::decode(&frame.bytes).unwrap() };
            frame.bytes = codec::encode(&hello);
        }
        Action::Pass
    });
}

#[test]
fn a_deposit_on_a_slow_link_waits_for_the_letters() {
    let mut world = world();
    hold(&mut world, PAYER, PAYEE, LONG);
    world.deposit(PAYEE, 100_000).unwrap();
    world.env.shape.phone_rtt_ms = 3000;
    await_releases(&mut world);
    let wait_ms = wait_ms(&mut world, 1);
    assert!(wait_ms <= 7 * 3000, "{wait_ms} ms");
    assert!(world.run_until(40_000, |world| shown!(world, PAYEE, Spliced) == 1));
}

#[test]
fn a_letter_that_cannot_be_claimed_holds_a_deposit_up_only_for_a_while() {
    let mut world = world();
    hold(&mut world, PAYER, PAYEE, LONG);
    world.kill(Party::Replica(0, 0), Death::PowerCut);
    world.deposit(PAYEE, 100_000).unwrap();
    world.env.shape.phone_rtt_ms = 3000;
    world.wake(PAYEE);
    assert!(world.run_until(70_000, |world| shown!(world, PAYEE, Spliced) == 1));
}

#[test]
fn a_letter_that_cannot_be_claimed_does_not_hold_a_deposit_up_in_every_wake() {
    let mut world = world();
    hold(&mut world, PAYER, PAYEE, LONG);
    world.kill(Party::Replica(0, 0), Death::PowerCut);
    world.deposit(PAYEE, 100_000).unwrap();
    world.env.shape.phone_rtt_ms = 3000;
    for _ in 0..4 {
        world.restart_phone(PAYEE);
        world.wake(PAYEE);
        world.run_for(29_000);
        world.sleep(PAYEE);
    }
    assert_eq!(shown!(world, PAYEE, Spliced), 1);
}

#[test]
fn a_lock_that_comes_too_late_for_a_slow_payee_costs_it_no_channel() {
    // With a fixed expiry it is offered at once, and asks no tower first.
    lock_near_a_slow_payees_deadline(|world| Expiry::At(world.height() + 200), &[11, 13, 15, 17]);
}

#[test]
fn a_slow_payee_is_paid_with_7_blocks_left() {
    lock_near_a_slow_payees_deadline(|world| Expiry::At(world.height() + 200), &[]);
}

/// Its own offer comes a round trip later, so the lock is under way when the blocks come.
#[test]
#[should_panic(expected = "the channel is closed")]
fn a_slow_payee_keeps_its_channel_when_blocks_overtake_its_claim() {
    lock_near_a_slow_payees_deadline(|_| LONG, &[]);
}

/// With 2 to 7 blocks left, and then with `more`. The last must be paid.
fn lock_near_a_slow_payees_deadline(own_expiry: fn(&World) -> Expiry, more: &[u32]) {
    let is_paid_with = |blocks_left| {
        let mut world = world();
        world.env.shape.phone_rtt_ms = 3000;
        world.wake(PAYEE);
        world.run_for(50_000);
        let expiry = world.height() + 60;
        world.pay(PAYER, PAYEE, AMOUNT, Expiry::At(expiry)).unwrap();
        world.wake(PAYER);
        assert!(world.run_until(20_000, |world| !world.env.history.letters.is_empty()));
        // The lock misses this payment's update, and waits behind it.
        let is_late = |from: Party, to: Party| (from.relay(), to.relay()) == (Some(0), Some(1));
        world.tap(
            move |it, _| if is_late(it.from, it.to) { Action::Delay(200) } else { Action::Pass },
        );
        world.pay(PAYEE, PAYER, AMOUNT, own_expiry(&world)).unwrap();
        world.run_for(4000);
        world.mine(world.margins().last_deadline(expiry) - blocks_left - world.height());
        world.run_for(40_000);
        assert_eq!(crate::closers(&world), [], "the channel is closed, with {blocks_left} blocks");
        shown!(world, PAYEE, Received) == 1
    };
    let paid: Vec<_> = (2..=7).chain(more.iter().copied()).map(is_paid_with).collect();
    assert!(!paid[0], "{paid:?}");
    assert!(paid[paid.len() - 1], "it is not paid: {paid:?}");
}

/// The payee wakes at a round trip of 3 s, and its relay's leader dies `after_ms` later.
fn woken_into_a_failover(phone_room: u64, after_ms: u64) -> World {
    let mut world = World::new(Shape { phones: 2, replicas: 3, phone_room, ..Shape::default() });
    hold(&mut world, PAYER, PAYEE, LONG);
    world.env.shape.phone_rtt_ms = 3000;
    world.wake(PAYEE);
    world.run_for(after_ms);
    world.kill(world.leader(1).unwrap(), Death::Crash);
    world.run_for(30_000 - after_ms);
    world
}

#[test]
#[should_panic(expected = "it is not paid in 30 s")]
fn a_slow_payee_is_topped_up_in_time_though_its_relay_changes_leader() {
    for after_ms in (3000..24_000).step_by(3000) {
        let world = woken_into_a_failover(0, after_ms);
        assert!(shown!(world, PAYEE, Received) == 1, "it is not paid in 30 s: {after_ms} ms");
    }
}

#[test]
fn a_slow_payee_keeps_its_channel_when_its_relay_changes_leader() {
    for after_ms in (6000..18_000).step_by(1000) {
        let world = woken_into_a_failover(AMOUNT, after_ms);
        assert_eq!(crate::closers(&world), [], "the channel is closed: {after_ms} ms");
    }
}

#[test]
fn a_slow_payee_keeps_its_channel_when_its_reveal_is_lost_with_a_leader() {
    lose_reveal_with_leader(13);
}

#[test]
fn a_slow_payee_keeps_its_channel_when_its_reveal_near_the_cutoff_is_lost_with_a_leader() {
    lose_reveal_with_leader(11);
}

#[test]
fn a_slow_payee_is_paid_near_its_cutoff_over_a_change_of_leader() {
    lose_reveal_with_leader(10);
}

/// The payee wakes `blocks_early` before the cutoff.
fn lose_reveal_with_leader(blocks_early: u32) {
    let mut world = World::new(Shape { phones: 2, replicas: 3, ..Shape::default() });
    let expiry = world.height() + 50;
    hold(&mut world, PAYER, PAYEE, Expiry::At(expiry));
    world.run_to_height(world.cutoff(expiry) - blocks_early);
    world.env.shape.phone_rtt_ms = 3000;
    world.wake(PAYEE);
    assert!(
        world.run_until(20_000, |world| shown!(world, PAYEE, Pending) == 1),
        "it does not reveal"
    );
    world.run_for(200);
    world.kill(world.leader(1).unwrap(), Death::Crash);
    world.run_for(30_000);
    assert_eq!(crate::closers(&world), [], "the channel is closed");
    assert_eq!(shown!(world, PAYEE, Received), 1);
}

/// A second batch would cost a round trip or two more.
#[test]
fn a_slow_payees_first_batch_waits_for_the_locks_of_a_distant_relay() {
    let mut world = World::new(Shape { phones: 4, ..Shape::default() });
    for payer in [PAYER, 3] {
        hold(&mut world, payer, PAYEE, LONG);
    }
    world.env.shape.phone_rtt_ms = 3000;
    world.delay(Party::Replica(0, 0), Party::Replica(1, 0), 150);
    let wait_ms = wait_ms(&mut world, 2);
    assert!(wait_ms < 6 * 3000, "{wait_ms} ms");
}

/// With a hold in the channel, an update that the phone has not guessed takes a round trip more.
#[test]
fn a_slow_payee_with_a_hold_cancels_a_claim_past_its_cutoff_with_no_close() {
    let revokes = |it: &ToPhone| matches!(it, ToPhone::Step(it) if it.revocation.is_some());
    let (mut world, expiry) = cut_off_in_mid_claim_with_a_hold(move |frame| {
        frame.to == Party::Phone(PAYEE) && frame.messages().iter().any(revokes)
    });
    world.run_to_height(world.cutoff(expiry) + 1);
    assert_cancels_in_time(world, expiry);
}

/// Gives the claim's expiry.
fn cut_off_in_mid_claim_with_a_hold(is_lost: impl Fn(&Frame) -> bool + 'static) -> (World, u32) {
    cut_off_in_mid_claim_in(world(), is_lost)
}

fn cut_off_in_mid_claim_in(
    mut world: World,
    is_lost: impl Fn(&Frame) -> bool + 'static,
) -> (World, u32) {
    hold(&mut world, PAYEE, PAYER, LONG);
    let expiry = world.height() + 40;
    world.pay(PAYER, PAYEE, AMOUNT, Expiry::At(expiry)).unwrap();
    // The payer is not to collect.
    world.tap(|frame, _| {
        if frame.from == Party::Phone(PAYER) && !frame.is_hello {
            let mut messages: Vec<ToRelay> = frame.messages();
            messages.retain(|it| !matches!(it, ToRelay::Release(_)));
            frame.set_messages(&messages);
        }
        Action::Pass
    });
    world.wake(PAYER);
    world.run_for(1000);
    world.sleep(PAYER);
    world.remove_taps();
    world.wake(PAYEE);
    crate::run_until_dropped(&mut world, is_lost);
    world.vanish(PAYEE);
    (world, expiry)
}

fn assert_cancels_in_time(mut world: World, expiry: u32) {
    world.env.shape.phone_rtt_ms = 3000;
    world.wake(PAYEE);
    world.run_to_height(expiry);
    assert_eq!(crate::closers(&world), [], "the channel is closed");
    assert_eq!(shown!(world, PAYEE, Pending), 0);
}

#[test]
fn a_slow_payee_that_needs_a_top_up_is_paid_if_it_wakes_30_seconds_before_the_cutoff() {
    let mut world = World::new(Shape { phones: 2, phone_room: 0, ..Shape::default() });
    let expiry = world.height() + 60;
    hold(&mut world, PAYER, PAYEE, Expiry::At(expiry));
    world.run_to_height(world.cutoff(expiry) - 15);
    world.env.shape.phone_rtt_ms = 3000;
    world.wake(PAYEE);
    world.run_to_height(expiry);
    assert_eq!(crate::closers(&world), []);
    assert_eq!(shown!(world, PAYEE, Received), 1, "it is refunded");
}

/// The link is fast, but the hello is `delay_ms` late. It arrives 30 s before the cutoff.
fn collect_after_a_long_dial(mut world: World, delay_ms: u64) {
    let expiry = world.height() + 80;
    hold(&mut world, PAYER, PAYEE, Expiry::At(expiry));
    world.run_to_height(world.cutoff(expiry) - 15 - (delay_ms / 2000) as u32);
    let until_ms = world.now_ms() + delay_ms;
    world.tap(move |frame, env| match frame.from {
        Party::Phone(PAYEE) if frame.is_hello && env.now_ms() < until_ms => {
            Action::Delay(until_ms - env.now_ms())
        }
        _ => Action::Pass,
    });
    world.wake(PAYEE);
    world.run_to_height(expiry);
    assert_eq!(crate::closers(&world), [], "the channel is closed");
    assert_eq!(shown!(world, PAYEE, Received), 1, "it is refunded");
}

#[test]
fn control_a_payee_is_paid_after_one_long_dial_of_10_seconds() {
    collect_after_a_long_dial(world(), 10_000);
}

#[test]
fn a_payee_is_paid_after_one_long_dial_of_14_seconds() {
    collect_after_a_long_dial(world(), 14_000);
}

/// Towers pause just as the link is timed, so the payee waits for a later answer.
#[test]
fn a_pause_of_the_towers_after_a_long_dial_cancels_no_claim() {
    let mut world = world();
    let mut until_ms = None;
    world.tap(move |frame, env| {
        if frame.from == Party::Phone(PAYEE) && !frame.is_hello {
            for message in frame.messages() {
                assert!(!matches!(message, ToRelay::CancelClaims(_)), "it cancels");
                if matches!(message, ToRelay::Ask(_)) {
                    until_ms.get_or_insert(env.now_ms() + 5000);
                }
            }
        }
        match (frame.from, until_ms.filter(|&ms| env.now_ms() < ms)) {
            (Party::Tower(_), Some(ms)) => Action::Delay(ms - env.now_ms()),
            _ => Action::Pass,
        }
    });
    collect_after_a_long_dial(world, 14_000);
}

/// The payee has made a payment, and slept before its towers had the record of that update.
fn owing_a_record(phone_room: u64) -> World {
    let mut world = World::new(Shape { phones: 2, phone_room, ..Shape::default() });
    hold(&mut world, PAYER, PAYEE, LONG);
    world.tap(|frame, _| {
        if frame.to == Party::Phone(PAYEE) && frame.from.relay().is_some() {
            let mut messages: Vec<ToPhone> = frame.messages();
            messages.retain(|it| !matches!(it, ToPhone::Letter(_) | ToPhone::Invitation));
            frame.set_messages(&messages);
        }
        Action::Pass
    });
    world.pay(PAYEE, PAYER, AMOUNT, LONG).unwrap();
    world.wake(PAYEE);
    crate::run_until_dropped(&mut world, |frame| {
        frame.from == Party::Phone(PAYEE)
            && frame.messages().iter().any(|it| matches!(it, ToRelay::Upload(_)))
    });
    world.sleep(PAYEE);
    world.remove_taps();
    world
}

/// The record is overdue before the dial ends, so it sets out directly.
#[test]
fn a_record_that_is_owed_at_a_slow_wake_costs_a_top_up_no_round_trip() {
    let mut world = owing_a_record(0);
    world.env.shape.phone_rtt_ms = 3000;
    let wait_ms = wait_ms(&mut world, 1);
    assert!(wait_ms <= 8 * 3000 + 4100 + SERVERS_MS, "{wait_ms} ms");
    world.env.shape.phone_rtt_ms = 100;
    world.finish();
}

/// An offer that the relay turns down, or puts off, would spoil the phone's guess of the update.
#[test]
fn a_slow_payee_with_an_outbox_cancels_a_claim_at_its_cutoff_with_no_close() {
    let signs = |it: &ToRelay| matches!(it, ToRelay::Step(it) if it.commitment.is_some());
    let (mut world, expiry) = cut_off_in_mid_claim_with_a_hold(move |frame| {
        frame.from == Party::Phone(PAYEE) && !frame.is_hello && frame.messages().iter().any(signs)
    });
    world.run_to_height(world.cutoff(expiry));
    (0..4).for_each(|_| _ = world.pay(PAYEE, PAYER, AMOUNT, Expiry::At(expiry + 200)).unwrap());
    assert_cancels_in_time(world, expiry);
}

/// The payee's newest hold is delivered while it sleeps. Gives the claim's expiry.
fn at_the_cutoff_in_mid_claim_with_an_outcome(world: World) -> (World, u32) {
    let signs = |it: &ToRelay| matches!(it, ToRelay::Step(it) if it.commitment.is_some());
    let (mut world, expiry) = cut_off_in_mid_claim_in(world, move |frame| {
        frame.from == Party::Phone(PAYEE) && !frame.is_hello && frame.messages().iter().any(signs)
    });
    visit(&mut world, PAYER);
    assert_eq!(shown!(world, PAYER, Received), 1);
    world.run_to_height(world.cutoff(expiry));
    (world, expiry)
}

#[test]
fn a_slow_payee_with_an_outcome_cancels_with_no_close_though_it_guesses_as_0_6_0_does() {
    for is_old in [false, true] {
        let (mut world, expiry) = at_the_cutoff_in_mid_claim_with_an_outcome(world());
        // 0.6.0 expects its last hold to end with the cancellation, so it signs no splits ahead.
        world.tap(move |frame, _| {
            if is_old
                && frame.from == Party::Phone(PAYEE)
                && frame.to.relay().is_some()
                && !frame.is_hello
            {
                let mut messages: Vec<ToRelay> = frame.messages();
                messages.retain(|it| !matches!(it, ToRelay::Presigned(_)));
                frame.set_messages(&messages);
            }
            Action::Pass
        });
        assert_cancels_in_time(world, expiry);
    }
}

/// A second hold stands, so 0.6.0 signs the splits of a cancellation that also ends the first.
#[test]
fn a_slow_payee_whose_guess_names_an_outcome_cancels_with_no_close() {
    let mut world = World::new(Shape { phones: 3, ..Shape::default() });
    hold(&mut world, PAYEE, 2, LONG);
    let (mut world, expiry) = at_the_cutoff_in_mid_claim_with_an_outcome(world);
    let tag = world.wallet(PAYEE).channel().unwrap().terms().tag();
    let mut expected = Changes { claim_end: Some(ClaimEnd::Cancelled), ..Changes::default() };
    let guesses = Rc::new(Cell::new(0));
    let count = guesses.clone();
    world.tap(move |frame, env| {
        if frame.to == Party::Phone(PAYEE) && frame.from.relay().is_some() {
            for message in frame.messages() {
                if let ToPhone::Outcome(Outcome { ending: Ending::Delivered(preimage), .. }) =
                    message
                {
                    expected.settled = vec![preimage];
                }
            }
        } else if frame.from == Party::Phone(PAYEE) && frame.to.relay().is_some() && !frame.is_hello
        {
            let mut messages: Vec<ToRelay> = frame.messages();
            for message in &mut messages {
                if let ToRelay::Presigned(guess) = message
                    && let Some(old) = env.history.channels[&tag].1.presign(expected.clone())
                {
                    count.set(count.get() + old.resolved.len());
                    **guess = old;
                }
            }
            frame.set_messages(&messages);
        }
        Action::Pass
    });
    assert_cancels_in_time(world, expiry);
    assert!(guesses.get() > 0, "no guess has named the outcome");
}

/// Both letters come in mid-session. The splice would use up the small one's last blocks.
#[test]
fn an_urgent_payment_that_fits_goes_before_the_top_up_that_another_needs() {
    let mut world = World::new(Shape { phones: 2, phone_room: AMOUNT, ..Shape::default() });
    let fast_ms = std::mem::replace(&mut world.env.shape.phone_rtt_ms, 2000);
    world.wake(PAYEE);
    world.run_for(20_000);
    let expiry = world.height() + 41;
    world.pay(PAYER, PAYEE, AMOUNT, Expiry::At(expiry)).unwrap();
    world.pay(PAYER, PAYEE, 10 * AMOUNT, Expiry::At(expiry + 100)).unwrap();
    world.wake(PAYER);
    world.run_to_height(expiry);
    assert_eq!(shown!(world, PAYEE, Received), 2, "one is refunded");
    world.env.shape.phone_rtt_ms = fast_ms;
    world.finish();
}

/// The relay's signatures on the top-up are lost, so the phone asks for another splice.
#[test]
fn a_top_up_that_is_cut_short_is_made_good_by_one_splice_on_one_connection() {
    // The seed decides which of the two attempts the relay looks at first.
    (0..6).for_each(cut_a_top_up_short);
}

fn cut_a_top_up_short(seed: u64) {
    let mut world = World::new(Shape { seed, phones: 2, phone_room: 0, ..Shape::default() });
    hold(&mut world, PAYER, PAYEE, LONG);
    world.wake(PAYEE);
    let funds = |it: &ToPhone| matches!(it, ToPhone::Open(it) if matches!(**it, Open::Fund { .. }));
    crate::run_until_dropped(&mut world, move |frame| {
        frame.to == Party::Phone(PAYEE) && frame.messages().iter().any(funds)
    });
    world.vanish(PAYEE);
    let dials = count_dials(&mut world);
    wait_ms(&mut world, 1);
    assert_eq!((shown!(world, PAYEE, Spliced), dials.get()), (1, 1));
    world.finish();
}

#[test]
fn a_payee_near_its_cutoff_is_paid_though_its_relay_is_far_from_the_towers() {
    let mut world = world();
    let expiry = world.height() + 60;
    hold(&mut world, PAYER, PAYEE, Expiry::At(expiry));
    world.run_to_height(world.cutoff(expiry) - 4);
    world.env.shape.phone_rtt_ms = 800;
    for tower in (0..3).map(Party::Tower) {
        world.delay(Party::Replica(1, 0), tower, 950);
        world.delay(tower, Party::Replica(1, 0), 950);
    }
    world.wake(PAYEE);
    world.run_to_height(expiry);
    assert_eq!(crate::closers(&world), [], "the channel is closed");
    assert_eq!(shown!(world, PAYEE, Received), 1, "it is refunded");
}

#[test]
fn a_withdrawal_on_a_slow_link_waits_for_the_letters_and_the_outbox() {
    for (letters, queued) in [(1, 0), (0, 4)] {
        let mut world = world();
        (0..letters).for_each(|_| _ = hold(&mut world, PAYER, PAYEE, LONG));
        world.env.shape.phone_rtt_ms = 3000;
        world.run_for(20_000);
        (0..queued).for_each(|_| _ = world.pay(PAYEE, PAYER, 100, Expiry::After(60)).unwrap());
        world.withdraw(PAYEE, 100_000).unwrap();
        world.wake(PAYEE);
        assert!(world.run_until(60_000, |world| shown!(world, PAYEE, Spliced) == 1));
        assert_eq!(
            (shown!(world, PAYEE, Received), shown!(world, PAYEE, Saved)),
            (letters, queued)
        );
    }
}

#[test]
fn an_idle_phone_with_no_room_is_lent_some_only_on_a_slow_link() {
    for (rtt_ms, splices) in [(100, 0), (3000, 1)] {
        let mut world = World::new(Shape { phones: 2, phone_room: 0, ..Shape::default() });
        world.run_to_height(world.height() + 30);
        world.env.shape.phone_rtt_ms = rtt_ms;
        world.wake(PAYEE);
        world.run_for(120_000);
        assert_eq!(shown!(world, PAYEE, Spliced), splices);
    }
}
