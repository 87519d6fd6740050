//! Strangers, a rival relay and a tower fill all the room that they can at the towers.

use tallyfern_sim::cheats::say;
use tallyfern_sim::{Death, Disk, Party, Shape, World};
use tallyfern_tower::{Quotas, Store};
use tallyfern_wallet::Expiry;
use tallyfern_wire::crypto::{DhKey, Secret};
use tallyfern_wire::diary::{
    DiaryKey, DiaryPage, DiaryRequest, MIN_PAGE_BYTES, PageId, PageUpload,
};
use tallyfern_wire::envelope::{Envelope, PairKey, Record, RecordKind};
use tallyfern_wire::phone::ToRelay;
use tallyfern_wire::stamp::{Parcel, RecordHash};
use tallyfern_wire::tower::{RequestId, Ticket, ToTower};
use tallyfern_wire::{RelayId, Tag};

use crate::scene::*;

const QUOTAS: Quotas = Quotas { relay_bytes: 100_000, disk_bytes: 200_000, ..Quotas::UNLIMITED };
const RIVAL: Party = Party::Replica(1, 0);
/// All four are at the first relay.
const HONEST: [usize; 2] = [0, 2];
const STRANGERS: [usize; 2] = [4, 6];
const REQUEST: RequestId = RequestId { session: 0, number: 0 };

/// As a relay does that wants its phones to find the towers full.
pub fn withhold_grants(world: &mut World) {
    withhold_some_grants(world, true);
}

/// Those for records, and perhaps those `of_diaries` too.
pub fn withhold_some_grants(world: &mut World, of_diaries: bool) {
    let end = if of_diaries { b"[" } else { b"Z" };
    for tower in 0..world.env.shape.towers {
        let store = world.tower_store(tower);
        let grants = store.range(b"Y".to_vec()..end.to_vec()).map(|it| (it.unwrap().0, None));
        store.write(&grants.collect()).unwrap();
        world.rewrite((RELAY, Party::Tower(tower)), move |all| {
            all.retain(|it| !matches!(it, ToTower::Grant(it) if of_diaries || it.diary.is_none()))
        });
    }
}

/// Only now, as a wallet that has heard of so little room for its pages begins no payment.
pub fn cut_quotas(world: &mut World, quotas: Quotas) {
    world.env.shape.tower_quotas = quotas;
    withhold_grants(world);
    world.restart_towers();
    world.run_for(5000);
}

fn ticket_of(world: &World, phone: usize) -> Ticket {
    let tag = own_channel(world, phone).terms().tag();
    world.env.relay_stores[0].channel(tag).unwrap().ticket().unwrap()
}

/// More records and pages than a quota holds, each as small as can be, and all called earned.
fn send_junk(world: &mut World, (from, tower): (Party, Party), ticket: Ticket) {
    let secret = Secret([ticket.relay.0 as u8 + 1; 32]);
    let (stamp_key, diary) = (secret.identity_key(), DiaryKey::new(secret));
    let own = world.env.shape.seed_of(tower).link_key();
    let pair_key = PairKey::new(&own, &ticket.uploader, &ticket.tag).unwrap();
    for state in 0..600 {
        let record = Record { state, kind: RecordKind::Penalty, bytes: vec![1; 96] };
        let parcel = Parcel::stamp(&stamp_key, &ticket, RecordHash::START, vec![record], None);
        let (Envelope { body, keys }, _) = Envelope::seal(secret, &parcel, &[pair_key]);
        let (ticket, key) = (ticket.into(), keys[0]);
        let request = RequestId { number: state as u32 + 1, ..REQUEST };
        let upload = ToTower::Upload { request, ticket, key, body, is_earned: true };
        assert!(say(&mut world.env, from, tower, &upload));
    }
    for number in 0..150 {
        let id = PageId { volume: 0, number };
        let page = DiaryPage::new(&diary, id, PageId::default(), vec![1; MIN_PAGE_BYTES]);
        let upload = PageUpload { diary: diary.name(), page, marks: Vec::new() };
        let write = DiaryRequest::Write { request: REQUEST, ticket, is_earned: true, upload };
        assert!(say(&mut world.env, from, tower, &ToTower::Diary(write.into())));
    }
    world.run_for(5000);
}

