//! R4: a payee whose record no tower had at the close must not show its preimage in a claim that
//! cannot win.

use bitcoin::OutPoint;
use tallyfern_channel::Channel;
use tallyfern_channel::tx::payout;
use tallyfern_sim::cheats::{Job, Miner};
use tallyfern_sim::{Death, Party, Shape, World};
use tallyfern_wallet::Event;
use tallyfern_wallet::phone::TransferStatus::{Closed, Deposited};
use tallyfern_wire::Height;
use tallyfern_wire::chain::shown_preimages;
use tallyfern_wire::channel::Side;
use tallyfern_wire::phone::ToRelay;

use crate::scene::*;
use crate::tools::{in_mempool, public_claim};
use crate::upgrades::solo_claims::aged;

const CLAIM_WINDOW: Height = MARGINS.window() as Height;

/// A lock that the payee has revealed for. The relay has dropped the upload, so no tower has the
/// claim record and nobody else has the preimage.
struct Stalled {
    world: World,
    /// The relay's side.
    channel: Channel,
    timeout: Height,
}

fn small_blocks() -> World {
    World::new(Shape { block_txs: 8, ..shape(1) })
}

impl Stalled {
    fn new(mut world: World) -> Self {
        hold(&mut world, life(10));
        let ends = (Party::Phone(PAYEE), RELAY);
        world.rewrite(ends, |all| all.retain(|it| !matches!(it, ToRelay::Upload(_))));
        world.wake(PAYEE);
        wait(&mut world, |world| shows(world, PAYEE, is_pending));
        world.sleep(PAYEE);
        let channel = world.hosted_channel(PAYEE);
        world.kill_relay(0);
        world.env.chain.is_mining = false;
        let timeout = channel.publishable().state.claims[0].timeout;
        Self { world, channel, timeout }
    }

    fn pass_to(&mut self, height: Height) {
        let blocks = height - self.world.height();
        pass_blocks(&mut self.world, blocks);
    }

    /// Gives the claim lock. From here on the relay takes it as soon as it can.
    fn publish(&mut self, publisher: Side) -> OutPoint {
        let Self { world, channel, .. } = self;
        let own = if publisher == Side::Host { channel.clone() } else { own_channel(world, PAYEE) };
        let commitment = Job::new(&own).commitment(world.ledger());
        let lock = OutPoint::new(commitment.compute_txid(), 3);
        world.env.chain.ledger.submit(commitment).unwrap();
        world.mine(1);
        world.turn_thief(RELAY, vec![Job::new(channel).publishing_at(None)], Miner::Bribed);
        lock
    }

    /// With the preimage from the mempool, the relay would take the payer's hold.
    #[track_caller]
    fn is_paid_and_else_silent(&mut self, lock: OutPoint) -> bool {
        self.world.sleep(PAYEE);
        self.pass_to(self.timeout.max(self.world.height() + CLAIM_WINDOW) + 2);
        let preimage = payment_secret(&self.world, PAYER, 0).preimage();
        let shows_it = |tx| shown_preimages(tx).any(|it| it == preimage);
        let is_shown = self.world.env.history.broadcasts.values().any(shows_it);
        let is_paid = shows_it(&spender(&self.world, lock).expect("the lock has ended"));
        assert!(
            is_paid || !is_shown,
            "the payee has shown its preimage, and the relay has the lock"
        );
        is_paid
    }
}

/// Strangers pay 100 times the usual fee from the commitment on, until the lock has timed out.
#[test]
fn a_payee_that_wakes_in_a_flood_and_sleeps_again_is_paid_by_its_towers() {
    for publisher in [Side::Host, Side::Guest] {
        let mut stalled = Stalled::new(small_blocks());
        let lock = stalled.publish(publisher);
        let world = &mut stalled.world;
        world.flood(stalled.timeout + 2 - world.height(), 100.0);
        world.wake(PAYEE);
        pass_blocks(world, 5);
        assert!(stalled.is_paid_and_else_silent(lock), "{publisher:?}");
    }
}

