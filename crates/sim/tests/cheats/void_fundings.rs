//! R22: a funding that a deep reorg has made void.

use bitcoin::Transaction;
use tallyfern_channel::Channel;
use tallyfern_channel::tx::recoin;
use tallyfern_relay::Relay;
use tallyfern_sim::{Shape, World};
use tallyfern_wire::channel::{Coin, Side};
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::peer::Revoked;
use tallyfern_wire::phone::{ToPhone, ToRelay};
use tallyfern_wire::{Amount, RevocationSecret};

use crate::handset::Handset;
use crate::scene::*;

/// Gives the funding, which no mempool has.
fn undo_funding(world: &mut World, channel: &Channel) -> Transaction {
    world.env.history.chain_is_harsh = true;
    let txid = channel.terms().funding.txid;
    let depth = world.height() + 1 - world.ledger().height_of(txid).unwrap();
    let undone = world.reorg_and_drop(depth);
    undone.into_iter().find(|tx| tx.compute_txid() == txid).unwrap()
}

/// The payee's funding is undone, and a rival is in the next blocks. A reorg of so many blocks may put
/// the funding back. Gives what the payee gets on chain beyond what it brought.
fn gain_in_void_channel(comes_back: bool, blocks: u32) -> Amount {
    let mut world = world();
    hold(&mut world, FAR);
    visit(&mut world, PAYEE);
    assert!(shows(&world, PAYEE, is_received));
    let channel = own_channel(&world, PAYEE);
    let funding = undo_funding(&mut world, &channel);
    assert!(world.confirm_instead(world.respend(&funding).unwrap()));
    world.run_to_height(world.height() + blocks);
    world.run_for(100);
    if comes_back {
        world.reorg_and_drop(blocks);
        assert!(world.confirm_instead(funding));
        // Amends that are in a mempool cannot be called back.
        world.mine(u32::from(blocks > 1));
        pass_blocks(&mut world, 3);
        // So that the channel is closed, even if it was never given up.
        world.set_status(world.env.shape.relay_of(PAYEE), RelayStatus::Retired);
    }
    outwait(&mut world, 0);
    on_chain(&world, &channel, Side::Guest) - if comes_back { START } else { 0 }
}

#[test]
fn control_a_payee_gets_its_gain_in_a_void_channel_once() {
    assert_eq!(gain_in_void_channel(false, 1), AMOUNT);
}

#[test]
fn a_payee_gets_its_gain_once_if_its_funding_is_back_in_the_next_block() {
    assert_eq!(gain_in_void_channel(true, 1), AMOUNT);
}

#[test]
fn amends_that_a_reorg_has_undone_are_not_offered_beside_the_funding() {
    assert_eq!(gain_in_void_channel(true, 4), AMOUNT);
}

/// A free splice gives the stranger the relay's secret for state 0. A reorg undoes the funding, and the
/// stranger spends its coin in that elsewhere, or it confirms again.
fn learn_a_secret(world: &mut World, is_void: bool) -> RevocationSecret {
    let mut stranger = Handset::new(world, 0, 0);
    let channel = stranger.open(world, 1000, 0).unwrap();
    let (_, splice) = stranger.ask_for_splice(world, &channel);
    world.env.chain.ledger.submit(splice).unwrap();
    let last = stranger.expect(world, |it| matches!(it, ToPhone::LastSecret(_)));
    let ToPhone::LastSecret(secret) = last else { unreachable!() };
    let (funding, key) = (undo_funding(world, &channel), stranger.seed.coin_key());
    let outpoint = funding.input.last().unwrap().previous_output;
    let rival = recoin(&Coin { outpoint, amount: 1000, key: key.public() }, &key, &[], 1, 0);
    assert!(world.confirm_instead(if is_void { rival.unwrap() } else { funding }));
    world.run_to_height(world.height() + 3);
    secret
}

/// The stranger opens another channel, and says that it is ahead there. Gives the relay's proof that
/// its disks are old.
fn show_the_secret_in_the_next_channel(is_void: bool) -> Option<String> {
    let mut world = World::new(Shape { assures_room: false, ..shape(1) });
    world.run_to_height(world.height() + 10);
    let secret = learn_a_secret(&mut world, is_void);
    let mut stranger = Handset::new(&mut world, 1, 0);
    let tag = stranger.open(&mut world, 0, 0).unwrap().terms().tag();
    stranger.dial(&mut world, Some((tag, 1)));
    stranger.expect(&mut world, |it| *it == ToPhone::Behind);
    stranger.say(&mut world, ToRelay::Revoked(Revoked { tag, state: 0, secret }));
    world.run_for(1000);
    let state = world.replica_state(RELAY);
    Relay::load(world.relay_settings(0), &state, 0).unwrap().status().old_disks
}

#[test]
fn control_the_secret_of_a_channel_that_came_back_halts_no_relay() {
    assert_eq!(show_the_secret_in_the_next_channel(false), None);
}

#[test]
fn the_secret_of_a_void_channel_halts_no_relay() {
    assert_eq!(show_the_secret_in_the_next_channel(true), None);
}
