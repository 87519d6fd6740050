//! Several payments for one order.

mod breaches;
mod restored;
mod whole_sales;

use tallyfern_sim::{Death, Disk, Party, Shape, World};
use tallyfern_wallet::{AcceptError, Event, Expiry, PurseWish, Span};
use tallyfern_wire::Amount;
use tallyfern_wire::payment::ticket::PaymentTicket;
use tallyfern_wire::phone::ToRelay;

use crate::{AMOUNT, BALANCE, LONG, run_until_dropped, shown, visit};

const FAR: usize = 0;
const TRADER: usize = 1;
/// At the trader's relay.
const NEAR: usize = 3;

fn world() -> World {
    World::new(Shape { phones: 4, ..Shape::default() })
}

fn buy(world: &mut World, buyer: usize, amount: Amount) -> u64 {
    let id = world.pay_order((buyer, TRADER), (17, AMOUNT), amount, LONG).unwrap();
    world.want_ticket(buyer, id);
    visit(world, buyer);
    id
}

fn buy_for_longer(world: &mut World) -> u64 {
    let id = world.pay_order((NEAR, TRADER), (17, AMOUNT), AMOUNT, Expiry::After(900)).unwrap();
    world.want_ticket(NEAR, id);
    visit(world, NEAR);
    id
}

fn accept(world: &mut World, ticket: &PaymentTicket) -> Option<AcceptError> {
    world.accept(TRADER, ticket, Some(Span::from_seconds(60))).err()
}

fn collect_in_a_cut_wake(world: &mut World, frames: u32) {
    world.cut_after(TRADER, frames);
    world.wake(TRADER);
    world.run_for(3000);
    world.restart_phone(TRADER);
    visit(world, TRADER);
    world.run_for(2000);
    [FAR, NEAR].into_iter().for_each(|buyer| visit(world, buyer));
}

fn assert_declined(world: &mut World, buyer: usize) {
    world.run_for(2000);
    visit(world, buyer);
    assert_eq!(shown!(world, buyer, Declined), 1);
    assert_eq!(world.wallet(buyer).balance().spendable, BALANCE);
}

#[test]
fn of_two_payments_in_one_batch_one_is_declined_wherever_the_wake_is_cut() {
    for frames in 1..12 {
        let mut world = world();
        buy(&mut world, FAR, AMOUNT);
        buy(&mut world, NEAR, AMOUNT);
        collect_in_a_cut_wake(&mut world, frames);
        let declined = shown!(world, FAR, Declined) + shown!(world, NEAR, Declined);
        assert_eq!((shown!(world, TRADER, Received), declined), (1, 1), "{frames}");
        world.finish();
    }
}

#[test]
fn an_order_is_paid_once_though_a_close_has_a_lock_for_it() {
    let mut refusals = Vec::new();
    for (frames, is_shown) in (1..10).flat_map(|it| [(it, true), (it, false)]) {
        let mut world = world();
        buy(&mut world, FAR, AMOUNT);
        world.cut_after(TRADER, frames);
        visit(&mut world, TRADER);
        let id = buy(&mut world, NEAR, AMOUNT);
        let ticket = world.ticket(NEAR, id).unwrap();
        let refusal = is_shown.then(|| accept(&mut world, &ticket));
        refusals.extend(refusal.clone().flatten());
        crate::common::publish_hosted(&mut world, TRADER);
        world.run_to_height(world.height() + 3);
        world.finish();
        let is_for_order = |it: &&Event| matches!(it, Event::Received { amount: AMOUNT, .. });
        assert_eq!(world.events(TRADER).filter(is_for_order).count(), 1, "{frames}, {is_shown}");
        assert!(refusal != Some(None) || shown!(world, NEAR, Declined) == 0);
    }
    assert!(refusals.contains(&AcceptError::OrderUnderWay), "no cut left a lock unopened");
}

#[test]
fn parts_add_up_and_a_token_sum_blocks_nothing() {
    let mut world = world();
    for part in [1, AMOUNT / 2, AMOUNT / 2] {
        buy(&mut world, NEAR, part);
        visit(&mut world, TRADER);
    }
    buy(&mut world, FAR, AMOUNT);
    visit(&mut world, TRADER);
    assert_eq!(world.wallet(TRADER).balance().spendable, BALANCE + AMOUNT + 1);
    assert_declined(&mut world, FAR);
    world.finish();
}