#[test]
fn a_payee_that_reaches_only_one_tower_shows_nothing() {
    let mut stalled = Stalled::new(small_blocks());
    let lock = stalled.publish(Side::Host);
    TOWERS[1..].iter().for_each(|&tower| stalled.world.kill(tower, Death::Crash));
    stalled.world.wake(PAYEE);
    pass_blocks(&mut stalled.world, 40);
    assert!(!stalled.is_paid_and_else_silent(lock));
}

/// The relay publishes past the timeout, so the lock stands for its window.
#[test]
fn a_payee_is_paid_if_it_wakes_in_the_first_third_of_the_window_and_else_silent() {
    for (blocks, is_paid) in [(CLAIM_WINDOW / 3 - 6, true), (CLAIM_WINDOW / 3, false)] {
        let mut stalled = Stalled::new(small_blocks());
        stalled.pass_to(stalled.timeout);
        let lock = stalled.publish(Side::Host);
        pass_blocks(&mut stalled.world, blocks);
        stalled.world.wake(PAYEE);
        pass_blocks(&mut stalled.world, 10);
        assert_eq!(stalled.is_paid_and_else_silent(lock), is_paid);
    }
}

/// The payee wakes `left` blocks before the relay can take the lock. All that it then sends to the
/// chain or its towers takes `fade_ms`. Tells whether it is paid.
fn claims_into_a_fade(left: Height, fade_ms: u64) -> bool {
    let mut stalled = Stalled::new(small_blocks());
    let lock = stalled.publish(Side::Host);
    stalled.pass_to(stalled.timeout - left);
    let world = &mut stalled.world;
    world.wake(PAYEE);
    wait(world, |world| shows(world, PAYEE, |it| *it == Event::Closing));
    for to in TOWERS.into_iter().chain([Party::Chain]) {
        world.delay(Party::Phone(PAYEE), to, fade_ms);
    }
    world.env.chain.is_mining = true;
    world.run_for(8 * fade_ms);
    stalled.is_paid_and_else_silent(lock)
}

#[test]
fn a_claim_just_before_its_timeout_outlasts_a_fade_or_is_not_made() {
    assert!(!claims_into_a_fade(4, 12_000));
    assert!(!claims_into_a_fade(2 * CLAIM_WINDOW / 3, 12_000));
    assert!(claims_into_a_fade(2 * CLAIM_WINDOW / 3 + 60, 12_000));
}

/// The phone has no coin to add, and its towers have.
#[test]
fn a_second_stage_outbids_a_later_flood_at_300_times_the_usual_fee() {
    flood_after_a_second_stage(small_blocks(), 300.0);
}

/// A channel from before 0.6.0 has no dear stage.
#[test]
fn a_second_stage_outbids_a_later_flood_at_120_times_the_usual_fee_in_an_older_channel() {
    flood_after_a_second_stage(aged(small_blocks()), 120.0);
}

/// With towers that have stopped since, the payee's dear stage pays from the lock.
#[test]
fn a_payee_that_stays_awake_outbids_a_later_flood_with_its_own_money() {
    for publisher in [Side::Host, Side::Guest] {
        let (mut stalled, lock) = flood_once_it_is_shown(small_blocks(), publisher, 100.0);
        stalled.world.run_for(1000);
        TOWERS.into_iter().for_each(|tower| stalled.world.kill(tower, Death::Crash));
        stalled.pass_to(stalled.timeout);
        assert!(stalled.is_paid_and_else_silent(lock), "{publisher:?}");
    }
}

fn flood_after_a_second_stage(world: World, fee_multiple: f64) {
    let (mut stalled, lock) = flood_once_it_is_shown(world, Side::Guest, fee_multiple);
    assert!(stalled.is_paid_and_else_silent(lock));
}

