//! Whether the relay takes a payment that a phone offers.

use tallyfern_wire::channel::{Lock, Side};
use tallyfern_wire::deadlines::MAX_EXPIRY_BLOCKS;
use tallyfern_wire::limits::MAX_HOLDS;
use tallyfern_wire::phone::Rejection;
use tallyfern_wire::purse::{MAX_PURSE_NOTES, MAX_PURSES};
use tallyfern_wire::{Amount, PhoneId, Tag};

use crate::borrows::AdmittingHandler;
use crate::parts::payments::{Destination, Offered, Payment};
use crate::plan::TRUNK_RESERVE;

/// A trunk that fits a payment takes three times its amount from each relay, and more to flow.
const LARGEST_PART: Amount = 10;
/// With less to spare, a storm takes so many trunks, one after another, that it lasts over 30 s.
const SLACK_PART: Amount = 6;

impl AdmittingHandler<'_> {
    /// For a payment to one of the relay's own phones. Other letters do not count, or strangers could
    /// have it rejected.
    fn can_make_room(&mut self, offer: &Offered) -> bool {
        let face = offer.face;
        let room = || {
            let (payee, _) = offer.address()?.notice.open_for(&self.settings.link_keys, face)?;
            let record = self.channels.get(&self.channels.current(&payee)?)?;
            Some(record.channel.newest_state().balances.host)
        };
        let fits = self.utxos.can_spare(face.amount)
            || face.amount <= self.capacity().outside_phones() + room().unwrap_or(0);
        if !fits {
            self.liquidity.note_shortage(self.chain.height());
        }
        fits
    }

    fn held_for_peers(&self) -> Amount {
        self.settings.other_relays().map(|relay| self.payments.held_for(relay)).sum()
    }

    /// The relay's best estimate of whether it could forward `amount` beside all that it holds.
    /// A spent trunk gives its cap back (R11), so caps count.
    fn can_carry(&mut self, amount: Amount) -> bool {
        let held = self.held_for_peers() + self.payments.in_notes().amount;
        let owned = self.capacity().outside_phones().saturating_sub(TRUNK_RESERVE);
        let capacity = (owned - owned / SLACK_PART).max(self.capacity().spare_on_all_trunks());
        if held + amount > capacity / 2 {
            self.liquidity.note_shortage(self.chain.height());
        }
        held + amount <= capacity && amount <= capacity / LARGEST_PART
    }

    /// A record outlives what its payer knows of: its hold may lie in a close, or a peer may have yet to
    /// hear the outcome. So each close, and the ended payments, have room beside the open channel's.
    fn most_records_of(&self, payer: PhoneId) -> usize {
        (self.channels.closing(payer).count() + 2) * MAX_HOLDS
    }

    /// Its spend cannot be refused, so the room for that is judged now.
    fn has_room_for_note(&self, payer: PhoneId) -> bool {
        self.payments.unspent_notes_of(&payer) < MAX_PURSES * MAX_PURSE_NOTES
            && self.notes.may_lock_more(payer)
    }

    /// The hold that `offer` asks for, if the payer's `funds` and the relay's rules allow it.
    pub fn admit(
        &mut self,
        payer: PhoneId,
        channel: Tag,
        offer: impl Into<Offered>,
        funds: Amount,
    ) -> Result<Lock, Rejection> {
        let offer = offer.into();
        let (face, fee, own) = (offer.face, offer.fee, self.settings.id);
        let (payee_relay, is_note) = match offer.to {
            Destination::Payee(relay, _) => (relay, false),
            Destination::Purse(terms) => (terms.binding.map_or(own, |it| it.relay), true),
        };
        let (directory, height) = (&self.settings.directory, self.chain.lowest_tip());
        // A note may go to any relay.
        let largest = if is_note {
            self.settings.largest_on_trunk()
        } else {
            self.settings.largest_payment(payee_relay)
        };
        let open_payments = self.payments.count_of(&payer);
        let checks = [
            ((1..=largest).contains(&face.amount), Rejection::Amount),
            // A payment keeps the fee at which it was queued, which may be an earlier and higher one.
            (fee >= directory.least_fee(self.settings.id, face.amount, height), Rejection::Fee),
            (
                face.expiry >= height + self.settings.margins().cutoff_blocks(),
                Rejection::ExpiryTooNear,
            ),
            // The payer's reckoning of the height may run a little ahead.
            (
                face.expiry <= height + MAX_EXPIRY_BLOCKS + self.settings.margins().cutoff_blocks(),
                Rejection::ExpiryTooFar,
            ),
            (directory.relay(payee_relay).is_some(), Rejection::UnknownRelay),
            (!directory.status(own).has_ended(), Rejection::RetiredRelay),
            // A bound note names its invoice's relay, and follows its payee once it is spent.
            (is_note || !directory.status(payee_relay).has_ended(), Rejection::RetiredRelay),
            (self.payments.get(&face.hash).is_none(), Rejection::Duplicate),
            (self.mail.get(&face.hash).is_none(), Rejection::Duplicate),
            (!self.notes.has(&face.hash), Rejection::Duplicate),
            (face.amount.saturating_add(fee) <= funds, Rejection::Balance),
            (open_payments < self.most_records_of(payer), Rejection::TooManyHolds),
            (!is_note || self.has_room_for_note(payer), Rejection::TooManyHolds),
        ];
        checks.into_iter().try_for_each(|(passed, reason)| passed.then_some(()).ok_or(reason))?;
        let has_funds = match payee_relay == own && !is_note {
            true => self.can_make_room(&offer),
            false => self.can_carry(face.amount),
        };
        if !has_funds {
            return Err(Rejection::RelayFunds);
        }
        offer.address().inspect(|&it| self.payments.addresses_mut().keep(face.hash, it.clone()));
        let payment =
            Payment::proposed(payer, channel, offer, self.payments.is_crowded(&payer), own);
        let hold = Lock {
            hash: face.hash,
            amount: face.amount + fee,
            expiry: face.expiry,
            offered_by: Side::Guest,
        };
        self.payments.add(payment);
        Ok(hold)
    }
}
