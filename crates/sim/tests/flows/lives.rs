use tallyfern_sim::{Action, Death, Disk, Party, PhoneStore, Shape, World};
use tallyfern_wallet::{CloseError, Event, Expiry, ReadOnly};
use tallyfern_wire::chain::DUST_LIMIT;
use tallyfern_wire::channel::{Open, Side};
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::phone::{Hello, ToPhone, ToRelay};
use tallyfern_wire::{RelayId, codec};

use crate::{AMOUNT, BALANCE, FEE, LONG, closers, hold, shown, visit};

#[test]
fn a_withdrawal_and_a_deposit_leave_the_relay_no_dust() {
    let mut world = World::new(Shape::default());
    world.wake(0);
    world.withdraw(0, AMOUNT).unwrap();
    assert!(world.run_until(30_000, |world| shown!(world, 0, Spliced) == 1));
    world.deposit(0, AMOUNT).unwrap();
    assert!(world.run_until(30_000, |world| shown!(world, 0, Spliced) == 2));
    let outputs = world.env.history.broadcasts.values().flat_map(|tx| &tx.output);
    let coins = outputs.filter(|it| !it.script_pubkey.is_op_return()).map(|it| it.value.to_sat());
    assert!(coins.min() >= Some(DUST_LIMIT));
    world.finish();
}

fn without_room(seed: u64) -> World {
    let mut world = World::new(Shape { seed, phones: 2, phone_room: 0, ..Shape::default() });
    hold(&mut world, 0, 1, LONG);
    world
}

fn stay_awake(world: &mut World, phone: usize, duration_ms: u64) {
    world.wake(phone);
    world.run_for(duration_ms);
    world.sleep(phone);
}

fn at_bank(world: &World, phone: usize) -> u64 {
    world.ledger().coins(&world.bank_key(phone)).iter().map(|coin| coin.amount).sum()
}

#[test]
fn a_payee_with_no_room_is_topped_up_and_paid_after_a_cut_at_any_frame_of_the_splice() {
    for frames in 1..=16 {
        let mut world = without_room(frames.into());
        world.cut_after(1, frames);
        stay_awake(&mut world, 1, 10_000);
        stay_awake(&mut world, 1, 20_000);
        assert_eq!(shown!(world, 1, Received), 1, "cut after {frames} frames");
        world.finish();
        assert_eq!(closers(&world), []);
    }
}

#[test]
fn a_splice_whose_signatures_the_relay_holds_back_is_made_again() {
    let mut world = without_room(0);
    world.tap(|frame, _| {
        let funds =
            |it: &ToPhone| matches!(it, ToPhone::Open(open) if matches!(**open, Open::Fund { .. }));
        let is_held = frame.to == Party::Phone(1) && frame.messages().iter().any(funds);
        if is_held { Action::Drop } else { Action::Pass }
    });
    stay_awake(&mut world, 1, 10_000);
    assert_eq!(shown!(world, 1, Spliced), 0);
    world.remove_taps();
    stay_awake(&mut world, 1, 20_000);
    assert_eq!(shown!(world, 1, Received), 1);
    world.finish();
}

#[test]
fn money_goes_in_and_out_with_a_payment_held_and_then_the_phone_leaves() {
    let mut world = World::new(Shape::default());
    hold(&mut world, 0, 1, LONG);
    world.deposit(0, 300_000).unwrap();
    stay_awake(&mut world, 0, 15_000);
    world.withdraw(0, 100_000).unwrap();
    stay_awake(&mut world, 0, 15_000);
    assert_eq!(at_bank(&world, 0), 100_000);
    world.leave(0).unwrap();
    world.finish();
    let fees = FEE + world.wallet(0).chain_fees();
    assert_eq!((at_bank(&world, 0), closers(&world)), (BALANCE + 300_000 - AMOUNT - fees, vec![]));
}

