//! All that a tower keeps: records, on a shelf for each tag and writer, and spent tags.

mod answers;
mod checks;
mod closings;
mod copies;
mod damaged;
mod diaries;
mod editions;
mod grants;
mod growth;
mod intake;
mod keyless;
pub(crate) mod keys;
mod nameless;
mod overflow;
mod records;
mod room;
mod runs;
mod shelf;
mod unstamped;

use std::collections::BTreeMap;
use std::sync::Arc;

pub(crate) use answers::Answers;
use checks::Checks;
pub(crate) use closings::{Closing, Spent};
pub use copies::Copies;
pub use damaged::Salvaged;
pub(crate) use damaged::{Damaged, Taker};
pub use diaries::Contents;
pub(crate) use diaries::{Carrier, Origin};
pub(crate) use grants::Granted;
use growth::Growth;
pub(crate) use intake::Intake;
use keyless::Keyless;
pub(crate) use keyless::{Funding, Line};
use quick_cache::unsync::Cache;
pub(crate) use records::Filed;
pub use records::Page;
use room::Allotments;
pub(crate) use room::{Reach, Room};
pub(crate) use runs::{Bearer, opened_claim};
use serde::{Deserialize, Serialize};
pub(crate) use shelf::Shelf;
pub use shelf::{ShelfName, Summary, Writer};
use tallyfern_chain::Cursor;
use tallyfern_wire::diary::DiaryName;
use tallyfern_wire::upgrade::{self, Format, Layout};
use tallyfern_wire::{Height, RelayId, Tag, TowerId};

use crate::store::{Result, Staged, Store, Writes};

/// It must rise with each new kind of record, as an older tower takes one for no breach.
const TOTALS: Format = Format::new(&[
    (3, Layout::Of062),
    (4, Layout::Of080),
    (5, Layout::Of090),
    (6, Layout::Current),
]);
/// The field that version 2 added to the totals, empty.
const ADDED_SINCE_VERSION_1: [u8; 1] = [0];
/// Twice a tower's share of two million phones.
pub(crate) const CACHED_CHANNELS: usize = 200_000;

/// Several seconds' worth at the peak.
const RECENT_DIARIES: usize = 8192;

/// In bytes of disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quotas {
    pub ticket_bytes: u64,
    pub relay_bytes: u64,
    pub disk_bytes: u64,
}

impl Quotas {
    pub const UNLIMITED: Self =
        Self { ticket_bytes: u64::MAX, relay_bytes: u64::MAX, disk_bytes: u64::MAX };

    /// For one mate's unstamped copies, so that its junk cannot fill the disk.
    fn mate_bytes(&self) -> u64 {
        self.disk_bytes / 4
    }
}

/// Written with every batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Totals {
    /// The last block whose funding spends are stored.
    pub cursor: Cursor,
    next_shelf_id: u64,
    pub records: u64,
    /// Since the store was made, whether or not they are still here.
    pub records_added: u64,
    pub bytes: u64,
    relay_bytes: BTreeMap<RelayId, u64>,
    /// Of unstamped copies, which no relay's ticket vouches for.
    mate_bytes: BTreeMap<TowerId, u64>,
    #[serde(with = "upgrade::added")]
    diary_bytes: BTreeMap<RelayId, u64>,
    /// This store has once had all that every mate had.
    #[serde(with = "upgrade::added")]
    pub was_refilled: bool,
    /// The first tip of this store, or of the oldest that it has been filled from.
    #[serde(with = "upgrade::added")]
    pub records_since: Height,
    #[serde(with = "upgrade::added")]
    pub intake: Intake,
    #[serde(with = "upgrade::added")]
    growth: Growth,
    /// The last block that it has not read, if it began near the tip.
    #[serde(with = "upgrade::added_since_0_8")]
    pub start: Option<Cursor>,
}

impl Totals {
    fn empty() -> Self {
        Self {
            cursor: Cursor::genesis(),
            next_shelf_id: 0,
            records: 0,
            records_added: 0,
            bytes: 0,
            relay_bytes: BTreeMap::new(),
            mate_bytes: BTreeMap::new(),
            diary_bytes: BTreeMap::new(),
            was_refilled: false,
            records_since: Height::MAX,
            intake: Intake::All,
            growth: Growth::default(),
            start: None,
        }
    }

    fn read(store: &impl Store) -> Result<Self> {
        let totals: Self = match store.get(keys::TOTALS)?.as_deref() {
            Some([1, fields @ ..]) => upgrade::decode(&[fields, &ADDED_SINCE_VERSION_1].concat())?,
            Some([2, fields @ ..]) => upgrade::decode(fields)?,
            Some(bytes) => TOTALS.decode(bytes)?,
            None => Self::empty(),
        };
        keys::check_shelf_id(totals.next_shelf_id).map(|()| totals)
    }

