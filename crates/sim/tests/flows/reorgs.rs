//! R22: reorgs of up to 100 blocks, which undo what phones and relays had taken for final.

use bitcoin::{OutPoint, Transaction, Txid};
use tallyfern_sim::{Party, Shape, World};
use tallyfern_wire::Height;
use tallyfern_wire::chain::OutputStatus;

use super::{AMOUNT, LONG, hold, shown, visit};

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

#[test]
fn a_new_leader_brings_back_fundings_and_trunks_that_100_blocks_had_covered() {
    let mut world = harsh_world(Shape::default());
    let first = funding(&world, 0);
    world.mine(100 - depth_of(&world, first.txid));
    world.env.chain.is_mining = false;
    world.run_for(500);
    (0..2).for_each(|relay| world.kill_relay(relay));
    let undone = world.reorg_and_drop(100);
    (0..2).for_each(|relay| world.start_relay(relay));
    world.env.chain.is_mining = true;
    pass_blocks(&mut world, 6);
    assert!(is_on_chain(&world, first));
    assert!(undone.iter().all(|tx| world.ledger().height_of(tx.compute_txid()).is_some()));
    hold(&mut world, 0, 1, LONG);
    visit(&mut world, 1);
    assert_eq!(shown!(world, 1, Received), 1);
    world.finish();
}

#[test]
fn a_relay_moves_no_payment_over_a_funding_that_is_off_the_chain() {
    for absent in [0, 1] {
        let mut world = harsh_world(Shape::default());
        withdraw(&mut world, absent, AMOUNT);
        hold(&mut world, 0, 1, LONG);
        world.env.chain.is_mining = false;
        let splice = funding(&world, absent).txid;
        undo(&mut world, splice);
        // The phone's own look at the chain is lost.
        world.partition(&[&[Party::Phone(absent)], &[Party::Chain]]);
        world.pay(absent, 1 - absent, AMOUNT, LONG).unwrap();
        (0..2).for_each(|phone| world.wake(phone));
        world.run_for(5000);
        assert_eq!(
            (shown!(world, 0, Saved) + shown!(world, 1, Saved), shown!(world, 1, Pending)),
            (1, 0)
        );
        world.env.chain.is_mining = true;
        let received = |world: &World| shown!(world, 0, Received) + shown!(world, 1, Received);
        assert!(world.run_until(10_000, |world| received(world) == 2));
        world.finish();
    }
}

#[test]
fn a_relay_signs_no_splice_with_a_coin_whose_transaction_was_replaced() {
    let mut world = harsh_world(Shape { relays: 1, phone_room: 0, ..Shape::default() });
    hold(&mut world, 0, 1, LONG);
    pass_blocks(&mut world, 3);
    let before = world.height();
    // A coin that any splice would choose, as it is the smallest that will do.
    let key = world.env.shape.seed_of(Party::Replica(0, 0)).coin_key();
    let coin = world.ledger().coins(&key.public()).into_iter().max_by_key(|it| it.amount).unwrap();
    let (outpoint, amount) = (coin.outpoint, coin.amount);
    let coin = tallyfern_wire::channel::Coin { outpoint, amount, key: key.public() };
    let split = tallyfern_channel::tx::recoin(&coin, &key, &[40_000], 1, 0).unwrap();
    world.confirm_instead(split.clone());
    pass_blocks(&mut world, 3);
    world.reorg_and_drop(world.height() - before);
    assert!(world.confirm_instead(world.respend(&split).unwrap()));
    pass_blocks(&mut world, 1);
    world.wake(1);
    assert!(world.run_until(10_000, |world| shown!(world, 1, Received) == 1));
    world.finish();
}
