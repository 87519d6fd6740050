//! That a history has no line for what did not happen.

mod late_sources;
mod scans;
mod twins;

use bitcoin::Transaction;
use tallyfern_channel::tx::payout;
use tallyfern_sim::cheats::Job;
use tallyfern_sim::{Death, Disk, Noted, Party, Shape, World};
use tallyfern_wallet::phone::TransferStatus::{
    self, Cancelled, ChainFee, Deposited, Elsewhere, Left, Reversed, Withdrawing, Withdrawn,
};
use tallyfern_wallet::{Event, Expiry, Opening};
use tallyfern_wire::channel::{SPLICE_FEE, Side};
use tallyfern_wire::deadlines::BURIED_BLOCKS;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::phone::{ToPhone, ToRelay};

use crate::{AMOUNT, BALANCE, LONG, hold, run_until_dropped, shown, visit};

const PHONE: usize = 1;

fn lines(world: &World) -> Vec<(TransferStatus, i64)> {
    world.env.phone_stores[PHONE].transfers.values().map(|it| (it.status, it.amount)).collect()
}

#[test]
fn a_deposit_that_a_reorg_moves_into_the_block_of_its_splice_is_only_deposited() {
    let mut world = World::new(Shape::default());
    world.env.chain.is_mining = false;
    world.deposit(PHONE, AMOUNT).unwrap();
    world.mine(1);
    world.wake(PHONE);
    world.run_for(3000);
    world.reorg(1);
    world.run_for(3000);
    assert_eq!(world.wallet(PHONE).holdings().total(), BALANCE);
    world.mine(1);
    world.run_for(3000);
    assert_eq!(world.wallet(PHONE).holdings().total(), BALANCE + AMOUNT);
    world.env.chain.is_mining = true;
    world.finish();
    let deposits = [BALANCE, AMOUNT].map(|it| (Deposited, it.cast_signed()));
    assert_eq!(lines(&world), [deposits[0], deposits[1], (ChainFee, 0)]);
}

/// The chain stands still, and the phone has yet to wake.
fn opening_with_a_young_deposit(shape: Shape) -> (World, Transaction) {
    let mut world = World::without_channels(shape);
    world.env.chain.is_mining = false;
    let sender = world.env.shape.seed_of(Party::Phone(0)).coin_key();
    let (coin, to) = (world.ledger().coins(&sender.public())[0], world.wallet(PHONE).address());
    let deposit = payout(&[(coin, sender)], Some(2 * AMOUNT), &to.key()).unwrap();
    assert!(world.confirm_instead(deposit.clone()));
    world.mine(1);
    let mut coins = world.ledger().coins(&to.key());
    coins.retain(|it| it.outpoint.txid == deposit.compute_txid());
    let opening = Opening { coins, balance: 2 * AMOUNT, room: 0 };
    world.with_wallet(PHONE, |wallet| wallet.open(opening)).unwrap();
    (world, deposit)
}

/// The wallet has no channel yet. Gives the undone deposit, from which it was to withdraw.
fn withdrawing_from_undone_deposit() -> (World, Transaction) {
    let (mut world, deposit) = opening_with_a_young_deposit(Shape::default());
    world.withdraw(PHONE, AMOUNT).unwrap();
    world.wake(PHONE);
    world.run_for(3000);
    world.reorg_and_drop(1);
    world.env.chain.is_mining = true;
    world.run_to_height(world.height() + 5);
    (world, deposit)
}

#[test]
fn a_signed_withdrawal_waits_for_its_undone_deposit_and_is_then_made() {
    let (mut world, deposit) = withdrawing_from_undone_deposit();
    assert_eq!(lines(&world).last().unwrap().0, Withdrawing);
    assert!(world.confirm_instead(deposit));
    world.run_to_height(world.height() + 5);
    assert_eq!(world.ledger().coins(&world.bank_key(PHONE)).len(), 1);
    let amount = AMOUNT.cast_signed();
    assert_eq!(lines(&world), [(Deposited, 2 * amount), (Withdrawn, -amount)]);
}

#[test]
fn a_signed_withdrawal_is_cancelled_when_its_deposit_stays_away() {
    let (mut world, _) = withdrawing_from_undone_deposit();
    world.run_to_height(world.height() + BURIED_BLOCKS);
    let amount = AMOUNT.cast_signed();
    let expected = [(Deposited, 2 * amount), (Cancelled, -amount), (Reversed, -2 * amount)];
    assert_eq!(lines(&world), expected);
}

