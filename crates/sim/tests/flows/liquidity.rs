use tallyfern_sim::{Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::channel::Side;
use tallyfern_wire::peer::ToPeer;

use crate::{AMOUNT, LONG, hold, run_until_dropped, shown, visit};

#[test]
fn a_payee_with_too_little_room_is_paid_within_30_seconds_at_a_round_trip_of_two() {
    // Room for none of the payments or for some, and a wake at each moment of a block.
    for (phone_room, pause_ms) in
        [0, 2 * AMOUNT].into_iter().flat_map(|it| (0..8).map(move |at| (it, 250 * at)))
    {
        let mut world =
            World::new(Shape { phones: 2, phone_room, phone_rtt_ms: 2000, ..Shape::default() });
        (0..4).for_each(|_| _ = hold(&mut world, 0, 1, LONG));
        world.run_for(pause_ms);
        let woke_ms = world.now_ms();
        world.wake(1);
        let is_paid = world.run_until(60_000, |world| shown!(world, 1, Received) == 4);
        let waited_ms = world.now_ms() - woke_ms;
        assert!(is_paid && waited_ms <= 30_000, "{waited_ms} ms with a room of {phone_room}");
        world.finish();
    }
}

#[test]
fn a_relay_opens_a_trunk_for_a_debt_that_no_other_can_take() {
    let (large, relay_funds) = (2_000_000, Some(40_000_000));
    let (phone_balance, phone_room) = (2 * large, large);
    let mut world =
        World::new(Shape { phones: 2, phone_balance, phone_room, relay_funds, ..Shape::default() });
    let [payers, payees] = [0, 1].map(|relay| Party::Replica(relay, 0));
    let expiry = world.height() + 50;
    world.pay(0, 1, large, Expiry::At(expiry)).unwrap();
    visit(&mut world, 0);
    world.wake(1);
    run_until_dropped(&mut world, move |frame| {
        (frame.from, frame.to) == (payers, payees)
            && frame.messages().iter().any(|it| matches!(it, ToPeer::Verdict(..)))
    });
    // The one trunk that fits the payment closes, and the delivered payment's lock times out.
    world.partition(&[&[payers], &[payees]]);
    visit(&mut world, 1);
    world.kill_relay(1);
    world.run_to_height(expiry + 1);
    world.finish();
    assert!(world.rarities().contains(&"repayments by a relay"));
}

#[test]
fn a_payment_between_two_phones_of_one_relay_follows_the_payee_that_leaves_it() {
    let mut world = World::new(Shape::default());
    hold(&mut world, 0, 2, LONG);
    visit(&mut world, 2);
    assert!(world.steal(2, Side::Host));
    hold(&mut world, 0, 2, LONG);
    world.wake(2);
    assert!(world.run_until(45_000, |world| shown!(world, 2, Received) == 2));
    world.finish();
}
