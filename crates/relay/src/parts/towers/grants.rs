//! Which towers must be sent a channel's grants.
//!
//! A grant goes out once, and the channel's record notes in which *round*. A tower that may lack some
//! grant begins a new round, and is then sent each channel's again as that is used.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyfern_replica::StateView;
use tallyfern_wire::diary::DiaryName;
use tallyfern_wire::tower::{Grant, GrantSum};
use tallyfern_wire::{Tag, TowerId};

use crate::store::{LoadError, Prefix, Table, stored};

/// A tower that had no room for a grant may have some after this long.
const RETRY_MS: u64 = 60 * 60 * 1000;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GrantRound {
    /// Another directory may give a channel other towers.
    directory_serial: u32,
    number: u32,
}

/// What one tower has been sent.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Account {
    sum: GrantSum,
    /// It may lack the grants of earlier rounds.
    since_round: u32,
}

pub(crate) struct Grants {
    accounts: Table<TowerId, Account>,
    round: u32,
    /// Towers whose greetings had other sums, with those. A relay stores nothing until it serves (R24).
    differing: BTreeMap<TowerId, GrantSum>,
    /// When each tower that has refused a grant is tried again. A later leader sees that in its sum.
    retries_ms: BTreeMap<TowerId, u64>,
    /// Channels whose first grant two towers have yet to keep, each with the one that has.
    keepers: BTreeMap<Tag, Option<TowerId>>,
    /// Of channels that are being opened or spliced.
    diaries: BTreeMap<Tag, DiaryName>,
}

stored!(Grants: accounts);

impl Grants {
    pub(super) fn load(state: &StateView) -> Result<Self, LoadError> {
        let accounts = Table::<_, Account>::load(state, Prefix::GrantAccounts)?;
        let round = accounts.iter().map(|(_, it)| it.since_round).max().unwrap_or(0);
        let (differing, retries_ms, keepers, diaries) = Default::default();
        Ok(Self { accounts, round, differing, retries_ms, keepers, diaries })
    }

    fn account(&self, tower: TowerId) -> Account {
        self.accounts.get(&tower).copied().unwrap_or_default()
    }

    pub fn on_greeting(&mut self, tower: TowerId, sum: GrantSum) {
        if sum != self.account(tower).sum {
            self.differing.insert(tower, sum);
        }
    }

    pub fn on_refusal(&mut self, tower: TowerId, now_ms: u64) {
        self.retries_ms.entry(tower).or_insert(now_ms + RETRY_MS);
    }

    /// Begins the rounds that are due.
    pub(super) fn current_round(&mut self, directory_serial: u32, now_ms: u64) -> GrantRound {
        let retried = self.retries_ms.extract_if(.., |_, at_ms| *at_ms <= now_ms);
        let retried = Vec::from_iter(retried.map(|(tower, _)| (tower, None)));
        let differing = std::mem::take(&mut self.differing).into_iter();
        for (tower, sum) in retried.into_iter().chain(differing.map(|it| (it.0, Some(it.1)))) {
            self.round += 1;
            let sum = sum.unwrap_or(self.account(tower).sum);
            self.accounts.insert(tower, Account { sum, since_round: self.round });
        }
        GrantRound { directory_serial, number: self.round }
    }

    /// Whether the tower may lack a grant that was `sent` in that round.
    pub(super) fn may_lack(&self, tower: TowerId, sent: GrantRound, current: GrantRound) -> bool {
        sent.directory_serial != current.directory_serial
            || sent.number < self.account(tower).since_round
    }

    /// Also if the tower has no link, so that its next greeting shows the lack.
    pub(super) fn note_sent(&mut self, tower: TowerId, grant: &Grant) {
        let mut account = self.account(tower);
        account.sum.add(grant);
        self.accounts.insert(tower, account);
    }

    /// Tells whether this leader has yet to ask who keeps the channel's first grant.
    pub(super) fn await_keepers(&mut self, tag: Tag) -> bool {
        let is_new = !self.keepers.contains_key(&tag);
        self.keepers.entry(tag).or_default();
        is_new
    }

    /// Tells whether another tower has said so too.
    pub fn on_kept(&mut self, tag: Tag, tower: TowerId) -> bool {
        let first = self.keepers.get_mut(&tag).map(|it| *it.get_or_insert(tower));
        first.is_some_and(|first| first != tower) && self.keepers.remove(&tag).is_some()
    }

    pub fn note_diary(&mut self, tag: Tag, diary: DiaryName) {
        self.diaries.insert(tag, diary);
    }

    pub fn take_diary(&mut self, tag: &Tag) -> Option<DiaryName> {
        self.diaries.remove(tag)
    }

    pub(super) fn forget(&mut self, tag: &Tag) {
        self.keepers.remove(tag);
        self.diaries.remove(tag);
    }
}
