//! R24: all the disks of a relay go back in time.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use bitcoin::OutPoint;
use tallyfern_chain::ChainEvent;
use tallyfern_relay::{Input, Relay};
use tallyfern_sim::cheats::Job;
use tallyfern_sim::{Action, Death, Disk, Party, RelayStore, Shape, World};
use tallyfern_tower::{MemoryStore, Store};
use tallyfern_wallet::{Direction, Event, Expiry, OutgoingStage};
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::channel::Side;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::peer::{Revoked, ToPeer};
use tallyfern_wire::phone::{Hello, ToPhone, ToRelay};
use tallyfern_wire::{Amount, GroupId, RelayId, codec};

use crate::{AMOUNT, BALANCE, FEE, closers, hold, run_until_dropped, shown, visit};

const SHORT: Expiry = Expiry::After(60);
/// Longer than a relay takes to start, with one witness silent.
const START_MS: u64 = 5000;

pub fn back_up(world: &mut World) {
    world.run_until_quiet();
    world.env.shape.replicas_of(0).for_each(|replica| world.snapshot(replica));
}

pub fn roll_back(world: &mut World, disk: Disk) {
    world.env.history.has_old_disks = true;
    world.kill_relay(0);
    // The check of promise 2 begins afresh, and finds once that the disks are not empty.
    world.env.relay_stores[0] = RelayStore::default();
    world.env.shape.replicas_of(0).for_each(|replica| world.start(replica, disk));
    world.run_for(START_MS);
    world.env.history.findings.retain(|finding| finding.check != "promise 2");
}

/// Relay 0, from what it has stored.
fn stored(world: &World) -> Relay {
    let state = world.replica_state(world.leader(0).unwrap());
    Relay::load(world.relay_settings(0), &state, 0).unwrap()
}

fn towers(world: &World) -> impl Iterator<Item = Party> + use<> {
    (0..world.env.shape.towers).map(Party::Tower)
}

fn wipe_towers(world: &mut World) {
    towers(world).for_each(|tower| world.kill(tower, Death::Crash));
    towers(world).for_each(|tower| world.start(tower, Disk::Empty));
}

/// The backup has a payment held from phone 0 to phone 1, which has been delivered since.
fn with_later_delivery(shape: Shape) -> World {
    let mut world = World::new(shape);
    hold(&mut world, 0, 1, SHORT);
    back_up(&mut world);
    visit(&mut world, 1);
    assert_eq!(shown!(world, 1, Received), 1);
    world
}

/// Past every deadline the relay has published nothing and told no outcome, and it still knows why.
#[track_caller]
fn assert_halted(world: &mut World, proof: &str) {
    world.pay(0, 1, AMOUNT, SHORT).unwrap();
    let saved = shown!(world, 0, Saved);
    world.run_to_height(world.height() + 70);
    world.kill_relay(0);
    world.start_relay(0);
    world.wake(0);
    world.run_for(2 * START_MS);
    assert_eq!((shown!(world, 0, Refunded), shown!(world, 0, Saved)), (0, saved));
    let found = stored(world).status().old_disks.expect("it has not found out");
    assert!(found.contains(proof), "{found}");
    let is_told = |it: &&Event| matches!(it, Event::Trouble(it) if it.contains("lost its latest"));
    assert_eq!(world.events(0).filter(is_told).count(), 1);
    assert!(closers(world).iter().all(|closer| closer.relay() != Some(0)));
    assert_eq!(world.env.history.findings, []);
}

#[test]
fn a_tower_shows_up_a_relay_that_has_no_peer() {
    for replicas in [1, 3] {
        let mut world = with_later_delivery(Shape { relays: 1, replicas, ..Shape::default() });
        roll_back(&mut world, Disk::Old);
        assert_halted(&mut world, "tower-");
    }
}

#[test]
fn a_peer_shows_it_up_though_their_trunk_was_idle_and_it_answers_late() {
    let mut world = World::new(Shape { replicas: 3, ..Shape::default() });
    back_up(&mut world);
    towers(&world).for_each(|tower| world.snapshot(tower));
    hold(&mut world, 2, 0, SHORT);
    world.kill_relay(1);
    towers(&world).for_each(|tower| world.kill(tower, Death::Crash));
    towers(&world).for_each(|tower| world.start(tower, Disk::Old));
    roll_back(&mut world, Disk::Old);
    // Editions that it hands the towers meanwhile must not make up for the lost ones.
    for _ in 0..5 {
        hold(&mut world, 0, 1, Expiry::After(500));
    }
    world.start_relay(1);
    world.run_for(START_MS);
    assert_halted(&mut world, "relay-1 has its seal");
}

