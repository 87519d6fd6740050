mod covers;
mod meshes;
mod plans;
pub(crate) mod scene;

use tallyfern_channel::tx::payout;
use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::{Expiry, Opening};
use tallyfern_wire::Amount;
use tallyfern_wire::channel::Side;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::peer::ToPeer;

use crate::{AMOUNT, BALANCE, LONG, closers, hold, run_until_dropped, shown, visit};

#[test]
fn a_payee_with_too_little_room_is_paid_within_30_seconds_at_a_round_trip_of_two() {
    // Room for none of the payments or for some, and a wake at each moment of a block.
    for (phone_room, pause_ms) in
        [0, 2 * AMOUNT].into_iter().flat_map(|it| (0..8).map(move |at| (it, 250 * at)))
    {
        let mut world =
            World::new(Shape { phones: 2, phone_room, phone_rtt_ms: 2000, ..Shape::default() });
        (0..4).for_each(|_| _ = hold(&mut world, 0, 1, LONG));
        world.run_for(pause_ms);
        let woke_ms = world.now_ms();
        world.wake(1);
        let is_paid = world.run_until(60_000, |world| shown!(world, 1, Received) == 4);
        let waited_ms = world.now_ms() - woke_ms;
        assert!(is_paid && waited_ms <= 30_000, "{waited_ms} ms with a room of {phone_room}");
        world.finish();
    }
}

#[test]
fn a_relay_opens_a_trunk_for_a_debt_that_no_other_can_take() {
    let (large, relay_funds) = (2_000_000, Some(40_000_000));
    let (phone_balance, phone_room) = (2 * large, large);
    let mut world =
        World::new(Shape { phones: 2, phone_balance, phone_room, relay_funds, ..Shape::default() });
    let [payers, payees] = [0, 1].map(|relay| Party::Replica(relay, 0));
    let expiry = world.height() + 50;
    world.pay(0, 1, large, Expiry::At(expiry)).unwrap();
    visit(&mut world, 0);
    world.wake(1);
    run_until_dropped(&mut world, move |frame| {
        (frame.from, frame.to) == (payers, payees)
            && frame.messages().iter().any(|it| matches!(it, ToPeer::Verdict(..)))
    });
    // The one trunk that fits the payment closes, and the delivered payment's lock times out.
    world.partition(&[&[payers], &[payees]]);
    visit(&mut world, 1);
    world.kill_relay(1);
    world.run_to_height(expiry + 1);
    world.finish();
    assert!(world.rarities().contains(&"repayments by a relay"));
}

#[test]
fn a_trunk_closes_as_friends_though_its_hosts_last_revocation_was_lost() {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    let [host, guest] = [0, 1].map(|relay| Party::Replica(relay, 0));
    hold(&mut world, 0, 1, LONG);
    // State 1 adds the lock and state 2 settles it. The guest hears no end to that until the
    // link has broken over the farewell.
    let mut has_parted = false;
    world.tap(move |frame, _| {
        if has_parted || (frame.from, frame.to) != (host, guest) || frame.is_hello {
            return Action::Pass;
        }
        let mut messages = frame.messages();
        messages.retain(
            |it| !matches!(it, ToPeer::Step(_, step) if step.state == 2 && step.revocation.is_some()),
        );
        frame.set_messages(&messages);
        has_parted = messages.iter().any(|it| matches!(it, ToPeer::Farewell(..)));
        if has_parted { Action::Cut } else { Action::Pass }
    });
    visit(&mut world, 1);
    world.run_for(2000);
    visit(&mut world, 0);
    world.set_status(0, RelayStatus::Retired);
    assert!(world.run_until(60_000, |world| world.trunks(0, 1).is_empty()));
    world.finish();
    assert!(!closers(&world).contains(&guest));
}

