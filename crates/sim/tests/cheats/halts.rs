//! R24: nobody can halt a sound relay.

use std::collections::BTreeSet;

use tallyfern_channel::ChannelKeys;
use tallyfern_channel::tx::recoin;
use tallyfern_relay::{Input, Relay};
use tallyfern_replica::{Bytes, StateView};
use tallyfern_sim::{Death, Disk, Party, RelayStore, Shape, World};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::channel::Coin;
use tallyfern_wire::peer::Revoked;
use tallyfern_wire::phone::{Hello, ToPhone, ToRelay};
use tallyfern_wire::{ConnectionId, codec};

use crate::handset::Handset;
use crate::scene::*;

fn proof_of_old_disks(world: &World, replica: Party) -> Option<String> {
    let settings = world.relay_settings(replica.relay().unwrap());
    Relay::load(settings, &world.replica_state(replica), 0).unwrap().status().old_disks
}

/// Two attempts to open get the same coin of the relay's.
#[test]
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

#[test]
fn attempts_on_one_coin_share_no_secret_across_a_failover_or_old_disks() {
    let mut world = World::new(Shape { replicas: 3, assures_room: false, ..shape(1) });
    let mut stranger = Handset::new(&mut world, 0, 0);
    world.run_until_quiet();
    world.env.shape.replicas_of(0).for_each(|replica| world.snapshot(replica));
    let mut attempts = Vec::new();
    let mut attempt = |world: &mut World| {
        stranger.connect(world, None);
        let (channel, _) = stranger.ask_for_channel(world, 0, 0).unwrap();
        attempts.push((channel.terms().keys.host, channel.state().revocation_hashes.host));
    };
    attempt(&mut world);
    attempt(&mut world);
    world.kill(world.leader(0).unwrap(), Death::Crash);
    world.run_for(5000);
    attempt(&mut world);
    // Its only witnesses forget, so the relay goes on from the same old disks twice.
    world.env.history.has_old_disks = true;
    for _ in 0..2 {
        world.kill_relay(0);
        TOWERS.into_iter().for_each(|tower| world.kill(tower, Death::Crash));
        TOWERS.into_iter().for_each(|tower| world.start(tower, Disk::Empty));
        world.env.relay_stores[0] = RelayStore::default();
        world.env.shape.replicas_of(0).for_each(|replica| world.start(replica, Disk::Old));
        world.run_for(5000);
        attempt(&mut world);
    }
    assert!(attempts.iter().all(|it| it.0 == attempts[0].0), "they have the same coin");
    assert_eq!(BTreeSet::from_iter(attempts.iter().map(|it| it.1.0)).len(), attempts.len());
}

#[test]
fn splices_of_one_channel_share_no_secret() {
    let mut world = World::new(Shape { assures_room: false, ..shape(1) });
    let mut stranger = Handset::new(&mut world, 0, 0);
    let channel = stranger.open(&mut world, 0, 0).unwrap();
    let [first, second] = [(); 2].map(|()| {
        stranger.connect(&mut world, Some(&channel));
        stranger.ask_for_splice(&mut world, &channel).0
    });
    assert_eq!(first.terms().keys.host, second.terms().keys.host);
    assert_ne!(first.state().revocation_hashes.host, second.state().revocation_hashes.host);
}

#[derive(Clone, Copy, PartialEq)]
enum Target {
    OpenChannel,
    DroppedAttempt,
    /// A deep reorg has undone an earlier channel with the same coin.
    ChannelAfterAVoidOne,
    /// The same, and the relay has dropped that one's record, as it does after 60 days.
    ChannelAfterABuriedOne,
}

fn open_a_channel_that_goes_void(world: &mut World) {
    let (mut stranger, opened_at) = (Handset::new(world, 0, 0), world.height());
    let txid = stranger.open(world, 1000, 0).unwrap().terms().funding.txid;
    world.env.history.chain_is_harsh = true;
    let undone = world.reorg_and_drop(world.height() - opened_at);
    let inputs = &undone.iter().find(|tx| tx.compute_txid() == txid).unwrap().input;
    let (outpoint, key) = (inputs.last().unwrap().previous_output, stranger.seed.coin_key());
    let own = Coin { outpoint, amount: 1000, key: key.public() };
    assert!(world.confirm_instead(recoin(&own, &key, &[], 1, 0).unwrap()));
    pass_blocks(world, 3);
}

