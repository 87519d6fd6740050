//! Gated claim records whose keys the tower has yet to get (R15).
//!
//! A shelf has at most one, for its latest state. It is in no summary and no copy, as a tower that
//! cannot open a record must not get it late. Nearly all go within a second, with their penalty record.
//! A marked record also waits here with its key, until a witness has it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyfern_channel::records::{stamp_key, state_number};
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::gate::Slot;
use tallyfern_wire::stamp::Run;
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::{Height, RelayId, StateNumber, Tag, TowerId, codec};

use super::{Answers, Archive, Filed, Reach, Room, Shelf, ShelfName, Writer, keys};
use crate::store::{Result, Store, StoreError};

/// For one relay's tickets, of those that came through it and of the others. It bounds the memory.
/// Past it, only a channel with a grant adds its one.
const MAX_RECORDS: usize = 65_536;
/// What the two rows take on disk besides the run.
const OVERHEAD_BYTES: u64 = 80;

/// Whether a channel's funding is spent, and by what.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Funding {
    Unspent,
    /// By the commitment of this slot, in this block.
    Published(Slot, Height),
    Other,
}

impl Funding {
    /// The block that has `slot`'s commitment.
    pub fn published(self, slot: Slot) -> Option<Height> {
        match self {
            Self::Published(published, height) if published == slot => Some(height),
            _ => None,
        }
    }
}

/// The records that are worth offering, in the order in which they became so.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Line {
    Published,
    Unspent,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Row {
    state: StateNumber,
    /// The ticket's relay, and whether the record came through it.
    sender: (RelayId, bool),
    bytes: u64,
}

struct Entry {
    row: Row,
    /// `None` while something else has spent the funding.
    place: Option<(Line, u64)>,
    /// The block that has its commitment.
    published: Option<Height>,
    /// The archive's mark once it was staged.
    mark: u64,
    answers: Answers,
}

#[derive(Default)]
pub(crate) struct Keyless {
    entries: BTreeMap<ShelfName, Entry>,
    lines: BTreeMap<(Line, u64), ShelfName>,
    counts: BTreeMap<(RelayId, bool), usize>,
    next_number: u64,
}

impl Keyless {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Whether any record may still get its key.
    pub fn awaits_keys(&self) -> bool {
        !self.lines.is_empty()
    }

    /// Above the number of every record that is in a line.
    pub fn next_number(&self) -> u64 {
        self.next_number
    }

    pub fn state(&self, name: &ShelfName) -> Option<StateNumber> {
        self.entries.get(name).map(|entry| entry.row.state)
    }

    /// The first in `line` from number `from` on that `mate` has not declined, with its number and
    /// mark. Moves `from` past those that it has.
    pub fn next(&self, line: Line, from: &mut u64, mate: TowerId) -> Option<(ShelfName, u64, u64)> {
        self.lines.range((line, *from)..(line, u64::MAX)).find_map(|(&(_, number), name)| {
            let entry = &self.entries[name];
            let is_declined = entry.answers.is_declined_by(mate);
            *from = number + u64::from(is_declined);
            (!is_declined).then_some((*name, number, entry.mark))
        })
    }

    pub fn undeclined_by(&self, mate: TowerId) -> impl Iterator<Item = (ShelfName, StateNumber)> {
        let entries = self.entries.iter().filter(move |(_, it)| !it.answers.is_declined_by(mate));
        entries.map(|(name, entry)| (*name, entry.row.state))
    }

    pub fn answers(&self, name: &ShelfName) -> Option<&Answers> {
        self.entries.get(name).map(|entry| &entry.answers)
    }

    /// Gives how many mates have declined the record.
    pub fn decline(&mut self, name: &ShelfName, mate: TowerId) -> usize {
        self.entries.get_mut(name).map_or(0, |entry| entry.answers.decline(mate))
    }

    /// With its first holder, a published record is offered anew, and its wait for a witness begins.
    pub fn note_holder(&mut self, name: &ShelfName, mate: TowerId) {
        if let Some(entry) = self.entries.get_mut(name)
            && entry.answers.note_holder(mate)
            && let Some(place @ (Line::Published, _)) = &mut entry.place
        {
            self.lines.remove(place);
            place.1 = self.next_number;
            self.lines.insert(*place, *name);
            self.next_number += 1;
        }
    }