#[test]
fn a_payment_at_a_dead_relay_gives_way_and_its_payer_is_told_afterwards() {
    let mut world = world();
    buy(&mut world, FAR, AMOUNT);
    world.run_to_height(world.height() + 3);
    buy(&mut world, NEAR, AMOUNT);
    world.kill_relay(0);
    world.wake(TRADER);
    assert!(world.run_until(20_000, |it| shown!(it, TRADER, Received) == 1));
    world.run_for(1000);
    world.kill(world.leader(1).unwrap(), Death::Crash);
    world.start_relay(1);
    world.start_relay(0);
    world.run_for(10_000);
    assert_declined(&mut world, FAR);
    world.finish();
}

#[test]
fn the_second_payment_is_taken_if_the_first_claim_lapses() {
    let mut world = world();
    buy(&mut world, FAR, AMOUNT);
    world.wake(TRADER);
    run_until_dropped(&mut world, |frame| {
        frame.messages().iter().any(|it| matches!(it, ToRelay::Upload(it) if it.reveal.is_some()))
    });
    world.vanish(TRADER);
    let second = buy_for_longer(&mut world);
    world.run_to_height(world.height() + 210);
    world.finish();
    assert_eq!(shown!(world, TRADER, Lapsed), 1);
    assert!(
        world.events(NEAR).any(|it| matches!(it, Event::Delivered { id, .. } if *id == second))
    );
}

#[test]
fn a_restored_payee_knows_that_its_order_is_paid() {
    let mut world = world();
    buy(&mut world, NEAR, AMOUNT);
    visit(&mut world, TRADER);
    buy(&mut world, FAR, AMOUNT);
    world.restore_from_seed(TRADER);
    world.wake(TRADER);
    world.run_to_height(world.height() + 60);
    assert_declined(&mut world, FAR);
    world.finish();
}

#[test]
fn a_restored_payee_knows_that_its_order_is_paid_though_no_tower_has_its_page() {
    let mut world = world();
    buy(&mut world, NEAR, AMOUNT);
    world.wake(TRADER);
    assert!(world.run_until(20_000, |it| shown!(it, TRADER, Received) == 1));
    let towers = [0, 1, 2].map(Party::Tower);
    towers.into_iter().for_each(|tower| world.kill(tower, Death::Crash));
    world.run_for(20_000);
    world.restore_from_seed(TRADER);
    towers.into_iter().for_each(|tower| world.start(tower, Disk::Kept));
    buy(&mut world, FAR, AMOUNT);
    world.drain();
    assert_eq!(shown!(world, FAR, Declined), 1, "paid twice");
}

#[test]
#[should_panic(expected = "paid twice")]
fn a_restored_payee_takes_no_second_payment_though_its_diary_is_lost() {
    let mut world = world();
    buy(&mut world, NEAR, AMOUNT);
    world.wake(TRADER);
    world.run_for(60_000);
    world.restore_from_seed(TRADER);
    world.erase_diary(TRADER);
    buy(&mut world, FAR, AMOUNT);
    world.drain();
    assert_eq!(shown!(world, FAR, Delivered), 0, "paid twice");
}

#[test]
fn an_accepted_ticket_wins_over_an_earlier_payment_and_no_other_is_accepted() {
    let mut world = world();
    let bought = [(FAR, AMOUNT), (2, AMOUNT / 2), (NEAR, AMOUNT)];
    let [first, part, last] = bought.map(|(buyer, amount)| {
        let id = buy(&mut world, buyer, amount);
        world.ticket(buyer, id).unwrap()
    });
    assert_eq!(accept(&mut world, &part), Some(AcceptError::PartOfOrder));
    assert_eq!(accept(&mut world, &last), None);
    assert_eq!(accept(&mut world, &first), Some(AcceptError::OrderPaid));
    visit(&mut world, TRADER);
    assert_eq!(accept(&mut world, &first), Some(AcceptError::OrderPaid));
    assert_declined(&mut world, FAR);
    visit(&mut world, NEAR);
    assert_eq!(shown!(world, NEAR, Delivered), 1);
    world.finish();
}

