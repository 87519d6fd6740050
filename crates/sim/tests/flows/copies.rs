//! Old copies of a wallet, and two copies at once.

mod abandoned;
mod unheard;

use std::cell::RefCell;
use std::rc::Rc;

use tallyfern_sim::{Party, PhoneStore, Shape, World};
use tallyfern_wallet::{CloseError, Event, Expiry, Opening, PayError, ReadOnly, Wallet};
use tallyfern_wire::backup::Generation;
use tallyfern_wire::chain::{Coin, OutputStatus};
use tallyfern_wire::channel::{Open, SPLICE_FEE, Side};
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::phone::{Hello, ToPhone, ToRelay};
use tallyfern_wire::{RelayId, codec};

use crate::{
    AMOUNT, BALANCE, FEE, LONG, closers, hold, left_elsewhere, run_until_dropped, shown, visit,
};

fn has_shown(world: &World, phone: usize, test: impl Fn(&Event) -> bool) -> bool {
    world.events(phone).any(test)
}

fn blank(world: &World) -> PhoneStore {
    PhoneStore::new(world.env.directory.clone())
}

#[test]
fn a_copied_file_neither_talks_nor_changes_and_the_original_goes_on() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    hold(&mut world, 0, 1, LONG);
    let copy = world.env.phone_stores[1].clone();
    let twin = world.start_twin(1, copy.clone());
    world.tap(move |frame, _| {
        assert_ne!(frame.from, Party::Phone(twin));
        tallyfern_sim::Action::Pass
    });
    [twin, 1].into_iter().for_each(|phone| world.wake(phone));
    assert!(world.run_until(5000, |world| shown!(world, 1, Received) == 1));
    assert_eq!(world.pay(twin, 0, 1, LONG), Err(PayError::ReadOnly(ReadOnly::Copy)));
    assert_eq!(world.close(twin), Err(CloseError::ReadOnly(ReadOnly::Copy)));
    assert_eq!(world.env.phone_stores[twin].account, copy.account);
    assert_eq!(world.wallet(1).balance().spendable, BALANCE + AMOUNT);
}

#[test]
fn an_old_file_on_its_own_phone_is_read_only_however_little_has_happened_since() {
    let mut world = World::new(Shape::default());
    world.pay(0, 1, AMOUNT, Expiry::At(1)).unwrap();
    let old = world.env.phone_stores[0].clone();
    visit(&mut world, 0);
    assert_eq!(shown!(world, 0, Rejected), 1);
    let newest = world.run_copy(0, old);
    assert_eq!(world.wallet(0).read_only(), Some(ReadOnly::Copy));
    world.run_copy(0, newest);
    assert_eq!(world.wallet(0).read_only(), None);
}

#[test]
fn a_crash_between_the_file_and_the_keystore_leaves_one_writer() {
    let mut world = World::new(Shape::default());
    let (before, kept) = world.image(0);
    world.pay(0, 1, AMOUNT, LONG).unwrap();
    let (after, _) = world.image(0);
    world.run_image(0, (after, kept));
    assert_eq!(world.wallet(0).read_only(), None);
    let writer = world.run_copy(0, before);
    assert_eq!(world.wallet(0).read_only(), Some(ReadOnly::Copy), "opening has rolled the mark");
    world.run_copy(0, writer);
    visit(&mut world, 0);
    assert_eq!(shown!(world, 0, Saved), 1);
}

#[test]
fn a_restore_beside_the_living_phone_takes_over_and_the_payment_comes_once() {
    for lag_ms in [0, 150, 300, 450, 600, 900] {
        let mut world = World::new(Shape { phones: 2, phone_rtt_ms: 200, ..Shape::default() });
        hold(&mut world, 0, 1, LONG);
        let twin = world.start_twin(1, blank(&world));
        world.wake(1);
        world.run_for(lag_ms);
        world.wake(twin);
        let is_paid = |world: &World| world.wallet(twin).balance().spendable > BALANCE;
        assert!(world.run_until(30_000, is_paid), "{lag_ms} ms apart");
        world.run_for(30_000);
        assert_eq!(world.wallet(1).read_only(), Some(ReadOnly::Superseded));
        assert!(world.wallet(1).channel().is_none() && world.wallet(1).is_settled());
        assert_eq!(closers(&world), [Party::Replica(1, 0)]);
        world.finish();
        assert!(world.wallet(1).balance().spendable < BALANCE + 2 * AMOUNT);
    }
}

