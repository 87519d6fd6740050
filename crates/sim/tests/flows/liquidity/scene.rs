//! Worlds whose relays have only so much money, and what their users and operators do.

use std::sync::Arc;

use tallyfern_admin::Books;
use tallyfern_sim::{Party, Shape, World};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::treasury::WithdrawalOrder;
use tallyfern_wire::{Amount, Height, RelayId};

use crate::shown;

/// Promise 3.
pub const PROMISE_MS: u64 = 30_000;

/// Phones are rich, and start with no room.
pub fn shape(relays: u16, phones: usize, funds: Amount) -> Shape {
    Shape {
        relays,
        phones,
        relay_funds: Some(funds),
        phone_balance: 100_000_000,
        phone_room: 0,
        trunk_balance: 100_000_000_000,
        ..Shape::default()
    }
}

pub fn run_blocks(world: &mut World, blocks: Height) {
    world.run_to_height(world.height() + blocks);
}

pub fn fund(world: &mut World, relay: u16, coins: impl IntoIterator<Item = Amount>) {
    let key = world.env.shape.seed_of(Party::Replica(relay, 0)).coin_key().public();
    let grants = Vec::from_iter(coins.into_iter().map(|amount| (key, amount)));
    world.env.chain.ledger.faucet(&grants).unwrap();
}

fn linger(world: &mut World, phone: usize) {
    world.run_for(1500);
    world.sleep(phone);
}

#[track_caller]
pub fn assert_covered(world: &World) {
    let found = world.env.history.findings.iter().find(|it| it.check == "cover");
    assert_eq!(found, None, "seed {}: coins are promised twice", world.env.shape.seed);
}

/// Gives the sum of those that are saved.
pub fn offer(world: &mut World, from: usize, to: usize, amounts: &[Amount]) -> Amount {
    let before = world.events(from).count();
    let pay =
        |&amount: &Amount| (world.pay(from, to, amount, Expiry::After(20_000)).unwrap(), amount);
    let orders = Vec::from_iter(amounts.iter().map(pay));
    let answers = |world: &World| shown!(world, from, Saved) + shown!(world, from, Rejected);
    let all = answers(world) + amounts.len();
    world.wake(from);
    assert!(world.run_until(PROMISE_MS, |it| answers(it) >= all), "an offer has no answer");
    linger(world, from);
    assert_covered(world);
    let is_saved = |order| {
        let mut events = world.events(from).skip(before);
        events.any(|it| matches!(it, Event::Saved { id, .. } if *id == order))
    };
    orders.into_iter().filter(|it| is_saved(it.0)).map(|it| it.1).sum()
}

/// Offers ever smaller payments, and gives the sum that is saved.
pub fn fill(world: &mut World, payer: usize, payee: usize) -> Amount {
    offer(world, payer, payee, &Vec::from_iter((10..24).rev().map(|bits| 1 << bits)))
}

/// After a rejection, once the relays have had time to take their idle trunks' money back.
#[track_caller]
pub fn offer_again(world: &mut World, from: usize, to: usize, amounts: &[Amount]) {
    let mut rest = amounts;
    for _ in 0..2 {
        let mut saved = offer(world, from, to, rest);
        while let Some(left) = rest.first().and_then(|&it| saved.checked_sub(it)) {
            (saved, rest) = (left, &rest[1..]);
        }
        if rest.is_empty() {
            return;
        }
        run_blocks(world, 15);
    }
    panic!("{} payments are rejected twice", rest.len());
}

pub fn received(world: &World, phone: usize) -> Amount {
    let amount = |it: &Event| if let Event::Received { amount, .. } = it { *amount } else { 0 };
    world.events(phone).map(amount).sum()
}

/// The payee wakes, and must get `amount` in time.
#[track_caller]
pub fn collect(world: &mut World, payee: usize, amount: Amount) {
    collect_within(world, payee, amount, PROMISE_MS);
}

#[track_caller]
pub fn collect_within(world: &mut World, payee: usize, amount: Amount, wait_ms: u64) {
    let all = received(world, payee) + amount;
    world.wake(payee);
    let is_paid = world.run_until(wait_ms, |it| received(it, payee) >= all);
    let (seed, height) = (world.env.shape.seed, world.height());
    let lacks = all.saturating_sub(received(world, payee));
    if !is_paid {
        let is_late = world.run_until(10 * PROMISE_MS, |it| received(it, payee) >= all);
        let end = if is_late { format!("until {}", world.height()) } else { "at all".into() };
        panic!("seed {seed}, block {height}: phone {payee} is not paid {lacks} of {amount} {end}");
    }
    linger(world, payee);
}

#[track_caller]
pub fn pay(world: &mut World, from: usize, to: usize, amounts: &[Amount]) {
    let saved = offer(world, from, to, amounts);
    assert_eq!(saved, amounts.iter().sum::<Amount>(), "a payment is rejected");
    collect(world, to, saved);
}

/// The payee loses coverage once its relay has proposed a claim lock, so the trunk's lock stands.
pub fn vanish_in_mid_claim(world: &mut World, payee: usize) {
    world.wake(payee);
    let is_claiming = |it: &World| !it.hosted_channel(payee).newest_state().claims.is_empty();
    assert!(world.run_until(PROMISE_MS, is_claiming), "no claim begins");
    world.vanish(payee);
}

/// For all that `books` allow. Tells whether that is anything.
pub fn order_withdrawal(world: &mut World, relay: u16, books: &Books) -> bool {
    let Some(coin) = books.quiet_coin.filter(|_| books.withdrawable > 0) else { return false };
    let (amount, to) = (books.withdrawable, Secret([9; 32]).coin_key().public());
    let order = WithdrawalOrder { relay: RelayId(relay), amount, to, coin: coin.outpoint };
    Arc::make_mut(&mut world.env.directory).treasury.withdrawals = vec![order];
    world.set_status(relay, world.env.directory.status(order.relay));
    true
}

/// Gives the amount.
pub fn withdraw_all(world: &mut World, relay: u16) -> Amount {
    let books = world.relay_books(relay);
    order_withdrawal(world, relay, &books).then(|| run_blocks(world, 8));
    books.withdrawable
}

#[track_caller]
pub fn assert_idle(world: &mut World, blocks: Height) {
    let (seed, start) = (world.env.shape.seed, world.height());
    run_blocks(world, blocks);
    let txs = (start + 1..=world.height()).flat_map(|it| world.ledger().block(it).unwrap().txs);
    let count = txs.filter(|it| !it.is_coinbase()).count();
    assert_eq!(count, 0, "seed {seed}: idle relays make transactions after block {start}");
}