/// It writes junk on its own disk, under a ticket that it has seen. Its mates copy that.
fn fill_as_tower(world: &mut World) {
    let quotas = std::mem::replace(&mut world.env.shape.tower_quotas, Quotas::UNLIMITED);
    world.restart_tower(0);
    world.env.shape.tower_quotas = quotas;
    world.run_for(5000);
    send_junk(world, (RELAY, TOWERS[0]), ticket_of(world, HONEST[0]));
    for mate in world.tower_statuses().skip(1) {
        assert!(mate.fullest_relay_bytes + 300 > quotas.relay_bytes, "the junk is not copied");
    }
    world.kill(TOWERS[0], Death::Crash);
}

fn fill_as_rival(world: &mut World) {
    let (identity, uploader) =
        (world.env.shape.seed_of(RIVAL).identity_key(), DhKey::new(Secret([9; 32])));
    let own = Ticket::new(RelayId(1), &identity, Tag([9; 16]), uploader.public());
    for ticket in [own, ticket_of(world, HONEST[1])] {
        TOWERS[1..].iter().for_each(|&tower| send_junk(world, (RIVAL, tower), ticket));
    }
}

fn fill_as_strangers(world: &mut World) {
    assert!((0..1000).any(|_| !is_paid(world, STRANGERS)), "the strangers never run out of room");
    STRANGERS.into_iter().for_each(|phone| world.sleep(phone));
}

fn received(world: &World, phone: usize) -> usize {
    world.events(phone).filter(|it| is_received(it)).count()
}

fn is_paid(world: &mut World, [payer, payee]: [usize; 2]) -> bool {
    let before = received(world, payee);
    world.pay(payer, payee, 1000, Expiry::After(FAR)).unwrap();
    [payer, payee].into_iter().for_each(|phone| world.wake(phone));
    let is_paid = world.run_until(30_000, |world| received(world, payee) > before);
    world.run_for(2000);
    is_paid
}

/// The honest phones have paid each other before.
fn world_filled_by(fillers: &[fn(&mut World)]) -> World {
    let mut world = World::new(Shape { phones: 7, tower_quotas: QUOTAS, ..shape(2) });
    assert!(is_paid(&mut world, HONEST));
    HONEST.into_iter().for_each(|phone| world.sleep(phone));
    fillers.iter().for_each(|fill| fill(&mut world));
    world
}

fn full_world() -> World {
    world_filled_by(&[fill_as_tower, fill_as_rival, fill_as_strangers])
}

fn assert_pay_each_other(world: &mut World) {
    let [one, other] = HONEST;
    for pair in [[one, other], [other, one]].repeat(5) {
        assert!(is_paid(world, pair), "the payment does not finish");
    }
}

#[test]
fn a_tower_that_fills_a_relays_quota_at_its_mates_stops_no_payment() {
    assert_pay_each_other(&mut world_filled_by(&[fill_as_tower]));
}

#[test]
fn an_older_channel_pays_collects_and_is_spliced_after_all_have_filled_what_they_can() {
    let mut world = full_world();
    assert_pay_each_other(&mut world);
    // A splice waits for every page so far.
    world.withdraw(HONEST[1], 50_000).unwrap();
    assert!(world.run_until(120_000, |it| shows(it, HONEST[1], is_spliced)), "the pages wait");
    assert_pay_each_other(&mut world);
}

#[test]
fn an_older_channel_uploads_directly_after_all_have_filled_what_they_can() {
    let mut world = full_world();
    for phone in HONEST {
        world.rewrite((Party::Phone(phone), RELAY), |all| {
            all.retain(|it| !matches!(it, ToRelay::Upload(_) | ToRelay::Page { .. }))
        });
    }
    assert_pay_each_other(&mut world);
    world.withdraw(HONEST[1], 50_000).unwrap();
    assert!(world.run_until(120_000, |it| shows(it, HONEST[1], is_spliced)), "the pages wait");
}

