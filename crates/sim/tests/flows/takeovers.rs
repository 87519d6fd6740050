//! What a new leader reads, whom it calls first, and its first greetings.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use tallyfern_net::takeover_token;
use tallyfern_relay::{Gate, Input, Prefix, Relay, Sentry};
use tallyfern_replica::{Bytes, StateView};
use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{ConnectionId, codec};

use crate::{hold, shown, visit};

const DAY: Expiry = Expiry::After(43_200);

/// The payee is at the relay that dials, so its new leader has links as soon as they can be made.
#[test]
fn a_hello_that_beats_the_new_leaders_links_is_greeted_with_their_answers() {
    let shape = Shape { phone_rtt_ms: 0, server_rtt_ms: 10, replicas: 3, ..Shape::default() };
    let mut world = World::new(shape);
    hold(&mut world, 1, 0, DAY);
    world.run_for(2000);
    let old = world.leader(0).unwrap();
    world.set_paused(old, true);
    assert!(world.run_until(5000, |it| it.leader(0).is_some_and(|new| new != old)));
    let has_height = Rc::new(Cell::new(None));
    let seen = has_height.clone();
    world.tap(move |frame, _| {
        if matches!((frame.from, frame.to), (Party::Replica(..), Party::Phone(0))) {
            let is_height = |it: &ToPhone| matches!(it, ToPhone::Attestation { .. });
            seen.set(seen.get().or(Some(frame.messages().iter().any(is_height))));
        }
        Action::Pass
    });
    world.run_for(12);
    world.wake(0);
    assert!(world.run_until(5000, |it| shown!(it, 0, Received) == 1));
    assert_eq!(has_height.get(), Some(true));
    world.finish();
}

/// The simulator's links carry no tokens, so this loads a leader of its own.
#[test]
fn a_new_leader_summons_just_the_phones_that_were_collecting_or_get_mail() {
    let mut world = World::new(Shape { phones: 6, ..Shape::default() });
    let (tokens, notices) = (Rc::new(RefCell::new([[0; 7]; 6])), Rc::new(RefCell::new(Vec::new())));
    let (seen_tokens, seen_notices) = (tokens.clone(), notices.clone());
    world.tap(move |frame, env| {
        match (frame.from, frame.to) {
            (from @ Party::Phone(phone), Party::Replica(..)) if frame.is_hello => {
                let key = env.shape.seed_of(from).link_key().public();
                seen_tokens.borrow_mut()[phone] = takeover_token(&key, &frame.bytes);
            }
            (Party::Replica(0, _), Party::Replica(1, _)) => {
                let is_notice = |it: &ToPeer| matches!(it, ToPeer::Notice { .. });
                seen_notices.borrow_mut().extend(frame.messages().into_iter().filter(is_notice));
            }
            _ => {}
        }
        Action::Pass
    });
    [1, 3, 5].into_iter().for_each(|phone| visit(&mut world, phone));
    [1, 5].into_iter().for_each(|payee| _ = hold(&mut world, 0, payee, DAY));
    // The first wakes and does not get past its hello, and the other sleeps on.
    world.tap(|frame, _| match frame.from {
        Party::Phone(1) if !frame.is_hello => Action::Drop,
        _ => Action::Pass,
    });
    world.wake(1);
    world.run_for(2000);
    let state = world.replica_state(world.leader(1).unwrap());
    let mut relay = Relay::load(world.relay_settings(1), &state, 0).unwrap();
    let mut gate = Gate::default();
    assert_eq!(gate.pass(relay.poll(0)).summons, [tokens.borrow()[1]]);

    hold(&mut world, 0, 3, DAY);
    let (connection, peer) = (ConnectionId(1), world.env.directory.relays[0].link_key);
    relay.handle(0, Input::Accepted { connection, peer, hello: Vec::new() });
    let bytes = codec::encode(notices.borrow().last().unwrap());
    relay.handle(0, Input::Frame { connection, bytes });
    assert_eq!(gate.pass(relay.poll(0)).summons, [tokens.borrow()[3]]);
}

#[test]
fn a_new_leader_counts_closes_apart_from_channels() {
    let mut world = World::new(Shape::default());
    let closing = |world: &World| {
        let state = world.replica_state(world.leader(0).unwrap());
        Relay::load(world.relay_settings(0), &state, 0).unwrap().status().closing_channels
    };
    assert_eq!(closing(&world), 0);
    world.close(0).unwrap();
    world.wake(0);
    assert!(world.run_until(10_000, |it| closing(it) == 1));
}

