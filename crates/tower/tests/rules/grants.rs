//! Room that no stranger, mate or rival relay can take: a channel's grant, and a relay's reserve.

use tallyfern_net::{ConnectionId, Event};
use tallyfern_tower::{Input, Quotas};
use tallyfern_wire::diary::{
    DiaryKey, DiaryPage, DiaryRequest, PageId, PageMark, PageUpload, pair_key,
};
use tallyfern_wire::envelope::Finding::{self, Full, Good};
use tallyfern_wire::envelope::Record;
use tallyfern_wire::tower::{FromTower, Grant, Remark, RequestId, ToTower};
use tallyfern_wire::{Tag, codec, frame};

use crate::rig::{BURY_BLOCKS, RELAY, Rig};
use crate::support::network::seed;
use crate::support::phone::{Uploader, junk, junk_claim};

const RIVAL: ConnectionId = ConnectionId(1);
/// So that only grants have any. A relay may then give 12, and 4 more as renewals.
const NO_ROOM: Quotas = Quotas { relay_bytes: 0, ..Quotas::UNLIMITED };

#[derive(Clone, Copy)]
enum Way {
    Through(ConnectionId),
    Direct,
}
use Way::{Direct, Through};

fn rig(quotas: Quotas) -> Rig {
    let mut rig = Rig::with_quotas(1, quotas);
    restart(&mut rig);
    rig
}

fn restart(rig: &mut Rig) {
    rig.settle();
    rig.kill(0);
    rig.start(0);
    rig.accept(0, RIVAL, seed("relay", 1).link_key().public());
    rig.settle();
}

fn send(rig: &mut Rig, way: Way, message: &ToTower) {
    let connection = if let Through(link) = way { link } else { ConnectionId(2) };
    if let Direct = way {
        rig.accept(0, connection, seed("anyone", 0).link_key().public());
    }
    rig.tell(0, Input::Link(Event::Frame { connection, bytes: codec::encode(message) }));
}

fn phone(number: u8, relay: u16) -> Uploader {
    Uploader::new(Tag([number; 16]), number.into(), relay, 0)
}

fn is_granted(rig: &mut Rig, link: ConnectionId, tag: Tag, is_renewal: bool) -> bool {
    send(rig, Through(link), &ToTower::Grant(Grant { tag, diary: None, is_renewal }));
    let frame = rig.overhear(0, link).concat();
    assert_eq!(frame::messages::<FromTower>(&frame), Ok(Vec::new()));
    frame::messages(&frame) == Ok(vec![Remark::Kept(tag)])
}

fn grant_diary(rig: &mut Rig, tag: Tag, wallet: usize) {
    let diary = Some(DiaryKey::new(seed("diary", wallet)).name());
    send(rig, Through(RELAY), &ToTower::Grant(Grant { tag, diary, is_renewal: false }));
}

fn upload(rig: &mut Rig, way: Way, phone: &Uploader, record: Record) -> Finding {
    let question = phone.upload(&[record]);
    send(rig, way, &question.message);
    rig.settle();
    rig.answer(0, &question).unwrap()
}

/// Gives how many records of about 1 KiB the phone has there once the tower refuses one.
fn fill(rig: &mut Rig, way: Way, phone: &Uploader) -> u64 {
    let record = |state| Record { bytes: vec![1; 864], ..junk(state) };
    (0..).find(|&state| upload(rig, way, phone, record(state)) != Good).unwrap()
}

/// A page of 1 KiB, sent directly under a ticket of `relay`.
fn write(rig: &mut Rig, (wallet, number): (usize, u32), relay: u16, is_marked: bool) -> Finding {
    let (key, id) = (DiaryKey::new(seed("diary", wallet)), PageId { volume: 0, number });
    let page = DiaryPage::new(&key, id, PageId::default(), vec![1; 1024]);
    let pair = pair_key(key.link(), &seed("tower", 0).link_key().public(), &key.name()).unwrap();
    let marks = Vec::from_iter(is_marked.then(|| PageMark::new(&pair, &page.subject())));
    let (request, ticket) = (RequestId { session: 0, number: 0 }, phone(1, relay).ticket);
    let upload = PageUpload { diary: key.name(), page, marks };
    let write = DiaryRequest::Write { request, ticket, is_earned: false, upload };
    send(rig, Direct, &ToTower::Diary(write.into()));
    rig.settle();
    rig.nodes[0].answers.pop().unwrap().attestation.finding
}

#[test]
fn a_grant_is_64_kib_for_one_shelf_and_outlasts_a_restart() {
    let (mut rig, [hog, other]) = (rig(NO_ROOM), [1, 2].map(|it| phone(it, 0)));
    assert!([&hog, &other].iter().all(|it| is_granted(&mut rig, RELAY, it.ticket.tag, false)));
    assert_eq!(fill(&mut rig, Direct, &hog), 64);
    restart(&mut rig);
    assert!(is_granted(&mut rig, RELAY, hog.ticket.tag, false));
    let renamed = Uploader { stamp_key: seed("another stamp", 0).identity_key(), ..hog.clone() };
    assert_eq!([&renamed, &hog, &other].map(|it| fill(&mut rig, Direct, it)), [0, 64, 64]);
}

#[test]
fn only_a_tickets_relay_gives_it_a_grant() {
    let (mut rig, phone) = (rig(NO_ROOM), phone(1, 0));
    let tag = phone.ticket.tag;
    send(&mut rig, Direct, &ToTower::Grant(Grant { tag, diary: None, is_renewal: false }));
    assert!(is_granted(&mut rig, RIVAL, tag, false));
    assert_eq!((fill(&mut rig, Direct, &phone), rig.closed.len()), (0, 1));
    assert!(is_granted(&mut rig, RELAY, tag, false));
    assert_eq!(fill(&mut rig, Direct, &phone), 64);
}

