//! Seeded schedules of faults. `SEEDS=0..1000` runs more.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyfern_channel::records::state_number;
use tallyfern_simchain::Ledger;
use tallyfern_tower::{Copies, FromMate};
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::envelope::Finding::{Good, Spent};
use tallyfern_wire::envelope::Record;
use tallyfern_wire::stamp::RecordHash;

use crate::rig::{BURY_BLOCKS, Rig};
use crate::support::phone::{Channel, junk, junk_claim};

fn seeds() -> Range<u64> {
    let range = std::env::var("SEEDS").unwrap_or("0..5".into());
    let (first, end) = range.split_once("..").expect("SEEDS looks like 0..100");
    first.parse().unwrap()..end.parse().unwrap()
}

fn assert_no_seed_fails(run: fn(ChaCha8Rng)) {
    let fails =
        |&seed: &u64| std::panic::catch_unwind(|| run(ChaCha8Rng::seed_from_u64(seed))).is_err();
    assert_eq!(seeds().filter(fails).collect::<Vec<_>>(), [0u64; 0], "these seeds fail");
}

fn published_state(rig: &Rig, channel: &Channel) -> Option<u64> {
    match rig.ledger.output(channel.terms.funding) {
        OutputStatus::Spent(spend) => state_number(&spend.tx),
        _ => None,
    }
}

fn start_all(rig: &mut Rig) {
    for tower in 0..3 {
        rig.nodes[tower].slow_disk = false;
        if rig.nodes[tower].tower.is_none() {
            rig.start(tower);
        }
    }
}

#[test]
fn breaches_among_reorgs_restarts_and_lost_writes_are_punished() {
    assert_no_seed_fails(|mut random| {
        let mut rig = Rig::new(3);
        let channels = Vec::from_iter((0..10).map(|_| rig.open_channel()));
        rig.ledger.set_block_txs(2);
        rig.mine(8);
        let mut acknowledged = BTreeMap::<usize, Vec<u64>>::new();
        for _ in 0..120 {
            let (tower, state) = (random.random_range(0..3), random.random_range(0..4));
            let (channel, is_up) =
                (channels.choose(&mut random).unwrap(), rig.nodes[tower].tower.is_some());
            match random.random_range(0..14) {
                0..=3 if is_up => {
                    let upload = channel.uploader(tower).upload(&[channel.penalty(state)]);
                    rig.nodes[tower].answers.clear();
                    rig.send(tower, &upload);
                    // An earlier upload's answer may come only with a write.
                    let is_sure = !rig.nodes[tower].slow_disk;
                    if is_sure && matches!(rig.answer(tower, &upload), Some(Good | Spent)) {
                        acknowledged.entry(channel.number).or_default().push(state);
                    }
                }
                4 if is_up => rig
                    .send(tower, &channel.uploader(tower).upload(&[channel.claim(state | 1, 999)])),
                5 | 6 if channel.number > 3 => drop(rig.ledger.force(channel.commitment(state))),
                7 => {
                    rig.ledger
                        .reorg(random.random_range(1..=rig.ledger.height().min(7) - 1))
                        .unwrap();
                    if random.random() {
                        rig.ledger = Ledger::open(rig.ledger.store().clone(), Default::default());
                        rig.ledger.set_block_txs(2);
                    }
                }
                8 => rig.kill(tower),
                9 if !is_up => rig.start(tower),
                10 => {
                    rig.nodes[tower].slow_disk ^= true;
                    rig.settle();
                }
                11 => drop(rig.ledger.mine(1)),
                _ => rig.mine(1),
            }
        }
        start_all(&mut rig);
        rig.mine(12);
        for is_late in [false, true] {
            for channel in &channels {
                let Some(states) = acknowledged.get(&channel.number) else { continue };
                if is_late && published_state(&rig, channel).is_none() {
                    rig.publish(channel.commitment(states[0]));
                    rig.mine(1);
                }
                if published_state(&rig, channel).is_some_and(|state| states.contains(&state)) {
                    assert!(rig.is_avenged(channel));
                }
            }
            rig.mine(BURY_BLOCKS + 5);
        }
    });
}

fn lie(random: &mut ChaCha8Rng, answer: &mut FromMate) {
    let FromMate::Copies(all) = answer else { return };
    for (_, copies) in all.iter_mut().flatten() {
        let Copies::Stamped(ticket, page) = copies else { continue };
        match random.random_range(0..6) {
            0 => page.items.reverse(),
            1 => page.items.retain(|_| random.random()),
            2 => page.resume = [None, Some(0), Some(u64::MAX)].into_iter().choose(random).unwrap(),
            // The end of a run bears its stamp too.
            3 => page.items.iter_mut().for_each(|run| {
                let cut = random.random_range(0..=run.penalties.len());
                let dropped = Vec::from_iter(run.penalties.drain(..cut));
                run.before = run.before.then_all(&ticket.tag, &dropped);
            }),
            _ => {}
        }
    }
}

#[test]
fn a_phones_tangled_runs_and_a_mates_lies_panic_nothing_and_leave_nothing_behind() {
    assert_no_seed_fails(|mut random| {
        let mut rig = Rig::new(3);
        let lies = std::cell::RefCell::new(random.clone());
        rig.liar = Some(Box::new(move |answer| lie(&mut lies.borrow_mut(), answer)));
        let (honest, tangled) = (rig.open_channel(), rig.open_channel());
        let (mut hash, mut honest_hash) = (RecordHash::START, RecordHash::START);
        for step in 0..60 {
            let (tower, base) =
                (random.random_range(0..3), *[0, (1 << 48) - 40].choose(&mut random).unwrap());
            let count = random.random_range(0..8);
            let mut states = (base..base + 41).choose_multiple(&mut random, count);
            states.sort();
            let mut records: Vec<Record> = states.into_iter().map(junk).collect();
            let claim = junk_claim(base + random.random_range(0..41), random.random());
            records.extend(random.random::<bool>().then_some(claim));
            if random.random_bool(0.3) {
                hash = RecordHash::START;
            }
            rig.ask(tower, &tangled.uploader(tower).upload_next(&mut hash, &records));
            // The liar and tower 1 acknowledge these.
            let (record, before) = ([honest.penalty(2 * step)], honest_hash);
            for tower in 0..2 {
                honest_hash = before;
                let upload = honest.uploader(tower).upload_next(&mut honest_hash, &record);
                assert_eq!(rig.ask(tower, &upload), Good);
            }
            if random.random_bool(0.1) {
                rig.kill(tower);
                rig.start(tower);
            }
            rig.mine(random.random_range(0..2));
        }
        rig.mine(3);
        (0..2).for_each(|tower| rig.kill(tower));
        rig.publish(honest.commitment(2 * random.random_range(0..60)));
        rig.publish(tangled.commitment(0));
        assert!(rig.is_avenged(&honest));
        start_all(&mut rig);
        rig.mine(BURY_BLOCKS + 5);
        for node in &rig.nodes {
            let stats = node.tower.as_ref().unwrap().stats();
            assert_eq!((stats.records, stats.bytes, node.store.contents().len()), (0, 0, 3));
        }
    });
}
