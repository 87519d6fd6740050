//! Claim records that take two towers to open (R15). Tower 0 colludes with the relay, and the payee
//! is gone. Whenever the two could read the preimage, an honest tower must claim with it.

use tallyfern_net::{ConnectionId, Event};
use tallyfern_tower::{
    Copies, FromMate, Input, MemoryStore, Offer, Quotas, Reply, ShelfName, ToMate, Writer,
};
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::envelope::{Finding, Record};
use tallyfern_wire::gate::{GatedClaim, Term};
use tallyfern_wire::groups::{GroupChange, GroupStatus};
use tallyfern_wire::secrets::LinkKeys;
use tallyfern_wire::stamp::{Claim, RecordHash};
use tallyfern_wire::{GroupId, Height, codec};

use crate::rig::{BURY_BLOCKS, Rig};
use crate::support::gated::{TERM, binding, gate, gated};
use crate::support::network::seed;
use crate::support::phone::{CLAIMED, Channel, Uploader, junk, junk_claim};

const COLLUDER: ConnectionId = ConnectionId(50);
/// After the commitment's.
const LAST_UPLOAD: Height = 28;
const LAST_OFFER: Height = 58;

/// Tower 0 does only what the test has it do.
fn with_colluder(quotas: Quotas) -> (Rig, Channel) {
    let mut rig = Rig::with_quotas(3, quotas);
    let channel = rig.open_channel();
    rig.kill(0);
    rig.mine(1);
    (rig, channel)
}

pub fn ask_as_colluder(rig: &mut Rig, tower: usize, request: &ToMate) -> Option<FromMate> {
    rig.accept(tower, COLLUDER, seed("tower", 0).link_key().public());
    let bytes = codec::encode(request);
    rig.tell(tower, Input::Link(Event::Frame { connection: COLLUDER, bytes }));
    rig.overhear(tower, COLLUDER).last().map(|frame| codec::decode(frame).unwrap())
}

/// The record as `writer` stamps it, with tower 0's share for the phone's own shelf.
fn offer_by(writer: &Uploader, channel: &Channel) -> ToMate {
    let (record, own) = (gated(channel), channel.uploader(0));
    let share = GatedClaim::read(&record.bytes).unwrap().share(&own.pair_key, binding(channel));
    let parcel = writer.stamp(RecordHash::START, &[channel.penalty(0), record]);
    let name = ShelfName { tag: own.ticket.tag, writer: Writer::Stamp(parcel.stamp_key) };
    ToMate::Offer(vec![Offer { name, ticket: writer.ticket, run: parcel.run, shares: vec![share] }])
}

pub fn gives_key(rig: &mut Rig, tower: usize, offer: &ToMate) -> bool {
    let answer = ask_as_colluder(rig, tower, offer);
    matches!(answer, Some(FromMate::Replies(it)) if matches!(it[..], [Reply::Key(_)]))
}

pub fn is_paid(rig: &mut Rig, channel: &Channel) -> bool {
    rig.mine(4);
    rig.phone_money(channel) == CLAIMED
}

fn fill_quota(rig: &mut Rig, tower: usize) {
    let filler = rig.open_channel();
    let is_full = |state| rig.upload(tower, &filler, &[junk(state)]) == Finding::Full;
    assert!((0..1000).any(is_full));
}

#[test]
fn a_usual_payment_sends_no_record_or_share_between_towers() {
    let between_towers = |has_claim: bool| {
        let mut rig = Rig::new(3);
        let channel = rig.open_channel();
        let claim = has_claim.then(|| gated(&channel));
        rig.cover(&channel, &Vec::from_iter([channel.penalty(0)].into_iter().chain(claim)));
        rig.mine(3);
        rig.cover(&channel, &[channel.penalty(1)]);
        rig.mine(10);
        (rig.bytes_between_towers, rig.records(0), rig.nodes[0].store.contents().len())
    };
    assert_eq!(between_towers(true), between_towers(false));
}

#[test]
fn one_tower_alone_cannot_open_a_record_even_with_its_commitment() {
    let (mut rig, channel) = with_colluder(Quotas::UNLIMITED);
    rig.kill(2);
    assert_eq!(rig.upload(1, &channel, &[gated(&channel)]), Finding::Good);
    rig.publish(channel.commitment(1));
    rig.mine(10);
    assert!(rig.offers.is_empty());
}

