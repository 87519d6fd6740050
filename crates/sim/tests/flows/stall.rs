//! Cancelling a payment, and selling on a ticket.

mod clocks;
mod repeats;

use tallyfern_sim::{Party, Shape, World};
use tallyfern_wallet::{AcceptError, Event, Expiry, Profile, Span};
use tallyfern_wire::channel::Side;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::payment::ticket::PaymentTicket;
use tallyfern_wire::phone::Rejection;

use crate::{AMOUNT, BALANCE, LONG, hold, shown, visit};

const BUYER: usize = 0;
const TRADER: usize = 1;
const HOUR_MS: i64 = 3_600_000;

fn buy(world: &mut World, expiry: Expiry) -> PaymentTicket {
    let id = world.pay(BUYER, TRADER, AMOUNT, expiry).unwrap();
    world.want_ticket(BUYER, id);
    visit(world, BUYER);
    world.ticket(BUYER, id).unwrap()
}

fn accept(world: &mut World, ticket: &PaymentTicket) -> Result<(), AcceptError> {
    world.accept(TRADER, ticket, Some(Span::from_seconds(60))).map(drop)
}

fn pass_blocks(world: &mut World, blocks: u32) {
    world.run_to_height(world.height() + blocks);
}

fn reasons(world: &World) -> Vec<Rejection> {
    let reason =
        |it: &Event| if let Event::Rejected { reason, .. } = it { Some(*reason) } else { None };
    world.events(BUYER).filter_map(reason).collect()
}

#[test]
fn a_cancelled_payment_is_paid_only_if_its_relay_had_saved_it() {
    let mut endings = Vec::new();
    for frames in 0..8 {
        let mut world = World::new(Shape::default());
        let id = world.pay(BUYER, TRADER, AMOUNT, LONG).unwrap();
        if frames > 0 {
            world.cut_after(BUYER, frames);
            visit(&mut world, BUYER);
        }
        visit(&mut world, TRADER);
        let was_saved = shown!(world, TRADER, Received) == 1;
        world.cancel(BUYER, id);
        let at_once = world.wallet(BUYER).is_cancelling(id);
        assert!(!at_once || world.wallet(BUYER).balance().spendable == BALANCE);
        assert_eq!(reasons(&world), [], "no towers know of it");
        world.restart_phone(BUYER);
        visit(&mut world, BUYER);
        assert_eq!(reasons(&world) == [Rejection::Cancelled], !was_saved, "{frames}");
        assert_eq!(world.wallet(BUYER).balance().spendable == BALANCE, !was_saved);
        world.finish();
        endings.push((at_once, was_saved));
    }
    endings.dedup();
    assert_eq!(endings, [(true, false), (false, false), (false, true)]);
}

#[test]
fn the_outbox_keeps_a_payment_for_a_day_whichever_way_the_clock_goes() {
    // Within one boot the wait is measured. These relays tell no date, so after one the clock counts.
    let rebooted = [(23, true), (25, false), (-25, false)].map(|it| (true, it));
    for (reboots, (hours, is_sent)) in
        rebooted.into_iter().chain([25, -25].map(|it| (false, (it, true))))
    {
        let mut world = World::new(Shape::default());
        world.pay(BUYER, TRADER, AMOUNT, LONG).unwrap();
        if reboots {
            world.reboot_phone(BUYER, None);
        }
        world.shift_clock(BUYER, hours * HOUR_MS);
        visit(&mut world, BUYER);
        assert_eq!(shown!(world, BUYER, Saved), usize::from(is_sent));
        assert_eq!(reasons(&world) == [Rejection::Unsent], !is_sent);
        world.finish();
    }
}

#[test]
fn a_ticket_takes_no_frame_from_its_payer_after_the_signature() {
    let mut world = World::new(Shape { phone_rtt_ms: 1000, ..Shape::default() });
    let id = world.pay(BUYER, TRADER, AMOUNT, LONG).unwrap();
    world.want_ticket(BUYER, id);
    world.wake(BUYER);
    assert!(world.run_until(20_000, |it| shown!(it, BUYER, Saved) == 1));
    world.tap(|frame, _| match frame.from {
        tallyfern_sim::Party::Phone(_) => tallyfern_sim::Action::Drop,
        _ => tallyfern_sim::Action::Pass,
    });
    assert!(world.run_until(20_000, |it| it.ticket(BUYER, id).is_some()));
}

