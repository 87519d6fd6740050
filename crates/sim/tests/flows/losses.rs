//! A phone is lost at the worst moment, and the restored one must still show how everything ended.

use tallyfern_sim::cheats::say;
use tallyfern_sim::{Action, Death, Party, PhoneStore, Shape, World};
use tallyfern_wallet::{Direction, Event, Expiry, Order, OutgoingStage, Setup, Wallet};
use tallyfern_wire::RelayId;
use tallyfern_wire::channel::{Open, Side};
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::phone::{ToPhone, ToRelay};

use crate::{
    AMOUNT, BALANCE, LONG, closers, hold, left_elsewhere, run_until_dropped, shown, visit,
};

/// Phone 0 sleeps with a hold whose refund is decided.
fn with_refund_due() -> World {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    hold(&mut world, 0, 1, Expiry::After(34));
    world.run_to_height(world.height() + 6);
    world
}

/// Phone 0 signs the hold away, and no tower hears.
fn take_unsafe_refund(world: &mut World) {
    world.wake(0);
    let is_upload = |it: &ToRelay| matches!(it, ToRelay::Upload(_));
    world.rewrite((Party::Phone(0), Party::Replica(0, 0)), move |all| {
        all.retain(|it| !is_upload(it))
    });
    world.run_for(600);
    world.sleep(0);
    world.remove_taps();
    assert!(world.hosted_channel(0).state().locks.is_empty() && shown!(world, 0, Refunded) == 0);
}

/// Phone 1 has been paid by phone 0, so its relay has a state to steal with.
fn with_history() -> World {
    let mut world = World::new(Shape::default());
    hold(&mut world, 0, 1, LONG);
    visit(&mut world, 1);
    world
}

fn times_received(world: &World, phone: usize, id: u64) -> usize {
    let is_it = |it: &&Event| matches!(it, Event::Received { memo, .. } if *memo == id.to_string());
    world.events(phone).filter(is_it).count()
}

fn outlast_burial(world: &mut World) {
    world.run_to_height(world.height() + 30);
    world.mine(300);
    world.run_for(2000);
}

#[test]
fn a_refund_is_shown_whichever_frames_its_phone_is_lost_after_twice() {
    for (first, second) in (1..=9).flat_map(|it| [0, 10, 14, 16, 18].map(|second| (it, second))) {
        let mut world = with_refund_due();
        for frames in [first, second].into_iter().filter(|&it| it > 0) {
            world.cut_after(0, frames);
            visit(&mut world, 0);
            world.restore_from_seed(0);
            world.run_for(6000);
        }
        world.finish();
        assert!(shown!(world, 0, Refunded) > 0, "lost after {first} and {second} frames");
        let closed = closers(&world);
        assert!(matches!(
            closed[..],
            [Party::Replica(0, 0)] | [Party::Replica(0, 0), Party::Replica(0, 0)]
        ));
    }
}

/// The phone has the relay's signature on the refund, and the relay may not have the phone's.
#[test]
fn a_refund_is_shown_if_its_phone_closes_after_any_frame_and_is_lost() {
    for (frames, has_other_hold) in (1..=9).flat_map(|it| [(it, false), (it, true)]) {
        let mut world = World::new(Shape { phones: 2, ..Shape::default() });
        has_other_hold.then(|| hold(&mut world, 0, 1, Expiry::After(60)));
        hold(&mut world, 0, 1, Expiry::After(34));
        world.run_to_height(world.height() + 6);
        world.cut_after(0, frames);
        visit(&mut world, 0);
        world.close(0).unwrap();
        world.wake(0);
        assert!(world.run_until(5000, |world| !closers(world).is_empty()));
        world.restore_from_seed(0);
        world.finish();
        let due = u64::from(has_other_hold);
        let is_refund = |it: &Event| matches!(it, Event::Refunded { id, .. } if *id == due);
        assert!(world.events(0).any(is_refund), "after {frames} frames");
    }
}

#[test]
fn a_restored_refund_is_shown_only_once_the_old_channel_is_gone() {
    let mut world = with_refund_due();
    take_unsafe_refund(&mut world);
    world.restore_from_seed(0);
    world.wake(0);
    assert!(world.run_until(30_000, |world| shown!(world, 0, Refunded) == 1));
    let paid_out = world.wallet(0).close_report().unwrap().on_chain();
    assert_eq!(paid_out, BALANCE);
    world.finish();
}

#[test]
fn a_refund_that_was_shown_is_not_shown_again_by_a_restored_wallet() {
    let mut world = with_refund_due();
    visit(&mut world, 0);
    world.restore_from_seed(0);
    world.finish();
    assert_eq!(shown!(world, 0, Refunded), 1);
}