#[test]
fn a_cancelled_withdrawal_is_not_paid_when_its_deposit_returns_at_last() {
    let (mut world, deposit) = withdrawing_from_undone_deposit();
    world.run_to_height(world.height() + BURIED_BLOCKS);
    let is_cancelled = lines(&world).iter().any(|line| line.0 == Cancelled);
    let spends = |tx: &&Transaction| tx.input[0].previous_output.txid == deposit.compute_txid();
    let signed: Vec<_> = world.env.history.broadcasts.values().filter(spends).cloned().collect();
    assert!(world.confirm_instead(deposit));
    signed.into_iter().for_each(|tx| _ = world.confirm_instead(tx));
    world.mine(1);
    let is_paid = !world.ledger().coins(&world.bank_key(PHONE)).is_empty();
    assert!(!(is_cancelled && is_paid), "a cancelled withdrawal has been paid");
}

#[test]
fn a_withdrawal_from_plain_coins_that_a_deep_reorg_undoes_is_no_longer_withdrawn() {
    let (mut world, _) = opening_with_a_young_deposit(Shape::default());
    let fork = world.height() - 1;
    world.withdraw(PHONE, AMOUNT).unwrap();
    world.wake(PHONE);
    world.env.chain.is_mining = true;
    assert!(world.run_until(60_000, |it| lines(it).iter().any(|line| line.0 == Withdrawn)));
    world.reorg_and_drop(world.height() - fork);
    world.run_to_height(world.height() + 2 * BURIED_BLOCKS);
    assert_eq!(world.ledger().coins(&world.bank_key(PHONE)), []);
    assert!(lines(&world).contains(&(Elsewhere, -AMOUNT.cast_signed())), "{:?}", lines(&world));
}

#[test]
fn a_withdrawal_of_money_that_is_received_and_not_yet_settled_is_counted_once() {
    let mut world = World::without_channels(Shape::default());
    world.open(0);
    let opening = Opening { coins: Vec::new(), balance: 0, room: 2 * AMOUNT };
    world.with_wallet(PHONE, |wallet| wallet.open(opening)).unwrap();
    [0, PHONE].into_iter().for_each(|phone| world.wake(phone));
    assert!(world.run_until(60_000, |it| shown!(it, 0, Opened) + shown!(it, PHONE, Opened) == 2));
    world.pay(0, PHONE, AMOUNT, LONG).unwrap();
    // The second update would settle the claim.
    world.rewrite((Party::Replica(1, 0), Party::Phone(PHONE)), |all| {
        all.retain(|it| !matches!(it, ToPhone::Step(it) | ToPhone::Draft(it) if it.state > 1))
    });
    assert!(world.run_until(60_000, |it| shown!(it, PHONE, Received) == 1));
    world.vanish(PHONE);
    assert_eq!(world.wallet(PHONE).balance().channel, 0);
    world.withdraw(PHONE, 1000).unwrap();
    assert_eq!(world.wallet(PHONE).holdings().total(), AMOUNT - 1000 - SPLICE_FEE);
    assert_eq!(lines(&world), [(Withdrawing, -1000)]);
}

