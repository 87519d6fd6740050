//! Every phone that has ever had a channel here, with its last hello and its latest restore.

use std::collections::BTreeMap;
use std::ops::{Bound, RangeInclusive};

use serde::{Deserialize, Serialize};
use tallyfern_admin::Tally;
use tallyfern_net::TakeoverToken;
use tallyfern_replica::StateView;
use tallyfern_wire::backup::{BackupEnd, Bookmark, Generation};
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::features::Features;
use tallyfern_wire::phone::Hello;
use tallyfern_wire::{PhoneId, Tag, codec, upgrade};

use crate::invariants::{Broken, holds};
use crate::parts::passes::Passes;
use crate::store::{Indexer, LoadError, PagedTable, Prefix, Readings, Sums, stored};

/// The latest restore of a phone's words that this relay has heard of.
#[derive(Serialize, Deserialize)]
struct Restore {
    generation: Generation,
    /// The channels and fundings that were there before it.
    earlier: Vec<Tag>,
}

#[derive(Serialize, Deserialize)]
struct Member {
    /// The highest index of its channels, by which it finds what they paid out.
    last_index: u32,
    /// Known once it has moved here.
    identity: Option<VerifyKey>,
    #[serde(with = "upgrade::added_since_0_7")]
    backup_end: BackupEnd,
}

/// A restored wallet counts its attempts afresh.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct HelloRank {
    generation: Option<u64>,
    attempt: u64,
}