    pub fn fullest_relay_bytes(&self) -> u64 {
        self.relay_bytes.values().copied().max().unwrap_or(0)
    }

    pub fn all_diary_bytes(&self) -> u64 {
        self.diary_bytes.values().sum()
    }

    pub fn is_new(&self) -> bool {
        self.next_shelf_id == 0
    }
}

/// Whether the disk can take more, whatever the quotas say.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DiskState {
    Sound,
    Low,
    /// For good. What was not written stays in memory, so watching goes on.
    Failed,
}

pub(crate) struct Archive<S> {
    staged: Staged<S>,
    pub totals: Totals,
    pub disk: DiskState,
    quotas: Quotas,
    /// How many share the room beyond the quotas.
    relays: u64,
    allotments: Allotments,
    shelves: Cache<ShelfName, Shelf>,
    /// What the diaries that have lately grown have. Mates compare just those, each in turn.
    recent_diaries: Cache<DiaryName, Contents>,
    spent: Cache<Tag, Option<Spent>>,
    checks: Checks,
    pub keyless: Keyless,
    /// The mark at which every key that a mate has been promised is on disk, and the intake.
    pub keys_mark: u64,
    /// Shelves that have gained records since the owner last took this list.
    pub grown: Vec<ShelfName>,
    /// Likewise.
    pub grown_diaries: Vec<DiaryName>,
    /// Earlier stores, until all that can be read of them is in this one.
    pub damaged: Vec<Arc<Damaged<S>>>,
}

impl<S: Store> Archive<S> {
    pub fn open(store: S, quotas: Quotas) -> Result<Self> {
        let totals = Totals::read(&store)?;
        let mut archive = Self::new(store, totals, quotas);
        archive.load_keyless()?;
        archive.load_allotments()?;
        archive.clear_overflow()?;
        Ok(archive)
    }

    pub fn shared_by(self, relays: usize) -> Self {
        Self { relays: relays.max(1) as u64, ..self }
    }

    pub fn share_anew(&mut self, quotas: Quotas, relays: usize) {
        (self.quotas, self.relays) = (quotas, relays.max(1) as u64);
    }

    fn new(store: S, totals: Totals, quotas: Quotas) -> Self {
        Self {
            staged: Staged::new(store),
            totals,
            disk: DiskState::Sound,
            quotas,
            relays: 1,
            allotments: Allotments::new(),
            shelves: Cache::new(CACHED_CHANNELS),
            recent_diaries: Cache::new(RECENT_DIARIES),
            spent: Cache::new(CACHED_CHANNELS),
            checks: Checks::new(),
            keyless: Keyless::default(),
            keys_mark: 0,
            grown: Vec::new(),
            grown_diaries: Vec::new(),
            damaged: Vec::new(),
        }
    }

    /// The next batch to make durable, unless there is none or one is on its way.
    pub fn take_batch(&mut self) -> Option<Arc<Writes>> {
        self.staged.is_ready_to_write().then(|| {
            self.stage_totals();
            self.staged.start_writing()
        })
    }

    /// Whether `take_batch` would give one, and if so whether it is large.
    pub fn next_batch_is_large(&self) -> Option<bool> {
        self.staged.is_ready_to_write().then(|| self.staged.is_large())
    }

    pub fn note_refilled(&mut self) {
        if !std::mem::replace(&mut self.totals.was_refilled, true) {
            self.stage_totals();
        }
    }

    pub fn note_records_since(&mut self, height: Height) {
        if height < self.totals.records_since {
            self.totals.records_since = height;
            self.stage_totals();
        }
    }

    pub fn relay_quota(&self) -> u64 {
        self.quotas.relay_bytes
    }

    pub fn finish_batch(&mut self) {
        self.staged.finish_writing();
    }

    /// A mark that `is_durable` accepts once all that is staged now has been written.
    pub fn mark(&self) -> u64 {
        self.staged.staged_batches()
    }

    pub fn is_durable(&self, mark: u64) -> bool {
        self.staged.written_batches() >= mark
    }

    pub fn is_congested(&self) -> bool {
        self.disk != DiskState::Failed && self.staged.is_congested()
    }

    /// Whether work that nobody waits for should leave the disk to uploads.
    pub fn is_behind(&self) -> bool {
        self.is_congested() || self.staged.is_behind()
    }

    fn stage_totals(&mut self) {
        self.staged.put(keys::TOTALS.into(), TOTALS.encode(&self.totals));
    }
}