#[test]
fn a_late_peer_with_an_idle_trunk_shows_it_up_though_every_tower_has_lost_its_disk() {
    let mut world = World::new(Shape { replicas: 3, ..Shape::default() });
    back_up(&mut world);
    hold(&mut world, 2, 0, SHORT);
    world.kill_relay(1);
    wipe_towers(&mut world);
    roll_back(&mut world, Disk::Old);
    let saved = shown!(world, 0, Saved);
    for _ in 0..5 {
        world.pay(0, 1, AMOUNT, Expiry::After(500)).unwrap();
        visit(&mut world, 0);
    }
    assert_eq!(shown!(world, 0, Saved), saved, "it serves before a witness has vouched for it");
    world.start_relay(1);
    world.run_for(START_MS);
    assert_halted(&mut world, "relay-1 has its seal");
}

#[test]
fn a_peer_shows_it_up_with_its_secret_on_a_trunk() {
    let mut world = with_later_delivery(Shape::default());
    wipe_towers(&mut world);
    roll_back(&mut world, Disk::Old);
    assert_halted(&mut world, "relay-1 has its secret");
}

#[test]
fn a_phone_that_is_ahead_shows_it_up() {
    let mut world = with_later_delivery(Shape { relays: 1, ..Shape::default() });
    wipe_towers(&mut world);
    roll_back(&mut world, Disk::Old);
    assert_eq!(stored(&world).status().old_disks, None);
    world.wake(1);
    world.run_for(START_MS);
    assert_halted(&mut world, "a phone has its secret");
}

#[test]
fn the_chain_shows_up_old_disks_and_empty_ones() {
    for (disk, splices) in [(Disk::Empty, true), (Disk::Old, true), (Disk::Old, false)] {
        let mut world = with_later_delivery(Shape { relays: 1, ..Shape::default() });
        if splices {
            world.withdraw(1, AMOUNT).unwrap()
        } else {
            world.close(1).unwrap()
        }
        world.wake(1);
        world.run_to_height(world.height() + 3);
        world.sleep(1);
        wipe_towers(&mut world);
        roll_back(&mut world, disk);
        assert_halted(&mut world, "chain");
    }
}

#[test]
fn a_relay_that_nobody_answers_publishes_nothing_until_one_does() {
    for is_old in [false, true] {
        let mut world = World::new(Shape::default());
        let expiry = hold(&mut world, 2, 0, Expiry::After(40));
        world.wake(0);
        let reveals = |it: &ToRelay| matches!(it, ToRelay::Upload(it) if it.reveal.is_some());
        run_until_dropped(&mut world, move |frame| {
            frame.from == Party::Phone(0) && frame.messages().iter().any(reveals)
        });
        world.sleep(0);
        back_up(&mut world);
        if is_old {
            visit(&mut world, 0);
            assert_eq!(shown!(world, 0, Received), 1);
        }
        start_unwitnessed(&mut world, Disk::Old);
        world.run_to_height(expiry - 16);
        assert!(stored(&world).status().is_unconfirmed);
        assert_eq!(closers(&world), []);
        world.heal();
        world.run_for(START_MS);
        assert_eq!(closers(&world), Vec::from_iter((!is_old).then_some(Party::Replica(0, 0))));
    }
}

/// Relay 0 starts afresh, and reaches no tower and no other relay.
fn start_unwitnessed(world: &mut World, disk: Disk) {
    let others: Vec<_> = towers(world).chain([Party::Replica(1, 0)]).collect();
    world.partition(&[&[Party::Replica(0, 0)], &others]);
    roll_back(world, disk);
}

#[test]
fn a_relay_that_nobody_answers_serves_nobody_until_one_does() {
    for disk in [Disk::Old, Disk::Kept] {
        let mut world = with_later_delivery(Shape::default());
        start_unwitnessed(&mut world, disk);
        world.pay(0, 2, AMOUNT, Expiry::After(500)).unwrap();
        world.wake(0);
        world.run_to_height(world.height() + 70);
        let told = |world: &World| {
            (shown!(world, 0, Saved), shown!(world, 0, Delivered), shown!(world, 0, Refunded))
        };
        assert_eq!(told(&world), (1, 0, 0));
        world.heal();
        world.run_for(30_000);
        assert_eq!(told(&world), if matches!(disk, Disk::Old) { (1, 0, 0) } else { (2, 1, 0) });
    }
}

