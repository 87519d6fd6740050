//! Channels, closes and splices cost a stranger nothing, so the relay bounds what they cost it.

mod large_top_ups;

use std::ops::Range;

use bitcoin::OutPoint;
use tallyfern_channel::Channel;
use tallyfern_sim::cheats::{Job, say};
use tallyfern_sim::{Party, Shape, World};
use tallyfern_tower::Quotas;
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::channel::SPLICE_FEE;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::deadlines::DEFAULT_EXPIRY_BLOCKS;
use tallyfern_wire::diary::{DiaryKey, DiaryPage, MIN_PAGE_BYTES, PageId, PageUpload};
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::envelope::{Envelope, PairKey, Record, RecordKind};
use tallyfern_wire::forwarding::{Bucket, Forwarding};
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{ToPhone, ToRelay, Upload};
use tallyfern_wire::stamp::{Parcel, RecordHash};
use tallyfern_wire::tower::ToTower;
use tallyfern_wire::{Amount, GroupId, RelayId};

use crate::handset::Handset;
use crate::letters::made_up;
use crate::scene::*;
use crate::tools::{in_mempool, purse};

/// The default, for a relay with few funds.
const BOUND: Amount = 100_000;
/// More than an opening and its close cost.
const ONE_MORE: Amount = 1500;

fn metered(shape: Shape) -> World {
    let (relay_funds, trunk_balance) = (Some(2_000_000), 100_000);
    World::new(Shape { relay_funds, trunk_balance, phone_room: 0, assures_room: false, ..shape })
}

/// Strangers, each with a new key, open and close until one is refused. Gives how many got a channel.
fn churn_at(world: &mut World, relay: u16, strangers: Range<usize>) -> usize {
    let is_taken = |&number: &usize| {
        let mut stranger = Handset::new(world, number, relay);
        let Some(channel) = stranger.open(world, 0, 0) else { return false };
        let commitment = Job::new(&channel).commitment(world.ledger());
        world.env.chain.ledger.submit(commitment).unwrap();
        stranger.hang_up(world);
        pass_blocks(world, 4);
        true
    };
    strangers.take_while(is_taken).count()
}

fn pass_the_bound(world: &mut World) {
    assert!(churn_at(world, 0, 0..400) < 400, "it takes every stranger");
}

/// How many closes leave the meter a few short of its bound.
fn nearly_all() -> usize {
    churn_at(&mut metered(shape(1)), 0, 0..400) - 3
}

fn pass_a_day(world: &mut World) {
    world.mine(DEFAULT_EXPIRY_BLOCKS + DEFAULT_EXPIRY_BLOCKS / 24);
    world.run_for(20_000);
}

fn fail_over(world: &mut World) {
    world.kill_relay(0);
    world.start_relay(0);
    world.run_for(10_000);
}

fn count(world: &World, phone: usize, event: fn(&Event) -> bool) -> usize {
    world.events(phone).filter(|it| event(it)).count()
}

fn is_opened(event: &Event) -> bool {
    *event == Event::Opened
}

#[test]
fn strangers_closes_cost_no_more_than_the_bound_across_new_leaders_and_for_each_day() {
    let mut world = metered(shape(1));
    for day in 0..2 {
        pass_blocks(&mut world, 10);
        let before = purse(&world);
        for leader in 0..8 {
            let first = 1000 * day + 40 * leader;
            churn_at(&mut world, 0, first..first + 40);
            fail_over(&mut world);
        }
        let loss = before - purse(&world);
        assert!((BOUND - ONE_MORE..BOUND * 11 / 10).contains(&loss), "{loss} on day {day}");
        pass_a_day(&mut world);
    }
}

#[test]
fn closes_that_strangers_only_announce_count_once_the_relay_has_published() {
    let mut world = metered(shape(1));
    churn_at(&mut world, 0, 0..nearly_all());
    for number in 500..508 {
        let mut stranger = Handset::new(&mut world, number, 0);
        stranger.open(&mut world, 0, 0).unwrap();
        stranger.say(&mut world, ToRelay::Closing);
    }
    pass_blocks(&mut world, 2);
    world.mine(DEFAULT_EXPIRY_BLOCKS / 24);
    pass_blocks(&mut world, 20);
    assert_eq!(churn_at(&mut world, 0, 600..601), 0);
}

#[test]
fn a_funding_that_was_only_signed_earns_no_place_past_the_bound() {
    let mut world = metered(shape(1));
    let mut stranger = Handset::new(&mut world, 500, 0);
    stranger.connect(&mut world, None);
    stranger.ask_for_channel(&mut world, 0, 0).unwrap();
    pass_a_day(&mut world);
    pass_the_bound(&mut world);
    assert!(stranger.open(&mut world, 0, 0).is_none());
}

