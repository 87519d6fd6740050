//! Stored records, and the frames from which replicas make theirs.

use std::collections::VecDeque;
use std::sync::Arc;

use tallyfern_replica::store::{MemoryStore, Store as _};
use tallyfern_replica::{Batch, Identity, Machine, Tuning};
use tallyfern_tower::{Store as _, Tower, Writes};
use tallyfern_wallet::phone::{Books, Transfer};
use tallyfern_wallet::{Payment, Wallet};

use super::spoiled;
use crate::dice::Dice;
use crate::plot::opening;
use crate::world::Disks;

/// A frame starts with two run numbers and its kind.
const RAFT_BODY: u32 = 0;

pub fn relay(dice: &mut Dice) -> Option<()> {
    let (disks, mut batch) = (opening(), Batch::default());
    // A sound relay lacks the last three tables, so they borrow keys of the same kind.
    let [table, keys_of] =
        *dice.of([b"cc", b"pp", b"mm", b"oo", b"hh", b"EE", b"KK", b"Sh", b"Yo", b"Op"]);
    let records: Vec<_> = disks.relay_state(0).scan(&[keys_of]).map(Result::unwrap).collect();
    let (key, value) = dice.recent(&records)?;
    batch.put([&[table], &key[1..]].concat(), spoiled(&**value, dice));
    disks.write_relay(0, &batch);
    disks.try_relay(0).ok().map(drop)
}

pub fn tower(dice: &mut Dice) -> Option<()> {
    let [store, ..] = opening().towers;
    let entries = Vec::from_iter(store.contents());
    let (key, value) = dice.recent(&entries)?.clone();
    store.write(&Writes::from_iter([(key, Some(spoiled(value, dice)))])).unwrap();
    Tower::open(Disks::tower_settings(0), store).ok().map(drop)
}

pub fn wallet(dice: &mut Dice) -> Option<()> {
    let mut disks = opening();
    let (setup, disk) = (disks.wallet_setup(0), &disks.phones[0]);
    let payment = Payment::decode(&spoiled(disk.payments.values().last()?.encode(), dice));
    let account = spoiled(disk.account.clone()?, dice);
    Wallet::restore(setup, &account, Vec::from_iter(payment)).ok().map(drop)
}

pub fn books(dice: &mut Dice) -> Option<()> {
    let mut disks = opening();
    let (setup, account) = (disks.wallet_setup(0), disks.phones[0].account.clone()?);
    let mut wallet = Wallet::restore(setup, &account, Vec::new()).ok()?;
    let (mut books, mut turn) = (Books::default(), wallet.poll(0));
    turn.account = Some(account);
    let transfer = *books.follow(&mut wallet, &mut turn, None).first()?;
    let transfer = Transfer::decode(&spoiled(transfer.encode(), dice));
    Books::decode(&spoiled(books.encode(), dice)).ok().and(transfer.ok()).map(drop)
}

/// A group starts and elects a leader, until one of its frames is spoiled.
pub fn replica_frames(dice: &mut Dice) -> Option<()> {
    let stores: [Arc<MemoryStore>; 3] = Default::default();
    let mut machines = [0, 1, 2].map(|index| {
        let identity = Identity { group: [0; 8], index, size: 3 };
        Machine::new(identity, stores[index].clone(), 1 + index as u64, Tuning::default()).unwrap()
    });
    let (mut queue, mut spared) = (VecDeque::new(), dice.below(64));
    for step in 0..300 {
        let index = step % 3;
        machines[index].tick();
        let output = machines[index].poll().ok()?;
        queue.extend(output.frames.into_iter().map(|(to, frame)| (index, to, frame)));
        if let Some(write) = output.write {
            stores[index].write(&write.batch, write.sync).unwrap();
            machines[index].written();
        }
        while let Some((from, to, frame)) = queue.pop_front() {
            if spared == 0 {
                // Raft trusts its peers, and stops at a well-formed message that contradicts its log.
                let mut junk = spoiled(&frame[..], dice);
                if let Ok(((_, _, RAFT_BODY), _)) =
                    postcard::take_from_bytes::<(u64, u64, u32)>(&junk)
                {
                    junk = frame[..dice.below(frame.len())].to_vec();
                }
                return machines[to].receive(from, &junk).ok();
            }
            spared -= 1;
            machines[to].receive(from, &frame).ok()?;
        }
    }
    None
}
