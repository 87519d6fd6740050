//! The relay takes the preimages, and does not settle.

use tallyfern_sim::cheats::{Job, Miner, Trick};
use tallyfern_sim::{Death, Party, Shape, World};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::Height;
use tallyfern_wire::limits::MAX_HOLDS;

use crate::scene::*;

/// The payee is awake, and its relay has the preimage.
fn stalled(trick: Trick, lifetime: Height) -> (World, Height) {
    let mut world = world();
    let expiry = hold(&mut world, lifetime);
    world.play(0, trick);
    world.wake(PAYEE);
    world.run_for(1500);
    assert!(shows(&world, PAYEE, is_pending));
    (world, expiry)
}

fn has_published(world: &World, phone: usize) -> bool {
    world.env.history.commitments.iter().any(|it| it.party == Party::Phone(phone))
}

#[test]
fn one_tower_takes_a_stalled_claim_for_a_sleeping_payee_whenever_it_is_published() {
    for (lifetime, is_late) in [(NEAR, false), (NEAR, true), (FAR, false), (FAR, true)] {
        let (mut world, expiry) = stalled(Trick::Stall, lifetime);
        assert!(!world.hosted_channel(PAYEE).publishable().state.claims.is_empty());
        world.sleep(PAYEE);
        // Towers share the record's key once it has stood for 5 s.
        world.run_for(5500);
        TOWERS[1..].iter().for_each(|&tower| world.kill(tower, Death::PowerCut));
        let job = Job::new(&world.hosted_channel(PAYEE));
        let job = job.publishing_at(Some(if is_late { expiry } else { 0 }));
        world.turn_thief(RELAY, vec![job], Miner::Bribed);
        outwait(&mut world, expiry);
        assert_eq!(coins(&world, PAYEE), START + AMOUNT, "{lifetime} {is_late}");
    }
}

#[test]
fn a_payee_that_closes_takes_a_stalled_claim_whatever_its_relay_says() {
    use Trick::{Stall, StallAndSayClosing, StallBeforeRevoking, StallBeforeSigning};
    for trick in [Stall, StallAndSayClosing, StallBeforeSigning, StallBeforeRevoking] {
        let (mut world, _) = stalled(trick, NEAR);
        world.close(PAYEE).unwrap();
        assert!(world.run_until(11_000, |world| has_published(world, PAYEE)), "{trick:?}");
        let job = Job::new(&world.hosted_channel(PAYEE)).publishing_at(None);
        world.turn_thief(RELAY, vec![job], Miner::Bribed);
        assert_swept(cash_out(&mut world, PAYEE), START + AMOUNT, trick);
    }
}

#[test]
fn a_payee_at_3_seconds_is_paid_if_it_wakes_6_blocks_before_the_cutoff() {
    for pause_ms in [0, 1000] {
        let mut world = world();
        let lifetime = world.margins().cutoff_blocks() + 20;
        let expiry = hold(&mut world, lifetime);
        world.run_to_height(world.cutoff(expiry) - 6);
        world.run_for(pause_ms);
        world.env.shape.phone_rtt_ms = 3000;
        world.wake(PAYEE);
        assert!(world.run_until(30_000, |world| shows(world, PAYEE, is_received)));
    }
}

/// An honest relay restarts in mid-claim, which takes seven blocks. The payee is paid either way.
fn keeps_its_channel_over_a_restart(penalty_window: u16) -> bool {
    let mut world = World::new(Shape { penalty_window, ..shape(1) });
    hold(&mut world, FAR);
    let channel = own_channel(&world, PAYEE);
    world.wake(PAYEE);
    wait(&mut world, |world| shows(world, PAYEE, is_pending));
    world.kill_relay(0);
    world.run_to_height(world.height() + 7);
    world.start_relay(0);
    wait(&mut world, |world| shows(world, PAYEE, is_received));
    let is_kept = !is_spent(&world, &channel);
    world.finish();
    is_kept
}

#[test]
fn control_with_a_window_of_30_a_relays_restart_costs_a_payee_no_channel() {
    assert!(keeps_its_channel_over_a_restart(30));
}

#[test]
fn with_a_window_of_20_a_relays_restart_costs_a_payee_no_channel() {
    assert!(keeps_its_channel_over_a_restart(20), "its channel is closed");
}

