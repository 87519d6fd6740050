//! Diaries are stored, copied, served and let go, and cost no record its place.

use tallyfern_net::{ConnectionId, Event};
use tallyfern_tower::{FromMate, Input, MemoryStore, Output, Quotas};
use tallyfern_wire::diary::{
    DiaryKey, DiaryPage, DiaryRequest, Excerpt, MAX_READ_BYTES, MIN_PAGE_BYTES, PageId, PageMark,
    PageSet, PageUpload, Wanted, pair_key, reading_digest,
};
use tallyfern_wire::envelope::Finding::{self, Denied, Full, Good};
use tallyfern_wire::envelope::PairKey;
use tallyfern_wire::groups::{GroupChange, GroupStatus};
use tallyfern_wire::tower::{RequestId, Ticket, ToTower};
use tallyfern_wire::{GroupId, RelayId, Tag, codec};

use crate::rig::{BURY_BLOCKS, RELAY, Rig};
use crate::support::network::seed;

const READER: ConnectionId = ConnectionId(50);

fn key(wallet: usize) -> DiaryKey {
    DiaryKey::new(seed("diary", wallet))
}

fn id(number: u32) -> PageId {
    PageId { volume: 0, number }
}

fn page(wallet: usize, number: u32, keep_from: u32) -> DiaryPage {
    DiaryPage::new(&key(wallet), id(number), id(keep_from), vec![number as u8; MIN_PAGE_BYTES])
}

fn ticket(relay: u16) -> Ticket {
    let (identity, uploader) = (seed("relay", relay.into()).identity_key(), seed("uploader", 0));
    Ticket::new(RelayId(relay), &identity, Tag([3; 16]), uploader.link_key().public())
}

fn tell(rig: &mut Rig, tower: usize, connection: ConnectionId, request: DiaryRequest) {
    let bytes = codec::encode(&ToTower::Diary(Box::new(request)));
    rig.tell(tower, Input::Link(Event::Frame { connection, bytes }));
}

/// `None` while the tower has not answered.
fn offer(
    rig: &mut Rig,
    tower: usize,
    (wallet, ticket): (usize, Ticket),
    page: DiaryPage,
) -> Option<Finding> {
    let mark = PageMark::new(&pair(wallet, tower), &page.subject());
    offer_marked(rig, tower, (wallet, ticket), page, vec![mark])
}

fn pair(wallet: usize, tower: usize) -> PairKey {
    let (key, tower) = (key(wallet), seed("tower", tower).link_key().public());
    pair_key(key.link(), &tower, &key.name()).unwrap()
}

fn offer_marked(
    rig: &mut Rig,
    tower: usize,
    (wallet, ticket): (usize, Ticket),
    page: DiaryPage,
    marks: Vec<PageMark>,
) -> Option<Finding> {
    let (request, subject) = (RequestId { session: 0, number: 0 }, page.subject());
    let upload = PageUpload { diary: key(wallet).name(), page, marks };
    tell(rig, tower, RELAY, DiaryRequest::Write { request, ticket, is_earned: true, upload });
    rig.settle();
    let attestation = rig.nodes[tower].answers.pop()?.attestation;
    assert!(pair(wallet, tower).verifies(&subject, &attestation));
    Some(attestation.finding)
}

fn write(rig: &mut Rig, tower: usize, wallet: usize, page: DiaryPage) -> Finding {
    offer(rig, tower, (wallet, ticket(0)), page).expect("the tower answers")
}

/// `None` if the tower closes the link.
fn ask(
    rig: &mut Rig,
    tower: usize,
    [wallet, prover]: [usize; 2],
    wanted: Wanted,
) -> Option<Excerpt> {
    rig.accept(tower, READER, seed("reader", 0).link_key().public());
    rig.settle();
    let proof = key(prover).sign(reading_digest(&seed("tower", tower).link_key().public()));
    let read =
        DiaryRequest::Read { diary: key(wallet).name(), proof, wanted, most_bytes: u32::MAX };
    tell(rig, tower, READER, read);
    match rig.nodes[tower].tower.as_mut().unwrap().take_outputs_but_write().pop().unwrap() {
        Output::Send(READER, bytes) => Some(codec::decode(&bytes).unwrap()),
        Output::Close(READER) => None,
        other => panic!("{other:?}"),
    }
}