#[test]
fn past_the_bound_a_phone_whose_channel_lasted_a_day_closes_and_gets_another() {
    let mut world = metered(shape(1));
    pass_a_day(&mut world);
    pass_the_bound(&mut world);
    let opened = count(&world, PAYER, is_opened);
    world.wake(PAYER);
    world.close(PAYER).unwrap();
    wait(&mut world, |world| count(world, PAYER, is_opened) > opened);
}

#[test]
fn past_the_bound_a_new_payee_is_still_topped_up_in_time() {
    let mut world = metered(shape(1));
    pass_the_bound(&mut world);
    world.pay(PAYER, PAYEE, AMOUNT, Expiry::After(43_200)).unwrap();
    visit(&mut world, PAYER);
    world.wake(PAYEE);
    assert!(world.run_until(30_000, |world| shows(world, PAYEE, is_received)));
}

/// Gives whether the payee has it within 30 s.
fn is_paid(world: &mut World, payer: usize, amount: Amount) -> bool {
    let before = count(world, PAYEE, is_received);
    world.pay(payer, PAYEE, amount, Expiry::After(43_200)).unwrap();
    visit(world, payer);
    world.wake(PAYEE);
    let is_paid = world.run_until(30_000, |world| count(world, PAYEE, is_received) > before);
    world.run_for(2000);
    world.sleep(PAYEE);
    is_paid
}

fn sell_past_the_bound(sales: usize) {
    let mut world = metered(Shape { phone_balance: 2 * START, ..shape(1) });
    pass_the_bound(&mut world);
    for sale in 0..sales {
        assert!(is_paid(&mut world, PAYER, 100_000), "sale {sale} waits");
    }
}

#[test]
fn past_the_bound_a_merchant_is_topped_up_for_each_of_six_sales() {
    sell_past_the_bound(6);
}

#[test]
fn past_the_bound_a_merchant_is_topped_up_for_each_of_ten_sales() {
    sell_past_the_bound(10);
}

/// The payee takes a top-up for each of these letters, which a peer has made up and then withdraws.
fn lure(world: &mut World, amounts: &[Amount]) {
    let (peer, home) = (RELAY, Party::Replica(1, 0));
    for &amount in amounts {
        let (invoice, expiry) = (world.wallet(PAYEE).invoice(), world.height() + life(970));
        let letter = made_up(world, &invoice, amount as u32, amount, expiry);
        let ToPeer::Notice { face, .. } = letter else { unreachable!() };
        assert!(say(&mut world.env, peer, home, &letter));
        world.wake(PAYEE);
        wait(world, |world| {
            world.wallet(PAYEE).channel().is_some_and(|it| it.state().balances.host >= amount)
        });
        world.run_for(2000);
        world.sleep(PAYEE);
        assert!(say(&mut world.env, peer, home, &ToPeer::Withdrawn(face.hash)));
        world.run_for(100);
    }
}

/// The second relay, which is the payee's, has this much and is past its bound.
fn past_the_payees_bound(relay_funds: Amount) -> World {
    let (relay_funds, trunk_balance) = (Some(relay_funds), 1_000_000);
    let shape = Shape { relay_funds, trunk_balance, phone_room: 0, ..shape(2) };
    let mut world = World::new(Shape { phones: 4, assures_room: false, ..shape });
    assert!(churn_at(&mut world, 1, 0..600) < 600);
    world
}

/// Another phone waits for more room than the payee's relay can give.
fn run_short_after_two_hours(world: &mut World) {
    world.mine(DEFAULT_EXPIRY_BLOCKS / 12);
    pass_blocks(world, 10);
    let (invoice, expiry) = (world.wallet(3).invoice(), world.height() + life(970));
    let letter = made_up(world, &invoice, 0, 10_000_000, expiry);
    assert!(say(&mut world.env, RELAY, Party::Replica(1, 0), &letter));
    world.wake(3);
}

#[test]
fn past_the_bound_made_up_letters_do_not_use_up_a_payees_top_ups() {
    let mut world = past_the_payees_bound(3_000_000);
    lure(&mut world, &[1, 20_002, 40_005]);
    assert!(is_paid(&mut world, 3, 95_000), "the payee gets no more room today");
}