#[test]
fn a_record_that_stands_gets_its_key_and_then_any_one_tower_claims() {
    for survivor in 0..3 {
        let mut rig = Rig::new(3);
        let channel = rig.open_channel();
        assert_eq!(rig.upload(1, &channel, &[gated(&channel)]), Finding::Good);
        rig.mine(7);
        (0..3).for_each(|tower| rig.kill(tower));
        rig.start(survivor);
        rig.publish(channel.commitment(1));
        assert!(is_paid(&mut rig, &channel));
    }
}

#[test]
fn a_stored_record_still_opens_once_every_towers_key_is_replaced() {
    let (mut rig, channel) = with_colluder(Quotas::UNLIMITED);
    rig.kill(2);
    assert_eq!(rig.upload(1, &channel, &[gated(&channel)]), Finding::Good);
    rig.kill(1);
    rig.link_keys = |seed| {
        LinkKeys::new(seed.derive("new", &[]).link_key().into(), None, vec![seed.link_key().into()])
    };
    (1..3).for_each(|tower| rig.start(tower));
    rig.publish(channel.commitment(1));
    assert!(is_paid(&mut rig, &channel));
}

#[test]
fn a_mate_takes_an_offer_after_the_funding_is_spent() {
    let (mut rig, channel) = with_colluder(Quotas::UNLIMITED);
    rig.kill(2);
    assert_eq!(rig.upload(1, &channel, &[gated(&channel)]), Finding::Good);
    rig.publish(channel.commitment(1));
    rig.kill(1);
    rig.mine(LAST_OFFER - 1);
    [1, 2].into_iter().for_each(|tower| rig.start(tower));
    assert!(!rig.offers.is_empty());
}

#[test]
fn a_colluder_gets_no_key_with_a_third_of_the_window_or_less_left() {
    for (blocks, is_in_time) in [(LAST_OFFER, true), (LAST_OFFER + 1, false)] {
        let (mut rig, channel) = with_colluder(Quotas::UNLIMITED);
        rig.publish(channel.commitment(1));
        rig.mine(blocks);
        let offer = offer_by(&channel.uploader(0), &channel);
        assert_eq!(gives_key(&mut rig, 1, &offer), is_in_time);
        assert_eq!(is_paid(&mut rig, &channel), is_in_time);
    }
}

#[test]
fn a_full_quota_refuses_an_offer_only_until_the_commitment_confirms() {
    let (mut rig, channel) = with_colluder(Quotas { relay_bytes: 3000, ..Quotas::UNLIMITED });
    assert_eq!(rig.upload(1, &channel, &[gated(&channel)]), Finding::Good);
    fill_quota(&mut rig, 2);
    rig.mine(10);
    assert!(!gives_key(&mut rig, 2, &offer_by(&channel.uploader(0), &channel)));
    assert!(!rig.disk_holds(2, &gated(&channel).bytes));
    rig.publish(channel.commitment(1));
    assert!(is_paid(&mut rig, &channel));
}

#[test]
fn a_record_on_a_shelf_of_the_relays_own_gets_no_key() {
    let (mut rig, channel) = with_colluder(Quotas::UNLIMITED);
    let relay = Uploader { stamp_key: seed("forger", 0).identity_key(), ..channel.uploader(0) };
    assert!(!gives_key(&mut rig, 1, &offer_by(&relay, &channel)));
    assert!(gives_key(&mut rig, 1, &offer_by(&channel.uploader(0), &channel)));
}

/// A restored wallet stamps for the ticket in its backup, which any relay may have given.
#[test]
fn a_record_for_another_relays_ticket_is_claimed_by_a_mate_that_has_the_first() {
    let (mut rig, channel) = with_colluder(Quotas::UNLIMITED);
    rig.kill(1);
    assert_eq!(rig.upload(2, &channel, &[channel.penalty(0)]), Finding::Good);
    let ticket = Uploader::new(channel.uploader(0).ticket.tag, channel.number, 1, 0).ticket;
    let upload = |tower| Uploader { ticket, ..channel.uploader(tower) }.upload(&[gated(&channel)]);
    assert_eq!(rig.ask(2, &upload(2)), Finding::Denied);
    rig.kill(2);
    rig.start(1);
    assert_eq!(rig.ask(1, &upload(1)), Finding::Good);
    rig.start(2);
    rig.publish(channel.commitment(1));
    assert!(is_paid(&mut rig, &channel));
}

