//! Open bugs: an honest user who is in time loses a payment, its outcome or a channel.

use tallyfern_sim::{Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::directory::RelayStatus;

use crate::overloads::slow_commits;
use crate::{BALANCE, LONG, hold, left_elsewhere, shown, visit};

const PAYER: usize = 0;
const PAYEE: usize = 1;

/// Wakes both, and waits for the payment to end in either way.
fn assert_delivered(world: &mut World, payee: usize) {
    world.wake(payee);
    world.wake(PAYER);
    let ends = |world: &World| shown!(world, PAYER, Delivered) + shown!(world, PAYER, Refunded);
    assert!(world.run_until(500_000, |world| ends(world) == 1), "it never ends");
    assert_eq!(shown!(world, PAYER, Refunded), 0, "it is refunded though its payee is in time");
}

#[test]
#[should_panic(expected = "it is neither delivered nor refunded")]
fn a_restored_payer_learns_of_a_refund_though_its_relay_is_gone() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    let expiry = hold(&mut world, PAYER, PAYEE, LONG);
    world.kill_relay(0);
    world.restore_from_seed(PAYER);
    world.wake(PAYER);
    assert!(world.run_until(60_000, |world| world.wallet(PAYER).exit_height().is_some()));
    world.sleep(PAYER);
    world.run_to_height(expiry.max(world.wallet(PAYER).exit_height().unwrap()));
    world.wake(PAYER);
    let ends = |world: &World| shown!(world, PAYER, Refunded) + left_elsewhere(world, PAYER);
    assert!(world.run_until(120_000, |world| ends(world) == 1), "it never ends");
    assert_eq!(shown!(world, PAYER, Refunded), 1, "it is neither delivered nor refunded");
}

#[test]
#[should_panic(expected = "the refund waits for a penalty window")]
fn a_restored_payer_has_its_refund_by_the_expiry() {
    let mut world = World::new(Shape { phones: 2, penalty_window: 200, ..Shape::default() });
    let expiry = hold(&mut world, PAYER, PAYEE, Expiry::After(60));
    world.restore_from_seed(PAYER);
    world.wake(PAYER);
    assert!(world.run_until(600_000, |world| shown!(world, PAYER, Refunded) == 1));
    assert!(world.height() <= expiry, "the refund waits for a penalty window");
}

#[test]
fn a_payment_within_a_relay_is_saved_only_if_it_could_follow_its_payee() {
    const NEIGHBOUR: usize = 2;
    let shape = Shape { trunk_balance: BALANCE, phone_balance: 50 * BALANCE, ..Shape::default() };
    let mut world = World::new(Shape { relay_funds: Some(1000 * BALANCE), ..shape });
    for amount in [40 * BALANCE, BALANCE / 10, BALANCE / 11] {
        world.pay(PAYER, NEIGHBOUR, amount, LONG).unwrap();
    }
    visit(&mut world, PAYER);
    assert_eq!((shown!(world, PAYER, Saved), shown!(world, PAYER, Rejected)), (1, 2));
    world.set_status(0, RelayStatus::Draining);
    world.close(NEIGHBOUR).unwrap();
    world.wake(NEIGHBOUR);
    assert!(world.run_until(200_000, |world| shown!(world, NEIGHBOUR, Moved) == 1));
    assert_delivered(&mut world, NEIGHBOUR);
}

#[test]
#[should_panic(expected = "it is refunded though its payee is in time")]
fn a_payee_that_wakes_just_before_the_cutoff_is_paid_though_commits_are_slow() {
    let mut world = World::new(Shape { phones: 2, relays: 1, replicas: 3, ..Shape::default() });
    let expiry = hold(&mut world, PAYER, PAYEE, Expiry::After(60));
    slow_commits(&mut world, 0, 1200);
    world.run_to_height(world.cutoff(expiry) - 1);
    assert_delivered(&mut world, PAYEE);
}

#[test]
fn with_a_real_networks_margins_the_slowest_commits_refund_no_payee_that_is_in_time() {
    let shape = Shape { phones: 2, replicas: 3, margins: Margins::LONG, ..Shape::default() };
    let mut world = World::new(Shape { penalty_window: 1800, ..shape });
    let expiry = hold(&mut world, PAYER, PAYEE, Expiry::After(1260));
    (0..2).for_each(|relay| slow_commits(&mut world, relay, 3000));
    world.run_to_height(world.cutoff(expiry) - 5);
    assert_delivered(&mut world, PAYEE);
    assert_eq!(crate::closers(&world), []);
}

#[test]
fn a_payment_whose_payer_closes_is_still_delivered_at_its_cutoff() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    let expiry = hold(&mut world, PAYER, PAYEE, Expiry::After(200));
    world.close(PAYER).unwrap();
    world.wake(PAYER);
    world.run_to_height(world.cutoff(expiry) - 1);
    assert_eq!(crate::closers(&world).len(), 1);
    assert_delivered(&mut world, PAYEE);
}
