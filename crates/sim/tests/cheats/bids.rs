//! R4: a payee that claims alone must not show its preimage in a claim that cannot win.

use bitcoin::OutPoint;
use tallyfern_channel::Channel;
use tallyfern_sim::cheats::{Job, Miner};
use tallyfern_sim::{Party, Shape, World};
use tallyfern_wallet::Event;
use tallyfern_wire::Height;
use tallyfern_wire::chain::shown_preimages;
use tallyfern_wire::channel::Side;
use tallyfern_wire::deadlines::SETTLE_BLOCKS;
use tallyfern_wire::phone::ToRelay;

use crate::scene::*;
use crate::tools::{in_mempool, public_claim};
use crate::upgrades::solo_claims::aged;

/// The relay drops the payee's upload, so no tower has the claim record and nobody else has the
/// preimage. Gives the relay's side of the channel.
fn claim_without_towers(lifetime: Height) -> (World, Channel, Height) {
    claim_without_towers_in(small_blocks(), lifetime)
}

fn small_blocks() -> World {
    World::new(Shape { block_txs: 8, ..shape(1) })
}

fn claim_without_towers_in(mut world: World, lifetime: Height) -> (World, Channel, Height) {
    let expiry = hold(&mut world, lifetime);
    let ends = (Party::Phone(PAYEE), RELAY);
    world.rewrite(ends, |all| all.retain(|it| !matches!(it, ToRelay::Upload(_))));
    world.wake(PAYEE);
    wait(&mut world, |world| shows(world, PAYEE, is_pending));
    world.sleep(PAYEE);
    let channel = world.hosted_channel(PAYEE);
    world.kill_relay(0);
    world.env.chain.is_mining = false;
    (world, channel, expiry)
}

/// Gives the claim lock.
fn publish(world: &mut World, channel: &Channel) -> OutPoint {
    let commitment = Job::new(channel).commitment(world.ledger());
    let lock = OutPoint::new(commitment.compute_txid(), 3);
    world.env.chain.ledger.submit(commitment).unwrap();
    world.mine(1);
    lock
}

/// With the preimage from the mempool, the relay takes the payer's hold.
#[track_caller]
fn assert_paid_or_silent(world: &mut World, lock: OutPoint) {
    let preimage = payment_secret(world, PAYER, 0).preimage();
    let shows_it = |tx| shown_preimages(tx).any(|it| it == preimage);
    let is_shown = world.env.history.broadcasts.values().any(shows_it);
    let is_paid = shows_it(&spender(world, lock).expect("the lock has ended"));
    assert!(is_paid || !is_shown, "the payee has shown its preimage, and the relay has the lock");
}

/// Strangers pay `fee_multiple` from the commitment on, until the lock has timed out.
fn claim_in_a_flood(publisher: Side, fee_multiple: f64, stays_awake: bool) {
    let (mut world, channel, _) = claim_without_towers(70);
    let timeout = channel.publishable().state.claims[0].timeout;
    let lock = match publisher {
        Side::Host => publish(&mut world, &channel),
        Side::Guest => {
            let own = own_channel(&world, PAYEE);
            publish(&mut world, &own)
        }
    };
    world.flood(timeout + 2 - world.height(), fee_multiple);
    world.turn_thief(RELAY, vec![Job::new(&channel).publishing_at(None)], Miner::Bribed);
    world.wake(PAYEE);
    pass_blocks(&mut world, 5);
    if !stays_awake {
        world.sleep(PAYEE);
    }
    let blocks = timeout + 5 - world.height();
    pass_blocks(&mut world, blocks);
    assert_paid_or_silent(&mut world, lock);
}

#[test]
fn control_a_payee_that_stays_awake_outbids_a_flood_with_its_own_money() {
    claim_in_a_flood(Side::Host, 100.0, true);
}

#[test]
fn a_payee_does_not_show_its_preimage_below_the_going_rate_and_sleep() {
    claim_in_a_flood(Side::Host, 100.0, false);
}

#[test]
fn control_a_payees_second_stage_outbids_a_flood_that_its_budget_covers() {
    claim_in_a_flood(Side::Guest, 40.0, true);
}

#[test]
fn a_payee_does_not_show_its_preimage_in_a_second_stage_that_it_cannot_raise() {
    claim_in_a_flood(Side::Guest, 100.0, true);
}

/// The relay publishes `early` blocks before the timeout, and the payee wakes with `left` blocks in
/// which only it can take the lock. Its claim is in the second block, and a reorg of that one block
/// follows. Tells whether it claims.
fn claims_at_the_last_moment(early: Height, left: Height) -> bool {
    let (mut world, channel, _) = claim_without_towers(NEAR);
    let claim = channel.publishable().state.claims[0].clone();
    let blocks = claim.timeout - early - 1 - world.height();
    pass_blocks(&mut world, blocks);
    let lock = publish(&mut world, &channel);
    let last = claim.timeout.max(world.height() + Height::from(claim.window) - 1);
    let blocks = last - left - world.height();
    pass_blocks(&mut world, blocks);
    // Past the timeout it would ask for a whole fade, and decline for that.
    assert!(world.height() < claim.timeout);
    world.wake(PAYEE);
    let claims = world.run_until(1500, |world| in_mempool(world, lock).is_some());
    world.sleep(PAYEE);
    world.flood(1, 5000.0);
    world.mine(2);
    world.reorg(1);
    world.turn_thief(RELAY, vec![Job::new(&channel).publishing_at(None)], Miner::Bribed);
    world.run_for(100);
    pass_blocks(&mut world, 5);
    assert_paid_or_silent(&mut world, lock);
    claims
}