#[test]
fn past_the_bound_a_payee_whose_channel_its_relay_took_back_gets_another() {
    let mut world = past_the_payees_bound(3_000_000);
    lure(&mut world, &[1_000_000]);
    let channel = own_channel(&world, PAYEE);
    run_short_after_two_hours(&mut world);
    pass_blocks(&mut world, 100);
    assert!(is_spent(&world, &channel));
    churn_at(&mut world, 1, 1000..1600);
    fail_over(&mut world);
    world.wake(PAYEE);
    world.run_for(30_000);
    let wallet = world.wallet(PAYEE);
    assert!(wallet.channel().is_some() && wallet.relay() == RelayId(1), "it is turned away");
}

/// It has the payee's keys, and its hellos are numbered past the payee's.
fn payees_double(world: &mut World) -> Handset {
    let mut stranger = Handset::new(world, 2000, 1);
    stranger.seed = world.env.shape.seed_of(Party::Phone(PAYEE));
    (0..10).for_each(|_| stranger.dial(world, None));
    stranger
}

fn gets_a_channel(stranger: &mut Handset, world: &mut World) -> bool {
    stranger.connect(world, None);
    stranger.ask_for_channel(world, 0, 0).is_some()
}

/// Past the bound, the payee's relay has just offered its commitment to take a top-up back. Gives a
/// revoked state of that channel with a claim lock.
fn in_a_take_back() -> (World, Channel) {
    let mut world = past_the_payees_bound(3_000_000);
    lure(&mut world, &[1_000_000]);
    world.pay(3, PAYEE, 20_000, Expiry::After(43_200)).unwrap();
    visit(&mut world, 3);
    world.wake(PAYEE);
    wait(&mut world, |world| shows(world, PAYEE, is_pending));
    let revoked = own_channel(&world, PAYEE);
    assert_eq!(revoked.publishable().state.claims.len(), 1);
    wait(&mut world, |world| shows(world, PAYEE, is_received));
    world.run_for(2000);
    world.sleep(PAYEE);
    run_short_after_two_hours(&mut world);
    assert!(world.run_until(200_000, |world| in_mempool(world, revoked.terms().funding).is_some()));
    world.env.chain.is_mining = false;
    (world, revoked)
}

#[test]
fn past_the_bound_a_take_back_earns_another_channel_only_once_it_is_final() {
    let (mut world, _) = in_a_take_back();
    let stranger = &mut payees_double(&mut world);
    assert!(!gets_a_channel(stranger, &mut world), "it can still publish a revoked state");
    world.env.chain.is_mining = true;
    pass_blocks(&mut world, 3);
    assert!(churn_at(&mut world, 1, 1000..1600) < 600);
    assert!(gets_a_channel(stranger, &mut world));
}

#[test]
fn past_the_bound_a_stranger_that_beats_a_take_back_with_a_revoked_state_gets_no_other_channel() {
    let (mut world, revoked) = in_a_take_back();
    let preimage = payment_secret(&world, 3, 0).preimage();
    // Its commitment, and then its second stage.
    for _ in 0..2 {
        let tx = Job::new(&revoked).knowing(&[preimage]).commitment(world.ledger());
        world.env.chain.ledger.force(tx).unwrap();
        world.mine(1);
    }
    world.env.chain.is_mining = true;
    pass_blocks(&mut world, 10);
    assert!(churn_at(&mut world, 1, 1000..1600) < 600);
    let stranger = &mut payees_double(&mut world);
    assert!(!gets_a_channel(stranger, &mut world), "it can burn another reserve");
}

#[test]
fn a_deep_reorg_neither_empties_the_loss_meter_nor_counts_a_close_twice() {
    for is_dropped in [false, true] {
        let (mut world, closes) = (metered(shape(1)), nearly_all());
        churn_at(&mut world, 0, 0..closes);
        let undone = if is_dropped { world.reorg_and_drop(90) } else { world.reorg(90) };
        assert!(undone.len() > 20);
        fail_over(&mut world);
        undone.into_iter().for_each(|tx| _ = world.env.chain.ledger.submit(tx));
        pass_blocks(&mut world, 100);
        assert_eq!(churn_at(&mut world, 0, 500..600), 3, "dropped: {is_dropped}");
    }
}

/// Both the void channel and the one that it had replaced then close.
#[test]
fn past_the_bound_an_old_phone_whose_splice_a_deep_reorg_makes_void_gets_another_channel() {
    let mut world = metered(shape(1));
    pass_a_day(&mut world);
    pass_the_bound(&mut world);
    let (old, before) = (own_channel(&world, PAYEE), world.height());
    assert!(is_paid(&mut world, PAYER, AMOUNT));
    let splice = spender(&world, old.terms().funding).unwrap();
    pass_blocks(&mut world, 3);
    world.reorg_and_drop(world.height() - before);
    assert!(world.confirm_instead(world.respend(&splice).unwrap()));
    pass_blocks(&mut world, 20);
    assert!(is_spent(&world, &old));
    let opened = count(&world, PAYEE, is_opened);
    world.wake(PAYEE);
    let has_another = |world: &World| count(world, PAYEE, is_opened) > opened;
    assert!(world.run_until(400_000, has_another), "it is turned away");
}

