//! What the registrar has last said of each wallet, and what its phone has heard of that.

use serde::{Deserialize, Serialize};
use tallyfern_replica::StateView;
use tallyfern_wire::crypto::DhPublic;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::pass::{Day, Leeway, Pass, PassEntry, Tier, Usage};
use tallyfern_wire::upgrade::{self, DroppedSince09};
use tallyfern_wire::{Amount, Height, PhoneId, StateNumber, Tag};

use crate::store::{LoadError, PagedTable, Prefix, Readings, Roster, Table, stored};

#[derive(Serialize, Deserialize)]
pub(crate) struct PassRecord {
    pub entry: PassEntry,
    /// What 0.9.0 knew of all other relays together. It counts until the registrar's next word.
    summed: Usage,
    told_at: DroppedSince09<Option<Height>>,
    #[serde(with = "upgrade::added_since_0_9")]
    leeway: Leeway,
    #[serde(with = "upgrade::added_since_0_9")]
    unheard: Option<Unheard>,
}

/// A limit that is lower than the phone may believe. Each greeting repeats it.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Unheard {
    limit: Amount,
    /// The newest state when it was first told. A signature on that may have crossed the news.
    after: Option<(Tag, StateNumber)>,
}

/// What a wallet's `accept` keeps to, once it has heard of this pass.
pub(crate) fn limit_of_sales(pass: Pass, directory: &Directory) -> Amount {
    directory.tier_of(pass).map_or(Amount::MAX, |it| if pass.is_suspended { 0 } else { it.balance })
}

impl PassRecord {
    pub fn leeway(&self) -> &Leeway {
        &self.leeway
    }

    pub fn spent_elsewhere(&self, day: Day) -> Amount {
        let all = self.entry.elsewhere.iter().map(|(_, it)| it).chain([&self.summed]);
        all.map(|it| it.spent.within(day)).fold(0, Amount::saturating_add)
    }

    /// A relay that has ended keeps no channel, and may never say so.
    pub fn balance_elsewhere(&self, directory: &Directory) -> Amount {
        let live = self.entry.elsewhere.iter().filter(|(it, _)| !directory.status(*it).has_ended());
        live.map(|(_, it)| it.balance).fold(self.summed.balance, Amount::saturating_add)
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
    /// That of 0.9.0 had none, and could miss a wallet, so it is made again.
    #[serde(with = "upgrade::added_since_0_9")]
    has_reports: bool,
}

pub(crate) struct Passes {
    table: PagedTable<PhoneId, PassRecord>,
    census: Table<(), Census>,
    /// Wallets whose home is elsewhere, until the registrar has heard the last of their usage here.
    leavers: Roster<PhoneId>,
}

stored!(Passes: table, census, leavers);

impl Passes {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        let table = PagedTable::open(state, Prefix::Passes)?;
        let leavers = Roster::load(state, Prefix::Leavers)?;
        Ok(Self { table, census: Table::load(state, Prefix::Census)?, leavers })
    }

    /// `None` if no limit holds: passes are off, or the census has yet to reach this member.
    pub fn limiting(&self, phone: &PhoneId, directory: &Directory) -> Option<(&PassRecord, Tier)> {
        let (rules, record) = (directory.pass_rules()?, self.table.get(phone)?);
        Some((record, rules.tier_of(record.entry.pass)?.clone()))
    }

    /// Also while passes are off, as its phone then comes to believe that it has no limit.
    pub fn record(&self, phone: &PhoneId, directory: &Directory) -> Option<&PassRecord> {
        directory.has_tiers().then(|| self.table.get(phone))?
    }

    pub fn read_ahead(&self, phone: PhoneId, readings: &mut Readings) {
        self.table.read_ahead(phone, readings);
    }

    pub fn keep(&mut self, phone: PhoneId, mut entry: PassEntry, directory: &Directory) {
        self.leavers.set(phone, !entry.is_home);
        let known = self.table.get(&phone);
        let mut leeway = known.map(|it| it.leeway.clone()).unwrap_or_default();
        entry.leeway.take().into_iter().for_each(|it| leeway.join(it));
        leeway.raise(limit_of_sales(entry.pass, directory));
        // A registrar that has been recovered knows only of the relays that have reported since.
        let earlier =
            known.filter(|_| entry.is_home).into_iter().flat_map(|it| &it.entry.elsewhere);
        let unlisted = earlier.filter(|(relay, _)| entry.elsewhere.iter().all(|it| it.0 != *relay));
        entry.elsewhere.extend(Vec::from_iter(unlisted.cloned()));
        if known.is_none_or(|it| {
            (&it.entry, &it.leeway, &it.summed) != (&entry, &leeway, &Usage::default())
        }) {
            let ((summed, told_at), unheard) =
                (Default::default(), known.and_then(|it| it.unheard));
            self.table.insert(phone, PassRecord { entry, summed, told_at, leeway, unheard });
        }
    }

    pub fn forget(&mut self, phone: &PhoneId) {
        self.table.remove(phone);
        self.forget_leaver(*phone);
    }

    pub fn leavers(&self) -> impl Iterator<Item = PhoneId> {
        self.leavers.iter()
    }

    pub fn forget_leaver(&mut self, phone: PhoneId) {
        self.leavers.set(phone, false);
    }

    /// It writes nothing unless that is news.
    pub fn set_leeway(&mut self, phone: &PhoneId, leeway: Leeway) {
        if self.table.get(phone).is_some_and(|it| it.leeway != leeway) {
            self.table.edit(phone).expect("it was just seen").leeway = leeway;
        }
    }

    /// `newest` is its channel's newest state. Tells whether the phone may believe in a higher limit.
    pub fn on_told(
        &mut self,
        phone: &PhoneId,
        limit: Amount,
        newest: Option<(Tag, StateNumber)>,
    ) -> bool {
        let Some(record) = self.table.get(phone) else { return false };
        let first = record.unheard.filter(|it| it.limit == limit);
        let is_lower = record.leeway.may_believe_more_than(limit);
        let unheard = is_lower.then(|| first.unwrap_or(Unheard { limit, after: newest }));
        if record.unheard != unheard {
            self.table.edit(phone).expect("it was just seen").unheard = unheard;
        }
        is_lower
    }

    /// Whether a phone that answers this state must have read its limit first.
    pub fn follows_news(&self, phone: &PhoneId, (tag, state): (Tag, StateNumber)) -> bool {
        let after = self.table.get(phone).and_then(|it| it.unheard?.after);
        after.is_none_or(|(then, newest)| then != tag || newest < state)
    }

    /// Its phone has read the limit that it was last told. No note from before is later than `height`.
    pub fn on_heard(&mut self, phone: &PhoneId, height: Height) {
        let Some(unheard) = self.table.get(phone).and_then(|it| it.unheard) else { return };
        let record = self.table.edit(phone).expect("it was just seen");
        record.leeway.on_heard(unheard.limit, height);
        record.unheard = None;
    }

    /// The last member that this registrar has heard of. `None` once it has heard of all.
    pub fn census_for(&self, registrar: DhPublic) -> Option<Option<PhoneId>> {
        let census = self.census.get(&()).filter(|it| it.registrar == registrar && it.has_reports);
        census.map_or(Some(None), |it| (!it.is_done).then_some(it.last))
    }

    /// A page with no `last` member ends it.
    pub fn on_census_page(&mut self, registrar: DhPublic, last: Option<PhoneId>) {
        self.census
            .insert((), Census { registrar, last, is_done: last.is_none(), has_reports: true });
    }

    /// While passes are off, wallets can become members with none.
    pub fn forget_census(&mut self) {
        self.census.remove(&());
    }
}