#[test]
fn an_old_copy_does_not_use_up_a_refund_that_it_never_knew() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    let copy = world.env.phone_stores[0].clone();
    world.withdraw(0, 1000).unwrap();
    world.wake(0);
    assert!(world.run_until(30_000, |world| shown!(world, 0, Spliced) == 1));
    hold(&mut world, 0, 1, Expiry::After(34));
    world.run_to_height(world.height() + 6);
    take_unsafe_refund(&mut world);
    world.run_copy(0, copy);
    visit(&mut world, 0);
    world.finish();
    assert_eq!(shown!(world, 0, Refunded), 1);
}

#[test]
fn a_victim_that_is_restored_long_after_the_penalty_hears_how_all_its_payments_ended() {
    let mut world = with_history();
    hold(&mut world, 1, 0, LONG);
    visit(&mut world, 0);
    hold(&mut world, 1, 2, LONG);
    hold(&mut world, 0, 1, LONG);
    world.wake(1);
    run_until_dropped(&mut world, |frame| {
        frame.to == Party::Phone(1)
            && frame.messages().iter().any(|it| matches!(it, ToPhone::Verdict(..)))
    });
    world.sleep(1);
    assert!(world.steal(1, Side::Host));
    outlast_burial(&mut world);
    world.restore_from_seed(1);
    world.finish();
    assert_eq!(times_received(&world, 1, 3), 1);
    assert_eq!((shown!(world, 1, Refunded), left_elsewhere(&world, 1)), (0, 1));
}

#[test]
fn a_restored_wallet_stops_waiting_for_an_outcome_that_another_copy_has_had() {
    let mut world = with_history();
    hold(&mut world, 1, 0, LONG);
    assert!(world.steal(1, Side::Host));
    world.run_to_height(world.height() + 5);
    let original = world.env.phone_stores[1].clone();
    visit(&mut world, 1);
    assert_eq!(shown!(world, 1, Refunded), 1);
    world.run_copy(1, original);
    world.erase_diary(1);
    world.take_over(1);
    world.wake(1);
    world.run_for(20_000);
    let mut payments = world.env.phone_stores[1].payments.values();
    assert!(payments.any(|it| {
        matches!(&it.direction, Direction::Outgoing(sent) if sent.stage == OutgoingStage::Elsewhere)
    }));
    assert_eq!(world.wallet(1).balance().sending, 0);
}

#[test]
fn a_payment_is_received_whichever_frame_of_its_claim_the_phone_is_lost_after() {
    for (frames, has_file) in (1..=12).flat_map(|frames| [(frames, false), (frames, true)]) {
        let mut world = World::new(Shape { phones: 2, ..Shape::default() });
        hold(&mut world, 0, 1, LONG);
        world.cut_after(1, frames);
        visit(&mut world, 1);
        if has_file {
            world.take_over(1)
        } else {
            world.restore_from_seed(1)
        }
        world.finish();
        assert!(times_received(&world, 1, 0) > 0, "lost after {frames} frames");
        assert_eq!(closers(&world), [Party::Replica(1, 0)]);
    }
}

#[test]
fn a_phone_that_stays_awake_goes_back_to_its_earlier_relay_for_later_news() {
    let mut world = with_history();
    hold(&mut world, 1, 0, LONG);
    assert!(world.steal(1, Side::Host));
    world.tap(|frame, _| match (frame.from, frame.to) {
        (Party::Replica(1, _), Party::Phone(1)) => Action::Cut,
        _ => Action::Pass,
    });
    world.wake(1);
    assert!(world.run_until(60_000, |world| shown!(world, 1, Opened) == 2));
    world.kill(Party::Replica(1, 0), Death::Crash);
    world.remove_taps();
    world.run_for(5000);
    assert_eq!(shown!(world, 1, Refunded), 0);
    world.start_relay(1);
    assert!(world.run_until(120_000, |world| shown!(world, 1, Refunded) == 1));
    world.finish();
}

#[test]
fn a_phone_that_is_lost_while_it_leaves_gets_its_money_back() {
    let mut world = with_history();
    world.leave(1).unwrap();
    world.wake(1);
    run_until_dropped(&mut world, |frame| {
        frame.to == Party::Phone(1)
            && frame.messages().iter().any(|it| matches!(it, ToPhone::Farewell(..)))
    });
    world.restore_from_seed(1);
    assert!(world.run_until(30_000, |world| shown!(world, 1, Opened) == 2));
    assert_eq!(world.wallet(1).balance().spendable, BALANCE + AMOUNT);
    world.finish();
    assert_eq!(closers(&world), [Party::Replica(1, 0)]);
}

