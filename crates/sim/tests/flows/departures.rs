//! A relay that its phones have left keeps nothing of them, and so can be stopped. Those that slept
//! through that find another.

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::RelayId;
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::channel::Open;
use tallyfern_wire::deadlines::BURIED_BLOCKS;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{ToPhone, ToRelay};

use crate::{AMOUNT, LONG, hold, run_until_dropped, shown, visit};

const PHONE: Party = Party::Phone(1);
const OLD_RELAY: Party = Party::Replica(1, 0);

fn bury_all(world: &mut World) {
    for _ in 0..2 {
        world.run_to_height(world.height() + 40);
        world.mine(BURIED_BLOCKS);
    }
    world.run_for(1000);
}

fn assert_no_channel_is_kept(world: &mut World) {
    bury_all(world);
    let id = world.env.shape.seed_of(PHONE).link_key().public();
    let kept = world.env.relay_stores[1].kept_channels().filter(|it| it.is_with(id));
    assert_eq!(kept.count(), 0, "the old relay keeps a channel");
}

/// The phone closes and moves, and its old relay reads none of that on the chain until afterwards.
fn move_unseen(world: &mut World, passes: fn(&ToRelay) -> bool) {
    world.sleep(1);
    world.set_status(1, RelayStatus::Draining);
    world.run_for(2000);
    world.partition(&[&[OLD_RELAY], &[Party::Chain]]);
    world.rewrite((PHONE, OLD_RELAY), move |all| all.retain(passes));
    world.close(1).unwrap();
    world.wake(1);
    assert!(world.run_until(30_000, |world| world.wallet(1).relay() == RelayId(0)));
    world.remove_taps();
    assert!(world.run_until(300_000, |world| world.wallet(1).is_closed()));
    world.run_for(10_000);
    world.sleep(1);
    world.heal();
    world.run_for(10_000);
    world.wake(1);
    world.run_for(10_000);
    world.sleep(1);
    assert_no_channel_is_kept(world);
}

#[test]
fn a_payee_comes_back_for_a_claim_that_its_old_relay_saw_late() {
    let mut world = World::new(Shape::default());
    hold(&mut world, 0, 1, LONG);
    let keeps_secret = |it: &ToRelay| !matches!(it, ToRelay::Upload(_) | ToRelay::Reveal(_));
    world.rewrite((PHONE, OLD_RELAY), move |all| all.retain(keeps_secret));
    world.wake(1);
    assert!(world.run_until(5000, |world| shown!(world, 1, Pending) == 1));
    world.run_for(500);
    move_unseen(&mut world, keeps_secret);
    assert_eq!(shown!(world, 1, Received), 1);
}

#[test]
fn a_payer_comes_back_for_an_offer_that_it_never_signed() {
    let mut world = World::new(Shape::default());
    world.tap(
        |it, _| if it.to == PHONE && it.from == OLD_RELAY { Action::Drop } else { Action::Pass },
    );
    world.pay(1, 0, AMOUNT, LONG).unwrap();
    world.wake(1);
    world.run_for(500);
    world.remove_taps();
    move_unseen(&mut world, |_| false);
    assert_eq!(shown!(world, 1, Saved), 0);
}

#[test]
fn a_payer_comes_back_if_its_old_relay_took_it_for_an_old_copy() {
    let mut world = World::new(Shape::default());
    hold(&mut world, 1, 0, LONG);
    visit(&mut world, 0);
    move_unseen(&mut world, |_| false);
    assert_eq!(shown!(world, 1, Delivered), 1);
}

/// Its phone has paid, and sleeps through the relay's retirement.
fn retire_over_a_sleeping_payer(has_heard: bool) -> World {
    let mut world = World::new(Shape::default());
    hold(&mut world, 1, 0, LONG);
    visit(&mut world, 0);
    if has_heard {
        visit(&mut world, 1);
    }
    world.set_status(1, RelayStatus::Retired);
    bury_all(&mut world);
    world
}

#[test]
fn a_retired_relay_keeps_nothing_of_a_sleeper_that_has_heard_all() {
    assert_no_channel_is_kept(&mut retire_over_a_sleeping_payer(true));
}

#[test]
#[should_panic(expected = "the old relay keeps a channel")]
fn a_retired_relay_keeps_nothing_of_a_sleeper_with_an_outcome() {
    assert_no_channel_is_kept(&mut retire_over_a_sleeping_payer(false));
}

