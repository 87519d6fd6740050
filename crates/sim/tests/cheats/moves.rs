//! Lies about where a phone or a relay is, and a relay that a phone has left.

use tallyfern_sim::cheats::{Job, Miner, say};
use tallyfern_sim::{Action, Death, Party, Shape, World};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::channel::Side;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::forwarding::Forwarding;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::Release;
use tallyfern_wire::phone::{ToPhone, ToRelay};
use tallyfern_wire::{RelayId, RevocationSecret, codec};

use crate::scene::*;

const PHONE: Party = Party::Phone(PAYER);
const OTHER: Party = Party::Replica(1, 0);

/// Says that the payee has moved to the first relay, under the signature of somebody else.
fn forged_record(world: &World) -> Forwarding {
    let forger = world.env.shape.seed_of(RELAY).identity_key();
    let mut record = Forwarding::new(&forger, RelayId(1), RelayId(0), 1);
    record.identity = world.wallet(PAYEE).invoice().payee.identity_key;
    record
}

#[track_caller]
fn assert_paid(world: &mut World) {
    hold(world, FAR);
    visit(world, PAYEE);
    visit(world, PAYER);
    assert_eq!([PAYER, PAYEE].map(|phone| worth(world, phone)), [START - COST, START + AMOUNT]);
}

#[test]
fn a_payer_follows_no_forged_forwarding_record() {
    let mut world = World::new(shape(2));
    let forged = ToPhone::Forwarding(forged_record(&world).into());
    world.rewrite((RELAY, PHONE), move |all| all.insert(0, forged.clone()));
    assert_paid(&mut world);
}

#[test]
fn a_relay_keeps_no_forged_forwarding_record_from_a_phone_or_a_peer() {
    let mut world = World::new(shape(2));
    let forged = forged_record(&world);
    world.wake(PAYER);
    world.run_for(500);
    assert!(say(&mut world.env, PHONE, RELAY, &ToRelay::Moved(forged.into())));
    assert!(say(&mut world.env, RELAY, OTHER, &ToPeer::Forwardings(vec![forged], 1)));
    world.run_for(3000);
    world.sleep(PAYER);
    let signed = codec::encode(&forged);
    for relay in [RELAY, OTHER] {
        let state = world.replica_state(relay);
        let mut values = state.scan(&[]).map(|pair| pair.unwrap().1);
        assert!(!values.any(|value| value.ends_with(&signed)), "{relay:?}");
    }
    assert_paid(&mut world);
}

#[test]
fn a_phone_takes_a_directory_only_from_the_authority_and_only_a_later_one() {
    for (signer, serial, is_taken) in
        [(RELAY, 1, false), (Party::Chain, 0, false), (Party::Chain, 1, true)]
    {
        let mut world = World::new(shape(2));
        let (mut directory, key) =
            ((*world.env.directory).clone(), world.env.shape.seed_of(signer).identity_key());
        (directory.authority, directory.serial) = (key.public(), serial);
        directory.relays[0].fee.base = 5000;
        world.wake(PAYER);
        world.run_for(500);
        assert!(say(
            &mut world.env,
            RELAY,
            PHONE,
            &ToPhone::Directory(directory.signed(&key).into())
        ));
        world.run_for(500);
        assert_eq!(world.wallet(PAYER).fee(1) >= 5000, is_taken, "{signer:?} {serial}");
    }
}

/// The payer has a channel with the other relay, and visits the first for word of its hold.
fn moved() -> World {
    let mut world = World::new(shape(2));
    let revoked = world.hosted_channel(PAYER);
    hold(&mut world, FAR);
    world.rewrite((RELAY, PHONE), |all| all.retain(|it| !matches!(it, ToPhone::Outcome(_))));
    world.turn_thief(ACCOMPLICE, vec![Job::new(&revoked)], Miner::Bribed);
    world.wake(PAYER);
    wait(&mut world, |world| {
        let wallet = world.wallet(PAYER);
        wallet.relay() == RelayId(1) && wallet.channel().is_some()
    });
    world.run_for(2000);
    world.sleep(PAYER);
    world
}

