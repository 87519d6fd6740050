//! R22: a funding that a deep reorg has made void.

use bitcoin::opcodes::all::OP_PUSHNUM_1;
use bitcoin::{ScriptBuf, Transaction};
use tallyfern_channel::Channel;
use tallyfern_channel::tx::recoin;
use tallyfern_relay::Relay;
use tallyfern_sim::{Shape, World};
use tallyfern_wallet::{Expiry, Order};
use tallyfern_wire::channel::{Coin, Side};
use tallyfern_wire::deadlines::BURIED_BLOCKS;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::peer::Revoked;
use tallyfern_wire::phone::{Release, ToPhone, ToRelay};
use tallyfern_wire::{Amount, RelayId, RevocationSecret};

use crate::handset::Handset;
use crate::scene::*;
use crate::tools::spend;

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
    gain_after_a_reorg(comes_back, blocks, blocks > 1)
}

/// Unless the funding is back `at_once`, the relay sees a tip without it.
fn gain_after_a_reorg(comes_back: bool, blocks: u32, at_once: bool) -> Amount {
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
        world.mine(at_once.into());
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

/// The rival had the relay's only coin of the funding, so the amends are no rival of that.
#[test]
#[should_panic(expected = "left: 400000")]
fn amends_that_are_offered_again_before_the_funding_is_back_are_not_paid_beside_it() {
    assert_eq!(gain_after_a_reorg(true, 4, false), AMOUNT);
}

/// A phone whose coin comes from a transaction that only it has. Gives that too.
fn open_with_a_young_coin(world: &mut World, amount: Amount) -> (Handset, Channel, Transaction) {
    let mut phone = Handset::new(world, 0, 0);
    let script = ScriptBuf::from_bytes(vec![OP_PUSHNUM_1.to_u8()]);
    let coin = world.env.chain.ledger.fund(script.to_p2wsh(), amount + 1000).unwrap();
    world.run_to_height(world.height() + 10);
    let parent = spend(coin, &[script.as_bytes()], &phone.seed.coin_key().public(), amount);
    world.env.chain.ledger.submit(parent.clone()).unwrap();
    world.run_to_height(world.height() + 1);
    phone.connect(world, None);
    let (channel, funding) = phone.ask_for_channel(world, amount, START).unwrap();
    world.env.chain.ledger.submit(funding).unwrap();
    world.run_to_height(world.height() + 2);
    (phone, channel, parent)
}

/// A reorg undoes the funding and its `parent`. Gives the funding, once the relay has given it up.
fn keep_back(world: &mut World, channel: &Channel, parent: &Transaction) -> Transaction {
    let funding = undo_funding(world, channel);
    let depth = world.height() + 1 - world.ledger().height_of(parent.compute_txid()).unwrap();
    world.reorg_and_drop(depth);
    pass_blocks(world, BURIED_BLOCKS + 10);
    funding
}

/// Tells whether the funding is still valid.
fn bring_back(world: &mut World, parent: Transaction, funding: Transaction) -> bool {
    assert!(world.confirm_instead(parent));
    let is_back = world.confirm_instead(funding);
    outwait(world, 0);
    is_back
}

#[test]
fn a_payee_that_keeps_its_funding_back_until_it_has_amends_is_not_paid_twice() {
    const BROUGHT: Amount = 1000;
    let mut world = world();
    // It fits the amends better than the coin that goes into the funding.
    let relay = world.env.shape.seed_of(RELAY).coin_key().public();
    world.env.chain.ledger.faucet(&[(relay, AMOUNT + 10_000)]).unwrap();
    let (phone, mut channel, parent) = open_with_a_young_coin(&mut world, BROUGHT);
    let invoice = Invoice::new(&world.env.directory, RelayId(0), &phone.seed);
    let (memo, expiry) = (String::new(), Expiry::After(FAR));
    let order = Order { id: 1, invoice, amount: AMOUNT, memo, expiry };
    world.with_wallet(PAYER, |wallet| wallet.pay(order)).unwrap();
    visit(&mut world, PAYER);
    let secret = payment_secret(&world, PAYER, 0);
    let (preimage, token) = (secret.preimage(), secret.release_token());
    phone.say(&mut world, ToRelay::Release(Release { hash: preimage.hash(), token }));
    phone.update(&mut world, &mut channel);
    phone.say(&mut world, ToRelay::Reveal(vec![preimage]));
    phone.update(&mut world, &mut channel);
    assert_eq!(channel.state().balances.guest, BROUGHT + AMOUNT);

    let funding = keep_back(&mut world, &channel, &parent);
    assert_eq!(on_chain(&world, &channel, Side::Guest), AMOUNT, "it has its amends");
    let is_back = bring_back(&mut world, parent, funding);
    let gain = on_chain(&world, &channel, Side::Guest) - if is_back { BROUGHT } else { 0 };
    assert_eq!(gain, AMOUNT, "it is paid once");
}

/// The payer stores its delivery, and brings the funding back so many blocks after it was given up.
fn bring_a_delivered_hold_back(blocks: u32) {
    let mut world = world();
    let (mut payer, mut channel, parent) = open_with_a_young_coin(&mut world, START);
    let offer = payer.offer(&world, PAYEE, AMOUNT, world.height() + FAR);
    let hash = offer.face.hash;
    payer.pay(&mut world, &mut channel, vec![offer]);
    payer.hang_up(&mut world);
    visit(&mut world, PAYEE);
    assert!(shows(&world, PAYEE, is_received));

    let funding = keep_back(&mut world, &channel, &parent);
    payer.connect(&mut world, Some(&channel));
    payer.say(&mut world, ToRelay::OutcomeStored(hash));
    world.run_for(100);
    payer.hang_up(&mut world);
    pass_blocks(&mut world, blocks);
    assert!(bring_back(&mut world, parent, funding));
    let taken = on_chain(&world, &channel, Side::Host);
    assert!(taken > START + AMOUNT, "the relay has not taken the hold: it has {taken}");
}

#[test]
fn control_a_relay_takes_a_delivered_hold_of_a_funding_that_is_back_within_100_blocks() {
    bring_a_delivered_hold_back(10);
}

#[test]
#[should_panic(expected = "the relay has not taken the hold")]
fn a_relay_takes_a_delivered_hold_of_a_funding_that_is_back_after_over_100_blocks() {
    bring_a_delivered_hold_back(BURIED_BLOCKS + 10);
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

#[test]
#[should_panic(expected = "it has lost what it had received")]
fn a_payee_keeps_its_gain_in_a_void_channel_whose_relay_is_gone() {
    let mut world = world();
    hold(&mut world, FAR);
    visit(&mut world, PAYEE);
    assert!(shows(&world, PAYEE, is_received));
    world.kill_relay(0);
    let channel = own_channel(&world, PAYEE);
    let funding = undo_funding(&mut world, &channel);
    assert!(world.confirm_instead(world.respend(&funding).unwrap()));
    world.wake(PAYEE);
    outwait(&mut world, 0);
    assert!(on_chain(&world, &channel, Side::Guest) == AMOUNT, "it has lost what it had received");
}
