//! Passes: who gets a channel, the limits, and suspensions.

mod coins;
mod delays;
mod hearing;
mod rig;
mod sales;
mod saving;
mod seats;
mod support;

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_sim::{Action, Death, Disk, Party, Shape, World};
use tallyfern_wallet::phone::Status;
use tallyfern_wallet::{AcceptError, Event, Opening};
use tallyfern_wire::deadlines::DEFAULT_EXPIRY_BLOCKS;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::frame::messages;
use tallyfern_wire::pass::Barrier;
use tallyfern_wire::phone::{Rejection, ToPhone};
use tallyfern_wire::{Amount, RelayId};

use self::rig::{DAY, MOST, Operator, PAYMENT};
use crate::{BALANCE, LONG, closers, shown, visit};

fn market(shape: Shape) -> (World, Operator) {
    let mut world = World::new(shape);
    let operator = Operator::requiring_passes(&mut world);
    (world, operator)
}

/// Whether the payer's relay saves it.
fn offer(world: &mut World, from: usize, to: usize, amount: Amount) -> Result<(), Rejection> {
    let own = world.pay(from, to, amount, LONG).unwrap();
    visit(world, from);
    let answer = world.events(from).rev().find_map(|event| match *event {
        Event::Saved { id, .. } if id == own => Some(Ok(())),
        Event::Rejected { id, reason } if id == own => Some(Err(reason)),
        _ => None,
    });
    answer.expect("the relay has answered")
}

fn sync(world: &mut World, phone: usize) {
    world.wake(phone);
    assert!(world.run_until(200_000, |it| it.wallet(phone).is_synced()), "it does not sync");
    world.run_until_quiet();
    world.sleep(phone);
}

fn reopen(world: &mut World, phone: usize) {
    let opened = shown!(world, phone, Opened);
    world.wake(phone);
    assert!(world.run_until(200_000, |it| shown!(it, phone, Opened) > opened), "no new channel");
    sync(world, phone);
}

fn refusal(world: &World, phone: usize) -> Option<&str> {
    world.events(phone).rev().find_map(|event| match event {
        Event::OpenRefused(reason) => Some(reason.as_str()),
        _ => None,
    })
}

fn in_channel(world: &World, phone: usize) -> Amount {
    world.wallet(phone).balance().channel
}

/// As `World::finish`, where just the payments of these amounts were refunded before their cutoffs.
fn finish_with_refunds(world: &mut World, amounts: &[Amount]) {
    world.drain();
    let findings = Vec::from_iter(world.check().iter().map(ToString::to_string));
    let is_expected = |(it, amount): (&String, _)| {
        it.starts_with("[deadline]")
            && it.contains(&format!("amount: {amount},"))
            && it.contains("Refunded")
    };
    assert!(
        findings.len() == amounts.len() && findings.iter().zip(amounts).all(is_expected),
        "{findings:#?}"
    );
}

/// `World::finish` pays every wallet once more, which a limit would stop.
fn finish_unlimited(world: &mut World, mut operator: Operator) {
    operator.require_passes(world, false);
    world.finish();
}

/// She has paid 20,000 of her 25,000.
fn assert_rest_of_day(world: &mut World, from: usize, to: usize) {
    let rest = DAY - 2 * PAYMENT;
    assert_eq!(offer(world, from, to, rest + 1), Err(Rejection::DayLimit));
    assert_eq!(offer(world, from, to, rest), Ok(()));
}

fn spend_most_of_day(world: &mut World, from: usize, to: usize) {
    (0..2).for_each(|_| assert_eq!(offer(world, from, to, PAYMENT), Ok(())));
    [to, from].into_iter().for_each(|phone| sync(world, phone));
}

