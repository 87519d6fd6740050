//! A phone leaves its relay, or its handset, and no payment is left behind.

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::{Event, Expiry, Span};
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::phone::{ToPhone, ToRelay};

use crate::{AMOUNT, LONG, closers, hold, run_until_dropped, shown, visit};

#[test]
fn an_invoice_follows_a_phone_whose_openings_have_often_failed() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    hold(&mut world, 1, 0, LONG);
    // It collects nothing at its first relay.
    let hide_letters = |all: &mut Vec<ToPhone>| all.retain(|it| !matches!(it, ToPhone::Letter(_)));
    world.rewrite((Party::Replica(0, 0), Party::Phone(0)), hide_letters);
    world.set_status(0, RelayStatus::Draining);
    for _ in 0..9 {
        world.wake(0);
        run_until_dropped(&mut world, |frame| {
            (frame.from, frame.to) == (Party::Phone(0), Party::Replica(1, 0))
                && frame.messages().iter().any(|it| matches!(it, ToRelay::Open(_)))
        });
        world.sleep(0);
    }
    let is_stored = Rc::new(Cell::new(false));
    let seen = is_stored.clone();
    world.rewrite((Party::Replica(1, 0), Party::Phone(0)), move |all| {
        seen.set(seen.get() || all.iter().any(|it| matches!(it, ToPhone::MoveStored)))
    });
    world.wake(0);
    assert!(world.run_until(30_000, |it| shown!(it, 0, Opened) == 2));
    assert!(is_stored.get(), "its move is not known");
    assert!(world.run_until(30_000, |it| shown!(it, 0, Received) == 1));
    world.finish();
}

/// She learns that the ticket is missed only at her last wake, and then moves.
#[test]
fn a_drain_waits_for_the_move_of_a_trader_who_has_missed_a_ticket() {
    let margins = Margins::LONG;
    let mut world = World::new(Shape { phones: 2, phone_rtt_ms: 800, margins, ..Shape::default() });
    let id = world.pay(0, 1, AMOUNT, Expiry::After(margins.cutoff_blocks() + 60)).unwrap();
    world.want_ticket(0, id);
    visit(&mut world, 0);
    let ticket = world.ticket(0, id).unwrap();
    world.accept(1, &ticket, Some(Span::from_seconds(1))).unwrap();
    world.withdraw(0, AMOUNT).unwrap();
    world.wake(0);
    world.run_to_height(world.cutoff(crate::common::last_expiry(&world, 0)) - 3);
    world.set_status(1, RelayStatus::Draining);
    world.run_to_height(world.height() + 4);
    world.finish();
    assert_eq!((shown!(world, 1, Missed), shown!(world, 1, Moved)), (1, 1));
}

#[test]
fn a_payer_that_pays_no_more_leaves_a_draining_relay_as_a_friend() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    hold(&mut world, 0, 1, LONG);
    world.set_status(0, RelayStatus::Draining);
    world.wake(0);
    world.run_for(30_000);
    world.finish();
    assert_eq!((shown!(world, 0, Moved), closers(&world)), (1, vec![]));
}

/// The phone is lost as it signs the hold away, and no page names the payment.
#[test]
fn a_restored_copy_learns_from_its_relay_that_a_queued_payment_was_delivered() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    world.pay(0, 1, AMOUNT, LONG).unwrap();
    let copy = world.env.phone_stores[0].clone();
    world.rewrite((Party::Phone(0), Party::Replica(0, 0)), |all| {
        all.retain(|it| !matches!(it, ToRelay::Page { .. }))
    });
    world.tap(|it, _| match (it.from, it.to) {
        (Party::Phone(0), Party::Tower(_)) => Action::Drop,
        _ => Action::Pass,
    });
    [0, 1].into_iter().for_each(|phone| world.wake(phone));
    assert!(world.run_until(30_000, |it| it.hosted_channel(0).publishable().state.number == 2));
    world.vanish(0);
    world.remove_taps();
    assert_eq!(shown!(world, 0, Delivered), 0);
    world.run_copy(0, copy);
    world.take_over(0);
    world.wake(0);
    world.run_for(30_000);
    assert_eq!(shown!(world, 0, Delivered), 1, "it is not shown as delivered");
    world.finish();
}

#[test]
fn a_restored_copy_learns_of_a_delivery_wherever_the_phones_last_two_wakes_were_cut() {
    for (is_queued, first, second) in (0..32).map(|it| (it < 16, 1 + it / 4 % 4, 1 + it % 4)) {
        let mut world = World::new(Shape::default());
        hold(&mut world, 0, 3, LONG);
        let mut copy = world.env.phone_stores[0].clone();
        world.pay(0, 2, AMOUNT, LONG).unwrap();
        if is_queued {
            copy = world.env.phone_stores[0].clone();
        }
        world.pay(0, 3, AMOUNT, LONG).unwrap();
        world.wake(2);
        for frames in [first, second] {
            world.cut_after(0, frames);
            visit(&mut world, 0);
        }
        world.run_copy(0, copy);
        visit(&mut world, 0);
        world.take_over(0);
        world.finish();
    }
}

#[test]
fn a_payee_that_has_moved_hears_of_a_payment_that_waits_for_its_payers_relay() {
    let mut world = World::new(Shape { phones: 2, relays: 3, ..Shape::default() });
    hold(&mut world, 0, 1, Expiry::After(2000));
    (0..2).for_each(|relay| world.kill_relay(relay));
    world.close(1).unwrap();
    world.wake(1);
    world.run_for(240_000);
    assert_eq!(world.wallet(1).relay().0, 2);
    world.sleep(1);
    world.start_relay(1);
    world.run_for(20_000);
    let is_told_in_a_sync = |world: &mut World| {
        let is_it = |it: &&Event| matches!(it, Event::Delayed(it) if it.contains("are waiting"));
        world.restart_phone(1);
        let before = world.events(1).filter(is_it).count();
        world.wake(1);
        assert!(world.run_until(30_000, |it| it.wallet(1).is_up_to_date()), "its sync fails");
        world.events(1).filter(is_it).count() > before
    };
    assert!(is_told_in_a_sync(&mut world) && is_told_in_a_sync(&mut world), "it says nothing");
    world.sleep(1);
    world.start_relay(0);
    world.run_for(20_000);
    assert!(!is_told_in_a_sync(&mut world));
    assert_eq!(shown!(world, 1, Received), 1);
    world.finish();
}
