//! R22: reorgs of up to 100 blocks, which undo what phones and relays had taken for final.

use bitcoin::{OutPoint, Transaction, Txid};
use tallyfern_channel::Channel;
use tallyfern_sim::cheats::Job;
use tallyfern_sim::{Action, Frame, Party, Shape, World};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::Height;
use tallyfern_wire::chain::{OutputStatus, is_commitment};
use tallyfern_wire::channel::{SPLICE_FEE, Side};
use tallyfern_wire::deadlines::MAX_EXPIRY_BLOCKS;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::peer::{ToPeer, Wish};
use tallyfern_wire::phone::ToRelay;

use super::{AMOUNT, BALANCE, LONG, closers, hold, run_until_dropped, shown, visit};

fn harsh_world(shape: Shape) -> World {
    let mut world = World::new(shape);
    world.env.history.chain_is_harsh = true;
    world
}

fn funding(world: &World, phone: usize) -> OutPoint {
    world.wallet(phone).channel().unwrap().terms().funding
}

/// The least depth that undoes `txid`.
fn depth_of(world: &World, txid: Txid) -> Height {
    world.height() + 1 - world.ledger().height_of(txid).unwrap()
}

fn confirmed(world: &World, txid: Txid) -> Transaction {
    let block = world.ledger().block(world.ledger().height_of(txid).unwrap()).unwrap();
    block.txs.into_iter().find(|tx| tx.compute_txid() == txid).unwrap()
}

fn undo(world: &mut World, txid: Txid) -> Transaction {
    let undone = world.reorg_and_drop(depth_of(world, txid));
    undone.into_iter().find(|tx| tx.compute_txid() == txid).unwrap()
}

fn pass_blocks(world: &mut World, blocks: Height) {
    world.run_to_height(world.height() + blocks);
}

fn is_on_chain(world: &World, outpoint: OutPoint) -> bool {
    world.ledger().output(outpoint) != OutputStatus::Unknown
}

fn withdraw(world: &mut World, phone: usize, amount: u64) {
    let before = shown!(world, phone, Spliced);
    world.withdraw(phone, amount).unwrap();
    world.wake(phone);
    assert!(world.run_until(30_000, |world| shown!(world, phone, Spliced) > before));
    visit(world, phone);
}

#[test]
fn a_new_leader_brings_back_fundings_and_trunks_that_100_blocks_had_covered() {
    let mut world = harsh_world(Shape::default());
    let first = funding(&world, 0);
    world.mine(100 - depth_of(&world, first.txid));
    world.env.chain.is_mining = false;
    world.run_for(500);
    (0..2).for_each(|relay| world.kill_relay(relay));
    let undone = world.reorg_and_drop(100);
    (0..2).for_each(|relay| world.start_relay(relay));
    world.env.chain.is_mining = true;
    pass_blocks(&mut world, 6);
    assert!(is_on_chain(&world, first));
    assert!(undone.iter().all(|tx| world.ledger().height_of(tx.compute_txid()).is_some()));
    hold(&mut world, 0, 1, LONG);
    visit(&mut world, 1);
    assert_eq!(shown!(world, 1, Received), 1);
    world.finish();
}

#[test]
fn a_relay_moves_no_payment_over_a_funding_that_is_off_the_chain() {
    for absent in [0, 1] {
        let mut world = harsh_world(Shape::default());
        withdraw(&mut world, absent, AMOUNT);
        hold(&mut world, 0, 1, LONG);
        world.env.chain.is_mining = false;
        let splice = funding(&world, absent).txid;
        undo(&mut world, splice);
        // The phone's own look at the chain is lost.
        world.partition(&[&[Party::Phone(absent)], &[Party::Chain]]);
        world.pay(absent, 1 - absent, AMOUNT, LONG).unwrap();
        (0..2).for_each(|phone| world.wake(phone));
        world.run_for(5000);
        assert_eq!(
            (shown!(world, 0, Saved) + shown!(world, 1, Saved), shown!(world, 1, Pending)),
            (1, 0)
        );
        world.env.chain.is_mining = true;
        let received = |world: &World| shown!(world, 0, Received) + shown!(world, 1, Received);
        assert!(world.run_until(10_000, |world| received(world) == 2));
        world.finish();
    }
}