/// Has the twin of phone 1 send the relays that pass `test` a generation from a year ahead.
fn set_clock_ahead(world: &mut World, twin: usize, test: fn(Party) -> bool) {
    let seed = world.env.shape.seed_of(Party::Phone(1));
    world.tap(move |frame, _| {
        if frame.is_hello && frame.from == Party::Phone(twin) && test(frame.to) {
            let mut hello: Hello = codec::decode(&frame.bytes).unwrap_or_default();
            let ahead = |it: Generation| Generation::new(&seed, it.number + 31_536_000_000);
            hello.generation = hello.generation.map(ahead);
            frame.bytes = codec::encode(&hello);
        }
        tallyfern_sim::Action::Pass
    });
}

fn has_finished_restore(world: &World) -> bool {
    let wallet = world.wallet(1);
    wallet.balance().spendable == BALANCE && wallet.is_synced() && wallet.is_settled()
}

#[test]
fn a_restore_whose_clock_is_behind_an_earlier_ones_still_takes_over() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    let twin = world.start_twin(1, blank(&world));
    set_clock_ahead(&mut world, twin, |_| true);
    world.wake(twin);
    world.run_for(1000);
    world.end_twin(1);
    world.restore_from_seed(1);
    world.wake(1);
    assert!(world.run_until(30_000, |world| world.wallet(1).balance().spendable == BALANCE));
}

#[test]
fn a_dead_session_of_a_higher_generation_does_not_keep_a_relay_from_answering() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    let twin = world.start_twin(1, blank(&world));
    // Relay 0 has never had this phone, so only the session remembers the generation.
    set_clock_ahead(&mut world, twin, |to| matches!(to, Party::Replica(0, _)));
    world.wake(twin);
    world.vanish(twin);
    world.run_for(1000);
    world.end_twin(1);
    world.restore_from_seed(1);
    world.wake(1);
    assert!(world.run_until(60_000, has_finished_restore));
    world.finish();
}

#[test]
fn a_second_restore_that_finds_its_relay_back_has_no_move_left_to_announce() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    world.kill_relay(1);
    world.erase_diary(1);
    world.restore_from_seed(1);
    world.wake(1);
    assert!(world.run_until(30_000, |world| shown!(world, 1, Restored) == 1));
    assert_eq!(world.wallet(1).relay(), RelayId(0));
    world.sleep(1);
    world.start_relay(1);
    world.run_for(5000);
    world.take_over(1);
    world.wake(1);
    assert!(world.run_until(60_000, has_finished_restore));
    assert_eq!(world.wallet(1).relay(), RelayId(1));
    world.finish();
}

#[test]
fn with_its_relay_dead_a_restored_wallet_is_paid_elsewhere_and_gets_the_rest_later() {
    for has_file in [false, true] {
        let mut world = World::new(Shape { phones: 2, ..Shape::default() });
        hold(&mut world, 0, 1, LONG);
        world.kill_relay(1);
        if has_file {
            world.take_over(1)
        } else {
            world.restore_from_seed(1)
        }
        world.wake(1);
        assert!(world.run_until(45_000, |world| shown!(world, 1, Received) == 1));
        let balance = world.wallet(1).balance();
        assert_eq!((world.wallet(1).relay(), balance.spendable), (RelayId(0), AMOUNT));
        assert_eq!(balance.stuck, BALANCE);
        assert_eq!(closers(&world), [], "no timer moves that money");
        world.start_relay(1);
        assert!(world.run_until(90_000, |world| world.wallet(1).balance().spendable > BALANCE));
        world.finish();
    }
}