/// The flood lasts until the lock has timed out.
fn flood_once_it_is_shown(world: World, publisher: Side, fee_multiple: f64) -> (Stalled, OutPoint) {
    let mut stalled = Stalled::new(world);
    let lock = stalled.publish(publisher);
    let world = &mut stalled.world;
    world.mine(1);
    world.wake(PAYEE);
    wait(world, |world| in_mempool(world, lock).is_some());
    world.flood(stalled.timeout + 5 - world.height(), fee_multiple);
    (stalled, lock)
}

/// The payee's questions take 8 s to reach the chain. Seed 98202463 lost 28,192 to a flood of 13 blocks.
#[test]
fn a_lone_payee_with_time_to_spare_does_not_pay_for_a_flood_that_is_over() {
    for blocks in [12, 13, 40] {
        let mut stalled = Stalled::new(small_blocks());
        stalled.publish(Side::Host);
        let Stalled { mut world, channel, .. } = stalled;
        world.delay(Party::Phone(PAYEE), Party::Chain, 8000);
        world.wake(PAYEE);
        world.env.chain.is_mining = true;
        world.flood(blocks, 120.0);
        world.run_to_height(world.height() + blocks + 25);
        let claim = public_claim(&world, payment_secret(&world, PAYER, 0).preimage());
        assert!(claim.is_some_and(|it| world.ledger().height_of(it.compute_txid()).is_some()));
        let coins = world.ledger().coins(&channel.terms().keys.guest);
        let lost = (START + AMOUNT).saturating_sub(coins.iter().map(|it| it.amount).sum());
        assert!(lost == 0, "it has paid {lost} for a flood that was over");
    }
}

/// No bid is over 1,024 times the usual fee, so a child would confirm only after the flood.
#[test]
fn a_payee_pays_nothing_in_a_flood_that_outbids_everybody_and_ends_in_time() {
    wait_out_a_flood(5000.0);
}

/// Its towers' coins can meet this price, and its whole claim cannot.
#[test]
fn a_payee_does_not_bid_its_whole_claim_in_a_flood_that_it_cannot_outbid() {
    wait_out_a_flood(700.0);
}

fn wait_out_a_flood(fee_multiple: f64) {
    let mut stalled = Stalled::new(small_blocks());
    let lock = stalled.publish(Side::Host);
    stalled.world.mine(1);
    stalled.world.flood(stalled.timeout - 4 - stalled.world.height(), fee_multiple);
    stalled.world.wake(PAYEE);
    stalled.pass_to(stalled.timeout);
    stalled.world.run_for(10_000);
    let paid = stalled.world.wallet(PAYEE).chain_fees();
    assert!(paid < 1000, "it has paid {paid} for a bid that could not win");
    assert!(stalled.is_paid_and_else_silent(lock));
}

/// The towers have no coins left for fees.
#[test]
fn a_payees_history_shows_the_fee_of_a_late_rung_with_its_close() {
    for publisher in [Side::Host, Side::Guest] {
        let mut world = small_blocks();
        for tower in TOWERS {
            let key = world.env.shape.seed_of(tower).coin_key();
            for coin in world.ledger().coins(&key.public()) {
                let away = payout(&[(coin, key.clone())], None, &outside_key("spent")).unwrap();
                assert!(world.confirm_instead(away));
            }
        }
        let (mut stalled, lock) = flood_once_it_is_shown(world, publisher, 300.0);
        assert!(stalled.is_paid_and_else_silent(lock));
        let world = &mut stalled.world;
        assert_ne!(spender(world, lock).unwrap().lock_time.to_consensus_u32(), 0, "it is not late");
        world.wake(PAYEE);
        pass_blocks(world, 120);
        let lines = world.env.phone_stores[PAYEE].transfers.values();
        let lines = Vec::from_iter(lines.map(|it| (it.status, it.change())));
        let cost = (START + AMOUNT - world.wallet(PAYEE).holdings().total()).cast_signed();
        assert!(shows(world, PAYEE, is_received) && cost > 50_000, "{cost}");
        assert_eq!(lines, [(Deposited, START.cast_signed()), (Closed, -cost)]);
    }
}
