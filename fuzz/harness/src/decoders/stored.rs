//! Stored records, and the frames from which replicas make theirs.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use tallyfern_channel::closing::Waiver;
use tallyfern_relay::Prefix;
use tallyfern_replica::store::{MemoryStore, Store as _};
use tallyfern_replica::{Batch, Identity, Machine, Tuning};
use tallyfern_tower::{Store as _, Tower, Writes};
use tallyfern_wallet::phone::{Books, Transfer};
use tallyfern_wallet::{Payment, Wallet};
use tallyfern_wire::codec::DecodeError;
use tallyfern_wire::crypto::{Signature, sha256};
use tallyfern_wire::pieces::{self, Pieces, Rewrite};
use tallyfern_wire::{PaymentHash, Tag, codec};

use super::{lives, mates, spoiled, wallet_file};
use crate::dice::Dice;
use crate::plot::opening;
use crate::world::{Disks, PHONES, RELAYS};

/// A frame starts with two run numbers and a stamp. Its kind follows.
type FrameHead = (u64, u64, (u64, Option<u64>));
const RAFT_BODY: u32 = 0;
const STATUS_BODY: u32 = 2;

/// One of `entries` from each table alike, as some have far more rows than others.
fn any_row<K: AsRef<[u8]>, V>(
    entries: impl IntoIterator<Item = (K, V)>,
    dice: &mut Dice,
) -> Option<(K, V)> {
    let mut tables = BTreeMap::<_, Vec<_>>::new();
    entries.into_iter().for_each(|row| tables.entry(row.0.as_ref()[0]).or_default().push(row));
    let table = dice.below(tables.len());
    let mut rows = tables.into_values().nth(table)?;
    Some(rows.swap_remove(dice.below(rows.len())))
}

pub fn relay(dice: &mut Dice) -> Option<()> {
    let (disks, relay, mut batch) = (lives::disks(dice), dice.below(RELAYS), Batch::default());
    let (key, value) = any_row(disks.relay_state(relay).scan(&[]).map(Result::unwrap), dice)?;
    // No life fills this table, so it borrows another's keys.
    let table = if dice.one_in(32) { b'k' } else { key[0] };
    let (key, value) = match dice.one_in(16) {
        true => waiver_row(dice),
        false => ([&[table], &key[1..]].concat(), value.to_vec()),
    };
    batch.put(key, spoiled(value, dice));
    disks.write_relay(relay, &batch);
    disks.try_relay(relay).ok().map(drop)
}

/// No life has a lock waived.
fn waiver_row(dice: &mut Dice) -> (Vec<u8>, Vec<u8>) {
    let waiver = dice.of([Waiver::Given, Waiver::Got(Signature([7; 64]))]);
    let lock = (Tag([1; 16]), PaymentHash([2; 32]));
    (codec::encode_versioned(Prefix::Waivers as u8, &lock), codec::encode_versioned(1, &waiver))
}

/// The tower then gives all that it has to an empty mate, and so reads every shelf.
pub fn tower(dice: &mut Dice) -> Option<()> {
    let [store, ..] = lives::disks(dice).towers;
    if dice.one_in(2) {
        store.write(&as_version_1(store.contents())).unwrap();
    }
    let (key, value) = any_row(store.contents(), dice)?;
    store.write(&Writes::from_iter([(key, Some(spoiled(value, dice)))])).unwrap();
    mates::copy_all(Tower::open(Disks::tower_settings(0), store).ok()?)
}

/// Version 1 had no stamps, and its totals and shelves each lack a last byte.
fn as_version_1(rows: impl IntoIterator<Item = (Vec<u8>, Vec<u8>)>) -> Writes {
    let changes = rows.into_iter().flat_map(|(key, row)| {
        let fields = &row[..row.len().saturating_sub(1)];
        match key[0] {
            b'T' => vec![(key, Some([&[1], &fields[1..]].concat()))],
            b'U' => vec![([b"S", &key[1..]].concat(), Some(fields.to_vec())), (key, None)],
            _ => Vec::new(),
        }
    });
    changes.collect()
}

pub fn wallet(dice: &mut Dice) -> Option<()> {
    let (mut disks, phone) = (lives::disks(dice), dice.below(PHONES));
    let (setup, disk) = (disks.wallet_setup(phone), &disks.phones[phone]);
    let (account, payment) = if dice.one_in(3) {
        wallet_file::early_rows(dice)
    } else {
        let payment = disk.payments.values().nth(dice.below(disk.payments.len()));
        (disk.account.clone()?, payment.map(Payment::encode).unwrap_or_default())
    };
    let payment = Payment::decode(&spoiled(payment, dice));
    Wallet::load(setup, &spoiled(account, dice), Vec::from_iter(payment)).ok().map(drop)
}