#[test]
fn a_withdrawal_whose_coins_a_reorg_puts_back_into_a_channel_says_where_they_are() {
    let mut world = World::new(Shape::default());
    world.env.history.chain_is_harsh = true;
    let txid = world.wallet(PHONE).channel().unwrap().terms().funding.txid;
    let fork = world.ledger().height_of(txid).unwrap() - 1;
    let undone = world.reorg_and_drop(world.height() - fork);
    let funding = undone.iter().find(|tx| tx.compute_txid() == txid).unwrap();
    assert!(world.confirm_instead(world.respend(funding).unwrap()));
    world.run_to_height(world.height() + 4);
    world.env.chain.is_mining = false;
    visit(&mut world, PHONE);
    world.withdraw(PHONE, AMOUNT).unwrap();
    // A relay that closed the channel would free the money at once.
    let relay = world.wallet(PHONE).relay().0;
    world.kill_relay(relay);
    world.reorg_and_drop(world.height() - fork);
    undone.into_iter().for_each(|tx| assert!(world.confirm_instead(tx)));
    world.env.chain.is_mining = true;
    world.run_to_height(world.height() + 10);
    world.wake(PHONE);
    world.run_for(5000);
    let warnings = world.events(PHONE).filter_map(|event| match event {
        Event::Trouble(text) => Some(text.contains("in a channel that is closing")),
        _ => None,
    });
    assert_eq!(warnings.collect::<Vec<_>>(), [true]);
    assert!(lines(&world).contains(&(Cancelled, -AMOUNT.cast_signed())));
    world.start_relay(relay);
    world.finish();
    assert_eq!(world.ledger().coins(&world.bank_key(PHONE)), []);

    // The same words are a finding where the chain does not bear them out.
    let violations =
        |world: &World| world.check().iter().filter(|it| it.check == "violation").count();
    let events = &mut world.env.history.events;
    let warning = events.iter().find(|it| matches!(it.what, Event::Trouble(_))).unwrap().clone();
    events.push(Noted { at_ms: warning.at_ms + 1, ..warning });
    assert_eq!(violations(&world), 1);
    let bank = world.bank_key(PHONE);
    world.env.chain.ledger.faucet(&[(bank, AMOUNT)]).unwrap();
    world.mine(1);
    assert_eq!(violations(&world), 2, "it was paid after all");
}

/// The second reorg comes as the close pays out.
#[test]
fn a_close_among_reorgs_is_listed_as_no_gain() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    world.env.history.chain_is_harsh = true;
    world.run_to_height(world.height() + 10);
    world.wake(PHONE);
    world.close(PHONE).unwrap();
    for blocks in [2, 26] {
        world.run_to_height(world.height() + blocks);
        world.run_for(1500);
        world.reorg(8);
    }
    world.run_to_height(world.height() + 60);
    let is_true = |it: &(_, i64)| it.0 == Deposited || it.1.abs() < AMOUNT.cast_signed();
    assert!(lines(&world).iter().all(is_true), "{:?}", lines(&world));
}

#[test]
fn a_leave_that_reorgs_undo_for_a_while_is_listed_once() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    world.env.history.chain_is_harsh = true;
    world.run_to_height(world.height() + 10);
    let fork = world.height();
    world.wake(PHONE);
    world.leave(PHONE).unwrap();
    for _ in 0..2 {
        world.run_to_height(world.height() + 8);
        world.vanish(PHONE);
        world.env.chain.is_mining = false;
        world.reorg(world.height() - fork);
        world.wake(PHONE);
        world.run_for(5000);
        world.env.chain.is_mining = true;
    }
    world.run_to_height(world.height() + 30);
    let balance = BALANCE.cast_signed();
    assert_eq!(lines(&world), [(Deposited, balance), (Left, -balance)]);
}

/// The deposit has been through a channel, whose payout the wallet takes for its own.
#[test]
fn a_cancelled_withdrawal_from_a_payout_is_not_paid_when_its_deposit_returns() {
    let (mut world, deposit) =
        opening_with_a_young_deposit(Shape { relays: 1, ..Shape::default() });
    let fork = world.ledger().height_of(deposit.compute_txid()).unwrap() - 1;
    world.env.chain.is_mining = true;
    world.wake(PHONE);
    assert!(world.run_until(30_000, |world| shown!(world, PHONE, Opened) == 1));
    world.set_status(0, RelayStatus::Retired);
    assert!(world.run_until(60_000, |world| world.wallet(PHONE).balance().on_chain > AMOUNT));
    world.env.chain.is_mining = false;
    world.withdraw(PHONE, AMOUNT).unwrap();
    world.run_for(3000);
    world.mine(1);
    world.env.history.chain_is_harsh = true;
    let undone = world.reorg_and_drop(world.height() - fork);
    world.env.chain.is_mining = true;
    world.run_to_height(world.height() + BURIED_BLOCKS + 20);
    let is_cancelled = lines(&world).iter().any(|line| line.0 == Cancelled);
    undone.into_iter().for_each(|tx| _ = world.confirm_instead(tx));
    world.mine(1);
    let is_paid = !world.ledger().coins(&world.bank_key(PHONE)).is_empty();
    assert!(!(is_cancelled && is_paid), "a cancelled withdrawal has been paid");
    assert!(is_paid && lines(&world).iter().any(|line| line.0 == Elsewhere));
}