    pub fn note_missed(&mut self, name: &ShelfName, mate: TowerId, was_bare: bool) {
        self.entries.entry(*name).and_modify(|entry| entry.answers.note_missed(mate, was_bare));
    }

    /// The record's line, and its number there.
    pub fn place(&self, name: &ShelfName) -> Option<(Line, u64)> {
        self.entries.get(name)?.place
    }

    pub fn published(&self, name: &ShelfName) -> Option<Height> {
        self.entries.get(name)?.published
    }

    fn names_of(&self, tag: Tag) -> Vec<ShelfName> {
        let name = |byte| ShelfName { tag, writer: Writer::Stamp(VerifyKey([byte; 32])) };
        self.entries.range(name(0)..=name(u8::MAX)).map(|(name, _)| *name).collect()
    }

    fn insert(
        &mut self,
        name: ShelfName,
        (row, answers): (Row, Answers),
        mark: u64,
        funding: Funding,
    ) {
        let published = name.slot(row.state).and_then(|it| funding.published(it));
        let line = match funding {
            Funding::Unspent => Some(Line::Unspent),
            _ => published.map(|_| Line::Published),
        };
        let place = line.map(|line| (line, self.next_number));
        self.next_number += 1;
        self.lines.extend(place.map(|place| (place, name)));
        *self.counts.entry(row.sender).or_default() += 1;
        self.entries.insert(name, Entry { row, place, published, mark, answers });
    }

    fn remove(&mut self, name: &ShelfName) -> Option<Entry> {
        let entry = self.entries.remove(name)?;
        entry.place.inspect(|place| _ = self.lines.remove(place));
        self.counts.entry(entry.row.sender).and_modify(|count| *count -= 1);
        Some(entry)
    }
}

impl<S: Store> Archive<S> {
    pub(super) fn load_keyless(&mut self) -> Result<()> {
        let rows = self.staged.range(keys::all_keyless()).map(|entry| {
            let (key, row) = entry?;
            Ok((keys::keyless_name(&key)?, codec::decode(&row)?))
        });
        for (name, row) in rows.collect::<Result<Vec<(ShelfName, Row)>>>()? {
            let funding = self.funding(name.tag)?;
            self.keyless.insert(name, (row, Answers::default()), 0, funding);
        }
        Ok(())
    }

    pub fn funding(&mut self, tag: Tag) -> Result<Funding> {
        if !self.check_funding(&tag)? {
            return Ok(Funding::Other);
        }
        let Some(spent) = self.spent(&tag)? else { return Ok(Funding::Unspent) };
        let commitment = self.closing(tag)?.filter(|_| !spent.buried).and_then(|it| it.commitment);
        let slot = commitment
            .and_then(|tx| Some(Slot { stamp_key: stamp_key(&tx)?, state: state_number(&tx)? }));
        Ok(slot.map_or(Funding::Other, |slot| Funding::Published(slot, spent.height)))
    }

    /// After the funding has been spent, or a reorg has undone that.
    pub fn realign_keyless(&mut self, tag: Tag) -> Result<()> {
        let names = self.keyless.names_of(tag);
        let funding = if names.is_empty() { return Ok(()) } else { self.funding(tag)? };
        for name in names {
            let Entry { row, mark, answers, .. } =
                self.keyless.remove(&name).expect("it was just listed");
            self.keyless.insert(name, (row, answers.into_holders()), mark, funding);
        }
        Ok(())
    }

