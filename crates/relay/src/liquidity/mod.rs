//! Where the relay's money goes: its estimate of what it can carry, phones' room, and its coins.

mod ahead;
mod supply;

use bitcoin::{OutPoint, Transaction};
use tallyfern_channel::tx::recoin;
use tallyfern_wire::chain::{USUAL_FEE_RATE, has_bell_leaf};
use tallyfern_wire::channel::Coin;
use tallyfern_wire::crypto::SignKey;
use tallyfern_wire::deadlines::MAX_EXPIRY_BLOCKS;
use tallyfern_wire::phone::Offer;
use tallyfern_wire::{Amount, ConnectionId, Height};

pub(crate) use self::supply::Liquidity;
use crate::Relay;
use crate::trunk_life::TRUNK_RESERVE;

/// Kept out of channels, to bump closes with.
pub const FEE_RESERVE: Amount = 300_000;

/// The least that is worth a splice's fee to take back.
pub(crate) const MIN_TAKE_BACK: Amount = 50_000;
/// A splice costs about as much as this much idle room is worth, so none gives less.
pub(crate) const MIN_TOP_UP: Amount = 20_000;
/// The most room that a top-up gives beyond need, as a part of the relay's funds.
pub(crate) const EXTRA_PART: Amount = 32;
/// Room that has not been drawn on for this long is idle.
const IDLE_BLOCKS: Height = MAX_EXPIRY_BLOCKS;
/// What a funding pays without a child, and the most that a child brings it to.
const BUMP_RATES: (Amount, Amount) = (2, 256);

/// A trunk that fits a payment takes three times its amount from each relay, and more to flow.
const LARGEST_PART: Amount = 10;
/// With less to spare, a storm takes so many trunks, one after another, that it lasts over 30 s.
const SLACK_PART: Amount = 6;

/// Twice what the payee has needed so far, so that a busy one is topped up ever more rarely.
fn topped_up_room(waiting: Amount, drawn: Amount, most_extra: Amount) -> Amount {
    waiting + (waiting + 2 * drawn).max(MIN_TOP_UP).min(most_extra)
}

impl Relay {
    /// What the relay has outside channels and may put into them.
    pub(crate) fn funds(&self) -> Amount {
        self.purse.total().saturating_sub(FEE_RESERVE)
    }

    pub(crate) fn can_spare(&self, amount: Amount) -> bool {
        amount <= self.funds()
    }

    pub(crate) fn note_shortage(&mut self) {
        self.liquidity.note_shortage(self.height());
    }

    pub(crate) fn is_short(&self) -> bool {
        self.liquidity.is_short(self.height())
    }

    pub(crate) fn take_coins(
        &mut self,
        cost: impl Fn(usize) -> Amount,
    ) -> Option<Vec<(OutPoint, Amount, SignKey)>> {
        if !self.can_spare(cost(1).saturating_add(self.spare_on_all_trunks())) {
            self.note_shortage();
        }
        self.can_spare(cost(1)).then(|| self.liquidity.take_coins(&mut self.purse, cost))?
    }

    /// For a splice that a phone cannot do without, as one with a channel of 0.2.0 cannot pay before.
    /// Phones can ask at will, so half of the reserve stays.
    pub(crate) fn take_from_reserve(
        &mut self,
        cost: impl Fn(usize) -> Amount,
    ) -> Option<Vec<(OutPoint, Amount, SignKey)>> {
        (self.purse.total() >= FEE_RESERVE / 2 + cost(1)).then(|| self.purse.take(cost))?
    }

    fn spare_on_all_trunks(&self) -> Amount {
        self.other_relays().map(|relay| self.spare_on_trunks(relay)).sum()
    }

    /// The funds, and what the trunks would give back.
    pub(crate) fn outside_phones(&self) -> Amount {
        self.funds() + self.other_relays().map(|relay| self.own_on_trunks(relay)).sum::<Amount>()
    }

    /// For a payment to one of the relay's own phones. Other letters do not count, or strangers could
    /// have it rejected.
    pub(crate) fn can_make_room(&mut self, offer: &Offer) -> bool {
        let face = offer.face;
        let room = || {
            let (payee, _) = offer.notice.open(&self.link_key, face)?;
            let record = self.channels.get(&self.channels.current(&payee)?)?;
            Some(record.channel.newest_state().balances.host)
        };
        let fits = self.can_spare(face.amount)
            || face.amount <= self.outside_phones() + room().unwrap_or(0);
        if !fits {
            self.note_shortage();
        }
        fits
    }