#[test]
fn a_declined_payments_ticket_is_refused_even_once_its_rival_is_missed() {
    let mut world = world();
    let first = buy(&mut world, FAR, AMOUNT);
    let second = buy_for_longer(&mut world);
    let [first, second] =
        [(FAR, first), (NEAR, second)].map(|(by, id)| world.ticket(by, id).unwrap());
    assert_eq!(accept(&mut world, &first), None);
    world.kill_relay(0);
    world.wake(TRADER);
    assert_declined(&mut world, NEAR);
    world.run_to_height(world.height() + 210);
    assert!(world.run_until(60_000, |it| shown!(it, TRADER, Missed) == 1));
    assert_eq!(accept(&mut world, &second), Some(AcceptError::MayBeDeclined));
}

#[test]
fn a_part_and_a_whole_payment_in_one_wake_hold_no_other_payment_up() {
    let mut world = world();
    buy(&mut world, FAR, AMOUNT / 2);
    world.kill_relay(0);
    world.wake(TRADER);
    world.run_for(1000);
    world.wake(NEAR);
    world.pay_order((NEAR, TRADER), (17, AMOUNT), AMOUNT, LONG).unwrap();
    world.pay(NEAR, TRADER, 7, LONG).unwrap();
    assert!(world.run_until(20_000, |it| shown!(it, TRADER, Received) == 2));
    world.finish();
    assert_eq!(shown!(world, FAR, Declined), 1);
}

/// Both buyers have paid one order from purses of different sizes, and have synced.
fn two_sales_in_notes(price: Amount) -> World {
    let mut world = world();
    for (buyer, purse) in [(FAR, 5000), (NEAR, 10_000)] {
        world.keep_purse(buyer, purse, 200, None).unwrap();
        visit(&mut world, buyer);
        world.pay_order_from_purse((buyer, TRADER), (17, price)).unwrap();
        visit(&mut world, buyer);
    }
    world
}

#[test]
fn an_order_takes_one_buyers_notes_and_none_of_anothers_wherever_the_wake_is_cut() {
    for (frames, price) in (1..12).zip((2500..).step_by(211)) {
        let mut world = two_sales_in_notes(price);
        collect_in_a_cut_wake(&mut world, frames);
        assert_eq!(world.wallet(TRADER).holdings().total(), BALANCE + price);
        let has_paid = [FAR, NEAR].map(|it| world.wallet(it).holdings().total() < BALANCE);
        assert_ne!(has_paid[0], has_paid[1], "{price}");
        world.finish();
    }
}

#[test]
fn a_sale_that_lacks_a_note_is_left_alone_and_holds_nothing_up() {
    let mut world = world();
    world.keep_purse(FAR, 5000, 200, None).unwrap();
    visit(&mut world, FAR);
    let largest = *world.wallet(FAR).purses()[0].notes.last().unwrap();
    world.open_till(NEAR, largest);
    let code = world.pay_and_forget(FAR, NEAR, largest).unwrap();
    world.accept_notes(NEAR, &code).unwrap();
    let price = largest + 100;
    world.pay_order_from_purse((FAR, TRADER), (17, price)).unwrap();
    [NEAR, FAR, TRADER].into_iter().for_each(|phone| visit(&mut world, phone));
    world.pay_order((NEAR, TRADER), (17, price), price, LONG).unwrap();
    [NEAR, TRADER].into_iter().for_each(|phone| visit(&mut world, phone));
    assert_eq!(world.wallet(TRADER).holdings().total(), BALANCE + price);
    world.finish();
}

#[test]
fn two_orders_with_one_name_are_each_paid() {
    let mut world = world();
    let id = buy(&mut world, FAR, AMOUNT);
    let ticket = world.ticket(FAR, id).unwrap();
    assert_eq!(accept(&mut world, &ticket), None);
    world.pay_order((NEAR, TRADER), (17, 3 * AMOUNT), 3 * AMOUNT, LONG).unwrap();
    [NEAR, TRADER].into_iter().for_each(|phone| visit(&mut world, phone));
    assert_eq!(world.wallet(TRADER).holdings().total(), BALANCE + 4 * AMOUNT);
    world.finish();
}