/// The payer can still pay through its new relay, and nothing else has moved its money.
#[track_caller]
fn assert_served(world: &mut World) {
    let before = world.wallet(PAYER).balance().channel;
    let id = world.pay(PAYER, PAYEE, 1000, Expiry::After(FAR)).unwrap();
    world.wake(PAYER);
    wait(world, |world| {
        shows(world, PAYER, |it| matches!(it, Event::Saved { id: saved, .. } if *saved == id))
    });
    assert_eq!(world.wallet(PAYER).balance().channel, before - 1003);
    assert_eq!(world.wallet(PAYER).closes().count(), 1);
}

#[test]
fn an_earlier_relay_has_no_say_on_the_new_channel() {
    let mut world = moved();
    let channel = world.wallet(PAYER).channel().unwrap();
    let (own, secret) = (channel.terms().keys.guest, channel.keys().revocation_secret(0));
    let lies = [
        ToPhone::Closing,
        ToPhone::Invitation,
        ToPhone::LastRevoked(0, secret),
        ToPhone::LastSecret(RevocationSecret([1; 32])),
        ToPhone::Farewell(own, channel.keys().signer().sign([0; 32])),
    ];
    let told = overhear::<ToPhone>(&mut world, (RELAY, PHONE));
    world.rewrite((RELAY, PHONE), move |all| drop(all.splice(..0, lies.clone())));
    assert_served(&mut world);
    assert!(!told.borrow().is_empty(), "it never visited");
}

#[test]
fn an_earlier_relay_cannot_keep_a_phone_from_its_new_one() {
    let mut world = moved();
    world.rewrite((RELAY, PHONE), |all| {
        all.iter_mut()
            .filter(|it| matches!(it, ToPhone::Pong))
            .for_each(|it| *it = ToPhone::MoveStored);
    });
    assert_served(&mut world);
}

#[test]
fn a_relay_that_never_ends_its_greeting_cannot_hold_up_a_restore_from_another() {
    let mut world = World::new(shape(2));
    lose_phone(&mut world, PAYEE);
    world.rewrite((RELAY, Party::Phone(PAYEE)), |all| *all = vec![ToPhone::Pong]);
    world.wake(PAYEE);
    wait(&mut world, |world| world.wallet(PAYEE).balance().spendable == START);
}

#[test]
fn an_earlier_relay_cannot_pass_its_ended_channel_off_as_the_one_to_restore() {
    let mut world = moved();
    let balance = world.wallet(PAYER).balance().channel;
    world.remove_taps();
    lose_phone(&mut world, PAYER);
    edit_backups(&mut world, PAYER, |backup| backup.last_index = Some(1000));
    world.wake(PAYER);
    wait(&mut world, |world| world.wallet(PAYER).balance().channel == balance);
}

/// The payee's relay has cheated it. One payment was held before that, and one is held since.
fn robbed_payee(relays: u16, seed: u64) -> World {
    let mut world = World::new(Shape { seed, ..shape(relays) });
    hold(&mut world, FAR);
    visit(&mut world, PAYEE);
    hold(&mut world, FAR);
    assert!(world.steal(PAYEE, Side::Host));
    hold(&mut world, FAR);
    // A payee that woke before the breach was in a block would collect at its old relay.
    world.mine(1);
    world
}

fn received(world: &World) -> usize {
    world.events(PAYEE).filter(|it| is_received(it)).count()
}

#[track_caller]
fn assert_paid_after_move(world: &mut World) {
    world.wake(PAYEE);
    wait(world, |it| {
        it.wallet(PAYEE).relay() != RelayId(1) && it.wallet(PAYEE).channel().is_some()
    });
    assert!(world.run_until(30_000, |world| received(world) == 3), "{}", received(world));
}