#[test]
fn a_top_up_that_was_taken_back_does_not_cost_a_payee_its_next_channel() {
    let (relay_funds, trunk_balance) = (Some(10_000_000), 1_000_000);
    let shape = Shape { relay_funds, trunk_balance, phone_room: 0, ..shape(2) };
    let mut world = World::new(Shape { phones: 4, phone_balance: 100_000_000, ..shape });
    // Only an empty channel is closed early.
    let balance = |world: &World| world.wallet(PAYEE).channel().unwrap().state().balances.guest;
    world.withdraw(PAYEE, balance(&world) - SPLICE_FEE).unwrap();
    world.wake(PAYEE);
    wait(&mut world, |world| balance(world) == 0);
    world.sleep(PAYEE);
    lure(&mut world, &[7_000_000]);
    let first = own_channel(&world, PAYEE);
    assert!(world.run_until(120_000, |world| is_spent(world, &first)));
    world.wake(PAYEE);
    world.run_for(100_000);
    world.sleep(PAYEE);

    // It sleeps for five minutes in the top-up for a true payment.
    let next = world.wallet(PAYEE).channel().unwrap().clone();
    assert_eq!((next.state().number, next.state().balances.guest), (0, 0));
    (0..40).for_each(|_| _ = world.pay(3, PAYEE, 75_000, Expiry::After(43_200)).unwrap());
    visit(&mut world, 3);
    world.wake(PAYEE);
    wait(&mut world, |world| in_mempool(world, next.terms().funding).is_some());
    world.sleep(PAYEE);
    pass_blocks(&mut world, 150);
    let topped_up = OutPoint::new(spender(&world, next.terms().funding).unwrap().compute_txid(), 0);
    assert!(spender(&world, topped_up).is_none(), "it is closed within minutes");
}

#[test]
fn a_payee_that_is_in_touch_gives_a_lapsed_top_up_back_and_keeps_its_channel() {
    let (relay_funds, trunk_balance) = (Some(10_000_000), 1_000_000);
    let mut world = World::new(Shape { relay_funds, trunk_balance, phone_room: 0, ..shape(2) });
    lure(&mut world, &[7_000_000]);
    world.wake(PAYEE);
    world.run_for(100_000);
    for _ in 0..3 {
        world.sleep(PAYEE);
        world.mine(1800);
        pass_blocks(&mut world, 10);
        world.wake(PAYEE);
        world.run_for(30_000);
        assert!(world.wallet(PAYEE).closes().next().is_none(), "its channel is closed");
    }
    assert!(world.hosted_channel(PAYEE).state().balances.host < 100_000);
}

#[test]
fn a_made_up_letter_does_not_cost_an_honest_payee_its_channel() {
    let (relay_funds, trunk_balance) = (Some(10_000_000), 1_000_000);
    let mut world = World::new(Shape { relay_funds, trunk_balance, phone_room: 0, ..shape(2) });
    lure(&mut world, &[7_000_000]);
    let channel = own_channel(&world, PAYEE);
    pass_blocks(&mut world, 100);
    assert!(!is_spent(&world, &channel), "its channel is closed");
}

/// Nobody cheats. The payee's coverage ends in its top-up, and the payment expires meanwhile.
#[test]
fn a_short_relay_keeps_the_channel_of_a_payee_whose_payment_has_expired() {
    let relay_funds = Some(10_000_000);
    let shape = Shape { relay_funds, phone_room: 0, phone_balance: 100_000_000, ..shape(1) };
    let mut world = World::new(shape);
    let first = own_channel(&world, PAYEE);
    world.pay(PAYER, PAYEE, 3_000_000, Expiry::After(life(30))).unwrap();
    visit(&mut world, PAYER);
    world.wake(PAYEE);
    wait(&mut world, |world| in_mempool(world, first.terms().funding).is_some());
    world.sleep(PAYEE);
    pass_blocks(&mut world, 100);
    let topped_up =
        OutPoint::new(spender(&world, first.terms().funding).unwrap().compute_txid(), 0);
    assert!(spender(&world, topped_up).is_none(), "its channel is closed");
}