/// The two that had the delivery lose it. The third has run all along, and so sees only a failover.
#[test]
fn a_replica_that_lagged_serves_nobody_beside_an_empty_and_an_old_disk() {
    let mut world = World::new(Shape { relays: 1, replicas: 3, ..Shape::default() });
    back_up(&mut world);
    hold(&mut world, 0, 1, SHORT);
    world.run_until_quiet();
    let (leader, replicas) =
        (world.leader(0).unwrap(), Vec::from_iter(world.env.shape.replicas_of(0)));
    let mut followers = replicas.iter().copied().filter(|&it| it != leader);
    let (lagging, second) = (followers.next().unwrap(), followers.next().unwrap());
    world.partition(&[&[lagging], &[leader, second]]);
    visit(&mut world, 1);
    assert_eq!(shown!(world, 1, Received), 1);
    world.run_for(START_MS);

    world.env.history.has_old_disks = true;
    [leader, second].into_iter().for_each(|replica| world.kill(replica, Death::Crash));
    world.env.relay_stores[0] = RelayStore::default();
    world.partition(&[&replicas, &Vec::from_iter(towers(&world))]);
    world.start(leader, Disk::Empty);
    world.start(second, Disk::Old);
    world.run_to_height(world.height() + 70);
    assert_eq!(world.leader(0), Some(lagging));
    world.wake(0);
    world.run_for(START_MS);
    assert_eq!(shown!(world, 0, Refunded), 0, "a delivered payment is refunded");
    assert!(stored(&world).status().is_unconfirmed);
    world.heal();
    world.run_for(30_000);
    assert!(stored(&world).status().old_disks.is_some());
}

#[test]
fn a_witness_with_an_empty_disk_does_not_end_the_wait_for_the_others() {
    let mut world = with_later_delivery(Shape { relays: 1, ..Shape::default() });
    towers(&world).for_each(|tower| world.kill(tower, Death::Crash));
    [0, 1].into_iter().for_each(|tower| world.start(Party::Tower(tower), Disk::Empty));
    roll_back(&mut world, Disk::Old);
    world.run_to_height(world.height() + 70);
    visit(&mut world, 0);
    assert_eq!(shown!(world, 0, Refunded), 0, "a delivered payment is refunded");
    world.start(Party::Tower(2), Disk::Kept);
    world.run_for(START_MS);
    assert!(stored(&world).status().old_disks.is_some());
}

/// The one witness that answers has been down since before the backup.
#[test]
fn a_witness_that_was_down_does_not_vouch_for_old_disks() {
    let mut world = World::new(Shape { relays: 1, ..Shape::default() });
    world.run_for(START_MS);
    world.kill(Party::Tower(0), Death::Crash);
    hold(&mut world, 0, 1, SHORT);
    back_up(&mut world);
    visit(&mut world, 1);
    assert_eq!(shown!(world, 1, Received), 1);
    [1, 2].into_iter().for_each(|tower| world.kill(Party::Tower(tower), Death::Crash));
    world.start(Party::Tower(0), Disk::Kept);
    roll_back(&mut world, Disk::Old);
    let status = stored(&world).status();
    assert!(status.is_unconfirmed || status.old_disks.is_some(), "it serves from old disks");
}

#[test]
#[should_panic(expected = "a delivered payment is refunded")]
fn witnesses_that_are_as_old_as_the_relay_do_not_vouch_for_it() {
    let mut world = World::new(Shape { relays: 1, ..Shape::default() });
    hold(&mut world, 0, 1, SHORT);
    world.run_for(START_MS);
    back_up(&mut world);
    towers(&world).for_each(|tower| world.snapshot(tower));
    visit(&mut world, 1);
    assert_eq!(shown!(world, 1, Received), 1);
    towers(&world).for_each(|tower| world.kill(tower, Death::Crash));
    towers(&world).for_each(|tower| world.start(tower, Disk::Old));
    roll_back(&mut world, Disk::Old);
    world.run_to_height(world.height() + 70);
    world.wake(0);
    world.run_for(30_000);
    assert_eq!(shown!(world, 0, Refunded), 0, "a delivered payment is refunded");
}

/// Every witness has lost its disk.
#[test]
fn a_witness_with_an_empty_disk_does_not_vouch_for_old_ones() {
    let mut world = with_later_delivery(Shape { relays: 1, ..Shape::default() });
    wipe_towers(&mut world);
    roll_back(&mut world, Disk::Old);
    world.run_to_height(world.height() + 70);
    // The phone first has its channel spliced, as its records are lost too.
    world.wake(0);
    world.run_for(30_000);
    assert_eq!(shown!(world, 0, Refunded), 0, "a delivered payment is refunded");
}

#[test]
fn a_relay_serves_at_once_only_if_the_directory_lists_no_witness() {
    let mut world = World::new(Shape::default());
    world.run_until_quiet();
    let serves = |has_towers: bool, peer: RelayStatus| {
        let mut settings = world.relay_settings(0);
        let directory = Arc::make_mut(&mut settings.directory);
        directory.relays[1].status = peer;
        directory.towers.retain(|_| has_towers);
        let state = world.replica_state(Party::Replica(0, 0));
        let mut relay = Relay::load(settings, &state, 0).unwrap();
        relay.take_over(None, Secret([1; 32]));
        let height = relay.cursor().height;
        relay.handle(0, Input::Chain(ChainEvent::AtTip { height }));
        relay.poll(0);
        !relay.status().is_unconfirmed
    };
    assert!(serves(false, RelayStatus::Retired) && serves(false, RelayStatus::Abandoned));
    assert!(!serves(true, RelayStatus::Retired) && !serves(false, RelayStatus::Draining));
}

