//! Reorgs that undo a trunk, or its close.

mod switched_off;

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_channel::Channel;
use tallyfern_relay::Prefix;
use tallyfern_sim::cheats::{Job, say};
use tallyfern_sim::{Action, Frame, Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::Height;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::peer::{ToPeer, Wish};
use tallyfern_wire::phone::ToRelay;

use super::{harsh_world, is_on_chain, pass_blocks, replace};
use crate::{AMOUNT, BALANCE, LONG, hold, run_until_dropped, shown, visit};

#[test]
fn payments_go_on_over_a_new_trunk_when_the_old_one_is_replaced() {
    let mut world = harsh_world(Shape::default());
    let trunk = first_trunk(&world).terms().funding;
    hold(&mut world, 0, 1, LONG);
    replace(&mut world, trunk.txid);
    pass_blocks(&mut world, 2);
    world.wake(1);
    assert!(world.run_until(30_000, |world| shown!(world, 1, Received) == 1));
    assert!(!is_on_chain(&world, trunk));
    world.finish();
}

fn first_trunk(world: &World) -> Channel {
    world.env.hosted(world.trunks(0, 1)[0]).unwrap().1.channel
}

/// The messages of a frame from the payee's relay to the payer's.
fn said_upstream(frame: &Frame) -> Vec<ToPeer> {
    let is_upstream =
        matches!((frame.from, frame.to), (Party::Replica(1, _), Party::Replica(0, _)));
    if is_upstream { frame.messages() } else { Vec::new() }
}

/// The lock comes once the payee has gone, and has yet to be given back.
fn strand_a_lock(world: &mut World) {
    world.delay(world.leader(0).unwrap(), world.leader(1).unwrap(), 100);
    world.wake(1);
    assert!(world.run_until(5000, |world| first_trunk(world).pending_changes().is_some()));
    world.sleep(1);
    let is_return = |it: &ToPeer| matches!(it, ToPeer::Wish(_, Wish::Return(_)));
    run_until_dropped(world, move |frame| said_upstream(frame).iter().any(is_return));
}

#[test]
fn a_payment_whose_lock_went_with_a_void_trunk_is_forwarded_again() {
    let mut world = harsh_world(Shape::default());
    let trunk = first_trunk(&world).terms().funding;
    hold(&mut world, 0, 1, LONG);
    strand_a_lock(&mut world);
    replace(&mut world, trunk.txid);
    pass_blocks(&mut world, 2);
    world.wake(1);
    assert!(world.run_until(30_000, |world| shown!(world, 1, Received) == 1));
    world.finish();
}

#[test]
fn a_release_from_before_a_trunk_was_void_does_not_undo_the_claim_that_followed_it() {
    let mut world = harsh_world(Shape::default());
    let trunk = first_trunk(&world).terms().funding;
    hold(&mut world, 0, 1, LONG);
    // A repeat of the release is held up until the payer's relay has done with the trunk.
    let (mut release, is_repeated) = (None, Rc::new(Cell::new(false)));
    let seen = is_repeated.clone();
    world.tap(move |frame, _| {
        let said = said_upstream(frame);
        let calls = |it: &&ToPeer| matches!(it, ToPeer::Release(_));
        release = said.iter().find(calls).cloned().or(release.take());
        let is_leaving = said.iter().any(|it| matches!(it, ToPeer::Sync(open) if open.is_empty()));
        let Some(repeat) = release.take_if(|_| is_leaving) else { return Action::Pass };
        seen.set(true);
        frame.set_messages(&[vec![repeat], said].concat());
        Action::Delay(2500)
    });
    world.wake(1);
    assert!(world.run_until(10_000, |world| world.hosted_channel(1).pending_changes().is_some()));
    world.sleep(1);
    replace(&mut world, trunk.txid);
    pass_blocks(&mut world, 10);
    world.wake(1);
    assert!(world.run_until(30_000, |world| shown!(world, 1, Received) == 1));
    assert!(is_repeated.get());
    world.finish();
}

/// Phone 0 is paid for a payment that its payer's relay holds again, and the relays are apart. Gives its cutoff.
fn paid_on_a_lock_that_a_reorg_took_away() -> (World, Height) {
    let mut world = harsh_world(Shape::default());
    let without_lock = Job::new(&first_trunk(&world)).commitment(world.ledger());
    // The first payment's expiry closes the trunk, whose guest alone holds the state with the locks.
    let first_expiry = hold(&mut world, 1, 0, Expiry::After(50));
    let expiry = hold(&mut world, 1, 0, LONG);
    world.wake(0);
    let is_step = |it: &ToPeer| matches!(it, ToPeer::Step(..));
    run_until_dropped(&mut world, move |frame| said_upstream(frame).iter().any(is_step));
    world.sleep(0);
    world.kill_relay(0);
    let sides: Vec<Vec<_>> =
        (0..2).map(|relay| world.env.shape.replicas_of(relay).collect()).collect();
    world.partition(&[&sides[0], &sides[1]]);
    let closing = world.height();
    world.run_to_height(first_expiry - 6);
    world.start_relay(0);
    pass_blocks(&mut world, 3);
    world.wake(0);
    assert!(world.run_until(10_000, |world| shown!(world, 0, Pending) == 1));
    // The claim is paid, but its preimage is not yet final on chain.
    world.run_for(300);
    world.reorg_and_drop(world.height() - closing);
    assert!(world.confirm_instead(without_lock));
    pass_blocks(&mut world, 6);
    let cutoff = world.cutoff(expiry);
    (world, cutoff)
}

#[test]
fn a_claim_on_a_trunk_lock_that_a_reorg_took_away_is_delivered() {
    let (mut world, _) = paid_on_a_lock_that_a_reorg_took_away();
    world.heal();
    assert!(world.run_until(30_000, |world| shown!(world, 0, Received) == 1));
    world.finish();
}

/// The claim reaches the payer's relay, which cannot read the chain until this far from the cutoff.
fn claimed_without_a_tip(until: impl Fn(Height) -> Height) -> World {
    let (mut world, cutoff) = paid_on_a_lock_that_a_reorg_took_away();
    world.run_to_height(cutoff - 20);
    world.partition(&[&[Party::Replica(1, 0)], &[Party::Chain]]);
    world.run_to_height(until(cutoff));
    assert_eq!(shown!(world, 0, Received), 0);
    world.heal();
    world.finish();
    world
}

#[test]
fn a_claim_that_finds_no_tip_is_delivered_once_the_chain_answers() {
    let world = claimed_without_a_tip(|cutoff| cutoff - 10);
    assert_eq!((shown!(world, 1, Refunded), shown!(world, 0, Lapsed)), (1, 0));
}

#[test]
fn a_claim_that_finds_no_tip_until_the_cutoff_lapses_for_the_refund_token() {
    let world = claimed_without_a_tip(|cutoff| cutoff + 2);
    assert_eq!((shown!(world, 1, Refunded), shown!(world, 0, Lapsed)), (2, 1));
}

/// The relays stay apart past the cutoff. The payer's gets a new leader before that, and its payer
/// hears of the refund.
fn refunded_while_apart() -> World {
    refunded_after(|_| {})
}

/// `change` comes while the payer's relay is stopped.
fn refunded_after(change: impl Fn(&mut World)) -> World {
    let (mut world, cutoff) = paid_on_a_lock_that_a_reorg_took_away();
    assert_eq!(world.wallet(0).balance().channel, BALANCE + AMOUNT);
    world.kill_relay(1);
    change(&mut world);
    world.start_relay(1);
    world.run_to_height(cutoff + 2);
    world.sleep(0);
    visit(&mut world, 1);
    assert_eq!(shown!(world, 1, Refunded), 2);
    world
}

#[track_caller]
fn assert_handed_back_once(world: &mut World) {
    world.wake(0);
    pass_blocks(world, 150);
    assert_eq!((shown!(world, 0, Received), shown!(world, 0, Lapsed)), (0, 1));
    let balance = world.wallet(0).balance();
    assert_eq!(balance.spendable, balance.channel);
    assert!((BALANCE - AMOUNT / 2..=BALANCE).contains(&balance.channel), "{balance:?}");
    world.finish();
}

#[test]
fn a_claim_on_a_lost_lock_that_comes_after_the_refund_lapses() {
    let mut world = refunded_while_apart();
    world.heal();
    assert_handed_back_once(&mut world);
}

/// 0.4.0 kept no note of the lost lock.
#[test]
#[should_panic(expected = "it is never handed back")]
fn it_lapses_though_an_older_release_lost_the_lock() {
    let mut world = refunded_after(|world| world.drop_table(Party::Replica(1, 0), Prefix::Doubts));
    world.heal();
    world.wake(0);
    pass_blocks(&mut world, 10);
    assert_eq!(shown!(world, 0, Received), 0, "a refunded payment is received");
    assert_eq!(shown!(world, 0, Lapsed), 1, "it is never handed back");
}

#[test]
fn it_lapses_though_its_payer_is_restored_between_the_token_and_the_verdict() {
    let mut world = refunded_while_apart();
    world.restore_from_seed(1);
    world.wake(1);
    pass_blocks(&mut world, 10);
    world.heal();
    assert_handed_back_once(&mut world);
}

#[test]
fn it_is_handed_back_once_though_its_payee_closes_as_it_signs_that() {
    let mut world = refunded_while_apart();
    world.heal();
    world.run_for(5000);
    world.wake(0);
    run_until_dropped(&mut world, |frame| {
        let signs = |it: &ToRelay| matches!(it, ToRelay::Step(_));
        frame.from == Party::Phone(0) && frame.messages().iter().any(signs)
    });
    let changes = world.wallet(0).channel().unwrap().pending_changes().unwrap();
    assert_eq!(changes.repaid.len(), 1);
    world.close(0).unwrap();
    assert_handed_back_once(&mut world);
}

/// The payee's relay has this status, and is still apart from the payer's at the refund.
fn move_after_a_claim_on_a_lost_lock(status: RelayStatus) {
    let (mut world, cutoff) = paid_on_a_lock_that_a_reorg_took_away();
    world.set_status(0, status);
    world.close(0).unwrap();
    world.wake(0);
    assert!(world.run_until(60_000, |world| world.wallet(0).relay().0 == 1));
    world.run_to_height(cutoff + 2);
    visit(&mut world, 1);
    world.heal();
    world.wake(0);
    pass_blocks(&mut world, 150);
    let shown = [shown!(world, 1, Delivered), shown!(world, 0, Received), shown!(world, 0, Lapsed)];
    assert!(matches!(shown, [1, 1, 0] | [0, 0, 1]), "delivered, received, lapsed: {shown:?}");
}

#[test]
fn a_claim_on_a_lost_lock_has_one_outcome_though_its_payee_moves() {
    move_after_a_claim_on_a_lost_lock(RelayStatus::Draining);
}

#[test]
fn it_has_one_outcome_though_the_relay_that_it_leaves_is_retired() {
    move_after_a_claim_on_a_lost_lock(RelayStatus::Retired);
}

#[test]
fn a_payment_whose_lock_went_with_a_void_trunk_is_refunded_only_in_doubt() {
    let mut world = harsh_world(Shape::default());
    let trunk = first_trunk(&world).terms().funding;
    let expiry = hold(&mut world, 0, 1, Expiry::After(100));
    strand_a_lock(&mut world);
    replace(&mut world, trunk.txid);
    pass_blocks(&mut world, 4);
    let hash = *world.env.history.routes.keys().next().unwrap();
    assert!(say(
        &mut world.env,
        Party::Replica(1, 0),
        Party::Replica(0, 0),
        &ToPeer::Unclaimed(hash)
    ));
    world.run_to_height(world.cutoff(expiry) + 2);
    visit(&mut world, 0);
    assert!(world.env.history.doubts.contains(&hash));
    world.finish();
}

/// The coins of the payee's relay, and its side of each channel and trunk that stands on the chain.
fn worth_of_payees_relay(world: &World) -> u64 {
    let key = world.env.shape.seed_of(Party::Replica(1, 0)).coin_key().public();
    let channels = world.env.relay_stores[1].kept_channels().map(|it| it.channel);
    let standing = channels.filter(|it| is_on_chain(world, it.terms().funding));
    let coins = world.ledger().coins(&key).into_iter().map(|it| it.amount);
    standing.map(|it| it.state().balances[it.side()]).chain(coins).sum()
}

fn assert_a_relay_keeps_what_has_crossed(is_void: bool) {
    let mut world = harsh_world(Shape::default());
    let (trunk, before) = (first_trunk(&world).terms().funding, worth_of_payees_relay(&world));
    world.pay(0, 1, 100 * AMOUNT, LONG).unwrap();
    [0, 1].into_iter().for_each(|phone| visit(&mut world, phone));
    assert_eq!(shown!(world, 1, Received), 1);
    if is_void {
        replace(&mut world, trunk.txid);
    }
    pass_blocks(&mut world, 60);
    let lost = before.saturating_sub(worth_of_payees_relay(&world));
    assert!(lost < AMOUNT, "the payee's relay has lost {lost}");
}

#[test]
fn control_a_relay_keeps_what_has_crossed_a_trunk() {
    assert_a_relay_keeps_what_has_crossed(false);
}

#[test]
#[should_panic(expected = "the payee's relay has lost 50")]
fn a_relay_keeps_what_has_crossed_a_void_trunk() {
    assert_a_relay_keeps_what_has_crossed(true);
}

#[test]
fn an_early_refund_in_doubt_does_not_hold_up_its_payees_sync() {
    let mut world = harsh_world(Shape::default());
    let trunk = first_trunk(&world).terms().funding;
    let revoked = Job::new(world.wallet(0).channel().unwrap());
    let expiry = hold(&mut world, 0, 1, LONG);
    strand_a_lock(&mut world);
    replace(&mut world, trunk.txid);
    pass_blocks(&mut world, 8);
    assert!(world.confirm_instead(revoked.commitment(world.ledger())));
    pass_blocks(&mut world, 10);
    world.wake(1);
    let is_synced = world.run_until(30_000, |world| world.wallet(1).is_synced());
    assert!(world.height() < world.cutoff(expiry));
    assert!(is_synced, "the payee waits for a refunded payment");
}
