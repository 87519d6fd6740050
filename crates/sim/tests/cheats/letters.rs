//! Promise 3: letters that get nowhere must not hide one that can be claimed.

use tallyfern_sim::cheats::say;
use tallyfern_sim::{Party, Shape, World};
use tallyfern_wallet::{Event, Expiry, Order};
use tallyfern_wire::crypto::DhKey;
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::payment::{Face, Note, Notice, PaymentSecret};
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{Release, ToPhone, ToRelay};
use tallyfern_wire::{Amount, Height, RefundToken, RelayId, ReleaseToken};

use crate::handset::Handset;
use crate::scene::*;
use crate::tools::purse;

const PAYEES_RELAY: Party = Party::Replica(1, 0);
const THIRD_RELAY: Party = Party::Replica(2, 0);

fn is_paid_within(world: &mut World, limit_ms: u64) -> bool {
    let is_it = |it: &Event| matches!(it, Event::Received { amount, .. } if *amount == AMOUNT);
    world.wake(PAYEE);
    world.run_until(limit_ms, |world| shows(world, PAYEE, is_it))
}

/// The third relay's phone has paid a merchant on a narrow link, and that relay is then down.
fn is_paid_behind_a_dead_relays(letters: usize) -> bool {
    let mut world = World::new(Shape { phones: 3, phone_kbit_s: Some(8), ..shape(3) });
    (0..letters).for_each(|_| _ = world.pay(2, PAYEE, 100, Expiry::After(40_000)).unwrap());
    world.pay(PAYER, PAYEE, AMOUNT, Expiry::After(43_200)).unwrap();
    [2, PAYER].into_iter().for_each(|payer| world.wake(payer));
    let saved = |world: &World| {
        world.env.history.events.iter().filter(|it| matches!(it.what, Event::Saved { .. })).count()
    };
    assert!(world.run_until(600_000, |world| saved(world) == letters + 1));
    world.run_for(1000);
    world.kill_relay(2);
    is_paid_within(&mut world, 300_000)
}

#[test]
fn control_a_few_letters_from_a_dead_relay_hide_nothing() {
    assert!(is_paid_behind_a_dead_relays(10));
}

#[test]
fn letters_from_a_dead_relay_do_not_hide_one_from_a_relay_that_works() {
    assert!(is_paid_behind_a_dead_relays(60), "it is not paid in five minutes of coverage");
}

/// The third relay's phone has these many payments held for the payee, and the payer a later one.
fn with_letters_in_front(shape: Shape, letters: usize, amount: Amount) -> World {
    let mut world = World::new(Shape { phones: 3, ..shape });
    (0..letters).for_each(|_| _ = world.pay(2, PAYEE, amount, Expiry::After(40_000)).unwrap());
    visit(&mut world, 2);
    hold(&mut world, 43_200);
    world
}

fn count_received(world: &World) -> usize {
    world.events(PAYEE).filter(|it| is_received(it)).count()
}

#[test]
fn letters_from_a_relay_that_is_dead_or_cut_off_give_way_and_are_paid_once_it_is_back() {
    // With 64 held, a payer's letters are crowded.
    let cases = [(40, None), (600, None), (600, Some(8))];
    for ((letters, kbit_s), is_dead) in cases.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut world = with_letters_in_front(shape(3), letters, 100);
        match is_dead {
            true => world.kill_relay(2),
            false => world.partition(&[&[THIRD_RELAY], &[PAYEES_RELAY]]),
        }
        world.env.shape.phone_kbit_s = kbit_s;
        assert!(is_paid_within(&mut world, 30_000), "{letters}, {kbit_s:?}, {is_dead}");
        world.env.shape.phone_kbit_s = None;
        if is_dead {
            world.start_relay(2)
        } else {
            world.heal()
        }
        assert!(world.run_until(60_000, |world| count_received(world) == letters + 1));
    }
}

#[test]
fn letters_that_have_all_the_places_when_their_relay_dies_give_way_to_a_crowded_payers() {
    let mut world = World::new(Shape { phones: 3, ..shape(3) });
    (0..700).for_each(|_| _ = world.pay(2, PAYEE, 100, Expiry::After(40_000)).unwrap());
    visit(&mut world, 2);
    world.set_paused(THIRD_RELAY, true);
    world.wake(PAYEE);
    world.run_for(1500);
    world.kill_relay(2);
    (0..300).for_each(|_| _ = world.pay(PAYER, PAYEE, 100, Expiry::After(43_200)).unwrap());
    world.wake(PAYER);
    assert!(world.run_until(30_000, |world| count_received(world) == 300));
}

