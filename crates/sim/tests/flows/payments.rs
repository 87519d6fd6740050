use tallyfern_sim::{Party, Shape, World};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::phone::ToPhone;

use crate::{AMOUNT, BALANCE, FEE, LONG, closers, hold, shown, visit};

#[test]
fn phones_that_are_never_awake_together_pay_across_relays_and_within_one() {
    for (payee, replicas) in [(1, 1), (2, 1), (1, 3)] {
        let mut world = World::new(Shape { replicas, ..Shape::default() });
        hold(&mut world, 0, payee, LONG);
        visit(&mut world, payee);
        assert_eq!(world.wallet(payee).balance().spendable, BALANCE + AMOUNT);
        visit(&mut world, 0);
        assert_eq!(shown!(world, 0, Delivered), 1);
        assert_eq!(world.wallet(0).balance().channel, BALANCE - AMOUNT - FEE);
        world.finish();
        assert_eq!(closers(&world), []);
    }
}

#[test]
fn a_payment_is_taken_at_its_cutoff_and_refunded_one_block_later() {
    for is_late in [false, true] {
        let mut world = World::new(Shape::default());
        let expiry = hold(&mut world, 0, 1, Expiry::After(36));
        world.run_to_height(world.cutoff(expiry) + u32::from(is_late));
        visit(&mut world, 1);
        visit(&mut world, 0);
        assert_eq!(shown!(world, 1, Received), usize::from(!is_late));
        let refund = Event::Refunded { id: 0, decided: world.cutoff(expiry) + 1 };
        assert_eq!(world.events(0).any(|event| *event == refund), is_late);
        assert_eq!(world.wallet(0).balance().spendable == BALANCE, is_late);
        world.finish();
    }
}

#[test]
fn paying_takes_two_round_trips_beside_the_dial_and_being_paid_three() {
    const RTT_MS: u64 = 400;
    let mut world = World::new(Shape { phone_rtt_ms: RTT_MS, replicas: 3, ..Shape::default() });
    let round_trips = |world: &mut World, phone, is_done: fn(&Event) -> bool| {
        let woke_ms = world.now_ms();
        world.wake(phone);
        assert!(world.run_until(20_000, |world| world.events(phone).any(is_done)));
        // What the servers add is far less than half a round trip.
        let count = (world.now_ms() - woke_ms + RTT_MS / 2) / RTT_MS;
        visit(world, phone);
        count
    };
    // A wallet guesses the height from the last that it has heard.
    visit(&mut world, 0);
    world.run_for(600_000);
    world.pay(0, 1, AMOUNT, Expiry::After(43_200)).unwrap();
    assert_eq!(round_trips(&mut world, 0, |event| matches!(event, Event::Saved { .. })), 1 + 2);
    assert_eq!(round_trips(&mut world, 1, |event| matches!(event, Event::Received { .. })), 1 + 3);
}

#[test]
fn a_till_gets_thousands_of_letters_within_30_seconds() {
    const PAYERS: usize = 4;
    const EACH: usize = 600;
    let mut world = World::new(Shape { phones: PAYERS + 1, ..Shape::default() });
    for payer in 1..=PAYERS {
        for number in 0..EACH as u32 {
            world.pay(payer, 0, 100, Expiry::After(80 + number)).unwrap();
        }
        visit(&mut world, payer);
    }
    world.wake(0);
    world.run_for(30_000);
    assert_eq!(shown!(world, 0, Received), PAYERS * EACH);
    world.finish();
    assert_eq!(closers(&world), []);
}

#[test]
fn one_way_traffic_moves_on_to_new_trunks_before_it_empties_a_vault() {
    const EACH: u64 = 90_000;
    let mut world = World::new(Shape { phones: 8, trunk_balance: 2_000_000, ..Shape::default() });
    (0..8).for_each(|phone| world.wake(phone));
    for payer in [0, 2, 4, 6].repeat(10) {
        world.pay(payer, payer + 1, EACH, LONG).unwrap();
        world.run_for(600);
    }
    world.run_for(20_000);
    assert!([1, 3, 5, 7].into_iter().all(|payee| shown!(world, payee, Received) == 10));
    assert!(world.trunks(0, 1).len() > 2);
    world.finish();
}