#[test]
fn a_hello_that_comes_during_a_start_is_answered_at_its_end_or_soon_refused() {
    for is_witnessed in [true, false] {
        let mut world = World::new(Shape::default());
        hold(&mut world, 1, 0, SHORT);
        world.run_until_quiet();
        world.kill(Party::Tower(0), Death::Crash);
        if !is_witnessed {
            towers(&world).skip(1).for_each(|tower| world.kill(tower, Death::Crash));
        }
        world.kill_relay(0);
        world.start_relay(0);
        let accepts = |it: &World| it.leader(0).is_some_and(|leader| it.env.is_accepting(leader));
        assert!(world.run_until(START_MS, accepts));
        let dials = Rc::<RefCell<BTreeSet<_>>>::default();
        let seen = dials.clone();
        world.tap(move |frame, _| {
            let is_dial =
                frame.is_hello && frame.from == Party::Phone(0) && frame.to.relay().is_some();
            seen.borrow_mut().extend(is_dial.then_some(frame.connection));
            Action::Pass
        });
        world.wake(0);
        world.run_for(1500);
        assert_eq!(dials.borrow().len(), 1, "it has had to dial again");
        world.run_for(START_MS);
        assert_eq!(shown!(world, 0, Received), usize::from(is_witnessed));
        assert_eq!(dials.borrow().len() == 1, is_witnessed);
    }
}

#[test]
fn a_relay_that_nobody_answers_punishes_a_breach() {
    let mut world = World::new(Shape::default());
    let revoked = world.wallet(0).channel().unwrap().clone();
    hold(&mut world, 0, 1, SHORT);
    start_unwitnessed(&mut world, Disk::Kept);
    let commitment = Job::new(&revoked).commitment(world.ledger());
    let txid = commitment.compute_txid();
    world.env.chain.ledger.submit(commitment).unwrap();
    world.run_to_height(world.height() + 4);
    assert!(stored(&world).status().is_unconfirmed);
    let is_taken =
        |vout| matches!(world.ledger().output(OutPoint::new(txid, vout)), OutputStatus::Spent(_));
    assert!((0..2).any(is_taken), "the vault is left to the cheat");
}

#[test]
fn no_lie_halts_a_sound_relay() {
    let mut world = with_later_delivery(Shape::default());
    visit(&mut world, 0);
    world.tap(|frame, _| {
        let raised = |it: &Revoked| [*it, Revoked { state: it.state + 1, ..*it }];
        match (frame.from, frame.to) {
            (Party::Replica(1, _), Party::Replica(0, _)) => {
                let mut messages = frame.messages();
                if let Some(ToPeer::Witness(edition, secrets)) = messages.first_mut() {
                    edition.as_mut().unwrap().number += 1000;
                    *secrets = secrets.iter().flat_map(raised).collect();
                    secrets.push(Revoked { state: u64::MAX, ..secrets[0] });
                    frame.set_messages(&messages);
                }
            }
            (Party::Phone(0), _) if frame.is_hello => {
                if let Ok(mut hello) = codec::decode::<Hello>(&frame.bytes) {
                    hello.channel.iter_mut().for_each(|(_, state)| *state += 5);
                    frame.bytes = codec::encode(&hello);
                }
            }
            (_, Party::Phone(0)) => assert!(!frame.messages().contains(&ToPhone::Halted)),
            _ => {}
        }
        Action::Pass
    });
    world.kill_relay(0);
    world.start_relay(0);
    world.wake(0);
    world.run_for(START_MS);
    world.sleep(0);
    hold(&mut world, 2, 1, SHORT);
    assert_eq!(stored(&world).status().old_disks, None);
    world.remove_taps();
    world.finish();
}

#[test]
fn a_backup_that_has_missed_only_blocks_is_as_good_as_new() {
    let mut world = World::new(Shape { replicas: 3, ..Shape::default() });
    hold(&mut world, 0, 1, SHORT);
    back_up(&mut world);
    world.run_to_height(world.height() + 5);
    roll_back(&mut world, Disk::Old);
    visit(&mut world, 1);
    assert_eq!(shown!(world, 1, Received), 1);
}

#[test]
fn only_a_start_of_the_whole_group_waits_for_a_silent_witness() {
    let mut world = World::new(Shape { replicas: 3, ..Shape::default() });
    world.kill_relay(1);
    let wait_for_phone = |world: &mut World, old_leader| {
        assert!(
            world.run_until(START_MS, |it| it.leader(0).is_some_and(|it| Some(it) != old_leader))
        );
        let led_at_ms = world.now_ms();
        world.wake(0);
        assert!(world.run_until(START_MS, |world| world.wallet(0).is_synced()));
        world.sleep(0);
        world.now_ms() - led_at_ms
    };
    let usual_ms = wait_for_phone(&mut world, None);
    // The second time, a replica that has restarted since the relay began to serve may take over.
    for _ in 0..3 {
        let leader = world.leader(0).unwrap();
        world.kill(leader, Death::Crash);
        assert!(wait_for_phone(&mut world, Some(leader)) < usual_ms + 100);
        world.start(leader, Disk::Kept);
        world.run_for(START_MS);
    }
    world.kill_relay(0);
    world.start_relay(0);
    assert!(wait_for_phone(&mut world, None) >= 1000);
}

