//! A reorg drops a claim that its relay never saw, and its payee sleeps on.

use bitcoin::{OutPoint, Txid};
use tallyfern_sim::{Death, Disk, Party, Shape, World};
use tallyfern_wallet::{Expiry, Wallet};
use tallyfern_wire::RelayId;
use tallyfern_wire::chain::{OutputStatus, shown_preimages};
use tallyfern_wire::deadlines::{BURIED_BLOCKS, MAX_EXPIRY_BLOCKS};

use super::{funding, harsh_world, pass_blocks, undo};
use crate::common::publish_hosted;
use crate::{AMOUNT, BALANCE, hold, shown, visit};

const PAYEE: usize = 1;

fn is_paid_on_chain(world: &World) -> bool {
    world.wallet(PAYEE).close_report().is_some_and(|it| it.on_chain() >= BALANCE + AMOUNT)
}

/// The payee vanishes before it reveals, and is paid on chain once its relay has published. By then that
/// relay has lost the chain, and `stopping` then stop. Gives the commitment and the claim, past the timeout.
fn claimed_unseen(relays: u16, stopping: &[Party]) -> (World, [Txid; 2]) {
    let mut world = harsh_world(Shape { phones: 2, relays, ..Shape::default() });
    let (expiry, channel) = (hold(&mut world, 0, PAYEE, Expiry::After(80)), funding(&world, PAYEE));
    world.wake(PAYEE);
    let is_signed = |it: &World| !it.hosted_channel(PAYEE).publishable().state.claims.is_empty();
    assert!(world.run_until(5000, is_signed));
    world.vanish(PAYEE);
    publish_hosted(&mut world, PAYEE);
    pass_blocks(&mut world, 3);

    let blind = [Party::Replica(relays - 1, 0)];
    let sighted = (0..relays - 1).map(|relay| Party::Replica(relay, 0)).chain([Party::Chain]);
    world.partition(&[&blind, &sighted.collect::<Vec<_>>()]);
    world.wake(PAYEE);
    assert!(world.run_until(20_000, is_paid_on_chain));
    world.sleep(PAYEE);
    stopping.iter().for_each(|&party| world.kill(party, Death::Crash));
    world.run_to_height(expiry - 12);
    let spender = |outpoint| match world.ledger().output(outpoint) {
        OutputStatus::Spent(spend) => spend.tx.compute_txid(),
        _ => panic!("{outpoint} is not spent"),
    };
    let commitment = spender(channel);
    let claim = spender(OutPoint::new(commitment, 3));
    (world, [commitment, claim])
}

fn assert_received(mut world: World) {
    world.wake(PAYEE);
    assert!(world.run_until(20_000, |world| shown!(world, PAYEE, Received) == 1));
    world.finish();
}

/// By any of its successes, as a tower that is late offers the dearest.
fn is_claimed(world: &World, commitment: Txid) -> bool {
    let status = world.ledger().output(OutPoint::new(commitment, 3));
    matches!(status, OutputStatus::Spent(spend) if shown_preimages(&spend.tx).count() == 1)
}

fn assert_returns(mut world: World, undone: Txid, commitment: Txid) {
    undo(&mut world, undone);
    pass_blocks(&mut world, 2);
    assert!(is_claimed(&world, commitment));
    let stopped = Vec::from_iter((0..3).map(Party::Tower).filter(|&it| !world.is_running(it)));
    stopped.into_iter().for_each(|tower| world.start(tower, Disk::Kept));
    world.heal();
    pass_blocks(&mut world, 6);
    assert_received(world);
}

#[test]
fn towers_offer_an_undone_claim_again_and_its_commitment_if_need_be() {
    for first_undone in [1, 0] {
        let (world, txids) = claimed_unseen(1, &[]);
        assert_returns(world, txids[first_undone], txids[0]);
    }
}

#[test]
fn a_payers_relay_offers_again_the_undone_claim_that_it_took_for_delivery() {
    let (world, [commitment, claim]) = claimed_unseen(2, &[0, 1, 2].map(Party::Tower));
    assert_returns(world, claim, commitment);
}

#[test]
fn an_undone_claim_outbids_the_timeout_of_a_relay_that_is_back_first() {
    let (mut world, [commitment, claim]) = claimed_unseen(1, &[]);
    world.env.chain.is_mining = false;
    (0..3).for_each(|tower| world.delay(Party::Chain, Party::Tower(tower), 300));
    world.heal();
    let undone = undo(&mut world, claim);
    world.run_for(250);
    assert_eq!(world.rivals_of(&undone).len(), 1);
    world.run_for(1500);
    world.env.chain.is_mining = true;
    pass_blocks(&mut world, 2);
    assert!(is_claimed(&world, commitment));
    assert_received(world);
}

