//! Whether the relay takes a payment that a phone offers.

use tallyfern_wire::channel::{Lock, Side};
use tallyfern_wire::deadlines::MAX_EXPIRY_BLOCKS;
use tallyfern_wire::limits::MAX_HOLDS;
use tallyfern_wire::phone::Rejection;
use tallyfern_wire::purse::{MAX_PURSE_NOTES, MAX_PURSES};
use tallyfern_wire::{Amount, PhoneId, Tag};

use crate::borrows::AdmitOfferHandler;
use crate::parts::payments::{Destination, Inquiry, Offered, Payment};
use crate::plan::stake;

/// So often a payee's relay is asked about an offer, before that is rejected.
const MOST_INQUIRIES: u32 = 8;

pub(crate) enum Admitted {
    Hold(Lock),
    /// Its payee's relay must allow it first.
    IfAllowed(Box<Offered>),
}

impl AdmitOfferHandler<'_> {
    /// Gives the room that its payee lacks here, or `None` if the payee's relay must be asked.
    fn cover(&mut self, offer: &Offered) -> Result<Option<Amount>, Rejection> {
        let amount = offer.face.amount;
        if let Destination::Payee(relay, address) = &offer.to
            && *relay == self.settings.id
        {
            return self.keep_cover().allow_own(offer.face, &address.notice).map(Some);
        }
        let cover = self.position().cover();
        let next = cover.with_payment(amount);
        if next.unwrap_or(cover).is_tight() || amount > cover.free() / 2 {
            self.liquidity.note_shortage(self.chain.height());
        }
        next.ok_or(Rejection::RelayFunds)?;
        let is_stated = |relay, coming: Amount| {
            let statement = self.payments.statements().of(relay);
            statement.is_none_or(|it| amount <= it.largest && stake(amount, coming) <= it.intake)
        };
        let allowed = match (&offer.to, offer.inquiry) {
            (Destination::Purse(terms), _)
                if terms.binding.is_none_or(|it| is_stated(it.relay, amount)) =>
            {
                Ok(())
            }
            (&Destination::Payee(to, _), _)
                if is_stated(to, self.payments.held_for(to) + amount) =>
            {
                Ok(())
            }
            (_, Inquiry::Answered(answer)) => answer,
            // A relay that is down can deliver them in turn, as each brings its room's money back.
            (&Destination::Payee(to, _), Inquiry::Asked(times))
                if is_stated(to, amount)
                    && (times >= MOST_INQUIRIES || self.peers.link_to(to).is_none()) =>
            {
                Ok(())
            }
            (Destination::Payee(..), Inquiry::Asked(..MOST_INQUIRIES)) => return Ok(None),
            _ => Err(Rejection::RelayFunds),
        };
        allowed.map(|()| Some(0))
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
    ) -> Result<Admitted, Rejection> {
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
            (self.mail.with_hash(face.hash).next().is_none(), Rejection::Duplicate),
            (!self.notes.has(&face.hash), Rejection::Duplicate),
            (face.amount.saturating_add(fee) <= funds, Rejection::Balance),
            (open_payments < self.most_records_of(payer), Rejection::TooManyHolds),
            (!is_note || self.has_room_for_note(payer), Rejection::TooManyHolds),
        ];
        checks.into_iter().try_for_each(|(passed, reason)| passed.then_some(()).ok_or(reason))?;
        let Some(room_lacking) = self.cover(&offer)? else {
            return Ok(Admitted::IfAllowed(offer.into()));
        };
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
        self.payments.set_room_lacking(&face.hash, room_lacking);
        self.keep_cover().on_admitted(face.amount);
        Ok(Admitted::Hold(hold))
    }
}