/// Phone 1 moves to relay 0, which a restore asks first.
fn moved(world: &mut World) {
    world.wake(1);
    assert!(world.run_until(60_000, |world| shown!(world, 1, Opened) == 2));
    assert_eq!(world.wallet(1).relay(), RelayId(0));
}

#[test]
fn a_restore_finds_the_holds_at_an_earlier_relay_that_is_down_or_that_no_record_names() {
    let mut world = with_history();
    hold(&mut world, 1, 0, Expiry::After(50));
    world.close(1).unwrap();
    visit(&mut world, 1);
    world.kill_relay(1);
    world.rewrite((Party::Phone(1), Party::Replica(0, 0)), |all| {
        all.retain(|it| !matches!(it, ToRelay::Moved(_)))
    });
    moved(&mut world);
    world.remove_taps();
    world.restore_from_seed(1);
    assert!(world.run_until(30_000, |world| shown!(world, 1, Restored) == 1));
    world.sleep(0);
    world.run_to_height(world.height() + 30);
    world.finish();
    assert_eq!(shown!(world, 1, Refunded), 1);
    assert!(world.wallet(1).balance().spendable > BALANCE);
}

#[test]
fn a_second_channel_that_an_old_copy_opened_is_closed_and_its_money_joins_the_first() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    // A user who does not know that the words have a channel already opens one at the other relay.
    let (phone, directory) = (Party::Phone(1), world.env.directory.clone());
    let seed = world.env.shape.seed_of(phone);
    let setup = Setup { directory: directory.clone(), seed, entropy: seed };
    let Ok(turn) =
        Wallet::new(setup, RelayId(0)).poll(0, |_| Ok::<_, std::convert::Infallible>(false));
    let store = PhoneStore { account: turn.account.unwrap(), ..PhoneStore::new(directory) };
    world.run_image(1, (store, turn.mark));
    world.deposit(1, BALANCE).unwrap_err();
    world.run_for(6000);
    world.open(1);
    assert!(world.run_until(30_000, |world| shown!(world, 1, Opened) == 2));
    world.finish();
    assert!(world.wallet(1).balance().spendable > 2 * BALANCE - 2000);
    let mut closed = closers(&world);
    closed.sort();
    assert_eq!(closed, [0, 1].map(|it| Party::Replica(it, 0)));
}

#[test]
fn a_payout_is_found_behind_any_number_of_broken_off_openings() {
    let mut world = with_history();
    world.close(1).unwrap();
    let mut attempts = 0;
    world.tap(move |frame, _| {
        let commits = |it: &ToRelay| matches!(it, ToRelay::Open(open) if matches!(**open, Open::Commit { .. }));
        let is_attempt = frame.from == Party::Phone(1) && frame.messages().iter().any(commits);
        attempts += usize::from(is_attempt);
        if is_attempt && attempts <= 100 { Action::Cut } else { Action::Pass }
    });
    world.wake(1);
    assert!(world.run_until(600_000, |world| shown!(world, 1, Opened) == 2));
    world.sleep(1);
    // The first channel's key gets a payout, as from a sweep that the lost phone never saw confirm.
    let key = world.wallet(1).closes().next().unwrap().0.terms().keys.guest;
    world.env.chain.ledger.faucet(&[(key, 50_000)]).unwrap();
    *world.env.history.deposits.entry(1).or_default() += 50_000;
    world.run_for(6000);
    world.restore_from_seed(1);
    world.finish();
    assert!(world.wallet(1).balance().spendable > BALANCE + 50_000);
}

#[test]
fn a_restore_still_asks_an_earlier_relay_if_the_channel_that_it_has_found_ends_meanwhile() {
    let mut world = with_history();
    hold(&mut world, 1, 0, Expiry::After(60));
    world.close(1).unwrap();
    visit(&mut world, 1);
    world.kill_relay(1);
    moved(&mut world);
    world.run_until_quiet();
    world.start_relay(1);
    world.restore_from_seed(1);
    assert!(world.run_until(5000, |world| world.wallet(1).close_report().is_some()));
    world.sleep(1);
    world.set_status(0, RelayStatus::Retired);
    world.run_to_height(world.height() + 40);
    world.finish();
    assert!(shown!(world, 1, Refunded) > 0);
}