impl HelloRank {
    fn of(hello: &Hello) -> Self {
        Self { generation: hello.generation.map(|it| it.number), attempt: hello.attempt }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LastHello {
    rank: HelloRank,
    /// By which the next leader can call the phone, if that connection still stands.
    token: TakeoverToken,
    /// Only known ones, or phones could make a count for each set of bits.
    #[serde(with = "upgrade::added")]
    features: Features,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Count {
    Members,
    /// The last hellos that have just these features.
    Hellos(Features),
}

/// Strangers leave no record.
pub(crate) struct Members {
    table: PagedTable<PhoneId, Member>,
    /// The last that each member has had taken.
    hellos: PagedTable<PhoneId, LastHello>,
    restores: PagedTable<PhoneId, Restore>,
    counts: Sums<Count>,
    passes: Passes,
}

stored!(Members: table, hellos, restores, counts, passes);

impl LastHello {
    pub fn new(hello: &Hello, token: TakeoverToken) -> Self {
        Self {
            rank: HelloRank::of(hello),
            token,
            features: hello.features.shared_with(Features::KNOWN),
        }
    }

    pub fn features(&self) -> Features {
        self.features
    }

    pub fn token(&self) -> TakeoverToken {
        self.token
    }

    fn count(&self) -> Count {
        Count::Hellos(self.features)
    }
}

impl Members {
    pub fn load(state: &StateView, indexer: &Indexer) -> Result<Self, LoadError> {
        let mut table = PagedTable::open(state, Prefix::Members)?;
        let mut hellos = PagedTable::<_, LastHello>::open(state, Prefix::Hellos)?;
        let mut counts = Sums::load(state, Prefix::MemberSums)?;
        let has_no_index = counts.is_empty();
        table.index_next(indexer, has_no_index, |_, _| counts.set(Count::Members, 0, true))?;
        hellos.index_next(indexer, has_no_index, |_, hello| counts.set(hello.count(), 0, true))?;
        let restores = PagedTable::open(state, Prefix::Restores)?;
        Ok(Self { table, hellos, restores, counts, passes: Passes::load(state)? })
    }

    pub fn passes(&self) -> &Passes {
        &self.passes
    }

    pub fn passes_mut(&mut self) -> &mut Passes {
        &mut self.passes
    }

    /// The first `most` that `state` has.
    pub fn stored_among(
        state: &StateView,
        phones: RangeInclusive<PhoneId>,
        most: usize,
    ) -> Result<Vec<PhoneId>, LoadError> {
        let key = |phone| codec::encode_versioned(Prefix::Members as u8, phone);
        let rows = state.range(&key(phones.start()), &[key(phones.end()), vec![0]].concat());
        rows.take(most).map(|row| Ok(codec::decode(&row?.0[1..])?)).collect()
    }

    /// In order. It reads the disk.
    pub fn after(&self, last: Option<PhoneId>) -> impl Iterator<Item = PhoneId> {
        self.table.keys((last.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded))
    }

    pub fn check(&self) -> Result<(), Broken> {
        let mut counted = Vec::new();
        self.table.inspect(|_, _| {
            counted.push((Count::Members, 0));
            Ok(())
        })?;
        self.hellos.inspect(|phone, hello| {
            counted.push((hello.count(), 0));
            holds(self.table.peek(phone, |_| ()).is_some(), "only a member's hello is kept")
        })?;
        holds(self.counts.are_of(counted), "each member and its features are counted")
    }

    pub fn has(&self, phone: &PhoneId) -> bool {
        // Only members' hellos are kept, and most callers go on to read the hello.
        self.hellos.get(phone).is_some() || self.table.get(phone).is_some()
    }

    /// What the phone's hello needs.
    pub fn read_ahead(&self, phone: PhoneId, readings: &mut Readings) {
        self.hellos.read_ahead(phone, readings);
        self.restores.read_ahead(phone, readings);
    }

    pub fn has_any(&self) -> bool {
        self.counts.get(Count::Members).count > 0
    }

    /// The phone's channel number `index` has been signed. `hello` is that of its session.
    pub fn enrol(&mut self, phone: PhoneId, index: u32, hello: Option<LastHello>) {
        match self.table.edit(&phone) {
            Some(member) => member.last_index = member.last_index.max(index),
            None => {
                self.table.insert(
                    phone,
                    Member { last_index: index, identity: None, backup_end: BackupEnd::default() },
                );
                self.counts.set(Count::Members, 0, true);
                hello.into_iter().for_each(|hello| self.on_hello_taken(phone, hello));
            }
        }
    }

    pub fn last_index(&self, phone: &PhoneId) -> Option<u32> {
        self.table.get(phone).map(|member| member.last_index)
    }

    pub fn backup_end(&self, phone: &PhoneId) -> BackupEnd {
        self.table.get(phone).map(|member| member.backup_end).unwrap_or_default()
    }

    pub fn on_bookmark(&mut self, phone: &PhoneId, bookmark: Bookmark) {
        if bookmark.is_past(self.backup_end(phone).bookmark)
            && let Some(member) = self.table.edit(phone)
        {
            member.backup_end.bookmark = Some(bookmark);
        }
    }

    /// A payment of the channel with this index is forgotten, though its payer has not said so.
    pub fn on_payment_dropped(&mut self, phone: &PhoneId, index: u32) {
        if let Some(Member { backup_end, .. }) = self.table.edit(phone) {
            backup_end.cut = backup_end.cut.max(Some(index));
        }
    }

    pub fn identity(&self, phone: &PhoneId) -> Option<VerifyKey> {
        self.table.get(phone)?.identity
    }

    /// Gives the first identity that the member has named, or `None` for a stranger.
    pub fn fix_identity(&mut self, phone: &PhoneId, named: VerifyKey) -> Option<VerifyKey> {
        Some(*self.table.edit(phone)?.identity.get_or_insert(named))
    }

    /// The attempt of a hello that was taken, and is no older than this one. `awake` is the session's.
    pub fn later_attempt(
        &self,
        phone: &PhoneId,
        hello: &Hello,
        awake: Option<LastHello>,
    ) -> Option<u64> {
        let last = self.hellos.get(phone).map(|it| it.rank).max(awake.map(|it| it.rank))?;
        (last >= HelloRank::of(hello)).then_some(last.attempt)
    }

    pub fn on_hello_taken(&mut self, phone: PhoneId, hello: LastHello) {
        if self.has(&phone) {
            let last = self.hellos.get(&phone).map(LastHello::count);
            if last != Some(hello.count()) {
                last.inspect(|&last| self.counts.set(last, 0, false));
                self.counts.set(hello.count(), 0, true);
            }
            self.hellos.insert(phone, hello);
        }
    }

    /// As of its last hello.
    pub fn features(&self, phone: &PhoneId) -> Features {
        self.hellos.get(phone).map_or(Features::NONE, LastHello::features)
    }

    pub fn counts_by_features(&self) -> BTreeMap<String, u64> {
        let named = |(counted, sum): (Count, Tally)| match counted {
            Count::Hellos(features) => Some((features.to_string(), sum.count)),
            Count::Members => None,
        };
        self.counts.iter().filter_map(named).collect()
    }

    pub fn takeover_token(&self, phone: &PhoneId) -> Option<TakeoverToken> {
        self.hellos.get(phone).map(|it| it.token)
    }

    /// The generation that has replaced `own`, if any has. Only a session knows a stranger's: `awake`.
    pub fn later_generation(
        &self,
        phone: &PhoneId,
        own: Option<Generation>,
        awake: Option<Generation>,
    ) -> Option<Generation> {
        let recorded = self.restores.get(phone).map(|it| it.generation);
        let latest = recorded.into_iter().chain(awake).max_by_key(|it| it.number)?;
        own.is_none_or(|own| own.number < latest.number).then_some(latest)
    }

    /// The number of its latest restore, or 0.
    pub fn restores_of(&self, phone: &PhoneId) -> u64 {
        self.restores.get(phone).map_or(0, |it| it.generation.number)
    }

    pub fn is_new_generation(&self, phone: &PhoneId, generation: Generation) -> bool {
        self.restores.get(phone).is_none_or(|it| it.generation.number < generation.number)
    }

    pub fn on_restore(&mut self, phone: PhoneId, generation: Generation, earlier: Vec<Tag>) {
        self.restores.insert(phone, Restore { generation, earlier });
    }

    /// The channels and fundings that the phone had before its latest restore.
    pub fn earlier_channels(&self, phone: &PhoneId) -> Vec<Tag> {
        self.restores.get(phone).map(|it| it.earlier.clone()).unwrap_or_default()
    }

    /// For a phone whose first channel here is about to be signed.
    pub fn enrol_generation(&mut self, phone: PhoneId, generation: Option<Generation>) {
        if let Some(generation) = generation.filter(|_| !self.has(&phone)) {
            self.on_restore(phone, generation, Vec::new());
        }
    }
}