#[test]
fn a_retired_relay_keeps_nothing_of_a_payer_that_has_woken_for_its_outcome() {
    let mut world = retire_over_a_sleeping_payer(false);
    world.wake(1);
    world.run_for(60_000);
    assert_eq!(shown!(world, 1, Delivered), 1);
    assert_no_channel_is_kept(&mut world);
}

#[test]
#[should_panic(expected = "the old relay keeps a channel")]
fn a_retired_relay_keeps_nothing_of_a_sleeper_with_a_refund() {
    let mut world = World::new(Shape::default());
    let expiry = hold(&mut world, 1, 0, Expiry::After(40));
    world.run_to_height(expiry);
    world.set_status(1, RelayStatus::Retired);
    bury_all(&mut world);
    assert_no_channel_is_kept(&mut world);
}

/// A refund from the old relay's channel and the close of the next become final while the phone
/// sleeps. So one answer of the chain ends both, and with them a handover that has begun.
fn hand_over_after_a_refund_on_chain(begins_asleep: bool) {
    let mut world = World::new(Shape::default());
    // With no waiver, the refund waits for its timeout.
    world.rewrite((OLD_RELAY, PHONE), |all| {
        for message in all {
            if let ToPhone::Waivers(given) = message {
                given.clear();
            }
        }
    });
    hold(&mut world, 1, 0, Expiry::After(40));
    world.run_to_height(world.height() + 15);
    world.set_status(1, RelayStatus::Retired);
    world.run_for(5000);
    world.wake(1);
    assert!(world.run_until(30_000, |world| shown!(world, 1, Opened) == 2));
    world.run_for(5000);
    world.sleep(1);
    world.run_to_height(world.height() + 80);
    world.close(1).unwrap();
    world.wake(1);
    let funding = world.wallet(1).channel().unwrap().terms().funding;
    let is_spent = |it: &World| matches!(it.ledger().output(funding), OutputStatus::Spent(_));
    assert!(world.run_until(30_000, is_spent));
    world.sleep(1);
    world.run_to_height(world.height() + 10);
    assert_eq!(shown!(world, 1, Refunded), 0);

    if !begins_asleep {
        world.wake(1);
        assert!(world.run_until(30_000, |world| shown!(world, 1, Refunded) == 1));
    }
    world.begin_handover(1).unwrap();
    world.wake(1);
    assert!(world.run_until(30_000, |world| shown!(world, 1, HandedOver) == 1));
    assert!(world.finish_handover(1));
    world.drain();
    assert_eq!(shown!(world, 1, Refunded), 1);
    let mut findings = world.check();
    findings.retain(|it| it.check != "left over");
    assert_eq!(findings, []);
    assert_no_channel_is_kept(&mut world);
    world.finish();
}

#[test]
fn an_heir_tells_the_old_relay_of_a_refund_from_before_the_handover() {
    hand_over_after_a_refund_on_chain(false);
}

#[test]
fn an_heir_tells_the_old_relay_of_a_refund_that_came_with_the_handover() {
    hand_over_after_a_refund_on_chain(true);
}

#[test]
fn a_retired_relay_voids_a_funding_that_only_it_has_signed() {
    let mut world = World::without_channels(Shape::default());
    world.run_to_height(world.height() + 10);
    world.open(1);
    let is_fund =
        |it: &ToPhone| matches!(it, ToPhone::Open(open) if matches!(**open, Open::Fund { .. }));
    run_until_dropped(&mut world, move |it| it.to == PHONE && it.messages().iter().any(is_fund));
    world.sleep(1);
    world.set_status(1, RelayStatus::Retired);
    assert_no_channel_is_kept(&mut world);
}

#[test]
fn a_retired_relay_voids_a_trunk_that_only_it_has_signed() {
    let mut world = World::new(Shape::default());
    let added = Party::Replica(world.add_relay(), 0);
    let is_fund =
        |it: &ToPeer| matches!(it, ToPeer::Open(open) if matches!(**open, Open::Fund { .. }));
    run_until_dropped(&mut world, move |it| {
        (it.from, it.to) == (OLD_RELAY, added) && it.messages().iter().any(is_fund)
    });
    world.set_status(1, RelayStatus::Retired);
    // Or it would spend its own coin of that funding in the next.
    world.kill_relay(2);
    bury_all(&mut world);
    assert!(world.env.relay_stores[1].kept_channels().all(|it| it.peer() != Some(2)));
}

/// Has the relay end, and its machines drop all that comes.
fn switch_off(world: &mut World, relays: std::ops::Range<u16>, status: RelayStatus) {
    relays.clone().for_each(|relay| world.set_status(relay, status));
    world.restart_towers();
    world.run_to_height(world.height() + 40);
    let off: Vec<_> = relays.map(|relay| Party::Replica(relay, 0)).collect();
    world.tap(move |it, _| if off.contains(&it.to) { Action::Drop } else { Action::Pass });
}