#[test]
fn a_revoked_claim_record_gives_its_room_back_to_the_grant() {
    let (mut rig, phone) = (rig(NO_ROOM), phone(1, 0));
    assert!(is_granted(&mut rig, RELAY, phone.ticket.tag, false));
    for state in 0..20 {
        let claim = Record { bytes: vec![1; 40_000], ..junk_claim(state, 100) };
        assert_eq!([claim, junk(state)].map(|it| upload(&mut rig, Direct, &phone, it)), [Good; 2]);
    }
}

#[test]
fn new_channels_leave_grants_to_renewals_and_to_other_relays_and_a_buried_one_frees_its_own() {
    let mut rig = rig(NO_ROOM);
    let channel = rig.open_channel();
    assert!(is_granted(&mut rig, RELAY, channel.terms.tag(), false));
    assert_eq!((1..).find(|&it| !is_granted(&mut rig, RELAY, Tag([it; 16]), false)), Some(12));
    let is_kept = |&number: &u8| {
        is_granted(&mut rig, RELAY, Tag([number; 16]), true);
        upload(&mut rig, Direct, &phone(number, 0), junk(0)) == Good
    };
    assert_eq!((20..30).filter(is_kept).count(), 4);
    assert!(is_granted(&mut rig, RIVAL, Tag([40; 16]), false));
    rig.publish(channel.commitment(0));
    rig.mine(BURY_BLOCKS + 5);
    is_granted(&mut rig, RELAY, Tag([41; 16]), true);
    assert_eq!(upload(&mut rig, Direct, &phone(41, 0), junk(0)), Good);
}

#[test]
fn a_channel_has_a_grant_for_one_diary_which_takes_only_pages_from_its_phone() {
    let mut rig = rig(NO_ROOM);
    [0, 1].into_iter().for_each(|wallet| grant_diary(&mut rig, Tag([1; 16]), wallet));
    assert_eq!([write(&mut rig, (1, 0), 0, true), write(&mut rig, (0, 0), 0, false)], [Full; 2]);
    assert_eq!((0..).find(|&it| write(&mut rig, (0, it), 0, true) == Full), Some(233));
    grant_diary(&mut rig, Tag([2; 16]), 0);
    assert_eq!(write(&mut rig, (0, 233), 0, true), Full, "a further channel adds nothing");
}

#[test]
fn a_diary_keeps_its_grant_until_the_last_channel_that_named_it_is_buried() {
    for (buried, finding) in [(1, Good), (2, Full)] {
        let mut rig = rig(NO_ROOM);
        let channels = [rig.open_channel(), rig.open_channel()];
        channels.iter().for_each(|it| grant_diary(&mut rig, it.terms.tag(), 0));
        channels.iter().rev().take(buried).for_each(|it| rig.publish(it.commitment(0)));
        rig.mine(BURY_BLOCKS + 5);
        assert_eq!(write(&mut rig, (0, 0), 0, true), finding);
    }
}

#[test]
fn a_page_under_a_rivals_ticket_does_not_part_a_diary_from_its_grant() {
    let mut rig = rig(Quotas { relay_bytes: 1 << 20, ..Quotas::UNLIMITED });
    grant_diary(&mut rig, Tag([1; 16]), 0);
    assert!((0..100).all(|it| write(&mut rig, (0, it), u16::from(it == 99), true) == Good));
    assert!((0..200).any(|it| write(&mut rig, (1, it), 0, true) == Full));
    assert_eq!(write(&mut rig, (0, 100), 0, true), Good);
}

/// Each relay's reserve is 256 KiB.
fn with_full_disk_quota() -> Rig {
    let mut rig = rig(Quotas { disk_bytes: 2 << 20, ..Quotas::UNLIMITED });
    assert!(fill(&mut rig, Through(RIVAL), &phone(100, 1)) > 2048);
    (101..255).find(|&it| upload(&mut rig, Through(RIVAL), &phone(it, 1), junk(0)) == Full);
    rig
}

#[test]
fn a_relays_reserve_takes_only_what_it_calls_earned_and_a_restart_adds_nothing_to_it() {
    let (mut rig, phone) = (with_full_disk_quota(), phone(1, 0));
    let ways = [Direct, Through(RIVAL), Through(RELAY)];
    assert_eq!(ways.map(|way| fill(&mut rig, way, &phone)), [0, 0, 128]);
    restart(&mut rig);
    assert_eq!(fill(&mut rig, Through(RELAY), &phone), 128);
}

#[test]
fn large_shelves_and_full_grants_leave_small_shelves_half_of_the_reserve() {
    let mut rig = with_full_disk_quota();
    for hog in (1..=8).map(|it| phone(it, 0)) {
        assert!(is_granted(&mut rig, RELAY, hog.ticket.tag, false));
        assert!(fill(&mut rig, Through(RELAY), &hog) >= 64);
    }
    assert!((10..100).all(|it| upload(&mut rig, Through(RELAY), &phone(it, 0), junk(0)) == Good));
}

#[test]
#[should_panic(expected = "left: Full")]
fn a_new_channel_uploads_directly_after_strangers_have_taken_the_grants() {
    let mut rig = rig(NO_ROOM);
    (0..=12).for_each(|number| _ = is_granted(&mut rig, RELAY, Tag([number; 16]), false));
    assert_eq!(upload(&mut rig, Direct, &phone(12, 0), junk(0)), Good);
}