#[test]
fn a_phone_that_is_lost_at_any_frame_comes_back_from_its_seed_by_one_close() {
    for (phone, frames) in
        [0, 1].into_iter().flat_map(|it| (5..=11).map(move |frames| (it, frames)))
    {
        let mut world = World::new(Shape { phones: 2, ..Shape::default() });
        hold(&mut world, 0, 1, LONG);
        world.pay(0, 1, AMOUNT, LONG).unwrap();
        world.cut_after(phone, frames);
        stay_awake(&mut world, phone, 2000);
        world.restore_from_seed(phone);
        world.finish();
        assert_eq!(closers(&world), [Party::Replica(phone as u16, 0)], "{frames} frames");
    }
}

#[test]
fn a_phone_that_is_lost_long_after_its_close_gets_back_its_vault_and_its_holds() {
    for has_hold in [false, true] {
        let mut world = World::new(Shape::default());
        if has_hold {
            hold(&mut world, 0, 1, Expiry::After(32));
        }
        world.close(0).unwrap();
        stay_awake(&mut world, 0, 12_000);
        world.run_to_height(world.height() + 30);
        world.mine(300);
        world.run_for(2000);
        world.restore_from_seed(0);
        world.finish();
        assert!(world.wallet(0).balance().channel > BALANCE - AMOUNT);
    }
}

#[test]
fn an_old_copy_that_stopped_in_mid_claim_does_not_close_over_the_stall() {
    let mut world = World::new(Shape::default());
    hold(&mut world, 0, 1, Expiry::After(40));
    world.wake(1);
    assert!(world.run_until(2000, |world| shown!(world, 1, Pending) == 1));
    let copy = world.env.phone_stores[1].clone();
    visit(&mut world, 1);
    world.kill(Party::Replica(1, 0), Death::Crash);
    world.run_copy(1, copy);
    stay_awake(&mut world, 1, 20_000);
    assert_eq!(
        (world.close(1), closers(&world)),
        (Err(CloseError::ReadOnly(ReadOnly::Copy)), vec![])
    );
    world.finish();
}

#[test]
fn an_invoice_that_is_shown_in_mid_move_is_paid() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    world.set_status(1, RelayStatus::Draining);
    world.wake(1);
    let has_moved = |world: &World| world.wallet(1).relay() == RelayId(0);
    assert!((0..300_000).any(|_| world.run_until(1, has_moved)));
    world.sleep(1);
    let invoice = world.wallet(1).invoice();
    assert_eq!(invoice.payee.relay, RelayId(1), "its relay does not know the payee");

    hold(&mut world, 0, 1, LONG);
    stay_awake(&mut world, 1, 40_000);
    assert_eq!(shown!(world, 1, Received), 1);
    assert_eq!(world.wallet(1).invoice().payee.relay, RelayId(0));
    world.finish();
}

#[test]
fn a_restored_wallet_that_leaves_before_its_old_relay_is_back_keeps_its_invoice() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    world.kill(Party::Replica(1, 0), Death::Crash);
    world.restore_from_seed(1);
    world.wake(1);
    assert!(world.run_until(300_000, |it| it.wallet(1).channel().is_some()));
    world.run_for(10_000);
    world.leave(1).unwrap();
    assert!(world.run_until(300_000, |it| it.wallet(1).channel().is_none()));
    world.start(Party::Replica(1, 0), Disk::Kept);
    assert!(world.run_until(600_000, |it| it.wallet(1).closes().count() == 2));
    assert!(world.run_until(600_000, |it| it.wallet(1).is_closed()));
    assert!(!world.wallet(1).has_left_in_mid_move(), "its invoice is refused");
}

#[test]
fn a_restore_shows_no_invoice_of_a_relay_that_it_has_only_guessed() {
    for is_down in [false, true] {
        let mut world = World::new(Shape { phones: 2, ..Shape::default() });
        if is_down {
            world.kill(Party::Replica(1, 0), Death::Crash);
        }
        world.erase_diary(1);
        world.restore_from_seed(1);
        world.wake(1);
        assert!((0..300_000).any(|_| world.run_until(1, |it| it.wallet(1).knows_its_relay())));
        let wallet = world.wallet(1);
        assert_eq!(wallet.invoice().payee.relay, RelayId(if is_down { 0 } else { 1 }));
        assert_eq!(wallet.channel().is_some(), is_down, "its relay does not know the payee");
    }
}

