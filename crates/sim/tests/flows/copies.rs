//! Old copies of a wallet, and two copies at once.

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_sim::{Party, PhoneStore, Shape, World};
use tallyfern_wallet::{Event, Expiry, Opening};
use tallyfern_wire::channel::{Open, Side};
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::phone::{ToPhone, ToRelay};

use crate::{AMOUNT, BALANCE, LONG, closers, hold, run_until_dropped, shown, visit};

fn has_shown(world: &World, phone: usize, test: impl Fn(&Event) -> bool) -> bool {
    world.events(phone).any(test)
}

#[test]
fn two_copies_that_are_awake_at_once_are_paid_once_and_publish_nothing() {
    for (is_restored, lag_ms) in
        [false, true].into_iter().flat_map(|it| [0, 150, 300, 450].map(|ms| (it, ms)))
    {
        let mut world = World::new(Shape { phones: 2, phone_rtt_ms: 200, ..Shape::default() });
        hold(&mut world, 0, 1, LONG);
        let blank = PhoneStore::new(world.env.directory.clone());
        let twin = world
            .start_twin(1, if is_restored { blank } else { world.env.phone_stores[1].clone() });
        world.wake(1);
        world.run_for(lag_ms);
        world.wake(twin);
        let is_paid = world.run_until(30_000, |world| shown!(world, 1, Received) > 0);
        assert!(is_paid, "restored: {is_restored}, {lag_ms} ms apart");
        world.finish();
        assert_eq!(closers(&world), []);
        assert!(world.wallet(1).balance().spendable < BALANCE + 2 * AMOUNT);
    }
}

#[test]
fn an_old_copy_that_stays_awake_leaves_the_link_to_the_newest() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    let old = world.env.phone_stores[1].clone();
    hold(&mut world, 0, 1, LONG);
    visit(&mut world, 1);
    let twin = world.start_twin(1, old);
    world.wake(twin);
    world.run_for(2000);
    world.wake(1);
    world.run_for(30_000);
    let is_linked =
        |phone| world.env.connection(Party::Phone(phone), Party::Replica(1, 0)).is_some();
    assert_eq!((is_linked(1), is_linked(twin)), (true, false));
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
    world.wake(1);
    assert!(world.run_until(60_000, |world| shown!(world, 1, Opened) == 2));
    world.start_relay(1);
    world.run_for(130_000);
    world.finish();
    assert_eq!(shown!(world, 1, Refunded), 1);
}

#[test]
fn the_money_in_two_channels_that_copies_open_at_one_relay_ends_in_one() {
    let mut world = World::without_channels(Shape { phones: 2, relays: 1, ..Shape::default() });
    let blank = world.env.phone_stores[1].clone();
    world.open(1);
    run_until_dropped(&mut world, |frame| {
        let is_signed =
            |it: &ToRelay| matches!(it, ToRelay::Open(open) if matches!(**open, Open::Signed(_)));
        frame.from == Party::Phone(1) && frame.messages().iter().any(is_signed)
    });
    world.sleep(1);
    world.run_to_height(world.height() + 1);
    let twin = world.start_twin(1, blank);
    let opening = Opening { coins: Vec::new(), balance: 0, room: 0 };
    world.with_wallet(twin, |wallet| wallet.open(opening)).unwrap();
    world.wake(twin);

    world.run_for(10_000);
    world.open(0);
    world.finish();
    assert!(world.wallet(1).balance().spendable > BALANCE - AMOUNT);
    assert_eq!(closers(&world), [Party::Replica(0, 0)]);
}