#[test]
fn letters_that_get_no_room_hide_neither_one_that_fits_nor_one_that_gets_a_top_up() {
    const LARGE: Amount = 90_000_000;
    for phone_room in [AMOUNT, 0] {
        // A relay saves no such payment, so they come from a peer.
        let (relay_funds, trunk_balance) = (Some(20_000_000), 5_000_000);
        let mut world = World::new(Shape { relay_funds, trunk_balance, phone_room, ..shape(2) });
        let (invoice, expiry) = (world.wallet(PAYEE).invoice(), world.height() + 40_000);
        for number in 0..40 {
            let letter = made_up(&world, &invoice, number, LARGE, expiry);
            assert!(say(&mut world.env, RELAY, PAYEES_RELAY, &letter));
        }
        hold(&mut world, 43_200);
        assert!(is_paid_within(&mut world, 30_000), "with room for {phone_room}");
        assert_eq!(count_received(&world), 1);
    }
}

const MAX_ROOM: Amount = 10_000_000_000;

fn rich_world() -> World {
    World::new(Shape { phone_balance: 4 * MAX_ROOM, relay_funds: Some(100 * MAX_ROOM), ..shape(1) })
}

fn is_rejected(event: &Event) -> bool {
    matches!(event, Event::Rejected { .. })
}

#[test]
fn a_payment_over_the_largest_room_whose_room_another_has_taken_is_rejected() {
    let mut world = rich_world();
    world.pay(PAYEE, PAYER, MAX_ROOM, Expiry::After(43_200)).unwrap();
    world.pay(PAYEE, PAYER, 1000, Expiry::After(43_200)).unwrap();
    [PAYER, PAYEE].into_iter().for_each(|phone| world.wake(phone));
    world.run_for(20_000);
    (0..2).for_each(|_| _ = world.pay(PAYER, PAYEE, MAX_ROOM + 1, Expiry::After(43_200)).unwrap());
    world.run_for(60_000);
    assert_eq!(count_received(&world), 1);
    assert!(shows(&world, PAYER, is_rejected), "one is neither paid nor rejected");
}

#[test]
fn a_made_up_letter_does_not_get_a_payment_over_the_largest_room_refunded() {
    let (phone_balance, relay_funds) = (4 * MAX_ROOM, Some(100 * MAX_ROOM));
    let shape = Shape { trunk_balance: 20 * MAX_ROOM, ..shape(2) };
    let mut world = World::new(Shape { phones: 4, phone_balance, relay_funds, ..shape });
    for amount in [MAX_ROOM, 1000] {
        world.pay(PAYEE, 3, amount, Expiry::After(43_200)).unwrap();
    }
    [3, PAYEE].into_iter().for_each(|phone| world.wake(phone));
    world.run_for(20_000);
    world.sleep(PAYEE);
    let (invoice, expiry) = (world.wallet(PAYEE).invoice(), world.height() + 50_000);
    let letter = made_up(&world, &invoice, 0, MAX_ROOM + 1, expiry);
    assert!(say(&mut world.env, RELAY, PAYEES_RELAY, &letter));
    world.run_for(100);
    world.pay(3, PAYEE, MAX_ROOM + 1, Expiry::After(43_200)).unwrap();
    world.run_for(2000);
    world.wake(PAYEE);
    assert!(world.run_until(30_000, |world| count_received(world) == 1), "it is not paid");
}