/// Each comes back before its group has elected another, and one witness is away throughout.
#[test]
fn a_lone_relay_serves_after_each_quick_restart_of_a_replica() {
    for down_ms in [0, 30, 300] {
        let mut world = World::new(Shape { relays: 1, replicas: 3, ..Shape::default() });
        world.kill(Party::Tower(0), Death::Crash);
        for round in 0..6 {
            let leader = world.leader(0).unwrap();
            let replica = if round < 3 { Party::Replica(0, round) } else { leader };
            world.kill(replica, Death::Crash);
            world.run_for(down_ms);
            world.start(replica, Disk::Kept);
            world.run_for(START_MS);
            assert!(!stored(&world).status().is_unconfirmed, "{down_ms} ms, round {round}");
            hold(&mut world, 0, 1, SHORT);
            visit(&mut world, 1);
            assert_eq!(shown!(world, 1, Received), round + 1);
        }
        world.start(Party::Tower(0), Disk::Kept);
        world.finish();
    }
}

/// Its towers have refilled from each other, and the relay's links to them are up.
#[test]
fn a_group_that_has_lost_all_its_records_is_noticed() {
    let mut world = with_later_delivery(Shape { relays: 1, ..Shape::default() });
    world.run_for(START_MS);
    assert!(world.tower_statuses().all(|it| it.records > 0));
    wipe_towers(&mut world);
    world.run_for(60_000);
    assert!(world.tower_statuses().all(|it| it.records == 0));
    assert_eq!(world.leader_status(0).groups_emptied, [GroupId(0)], "all is well");
}

#[test]
fn a_group_that_has_lost_all_its_records_is_noticed_across_a_change_of_leader() {
    let mut world = with_later_delivery(Shape { relays: 1, replicas: 3, ..Shape::default() });
    world.run_for(START_MS);
    towers(&world).for_each(|tower| world.kill(tower, Death::Crash));
    for tower in towers(&world) {
        replace_leader(&mut world);
        world.start(tower, Disk::Empty);
        world.run_for(START_MS);
    }
    assert_eq!(world.leader_status(0).groups_emptied, [GroupId(0)], "all is well");
    replace_leader(&mut world);
    world.run_for(START_MS);
    assert_eq!(world.leader_status(0).groups_emptied, [GroupId(0)], "nothing was mended");
}

#[test]
fn a_group_is_no_longer_reported_once_a_tower_has_its_disk_back() {
    let mut world = with_later_delivery(Shape { relays: 1, ..Shape::default() });
    world.run_for(START_MS);
    world.snapshot(Party::Tower(0));
    wipe_towers(&mut world);
    world.run_for(60_000);
    assert_eq!(world.leader_status(0).groups_emptied, [GroupId(0)]);
    for (party, disk) in [(Party::Tower(0), Disk::Old), (Party::Replica(0, 0), Disk::Kept)] {
        world.kill(party, Death::Crash);
        world.start(party, disk);
    }
    world.run_for(60_000);
    assert_eq!(world.leader_status(0).groups_emptied, [], "the report cannot be cleared");
}

/// To the relay, a tower that has never run is like one that was just added.
#[test]
fn a_new_tower_does_not_hide_that_its_group_has_lost_all_its_records() {
    let mut world = World::without_channels(Shape { relays: 1, ..Shape::default() });
    world.kill(Party::Tower(2), Death::Crash);
    [0, 1].into_iter().for_each(|phone| world.open(phone));
    assert!(world.run_until(600_000, |it| it.wallet(0).is_synced() && it.wallet(1).is_synced()));
    [0, 1].into_iter().for_each(|phone| world.sleep(phone));
    hold(&mut world, 0, 1, SHORT);
    world.run_for(START_MS);
    visit(&mut world, 1);
    world.run_for(START_MS);
    [0, 1].into_iter().for_each(|it| world.kill(Party::Tower(it), Death::Crash));
    for tower in [0, 2, 1] {
        world.start(Party::Tower(tower), Disk::Empty);
        world.run_for(START_MS);
    }
    assert_eq!(world.leader_status(0).groups_emptied, [GroupId(0)], "all is well");
}