#[test]
fn a_hold_that_came_too_late_is_never_shown_as_saved_when_its_channel_closes() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    world.pay(0, 1, 5000, Expiry::After(33)).unwrap();
    world.wake(0);
    run_until_dropped(&mut world, |frame| {
        let revokes = |it: &ToRelay| matches!(it, ToRelay::Step(step) if step.revocation.is_some());
        frame.from == Party::Phone(0) && frame.messages().iter().any(revokes)
    });
    world.sleep(0);
    world.run_to_height(world.height() + 6);
    world.wake(0);
    run_until_dropped(&mut world, |frame| {
        frame.to == Party::Phone(0)
            && frame.messages().iter().any(|it| matches!(it, ToPhone::Saved(_)))
    });
    world.restore_from_seed(0);
    assert!(world.run_until(5000, |world| !closers(world).is_empty()));
    world.finish();
    assert!(!world.events(0).any(|it| matches!(it, Event::Saved { id: 0, .. })));
}

#[test]
fn a_wallet_keeps_its_directory_if_a_later_one_has_another_number_of_tower_groups() {
    let mut world = World::new(Shape { towers: 6, ..Shape::default() });
    let mut changed = (*world.env.directory).clone();
    changed.serial += 1;
    changed.towers.truncate(3);
    let signed = changed.signed(&world.env.shape.seed_of(Party::Chain).identity_key());
    world.wake(0);
    world.run_until_quiet();
    let news = ToPhone::Directory(Box::new(signed));
    assert!(say(&mut world.env, Party::Replica(0, 0), Party::Phone(0), &news));
    world.run_for(500);
    assert_eq!((world.env.phone_stores[0].directory.serial, shown!(world, 0, Trouble)), (0, 1));
}

#[test]
fn a_relay_that_is_added_takes_the_phones_of_one_that_is_drained_and_retired() {
    let mut world = World::new(Shape { phones: 2, relays: 1, ..Shape::default() });
    hold(&mut world, 0, 1, LONG);
    let added = world.add_relay();
    world.set_status(0, RelayStatus::Draining);
    [0, 1].into_iter().for_each(|phone| world.wake(phone));
    let has_moved = |world: &World| (0..2).all(|phone| shown!(world, phone, Opened) == 2);
    assert!(world.run_until(60_000, has_moved));
    world.set_status(0, RelayStatus::Retired);
    world.finish();
    assert_eq!((world.wallet(1).relay(), closers(&world)), (RelayId(added), vec![]));
}

#[test]
fn a_relay_with_nothing_but_its_fee_reserve_still_splices_a_phone_that_hands_over() {
    let shape =
        Shape { phones: 1, relays: 1, phone_room: 0, relay_funds: Some(0), ..Shape::default() };
    let mut world = World::new(shape);
    let purse = world.env.shape.seed_of(Party::Replica(0, 0)).coin_key().public();
    let funds =
        |world: &World| world.ledger().coins(&purse).iter().map(|it| it.amount).sum::<u64>();
    world.wake(0);
    // Each handover costs the relay a splice.
    while funds(&world) > tallyfern_relay::FEE_RESERVE - 2000 {
        let before = shown!(world, 0, HandedOver);
        world.begin_handover(0).unwrap();
        assert!(world.run_until(60_000, |world| shown!(world, 0, HandedOver) > before));
        assert!(world.finish_handover(0));
    }
    assert_eq!(world.wallet(0).balance().spendable, BALANCE);
}

#[test]
fn an_old_file_that_reads_a_close_before_its_backup_comes_still_shows_the_refund() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    hold(&mut world, 0, 1, Expiry::After(90));
    let old = world.env.phone_stores[0].clone();
    (0..2).for_each(|_| _ = hold(&mut world, 0, 1, Expiry::After(90)));
    world.restore_from_seed(0);
    visit(&mut world, 0);
    world.sleep(0);
    world.run_to_height(world.height() + 70);
    world.run_copy(0, old);
    world.kill_relay(0);
    world.take_over(0);
    world.wake(0);
    world.run_for(2000);
    world.start_relay(0);
    world.finish();
    assert_eq!(shown!(world, 0, Refunded), 3);
}

#[test]
fn a_hold_that_a_backup_lists_in_the_channel_before_a_closed_splice_is_shown_refunded() {
    for pause_ms in (500..1700).step_by(300) {
        let mut world = World::new(Shape { phones: 2, ..Shape::default() });
        hold(&mut world, 0, 1, Expiry::After(60));
        world.run_to_height(world.height() + 1);
        world.withdraw(0, AMOUNT).unwrap();
        world.wake(0);
        assert!(world.run_until(30_000, |world| world.ledger().mempool_len() > 0));
        world.run_for(200);
        world.partition(&[&[Party::Replica(0, 0)], &[Party::Chain]]);
        world.run_to_height(world.height() + 3);
        world.close(0).unwrap();
        world.run_for(10_000);
        world.take_over(0);
        world.run_for(2000);
        world.sleep(0);
        // The relay answers while it is still reading the blocks that it missed.
        world.env.weather.disk_ms = 150;
        world.heal();
        world.run_for(pause_ms);
        world.wake(0);
        world.run_to_height(world.height() + 30);
        world.finish();
        assert_eq!(shown!(world, 0, Refunded), 1, "{pause_ms} ms");
    }
}

