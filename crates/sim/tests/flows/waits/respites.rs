//! A relay does not close over a claim that its payee has had no chance to finish.

use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::Height;
use tallyfern_wire::deadlines::Margins;

use crate::{closers, hold, shown, visit};

const PAYER: usize = 0;
const PAYEE: usize = 1;

type Stage = fn(&World) -> bool;
const SIGNED: Stage = |it| it.wallet(PAYEE).channel().unwrap().pending_changes().is_some();
const REVEALED: Stage = |it| shown!(it, PAYEE, Pending) == 1;

/// With a real network's margins, five blocks before the cutoff. Gives the expiry.
fn in_mid_claim(relays: u16, stage: Stage) -> (World, Height) {
    let margins = Margins::LONG;
    let mut world = World::new(Shape { phones: 2, relays, margins, ..Shape::default() });
    let expiry = hold(&mut world, PAYER, PAYEE, Expiry::After(margins.cutoff_blocks() + 20));
    world.run_to_height(world.cutoff(expiry) - 5);
    world.wake(PAYEE);
    assert!(world.run_until(5000, stage));
    (world, expiry)
}

/// The payee's relay is down until this many blocks after the cutoff.
fn have_outage(world: &mut World, expiry: Height, blocks: Height) {
    let relay = world.env.shape.relay_of(PAYEE);
    world.kill_relay(relay);
    world.run_to_height(world.cutoff(expiry) + blocks);
    world.start_relay(relay);
}

#[test]
fn an_awake_payee_in_mid_claim_keeps_its_channel_however_long_its_relay_is_down() {
    for (relays, blocks) in [(1, 30), (2, 55), (1, 300), (2, 300), (2, 1000)] {
        for (name, stage) in [("signed", SIGNED), ("revealed", REVEALED)] {
            let (mut world, expiry) = in_mid_claim(relays, stage);
            have_outage(&mut world, expiry, blocks);
            world.run_for(90_000);
            assert_eq!(closers(&world), [], "{name}, and down for {blocks} blocks");
            world.finish();
        }
    }
}

#[test]
fn a_relay_that_fails_again_and_again_still_closes_on_a_payee_that_has_vanished() {
    let is_bound: Stage = |it| !it.hosted_channel(PAYEE).publishable().state.claims.is_empty();
    let (mut world, expiry) = in_mid_claim(1, is_bound);
    world.vanish(PAYEE);
    for blocks in [60, 75] {
        have_outage(&mut world, expiry, blocks);
        world.run_for(10_000);
    }
    assert_eq!(closers(&world), [Party::Replica(0, 0)]);
}

#[test]
fn a_slow_payee_is_paid_though_a_burst_of_50_blocks_overtakes_its_claim() {
    let (mut world, _) = in_mid_claim(2, SIGNED);
    world.env.shape.phone_rtt_ms = 3000;
    world.mine(50);
    world.run_for(30_000);
    assert_eq!((closers(&world), shown!(world, PAYEE, Received)), (vec![], 1));
}

#[test]
fn a_payee_is_paid_though_its_relay_is_paused_for_90_seconds_in_mid_claim() {
    let (mut world, _) = in_mid_claim(2, SIGNED);
    world.set_paused(Party::Replica(1, 0), true);
    world.run_for(90_000);
    world.set_paused(Party::Replica(1, 0), false);
    world.run_for(60_000);
    assert_eq!((closers(&world), shown!(world, PAYEE, Received)), (vec![], 1));
}

#[test]
fn a_draft_for_a_payee_that_has_gone_holds_no_refund_up() {
    let (mut world, expiry) =
        in_mid_claim(2, |it| it.hosted_channel(PAYEE).drafted_state().is_some());
    world.tap(|it, _| if it.to == Party::Phone(PAYEE) { Action::Drop } else { Action::Pass });
    world.vanish(PAYEE);
    world.run_to_height(world.cutoff(expiry) + world.margins().grace() + 1);
    visit(&mut world, PAYER);
    assert_eq!((shown!(world, PAYER, Refunded), closers(&world)), (1, vec![]));
}

#[test]
fn a_relays_own_outage_makes_no_top_up_stale() {
    let shape = Shape { phones: 2, relays: 1, phone_balance: 100_000_000, ..Shape::default() };
    let mut world = World::new(Shape { relay_funds: Some(10_000_000), phone_room: 0, ..shape });
    world.pay(PAYER, PAYEE, 3_000_000, Expiry::After(43_200)).unwrap();
    visit(&mut world, PAYER);
    world.wake(PAYEE);
    assert!(world.run_until(5000, |it| it.wallet(PAYEE).next_channel().is_some()));
    world.run_for(200);
    world.sleep(PAYEE);
    world.run_for(10_000);
    world.kill_relay(0);
    world.mine(3700);
    // The second leader has seen no outage.
    for _ in 0..2 {
        world.kill_relay(0);
        world.start_relay(0);
        world.run_for(60_000);
    }
    world.wake(PAYEE);
    world.run_for(30_000);
    assert_eq!((closers(&world), shown!(world, PAYEE, Received)), (vec![], 1));
}