#[test]
fn a_withdrawal_from_a_new_deposit_is_signed_once_that_is_final_and_then_never_cancelled() {
    let (mut world, deposit) = opening_with_a_young_deposit(Shape::default());
    let spends = |tx: &&Transaction| tx.input[0].previous_output.txid == deposit.compute_txid();
    let signed = |world: &World| world.env.history.broadcasts.values().find(spends).cloned();
    world.withdraw(PHONE, AMOUNT).unwrap();
    world.wake(PHONE);
    world.run_for(3000);
    assert_eq!(signed(&world), None);
    world.mine(1);
    world.run_for(3000);
    let withdrawal = signed(&world).expect("it waits for more than one block");

    world.env.history.chain_is_harsh = true;
    world.reorg_and_drop(2);
    world.env.chain.is_mining = true;
    world.run_to_height(world.height() + BURIED_BLOCKS + 20);
    assert!([deposit.clone(), withdrawal].into_iter().all(|tx| world.confirm_instead(tx)));
    world.run_to_height(world.height() + 5);
    assert_eq!(world.ledger().coins(&world.bank_key(PHONE)).len(), 1);
    assert!(lines(&world).iter().all(|line| line.0 != Cancelled), "{:?}", lines(&world));
}

/// One deep reorg replaces the funding under its coin, and another brings that back.
#[test]
fn a_withdrawal_whose_coins_are_replaced_and_return_is_neither_cancelled_nor_made_twice() {
    let mut world = World::new(Shape { relays: 1, ..Shape::default() });
    world.env.history.chain_is_harsh = true;
    let txid = world.wallet(PHONE).channel().unwrap().terms().funding.txid;
    let fork = world.ledger().height_of(txid).unwrap() - 1;
    world.wake(PHONE);
    world.set_status(0, RelayStatus::Retired);
    assert!(world.run_until(60_000, |world| world.wallet(PHONE).balance().on_chain > AMOUNT));
    world.env.chain.is_mining = false;
    world.withdraw(PHONE, AMOUNT).unwrap();
    world.run_for(3000);
    world.mine(1);
    let undone = world.reorg_and_drop(world.height() - fork);
    let funding = undone.iter().find(|tx| tx.compute_txid() == txid).unwrap();
    assert!(world.confirm_instead(world.respend(funding).unwrap()));
    world.env.chain.is_mining = true;
    world.run_to_height(world.height() + 20);
    world.reorg_and_drop(world.height() - fork);
    undone.into_iter().for_each(|tx| _ = world.confirm_instead(tx));
    world.run_to_height(world.height() + BURIED_BLOCKS + 20);
    let paid = world.ledger().coins(&world.bank_key(PHONE)).len();
    let is_cancelled = lines(&world).iter().any(|line| line.0 == Cancelled);
    assert_eq!((paid, is_cancelled), (1, false), "{:?}", lines(&world));
}

/// The close has paid out, and the next channel has taken the money in.
#[test]
fn a_close_that_a_reorg_undoes_for_a_while_is_not_counted_beside_the_next_channel() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    world.env.history.chain_is_harsh = true;
    world.wake(PHONE);
    world.close(PHONE).unwrap();
    assert!(world.run_until(120_000, |it| shown!(it, PHONE, Spliced) == 1));
    let (before, total) = (lines(&world), world.wallet(PHONE).holdings().total());
    world.vanish(PHONE);
    world.reorg(8);
    world.wake(PHONE);
    let is_too_rich = |it: &World| it.wallet(PHONE).holdings().total() > total;
    assert!(!world.run_until(30_000, is_too_rich), "{:?}", world.wallet(PHONE).holdings());
    assert_eq!(lines(&world), before);
}

/// The phone's first step that revokes a state is lost, and it publishes the next one.
fn close_in_mid_update(world: &mut World) {
    world.wake(PHONE);
    run_until_dropped(world, |frame| {
        let revokes = |it: &ToRelay| matches!(it, ToRelay::Step(step) if step.revocation.is_some());
        frame.from == Party::Phone(PHONE) && frame.messages().iter().any(revokes)
    });
    world.vanish(PHONE);
    publish(world);
}