#[test]
fn letters_that_two_peers_make_up_stop_no_payment_of_a_relays_phones_or_of_a_third_peer() {
    let [honest, payee, neighbour] = [0, 1, 5];
    // Large letters keep a cap too, and the first leaves the cover unread.
    for amounts in [vec![100_000; 150], vec![2_000_000; 8], vec![600_000, 8_000_000, 2_000_000]] {
        let (relay_funds, trunk_balance) = (Some(10_000_000), 100_000_000_000);
        let shape = Shape { phones: 10, phone_room: 0, relay_funds, trunk_balance, ..shape(4) };
        let mut world = World::new(shape);
        world.run_for(40_000);
        let (invoice, expiry) = (world.wallet(9).invoice(), world.height() + 50_000);
        for (number, amount) in (0..).zip(amounts.repeat(2)) {
            let letter = made_up(&world, &invoice, number, amount, expiry);
            let liar = Party::Replica(2 + number as u16 % 2, 0);
            assert!(say(&mut world.env, liar, PAYEES_RELAY, &letter));
        }
        world.run_for(20_000);
        for (from, to) in [(honest, payee), (neighbour, payee), (neighbour, honest)] {
            let paid = |world: &World| world.events(to).filter(|it| is_received(it)).count();
            let before = paid(&world);
            world.pay(from, to, 20_000, Expiry::After(43_200)).unwrap();
            [from, to].into_iter().for_each(|phone| world.wake(phone));
            let is_paid = world.run_until(30_000, |it| paid(it) > before);
            assert!(is_paid, "{from} to {to}, behind letters of {}", amounts[0]);
        }
    }
}

#[test]
fn a_relay_saves_no_payment_to_its_own_phone_for_which_it_cannot_make_room() {
    let (relay_funds, phone_balance) = (Some(5_000_000), 100_000_000);
    let mut world = World::new(Shape { relay_funds, phone_balance, phone_room: 0, ..shape(1) });
    world.pay(PAYER, PAYEE, 90_000_000, Expiry::After(43_200)).unwrap();
    [PAYER, PAYEE].into_iter().for_each(|phone| world.wake(phone));
    world.run_for(60_000);
    let is_saved = shows(&world, PAYER, |it| matches!(it, Event::Saved { .. }));
    assert!(!is_saved || count_received(&world) == 1, "it is saved, and cannot be collected");
}

#[test]
fn a_payment_that_can_never_fit_is_rejected() {
    let mut world = rich_world();
    let pay = |world: &mut World, (from, to), amount| {
        world.pay(from, to, amount, Expiry::After(43_200)).unwrap();
        world.wake(from);
        world.wake(to);
        world.run_for(20_000);
        let rejections = world.events(from).filter(|it| is_rejected(it)).count();
        (count_received(world), rejections)
    };
    assert_eq!(pay(&mut world, (PAYER, PAYEE), MAX_ROOM + 1), (0, 1));
    assert!(world.wallet(PAYEE).is_synced());
    assert_eq!(pay(&mut world, (PAYER, PAYEE), MAX_ROOM), (1, 1));
    // What the payee has spent is room too.
    (0..2).for_each(|_| _ = pay(&mut world, (PAYEE, PAYER), MAX_ROOM));
    assert_eq!(pay(&mut world, (PAYER, PAYEE), MAX_ROOM + 1), (2, 1));
}

/// A sound letter for the invoice, behind which there is no hold.
pub fn made_up(
    world: &World,
    invoice: &Invoice,
    number: u32,
    amount: Amount,
    expiry: Height,
) -> ToPeer {
    let seed = world.env.shape.seed_of(ACCOMPLICE).derive("letter", &[&number.to_le_bytes()]);
    let (key, payee) = (DhKey::new(seed), &invoice.payee);
    let secret = PaymentSecret::for_payer(&key, payee).unwrap();
    let face = Face { hash: secret.preimage().hash(), amount, expiry };
    let note = Note::new(RefundToken([1; 32]).hash(), String::new());
    let relay_key = &world.env.directory.relay(payee.relay).unwrap().link_key;
    let to = (relay_key, &payee.phone, &payee.identity_key);
    let notice = Notice::seal(&key, &secret, to, &face, &note).unwrap().0.into();
    ToPeer::Notice { face, notice, key: None, marks: <_>::default() }
}

/// The third relay makes letters up, for which it needs only the payee's invoice.
fn behind_a_liars(is_silent: bool) -> World {
    let mut world = World::new(Shape { phones: 3, ..shape(3) });
    let expiry = hold(&mut world, FAR);
    let invoice = world.wallet(PAYEE).invoice();
    for number in 0..2000 {
        let letter = made_up(&world, &invoice, number, 1, expiry - 1);
        assert!(say(&mut world.env, THIRD_RELAY, PAYEES_RELAY, &letter));
    }
    world.run_for(100);
    let is_lost = move |it: &ToPeer| is_silent && matches!(it, ToPeer::Release(_));
    world.rewrite((PAYEES_RELAY, THIRD_RELAY), move |all| all.retain(|it| !is_lost(it)));
    world
}

