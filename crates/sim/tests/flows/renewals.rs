//! A long-lived channel is spliced, so that its towers can drop its records.

mod busy;

use tallyfern_sim::{Party, Shape, World};
use tallyfern_wallet::Event;
use tallyfern_wire::Height;
use tallyfern_wire::limits::MAX_RENEWAL_ROUND_TRIP_MS;

use crate::{LONG, shown, visit};

const PAYER: usize = 0;
const PAYEE: usize = 1;
const AGE: Height = 150;
const PAYMENTS: usize = 52;

fn pay(world: &mut World) {
    world.pay(PAYER, PAYEE, 1000, LONG).unwrap();
    visit(world, PAYER);
}

/// Each payment takes two updates of the payee's channel, which is then due by its age.
fn aged(payments: usize) -> World {
    let shape = Shape { phones: 2, renew_after_blocks: Some(AGE), ..Shape::default() };
    let mut world = World::new(shape);
    let due = world.height() + AGE;
    world.wake(PAYEE);
    for paid in 1..=payments {
        pay(&mut world);
        assert!(world.run_until(30_000, |world| shown!(world, PAYEE, Received) == paid));
    }
    visit(&mut world, PAYEE);
    assert_eq!(shown!(world, PAYEE, Spliced), 0, "it is too young");
    world.run_to_height(due);
    world
}

fn stay(world: &mut World) {
    world.wake(PAYEE);
    world.run_for(20_000);
    world.sleep(PAYEE);
}

fn records(world: &World) -> Vec<u64> {
    world.tower_statuses().map(|it| it.records).collect()
}

#[test]
fn a_worn_channel_is_renewed_for_no_fee_once_its_payee_is_paid_and_its_records_go_when_buried() {
    let mut world = aged(PAYMENTS);
    pay(&mut world);
    stay(&mut world);
    let is_news = |it: &&Event| matches!(it, Event::Received { .. } | Event::Spliced { .. });
    let last: Vec<_> = world.events(PAYEE).filter(is_news).skip(PAYMENTS).collect();
    assert!(
        matches!(last[..], [Event::Received { .. }, Event::Spliced { fee: 0, withdrawn: 0 }]),
        "{last:?}"
    );
    pay(&mut world);
    stay(&mut world);
    assert_eq!([shown!(world, PAYEE, Received), shown!(world, PAYEE, Spliced)], [PAYMENTS + 2, 1]);

    let before = records(&world);
    world.run_to_height(world.height() + 50);
    assert_eq!(records(&world), before, "a reorg could still bring the old channel back");
    let has_dropped = |world: &World| {
        records(world).iter().zip(&before).all(|(now, then)| now + 2 * PAYMENTS as u64 <= *then)
    };
    assert!(world.run_until(1_000_000, has_dropped), "{:?} of {before:?}", records(&world));
}

#[test]
fn an_old_channel_with_few_records_is_left_alone() {
    let mut world = aged(3);
    pay(&mut world);
    stay(&mut world);
    assert_eq!([shown!(world, PAYEE, Received), shown!(world, PAYEE, Spliced)], [4, 0]);
}

fn payers_splices(delay_ms: u64) -> usize {
    let mut world = aged(2 * PAYMENTS);
    world.delay(Party::Phone(PAYER), world.leader(0).unwrap(), delay_ms);
    world.pay(PAYER, PAYEE, 1000, LONG).unwrap();
    world.wake(PAYER);
    world.run_for(30_000);
    stay(&mut world);
    let paid = [shown!(world, PAYER, Delivered), shown!(world, PAYEE, Received)];
    assert_eq!(paid, [2 * PAYMENTS + 1; 2]);
    shown!(world, PAYER, Spliced)
}

#[test]
fn a_worn_channel_that_only_pays_is_renewed_unless_its_link_is_slow() {
    assert_eq!([0, MAX_RENEWAL_ROUND_TRIP_MS + 100].map(payers_splices), [1, 0]);
}