pub fn books(dice: &mut Dice) -> Option<()> {
    let mut disks = opening();
    let (setup, account) = (disks.wallet_setup(0), disks.phones[0].account.clone()?);
    let mut wallet = Wallet::load(setup, &account, Vec::new()).ok()?;
    let mut books = Books::default();
    let Ok(mut turn) = wallet.poll(0, |_| Ok::<_, std::convert::Infallible>(false));
    turn.account = Some(account);
    let transfer = *books.follow(&mut wallet, &mut turn, None, &[]).first()?;
    let transfer = Transfer::decode(&spoiled(transfer.encode(), dice));
    Books::decode(&spoiled(books.encode(), dice)).ok().and(transfer.ok()).map(drop)
}

/// A large value changes a few times, and leaves no piece behind. One of its rows is then spoiled.
pub fn pieces(dice: &mut Dice) -> Option<()> {
    let part = |it: usize| sha256(&(it % 700).to_le_bytes());
    let mut body = Vec::from_iter((0..dice.of([380, 384, 700, 2000])).flat_map(part));
    let (mut head, mut rows, mut value) = (Vec::new(), BTreeMap::new(), Vec::new());
    for _ in 0..=dice.below(4) {
        dice.damage(&mut body);
        value = [&[1], &body[..]].concat();
        let Rewrite { stored, added, removed } = Pieces::of(&head).rewrite(&value);
        removed.iter().for_each(|name| drop(rows.remove(name).unwrap()));
        rows.extend(added.into_iter().map(|(name, piece)| (name, piece.to_vec())));
        head = stored.into();
        let mut unread = BTreeSet::from_iter(rows.keys());
        let joined = pieces::join(&head, |name| {
            unread.remove(name);
            Ok::<_, DecodeError>(rows.get(name))
        });
        assert!(joined.unwrap() == value && unread.is_empty());
    }
    let at = dice.below(rows.len() + 1);
    let Some(piece) = rows.values_mut().nth(at) else {
        let head = spoiled(head, dice);
        Pieces::of(&head).rewrite(&value);
        return pieces::join(&head, |name| Ok::<_, DecodeError>(rows.get(name))).ok().map(drop);
    };
    *piece = spoiled(&piece[..], dice);
    let joined = pieces::join(&head, |name| Ok::<_, DecodeError>(rows.get(name))).ok()?;
    assert!(joined == value, "a changed piece is taken");
    Some(())
}

/// A group starts and elects a leader, until one of its frames is spoiled.
pub fn replica_frames(dice: &mut Dice) -> Option<()> {
    let size = dice.of([3, 4]);
    let stores = Vec::from_iter((0..size).map(|_| Arc::<MemoryStore>::default()));
    let mut machines = Vec::from_iter((0..size).map(|index| {
        let identity = Identity { group: [0; 8], index, size };
        Machine::new(identity, stores[index].clone(), 1 + index as u64, Tuning::default()).unwrap()
    }));
    // Four have more to say, and their mark comes after the election.
    let (mut queue, mut spared) = (VecDeque::new(), dice.below(if size == 4 { 256 } else { 64 }));
    for step in 0..100 * size {
        let index = step % size;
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
                if dice.one_in(3) {
                    junk = status_between(&frame, dice)?;
                }
                if let Ok(((_, RAFT_BODY), _)) =
                    postcard::take_from_bytes::<(FrameHead, u32)>(&junk)
                {
                    junk = frame[..dice.below(frame.len())].to_vec();
                }
                machines[to].receive(from, &junk).ok()?;
                machines[to].tick();
                return machines[to].poll().ok().map(drop);
            }
            spared -= 1;
            machines[to].receive(from, &frame).ok()?;
        }
    }
    None
}

/// Any status, between the runs that `frame` names.
fn status_between(frame: &[u8], dice: &mut Dice) -> Option<Vec<u8>> {
    let (head, _) = postcard::take_from_bytes::<FrameHead>(frame).ok()?;
    let (term_and_last, health) = ([(); 3].map(|()| dice.amount()), dice.below(5) as u32);
    let away = dice.one_in(4).then(|| dice.of([0, 1, 2, 3, u64::MAX]));
    let (marks, round) = ([dice.one_in(4), dice.one_in(2)], dice.of([0, 1, 2, u32::MAX]));
    Some(codec::encode(&(head, STATUS_BODY, term_and_last, health, away, marks, round)))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A replica drops what it cannot read, and otherwise names the sender's run from then on.
    #[test]
    fn a_replica_can_read_a_made_up_status() {
        let status = status_between(&[2, 1, 0, 0], &mut Dice(&[])).unwrap();
        let is_read = |frame: &[u8]| {
            let identity = Identity { group: [0; 8], index: 0, size: 3 };
            let store = Arc::<MemoryStore>::default();
            let mut machine = Machine::new(identity, store, 1, Tuning::default()).unwrap();
            machine.receive(1, frame).unwrap();
            (0..100).any(|_| {
                machine.tick();
                machine.poll().unwrap().frames.iter().any(|(_, it)| it.starts_with(&[1, 2]))
            })
        };
        assert!(is_read(&status) && !is_read(&status[..status.len() - 1]));
    }
}