#[test]
fn a_relay_signs_no_splice_with_a_coin_whose_transaction_was_replaced() {
    let mut world = harsh_world(Shape { relays: 1, phone_room: 0, ..Shape::default() });
    hold(&mut world, 0, 1, LONG);
    pass_blocks(&mut world, 3);
    let before = world.height();
    // A coin that any splice would choose, as it is the smallest that will do.
    let key = world.env.shape.seed_of(Party::Replica(0, 0)).coin_key();
    let coin = world.ledger().coins(&key.public()).into_iter().max_by_key(|it| it.amount).unwrap();
    let (outpoint, amount) = (coin.outpoint, coin.amount);
    let coin = tallyfern_wire::channel::Coin { outpoint, amount, key: key.public() };
    let split = tallyfern_channel::tx::recoin(&coin, &key, &[40_000], 1, 0).unwrap();
    world.confirm_instead(split.clone());
    pass_blocks(&mut world, 3);
    world.reorg_and_drop(world.height() - before);
    assert!(world.confirm_instead(world.respend(&split).unwrap()));
    pass_blocks(&mut world, 1);
    world.wake(1);
    assert!(world.run_until(10_000, |world| shown!(world, 1, Received) == 1));
    world.finish();
}

/// The funding loses to another spend of its relay's coin.
fn replace(world: &mut World, txid: Txid) {
    let funding = undo(world, txid);
    let rival = world.respend(&funding).expect("the relay has a coin in it");
    assert!(world.confirm_instead(rival));
}

fn wait_for_balance(world: &mut World, phone: usize, least: u64) {
    world.wake(phone);
    let has_it = |world: &World| {
        world.wallet(phone).balance().spendable >= least
            && is_on_chain(world, funding(world, phone))
    };
    assert!(world.run_until(200_000, has_it), "{:?}", world.wallet(phone).balance());
}

#[test]
fn a_wake_asks_the_chain_once_while_a_funding_is_young_and_never_after() {
    let mut world = World::new(Shape::default());
    let queries_of_a_wake = |world: &mut World| {
        let calls = |world: &World| world.env.history.chain_calls[&Party::Phone(0)];
        let before = calls(world);
        hold(world, 0, 1, Expiry::After(1000));
        calls(world) - before
    };
    assert_eq!(queries_of_a_wake(&mut world), 1);
    world.mine(100);
    assert_eq!([(); 2].map(|()| queries_of_a_wake(&mut world)), [1, 0]);
    world.finish();
}

#[test]
fn a_phone_offers_its_undone_funding_again_when_its_relay_is_dead() {
    let mut world = harsh_world(Shape::default());
    let first = funding(&world, 0);
    withdraw(&mut world, 0, AMOUNT);
    let splice = funding(&world, 0);
    world.kill_relay(0);
    undo(&mut world, splice.txid);
    pass_blocks(&mut world, 3);
    assert!(is_on_chain(&world, first) && !is_on_chain(&world, splice));
    world.wake(0);
    pass_blocks(&mut world, 3);
    assert!(is_on_chain(&world, splice));
    world.finish();
}

#[test]
fn a_phone_pays_and_claims_nothing_on_an_absent_funding_whatever_its_relay_says() {
    let mut world = harsh_world(Shape::default());
    withdraw(&mut world, 0, AMOUNT);
    world.env.chain.is_mining = false;
    world.partition(&[&[Party::Replica(0, 0)], &[Party::Chain]]);
    let splice = funding(&world, 0).txid;
    undo(&mut world, splice);
    world.wake(0);
    assert!(world.run_until(1000, |world| shown!(world, 0, Delayed) == 1));
    hold(&mut world, 1, 0, LONG);
    world.pay(0, 1, AMOUNT, LONG).unwrap();
    world.run_for(3000);
    assert!(world.env.history.releases.is_empty() && shown!(world, 0, Saved) == 0);
    assert!(!world.wallet(0).is_synced());
    world.finish();
    assert_eq!(shown!(world, 0, Received), 2);
}