#[test]
fn a_channel_needs_a_pass_and_its_phone_sends_nothing_more_for_that() {
    let open = |has_passes: bool| {
        let mut world = World::without_channels(Shape { phones: 2, ..Shape::default() });
        let mut operator = Operator::new(&world);
        operator.require_passes(&mut world, has_passes);
        operator.give(&mut world, 0, "basic");
        world.run_to_height(20);
        let sent = Rc::new(Cell::new(0));
        let count = sent.clone();
        world.tap(move |frame, _| {
            count.set(
                count.get()
                    + usize::from(frame.from == Party::Phone(0) && frame.to.relay().is_some()),
            );
            Action::Pass
        });
        world.open(0);
        let is_signed =
            |it: &World| it.env.relay_stores[0].channels().any(|it| it.peer().is_none());
        assert!(world.run_until(5000, is_signed));
        (sent.get(), world, operator)
    };
    let (frames, mut world, operator) = open(true);
    assert_eq!(frames, open(false).0);

    world.open(1);
    world.run_for(2000);
    assert_eq!(refusal(&world, 1), Some(&*Barrier::NoPass.to_string()));
    assert_eq!(world.wallet(1).relay(), RelayId(1), "no other relay would differ");
    operator.suspend(&mut world, 1, true);
    world.open(1);
    world.run_for(4000);
    assert_eq!(refusal(&world, 1), Some(&*Barrier::Suspended.to_string()));
    // The end of a stranger's suspension gives it no pass by itself.
    operator.give(&mut world, 1, "basic");
    operator.suspend(&mut world, 1, false);
    world.open(1);
    reopen(&mut world, 1);
    assert_eq!(world.wallet(1).pass().unwrap().tier, "basic");
    world.finish();
}

#[test]
fn strangers_get_no_channel_and_leave_nothing_at_a_relay_or_a_tower() {
    const STRANGERS: usize = 100;
    let traces = |has_passes: bool| {
        let shape =
            Shape { phones: STRANGERS + 1, relays: 1, assures_room: false, ..Shape::default() };
        let mut world = World::without_channels(shape);
        let mut operator = Operator::new(&world);
        operator.require_passes(&mut world, has_passes);
        operator.give(&mut world, STRANGERS, "basic");
        let sizes = |world: &World| {
            let state = world.replica_state(world.leader(0).unwrap());
            (state.scan(&[]).count(), world.tower_store(0).contents().len())
        };
        world.run_for(20_000);
        let (before, txs) = (sizes(&world), world.env.relay_stores[0].channels().count());
        for phone in 0..STRANGERS {
            let opening = Opening { coins: Vec::new(), balance: 0, room: 20_000 };
            world.with_wallet(phone, |wallet| wallet.open(opening)).unwrap();
            world.wake(phone);
        }
        world.run_for(20_000);
        let (after, channels) = (sizes(&world), world.env.relay_stores[0].channels().count() - txs);
        world.open(STRANGERS);
        reopen(&mut world, STRANGERS);
        (channels, after.0 - before.0, after.1 - before.1)
    };
    assert_eq!(traces(true), (0, 0, 0));
    let (channels, rows, records) = traces(false);
    assert!(
        channels == STRANGERS && rows > STRANGERS && records > 0,
        "{channels}, {rows}, {records}"
    );
}

#[test]
fn earlier_customers_get_the_first_tier_and_lose_their_limits_with_the_passes() {
    let mut world = World::new(Shape::default());
    assert_eq!(offer(&mut world, 0, 1, 3 * DAY), Ok(()));
    assert_eq!(world.wallet(0).pass(), None);
    let mut operator = Operator::new(&world);
    operator.give(&mut world, 2, "firm");
    operator.require_passes(&mut world, true);
    assert_eq!(operator.pass(&world, 3).map(|it| it.relay), Some(Some(RelayId(1))), "it sleeps");

    assert_eq!(offer(&mut world, 0, 3, PAYMENT + 1), Err(Rejection::PaymentLimit));
    assert_eq!(offer(&mut world, 2, 3, PAYMENT + 1), Ok(()));
    sync(&mut world, 1);
    assert_eq!(in_channel(&world, 1), BALANCE + 3 * DAY, "it was held before");
    operator.require_passes(&mut world, false);
    assert_eq!(offer(&mut world, 0, 1, 3 * DAY), Ok(()));
    sync(&mut world, 0);
    assert_eq!(world.wallet(0).pass(), None);
    world.finish();
}

#[test]
fn a_wallet_that_joined_while_passes_were_off_is_limited_once_they_are_on_again() {
    let mut world = World::without_channels(Shape { phones: 2, ..Shape::default() });
    let mut operator = Operator::requiring_passes(&mut world);
    operator.require_passes(&mut world, false);
    world.open(0);
    reopen(&mut world, 0);
    operator.require_passes(&mut world, true);
    assert_eq!(offer(&mut world, 0, 0, PAYMENT + 1), Err(Rejection::PaymentLimit));
}

