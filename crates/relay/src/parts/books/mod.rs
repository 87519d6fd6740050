//! The relay's own books. `docs/operating/money.md` says what each line means.
//!
//! Each event is entered twice: as a flow, and in what the relay holds. It holds its coins, its
//! share of each channel with that channel's [`Account`], and what each payment has yet to clear.

mod calendar;
mod stocktaking;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallyfern_admin::{Day, Flows, Money};
use tallyfern_replica::StateView;
use tallyfern_wire::channel::Side;
use tallyfern_wire::{PaymentHash, StateNumber, Tag};

pub use self::stocktaking::Stocktaking;
use crate::parts::mail::Mailboxes;
use crate::parts::payments::Payments;
use crate::store::{LoadError, Prefix, Table, stored};

/// An open channel has none.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Account {
    /// The part of the relay's share that it does not hold there: not yet funded, or come out again.
    absent: Money,
    close_fees: Money,
    written_off: Money,
    /// The locks that its close has settled, with their offerers: a phone can pay itself.
    cleared: BTreeSet<(PaymentHash, Side)>,
    /// The last unfinished update that its close has carried out.
    published: StateNumber,
}

pub(crate) struct Books {
    days: Table<Day, Flows>,
    accounts: Table<Tag, Account>,
    /// This turn's.
    unposted: Flows,
    today: Day,
}

stored!(Books: days, accounts);

impl Books {
    /// Records that have no books yet get them, with all that they hold brought forward.
    pub fn load(
        state: &StateView,
        payments: &mut Payments,
        mail: &mut Mailboxes,
    ) -> Result<Self, LoadError> {
        let days: Table<Day, Flows> = Table::load(state, Prefix::BooksByDay)?;
        let today = days.iter().map(|(day, _)| *day).max().unwrap_or(0);
        let accounts = Table::load(state, Prefix::BooksByChannel)?;
        let mut books = Self { days, accounts, unposted: Flows::default(), today };
        if books.days.len() == 0 {
            books.open(state, payments, mail)?;
        }
        Ok(books)
    }

    pub fn today(&self) -> Day {
        self.today
    }

    pub fn set_day(&mut self, own: Day, mates: Option<[Option<Day>; 2]>) {
        if let Some(begun) = calendar::latest_begun(own, mates).filter(|&it| it < self.today) {
            let days = self.days.iter().map(|(day, _)| *day);
            self.today = days.filter(|&day| day <= begun).max().unwrap_or(0);
        }
        let today = calendar::open_day(self.today, own, mates);
        // A day's row closes the days before it for every later leader, even while it is empty.
        if today > self.today && self.days.len() > 0 && self.days.get(&today).is_none() {
            self.days.insert(today, Flows::default());
        }
        self.today = today;
    }

    pub fn enter(&mut self, flows: Flows) {
        self.unposted += flows;
    }

    /// At the end of a turn, so that its flows are committed with the records that they describe.
    pub fn post(&mut self) {
        let mut flows = std::mem::take(&mut self.unposted);
        if flows != Flows::default() {
            flows += self.days.get(&self.today).copied().unwrap_or_default();
            self.days.insert(self.today, flows);
        }
    }

    /// Money leaves a channel with no change to its state. A negative amount enters it.
    pub fn take_out(&mut self, tag: Tag, amount: Money) {
        if amount != 0 {
            self.change(tag, |it| it.absent = it.absent.saturating_add(amount));
        }
    }

    /// Tells whether this is the first time.
    pub fn note_cleared(&mut self, tag: Tag, lock: (PaymentHash, Side)) -> bool {
        self.accounts.get(&tag).is_none_or(|it| !it.cleared.contains(&lock))
            && self.change(tag, |it| it.cleared.insert(lock))
    }

    /// A close has published an unfinished update. Tells whether that is news.
    pub fn note_update(&mut self, tag: Tag, state: StateNumber) -> bool {
        let is_news = self.accounts.get(&tag).is_none_or(|it| it.published < state);
        if is_news {
            self.change(tag, |it| it.published = state);
        }
        is_news
    }

    /// All that the close has cost so far.
    pub fn set_close_fees(&mut self, tag: Tag, fees: Money) {
        let more = fees.saturating_sub(self.accounts.get(&tag).map_or(0, |it| it.close_fees));
        if more != 0 {
            self.change(tag, |it| it.close_fees = fees);
            self.take_out(tag, more);
            self.enter(Flows { chain_fees: more, ..Flows::default() });
        }
    }

    /// Nothing more will come of the channel. What is left of `share` is lost, and any excess is won.
    pub fn write_off(&mut self, tag: Tag, share: Money) {
        let (absent, before) =
            self.accounts.get(&tag).map_or((0, 0), |it| (it.absent, it.written_off));
        if share != absent {
            let now = before.saturating_add(share).saturating_sub(absent);
            self.change(tag, |it| (it.absent, it.written_off) = (share, now));
            self.enter(Flows {
                lost_in_closes: now.max(0) - before.max(0),
                won_in_closes: before.min(0).saturating_sub(now.min(0)),
                ..Flows::default()
            });
        }
    }

    pub fn on_channel_deleted(&mut self, tag: Tag, share: Money) {
        self.write_off(tag, share);
        self.accounts.remove(&tag);
    }

    fn change<T>(&mut self, tag: Tag, change: impl FnOnce(&mut Account) -> T) -> T {
        let mut account = self.accounts.remove(&tag).unwrap_or_default();
        let result = change(&mut account);
        if account != Account::default() {
            self.accounts.insert(tag, account);
        }
        result
    }
}
