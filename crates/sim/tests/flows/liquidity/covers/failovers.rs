//! A change of leader at either relay gets no payment rejected.

use tallyfern_sim::{Death, Party};
use tallyfern_wallet::Expiry;

use super::*;
use crate::shown;

const PAYER: usize = 0;
const PAYEE: usize = 2;

/// The payee's relay has two rich peers.
fn three_relays() -> World {
    let mut world = World::new(Shape { replicas: 3, ..shape(3, 3, 10_000_000) });
    (0..2).for_each(|relay| fund(&mut world, relay, [200_000_000]));
    run_blocks(&mut world, 20);
    world
}

/// The payments are more than the statement allows. `later` happens 10 s after they are offered.
fn rejected_after(fault: impl Fn(&mut World), later: impl Fn(&mut World)) -> usize {
    const PAYMENTS: usize = 35;
    let mut world = three_relays();
    fault(&mut world);
    for _ in 0..PAYMENTS {
        world.pay(PAYER, PAYEE, 100_000, Expiry::After(20_000)).unwrap();
    }
    world.wake(PAYER);
    world.run_for(10_000);
    later(&mut world);
    let answers = |it: &World| shown!(it, PAYER, Saved) + shown!(it, PAYER, Rejected);
    assert!(world.run_until(PROMISE_MS, |it| answers(it) == PAYMENTS));
    shown!(world, PAYER, Rejected)
}

fn cut_power(world: &mut World, relay: u16) -> Party {
    let leader = world.leader(relay).unwrap();
    world.kill(leader, Death::PowerCut);
    leader
}

#[test]
fn control_a_relay_that_stays_down_has_payments_beyond_its_statement_rejected() {
    assert!(rejected_after(|it| it.kill_relay(2), |_| {}) > 0);
}

#[test]
fn a_lost_site_gets_no_payment_beyond_a_statement_rejected() {
    assert_eq!(rejected_after(|it| (0..3).for_each(|relay| _ = cut_power(it, relay)), |_| {}), 0);
}

#[test]
fn ten_seconds_with_no_leader_get_no_payment_beyond_a_statement_rejected() {
    assert_eq!(rejected_after(|it| it.kill_relay(2), |it| it.start_relay(2)), 0);
}

#[test]
fn a_new_leader_saves_a_payment_within_a_statement_without_asking() {
    let mut world = three_relays();
    world.kill_relay(2);
    let old = cut_power(&mut world, 0);
    assert!(world.run_until(PROMISE_MS, |it| it.leader(0).is_some_and(|it| it != old)));
    assert_eq!(offer(&mut world, PAYER, PAYEE, &[100_000]), 100_000);
}
