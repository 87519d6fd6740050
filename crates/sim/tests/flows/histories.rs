//! That a history has no line for what did not happen.

use bitcoin::Transaction;
use tallyfern_channel::tx::payout;
use tallyfern_sim::{Party, Shape, World};
use tallyfern_wallet::Opening;
use tallyfern_wallet::phone::TransferStatus::{
    self, Cancelled, ChainFee, Deposited, Reversed, Withdrawing, Withdrawn,
};
use tallyfern_wire::deadlines::BURIED_BLOCKS;

use crate::{AMOUNT, BALANCE};

const PHONE: usize = 1;

fn lines(world: &World) -> Vec<(TransferStatus, i64)> {
    world.env.phone_stores[PHONE].transfers.values().map(|it| (it.status, it.amount)).collect()
}

#[test]
fn a_deposit_that_a_reorg_moves_into_the_block_of_its_splice_is_only_deposited() {
    let mut world = World::new(Shape::default());
    world.env.chain.is_mining = false;
    world.deposit(PHONE, AMOUNT).unwrap();
    world.mine(1);
    world.wake(PHONE);
    world.run_for(3000);
    world.reorg(1);
    world.run_for(3000);
    assert_eq!(world.wallet(PHONE).holdings().total(), BALANCE);
    world.mine(1);
    world.run_for(3000);
    assert_eq!(world.wallet(PHONE).holdings().total(), BALANCE + AMOUNT);
    world.env.chain.is_mining = true;
    world.finish();
    let deposits = [BALANCE, AMOUNT].map(|it| (Deposited, it.cast_signed()));
    assert_eq!(lines(&world), [deposits[0], deposits[1], (ChainFee, 0)]);
}

/// The wallet has no channel yet. Gives the undone deposit, from which it has signed a withdrawal.
fn withdrawing_from_undone_deposit() -> (World, Transaction) {
    let mut world = World::without_channels(Shape::default());
    world.env.chain.is_mining = false;
    let sender = world.env.shape.seed_of(Party::Phone(0)).coin_key();
    let (coin, to) = (world.ledger().coins(&sender.public())[0], world.wallet(PHONE).address());
    let deposit = payout(&[(coin, sender)], Some(2 * AMOUNT), &to.key()).unwrap();
    assert!(world.confirm_instead(deposit.clone()));
    world.mine(1);
    let mut coins = world.ledger().coins(&to.key());
    coins.retain(|it| it.outpoint.txid == deposit.compute_txid());
    let opening = Opening { coins, balance: 2 * AMOUNT, room: 0 };
    world.with_wallet(PHONE, |wallet| wallet.open(opening)).unwrap();
    world.withdraw(PHONE, AMOUNT).unwrap();
    world.wake(PHONE);
    world.run_for(3000);
    world.reorg_and_drop(1);
    world.env.chain.is_mining = true;
    world.run_to_height(world.height() + 5);
    (world, deposit)
}

#[test]
fn a_signed_withdrawal_waits_for_its_undone_deposit_and_is_then_made() {
    let (mut world, deposit) = withdrawing_from_undone_deposit();
    assert_eq!(lines(&world).last().unwrap().0, Withdrawing);
    assert!(world.confirm_instead(deposit));
    world.run_to_height(world.height() + 5);
    assert_eq!(world.ledger().coins(&world.bank_key(PHONE)).len(), 1);
    let amount = AMOUNT.cast_signed();
    assert_eq!(lines(&world), [(Deposited, 2 * amount), (Withdrawn, -amount)]);
}

#[test]
fn a_signed_withdrawal_is_cancelled_when_its_deposit_stays_away() {
    let (mut world, _) = withdrawing_from_undone_deposit();
    world.run_to_height(world.height() + BURIED_BLOCKS);
    let amount = AMOUNT.cast_signed();
    let expected = [(Deposited, 2 * amount), (Cancelled, -amount), (Reversed, -2 * amount)];
    assert_eq!(lines(&world), expected);
}
