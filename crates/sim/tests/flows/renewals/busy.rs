//! A channel whose records near the towers' bound for one channel.

use tallyfern_sim::{Action, Death, Disk, Party, Shape, World};
use tallyfern_tower::Quotas;
use tallyfern_wire::phone::ToRelay;

use super::{PAYEE, PAYER, pay};
use crate::shown;

/// About 48 payments of a payee's.
const QUOTA_BYTES: u64 = 24_000;

fn quotas(ticket_bytes: u64) -> Quotas {
    Quotas { ticket_bytes, ..Quotas::UNLIMITED }
}

fn with_a_till(tower_quotas: Quotas) -> World {
    let mut world = World::new(Shape { phones: 2, tower_quotas, ..Shape::default() });
    [PAYER, PAYEE].into_iter().for_each(|phone| world.wake(phone));
    world
}

/// Tells whether the till has it in 30 s.
fn sell(world: &mut World) -> bool {
    let before = shown!(world, PAYEE, Received);
    world.pay(PAYER, PAYEE, 100, crate::LONG).unwrap();
    world.run_until(30_000, |world| shown!(world, PAYEE, Received) > before)
}

#[test]
fn a_till_that_is_never_idle_is_renewed_before_its_towers_are_full() {
    let mut world = with_a_till(quotas(QUOTA_BYTES));
    (0..60).for_each(|sale| assert!(sell(&mut world), "sale {sale} is not paid"));
    assert_eq!(shown!(world, PAYEE, Spliced), 2, "it is renewed at each half");
    world.finish();
}

#[test]
fn a_channel_that_is_over_its_quota_already_gets_its_payment_and_is_renewed() {
    let mut world = with_a_till(Quotas::UNLIMITED);
    (0..30).for_each(|_| assert!(sell(&mut world)));
    world.env.shape.tower_quotas = quotas(QUOTA_BYTES / 4);
    for tower in (0..3).map(Party::Tower) {
        world.kill(tower, Death::Crash);
        world.start(tower, Disk::Kept);
    }
    (0..3).for_each(|sale| assert!(sell(&mut world), "sale {sale} is not paid"));
    assert_eq!(shown!(world, PAYEE, Spliced), 1);
    world.finish();
}

/// The phone answers no invitation.
#[test]
fn a_channel_that_is_not_renewed_starts_no_claim_in_its_last_eighth_and_can_withdraw() {
    let mut world = with_a_till(quotas(QUOTA_BYTES));
    world.tap(|frame, _| {
        let asks = |it: &ToRelay| matches!(it, ToRelay::Request { .. });
        let is_request = frame.from == Party::Phone(PAYEE) && frame.to.relay().is_some();
        if is_request && frame.messages().iter().any(asks) { Action::Cut } else { Action::Pass }
    });
    let sales = (0..60).take_while(|_| sell(&mut world)).count();
    assert!(sales < 60 && shown!(world, PAYEE, Pending) == sales, "a claim is stuck");
    world.remove_taps();
    world.withdraw(PAYEE, 5000).unwrap();
    pay(&mut world);
    world.finish();
    assert_eq!(crate::closers(&world), []);
}
