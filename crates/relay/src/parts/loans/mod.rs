//! What the relay has put into each phone's channel, or has signed for.

mod headroom;
mod losses;
mod top_ups;

use std::collections::BTreeSet;

use tallyfern_channel::tx::reserve;
use tallyfern_replica::StateView;
use tallyfern_wire::channel::ChannelKind;
use tallyfern_wire::{Amount, PhoneId, Tag};

pub(crate) use self::headroom::Headroom;
pub(crate) use self::losses::Tenure;
use self::losses::{LossAccount, Losses};
use self::top_ups::TopUp;
use crate::invariants::{Broken, holds};
use crate::parts::channels::{Channels, Party};
use crate::parts::members::Members;
use crate::parts::recent::Recent;
use crate::store::{Indexer, LoadError, PagedTable, Prefix, Sums, Table, stored};

pub(crate) struct Loans {
    by_phone: PagedTable<PhoneId, Amount>,
    total: Sums<()>,
    /// What lending has cost.
    losses: Losses,
    top_ups: Table<PhoneId, TopUp>,
    /// At the last block, those may have been over their share.
    has_much_unused: bool,
    /// The phones whose channels or fundings have changed since the last block.
    changed: BTreeSet<PhoneId>,
    /// `None` until this leader has read its cover.
    headroom: Option<Headroom>,
}

stored!(Loans: by_phone, total, losses, top_ups);

impl Loans {
    pub fn load(state: &StateView, indexer: &Indexer) -> Result<Self, LoadError> {
        let mut by_phone = PagedTable::open(state, Prefix::Loans)?;
        let mut total = Sums::load(state, Prefix::LoanSums)?;
        by_phone.index_next(indexer, total.is_empty(), |_, &amount| total.set((), amount, true))?;
        let (losses, top_ups) = (Losses::load(state)?, Table::load(state, Prefix::TopUps)?);
        Ok(Self {
            total,
            by_phone,
            losses,
            top_ups,
            has_much_unused: false,
            changed: BTreeSet::new(),
            headroom: None,
        })
    }

    pub fn total(&self) -> Amount {
        self.total.get(()).amount
    }

    /// How many phones have a loan.
    pub fn count(&self) -> u64 {
        self.total.get(()).count
    }

    pub fn headroom(&self) -> Option<Headroom> {
        self.headroom
    }

    pub fn set_headroom(&mut self, headroom: Headroom) {
        self.headroom = Some(headroom);
    }

    pub fn losses(&self) -> &Losses {
        &self.losses
    }

    pub fn losses_mut(&mut self) -> &mut Losses {
        &mut self.losses
    }

    fn set(&mut self, phone: PhoneId, loan: Option<Amount>) {
        if self.by_phone.get(&phone) == loan.as_ref() {
            return;
        }
        self.by_phone.remove(&phone).inspect(|&amount| self.total.set((), amount, false));
        if let Some(amount) = loan {
            self.by_phone.insert(phone, amount);
            self.total.set((), amount, true);
        }
    }

    /// `has_channel` tells whether a phone has one that is open or closing, or a funding that is not final.
    pub fn check(&self, has_channel: impl Fn(PhoneId) -> bool) -> Result<(), Broken> {
        let mut loans = Vec::new();
        self.by_phone.inspect(|&phone, &amount| {
            loans.push(((), amount));
            holds(has_channel(phone), "a loan is in a channel")
        })?;
        holds(self.total.are_of(loans), "the loans add up")
    }

    /// Call it whenever the phone's channel or its fundings change.
    pub fn recount(&mut self, party: Party, channels: &Channels, recent: &Recent) {
        let Party::Phone { id: phone, .. } = party else { return };
        self.changed.insert(phone);
        let tags = channels.attempts(phone).chain(channels.current(&phone));
        let live = tags.filter(|tag| channels.funding(tag).is_none_or(|it| !it.abandoned));
        let lent_in = |tag| channels.seen(&tag).first_room + reserve(ChannelKind::Phone);
        let live = live.map(lent_in).max();
        let loan =
            channels.paying_out(phone, recent).map(lent_in).chain(live).reduce(|sum, it| sum + it);
        if loan.is_none() {
            self.top_ups.remove(&phone);
        }
        self.set(phone, loan);
    }

    pub fn take_changed(&mut self) -> BTreeSet<PhoneId> {
        std::mem::take(&mut self.changed)
    }

    pub fn account(&self, phone: PhoneId, members: &Members) -> LossAccount {
        self.losses.account(&phone).unwrap_or_else(|| {
            let tenure = if members.has(&phone) { Tenure::Older } else { Tenure::None };
            LossAccount { tenure, ..LossAccount::default() }
        })
    }

    pub fn edit_account(
        &mut self,
        phone: PhoneId,
        edit: impl FnOnce(&mut LossAccount),
        members: &Members,
    ) {
        let mut account = self.account(phone, members);
        edit(&mut account);
        self.losses.set_account(phone, account);
    }

    /// Before the phone is a member, so that it is not taken for an old one.
    pub fn open_account(&mut self, phone: PhoneId, members: &Members) {
        self.edit_account(phone, |_| {}, members);
    }

    /// Its phone gets another channel even past the bound, once that close has proved cheap.
    pub fn note_take_back(&mut self, phone: PhoneId, tag: Tag, members: &Members) {
        self.edit_account(phone, |account| account.taken_back = Some(tag), members);
    }
}
