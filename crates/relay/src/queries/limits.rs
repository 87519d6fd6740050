//! What a wallet's pass allows. A limit is asked once, before anybody relies on the answer:
//!
//! | Money | Is judged |
//! | --- | --- |
//! | A payment or a note that goes out | As it is offered, and as it is saved |
//! | A payment that comes in | At the first notice that a relay takes, and so before any ticket |
//! | A sale in notes | By its trader's `accept`. The relay judges it whole, when she releases it |
//! | A deposit | At its funding |
//!
//! What has passed is never judged again, and no limit stops a withdrawal.

use tallyfern_channel::State;
use tallyfern_wire::pass::{Allowance, Barrier, Day, Hour, Usage};
use tallyfern_wire::peer::Marks;
use tallyfern_wire::phone::{Goods, Rejection};
use tallyfern_wire::{Amount, Height, PhoneId, Tag};

use crate::borrows::LimitsQuery;
use crate::parts::passes::PassRecord;
use crate::parts::payments::{Destination, Offered, Payment};

impl LimitsQuery<'_> {
    /// Gives the hour that the payment counts in, if it does.
    pub fn check_offer(&self, payer: PhoneId, offer: &Offered) -> Result<Option<Hour>, Rejection> {
        // One sale can take a whole purse.
        let purse = || match offer.to {
            Destination::Purse(terms) => self.payments.notes_in(payer, terms.purse).sum(),
            Destination::Payee(..) => 0,
        };
        let amount = offer.face.amount;
        self.check_spending(payer, || amount.saturating_add(purse()), amount)
    }

    /// As [`Self::check_offer`], for a payment that is proposed and so may count already.
    pub fn check_saving(&self, payment: &Payment) -> Result<(), Rejection> {
        let counts = payment.counted_in().is_some_and(|it| self.day().counts(it));
        let amount = payment.face.amount;
        self.check_spending(payment.payer, || amount, if counts { 0 } else { amount }).map(drop)
    }

    /// For a payment of this `size`, which adds `more` to the day's sum.
    fn check_spending(
        &self,
        payer: PhoneId,
        size: impl FnOnce() -> Amount,
        more: Amount,
    ) -> Result<Option<Hour>, Rejection> {
        let directory = &self.settings.directory;
        let Some((record, tier)) = self.members.passes().limiting(&payer, directory) else {
            return Ok(None);
        };
        let checks = [
            (!record.entry.pass.is_suspended, Rejection::Suspended),
            (size() <= tier.payment, Rejection::PaymentLimit),
            (more.saturating_add(self.spent(payer, record)) <= tier.day, Rejection::DayLimit),
            (record.is_complete(directory), Rejection::LimitsUnknown),
        ];
        checks.into_iter().try_for_each(|(passed, reason)| passed.then_some(()).ok_or(reason))?;
        Ok(Some(self.day().last_hour()))
    }

    pub fn day(&self) -> Day {
        Day::up_to(self.chain.height(), self.settings.directory.block_ms)
    }

    /// A note always gets its letter, as its payee may have given goods for it.
    pub fn check_letter(&self, payee: PhoneId, amount: Amount, marks: Marks) -> Option<Barrier> {
        (!marks.was_taken && !marks.is_note).then(|| self.check_income(payee, amount))?
    }

    pub fn has_limits(&self, phone: PhoneId) -> bool {
        self.members.passes().limiting(&phone, &self.settings.directory).is_some()
    }

    /// For notes that are worth `amount`, and of which the last was first backed at `backed_at`.
    pub fn check_sale(
        &self,
        payee: PhoneId,
        (amount, backed_at): (Amount, Height),
        goods: Goods,
    ) -> Option<Barrier> {
        let barrier = self.check_income(payee, amount)?;
        let (record, _) = self.members.passes().limiting(&payee, &self.settings.directory)?;
        let has_leeway = self.may_be_accepted(payee, (amount, backed_at), goods)
            && self.fits(payee, record, amount, record.leeway().ceiling(backed_at));
        (!has_leeway).then_some(barrier)
    }

    /// Whether an unmodified wallet could have given goods for that sale, had it had room.
    pub fn may_be_accepted(
        &self,
        payee: PhoneId,
        (amount, backed_at): (Amount, Height),
        goods: Goods,
    ) -> bool {
        let record = self.members.passes().record(&payee, &self.settings.directory);
        goods == Goods::Given
            && record.is_none_or(|it| amount <= it.leeway().largest_sale(backed_at))
    }

    fn check_income(&self, payee: PhoneId, amount: Amount) -> Option<Barrier> {
        let (record, tier) = self.members.passes().limiting(&payee, &self.settings.directory)?;
        if record.entry.pass.is_suspended {
            return Some(Barrier::Suspended);
        }
        // It has a second channel, at its home, whose balance this relay does not know.
        let is_away = !record.entry.is_home && self.channels.current(&payee).is_some();
        (is_away || !self.fits(payee, record, amount, tier.balance)).then_some(Barrier::Balance)
    }

    fn fits(&self, phone: PhoneId, record: &PassRecord, amount: Amount, limit: Amount) -> bool {
        let coming = self.besides(phone, record).saturating_add(amount);
        limit.checked_sub(coming).is_some_and(|most| self.has_at_most(phone, most))
    }

    /// All that counts towards its limit for a balance.
    pub fn balance(&self, phone: PhoneId, record: &PassRecord) -> Amount {
        let in_channel = self.in_channel(phone, |state| self.undelivered(state));
        self.besides(phone, record).saturating_add(in_channel.unwrap_or(0))
    }

    /// For a channel in which the phone is to have `balance`, and that may be a splice of `old`.
    pub fn check_deposit(
        &self,
        phone: PhoneId,
        old: Option<Tag>,
        balance: Amount,
    ) -> Option<Barrier> {
        let (record, tier) = self.members.passes().limiting(&phone, &self.settings.directory)?;
        let state = old.and_then(|it| self.channels.get(&it)).map(|it| it.channel.state());
        if balance <= state.map_or(0, |it| it.balances.guest) {
            return None;
        } else if record.entry.pass.is_suspended {
            return Some(Barrier::Suspended);
        }
        let held = state.map_or(0, |it| self.undelivered(it));
        let all = self.besides(phone, record).saturating_add(balance).saturating_add(held);
        let is_away = !record.entry.is_home && old.is_some();
        (all > tier.balance || is_away).then_some(Barrier::Balance)
    }

    /// Its letters are left out, as they are in its channel a moment later.
    pub fn allowance(&self, phone: PhoneId) -> Option<Allowance> {
        let (record, _) = self.members.passes().limiting(&phone, &self.settings.directory)?;
        let (pass, besides) =
            (record.entry.pass, record.balance_elsewhere(&self.settings.directory));
        Some(Allowance { pass, spent: self.spent(phone, record), besides })
    }

    /// With its letters, for a phone whose deposit is refused.
    pub fn exact_allowance(&self, phone: PhoneId) -> Option<Allowance> {
        let it = self.allowance(phone)?;
        Some(Allowance {
            besides: it.besides.saturating_add(self.mail.unrevealed_for(phone)),
            ..it
        })
    }

    /// At this relay. With no channel, its letters follow it, and count at the next.
    pub fn usage(&self, phone: PhoneId) -> Usage {
        let in_channel = self.in_channel(phone, |state| self.undelivered(state));
        Usage {
            spent: self.payments.spendings().of(&phone).cloned().unwrap_or_default(),
            balance: in_channel.map_or(0, |it| it.saturating_add(self.mail.unrevealed_for(phone))),
        }
    }

    fn spent(&self, phone: PhoneId, record: &PassRecord) -> Amount {
        let here = self.payments.spendings().of(&phone).map_or(0, |it| it.within(self.day()));
        here.saturating_add(record.spent_elsewhere(self.day()))
    }

    fn besides(&self, phone: PhoneId, record: &PassRecord) -> Amount {
        self.mail
            .unrevealed_for(phone)
            .saturating_add(record.balance_elsewhere(&self.settings.directory))
    }

    /// Only near the limit are its holds looked up.
    fn has_at_most(&self, phone: PhoneId, most: Amount) -> bool {
        let all_holds = |state: &State| state.locks.iter().map(|it| it.amount).sum();
        self.in_channel(phone, all_holds).is_none_or(|it| it <= most)
            || self.in_channel(phone, |state| self.undelivered(state)) <= Some(most)
    }

    /// Those holds may come back to their payer.
    fn undelivered(&self, state: &State) -> Amount {
        let holds = state.locks.iter();
        let holds =
            holds.filter(|it| self.payments.get(&it.hash).and_then(Payment::preimage).is_none());
        holds.map(|it| it.amount).sum()
    }

    /// In its channel, or in a funding that may yet take that one's place.
    fn in_channel(&self, phone: PhoneId, holds: impl Fn(&State) -> Amount) -> Option<Amount> {
        let attempts = self.channels.attempts_of(phone);
        let attempts = attempts.filter(|(_, it)| it.can_confirm(self.chain.height()));
        let worth = |tag| {
            let channel = &self.channels.get(&tag)?.channel;
            let states = channel.live_states().map(|live| &live.state);
            let claimed = states
                .filter(|state| !state.claims.is_empty() && self.mail.is_revealed(tag, state))
                .map(|state| state.claims.iter().map(|it| it.amount).sum::<Amount>());
            let state = channel.state();
            Some(state.balances.guest + holds(state) + claimed.max().unwrap_or(0))
        };
        let tags = self.channels.current(&phone).into_iter().chain(attempts.map(|(tag, _)| tag));
        tags.filter_map(worth).max()
    }
}
