//! Payments that are saved with no cover, and cover that is kept twice.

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

/// What the relay can still save beside a peer's letter. Phone 1 has the room for it, and 9 has none.
fn free_beside_a_letter_to(payee: usize) -> Amount {
    let [dan, shop, carol] = [0, 1, 5];
    let (mut world, letter) = (rich_and_poor(10_000_000), 700_000);
    pay(&mut world, shop, carol, &[6_000_000]);
    visit(&mut world, shop);
    run_blocks(&mut world, 4);
    assert_eq!(offer(&mut world, dan, payee, &[letter]), letter);
    run_blocks(&mut world, 4);
    assert_eq!(world.hosted_channel(payee).state().balances.host > letter, payee == shop);
    world.leader_status(1).liquidity.free
}

#[test]
#[should_panic(expected = "the room is kept twice")]
fn a_peers_letter_keeps_no_room_that_its_payee_has() {
    let [with_room, without] = [1, 9].map(free_beside_a_letter_to);
    assert!(with_room > without, "the room is kept twice: {with_room} is free, against {without}");
}