#[test]
fn a_withdrawal_from_plain_coins_that_is_dropped_is_made_again_and_once() {
    let mut world = harsh_world(Shape::default());
    let (bank, own) = (world.bank_key(0), world.wallet(0).channel().unwrap().terms().keys.guest);
    world.with_wallet(0, |wallet| wallet.leave(own)).unwrap();
    world.wake(0);
    assert!(world.run_until(30_000, |world| world.wallet(0).is_closed()));
    withdraw(&mut world, 0, AMOUNT);
    let paid = world.ledger().coins(&bank);
    undo(&mut world, paid[0].outpoint.txid);
    world.wake(0);
    pass_blocks(&mut world, 4);
    assert_eq!(world.ledger().coins(&bank), paid);
    assert_eq!(world.wallet(0).balance().on_chain, BALANCE - AMOUNT - SPLICE_FEE);
    world.finish();
}

#[test]
fn a_phone_whose_splice_is_replaced_gets_the_old_channel_and_all_that_it_received_since() {
    let mut world = harsh_world(Shape { relays: 1, phone_room: 0, ..Shape::default() });
    let old = funding(&world, 1);
    hold(&mut world, 0, 1, LONG);
    world.wake(1);
    assert!(world.run_until(20_000, |world| shown!(world, 1, Received) == 1));
    visit(&mut world, 1);
    let splice = funding(&world, 1);
    assert_ne!(splice, old);
    replace(&mut world, splice.txid);
    wait_for_balance(&mut world, 1, BALANCE + AMOUNT);
    assert_eq!(closers(&world), [Party::Replica(0, 0)]);
    world.finish();
}

#[test]
fn a_relay_that_frees_the_channel_of_a_void_splice_is_not_taken_for_a_cheat() {
    let mut world = harsh_world(Shape { phone_room: 0, ..Shape::default() });
    hold(&mut world, 0, 1, LONG);
    world.wake(1);
    assert!(world.run_until(20_000, |world| shown!(world, 1, Received) == 1));
    visit(&mut world, 1);
    let splice = funding(&world, 1).txid;
    replace(&mut world, splice);
    world.wake(1);
    assert!(world.run_until(60_000, |world| shown!(world, 1, Opened) == 2));
    assert_eq!((closers(&world), world.wallet(1).relay().0), (vec![Party::Replica(1, 0)], 1));
    world.finish();
}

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

#[test]
fn a_payout_that_is_undone_is_not_counted_until_it_is_back() {
    let mut world = harsh_world(Shape::default());
    world.close(0).unwrap();
    world.wake(0);
    assert!(world.run_until(100_000, |world| world.wallet(0).balance().on_chain > 0));
    world.sleep(0);
    let coin = world.wallet(0).coins().next().unwrap();
    world.env.chain.is_mining = false;
    undo(&mut world, coin.outpoint.txid);
    visit(&mut world, 0);
    assert_eq!(world.wallet(0).balance().on_chain, 0);
    world.env.chain.is_mining = true;
    wait_for_balance(&mut world, 0, coin.amount - SPLICE_FEE);
    world.finish();
}

#[test]
fn a_phone_whose_funding_is_replaced_gets_its_coins_and_all_that_it_received() {
    for is_lost in [false, true] {
        let mut world = harsh_world(Shape::default());
        hold(&mut world, 0, 1, LONG);
        visit(&mut world, 1);
        let void = funding(&world, 1);
        replace(&mut world, void.txid);
        pass_blocks(&mut world, 4);
        if is_lost {
            world.restore_from_seed(1);
        }
        // The words find what it brought at their coin key.
        wait_for_balance(&mut world, 1, AMOUNT + if is_lost { 0 } else { BALANCE });
        assert_ne!(funding(&world, 1), void);
        world.finish();
    }
}

fn with_splice_of_void_channel() -> World {
    let mut world = harsh_world(Shape::default());
    hold(&mut world, 0, 1, LONG);
    visit(&mut world, 1);
    world.env.chain.is_mining = false;
    world.withdraw(1, AMOUNT).unwrap();
    world.wake(1);
    assert!(world.run_until(5000, |world| world.ledger().mempool_len() > 0));
    world.run_for(500);
    world.sleep(1);
    let void = funding(&world, 1);
    replace(&mut world, void.txid);
    world.env.chain.is_mining = true;
    world
}

#[test]
fn a_splice_of_a_void_channel_does_not_hold_a_restore_up() {
    let mut world = with_splice_of_void_channel();
    world.restore_from_seed(1);
    wait_for_balance(&mut world, 1, AMOUNT - SPLICE_FEE);
    assert!(world.events(1).any(|it| *it == Event::Restored { found: true }));
    world.finish();
}

