//! Stamped shelves: penalty records in runs that each end at a stamp, and claim records (R14).
//!
//! Every penalty record lies in a run whose records are all here. No run contains another, so
//! they are in the same order by their first states as by their last.

use serde::{Deserialize, Serialize};
use tallyfern_channel::records::is_earlier_claim_record;
use tallyfern_wire::crypto::{Secret, Signature};
use tallyfern_wire::envelope::{MAX_ENVELOPE_BYTES, MAX_ENVELOPE_RECORDS, Record, RecordKind};
use tallyfern_wire::gate::{GatedClaim, is_gated};
use tallyfern_wire::stamp::{Claim, RecordHash, Run};
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::{StateNumber, Tag, codec};

use super::keys::{self, CLAIMS, STATE_LIMIT};
use super::records::{Filed, Page, decode_record, encode_record, record_bytes};
use super::{Archive, Reach, Room, Shelf, ShelfName};
use crate::store::{Result, Store, StoreError};

/// What a stamp takes on disk, with what it takes to check it.
const STAMP_BYTES: u64 = 140;

/// Who hands a run in. The caller has checked that it is genuine.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Bearer {
    Phone(Reach),
    /// A copy never displaces or deletes a record.
    Copier,
    /// With the first claim record for a commitment that has confirmed, whatever the quotas say. A
    /// reorg could put a revoked state in its place.
    LateClaimant,
}

impl Bearer {
    fn room(self) -> Room {
        match self {
            Self::Phone(reach) => Room::Upload(reach),
            Self::Copier => Room::Copy,
            Self::LateClaimant => Room::Any,
        }
    }
}

/// A run without its records.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Span {
    first: StateNumber,
    last: StateNumber,
    records: usize,
    bytes: usize,
    before: RecordHash,
    after: RecordHash,
    claim: Option<RecordHash>,
    stamp: Signature,
}

impl Span {
    /// Of the run's penalty records from `start` on, which must be some.
    fn new(tag: &Tag, run: &Run, start: usize) -> Self {
        let (held, records) = run.penalties.split_at(start);
        let before = run.before.then_all(tag, held);
        Self {
            first: records[0].state,
            last: records[records.len() - 1].state,
            records: records.len(),
            bytes: records.iter().map(|record| record.bytes.len()).sum(),
            before,
            after: before.then_all(tag, records),
            claim: run.claim.hash(tag),
            stamp: run.stamp,
        }
    }

    fn followed_by(self, next: Self) -> Option<Self> {
        let (records, bytes) = (self.records + next.records, self.bytes + next.bytes);
        (self.after == next.before && self.last < next.first && fits_a_run(records, bytes))
            .then_some(Self { first: self.first, before: self.before, records, bytes, ..next })
    }
}

fn fits_a_run(records: usize, bytes: usize) -> bool {
    records <= MAX_ENVELOPE_RECORDS && bytes <= MAX_ENVELOPE_BYTES
}

/// As it is stored: a gated record is followed by its key. `None` if it has none that opens it.
fn stored_claim(claim: &Claim) -> Option<Record> {
    match claim {
        Claim::Whole(record) if !is_gated(&record.bytes) => Some(record.clone()),
        Claim::Opened(record, key) => {
            GatedClaim::read(&record.bytes)?.open(*key)?;
            Some(Record { bytes: [&record.bytes[..], &key.0].concat(), ..*record })
        }
        _ => None,
    }
}

/// The gated record and the key in a stored claim record's bytes, unless it is of an earlier release.
fn split_key(stored: &[u8]) -> Option<(&[u8], Secret)> {
    let (gated, key) = stored.split_last_chunk().filter(|_| is_gated(stored))?;
    Some((gated, Secret(*key)))
}

/// A stored claim record's bytes, without their gate if they have one.
pub(crate) fn opened_claim(stored: &[u8]) -> Option<Vec<u8>> {
    match split_key(stored) {
        Some((gated, key)) => GatedClaim::read(gated)?.open(key),
        None => Some(stored.to_vec()),
    }
}

impl<S: Store> Archive<S> {
    pub fn is_revoked(&self, name: &ShelfName, state: StateNumber) -> Result<bool> {
        let Some(shelf) = self.shelf(name)? else { return Ok(false) };
        Ok(self.record(&shelf, RecordKind::Penalty, state)?.is_some())
    }

    /// Whether it has a claim record that it can use, for a state that is not revoked.
    pub(super) fn has_claim(&self, name: &ShelfName, state: StateNumber) -> Result<bool> {
        let shelf = self.shelf(name)?.filter(|shelf| shelf.summary.claims > 0);
        let Some(shelf) = shelf else { return Ok(false) };
        Ok(self.record(&shelf, CLAIMS, state)?.is_some() && !self.is_revoked(name, state)?)
    }

    /// The ticket that the shelf's stamps name.
    pub fn ticket(&self, shelf: &Shelf) -> Result<Ticket> {
        let row = self.staged.get(&keys::ticket(shelf.id))?;
        Ok(codec::decode(&row.ok_or_else(|| StoreError::Damaged("a ticket is missing".into()))?)?)
    }

