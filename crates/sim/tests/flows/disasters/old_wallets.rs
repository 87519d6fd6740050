//! Wallets from before 0.7.0, which have no diary and no exit.

use tallyfern_wallet::Wallet;

use super::*;

#[test]
#[should_panic(expected = "it has forfeited its channel")]
fn an_old_file_that_closes_unchecked_keeps_its_balance() {
    let mut world = after_a_payment();
    let file = world.file_without_exits(PAYEE);
    hold(&mut world, PAYER, PAYEE, LONG);
    visit(&mut world, PAYEE);
    world.kill_relay(1);
    world.erase_diary(PAYEE);
    world.run_image(PAYEE, (file, None));
    world.with_wallet(PAYEE, Wallet::close_unchecked).unwrap();
    world.wake(PAYEE);
    world.run_to_height(world.height() + 15);
    world.start_relay(1);
    world.run_to_height(world.height() + 60);
    let left = world.wallet(PAYEE).holdings().total();
    assert!(left >= BALANCE, "it has forfeited its channel, and has {left}");
}
