//! Reorgs that undo fundings, coins and payouts.

use bitcoin::OutPoint;
use tallyfern_channel::tx::recoin;
use tallyfern_sim::{Party, Shape, World};
use tallyfern_wallet::phone::TransferStatus;
use tallyfern_wallet::{Expiry, Opening};
use tallyfern_wire::chain::{OutputStatus, USUAL_FEE_RATE};
use tallyfern_wire::channel::{Coin, SPLICE_FEE, Side};
use tallyfern_wire::directory::RelayStatus;

use super::{
    confirmed, depth_of, funding, harsh_world, is_on_chain, pass_blocks, replace, undo,
    wait_for_balance, withdraw,
};
use crate::{AMOUNT, BALANCE, LONG, closers, hold, shown, visit};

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
    let history = &world.env.history;
    assert!(history.releases.is_empty() && history.claim_deadlines.is_empty());
    assert_eq!(shown!(world, 0, Saved), 0);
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

#[test]
fn a_relay_takes_a_delivered_hold_in_a_void_channel_that_comes_back_while_the_payer_sleeps() {
    bring_a_void_channel_back(false);
}

#[test]
fn a_relay_takes_a_delivered_hold_in_a_void_channel_that_comes_back_after_the_payers_visit() {
    bring_a_void_channel_back(true);
}

fn bring_a_void_channel_back(payer_visits: bool) {
    let mut world = harsh_world(Shape::default());
    hold(&mut world, 0, 1, LONG);
    visit(&mut world, 1);
    let void = funding(&world, 0);
    let (first, fork) = (confirmed(&world, void.txid), world.height());
    replace(&mut world, void.txid);
    pass_blocks(&mut world, 4);
    if payer_visits {
        world.wake(0);
        assert!(world.run_until(60_000, |world| shown!(world, 0, Delivered) == 1));
        pass_blocks(&mut world, 5);
        world.sleep(0);
    }
    let undone = world.reorg_and_drop(world.height() - fork);
    assert!(world.confirm_instead(first));
    undone.into_iter().for_each(|tx| _ = world.confirm_instead(tx));
    pass_blocks(&mut world, 4);
    assert!(matches!(world.ledger().output(void), OutputStatus::Spent(_)));
    visit(&mut world, 0);
    assert_eq!(shown!(world, 0, Delivered), 1);
    world.finish();
    let txs = (1..=world.height()).flat_map(|height| world.ledger().block(height).unwrap().txs);
    let takes_hold = |tx| tallyfern_wire::chain::shown_preimages(&tx).next().is_some();
    assert!(txs.into_iter().any(takes_hold), "the relay has not taken the hold");
}

#[test]
fn a_first_opening_goes_on_after_a_reorg_has_undone_the_cancellation_of_its_funding() {
    let mut world = World::without_channels(Shape::default());
    world.env.history.chain_is_harsh = true;
    pass_blocks(&mut world, 10);
    world.env.chain.is_mining = false;
    let key = world.env.shape.seed_of(Party::Phone(0)).coin_key();
    let own = world.ledger().coins(&key.public())[0];
    world.open(0);
    world.run_for(2000);
    world.sleep(0);
    world.mine(1);
    let OutputStatus::Spent(spend) = world.ledger().output(own.outpoint) else { panic!() };
    let first = undo(&mut world, spend.tx.compute_txid());
    // What a wallet sends when its funding is stuck.
    let coin = Coin { outpoint: own.outpoint, amount: own.amount, key: key.public() };
    let cancellation = recoin(&coin, &key, &[], USUAL_FEE_RATE, 0).unwrap();
    assert!(world.confirm_instead(cancellation.clone()));
    world.mine(3);
    world.wake(0);
    world.run_for(3000);
    world.sleep(0);
    assert_eq!(shown!(world, 0, Moved), 1);

    undo(&mut world, cancellation.compute_txid());
    assert!(world.confirm_instead(first));
    world.env.chain.is_mining = true;
    wait_for_balance(&mut world, 0, BALANCE - 2000);
    world.finish();
}