#[test]
fn a_days_limit_counts_a_whole_outbox_and_no_refund_and_ends_after_a_day() {
    let (mut world, operator) = market(Shape::default());
    (0..3).for_each(|_| _ = world.pay(0, 1, PAYMENT, LONG).unwrap());
    visit(&mut world, 0);
    assert_eq!((shown!(world, 0, Saved), shown!(world, 0, Rejected)), (2, 1));
    world.mine(200);
    sync(&mut world, 0);
    assert_eq!(shown!(world, 0, Refunded), 2);

    operator.give(&mut world, 1, "firm");
    spend_most_of_day(&mut world, 0, 1);
    assert_eq!(world.wallet(0).pass().unwrap().spent, 2 * PAYMENT);
    world.mine(DEFAULT_EXPIRY_BLOCKS - 300);
    world.run_for(20_000);
    assert_eq!(offer(&mut world, 0, 1, PAYMENT), Err(Rejection::DayLimit));
    world.mine(DEFAULT_EXPIRY_BLOCKS / 24 + 300);
    world.run_for(20_000);
    assert_eq!(offer(&mut world, 0, 1, PAYMENT), Ok(()));
}

#[test]
fn limits_survive_a_failover_with_the_registrar_down() {
    let (mut world, operator) = market(Shape { replicas: 3, ..Shape::default() });
    operator.give(&mut world, 1, "firm");
    operator.suspend(&mut world, 2, true);
    spend_most_of_day(&mut world, 0, 1);
    operator.stop(&mut world);
    let leader = world.leader(0).unwrap();
    world.kill(leader, Death::PowerCut);
    world.run_for(10_000);
    assert_rest_of_day(&mut world, 0, 1);
    assert_eq!(offer(&mut world, 2, 1, 1), Err(Rejection::Suspended));

    operator.suspend(&mut world, 2, false);
    assert!(!operator.pass(&world, 2).unwrap().is_in_force);
    world.start(leader, Disk::Kept);
    operator.start(&mut world);
    assert!(operator.pass(&world, 2).unwrap().is_in_force);
    assert_eq!(offer(&mut world, 2, 1, 1), Ok(()));
    world.finish();
}

#[test]
fn limits_survive_a_restore() {
    let (mut world, operator) = market(Shape::default());
    operator.give(&mut world, 1, "firm");
    spend_most_of_day(&mut world, 0, 1);
    let had = in_channel(&world, 0);
    operator.stop(&mut world);
    world.restore_from_seed(0);
    reopen(&mut world, 0);
    assert_eq!(in_channel(&world, 0), had);
    assert_rest_of_day(&mut world, 0, 1);
    world.finish();
}

#[test]
fn limits_survive_a_move_and_what_is_held_follows_a_suspended_payee() {
    let (mut world, operator) = market(Shape::default());
    operator.give(&mut world, 0, "firm");
    spend_most_of_day(&mut world, 1, 0);
    let had = in_channel(&world, 1);
    world.set_status(1, RelayStatus::Draining);
    reopen(&mut world, 1);
    assert_eq!((world.wallet(1).relay(), in_channel(&world, 1)), (RelayId(0), had));
    assert_rest_of_day(&mut world, 1, 0);

    assert_eq!(offer(&mut world, 0, 3, PAYMENT), Ok(()));
    operator.suspend(&mut world, 3, true);
    world.close(3).unwrap();
    reopen(&mut world, 3);
    assert_eq!((world.wallet(3).relay(), shown!(world, 3, Received)), (RelayId(0), 1));
    assert_eq!(offer(&mut world, 3, 0, 1), Err(Rejection::Suspended));
    operator.suspend(&mut world, 3, false);
    world.finish();
}

#[test]
fn a_wallet_that_has_left_a_dead_relay_collects_and_pays_once_that_has_answered() {
    let (mut world, operator) = market(Shape::default());
    operator.give(&mut world, 0, "firm");
    spend_most_of_day(&mut world, 1, 0);
    world.set_status(1, RelayStatus::Draining);
    world.kill_relay(1);
    world.close(1).unwrap();
    reopen(&mut world, 1);
    assert_eq!(offer(&mut world, 0, 1, PAYMENT), Ok(()));
    sync(&mut world, 1);
    assert_eq!(shown!(world, 1, Received), 1);
    assert_eq!(offer(&mut world, 1, 0, 1), Err(Rejection::LimitsUnknown));
    world.start_relay(1);
    world.run_for(10_000);
    assert_rest_of_day(&mut world, 1, 0);
    world.finish();
}

