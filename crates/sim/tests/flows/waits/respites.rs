//! A relay does not close over a claim that its payee has had no chance to finish.

use tallyfern_sim::cheats::say;
use tallyfern_sim::{Action, Death, Disk, Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::phone::ToRelay;
use tallyfern_wire::{Height, PaymentHash};

use crate::{closers, hold, shown, visit};

const PAYER: usize = 0;
const PAYEE: usize = 1;
const UP: (Party, Party) = (Party::Phone(PAYEE), Party::Replica(1, 0));

type Stage = fn(&World) -> bool;
const DRAFTED: Stage = |it| it.hosted_channel(PAYEE).draft_changes().is_some();
const SIGNED: Stage = |it| it.wallet(PAYEE).channel().unwrap().pending_changes().is_some();
const BOUND: Stage = |it| !it.hosted_channel(PAYEE).publishable().state.claims.is_empty();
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

/// The relays restart whole, at each of `restarts` too, and no tower answers them before `until`.
fn await_witnesses(world: &mut World, relays: &[u16], restarts: &[Height], until: Height) {
    let towers = Vec::from_iter((0..world.env.shape.towers).map(Party::Tower));
    world.partition(&[&towers, &Vec::from_iter(relays.iter().map(|&it| Party::Replica(it, 0)))]);
    for &height in restarts.iter().chain([&until]) {
        relays.iter().for_each(|&relay| world.kill_relay(relay));
        relays.iter().for_each(|&relay| world.start_relay(relay));
        world.run_to_height(height);
    }
    world.heal();
}

#[test]
fn an_awake_payee_in_mid_claim_keeps_its_channel_while_its_relay_awaits_its_witnesses() {
    for (relays, restarts_again) in [(1, false), (2, false), (2, true)] {
        for (name, stage) in [("signed", SIGNED), ("revealed", REVEALED)] {
            let (mut world, expiry) = in_mid_claim(relays, stage);
            let cutoff = world.cutoff(expiry);
            let restarts = Vec::from_iter(restarts_again.then_some(cutoff + 80));
            await_witnesses(&mut world, &[relays - 1], &restarts, cutoff + 100);
            world.run_for(90_000);
            assert_eq!(
                closers(&world),
                [],
                "{name}, {relays} relays, and restarts at {restarts:?}"
            );
            world.finish();
        }
    }
}

#[test]
fn a_relay_that_has_awaited_its_witnesses_still_closes_on_a_payee_that_has_vanished() {
    let (mut world, expiry) = in_mid_claim(1, BOUND);
    world.vanish(PAYEE);
    let back = world.cutoff(expiry) + 100;
    await_witnesses(&mut world, &[0], &[], back);
    world.run_to_height(back + world.margins().respite() + 3);
    assert_eq!(closers(&world), [Party::Replica(0, 0)]);
    world.finish();
}

/// The payee has signed the lock's settlement, so it cannot cancel, and its towers open no late reveal.
#[test]
#[should_panic(expected = "the payee's channel is closed")]
fn an_awake_payee_keeps_its_channel_though_no_tower_runs_from_its_reveal_to_its_deadline() {
    let (mut world, expiry) = in_mid_claim(1, BOUND);
    let towers = (0..world.env.shape.towers).map(Party::Tower);
    towers.clone().for_each(|tower| world.kill(tower, Death::Crash));
    world.run_to_height(world.cutoff(expiry) + 100);
    towers.for_each(|tower| world.start(tower, Disk::Kept));
    world.run_for(90_000);
    assert_eq!(closers(&world), [], "the payee's channel is closed");
}

#[test]
fn relays_that_are_both_out_past_an_expiry_keep_their_trunk() {
    for (name, stage) in [("signed", SIGNED), ("revealed", REVEALED)] {
        for is_down in [false, true] {
            let (mut world, expiry) = in_mid_claim(2, stage);
            if is_down {
                (0..2).for_each(|relay| world.kill_relay(relay));
                world.run_to_height(expiry + 10);
                (0..2).for_each(|relay| world.start_relay(relay));
            } else {
                await_witnesses(&mut world, &[0, 1], &[], expiry + 10);
            }
            world.run_for(90_000);
            assert_eq!(closers(&world), [], "{name}, and down: {is_down}");
            world.finish();
        }
    }
}

/// Its draft is lost, so the payee's relay would give the trunk lock back if it could serve.
#[test]
fn a_payment_whose_claim_was_never_signed_is_refunded_on_time_while_witnesses_are_awaited() {
    let (mut world, expiry) = in_mid_claim(2, DRAFTED);
    world.vanish(PAYEE);
    await_witnesses(&mut world, &[0, 1], &[], expiry + 10);
    visit(&mut world, PAYER);
    world.finish();
    assert_eq!((shown!(world, PAYER, Refunded), shown!(world, PAYEE, Pending)), (1, 1));
}

/// A reorg can undo the close, and the relay can then publish the state before it.
#[test]
fn a_claim_record_that_follows_a_close_brings_the_owed_penalty_records() {
    let (mut world, _) = in_mid_claim(1, BOUND);
    let towers = (0..world.env.shape.towers).map(Party::Tower);
    towers.clone().for_each(|tower| world.kill(tower, Death::Crash));
    assert!(world.run_until(2_000_000, |it| shown!(it, PAYEE, Closing) > 0));
    world.run_to_height(world.height() + 2);
    towers.for_each(|tower| world.start(tower, Disk::Kept));
    world.finish();
}

/// The payee has gone, so the lock stays. Before the expiry, each block counts for a timeout.
#[test]
fn relays_that_have_been_out_close_over_a_lock_at_once_or_after_one_wait() {
    for (blocks_left, wait) in [(100, 0), (0, Margins::LONG.grace())] {
        let (mut world, expiry) = in_mid_claim(2, BOUND);
        world.vanish(PAYEE);
        await_witnesses(&mut world, &[0, 1], &[], expiry - blocks_left);
        world.run_to_height(world.height() + wait + 3);
        assert!(closers(&world).contains(&Party::Replica(0, 0)), "{blocks_left} blocks were left");
    }
}

#[test]
fn a_relay_that_fails_again_and_again_still_closes_on_a_payee_that_has_vanished() {
    let (mut world, expiry) = in_mid_claim(1, BOUND);
    world.vanish(PAYEE);
    for blocks in [60, 75] {
        have_outage(&mut world, expiry, blocks);
        world.run_for(10_000);
    }
    assert_eq!(closers(&world), [Party::Replica(0, 0)]);
}

fn assert_paid_after_a_burst(stage: Stage) {
    let (mut world, _) = in_mid_claim(2, stage);
    world.env.shape.phone_rtt_ms = 3000;
    world.mine(50);
    world.run_for(30_000);
    assert_eq!(closers(&world), [], "the payee's channel is closed");
    assert_eq!(shown!(world, PAYEE, Received), 1);
}

#[test]
fn a_slow_payee_is_paid_though_a_burst_of_50_blocks_overtakes_its_reveal() {
    assert_paid_after_a_burst(BOUND);
    assert_paid_after_a_burst(REVEALED);
}

#[test]
#[should_panic(expected = "the payee's channel is closed")]
fn a_slow_payee_is_paid_though_a_burst_of_50_blocks_overtakes_its_signature() {
    assert_paid_after_a_burst(SIGNED);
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
fn a_draft_holds_no_refund_up_though_its_payee_is_still_heard() {
    let (mut world, expiry) =
        in_mid_claim(2, |it| it.hosted_channel(PAYEE).drafted_state().is_some());
    world.rewrite(UP, |all| all.retain(|it| !matches!(it, ToRelay::Step(_))));
    while world.height() <= world.margins().last_deadline(expiry) {
        say(&mut world.env, UP.0, UP.1, &ToRelay::AskLetter(PaymentHash([0; 32])));
        world.run_for(2000);
    }
    visit(&mut world, PAYER);
    assert_eq!(shown!(world, PAYER, Refunded), 1, "the refund waits");
}

#[test]
#[should_panic(expected = "the refund waits")]
fn a_draft_holds_no_refund_up_once_its_relay_is_back_from_an_outage() {
    let (mut world, expiry) =
        in_mid_claim(2, |it| it.hosted_channel(PAYEE).drafted_state().is_some());
    world.vanish(PAYEE);
    have_outage(&mut world, expiry, 60);
    world.run_for(15_000);
    visit(&mut world, PAYER);
    assert_eq!(shown!(world, PAYER, Refunded), 1, "the refund waits");
}

#[test]
#[should_panic(expected = "the payee's channel is closed")]
fn with_short_margins_a_payee_keeps_its_channel_though_its_relay_is_down_across_the_cutoff() {
    let mut world = World::new(Shape { phones: 2, relays: 1, ..Shape::default() });
    let expiry = hold(&mut world, PAYER, PAYEE, Expiry::After(60));
    world.run_to_height(world.cutoff(expiry) - 5);
    world.wake(PAYEE);
    assert!(world.run_until(5000, REVEALED));
    world.kill_relay(0);
    world.run_for(120_000);
    world.start_relay(0);
    world.run_for(30_000);
    assert_eq!(closers(&world), [], "the payee's channel is closed");
}

/// The relay keeps the signature until it has the first claim's preimages, which never come.
#[test]
#[should_panic(expected = "the payee's channel is closed")]
fn a_payee_that_sleeps_on_a_signed_draft_behind_its_reveal_has_until_its_own_deadline() {
    let mut world = World::new(Shape { phones: 2, margins: Margins::LONG, ..Shape::default() });
    let expiry = hold(&mut world, PAYER, PAYEE, Expiry::After(Margins::LONG.cutoff_blocks() + 20));
    world.rewrite(UP, |all| {
        all.retain(|it| !matches!(it, ToRelay::Upload(it) if it.reveal.is_some()))
    });
    world.pay(PAYER, PAYEE, 1000, Expiry::At(expiry)).unwrap();
    world.delay(UP.0, UP.1, 1000);
    world.wake(PAYEE);
    world.run_for(2500);
    world.wake(PAYER);
    let has_signed_both = |it: &World| {
        let newest = it.wallet(PAYEE).channel().unwrap().newest_state();
        newest.number == 2 && !newest.claims.is_empty()
    };
    assert!(world.run_until(10_000, has_signed_both));
    world.run_for(900);
    world.vanish(PAYEE);
    world.run_to_height(world.margins().last_deadline(expiry) - 1);
    assert_eq!(closers(&world), []);
    world.run_to_height(world.height() + 5);
    world.wake(PAYEE);
    world.run_for(10_000);
    assert_eq!(closers(&world), [], "the payee's channel is closed");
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