#[test]
fn control_a_payee_has_three_blocks_before_the_timeout() {
    assert!(claims_at_the_last_moment(10, SETTLE_BLOCKS));
    assert!(!claims_at_the_last_moment(10, SETTLE_BLOCKS - 1));
}

#[test]
fn a_payee_has_three_blocks_before_the_end_of_the_window() {
    assert!(!claims_at_the_last_moment(3, SETTLE_BLOCKS - 1));
    assert!(claims_at_the_last_moment(3, SETTLE_BLOCKS));
}

/// The relay publishes `early` blocks before the timeout. The payee wakes, and its claim is 12 s late.
fn claim_into_a_fade(early: Height) {
    let (mut world, channel, _) = claim_without_towers(NEAR);
    let blocks = channel.publishable().state.claims[0].timeout - early - world.height();
    pass_blocks(&mut world, blocks);
    let lock = publish(&mut world, &channel);
    world.wake(PAYEE);
    wait(&mut world, |world| shows(world, PAYEE, |it| *it == Event::Closing));
    // A question is on its way, and the next one carries the claim.
    world.delay(Party::Phone(PAYEE), Party::Chain, 12_000);
    world.turn_thief(RELAY, vec![Job::new(&channel).publishing_at(None)], Miner::Bribed);
    world.env.chain.is_mining = true;
    world.run_for(20_000);
    assert_paid_or_silent(&mut world, lock);
}

#[test]
fn a_claim_with_the_shortest_window_outlasts_a_fade_or_is_not_made() {
    claim_into_a_fade(0);
}

/// To decline would lose to a relay whose tower has read the record.
#[test]
#[should_panic(expected = "the payee has shown its preimage, and the relay has the lock")]
fn a_claim_just_before_its_timeout_outlasts_a_fade_or_is_not_made() {
    claim_into_a_fade(4);
}

/// The phone has no coin to add, so its dear stage pays from the lock.
#[test]
fn a_second_stage_outbids_a_flood_that_begins_once_it_is_shown() {
    flood_after_a_second_stage(small_blocks(), 100.0);
}

/// That fee is fixed too.
#[test]
#[should_panic(expected = "the payee has shown its preimage, and the relay has the lock")]
fn a_second_stage_outbids_a_later_flood_at_300_times_the_usual_fee() {
    flood_after_a_second_stage(small_blocks(), 300.0);
}

#[test]
fn control_an_older_channels_second_stage_outbids_a_later_flood_that_its_budget_covers() {
    flood_after_a_second_stage(aged(small_blocks()), 45.0);
}

/// A channel from before 0.6.0 has no dear stage.
#[test]
#[should_panic(expected = "the payee has shown its preimage, and the relay has the lock")]
fn a_second_stage_outbids_a_later_flood_at_120_times_the_usual_fee_in_an_older_channel() {
    flood_after_a_second_stage(aged(small_blocks()), 120.0);
}

#[test]
fn control_a_newer_channels_second_stage_outbids_that_flood() {
    flood_after_a_second_stage(small_blocks(), 120.0);
}

fn flood_after_a_second_stage(world: World, fee_multiple: f64) {
    let (mut world, channel, _) = claim_without_towers_in(world, 70);
    let (own, timeout) =
        (own_channel(&world, PAYEE), channel.publishable().state.claims[0].timeout);
    let lock = publish(&mut world, &own);
    world.wake(PAYEE);
    wait(&mut world, |world| in_mempool(world, lock).is_some());
    let blocks = timeout + 5 - world.height();
    world.flood(blocks, fee_multiple);
    world.turn_thief(RELAY, vec![Job::new(&channel).publishing_at(None)], Miner::Bribed);
    pass_blocks(&mut world, blocks);
    assert_paid_or_silent(&mut world, lock);
}

/// The payee's questions take 8 s to reach the chain. Its claim confirms well after the flood, and
/// long before the lock's timeout.
fn claim_after_a_flood_of(blocks: Height) {
    let (mut world, channel, _) = claim_without_towers(115);
    world.env.chain.ledger.force(Job::new(&channel).commitment(world.ledger())).unwrap();
    world.delay(Party::Phone(PAYEE), Party::Chain, 8000);
    world.wake(PAYEE);
    world.env.chain.is_mining = true;
    world.flood(blocks, 120.0);
    let end = world.height() + blocks;
    world.run_to_height(end + 25);
    let claim = public_claim(&world, payment_secret(&world, PAYER, 0).preimage());
    let confirmed = claim.and_then(|it| world.ledger().height_of(it.compute_txid()));
    let lock = channel.live_states().find_map(|it| it.state.claims.first()).expect("it is locked");
    let calm = end + 4..lock.timeout - 50;
    assert!(calm.contains(&confirmed.expect("it claims")), "{confirmed:?}, {calm:?}");
    let coins = world.ledger().coins(&channel.terms().keys.guest);
    let lost = (START + AMOUNT).saturating_sub(coins.iter().map(|it| it.amount).sum());
    assert!(lost == 0, "it has paid {lost} for a flood that was over");
}

#[test]
fn control_a_flood_that_ends_before_a_lone_claim_is_priced_costs_nothing() {
    claim_after_a_flood_of(12);
}

/// Seed 98202463.
#[test]
#[should_panic(expected = "it has paid 28192 for a flood that was over")]
fn a_lone_payee_with_time_to_spare_does_not_pay_for_a_flood_that_is_over() {
    claim_after_a_flood_of(13);
}