#[test]
fn a_file_with_no_exit_that_has_lost_its_mark_and_its_relay_can_still_close_unchecked() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    hold(&mut world, 0, 1, LONG);
    visit(&mut world, 1);
    world.kill_relay(1);
    world.run_image(1, (world.file_without_exits(1), None));
    world.with_wallet(1, Wallet::close_unchecked).unwrap();
    world.wake(1);
    world.run_to_height(world.height() + 40);
    assert_eq!(closers(&world), [Party::Phone(1)]);
    assert!(world.wallet(1).close_report().unwrap().on_chain() > BALANCE);
}

#[test]
fn a_refused_unchecked_close_leaves_a_copy_as_it_was() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    world.wake(1);
    world.close(1).unwrap();
    let is_in_a_block =
        |world: &World| world.wallet(1).close_report().is_some_and(|it| it.ending.is_some());
    assert!(world.run_until(30_000, is_in_a_block));
    assert!(world.wallet(1).channel().is_some());
    let files = [world.image(1).0, world.file_without_exits(1)];
    for (store, refusal) in files.into_iter().zip([CloseError::HasExit, CloseError::NoChannel]) {
        world.run_image(1, (store, None));
        assert_eq!(world.with_wallet(1, Wallet::close_unchecked), Err(refusal));
        assert_eq!(world.wallet(1).read_only(), Some(ReadOnly::Copy));
    }
}

#[test]
fn closing_unchecked_takes_the_stuck_channel_and_leaves_the_new_one() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    world.kill_relay(1);
    world.run_image(1, (world.file_without_exits(1), None));
    world.take_over(1);
    world.wake(1);
    assert!(world.run_until(45_000, |world| shown!(world, 1, Opened) == 2));
    world.with_wallet(1, Wallet::close_unchecked).unwrap();
    assert!(world.run_until(120_000, |world| world.wallet(1).balance().spendable > BALANCE - 2000));
    assert_eq!((closers(&world), shown!(world, 1, Opened)), (vec![Party::Phone(1)], 2));
}

#[test]
fn a_restored_payers_held_payment_is_still_delivered() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    hold(&mut world, 0, 1, LONG);
    world.restore_from_seed(0);
    world.wake(0);
    assert!(world.run_until(30_000, |world| shown!(world, 0, Opened) == 2));
    assert_eq!(world.wallet(0).balance().spendable, BALANCE - AMOUNT - FEE);
    visit(&mut world, 1);
    assert_eq!((shown!(world, 1, Received), shown!(world, 0, Delivered)), (1, 1));
    world.finish();
}

#[test]
fn a_copy_from_just_before_a_reveal_does_not_use_up_the_verdict() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    hold(&mut world, 0, 1, LONG);
    world.wake(1);
    let has_claim =
        |world: &World| !world.wallet(1).channel().unwrap().newest_state().claims.is_empty();
    assert!(world.run_until(2000, has_claim));
    let copy = world.env.phone_stores[1].clone();
    run_until_dropped(&mut world, |frame| {
        frame.to == Party::Phone(1)
            && frame.messages().iter().any(|it| matches!(it, ToPhone::Verdict(..)))
    });
    world.run_copy(1, copy);
    world.run_for(3000);
    world.take_over(1);
    world.finish();
    assert!(has_shown(&world, 1, |it| matches!(it, Event::Received { memo, .. } if memo == "0")));
}

#[test]
fn an_old_copy_that_sees_only_a_breach_does_not_use_up_later_outcomes() {
    let mut world = World::new(Shape::default());
    hold(&mut world, 0, 1, LONG);
    visit(&mut world, 1);
    let copy = world.env.phone_stores[1].clone();
    hold(&mut world, 1, 0, Expiry::After(60));
    assert!(world.steal(1, Side::Host));
    world.kill_relay(1);
    world.run_copy(1, copy);
    world.take_over(1);
    world.wake(1);
    assert!(world.run_until(60_000, |world| shown!(world, 1, Opened) == 2));
    world.start_relay(1);
    world.run_for(130_000);
    world.finish();
    assert_eq!((shown!(world, 1, Refunded), left_elsewhere(&world, 1)), (0, 1));
}

