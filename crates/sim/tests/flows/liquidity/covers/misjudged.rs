//! Payments that are saved while their cover cannot be seen.

use super::*;

#[test]
fn no_more_is_saved_while_the_payees_relay_is_down_than_it_can_deliver() {
    let mut world = rich_and_poor(3_000_000);
    world.kill_relay(1);
    let saved = offer(&mut world, 0, 1, &[100_000; 60]);
    world.start_relay(1);
    run_blocks(&mut world, 5);
    collect(&mut world, 1, saved);
}
