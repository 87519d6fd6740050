//! Sales with both phones offline.

use tallyfern_sim::cheats::Job;
use tallyfern_sim::{Death, Disk, Party, Shape, World};
use tallyfern_wallet::phone::TransferStatus::{Deposited, Penalized};
use tallyfern_wallet::{AcceptError, Event, PurseError, PurseWish};
use tallyfern_wire::channel::{ChannelKind, Side};
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::purse::SealedTender;
use tallyfern_wire::{Amount, Height};

use crate::{BALANCE, shown, visit};

const BUYER: usize = 0;
const TRADER: usize = 1;
/// At the buyer's relay.
const NEIGHBOUR: usize = 2;
const PURSE: Amount = 5000;
const PRICE: Amount = 2550;
const BLOCKS: Height = 200;

fn market(bound_to: Option<usize>) -> World {
    let mut world = World::new(Shape::default());
    for trader in [TRADER, NEIGHBOUR] {
        world.open_till(trader, PURSE);
    }
    world.keep_purse(BUYER, PURSE, BLOCKS, bound_to).unwrap();
    sync(&mut world, BUYER);
    assert_eq!(in_purse(&world), PURSE);
    world
}

#[test]
fn a_purse_that_is_bound_to_a_dead_relay_holds_no_sync_up_and_is_filled_later() {
    let mut world = World::new(Shape::default());
    world.kill_relay(1);
    world.run_for(10_000);
    world.keep_purse(BUYER, PURSE, BLOCKS, Some(TRADER)).unwrap();
    let woke_ms = world.now_ms();
    sync(&mut world, BUYER);
    assert!(world.now_ms() - woke_ms < 4000 && in_purse(&world) == 0);
    world.start_relay(1);
    world.run_for(10_000);
    sync(&mut world, BUYER);
    assert_eq!(in_purse(&world), PURSE);
}

/// No longer than the wallet says that it needs.
fn sync(world: &mut World, phone: usize) {
    world.wake(phone);
    assert!(world.run_until(60_000, |world| world.wallet(phone).is_synced()));
    world.sleep(phone);
}

fn in_purse(world: &World) -> Amount {
    world.wallet(BUYER).purses().iter().flat_map(|it| &it.notes).sum()
}

fn sell(world: &mut World, trader: usize, price: Amount) -> SealedTender {
    let code = world.pay_from_purse(BUYER, trader, price).unwrap();
    assert_eq!(world.accept_notes(trader, &code).unwrap().face.amount, price);
    code
}

fn gain(world: &World, phone: usize) -> Amount {
    let received = |it: &Event| if let Event::Received { amount, .. } = it { *amount } else { 0 };
    world.events(phone).map(received).sum()
}

#[test]
fn a_wallet_keeps_no_more_notes_than_a_restore_brings_back_whole() {
    let mut world = World::new(Shape { phones: 9, ..Shape::default() });
    let keep = |world: &mut World, trader| {
        let payee = Some(world.wallet(trader).invoice().payee);
        let wish = PurseWish { amount: 64, sales: 64, step: 1, blocks: BLOCKS, payee };
        world.with_wallet(BUYER, |wallet| wallet.keep_purse(wish))
    };
    (1..6).for_each(|trader| keep(&mut world, trader).unwrap());
    assert_eq!(keep(&mut world, 6), Err(PurseError::TooManyNotesInAll(320)));
}

#[test]
fn a_trader_collects_notes_in_one_sync_though_the_buyer_stays_away() {
    for (trader, is_bound) in
        [(TRADER, false), (TRADER, true), (NEIGHBOUR, false), (NEIGHBOUR, true)]
    {
        let mut world = market(is_bound.then_some(trader));
        assert_eq!(shown!(world, BUYER, Saved), 0);
        let code = sell(&mut world, trader, PRICE);
        sell(&mut world, trader, PURSE - PRICE);
        assert_eq!(world.pay_from_purse(BUYER, trader, 1), Err(PurseError::Empty));
        let held = world.wallet(trader).holdings();
        assert_eq!(
            [held.accepted, held.unconfirmed],
            if is_bound { [PURSE, 0] } else { [0, PURSE] }
        );
        assert!(matches!(
            world.accept_notes(trader, &code),
            Err(AcceptError::AcceptedBefore { .. })
        ));
        sync(&mut world, trader);
        assert_eq!(gain(&world, trader), PURSE);
        let lacks_memo = |it: &Event| matches!(it, Event::Received { memo, .. } if memo.is_empty());
        assert!(!world.events(trader).any(lacks_memo));
        assert_eq!(world.accept_notes(trader, &code), Err(AcceptError::Collected));
        world.finish();
    }
}

