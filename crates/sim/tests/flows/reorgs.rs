//! R22: reorgs of up to 100 blocks, which undo what phones and relays had taken for final.

mod claims;
mod fundings;
mod rival_splices;
mod splices;
mod trunks;

use bitcoin::{OutPoint, Transaction, Txid};
use tallyfern_sim::{Shape, World};
use tallyfern_wire::Height;
use tallyfern_wire::chain::OutputStatus;

use crate::{shown, visit};

fn harsh_world(shape: Shape) -> World {
    let mut world = World::new(shape);
    world.env.history.chain_is_harsh = true;
    world
}

fn funding(world: &World, phone: usize) -> OutPoint {
    world.wallet(phone).channel().unwrap().terms().funding
}

/// The least depth that undoes `txid`.
fn depth_of(world: &World, txid: Txid) -> Height {
    world.height() + 1 - world.ledger().height_of(txid).unwrap()
}

fn confirmed(world: &World, txid: Txid) -> Transaction {
    let block = world.ledger().block(world.ledger().height_of(txid).unwrap()).unwrap();
    block.txs.into_iter().find(|tx| tx.compute_txid() == txid).unwrap()
}

fn undo(world: &mut World, txid: Txid) -> Transaction {
    let undone = world.reorg_and_drop(depth_of(world, txid));
    undone.into_iter().find(|tx| tx.compute_txid() == txid).unwrap()
}

fn pass_blocks(world: &mut World, blocks: Height) {
    world.run_to_height(world.height() + blocks);
}

fn is_on_chain(world: &World, outpoint: OutPoint) -> bool {
    world.ledger().output(outpoint) != OutputStatus::Unknown
}

fn withdraw(world: &mut World, phone: usize, amount: u64) {
    let before = shown!(world, phone, Spliced);
    world.withdraw(phone, amount).unwrap();
    world.wake(phone);
    assert!(world.run_until(30_000, |world| shown!(world, phone, Spliced) > before));
    visit(world, phone);
}

/// The funding loses to another spend of its relay's coin.
fn replace(world: &mut World, txid: Txid) {
    let funding = undo(world, txid);
    let rival = world.respend(&funding).expect("the relay has a coin in it");
    assert!(world.confirm_instead(rival));
}

fn wait_for_balance(world: &mut World, phone: usize, least: u64) {
    world.wake(phone);
    let has_it = |world: &World| {
        world.wallet(phone).balance().spendable >= least
            && is_on_chain(world, funding(world, phone))
    };
    assert!(world.run_until(200_000, has_it), "{:?}", world.wallet(phone).balance());
}
