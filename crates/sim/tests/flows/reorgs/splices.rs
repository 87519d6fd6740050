//! Reorgs that undo a splice, or swap it with a close.

use bitcoin::Transaction;
use tallyfern_sim::cheats::Job;
use tallyfern_sim::{Party, Shape, World};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::Height;
use tallyfern_wire::chain::{OutputStatus, is_commitment};
use tallyfern_wire::channel::{SPLICE_FEE, Side};
use tallyfern_wire::deadlines::MAX_EXPIRY_BLOCKS;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::phone::ToRelay;

use super::{confirmed, funding, harsh_world, pass_blocks, replace, undo, wait_for_balance};
use crate::{AMOUNT, BALANCE, LONG, closers, hold, shown, visit};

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
pub(super) fn sign_splice(world: &mut World, phone: usize) -> Transaction {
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

/// A relay that has an open channel for the phone takes no word from a session that does not name it.
#[test]
fn a_phone_that_has_moved_visits_again_once_it_has_closed_a_splice_that_outran_its_breach() {
    let mut world = harsh_world(Shape::default());
    hold(&mut world, 0, 1, LONG);
    [1, 0].into_iter().for_each(|phone| visit(&mut world, phone));
    hold(&mut world, 0, 1, LONG);
    world.deposit(0, AMOUNT).unwrap();
    pass_blocks(&mut world, 2);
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

/// Its backup lacks the old channel, which the relay publishes only after the wallet's scan.
#[test]
fn a_restored_wallet_finds_what_the_channel_before_a_void_splice_pays_out() {
    let mut world = harsh_world(Shape { relays: 1, phone_room: 0, ..Shape::default() });
    hold(&mut world, 0, 1, LONG);
    world.wake(1);
    assert!(world.run_until(20_000, |world| shown!(world, 1, Received) == 1));
    visit(&mut world, 1);
    let splice = funding(&world, 1).txid;
    world.restore_from_seed(1);
    world.wake(1);
    assert!(world.run_until(60_000, |world| shown!(world, 1, Opened) == 2));
    world.partition(&[&[Party::Replica(0, 0)], &[Party::Chain]]);
    replace(&mut world, splice);
    pass_blocks(&mut world, 150);
    world.heal();
    wait_for_balance(&mut world, 1, BALANCE + AMOUNT);
    world.finish();
}

#[test]
fn blocks_that_a_phone_has_not_seen_do_not_make_its_splice_stuck() {
    let mut world = harsh_world(Shape::default());
    world.withdraw(1, AMOUNT).unwrap();
    sign_splice(&mut world, 1);
    world.wake(1);
    world.run_for(3000);
    world.mine(40);
    world.reorg_and_drop(40);
    world.run_for(3000);
    world.env.chain.is_mining = true;
    assert!(world.run_until(20_000, |world| shown!(world, 1, Spliced) == 1));
    assert_eq!(closers(&world), []);
    world.finish();
}

/// The payee's top-up loses to another spend of its relay's coin, and it trades on.
#[test]
fn a_splice_that_had_lost_and_is_confirmed_by_a_reorg_costs_no_phone_what_it_was_paid_since() {
    for (from, to, carries_hold) in [(0, 1, false), (1, 0, false), (0, 1, true), (1, 0, true)] {
        let mut world =
            harsh_world(Shape { phones: 3, relays: 1, phone_room: 2 * AMOUNT, ..Shape::default() });
        if carries_hold {
            hold(&mut world, 1, 2, LONG);
        }
        hold(&mut world, 0, 1, LONG);
        world.pay(0, 1, 20 * AMOUNT, Expiry::After(34)).unwrap();
        visit(&mut world, 0);
        let (splice, fork) = (sign_splice(&mut world, 1), world.height());
        world.reorg_and_drop(0);
        assert!(world.confirm_instead(world.respend(&splice).unwrap()));
        world.env.chain.is_mining = true;
        pass_blocks(&mut world, 10);
        world.wake(1);
        assert!(world.run_until(20_000, |world| world.wallet(1).is_synced()));
        hold(&mut world, from, to, LONG);
        [to, from].into_iter().for_each(|phone| visit(&mut world, phone));
        assert_eq!((shown!(world, 1, Received), closers(&world)), (2 - from, vec![]));
        world.reorg_and_drop(world.height() - fork);
        assert!(world.confirm_instead(splice));
        if from == 1 {
            pass_blocks(&mut world, 10);
        }
        world.finish();
    }
}

/// The relay closes the old channel for the restore, and either that or the splice may confirm.
#[test]
fn a_restore_in_mid_splice_refunds_no_hold_that_its_payee_wakes_in_time_for() {
    for relays in [1, 2] {
        for (is_broadcast, blocks, is_undone) in (0..16).map(|it| (it & 1 > 0, it >> 2, it & 2 > 0))
        {
            let mut world = harsh_world(Shape { phones: 2, relays, ..Shape::default() });
            let expiry = hold(&mut world, 0, 1, Expiry::After(90));
            world.withdraw(0, AMOUNT).unwrap();
            let (splice, fork) = (sign_splice(&mut world, 0), world.height());
            if !is_broadcast {
                world.reorg_and_drop(0);
            }
            world.mine(if is_undone { 0 } else { blocks });
            world.restore_from_seed(0);
            world.wake(0);
            world.run_for(1500);
            if is_undone {
                world.mine(blocks);
                world.run_for(1500);
                world.reorg_and_drop(world.height() - fork);
                assert!(world.confirm_instead(splice));
            }
            world.env.chain.is_mining = true;
            world.run_to_height(world.cutoff(expiry) - 5);
            let case = (relays, is_broadcast, blocks, is_undone);
            assert_eq!(shown!(world, 0, Refunded), 0, "{case:?}");
            visit(&mut world, 1);
            assert_eq!(shown!(world, 1, Received), 1, "{case:?}");
            world.finish();
        }
    }
}

/// The payee's top-up takes a coin that its relay has just made, and a reorg then replaces that.
fn top_up_from_a_void_coin(amount: u64, pieces: &[u64], depth: Height) -> World {
    let (world, has_void_coin) = top_up_beside_a_void_coin(amount, pieces, depth);
    assert!(has_void_coin);
    world
}

/// The same, if the relay chooses that coin. Tells whether it has.
fn top_up_beside_a_void_coin(amount: u64, pieces: &[u64], depth: Height) -> (World, bool) {
    let phone_balance = BALANCE + amount;
    let mut world =
        harsh_world(Shape { relays: 1, phone_room: 0, phone_balance, ..Shape::default() });
    world.pay(0, 1, amount, LONG).unwrap();
    visit(&mut world, 0);
    pass_blocks(&mut world, 3);
    world.env.chain.is_mining = false;
    let key = world.env.shape.seed_of(Party::Replica(0, 0)).coin_key();
    let coin = world.ledger().coins(&key.public()).into_iter().max_by_key(|it| it.amount).unwrap();
    let (outpoint, amount) = (coin.outpoint, coin.amount);
    let coin = tallyfern_wire::channel::Coin { outpoint, amount, key: key.public() };
    let parent = tallyfern_channel::tx::recoin(&coin, &key, pieces, 1, 0).unwrap();
    assert!(world.confirm_instead(parent.clone()));
    world.mine(depth);
    world.run_for(500);
    let (splice, parent) = (sign_splice(&mut world, 1), parent.compute_txid());
    let has_void_coin = splice.input.iter().any(|it| it.previous_output.txid == parent);
    // It differs from the parent even if that has no pieces.
    undo(&mut world, parent);
    assert!(world.confirm_instead(tallyfern_channel::tx::recoin(&coin, &key, &[], 2, 0).unwrap()));
    world.env.chain.is_mining = true;
    (world, has_void_coin)
}

#[track_caller]
fn assert_paid_on_waking(world: &mut World) {
    world.wake(1);
    assert!(world.run_until(30_000, |world| shown!(world, 1, Received) == 1), "it is frozen");
}

#[test]
fn a_splice_whose_coin_a_reorg_has_voided_does_not_keep_its_payee_waiting() {
    for (depth, sleep) in [(2, 0), (2, 110), (8, 0)] {
        let mut world = top_up_from_a_void_coin(AMOUNT, &[36_000], depth);
        pass_blocks(&mut world, sleep);
        assert_paid_on_waking(&mut world);
        assert_eq!(closers(&world), [Party::Replica(0, 0)]);
        world.finish();
    }
}

#[test]
fn a_splice_whose_coin_a_reorg_has_voided_is_called_off_with_another_of_its_coins() {
    let mut world = top_up_from_a_void_coin(4_500_000, &[], 1);
    assert_paid_on_waking(&mut world);
    assert_eq!(closers(&world), []);
    world.finish();
}

#[test]
fn the_checks_excuse_no_close_over_a_void_coin_that_another_coin_could_avoid() {
    // Before the relay's other coin is spent, and after.
    for blocks in [0, 8] {
        let mut world = top_up_from_a_void_coin(4_500_000, &[], 1);
        pass_blocks(&mut world, blocks);
        let old =
            world.env.relay_stores[0].channel(world.wallet(1).channel().unwrap().terms().tag());
        let close = Job::new(&old.unwrap().channel).commitment(world.ledger());
        world.env.broadcast(Party::Replica(0, 0), vec![close]).ok();
        assert!(world.check().iter().any(|it| it.check == "unexpected close"), "after {blocks}");
    }
}

/// The relay closes another phone's channel and sweeps it, and then tops the payee up. A reorg
/// undoes all that, and the transactions return to the mempool.
fn assert_paid_in_time_after_a_reorg(top_up_has_the_sweep: bool) {
    let mut world = harsh_world(Shape { relays: 1, phone_room: 50_000, ..Shape::default() });
    let before = world.height();
    world.restore_from_seed(2);
    world.wake(2);
    pass_blocks(&mut world, if top_up_has_the_sweep { 30 } else { 10 });
    world.sleep(2);
    world.pay(0, 1, 51_000, LONG).unwrap();
    visit(&mut world, 0);
    world.wake(1);
    assert!(world.run_until(20_000, |world| shown!(world, 1, Received) == 1));
    visit(&mut world, 1);
    let parent = |tx: Transaction, at: usize| confirmed(&world, tx.input[at].previous_output.txid);
    let coins_source = parent(confirmed(&world, funding(&world, 1).txid), 2);
    assert_eq!(is_commitment(&parent(coins_source, 0)), top_up_has_the_sweep);

    world.reorg(world.height() - before);
    pass_blocks(&mut world, 2);
    hold(&mut world, 0, 1, LONG);
    world.wake(1);
    let is_in_time = world.run_until(30_000, |world| shown!(world, 1, Received) == 2);
    assert!(world.run_until(60_000, |world| shown!(world, 1, Received) == 2));
    assert!(is_in_time, "it waits until the sweep's window has run again");
}

#[test]
fn control_a_payee_is_paid_in_time_after_a_reorg_of_its_top_up() {
    assert_paid_in_time_after_a_reorg(false);
}

#[test]
#[should_panic(expected = "it waits until the sweep's window has run again")]
fn a_payee_is_paid_in_time_after_a_reorg_of_a_close_that_funded_its_top_up() {
    assert_paid_in_time_after_a_reorg(true);
}

#[test]
fn a_payee_keeps_its_channel_though_a_reorg_of_one_block_voids_its_relays_newest_coin() {
    let (mut world, _) = top_up_beside_a_void_coin(AMOUNT, &[36_000], 1);
    assert_paid_on_waking(&mut world);
    assert_eq!(closers(&world), []);
    world.finish();
}

#[test]
#[should_panic(expected = "the relay closes the channel")]
fn a_payee_keeps_its_channel_though_a_deep_reorg_voids_the_only_coin_of_its_top_up() {
    let mut world = top_up_from_a_void_coin(AMOUNT, &[36_000], 2);
    assert_paid_on_waking(&mut world);
    assert_eq!(closers(&world), [], "the relay closes the channel");
}