fn is_paid_behind_a_liars(is_silent: bool) -> bool {
    is_paid_within(&mut behind_a_liars(is_silent), 120_000)
}

fn assert_paid_on_a_narrow_link(mut world: World) {
    world.env.shape.phone_kbit_s = Some(8);
    assert!(is_paid_within(&mut world, 30_000), "it is not paid in 30 s");
}

#[test]
fn a_silent_peers_letters_are_not_all_sent_over_a_narrow_link_ahead_of_a_payment() {
    assert_paid_on_a_narrow_link(behind_a_liars(true));
}

#[test]
fn a_refusing_peers_letters_are_not_all_sent_over_a_narrow_link_ahead_of_a_payment() {
    assert_paid_on_a_narrow_link(behind_a_liars(false));
}

/// Its releases are spoilt for a while.
fn refused_at_first(kbit_s: Option<u64>, for_ms: u64) -> World {
    let mut world = behind_a_liars(false);
    world.env.shape.phone_kbit_s = kbit_s;
    world.rewrite((PAYEES_RELAY, RELAY), |all| {
        for message in all {
            if let ToPeer::Release(release) = message {
                release.token = ReleaseToken([0; 32]);
            }
        }
    });
    // More keep coming, so that the payment's letter has to give its place up.
    let (invoice, expiry) = (world.wallet(PAYEE).invoice(), world.height() + 2 * FAR);
    assert!(!is_paid_within(&mut world, for_ms));
    for number in 2000..4000 {
        let letter = made_up(&world, &invoice, number, 1, expiry);
        assert!(say(&mut world.env, THIRD_RELAY, PAYEES_RELAY, &letter));
    }
    world.run_for(3000);
    world.remove_taps();
    world
}

#[test]
fn a_letter_that_was_refused_once_does_not_stay_behind_those_that_always_are() {
    assert!(is_paid_within(&mut refused_at_first(None, 3000), 30_000));
}

#[test]
fn on_a_narrow_link_a_letter_that_was_refused_once_soon_has_its_turn_again() {
    assert_paid_on_a_narrow_link(refused_at_first(Some(8), 30_000));
}

#[test]
fn a_peer_that_refuses_each_release_just_before_it_is_overdue_hides_nothing() {
    for kbit_s in [None, Some(8)] {
        let mut world = behind_a_liars(false);
        world.delay(THIRD_RELAY, PAYEES_RELAY, 1900);
        world.env.shape.phone_kbit_s = kbit_s;
        assert!(is_paid_within(&mut world, 30_000), "{kbit_s:?}");
    }
}

#[test]
fn control_a_peer_that_refuses_every_release_hides_nothing() {
    assert!(is_paid_behind_a_liars(false));
}

#[test]
fn a_peer_that_answers_no_release_cannot_hide_a_payment_from_another() {
    assert!(is_paid_behind_a_liars(true), "it is not paid in two minutes of coverage");
}

/// So many strangers each get a made-up letter for this many tenths of the relay's funds, and take the
/// top-up. With `restarts`, each meets a new leader.
fn top_strangers_up(strangers: u32, tenths: Amount, restarts: bool) {
    top_strangers_up_for(strangers, tenths, restarts, (life(10), 0));
}

/// The letters last for `lifetime`, and so many more blocks `pass` before the funds are counted.
fn top_strangers_up_for(
    strangers: u32,
    tenths: Amount,
    restarts: bool,
    (lifetime, pass): (Height, Height),
) {
    let (relay_funds, trunk_balance) = (Some(60_000_000), 5_000_000);
    let mut world =
        World::new(Shape { relay_funds, trunk_balance, assures_room: false, ..shape(2) });
    let open = |number| {
        let mut stranger = Handset::new(&mut world, number as usize, 0);
        let channel = stranger.open(&mut world, 0, 0).unwrap();
        (number, stranger, channel)
    };
    let strangers: Vec<_> = (0..strangers).map(open).collect();
    world.run_to_height(world.height() + 10);
    let before = purse(&world);
    for (number, mut stranger, channel) in strangers {
        if restarts {
            world.kill_relay(0);
            world.start_relay(0);
            world.run_for(10_000);
            stranger.connect(&mut world, Some(&channel));
        }
        let invoice = Invoice::new(&world.env.directory, RelayId(0), &stranger.seed);
        let letter =
            made_up(&world, &invoice, number, before / 10 * tenths, world.height() + lifetime);
        assert!(say(&mut world.env, PAYEES_RELAY, RELAY, &letter));
        let letter = stranger.expect(&mut world, |it| matches!(it, ToPhone::Letter(_)));
        let ToPhone::Letter(letter) = letter else { unreachable!() };
        // The relay recalls its peer's idle credit for the letter.
        pass_blocks(&mut world, 2);
        let release = Release { hash: letter.face.hash, token: ReleaseToken([0; 32]) };
        stranger.say(&mut world, ToRelay::Release(release));
        let (_, splice) = stranger.ask_for_splice(&mut world, &channel);
        world.env.chain.ledger.submit(splice).unwrap();
        stranger.hang_up(&mut world);
    }
    if pass > 0 {
        pass_blocks(&mut world, 3);
        world.mine(pass);
    }
    pass_blocks(&mut world, 300);
    let left = purse(&world);
    assert!(left > before / 2, "{left} of {before} are left, with nothing held for anybody");
}

