//! A payee that claims hundreds of payments in each round trip, over a nap and a change of leader.

use tallyfern_sim::{Action, Death, Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::phone::{ToPhone, ToRelay};

use crate::scene::*;

const RTT_MS: u64 = 400;
const BATCH: usize = 400;

fn save_batch(world: &mut World) {
    let saved = shown!(world, PAYER, Saved) + BATCH;
    (0..BATCH).for_each(|_| _ = world.pay(PAYER, PAYEE, 100, DAY).unwrap());
    wait(world, |world| shown!(world, PAYER, Saved) == saved);
}

/// Both phones are awake, and the payee has just had one batch.
fn busy_world(replicas: usize) -> World {
    let mut world = new_world(Shape { phone_rtt_ms: RTT_MS, replicas, ..shape() });
    world.wake(PAYER);
    world.wake(PAYEE);
    save_batch(&mut world);
    wait(&mut world, |world| shown!(world, PAYEE, Received) == BATCH);
    world
}

#[test]
fn a_busy_payees_backlog_after_a_nap_is_drafted_with_its_letters() {
    let mut world = busy_world(1);
    world.run_for(2 * RTT_MS);
    world.sleep(PAYEE);
    save_batch(&mut world);
    world.delay(PAYERS_RELAY, PAYEES_RELAY, 60);
    let down = Heard::between(&mut world, DOWN);
    world.wake(PAYEE);
    wait(&mut world, |world| shown!(world, PAYEE, Received) == 2 * BATCH);
    assert_eq!(down.times(has_blank_locks), down.times(is_welcome));
    assert_eq!(down.count(is_claim_draft), 1);
    finish_with_no_close(&mut world);
}

#[test]
fn a_new_leader_shows_all_the_letters_of_a_large_claim_so_that_it_is_not_cancelled() {
    let mut world = busy_world(3);
    save_batch(&mut world);
    let leader = world.leader(1).unwrap();
    let has_large_claim = |it: &ToPhone| matches!(it, ToPhone::Step(it) if it.commitment.is_some());
    wait(&mut world, |world| {
        world.hosted_channel(PAYEE).newest_state().claimed_hashes().count() > 200
    });
    lose(&mut world, (leader, Party::Phone(PAYEE)), has_large_claim);
    world.kill(leader, Death::PowerCut);
    world.tap(|frame, _| {
        let is_up = frame.from == Party::Phone(PAYEE) && frame.to.relay().is_some();
        let gives_up = |it: &ToRelay| matches!(it, ToRelay::CancelClaims(_) | ToRelay::Refuse(_));
        assert!(!is_up || !frame.messages().iter().any(gives_up));
        Action::Pass
    });
    wait(&mut world, |world| shown!(world, PAYEE, Received) == 2 * BATCH);
    finish_with_no_close(&mut world);
}

#[test]
fn a_draft_that_was_signed_before_a_nap_is_backed_though_a_backlog_has_come_since() {
    let mut world = busy_world(1);
    world.run_for(2 * RTT_MS);
    world.sleep(PAYEE);
    // Their lives are longer, so they are last in the mailbox.
    let longer = Expiry::After(2 * 43_200);
    (0..30).for_each(|_| _ = world.pay(PAYER, PAYEE, 100, longer).unwrap());
    wait(&mut world, |world| shown!(world, PAYER, Saved) == BATCH + 30);
    sign_unheard(&mut world);
    assert!(world.hosted_channel(PAYEE).has_blank_draft());
    save_batch(&mut world);
    world.wake(PAYEE);
    wait(&mut world, |world| shown!(world, PAYEE, Received) == 2 * BATCH + 30);
    assert_eq!(world.leader_status(1).claims.missed, 0);
    finish_with_no_close(&mut world);
}

fn stream(world: &mut World, for_ms: u64) {
    for _ in 0..for_ms / 50 {
        (0..10).for_each(|_| _ = world.pay(PAYER, PAYEE, 100, DAY).unwrap());
        world.run_for(50);
    }
}

#[test]
fn a_takeover_costs_a_busy_payee_no_blank_draft() {
    let mut world = busy_world(3);
    let payers_leader = world.leader(0).unwrap();
    for replica in (0..3).map(|it| Party::Replica(1, it)) {
        world.delay(payers_leader, replica, 40);
        world.delay(replica, payers_leader, 40);
    }
    stream(&mut world, 3000);
    world.kill(world.leader(1).unwrap(), Death::PowerCut);
    stream(&mut world, 3000);
    let claims = world.leader_status(1).claims;
    assert!(claims.short > 0 && (claims.long, claims.missed) == (0, 0), "{claims:?}");
}