    /// The relay's best estimate of whether it could forward `amount` beside all that it holds.
    /// A spent trunk gives its cap back (R11), so caps count.
    pub(crate) fn can_carry(&mut self, amount: Amount) -> bool {
        let held: Amount = self.other_relays().map(|relay| self.payments.held_for(relay)).sum();
        let owned = self.outside_phones().saturating_sub(TRUNK_RESERVE);
        let capacity = (owned - owned / SLACK_PART).max(self.spare_on_all_trunks());
        if held + amount > capacity / 2 {
            self.note_shortage();
        }
        held + amount <= capacity && amount <= capacity / LARGEST_PART
    }

    /// The room that the phone's channel should have, if that is worth a splice.
    pub(crate) fn wanted_room(&self, connection: ConnectionId) -> Option<Amount> {
        let session = &self.sessions[&connection];
        let tag = session.tag.filter(|tag| self.pays_for_splice(session.phone, tag))?;
        let record = self.channels.get(&tag)?;
        let room = record.channel.state().balances.host;
        if let Some(smallest) = session.letters.blocked {
            let waiting = self.mail.of(session.phone);
            let waiting = waiting.filter(|mail| mail.is_waiting() && mail.claim.is_none());
            let waiting =
                waiting.fold(0, |sum: Amount, mail| sum.saturating_add(mail.letter.face.amount));
            let at_hand = self.funds().min(self.purse.reach()) / 2;
            let waiting = waiting.min(room + at_hand).max(smallest);
            let drawn = record.first_room.saturating_sub(room);
            // Short of funds, only a payee that has used its room up is likely to use more.
            let most_extra = if self.is_short() { drawn } else { Amount::MAX };
            let most_extra = most_extra.min(self.funds() / EXTRA_PART).min(at_hand / 2);
            let ample = waiting + self.spare_room(connection, waiting);
            let wanted = topped_up_room(waiting, drawn, most_extra).max(ample);
            let wanted = wanted.min(self.settings.max_room);
            return (wanted >= smallest && wanted > room && self.can_spare(wanted - room))
                .then_some(wanted);
        }
        let is_idle = self.height() >= record.signed_at + IDLE_BLOCKS && room >= record.first_room;
        let before = self.room_before_unused_top_up(session.phone);
        let kept = before.unwrap_or(record.first_room.min(room / 4)).min(room);
        let is_worth = !self.mail.has_any_for(&session.phone) && room - kept >= MIN_TAKE_BACK;
        // Room that the relay has only just given is not idle, however short the relay is.
        let is_earned = room >= record.first_room + MIN_TAKE_BACK;
        (is_worth && (is_idle || before.is_some() || (self.is_short() && is_earned)))
            .then_some(kept)
    }

    /// R12: a funding is bumped only by a child, as a replacement would change its txid.
    pub(crate) fn with_child(&self, tx: Transaction, is_urgent: bool) -> Vec<Transaction> {
        let (rate, (key, script)) =
            (self.chain.fee_rate.min(BUMP_RATES.1), self.purse.key_and_script());
        // A splice may pay nothing ahead for the bytes of its bells.
        let prepaid =
            if tx.input.iter().any(has_bell_leaf) { USUAL_FEE_RATE } else { BUMP_RATES.0 };
        let change = tx.output.iter().zip(0..).find(|(it, _)| it.script_pubkey == *script);
        let child = change.filter(|_| is_urgent && rate > prepaid).and_then(|(change, vout)| {
            let outpoint = OutPoint::new(tx.compute_txid(), vout);
            let coin = Coin { outpoint, amount: change.value.to_sat(), key: key.public() };
            recoin(&coin, key, &[], rate, (rate - prepaid) * tx.vsize() as Amount)
        });
        [tx].into_iter().chain(child).collect()
    }

    pub(crate) fn tend_coins(&mut self) {
        if !self.is_sentry {
            self.take_unused_room_back();
            let (chain, has_phones) =
                ((self.height(), self.chain.fee_rate), self.members.len() > 0);
            let tx = self.liquidity.split_coin(&mut self.purse, chain, has_phones);
            self.chain.packages.extend(tx.map(|tx| vec![tx]));
        }
    }
}