#[test]
fn the_money_in_two_channels_that_copies_open_at_one_relay_ends_in_one() {
    let mut world = World::without_channels(Shape { phones: 2, relays: 1, ..Shape::default() });
    let unopened = world.image(1);
    world.open(1);
    run_until_dropped(&mut world, |frame| {
        let is_signed =
            |it: &ToRelay| matches!(it, ToRelay::Open(open) if matches!(**open, Open::Signed(_)));
        frame.from == Party::Phone(1) && frame.messages().iter().any(is_signed)
    });
    world.sleep(1);
    world.run_to_height(world.height() + 1);
    let twin = world.start_twin(1, blank(&world));
    world.run_image(twin, unopened);
    world.env.history.old_copies.remove(&twin);
    let opening = Opening { coins: Vec::new(), balance: 0, room: 0 };
    world.with_wallet(twin, |wallet| wallet.open(opening)).unwrap();
    world.wake(twin);

    world.run_for(10_000);
    world.open(0);
    world.finish();
    assert!(world.wallet(1).balance().spendable > BALANCE - AMOUNT);
    assert_eq!(closers(&world), [Party::Replica(0, 0); 2], "the second, and then the restore");
}

#[test]
fn a_restored_wallet_takes_back_the_payout_that_the_lost_phone_opens_a_channel_with() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    let twin = world.start_twin(1, blank(&world));
    world.wake(twin);
    assert!(world.run_until(5000, |world| shown!(world, 1, Restored) == 1));
    world.sleep(twin);
    // The old phone never hears of the restore, and so moves to the other relay.
    world.partition(&[&[Party::Phone(1)], &[Party::Replica(1, 0)]]);
    world.wake(1);
    assert!(world.run_until(90_000, |world| shown!(world, 1, Opened) == 2));
    world.heal();
    world.wake(twin);
    let has_all = |world: &World| world.wallet(twin).balance().spendable > BALANCE - 1000;
    assert!(world.run_until(60_000, has_all));
    assert_eq!(world.wallet(1).read_only(), Some(ReadOnly::Superseded));
    world.finish();
}

#[test]
fn a_relay_that_is_retired_in_mid_splice_closes_whichever_channel_the_chain_keeps() {
    for wait_ms in [500, 2000, 3500] {
        let mut world = World::new(Shape::default());
        world.withdraw(1, AMOUNT).unwrap();
        world.wake(1);
        world.run_for(wait_ms);
        world.set_status(1, RelayStatus::Retired);
        world.finish();
    }
}

#[test]
fn an_old_copy_whose_payout_has_gone_into_a_new_channel_says_so_and_opens_none() {
    let mut world = World::new(Shape { phones: 2, relays: 3, ..Shape::default() });
    let old = world.image(1);
    world.set_status(1, RelayStatus::Retired);
    world.wake(1);
    assert!(world.run_until(30_000, |world| shown!(world, 1, Opened) == 2));
    world.run_image(1, old);
    world.run_for(40_000);
    assert_eq!((shown!(world, 1, Opened), world.wallet(1).channel().is_some()), (2, false));
    world.finish();
}

#[test]
fn a_restored_payee_is_paid_a_payment_whose_lock_has_timed_out_with_a_nearer_one() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    let near = hold(&mut world, 0, 1, Expiry::After(36));
    hold(&mut world, 0, 1, LONG);
    world.wake(1);
    run_until_dropped(&mut world, |frame| {
        let reveals = |it: &ToRelay| matches!(it, ToRelay::Upload(it) if it.reveal.is_some());
        frame.from == Party::Phone(1) && frame.messages().iter().any(reveals)
    });
    world.sleep(1);
    assert_eq!(world.wallet(1).channel().unwrap().state().claims[0].hashes.len(), 2);
    world.run_to_height(near);
    world.restore_from_seed(1);
    world.finish();
    assert!(has_shown(&world, 1, |it| matches!(it, Event::Received { memo, .. } if memo == "1")));
}