/// The towers have stopped, so nobody who saw the claim is there to offer it again.
#[test]
fn a_claim_with_no_verdict_is_not_shown_as_received_while_a_reorg_can_drop_it() {
    let (mut world, [_, claim]) = claimed_unseen(1, &[0, 1, 2].map(Party::Tower));
    let undone = undo(&mut world, claim);
    world.heal();
    pass_blocks(&mut world, 20);
    let is_lost = |it: &bitcoin::Transaction| world.ledger().height_of(it.compute_txid()).is_some();
    assert!(
        shown!(world, PAYEE, Received) == 0 || !world.rivals_of(&undone).iter().any(is_lost),
        "a payment is shown as received, and its claim is gone"
    );
    world.kill_relay(0);
    world.wake(PAYEE);
    world.run_for(20_000);
    let holdings = world.wallet(PAYEE).holdings();
    assert_eq!((shown!(world, PAYEE, Lapsed), holdings.total()), (1, BALANCE), "{holdings:?}");
}

#[test]
fn a_claim_with_no_verdict_is_received_once_it_is_buried_across_sleeps_and_restarts() {
    let (mut world, [_, claim]) = claimed_unseen(1, &[]);
    world.kill_relay(0);
    world.env.chain.is_mining = false;
    let buried = world.ledger().height_of(claim).unwrap() + BURIED_BLOCKS;
    for (height, received) in [(buried - 1, 0), (buried, 1), (buried + 1, 1)] {
        world.mine(height - world.height());
        world.restart_phone(PAYEE);
        visit(&mut world, PAYEE);
        assert_eq!(shown!(world, PAYEE, Received), received, "{height} of {buried}");
        assert_eq!(world.wallet(PAYEE).holdings().total(), BALANCE + AMOUNT);
    }
    assert!(world.wallet(PAYEE).is_closed());
}

#[test]
fn a_claim_with_no_verdict_is_received_once_by_a_restore_before_it_is_buried() {
    for keeps_file in [false, true] {
        let (mut world, _) = claimed_unseen(1, &[]);
        if keeps_file {
            world.take_over(PAYEE)
        } else {
            world.restore_from_seed(PAYEE)
        }
        world.heal();
        assert_received(world);
    }
}

/// Its relay is gone, and it has a channel with another. Towers answer before the chain does.
#[test]
fn a_claim_with_no_verdict_is_received_though_its_payee_sleeps_for_30_days() {
    let (mut world, _) = claimed_unseen(2, &[]);
    world.kill_relay(1);
    world.heal();
    world.close(PAYEE).unwrap();
    world.wake(PAYEE);
    let has_moved = |wallet: &Wallet| wallet.relay() == RelayId(0) && wallet.channel().is_some();
    assert!(world.run_until(150_000, |world| has_moved(world.wallet(PAYEE))));
    assert!(world.wallet(PAYEE).balance().pending > 0);
    world.sleep(PAYEE);
    // Or towers would take as long to catch up.
    world.env.weather.disk_ms = 0;
    world.mine(MAX_EXPIRY_BLOCKS + BURIED_BLOCKS);
    world.run_for(10_000);
    world.partition(&[&[Party::Chain], &[Party::Phone(PAYEE)]]);
    world.wake(PAYEE);
    world.run_for(15_000);
    world.heal();
    world.run_for(20_000);
    assert_eq!(shown!(world, PAYEE, Received), 1);
}

#[test]
fn a_sync_finishes_while_a_claim_with_no_verdict_waits_to_be_buried() {
    let (mut world, _) = claimed_unseen(2, &[]);
    world.kill_relay(1);
    world.heal();
    world.close(PAYEE).unwrap();
    world.wake(PAYEE);
    let has_moved = |wallet: &Wallet| wallet.relay() == RelayId(0) && wallet.channel().is_some();
    assert!(world.run_until(150_000, |world| has_moved(world.wallet(PAYEE))));
    world.sleep(PAYEE);
    world.wake(PAYEE);
    assert!(world.run_until(20_000, |world| world.wallet(PAYEE).is_synced()), "it never does");
    assert_eq!(
        (shown!(world, PAYEE, Received), world.wallet(PAYEE).balance().pending),
        (0, AMOUNT)
    );
    assert!(world.run_until(300_000, |world| shown!(world, PAYEE, Received) == 1));
}
