//! Lies about where a phone or a relay is, and a relay that a phone has left.

use tallyfern_sim::cheats::{Job, Miner, say};
use tallyfern_sim::{Party, World};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::forwarding::Forwarding;
use tallyfern_wire::peer::ToPeer;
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
    edit_backups(&mut world, PAYER, |backup| backup.channels[0].is_closing = false);
    world.wake(PAYER);
    wait(&mut world, |world| world.wallet(PAYER).balance().channel == balance);
}