/// The relay would take the preimage, and publish the state from before the lock.
#[test]
fn a_colluder_gets_no_key_without_the_penalty_records_that_came_with_the_claim() {
    let (mut rig, channel) = with_colluder(Quotas::UNLIMITED);
    let whole = offer_by(&channel.uploader(0), &channel);
    let ToMate::Offer(offers) = &whole else { unreachable!() };
    let mut bare = offers[0].clone();
    bare.run.before =
        bare.run.before.then_all(&bare.name.tag, &std::mem::take(&mut bare.run.penalties));
    assert!(bare.run.is_stamped_by(&channel.uploader(0).stamp_key.public(), &bare.ticket));
    assert!(!gives_key(&mut rig, 1, &ToMate::Offer(vec![bare])));
    assert!(gives_key(&mut rig, 1, &whole));
    rig.publish(channel.commitment(0));
    rig.mine(4);
    assert!(rig.is_avenged(&channel));
}

/// A reorg could put the revoked state in the commitment's place.
#[test]
fn a_full_tower_keeps_the_penalty_records_that_come_with_a_claim_after_a_close() {
    for is_offered in [false, true] {
        let (mut rig, channel) = with_colluder(Quotas { relay_bytes: 0, ..Quotas::UNLIMITED });
        rig.publish(channel.commitment(1));
        assert!(match is_offered {
            true => gives_key(&mut rig, 1, &offer_by(&channel.uploader(0), &channel)),
            false =>
                rig.upload(1, &channel, &[channel.penalty(0), gated(&channel)]) == Finding::Taken,
        });
        assert!(rig.disk_holds(1, &channel.penalty(0).bytes));
        rig.upload(1, &channel, &[junk(5), gated(&channel)]);
        assert!(!rig.disk_holds(1, &junk(5).bytes), "a close makes room only once");
    }
}

#[test]
fn a_record_is_taken_for_a_lock_that_outlasts_the_usual_burial() {
    let (mut rig, channel) = with_colluder(Quotas::UNLIMITED);
    rig.publish(channel.commitment(1));
    rig.mine(2 * BURY_BLOCKS);
    let (record, pairs) =
        (channel.claim(1, Height::MAX), [1, 2].map(|it| channel.uploader(it).pair_key));
    let gate = (binding(&channel), Term { timeout: 5000, ..TERM });
    let bytes = GatedClaim::seal(Secret([1; 32]), record.bytes, gate, &pairs);
    assert_eq!(rig.upload(1, &channel, &[Record { bytes, ..record }]), Finding::Taken);
    assert!(is_paid(&mut rig, &channel));
}

#[test]
fn a_tower_that_has_lost_the_chain_gives_no_key() {
    let (mut rig, channel) = with_colluder(Quotas::UNLIMITED);
    rig.now_ms += 60_000;
    assert!(!gives_key(&mut rig, 1, &offer_by(&channel.uploader(0), &channel)));
}

#[test]
fn a_tower_that_has_given_its_share_takes_an_offer_however_late() {
    let (mut rig, channel) = with_colluder(Quotas::UNLIMITED);
    for (tower, other) in [(1, 2), (2, 1)] {
        rig.kill(other);
        rig.kill(tower);
        rig.start(tower);
        assert_eq!(rig.upload(tower, &channel, &[gated(&channel)]), Finding::Good);
    }
    rig.publish(channel.commitment(1));
    rig.mine(LAST_OFFER + 10);
    assert!(rig.offers.is_empty());
    rig.start(1);
    assert!(!rig.offers.is_empty());
}