#[test]
fn a_printed_invoice_still_works_after_a_move_from_a_cheating_or_a_draining_relay() {
    for is_cheated in [true, false] {
        let mut world = World::new(Shape::default());
        hold(&mut world, 0, 1, LONG);
        visit(&mut world, 1);
        match is_cheated {
            true => assert!(world.steal(1, Side::Host)),
            false => world.set_status(1, RelayStatus::Draining),
        }
        stay_awake(&mut world, 1, 40_000);
        assert_eq!(world.wallet(1).relay(), RelayId(0));
        hold(&mut world, 0, 1, LONG);
        stay_awake(&mut world, 1, 20_000);
        assert_eq!(shown!(world, 1, Received), 2);
        world.finish();
    }
}

#[test]
fn a_spliced_channel_is_forgotten_though_the_phone_never_names_its_successor() {
    let mut world = without_room(0);
    world.wake(1);
    assert!(world.run_until(20_000, |world| shown!(world, 1, Spliced) == 1));
    world.sleep(1);
    // So the phone's next channel is with another relay.
    world.set_status(1, RelayStatus::Draining);
    world.kill_relay(1);
    world.close(1).unwrap();
    stay_awake(&mut world, 1, 30_000);
    assert_eq!(closers(&world), [Party::Phone(1)]);
    world.finish();
}

#[test]
fn attempts_that_a_phone_breaks_off_do_not_use_up_the_relays_coins() {
    let mut world = without_room(0);
    let inputs = std::rc::Rc::new(std::cell::RefCell::new(Vec::new()));
    let seen = inputs.clone();
    world.tap(move |frame, _| {
        let messages = if frame.to == Party::Phone(1) { frame.messages() } else { Vec::new() };
        let mut action = Action::Pass;
        for message in messages {
            let ToPhone::Open(open) = message else { continue };
            match *open {
                Open::Accept { host, .. } => seen.borrow_mut().push(host.coins[0].outpoint),
                Open::Fund { .. } => action = Action::Drop,
                _ => {}
            }
        }
        action
    });
    (0..5).for_each(|_| stay_awake(&mut world, 1, 3000));
    let inputs = inputs.take();
    assert!(inputs.len() >= 5 && inputs.iter().all(|it| *it == inputs[0]), "{inputs:?}");
    world.remove_taps();
    world.finish();
}

#[test]
fn a_spliced_channel_stays_dead_when_one_attempt_has_lost_and_the_other_is_closed() {
    let mut world = without_room(0);
    let old = world.wallet(1).channel().unwrap().terms().tag();
    let funds = |frame: &tallyfern_sim::Frame| {
        let is_fund =
            |it: &ToPhone| matches!(it, ToPhone::Open(open) if matches!(**open, Open::Fund { .. }));
        frame.to == Party::Phone(1) && frame.messages().iter().any(is_fund)
    };
    world.wake(1);
    crate::run_until_dropped(&mut world, funds);
    world.sleep(1);
    world.wake(1);
    crate::run_until_dropped(&mut world, |frame| {
        let is_signed =
            |it: &ToRelay| matches!(it, ToRelay::Open(open) if matches!(**open, Open::Signed(_)));
        frame.from == Party::Phone(1) && frame.messages().iter().any(is_signed)
    });
    world.kill_relay(1);
    world.close(1).unwrap();
    world.run_to_height(world.height() + 8);
    world.start_relay(1);
    world.finish();
    assert!(world.env.relay_stores[1].kept_channels().all(|it| it.channel.terms().tag() != old));
}