/// The numbers of all the pages that the tower serves.
fn read(rig: &mut Rig, tower: usize, wallet: usize) -> Vec<u32> {
    let (mut numbers, mut from) = (Vec::new(), Some(id(0)));
    while let Some(first) = from {
        let wanted = Wanted::new(first, &PageSet::default());
        let Excerpt { pages, next } = ask(rig, tower, [wallet; 2], wanted).unwrap();
        assert!(pages.iter().all(|page| page.is_of(&key(wallet).name())));
        assert!(pages.len() * MIN_PAGE_BYTES <= MAX_READ_BYTES as usize);
        numbers.extend(pages.iter().map(|page| page.id.number));
        from = next;
    }
    numbers
}

fn diary_bytes(rig: &Rig, tower: usize) -> u64 {
    rig.nodes[tower].tower.as_ref().unwrap().stats().diary_bytes
}

#[test]
fn a_page_is_acknowledged_only_from_the_disk_and_outlives_every_channel() {
    let mut rig = Rig::new(1);
    rig.nodes[0].slow_disk = true;
    assert_eq!(offer(&mut rig, 0, (0, ticket(0)), page(0, 0, 0)), None);
    rig.nodes[0].slow_disk = false;
    rig.settle();
    assert_eq!(rig.nodes[0].answers.pop().unwrap().attestation.finding, Good);
    let channel = rig.open_channel();
    let own = channel.uploader(0).ticket;
    assert_eq!(offer(&mut rig, 0, (1, own), page(1, 0, 0)), Some(Good));
    rig.publish(channel.commitment(1));
    rig.mine(2 * BURY_BLOCKS);
    assert_eq!(offer(&mut rig, 0, (1, own), page(1, 1, 0)), Some(Good));
    rig.kill(0);
    rig.start(0);
    assert_eq!((read(&mut rig, 0, 0), read(&mut rig, 0, 1)), (vec![0], vec![0, 1]));
}

#[test]
fn only_its_own_key_writes_or_reads_a_diary_and_no_page_replaces_another() {
    let mut rig = Rig::new(1);
    let forged =
        Ticket::new(RelayId(0), &seed("diary", 0).identity_key(), Tag([3; 16]), ticket(0).uploader);
    assert_eq!(offer(&mut rig, 0, (0, forged), page(0, 0, 0)), Some(Denied));
    (0..3).for_each(|number| assert_eq!(write(&mut rig, 0, 0, page(0, number, 0)), Good));
    assert_eq!(write(&mut rig, 0, 0, page(0, 2, 0)), Good);
    assert_eq!(write(&mut rig, 0, 0, page(0, 2, 2)), Denied);
    // A forger has its own mark, one from a colluding tower, and one from a genuine page.
    let (forgery, genuine) = (page(1, 3, 3), page(0, 2, 0));
    let marks = [(pair(1, 0), &forgery), (pair(0, 1), &forgery), (pair(0, 0), &genuine)];
    let marks = marks.map(|(pair, page)| PageMark::new(&pair, &page.subject())).to_vec();
    assert_eq!(offer_marked(&mut rig, 0, (0, ticket(0)), forgery, marks), Some(Denied));
    assert_eq!(offer_marked(&mut rig, 0, (1, ticket(0)), page(1, 0, 0), Vec::new()), Some(Good));
    let mut held = PageSet::default();
    held.insert(id(1));
    assert_eq!(ask(&mut rig, 0, [0, 1], Wanted::new(id(0), &held)), None);
    let excerpt = ask(&mut rig, 0, [0, 0], Wanted::new(id(0), &held)).unwrap();
    assert_eq!(excerpt, Excerpt { pages: vec![page(0, 0, 0), page(0, 2, 0)], next: None });
}

