//! R14: a record proves its writer, so a dishonest mate can only keep things to itself.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyfern_tower::{Copies, FromMate, MemoryStore, Quotas, Salvaged, ShelfName, Writer};
use tallyfern_wire::envelope::Finding::{Denied, Good};
use tallyfern_wire::envelope::Record;
use tallyfern_wire::stamp::{Claim, RecordHash, Run};
use tallyfern_wire::{RelayId, Tag};

use crate::rig::{BURY_BLOCKS, Rig};
use crate::support::phone::{CLAIMED, Channel, Uploader, junk};

/// Tower 0 writes on its own shelf for the channel, which must exist, with a stamp of no worth.
fn plant(rig: &mut Rig, channel: &Channel, record: Record) {
    let phone = channel.uploader(0);
    let mut parcel = phone.stamp(RecordHash::START, &[record]);
    parcel.run.stamp.0[0] ^= 1;
    assert_eq!(rig.ask(0, &phone.seal(&parcel)), Good);
    rig.mine(3);
}

/// As a tower of 0.2.0 stored them.
fn store_unstamped(rig: &mut Rig, tower: usize, phone: &Uploader, items: Vec<Record>) {
    let name = ShelfName { tag: phone.ticket.tag, writer: Writer::Uploader(phone.ticket.uploader) };
    let records = Salvaged::Records(name, RelayId(0), items);
    rig.nodes[tower].tower.as_mut().unwrap().salvage(&records).unwrap();
    rig.settle();
}

fn replace(rig: &mut Rig, tower: usize) {
    rig.kill(tower);
    rig.nodes[tower].store = MemoryStore::default();
    rig.start(tower);
    rig.mine(3);
}

fn bytes(rig: &Rig, tower: usize) -> u64 {
    rig.nodes[tower].tower.as_ref().unwrap().stats().bytes
}

#[test]
fn a_dishonest_mate_cannot_take_a_records_place_before_it_arrives() {
    let mut rig = Rig::new(2);
    let channel = rig.open_channel();
    rig.cover(&channel, &[channel.penalty(0)]);
    plant(&mut rig, &channel, junk(2));
    assert_eq!(rig.upload(1, &channel, &[channel.penalty(2)]), Good);
    rig.kill(0);
    rig.publish(channel.commitment(2));
    rig.mine(1);
    assert!(rig.is_avenged(&channel));
}

#[test]
fn no_copy_deletes_a_claim_record_until_the_phone_itself_brings_the_penalty() {
    let mut rig = Rig::new(2);
    let (channel, other) = (rig.open_channel(), rig.open_channel());
    let claims = [channel.claim(1, 100), other.claim(1, 100)];
    rig.cover(&channel, &claims[..1]);
    rig.cover(&other, &claims[1..]);
    plant(&mut rig, &channel, junk(1));
    assert_eq!(rig.upload(0, &other, &[other.penalty(1)]), Good);
    rig.mine(3);
    assert!(rig.disk_holds(1, &other.penalty(1).bytes) && rig.disk_holds(1, &claims[1].bytes));
    assert_eq!(rig.upload(1, &other, &[other.penalty(1)]), Good);
    assert!(!rig.disk_holds(1, &claims[1].bytes));

    rig.kill(0);
    rig.publish(channel.commitment(1));
    rig.mine(1);
    assert_eq!(rig.phone_money(&channel), CLAIMED);
}

#[test]
fn a_dishonest_mate_cannot_poison_a_tower_that_is_refilling() {
    let forgeries: [fn(&mut Run); 5] = [
        |run| run.penalties.iter_mut().for_each(|record| record.bytes[9] ^= 1),
        |run| run.penalties.iter_mut().for_each(|record| record.state += 1),
        |run| run.penalties.push(junk(3)),
        |run| run.penalties.insert(0, junk(0)),
        |run| {
            if let Claim::Whole(record) = &mut run.claim {
                record.bytes[9] ^= 1;
            }
        },
    ];
    for (case, forge) in forgeries.into_iter().enumerate() {
        let mut rig = Rig::new(3);
        let (robbed, payee) = (rig.open_channel(), rig.open_channel());
        rig.cover(&robbed, &[robbed.penalty(1), robbed.penalty(2)]);
        rig.cover(&payee, &[payee.claim(3, 100)]);
        rig.liar = Some(Box::new(move |answer| {
            let FromMate::Copies(pages) = answer else { return };
            for (_, copies) in pages.iter_mut().flatten() {
                if let Copies::Stamped(_, page) = copies {
                    page.items.iter_mut().for_each(forge);
                }
            }
        }));
        rig.kill(2);
        replace(&mut rig, 1);
        rig.start(2);
        rig.mine(3);
        assert_eq!(rig.records(1), 3, "{case}");
        [0, 2].into_iter().for_each(|tower| rig.kill(tower));
        rig.publish(robbed.commitment(2));
        rig.publish(payee.commitment(3));
        rig.mine(1);
        assert!(rig.is_avenged(&robbed) && rig.phone_money(&payee) == CLAIMED, "{case}");
    }
}