fn publish(world: &mut World) {
    let commitment = Job::new(world.wallet(PHONE).channel().unwrap()).commitment(world.ledger());
    world.close(PHONE).unwrap();
    assert!(world.confirm_instead(commitment));
    world.wake(PHONE);
    world.run_to_height(world.height() + 10);
}

#[test]
fn a_payment_that_is_received_through_its_payees_close_is_in_the_balance() {
    let mut closes = 0;
    for frames in 1.. {
        let mut world = World::new(Shape { phones: 2, ..Shape::default() });
        hold(&mut world, 0, PHONE, LONG);
        world.cut_after(PHONE, frames);
        world.wake(PHONE);
        world.run_for(900);
        world.vanish(PHONE);
        if world.wallet(PHONE).balance().channel > BALANCE {
            break;
        }
        publish(&mut world);
        let (holdings, received) = (world.wallet(PHONE).holdings(), shown!(world, PHONE, Received));
        let due = BALANCE + AMOUNT * received as u64;
        assert!(holdings.total().abs_diff(due) <= SPLICE_FEE, "cut at {frames}: {holdings:?}");
        closes += received;
    }
    assert!(closes > 0);
}

#[test]
fn a_refund_that_only_the_published_state_has_is_in_the_balance() {
    let mut closes = 0;
    for frames in 1.. {
        let mut world = World::new(Shape { phones: 2, ..Shape::default() });
        let expiry = hold(&mut world, PHONE, 0, Expiry::After(35));
        world.run_to_height(expiry - 20);
        world.cut_after(PHONE, frames);
        world.wake(PHONE);
        world.run_for(900);
        world.vanish(PHONE);
        if world.wallet(PHONE).balance().channel == BALANCE {
            break;
        }
        publish(&mut world);
        let holdings = world.wallet(PHONE).holdings();
        let worth = holdings.total() + holdings.sending + world.wallet(PHONE).chain_fees();
        assert_eq!(worth, BALANCE, "cut at {frames}: {holdings:?}");
        closes += shown!(world, PHONE, Refunded);
    }
    assert!(closes > 0);
}

#[test]
fn a_payment_that_only_the_published_state_holds_is_back_in_the_balance_once() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    world.pay(PHONE, 0, AMOUNT, LONG).unwrap();
    world.wake(0);
    close_in_mid_update(&mut world);
    assert_eq!((shown!(world, PHONE, Rejected), shown!(world, 0, Received)), (1, 0));
    let wallet = world.wallet(PHONE);
    assert_eq!(wallet.holdings().total() + wallet.chain_fees(), BALANCE);
}

#[test]
fn a_restored_old_file_does_not_list_a_later_payment_as_a_fee() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    let image = world.image(PHONE);
    hold(&mut world, PHONE, 0, Expiry::After(60));
    world.wake(0);
    publish(&mut world);
    world.run_to_height(world.height() + 60);
    world.mine(200);
    world.run_for(10_000);
    world.sleep(PHONE);
    world.run_image(PHONE, image);
    world.take_over(PHONE);
    world.wake(PHONE);
    world.run_for(30_000);
    let fees: Vec<_> = world.env.phone_stores[PHONE].transfers.values().map(|it| it.fee).collect();
    assert!(fees.iter().all(|&fee| fee < AMOUNT), "{fees:?}");
}

/// The reveal is lost, and the phone sleeps until the lock has timed out. A hold keeps the close open.
#[test]
fn a_payment_that_lapses_in_its_payees_close_is_not_in_the_balance() {
    let mut world = World::new(Shape { phones: 3, ..Shape::default() });
    hold(&mut world, PHONE, 2, LONG);
    let expiry = hold(&mut world, 0, PHONE, Expiry::After(60));
    world.wake(PHONE);
    run_until_dropped(&mut world, |frame| {
        frame.from == Party::Phone(PHONE)
            && frame
                .messages()
                .iter()
                .any(|it| matches!(it, ToRelay::Upload(it) if it.reveal.is_some()))
    });
    world.vanish(PHONE);
    let commitment = Job::new(world.wallet(PHONE).channel().unwrap()).commitment(world.ledger());
    world.close(PHONE).unwrap();
    assert!(world.confirm_instead(commitment));
    world.run_to_height(expiry + 30);
    world.wake(PHONE);
    assert!(world.run_until(30_000, |it| shown!(it, PHONE, Lapsed) == 1));
    let holdings = world.wallet(PHONE).holdings();
    assert!(holdings.total() + holdings.sending <= BALANCE, "a lapsed payment is counted");
}

