//! R21: only its payee releases a payment, and none is claimed in a wake that began past its cutoff.

use tallyfern_sim::cheats::{Job, say};
use tallyfern_sim::{Action, Death, Party, Shape, World};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::ReleaseToken;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{Release, ToPhone};

use crate::common::publish_hosted;
use crate::scene::*;

const PEERS: (Party, Party) = (PAYEES_RELAY, PAYERS_RELAY);

fn is_release(message: &ToPeer) -> bool {
    matches!(message, ToPeer::Release(_))
}

/// The payee's hello arrives, and it never hears an answer.
fn say_only_hello(world: &mut World) {
    world.tap(|frame, _| if frame.to == UP.0 { Action::Drop } else { Action::Pass });
    world.wake(PAYEE);
    world.run_for(400);
    world.vanish(PAYEE);
    world.run_for(1000);
    world.remove_taps();
}

/// The payee wakes. Gives how many payments it has revealed, and how many its payer has had back.
fn revealed_and_refunded(world: &mut World) -> (usize, usize) {
    world.wake(PAYEE);
    world.run_for(20_000);
    world.run_to_height(last_expiry(world, PAYER));
    visit(world, PAYER);
    let counts = (shown!(world, PAYEE, Pending), shown!(world, PAYER, Refunded));
    world.finish();
    counts
}

#[test]
fn a_peer_gets_no_lock_with_no_token() {
    let mut world = new_world(shape());
    hold(&mut world, PAYER, PAYEE, DAY);
    let saved = |it: &Event| if let Event::Saved { hash, .. } = it { Some(*hash) } else { None };
    let hash = world.events(PAYER).find_map(saved).unwrap();
    let answers = Heard::between(&mut world, (PEERS.1, PEERS.0));
    let guess = Release { hash, token: ReleaseToken([0; 32]) };
    assert!(say(&mut world.env, PEERS.0, PEERS.1, &ToPeer::Release(guess)));
    world.run_for(1000);
    assert_eq!(answers.count(|it| *it == ToPeer::ReleaseRefused(hash)), 1);
    assert_eq!(answers.count(|it| matches!(it, ToPeer::Step(..))), 0);
    visit(&mut world, PAYEE);
    assert_eq!(shown!(world, PAYEE, Received), 1);
    finish_with_no_close(&mut world);
}

#[test]
fn a_hello_far_from_the_cutoff_does_not_get_a_payee_paid_past_it() {
    let mut world = new_world(Shape { phones: 2, ..Shape::default() });
    hold(&mut world, PAYER, PAYEE, Expiry::After(300));
    let expiry = hold(&mut world, PAYER, PAYEE, Expiry::After(400));
    say_only_hello(&mut world);
    assert_eq!(trunk_locks(&world), 0);
    world.kill_relay(1);
    world.run_to_height(world.cutoff(expiry) + 2);
    world.start_relay(1);
    world.run_for(1500);
    assert_eq!(revealed_and_refunded(&mut world), (0, 2));
}

/// A relay of 0.4.0 stored the same for a lock that it took in advance: in a draft, or in none.
#[test]
fn stored_locks_that_the_payee_never_saw_pay_only_if_it_wakes_by_the_cutoff() {
    for (is_late, has_closed) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = new_world(shape());
        hold(&mut world, PAYER, PAYEE, LONG);
        world.wake(PAYEE);
        lose(&mut world, DOWN, is_draft);
        let expiry = hold(&mut world, PAYER, PAYEE, LONG);
        assert_eq!(trunk_locks(&world), 2);
        world.kill_relay(1);
        world.vanish(PAYEE);
        if has_closed {
            let mut trunks = world.env.relay_stores[0].channels().filter(|it| it.peer().is_some());
            let trunk = trunks.find(|it| !it.channel.state().locks.is_empty()).unwrap().channel;
            drop(trunks);
            let commitment = Job::new(&trunk).commitment(world.ledger());
            world.env.chain.ledger.submit(commitment).unwrap();
        }
        world.run_to_height(if is_late { world.cutoff(expiry) + 1 } else { world.height() + 10 });
        world.start_relay(1);
        world.wake(PAYEE);
        world.run_to_height(expiry + 1);
        visit(&mut world, PAYER);
        let seen = (shown!(world, PAYEE, Pending), shown!(world, PAYER, Refunded));
        assert_eq!(seen, if is_late { (0, 2) } else { (2, 0) }, "{is_late}, {has_closed}");
    }
}