#[test]
fn a_buyer_submits_notes_that_the_trader_never_scanned_and_refills_his_purse() {
    let mut world = market(None);
    world.pay_from_purse(BUYER, TRADER, PRICE).unwrap();
    sync(&mut world, BUYER);
    assert_eq!(in_purse(&world), PURSE);
    sell(&mut world, TRADER, PURSE);
    sync(&mut world, TRADER);
    assert_eq!(gain(&world, TRADER), PRICE + PURSE);
    world.finish();
}

#[test]
fn open_notes_over_the_cap_are_refused_and_come_back_if_the_buyer_withholds_them() {
    let mut world = market(None);
    world.open_till(TRADER, PRICE - 1);
    let code = world.pay_from_purse(BUYER, TRADER, PRICE).unwrap();
    assert!(matches!(world.accept_notes(TRADER, &code), Err(AcceptError::OverCap { .. })));
    assert_eq!(world.with_wallet(BUYER, |wallet| wallet.withhold_sale(0)), Ok(true));
    sync(&mut world, BUYER);
    sync(&mut world, TRADER);
    world.run_to_height(world.height() + BLOCKS + 1);
    sync(&mut world, BUYER);
    assert_eq!(world.wallet(BUYER).holdings().total(), BALANCE);
    world.finish();
}

#[test]
fn unspent_notes_come_back_at_once_if_open_and_else_at_their_cutoff() {
    for bound_to in [None, Some(TRADER)] {
        let mut world = market(bound_to);
        let cutoff = world.wallet(BUYER).purses()[0].cutoff;
        assert_eq!(world.wallet(BUYER).holdings().total(), BALANCE);
        world.keep_purse(BUYER, 0, BLOCKS, bound_to).unwrap();
        sync(&mut world, BUYER);
        assert_eq!(world.wallet(BUYER).balance().spendable == BALANCE, bound_to.is_none());
        world.run_to_height(cutoff + 1);
        sync(&mut world, BUYER);
        assert_eq!(world.wallet(BUYER).balance().spendable, BALANCE);
        assert_eq!(shown!(world, BUYER, Refunded), 0);
        world.finish();
    }
}

#[test]
fn a_purse_is_replaced_before_its_cutoff_and_delays_no_leave() {
    let mut world = market(None);
    let cutoff = world.wallet(BUYER).purses()[0].cutoff;
    world.run_to_height(cutoff - 10);
    assert_eq!(world.pay_from_purse(BUYER, TRADER, 1), Err(PurseError::Empty));
    sync(&mut world, BUYER);
    assert!(
        matches!(&world.wallet(BUYER).purses()[..], [only] if only.cutoff > cutoff + BLOCKS / 2)
    );
    assert_eq!(in_purse(&world), PURSE);
    world.leave(BUYER).unwrap();
    world.wake(BUYER);
    assert!(
        world.run_until(20_000, |world| !world.ledger().coins(&world.bank_key(BUYER)).is_empty())
    );
    world.finish();
}

#[test]
fn the_loser_of_a_double_spend_gets_the_rest_and_the_proof_however_late() {
    for is_late in [false, true] {
        let mut world = market(None);
        let largest = *world.wallet(BUYER).purses()[0].notes.last().unwrap();
        let code = world.pay_and_forget(BUYER, NEIGHBOUR, largest).unwrap();
        world.accept_notes(NEIGHBOUR, &code).unwrap();
        sell(&mut world, TRADER, largest + 100);
        let next = world.pay_and_forget(BUYER, TRADER, 1).unwrap();
        sync(&mut world, NEIGHBOUR);
        world.run_to_height(world.height() + if is_late { 2 * BLOCKS } else { 0 });
        sync(&mut world, TRADER);
        assert_eq!(
            [NEIGHBOUR, TRADER].map(|it| gain(&world, it)),
            [largest, if is_late { 0 } else { 100 }]
        );
        assert!(matches!(world.wallet(TRADER).lost_notes(), [only] if only.amount == largest));
        assert_eq!(world.wallet(TRADER).holdings().unconfirmed, 0);
        assert_eq!(world.accept_notes(TRADER, &next), Err(AcceptError::KnownCheat));
        world.finish();
    }
}