#[test]
fn a_payment_between_two_phones_of_one_relay_follows_the_payee_that_leaves_it() {
    let mut world = World::new(Shape::default());
    hold(&mut world, 0, 2, LONG);
    visit(&mut world, 2);
    assert!(world.steal(2, Side::Host));
    hold(&mut world, 0, 2, LONG);
    world.wake(2);
    assert!(world.run_until(45_000, |world| shown!(world, 2, Received) == 2));
    world.finish();
}

/// Beside a coin of 70,000 for each phone, and a few more.
const FUNDS: Amount = 1_000_000;
const STRANGERS: usize = 300;

/// Each stranger brings `balance`, and asks for all the room that there is.
fn besieged(balance: Amount) -> World {
    let (phones, relay_funds) = (STRANGERS + 2, Some(FUNDS));
    let shape = Shape {
        phones,
        relays: 1,
        phone_room: 0,
        assures_room: false,
        relay_funds,
        ..Shape::default()
    };
    let mut world = World::without_channels(shape);
    for phone in 0..phones {
        let key = world.env.shape.seed_of(Party::Phone(phone)).coin_key().public();
        let (balance, room) = if phone < 2 { (BALANCE, 0) } else { (balance, 10_000_000_000) };
        let opening = Opening { coins: world.ledger().coins(&key), balance, room };
        world.with_wallet(phone, |wallet| wallet.open(opening)).unwrap();
        world.wake(phone);
        world.run_for(if phone < 2 { 8000 } else { 20 });
    }
    world.run_for(10_000);
    (0..phones).for_each(|phone| world.sleep(phone));
    world
}

#[test]
fn strangers_get_no_more_room_than_they_bring_and_leave_the_relay_funds_for_top_ups() {
    for (balance, most) in [(0, 20_000), (300_000, 300_000)] {
        let mut world = besieged(balance);
        let channels = (2..STRANGERS + 2).filter_map(|phone| world.wallet(phone).channel());
        let rooms: Vec<_> = channels.map(|channel| channel.state().balances.host).collect();
        assert_eq!(rooms.iter().max(), Some(&most));
        let capital = FUNDS + (STRANGERS as Amount + 7) * 70_000;
        assert!(rooms.iter().sum::<Amount>() < capital / 2);
        let relays_key = world.env.shape.seed_of(Party::Replica(0, 0)).coin_key().public();
        let left: Amount = world.ledger().coins(&relays_key).iter().map(|coin| coin.amount).sum();
        assert!(left > capital / 16, "{left} of {capital}");
        world.pay(0, 1, BALANCE / 2, LONG).unwrap();
        visit(&mut world, 0);
        world.wake(1);
        assert!(world.run_until(30_000, |world| shown!(world, 1, Received) == 1));
        assert_eq!(closers(&world), []);
    }
}

/// The payee has room for four payments, and is paid one at each wake. Gives each wait.
fn waits_ms(world: &mut World, wakes: usize) -> Vec<u64> {
    let wait_ms = |_| {
        let paid = shown!(world, 1, Received);
        hold(world, 0, 1, LONG);
        let woke_ms = world.now_ms();
        world.wake(1);
        assert!(world.run_until(30_000, |world| shown!(world, 1, Received) > paid));
        let wait_ms = world.now_ms() - woke_ms;
        assert!(world.run_until(30_000, |world| world.wallet(1).is_synced()));
        world.sleep(1);
        wait_ms
    };
    (0..wakes).map(wait_ms).collect()
}

#[test]
fn a_payee_that_is_running_out_of_room_is_topped_up_after_a_payment_and_none_waits() {
    let mut world = World::new(Shape { phones: 2, phone_room: 4 * AMOUNT, ..Shape::default() });
    let waits_ms = waits_ms(&mut world, 20);
    assert!(waits_ms.iter().all(|&ms| ms < 1000), "{waits_ms:?}");
    assert!((1..=2).contains(&shown!(world, 1, Spliced)));
    world.finish();
}