#[test]
fn a_payee_that_sleeps_for_three_hours_in_a_lapsed_top_up_keeps_its_channel() {
    let (relay_funds, trunk_balance) = (Some(10_000_000), 1_000_000);
    let mut world = World::new(Shape { relay_funds, trunk_balance, phone_room: 0, ..shape(2) });
    lure(&mut world, &[7_000_000]);
    let channel = own_channel(&world, PAYEE);
    world.mine(DEFAULT_EXPIRY_BLOCKS / 8);
    pass_blocks(&mut world, 10);
    assert!(!is_spent(&world, &channel), "its channel is closed");
}

#[test]
fn one_phone_that_closes_in_a_loop_waits_ever_longer() {
    let mut world = metered(shape(1));
    let (mut phone, mut closes) = (Handset::new(&mut world, 500, 0), 0);
    // Twenty hours, in which it tries until it is refused and then each hour.
    for _ in 0..20 {
        while let Some(channel) = phone.open(&mut world, 0, 0) {
            let commitment = Job::new(&channel).commitment(world.ledger());
            world.env.chain.ledger.submit(commitment).unwrap();
            phone.hang_up(&mut world);
            pass_blocks(&mut world, 4);
            closes += 1;
            assert!(closes <= 15, "it is not held back");
        }
        phone.hang_up(&mut world);
        world.mine(DEFAULT_EXPIRY_BLOCKS / 24);
        pass_blocks(&mut world, 2);
    }
    assert_eq!(closes, 15);
}

/// No other relay serves.
#[test]
fn a_user_that_closes_unused_channels_still_gets_another() {
    let mut world = world();
    world.wake(PAYEE);
    for _ in 0..6 {
        let opened = count(&world, PAYEE, is_opened);
        world.close(PAYEE).unwrap();
        let has_another = |world: &World| count(world, PAYEE, is_opened) > opened;
        assert!(world.run_until(200_000, has_another), "it has no channel after {opened}");
    }
}

/// The top-up is over a quarter of the relay's coins, as most of its money is in a trunk.
#[test]
fn a_lapsed_top_up_that_is_small_beside_the_trunks_closes_no_channel() {
    let (relay_funds, trunk_balance) = (Some(2_000_000), 1_000_000);
    let shape = Shape { relay_funds, trunk_balance, phone_room: 0, ..shape(2) };
    let mut world = World::new(Shape { assures_room: false, ..shape });
    lure(&mut world, &[400_000]);
    let channel = own_channel(&world, PAYEE);
    let key = world.env.shape.seed_of(Party::Replica(1, 0)).coin_key().public();
    let coins: Amount = world.ledger().coins(&key).iter().map(|it| it.amount).sum();
    assert!(channel.state().balances.host > coins / 4, "the relay has {coins} in coins");
    pass_a_day(&mut world);
    assert_eq!(world.env.history.commitments.len(), 0);
}

#[test]
fn a_strangers_free_splices_end_soon_after_the_bound() {
    let mut world = metered(shape(1));
    let mut stranger = Handset::new(&mut world, 500, 0);
    let mut channel = stranger.open(&mut world, 0, 0).unwrap();
    let mut splices = 0;
    loop {
        stranger.connect(&mut world, Some(&channel));
        let Some((next, splice)) = stranger.try_splice(&mut world, &channel) else { break };
        world.env.chain.ledger.submit(splice).unwrap();
        pass_blocks(&mut world, 3);
        (channel, splices) = (next, splices + 1);
        assert!(splices <= 200, "it is never refused");
    }
    assert!(splices > 100, "{splices}");
}

/// Each holds the relay's coins in an opening that it never funds. Gives what that costs the relay.
fn leave_unfunded(world: &mut World, strangers: Range<usize>) -> Amount {
    let before = purse(world);
    world.env.chain.is_mining = false;
    for number in strangers {
        let mut stranger = Handset::new(world, number, 0);
        stranger.connect(world, None);
        let is_refused = stranger.ask_for_channel(world, 0, 0).is_none();
        stranger.hang_up(world);
        pass_blocks(world, is_refused.into());
    }
    pass_blocks(world, 40);
    before - purse(world)
}

/// The meter does not count cuts. But only a funding that confirms joins coins again.
#[test]
fn strangers_that_never_fund_cannot_have_a_relay_cut_its_coins_again_and_again() {
    // With ample funds it cuts 2,048 coins. With few, the cuts stay far within the bound.
    for (funds, first_cost) in [(2_000_000_000, 80_000..90_000), (20_000_000, 1..BOUND / 20)] {
        let shape = Shape { relay_funds: Some(funds), phone_room: 0, ..shape(1) };
        let mut world = World::new(Shape { assures_room: false, ..shape });
        let cost = leave_unfunded(&mut world, 0..80);
        assert!(first_cost.contains(&cost), "{cost} of {funds}");
        fail_over(&mut world);
        let again = leave_unfunded(&mut world, 80..160) + leave_unfunded(&mut world, 160..240);
        assert!(again < 500, "{again} more of {funds}");
    }
}