#[test]
fn a_made_up_letter_does_not_put_all_of_a_relays_funds_into_a_strangers_channel() {
    top_strangers_up(1, 8, false);
}

#[test]
fn made_up_letters_for_many_strangers_share_one_bound_across_a_restart() {
    top_strangers_up(10, 1, true);
}

#[test]
fn a_made_up_letter_that_lasts_for_weeks_keeps_the_funds_for_two_hours() {
    top_strangers_up_for(1, 8, false, (1_000_000, 3600));
}

#[test]
#[should_panic(expected = "are left, with nothing held for anybody")]
fn a_made_up_letter_that_lasts_does_not_keep_the_funds_for_ten_minutes() {
    top_strangers_up_for(1, 8, false, (1_000_000, 0));
}

/// A payee takes a top-up of most of its relay's funds, and sleeps before it can claim.
fn topped_up_and_asleep() -> World {
    let (relay_funds, phone_balance) = (Some(5_000_000), 100_000_000);
    let mut world = World::new(Shape { relay_funds, phone_balance, phone_room: 0, ..shape(1) });
    world.pay(PAYER, PAYEE, 3_000_000, Expiry::After(43_200)).unwrap();
    visit(&mut world, PAYER);
    let channel = own_channel(&world, PAYEE);
    world.wake(PAYEE);
    wait(&mut world, |world| is_spent(world, &channel));
    world.sleep(PAYEE);
    pass_blocks(&mut world, 3);
    assert_eq!(count_received(&world), 0);
    world
}

fn is_closed(event: &Event) -> bool {
    *event == Event::Closed
}

#[test]
fn a_payee_that_sleeps_an_hour_in_a_large_top_up_is_paid_and_keeps_its_channel_for_good() {
    let mut world = topped_up_and_asleep();
    for _ in 0..3 {
        world.mine(1800);
        pass_blocks(&mut world, 10);
        world.wake(PAYEE);
        world.run_for(30_000);
        world.sleep(PAYEE);
        assert!(count_received(&world) == 1 && !shows(&world, PAYEE, is_closed));
    }
}

#[test]
fn a_payee_whose_unused_top_up_was_taken_back_is_still_paid_in_time() {
    let mut world = topped_up_and_asleep();
    let before = purse(&world);
    world.mine(3600);
    pass_blocks(&mut world, 10);
    // It is rejected, so the relay is short.
    world.pay(PAYER, PAYEE, 3_000_000, Expiry::After(43_200)).unwrap();
    visit(&mut world, PAYER);
    pass_blocks(&mut world, 50);
    assert!(purse(&world) > before + 3_000_000);
    world.wake(PAYEE);
    assert!(world.run_until(30_000, |world| count_received(world) == 1));
}

/// The relay cannot tell it from a merchant that will need the room again.
#[test]
#[should_panic(expected = "the room stays in its channel")]
fn room_that_a_sleeper_has_used_and_paid_back_returns_to_its_relay() {
    let mut world = topped_up_and_asleep();
    let before = purse(&world);
    world.wake(PAYEE);
    wait(&mut world, |world| count_received(world) == 1);
    world.wake(PAYER);
    world.run_for(5000);
    world.pay(PAYEE, PAYER, 3_000_000, Expiry::After(FAR)).unwrap();
    wait(&mut world, |world| shows(world, PAYEE, |it| matches!(it, Event::Delivered { .. })));
    world.run_for(2000);
    [PAYER, PAYEE].into_iter().for_each(|phone| world.sleep(phone));
    world.mine(2 * 3600);
    pass_blocks(&mut world, 50);
    assert!(purse(&world) > before + 2_000_000, "the room stays in its channel");
}

