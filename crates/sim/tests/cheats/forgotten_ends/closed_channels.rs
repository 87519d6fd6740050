//! A payer's channel closes while no tower takes the page of a delivery.

use tallyfern_sim::{Death, Disk};

use super::*;

#[test]
fn a_delivery_that_is_shown_in_a_closed_channel_with_no_towers_is_not_undone() {
    let mut world = world();
    let expiry = hold(&mut world, FAR);
    let hash = payment_secret(&world, PAYER, 0).preimage().hash();
    let with_hold = world.hosted_channel(PAYER);
    let to_payee = (RELAY, Party::Phone(PAYEE));
    world.withhold_verdicts(to_payee);
    world.rewrite((RELAY, PHONE), |all| all.retain(|it| !matches!(it, ToPhone::Step(_))));
    world.rewrite((PHONE, RELAY), |all| all.retain(|it| !matches!(it, ToRelay::Page { .. })));
    [PAYEE, PAYER].into_iter().for_each(|phone| visit(&mut world, phone));
    TOWERS.into_iter().for_each(|tower| world.kill(tower, Death::Crash));
    world.partition(&[&[Party::Chain], &[RELAY]]);
    assert!(world.confirm_instead(Job::new(&with_hold).commitment(world.ledger())));
    world.wake(PAYER);
    let is_delivered = |it: &Event| matches!(it, Event::Delivered { .. });
    let was_shown = world.run_until(60_000, |world| shows(world, PAYER, is_delivered));

    lose_phone(&mut world, PAYER);
    TOWERS.into_iter().for_each(|tower| world.start(tower, Disk::Kept));
    world.rewrite((RELAY, PHONE), |all| all.retain(|it| !matches!(it, ToPhone::Outcome(_))));
    world.wake(PAYER);
    wait(&mut world, |world| shows(world, PAYER, |it| matches!(it, Event::Restored { .. })));
    outwait(&mut world, expiry);
    let heard = overhear::<ToRelay>(&mut world, (PHONE, RELAY));
    let outcome = Outcome { ending: Ending::RefundedInDoubt(hash), decided: expiry };
    wait(&mut world, |world| world.env.connection(RELAY, PHONE).is_some());
    assert!(say(&mut world.env, RELAY, PHONE, &ToPhone::Outcome(outcome)));
    world.run_for(1000);
    let has_token = heard.take().iter().any(|it| matches!(it, ToRelay::RefundToken(..)));
    assert!(!(was_shown && has_token), "a delivered payment is undone");
}