#[test]
fn the_victims_of_a_mass_breach_all_move_in_though_strangers_have_used_up_most_of_the_bound() {
    let crowded = || metered(Shape { phones: 20, ..shape(2) });
    let (mut world, closes) = (crowded(), churn_at(&mut crowded(), 1, 0..600));
    assert!(closes < 600);
    churn_at(&mut world, 1, 0..closes - 2);
    let victims = Vec::from_iter((0..20).step_by(2));
    let revoked = Vec::from_iter(victims.iter().map(|&it| world.hosted_channel(it)));
    for &victim in &victims {
        world.pay(victim, victim + 1, 100, Expiry::After(43_200)).unwrap();
        visit(&mut world, victim);
    }
    world.kill_relay(0);
    abscond(&mut world, &revoked, &[]);
    pass_blocks(&mut world, 5);
    victims.iter().for_each(|&it| world.wake(it));
    let has_moved = |world: &World, it: usize| {
        world.wallet(it).relay().0 == 1 && world.wallet(it).channel().is_some()
    };
    assert!(world.run_until(200_000, |world| victims.iter().all(|&it| has_moved(world, it))));
    pass_blocks(&mut world, 5);
    assert!(Handset::new(&mut world, 900, 1).open(&mut world, 0, 0).is_some());
}

#[test]
fn with_no_setting_every_phone_of_a_relay_can_close_on_its_first_day_and_come_back() {
    let (phones, relay_funds) = (150, Some(10_000_000));
    let shape = Shape { phones, relay_funds, phone_room: 0, assures_room: false, ..shape(1) };
    let mut world = World::new(shape);
    for phone in 0..phones {
        let opened = count(&world, phone, is_opened);
        world.wake(phone);
        world.close(phone).unwrap();
        wait(&mut world, |world| count(world, phone, is_opened) > opened);
        world.sleep(phone);
    }
}

/// Each stranger sends 1.5 MB of junk through the relay, whose quota at a tower is 1 MB. The last
/// sends single records, which leave no gap.
fn assert_guarded_after_junk(strangers: usize, is_funded: bool) {
    let tower_quotas = Quotas { relay_bytes: 1_000_000, ..Quotas::UNLIMITED };
    let mut world = World::new(Shape { tower_quotas, ..shape(1) });
    crate::quotas::withhold_grants(&mut world);
    for number in 0..strangers {
        let mut stranger = Handset::new(&mut world, number, 0);
        if is_funded {
            stranger.open(&mut world, 0, 0).unwrap();
        } else {
            stranger.connect(&mut world, None);
            stranger.ask_for_channel(&mut world, 0, 0).unwrap();
        }
        let ticket = stranger.expect(&mut world, |it| matches!(it, ToPhone::Ticket(_)));
        let ToPhone::Ticket(ticket) = ticket else { unreachable!() };
        let pair = |key| PairKey::new(&stranger.seed.link_key(), key, &ticket.tag).unwrap();
        let keys = Vec::from_iter(world.env.directory.towers.iter().map(|it| pair(&it.link_key)));
        let counts = [if number + 1 < strangers { 60 } else { 1 }; 250];
        for (request, count) in (0..).zip(counts) {
            let junk = |state| Record { state, kind: RecordKind::Penalty, bytes: vec![1; 96] };
            let records = (100 * u64::from(request)..).take(count).map(junk).collect();
            let stamp_key = stranger.seed.identity_key();
            let parcel = Parcel::stamp(&stamp_key, &ticket, RecordHash::START, records, None);
            let (envelope, _) = Envelope::seal(Secret([request as u8; 32]), &parcel, &keys);
            let upload = Upload { request, group: GroupId(0), envelope, reveal: None };
            stranger.say(&mut world, ToRelay::Upload(upload.into()));
            world.run_for(50);
        }
    }
    hold(&mut world, FAR);
    world.wake(PAYER);
    world.run_for(20_000);
    assert!(shows(&world, PAYER, |it| matches!(it, Event::TowerAck { .. })), "the quota is full");
}

#[test]
fn a_relay_carries_no_records_for_channels_that_were_never_funded() {
    assert_guarded_after_junk(6, false);
}