#[test]
fn a_restored_buyer_has_his_open_sale_though_his_diary_comes_late() {
    let spent = |world: &World| -> i64 {
        world.env.phone_stores[BUYER].payments.values().map(|it| -it.change()).sum()
    };
    let mut world = market(None);
    sell(&mut world, TRADER, PRICE);
    world.with_wallet(BUYER, |wallet| wallet.withhold_sale(0)).unwrap();
    sync(&mut world, BUYER);
    let before = spent(&world);
    (0..3).for_each(|tower| world.kill(Party::Tower(tower), Death::Crash));
    world.restore_from_seed(BUYER);
    world.wake(BUYER);
    world.run_for(5000);
    assert_eq!(spent(&world), 0);
    (0..3).for_each(|tower| world.start(Party::Tower(tower), Disk::Kept));
    assert!(world.run_until(60_000, |it| spent(it) > 0), "the sale is in no history");
    assert_eq!(spent(&world), before);
    sync(&mut world, TRADER);
    assert_eq!(gain(&world, TRADER), PRICE);
    let has_ended = |it: &World| it.wallet(BUYER).balance().sending == 0;
    assert!(world.run_until(60_000, has_ended));
    assert_eq!(spent(&world), before);
    world.finish();
}

#[test]
fn nothing_that_the_buyer_does_to_his_channel_takes_spent_notes_back() {
    let deeds: [fn(&mut World); 4] = [
        |world| world.close(BUYER).unwrap(),
        |world| world.restore_from_seed(BUYER),
        |world| world.take_over(BUYER),
        |world| assert!(world.steal(BUYER, Side::Guest)),
    ];
    for deed in deeds {
        let mut world = market(None);
        sell(&mut world, TRADER, PRICE);
        world.with_wallet(BUYER, |wallet| wallet.withhold_sale(0)).unwrap();
        deed(&mut world);
        world.wake(BUYER);
        world.run_to_height(world.height() + 60);
        sync(&mut world, TRADER);
        assert_eq!(gain(&world, TRADER), PRICE);
        world.finish();
    }
}

#[test]
fn an_old_file_that_is_restored_hands_back_no_note_that_was_spent_since() {
    let mut world = market(None);
    let old = world.env.phone_stores[BUYER].clone();
    sell(&mut world, TRADER, PRICE);
    world.run_copy(BUYER, old);
    assert!(matches!(world.pay_from_purse(BUYER, NEIGHBOUR, PRICE), Err(PurseError::Pay(_))));
    world.take_over(BUYER);
    world.wake(BUYER);
    world.run_to_height(world.height() + 20);
    sync(&mut world, TRADER);
    assert_eq!(gain(&world, TRADER), PRICE);
    world.finish();
}

#[test]
fn bound_notes_follow_a_trader_whose_relay_drains() {
    let mut world = market(Some(TRADER));
    sell(&mut world, TRADER, PRICE);
    world.set_status(1, RelayStatus::Draining);
    world.wake(TRADER);
    assert!(world.run_until(100_000, |it| it.wallet(TRADER).relay().0 == 0
        && it.wallet(TRADER).is_synced()));
    visit(&mut world, TRADER);
    sell(&mut world, TRADER, 700);
    assert_eq!(
        world.wallet(TRADER).holdings().unconfirmed,
        700,
        "her new relay has reserved nothing"
    );
    sync(&mut world, TRADER);
    assert_eq!(gain(&world, TRADER), PRICE + 700);
    world.finish();
}

#[test]
fn a_trader_waits_for_the_buyers_relay_to_come_back() {
    let mut world = market(None);
    sell(&mut world, TRADER, PRICE);
    world.kill_relay(0);
    world.wake(TRADER);
    assert!(!world.run_until(10_000, |world| world.wallet(TRADER).is_synced()));
    world.start_relay(0);
    assert!(world.run_until(30_000, |world| gain(world, TRADER) == PRICE));
    world.finish();
}

#[test]
fn a_trader_neither_moves_nor_leaves_with_notes_that_she_has_yet_to_submit() {
    let urges: [fn(&mut World); 2] =
        [|it| it.set_status(1, RelayStatus::Draining), |it| it.leave(TRADER).unwrap()];
    for urge in urges {
        let mut world = market(Some(TRADER));
        sell(&mut world, TRADER, PRICE);
        urge(&mut world);
        world.kill_relay(0);
        world.wake(TRADER);
        let has_gone = |it: &World| shown!(it, TRADER, Closing) > 0;
        assert!(!world.run_until(30_000, has_gone));
        world.start_relay(0);
        assert!(world.run_until(90_000, has_gone));
        assert_eq!(gain(&world, TRADER), PRICE);
        world.finish();
    }
}

