//! R14: neither a tower nor a relay can put anything in the place of a phone's records.

use tallyfern_channel::Channel;
use tallyfern_sim::cheats::{TowerLie, edit, say};
use tallyfern_sim::{Action, Death, Disk, Party, Shape, World};
use tallyfern_tower::Quotas;
use tallyfern_wallet::Event;
use tallyfern_wallet::phone::{Obstacle, Refusal};
use tallyfern_wire::channel::Side;
use tallyfern_wire::crypto::{DhKey, Secret};
use tallyfern_wire::envelope::{Envelope, PairKey, Record, RecordKind};
use tallyfern_wire::phone::{ToPhone, Verdict};
use tallyfern_wire::stamp::{Parcel, RecordHash};
use tallyfern_wire::tower::{RequestId, Ticket, ToTower};
use tallyfern_wire::{GroupId, RelayId, StateNumber, TowerId};

use crate::scene::*;

const PHONE: Party = Party::Phone(PAYEE);

fn ticket(world: &World) -> Ticket {
    let tag = own_channel(world, PAYEE).terms().tag();
    world.env.relay_stores[0].channel(tag).unwrap().ticket().unwrap()
}

fn junk(ticket: &Ticket, signer: u8, state: StateNumber) -> Parcel {
    let record = Record { state, kind: RecordKind::Penalty, bytes: vec![1; 96] };
    let key = Secret([signer; 32]).identity_key();
    Parcel::stamp(&key, ticket, RecordHash::START, vec![record], None)
}

pub fn upload(world: &mut World, tower: Party, ticket: Ticket, key: PairKey, parcel: &Parcel) {
    let (envelope, _) = Envelope::seal(Secret([3; 32]), parcel, &[key]);
    let (request, key) = (RequestId { session: 0, number: 0 }, envelope.keys[0]);
    let upload = ToTower::Upload {
        request,
        ticket: ticket.into(),
        key,
        body: envelope.body,
        is_earned: true,
    };
    assert!(say(&mut world.env, RELAY, tower, &upload));
}

/// Tower 0 writes a record on the payee's shelf of its own disk, and offers it to its mates.
fn plant(world: &mut World, state: StateNumber) {
    let (ticket, channel) = (ticket(world), own_channel(world, PAYEE));
    let stamp_key =
        tallyfern_channel::records::stamp_signer(channel.terms(), channel.keys().signer());
    let parcel = Parcel { stamp_key: stamp_key.public(), ..junk(&ticket, 1, state) };
    let own = world.env.shape.seed_of(TOWERS[0]).link_key();
    let key = PairKey::new(&own, &ticket.uploader, &ticket.tag).unwrap();
    upload(world, TOWERS[0], ticket, key, &parcel);
    world.run_for(3000);
    let has_junk = |tower| world.tower_store(tower).contents().values().any(|it| *it == [1; 96]);
    assert!(has_junk(0));
}

/// The relay stores junk for the payee's channel under ten uploaders of its own.
fn crowd(world: &mut World, is_target: impl Fn(GroupId) -> bool) {
    let (tag, directory) = (ticket(world).tag, world.env.directory.clone());
    let identity = world.env.shape.seed_of(RELAY).identity_key();
    for seed in 1..=10 {
        let own = DhKey::new(Secret([seed; 32]));
        let ticket = Ticket::new(RelayId(0), &identity, tag, own.public());
        for tower in directory.towers.iter().filter(|it| is_target(it.group)) {
            let key = PairKey::new(&own, &tower.link_key, &tag).unwrap();
            upload(world, Party::Tower(tower.id.0), ticket, key, &junk(&ticket, seed, 0));
        }
        world.run_for(100);
    }
}

/// Gives the relay's state from before.
fn receive(world: &mut World) -> Channel {
    let old = world.hosted_channel(PAYEE);
    hold(world, FAR);
    world.wake(PAYEE);
    world.run_for(10_000);
    world.sleep(PAYEE);
    old
}

#[track_caller]
fn assert_punished(world: &mut World, revoked: &Channel, case: impl std::fmt::Debug) {
    abscond(world, std::slice::from_ref(revoked), &[]);
    outwait(world, 0);
    assert_avenged(world, revoked, Side::Guest, case);
}

/// Counted from the payee's home group.
fn groups_that_acknowledged(world: &World) -> Vec<u16> {
    let directory = &world.env.directory;
    let home = directory.home_group(&ticket(world).tag).0;
    let offset = |tower: TowerId| (directory.tower(tower).unwrap().group.0 + 3 - home) % 3;
    let mut groups = Vec::from_iter(world.events(PAYEE).filter_map(|event| match event {
        Event::TowerAck { tower, .. } => Some(offset(*tower)),
        _ => None,
    }));
    groups.dedup();
    groups
}

#[test]
fn one_tower_cannot_wipe_its_mates_claim_records() {
    let mut world = world();
    let expiry = hold(&mut world, FAR);
    let forger = forger(&mut world, PAYEE);
    world.wake(PAYEE);
    let changes = intended(&mut world, &forger);
    let hash = changes.claims[0].hashes[0];
    forger.propose(&mut world.env, changes);
    world.run_for(2000);
    say(&mut world.env, RELAY, PHONE, &ToPhone::Verdict(hash, Verdict::Delivered));
    world.run_for(8000);
    assert!(shows(&world, PAYEE, is_received));
    world.sleep(PAYEE);
    let channel = forger.state().channel.clone();
    let preimages = forger.state().preimages.clone();
    plant(&mut world, channel.state().number);
    world.kill(TOWERS[0], Death::Crash);
    let channels = [channel, world.hosted_channel(PAYER)];
    abscond(&mut world, &channels, &preimages);
    outwait(&mut world, expiry);
    let got = (cash_out(&mut world, PAYEE), cash_out(&mut world, PAYER));
    assert_eq!(got, (START + AMOUNT, START - COST));
}

