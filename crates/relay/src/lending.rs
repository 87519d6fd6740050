//! How much of its funds a relay puts into new phones' channels, which cost a stranger nothing.

mod loans;
mod losses;
mod meter;
mod top_ups;

use tallyfern_channel::tx::reserve;

use tallyfern_wire::channel::ChannelKind;
use tallyfern_wire::{Amount, PhoneId, Tag};

pub(crate) use self::loans::Loans;
use crate::Relay;
use crate::channels::Party;
use crate::liquidity::{EXTRA_PART, MIN_TOP_UP};

/// Room is given ahead of need only while the funds are this many times all that is lent.
const ROOM_COVER: Amount = 2;
/// No new phone is taken once what is lent is this many times the funds.
const MOST_LENT: Amount = 8;
/// The same for a phone whose channel has just been closed, as strangers can be such phones too.
const MOST_LENT_AGAIN: Amount = 2 * MOST_LENT;

impl Relay {
    /// Call it whenever the phone's channel or its fundings change.
    pub(crate) fn count_loan(&mut self, party: Party) {
        let Party::Phone { id: phone, .. } = party else { return };
        let tags = self.channels.attempts(phone).chain(self.channels.current(&phone));
        let live = tags.filter(|tag| self.funding(tag).is_none_or(|it| !it.abandoned));
        let lent_in = |tag| self.seen_channel(&tag).first_room + reserve(ChannelKind::Phone);
        let live = live.map(lent_in).max();
        let loan = self.paying_out(phone).map(lent_in).chain(live).reduce(|sum, it| sum + it);
        if loan.is_none() {
            self.loans.top_ups.remove(&phone);
        }
        self.loans.set(phone, loan);
    }

    fn paying_out(&self, phone: PhoneId) -> impl Iterator<Item = Tag> {
        self.channels.closing(phone).filter(|tag| self.is_paying_out(tag))
    }

    /// The most room that one phone gets with nothing to receive, once `beside` is lent too.
    pub(crate) fn lendable(&self, beside: Amount) -> Amount {
        let (lent, funds) = (self.loans.total() + beside, self.funds());
        if self.is_past_loss_bound() {
            return 0;
        }
        (funds / ROOM_COVER).saturating_sub(lent).min(funds / EXTRA_PART)
    }

    /// The room of a new channel, or `None` if the relay takes no new phone now. More room comes
    /// by a splice, when there is something to receive. `cost` is that of a channel with none.
    pub(crate) fn opening_room(
        &mut self,
        phone: PhoneId,
        (asked, brought): (Amount, Amount),
        cost: Amount,
    ) -> Option<Amount> {
        let (lent, funds) = (self.loans.total() + cost, self.funds());
        let asked = asked.min(self.settings.max_room);
        let spare = self.lendable(cost);
        let assured = self.settings.assured_room.map(|room| room.min(asked));
        let room = assured.filter(|room| self.can_spare(room + cost)).unwrap_or(0);
        let room = room.max(asked.min(brought.max(MIN_TOP_UP)).min(spare));
        // A close gives the relay back what the phone's last channel took.
        let returns = self.channels.closing(phone).next().is_some()
            && self.paying_out(phone).count() <= 1
            && self.paying_out(phone).all(|tag| self.is_under_way(&tag));
        let most_lent = if returns { MOST_LENT_AGAIN } else { MOST_LENT };
        let is_taken = assured.is_some() || lent / most_lent <= funds.saturating_sub(cost);
        if !is_taken {
            self.note_shortage();
        }
        is_taken.then_some(room)
    }
}