#[test]
fn a_second_channel_at_another_relay_doubles_no_limit() {
    let (mut world, operator) = market(Shape::default());
    operator.give(&mut world, 1, "firm");
    spend_most_of_day(&mut world, 0, 1);
    let twin = start_fresh_copy(&mut world, 0, RelayId(1));
    open_with_new_coin(&mut world, twin);
    world.run_for(3000);
    assert_eq!(refusal(&world, 0), Some(&*Barrier::Balance.to_string()));
    assert_eq!(world.wallet(twin).pass().unwrap().spent, 2 * PAYMENT);
    world.sleep(twin);

    assert_eq!(offer(&mut world, 0, 1, 1), Err(Rejection::LimitsUnknown));
    assert_rest_of_day(&mut world, 0, 1);
}

#[test]
fn two_channels_that_are_asked_for_at_once_double_no_balance() {
    let mut world = World::without_channels(Shape { phones: 1, ..Shape::default() });
    let operator = Operator::requiring_passes(&mut world);
    operator.give(&mut world, 0, "basic");
    let twin = start_fresh_copy(&mut world, 0, RelayId(1));
    // The first has its relay's answer, and signs only once the second has one too.
    world.tap(|frame, _| {
        let said: Vec<ToPhone> = messages(&frame.bytes).unwrap_or_default();
        let is_answer =
            frame.to == Party::Phone(0) && said.iter().any(|it| matches!(it, ToPhone::Ticket(_)));
        if is_answer { Action::Delay(700) } else { Action::Pass }
    });
    world.open(0);
    open_with_new_coin(&mut world, twin);
    world.run_for(30_000);
    let channels = world.env.relay_stores.iter().flat_map(|it| it.channels());
    let own = channels.filter(|it| it.peer().is_none());
    assert_eq!(own.map(|it| it.channel.state().balances.guest).sum::<Amount>(), BALANCE);
}

fn open_with_new_coin(world: &mut World, twin: usize) {
    let key = world.env.shape.seed_of(Party::Phone(twin)).coin_key().public();
    let coins = world.env.chain.ledger.faucet(&[(key, BALANCE)]).unwrap();
    world.run_for(300);
    let opening = Opening { coins, balance: BALANCE, room: 0 };
    world.with_wallet(twin, |wallet| wallet.open(opening)).unwrap();
    world.wake(twin);
}

/// As a modified app could: the same words, and no restore.
fn start_fresh_copy(world: &mut World, phone: usize, relay: RelayId) -> usize {
    let (directory, seed) =
        (world.env.directory.clone(), world.env.shape.seed_of(Party::Phone(phone)));
    let twin = world.start_twin(phone, world.env.phone_stores[phone].clone());
    let setup = tallyfern_wallet::Setup { directory, seed, entropy: seed.derive("twin", &[]) };
    world.with_wallet(twin, |wallet| *wallet = tallyfern_wallet::Wallet::new(setup, relay));
    twin
}

#[test]
fn a_payment_that_would_pass_its_payees_balance_limit_is_refunded_at_once() {
    let (mut world, operator) = market(Shape::default());
    operator.give(&mut world, 0, "firm");
    // Enough letters that the mailbox's sum is kept.
    (0..20).for_each(|_| _ = world.pay(0, 1, (MOST - BALANCE) / 20, LONG).unwrap());
    visit(&mut world, 0);
    for has_collected in [false, true] {
        let refunds = shown!(world, 0, Refunded);
        assert_eq!(offer(&mut world, 0, 1, 1), Ok(()));
        assert_eq!(shown!(world, 0, Refunded), refunds + 1, "{has_collected}");
        sync(&mut world, 1);
    }
    assert_eq!(in_channel(&world, 1), MOST);

    assert_eq!(offer(&mut world, 1, 0, PAYMENT), Ok(()));
    assert_eq!(offer(&mut world, 0, 1, 1), Ok(()));
    assert_eq!(shown!(world, 0, Refunded), 3, "her hold may come back");
    sync(&mut world, 0);
    assert_eq!(offer(&mut world, 0, 1, PAYMENT), Ok(()));
    sync(&mut world, 1);
    assert_eq!(shown!(world, 1, Received), 21);
    operator.give(&mut world, 1, "firm");
    finish_with_refunds(&mut world, &[1, 1, 1]);
}

