//! How much of its funds a relay lends to phones, and what it stops giving once its losses are past
//! their bound.

use tallyfern_wire::{Amount, Height, PhoneId, Tag};

use super::room::drawn_room;
use crate::borrows::BudgetQuery;
use crate::parts::liquidity::{EXTRA_PART, MIN_TOP_UP};
use crate::parts::loans::Headroom;
use crate::parts::mail::Mail;
use crate::timing::IDLE_WAIT_BLOCKS;
use crate::upgrade::is_outdated;

/// Room is given ahead of need only while the funds are this many times all that is lent.
const ROOM_COVER: Amount = 2;
/// The default bound is this part of the funds and the loans. Closing every channel costs far less.
const LOSS_PART: Amount = 32;
const LEAST_BOUND: Amount = 100_000;
/// In a day, with no wait. One phone in a loop must not use up the bound of all.
const MOST_IDLE_CLOSES: u32 = 4;
/// In a day. Each further one needs twice as much used or waiting as the last, from the least top-up on.
const MOST_LATE_SPLICES: u32 = 3;
/// For a close's payout, a new channel, a top-up and a claim.
const REOPENING_BLOCKS: Height = 15;

impl BudgetQuery<'_> {
    pub fn headroom(&self) -> Headroom {
        let read = || Headroom::new(self.position().cover(), self.loans.total());
        self.loans.headroom().unwrap_or_else(read)
    }

    /// The funds that nothing saved needs.
    pub fn free_funds(&self) -> Amount {
        self.utxos.funds().min(self.headroom().lendable(self.loans.total()))
    }

    /// The most room that one phone gets beyond what waits for it.
    pub fn most_extra(&self) -> Amount {
        let (cover, free) = (self.headroom().cover(), self.free_funds());
        // Peers give their idle credit back as less is left.
        free.min((free + cover.spare() - cover.free()) / EXTRA_PART)
    }

    /// The most room that one phone gets with nothing to receive, once `beside` is lent too.
    pub fn lendable(&self, beside: Amount) -> Amount {
        let (lent, funds) = (self.loans.total() + beside, self.utxos.funds());
        if self.is_past_loss_bound() {
            return 0;
        }
        (funds / ROOM_COVER).saturating_sub(lent).min(self.most_extra())
    }

    /// Likewise for a phone that has `drawn` on its room. A top-up that a payment waits for would
    /// give it twice that much whatever is lent, so having it sooner gains a stranger nothing.
    pub fn lendable_again(&self, beside: Amount, drawn: Amount) -> Amount {
        let earned = if self.is_past_loss_bound() { 0 } else { 2 * drawn };
        self.lendable(beside).max(earned.min(self.most_extra()))
    }

    pub fn loss_bound(&self) -> Amount {
        let usual = || ((self.utxos.funds() + self.loans.total()) / LOSS_PART).max(LEAST_BOUND);
        self.settings.max_daily_loss.unwrap_or_else(usual)
    }

    /// What blank locks may hold, drafted or signed.
    pub fn for_blank_locks(&self) -> Amount {
        (self.utxos.funds() + self.loans.total()) / self.settings.blank_part
    }

    pub fn is_past_loss_bound(&self) -> bool {
        let has_strangers = self.settings.assured_room.is_none();
        (has_strangers || self.settings.max_daily_loss.is_some())
            && self.loans.losses().of_last_day(self.chain.height()) > self.loss_bound()
    }

    pub fn check_opening(&self, phone: PhoneId) -> Result<(), &'static str> {
        let (account, height) = (self.loans.account(phone, self.members), self.chain.height());
        let must_wait = |doublings| {
            let blocks = IDLE_WAIT_BLOCKS.saturating_mul(Height::saturating_pow(2, doublings));
            account.idle_closes.age(height) < blocks
        };
        if account.idle_closes.at(height).checked_sub(MOST_IDLE_CLOSES).is_some_and(must_wait) {
            Err("this phone has closed too many unused channels here today, and must wait")
        } else if self.is_past_loss_bound() && !account.tenure.is_established(height) {
            Err("the relay takes no new phones today")
        } else {
            Ok(())
        }
    }

    /// Whether a phone that gets no channel now should wait for its last one to pay out, and not move.
    /// A float stays behind, and a payment of the relay's own phones has no coins for a trunk.
    pub fn is_safer_here(&self, phone: PhoneId) -> bool {
        let closes = self.channels.paying_out(phone, self.recent);
        let published = closes.filter(|it| self.channels.is_under_way(it)).map(|tag| {
            let spend = self.channels.close(&tag).and_then(|it| it.spends().first());
            spend.map_or(self.chain.height(), |it| it.height)
        });
        let Some(published) = published.min() else { return false };
        let waiting = self.mail.of(phone).filter(|it| it.is_waiting());
        let lasting = waiting
            .filter(|it| it.origin == self.settings.id && self.outlasts_close(it, published));
        let own = lasting.map(|it| it.letter.face.amount).fold(0, Amount::saturating_add);
        let lacks_trunk = |relay| {
            let [before, after] = [0, own].map(|it| self.position().outflow(relay, it).cost());
            after > before
        };
        let stranded = if self.settings.other_relays().any(lacks_trunk) { own } else { 0 };
        let floats: Amount = self.mail.floats().of_trader(phone).map(|it| it.left + it.lent).sum();
        stranded.saturating_add(floats) > self.lapsing_in_close(phone, published)
    }

    /// The phone's letters that pass their cutoffs before a close of this height gives its room back.
    pub fn lapsing_in_close(&self, phone: PhoneId, published: Height) -> Amount {
        let waiting = self.mail.of(phone).filter(|it| it.is_waiting());
        let lapsing = waiting.filter(|it| !self.outlasts_close(it, published));
        lapsing.map(|it| it.letter.face.amount).fold(0, Amount::saturating_add)
    }

    fn outlasts_close(&self, mail: &Mail, published: Height) -> bool {
        let back = published + Height::from(self.settings.directory.penalty_window);
        self.settings.margins().cutoff(mail.letter.face.expiry) > back + REOPENING_BLOCKS
    }

    /// Whether the relay would pay for another splice of `old`. One that is under way must be ended.
    pub fn pays_for_splice(&self, phone: PhoneId, old: &Tag) -> bool {
        let is_needed = |least| {
            let drawn = self.channels.get(old).map_or(0, drawn_room);
            self.mail.waiting_for(phone).min(self.utxos.funds()) + drawn >= least
        };
        !self.is_past_loss_bound()
            || self.least_for_splice(phone, 0).is_none_or(is_needed)
            || self.channels.open(old).is_none_or(is_outdated)
    }

    /// Past the bound, a top-up for `waiting` gives so much that using it up earns the next.
    pub fn room_until_next_splice(&self, phone: PhoneId, waiting: Amount) -> Amount {
        let least = self.least_for_splice(phone, 1).filter(|_| self.is_past_loss_bound());
        least.map_or(0, |it| it.min(waiting + self.free_funds() / 2))
    }

    /// What the phone must have used or have waiting, after so many more splices.
    fn least_for_splice(&self, phone: PhoneId, more: u32) -> Option<Amount> {
        let count = self.loans.account(phone, self.members).late_splices.at(self.chain.height());
        let doublings = (count + more).checked_sub(MOST_LATE_SPLICES)?;
        Some(MIN_TOP_UP.saturating_mul(Amount::saturating_pow(2, doublings)))
    }
}