/// Phone 1 has only its words, and its relay never returns. It stays awake for three penalty windows.
fn restored_without_its_relay() -> World {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    world.kill_relay(1);
    world.restore_from_seed(1);
    world.wake(1);
    world.run_to_height(world.height() + 3 * u32::from(world.env.shape.penalty_window));
    assert_eq!(world.wallet(1).relay(), RelayId(0));
    world
}

/// Only the dead relay is left to ask after the first wake, so no later one brings a backup.
fn restore_in_short_wakes(wakes: u32) {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    world.kill_relay(0);
    world.restore_from_seed(1);
    let is_restored =
        |world: &World| world.events(1).any(|it| matches!(it, Event::Restored { .. }));
    for _ in 0..wakes {
        world.wake(1);
        world.run_for(2000);
        world.sleep(1);
        world.run_to_height(world.height() + 4);
    }
    assert!(!is_restored(&world));
    world.wake(1);
    world.run_to_height(world.height() + 3 * u32::from(world.env.shape.penalty_window));
    assert!(is_restored(&world), "it still waits for a relay that never had its money");
    assert!(world.wallet(1).balance().spendable > BALANCE - 5000);
    world.finish();
}

#[test]
fn a_restore_that_was_cut_short_ends_though_another_relay_is_dead() {
    restore_in_short_wakes(1);
}

/// The wallet then has nothing else to ask the chain.
#[test]
fn a_restore_that_was_cut_short_until_its_close_was_over_ends_too() {
    restore_in_short_wakes(40);
}

#[test]
fn a_restore_that_its_relay_has_not_answered_does_not_look_finished() {
    let world = restored_without_its_relay();
    let wallet = world.wallet(1);
    let obstacle = wallet.lasting_obstacle().expect("it says that all is well");
    assert!(obstacle.to_string().starts_with("relay-1 has not answered"), "{obstacle}");
}

/// The first restore has opened a channel at the other relay, and that has been paid.
fn paid_in_a_stopgap() -> World {
    let mut world = restored_without_its_relay();
    pay_with_id(&mut world, (0, 1), 100, 2 * AMOUNT);
    assert!(world.run_until(60_000, |world| shown!(world, 1, Received) == 1));
    world
}

fn pay_with_id(world: &mut World, (from, to): (usize, usize), id: u64, amount: u64) {
    let invoice = world.wallet(to).invoice();
    let order = Order { id, invoice, amount, memo: String::new(), expiry: Expiry::After(1000) };
    world.with_wallet(from, |wallet| wallet.pay(order)).unwrap();
    visit(world, from);
    world.wake(1);
}

#[test]
fn a_second_restore_that_finds_only_a_stopgap_does_not_look_finished() {
    let mut world = paid_in_a_stopgap();
    world.restore_from_seed(1);
    world.wake(1);
    assert!(world.run_until(60_000, |world| shown!(world, 1, Restored) == 2));
    world.wallet(1).lasting_obstacle().expect("it says that all is well");
}

/// The lost phone's payment is held at the relay that is down, so the restored one takes its id again.
#[test]
fn two_payments_around_a_restore_do_not_share_an_id_in_the_events() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    pay_with_id(&mut world, (1, 0), 7, 1000);
    world.sleep(1);
    world.kill_relay(1);
    world.restore_from_seed(1);
    world.wake(1);
    assert!(world.run_until(200_000, |world| world.wallet(1).channel().is_some()));
    world.run_to_height(world.height() + 10);
    pay_with_id(&mut world, (0, 1), 100, 2 * AMOUNT);
    assert!(world.run_until(60_000, |world| shown!(world, 1, Received) == 1));
    pay_with_id(&mut world, (1, 0), 7, 2000);
    world.start_relay(1);
    world.run_for(10_000);
    for _ in 0..4 {
        (0..2).for_each(|phone| world.wake(phone));
        world.run_for(30_000);
        (0..2).for_each(|phone| world.sleep(phone));
    }
    let is_its_end =
        |it: &&Event| matches!(it, Event::Delivered { id: 7, .. } | Event::Refunded { id: 7, .. });
    let ends = world.events(1).filter(is_its_end).count();
    assert!(ends == 1, "{ends} payments have one id");
}
