//! How much room to receive a phone's channel should have: for the letters that wait, and ahead of
//! need.

use std::collections::BTreeMap;

use tallyfern_wire::chain::USUAL_FEE_RATE;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::limits::{MAX_RENEWAL_ROUND_TRIP_MS, SLOW_LINK_MS};
use tallyfern_wire::{Amount, ConnectionId, Height, PhoneId, RelayId, Tag};

use crate::borrows::RoomQuery;
use crate::parts::channels::ChannelRecord;
use crate::parts::liquidity::{MIN_TAKE_BACK, MIN_TOP_UP, is_worn};
use crate::parts::mail::Mail;
use crate::plan::{Size, stake};
use crate::timing::{FRESH_TOP_UP_BLOCKS, IDLE_ROOM_BLOCKS};
use crate::upgrade::is_outdated;

/// A till is never idle, and each splice stops it. So one brings room for this long at its pace,
const TILL_BLOCKS: Height = 300;
/// but at most this many times what it has used, and at least twice that.
const MOST_FORESIGHT: Amount = 32;
/// Top-ups that a payment waits for have these to themselves.
const KEPT_COINS: usize = 8;

impl RoomQuery<'_> {
    /// The room to have left after a top-up for `needed`, as far as it can be lent.
    fn spare_room(&self, connection: ConnectionId, needed: Amount) -> Amount {
        let Some(record) = self.record_of(connection) else { return 0 };
        let drawn = drawn_room(record);
        let blocks = self.chain.height().saturating_sub(record.signed_at).max(1);
        let at_its_pace = drawn * Amount::from(TILL_BLOCKS / blocks).clamp(2, MOST_FORESIGHT);
        self.ample_room(connection).max(at_its_pace).min(self.most_ahead(needed, drawn))
    }

    fn most_ahead(&self, beside: Amount, drawn: Amount) -> Amount {
        if self.liquidity.is_short(self.chain.height()) {
            0
        } else {
            self.budget().lendable_again(beside, drawn).min(self.utxos.reach() / 4)
        }
    }

    pub fn room_ahead(&self, connection: ConnectionId) -> Option<Amount> {
        self.room_for_next_time(connection).or_else(|| self.first_room(connection))
    }

    /// For a phone with next to no room, on a link so slow that a top-up would make a payment late.
    /// It gets what a new phone would. A channel that has only just been signed got all that it could.
    fn first_room(&self, connection: ConnectionId) -> Option<Amount> {
        let (session, record) = (&self.sessions[&connection], self.record_of(connection)?);
        let room = record.channel.state().balances.host;
        let is_worth = room < MIN_TOP_UP / 2
            && session.presence().round_trip_ms() >= SLOW_LINK_MS
            && self.chain.height() >= record.signed_at + FRESH_TOP_UP_BLOCKS
            && self.may_splice_unasked();
        let most = || self.most_ahead(0, 0).min(self.settings.max_room);
        Some(room + MIN_TOP_UP).filter(|&wanted| is_worth && wanted <= most())
    }

    /// For a phone that has just been paid all that waited, and may run out the next time.
    fn room_for_next_time(&self, connection: ConnectionId) -> Option<Amount> {
        let (session, record) = (&self.sessions[&connection], self.record_of(connection)?);
        let (room, enough) = (record.channel.state().balances.host, self.enough_room(connection));
        let is_worth = session.shown().has_claimed()
            && room < enough.min(record.first_room)
            && self.may_splice_unasked();
        is_worth.then_some(())?;
        let wanted = self.spare_room(connection, 0).max(room + MIN_TOP_UP);
        let wanted = wanted.min(self.most_ahead(0, drawn_room(record))).min(self.settings.max_room);
        (wanted >= enough.max(room + MIN_TOP_UP)).then_some(wanted)
    }

    /// Whether the phone's channel is of an earlier kind, and can be spliced with no payment waiting.
    pub fn may_renew(&self, connection: ConnectionId) -> bool {
        let is_earlier = |it: &ChannelRecord| is_outdated(&it.channel);
        self.record_of(connection).is_some_and(is_earlier) && self.has_time_to_renew(connection)
    }

    /// Likewise for a channel whose records have piled up at its towers.
    pub fn may_renew_worn(&self, connection: ConnectionId) -> bool {
        let height = self.chain.height();
        self.record_of(connection).is_some_and(|it| is_worn(it, height, self.settings))
            && self.liquidity.may_renew(height)
            && self.has_time_to_renew(connection)
    }

    /// Whether the channel is to come to rest for a splice, however busy it is, as its towers are filling up.
    pub fn renews_filled(&self, connection: ConnectionId) -> bool {
        let session = &self.sessions[&connection];
        let suits = || {
            session.tag().is_some_and(|tag| self.budget().pays_for_splice(session.phone(), &tag))
                && self.liquidity.may_renew(self.chain.height())
                && self.chain.is_steady(self.settings, self.context.now_ms)
                && self.may_splice_unasked()
        };
        session.should_renew() && (session.must_renew() || suits())
    }

    fn has_time_to_renew(&self, connection: ConnectionId) -> bool {
        let session = &self.sessions[&connection];
        // In a greeting it is not known, and the phone judges.
        let round_trip_ms = session
            .shown()
            .round_trip_ms()
            .or_else(|| session.is_ready().then(|| session.presence().round_trip_ms()));
        // A splice that is cut short costs seconds, and a close a penalty window.
        let faces_close = self.liquidity.is_sunset_near()
            && self.record_of(connection).is_some_and(|it| !it.channel.terms().kind.has_bell());
        round_trip_ms.is_none_or(|it| it <= MAX_RENEWAL_ROUND_TRIP_MS || faces_close)
            && self.mail.of(session.phone()).all(|mail| mail.preimage.is_some())
            && self.chain.is_steady(self.settings, self.context.now_ms)
            && !self.liquidity.is_short(self.chain.height())
            && self.may_splice_unasked()
    }

    /// A splice that blocks leave out would hold the channel up for nothing.
    fn may_splice_unasked(&self) -> bool {
        self.chain.fee_rate() <= USUAL_FEE_RATE
            && self.settings.own_status() == RelayStatus::Serving
            && self.utxos.free_coins_over(MIN_TOP_UP, KEPT_COINS + 1) > KEPT_COINS
    }

    fn enough_room(&self, connection: ConnectionId) -> Amount {
        let backlog = self.sessions[&connection].shown().backlog();
        self.liquidity.usual_payment().enough_room(backlog)
    }

    fn ample_room(&self, connection: ConnectionId) -> Amount {
        let backlog = self.sessions[&connection].shown().backlog();
        self.liquidity.usual_payment().ample_room(backlog)
    }

    fn record_of(&self, connection: ConnectionId) -> Option<&ChannelRecord> {
        self.channels.get(&self.sessions[&connection].tag()?)
    }

    /// The room that the phone's channel should have, if that is worth a splice.
    pub fn wanted_room(&self, connection: ConnectionId) -> Option<Amount> {
        let session = &self.sessions[&connection];
        let tag =
            session.tag().filter(|tag| self.budget().pays_for_splice(session.phone(), tag))?;
        let record = self.channels.get(&tag)?;
        let room = record.channel.state().balances.host;
        if let Some(smallest) = session.letters().blocked() {
            let (waiting, most) = self.room_for_letters(session.phone(), room);
            let at_hand = self.utxos.funds().min(self.utxos.reach()) / 2;
            let waiting = waiting.max(smallest);
            let drawn = drawn_room(record);
            // Short of funds, only a payee that has used its room up is likely to use more.
            let most_extra =
                if self.liquidity.is_short(self.chain.height()) { drawn } else { Amount::MAX };
            let most_extra = most_extra.min(self.budget().most_extra()).min(at_hand / 2);
            let ample = waiting + self.spare_room(connection, waiting);
            let wanted = topped_up_room(waiting, drawn, most_extra).max(ample);
            let wanted = wanted.max(self.budget().room_until_next_splice(session.phone(), waiting));
            // The extra must not put the top-up out of reach.
            let wanted = wanted.min((room + self.utxos.most_for_top_up()).max(smallest));
            let wanted = wanted.min(self.most_room(session.phone(), smallest));
            return ((smallest..=wanted).contains(&wanted.min(most))
                && wanted > room
                && self.utxos.can_spare(wanted - room))
            .then_some(wanted);
        }
        let is_idle =
            self.chain.height() >= record.signed_at + IDLE_ROOM_BLOCKS && room >= record.first_room;
        let before = self.loans.room_before_unused_top_up(session.phone(), self.chain);
        let kept = before.unwrap_or(record.first_room.min(room / 4)).min(room);
        // A splice drops the offers that wait, and each would begin its wait anew.
        let is_paying = session.agenda().offer_count() > 0 || session.agenda().waiting_total() > 0;
        let is_worth =
            !is_paying && !self.mail.has_any_for(&session.phone()) && room - kept >= MIN_TAKE_BACK;
        // Room that the relay has only just given is not idle, however short the relay is.
        let is_earned = room >= record.first_room + MIN_TAKE_BACK;
        (is_worth
            && (is_idle
                || before.is_some()
                || (self.liquidity.is_short(self.chain.height()) && is_earned)))
            .then_some(kept)
    }

    /// A payment over `max_room` is saved only if its payee has the room. If another payment or a
    /// close has taken that since, and it is now `blocked`, she gets it back.
    pub fn most_room(&self, phone: PhoneId, blocked: Amount) -> Amount {
        let is_it = |it: &Mail| it.is_covered() && it.letter.face.amount == blocked;
        let is_owed = blocked > self.settings.max_room && self.mail.of(phone).any(is_it);
        if is_owed { blocked } else { self.settings.max_room }
    }

    /// The room for the letters that wait, and the most that they may have. Those with no coins set
    /// aside count only as far as they leave all that is promised, and the cap that they need.
    pub fn room_for_letters(&self, phone: PhoneId, room: Amount) -> (Amount, Amount) {
        let cover = self.budget().headroom().cover();
        let waiting = self.mail.of(phone).filter(|mail| mail.is_waiting() && mail.claim.is_none());
        let (covered, rest): (Vec<_>, Vec<_>) =
            waiting.partition(|it| it.is_covered() || it.origin == self.settings.id);
        let covered =
            covered.iter().map(|it| it.letter.face.amount).fold(0, Amount::saturating_add);
        let rest = rest.iter().map(|it| (it.origin, it.letter.face.amount));
        let rest =
            Vec::from_iter(rest.filter(|&(_, amount)| Size::bare(amount).cap <= cover.means));
        let cap = stake(self.largest_with_no_trunk(&rest), 0);
        let with_coins = covered.saturating_sub(self.mail.places().of(phone).lost);
        let most = with_coins.max(room).saturating_add(cover.unpromised());
        let with_cap = most.saturating_sub(cap).max(room);
        // Room for a part of a letter would be of no use.
        let add = |sum, &(_, amount): &_| if sum + amount <= with_cap { sum + amount } else { sum };
        (rest.iter().fold(covered.min(most), add), most)
    }

    /// A cap that is in a trunk already needs no coins, if that trunk can bring all its peer's letters.
    fn largest_with_no_trunk(&self, letters: &[(RelayId, Amount)]) -> Amount {
        let mut peers = BTreeMap::<_, (Amount, Amount)>::new();
        for &(origin, amount) in letters {
            let (largest, sum) = peers.entry(origin).or_default();
            (*largest, *sum) = (amount.max(*largest), sum.saturating_add(amount));
        }
        let lacking = peers.into_iter().filter(|&(relay, (largest, sum))| {
            !self.position().peer(relay).has_trunk_for_letters(largest, sum)
        });
        lacking.map(|(_, (largest, _))| largest).max().unwrap_or(0)
    }

    /// What the relay could find for a sale that goes as one payment.
    pub fn spare_for_a_sale(&self) -> Amount {
        self.budget().headroom().cover().spare()
    }

    /// The room of a top-up that was cut short, while letters still need it. None is shown or
    /// released until the channel is free again.
    pub fn room_of_lost_top_up(&self, phone: PhoneId, old: Tag) -> Option<Amount> {
        let room = |tag| Some(self.channels.get(&tag)?.channel.state().balances.host);
        let (now, signed) =
            (room(old)?, self.channels.splices_of(phone, old, self.chain).filter_map(room).max()?);
        let is_needed = signed > now && self.mail.waiting_for(phone) > now;
        (is_needed && self.utxos.can_spare(signed - now)).then_some(signed)
    }
}

/// What the phone has used of the room that its last funding gave.
pub(super) fn drawn_room(record: &ChannelRecord) -> Amount {
    record.first_room.saturating_sub(record.channel.state().balances.host)
}

/// Twice what the payee has needed so far, so that a busy one is topped up ever more rarely.
fn topped_up_room(waiting: Amount, drawn: Amount, most_extra: Amount) -> Amount {
    waiting + (waiting + 2 * drawn).max(MIN_TOP_UP).min(most_extra)
}