#[test]
fn a_payee_does_not_close_over_a_long_stalled_claim() {
    let (mut world, _) = stalled(Trick::Stall, FAR);
    world.run_for(40_000);
    assert!(!shows(&world, PAYEE, |it| *it == Event::Closing));
    world.remove_taps();
    world.sleep(PAYEE);
    visit(&mut world, PAYEE);
    assert_eq!(world.wallet(PAYEE).balance().spendable, START + AMOUNT);
}

#[test]
fn towers_send_the_second_stage_of_a_payee_that_closes_and_sleeps_even_in_a_flood() {
    for flood_rate in [1.0, 50.0, 200.0] {
        let (mut world, expiry) = stalled(Trick::Stall, NEAR);
        world.close(PAYEE).unwrap();
        wait(&mut world, |world| has_published(world, PAYEE));
        world.vanish(PAYEE);
        let job = Job::new(&world.hosted_channel(PAYEE)).publishing_at(None);
        world.turn_thief(RELAY, vec![job], Miner::Bribed);
        let (commitment, ledger) =
            (world.env.history.commitments[0].what.clone(), &mut world.env.chain.ledger);
        ledger.force(commitment).unwrap();
        ledger.set_block_txs(4);
        ledger.flood(5, 20, flood_rate).unwrap();
        outwait(&mut world, expiry);
        assert_swept(cash_out(&mut world, PAYEE), START + AMOUNT, flood_rate);
    }
}

#[derive(Clone, Copy, Debug)]
enum Rush {
    /// A miner puts every commitment into one block.
    Bribed,
    /// The relay's commitments queue with the claims.
    Queued,
    /// The relay waits, until the payees' users close, and they then sleep.
    Waiting,
}

/// The claims fill `blocks`. Gives the number of payees that are paid.
fn mass_stall(payees: usize, blocks: u32, rush: Rush) -> usize {
    spread_mass_stall(payees, blocks, rush, 0)
}

/// The payees wake, and close, evenly over `spread_ms`.
fn spread_mass_stall(payees: usize, blocks: u32, rush: Rush, spread_ms: u64) -> usize {
    let (payers, amount) = (payees.div_ceil(MAX_HOLDS / 2), 200);
    let mut world = World::new(Shape { phones: payees + payers, block_txs: u32::MAX, ..shape(1) });
    world.env.chain.is_mining = false;
    let expiry = world.height() + life(0);
    for payee in 0..payees {
        world.pay(payees + payee % payers, payee, amount, Expiry::At(expiry)).unwrap();
    }
    (payees..payees + payers).for_each(|payer| world.wake(payer));
    world.run_until_quiet();
    (payees..payees + payers).for_each(|payer| world.sleep(payer));
    world.play(0, Trick::Stall);
    for payee in 0..payees {
        world.wake(payee);
        if spread_ms > 0 {
            world.run_for(spread_ms / payees as u64);
        }
    }
    world.run_for(1500);
    // A relay greets at most 5,000 phones a second.
    world.run_for(payees as u64 * 3 / 10);
    let shown = world.env.history.events.iter().filter(|it| is_pending(&it.what));
    assert_eq!((shown.count(), world.env.history.commitments.len()), (payees, 0));

    world.env.chain.ledger.set_block_txs(payees as u32 / blocks);
    let jobs = (0..payees).map(|payee| Job::new(&world.hosted_channel(payee)));
    let (jobs, miner) = match rush {
        Rush::Bribed => (jobs.collect(), Miner::Bribed),
        Rush::Queued => (jobs.collect(), Miner::Neutral),
        Rush::Waiting => (jobs.map(|job| job.publishing_at(None)).collect(), Miner::Bribed),
    };
    if let Rush::Waiting = rush {
        world.env.chain.is_mining = true;
        for payee in 0..payees {
            world.close(payee).unwrap();
            world.run_for(spread_ms / payees as u64);
        }
        wait(&mut world, |world| world.env.history.commitments.len() == payees);
    }
    (0..payees).for_each(|payee| world.sleep(payee));
    world.turn_thief(RELAY, jobs, miner);
    pass_blocks(&mut world, 26);

    world.env.chain.ledger.set_block_txs(u32::MAX);
    if let Rush::Waiting = rush {
        world.mine(WINDOW.into());
        // A payee that saw its close become final before it slept has no channel left to close.
        for payee in 0..payees {
            let ending = world.wallet(payee).close_report().and_then(|it| it.ending);
            assert!(world.close(payee).is_ok() || ending.is_some(), "payee {payee}");
        }
        (0..payees).for_each(|payee| world.wake(payee));
        pass_blocks(&mut world, 3);
    }
    let gains = (0..payees).map(|payee| match rush {
        Rush::Waiting => {
            let report = world.wallet(payee).close_report().unwrap();
            report.on_chain() + report.chain_fees
        }
        _ => {
            let coins = world.ledger().coins(&own_channel(&world, payee).terms().keys.guest);
            coins.iter().map(|coin| coin.amount).sum()
        }
    });
    gains.filter(|&coins| coins == START + amount).count()
}

