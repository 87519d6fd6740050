//! Second copies in a group of four (R15). Tower 0 colludes, and tower 4 is a group of its own.

use tallyfern_tower::{FromMate, Offer, Reply, ShelfName, ToMate, Writer};
use tallyfern_wire::directory::Directory;
use tallyfern_wire::envelope::{Finding, Record};
use tallyfern_wire::gate::GatedClaim;
use tallyfern_wire::groups::{GroupChange, GroupStatus};
use tallyfern_wire::stamp::RecordHash;
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::{GroupId, Height, RelayId};

use crate::gates::{MATES_PATIENCE_MS, ask_as_colluder, gives_key, is_paid, pass_ms};
use crate::rig::Rig;
use crate::support::gated::{binding, gate};
use crate::support::network::seed;
use crate::support::phone::{Channel, Uploader};

const HEIR: usize = 4;
/// A block takes a second, and an open channel's record is offered again after 30 s.
const TWO_PASSES: Height = 45;

fn split(directory: &mut Directory) {
    directory.towers[HEIR].group = GroupId(1);
}

fn retire(directory: &mut Directory) {
    split(directory);
    directory.group_changes = vec![GroupChange { group: GroupId(0), to: GroupStatus::Retiring }];
}

/// None runs yet.
fn group_of_four() -> (Rig, Channel) {
    let mut rig = Rig::new(5);
    let channel = rig.open_channel();
    (0..5).for_each(|tower| rig.kill(tower));
    rig.regroup = split;
    rig.mine(1);
    (rig, channel)
}

fn marked(channel: &Channel) -> Record {
    let mut record = gate(channel, channel.claim(1, Height::MAX), 0..4);
    let towers = [0, 1, 2, 3].map(|tower| channel.uploader(tower).pair_key);
    GatedClaim::mark(&mut record.bytes, binding(channel), &towers);
    record
}

/// As a restored wallet may have it from its backup.
fn second_ticket(channel: &Channel) -> Ticket {
    Uploader::new(channel.terms.tag(), channel.number, 1, 0).ticket
}

/// The tower runs alone for this.
fn give(rig: &mut Rig, tower: usize, channel: &Channel, ticket: Ticket, record: Record) {
    rig.start(tower);
    let upload = Uploader { ticket, ..channel.uploader(tower) }.upload(&[record]);
    assert_eq!(rig.ask(tower, &upload), Finding::Good);
    rig.kill(tower);
}

/// With the colluder's share.
fn offer_under(ticket: Ticket, channel: &Channel) -> ToMate {
    let (record, own) = (marked(channel), Uploader { ticket, ..channel.uploader(0) });
    let share = GatedClaim::read(&record.bytes).unwrap().share(&own.pair_key, binding(channel));
    let parcel = own.stamp(RecordHash::START, &[record]);
    let name = ShelfName { tag: ticket.tag, writer: Writer::Stamp(parcel.stamp_key) };
    ToMate::Offer(vec![Offer { name, ticket, run: parcel.run, shares: vec![share] }])
}

/// No block comes meanwhile.
fn wait_for_a_witness(rig: &mut Rig) {
    for _ in 0..70 {
        rig.now_ms += 1000;
        rig.follow();
    }
}

/// These towers have the channel under its first ticket.
fn with_shelves_at(towers: &[usize]) -> (Rig, Channel) {
    let (mut rig, channel) = group_of_four();
    for &tower in towers {
        give(&mut rig, tower, &channel, channel.uploader(0).ticket, channel.penalty(0));
    }
    (rig, channel)
}

#[test]
fn a_record_under_a_second_ticket_gives_no_key_before_it_has_a_second_copy() {
    for shelves in [&[1][..], &[1, 2, 3]] {
        let (mut rig, channel) = with_shelves_at(shelves);
        let offer = offer_under(second_ticket(&channel), &channel);
        rig.start(1);
        assert!(!gives_key(&mut rig, 1, &offer));
        rig.kill(1);
        (1..4).for_each(|tower| rig.start(tower));
        rig.mine(7);
        assert!(gives_key(&mut rig, 1, &offer));
        rig.kill(1);
        rig.publish(channel.commitment(1));
        assert!(is_paid(&mut rig, &channel));
    }
}