/// With `--nocapture` it prints what a purse costs on such a link, and in a close.
#[test]
fn on_the_narrowest_link_letters_go_before_the_purse_and_a_sale_arrives_in_time() {
    let shape = Shape { phone_rtt_ms: 3000, phone_kbit_s: Some(8), ..Shape::default() };
    let mut world = World::new(shape);
    world.open_till(TRADER, PURSE);
    crate::hold(&mut world, NEIGHBOUR, BUYER, crate::LONG);
    let wish = PurseWish { blocks: 1000, ..PurseWish::of(PURSE) };
    world.with_wallet(BUYER, |wallet| wallet.keep_purse(wish)).unwrap();
    let mut seconds = Vec::new();
    let mut time = |world: &mut World, phone, limit_ms, is_done: fn(&World) -> bool| {
        let woke_ms = world.now_ms();
        world.wake(phone);
        assert!(world.run_until(limit_ms, is_done));
        seconds.push((world.now_ms() - woke_ms) / 1000);
    };
    time(&mut world, BUYER, 30_000, |world| gain(world, BUYER) > 0);
    time(&mut world, BUYER, 120_000, |world| in_purse(world) == PURSE);
    visit(&mut world, BUYER);
    sell(&mut world, TRADER, PRICE);
    time(&mut world, TRADER, 30_000, |world| gain(world, TRADER) == PRICE);
    time(&mut world, BUYER, 60_000, |world| in_purse(world) == PURSE);
    println!("a letter, the purse, a sale and the refill take {seconds:?} s");
    world.finish();
}

fn cost_of(deed: fn(&mut World), mut world: World) -> Amount {
    let before = world.wallet(BUYER).holdings().total();
    deed(&mut world);
    world.finish();
    before - world.wallet(BUYER).holdings().total()
}

#[test]
fn a_purse_of_open_notes_makes_a_close_no_dearer() {
    let cost = |world| cost_of(|it| it.close(BUYER).unwrap(), world);
    assert!(cost(market(None)) <= cost(World::new(Shape::default())));
}

#[test]
fn a_lost_phones_purse_comes_back_nearly_whole() {
    let cost = |world| cost_of(|it| it.restore_from_seed(BUYER), world);
    let more = cost(market(None)) - cost(World::new(Shape::default()));
    assert!(more <= PURSE / 10, "the purse costs {more}");
}

#[test]
fn no_server_is_sent_a_notes_secret_or_its_preimage_before_the_claim() {
    let mut world = World::new(Shape::default());
    let heard = std::rc::Rc::new(std::cell::RefCell::new(Vec::new()));
    let tapped = heard.clone();
    world.tap(move |frame, _| {
        if matches!(frame.from, Party::Phone(_)) {
            tapped.borrow_mut().extend_from_slice(&frame.bytes);
        }
        tallyfern_sim::Action::Pass
    });
    world.keep_purse(BUYER, PURSE, BLOCKS, None).unwrap();
    sync(&mut world, BUYER);
    let code = world.pay_from_purse(BUYER, TRADER, PRICE).unwrap();
    sync(&mut world, BUYER);
    let notes =
        code.open(&world.env.shape.seed_of(Party::Phone(TRADER)).payment_key()).unwrap().notes;
    let was_sent = |bytes: &[u8]| heard.borrow().windows(bytes.len()).any(|it| it == bytes);
    assert!(notes.iter().all(|it| was_sent(&it.secret.hash().0)));
    assert!(!notes.iter().any(|it| was_sent(&it.secret.payment_secret().preimage().0)));
    world.finish();
    assert!(!notes.iter().any(|it| was_sent(&it.secret.0)) && !was_sent(b"sale 0"));
}

#[test]
fn a_sale_is_paid_though_the_buyers_relay_is_retired_before_anybody_submits_it() {
    for submitter in [TRADER, BUYER] {
        let mut world = market(Some(TRADER));
        let code = world.pay_from_purse(BUYER, TRADER, PRICE).unwrap();
        if submitter == TRADER {
            world.accept_notes(TRADER, &code).unwrap();
        }
        world.set_status(0, RelayStatus::Retired);
        world.kill_relay(0);
        world.wake(TRADER);
        world.run_for(5000);
        world.sleep(TRADER);
        world.start_relay(0);
        world.run_for(5000);
        [submitter, TRADER].into_iter().for_each(|phone| sync(&mut world, phone));
        assert_eq!(gain(&world, TRADER), PRICE, "{submitter}");
        world.finish();
    }
}

