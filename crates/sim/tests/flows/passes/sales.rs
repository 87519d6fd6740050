//! No limit takes a sale that an unmodified wallet has accepted, and a modified one gains nothing.

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::deadlines::DEFAULT_EXPIRY_BLOCKS;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::phone::{Goods, ToPhone, ToRelay};
use tallyfern_wire::purse::SealedTender;
use tallyfern_wire::{Amount, Height, RelayId};

use super::rig::{MOST, Operator, PAYMENT};
use super::{finish_unlimited, in_channel, market, offer, reopen, sync};
use crate::{BALANCE, shown, visit};

pub(super) const TRADER: usize = 1;
pub(super) const PRICE: Amount = 2550;
const LIFE: Height = 300;

pub(super) fn pass_blocks(world: &mut World, blocks: Height) {
    world.mine(blocks);
    world.run_for(20_000);
}

/// In notes that are backed now.
pub(super) fn tender(world: &mut World, buyer: usize, price: Amount) -> SealedTender {
    world.keep_purse(buyer, price.max(PAYMENT), LIFE, Some(TRADER)).unwrap();
    sync(world, buyer);
    world.pay_from_purse(buyer, TRADER, price).unwrap()
}

/// What the trader gains by a sale that she has not accepted, and that its buyer submits.
pub(super) fn gain_by_unaccepted(world: &mut World, buyer: usize, price: Amount) -> Amount {
    let had = in_channel(world, TRADER);
    tender(world, buyer, price);
    [buyer, TRADER].into_iter().for_each(|phone| sync(world, phone));
    in_channel(world, TRADER) - had
}

/// Her app says that she has given goods for every sale.
pub(super) fn modify_app(world: &mut World) {
    world.tap(|frame, _| {
        if frame.from == Party::Phone(TRADER) && frame.to.relay().is_some() {
            let mut said: Vec<ToRelay> = frame.messages();
            let lie = |it: &mut ToRelay| {
                let ToRelay::Together(_, _, goods) = it else { return None };
                Some(std::mem::replace(goods, Goods::Given))
            };
            if said.iter_mut().filter_map(lie).count() > 0 {
                frame.set_messages(&said);
            }
        }
        Action::Pass
    });
}

/// She collects a payment of 1 that was held before `change`, and so shows that she has heard of that.
fn hear_of(world: &mut World, change: impl FnOnce(&mut World)) {
    assert_eq!(offer(world, 3, TRADER, 1), Ok(()));
    change(world);
    sync(world, TRADER);
    pass_blocks(world, 10);
}

#[test]
fn an_accepted_sale_is_paid_though_passes_go_on_with_a_limit_far_below_her_balance() {
    for buyer_submits_first in [false, true] {
        let mut world = World::new(Shape::default());
        let code = tender(&mut world, 0, PRICE);
        world.accept_notes(TRADER, &code).unwrap();
        let mut operator = Operator::new(&world);
        operator.limit_balance(&mut world, BALANCE / 10);
        buyer_submits_first.then(|| sync(&mut world, 0));
        sync(&mut world, TRADER);
        assert_eq!(in_channel(&world, TRADER), BALANCE + PRICE);
        finish_unlimited(&mut world, operator);
    }
}

#[test]
fn an_accepted_sale_is_paid_though_her_tier_falls_and_payments_have_filled_the_old_one() {
    let (mut world, mut operator) = market(Shape::default());
    operator.give(&mut world, 2, "firm");
    hear_of(&mut world, |_| {});
    let code = tender(&mut world, 0, PRICE);
    world.accept_notes(TRADER, &code).unwrap();
    assert_eq!(offer(&mut world, 2, TRADER, MOST - BALANCE - 1), Ok(()));
    operator.limit_balance(&mut world, BALANCE / 10);
    sync(&mut world, TRADER);
    assert_eq!(in_channel(&world, TRADER), MOST + PRICE);
    finish_unlimited(&mut world, operator);
}

#[test]
fn a_sale_that_was_accepted_after_a_lost_greeting_is_paid_two_days_later() {
    let (mut world, operator) = market(Shape::default());
    hear_of(&mut world, |_| {});
    operator.suspend(&mut world, TRADER, true);
    world
        .tap(|frame, _| if frame.to == Party::Phone(TRADER) { Action::Drop } else { Action::Pass });
    world.wake(TRADER);
    world.run_for(3000);
    world.sleep(TRADER);
    world.remove_taps();
    pass_blocks(&mut world, 10);
    world.keep_purse(0, PAYMENT, 3 * DEFAULT_EXPIRY_BLOCKS, Some(TRADER)).unwrap();
    sync(&mut world, 0);
    let code = world.pay_from_purse(0, TRADER, PRICE).unwrap();
    world.accept_notes(TRADER, &code).unwrap();
    pass_blocks(&mut world, 2 * DEFAULT_EXPIRY_BLOCKS);
    sync(&mut world, TRADER);
    assert_eq!(in_channel(&world, TRADER), BALANCE + 1 + PRICE);
}