#[test]
fn a_restore_that_missed_its_retired_relay_opens_a_channel_once_that_answers() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    world.set_status(1, RelayStatus::Retired);
    world.run_to_height(world.height() + 4);
    world.kill_relay(1);
    world.erase_diary(1);
    world.restore_from_seed(1);
    world.wake(1);
    assert!(world.run_until(30_000, |world| has_shown(world, 1, |it| *it
        == Event::Restored { found: false })));
    world.start_relay(1);
    assert!(world.run_until(60_000, |world| world.wallet(1).balance().spendable == BALANCE));
    world.finish();
}

#[test]
fn a_splice_that_outruns_its_relays_close_keeps_its_holds() {
    let mut world = World::new(Shape::default());
    hold(&mut world, 1, 0, Expiry::After(40));
    world.withdraw(1, AMOUNT).unwrap();
    world.wake(1);
    assert!(world.run_until(1900, |world| world.ledger().mempool_len() > 0));
    world.sleep(0);
    world.set_status(1, RelayStatus::Retired);
    world.run_to_height(world.height() + 12);
    world.finish();
    assert_eq!(shown!(world, 1, Refunded), 1);
}

#[test]
fn a_superseded_file_that_is_restored_shows_the_refund_that_it_had_left_to_the_other_phone() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    hold(&mut world, 0, 1, Expiry::After(40));
    let twin = world.start_twin(0, blank(&world));
    world.wake(twin);
    assert!(world.run_until(5000, |world| !closers(world).is_empty()));
    world.end_twin(0);
    world.wake(0);
    assert!(world.run_until(600_000, |world| world.wallet(0).is_closed()));
    assert_eq!((world.wallet(0).balance().sending, shown!(world, 0, Refunded)), (0, 0));
    for _ in 0..2 {
        world.take_over(0);
        world.run_for(20_000);
        assert_eq!(shown!(world, 0, Refunded), 1);
    }
    world.finish();
}

#[test]
fn a_file_that_is_restored_in_mid_splice_shows_the_refund_that_no_tower_had_covered() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    let expiry = hold(&mut world, 0, 1, Expiry::After(34));
    world.run_to_height(expiry - 28);
    let towers: Vec<_> = (0..world.env.directory.towers.len() as u16).map(Party::Tower).collect();
    towers.iter().for_each(|&tower| world.set_paused(tower, true));
    visit(&mut world, 0);
    world.withdraw(0, AMOUNT).unwrap();
    world.wake(0);
    world.run_to_height(world.height() + 6);
    assert_eq!((shown!(world, 0, Refunded), shown!(world, 0, Spliced)), (0, 0));
    world.take_over(0);
    towers.iter().for_each(|&tower| world.set_paused(tower, false));
    assert!(world.run_until(30_000, |world| shown!(world, 0, Refunded) == 1));
    world.finish();
}

/// A second handset has restored the words of phone 1, and is awake with a channel of its own.
fn world_with_a_restored_twin() -> (World, usize) {
    let mut world = World::new(Shape::default());
    let twin = world.start_twin(1, PhoneStore::new(world.env.directory.clone()));
    world.wake(twin);
    assert!(world.run_until(60_000, |world| world.wallet(twin).channel().is_some()));
    world.run_until_quiet();
    (world, twin)
}

#[test]
fn a_second_handset_is_paid_by_its_own_wake_and_not_by_the_first_ones() {
    let (mut world, twin) = world_with_a_restored_twin();
    // The twin signs its claim lock, and has the relay's signature only past the cutoff.
    let (relay, kept) = (Party::Replica(1, 0), Rc::<RefCell<Vec<ToPhone>>>::default());
    let shelf = kept.clone();
    world.rewrite((relay, Party::Phone(twin)), move |all: &mut Vec<ToPhone>| {
        if all.iter().any(|it| matches!(it, ToPhone::Step(_))) {
            shelf.borrow_mut().append(all);
        }
    });
    let expiry = world.height() + 31;
    world.pay(0, 1, AMOUNT, Expiry::At(expiry)).unwrap();
    world.wake(0);
    world.run_to_height(world.cutoff(expiry) + 1);
    assert_eq!(shown!(world, 1, Pending), 0);
    world.wake(1);
    world.remove_taps();
    for message in kept.take() {
        assert!(tallyfern_sim::cheats::say(&mut world.env, relay, Party::Phone(twin), &message));
    }
    assert!(world.run_until(10_000, |world| shown!(world, 1, Received) == 1));
    world.finish();
}