#[test]
fn towers_that_a_relay_has_never_met_raise_no_alarm() {
    let mut world = World::without_channels(Shape { relays: 1, ..Shape::default() });
    [1, 2].into_iter().for_each(|it| world.kill(Party::Tower(it), Death::Crash));
    [0, 1].into_iter().for_each(|phone| world.open(phone));
    world.run_for(START_MS);
    world.kill_relay(0);
    world.start_relay(0);
    world.run_for(START_MS);
    world.kill(Party::Tower(0), Death::Crash);
    world.start(Party::Tower(0), Disk::Empty);
    [1, 2].into_iter().for_each(|it| world.start(Party::Tower(it), Disk::Kept));
    world.run_for(START_MS);
    assert_eq!(world.leader_status(0).groups_emptied, [], "a false alarm");
}

#[test]
fn a_halted_relay_raises_no_alarm_over_towers_that_were_replaced_in_turn() {
    let mut world = with_later_delivery(Shape { relays: 1, ..Shape::default() });
    world.run_for(START_MS);
    roll_back(&mut world, Disk::Old);
    assert!(stored(&world).status().old_disks.is_some());
    for tower in towers(&world) {
        world.kill(tower, Death::Crash);
        world.start(tower, Disk::Empty);
        world.run_for(START_MS);
    }
    world.kill_relay(0);
    world.start_relay(0);
    world.run_for(START_MS);
    assert!(world.tower_statuses().all(|it| it.records > 0));
    assert_eq!(world.leader_status(0).groups_emptied, [], "a false alarm");
}

/// Each comes back alone, and meets its mates only under the next leader.
#[test]
fn towers_that_have_refilled_since_they_were_alone_raise_no_alarm() {
    let mut world = with_later_delivery(Shape { relays: 1, replicas: 3, ..Shape::default() });
    world.run_for(START_MS);
    for emptied in towers(&world) {
        towers(&world).for_each(|tower| world.kill(tower, Death::Crash));
        world.start(emptied, Disk::Empty);
        world.run_for(START_MS);
        replace_leader(&mut world);
        towers(&world).filter(|&it| it != emptied).for_each(|it| world.start(it, Disk::Kept));
        world.run_for(START_MS);
        assert_eq!(world.leader_status(0).groups_emptied, []);
    }
    replace_leader(&mut world);
    assert!(world.tower_statuses().all(|it| it.records > 0));
    assert_eq!(world.leader_status(0).groups_emptied, []);
}

#[test]
fn towers_that_were_replaced_in_turn_unseen_raise_no_alarm() {
    let mut world = with_later_delivery(Shape { relays: 1, replicas: 1, ..Shape::default() });
    world.run_for(START_MS);
    let relay = world.leader(0).unwrap();
    world.kill(relay, Death::Crash);
    for tower in towers(&world) {
        world.kill(tower, Death::Crash);
        world.start(tower, Disk::Empty);
        world.run_for(START_MS);
    }
    world.start(relay, Disk::Kept);
    world.run_for(START_MS);
    assert!(world.tower_statuses().all(|it| it.records > 0));
    assert_eq!(world.leader_status(0).groups_emptied, [], "a false alarm");
}

fn replace_leader(world: &mut World) {
    let leader = world.leader(0).unwrap();
    world.kill(leader, Death::Crash);
    world.run_for(START_MS);
    world.start(leader, Disk::Kept);
    world.run_for(START_MS);
}

/// The relay is idle throughout, so no change of its own brings the new disks an edition.
#[test]
fn towers_that_are_replaced_in_turn_or_restarted_together_raise_no_alarm() {
    let mut world = with_later_delivery(Shape { relays: 1, replicas: 3, ..Shape::default() });
    world.run_for(START_MS);
    for tower in towers(&world) {
        world.kill(tower, Death::Crash);
        world.start(tower, Disk::Empty);
        world.run_for(START_MS);
    }
    assert!(world.tower_statuses().all(|it| it.records > 0));
    assert_eq!(world.leader_status(0).groups_emptied, []);
    towers(&world).for_each(|tower| world.kill(tower, Death::PowerCut));
    world.kill(world.leader(0).unwrap(), Death::Crash);
    world.run_for(START_MS);
    // One comes back empty, and before its mates.
    for (tower, disk) in towers(&world).zip([Disk::Empty, Disk::Kept, Disk::Kept]) {
        world.start(tower, disk);
        world.run_for(START_MS);
    }
    assert_eq!(world.leader_status(0).groups_emptied, []);
}

#[test]
fn towers_that_are_wiped_in_turn_before_they_refill_are_noticed() {
    let mut world = with_later_delivery(Shape { relays: 1, ..Shape::default() });
    world.run_for(START_MS);
    world.partition(&[&[Party::Tower(0)], &[Party::Tower(1)], &[Party::Tower(2)]]);
    for tower in towers(&world) {
        world.kill(tower, Death::Crash);
        world.start(tower, Disk::Empty);
        world.run_for(START_MS);
    }
    world.heal();
    world.run_for(START_MS);
    assert!(world.tower_statuses().all(|it| it.records == 0));
    assert_eq!(world.leader_status(0).groups_emptied, [GroupId(0)], "all is well");
}