#[test]
fn a_first_opening_goes_on_without_a_deposit_that_a_reorg_has_taken_until_it_returns() {
    let mut world = World::without_channels(Shape::default());
    world.env.history.chain_is_harsh = true;
    pass_blocks(&mut world, 10);
    world.env.chain.is_mining = false;
    let key = world.env.shape.seed_of(Party::Phone(0)).coin_key();
    let own = world.ledger().coins(&key.public())[0];
    let coin = Coin { outpoint: own.outpoint, amount: own.amount, key: key.public() };
    let deposit = recoin(&coin, &key, &[], USUAL_FEE_RATE, 0).unwrap();
    assert!(world.confirm_instead(deposit.clone()));
    world.mine(1);
    let coins = world.ledger().coins(&key.public());
    let opening = Opening { balance: coins[0].amount, coins, room: AMOUNT };
    world.with_wallet(0, |wallet| wallet.open(opening)).unwrap();
    world.wake(0);
    world.run_for(2000);
    world.sleep(0);
    undo(&mut world, deposit.compute_txid());

    world.env.chain.is_mining = true;
    world.wake(0);
    let is_open = world.run_until(200_000, |world| world.wallet(0).channel().is_some());
    assert!(is_open, "it waits for ever");
    assert_eq!(world.wallet(0).holdings().total(), 0);
    assert!(world.confirm_instead(deposit));
    wait_for_balance(&mut world, 0, BALANCE - 2000);
}

#[test]
fn a_withdrawal_outlasts_a_reorg_of_one_block_under_a_coin_that_a_restore_has_found() {
    let mut world = World::new(Shape::default());
    world.env.chain.is_mining = false;
    for blocks in [1, 0] {
        world.restore_from_seed(0);
        world.wake(0);
        world.run_for(2000);
        world.sleep(0);
        world.mine(blocks);
    }
    world.reorg(1);
    world.withdraw(0, AMOUNT).unwrap();
    world.wake(0);
    world.run_for(2000);
    world.env.chain.is_mining = true;
    pass_blocks(&mut world, 10);
    assert_eq!(shown!(world, 0, Trouble), 0, "the withdrawal is cancelled");
    assert_eq!(world.ledger().coins(&world.bank_key(0)).len(), 1);
    world.finish();
}

/// Phone 1 wakes, and has nothing to wait for and nothing new to claim.
fn expect_empty_mailbox(mut world: World) {
    let pending = shown!(world, 1, Pending);
    world.wake(1);
    let is_synced = world.run_until(20_000, |world| world.wallet(1).is_synced());
    assert!(is_synced, "the payee waits for a refunded payment");
    assert_eq!(shown!(world, 1, Pending), pending);
    world.finish();
}

#[test]
fn a_letter_is_withdrawn_when_its_hold_goes_with_a_void_channel() {
    for relays in [1, 2] {
        let mut world = harsh_world(Shape { phones: 2, relays, ..Shape::default() });
        hold(&mut world, 0, 1, LONG);
        let void = funding(&world, 0);
        replace(&mut world, void.txid);
        pass_blocks(&mut world, 4);
        world.wake(0);
        assert!(world.run_until(60_000, |world| shown!(world, 0, Refunded) == 1));
        visit(&mut world, 0);
        expect_empty_mailbox(world);
    }
}

/// Phone 0 has a revoked state, and a later hold for phone 1.
fn with_hold_after_a_payment(relays: u16) -> World {
    let mut world = World::new(Shape { phones: 2, relays, ..Shape::default() });
    hold(&mut world, 0, 1, LONG);
    visit(&mut world, 1);
    visit(&mut world, 0);
    hold(&mut world, 0, 1, LONG);
    world
}

#[test]
fn a_letter_is_withdrawn_when_its_hold_goes_with_a_breach() {
    for (relays, cheat) in [(1, Side::Guest), (2, Side::Guest), (2, Side::Host)] {
        let mut world = with_hold_after_a_payment(relays);
        assert!(world.steal(0, cheat));
        pass_blocks(&mut world, 10);
        expect_empty_mailbox(world);
    }
}

fn refund_while_payees_relay_is_down(payer_visits: bool) {
    let mut world = with_hold_after_a_payment(2);
    world.kill_relay(1);
    assert!(world.steal(0, Side::Host));
    pass_blocks(&mut world, 10);
    if payer_visits {
        world.wake(0);
        assert!(world.run_until(60_000, |world| shown!(world, 0, Refunded) == 1));
        pass_blocks(&mut world, 5);
    }
    world.start_relay(1);
    expect_empty_mailbox(world);
}

#[test]
fn a_letter_is_withdrawn_at_its_release_if_its_relay_missed_the_refund() {
    refund_while_payees_relay_is_down(false);
}

#[test]
fn a_letter_is_withdrawn_though_its_refund_was_missed_and_forgotten() {
    refund_while_payees_relay_is_down(true);
}