#[test]
fn a_relay_does_not_time_out_an_undone_claim_whose_payment_it_has_forgotten() {
    let mut world = harsh_world(Shape::default());
    let expiry = hold(&mut world, 0, 1, Expiry::After(40));
    let channel = funding(&world, 1);
    world.wake(1);
    assert!(world.run_until(5000, |world| shown!(world, 1, Pending) == 1));
    world.with_wallet(1, |wallet| wallet.close_unchecked()).unwrap();
    world.env.history.user_closes.insert(world.wallet(1).channel().unwrap().terms().tag());
    world.run_to_height(expiry);
    assert_eq!(shown!(world, 1, Received), 1);
    world.sleep(1);
    let OutputStatus::Spent(commitment) = world.ledger().output(channel) else { panic!("open") };
    let lock = OutPoint::new(commitment.tx.compute_txid(), 3);
    let OutputStatus::Spent(claim) = world.ledger().output(lock) else { panic!("unclaimed") };
    world.env.chain.is_mining = false;
    undo(&mut world, claim.tx.compute_txid());
    // Blocks that leave the claim out outlast the relay's restraint.
    for _ in 0..10 {
        world.run_for(100);
        world.reorg_and_drop(0);
        world.mine(1);
    }
    world.run_for(100);
    world.env.chain.is_mining = true;
    pass_blocks(&mut world, 3);
    world.finish();
}

#[test]
fn amends_for_a_funding_that_comes_back_are_found_if_they_stand_and_not_paid_again_if_not() {
    for amends_stand in [true, false] {
        let mut world = harsh_world(Shape::default());
        hold(&mut world, 0, 1, LONG);
        visit(&mut world, 1);
        let key = world.wallet(1).channel().unwrap().terms().keys.guest;
        let txid = funding(&world, 1).txid;
        let (first, fork) = (confirmed(&world, txid), world.height());
        replace(&mut world, txid);
        pass_blocks(&mut world, 4);
        let amends = confirmed(&world, world.ledger().coins(&key)[0].outpoint.txid);
        let undone = world.reorg_and_drop(world.height() - fork);
        assert!(world.confirm_instead(first));
        undone.into_iter().filter(|tx| *tx != amends).for_each(|tx| _ = world.confirm_instead(tx));
        world.mine(1);
        let winner = if amends_stand { amends } else { world.respend(&amends).unwrap() };
        assert!(world.confirm_instead(winner));
        pass_blocks(&mut world, 4);
        let paid: u64 = world.ledger().coins(&key).iter().map(|coin| coin.amount).sum();
        assert_eq!(paid, BALANCE + AMOUNT + if amends_stand { AMOUNT } else { 0 });
        wait_for_balance(&mut world, 1, BALANCE);
        world.finish();
    }
}

#[test]
#[ignore = "mines 60 days of blocks; run with --release"]
fn a_splice_of_a_void_channel_does_not_hold_a_restore_up_once_that_channel_is_forgotten() {
    let mut world = with_splice_of_void_channel();
    pass_blocks(&mut world, 4);
    world.mine(2 * MAX_EXPIRY_BLOCKS + 200);
    world.run_for(20_000);
    world.restore_from_seed(1);
    world.wake(1);
    assert!(world.run_until(60_000, |world| shown!(world, 1, Restored) == 1));
    assert!(world.events(1).any(|it| *it == Event::Restored { found: true }));
}

#[test]
fn a_relay_pays_for_a_channel_whose_ancestor_is_void_at_another_relay() {
    let mut world = harsh_world(Shape { phones: 2, ..Shape::default() });
    let first = funding(&world, 0);
    world.set_status(0, RelayStatus::Draining);
    world.wake(0);
    assert!(world.run_until(60_000, |world| shown!(world, 0, Opened) == 2));
    hold(&mut world, 1, 0, LONG);
    assert!(world.run_until(10_000, |world| shown!(world, 0, Received) == 1));
    visit(&mut world, 0);
    world.close(0).unwrap();
    world.wake(0);
    assert!(world.run_until(60_000, |world| shown!(world, 0, Opened) == 3));
    replace(&mut world, first.txid);
    world.restore_from_seed(0);
    world.finish();
    assert!(world.wallet(0).holdings().total() >= AMOUNT - SPLICE_FEE);
}