#[test]
fn held_payments_follow_their_payee_whether_its_old_relay_helps_or_is_dead() {
    for (relays, seed, is_dead) in (0..8).map(|it| (2 + it as u16 % 2, it, it % 4 >= 2)) {
        let mut world = robbed_payee(relays, seed);
        is_dead.then(|| world.kill(OTHER, Death::Crash));
        assert_paid_after_move(&mut world);
        world.finish();
    }
}

#[test]
fn a_payment_follows_its_payee_after_its_payers_relay_was_down_for_the_move() {
    let mut world = robbed_payee(3, 0);
    world.set_status(0, RelayStatus::Draining);
    world.kill(RELAY, Death::PowerCut);
    world.wake(PAYEE);
    wait(&mut world, |it| it.wallet(PAYEE).relay() == RelayId(2) && it.wallet(PAYEE).is_synced());
    world.start_relay(0);
    assert_paid_after_move(&mut world);
}

#[test]
fn an_old_relay_gets_no_lock_for_a_payment_that_has_followed_its_payee_even_with_the_token() {
    let mut world = robbed_payee(2, 0);
    world.distrust(OTHER);
    // The payee's new relay is the payer's, and locks nothing for now.
    withhold_calls(&mut world, PAYEE);
    let told = overhear::<ToPeer>(&mut world, (RELAY, OTHER));
    world.wake(PAYEE);
    wait(&mut world, |_| told.borrow().iter().any(|it| matches!(it, ToPeer::Withdrawn(_))));
    let secret = payment_secret(&world, PAYER, 1);
    let hash = secret.preimage().hash();
    let release = ToPeer::Release(Release { hash, token: secret.release_token() });
    for theft in [release, ToPeer::Claimed(secret.preimage())] {
        assert!(say(&mut world.env, OTHER, RELAY, &theft));
    }
    world.run_for(1000);
    let refused = ToPeer::ReleaseRefused(hash);
    assert!(told.borrow().ends_with(&[refused, ToPeer::AwaitToken(hash)]));
    world.sleep(PAYEE);
    world.remove_taps();
    assert_paid_after_move(&mut world);
}

#[test]
fn a_payment_stays_with_the_old_relay_for_as_long_as_a_lock_for_it_stands_there() {
    let mut world = robbed_payee(2, 0);
    // The old relay has the token, takes the lock, and will not give it back.
    let holds_on = std::rc::Rc::new(std::cell::Cell::new(true));
    let (secret, is_holding) = (payment_secret(&world, PAYER, 1), holds_on.clone());
    let hash = secret.preimage().hash();
    world.distrust(OTHER);
    world.tap(move |frame, _| {
        let returns = |it: &ToPeer| matches!(it, ToPeer::Wish(..));
        let is_kept = (frame.from, frame.to) == (OTHER, RELAY) && is_holding.get();
        is_kept.then(|| tallyfern_sim::cheats::edit(frame, |all| all.retain(|it| !returns(it))));
        Action::Pass
    });
    let release = ToPeer::Release(Release { hash, token: secret.release_token() });
    assert!(say(&mut world.env, OTHER, RELAY, &release));
    world.wake(PAYEE);
    wait(&mut world, |world| received(world) == 2);
    world.run_for(10_000);
    assert_eq!(received(&world), 2);
    holds_on.set(false);
    world.kill(OTHER, Death::Crash);
    world.start_relay(1);
    assert_paid_after_move(&mut world);
}

/// Each relay has one phone, which is awake. Those at other relays stand in for copies of the payee.
fn copies() -> World {
    let mut world = World::new(Shape { phones: 3, ..shape(3) });
    (0..3).for_each(|phone| world.wake(phone));
    world.run_for(500);
    world
}

/// The phone at `relay` says that the payee's invoices are to be paid there.
fn announce(world: &mut World, relay: u16, moves: u32) {
    let identity = world.env.shape.seed_of(Party::Phone(PAYEE)).identity_key();
    let record = Forwarding::new(&identity, RelayId(1), RelayId(relay), moves);
    let (phone, leader) = (Party::Phone(relay.into()), Party::Replica(relay, 0));
    assert!(say(&mut world.env, phone, leader, &ToRelay::Moved(record.into())));
    world.run_for(200);
}

