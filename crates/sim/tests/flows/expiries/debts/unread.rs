//! A payee that owes a repayment is restored with less than its lost phone knew.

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