#[test]
fn mates_with_the_first_ticket_take_second_copies_under_the_second() {
    let (mut rig, channel) = with_shelves_at(&[2, 3]);
    give(&mut rig, 1, &channel, second_ticket(&channel), marked(&channel));
    [1, 2].into_iter().for_each(|tower| rig.start(tower));
    rig.mine(7);
    rig.kill(1);
    rig.start(3);
    rig.publish(channel.commitment(1));
    wait_for_a_witness(&mut rig);
    assert!(is_paid(&mut rig, &channel));
}

/// A stamp does not cover the relay's signature, and a mate with no shelf would refuse the copy.
#[test]
fn a_record_under_a_forged_second_ticket_is_not_taken() {
    let (mut rig, channel) = with_shelves_at(&[1]);
    let Ticket { tag, uploader, .. } = second_ticket(&channel);
    let forged = Ticket::new(RelayId(1), &seed("forger", 0).identity_key(), tag, uploader);
    rig.start(1);
    let answer = ask_as_colluder(&mut rig, 1, &offer_under(forged, &channel));
    assert!(matches!(answer, Some(FromMate::Replies(it)) if matches!(it[..], [Reply::NotNow])));
    assert!(!rig.disk_holds(1, &marked(&channel).bytes));
}

fn held_by(towers: &[usize]) -> (Rig, Channel) {
    let (mut rig, channel) = group_of_four();
    for &tower in towers {
        give(&mut rig, tower, &channel, channel.uploader(0).ticket, marked(&channel));
    }
    rig.regroup = retire;
    rig.start(HEIR);
    (rig, channel)
}

fn inherited(rig: &Rig) -> usize {
    rig.nodes[HEIR].tower.as_ref().unwrap().status(0).inherited_from.len()
}

fn is_paid_by_the_heir(mut rig: Rig, channel: &Channel) -> bool {
    (0..HEIR).for_each(|tower| rig.kill(tower));
    rig.publish(channel.commitment(1));
    is_paid(&mut rig, channel)
}

#[test]
fn two_retiring_holders_go_on_with_no_second_copy_only_once_their_mates_count_as_gone() {
    let (mut rig, channel) = held_by(&[1, 2]);
    [1, 2].into_iter().for_each(|tower| rig.start(tower));
    pass_ms(&mut rig, MATES_PATIENCE_MS - 20_000);
    assert_eq!(rig.records(HEIR), 0);
    pass_ms(&mut rig, 20_000);
    pass_ms(&mut rig, 30_000);
    assert_eq!(inherited(&rig), 2);
    assert!(is_paid_by_the_heir(rig, &channel));
}

#[test]
fn a_retiring_tower_takes_a_second_copy_for_a_lone_holder() {
    let (mut rig, channel) = held_by(&[1]);
    (0..4).for_each(|tower| rig.start(tower));
    rig.mine(TWO_PASSES);
    assert_eq!(inherited(&rig), 4);
    assert!(is_paid_by_the_heir(rig, &channel));
}

/// Tower 3 lacks the chain while the record is passed on, and then takes no bare one any more.
#[test]
fn a_second_copy_is_claimed_though_its_giver_stops_once_the_third_tower_has_taken_a_step() {
    let (mut rig, channel) = held_by(&[1]);
    rig.kill(HEIR);
    [1, 2].into_iter().for_each(|tower| rig.start(tower));
    rig.boot(3);
    rig.settle();
    rig.now_ms += 5000;
    rig.settle();
    ask_as_colluder(&mut rig, 3, &ToMate::NoMoreOffers);
    assert!(gives_key(&mut rig, 1, &offer_under(channel.uploader(0).ticket, &channel)));
    rig.settle();
    rig.kill(1);
    rig.publish(channel.commitment(1));
    wait_for_a_witness(&mut rig);
    assert!(is_paid(&mut rig, &channel));
}

#[test]
fn holders_that_return_after_their_mates_have_sealed_do_not_hold_the_retirement_up() {
    for (holders, others) in [(&[1][..], &[0, 2, 3][..]), (&[1, 2], &[0, 3])] {
        let (mut rig, _) = held_by(holders);
        others.iter().for_each(|&tower| rig.start(tower));
        pass_ms(&mut rig, MATES_PATIENCE_MS);
        assert_eq!(inherited(&rig), others.len());
        holders.iter().for_each(|&tower| rig.start(tower));
        rig.mine(TWO_PASSES);
        assert_eq!(inherited(&rig), 4);
    }
}
