//! R22: waiting for what a relay owes for a void channel.

use tallyfern_sim::{Party, Shape, World};
use tallyfern_wallet::{Direction, IncomingStage};
use tallyfern_wire::Height;
use tallyfern_wire::deadlines::DEFAULT_EXPIRY_BLOCKS;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::phone::ToPhone;

use super::{AMOUNT, LONG, hold, shown, visit};

/// Phone 0's claim is settled, and from then on it hears from no tower. It ends asleep.
fn claim_unguarded(world: &mut World) {
    hold(world, 1, 0, LONG);
    let balance = |world: &World| world.wallet(0).channel().unwrap().state().balances.guest;
    let before = balance(world);
    world.wake(0);
    assert!(world.run_until(10_000, |world| shown!(world, 0, Pending) == 1));
    world.rewrite((Party::Replica(world.wallet(0).relay().0, 0), Party::Phone(0)), |all| {
        all.retain(|it| !matches!(it, ToPhone::Attestation { .. }))
    });
    assert!(world.run_until(10_000, |world| balance(world) > before));
    world.sleep(0);
}

/// The phone knows at once that the channel is void, and its relay only after 100 blocks.
#[test]
fn a_payee_outwaits_a_relay_that_cannot_see_why_its_channel_is_void() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    world.env.history.chain_is_harsh = true;
    let ancestor = world.wallet(0).channel().unwrap().terms().funding.txid;
    world.set_status(0, RelayStatus::Draining);
    world.wake(0);
    assert!(world.run_until(60_000, |world| shown!(world, 0, Opened) == 2));
    visit(&mut world, 0);

    claim_unguarded(&mut world);
    world.remove_taps();
    (0..3).for_each(|tower| world.set_paused(Party::Tower(tower), true));
    assert_eq!((shown!(world, 0, Pending), shown!(world, 0, Received)), (1, 0));

    let depth = world.height() + 1 - world.ledger().height_of(ancestor).unwrap();
    let undone = world.reorg_and_drop(depth);
    let funding = undone.iter().find(|tx| tx.compute_txid() == ancestor).unwrap();
    assert!(world.confirm_instead(world.respend(funding).unwrap()));
    let reorged_at = world.height();
    world.run_to_height(reorged_at + 2);
    world.wake(0);
    world.run_to_height(reorged_at + 6);
    (0..3).for_each(|tower| world.set_paused(Party::Tower(tower), false));
    // The relay does not count these.
    world.flood(8, 10.0);
    world.run_to_height(reorged_at + 90);
    assert_eq!(shown!(world, 0, Received), 0);
    world.run_to_height(reorged_at + 140);
    assert_eq!(shown!(world, 0, Received), 1);
    world.finish();
}

/// Gives the height of the reorg, after which the relay has published the old channel and paid amends.
fn with_claim_in_void_splice() -> (World, Height) {
    let mut world = World::new(Shape { phones: 2, relays: 1, phone_room: 0, ..Shape::default() });
    world.env.history.chain_is_harsh = true;
    claim_unguarded(&mut world);
    assert_eq!((shown!(world, 0, Spliced), shown!(world, 0, Received)), (1, 0));
    let txid = world.wallet(0).channel().unwrap().terms().funding.txid;
    let depth = world.height() + 1 - world.ledger().height_of(txid).unwrap();
    let undone = world.reorg_and_drop(depth);
    let splice = undone.iter().find(|tx| tx.compute_txid() == txid).unwrap();
    assert!(world.confirm_instead(world.respend(splice).unwrap()));
    let reorged_at = world.height();
    world.run_to_height(reorged_at + 8);
    (world, reorged_at)
}

/// The relay is cut off from the chain, which has no amends. The payee ends awake.
fn without_amends() -> World {
    let (mut world, reorged_at) = with_claim_in_void_splice();
    world.partition(&[&[Party::Replica(0, 0)], &[Party::Chain]]);
    let undone = world.reorg_and_drop(world.height() - reorged_at);
    for tx in undone.into_iter().filter(|tx| tx.output[0].value.to_sat() != AMOUNT) {
        world.confirm_instead(tx);
    }
    world.run_to_height(world.height() + 3);
    world.wake(0);
    world
}

fn pay_amends_late(blocks: Height) {
    let mut world = without_amends();
    world.run_to_height(world.height() + blocks);
    assert_eq!(shown!(world, 0, Received), 0);
    world.heal();
    let is_received = world.run_until(20_000, |world| shown!(world, 0, Received) == 1);
    assert!(is_received, "it is not shown as received");
    world.remove_taps();
    world.finish();
}

#[test]
fn a_payee_waits_for_amends_that_come_after_the_old_channel_has_paid_out() {
    pay_amends_late(10);
}

#[test]
#[should_panic(expected = "it is not shown as received")]
fn amends_that_come_after_130_blocks_are_received() {
    pay_amends_late(140);
}

#[test]
fn a_payee_that_sleeps_for_a_day_is_not_shown_amends_that_never_came() {
    let mut world = without_amends();
    // The old channel's close is buried by then, so the next wake's first look does not ask about it.
    world.run_to_height(world.height() + 120);
    assert!(!world.wallet(0).is_settled());
    world.sleep(0);
    world.mine(DEFAULT_EXPIRY_BLOCKS);
    world.wake(0);
    world.run_to_height(world.height() + 10);
    assert_eq!(shown!(world, 0, Received), 0, "it is received, and nothing has paid it");
    let kept = &world.env.phone_stores[0].payments.values().next().unwrap().direction;
    assert!(matches!(kept, Direction::Incoming(got) if got.stage == IncomingStage::Elsewhere));
    assert!(world.wallet(0).is_settled());
}

#[test]
fn amends_count_though_they_were_buried_before_the_payee_woke() {
    let (mut world, reorged_at) = with_claim_in_void_splice();
    world.run_to_height(reorged_at + 150);
    world.wake(0);
    assert!(world.run_until(20_000, |world| shown!(world, 0, Received) == 1));
    world.remove_taps();
    world.finish();
}