#[test]
fn a_ticket_waits_for_the_payees_relay_and_a_sync_does_not() {
    let mut world = World::new(Shape::default());
    world.kill_relay(1);
    let id = world.pay(BUYER, TRADER, AMOUNT, LONG).unwrap();
    world.want_ticket(BUYER, id);
    world.wake(BUYER);
    assert!(world.run_until(20_000, |it| it.wallet(BUYER).is_synced()));
    assert_eq!((shown!(world, BUYER, Saved), world.ticket(BUYER, id)), (1, None));
    world.start_relay(1);
    assert!(world.run_until(20_000, |it| it.ticket(BUYER, id).is_some()));
    world.finish();
}

fn void_the_funding(world: &mut World) {
    world.env.history.chain_is_harsh = true;
    let txid = world.wallet(BUYER).channel().unwrap().terms().funding.txid;
    let undone = world.reorg_and_drop(world.height() + 1 - world.ledger().height_of(txid).unwrap());
    let funding = undone.iter().find(|tx| tx.compute_txid() == txid).unwrap();
    assert!(world.confirm_instead(world.respend(funding).unwrap()));
}

#[test]
fn nothing_that_the_buyer_does_to_its_channel_takes_a_ticket_back() {
    let deeds: [fn(&mut World); 4] = [
        |world| world.close(BUYER).unwrap(),
        |world| assert!(world.steal(BUYER, Side::Guest)),
        |world| world.restore_from_seed(BUYER),
        void_the_funding,
    ];
    for (number, deed) in deeds.into_iter().enumerate() {
        let mut world = World::new(Shape::default());
        let ticket = buy(&mut world, Expiry::After(400));
        accept(&mut world, &ticket).unwrap();
        deed(&mut world);
        world.wake(BUYER);
        pass_blocks(&mut world, 150);
        world.wake(TRADER);
        assert!(world.run_until(60_000, |it| shown!(it, TRADER, Received) == 1), "{number}");
        assert_eq!(world.wallet(TRADER).holdings().accepted, 0);
        world.finish();
    }
}

#[test]
fn a_ticket_counts_once_before_and_after_it_is_received_and_across_restores() {
    let mut world = World::new(Shape::default());
    let [first, second] = [(); 2].map(|()| {
        visit(&mut world, TRADER);
        let ticket = buy(&mut world, LONG);
        accept(&mut world, &ticket).map(|()| ticket).unwrap()
    });
    world.restart_phone(TRADER);
    let holdings = world.wallet(TRADER).holdings();
    assert_eq!((holdings.accepted, holdings.total()), (AMOUNT, BALANCE + AMOUNT));
    assert_eq!(accept(&mut world, &first), Err(AcceptError::Collected));
    assert!(matches!(accept(&mut world, &second), Err(AcceptError::AcceptedBefore { .. })));

    world.restore_from_seed(TRADER);
    world.wake(TRADER);
    for _ in 0..300 {
        assert!(accept(&mut world, &first).is_err() && accept(&mut world, &second).is_err());
        world.run_for(100);
    }
    assert_eq!(accept(&mut world, &second), Err(AcceptError::Collected));
    world.sleep(TRADER);
    let third = buy(&mut world, LONG);
    assert_eq!(accept(&mut world, &third), Ok(()));
    world.finish();
}

#[test]
fn a_ticket_holds_for_a_trader_who_moves_before_or_after_it() {
    let mut world = World::new(Shape { relays: 3, ..Shape::default() });
    let before = buy(&mut world, LONG);
    accept(&mut world, &before).unwrap();
    world.set_status(1, RelayStatus::Retired);
    world.wake(TRADER);
    assert!(
        world
            .run_until(120_000, |it| shown!(it, TRADER, Moved) + shown!(it, TRADER, Received) == 2)
    );
    pass_blocks(&mut world, 10);
    world.sleep(TRADER);
    let after = buy(&mut world, LONG);
    accept(&mut world, &after).unwrap();
    world.finish();
    assert_eq!(shown!(world, TRADER, Missed), 0);
}