/// Payees have no room, and each relay has 10,000,000.
fn world_of_merchants(phones: usize) -> World {
    let (relay_funds, trunk_balance) = (Some(10_000_000), 5_000_000);
    let shape = Shape { phones, relay_funds, trunk_balance, phone_room: 0, ..shape(2) };
    World::new(Shape { phone_balance: 100_000_000, ..shape })
}

/// The largest payment between the relays, and more than a new phone is lent.
const TAKINGS: Amount = 250_000;

#[track_caller]
fn assert_paid_in_time(world: &mut World, payer: usize, merchants: &[usize], parts: Amount) {
    let expiry = Expiry::After(43_200);
    for &merchant in merchants {
        (0..parts).for_each(|_| _ = world.pay(payer, merchant, TAKINGS / parts, expiry).unwrap());
    }
    visit(world, payer);
    let rejection = world.events(payer).find(|it| matches!(it, Event::Rejected { .. }));
    assert!(rejection.is_none(), "{rejection:?}");
    merchants.iter().for_each(|&it| world.wake(it));
    let count = |world: &World, it| world.events(it).filter(|it| is_received(it)).count() as Amount;
    let are_paid = |world: &World| merchants.iter().all(|&it| count(world, it) == parts);
    assert!(world.run_until(30_000, are_paid), "not all are paid in 30 s");
}

#[test]
fn merchants_that_need_more_room_together_than_a_quarter_of_the_funds_are_paid_in_time() {
    let merchants = Vec::from_iter((1..20).step_by(2));
    assert_paid_in_time(&mut world_of_merchants(20), PAYER, &merchants, 10);
}

#[test]
fn ten_merchants_that_each_need_room_for_the_largest_payment_are_paid_in_time() {
    let merchants = Vec::from_iter((1..20).step_by(2));
    assert_paid_in_time(&mut world_of_merchants(20), PAYER, &merchants, 1);
}

/// A phone of the second relay pays so many strangers at the first, one after another. Each asks for
/// its top-up, and the payment is refunded. Unless they `sign`, nothing is lent.
fn pay_a_merchant_after_strangers(strangers: usize, sign: bool) {
    let mut world = world_of_merchants(2);
    for number in 0..strangers {
        let mut stranger = Handset::new(&mut world, number, 0);
        let channel = stranger.open(&mut world, 0, 0).unwrap();
        let invoice = Invoice::new(&world.env.directory, RelayId(0), &stranger.seed);
        let (id, expiry) = (1000 + number as u64, Expiry::After(NEAR));
        let order = Order { id, invoice, amount: TAKINGS, memo: String::new(), expiry };
        world.with_wallet(PAYEE, |wallet| wallet.pay(order)).unwrap();
        visit(&mut world, PAYEE);
        let letter = stranger.expect(&mut world, |it| matches!(it, ToPhone::Letter(_)));
        let ToPhone::Letter(letter) = letter else { unreachable!() };
        let release = Release { hash: letter.face.hash, token: ReleaseToken([0; 32]) };
        stranger.say(&mut world, ToRelay::Release(release));
        let (_, splice) = stranger.ask_for_splice(&mut world, &channel);
        if sign {
            world.env.chain.ledger.submit(splice).unwrap();
        }
        stranger.hang_up(&mut world);
        pass_blocks(&mut world, NEAR + 5);
    }
    assert!(sign || purse(&world) > 10 * TAKINGS, "the relay has the funds");
    assert_paid_in_time(&mut world, PAYEE, &[PAYER], 1);
}

#[test]
fn control_a_few_unsigned_top_ups_do_not_keep_a_merchant_from_its_room() {
    pay_a_merchant_after_strangers(2, false);
}

#[test]
fn unsigned_top_ups_for_refunded_payments_do_not_keep_a_merchant_from_its_room() {
    pay_a_merchant_after_strangers(40, false);
}

#[test]
fn control_a_dozen_signed_top_ups_do_not_keep_a_merchant_from_its_room() {
    pay_a_merchant_after_strangers(12, true);
}

#[test]
fn signed_top_ups_for_refunded_payments_do_not_use_up_the_funds() {
    pay_a_merchant_after_strangers(20, true);
}