#[test]
fn mates_end_with_every_page_and_an_empty_one_is_refilled_only_with_all() {
    let mut rig = Rig::new(3);
    for number in 0..300 {
        assert_eq!(write(&mut rig, number as usize / 100, 0, page(0, number, 0)), Good);
        let wallet = 1 + number as usize;
        assert_eq!(write(&mut rig, 0, wallet, page(wallet, 0, 0)), Good);
    }
    rig.mine(3);
    rig.kill(2);
    rig.nodes[2].store = MemoryStore::default();
    rig.start(2);
    assert!(rig.nodes[2].tower.as_ref().unwrap().status(rig.now_ms).is_refilled);
    for tower in 0..3 {
        assert_eq!(read(&mut rig, tower, 0), Vec::from_iter(0..300));
        assert_eq!(diary_bytes(&rig, tower), diary_bytes(&rig, 0));
    }
}

#[test]
fn pages_go_on_the_phones_word_alone_and_no_old_disk_brings_them_back() {
    let mut rig = Rig::new(2);
    (0..20).for_each(|number| assert_eq!(write(&mut rig, 0, 0, page(0, number, 0)), Good));
    rig.mine(3);
    let before = diary_bytes(&rig, 1);
    rig.kill(1);
    assert_eq!(write(&mut rig, 0, 0, page(0, 20, 18)), Good);
    rig.start(1);
    rig.mine(3);
    for tower in 0..2 {
        assert_eq!(read(&mut rig, tower, 0), [18, 19, 20]);
        assert!(diary_bytes(&rig, tower) < before / 5 && !rig.disk_holds(tower, &[17; 256]));
    }
}

#[test]
fn a_lying_mate_can_neither_change_a_page_nor_have_any_let_go() {
    let mut rig = Rig::new(2);
    rig.liar = Some(Box::new(|answer| match answer {
        FromMate::Diaries(all) => all.iter_mut().for_each(|(_, it)| it.keep_from = id(2)),
        FromMate::DiaryCopies(all) => {
            let pages = all.iter_mut().flatten().flat_map(|(_, it)| &mut it.pages);
            pages.for_each(|page| page.keep_from = page.id);
        }
        _ => {}
    }));
    (0..2).for_each(|number| assert_eq!(write(&mut rig, 1, 0, page(0, number, 0)), Good));
    assert_eq!(write(&mut rig, 0, 0, page(0, 2, 0)), Good);
    rig.mine(5);
    assert_eq!(read(&mut rig, 1, 0), [0, 1]);
}

#[test]
fn full_diaries_refuse_no_record_and_can_shrink_or_move_to_another_relay() {
    let mut rig = Rig::with_quotas(1, Quotas { relay_bytes: 8000, ..Quotas::UNLIMITED });
    let full = (0..).find(|&number| write(&mut rig, 0, 0, page(0, number, 0)) == Full).unwrap();
    assert!(full > 2 && diary_bytes(&rig, 0) <= 2000);
    let channel = rig.open_channel();
    assert_eq!(rig.upload(0, &channel, &[channel.penalty(1)]), Good);
    assert_eq!(write(&mut rig, 0, 1, page(1, 0, 0)), Full);
    assert_eq!(write(&mut rig, 0, 0, page(0, full, 2)), Good);
    rig.accept(0, RELAY, seed("relay", 1).link_key().public());
    assert_eq!(offer(&mut rig, 0, (0, ticket(1)), page(0, full + 1, 2)), Some(Good));
    rig.accept(0, RELAY, seed("relay", 0).link_key().public());
    assert_eq!(write(&mut rig, 0, 1, page(1, 0, 0)), Good);
}

#[test]
fn wallets_with_no_funded_channel_leave_half_of_the_room_to_the_others() {
    let mut rig = Rig::with_quotas(1, Quotas { relay_bytes: 4 << 20, ..Quotas::UNLIMITED });
    let is_refused = |wallet: &usize| {
        let (diary, page) = (key(*wallet).name(), page(*wallet, 0, 0));
        let upload = PageUpload { diary, page, marks: Vec::new() };
        let request = RequestId { session: 0, number: 0 };
        let write = DiaryRequest::Write { request, ticket: ticket(0), is_earned: false, upload };
        tell(&mut rig, 0, RELAY, write);
        rig.settle();
        rig.nodes[0].answers.pop().unwrap().attestation.finding == Full
    };
    let refused = (0..2000).find(is_refused).unwrap();
    assert_eq!(diary_bytes(&rig, 0) >> 10, 512);
    assert_eq!(write(&mut rig, 0, refused, page(refused, 0, 0)), Good);
}