#[test]
fn a_neighbours_payment_gets_a_ticket_only_if_it_could_follow_a_trader_who_moves() {
    const NEIGHBOUR: usize = 3;
    // The second fits a trunk only while that has no other lock.
    for (amount, has_ticket, fits_a_trunk) in
        [(100_000, true, true), (100_001, false, true), (200_000, false, false)]
    {
        let mut world = World::new(Shape { trunk_balance: 2_000_000, ..Shape::default() });
        let id = world.pay(NEIGHBOUR, TRADER, amount, LONG).unwrap();
        world.want_ticket(NEIGHBOUR, id);
        visit(&mut world, NEIGHBOUR);
        let answer = world.ticket(NEIGHBOUR, id).map(|ticket| accept(&mut world, &ticket));
        assert_eq!(answer, has_ticket.then_some(Ok(())));
        world.set_status(1, RelayStatus::Retired);
        pass_blocks(&mut world, 10);
        world.drain();
        assert_eq!(shown!(world, NEIGHBOUR, Rejected), usize::from(!fits_a_trunk));
        assert_eq!(shown!(world, NEIGHBOUR, Refunded) + shown!(world, TRADER, Missed), 0);
    }
}

#[test]
fn a_trader_neither_moves_nor_leaves_until_her_ticket_is_collected_or_missed() {
    let urges: [fn(&mut World); 2] =
        [|it| it.set_status(1, RelayStatus::Draining), |it| it.leave(TRADER).unwrap()];
    for (urge, is_missed) in urges.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut world = World::new(Shape { relays: 3, ..Shape::default() });
        let ticket = buy(&mut world, Expiry::After(120));
        accept(&mut world, &ticket).unwrap();
        urge(&mut world);
        world.kill_relay(0);
        world.wake(TRADER);
        let has_gone = |it: &World| shown!(it, TRADER, Closing) > 0;
        assert!(!world.run_until(30_000, has_gone));
        if !is_missed {
            world.start_relay(0);
        }
        assert!(world.run_until(900_000, has_gone));
        let told = [shown!(world, TRADER, Missed), shown!(world, TRADER, Received)];
        assert_eq!(told, if is_missed { [1, 0] } else { [0, 1] });
        world.finish();
    }
}

#[test]
fn a_trader_whose_channel_closes_as_she_leaves_is_told_of_a_missed_ticket() {
    let mut world = World::new(Shape::default());
    let ticket = buy(&mut world, Expiry::After(400));
    accept(&mut world, &ticket).unwrap();
    world.kill_relay(0);
    world.leave(TRADER).unwrap();
    crate::common::publish_hosted(&mut world, TRADER);
    world.wake(TRADER);
    pass_blocks(&mut world, 300);
    world.sleep(TRADER);
    pass_blocks(&mut world, 110);
    visit(&mut world, TRADER);
    assert!(world.wallet(TRADER).channel().is_none());
    assert_eq!(shown!(world, TRADER, Missed), 1);
}

#[test]
fn a_trader_who_is_leaving_accepts_nothing() {
    let mut world = World::new(Shape::default());
    let (ticket, to) = (buy(&mut world, LONG), world.wallet(TRADER).address().key());
    world.with_wallet(TRADER, |it| it.leave(to)).unwrap();
    assert_eq!(accept(&mut world, &ticket), Err(AcceptError::NotReady));
}

#[test]
fn a_trader_who_comes_too_late_is_told() {
    let mut world = World::new(Shape::default());
    let ticket = buy(&mut world, Expiry::After(80));
    accept(&mut world, &ticket).unwrap();
    pass_blocks(&mut world, 65);
    visit(&mut world, TRADER);
    assert_eq!((shown!(world, TRADER, Missed), world.wallet(TRADER).holdings().accepted), (1, 0));
    assert!(matches!(accept(&mut world, &ticket), Err(AcceptError::TooLate { .. })));
    world.finish();
}

#[test]
fn a_trader_is_told_of_a_missed_ticket_though_her_phone_crashes_as_it_stores_that() {
    for edge in 1..8 {
        let mut world = World::new(Shape::default());
        let ticket = buy(&mut world, Expiry::After(80));
        accept(&mut world, &ticket).unwrap();
        pass_blocks(&mut world, 65);
        world.crash_at_write(Party::Phone(TRADER), edge);
        (0..2).for_each(|_| visit(&mut world, TRADER));
        assert_eq!(shown!(world, TRADER, Missed), 1, "she is not told after a crash at {edge}");
    }
}

#[test]
#[should_panic(expected = "she is not told")]
fn a_restored_trader_is_told_of_a_missed_ticket() {
    let mut world = World::new(Shape::default());
    let ticket = buy(&mut world, Expiry::After(80));
    accept(&mut world, &ticket).unwrap();
    pass_blocks(&mut world, 65);
    world.restore_from_seed(TRADER);
    world.finish();
    assert_eq!(shown!(world, TRADER, Missed), 1, "she is not told");
}