#[test]
fn a_payment_follows_a_payee_that_only_said_hello_to_a_relay_that_then_died() {
    let mut world = new_world(Shape { phones: 2, ..Shape::default() });
    let expiry = hold(&mut world, PAYER, PAYEE, Expiry::After(300));
    say_only_hello(&mut world);
    world.kill_relay(1);
    world.close(PAYEE).unwrap();
    world.wake(PAYEE);
    world.run_to_height(world.cutoff(expiry));
    visit(&mut world, PAYER);
    assert_eq!((shown!(world, PAYEE, Received), shown!(world, PAYER, Delivered)), (1, 1));
}

#[test]
fn a_draft_that_was_signed_in_time_is_revealed_only_in_a_wake_that_begins_by_the_cutoff() {
    for (is_heard, blocks_late) in [(false, 0), (true, 0), (false, 1), (true, 1), (true, 4)] {
        let mut world = new_world(shape());
        let expiry = hold(&mut world, PAYER, PAYEE, SHORT);
        sign_unheard(&mut world);
        if is_heard {
            world.wake(PAYEE);
            lose(&mut world, DOWN, |it| matches!(it, ToPhone::Step(_)));
            world.sleep(PAYEE);
        }
        world.run_to_height(world.cutoff(expiry) + blocks_late);
        let expected = if blocks_late == 0 { (1, 0) } else { (0, 1) };
        assert_eq!(revealed_and_refunded(&mut world), expected, "{is_heard}, {blocks_late}");
        assert_eq!(closers(&world), []);
    }
}

#[test]
fn a_claim_that_is_cancelled_past_its_cutoff_costs_the_others_in_its_state_nothing() {
    let mut world = new_world(shape());
    let expiry = hold(&mut world, PAYER, PAYEE, SHORT);
    hold(&mut world, PAYER, PAYEE, LONG);
    sign_unheard(&mut world);
    world.run_to_height(world.cutoff(expiry) + 1);
    assert_eq!(revealed_and_refunded(&mut world), (1, 1));
    assert_eq!(closers(&world), []);
}

#[test]
fn a_lock_on_chain_is_opened_only_in_a_wake_that_begins_by_the_cutoff() {
    for (is_late, expected) in [(false, (1, 0)), (true, (0, 1))] {
        let mut world = new_world(shape());
        let expiry = hold(&mut world, PAYER, PAYEE, LONG);
        world.wake(PAYEE);
        lose(&mut world, DOWN, |it| matches!(it, ToPhone::Step(_)));
        world.sleep(PAYEE);
        publish_hosted(&mut world, PAYEE);
        let cutoff = world.cutoff(expiry);
        world.run_to_height(if is_late { cutoff + 1 } else { cutoff - 8 });
        assert_eq!(revealed_and_refunded(&mut world), expected);
    }
}

/// The lost phone had signed and not revealed. The new one may list the payment before it sleeps too.
#[test]
fn a_restored_payee_opens_a_lock_on_chain_only_in_a_wake_that_begins_by_the_cutoff() {
    for (has_listed, blocks_late) in [(false, 0), (true, 0), (false, 1), (true, 1), (false, 2)] {
        let mut world = new_world(shape());
        let expiry = hold(&mut world, PAYER, PAYEE, LONG);
        world.wake(PAYEE);
        lose(&mut world, DOWN, |it| matches!(it, ToPhone::Step(_)));
        world.restore_from_seed(PAYEE);
        if has_listed {
            wait(&mut world, |world| shown!(world, PAYEE, Pending) == 1);
        }
        world.sleep(PAYEE);
        world.run_to_height(world.cutoff(expiry) + blocks_late);
        let is_paid = revealed_and_refunded(&mut world).1 == 0;
        assert_eq!(is_paid, blocks_late == 0, "{has_listed}, {blocks_late}");
    }
}