#[test]
fn a_sale_in_notes_is_paid_whole_or_not_at_all_though_its_trader_loses_a_narrow_link() {
    // Lost packets leave less, so that the relay has a batch before she has read all the letters.
    for link in [8, 4, 2].into_iter().flat_map(|kbit_s| [(kbit_s, 3), (kbit_s, 4)]) {
        lose_a_link(link, 2, &[31_237, 24_411, 18_979, 25_373]);
    }
}

#[test]
fn a_sale_with_more_notes_than_a_narrow_batch_holds_is_paid_whole_or_not_at_all() {
    [(8, 3), (8, 4)].into_iter().for_each(|link| lose_a_link(link, 4, &[100_000]));
}

/// Two buyers each pay these prices, from a purse that is filled for so many `sales`.
fn lose_a_link((kbit_s, towers): (u64, u16), sales: u8, prices: &[Amount]) {
    let mut world = World::new(Shape { phones: 4, towers, ..Shape::default() });
    let orders = (0..).zip(prices.repeat(2));
    // Together they are more notes than one batch holds.
    for (buyer, first) in [(FAR, 0), (2, prices.len())] {
        let wish = PurseWish { sales, blocks: 200, ..PurseWish::of(100_000) };
        world.with_wallet(buyer, |wallet| wallet.keep_purse(wish)).unwrap();
        visit(&mut world, buyer);
        for order in orders.clone().skip(first).take(prices.len()) {
            world.pay_order_from_purse((buyer, TRADER), order).unwrap();
        }
        visit(&mut world, buyer);
    }
    world.env.shape.phone_kbit_s = Some(kbit_s);
    world.wake(TRADER);
    assert!(world.run_until(120_000, |it| shown!(it, TRADER, Pending) > 0));
    world.vanish(TRADER);
    world.env.shape.phone_kbit_s = None;
    world.run_to_height(world.height() + 210);
    (0..2).for_each(|_| visit(&mut world, TRADER));
    for (number, price) in orders {
        let part = |it: &Event| match it {
            Event::Received { amount, memo, .. } if *memo == format!("sale {number}") => *amount,
            _ => 0,
        };
        let paid: Amount = world.events(TRADER).map(part).sum();
        assert!(
            paid == 0 || paid == price,
            "an order is paid in part: {paid} of {price} at {kbit_s}"
        );
    }
}

/// Two buyers at one relay pay the same orders, with notes of one expiry.
fn is_contest_collected(kbit_s: u64, prices: &[Amount], within_ms: u64) -> bool {
    let mut world = world();
    for buyer in [FAR, 2] {
        let wish = PurseWish { sales: 4, blocks: 200, ..PurseWish::of(100_000) };
        world.with_wallet(buyer, |wallet| wallet.keep_purse(wish)).unwrap();
        world.wake(buyer);
    }
    for buyer in [FAR, 2] {
        visit(&mut world, buyer);
        for order in (0..).zip(prices.iter().copied()) {
            world.pay_order_from_purse((buyer, TRADER), order).unwrap();
        }
        visit(&mut world, buyer);
    }
    world.env.shape.phone_kbit_s = Some(kbit_s);
    world.wake(TRADER);
    let amount = |it: &Event| if let Event::Received { amount, .. } = it { *amount } else { 0 };
    let total: Amount = prices.iter().sum();
    world.run_until(within_ms, |it| it.events(TRADER).map(amount).sum::<Amount>() == total)
}

#[test]
fn a_rivals_notes_for_the_same_orders_hold_no_sale_up() {
    let prices = [31_237, 24_411, 18_979];
    let paid = [8, 32, 1000].map(|kbit_s| is_contest_collected(kbit_s, &prices, 30_000));
    assert_eq!(paid, [true; 3]);
}

#[test]
fn contested_orders_are_paid_in_one_wake_though_their_letters_take_long_to_read() {
    let prices = [31_237, 24_411, 18_979, 25_373];
    let paid = [8, 32, 1000].map(|kbit_s| is_contest_collected(kbit_s, &prices, 120_000));
    assert_eq!(paid, [true; 3]);
}

#[test]
fn an_order_that_two_whole_purses_contest_is_paid_on_a_narrow_link() {
    assert!(is_contest_collected(8, &[100_000], 90_000));
}
