//! Forwarding records.

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_sim::cheats::say;
use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::Event;
use tallyfern_wire::crypto::{Secret, SignKey};
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::forwarding::{Bucket, Forwarding};
use tallyfern_wire::limits::{MAX_BATCH, MAX_PHONE_FRAME_BYTES};
use tallyfern_wire::payment::{Face, Note, Notice, PaymentSecret};
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{Offer, ToPhone, ToRelay};
use tallyfern_wire::{RefundToken, RelayId, codec};

use crate::handset::Handset;
use crate::scene::*;

const OLD: Party = Party::Replica(1, 0);

/// A stranger fills one frame with stale offers, which name the buckets of these movers in turn.
/// Gives the bytes that it gets in the first second, and in a minute.
fn answers_to_stale_offers(movers: impl Iterator<Item = SignKey>) -> (usize, usize) {
    let mut world = World::new(shape(2));
    let records = Vec::from_iter(movers.map(|it| Forwarding::new(&it, RelayId(0), RelayId(1), 1)));
    let mut next = 0;
    for page in records.chunks(MAX_BATCH) {
        next += page.len() as u64;
        assert!(say(&mut world.env, OLD, RELAY, &ToPeer::Forwardings(page.into(), next)));
    }

    let mut stranger = Handset::new(&mut world, 0, 0);
    stranger.connect(&mut world, None);
    let sent = Rc::new(Cell::new(0));
    let count = sent.clone();
    world.tap(move |frame, _| {
        let is_answer = matches!(frame.to, Party::Stranger(_));
        count.set(count.get() + if is_answer { frame.bytes.len() } else { 0 });
        if is_answer { Action::Drop } else { Action::Pass }
    });
    let offer = stranger.offer(&world, PAYEE, 1, 1);
    let stale = |(record, version): (&Forwarding, u64)| {
        ToRelay::Offer(Offer { bucket: (record.bucket(), version), ..offer.clone() }.into())
    };
    // A bucket's number may take a byte more.
    let fitting = MAX_PHONE_FRAME_BYTES / (codec::encode(&stale((&records[0], 1))).len() + 1);
    let offers = records.iter().cycle().zip([0, 1].into_iter().cycle()).map(stale);
    stranger.say_all(&mut world, &Vec::from_iter(offers.take(fitting)));
    world.run_for(1000);
    let at_once = sent.get();
    world.run_for(59_000);
    (at_once, sent.get())
}

fn assert_stale_offers_bring_no_more_than_a_frame(movers: impl Iterator<Item = SignKey>) {
    let (at_once, _) = answers_to_stale_offers(movers);
    assert!(at_once <= MAX_PHONE_FRAME_BYTES, "one frame brings {at_once} bytes");
}

#[test]
fn stale_offers_that_have_to_wait_are_answered_without_another_word() {
    let (at_once, in_all) = answers_to_stale_offers(movers().take(10_000));
    assert!(in_all > 3 * at_once, "{at_once}, and then {in_all}");
}

fn movers() -> impl Iterator<Item = SignKey> {
    (0u32..).map(|number| Secret([7; 32]).derive("mover", &[&number.to_le_bytes()]).coin_key())
}

/// A bucket has as many records as a retired relay leaves in each. It can hold 512.
#[test]
fn one_frame_of_stale_offers_does_not_make_the_relay_queue_megabytes() {
    let bucket = |key: &SignKey| Bucket::of(&key.public(), RelayId(0));
    let first = bucket(&movers().next().unwrap());
    assert_stale_offers_bring_no_more_than_a_frame(
        movers().filter(|key| bucket(key) == first).take(50),
    );
}

#[test]
fn one_frame_of_stale_offers_does_not_fetch_the_records_of_hundreds_of_buckets() {
    assert_stale_offers_bring_no_more_than_a_frame(movers().take(10_000));
}

/// The payee's relay is retired, and the payee moves to the third. Tells whether it is paid there.
fn follows(is_squatted: bool) -> bool {
    let mut world = World::new(Shape { phones: 3, ..shape(3) });
    let offers = overhear_offers(&mut world, PAYER);
    hold(&mut world, life(970));
    if is_squatted {
        // The old relay sends the third a letter with that hash, for any phone there.
        let face = Face { amount: 1, ..offers.borrow().last().unwrap().face };
        let (payee, key) =
            (world.wallet(2).invoice().payee, world.env.shape.seed_of(OLD).link_key());
        let secret = PaymentSecret::for_payer(&key, &payee).unwrap();
        let note = Note::new(RefundToken([1; 32]).hash(), String::new());
        let to = (&world.env.directory.relays[2].link_key, &payee.phone, &payee.identity_key);
        let notice = Notice::seal(&key, &secret, to, &face, &note).unwrap().0.into();
        let squatter = ToPeer::Notice { face, notice, key: None, marks: <_>::default() };
        assert!(say(&mut world.env, OLD, Party::Replica(2, 0), &squatter));
        world.run_for(100);
    }
    is_paid_after_a_move(&mut world)
}

fn is_paid_after_a_move(world: &mut World) -> bool {
    world.set_status(0, RelayStatus::Draining);
    world.set_status(1, RelayStatus::Retired);
    world.wake(PAYEE);
    wait(world, |world| world.wallet(PAYEE).relay().0 == 2);
    world.run_until(60_000, |world| shows(world, PAYEE, |it| matches!(it, Event::Received { .. })))
}