/// The phone has seen the close to its end, and has a new channel. Its relay still lists the old one.
fn after_a_close(is_breach: bool) -> World {
    let mut world = World::new(Shape::default());
    hold(&mut world, 0, PHONE, LONG);
    visit(&mut world, PHONE);
    hold(&mut world, PHONE, 0, LONG);
    [0, PHONE].into_iter().for_each(|phone| visit(&mut world, phone));
    match is_breach {
        true => assert!(world.steal(PHONE, Side::Host)),
        false => world.close(PHONE).unwrap(),
    }
    world.wake(PHONE);
    world.run_to_height(world.height() + if is_breach { 6 } else { 40 });
    world
}

/// A restore closes the phone's channel, and should add no other line.
fn assert_one_more_close(world: &mut World, before: &[(TransferStatus, i64)]) {
    world.wake(PHONE);
    world.run_to_height(world.height() + 40);
    let mut added = lines(world);
    before
        .iter()
        .for_each(|line| _ = added.remove(added.iter().position(|it| it == line).unwrap()));
    assert!(added == [(TransferStatus::Closed, 0)], "a close is listed again: {added:?}");
}

#[test]
fn a_close_and_its_penalty_are_listed_once_however_often_the_phone_is_restored() {
    for is_breach in [true, false] {
        let mut world = after_a_close(is_breach);
        for _ in 0..2 {
            let before = lines(&world);
            world.restore_from_seed(PHONE);
            assert_one_more_close(&mut world, &before);
        }
        world.finish();
    }
}

#[test]
fn a_penalty_is_listed_once_though_the_diary_comes_after_the_backup() {
    let mut world = after_a_close(true);
    let before = lines(&world);
    (0..3).for_each(|tower| world.kill(Party::Tower(tower), Death::Crash));
    world.restore_from_seed(PHONE);
    world.wake(PHONE);
    world.run_for(20_000);
    world.sleep(PHONE);
    (0..3).for_each(|tower| world.start(Party::Tower(tower), Disk::Kept));
    assert_one_more_close(&mut world, &before);
}

/// The file has heard of the refund, and a later copy has let the relay forget it.
fn restore_beside_a_forgotten_refund(silence_diary: fn(&mut World)) -> World {
    let mut world = World::new(Shape::default());
    let expiry = hold(&mut world, PHONE, 0, Expiry::After(40));
    world.run_to_height(expiry);
    let link = (Party::Replica(1, 0), Party::Phone(PHONE));
    world.rewrite(link, |all| all.retain(|it| !matches!(it, ToPhone::Step(_) | ToPhone::Draft(_))));
    world.wake(PHONE);
    world.run_for(1000);
    world.sleep(PHONE);
    let file = world.env.phone_stores[PHONE].clone();
    world.remove_taps();
    visit(&mut world, PHONE);
    assert_eq!(shown!(world, PHONE, Refunded), 1);

    let latest = world.hosted_channel(PHONE);
    world.kill_relay(1);
    silence_diary(&mut world);
    world.run_copy(PHONE, file);
    world.take_over(PHONE);
    world.wake(PHONE);
    world.run_for(10_000);
    assert!(world.confirm_instead(Job::new(&latest).commitment(world.ledger())));
    assert!(world.run_until(400_000, |world| shown!(world, PHONE, Closed) > 0));
    assert!(has_open_payment(&world));
    world.start_relay(1);
    world
}

fn has_open_payment(world: &World) -> bool {
    world.env.phone_stores[PHONE].payments.values().any(|it| it.is_open())
}

fn cut_towers_off(world: &mut World) {
    world.partition(&[&[Party::Phone(PHONE)], &[0, 1, 2].map(Party::Tower)]);
}

#[test]
fn a_refund_that_waits_for_a_backup_ends_though_the_backup_lacks_it() {
    let mut world = restore_beside_a_forgotten_refund(|world| world.erase_diary(PHONE));
    assert!(world.run_until(120_000, |world| !has_open_payment(world)));
}