fn paid_to_bank(world: &World) -> Vec<u64> {
    world.ledger().coins(&world.bank_key(0)).iter().map(|coin| coin.amount).collect()
}

fn is_unspent(world: &World, coin: Coin) -> bool {
    matches!(world.ledger().output(coin.outpoint), OutputStatus::Unspent { .. })
}

/// Restores phone 0 from its words, and gives the coin that its close pays.
fn restore_to_a_coin(world: &mut World) -> Coin {
    world.restore_from_seed(0);
    world.wake(0);
    assert!(world.run_until(30_000, |world| world.wallet(0).coins().next().is_some()));
    world.wallet(0).coins().next().unwrap()
}

/// A copy is restored just as the phone has put their coin into a channel, which that restore closes.
/// The copy still counts the coin, and takes an order to withdraw.
fn withdrawal_from_a_coin_in_a_closing_channel() -> (World, usize) {
    let mut world = World::new(Shape::default());
    let coin = restore_to_a_coin(&mut world);
    let copy = world.env.phone_stores[0].clone();
    assert!(world.run_until(30_000, |world| !is_unspent(world, coin)));
    world.env.chain.is_mining = false;
    world.sleep(0);
    let twin = world.start_twin(0, copy);
    world.take_over(twin);
    world.wake(twin);
    assert!(world.run_until(30_000, |world| shown!(world, 0, Restored) == 2));
    world.withdraw(twin, AMOUNT).unwrap();
    world.env.chain.is_mining = true;
    world.run_to_height(world.height() + 10);
    (world, twin)
}

#[test]
fn a_restored_copys_withdrawal_waits_for_the_close_that_has_its_coin() {
    let (mut world, twin) = withdrawal_from_a_coin_in_a_closing_channel();
    world.run_to_height(world.height() + 120);
    let trouble = world.events(0).find(|it| matches!(it, Event::Trouble(_)));
    assert!(trouble.is_none(), "{trouble:?}");
    assert_eq!(paid_to_bank(&world), [AMOUNT]);
    assert_eq!(world.wallet(twin).holdings().total(), BALANCE - AMOUNT - SPLICE_FEE);
}

/// The wallet has left, and a deep reorg shows a second handset one of its old coins for a while.
/// The wallet is right to cancel.
#[test]
fn a_second_handset_may_cancel_a_withdrawal_of_money_that_has_left() {
    let mut world = World::new(Shape::default());
    world.env.history.chain_is_harsh = true;
    let coin = restore_to_a_coin(&mut world);
    assert!(world.run_until(30_000, |world| world.wallet(0).channel().is_some()));
    let funding = world.wallet(0).channel().unwrap().terms().funding.txid;
    world.leave(0).unwrap();
    assert!(world.run_until(30_000, |world| paid_to_bank(world) == [BALANCE]));
    world.run_to_height(world.height() + 3);
    world.sleep(0);
    world.env.chain.is_mining = false;
    world.reorg(world.height() + 1 - world.ledger().height_of(funding).unwrap());
    assert!(is_unspent(&world, coin));

    let twin = world.start_twin(0, blank(&world));
    world.wake(twin);
    assert!(world.run_until(30_000, |world| world.wallet(twin).coins().any(|it| it == coin)));
    world.sleep(twin);
    world.withdraw(twin, AMOUNT).unwrap();
    world.env.chain.is_mining = true;
    world.run_to_height(world.height() + 3);
    world.wake(twin);
    assert!(world.run_until(60_000, |world| shown!(world, 0, Trouble) == 1));
    world.drain();
    assert_eq!(paid_to_bank(&world), [BALANCE]);
    assert_eq!(world.check(), []);
}
