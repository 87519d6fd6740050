//! R24: nobody can halt a sound relay.

use tallyfern_relay::Relay;
use tallyfern_sim::{Party, Shape, World};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::peer::Revoked;
use tallyfern_wire::phone::{ToPhone, ToRelay};

use crate::handset::Handset;
use crate::scene::*;

fn proof_of_old_disks(world: &World, replica: Party) -> Option<String> {
    let settings = world.relay_settings(replica.relay().unwrap());
    Relay::load(settings, &world.replica_state(replica), 0).unwrap().status().old_disks
}

/// Two attempts to open get the same coin of the relay's, and so the same revocation secrets.
#[test]
#[should_panic(expected = "left: (Some(\"a phone has its secret for a later state of a chann")]
fn a_stranger_cannot_halt_a_relay_with_the_secret_of_another_attempt() {
    let mut world = World::new(Shape { replicas: 3, assures_room: false, ..shape(1) });
    let mut stranger = Handset::new(&mut world, 0, 0);
    stranger.connect(&mut world, None);
    let (dropped, _) = stranger.ask_for_channel(&mut world, 0, 0).unwrap();
    let channel = stranger.open(&mut world, 0, 0).unwrap();

    // It has no money to make an update with, but a free splice revokes a state too.
    let (_, splice) = stranger.ask_for_splice(&mut world, &channel);
    world.env.chain.ledger.submit(splice).unwrap();
    let last = stranger.expect(&mut world, |it| matches!(it, ToPhone::LastSecret(_)));
    let ToPhone::LastSecret(secret) = last else { unreachable!() };

    let tag = dropped.terms().tag();
    stranger.dial(&mut world, Some((tag, 1)));
    stranger.expect(&mut world, |it| *it == ToPhone::Behind);
    stranger.say(&mut world, ToRelay::Revoked(Revoked { tag, state: 0, secret }));
    world.run_for(1000);

    world.kill_relay(0);
    world.start_relay(0);
    world.pay(PAYER, PAYEE, AMOUNT, Expiry::After(FAR)).unwrap();
    world.wake(PAYER);
    let is_saved = |it: &Event| matches!(it, Event::Saved { .. });
    let serves = world.run_until(30_000, |world| shows(world, PAYER, is_saved));
    assert_eq!((proof_of_old_disks(&world, RELAY), serves), (None, true));
}