/// Also gives the first tower's latest disk.
fn with_old_disks_at_all_towers() -> (World, MemoryStore) {
    with_old_disks_at_all_towers_after(|_| ())
}

fn with_old_disks_at_all_towers_after(while_down: fn(&mut World)) -> (World, MemoryStore) {
    let mut world = World::new(Shape { phones: 2, relays: 1, ..Shape::default() });
    world.run_for(START_MS);
    towers(&world).for_each(|tower| world.snapshot(tower));
    hold(&mut world, 0, 1, SHORT);
    world.run_for(START_MS);
    towers(&world).for_each(|tower| world.kill(tower, Death::Crash));
    let latest = world.tower_store(0).backup();
    while_down(&mut world);
    towers(&world).for_each(|tower| world.start(tower, Disk::Old));
    world.run_for(START_MS);
    (world, latest)
}

#[test]
fn towers_that_all_get_old_disks_are_noticed() {
    let (world, _) = with_old_disks_at_all_towers();
    assert_eq!(world.leader_status(0).groups_emptied, [GroupId(0)], "all is well");
}

#[test]
fn towers_that_all_get_old_disks_are_still_reported_after_a_restart() {
    let (mut world, _) = with_old_disks_at_all_towers();
    world.kill(Party::Replica(0, 0), Death::Crash);
    world.start(Party::Replica(0, 0), Disk::Kept);
    world.run_for(START_MS);
    assert_eq!(
        world.leader_status(0).groups_emptied,
        [GroupId(0)],
        "a restart has cleared the report"
    );
}

#[test]
fn towers_that_all_got_old_disks_are_reported_until_one_has_its_latest_back() {
    let (mut world, latest) = with_old_disks_at_all_towers();
    world.kill(Party::Tower(0), Death::Crash);
    let rows = latest.range(Vec::new()..vec![u8::MAX]).flatten().map(|(key, row)| (key, Some(row)));
    world.tower_store(0).write(&rows.collect()).unwrap();
    world.start(Party::Tower(0), Disk::Kept);
    world.run_for(START_MS);
    assert_eq!(world.leader_status(0).groups_emptied, []);
}

#[test]
fn later_records_do_not_hide_that_all_towers_got_old_disks() {
    let (mut world, _) = with_old_disks_at_all_towers();
    for _ in 0..4 {
        hold(&mut world, 0, 1, SHORT);
        world.restart_tower(0);
        world.run_for(START_MS);
        assert_eq!(world.leader_status(0).groups_emptied, [GroupId(0)]);
    }
}

#[test]
#[should_panic(expected = "all is well")]
fn towers_that_all_get_old_disks_while_their_relay_is_stopped_are_noticed() {
    let (world, _) = with_old_disks_at_all_towers_after(|world| {
        world.kill_relay(0);
        world.start_relay(0);
    });
    assert_eq!(world.leader_status(0).groups_emptied, [GroupId(0)], "all is well");
}

fn stage(world: &World, phone: usize, id: u64) -> OutgoingStage {
    let mut payments = world.env.phone_stores[phone].payments.values();
    let stage = payments.find_map(|payment| match &payment.direction {
        Direction::Outgoing(sent) if sent.id == id => Some(sent.stage),
        _ => None,
    });
    stage.unwrap()
}

fn wealth(world: &World, phone: usize) -> Amount {
    let balance = world.wallet(phone).balance();
    balance.spendable + balance.on_chain
}

#[test]
fn an_abandoned_relays_phones_keep_their_money_and_hear_nothing_false() {
    for disk in [Disk::Old, Disk::Empty] {
        let mut world = World::new(Shape { phones: 8, replicas: 3, ..Shape::default() });
        let coins_at_start = stored(&world).status().liquidity.coins;
        // Orders 0 to 2 are in the backup.
        hold(&mut world, 0, 1, SHORT);
        hold(&mut world, 0, 3, SHORT);
        hold(&mut world, 5, 2, Expiry::After(500));
        back_up(&mut world);
        visit(&mut world, 1);
        hold(&mut world, 4, 3, SHORT);
        hold(&mut world, 7, 6, SHORT);
        world.withdraw(6, AMOUNT).unwrap();
        world.wake(6);
        world.run_to_height(world.height() + 4);
        world.run_until_quiet();
        world.sleep(6);
        assert_eq!((shown!(world, 6, Received), shown!(world, 6, Spliced)), (1, 1));
        let before: Vec<_> = (0..8).map(|phone| wealth(&world, phone)).collect();
        roll_back(&mut world, disk);
        assert_eq!(closers(&world), []);

        world.set_status(0, RelayStatus::Abandoned);
        world.run_for(START_MS);
        (0..8).for_each(|phone| world.wake(phone));
        world.run_to_height(world.height() + 260);

        // Phone 1 has been paid, so its payer is not told of a refund, though the money is back.
        assert_eq!(stage(&world, 0, 0), OutgoingStage::Elsewhere);
        assert!(matches!(stage(&world, 0, 1), OutgoingStage::Refunded { .. }));
        assert!(matches!(stage(&world, 4, 3), OutgoingStage::Refunded { .. }));
        assert_eq!(shown!(world, 3, Pending), 0);
        assert!(matches!(stage(&world, 5, 2), OutgoingStage::Delivered { .. }));
        assert_eq!(shown!(world, 2, Received), 1);
        for (phone, due) in [(0, BALANCE), (2, BALANCE + AMOUNT), (4, BALANCE), (6, before[6])] {
            let wallet = world.wallet(phone);
            assert!(wallet.relay() == RelayId(1) && wallet.is_settled(), "phone {phone}");
            let fees = due - wealth(&world, phone);
            assert!(fees < AMOUNT / 2 + FEE, "phone {phone} lacks {fees}");
        }
        assert!(closers(&world).iter().all(|closer| closer.relay() != Some(0)));
        assert_eq!(world.env.history.findings, []);

        // It has its coins and all its channels' room again, but for the fees and what it paid twice.
        let left = stored(&world).status();
        let rooms = 4 * world.env.shape.phone_room;
        assert!(left.liquidity.coins > coins_at_start + rooms, "{:?}", left.liquidity);
        assert_eq!(left.channels, 0);
    }
}