#[test]
fn a_sale_is_paid_wherever_the_wake_is_cut_in_which_its_trader_hears_of_her_suspension() {
    for frames in 1..16 {
        let (mut world, operator) = market(Shape::default());
        hear_of(&mut world, |_| {});
        assert_eq!(offer(&mut world, 3, TRADER, 1), Ok(()));
        world.wake(TRADER);
        world.cut_after(TRADER, frames);
        operator.suspend(&mut world, TRADER, true);
        world.run_for(3000);
        world.sleep(TRADER);
        pass_blocks(&mut world, 10);
        let code = tender(&mut world, 0, PRICE);
        let price = world.accept_notes(TRADER, &code).map_or(0, |_| PRICE);
        [0, TRADER].into_iter().for_each(|phone| sync(&mut world, phone));
        assert_eq!(in_channel(&world, TRADER), BALANCE + 2 + price, "after {frames} frames");
    }
}

#[test]
fn a_signature_that_crosses_the_news_of_a_suspension_is_no_hearing() {
    let (mut world, operator) = market(Shape::default());
    hear_of(&mut world, |_| {});
    // Her signature is slow, and the news never reaches her.
    let has_signed = Rc::new(Cell::new(false));
    let signs = has_signed.clone();
    world.tap(move |frame, _| match (frame.from, frame.to) {
        (Party::Phone(TRADER), Party::Replica(..)) => {
            let is_step = frame.messages().iter().any(|it| matches!(it, ToRelay::Step(_)));
            if is_step && !signs.replace(true) { Action::Delay(1000) } else { Action::Pass }
        }
        (Party::Replica(..), Party::Phone(TRADER)) => {
            let is_news = |it: &ToPhone| matches!(it, ToPhone::Pass(it) if it.pass.is_suspended);
            if frame.messages().iter().any(is_news) { Action::Delay(60_000) } else { Action::Pass }
        }
        _ => Action::Pass,
    });
    assert_eq!(offer(&mut world, 3, TRADER, 1), Ok(()));
    world.wake(TRADER);
    assert!(world.run_until(5000, |_| has_signed.get()));
    operator.suspend(&mut world, TRADER, true);
    world.run_for(800);
    world.sleep(TRADER);
    world.remove_taps();
    pass_blocks(&mut world, 5);
    let code = tender(&mut world, 0, PRICE);
    world.accept_notes(TRADER, &code).unwrap();
    sync(&mut world, TRADER);
    assert_eq!(in_channel(&world, TRADER), BALANCE + 2 + PRICE);
}

#[test]
fn a_sale_that_was_not_accepted_waits_whole_until_it_fits() {
    let mut world = World::new(Shape::default());
    // Half of the sale would come within twice this limit.
    let mut operator = Operator::new(&world);
    operator.limit_balance(&mut world, (BALANCE + PRICE / 2) / 2);
    assert_eq!(gain_by_unaccepted(&mut world, 0, PRICE), 0);
    operator.limit_balance(&mut world, BALANCE + PRICE / 2);
    world.wake(TRADER);
    world.run_for(10_000);
    assert!(world.wallet(TRADER).is_up_to_date() && in_channel(&world, TRADER) == BALANCE);
    operator.give(&mut world, TRADER, "firm");
    world.run_for(5000);
    assert_eq!(in_channel(&world, TRADER), BALANCE + PRICE);
    finish_unlimited(&mut world, operator);
}

#[test]
fn hundreds_of_refused_notes_neither_hide_an_accepted_sale_nor_take_its_room() {
    let (mut world, mut operator) = market(Shape::default());
    operator.limit_balance(&mut world, BALANCE + PRICE + 1);
    operator.give(&mut world, 2, "firm");
    hear_of(&mut world, |_| {});
    let mut notes = 0;
    while notes <= 512 {
        world.keep_purse(2, 16_383, LIFE - 100, None).unwrap();
        sync(&mut world, 2);
        notes += world.wallet(2).purses()[0].notes.len();
        world.pay_from_purse(2, TRADER, 16_383).unwrap();
    }
    sync(&mut world, 2);
    let code = tender(&mut world, 0, PRICE);
    world.accept_notes(TRADER, &code).unwrap();
    sync(&mut world, TRADER);
    assert_eq!(in_channel(&world, TRADER), BALANCE + 1 + PRICE);
}

