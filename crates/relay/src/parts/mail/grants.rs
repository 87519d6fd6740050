//! The credit that this relay has granted each peer, and the coins that it keeps for that.
//!
//! No timer frees them. They are kept until a letter takes their place, or the peer says that it
//! has given the credit back.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyfern_admin::Tally;
use tallyfern_replica::StateView;
use tallyfern_wire::credit::{Credit, Draws, Totals};
use tallyfern_wire::{Amount, RelayId};

use crate::invariants::{Broken, holds};
use crate::store::{LoadError, Prefix, Table, stored};
use crate::timing::{CREDIT_HELD_MS, CREDIT_PATIENCE_MS, INQUIRY_MS};

pub(crate) struct Grants {
    table: Table<RelayId, Account>,
    talks: BTreeMap<RelayId, Talk>,
    /// Until then nothing is granted unasked, as an offer waits for what was recalled.
    held_until_ms: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Account {
    totals: Totals,
    /// The unused credit, less the letters that have come and that the peer has yet to count as ended.
    kept: Credit,
    /// The peer's open draws, as far as this relay knows.
    open: Credit,
    largest_note: Amount,
}

#[derive(Default)]
struct Talk {
    asked_ms: Option<u64>,
    /// The first and the last of the recalls that have no answer.
    recalled_ms: Option<(u64, u64)>,
}

stored!(Grants: table);

impl Account {
    pub fn totals(&self) -> Totals {
        self.totals
    }

    pub fn kept(&self) -> Credit {
        self.kept
    }

    /// The part of what is kept that the peer could not give back.
    pub fn drawn(&self) -> Credit {
        self.open.at_most(self.kept)
    }

    pub fn idle(&self) -> Credit {
        self.kept.without(self.open)
    }

    /// What the peer has saved beyond its credit. All that it held is that after an upgrade from 0.9.0.
    pub fn overdraft(&self) -> Credit {
        self.open.minus(self.totals.unused())
    }

    /// What a withdrawal must leave coins for, if the peer gives the rest back.
    pub fn duty(&self) -> Option<Tally> {
        Some(self.drawn().sum.max(self.largest_note)).filter(|&it| it > 0).map(Tally::one)
    }
}

impl Grants {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        let table = Table::load(state, Prefix::Grants)?;
        Ok(Self { table, talks: BTreeMap::new(), held_until_ms: 0 })
    }

    pub fn of(&self, relay: RelayId) -> Account {
        self.table.get(&relay).copied().unwrap_or_default()
    }

    pub fn all(&self) -> impl Iterator<Item = &Account> {
        self.table.range(..)
    }

    /// A relay of 0.9.0 never has, and would never give credit back.
    pub fn has_reported(&self, relay: RelayId) -> bool {
        self.table.get(&relay).is_some()
    }

    fn change(&mut self, relay: RelayId, change: impl FnOnce(&mut Account)) {
        let mut account = self.of(relay);
        change(&mut account);
        account.kept = account.kept.at_most(account.totals.unused());
        if self.table.get(&relay) != Some(&account) {
            self.table.insert(relay, account);
        }
    }

    /// For coins that are free.
    pub fn grant(&mut self, relay: RelayId, more: Credit) {
        self.change(relay, |it| {
            (it.totals.granted, it.kept) = (it.totals.granted.plus(more), it.kept.plus(more));
        });
    }

    /// For coins that are free, and credit that the peer has already.
    pub fn keep(&mut self, relay: RelayId, more: Credit) {
        self.change(relay, |it| it.kept = it.kept.plus(more));
    }

    pub fn on_asked(&mut self, relay: RelayId, draw: Credit, now_ms: u64) {
        self.change(relay, |it| it.open = it.open.with(draw));
        self.talks.entry(relay).or_default().asked_ms = Some(now_ms);
    }

    /// Tells whether coins were kept for a letter of this amount.
    pub fn draw(&mut self, relay: RelayId, amount: Amount) -> bool {
        // A sale's notes have drawn one count together, so that part is not asked for.
        let is_kept = self.of(relay).kept.holds(Credit { count: 0, ..Credit::payment(amount) });
        if is_kept {
            let draw = Credit::payment(amount);
            self.change(relay, |it| {
                (it.kept, it.open) = (it.kept.without(draw), it.open.without(draw))
            });
        }
        is_kept
    }

    /// Gives the credit that the peer says it has, and that no coins are kept for. An honest peer
    /// has some only if this relay has lost commits.
    pub fn on_draws(&mut self, relay: RelayId, draws: Draws) -> Credit {
        let old = self.of(relay);
        self.change(relay, |it| {
            it.totals = it.totals.merged(draws.totals);
            (it.open, it.largest_note) = (draws.open, draws.largest_note);
        });
        self.talks.entry(relay).or_default().recalled_ms = None;
        let new = self.of(relay);
        let (unused, forgotten) =
            (new.totals.unused(), new.totals.granted.minus(old.totals.granted));
        old.kept.plus(forgotten).at_most(unused).at_least(unused.without(new.open)).minus(new.kept)
    }

    /// For a peer that is abandoned.
    pub fn void(&mut self, relay: RelayId) {
        if self.has_reported(relay) {
            let granted = self.of(relay).totals.granted;
            let totals = Totals { granted, ended: granted };
            self.change(relay, |it| *it = Account { totals, ..Account::default() });
        }
    }

    /// What it was granted then may still be on its way to the offer.
    pub fn has_just_asked(&self, relay: RelayId, now_ms: u64) -> bool {
        let asked_ms = self.talks.get(&relay).and_then(|it| it.asked_ms);
        asked_ms.is_some_and(|it| now_ms < it + CREDIT_HELD_MS)
    }

    pub fn is_awaiting_recall(&self, relay: RelayId) -> bool {
        self.talks.get(&relay).is_some_and(|it| it.recalled_ms.is_some())
    }

    /// No offer waits for such a peer's credit.
    pub fn ignores_recalls(&self, relay: RelayId, now_ms: u64) -> bool {
        let recalled_ms = self.talks.get(&relay).and_then(|it| it.recalled_ms);
        recalled_ms.is_some_and(|(first_ms, _)| now_ms >= first_ms + CREDIT_PATIENCE_MS)
    }

    /// Tells whether to send one, as none is on its way.
    pub fn begin_recall(&mut self, relay: RelayId, now_ms: u64) -> bool {
        let recalled_ms = &mut self.talks.entry(relay).or_default().recalled_ms;
        let is_due = recalled_ms.is_none_or(|(_, last_ms)| now_ms >= last_ms + INQUIRY_MS);
        if is_due {
            *recalled_ms = Some((recalled_ms.map_or(now_ms, |it| it.0), now_ms));
        }
        is_due
    }

    pub fn hold_back(&mut self, now_ms: u64) {
        self.held_until_ms = now_ms + CREDIT_HELD_MS;
    }

    pub fn is_held_back(&self, now_ms: u64) -> bool {
        now_ms < self.held_until_ms
    }

    pub fn check(&self) -> Result<(), Broken> {
        let is_sound = |it: &Account| {
            it.totals.granted.holds(it.totals.ended) && it.totals.unused().holds(it.kept)
        };
        holds(self.all().all(is_sound), "coins are kept only for credit that is unused")
    }
}
