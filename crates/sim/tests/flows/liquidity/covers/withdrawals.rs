//! The cover while an operator's withdrawal is on its way, or waits.

use super::*;
use crate::liquidity::scene::order_withdrawal;

#[test]
fn nothing_is_saved_against_the_coins_of_a_withdrawal_that_is_signed() {
    for restarts in [false, true] {
        let mut world = World::new(shape(1, 2, 20_000_000));
        run_blocks(&mut world, 20);
        world.env.chain.is_mining = false;
        let books = world.relay_books(0);
        assert!(order_withdrawal(&mut world, 0, &books));
        assert!(world.run_until(10_000, |it| it.ledger().mempool_len() > 0));
        if restarts {
            world.kill_relay(0);
            world.start_relay(0);
        }
        assert_eq!(offer(&mut world, 0, 1, &[7_000_000]), 0);
    }
}

#[test]
fn a_withdrawal_that_its_relay_cannot_pay_ends_no_credit() {
    let mut world = rich_and_poor(20_000_000);
    let books = world.relay_books(1);
    assert_eq!(offer(&mut world, 3, 5, &[100_000]), 100_000);
    assert!(order_withdrawal(&mut world, 1, &books));
    run_blocks(&mut world, 10);
    assert!(world.leader_status(1).liquidity.coins > 10_000_000, "it is paid");
    world.kill_relay(1);
    assert_eq!(offer(&mut world, 0, 1, &[1000]), 1000);
}
