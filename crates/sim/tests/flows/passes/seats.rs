//! What the registrar knows of each wallet's relays, and of the relays' censuses.

use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wire::channel::Sides;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::pass::{Barrier, EarlierChannel};
use tallyfern_wire::phone::{Rejection, ToRelay};
use tallyfern_wire::{Amount, RelayId};

use super::rig::{DAY, MOST, Operator, PAYMENT, REGISTRAR, key_of};
use super::{
    assert_rest_of_day, in_channel, market, offer, refusal, reopen, spend_most_of_day, sync,
};
use crate::shown;

fn is_in_force(operator: &Operator, world: &World, phone: usize) -> bool {
    operator.pass(world, phone).unwrap().is_in_force
}

/// Until a channel at relay-0 has what its close has paid.
fn await_money(world: &mut World, phone: usize) {
    let has_it =
        |it: &World| it.wallet(phone).relay() == RelayId(0) && in_channel(it, phone) > MOST / 2;
    world.wake(phone);
    assert!(world.run_until(900_000, has_it), "its money stays outside");
    world.run_for(10_000);
    world.sleep(phone);
}

/// Whether a payment to the sleeping payee is held for her, and not refunded.
fn is_held(world: &mut World, from: usize, to: usize, amount: Amount) -> bool {
    let refunds = shown!(world, from, Refunded);
    assert_eq!(offer(world, from, to, amount), Ok(()));
    sync(world, from);
    shown!(world, from, Refunded) == refunds
}

#[test]
fn a_suspension_is_in_force_only_once_every_relay_has_named_its_wallets() {
    let mut world = World::new(Shape::default());
    let mut operator = Operator::new(&world);
    operator.set_policy(&mut world, true);
    operator.suspend(&mut world, 1, true);
    assert!(!is_in_force(&operator, &world, 1), "the registrar has never run");
    world.kill_relay(1);
    operator.start(&mut world);
    assert!(!is_in_force(&operator, &world, 1));
    world.start_relay(1);
    world.run_for(10_000);
    assert!(is_in_force(&operator, &world, 1));
    assert_eq!(offer(&mut world, 1, 0, 1), Err(Rejection::Suspended));

    operator.recover(&mut world);
    operator.suspend(&mut world, 0, true);
    assert!(!is_in_force(&operator, &world, 0), "its new key is not listed");
    operator.require_passes(&mut world, true);
    assert!(is_in_force(&operator, &world, 0));
}

#[test]
fn a_stranger_that_joined_while_the_registrar_missed_passes_being_off_is_not_said_to_be_suspended()
{
    let mut world = World::without_channels(Shape { phones: 1, ..Shape::default() });
    let mut operator = Operator::requiring_passes(&mut world);
    operator.stop(&mut world);
    operator.set_policy(&mut world, false);
    world.open(0);
    reopen(&mut world, 0);
    operator.set_policy(&mut world, true);
    operator.suspend(&mut world, 0, true);
    assert!(!is_in_force(&operator, &world, 0));
    operator.start(&mut world);
    assert!(is_in_force(&operator, &world, 0));
}

#[test]
fn a_claim_that_arrives_late_takes_no_seat_from_a_later_one() {
    for stall_ms in [5000, 15_000] {
        let mut world = World::without_channels(Shape { phones: 2, ..Shape::default() });
        let operator = Operator::requiring_passes(&mut world);
        (0..2).for_each(|phone| operator.give(&mut world, phone, "basic"));
        world.open(1);
        reopen(&mut world, 1);
        world.tap(move |frame, _| match (frame.from, frame.to) {
            (Party::Replica(0, _), REGISTRAR) => Action::Delay(stall_ms),
            _ => Action::Pass,
        });
        // It asks relay-0, and then a copy with the same words opens at relay-1.
        world.open(0);
        world.run_for(2500);
        world.sleep(0);
        world.remove_taps();
        let twin = super::start_fresh_copy(&mut world, 0, RelayId(1));
        super::open_with_new_coin(&mut world, twin);
        world.run_for(12_000);
        world.sleep(twin);
        world.run_for(20_000);
        assert_eq!(operator.pass(&world, 0).unwrap().relay, Some(RelayId(1)), "{stall_ms}");
    }
}

#[test]
fn a_refund_at_her_last_relay_frees_her_day() {
    let (mut world, _operator) = market(Shape::default());
    (0..2).for_each(|_| assert_eq!(offer(&mut world, 1, 0, PAYMENT), Ok(())));
    world.set_status(1, RelayStatus::Draining);
    world.close(1).unwrap();
    await_money(&mut world, 1);
    assert_eq!(offer(&mut world, 1, 0, PAYMENT), Err(Rejection::DayLimit));
    world.mine(200);
    world.run_for(20_000);
    assert_eq!(offer(&mut world, 1, 0, PAYMENT), Ok(()));
}