    /// For a run with a gated claim record, whose penalty records have been filed. Any two records
    /// of one state take the same locks, so the first stays. `ticket` is the one that its stamp names.
    pub fn file_keyless(
        &mut self,
        name: &ShelfName,
        (ticket, is_vouched): (&Ticket, bool),
        run: &Run,
        room: Room,
    ) -> Result<Filed> {
        let Some(state) = run.claim.record().map(|it| it.state) else { return Ok(Filed::Needless) };
        // A phone claims in a later state only once this one is revoked, or can no longer be published.
        if self.keyless.state(name) >= Some(state)
            || self.has_claim(name, state)?
            || self.is_revoked(name, state)?
            || self.is_buried(&name.tag)?
        {
            return Ok(Filed::Needless);
        }
        let (run, sender) = (codec::encode(run), (ticket.relay, is_vouched));
        let old = self.shelf(name)?;
        let second_ticket =
            old.filter(|it| it.relay != ticket.relay).map(|_| codec::encode(ticket));
        let bytes = run.len() + second_ticket.as_ref().map_or(0, Vec::len);
        let row = Row { state, sender, bytes: OVERHEAD_BYTES + bytes as u64 };
        let mut new = old.unwrap_or_else(|| self.blank_shelf(name, ticket.relay));
        new.bytes += row.bytes;
        new.bytes -= self.keyless.entries.get(name).map_or(0, |entry| entry.row.bytes);
        let has_place = self.keyless.counts.get(&sender).is_none_or(|&it| it < MAX_RECORDS);
        let room = match room {
            Room::Quotas | Room::Copy if !has_place => return Ok(Filed::Full),
            Room::Upload(_) if !has_place => Room::Upload(Reach::Nothing),
            room => room,
        };
        if !self.take_shelf_room(name, (old.as_ref(), &new), room)? {
            return Ok(Filed::Full);
        }
        self.forget_second_ticket(name, &new);
        if let Some(ticket) = second_ticket {
            self.staged.put(keys::keyless_ticket(new.id), ticket);
        }
        self.staged.put(keys::keyless(name), codec::encode(&row));
        self.staged.put(keys::keyless_run(new.id), run);
        self.save_stamped(name, ticket, old.as_ref(), &new, 0);
        self.totals.records_added += 1;
        let funding = self.funding(name.tag)?;
        self.keyless.remove(name);
        self.keyless.insert(*name, (row, Answers::default()), self.mark(), funding);
        Ok(Filed::Stored)
    }

    /// Whether it has this record with no key, and the record's commitment has confirmed or yet may.
    pub fn may_need_keyless(&mut self, name: &ShelfName, state: StateNumber) -> Result<bool> {
        Ok(self.keyless.state(name) == Some(state)
            && (self.keyless.place(name).is_some() || !self.check_funding(&name.tag)?))
    }

    /// Whether it has a claim record for this state, with its key or without.
    pub fn holds_claim(&self, name: &ShelfName, state: StateNumber) -> Result<bool> {
        Ok(self.keyless.state(name) == Some(state) || self.has_claim(name, state)?)
    }

    /// For a shelf that has such a record. The ticket and the run are as the phone sent them.
    pub fn keyless_run(&self, name: &ShelfName) -> Result<(Ticket, Run)> {
        let missing = || StoreError::Damaged("a claim record is missing".into());
        let shelf = self.shelf(name)?.ok_or_else(missing)?;
        let row = self.staged.get(&keys::keyless_run(shelf.id))?.ok_or_else(missing)?;
        let ticket = match self.staged.get(&keys::keyless_ticket(shelf.id))? {
            Some(second) => codec::decode(&second)?,
            None => self.ticket(&shelf)?,
        };
        Ok((ticket, codec::decode(&row)?))
    }

    /// Before the shelf's record goes.
    fn forget_second_ticket(&mut self, name: &ShelfName, shelf: &Shelf) {
        if self.keyless.entries.get(name).is_some_and(|it| it.row.sender.0 != shelf.relay) {
            self.staged.delete(keys::keyless_ticket(shelf.id));
        }
    }

    /// Deletes the shelf's record, if it has one for a state up to `last`.
    pub fn drop_keyless(&mut self, name: &ShelfName, last: StateNumber) -> Result<()> {
        if self.keyless.state(name).is_some_and(|state| state <= last)
            && let Some(old) = self.shelf(name)?
        {
            self.forget_second_ticket(name, &old);
            let entry = self.keyless.remove(name).expect("it has a state");
            self.staged.delete(keys::keyless(name));
            self.staged.delete(keys::keyless_run(old.id));
            let mut new = old;
            new.bytes -= entry.row.bytes;
            self.save_shelf(name, Some(&old), Some(&new));
        }
        Ok(())
    }
}