#[test]
fn a_relay_that_has_lent_its_share_gives_ahead_only_twice_what_a_payee_has_used() {
    let (phone_room, relay_funds) = (4 * AMOUNT, Some(1_500_000));
    let mut world =
        World::new(Shape { phones: 14, relays: 1, phone_room, relay_funds, ..Shape::default() });
    let room = |world: &World| world.wallet(1).channel().unwrap().state().balances.host;
    let mut used = 0;
    for _ in 0..12 {
        let left = room(&world) - AMOUNT;
        used += AMOUNT;
        assert!(waits_ms(&mut world, 1)[0] < 1000);
        if room(&world) != left {
            assert!(room(&world) <= 2 * std::mem::take(&mut used));
        }
        assert!(room(&world) >= AMOUNT, "the next payment would wait for a splice");
    }
    world.finish();
}

#[test]
fn a_relay_lends_no_room_ahead_beyond_its_share_or_while_blocks_are_full() {
    for is_flooded in [false, true] {
        let shape = Shape { phones: 3, relays: 1, phone_room: 4 * AMOUNT, ..Shape::default() };
        let relay_funds = (!is_flooded).then_some(0);
        let mut world = World::new(Shape { relay_funds, block_txs: 12, ..shape });
        is_flooded.then(|| world.flood(30, 4.0));
        // A relay with no phone awake does not follow the fees.
        world.wake(2);
        world.run_for(4000);
        waits_ms(&mut world, 4);
        assert_eq!(shown!(world, 1, Spliced), 0, "flooded: {is_flooded}");
    }
}

/// The relay has no coin left, and the channel no room that could pay a part of the fee.
fn assert_deposits(coins: u64) {
    let shape =
        Shape { phones: 1, relays: 1, phone_room: 0, relay_funds: Some(0), ..Shape::default() };
    let mut world = World::new(shape);
    let purse = world.env.shape.seed_of(Party::Replica(0, 0)).coin_key();
    for coin in world.ledger().coins(&purse.public()) {
        let away = payout(&[(coin, purse.clone())], None, &world.bank_key(0)).unwrap();
        assert!(world.confirm_instead(away));
    }
    world.run_to_height(world.height() + 5);
    (0..coins).for_each(|_| world.deposit(0, 100_000).unwrap());
    world.wake(0);
    let is_in = |world: &World| world.wallet(0).balance().spendable > BALANCE;
    assert!(world.run_until(120_000, is_in), "the deposit waits");
}

#[test]
fn control_a_deposit_of_one_coin_needs_none_of_the_relays() {
    assert_deposits(1);
}

#[test]
fn a_deposit_of_two_coins_needs_none_of_the_relays() {
    assert_deposits(2);
}

/// Towers say that the old channel is spent, at the height at which they lost the chain.
#[test]
fn a_payment_after_a_top_up_takes_no_height_from_towers_that_have_lost_the_chain() {
    const LIFE: u32 = 60;
    let (payer, payee) = (0, 1);
    let mut world = World::new(Shape { phones: 2, phone_room: 0, ..Shape::default() });
    hold(&mut world, payer, payee, LONG);
    let funding = world.hosted_channel(payee).terms().funding;
    world.wake(payee);
    assert!(world.run_until(10_000, |world| {
        matches!(world.ledger().output(funding), tallyfern_wire::chain::OutputStatus::Spent(_))
    }));
    world.sleep(payee);
    world.run_to_height(world.height() + 3);
    world.partition(&[&[Party::Chain], &[0, 1, 2].map(Party::Tower)]);
    world.run_to_height(world.height() + 25);

    let asked = world.height() + LIFE;
    world.pay(payee, payer, 100, Expiry::After(LIFE)).unwrap();
    world.wake(payee);
    world.run_for(3000);
    world.heal();
    assert!(world.run_until(10_000, |world| shown!(world, payee, Saved) == 1));
    let expiry = crate::common::last_expiry(&world, payee);
    assert!(expiry >= asked, "it expires {} blocks early", asked - expiry);
}