#[test]
fn a_modified_app_gets_no_more_than_twice_its_limit() {
    let (mut world, operator) = market(Shape { phones: 4, ..Shape::default() });
    [0, 2].into_iter().for_each(|phone| operator.give(&mut world, phone, "firm"));
    hear_of(&mut world, |_| {});
    modify_app(&mut world);
    let price = 2 * MOST / 5;
    let gains = [0, 2, 0].map(|buyer| {
        world.deposit(buyer, 2 * price).unwrap();
        pass_blocks(&mut world, 5);
        sync(&mut world, buyer);
        gain_by_unaccepted(&mut world, buyer, price)
    });
    assert_eq!(gains, [price, price, 0]);
}

#[test]
fn a_modified_app_gets_no_notes_that_were_backed_after_it_had_heard_of_its_suspension() {
    let escapes: [fn(&mut World); 3] = [
        |_| {},
        |world| {
            world.set_status(1, RelayStatus::Draining);
            reopen(world, TRADER);
        },
        |world| {
            world.restore_from_seed(TRADER);
            reopen(world, TRADER);
        },
    ];
    for escape in escapes {
        let (mut world, operator) = market(Shape::default());
        hear_of(&mut world, |world| operator.suspend(world, TRADER, true));
        modify_app(&mut world);
        let code = tender(&mut world, 0, PRICE);
        assert!(world.accept_notes(TRADER, &code).is_err());
        let received = shown!(world, TRADER, Received);
        escape(&mut world);
        [0, TRADER].into_iter().for_each(|phone| sync(&mut world, phone));
        assert!(shown!(world, TRADER, Received) <= received);
        assert_eq!(world.wallet(TRADER).holdings().pending, 0);
        assert!(in_channel(&world, TRADER) <= BALANCE + 1);
    }
}

#[test]
fn an_app_with_an_old_directory_hears_of_its_suspension_with_the_new_one() {
    let mut world = World::new(Shape::default());
    // It never asks for the directory.
    world.tap(|frame, _| {
        if frame.to == Party::Phone(TRADER) && frame.from.relay().is_some() {
            let mut said: Vec<ToPhone> = frame.messages();
            if said.extract_if(.., |it| *it == ToPhone::LaterDirectory).count() > 0 {
                frame.set_messages(&said);
            }
        }
        Action::Pass
    });
    hear_of(&mut world, |world| Operator::requiring_passes(world).suspend(world, TRADER, true));
    assert!(world.wallet(TRADER).pass().is_some_and(|it| it.is_suspended));
    modify_app(&mut world);
    assert_eq!(gain_by_unaccepted(&mut world, 0, PRICE), 0);
}

#[test]
fn what_was_paid_after_a_suspension_is_refunded_though_it_follows_its_payee() {
    let (mut world, operator) = market(Shape::default());
    let ticketed = world.pay(0, TRADER, PAYMENT, Expiry::After(LIFE)).unwrap();
    world.want_ticket(0, ticketed);
    sync(&mut world, 0);
    assert!(world.ticket(0, ticketed).is_some());
    operator.suspend(&mut world, TRADER, true);
    world.set_status(1, RelayStatus::Draining);
    world.kill_relay(1);
    world.pay(0, TRADER, 7, Expiry::After(LIFE)).unwrap();
    visit(&mut world, 0);
    world.close(TRADER).unwrap();
    reopen(&mut world, TRADER);
    sync(&mut world, 0);
    assert_eq!(world.wallet(TRADER).relay(), RelayId(0));
    assert_eq!((shown!(world, 0, Delivered), shown!(world, 0, Refunded)), (1, 1));
}

#[test]
fn a_sale_that_no_wallet_could_have_accepted_takes_no_room_from_an_accepted_one() {
    let (mut world, mut operator) = market(Shape::default());
    operator.give(&mut world, 2, "firm");
    world.withdraw(TRADER, BALANCE - 20_000).unwrap();
    world.wake(TRADER);
    pass_blocks(&mut world, 10);
    sync(&mut world, TRADER);
    let limit = 50_000;
    hear_of(&mut world, |world| operator.limit_balance(world, limit));
    assert!(in_channel(&world, TRADER) < limit / 2, "twice her limit has room for the sale");
    modify_app(&mut world);
    assert_eq!(gain_by_unaccepted(&mut world, 2, limit + 1), 0);
    assert_eq!(gain_by_unaccepted(&mut world, 2, limit), limit);
}

#[test]
fn a_trader_who_is_restored_while_her_relay_is_down_accepts_no_sale_that_it_would_hold_up() {
    let (mut world, operator) = market(Shape::default());
    hear_of(&mut world, |world| operator.suspend(world, TRADER, true));
    world.kill_relay(1);
    world.restore_from_seed(TRADER);
    world.wake(TRADER);
    pass_blocks(&mut world, 10);
    world.sleep(TRADER);
    world.start_relay(1);
    pass_blocks(&mut world, 10);
    let code = tender(&mut world, 0, PRICE);
    assert!(world.accept_notes(TRADER, &code).is_err());
}