#[test]
fn no_key_leaves_in_a_reply_or_a_copy_before_it_is_on_disk() {
    let (mut rig, channel) = with_colluder(Quotas::UNLIMITED);
    rig.nodes[1].slow_disk = true;
    let offer = offer_by(&channel.uploader(0), &channel);
    assert!(ask_as_colluder(&mut rig, 1, &offer).is_none());
    let ToMate::Offer(offers) = offer else { unreachable!() };
    assert!(ask_as_colluder(&mut rig, 1, &ToMate::Fetch(vec![(offers[0].name, 0)])).is_none());
    rig.finish_write(1);
    assert_eq!(rig.overhear(1, COLLUDER).len(), 2);
}

#[test]
fn no_share_leaves_before_its_record_is_on_disk() {
    let (mut rig, channel) = with_colluder(Quotas::UNLIMITED);
    rig.publish(channel.commitment(1));
    rig.nodes[1].slow_disk = true;
    rig.send(1, &channel.uploader(1).upload(&[gated(&channel)]));
    rig.mine(7);
    assert!(rig.records(2) == 0 && rig.nodes[1].answers.is_empty());
    rig.nodes[1].slow_disk = false;
    assert!(is_paid(&mut rig, &channel));
}

#[test]
fn after_a_close_a_phones_record_is_taken_in_the_first_third_of_the_window() {
    for (blocks, is_in_time) in [(LAST_UPLOAD, true), (LAST_UPLOAD + 1, false)] {
        let (mut rig, channel) = with_colluder(Quotas { relay_bytes: 0, ..Quotas::UNLIMITED });
        rig.publish(channel.commitment(1));
        rig.mine(blocks);
        let finding = if is_in_time { Finding::Taken } else { Finding::Spent };
        assert_eq!(rig.upload(1, &channel, &[gated(&channel)]), finding);
        assert_eq!(is_paid(&mut rig, &channel), is_in_time);
        rig.mine(LAST_OFFER);
        assert_eq!(rig.upload(2, &channel, &[gated(&channel)]), finding);
    }
}

#[test]
fn a_record_for_a_state_that_is_revoked_or_was_not_published_is_not_taken() {
    for published in [1, 3] {
        let (mut rig, channel) = with_colluder(Quotas::UNLIMITED);
        rig.cover(&channel, &[channel.penalty(0)]);
        if published == 1 {
            rig.cover(&channel, &[channel.penalty(1)]);
        }
        rig.publish(channel.commitment(published));
        assert_eq!(rig.upload(1, &channel, &[gated(&channel)]), Finding::Spent);
        assert!(!gives_key(&mut rig, 2, &offer_by(&channel.uploader(0), &channel)));
    }
}

#[test]
fn a_refilled_tower_has_the_key_and_takes_no_copy_with_a_wrong_one_or_none() {
    let lies: [fn(&Record, Secret) -> Claim; 3] = [
        |record, key| Claim::Opened(record.clone(), key),
        |record, _| Claim::Opened(record.clone(), Secret([0; 32])),
        |record, _| Claim::Whole(record.clone()),
    ];
    for (at, lie) in lies.into_iter().enumerate() {
        let mut rig = Rig::new(3);
        let channel = rig.open_channel();
        rig.cover(&channel, &[gated(&channel)]);
        rig.mine(7);
        [1, 2].into_iter().for_each(|tower| rig.kill(tower));
        rig.liar = Some(Box::new(move |answer| {
            let FromMate::Copies(pages) = answer else { return };
            for (_, copies) in pages.iter_mut().flatten() {
                let Copies::Stamped(_, page) = copies else { continue };
                let Claim::Opened(record, key) = &page.items[0].claim else { panic!("no key") };
                page.items[0].claim = lie(record, *key);
            }
        }));
        rig.nodes[1].store = MemoryStore::default();
        rig.start(1);
        rig.mine(3);
        rig.kill(0);
        assert_eq!(rig.records(1), u64::from(at == 0));
        rig.publish(channel.commitment(1));
        assert_eq!(is_paid(&mut rig, &channel), at == 0);
    }
}