/// The relay's records get the seed that follows from their coin, as up to 0.4.0, or keep their own.
/// Tells whether the secret for the target's current state then halts the relay.
fn is_halted_by_its_secret(target: Target, has_coins_seed: bool) -> bool {
    let mut world = World::new(Shape { assures_room: false, ..shape(1) });
    if matches!(target, Target::ChannelAfterAVoidOne | Target::ChannelAfterABuriedOne) {
        open_a_channel_that_goes_void(&mut world);
    }
    let mut stranger = Handset::new(&mut world, 1, 0);
    stranger.connect(&mut world, None);
    let (channel, funding) = stranger.ask_for_channel(&mut world, 0, 0).unwrap();
    let (tag, coin) = (channel.terms().tag(), codec::encode(&funding.input[0].previous_output));
    if target == Target::DroppedAttempt {
        stranger.open(&mut world, 0, 0).unwrap();
    } else {
        world.env.chain.ledger.submit(funding).unwrap();
        pass_blocks(&mut world, 3);
    }

    let settings = world.relay_settings(0);
    let own = world.env.hosted(tag).unwrap().1.channel.keys().clone();
    let shared = ChannelKeys::new(settings.seed.derive("channel seed", &[&coin]));
    assert_eq!(own.signing_secret(), shared.signing_secret());
    let keys = if has_coins_seed { &shared } else { &own };
    let all_keys = world.env.relay_stores[0].kept_channels().map(|it| it.channel.keys().clone());
    let on_the_coin = all_keys.filter(|it| it.signing_secret() == own.signing_secret());
    let on_the_coin: Vec<_> = on_the_coin.map(|it| codec::encode(&it)).collect();
    assert_eq!(on_the_coin.len(), if target == Target::OpenChannel { 1 } else { 2 });
    // A record with other keys is as good as none.
    let is_kept =
        |it: &&Vec<u8>| target != Target::ChannelAfterABuriedOne || **it == codec::encode(&own);
    let state = world.replica_state(RELAY).with_unapplied().unwrap();
    let pairs = state.scan(&[]).map(|pair| {
        pair.map(|(key, value)| {
            let mut value = value.to_vec();
            for stored in on_the_coin.iter().filter(|_| has_coins_seed).filter(is_kept) {
                if let Some(at) = value.windows(stored.len()).position(|it| it == stored) {
                    value[at..][..stored.len()].copy_from_slice(&codec::encode(&shared));
                }
            }
            (key, Bytes::new(value))
        })
    });
    let mut relay = Relay::load(settings, &StateView::of_pairs(pairs).unwrap(), 0).unwrap();

    let (connection, peer) = (ConnectionId(1), stranger.seed.link_key().public());
    let hello = codec::encode(&Hello { channel: Some((tag, 1)), ..Hello::default() });
    relay.handle(0, Input::Accepted { connection, peer, hello });
    let revoked = Revoked { tag, state: 0, secret: keys.revocation_secret(0) };
    relay.handle(0, Input::Frame { connection, bytes: codec::encode(&ToRelay::Revoked(revoked)) });
    relay.status().old_disks.is_some()
}

#[test]
fn a_secret_that_another_channel_of_an_older_relay_may_have_shown_proves_nothing() {
    for target in [Target::DroppedAttempt, Target::ChannelAfterAVoidOne] {
        assert!(is_halted_by_its_secret(target, false));
        assert!(!is_halted_by_its_secret(target, true));
    }
}

#[test]
fn the_secret_of_a_channel_from_an_older_relay_still_shows_old_disks_up() {
    assert!(is_halted_by_its_secret(Target::OpenChannel, false));
    assert!(is_halted_by_its_secret(Target::OpenChannel, true));
}

#[test]
#[should_panic(expected = "a sound relay is halted")]
fn a_secret_of_an_older_relays_void_channel_proves_nothing_once_that_is_forgotten() {
    assert!(
        !is_halted_by_its_secret(Target::ChannelAfterABuriedOne, true),
        "a sound relay is halted"
    );
}