#[test]
fn after_a_close_several_purses_come_back_before_their_expiry() {
    [PurseWish::USUAL_SALES, 8].into_iter().for_each(assert_three_purses_come_back);
}

fn assert_three_purses_come_back(sales: u8) {
    let world = close_with_three_purses(sales);
    let locked: Amount = world.wallet(BUYER).purses().iter().map(|it| it.locked).sum();
    assert!(locked < PURSE, "{locked} is still locked");
}

#[test]
fn after_a_close_the_balance_counts_no_notes_past_their_cutoff() {
    let world = close_with_three_purses(PurseWish::USUAL_SALES);
    assert_eq!(world.wallet(BUYER).holdings().purse, 0, "small notes are still counted");
}

/// Runs until 20 blocks past their cutoff.
fn close_with_three_purses(sales: u8) -> World {
    let mut world = World::new(Shape::default());
    for payee in [None, Some(TRADER), Some(NEIGHBOUR)] {
        let payee = payee.map(|it| world.wallet(it).invoice().payee);
        let wish = PurseWish { blocks: BLOCKS, payee, sales, ..PurseWish::of(PURSE) };
        world.with_wallet(BUYER, |wallet| wallet.keep_purse(wish)).unwrap();
        sync(&mut world, BUYER);
    }
    let cutoff = world.wallet(BUYER).purses()[2].cutoff;
    world.close(BUYER).unwrap();
    for wish in world.wallet(BUYER).purse_wishes().to_vec() {
        world.with_wallet(BUYER, |it| it.keep_purse(PurseWish { amount: 0, ..wish })).unwrap();
    }
    for height in (world.height()..).take(10).chain(cutoff..cutoff + 20) {
        world.run_to_height(height);
        // Each wake is a new process, and is over within a block.
        world.restart_phone(BUYER);
        world.wake(BUYER);
        world.run_for(1500);
        world.sleep(BUYER);
    }
    world
}

fn add_bound_purses(mut world: World) -> World {
    for trader in [TRADER, NEIGHBOUR] {
        let payee = Some(world.wallet(trader).invoice().payee);
        let wish =
            PurseWish { blocks: BLOCKS + 30 * trader as Height, payee, ..PurseWish::of(PURSE) };
        world.with_wallet(BUYER, |wallet| wallet.keep_purse(wish)).unwrap();
        sync(&mut world, BUYER);
    }
    world
}

/// The new phone stays online, and so takes each purse in by itself.
fn cost_of_restore(world: World) -> Amount {
    let restore = |world: &mut World| {
        world.restore_from_seed(BUYER);
        world.wake(BUYER);
        world.run_to_height(world.height() + 2 * BLOCKS);
        assert_eq!(world.wallet(BUYER).holdings().total(), world.wallet(BUYER).balance().spendable);
    };
    cost_of(restore, world)
}

#[test]
fn three_purses_of_a_lost_phone_each_cost_about_as_much_as_one() {
    let cost = |world| cost_of(|it| it.restore_from_seed(BUYER), world);
    let base = cost(World::new(Shape::default()));
    let [one, three] = [market(None), add_bound_purses(market(None))].map(|it| cost(it) - base);
    assert!(three <= 4 * one, "three purses cost {three}, and one {one}");
}

#[test]
fn purses_that_come_back_one_by_one_cost_a_restored_phone_next_to_nothing() {
    assert!(cost_of_restore(add_bound_purses(market(None))) < PURSE / 100);
}

#[test]
fn a_channel_is_spliced_for_its_purses() {
    let mut world = World::new(Shape::default());
    let kind = |world: &World, phone| world.wallet(phone).channel().unwrap().terms().kind;
    assert_eq!(kind(&world, BUYER), ChannelKind::Phone);

    world = add_bound_purses(world);
    [BUYER, TRADER].into_iter().for_each(|phone| sync(&mut world, phone));
    let kinds = [BUYER, TRADER].map(|phone| kind(&world, phone));
    assert_eq!(kinds, [ChannelKind::PrepaidPhone, ChannelKind::Phone]);
    assert!(cost_of_restore(world) < PURSE / 100);
}

#[test]
fn a_wallet_with_one_purse_keeps_the_usual_kind_of_channel() {
    assert_eq!(market(None).wallet(BUYER).channel().unwrap().terms().kind, ChannelKind::Phone);
}