#[test]
fn a_phone_with_one_bad_stamp_cannot_have_its_shelf_fetched_over_and_over() {
    let mut rig = Rig::new(2);
    let channel = rig.open_channel();
    rig.cover(&channel, &[junk(0)]);
    for first in (2..1000).step_by(50) {
        rig.cover(&channel, &Vec::from_iter((first..first + 50).map(junk)));
    }
    plant(&mut rig, &channel, junk(1));
    for state in 2000..2040 {
        assert_eq!(rig.upload(0, &channel, &[junk(state)]), Good);
        rig.mine(1);
    }
    assert!(rig.bytes_between_towers < 5 * bytes(&rig, 0) as usize, "{}", rig.bytes_between_towers);
}

#[test]
fn only_the_stamp_key_chooses_who_writes_on_its_shelf() {
    let mut rig = Rig::new(1);
    let channel = rig.open_channel();
    let (phone, relay) = (channel.uploader(0), Uploader::new(channel.terms.tag(), 78, 0, 0));
    let mut squat = relay.stamp(RecordHash::START, &[junk(2)]);
    squat.stamp_key = phone.stamp_key.public();
    let replay = phone.stamp(RecordHash::START, &[channel.penalty(0)]);
    let other_relay = Uploader::new(channel.terms.tag(), channel.number, 1, 0);
    assert_eq!(rig.ask(0, &other_relay.seal(&replay)), Denied);
    for _ in 0..2 {
        assert_eq!([&squat, &replay].map(|it| rig.ask(0, &relay.seal(it))), [Denied; 2]);
        assert_eq!(rig.ask(0, &phone.seal(&replay)), Good);
    }
}

#[test]
fn envelopes_that_overlap_and_reach_towers_at_random_leave_all_of_them_with_every_record() {
    for run in 0..8 {
        let (mut rig, mut random) = (Rig::new(3), ChaCha8Rng::seed_from_u64(run));
        let phones = [0, 1, 2].map(|tower| Uploader::new(Tag([1; 16]), 1, 0, tower));
        let (mut hash, mut owed, mut all) = (RecordHash::START, Vec::new(), Vec::<Record>::new());
        for _ in 0..300 {
            let gap = random.random_range(1..4);
            all.push(junk(all.last().map_or(0, |last| last.state + gap)));
            owed.extend(all.last().cloned());
            let reached: Vec<_> = (0..3).filter(|_| random.random_bool(0.6)).collect();
            for &tower in &reached {
                let upload = phones[tower].upload_next(&mut { hash }, &owed);
                assert_eq!(rig.ask(tower, &upload), Good);
            }
            if !reached.is_empty() && (random.random() || all.len() > 290) {
                hash = hash.then_all(&Tag([1; 16]), &std::mem::take(&mut owed));
            }
            if random.random_ratio(1, 20) {
                rig.mine(1);
            }
        }
        assert_eq!(rig.ask(0, &phones[0].upload_next(&mut hash, &owed)), Good);
        rig.mine(3);
        // Each in turn has to prove all that it holds.
        for tower in 0..3 {
            rig.kill((tower + 2) % 3);
            replace(&mut rig, (tower + 1) % 3);
            assert_eq!(rig.records((tower + 1) % 3), 300, "run {run}");
            rig.start((tower + 2) % 3);
        }
        assert!(all.iter().all(|record| rig.disk_holds(0, &record.bytes)));
    }
}