#[test]
fn an_earlier_relay_forgets_a_closed_channel_though_its_phone_only_ever_wakes_briefly() {
    let mut world = World::new(Shape::default());
    let tag = world.wallet(1).channel().unwrap().terms().tag();
    let expiry = hold(&mut world, 1, 0, Expiry::After(35));
    world.set_status(1, RelayStatus::Retired);
    // The hold comes back on chain when the phone is long at its next relay.
    while world.height() < expiry + 3 * u32::from(world.env.shape.penalty_window) {
        stay_awake(&mut world, 1, 1500);
        world.run_for(500);
    }
    assert_eq!((world.wallet(1).relay(), shown!(world, 1, Refunded)), (RelayId(0), 1));
    world.mine(100);
    world.run_for(500);
    assert!(world.env.relay_stores[1].kept_channels().all(|it| it.channel.terms().tag() != tag));
    world.finish();
}

#[test]
fn news_that_a_restored_file_hears_before_its_backup_is_acknowledged_after_it() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    hold(&mut world, 1, 0, Expiry::After(40));
    world.close(1).unwrap();
    world.wake(1);
    world.run_for(500);
    world.kill_relay(1);
    assert!(world.run_until(100_000, |world| shown!(world, 1, Opened) == 2));
    world.run_to_height(world.height() + 60);
    world.start_relay(1);
    world.tap(|frame, _| {
        let acknowledges = |it: &ToRelay| matches!(it, ToRelay::OutcomeStored(_));
        let is_lost = frame.from == Party::Phone(1) && frame.messages().iter().any(acknowledges);
        if is_lost { Action::Cut } else { Action::Pass }
    });
    assert!(world.run_until(100_000, |world| shown!(world, 1, Refunded) == 1));
    world.remove_taps();
    world.tap(|frame, _| {
        let asks = frame.is_hello && codec::decode(&frame.bytes).is_ok_and(|it: Hello| it.restore);
        if asks && matches!(frame.to, Party::Replica(1, _)) { Action::Cut } else { Action::Pass }
    });
    world.take_over(1);
    world.run_for(20_000);
    world.remove_taps();
    world.run_for(20_000);
    world.finish();
}

#[test]
fn a_withdrawal_that_a_restore_drops_leaves_no_correction() {
    let mut world = World::new(Shape::default());
    let own = world.wallet(0).channel().unwrap().terms().keys.guest;
    world.with_wallet(0, |wallet| wallet.leave(own)).unwrap();
    world.wake(0);
    assert!(world.run_until(30_000, |world| world.wallet(0).is_closed()));
    world.sleep(0);
    world.withdraw(0, AMOUNT).unwrap();
    world.take_over(0);
    world.finish();
    assert_eq!(at_bank(&world, 0), 0);
}

/// Each splice costs the relay a chain fee.
#[test]
fn a_withdrawal_of_coins_that_another_phone_has_spent_is_dropped_and_not_spliced_for_ever() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    let twin = world.start_twin(0, PhoneStore::new(world.env.directory.clone()));
    world.wake(twin);
    world.run_for(1000);
    world.leave(twin).unwrap();
    world.wake(0);
    assert!(world.run_until(20_000, |world| world.wallet(0).balance().on_chain > 0));
    world.env.chain.is_mining = false;
    world.run_for(3000);
    // The first order came before there was a coin, and only kept it out of a new channel.
    world.leave(twin).unwrap();
    world.run_for(3000);
    world.end_twin(0);
    world.mine(1);
    world.take_over(0);
    world.run_for(3000);
    world.withdraw(0, AMOUNT).unwrap();
    world.sleep(0);
    world.env.chain.is_mining = true;
    world.run_for(8000);
    world.wake(0);
    world.run_for(60_000);
    assert!(shown!(world, 0, Spliced) <= 1 && world.wallet(0).is_synced());
    let is_told = |it: &Event| matches!(it, Event::Trouble(it) if it.contains("nothing was"));
    assert!(world.events(0).any(is_told));
    world.finish();
}

