//! Promise 3: a held payment follows its payee. Everybody is honest.

use tallyfern_sim::cheats::say;
use tallyfern_sim::{Action, Party, World};
use tallyfern_wire::directory::RelayStatus::{Draining, Serving};
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::Release;

use crate::scene::*;

const FIRST: Party = Party::Replica(1, 0);
const SECOND: Party = Party::Replica(2, 0);

/// Only `to` takes new phones.
pub fn move_payee(world: &mut World, to: u16) {
    (0..3).for_each(|relay| world.set_status(relay, if relay == to { Serving } else { Draining }));
    world.wake(PAYEE);
    let has_moved = |world: &World| {
        let wallet = world.wallet(PAYEE);
        wallet.relay().0 == to && wallet.is_synced() && wallet.balance().channel > 0
    };
    wait(world, has_moved);
    world.run_for(3000);
    world.sleep(PAYEE);
}

/// The payer's relay is cut off from the others while the payee moves away and back.
fn moved_back() -> World {
    let mut world = World::new(shape(3));
    world.partition(&[&[RELAY], &[FIRST, SECOND]]);
    hold(&mut world, life(970));
    move_payee(&mut world, 2);
    move_payee(&mut world, 1);
    world
}

/// The answer of `early` comes half a second before the other's.
fn reconnect(world: &mut World, early: Party) {
    world.tap(move |frame, _| {
        let is_answer = frame.to == RELAY && [FIRST, SECOND].contains(&frame.from);
        match is_answer && frame.messages().iter().any(|it| matches!(it, ToPeer::Forwardings(..))) {
            true => Action::Delay(if frame.from == early { 500 } else { 1000 }),
            false => Action::Pass,
        }
    });
    world.heal();
}

fn is_paid(world: &mut World) -> bool {
    world.run_for(20_000);
    world.wake(PAYEE);
    world.run_until(120_000, |world| shows(world, PAYEE, is_received))
}

fn is_paid_after_moving_back(early: Party) -> bool {
    let mut world = moved_back();
    reconnect(&mut world, early);
    is_paid(&mut world)
}

#[test]
fn control_a_payment_finds_a_payee_that_has_moved_back_if_the_later_record_comes_first() {
    assert!(is_paid_after_moving_back(FIRST));
}

#[test]
fn a_payment_finds_a_payee_that_has_moved_back_if_the_earlier_record_comes_first() {
    assert!(is_paid_after_moving_back(SECOND), "it is not paid in two minutes of coverage");
}

/// The second notice is lost with its link. Just before, the payee's relay says `late` of the first
/// letter, which has been withdrawn.
fn is_paid_after_a_lost_notice(late: fn(Release) -> ToPeer) -> bool {
    let mut world = moved_back();
    let said = overhear::<ToPeer>(&mut world, (RELAY, FIRST));
    let is_notice = |it: &ToPeer| matches!(it, ToPeer::Notice { .. });
    world.rewrite((FIRST, RELAY), |all| all.retain(|it| !matches!(it, ToPeer::NoticeTaken(_))));
    reconnect(&mut world, SECOND);
    wait(&mut world, |_| said.borrow().iter().any(|it| matches!(it, ToPeer::Withdrawn(_))));
    world.rewrite((RELAY, FIRST), move |all| all.retain(|it| !is_notice(it)));
    wait(&mut world, |_| said.borrow().iter().filter(|it| is_notice(it)).count() == 2);
    world.remove_taps();
    let secret = payment_secret(&world, PAYER, 0);
    let release = Release { hash: secret.preimage().hash(), token: secret.release_token() };
    assert!(say(&mut world.env, FIRST, RELAY, &late(release)));
    world.run_for(100);
    world.kill_relay(1);
    world.start_relay(1);
    is_paid(&mut world)
}

#[test]
fn an_answer_to_a_withdrawn_notice_does_not_count_for_the_next() {
    assert!(is_paid_after_a_lost_notice(|it| ToPeer::NoticeTaken(it.hash)));
    assert!(is_paid_after_a_lost_notice(|it| ToPeer::NoticeRefused(it.hash)));
}

#[test]
fn a_release_of_a_withdrawn_letter_does_not_drop_the_next_notice() {
    assert!(is_paid_after_a_lost_notice(ToPeer::Release));
}