#[test]
fn a_phone_that_wakes_only_briefly_leaves_an_abandoned_relay() {
    let mut world = World::new(Shape::default());
    back_up(&mut world);
    hold(&mut world, 0, 1, Expiry::After(100));
    visit(&mut world, 1);
    roll_back(&mut world, Disk::Old);
    world.set_status(0, RelayStatus::Abandoned);
    world.run_for(START_MS);
    for _ in 0..5 {
        world.wake(0);
        world.run_for(2500);
        world.sleep(0);
        world.run_for(2000);
    }
    assert_eq!(world.wallet(0).relay(), RelayId(1));
}

#[test]
fn a_claim_that_an_abandoned_relay_never_heard_of_ends_as_delivered_for_both() {
    let mut world = World::new(Shape::default());
    back_up(&mut world);
    hold(&mut world, 0, 1, Expiry::After(100));
    world.wake(1);
    run_until_dropped(&mut world, |frame| {
        (frame.from, frame.to) == (Party::Replica(1, 0), Party::Replica(0, 0))
            && frame.messages().iter().any(|it| matches!(it, ToPeer::Claimed(_)))
    });
    roll_back(&mut world, Disk::Old);
    assert_eq!((shown!(world, 1, Pending), shown!(world, 1, Received)), (1, 0));
    world.set_status(0, RelayStatus::Abandoned);
    world.run_for(START_MS);
    world.wake(0);
    world.run_to_height(world.height() + 200);
    assert_eq!((shown!(world, 0, Delivered), shown!(world, 1, Received)), (1, 1));
    assert!(world.wallet(0).is_settled() && wealth(&world, 0) < BALANCE - AMOUNT);
    assert_eq!(wealth(&world, 1), BALANCE + AMOUNT);
    assert_eq!(world.env.history.findings, []);
}

/// The backup has an unclaimed payment as held. Its payer sleeps until after the expiry.
fn expect_refund_at_an_abandoned_relay(since_backup: impl FnOnce(&mut World)) {
    let mut world = World::new(Shape { phones: 2, ..Shape::default() });
    hold(&mut world, 0, 1, SHORT);
    visit(&mut world, 1);
    visit(&mut world, 0);
    hold(&mut world, 0, 1, Expiry::After(100));
    back_up(&mut world);
    since_backup(&mut world);
    world.run_to_height(world.height() + 10);
    roll_back(&mut world, Disk::Old);
    world.set_status(0, RelayStatus::Abandoned);
    world.run_to_height(world.height() + 110);
    world.wake(0);
    world.run_to_height(world.height() + 200);

    let wealth = wealth(&world, 0);
    assert!(wealth > BALANCE - AMOUNT - AMOUNT / 2, "the payer has only {wealth}");
    assert_eq!(world.env.history.findings, []);
    let stage = stage(&world, 0, 1);
    assert!(matches!(stage, OutgoingStage::Refunded { .. }), "the refund ends as {stage:?}");
}

#[test]
fn a_refund_that_old_disks_have_lost_is_shown_after_a_breach() {
    expect_refund_at_an_abandoned_relay(|world| assert!(world.steal(0, Side::Host)));
}

#[test]
fn control_a_refund_that_old_disks_have_lost_is_shown_if_its_letter_stays() {
    expect_refund_at_an_abandoned_relay(|world| {
        world.rewrite((Party::Replica(0, 0), Party::Replica(1, 0)), |all| {
            all.retain(|it| !matches!(it, ToPeer::Refunded(_)))
        });
        assert!(world.steal(0, Side::Host));
    });
}
