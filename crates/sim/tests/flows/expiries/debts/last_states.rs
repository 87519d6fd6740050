//! A payee that owes a repayment is lost with a state that no page has.

use tallyfern_wire::tower::ToTower;

use super::*;
use crate::LONG;

/// Its coverage ends `after_ms` after it has heard of the refund, and in its next it pays.
fn keeps_it(after_ms: u64) -> bool {
    let (mut world, phone) = (moved_with_pending_money(), Party::Phone(PAYEE));
    world.sleep(PAYEE);
    bring_relay_back(&mut world);
    assert!(world.run_until(60_000, |it| shown!(it, PAYEE, Lapsed) == 1));
    world.run_for(after_ms);
    world.vanish(PAYEE);
    world.run_for(1000);
    world.rewrite((phone, Party::Replica(0, 0)), |all| {
        all.retain(|it| !matches!(it, ToRelay::Page { .. }))
    });
    for tower in (0..world.env.shape.towers).map(Party::Tower) {
        world.rewrite((phone, tower), |all| all.retain(|it| !matches!(it, ToTower::Diary(_))));
    }
    world.pay(PAYEE, PAYER, AMOUNT, LONG).unwrap();
    [PAYEE, PAYER].into_iter().for_each(|it| world.wake(it));
    assert!(world.run_until(60_000, |it| shown!(it, PAYER, Received) == 1));
    world.run_for(3000);
    world.vanish(PAYEE);
    world.remove_taps();
    world.restore_from_seed(PAYEE);
    mend(&mut world);
    worth(&world) > BALANCE - AMOUNT
}

/// Only the note in its signature shows that the state has not handed the payment back.
#[test]
fn a_payee_that_is_lost_before_its_last_states_page_does_not_keep_a_refunded_payment() {
    let kept = (0..1000).step_by(50).find(|&after_ms| keeps_it(after_ms));
    assert_eq!(kept, None, "it is both refunded and kept");
}

#[test]
fn a_debt_that_only_the_diary_has_is_handed_back_though_that_is_read_late() {
    for lost_ms in (0..3000).step_by(200) {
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
        let towers = Vec::from_iter((0..world.env.shape.towers).map(Party::Tower));
        world.partition(&[&[Party::Phone(PAYEE)], &towers]);
        world.wake(PAYEE);
        world.run_for(20_000);
        world.sleep(PAYEE);
        world.mine(200);
        println!("lost after {lost_ms} ms");
        assert_not_kept(world);
    }
}
