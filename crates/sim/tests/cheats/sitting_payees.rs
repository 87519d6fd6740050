//! A payee sits on a claim lock, and claims it once its payer has been refunded.

use bitcoin::ScriptBuf;
use bitcoin::opcodes::all::{OP_DROP, OP_PUSHNUM_1};
use bitcoin::script::Builder;
use tallyfern_channel::Channel;
use tallyfern_sim::cheats::{Job, Miner};
use tallyfern_sim::{Party, Shape, World};
use tallyfern_wire::backup::Generation;
use tallyfern_wire::phone::ToRelay;
use tallyfern_wire::{Height, Preimage};

use crate::handset::Handset;
use crate::scene::*;
use crate::tools::spend;

/// Takes any one item.
pub fn open_script() -> ScriptBuf {
    Builder::new().push_opcode(OP_DROP).push_opcode(OP_PUSHNUM_1).into_script()
}

/// The payee has a signed claim lock, has told nobody the preimage, and sleeps.
pub fn sit_on_a_claim_lock(world: &mut World) -> (Channel, Preimage, Height) {
    let expiry = hold(world, NEAR);
    let ends = (Party::Phone(PAYEE), Party::Replica(world.env.shape.relay_of(PAYEE), 0));
    world.rewrite(ends, |all| all.retain(|it| !matches!(it, ToRelay::Upload(_))));
    world.wake(PAYEE);
    wait(world, |world| shows(world, PAYEE, is_pending));
    world.sleep(PAYEE);
    (own_channel(world, PAYEE), payment_secret(world, PAYER, 0).preimage(), expiry)
}

/// Past the expiry, the payee claims as soon as the chain lets it.
#[track_caller]
fn claim_late(world: &mut World, (channel, preimage, expiry): (Channel, Preimage, Height)) {
    let blocks = expiry + 1 - world.height();
    pass_blocks(world, blocks);
    let job = Job::new(&channel).knowing(&[preimage]).publishing_at(None);
    world.turn_thief(Party::Phone(PAYEE), vec![job], Miner::Neutral);
    outwait(world, 0);
    visit(world, PAYER);
    let is_refunded = world.wallet(PAYER).balance().spendable == START;
    let is_paid = coins(world, PAYEE) > START;
    assert!(is_refunded != is_paid, "refunded: {is_refunded}, paid: {is_paid}");
}

/// The payee shows the preimage in a transaction of its own, which pays one unit to some key. A reorg
/// of one block undoes that, and the payee outbids it in the mempool.
fn show_a_preimage_for_one_block(pays_relay: bool) {
    let (mut world, script) = (world(), open_script());
    let coin = world.env.chain.ledger.fund(script.to_p2wsh(), 1000).unwrap();
    let claim = sit_on_a_claim_lock(&mut world);
    let (relay, other) = (world.env.shape.seed_of(RELAY).coin_key().public(), outside_key("any"));
    let to = if pays_relay { relay } else { other };
    let mut decoy = spend(coin, &[&claim.1.0, script.as_bytes()], &to, 1);
    decoy.output.extend(spend(coin, &[], &other, 700).output);
    world.env.chain.ledger.submit(decoy).unwrap();
    world.run_to_height(world.height() + 1);
    world.run_for(100);
    assert_eq!(world.reorg(1).len(), 1);
    world.env.chain.ledger.submit(spend(coin, &[&[1], script.as_bytes()], &other, 1)).unwrap();
    claim_late(&mut world, claim);
}

#[test]
fn control_a_relay_times_a_claim_out_whose_preimage_was_shown_for_one_block() {
    show_a_preimage_for_one_block(false);
}

#[test]
fn a_preimage_beside_a_gift_of_one_unit_does_not_keep_a_relay_from_timing_a_claim_out() {
    show_a_preimage_for_one_block(true);
}

/// Fees rise eightfold. Strangers with empty channels may then have the relay close those, and get
/// their own commitments in first. The flood lasts until the payment's expiry.
fn close_through_a_flood(strangers_close: bool) {
    let mut world = World::new(Shape { assures_room: false, ..shape(1) });
    let mut strangers: Vec<_> = (0..64)
        .map(|number| {
            let mut stranger = Handset::new(&mut world, number, 0);
            let channel = stranger.open(&mut world, 0, 0).unwrap();
            stranger.hang_up(&mut world);
            (stranger, channel)
        })
        .collect();
    let claim = sit_on_a_claim_lock(&mut world);
    flood_until(&mut world, claim.2 + 1, 8.0);
    world.run_to_height(world.height() + 2);
    world.env.chain.is_mining = false;
    for (stranger, channel) in strangers.iter_mut().filter(|_| strangers_close) {
        stranger.generation = Some(Generation::new(&stranger.seed, 1));
        let commitment = Job::new(channel).commitment(world.ledger());
        stranger.connect(&mut world, Some(channel));
        stranger.hang_up(&mut world);
        assert!(world.confirm_instead(commitment));
    }
    claim_late(&mut world, claim);
}

#[test]
fn control_a_relay_with_many_channels_bumps_its_close_through_a_flood() {
    close_through_a_flood(false);
}

#[test]
fn closes_that_have_confirmed_leave_a_relay_a_coin_to_bump_the_next_with() {
    close_through_a_flood(true);
}