#[test]
fn a_record_that_one_tower_plants_neither_stops_payments_nor_a_close() {
    let mut world = world();
    receive(&mut world);
    let next = own_channel(&world, PAYEE).state().number;
    [next, next + 1, 1_000_000].into_iter().for_each(|state| plant(&mut world, state));
    world.kill(TOWERS[0], Death::Crash);
    receive(&mut world);
    assert_eq!(world.events(PAYEE).filter(|it| is_received(it)).count(), 2);
    assert_swept(cash_out(&mut world, PAYEE), START + 2 * AMOUNT, "closed");
}

#[test]
fn a_relay_cannot_use_up_a_channels_places_to_send_its_records_elsewhere() {
    let mut world = World::new(Shape { towers: 9, ..shape(1) });
    crowd(&mut world, |_| true);
    let old = receive(&mut world);
    assert!(shows(&world, PAYEE, is_received));
    assert_eq!(groups_that_acknowledged(&world), [0]);
    assert_punished(&mut world, &old, "crowded");
}

#[test]
fn a_full_group_sends_a_phone_to_the_next_and_no_further() {
    let cases = [(1, vec![1]), (2, vec![])].into_iter();
    for ((full_groups, acknowledging), of_diaries) in
        cases.flat_map(|it| [(it.clone(), false), (it, true)])
    {
        let mut world = World::new(Shape { towers: 9, ..shape(1) });
        // Only now, as no channel would open with so little room for its diary.
        world.env.shape.tower_quotas = Quotas { relay_bytes: 4100, ..Quotas::UNLIMITED };
        crate::quotas::withhold_some_grants(&mut world, of_diaries);
        world.restart_towers();
        world.run_for(5000);
        let home = world.env.directory.home_group(&ticket(&world).tag).0;
        crowd(&mut world, |group| (group.0 + 3 - home) % 3 < full_groups);
        world.pay(PAYEE, PAYER, AMOUNT, tallyfern_wallet::Expiry::After(FAR)).unwrap();
        let old = world.hosted_channel(PAYEE);
        world.wake(PAYEE);
        world.run_for(60_000);
        assert!(world.hosted_channel(PAYEE).state().number > old.state().number);
        assert_eq!(groups_that_acknowledged(&world), acknowledging);
        let cause = (full_groups == 2).then_some(Obstacle::Refused(Refusal::Full));
        let cause = of_diaries.then_some(Obstacle::DiaryFull).or(cause);
        assert_eq!(world.wallet(PAYEE).obstacle(), cause);
        if full_groups == 1 {
            world.sleep(PAYEE);
            assert_punished(&mut world, &old, "spilled");
        }
    }
}

#[test]
fn whatever_one_tower_does_a_payment_arrives_and_a_mate_that_has_refilled_punishes_alone() {
    for lie in TowerLie::ALL {
        let mut world = world();
        world.corrupt(TOWERS[0], lie);
        receive(&mut world);
        let old = receive(&mut world);
        assert_eq!(world.events(PAYEE).filter(|it| is_received(it)).count(), 2, "{lie:?}");
        // The liar is the first that it hears.
        [TOWERS[1], TOWERS[2]].into_iter().for_each(|it| world.kill(it, Death::Crash));
        world.start(TOWERS[1], Disk::Empty);
        world.run_for(3000);
        world.start(TOWERS[2], Disk::Kept);
        world.run_for(3000);
        [TOWERS[0], TOWERS[2]].into_iter().for_each(|it| world.kill(it, Death::Crash));
        assert_punished(&mut world, &old, lie);
    }
}

#[test]
fn a_phone_that_restarts_goes_on_with_its_run_so_towers_keep_one_stamp() {
    let mut world = world();
    for _ in 0..3 {
        receive(&mut world);
        world.restart_phone(PAYEE);
    }
    assert_eq!(world.events(PAYEE).filter(|it| is_received(it)).count(), 3);
    let is_earlier_stamp = |key: &Vec<u8>| key.starts_with(b"P\x80");
    assert!(!world.tower_store(0).contents().keys().any(is_earlier_stamp));
}

/// Its honest logic calls the record taken in the turn in which its own junk deletes it.
#[test]
fn a_tower_that_plants_junk_is_not_held_to_a_claim_record_that_is_relayed_after_a_close() {
    let mut world = world();
    hold(&mut world, FAR);
    for tower in TOWERS {
        let (mut late, due) = (Vec::new(), world.height() + 2);
        world.tap(move |frame, env| {
            if (frame.from, frame.to) == (RELAY, tower) {
                edit(frame, |all: &mut Vec<ToTower>| match env.height() < due {
                    true => {
                        late.extend(all.extract_if(.., |it| matches!(it, ToTower::Upload { .. })))
                    }
                    false => all.append(&mut late),
                });
            }
            Action::Pass
        });
    }
    world.corrupt(TOWERS[0], TowerLie::PlantJunk);
    world.partition(&[&[PHONE], &TOWERS]);
    world.wake(PAYEE);
    wait(&mut world, |it| shows(it, PAYEE, |it| matches!(it, Event::Pending { .. })));
    world.close(PAYEE).unwrap();
    world.run_to_height(world.height() + 4);
    world.finish();
    assert!(shows(&world, PAYEE, |it| matches!(it, Event::Received { .. })));
}
