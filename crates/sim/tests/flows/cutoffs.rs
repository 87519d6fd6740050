//! R21: no release is taken past the cutoff, however old the relay's news of the chain is.

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_sim::cheats::say;
use tallyfern_sim::{Death, Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::Height;
use tallyfern_wire::phone::{ToPhone, ToRelay};

use crate::{AMOUNT, BALANCE, hold, shown, visit};

/// Too far from its cutoff for a release to wait for the chain.
const FAR: Expiry = Expiry::After(150);
const NEAR: Expiry = Expiry::After(45);

/// Both phones at one relay, and each at its own. Gives the cutoff of a held payment.
fn worlds(replicas: usize, expiry: Expiry) -> impl Iterator<Item = (World, Height)> {
    [1, 2].into_iter().map(move |relays| {
        let mut world = World::new(Shape { relays, replicas, phones: 2, ..Shape::default() });
        let expiry = hold(&mut world, 0, 1, expiry);
        let cutoff = world.cutoff(expiry);
        (world, cutoff)
    })
}

fn replicas(world: &World) -> Vec<Party> {
    (0..world.env.shape.relays).flat_map(|relay| world.env.shape.replicas_of(relay)).collect()
}

/// Unlike a broken link, this gives a relay no sign.
fn delay_chain(world: &mut World, blocks: u64) {
    let delay_ms = blocks * world.env.shape.block_ms;
    replicas(world).into_iter().for_each(|relay| world.delay(Party::Chain, relay, delay_ms));
}

/// The payee wakes now, and the relays catch up within `blocks`.
#[track_caller]
fn assert_refused(mut world: World, blocks: Height) {
    let state = |world: &World| world.wallet(1).channel().unwrap().newest_state().number;
    let before = state(&world);
    world.wake(1);
    world.run_for(3000);
    assert_eq!(state(&world), before, "no claim lock is offered");
    assert_eq!(world.env.history.releases.len(), 1, "the payee tries");
    delay_chain(&mut world, 0);
    world.run_to_height(world.height() + blocks + 1);
    visit(&mut world, 0);
    assert_eq!((shown!(world, 1, Pending), shown!(world, 0, Refunded)), (0, 1));
    assert_eq!(world.wallet(0).balance().spendable, BALANCE);
    world.finish();
}

#[test]
fn a_relay_that_has_not_heard_of_the_block_past_the_cutoff_takes_no_release() {
    for (mut world, cutoff) in worlds(1, NEAR) {
        world.run_to_height(cutoff);
        world.run_for(1500);
        delay_chain(&mut world, 5);
        world.run_to_height(cutoff + 1);
        assert_refused(world, 5);
    }
}

#[test]
fn an_answer_that_was_asked_for_before_the_release_came_does_not_serve_it() {
    for woken_ms in (0..1000).step_by(100) {
        for (mut world, cutoff) in worlds(1, NEAR) {
            let relays = replicas(&world);
            relays.into_iter().for_each(|relay| world.delay(Party::Chain, relay, 1500));
            world.run_to_height(cutoff);
            world.run_for(woken_ms);
            world.mine(1);
            assert_refused(world, 1);
        }
    }
}

#[test]
fn a_relay_that_was_paused_does_not_take_a_queued_heartbeat_for_news() {
    for (mut world, cutoff) in worlds(1, FAR) {
        replicas(&world).into_iter().for_each(|relay| world.set_paused(relay, true));
        world.run_for(1500);
        delay_chain(&mut world, 10);
        world.mine(cutoff + 1 - world.height());
        world.run_for(5000);
        replicas(&world).into_iter().for_each(|relay| world.set_paused(relay, false));
        assert_refused(world, 10);
    }
}

#[test]
fn a_new_leader_does_not_take_the_first_tip_that_it_hears_for_news() {
    for (mut world, cutoff) in worlds(3, FAR) {
        delay_chain(&mut world, 5);
        let leaders: Vec<_> =
            (0..world.env.shape.relays).filter_map(|it| world.leader(it)).collect();
        leaders.iter().for_each(|&leader| world.kill(leader, Death::Crash));
        world.run_for(9000);
        world.mine(cutoff + 1 - world.height());
        assert!(world.run_until(5000, |world| world.leader(0).is_some()));
        assert_refused(world, 5);
    }
}

#[test]
fn a_refused_release_is_tried_again_and_each_try_is_judged_anew() {
    for is_back_in_time in [true, false] {
        for (mut world, cutoff) in worlds(1, NEAR) {
            world.run_to_height(cutoff - 5);
            let payers_relay = Party::Replica(0, 0);
            world.partition(&[&[Party::Chain], &[payers_relay]]);
            world.wake(1);
            world.run_to_height(if is_back_in_time { cutoff - 2 } else { cutoff + 1 });
            assert_eq!((world.env.history.releases.len(), shown!(world, 1, Pending)), (1, 0));
            world.heal();
            world.run_to_height(cutoff + 3);
            assert_eq!(shown!(world, 1, Received), usize::from(is_back_in_time));
            world.finish();
        }
    }
}

#[test]
fn a_relay_in_mid_reorg_takes_no_payment_whose_cutoff_it_has_seen_pass() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    world.run_to_height(world.height() + 10);
    world.wake(0);
    world.run_until_quiet();
    // The relay takes this long over each block of the new branch.
    world.env.weather.disk_ms = 150;
    world.reorg(5);
    world.run_for(100);
    let expiry = world.height() + world.margins().cutoff_blocks() - 2;
    world.pay(0, 1, AMOUNT, Expiry::At(expiry)).unwrap();
    world.run_for(5000);
    assert_eq!((shown!(world, 0, Saved), shown!(world, 0, Rejected)), (0, 1));
    world.finish();
}

/// The payee's session outlives the cutoff.
#[test]
fn a_letter_that_an_awake_payee_never_releases_is_refunded_at_the_cutoff() {
    for (mut world, _) in worlds(1, FAR) {
        let (phone, relay) = (Party::Phone(1), Party::Replica(world.env.shape.relay_of(1), 0));
        let told = Rc::new(Cell::new(0));
        let letters = told.clone();
        world.rewrite((relay, phone), move |all| {
            let shown = all.iter().filter(|it| matches!(it, ToPhone::Letter(_)));
            letters.set(letters.get() + shown.count());
            all.retain(|it| !matches!(it, ToPhone::Draft(_)));
        });
        // The relay hears the phone all the while, but no release.
        world.rewrite((phone, relay), |all| all.retain(|it| !matches!(it, ToRelay::Release(_))));
        world.wake(1);
        world.wake(0);
        world.run_until_quiet();
        let expiry = world.height() + world.margins().cutoff_blocks() + 2;
        world.pay(0, 1, AMOUNT, Expiry::At(expiry)).unwrap();
        assert!(world.run_until(1000, |_| told.get() == 2));
        assert!(say(&mut world.env, phone, relay, &ToRelay::Ping));
        world.run_to_height(world.cutoff(expiry) + 1);
        world.run_for(1000);
        assert_eq!(shown!(world, 0, Refunded), 1);
    }
}