#[test]
fn control_a_payment_follows_its_payee_to_a_third_relay() {
    assert!(follows(false));
}

#[test]
fn an_old_relay_cannot_stop_a_payment_from_following_by_squatting_on_its_hash() {
    assert!(follows(true));
}

/// The false letter is for the payee itself, and comes again every tenth of a second.
#[test]
fn an_old_relay_cannot_stop_a_payment_by_letters_to_its_own_payee() {
    let mut world = World::new(Shape { phones: 3, ..shape(3) });
    let offers = overhear_offers(&mut world, PAYER);
    hold(&mut world, life(970));
    let face = Face { amount: 1, ..offers.borrow().last().unwrap().face };
    let (payee, key) =
        (world.wallet(PAYEE).invoice().payee, world.env.shape.seed_of(OLD).link_key());
    let secret = PaymentSecret::for_payer(&key, &payee).unwrap();
    let note = Note::new(RefundToken([1; 32]).hash(), String::new());
    let to = (&world.env.directory.relays[2].link_key, &payee.phone, &payee.identity_key);
    let notice = Notice::seal(&key, &secret, to, &face, &note).unwrap().0.into();
    let squatter = ToPeer::Notice { face, notice, key: None, marks: <_>::default() };
    world.set_status(0, RelayStatus::Draining);
    world.set_status(1, RelayStatus::Retired);
    world.delay(RELAY, Party::Replica(2, 0), 300);
    world.wake(PAYEE);
    let is_paid = (0..300).any(|_| {
        say(&mut world.env, OLD, Party::Replica(2, 0), &squatter);
        world.run_until(100, |world| shows(world, PAYEE, is_received))
    });
    assert!(is_paid);
}

#[test]
fn an_old_relay_cannot_stop_a_payment_from_following_by_reserving_its_hash() {
    let mut world = World::new(Shape { phones: 3, ..shape(3) });
    let expiry = hold(&mut world, life(970));
    let reserve = ToPeer::Reserve(vec![payment_secret(&world, PAYER, 0).preimage().hash()], expiry);
    assert!(say(&mut world.env, OLD, Party::Replica(2, 0), &reserve));
    world.run_for(100);
    assert!(is_paid_after_a_move(&mut world));
}

/// The old relay's phone at the third has a hold of 1 with the payment's hash.
#[test]
fn a_phone_cannot_stop_a_payment_from_following_by_a_hold_on_its_hash() {
    let mut world = World::new(Shape { phones: 3, ..shape(3) });
    hold(&mut world, life(970));
    let mut phone = Handset::new(&mut world, 0, 2);
    world.env.chain.ledger.faucet(&[(phone.seed.coin_key().public(), 10_000)]).unwrap();
    pass_blocks(&mut world, 2);
    phone.connect(&mut world, None);
    let mut channel = phone.open(&mut world, 10_000, 0).unwrap();
    phone.connect(&mut world, Some(&channel));
    let mut offer = phone.offer(&world, PAYER, 1, world.height() + life(970));
    offer.face.hash = payment_secret(&world, PAYER, 0).preimage().hash();
    phone.pay(&mut world, &mut channel, vec![offer]);
    phone.hang_up(&mut world);
    assert!(is_paid_after_a_move(&mut world), "the payee is not paid");
}

/// The payee's relay makes up so many records for its bucket.
fn with_bucket_of(others: usize) -> World {
    let mut world = World::new(Shape { phones: 3, ..shape(3) });
    let bucket = |key| Bucket::of(&key, RelayId(1));
    let own = bucket(world.wallet(PAYEE).invoice().payee.identity_key);
    let keys = movers().filter(|key| bucket(key.public()) == own).take(others);
    let records = Vec::from_iter(keys.map(|it| Forwarding::new(&it, RelayId(1), RelayId(1), 1)));
    let mut next = 0;
    for page in records.chunks(MAX_BATCH) {
        next += page.len() as u64;
        assert!(say(&mut world.env, OLD, RELAY, &ToPeer::Forwardings(page.into(), next)));
    }
    world
}

/// Tells whether the payee is paid.
fn follows_behind(others: usize) -> bool {
    let mut world = with_bucket_of(others);
    hold(&mut world, life(970));
    is_paid_after_a_move(&mut world)
}

/// A drained relay of 400,000 phones leaves that many records in each bucket.
#[test]
fn of_a_large_bucket_a_payer_is_sent_only_its_own_payees_record() {
    let mut world = with_bucket_of(390);
    let heard = overhear::<ToPhone>(&mut world, (RELAY, Party::Phone(PAYER)));
    let records = || heard.take().iter().filter(|it| matches!(it, ToPhone::Forwarding(_))).count();
    hold(&mut world, life(970));
    assert_eq!(records(), 0, "the payee has not moved yet");
    assert!(is_paid_after_a_move(&mut world));
    hold(&mut world, life(970));
    assert_eq!(records(), 1);
    wait(&mut world, |world| world.events(PAYEE).filter(|it| is_received(it)).count() == 2);
}

#[test]
fn control_a_payment_follows_its_payee_behind_a_few_of_its_bucket() {
    assert!(follows_behind(5));
}

#[test]
fn a_payment_follows_its_payee_though_its_bucket_is_full() {
    assert!(follows_behind(512), "the payment does not follow");
}