#[test]
fn a_relay_carries_little_more_for_a_channel_than_its_states_need() {
    assert_guarded_after_junk(2, true);
}

#[test]
fn many_funded_channels_cannot_fill_a_relays_quota() {
    assert_guarded_after_junk(6, true);
}

/// Each stranger opens an empty channel and writes 100 kB of pages. The relay's diaries may take 250 kB.
fn after_junk_pages(strangers: usize) -> World {
    let tower_quotas = Quotas { relay_bytes: 1_000_000, ..Quotas::UNLIMITED };
    let mut world = World::new(Shape { tower_quotas, phone_room: 0, ..shape(1) });
    crate::quotas::withhold_grants(&mut world);
    for number in 0..strangers {
        let mut stranger = Handset::new(&mut world, number, 0);
        stranger.open(&mut world, 0, 0).unwrap();
        let key = DiaryKey::new(stranger.seed);
        for request in 0..300 {
            let id = PageId { volume: 0, number: request };
            let page = DiaryPage::new(&key, id, PageId::default(), vec![1; MIN_PAGE_BYTES]);
            let upload = PageUpload { diary: key.name(), page, marks: Vec::new() }.into();
            stranger.say(&mut world, ToRelay::Page { request, group: GroupId(0), upload });
            world.run_for(50);
        }
    }
    world
}

fn assert_topped_up_after_junk_pages(strangers: usize) {
    let mut world = after_junk_pages(strangers);
    hold(&mut world, FAR);
    world.wake(PAYEE);
    let is_paid = world.run_until(120_000, |world| shows(world, PAYEE, is_received));
    assert!(is_paid, "the payee gets no top-up");
    assert!(shows(&world, PAYEE, is_spliced));
}

#[test]
fn control_one_strangers_pages_stop_no_top_up() {
    assert_topped_up_after_junk_pages(1);
}

#[test]
fn many_strangers_pages_stop_no_top_up() {
    assert_topped_up_after_junk_pages(4);
}

#[test]
fn many_strangers_pages_stop_no_opening() {
    for strangers in [0, 4] {
        let mut world = after_junk_pages(strangers);
        let opened = count(&world, PAYEE, is_opened);
        world.wake(PAYEE);
        world.close(PAYEE).unwrap();
        let is_open = world.run_until(120_000, |world| count(world, PAYEE, is_opened) > opened);
        assert!(is_open, "no channel opens after {strangers} strangers");
    }
}

/// The phone reaches only its relay, and sends its record at each of many wakes while the towers store nothing.
#[test]
fn a_relay_still_carries_a_record_after_the_towers_have_long_ignored_it() {
    let mut world = World::new(shape(1));
    world.partition(&[&[Party::Phone(PAYER)], &TOWERS]);
    for tower in TOWERS {
        world.rewrite((RELAY, tower), |all| all.retain(|it| !matches!(it, ToTower::Upload { .. })));
    }
    hold(&mut world, 43_200);
    for _ in 0..600 {
        visit(&mut world, PAYER);
        world.run_for(500);
    }
    let is_ack = |it: &Event| matches!(it, Event::TowerAck { .. });
    assert_eq!(count(&world, PAYER, is_ack), 0);
    world.remove_taps();
    world.run_for(60_000);
    visit(&mut world, PAYER);
    assert!(shows(&world, PAYER, is_ack), "it is not carried");
}

/// More than a payee is ever shown at once.
#[test]
fn thousands_of_letters_that_get_no_room_hide_no_payment() {
    for phone_room in [AMOUNT, 0] {
        let (relay_funds, trunk_balance) = (Some(20_000_000), 5_000_000);
        let mut world = World::new(Shape { relay_funds, trunk_balance, phone_room, ..shape(2) });
        let (invoice, expiry) = (world.wallet(PAYEE).invoice(), world.height() + 40_000);
        for number in 0..2500 {
            let letter = made_up(&world, &invoice, number, 90_000_000, expiry);
            assert!(say(&mut world.env, RELAY, Party::Replica(1, 0), &letter));
        }
        assert!(is_paid(&mut world, PAYER, AMOUNT), "with room for {phone_room}");
    }
}