#[test]
fn a_tower_keeps_one_stamp_for_64_records_also_across_restarts_and_repeats() {
    let (mut rig, phone) = (Rig::new(1), Uploader::new(Tag([1; 16]), 1, 0, 0));
    let mut hash = RecordHash::START;
    for state in 0..640 {
        rig.ask(0, &phone.upload_next(&mut { hash }, &[junk(state), junk(state + 1)]));
        hash = hash.then(&phone.ticket.tag, &junk(state));
        if state % 100 == 0 {
            rig.kill(0);
            rig.start(0);
        }
    }
    // The totals, the shelf with the latest stamp, its ticket, and ten earlier stamps.
    assert_eq!(rig.nodes[0].store.contents().len(), 641 + 13);
}

#[test]
fn unstamped_records_outlast_the_replacement_of_every_tower_and_a_mates_junk() {
    let mut rig = Rig::new(3);
    let (robbed, payee) = (rig.open_channel(), rig.open_channel());
    let genuine = [(&robbed, robbed.penalty(0)), (&payee, payee.claim(1, 100))];
    for tower in 0..3 {
        for (channel, record) in genuine.clone() {
            let bytes = if tower == 0 { junk(0).bytes } else { record.bytes };
            store_unstamped(
                &mut rig,
                tower,
                &channel.uploader(0),
                vec![Record { bytes, ..record }],
            );
        }
    }
    store_unstamped(&mut rig, 0, &payee.uploader(0), vec![junk(1)]);
    // The liar is the first that it hears.
    rig.kill(2);
    replace(&mut rig, 1);
    rig.start(2);
    rig.mine(3);
    [2, 0, 1, 2].into_iter().for_each(|tower| replace(&mut rig, tower));
    assert_eq!(rig.records(2), 5);
    [0, 1].into_iter().for_each(|tower| rig.kill(tower));
    rig.publish(robbed.commitment(0));
    rig.publish(payee.commitment(1));
    rig.mine(1);
    assert!(rig.is_avenged(&robbed));
    assert_eq!(rig.phone_money(&payee), CLAIMED);
    rig.mine(BURY_BLOCKS + 5);
    assert_eq!((rig.records(2), bytes(&rig, 2)), (0, 0));
}

#[test]
fn towers_that_agreed_before_stamps_copy_nothing_and_a_stamped_penalty_beats_an_old_claim() {
    let mut rig = Rig::new(2);
    let channel = rig.open_channel();
    let records = Vec::from_iter((2..500).map(junk).chain([channel.claim(1, 100)]));
    (0..2)
        .for_each(|tower| store_unstamped(&mut rig, tower, &channel.uploader(0), records.clone()));
    rig.mine(3);
    assert!(rig.bytes_between_towers < 1000);
    rig.cover(&channel, &[channel.penalty(1)]);
    rig.publish(channel.commitment(1));
    rig.mine(1);
    assert!(rig.is_avenged(&channel));
}

#[test]
fn a_mates_unstamped_junk_uses_up_only_that_mates_quota() {
    let quotas = Quotas { ticket_bytes: 40_000, relay_bytes: 30_000, disk_bytes: 40_000 };
    let mut rig = Rig::with_quotas(2, quotas);
    for number in 0..25 {
        let phone = Uploader::new(Tag([number; 16]), number.into(), 0, 0);
        store_unstamped(&mut rig, 0, &phone, (0..9).map(junk).collect());
    }
    rig.mine(3);
    assert!(bytes(&rig, 0) > 25_000 && (5000..=10_000).contains(&bytes(&rig, 1)));
    let phone = Uploader::new(Tag([99; 16]), 99, 0, 1);
    for first in [0, 64, 128, 192] {
        assert_eq!(rig.ask(1, &phone.upload(&Vec::from_iter((first..first + 64).map(junk)))), Good);
    }
}

#[test]
fn a_mate_cannot_crowd_one_tag_with_unstamped_shelves() {
    let mut rig = Rig::new(2);
    for number in 0..40 {
        let phone = Uploader::new(Tag([1; 16]), number, 0, 0);
        store_unstamped(&mut rig, 0, &phone, vec![junk(number as u64)]);
    }
    rig.mine(3);
    assert_eq!([rig.records(0), rig.records(1)], [40, 16]);
}
