//! Trunk locks that a payee's relay asks for before the payee has released them.

use tallyfern_sim::cheats::{edit, say};
use tallyfern_sim::{Action, Death, Party, Shape};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::codec;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::ToPhone;

use crate::scene::*;

const BOUND: usize = 512;
const PEERS: (Party, Party) = (PAYEES_RELAY, PAYERS_RELAY);

fn is_advance(message: &ToPeer) -> bool {
    matches!(message, ToPeer::Advance(_))
}

#[test]
fn a_peer_gets_only_so_many_locks_with_no_token() {
    // Near the cutoff they wait for a read of the tip, and count while they do.
    for expiry in [DAY, Expiry::After(100)] {
        let mut world = new_world(Shape { phones: 3, ..shape() });
        for payer in [PAYER, 2] {
            (0..300).for_each(|_| _ = world.pay(payer, PAYEE, 10, expiry).unwrap());
            visit(&mut world, payer);
        }
        let advances = world.env.history.events.iter().filter_map(|it| match it.what {
            Event::Saved { hash, .. } => Some(codec::encode(&ToPeer::Advance(hash))),
            _ => None,
        });
        let (frame, link) = (advances.flatten().collect(), world.env.connection(PEERS.0, PEERS.1));
        let answers = Heard::between(&mut world, (PEERS.1, PEERS.0));
        world.env.inject(link.unwrap(), frame);
        world.run_until_quiet();
        assert_eq!(answers.count(|it| matches!(it, ToPeer::ReleaseRefused(_))), 600 - BOUND);
        visit(&mut world, PAYEE);
        assert_eq!(shown!(world, PAYEE, Received), 600);
        finish_with_no_close(&mut world);
    }
}

#[test]
fn a_lock_that_is_refused_in_advance_comes_with_the_release() {
    let mut world = new_world(shape());
    hold(&mut world, PAYER, PAYEE, LONG);
    let (peer, down) = (Heard::between(&mut world, PEERS), Heard::between(&mut world, DOWN));
    world.tap(|frame, env| {
        if (frame.from, frame.to) == PEERS {
            edit(frame, |all| {
                for advance in all.extract_if(.., |it| is_advance(it)) {
                    let ToPeer::Advance(hash) = advance else { unreachable!() };
                    say(env, PEERS.1, PEERS.0, &ToPeer::ReleaseRefused(hash));
                }
            });
        }
        Action::Pass
    });
    world.wake(PAYEE);
    wait(&mut world, |world| shown!(world, PAYEE, Received) == 1);
    let trips = (world.now_ms() - down.times(is_welcome)[0]) / world.env.shape.phone_rtt_ms;
    assert_eq!((trips, peer.count(is_advance)), (3, 1));
    finish_with_no_close(&mut world);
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
    assert_eq!((peer.count(is_advance), trunk_locks(&world)), (0, 0));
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