#[test]
fn of_two_moves_with_one_count_the_higher_relay_holds_in_either_order() {
    for relays in [[0, 1], [1, 0]] {
        let mut world = copies();
        relays.into_iter().for_each(|relay| announce(&mut world, relay, 1));
        hold(&mut world, FAR);
        assert!(world.run_until(30_000, |world| received(world) == 1), "{relays:?}");
    }
}

#[test]
fn a_restored_wallets_later_count_outranks_a_tie_whether_its_relay_has_heard_of_that_or_not() {
    for records in [[(1, 1), (1, 2), (2, 1)], [(1, 1), (2, 1), (1, 2)], [(2, 1), (1, 1), (1, 2)]] {
        let mut world = copies();
        records.into_iter().for_each(|(relay, moves)| announce(&mut world, relay, moves));
        hold(&mut world, FAR);
        assert!(world.run_until(30_000, |world| received(world) == 1), "{records:?}");
    }
}

#[test]
fn a_buckets_version_grows_when_only_the_relay_of_a_record_changes() {
    let mut world = copies();
    let told = overhear::<ToPhone>(&mut world, (RELAY, PHONE));
    for relay in [1, 2] {
        announce(&mut world, relay, 1);
        hold(&mut world, FAR);
    }
    let version = |it: &ToPhone| if let ToPhone::Bucket(_, it) = it { Some(*it) } else { None };
    let versions: Vec<_> = told.borrow().iter().filter_map(version).collect();
    assert!(versions.first() < versions.last(), "{versions:?}");
}

#[test]
fn a_phone_cannot_fill_its_relays_log_by_raising_its_count() {
    let mut world = World::new(shape(2));
    let told = overhear::<ToPeer>(&mut world, (OTHER, RELAY));
    for wake in 0..8 {
        world.wake(PAYEE);
        world.run_for(500);
        (1..=25).for_each(|moves| announce(&mut world, 1, 25 * wake + moves));
        world.sleep(PAYEE);
    }
    let logged = |it: &ToPeer| if let ToPeer::Forwardings(_, it) = it { Some(*it) } else { None };
    assert_eq!(told.borrow().iter().filter_map(logged).max(), Some(129));
}

#[test]
#[should_panic = "the payments do not follow"]
fn held_payments_follow_their_payee_though_the_payers_relay_ignores_the_forwarding_record() {
    let mut world = robbed_payee(3, 0);
    world.set_status(0, RelayStatus::Draining);
    world.tap(|frame, _| {
        if frame.to == RELAY && matches!(frame.from, Party::Replica(..)) {
            let mut said: Vec<ToPeer> = frame.messages();
            if said.extract_if(.., |it| matches!(it, ToPeer::Forwardings(..))).count() > 0 {
                frame.set_messages(&said);
            }
        }
        Action::Pass
    });
    [PAYER, PAYEE].into_iter().for_each(|phone| world.wake(phone));
    wait(&mut world, |it| it.wallet(PAYEE).relay() == RelayId(2) && it.wallet(PAYEE).is_synced());
    assert!(world.run_until(60_000, |it| received(it) == 3), "the payments do not follow");
}

#[test]
fn a_payment_waits_for_a_payee_that_is_in_mid_move_from_a_retired_relay() {
    let mut world = World::new(shape(2));
    world.set_status(1, RelayStatus::Retired);
    world.wake(PAYEE);
    wait(&mut world, |it| it.wallet(PAYEE).relay() == RelayId(0));
    world.vanish(PAYEE);
    world.pay(PAYER, PAYEE, 5000, Expiry::After(FAR)).unwrap();
    visit(&mut world, PAYER);
    let rejection = world.events(PAYER).find(|it| matches!(it, Event::Rejected { .. }));
    assert!(rejection.is_none(), "the payment is rejected: {rejection:?}");
    world.finish();
    let is_it = |it: &&Event| matches!(it, Event::Received { amount: 5000, .. });
    assert_eq!(world.events(PAYEE).filter(is_it).count(), 1);
}