/// The relay calls the old channel closing, and the new one open.
#[test]
fn a_phone_that_sleeps_while_its_splice_outruns_a_close_is_not_left_waiting() {
    let mut world = harsh_world(Shape { phones: 2, ..Shape::default() });
    hold(&mut world, 0, 1, LONG);
    let old = funding(&world, 0);
    world.env.chain.is_mining = false;
    world.withdraw(0, AMOUNT).unwrap();
    visit(&mut world, 0);
    assert!(world.steal(0, Side::Guest));
    world.env.chain.is_mining = true;
    pass_blocks(&mut world, 6);
    let OutputStatus::Spent(close) = world.ledger().output(old) else { panic!("it is closed") };
    let splice = world.rivals_of(&close.tx).into_iter().find(|tx| !is_commitment(tx)).unwrap();
    undo(&mut world, close.tx.compute_txid());
    assert!(world.confirm_instead(splice));
    pass_blocks(&mut world, 6);
    world.wake(0);
    assert!(world.run_until(60_000, |world| shown!(world, 0, Opened) == 2));
    world.finish();
}

/// The phone's splice waits in the mempool, and the phone sleeps.
fn sign_splice(world: &mut World, phone: usize) -> Transaction {
    let old = funding(world, phone);
    let splice = |world: &World| {
        let mut all = world.env.history.broadcasts.values();
        all.find(|tx| tx.input[0].previous_output == old).cloned()
    };
    world.env.chain.is_mining = false;
    world.wake(phone);
    assert!(world.run_until(5000, |world| splice(world).is_some()));
    world.run_for(500);
    world.sleep(phone);
    splice(world).unwrap()
}

#[test]
fn a_relay_takes_a_delivered_hold_in_the_channel_that_a_void_splice_has_left() {
    let mut world = harsh_world(Shape { phone_room: 2 * AMOUNT, ..Shape::default() });
    hold(&mut world, 0, 1, Expiry::After(60));
    world.pay(1, 0, 20 * AMOUNT, LONG).unwrap();
    visit(&mut world, 1);
    let splice = sign_splice(&mut world, 0);
    world.env.chain.is_mining = true;
    pass_blocks(&mut world, 3);
    replace(&mut world, splice.compute_txid());
    pass_blocks(&mut world, 3);
    world.finish();
}

#[test]
fn a_phone_takes_back_the_holds_of_a_splice_that_a_reorg_has_let_outrun_a_breach() {
    let mut world = harsh_world(Shape::default());
    hold(&mut world, 0, 1, LONG);
    [1, 0].into_iter().for_each(|phone| visit(&mut world, phone));
    hold(&mut world, 0, 1, Expiry::After(60));
    world.withdraw(0, AMOUNT).unwrap();
    let (splice, fork) = (sign_splice(&mut world, 0), world.height());
    visit(&mut world, 1);
    assert!(world.steal(0, Side::Guest));
    world.mine(1);
    visit(&mut world, 0);
    world.mine(1);
    world.run_for(500);
    world.reorg_and_drop(world.height() - fork);
    assert!(world.confirm_instead(splice));
    world.env.chain.is_mining = true;
    world.finish();
}

#[test]
fn a_phone_closes_the_splice_that_comes_back_with_its_void_channel() {
    let mut world = harsh_world(Shape::default());
    let first = confirmed(&world, funding(&world, 1).txid);
    world.withdraw(1, AMOUNT).unwrap();
    let (splice, fork) = (sign_splice(&mut world, 1), world.height());
    replace(&mut world, first.compute_txid());
    world.env.chain.is_mining = true;
    world.wake(1);
    assert!(world.run_until(60_000, |world| shown!(world, 1, Opened) == 2));
    let undone = world.reorg_and_drop(world.height() - fork);
    for tx in [first].into_iter().chain(undone).chain([splice.clone()]) {
        world.confirm_instead(tx);
    }
    world.finish();
    assert!(world.ledger().height_of(splice.compute_txid()).is_some());
}