/// Gives the phone wakes of `wake_ms`, and starts it again for each.
fn assert_is_paid(world: &mut World, wake_ms: u64, wakes: u32) {
    for _ in 0..wakes {
        world.restart_phone(1);
        world.wake(1);
        world.run_for(wake_ms);
        world.sleep(1);
        world.run_for(2000);
        if shown!(world, 1, Received) == 1 {
            return assert_eq!(world.env.history.findings, []);
        }
    }
    panic!("the payee is stranded, with wakes of {wake_ms} ms");
}

/// With a payment for phone 1 from phone 0, which has moved to a relay that phone 1 does not know.
fn replace_both_relays(world: &mut World, status: RelayStatus) {
    let added = RelayId(world.add_relay());
    (0..2).for_each(|relay| world.set_status(relay, RelayStatus::Draining));
    world.wake(0);
    let has_moved = |it: &World| it.wallet(0).relay() == added && it.wallet(0).is_synced();
    assert!(world.run_until(200_000, has_moved));
    hold(world, 0, 1, LONG);
    switch_off(world, 0..2, status);
}

#[test]
fn a_sleeper_is_paid_after_all_its_relays_are_replaced_however_short_its_wakes() {
    for status in [RelayStatus::Retired, RelayStatus::Abandoned] {
        for (wake_ms, wakes) in [(30_000, 1), (1000, 40)] {
            let mut world = World::new(Shape::default());
            replace_both_relays(&mut world, status);
            assert_is_paid(&mut world, wake_ms, wakes);
            world.wake(1);
            assert!(world.run_until(4000, |it| it.wallet(1).is_synced()), "a sync is held up");
        }
    }
}

/// The dials that showed the relay to be gone have doubled the phone's patience.
#[test]
fn a_last_visit_to_a_relay_that_is_off_is_as_short_in_the_wake_that_leaves_it() {
    let mut world = World::new(Shape::default());
    switch_off(&mut world, 1..2, RelayStatus::Retired);
    world.wake(1);
    assert!(world.run_until(60_000, |it| it.wallet(1).relay() == RelayId(0)));
    let visited_ms = Rc::new(Cell::new(None));
    let noted_ms = visited_ms.clone();
    world.remove_taps();
    world.tap(move |it, env| {
        if it.to != OLD_RELAY {
            return Action::Pass;
        }
        if it.is_hello && it.from == PHONE {
            noted_ms.set(Some(env.now_ms()));
        }
        Action::Drop
    });
    assert!(world.run_until(60_000, |it| it.wallet(1).is_synced()));
    let waited_ms = world.now_ms() - visited_ms.get().expect("the old relay is not tried");
    assert!(waited_ms < 4000, "the visit has held the sync up for {waited_ms} ms");
}

#[test]
fn a_sleeper_is_paid_in_short_wakes_though_it_awaits_word_from_a_relay_that_is_off() {
    let mut world = World::new(Shape::default());
    hold(&mut world, 1, 2, LONG);
    replace_both_relays(&mut world, RelayStatus::Retired);
    assert_is_paid(&mut world, 1000, 80);
}

#[test]
fn a_restore_with_an_old_directory_finds_the_new_relay() {
    let mut world = World::new(Shape::default());
    let old = world.env.directory.clone();
    replace_both_relays(&mut world, RelayStatus::Retired);
    world.erase_diary(1);
    world.restore_from_seed(1);
    world.env.phone_stores[1].directory = old;
    world.restart_phone(1);
    world.wake(1);
    let is_restored = |it: &World| shown!(it, 1, Restored) == 1;
    assert!(world.run_until(60_000, is_restored), "the restore never ends");
    assert_eq!(world.wallet(1).relay(), RelayId(2));
}

#[test]
fn a_sleeper_that_reaches_no_tower_finds_the_one_relay_that_is_left_in_one_wake() {
    for seed in 0..4 {
        let mut world = World::new(Shape { seed, relays: 5, ..Shape::default() });
        hold(&mut world, 0, 1, LONG);
        switch_off(&mut world, 1..5, RelayStatus::Retired);
        world.tap(|it, _| {
            let is_direct = it.from == PHONE && matches!(it.to, Party::Tower(_));
            if is_direct { Action::Drop } else { Action::Pass }
        });
        assert_is_paid(&mut world, 30_000, 1);
    }
}