#[test]
fn a_restored_wallet_takes_up_the_channel_that_the_lost_phone_opens_afterwards() {
    let mut world = World::new(Shape { phones: 2, relays: 1, ..Shape::default() });
    world.close(1).unwrap();
    world.wake(1);
    assert!(world.run_until(20_000, |world| world.wallet(1).channel().is_none()));
    world.sleep(1);
    let twin = world.start_twin(1, world.env.phone_stores[1].clone());
    world.restore_from_seed(1);
    world.wake(1);
    assert!(world.run_until(20_000, |world| shown!(world, 1, Restored) == 1));
    world.sleep(1);
    world.wake(twin);
    assert!(world.run_until(30_000, |world| shown!(world, 1, Opened) == 2));
    world.end_twin(1);
    world.env.history.old_copies.clear();
    world.finish();
    assert_eq!(closers(&world), [Party::Phone(1)]);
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
fn a_copy_that_is_cut_off_before_it_publishes_does_not_lose_the_channel_to_the_other() {
    for is_relay_told in [true, false] {
        let mut world = World::new(Shape { phones: 2, ..Shape::default() });
        hold(&mut world, 0, 1, LONG);
        let twin = world.start_twin(1, world.env.phone_stores[1].clone());
        world.rewrite((Party::Phone(twin), Party::Replica(1, 0)), move |all| {
            all.retain(|it| {
                !matches!(it, ToRelay::Release(_)) && (is_relay_told || *it != ToRelay::Closing)
            });
        });
        world.close(twin).unwrap();
        world.wake(twin);
        assert!(world.run_until(5000, |world| shown!(world, 1, Closing) == 1));
        world.sleep(twin);
        world.run_for(1000);
        visit(&mut world, 1);
        assert_eq!(shown!(world, 1, Received), usize::from(!is_relay_told));
        world.sleep(1);
        world.wake(twin);
        world.run_for(10_000);
        assert_eq!(closers(&world).len(), usize::from(is_relay_told));
        world.finish();
        assert!(world.wallet(1).balance().spendable >= BALANCE);
    }
}

#[test]
fn an_old_copy_whose_payout_has_gone_into_a_new_channel_says_so_and_opens_none() {
    let mut world = World::new(Shape { phones: 2, relays: 3, ..Shape::default() });
    let old = world.env.phone_stores[1].clone();
    world.set_status(1, RelayStatus::Retired);
    world.wake(1);
    assert!(world.run_until(30_000, |world| shown!(world, 1, Opened) == 2));
    world.run_copy(1, old);
    world.run_for(40_000);
    assert_eq!((shown!(world, 1, Opened), world.wallet(1).channel().is_some()), (2, false));
    world.finish();
}

#[test]
fn a_restored_payee_takes_a_published_claim_lock_whose_neighbour_has_timed_out() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    let near = hold(&mut world, 0, 1, Expiry::After(36));
    hold(&mut world, 0, 1, LONG);
    world.wake(1);
    run_until_dropped(&mut world, |frame| {
        let reveals = |it: &ToRelay| matches!(it, ToRelay::Upload(it) if it.reveal.is_some());
        frame.from == Party::Phone(1) && frame.messages().iter().any(reveals)
    });
    world.sleep(1);
    assert_eq!(world.wallet(1).channel().unwrap().state().claims.len(), 2);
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
    world.restore_from_seed(1);
    world.wake(1);
    assert!(world.run_until(30_000, |world| has_shown(world, 1, |it| *it
        == Event::Restored { found: false })));
    world.start_relay(1);
    assert!(world.run_until(60_000, |world| world.wallet(1).balance().spendable == BALANCE));
    world.finish();
}

#[test]
fn two_idle_copies_take_the_link_from_each_other_only_now_and_then() {
    let mut world = World::new(Shape::default());
    let (twin, dials) =
        (world.start_twin(1, world.env.phone_stores[1].clone()), Rc::new(Cell::new(0)));
    let counted = dials.clone();
    world.rewrite((Party::Replica(1, 0), Party::Phone(1)), move |all: &mut Vec<ToPhone>| {
        counted.set(counted.get() + usize::from(matches!(all.last(), Some(ToPhone::Welcome(_)))));
    });
    world.wake(1);
    world.run_for(1000);
    world.wake(twin);
    world.run_for(60_000);
    assert!((2..=9).contains(&dials.get()), "{} sessions in a minute", dials.get());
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