/// Three phones of each relay have paid three of the other, which sleep.
fn with_held_payments(expiry: Expiry) -> World {
    let mut world = World::new(Shape { phones: 12, ..Shape::default() });
    (0..6).for_each(|payer| _ = hold(&mut world, payer, 6 + (payer ^ 1), expiry));
    world.run_for(10_000);
    world
}

#[test]
fn a_new_leader_reads_no_record_of_a_sleeping_phone_and_knows_their_totals() {
    use Prefix::*;
    let world = with_held_payments(DAY);
    let state = world.replica_state(world.leader(0).unwrap());
    let trunks = world.trunks(0, 1);
    let unread = [
        [Channels, Payments, Mail, Addresses, Members, Hellos, Loans].as_slice(),
        &[Accounts, CurrentChannels, ChannelsByFunding, PaymentsByPayer, MailByPayee],
    ];
    let is_unread = |key: &[u8]| {
        unread.concat().iter().any(|&table| table as u8 == key[0])
            && trunks.iter().all(|trunk| key[1..] != trunk.0)
    };
    let spoil = |(key, value): (Bytes, Bytes)| match is_unread(&key) {
        true => (key, Bytes::new([0xff].as_slice())),
        false => (key, value),
    };
    let state = StateView::of_pairs(state.scan(&[]).map(|pair| pair.map(spoil))).unwrap();
    let mut relay = Relay::load(world.relay_settings(0), &state, 0).unwrap();
    relay.poll(0);
    let status = relay.status();
    assert_eq!(status.channels, 6 + trunks.len() as u64);
    assert_eq!(status.mailbox_letters, 3);
    assert_eq!(status.held.iter().map(|band| band.payments.count).sum::<u64>(), 3);
}

/// Each batch is made by a new load from the stored state alone, as after a crash.
#[test]
fn indexes_are_made_in_bounded_batches_and_any_leader_can_finish_them() {
    let world = with_held_payments(DAY);
    let (whole, settings) =
        (world.replica_state(world.leader(0).unwrap()), world.relay_settings(0));
    let is_index = |key: &[u8]| Prefix::INDEXES.iter().any(|&it| it as u8 == key[0]);
    for (most_records, least_batches) in [(1, 6), (2, 3), (5, 1)] {
        let records = whole.scan(&[]).flatten().filter(|(key, _)| !is_index(key));
        let (mut pairs, mut batches) =
            (BTreeMap::from_iter(records.map(|(key, value)| (key.to_vec(), value))), 0);
        loop {
            let copies =
                pairs.iter().map(|(key, value)| (Bytes::new(&key[..]), Bytes::new(&value[..])));
            let state = StateView::of_pairs(copies.map(Ok::<_, ()>)).unwrap();
            Relay::load(settings.clone(), &state, 0).unwrap().check().unwrap();
            Sentry::load(settings.clone(), &state).unwrap();
            let batch =
                match Relay::load_or_index(settings.clone(), &state, most_records, 0).unwrap() {
                    Ok(relay) => break relay.check().unwrap(),
                    Err(batch) => batch,
                };
            batches += 1;
            assert!(batches < 20 && batch.iter().count() <= 16 + 12 * most_records);
            for (key, value) in batch.iter() {
                assert!(is_index(key));
                pairs.remove(key);
                pairs.extend(value.map(|it| (key.to_vec(), Bytes::new(it))));
            }
        }
        assert!(batches >= least_batches);
    }
}

/// Earlier releases stored no indexes. The leader that makes them is not the one that needs them.
#[test]
fn payments_that_no_leader_has_read_are_refunded_at_their_cutoff() {
    for lacks_indexes in [false, true] {
        let expiry = 400 + World::new(Shape::default()).margins().cutoff_blocks();
        let mut world = with_held_payments(Expiry::At(expiry));
        let leader = world.leader(0).unwrap();
        for is_first in [true, false] {
            world.kill_relay(0);
            if is_first && lacks_indexes {
                world.drop_indexes(leader);
            }
            world.start_relay(0);
            world.run_for(10_000);
        }
        let left = |world: &mut World, height| {
            world.run_to_height(height);
            world.run_for(1500);
            let status = world.leader_status(0);
            (status.held.iter().map(|it| it.payments.count).sum::<u64>(), status.mailbox_letters)
        };
        assert_eq!([400, 401].map(|height| left(&mut world, height)), [(3, 3), (0, 0)]);
        world.finish();
    }
}