#[test]
fn a_user_who_closes_with_a_payment_held_pays_it_or_gets_it_back() {
    for is_claimed in [false, true] {
        let mut world = World::new(Shape::default());
        let expiry = hold(&mut world, 0, 1, Expiry::After(40));
        world.close(0).unwrap();
        visit(&mut world, 0);
        world.run_to_height(if is_claimed { world.height() + 3 } else { expiry });
        world.finish();
        let report = world.wallet(0).close_report().unwrap();
        let paid = if is_claimed { AMOUNT + FEE } else { 0 };
        assert_eq!(report.on_chain() + report.chain_fees, BALANCE - paid);
    }
}

/// Enough for a relay to share its signing among threads.
#[test]
fn a_crowd_that_pays_and_is_paid_in_the_same_instant_has_the_same_run_every_time() {
    const PHONES: usize = 80;
    let run = || {
        let mut world = World::new(Shape { phones: PHONES, block_txs: 200, ..Shape::default() });
        for phone in 0..PHONES {
            world.pay(phone, (phone + 1) % PHONES, AMOUNT, LONG).unwrap();
            world.wake(phone);
        }
        world.run_until_quiet();
        assert!((0..PHONES).all(|phone| shown!(world, phone, Received) == 1));
        world.finish();
        assert_eq!(closers(&world), []);
        world.env.history.events.iter().map(|it| format!("{it:?}")).collect::<Vec<_>>()
    };
    assert_eq!(run(), run());
}

#[test]
fn a_merchant_back_from_a_nap_gets_three_locks_of_payments_in_five_round_trips() {
    const RTT_MS: u64 = 400;
    const PAYERS: usize = 25;
    const EACH: usize = 55;
    let shape =
        Shape { phones: PAYERS + 1, phone_rtt_ms: RTT_MS, block_txs: 200, ..Shape::default() };
    let mut world = World::new(shape);
    let mut round_trips = [0; 2];
    for (nap, count) in round_trips.iter_mut().enumerate() {
        for payer in 1..=PAYERS {
            (0..EACH).for_each(|_| _ = world.pay(payer, 0, 100, LONG).unwrap());
            world.wake(payer);
        }
        world.run_until_quiet();
        let woke_ms = world.now_ms();
        world.wake(0);
        while shown!(world, 0, Received) < (nap + 1) * PAYERS * EACH {
            assert!(world.now_ms() < woke_ms + 30_000);
            world.run_for(RTT_MS / 4);
        }
        *count = (world.now_ms() - woke_ms) / RTT_MS;
        world.run_for(5000);
        world.sleep(0);
    }
    // The first time, its link has yet to prove itself, as promise 3 needs on a narrow one.
    assert_eq!(round_trips, [6, 5]);
    world.finish();
}

#[test]
fn a_payment_that_is_delivered_before_its_update_has_ended_cannot_be_spent_again() {
    let mut world = World::new(Shape::default());
    world.rewrite((Party::Replica(0, 0), Party::Phone(0)), |all| {
        all.retain(|it| match it {
            ToPhone::Step(step) => step.state == 1 && step.revocation.is_none(),
            other => !matches!(other, ToPhone::Saved(_)),
        })
    });
    world.pay(0, 1, AMOUNT, LONG).unwrap();
    (0..2).for_each(|phone| world.wake(phone));
    assert!(world.run_until(5000, |world| shown!(world, 0, Delivered) == 1));
    let balance = world.wallet(0).balance();
    assert_eq!((balance.channel, balance.spendable), (BALANCE, BALANCE - AMOUNT - FEE));
    world.sleep(0);
    world.remove_taps();
    world.finish();
}
