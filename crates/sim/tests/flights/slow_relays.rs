//! A payer's relay that is slow holds up its own payments, and as few others as can be.

use tallyfern_sim::{Shape, World};

use crate::scene::*;

const RTT_MS: u64 = 400;
const LAG_MS: u64 = 600;
/// At a third relay, which stays quick.
const QUICK_PAYER: usize = 2;

fn world_with_slow_relay() -> World {
    let mut world = new_world(Shape { phones: 3, relays: 3, phone_rtt_ms: RTT_MS, ..shape() });
    world.delay(PAYERS_RELAY, PAYEES_RELAY, LAG_MS);
    world
}

fn hold_one_of_each(world: &mut World) {
    for payer in [PAYER, QUICK_PAYER] {
        hold(world, payer, PAYEE, DAY);
    }
    world.run_for(4 * LAG_MS);
}

fn round_trips_to_next_payment(world: &mut World) -> u64 {
    let (began_ms, before) = (world.now_ms(), shown!(world, PAYEE, Received));
    wait(world, |world| shown!(world, PAYEE, Received) > before);
    (world.now_ms() - began_ms) / RTT_MS
}

#[test]
fn once_a_relay_has_been_slow_a_wake_claims_the_other_payments_without_waiting_for_it() {
    let mut world = world_with_slow_relay();
    let round_trips = [2, 4].map(|all| {
        hold_one_of_each(&mut world);
        let down = Heard::between(&mut world, DOWN);
        world.wake(PAYEE);
        wait(&mut world, |_| down.count(is_welcome) > 0);
        let round_trips = round_trips_to_next_payment(&mut world);
        wait(&mut world, |world| shown!(world, PAYEE, Received) == all);
        visit(&mut world, PAYEE);
        round_trips
    });
    // They count from the greeting, which is half a round trip into the wake.
    assert!(round_trips[0] > 2 && round_trips[1] == 2, "{round_trips:?}");
    assert_eq!(world.leader_status(1).claims.missed, 1);
    finish_with_no_close(&mut world);
}

#[test]
fn a_late_lock_costs_a_till_no_blank_drafts_for_the_letters_of_other_relays() {
    let mut world = world_with_slow_relay();
    hold_one_of_each(&mut world);
    [PAYER, QUICK_PAYER, PAYEE].into_iter().for_each(|phone| world.wake(phone));
    wait(&mut world, |world| shown!(world, PAYEE, Received) == 2);
    world.run_for(2 * RTT_MS);
    assert_eq!(world.leader_status(1).claims.missed, 1);
    let down = Heard::between(&mut world, DOWN);
    world.pay(QUICK_PAYER, PAYEE, AMOUNT, DAY).unwrap();
    wait(&mut world, |world| shown!(world, PAYEE, Received) == 3);
    assert_eq!(down.count(has_blank_locks), 1);
    finish_with_no_close(&mut world);
}