    /// Files all of the run's penalty records, or none.
    pub fn file_penalties(
        &mut self,
        name: &ShelfName,
        ticket: &Ticket,
        run: &Run,
        bearer: Bearer,
    ) -> Result<Filed> {
        let bytes = run.records().map(|record| record.bytes.len()).sum();
        let is_possible = run.records().all(|record| record.state < STATE_LIMIT);
        if !(run.is_well_formed() && is_possible && fits_a_run(run.penalties.len(), bytes)) {
            return Ok(Filed::Refused);
        }
        if self.is_buried(&name.tag)? {
            return Ok(Filed::Needless);
        }
        let old = self.shelf(name)?;
        let mut new = old.unwrap_or_else(|| self.blank_shelf(name, ticket.relay));
        let (mut missing, mut spent_claims) = (Vec::new(), Vec::new());
        for (index, record) in run.penalties.iter().enumerate() {
            let held = self.record(&new, RecordKind::Penalty, record.state)?;
            if held.as_ref().is_some_and(|held| held != record) {
                return Ok(Filed::Refused);
            }
            // A revoked state's penalty takes its claim locks too.
            if (held.is_some() || new.summary.claims > 0)
                && let Some(claim) = self.record(&new, CLAIMS, record.state)?
            {
                if held.is_none() {
                    new.discount_claim(claim.state);
                }
                if matches!(bearer, Bearer::Phone(_)) {
                    new.bytes -= Shelf::bytes_of(&claim) + STAMP_BYTES;
                    spent_claims.push(claim.state);
                }
            }
            if held.is_none() {
                new.count_record(record.kind, record.state, record.bytes.len());
                missing.push(index);
            }
        }
        if missing.is_empty() && spent_claims.is_empty() {
            return Ok(Filed::Needless);
        }
        let span = missing.first().map(|&start| Span::new(&name.tag, run, start));
        let spans = span.map(|span| self.add_span(&mut new, span)).transpose()?;
        if span.is_some() && !self.take_shelf_room(name, (old.as_ref(), &new), bearer.room())? {
            return Ok(Filed::Full);
        }
        for (last, span) in spans.into_iter().flatten() {
            match span {
                Some(span) => self.staged.put(keys::span(new.id, last), codec::encode(&span)),
                None => self.staged.delete(keys::span(new.id, last)),
            }
        }
        for state in spent_claims {
            self.staged.delete(keys::record(new.id, CLAIMS, state));
            self.staged.delete(keys::claim_stamp(new.id, state));
        }
        for record in missing.iter().map(|&index| &run.penalties[index]) {
            self.staged.put(keys::record(new.id, record.kind, record.state), encode_record(record));
        }
        Ok(self.save_stamped(name, ticket, old.as_ref(), &new, missing.len()))
    }

    /// Returns the changes to the stored spans, by their last states.
    fn add_span(&self, shelf: &mut Shelf, span: Span) -> Result<Vec<(StateNumber, Option<Span>)>> {
        let Some(latest) = shelf.latest_span else {
            (shelf.latest_span, shelf.bytes) = (Some(span), shelf.bytes + STAMP_BYTES);
            return Ok(Vec::new());
        };
        if let Some(joined) = latest.followed_by(span) {
            shelf.latest_span = Some(joined);
            return Ok(Vec::new());
        }
        // The span's first record is new, so any that ends within it lies wholly within it.
        let mut changes = Vec::new();
        if span.first < latest.last {
            let within = keys::span(shelf.id, span.first)..keys::span(shelf.id, span.last);
            let ending_with = self.staged.get(&within.end)?.map(|_| Ok(span.last));
            let earlier = self.staged.range(within).take(MAX_ENVELOPE_RECORDS);
            for last in earlier.map(|entry| keys::record_state(&entry?.0)).chain(ending_with) {
                changes.push((last?, None));
            }
        }
        shelf.bytes -= STAMP_BYTES * changes.len() as u64;
        if span.last >= latest.last {
            shelf.latest_span = Some(span);
        }
        let to_store = if span.last < latest.last {
            Some(span)
        } else {
            (latest.last < span.first).then_some(latest)
        };
        if let Some(span) = to_store {
            shelf.bytes += STAMP_BYTES;
            changes.push((span.last, Some(span)));
        }
        Ok(changes)
    }

