//! The payee's relay never hears that a payment on an undone lock was refunded.

use super::*;

#[test]
#[should_panic(expected = "it is both refunded and kept")]
fn a_claim_on_a_lost_lock_is_handed_back_though_its_relay_is_switched_off() {
    let mut world = refunded_while_apart();
    world.set_status(0, RelayStatus::Retired);
    world.kill_relay(0);
    world.heal();
    world.close(0).unwrap();
    [0, 1].into_iter().for_each(|phone| world.wake(phone));
    pass_blocks(&mut world, 60);
    for _ in 0..=tallyfern_wire::deadlines::MAX_EXPIRY_BLOCKS / 8000 {
        world.mine(8000);
        world.run_for(20_000);
    }
    // The wallet calls a retired relay in 64 wakes.
    for _ in 0..70 {
        world.sleep(0);
        world.wake(0);
        world.run_for(20_000);
    }
    let spendable = world.wallet(0).balance().spendable;
    assert!(spendable <= BALANCE, "it is both refunded and kept: {spendable}");
}