#[test]
fn a_top_up_that_lapsed_long_ago_does_not_cost_a_payee_its_channel_in_the_next() {
    let (relay_funds, phone_balance) = (Some(5_000_000), 100_000_000);
    let mut world = World::new(Shape { relay_funds, phone_balance, phone_room: 0, ..shape(1) });
    hold(&mut world, FAR);
    let channel = own_channel(&world, PAYEE);
    world.wake(PAYEE);
    wait(&mut world, |world| is_spent(world, &channel));
    world.sleep(PAYEE);
    pass_blocks(&mut world, 3);
    world.mine(4000);
    pass_blocks(&mut world, 10);

    world.env.shape.phone_rtt_ms = 1500;
    world.pay(PAYER, PAYEE, 3_000_000, Expiry::After(43_200)).unwrap();
    [PAYER, PAYEE].into_iter().for_each(|phone| world.wake(phone));
    assert!(world.run_until(30_000, |world| shows(world, PAYEE, is_received)));
    world.run_for(200_000);
    assert!(!shows(&world, PAYEE, |it| *it == Event::Closed));
}

#[test]
fn payments_that_together_need_more_room_than_their_relay_can_make_are_not_all_saved() {
    let (relay_funds, phone_balance) = (Some(5_000_000), 100_000_000);
    let mut world = World::new(Shape { relay_funds, phone_balance, phone_room: 0, ..shape(1) });
    (0..3).for_each(|_| _ = world.pay(PAYER, PAYEE, 3_000_000, Expiry::After(43_200)).unwrap());
    visit(&mut world, PAYER);
    world.wake(PAYEE);
    world.run_for(60_000);
    let saved = count(&world, PAYER, |it| matches!(it, Event::Saved { .. }));
    let received = count(&world, PAYEE, is_received);
    assert!((saved, received) == (1, 1), "{saved} are saved, and {received} can be collected");
}

/// The payee's relay fills its bucket, and so many strangers of that bucket move to the third relay.
fn is_paid_after_moving_behind(strangers: usize, filled_at: &[u16], is_held_first: bool) -> bool {
    let mut world = World::new(Shape { phones: 3, ..shape(3) });
    let (old, new) = (RelayId(1), RelayId(2));
    let own = Bucket::of(&world.wallet(PAYEE).invoice().payee.identity_key, old);
    let keys = (0u32..).map(|it| Secret([7; 32]).derive("mover", &[&it.to_le_bytes()]).coin_key());
    let mut keys = keys.filter(|key| Bucket::of(&key.public(), old) == own);
    for next in [256, 512] {
        let page = keys.by_ref().take(256).map(|it| Forwarding::new(&it, old, old, 1)).collect();
        let page = ToPeer::Forwardings(page, next);
        for &relay in filled_at {
            assert!(say(&mut world.env, Party::Replica(1, 0), Party::Replica(relay, 0), &page));
        }
    }
    for (number, key) in keys.take(strangers).enumerate() {
        let mut stranger = Handset::new(&mut world, number, new.0);
        stranger.open(&mut world, 0, 0).unwrap();
        stranger.say(&mut world, ToRelay::Moved(Forwarding::new(&key, old, new, 1).into()));
    }
    match is_held_first {
        true => _ = hold(&mut world, life(970)),
        false => world.run_for(1000),
    }
    world.set_status(0, RelayStatus::Draining);
    world.set_status(1, RelayStatus::Retired);
    world.wake(PAYEE);
    wait(&mut world, |world| world.wallet(PAYEE).relay() == new);
    if !is_held_first {
        wait(&mut world, |world| world.wallet(PAYEE).is_synced());
        world.pay(2, PAYEE, AMOUNT, Expiry::After(life(970))).unwrap();
        world.wake(2);
    }
    world.run_until(60_000, |world| shows(world, PAYEE, is_received))
}

#[test]
fn a_payment_follows_its_payee_though_strangers_have_moved_there_first() {
    assert!(is_paid_after_moving_behind(16, &[0], true), "the payment does not follow");
    assert!(is_paid_after_moving_behind(16, &[0, 2], true), "her new relay drops her record");
}

#[test]
#[should_panic(expected = "the payment does not find her")]
fn a_later_payment_finds_its_payee_though_strangers_have_filled_her_bucket() {
    assert!(is_paid_after_moving_behind(16, &[0, 2], false), "the payment does not find her");
}

#[test]
fn past_the_bound_a_stranger_gets_only_three_free_deposits() {
    let mut world = metered(shape(1));
    let mut stranger = Handset::new(&mut world, 500, 0);
    let mut channel = stranger.open(&mut world, 0, 0).unwrap();
    pass_the_bound(&mut world);
    for number in 0..4 {
        stranger.connect(&mut world, Some(&channel));
        let deposit = stranger.try_free_deposit(&mut world, &channel);
        assert_eq!(deposit.is_some(), number < 3);
        if let Some((next, splice)) = deposit {
            world.env.chain.ledger.submit(splice).unwrap();
            pass_blocks(&mut world, 3);
            channel = next;
        }
    }
}