    /// For a run whose penalty records have been filed. A gated record must come with its key.
    pub fn file_claim(
        &mut self,
        name: &ShelfName,
        ticket: &Ticket,
        run: &Run,
        room: Room,
    ) -> Result<Filed> {
        let Some(state) = run.claim.record().map(|it| it.state) else { return Ok(Filed::Needless) };
        let Some(claim) = stored_claim(&run.claim).filter(|_| state < STATE_LIMIT) else {
            return Ok(Filed::Refused);
        };
        let old = self.shelf(name)?;
        let mut new = old.unwrap_or_else(|| self.blank_shelf(name, ticket.relay));
        if self.is_revoked(name, state)? || self.is_buried(&name.tag)? {
            return Ok(Filed::Needless);
        }
        if let Some(held) = self.record(&new, CLAIMS, state)? {
            // A phone writes its record anew for another group, or after an upgrade in mid-claim.
            // Either takes the state's locks.
            let is_rewritten = is_gated(&held.bytes)
                || is_gated(&claim.bytes)
                || (held.kind == claim.kind
                    && is_earlier_claim_record(&held.bytes)
                        != is_earlier_claim_record(&claim.bytes));
            return Ok(if held == claim || is_rewritten {
                Filed::Needless
            } else {
                Filed::Refused
            });
        }
        new.count_record(claim.kind, state, claim.bytes.len());
        new.bytes += STAMP_BYTES;
        let replaces_keyless = self.keyless.state(name) == Some(state);
        if !replaces_keyless && !self.take_shelf_room(name, (old.as_ref(), &new), room)? {
            return Ok(Filed::Full);
        }
        let proof = (run.before.then_all(&name.tag, &run.penalties), run.stamp);
        self.staged.put(keys::record(new.id, CLAIMS, state), encode_record(&claim));
        self.staged.put(keys::claim_stamp(new.id, state), codec::encode(&proof));
        self.save_stamped(name, ticket, old.as_ref(), &new, 1);
        if replaces_keyless {
            // It was counted when it came.
            self.totals.records_added -= 1;
            self.drop_keyless(name, state)?;
        }
        Ok(Filed::Stored)
    }

    pub(super) fn save_stamped(
        &mut self,
        name: &ShelfName,
        ticket: &Ticket,
        old: Option<&Shelf>,
        new: &Shelf,
        added: usize,
    ) -> Filed {
        if old.is_none() {
            self.staged.put(keys::ticket(new.id), codec::encode(ticket));
        }
        self.save_growth(name, old, new, added)
    }

    /// Runs from state `from` on, until `budget_bytes` is used up, and at least one if any.
    /// Each claim record is in a run of its own.
    pub fn runs(
        &self,
        tag: &Tag,
        shelf: &Shelf,
        from: StateNumber,
        budget_bytes: &mut usize,
    ) -> Result<Page<Run>> {
        let mut page = Page::default();
        let latest = shelf.latest_span.filter(|span| span.last >= from);
        let stored = latest.map(|_| self.staged.range(keys::spans_from(shelf.id, from)));
        let stored = stored.into_iter().flatten().map(|entry| Ok(codec::decode(&entry?.1)?));
        // A run that starts before `from` is read whole, however little of it is given.
        let mut unseen_bytes = 0;
        let spans = stored.chain(latest.map(Ok)).map(|span: Result<Span>| {
            unseen_bytes +=
                span.as_ref().map_or(0, |it| if it.first < from { it.bytes } else { 0 });
            span.map(|span| (span.first.max(from), move || self.run_of(tag, shelf, &span, from)))
        });
        page.fill(spans, budget_bytes, run_bytes)?;
        *budget_bytes = budget_bytes.saturating_sub(unseen_bytes);

        let claims = (shelf.summary.claims > 0)
            .then(|| self.staged.range(keys::records_from(shelf.id, CLAIMS, from)));
        let claims = claims.into_iter().flatten().map(|entry| {
            let (key, row) = entry?;
            let state = keys::record_state(&key)?;
            Ok((state, move || self.run_of_claim(shelf, decode_record(CLAIMS, state, row)?)))
        });
        page.fill(claims, budget_bytes, run_bytes)?;
        Ok(page)
    }

    fn run_of(&self, tag: &Tag, shelf: &Shelf, span: &Span, from: StateNumber) -> Result<Run> {
        let (mut before, mut penalties, mut bytes) = (span.before, Vec::new(), 0);
        let entries =
            self.staged.range(keys::records_from(shelf.id, RecordKind::Penalty, span.first));
        for entry in entries.take(span.records) {
            let (key, row) = entry?;
            let record = decode_record(RecordKind::Penalty, keys::record_state(&key)?, row)?;
            bytes += record.bytes.len();
            // Only a phone that put other records in among these brings this about.
            if bytes > span.bytes {
                break;
            } else if record.state < from {
                before = before.then(tag, &record);
            } else {
                penalties.push(record);
            }
        }
        let claim = span.claim.map_or(Claim::Absent, Claim::Hashed);
        Ok(Run { before, penalties, claim, stamp: span.stamp })
    }

    fn run_of_claim(&self, shelf: &Shelf, claim: Record) -> Result<Run> {
        let row = self.staged.get(&keys::claim_stamp(shelf.id, claim.state))?;
        let row = row.ok_or_else(|| StoreError::Damaged("a stamp is missing".into()))?;
        let (before, stamp) = codec::decode(&row)?;
        let claim = match split_key(&claim.bytes) {
            Some((gated, key)) => Claim::Opened(Record { bytes: gated.to_vec(), ..claim }, key),
            None => Claim::Whole(claim),
        };
        Ok(Run { before, penalties: Vec::new(), claim, stamp })
    }
}

/// As a page counts it.
fn run_bytes(run: &Run) -> usize {
    STAMP_BYTES as usize + run.records().map(record_bytes).sum::<usize>()
}
