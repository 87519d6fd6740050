//! That a history has no line for what did not happen.

use tallyfern_sim::{Shape, World};
use tallyfern_wallet::phone::TransferStatus::{self, ChainFee, Deposited};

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
