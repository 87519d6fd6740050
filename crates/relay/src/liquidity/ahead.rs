//! Room that is lent before it is needed, so that a payee's next payments wait for no splice.

use tallyfern_wire::chain::USUAL_FEE_RATE;
use tallyfern_wire::channel::ChannelKind;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::limits::MAX_RENEWAL_ROUND_TRIP_MS;
use tallyfern_wire::{Amount, ConnectionId, Height};

use super::MIN_TOP_UP;
use crate::Relay;
use crate::channels::ChannelRecord;

/// Amounts have a long tail: about one in 200 is over this many times their mean.
const SPARE_PAYMENTS: Amount = 15;
/// The mean is of about this many.
const REMEMBERED_PAYMENTS: Amount = 256;
/// A till is never idle, and each splice stops it. So one brings room for this long at its pace,
const TILL_BLOCKS: Height = 300;
/// but at most this many times what it has used, and at least twice that.
const MOST_FORESIGHT: Amount = 32;
/// Top-ups that a payment waits for have these to themselves.
const KEPT_COINS: usize = 8;

/// The mean of the payments that this relay's phones have lately claimed.
#[derive(Default)]
pub(crate) struct UsualPayment {
    mean: Amount,
    count: Amount,
}

impl UsualPayment {
    /// One huge payment moves it little.
    pub fn note(&mut self, amount: Amount) {
        let most = if self.count == 0 { amount } else { 2 * SPARE_PAYMENTS * self.mean.max(1) };
        self.count = (self.count + 1).min(REMEMBERED_PAYMENTS);
        self.mean = (self.mean * (self.count - 1) + amount.min(most) + self.count / 2) / self.count;
    }

    /// Room for as many payments as came in the last sleep, and for a large one.
    fn enough_room(&self, backlog: usize) -> Amount {
        self.mean.saturating_mul((SPARE_PAYMENTS + backlog as Amount).min(self.count))
    }

    /// Twice what will be enough once it has seen twice as many payments.
    fn ample_room(&self, backlog: usize) -> Amount {
        Self { count: 2 * self.count, ..*self }.enough_room(backlog).saturating_mul(2)
    }
}

impl Relay {
    /// The room to have left after a top-up for `needed`, as far as it can be lent.
    pub(super) fn spare_room(&self, connection: ConnectionId, needed: Amount) -> Amount {
        let Some(record) = self.record_of(connection) else { return 0 };
        let drawn = record.first_room.saturating_sub(record.channel.state().balances.host);
        let blocks = self.height().saturating_sub(record.signed_at).max(1);
        let at_its_pace = drawn * Amount::from(TILL_BLOCKS / blocks).clamp(2, MOST_FORESIGHT);
        self.ample_room(connection).max(at_its_pace).min(self.most_ahead(needed))
    }

    fn most_ahead(&self, beside: Amount) -> Amount {
        if self.is_short() { 0 } else { self.lendable(beside).min(self.purse.reach() / 4) }
    }

    /// For a phone that has just been paid all that waited, and may run out the next time.
    pub(crate) fn room_ahead(&self, connection: ConnectionId) -> Option<Amount> {
        let (session, record) = (&self.sessions[&connection], self.record_of(connection)?);
        let (room, enough) = (record.channel.state().balances.host, self.enough_room(connection));
        let is_worth = session.letters.shown.has_claimed()
            && room < enough.min(record.first_room)
            && self.may_splice_unasked();
        is_worth.then_some(())?;
        let wanted = self.spare_room(connection, 0).max(room + MIN_TOP_UP);
        let wanted = wanted.min(self.most_ahead(0)).min(self.settings.max_room);
        (wanted >= enough.max(room + MIN_TOP_UP)).then_some(wanted)
    }

    /// Whether the phone's channel is of an earlier kind, and can be spliced with no payment waiting.
    pub(crate) fn may_renew(&self, connection: ConnectionId) -> bool {
        let is_earlier = |it: &ChannelRecord| it.channel.terms().kind != ChannelKind::Phone;
        let session = &self.sessions[&connection];
        // In a greeting it is not known, and the phone judges.
        let round_trip_ms = session.letters.shown.round_trip_ms;
        self.record_of(connection).is_some_and(is_earlier)
            && round_trip_ms.is_none_or(|it| it <= MAX_RENEWAL_ROUND_TRIP_MS)
            && self.mail.of(session.phone).all(|mail| mail.preimage.is_some())
            && self.is_steady()
            && !self.is_short()
            && self.may_splice_unasked()
    }

    /// A splice that blocks leave out would hold the channel up for nothing.
    fn may_splice_unasked(&self) -> bool {
        self.chain.fee_rate <= USUAL_FEE_RATE
            && self.own_status() == RelayStatus::Serving
            && self.purse.free_coins_over(MIN_TOP_UP, KEPT_COINS + 1) > KEPT_COINS
    }

    fn enough_room(&self, connection: ConnectionId) -> Amount {
        let backlog = self.sessions[&connection].letters.shown.backlog();
        self.liquidity.usual_payment().enough_room(backlog)
    }

    fn ample_room(&self, connection: ConnectionId) -> Amount {
        let backlog = self.sessions[&connection].letters.shown.backlog();
        self.liquidity.usual_payment().ample_room(backlog)
    }

    fn record_of(&self, connection: ConnectionId) -> Option<&ChannelRecord> {
        self.channels.get(&self.sessions[&connection].tag?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_payments_call_for_little_room_and_a_huge_one_adds_little() {
        let mut usual = UsualPayment::default();
        (0..3).for_each(|_| usual.note(1000));
        assert_eq!(usual.enough_room(1), 3000);
        (0..1000).for_each(|_| usual.note(1000));
        assert_eq!(usual.enough_room(5), 20_000);
        usual.note(1_000_000_000);
        assert!(usual.enough_room(5) < 23_000);
    }
}