#[test]
fn a_tower_with_an_empty_disk_is_given_the_grants_again() {
    let mut world = world_filled_by(&[]);
    for tower in &TOWERS[1..] {
        world.kill(*tower, Death::Crash);
        world.start(*tower, Disk::Empty);
        world.run_for(5000);
    }
    fill_as_tower(&mut world);
    fill_as_strangers(&mut world);
    assert_pay_each_other(&mut world);
}

#[test]
fn a_spliced_channels_grant_is_a_renewal_only_if_two_towers_kept_the_last() {
    for keepers in [1, 2] {
        let mut world = World::without_channels(shape(1));
        for &tower in &TOWERS[keepers..] {
            world.rewrite((RELAY, tower), |all| all.retain(|it| !matches!(it, ToTower::Grant(_))));
        }
        for phone in [PAYER, PAYEE] {
            world.open(phone);
            world.wake(phone);
        }
        world.run_for(60_000);
        assert!(is_paid(&mut world, [PAYER, PAYEE]));
        let old = ticket_of(&world, PAYEE).tag;
        world.kill_relay(0);
        world.start_relay(0);
        let heard = overhear(&mut world, (RELAY, TOWERS[0]));
        world.withdraw(PAYEE, 50_000).unwrap();
        wait(&mut world, |it| shows(it, PAYEE, is_spliced));
        assert!(is_paid(&mut world, [PAYER, PAYEE]));
        let new = ticket_of(&world, PAYEE).tag;
        let first = heard.borrow().iter().find_map(|it| match it {
            ToTower::Grant(grant) if grant.tag == new && new != old => Some(grant.is_renewal),
            _ => None,
        });
        assert_eq!(first, Some(keepers == 2));
    }
}

#[test]
#[should_panic(expected = "its grant is used up")]
fn an_older_channel_pays_for_ever_after_all_have_filled_what_they_can() {
    let mut world = full_world();
    let paid = (0..400).take_while(|_| is_paid(&mut world, HONEST)).count();
    assert!(paid > 60, "only {paid} payments");
    assert_eq!(paid, 400, "its grant is used up");
}

#[test]
#[should_panic(expected = "no channel opens")]
fn a_new_wallet_opens_a_channel_after_the_diaries_have_no_shared_room() {
    for (relay_bytes, failure) in
        [(QUOTAS.relay_bytes, "the control fails"), (0, "no channel opens")]
    {
        let tower_quotas = Quotas { relay_bytes, ..QUOTAS };
        let mut world = World::without_channels(Shape { tower_quotas, ..shape(1) });
        world.open(PAYER);
        world.wake(PAYER);
        let is_open = world.run_until(120_000, |it| it.wallet(PAYER).balance().spendable > 0);
        assert!(is_open, "{failure}");
    }
}

/// The phones have nothing but their grants.
fn with_no_shared_room(towers: u16) -> World {
    let mut world = World::new(Shape { towers, ..shape(1) });
    assert!(is_paid(&mut world, [PAYER, PAYEE]));
    world.env.shape.tower_quotas.relay_bytes = 0;
    world.restart_towers();
    world.run_for(5000);
    world
}

#[test]
fn a_channel_goes_on_in_its_second_group_once_its_first_grant_is_used_up() {
    let mut world = with_no_shared_room(6);
    assert_eq!((0..140).take_while(|_| is_paid(&mut world, [PAYER, PAYEE])).count(), 140);
}

#[test]
fn a_grant_at_a_group_of_four_holds_the_claims_of_900_payments() {
    let mut world = with_no_shared_room(4);
    world.sleep(PAYEE);
    (0..900).for_each(|_| _ = world.pay(PAYER, PAYEE, 1000, Expiry::After(FAR)).unwrap());
    world.run_for(20_000);
    world.wake(PAYEE);
    world.run_for(30_000);
    assert_eq!(received(&world, PAYEE), 1 + 900);
}