#[test]
fn a_refund_that_only_silent_towers_know_waits_for_them() {
    let mut world = restore_beside_a_forgotten_refund(cut_towers_off);
    assert!(!world.run_until(120_000, |world| !has_open_payment(world)), "it is given up");
    world.heal();
    assert!(world.run_until(120_000, |world| !has_open_payment(world)));
    assert_eq!(shown!(world, PHONE, Refunded), 2);
}

#[test]
fn a_refund_waits_for_silent_towers_no_longer_than_a_day() {
    let mut world = restore_beside_a_forgotten_refund(cut_towers_off);
    world.sleep(PHONE);
    world.mine(43_200);
    world.wake(PHONE);
    assert!(world.run_until(120_000, |world| !has_open_payment(world)));
}

#[test]
fn a_close_or_a_leave_is_listed_though_its_phone_is_lost_before_it_confirms() {
    for expected in [(TransferStatus::Closed, 0), (Left, -BALANCE.cast_signed())] {
        let mut world = World::new(Shape { phones: 2, ..Shape::default() });
        match expected.0 {
            Left => world.leave(PHONE).unwrap(),
            _ => world.close(PHONE).unwrap(),
        }
        world.wake(PHONE);
        assert!(world.run_until(10_000, |it| it.ledger().mempool_len() > 0));
        world.vanish(PHONE);
        world.restore_from_seed(PHONE);
        world.run_to_height(world.height() + 3);
        world.wake(PHONE);
        world.run_to_height(world.height() + 40);
        let mut listed = lines(&world);
        listed.retain(|line| line.0 != ChainFee);
        assert_eq!(listed, [(Deposited, BALANCE.cast_signed()), expected]);
    }
}

#[test]
fn a_withdrawal_that_a_deep_reorg_undoes_does_not_stay_withdrawn() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    world.env.history.chain_is_harsh = true;
    let (fork, relays) = (world.height(), world.hosted_channel(PHONE));
    world.withdraw(PHONE, AMOUNT).unwrap();
    world.wake(PHONE);
    assert!(world.run_until(30_000, |it| shown!(it, PHONE, Spliced) == 1));
    assert_eq!(lines(&world)[1].0, Withdrawn);
    world.reorg_and_drop(world.height() - fork);
    assert!(world.confirm_instead(Job::new(&relays).commitment(world.ledger())));
    world.run_to_height(world.height() + 40);
    assert_eq!(world.ledger().coins(&world.bank_key(PHONE)), []);
    assert_eq!(lines(&world)[1], (Elsewhere, -AMOUNT.cast_signed()));
}

/// Its page may reach the towers, though their answer never reaches the phone.
#[test]
fn a_payer_that_is_lost_as_it_hears_of_a_delivery_is_told_after_its_restore() {
    for (frames, dead_towers) in (1..14).flat_map(|it| [(it, 0..0), (it, 0..3)]) {
        let mut world = World::new(Shape::default());
        hold(&mut world, PHONE, 0, LONG);
        visit(&mut world, 0);
        world.wake(PHONE);
        world.cut_after(PHONE, frames);
        world.run_for(3000);
        dead_towers.clone().for_each(|tower| world.kill(Party::Tower(tower), Death::Crash));
        world.restore_from_seed(PHONE);
        world.wake(PHONE);
        world.run_for(5000);
        dead_towers.for_each(|tower| world.start(Party::Tower(tower), Disk::Kept));
        let is_told = world.run_until(120_000, |world| shown!(world, PHONE, Delivered) > 0);
        assert!(is_told, "neither phone tells of the delivery, after a cut at frame {frames}");
    }
}

/// Its own pages go through its relay. They have the backup's state, in which the hold is gone.
#[test]
fn a_restored_payer_is_told_of_a_delivery_though_it_writes_its_diary_before_it_reads_it() {
    for frames in 1..14 {
        let mut world = World::new(Shape::default());
        hold(&mut world, PHONE, 0, LONG);
        visit(&mut world, 0);
        world.wake(PHONE);
        world.cut_after(PHONE, frames);
        world.run_for(3000);
        world.partition(&[&[Party::Phone(PHONE)], &[0, 1, 2].map(Party::Tower)]);
        world.restore_from_seed(PHONE);
        world.wake(PHONE);
        world.run_for(60_000);
        world.heal();
        let is_told = world.run_until(120_000, |world| shown!(world, PHONE, Delivered) > 0);
        assert!(is_told, "neither phone tells of the delivery, after a cut at frame {frames}");
    }
}