/// The phone closes, and is lost before it can sweep. The relay's disks have that very state.
#[test]
fn a_phone_that_is_lost_while_it_leaves_an_abandoned_relay_is_restored_with_its_balance() {
    let mut world = World::new(Shape::default());
    world.set_status(1, RelayStatus::Abandoned);
    world.wake(1);
    assert!(world.run_until(30_000, |world| world.wallet(1).relay() == RelayId(0)));
    world.restore_from_seed(1);
    world.wake(1);
    world.run_to_height(world.height() + 4 * u32::from(world.env.shape.penalty_window));
    assert_eq!(shown!(world, 1, Restored), 1);
    let balance = world.wallet(1).balance();
    let is_whole = balance.spendable + balance.on_chain > world.env.shape.phone_balance - AMOUNT;
    assert!(is_whole, "the restored wallet lacks its balance");
}

#[test]
fn a_running_abandoned_relay_holds_up_no_sync_of_a_restored_wallet() {
    let mut world = World::new(Shape::default());
    world.set_status(1, RelayStatus::Abandoned);
    world.restore_from_seed(0);
    world.wake(0);
    assert!(world.run_until(200_000, |world| world.wallet(0).is_synced()));
    world.sleep(0);
    world.wake(0);
    assert!(world.run_until(3000, |world| world.wallet(0).is_synced()), "the sync is held up");
}

/// Phone 1 is lost with a payment held for it, and its relay is gone before it is restored.
fn restored_after_its_relay_is_gone(has_diary: bool) -> World {
    let mut world = World::new(Shape::default());
    hold(&mut world, 0, 1, LONG);
    switch_off(&mut world, 1..2, RelayStatus::Retired);
    if !has_diary {
        world.erase_diary(1);
    }
    world.restore_from_seed(1);
    world.wake(1);
    assert!(world.run_until(60_000, |it| shown!(it, 1, Restored) == 1 && it.wallet(1).is_synced()));
    world
}

#[test]
fn held_payments_follow_a_restore_from_a_removed_relay_to_its_next_channel() {
    assert_is_paid(&mut restored_after_its_relay_is_gone(false), 30_000, 1);
}

#[test]
fn held_payments_follow_a_restore_from_a_removed_relay_with_no_deposit() {
    assert_is_paid(&mut restored_after_its_relay_is_gone(true), 30_000, 1);
}

#[test]
fn a_restore_that_has_found_nothing_never_gives_up_on_a_retired_relay() {
    let mut world = World::new(Shape::default());
    world.tap(|it, _| if it.to == OLD_RELAY { Action::Drop } else { Action::Pass });
    world.set_status(1, RelayStatus::Retired);
    world.erase_diary(1);
    world.restore_from_seed(1);
    for _ in 0..80 {
        world.wake(1);
        world.run_for(11_000);
        world.sleep(1);
    }
    assert_eq!(world.wallet(1).balance().on_chain + world.wallet(1).balance().spendable, 0);
    world.remove_taps();
    world.wake(1);
    let is_whole = |it: &World| it.wallet(1).balance().spendable > it.env.shape.phone_balance / 2;
    assert!(world.run_until(120_000, is_whole), "the relay is not asked again");
}

#[test]
fn a_wallet_that_has_left_does_not_wait_to_move_from_a_draining_relay_that_is_down() {
    let mut world = World::new(Shape::default());
    world.leave(1).unwrap();
    world.wake(1);
    assert!(world.run_until(60_000, |it| it.wallet(1).is_closed()));
    world.sleep(1);
    for (status, moves) in [(RelayStatus::Draining, false), (RelayStatus::Retired, true)] {
        switch_off(&mut world, 1..2, status);
        world.wake(1);
        world.run_for(20_000);
        assert_eq!(world.wallet(1).directory().status(RelayId(1)), status);
        assert_eq!(world.wallet(1).may_leave_silent_relay(), moves, "{status:?}");
        world.sleep(1);
    }
}

#[test]
fn a_sleeper_is_paid_after_all_its_relays_and_towers_are_replaced() {
    let mut world = World::new(Shape::default());
    let (old, new) = (tallyfern_wire::GroupId(0), world.add_group());
    let spread = |world: &mut World| {
        world.restart_towers();
        world.run_for(20_000);
    };
    spread(&mut world);
    world.open_group(new).unwrap();
    spread(&mut world);
    world.retire_group(old).unwrap();
    spread(&mut world);
    replace_both_relays(&mut world, RelayStatus::Retired);
    world.remove_group(old, true).unwrap();
    assert_is_paid(&mut world, 30_000, 1);
}