#[test]
fn an_earlier_grant_of_the_faucet_is_no_rival_of_one_that_a_reorg_has_undone() {
    let mut world = World::without_channels(Shape { phones: 2, relays: 1, ..Shape::default() });
    world.env.history.chain_is_harsh = true;
    pass_blocks(&mut world, 10);
    let key = world.env.shape.seed_of(Party::Replica(0, 0)).coin_key().public();
    let best_fit = world.env.shape.phone_room + BALANCE / 5;
    let coins = world.env.chain.ledger.faucet(&[(key, best_fit); 2]).unwrap();
    let grant = coins[0].outpoint.txid;
    pass_blocks(&mut world, 5);
    for phone in 0..2 {
        world.open(phone);
        assert!(world.run_until(30_000, |world| shown!(world, phone, Opened) == 1));
        visit(&mut world, phone);
    }
    let inputs = confirmed(&world, funding(&world, 0).txid).input;
    assert!(inputs.iter().any(|it| it.previous_output.txid == grant));
    hold(&mut world, 0, 1, LONG);
    world.reorg(depth_of(&world, grant));
    pass_blocks(&mut world, 6);
    visit(&mut world, 1);
    assert_eq!((closers(&world), shown!(world, 1, Received)), (vec![], 1));
    world.finish();
}

/// The hold stands on chain, and its relay waives it (R25).
#[test]
fn a_refund_in_a_void_channel_that_comes_back_is_shown_before_its_expiry() {
    let mut world = harsh_world(Shape::default());
    let expiry = hold(&mut world, 0, 1, LONG);
    let void = funding(&world, 0);
    let (first, fork) = (confirmed(&world, void.txid), world.height());
    replace(&mut world, void.txid);
    pass_blocks(&mut world, 4);
    let undone = world.reorg_and_drop(world.height() - fork);
    assert!(world.confirm_instead(first));
    undone.into_iter().for_each(|tx| _ = world.confirm_instead(tx));
    pass_blocks(&mut world, 4);
    world.wake(0);
    world.run_to_height(world.height() + 10);
    assert!(world.height() < expiry);
    assert_eq!((shown!(world, 0, Refunded), world.wallet(0).balance().sending), (1, 0));
    world.finish();
    assert_eq!(shown!(world, 0, Refunded), 1);
}

#[test]
fn a_restored_wallet_lists_the_penalty_of_a_void_splice_once() {
    let mut world = harsh_world(Shape { phones: 2, relays: 1, phone_room: 0, ..Shape::default() });
    let fork = world.height();
    world.close(1).unwrap();
    world.wake(1);
    assert!(world.run_until(60_000, |world| shown!(world, 1, Opened) == 2));
    pass_blocks(&mut world, 30);
    withdraw(&mut world, 1, AMOUNT);
    world.restore_from_seed(1);
    wait_for_balance(&mut world, 1, BALANCE / 2);
    pass_blocks(&mut world, 5);
    world.pay(0, 1, BALANCE / 2, LONG).unwrap();
    visit(&mut world, 0);
    assert!(world.run_until(20_000, |world| shown!(world, 1, Received) == 1));
    visit(&mut world, 1);
    let splice = funding(&world, 1).txid;
    world.env.chain.is_mining = false;
    world.reorg(world.height() - fork);
    // The phone follows its restored closes again, and so has its relay to ask for backups.
    world.partition(&[&[Party::Phone(1)], &[Party::Replica(0, 0)]]);
    world.wake(1);
    world.run_for(1000);
    world.env.chain.is_mining = true;
    assert!(world.run_until(100_000, |world| world.ledger().height_of(splice).is_some()));
    pass_blocks(&mut world, 6);
    world.sleep(1);

    let undone = world.reorg_and_drop(depth_of(&world, splice));
    let (void, rest): (Vec<_>, Vec<_>) =
        undone.into_iter().partition(|tx| tx.compute_txid() == splice);
    rest.into_iter().for_each(|tx| _ = world.confirm_instead(tx));
    world.mine(1);
    assert!(world.confirm_instead(world.respend(&void[0]).unwrap()));
    pass_blocks(&mut world, 4);
    world.heal();
    world.partition(&[&[Party::Phone(1)], &[Party::Chain]]);
    world.wake(1);
    world.run_for(3000);
    world.heal();
    pass_blocks(&mut world, 40);
    world.finish();
    let lines = world.env.phone_stores[1].transfers.values();
    let penalties = lines.filter(|it| it.status == TransferStatus::Penalized).count();
    assert!(penalties == 1, "the penalty is listed {penalties} times");
}