#[test]
fn a_restored_wallet_with_several_purses_gets_its_relays_backup() {
    let mut world = add_bound_purses(market(None));
    world.restore_from_seed(BUYER);
    world.wake(BUYER);
    world.run_for(60_000);
    let delays =
        world.events(BUYER).filter(|it| matches!(it, Event::Delayed(_) | Event::Trouble(_)));
    assert_eq!(Vec::from_iter(delays), [] as [&Event; 0]);
}

#[test]
fn notes_that_a_penalty_has_paid_out_are_not_counted_again() {
    win_a_penalty_with_a_purse(false);
}

#[test]
fn notes_that_a_penalty_has_paid_out_are_not_counted_again_after_a_restore() {
    win_a_penalty_with_a_purse(true);
}

#[test]
fn a_penalty_that_towers_take_while_a_purse_sleeps_reverses_nothing() {
    for (asleep, is_down) in [(5, false), (40, true), (40, false), (BLOCKS + 200, false)] {
        let mut world = World::new(Shape::default());
        let revoked = Job::new(&world.hosted_channel(BUYER)).commitment(world.ledger());
        world.keep_purse(BUYER, 300_000, BLOCKS, Some(TRADER)).unwrap();
        sync(&mut world, BUYER);
        world.sleep(BUYER);
        is_down.then(|| world.kill_relay(0));
        world.env.chain.ledger.force(revoked).unwrap();
        world.run_to_height(world.height() + asleep);
        world.wake(BUYER);
        world.run_to_height(world.height() + 30);
        let lines = world.env.phone_stores[BUYER].transfers.values().filter(|it| it.amount != 0);
        let lines = Vec::from_iter(lines.map(|it| (it.status, it.amount)));
        assert!(matches!(lines[..], [(Deposited, _), (Penalized, _)]), "{asleep}: {lines:?}");
    }
}

fn win_a_penalty_with_a_purse(is_restored: bool) {
    let mut world = World::new(Shape::default());
    let revoked = Job::new(&world.hosted_channel(BUYER)).commitment(world.ledger());
    world.keep_purse(BUYER, 300_000, BLOCKS, Some(TRADER)).unwrap();
    sync(&mut world, BUYER);
    let capacity = world.wallet(BUYER).channel().unwrap().terms().capacity;
    world.kill_relay(0);
    world.env.chain.ledger.force(revoked).unwrap();
    world.wake(BUYER);
    for _ in 0..60 {
        world.run_for(2000);
        let holdings = world.wallet(BUYER).holdings();
        assert!((BALANCE..=capacity).contains(&holdings.total()), "{holdings:?}");
    }
    assert!(world.wallet(BUYER).holdings().total() > capacity - 5000);
    if is_restored {
        world.restore_from_seed(BUYER);
        world.wake(BUYER);
    }
    for blocks in [30, BLOCKS + 200] {
        world.run_to_height(world.height() + blocks);
        let lines = world.env.phone_stores[BUYER].transfers.values().filter(|it| it.amount != 0);
        let lines = Vec::from_iter(lines.map(|it| (it.status, it.amount)));
        let [(Deposited, _), (Penalized, won)] = lines[..] else { panic!("{lines:?}") };
        assert!(
            (capacity - 5000..=capacity).contains(&(BALANCE + won.cast_unsigned())),
            "{lines:?}"
        );
    }
}

#[test]
fn a_bound_purse_is_refilled_after_its_trader_has_left_a_retired_relay() {
    [true, false].into_iter().for_each(refill_past_a_retired_relay);
}

fn refill_past_a_retired_relay(still_runs: bool) {
    let mut world = market(Some(TRADER));
    sell(&mut world, TRADER, PRICE);
    sync(&mut world, TRADER);
    world.set_status(1, RelayStatus::Draining);
    world.wake(TRADER);
    assert!(world.run_until(120_000, |world| {
        let trader = world.wallet(TRADER);
        trader.relay().0 == 0 && trader.channel().is_some() && trader.is_synced()
    }));
    world.set_status(1, RelayStatus::Retired);
    world.run_for(5000);
    if !still_runs {
        world.kill_relay(1);
        world.run_for(20_000);
    }
    world.pay(BUYER, TRADER, 7, crate::LONG).unwrap();
    (0..3).for_each(|_| visit(&mut world, BUYER));
    assert_eq!(gain(&world, TRADER), PRICE + 7);
    assert_eq!(in_purse(&world), PURSE, "the purse is not refilled");
    sell(&mut world, TRADER, PURSE);
    assert!(world.run_until(60_000, |world| gain(world, TRADER) == PRICE + 7 + PURSE));
}