/// Phone 0 has moved to the added relay, which the restored wallet does not know.
fn restored_with_an_old_directory(before: fn(&mut World)) -> (World, RelayId) {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    let old_directory = world.env.directory.clone();
    let added = RelayId(world.add_relay());
    (0..added.0).for_each(|relay| world.set_status(relay, RelayStatus::Draining));
    stay_awake(&mut world, 0, 60_000);
    (0..added.0).for_each(|relay| world.set_status(relay, RelayStatus::Serving));
    world.run_for(10_000);
    assert_eq!(world.wallet(0).relay(), added);
    before(&mut world);
    world.restore_from_seed(0);
    world.env.phone_stores[0].directory = old_directory;
    world.restart_phone(0);
    (world, added)
}

#[test]
fn a_restore_asks_a_relay_that_its_first_directory_did_not_have() {
    let (mut world, added) = restored_with_an_old_directory(|it| _ = hold(it, 0, 1, LONG));
    stay_awake(&mut world, 0, 10_000);
    assert_eq!(world.wallet(0).relay(), added);
    assert!(world.wallet(0).balance().sending > AMOUNT);
    world.finish();
}

#[test]
fn a_user_repeats_a_restore_that_a_crash_lost_behind_an_earlier_one() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    hold(&mut world, 0, 1, LONG);
    // The first restore has heard its own relay, and waits for the other.
    world.kill_relay(1);
    world.take_over(0);
    stay_awake(&mut world, 0, 1500);
    world.start_relay(1);
    world.run_for(8000);
    let twin = world.start_twin(0, PhoneStore::new(world.env.directory.clone()));
    stay_awake(&mut world, twin, 1000);
    world.end_twin(0);
    world.crash_at_write(Party::Phone(0), 1);
    world.take_over(0);
    assert!(!world.is_fused(Party::Phone(0)));
    world.wake(0);
    world.run_for(5000);
    assert_eq!(world.wallet(0).read_only(), None);
    world.finish();
}

#[test]
fn a_restore_with_an_old_directory_asks_the_relays_that_a_later_one_adds() {
    let (mut world, added) = restored_with_an_old_directory(|_| ());
    // As from relays that have yet to be given the later directory.
    for relay in 0..added.0 {
        world.rewrite((Party::Replica(relay, 0), Party::Phone(0)), |all| {
            all.retain(|it| !matches!(it, ToPhone::Directory(_) | ToPhone::LaterDirectory))
        });
    }
    stay_awake(&mut world, 0, 60_000);
    world.remove_taps();
    (0..2).for_each(|_| stay_awake(&mut world, 0, 60_000));
    assert_eq!(world.env.phone_stores[0].directory.serial, world.env.directory.serial);
    assert!(world.wallet(0).balance().spendable > BALANCE / 2, "the channel is never found");
}

#[test]
fn a_phone_is_paid_before_it_is_sent_a_later_directory() {
    let mut world = World::new(Shape::default());
    hold(&mut world, 0, 1, LONG);
    world.add_relay();
    world.run_for(20_000);
    let serial = |world: &World| world.wallet(1).directory().serial;
    world.wake(1);
    assert!(world.run_until(10_000, |it| shown!(it, 1, Received) == 1));
    assert!(serial(&world) == 0 && !world.wallet(1).is_synced());
    assert!(world.run_until(10_000, |it| it.wallet(1).is_synced()));
    assert_eq!(world.wallet(1).directory(), &*world.env.directory);
    world.finish();
}

#[test]
fn a_payment_waits_for_the_directory_that_lists_its_payees_new_relay() {
    let mut world = World::new(Shape::default());
    let added = world.add_relay();
    world.run_for(20_000);
    (0..2).for_each(|relay| world.set_status(relay, RelayStatus::Draining));
    stay_awake(&mut world, 1, 60_000);
    assert_eq!(world.wallet(1).relay().0, added);
    world.set_status(0, RelayStatus::Serving);
    world.run_for(30_000);
    assert_eq!(world.wallet(0).directory().serial, 0);
    world.pay(0, 1, AMOUNT, LONG).unwrap();
    stay_awake(&mut world, 0, 10_000);
    stay_awake(&mut world, 1, 30_000);
    assert_eq!((shown!(world, 0, Rejected), shown!(world, 1, Received)), (0, 1));
    world.finish();
}