#[test]
fn junk_goes_only_once_every_mate_has_declined_it_or_its_channel_is_buried() {
    for is_closed in [false, true] {
        let (mut rig, channel) = with_colluder(Quotas::UNLIMITED);
        let record = gate(&channel, junk_claim(1, Height::MAX), 3..6);
        assert_eq!(rig.upload(1, &channel, &[record]), Finding::Good);
        rig.mine(10);
        assert_eq!((rig.records(1), rig.records(2)), (1, 0));
        if is_closed {
            rig.publish(channel.commitment(0));
            rig.mine(BURY_BLOCKS);
            assert_eq!(rig.nodes[1].tower.as_ref().unwrap().stats().bytes, 0);
        } else {
            rig.start(0);
        }
        assert_eq!(rig.records(1), 0);
    }
}

#[test]
fn the_only_tower_of_a_group_claims_alone() {
    let mut rig = Rig::new(1);
    let channel = rig.open_channel();
    rig.cover(&channel, &[gate(&channel, channel.claim(1, Height::MAX), 0..1)]);
    rig.publish(channel.commitment(1));
    assert!(is_paid(&mut rig, &channel));
}

/// Tower 3 is a group of its own. None runs yet.
fn with_heir() -> (Rig, Channel) {
    let mut rig = Rig::new(4);
    let channel = rig.open_channel();
    (0..4).for_each(|tower| rig.kill(tower));
    rig.regroup = split;
    (rig, channel)
}

fn split(directory: &mut Directory) {
    directory.towers[3].group = GroupId(1);
}

fn retire(directory: &mut Directory) {
    split(directory);
    directory.group_changes = vec![GroupChange { group: GroupId(0), to: GroupStatus::Retiring }];
}

fn inherited(rig: &Rig) -> usize {
    rig.nodes[3].tower.as_ref().unwrap().status(0).inherited_from.len()
}

/// A third of the claim window.
pub const MATES_PATIENCE_MS: u64 = 600_000;

pub fn pass_ms(rig: &mut Rig, ms: u64) {
    rig.now_ms += ms;
    rig.mine(3);
}

#[test]
fn an_heir_has_inherited_only_once_it_has_the_keys() {
    let (mut rig, channel) = with_heir();
    rig.start(0);
    rig.mine(1);
    assert_eq!(rig.upload(0, &channel, &[gated(&channel)]), Finding::Good);
    rig.kill(0);
    rig.regroup = retire;
    [0, 3].into_iter().for_each(|tower| rig.start(tower));
    pass_ms(&mut rig, MATES_PATIENCE_MS);
    assert_eq!(inherited(&rig), 0);
    rig.start(1);
    pass_ms(&mut rig, MATES_PATIENCE_MS);
    assert_eq!(inherited(&rig), 2);
    [0, 1].into_iter().for_each(|tower| rig.kill(tower));
    rig.publish(channel.commitment(1));
    assert!(is_paid(&mut rig, &channel));
}

/// The colluder plays dead, so that its group is removed by force.
#[test]
fn a_tower_whose_heir_has_finished_gives_no_new_key_even_after_a_restart() {
    let (mut rig, channel) = with_heir();
    rig.regroup = retire;
    (1..4).for_each(|tower| rig.start(tower));
    pass_ms(&mut rig, MATES_PATIENCE_MS - 10_000);
    assert_eq!(inherited(&rig), 0);
    pass_ms(&mut rig, 10_000);
    assert_eq!(inherited(&rig), 2);
    let offer = offer_by(&channel.uploader(0), &channel);
    assert!(!gives_key(&mut rig, 1, &offer));
    rig.kill(1);
    rig.start(1);
    rig.mine(1);
    assert!(!gives_key(&mut rig, 1, &offer));
}

#[test]
fn a_retiring_tower_helps_a_mate_with_an_older_directory_for_as_long_as_that_runs() {
    let (mut rig, channel) = with_heir();
    rig.start(1);
    rig.regroup = retire;
    [2, 3].into_iter().for_each(|tower| rig.start(tower));
    pass_ms(&mut rig, 2 * MATES_PATIENCE_MS);
    assert_eq!(inherited(&rig), 0);
    assert_eq!(rig.upload(1, &channel, &[gated(&channel)]), Finding::Good);
    rig.publish(channel.commitment(1));
    assert!(is_paid(&mut rig, &channel));
}