/// To cancel takes two round trips more than to reveal, and the relay closes at the deadline.
#[test]
fn a_payee_that_wakes_just_past_the_cutoff_on_a_slow_link_cancels_its_claim_with_no_close() {
    let mut world = new_world(shape());
    let expiry = hold(&mut world, PAYER, PAYEE, SHORT);
    sign_unheard(&mut world);
    world.run_to_height(world.cutoff(expiry) + 1);
    world.env.shape.phone_rtt_ms = 3000;
    world.wake(PAYEE);
    world.run_to_height(expiry);
    assert_eq!(closers(&world), [], "it loses its channel");
}

#[test]
fn a_claim_that_was_revealed_by_the_cutoff_is_finished_past_it() {
    let mut world = new_world(shape());
    let expiry = hold(&mut world, PAYER, PAYEE, SHORT);
    world.run_to_height(world.cutoff(expiry));
    world.wake(PAYEE);
    lose(&mut world, UP, is_reveal);
    world.sleep(PAYEE);
    world.run_to_height(world.cutoff(expiry) + 2);
    visit(&mut world, PAYEE);
    assert_eq!(shown!(world, PAYEE, Received), 1);
    finish_with_no_close(&mut world);
}

/// The payee is awake in time, and its relay is paused from the greeting until past the cutoff.
#[test]
fn a_release_that_reaches_its_payers_relay_past_the_cutoff_pays_nobody() {
    let mut world = new_world(shape());
    let expiry = hold(&mut world, PAYER, PAYEE, SHORT);
    world.run_to_height(world.cutoff(expiry) - 1);
    let down = Heard::between(&mut world, DOWN);
    world.wake(PAYEE);
    wait(&mut world, |_| down.count(is_welcome) == 1);
    world.set_paused(PAYEES_RELAY, true);
    world.run_to_height(world.cutoff(expiry) + 1);
    world.set_paused(PAYEES_RELAY, false);
    assert_eq!(revealed_and_refunded(&mut world), (0, 1));
}

#[test]
fn nothing_is_locked_for_a_phone_that_has_fallen_silent() {
    let mut world = new_world(shape());
    world.wake(PAYEE);
    world.run_until_quiet();
    world.vanish(PAYEE);
    world.run_for(400);
    let (peer, down) = (Heard::between(&mut world, PEERS), Heard::between(&mut world, DOWN));
    hold(&mut world, PAYER, PAYEE, LONG);
    assert_eq!(down.count(|it| matches!(it, ToPhone::Letter(_))), 1);
    assert_eq!((peer.count(is_release), trunk_locks(&world)), (0, 0));
    finish_with_no_close(&mut world);
}

#[test]
fn nothing_is_locked_for_a_phone_whose_towers_are_down() {
    let mut world = new_world(shape());
    hold(&mut world, PAYER, PAYEE, LONG);
    (0..3).for_each(|tower| world.kill(Party::Tower(tower), Death::Crash));
    world.run_for(100);
    world.wake(PAYEE);
    world.run_for(2000);
    assert_eq!(trunk_locks(&world), 0);
    finish_with_no_close(&mut world);
}

#[test]
fn nothing_is_drafted_for_a_phone_whose_towers_are_silent() {
    let mut world = new_world(shape());
    hold(&mut world, PAYER, PAYEE, LONG);
    (0..3).for_each(|tower| world.set_paused(Party::Tower(tower), true));
    let down = Heard::between(&mut world, DOWN);
    world.wake(PAYEE);
    world.run_for(2000);
    assert_eq!(down.count(is_draft), 0);
    world.sleep(PAYEE);
    world.run_for(500);
    assert_eq!(trunk_locks(&world), 0);
    finish_with_no_close(&mut world);
}
