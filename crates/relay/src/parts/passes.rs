//! What the registrar has last said of each wallet.

use serde::{Deserialize, Serialize};
use tallyfern_replica::StateView;
use tallyfern_wire::crypto::DhPublic;
use tallyfern_wire::deadlines::DEFAULT_EXPIRY_BLOCKS;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::pass::{PassEntry, Tier};
use tallyfern_wire::{Height, PhoneId};

use crate::store::{LoadError, PagedTable, Prefix, Readings, Table, stored};

/// A suspended trader has this long to hand in the notes that she took before she knew.
const NOTES_GRACE_BLOCKS: Height = DEFAULT_EXPIRY_BLOCKS;

#[derive(Serialize, Deserialize)]
pub(crate) struct PassRecord {
    pub entry: PassEntry,
    /// When its phone was first told of its suspension.
    told_at: Option<Height>,
}

impl PassRecord {
    pub fn takes_notes(&self, height: Height) -> bool {
        self.told_at.is_none_or(|it| height < it + NOTES_GRACE_BLOCKS)
    }

    /// A relay that has ended may never say what the wallet has used there.
    pub fn is_complete(&self, directory: &Directory) -> bool {
        let PassEntry { is_home, awaited, .. } = &self.entry;
        *is_home && awaited.iter().all(|&it| directory.status(it).has_ended())
    }
}

/// How far the relay has got in naming its members to a registrar.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Census {
    registrar: DhPublic,
    last: Option<PhoneId>,
    is_done: bool,
}

pub(crate) struct Passes {
    table: PagedTable<PhoneId, PassRecord>,
    census: Table<(), Census>,
}

stored!(Passes: table, census);

impl Passes {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        let table = PagedTable::open(state, Prefix::Passes)?;
        Ok(Self { table, census: Table::load(state, Prefix::Census)? })
    }

    /// `None` if no limit holds: passes are off, or the census has yet to reach this member.
    pub fn limiting(&self, phone: &PhoneId, directory: &Directory) -> Option<(&PassRecord, Tier)> {
        let (rules, record) = (directory.pass_rules()?, self.table.get(phone)?);
        Some((record, rules.tier_of(record.entry.pass)?.clone()))
    }

    pub fn read_ahead(&self, phone: PhoneId, readings: &mut Readings) {
        self.table.read_ahead(phone, readings);
    }

    pub fn keep(&mut self, phone: PhoneId, entry: PassEntry) {
        let known = self.table.get(&phone);
        if known.is_none_or(|it| it.entry != entry) {
            let told_at = known.and_then(|it| it.told_at).filter(|_| entry.pass.is_suspended);
            self.table.insert(phone, PassRecord { entry, told_at });
        }
    }

    pub fn forget(&mut self, phone: &PhoneId) {
        self.table.remove(phone);
    }

    pub fn on_told(&mut self, phone: &PhoneId, height: Height) {
        let is_news = |it: &PassRecord| it.entry.pass.is_suspended && it.told_at.is_none();
        if self.table.get(phone).is_some_and(is_news) {
            self.table.edit(phone).into_iter().for_each(|it| it.told_at = Some(height));
        }
    }

    /// The last member that this registrar has heard of. `None` once it has heard of all.
    pub fn census_for(&self, registrar: DhPublic) -> Option<Option<PhoneId>> {
        let census = self.census.get(&()).filter(|it| it.registrar == registrar);
        census.map_or(Some(None), |it| (!it.is_done).then_some(it.last))
    }

    /// A page with no `last` member ends it.
    pub fn on_census_page(&mut self, registrar: DhPublic, last: Option<PhoneId>) {
        self.census.insert((), Census { registrar, last, is_done: last.is_none() });
    }

    /// While passes are off, wallets can become members with none.
    pub fn forget_census(&mut self) {
        self.census.remove(&());
    }
}
