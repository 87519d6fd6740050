//! Wallets from before 0.7.0, which have no diary and no exit.

use tallyfern_channel::tx::payout;
use tallyfern_wallet::{Opening, Wallet};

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

#[test]
fn an_empty_wallet_with_no_diary_that_is_restored_after_its_relay_has_gone_is_paid() {
    let mut world = World::without_channels(Shape { phones: 2, ..Shape::default() });
    let key = world.env.shape.seed_of(Party::Phone(PAYEE)).coin_key();
    let coin = world.ledger().coins(&key.public())[0];
    assert!(world.confirm_instead(payout(&[(coin, key)], None, &world.bank_key(PAYEE)).unwrap()));
    world.open(PAYER);
    let opening = Opening { coins: Vec::new(), balance: 0, room: BALANCE };
    world.with_wallet(PAYEE, |it| it.open(opening)).unwrap();
    world.wake(PAYEE);
    world.run_for(60_000);
    world.sleep(PAYEE);
    assert!(world.wallet(PAYEE).channel().is_some());
    assert_eq!(world.wallet(PAYEE).holdings().total(), 0);
    pay_after_a_restore_past_a_gone_relay(&mut world);
    assert!(world.run_until(120_000, |it| shown!(it, PAYEE, Received) == 1), "the payment waits");
}
