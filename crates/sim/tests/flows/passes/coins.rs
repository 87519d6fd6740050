//! No limit freezes money that is outside the channel.

use tallyfern_sim::{Shape, World};
use tallyfern_wallet::{PurseError, PurseWish};
use tallyfern_wire::Amount;
use tallyfern_wire::channel::SPLICE_FEE;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::phone::Rejection;

use super::rig::{DAY, Operator, PAYMENT};
use super::{finish_unlimited, in_channel, market, offer, reopen, spend_most_of_day, sync};
use crate::{BALANCE, closers};

const LIMIT: Amount = BALANCE / 4;

fn at_bank(world: &World, phone: usize) -> Amount {
    world.ledger().coins(&world.bank_key(phone)).iter().map(|it| it.amount).sum()
}

fn withdraw(world: &mut World, phone: usize, amount: Amount) {
    let had = at_bank(world, phone);
    world.withdraw(phone, amount).unwrap();
    sync(world, phone);
    assert_eq!(at_bank(world, phone), had + amount);
}

/// Phone 1 had four times its limit, and its relay has been drained.
fn drained() -> (World, Operator) {
    let mut world = World::new(Shape::default());
    let mut operator = Operator::new(&world);
    operator.give(&mut world, 0, "firm");
    operator.limit_balance(&mut world, LIMIT);
    world.set_status(1, RelayStatus::Draining);
    reopen(&mut world, 1);
    (world, operator)
}

#[test]
fn a_wallet_over_its_limit_moves_with_the_part_that_fits_and_takes_more_in_later() {
    let (mut world, operator) = drained();
    let balance = world.wallet(1).balance();
    assert_eq!((balance.spendable, balance.on_chain), (LIMIT, BALANCE - LIMIT));
    assert!(world.wallet(1).has_coins_over_limit());
    assert_eq!(offer(&mut world, 1, 0, PAYMENT), Ok(()));
    [0, 1].into_iter().for_each(|phone| sync(&mut world, phone));
    assert_eq!(world.wallet(1).balance().on_chain, BALANCE - LIMIT, "that is not worth a fee");

    withdraw(&mut world, 1, LIMIT / 2);
    assert_eq!(in_channel(&world, 1), LIMIT - SPLICE_FEE);
    assert!(world.wallet(1).balance().on_chain < BALANCE - LIMIT - LIMIT / 2);
    assert_eq!(closers(&world), []);
    finish_unlimited(&mut world, operator);
}

#[test]
fn any_amount_can_be_withdrawn_from_a_channel_and_the_coins_beside_it() {
    for amount in [LIMIT + 1, BALANCE - LIMIT - SPLICE_FEE, BALANCE - LIMIT, BALANCE - SPLICE_FEE] {
        let (mut world, operator) = drained();
        withdraw(&mut world, 1, amount);
        let balance = world.wallet(1).balance();
        assert_eq!(balance.spendable + balance.on_chain, BALANCE - amount - SPLICE_FEE);
        assert_eq!(closers(&world), []);
        finish_unlimited(&mut world, operator);
    }
}

#[test]
fn a_suspended_wallet_withdraws_a_part_after_a_restore_or_a_close() {
    for is_restored in [true, false] {
        let (mut world, operator) = market(Shape::default());
        operator.suspend(&mut world, 1, true);
        match is_restored {
            true => world.restore_from_seed(1),
            false => world.close(1).unwrap(),
        }
        reopen(&mut world, 1);
        world.wake(1);
        assert!(world.run_until(200_000, |it| it.wallet(1).holdings().closing == 0));
        let had = world.wallet(1).balance().on_chain;
        assert!(in_channel(&world, 1) == 0 && had > BALANCE / 2);
        (0..2).for_each(|_| withdraw(&mut world, 1, PAYMENT));
        assert_eq!(world.wallet(1).balance().on_chain, had - 2 * (PAYMENT + SPLICE_FEE));
        finish_unlimited(&mut world, operator);
    }
}

#[test]
fn a_wallet_that_is_restored_finds_the_change_of_its_funding() {
    let (mut world, operator) = drained();
    world.restore_from_seed(1);
    reopen(&mut world, 1);
    let balance = world.wallet(1).balance();
    assert_eq!((balance.channel, balance.channel + balance.on_chain), (LIMIT, BALANCE));
    finish_unlimited(&mut world, operator);
}

#[test]
fn a_purse_that_would_pass_the_days_limit_is_refused_whole() {
    let (mut world, operator) = market(Shape::default());
    operator.give(&mut world, 1, "firm");
    spend_most_of_day(&mut world, 0, 1);
    world.wake(0);
    world.run_for(3000);
    let check = |amount| world.wallet(0).check_pass_for_wish(&PurseWish::of(amount));
    let rest = DAY - 2 * PAYMENT;
    assert_eq!([rest, rest + 1].map(check), [Ok(()), Err(PurseError::Pass(Rejection::DayLimit))]);
}

#[test]
fn two_purses_on_one_link_share_what_is_left_of_the_day() {
    let (mut world, _operator) = market(Shape::default());
    assert_eq!(offer(&mut world, 0, 1, PAYMENT), Ok(()));
    let rest = DAY - 2 * PAYMENT;
    let fits = |world: &World| {
        [rest, rest + 1].map(|it| world.wallet(0).check_pass_for_wish(&PurseWish::of(it)).is_ok())
    };
    world.wake(0);
    world.run_for(3000);
    world.keep_purse(0, PAYMENT, 300, Some(1)).unwrap();
    for _ in 0..30 {
        assert_eq!(fits(&world), [true, false]);
        world.run_for(100);
    }
    assert!(world.wallet(0).balance().purse >= PAYMENT);
}

#[test]
fn no_withdrawal_jams_a_suspended_wallet_that_has_many_coins() {
    const COINS: Amount = 16;
    const COIN: Amount = 10_000;
    for has_heard in [true, false] {
        let (mut world, mut operator) = market(Shape::default());
        withdraw(&mut world, 1, BALANCE - SPLICE_FEE);
        // That has room for what a splice would leave of the coins.
        operator.limit_balance(&mut world, COIN / 2);
        operator.suspend(&mut world, 1, has_heard);
        sync(&mut world, 1);
        operator.suspend(&mut world, 1, true);
        (0..COINS).for_each(|_| world.deposit(1, COIN).unwrap());
        world.mine(10);
        let is_refused = world.withdraw(1, COINS * COIN - SPLICE_FEE - 100).is_err();
        assert_eq!(is_refused, has_heard, "no transaction can pay it");
        sync(&mut world, 1);
        withdraw(&mut world, 1, (COINS - 1) * COIN - SPLICE_FEE);
        withdraw(&mut world, 1, COIN / 2);
    }
}