#[test]
fn a_recovered_registrar_starts_no_day_afresh() {
    let (mut world, mut operator) = market(Shape::default());
    operator.give(&mut world, 0, "firm");
    spend_most_of_day(&mut world, 1, 0);
    world.set_status(1, RelayStatus::Draining);
    reopen(&mut world, 1);
    operator.recover(&mut world);
    // Her last relay is the last to report.
    world.tap(|frame, _| match (frame.from, frame.to) {
        (Party::Replica(1, _), REGISTRAR) => Action::Delay(3000),
        _ => Action::Pass,
    });
    operator.require_passes(&mut world, true);
    assert_eq!(offer(&mut world, 1, 0, DAY - 2 * PAYMENT + 1), Err(Rejection::DayLimit));
    world.run_for(30_000);
    assert_rest_of_day(&mut world, 1, 0);
}

#[test]
fn a_balance_counts_once_after_a_hung_relay_has_returned() {
    let (mut world, _operator) = market(Shape::default());
    let hung = world.leader(1).unwrap();
    world.set_paused(hung, true);
    world.close(1).unwrap();
    await_money(&mut world, 1);
    world.set_paused(hung, false);
    world.run_for(30_000);
    assert!(is_held(&mut world, 0, 1, PAYMENT));
}

#[test]
fn a_balance_at_a_relay_that_has_ended_counts_no_more() {
    let (mut world, _operator) = market(Shape::default());
    let twin = super::start_fresh_copy(&mut world, 1, RelayId(0));
    super::open_with_new_coin(&mut world, twin);
    world.run_for(3000);
    assert_eq!(refusal(&world, 1), Some(&*Barrier::Balance.to_string()));
    world.end_twin(1);
    world.set_status(1, RelayStatus::Abandoned);
    world.kill_relay(1);
    world.close(1).unwrap();
    await_money(&mut world, 1);
    assert!(is_held(&mut world, 0, 1, 1));
}

/// Only the relay that has reported an open channel can report its end.
#[test]
#[should_panic = "her balance counts twice"]
fn a_balance_counts_no_more_once_its_channel_has_closed_while_its_relay_is_down() {
    let (mut world, _operator) = market(Shape::default());
    let twin = super::start_fresh_copy(&mut world, 1, RelayId(0));
    super::open_with_new_coin(&mut world, twin);
    world.run_for(3000);
    world.end_twin(1);
    world.kill_relay(1);
    world.close(1).unwrap();
    world.wake(1);
    let has_moved = world.run_until(400_000, |it| {
        in_channel(it, 1) > MOST / 2 && it.wallet(1).relay() == RelayId(0)
    });
    assert!(has_moved || world.wallet(1).balance().on_chain > MOST / 2, "her close has not paid");
    assert!(has_moved, "her balance counts twice");
}

/// Phone 1 has slept while its relay was abandoned, and passes went on.
fn after_an_abandonment() -> (World, Operator) {
    let mut world = World::new(Shape::default());
    world.set_status(1, RelayStatus::Abandoned);
    world.kill_relay(1);
    let operator = Operator::requiring_passes(&mut world);
    assert!(operator.pass(&world, 1).is_none());
    (world, operator)
}

#[test]
fn a_customer_of_a_relay_that_ended_before_passes_went_on_gets_the_first_tier() {
    for is_restored in [false, true] {
        let (mut world, operator) = after_an_abandonment();
        is_restored.then(|| world.restore_from_seed(1));
        world.wake(1);
        assert!(world.run_until(900_000, |it| it.wallet(1).pass().is_some()), "{is_restored}");
        assert_eq!(operator.pass(&world, 1).unwrap().tier, "basic");
    }
}

#[test]
fn a_permit_that_is_not_the_wallets_own_earns_no_pass() {
    let (mut world, operator) = after_an_abandonment();
    let (thief, key) = (key_of(&world, 1), world.env.shape.seed_of(Party::Phone(1)).coin_key());
    let mut forgeries = 0;
    world.tap(move |frame, _| {
        let mut said: Vec<ToRelay> = if frame.to.relay().is_some() && frame.from == Party::Phone(1)
        {
            frame.messages()
        } else {
            Vec::new()
        };
        for message in &mut said {
            let ToRelay::HadChannel(it) = message else { continue };
            let Sides { host, guest } = it.keys();
            **it = EarlierChannel::sign(thief, it.ticket, (host, &key), it.funding);
            forgeries += 1;
            // The first has a key that the tag is not made from, and the others no signature of the true one.
            it.guest = if forgeries > 1 { guest } else { it.guest };
            frame.set_messages(&said);
            break;
        }
        Action::Pass
    });
    world.wake(1);
    world.run_for(200_000);
    assert!(world.wallet(1).relay() == RelayId(0) && operator.pass(&world, 1).is_none());
}