#[test]
fn the_heir_of_a_retiring_group_has_its_diaries() {
    let mut rig = Rig::new(2);
    let restart = |rig: &mut Rig| {
        (0..2).for_each(|tower| rig.kill(tower));
        (0..2).for_each(|tower| rig.start(tower));
        rig.mine(3);
    };
    rig.regroup = |directory| directory.towers[1].group = GroupId(1);
    restart(&mut rig);
    assert_eq!(write(&mut rig, 0, 0, page(0, 0, 0)), Good);
    rig.regroup = |directory| {
        directory.towers[1].group = GroupId(1);
        directory.group_changes =
            vec![GroupChange { group: GroupId(0), to: GroupStatus::Retiring }];
    };
    restart(&mut rig);
    assert_eq!(write(&mut rig, 0, 0, page(0, 1, 0)), Full);
    assert_eq!(read(&mut rig, 1, 0), [0]);
}

/// Each relay has room for 64 KiB of diaries. The first has a ticket of the second's.
fn rivals() -> Rig {
    Rig::with_quotas(1, Quotas { relay_bytes: 256 << 10, ..Quotas::UNLIMITED })
}

fn assert_half_is_left(rig: &Rig) {
    assert_eq!(diary_bytes(rig, 0) >> 10, 32);
}

#[test]
fn a_relay_cannot_call_a_page_earned_under_a_rivals_ticket() {
    let mut rig = rivals();
    (0..).find(|&it| offer(&mut rig, 0, (it, ticket(1)), page(it, 0, 0)) == Some(Full));
    assert_half_is_left(&rig);
}

#[test]
fn a_relay_cannot_fill_a_rivals_room_with_a_diarys_earlier_pages() {
    let mut rig = rivals();
    assert_eq!(offer(&mut rig, 0, (0, ticket(1)), page(0, 1000, 0)), Some(Good));
    (0..1000).find(|&number| write(&mut rig, 0, 0, page(0, number, 0)) == Full).unwrap();
    assert_half_is_left(&rig);
}

#[test]
fn a_relay_cannot_fill_a_rivals_room_by_moving_a_large_diary_there() {
    let mut rig = rivals();
    let next = (0..).find(|&number| write(&mut rig, 0, 0, page(0, number, 0)) == Full).unwrap();
    for keep_from in [0, 1, 2] {
        assert_eq!(offer(&mut rig, 0, (0, ticket(1)), page(0, next, keep_from)), Some(Full));
    }
}

#[test]
fn a_mate_catches_up_with_pages_in_a_relays_reserve_and_keeps_its_own_reserve() {
    let mut rig = Rig::with_quotas(2, Quotas { relay_bytes: 1 << 20, ..Quotas::UNLIMITED });
    rig.kill(1);
    let refused = (0..).find(|&it| write(&mut rig, 0, it, page(it, 0, 0)) == Full).unwrap();
    rig.start(1);
    rig.mine(3);
    let status = rig.nodes[1].tower.as_ref().unwrap().status(rig.now_ms);
    assert!(status.is_refilled && status.diary_quota_percent > 100);
    assert_eq!(diary_bytes(&rig, 1), diary_bytes(&rig, 0));
    assert_eq!(write(&mut rig, 1, refused, page(refused, 0, 0)), Good);
}

#[test]
fn a_mate_catches_up_past_the_disks_quota_for_diaries() {
    let mut rig = Rig::with_quotas(2, Quotas { disk_bytes: 1 << 20, ..Quotas::UNLIMITED });
    rig.kill(0);
    assert_eq!(write(&mut rig, 1, 0, page(0, 0, 0)), Good);
    rig.kill(1);
    rig.start(0);
    (1..).find(|&it| write(&mut rig, 0, it, page(it, 0, 0)) == Full).unwrap();
    rig.start(1);
    rig.mine(30);
    let status = rig.nodes[1].tower.as_ref().unwrap().status(rig.now_ms);
    assert!(status.is_refilled, "the tower has not caught up");
}