#[test]
fn a_coin_over_the_limit_stays_outside_holds_no_payment_up_and_can_be_withdrawn() {
    let (mut world, _operator) = market(Shape { phone_room: 0, ..Shape::default() });
    assert_eq!(offer(&mut world, 0, 1, PAYMENT), Ok(()));
    // It would fit but for that letter, which the wallet has yet to hear of.
    world.deposit(1, MOST - BALANCE - 1).unwrap();
    world.run_for(6000);
    sync(&mut world, 1);
    assert_eq!(in_channel(&world, 1), BALANCE + PAYMENT);
    assert!(world.wallet(1).has_coins_over_limit());

    world.deposit(1, 3 * BALANCE).unwrap();
    world.run_for(6000);
    sync(&mut world, 1);
    world.withdraw(1, 3 * BALANCE + MOST - BALANCE).unwrap();
    sync(&mut world, 1);
    assert_eq!(world.wallet(1).balance().on_chain, 0);
    assert!((BALANCE..MOST).contains(&in_channel(&world, 1)));
    assert_eq!(closers(&world), []);
    world.finish();
}

#[test]
fn a_suspended_wallet_collects_what_is_held_withdraws_and_leaves_and_does_nothing_else() {
    let (mut world, operator) = market(Shape { phone_room: 0, ..Shape::default() });
    assert_eq!(offer(&mut world, 0, 1, PAYMENT), Ok(()));
    assert_eq!(offer(&mut world, 1, 2, PAYMENT), Ok(()));
    operator.suspend(&mut world, 1, true);
    assert_eq!(offer(&mut world, 0, 1, 7), Ok(()));
    assert_eq!(shown!(world, 0, Refunded), 1);
    world.deposit(1, 5000).unwrap();
    world.run_for(6000);
    [2, 1].into_iter().for_each(|phone| sync(&mut world, phone));
    assert_eq!((shown!(world, 1, Received), shown!(world, 1, Delivered)), (1, 1));
    assert_eq!(world.wallet(1).balance().on_chain, 5000);
    assert!(world.wallet(1).pass().unwrap().is_suspended);
    assert_eq!(offer(&mut world, 1, 0, 1), Err(Rejection::Suspended));

    world.withdraw(1, BALANCE / 2).unwrap();
    sync(&mut world, 1);
    world.leave(1).unwrap();
    world.wake(1);
    world.run_for(60_000);
    assert_eq!(world.wallet(1).status(), Status::Closed);
    let out: Amount = world.ledger().coins(&world.bank_key(1)).iter().map(|it| it.amount).sum();
    assert!(out > BALANCE, "{out}");
    assert_eq!(closers(&world), []);
    finish_with_refunds(&mut world, &[7]);
}

#[test]
fn a_purse_is_one_payment_and_a_trader_keeps_notes_that_she_took_before_she_knew() {
    let (mut world, operator) = market(Shape::default());
    world.keep_purse(2, PAYMENT + 1, 200, None).unwrap();
    world.keep_purse(0, PAYMENT, 200, Some(1)).unwrap();
    [0, 1, 2].into_iter().for_each(|phone| visit(&mut world, phone));
    let notes =
        |phone| world.wallet(phone).purses().iter().flat_map(|it| &it.notes).sum::<Amount>();
    assert!(notes(0) == PAYMENT && notes(2) <= PAYMENT);

    operator.suspend(&mut world, 1, true);
    let code = world.pay_from_purse(0, 1, 2550).unwrap();
    world.accept_notes(1, &code).unwrap();
    sync(&mut world, 1);
    assert_eq!(in_channel(&world, 1), BALANCE + 2550);
    let code = world.pay_from_purse(0, 1, 100).unwrap();
    assert_eq!(world.accept_notes(1, &code).err(), Some(AcceptError::Barred(Barrier::Suspended)));
    operator.suspend(&mut world, 1, false);
    world.finish();
}

#[test]
fn with_the_registrar_down_only_new_wallets_wait_and_a_new_book_learns_of_the_others() {
    let mut world = World::without_channels(Shape { phones: 2, ..Shape::default() });
    let operator = Operator::requiring_passes(&mut world);
    (0..2).for_each(|phone| operator.give(&mut world, phone, "firm"));
    world.open(0);
    reopen(&mut world, 0);
    operator.stop(&mut world);
    world.open(1);
    world.run_for(20_000);
    assert_eq!(refusal(&world, 1), Some("the registrar of passes does not answer"));
    assert_eq!(offer(&mut world, 0, 0, 2 * PAYMENT), Ok(()));

    let successor = Operator::requiring_passes(&mut world);
    assert_eq!(successor.pass(&world, 0).map(|it| it.tier), Some("basic".into()));
    assert_rest_of_day(&mut world, 0, 0);
    operator.suspend(&mut world, 0, true);
    operator.start(&mut world);
    visit(&mut world, 0);
    assert!(!world.wallet(0).pass().unwrap().is_suspended, "that key is revoked");
}
