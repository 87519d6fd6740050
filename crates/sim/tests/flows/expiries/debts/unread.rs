//! A payee that owes a repayment is restored with less than its lost phone knew.

use tallyfern_wire::tower::ToTower;

use super::*;

/// It is lost `lost_ms` after it has heard of the refund, and leaves before it reaches a tower.
fn leaves_with_the_debt(lost_ms: u64) -> bool {
    let mut world = reveal_to_a_dead_relay(crate::expiries::world());
    world.wake(PAYEE);
    assert!(world.run_until(60_000, |it| shown!(it, PAYEE, Closed) == 1));
    world.sleep(PAYEE);
    visit(&mut world, PAYER);
    world.wake(PAYEE);
    assert!(world.run_until(60_000, |it| shown!(it, PAYEE, Lapsed) == 1));
    world.run_for(lost_ms);
    world.vanish(PAYEE);
    world.restore_from_seed(PAYEE);
    world.partition(&[&[Party::Phone(PAYEE)], &[0, 1, 2].map(Party::Tower)]);
    world.wake(PAYEE);
    for _ in 0..60 {
        world.run_for(1000);
        _ = world.leave(PAYEE);
    }
    world.sleep(PAYEE);
    mend(&mut world);
    worth(&world) + banked(&world) > BALANCE
}

#[test]
#[should_panic(expected = "it is both refunded and kept")]
fn a_debt_that_only_the_diary_has_is_not_spent_before_a_tower_is_reached() {
    let kept = (0..3000).step_by(200).find(|&lost_ms| leaves_with_the_debt(lost_ms));
    assert_eq!(kept, None, "it is both refunded and kept");
}

#[test]
#[should_panic(expected = "some are not received")]
fn a_payee_that_owes_a_repayment_and_is_lost_in_mid_backlog_has_received_all() {
    let (phone, relay) = (Party::Phone(PAYEE), Party::Replica(1, 0));
    for lost_ms in [58_000, 52_000, 46_000, 40_000] {
        let mut world = refunded_unheard();
        world.sleep(PAYEE);
        // So the debt stays.
        world.rewrite((phone, relay), |all| {
            all.retain(|it| !matches!(it, ToRelay::Repay(_) | ToRelay::HandBack(..)))
        });
        bring_relay_back(&mut world);
        assert!(world.run_until(60_000, |it| shown!(it, PAYEE, Lapsed) == 1));
        world.vanish(PAYEE);
        (1000..1120).for_each(|it| _ = world.pay(PAYER, PAYEE, it, Expiry::After(2000)).unwrap());
        visit(&mut world, PAYER);
        world.rewrite((phone, relay), |all| all.retain(|it| !matches!(it, ToRelay::Page { .. })));
        for tower in [0, 1, 2].map(Party::Tower) {
            world.rewrite((phone, tower), |all| all.retain(|it| !matches!(it, ToTower::Diary(_))));
        }
        (world.env.shape.phone_rtt_ms, world.env.shape.phone_kbit_s) = (1000, Some(8));
        world.wake(PAYEE);
        world.run_for(lost_ms);
        world.vanish(PAYEE);
        world.run_for(5000);
        world.remove_taps();
        (world.env.shape.phone_rtt_ms, world.env.shape.phone_kbit_s) = (100, None);
        world.restore_from_seed(PAYEE);
        mend(&mut world);
        let lines = world.env.phone_stores[PAYEE].payments.values();
        let received = lines.filter(|it| matches!(&it.direction, Direction::Incoming(got) if got.stage == IncomingStage::Received));
        assert_eq!(received.count(), 120, "some are not received after {lost_ms} ms");
    }
}