#[test]
fn a_relay_hears_a_phone_that_has_seen_its_channel_void_first() {
    let mut world = harsh_world(Shape { relays: 3, phones: 3, ..Shape::default() });
    let first = funding(&world, 0);
    world.set_status(0, RelayStatus::Draining);
    world.wake(0);
    assert!(world.run_until(60_000, |world| shown!(world, 0, Opened) == 2));
    hold(&mut world, 0, 1, Expiry::After(40));
    replace(&mut world, first.txid);
    world.wake(0);
    assert!(world.run_until(100_000, |world| shown!(world, 0, Opened) == 3));
    pass_blocks(&mut world, 15);
    assert_eq!(shown!(world, 0, Refunded), 1);
    world.finish();
}

/// A relay that has an open channel for the phone takes no word from a session that does not name it.
#[test]
fn a_phone_that_has_moved_visits_again_once_it_has_closed_a_splice_that_outran_its_breach() {
    let mut world = harsh_world(Shape::default());
    hold(&mut world, 0, 1, LONG);
    [1, 0].into_iter().for_each(|phone| visit(&mut world, phone));
    hold(&mut world, 0, 1, LONG);
    world.withdraw(0, AMOUNT).unwrap();
    let (splice, fork) = (sign_splice(&mut world, 0), world.height());
    world.set_status(0, RelayStatus::Draining);
    assert!(world.steal(0, Side::Guest));
    world.env.chain.is_mining = true;
    world.rewrite((Party::Phone(0), Party::Replica(0, 0)), |all| {
        all.retain(|it| !matches!(it, ToRelay::OutcomeStored(_) | ToRelay::Ping))
    });
    world.wake(0);
    assert!(world.run_until(60_000, |world| shown!(world, 0, Opened) == 2));
    assert_eq!(shown!(world, 0, Refunded), 1);
    world.sleep(0);
    world.remove_taps();
    world.reorg_and_drop(world.height() - fork);
    assert!(world.confirm_instead(splice));
    pass_blocks(&mut world, 5);
    world.partition(&[&[Party::Phone(0)], &[Party::Chain]]);
    world.wake(0);
    world.run_for(10_000);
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

#[test]
fn a_payment_whose_lock_went_with_a_void_trunk_is_forwarded_again() {
    let mut world = harsh_world(Shape::default());
    let trunk = first_trunk(&world).terms().funding;
    hold(&mut world, 0, 1, LONG);
    // The lock comes once the payee has gone, and the trunk is void before it has been given back.
    world.delay(world.leader(0).unwrap(), world.leader(1).unwrap(), 100);
    world.wake(1);
    assert!(world.run_until(5000, |world| first_trunk(world).pending_changes().is_some()));
    world.sleep(1);
    let is_return = |it: &ToPeer| matches!(it, ToPeer::Wish(_, Wish::Return(_)));
    run_until_dropped(&mut world, move |frame| said_upstream(frame).iter().any(is_return));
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
    let mut release = None;
    world.tap(move |frame, _| {
        let said = said_upstream(frame);
        release =
            said.iter().find(|it| matches!(it, ToPeer::Release(_))).cloned().or(release.take());
        let is_leaving = said.iter().any(|it| matches!(it, ToPeer::Sync(open) if open.is_empty()));
        let Some(repeat) = release.take_if(|_| is_leaving) else { return Action::Pass };
        frame.set_messages(&[vec![repeat], said].concat());
        Action::Delay(2500)
    });
    world.wake(1);
    assert!(world.run_until(5000, |world| world.hosted_channel(1).pending_changes().is_some()));
    world.sleep(1);
    replace(&mut world, trunk.txid);
    pass_blocks(&mut world, 10);
    world.wake(1);
    assert!(world.run_until(30_000, |world| shown!(world, 1, Received) == 1));
    world.finish();
}

#[test]
fn a_claim_on_a_trunk_lock_that_a_reorg_took_away_is_delivered() {
    let mut world = harsh_world(Shape::default());
    let without_lock = Job::new(&first_trunk(&world)).commitment(world.ledger());
    // The first payment's expiry closes the trunk, whose guest alone holds the state with the locks.
    let first_expiry = hold(&mut world, 1, 0, Expiry::After(50));
    hold(&mut world, 1, 0, LONG);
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
    world.heal();
    assert!(world.run_until(30_000, |world| shown!(world, 0, Received) == 1));
    world.finish();
}