#[test]
fn sixty_stalled_claims_that_fill_ten_blocks_are_all_paid() {
    for rush in [Rush::Bribed, Rush::Queued, Rush::Waiting] {
        assert_eq!(mass_stall(60, 10, rush), 60, "{rush:?}");
    }
}

/// A relay takes that long to greet 20,000, so the first closes are final before the last are made.
#[test]
fn sixty_stalled_payees_that_close_over_several_blocks_are_all_paid() {
    assert_eq!(spread_mass_stall(60, 10, Rush::Waiting, 6000), 60);
}

#[test]
#[ignore = "takes minutes; run with --release"]
fn twenty_thousand_stalled_claims_in_one_block_are_all_paid() {
    assert_eq!(mass_stall(20_000, 10, Rush::Bribed), 20_000);
}

#[test]
#[ignore = "takes minutes; run with --release"]
fn twenty_thousand_stalled_payees_that_close_at_once_are_all_paid() {
    assert_eq!(mass_stall(20_000, 10, Rush::Waiting), 20_000);
}

/// The payee has sent its reveal and heard nothing. The relay's commitment then stands, with no
/// tower running and the lock untaken, until a window past the timeout.
fn wake_to_an_untaken_lock(world: &mut World, expiry: Height) {
    world.vanish(PAYEE);
    world.run_for(500);
    TOWERS.into_iter().for_each(|tower| world.kill(tower, Death::Crash));
    let job = Job::new(&world.hosted_channel(PAYEE)).without_pending();
    let commitment = job.commitment(world.ledger());
    world.env.chain.ledger.force(commitment).unwrap();
    outwait(world, expiry);
    world.wake(PAYEE);
    pass_blocks(world, 5);
}

#[test]
fn a_late_payee_claims_once_its_relay_shows_that_it_has_the_preimage() {
    let mut world = world();
    let expiry = hold(&mut world, NEAR);
    world.wake(PAYEE);
    wait(&mut world, |world| shows(world, PAYEE, is_pending));
    wake_to_an_untaken_lock(&mut world, expiry);
    assert_eq!(coins(&world, PAYEE), START + AMOUNT);
    TOWERS.into_iter().for_each(|tower| world.start(tower, tallyfern_sim::Disk::Kept));
    wait(&mut world, |world| shows(world, PAYEE, is_received));
}

#[test]
fn a_late_payee_neither_claims_nor_shows_received_on_its_relays_bare_word() {
    let mut world = world();
    let expiry = hold(&mut world, NEAR);
    world.play(0, Trick::SayDeliveredEarly);
    world.wake(PAYEE);
    world.run_for(700);
    assert!(shows(&world, PAYEE, is_pending));
    world.partition(&[&[Party::Chain], &[RELAY]]);
    wake_to_an_untaken_lock(&mut world, expiry);
    assert_eq!((coins(&world, PAYEE), cash_out(&mut world, PAYEE)), (START, START));
    assert!(!shows(&world, PAYEE, is_received));
}

#[test]
fn an_unopened_claim_of_a_closed_channel_is_paid_and_does_not_hold_up_the_next_channels_sync() {
    let mut world = world();
    let expiry = hold(&mut world, FAR);
    world.wake(PAYEE);
    wait(&mut world, |world| !world.hosted_channel(PAYEE).publishable().state.claims.is_empty());
    world.vanish(PAYEE);
    let closed = world.hosted_channel(PAYEE);
    let commitment = Job::new(&closed).commitment(world.ledger());
    world.env.chain.ledger.force(commitment).unwrap();
    world.run_for(6000);
    world.wake(PAYEE);
    world.run_for(30_000);
    let wallet = world.wallet(PAYEE);
    assert!(wallet.channel().is_some_and(|it| it.terms() != closed.terms()));
    assert!(shows(&world, PAYEE, is_received));
    assert_eq!((wallet.obstacle(), wallet.is_synced()), (None, true));
    outwait(&mut world, expiry);
    visit(&mut world, PAYER);
    assert_eq!([PAYER, PAYEE].map(|phone| worth(&world, phone)), [START - COST, START + AMOUNT]);
}