#[test]
fn a_restored_file_awaits_no_ticket_that_another_phone_has_declined() {
    let mut world = World::new(Shape { phones: 3, ..Shape::default() });
    let [_, id] = [2, BUYER].map(|buyer| {
        let id = world.pay_order((buyer, TRADER), (0, AMOUNT), AMOUNT, LONG).unwrap();
        world.want_ticket(buyer, id);
        visit(&mut world, buyer);
        id
    });
    let ticket = world.ticket(BUYER, id).unwrap();
    accept(&mut world, &ticket).unwrap();
    let first = world.image(TRADER);
    world.restore_from_seed(TRADER);
    [TRADER, BUYER].into_iter().for_each(|phone| world.wake(phone));
    pass_blocks(&mut world, 30);
    assert_eq!(shown!(world, BUYER, Declined), 1);
    world.run_image(TRADER, first);
    world.take_over(TRADER);
    world.wake(TRADER);
    pass_blocks(&mut world, 60);
    assert_eq!(shown!(world, TRADER, Missed), 1, "it awaits a refunded ticket");
}

#[test]
fn a_restored_buyer_has_his_ticket() {
    for is_late in [false, true] {
        let mut world = World::new(Shape::default());
        let ticket = buy(&mut world, LONG);
        world.restore_from_seed(BUYER);
        if is_late {
            world.partition(&[&[Party::Phone(BUYER)], &[0, 1, 2].map(Party::Tower)]);
        }
        world.wake(BUYER);
        pass_blocks(&mut world, 15);
        world.heal();
        pass_blocks(&mut world, 30);
        assert_eq!(world.ticket(BUYER, 0), Some(ticket), "{is_late}");
    }
}

#[test]
fn the_choice_to_pay_anonymously_outlasts_each_restore() {
    let mut world = World::new(Shape::default());
    for pays_anonymously in [true, false, true] {
        let profile = Profile { card: None, pays_anonymously, blocks_to_collect: Some(99_000) };
        world.with_wallet(BUYER, |it| it.set_profile(profile.clone())).unwrap();
        visit(&mut world, BUYER);
        world.restore_from_seed(BUYER);
        world.wake(BUYER);
        pass_blocks(&mut world, 15);
        assert_eq!(world.wallet(BUYER).profile(), &profile);
    }
    world.finish();
}

/// The trader's clock stands still until the ticket's cutoff is long past.
fn outlast_a_ticket_with_a_stopped_clock(world: &mut World) -> PaymentTicket {
    let (ticket, start_ms) = (buy(world, Expiry::After(120)), world.now_ms());
    pass_blocks(world, 130);
    world.shift_clock(TRADER, -(world.now_ms() - start_ms).cast_signed());
    ticket
}

#[test]
fn a_trader_whose_clock_has_stood_still_accepts_no_ticket_that_has_run_out() {
    let mut world = World::new(Shape::default());
    let ticket = outlast_a_ticket_with_a_stopped_clock(&mut world);
    assert!(accept(&mut world, &ticket).is_err(), "she accepts a ticket that has run out");
}

/// Only the chain answers the trader, who is left awake.
fn miss_a_ticket_with_a_stopped_clock() -> (World, PaymentTicket) {
    let mut world = World::new(Shape::default());
    let first = buy(&mut world, Expiry::After(120));
    accept(&mut world, &first).unwrap();
    outlast_a_ticket_with_a_stopped_clock(&mut world);
    world.kill_relay(1);
    world.tap(|frame, _| match (frame.from, frame.to) {
        (Party::Tower(_), Party::Phone(_)) => tallyfern_sim::Action::Drop,
        _ => tallyfern_sim::Action::Pass,
    });
    world.wake(TRADER);
    assert!(world.run_until(60_000, |it| shown!(it, TRADER, Missed) == 1));
    (world, first)
}

#[test]
fn a_trader_who_has_read_the_chain_past_a_tickets_end_does_not_accept_it() {
    let (mut world, ticket) = miss_a_ticket_with_a_stopped_clock();
    assert!(matches!(accept(&mut world, &ticket), Err(AcceptError::TooLate { .. })));
}

#[test]
fn a_trader_who_has_read_the_chain_past_a_tickets_end_refuses_it_after_a_restart_too() {
    let (mut world, ticket) = miss_a_ticket_with_a_stopped_clock();
    world.sleep(TRADER);
    world.restart_phone(TRADER);
    assert!(accept(&mut world, &ticket).is_err(), "she has forgotten the chain's height");
}
