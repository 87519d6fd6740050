//! Whether the relay takes a payment that a phone offers.

use tallyfern_wire::channel::{Lock, Side};
use tallyfern_wire::deadlines::MAX_EXPIRY_BLOCKS;
use tallyfern_wire::limits::MAX_HOLDS;
use tallyfern_wire::phone::Rejection;
use tallyfern_wire::purse::{MAX_NOTES, NoteTerms};
use tallyfern_wire::{Amount, PhoneId, Tag};

use crate::borrows::AdmitOfferHandler;
use crate::parts::payments::{Destination, Inquiry, Offered, Payment};
use crate::plan::{Cover, Outflow, Size, stake};

/// So often a payee's relay is asked about an offer, before that is rejected. That outlasts a
/// failover and a lost site.
const MOST_INQUIRIES: u32 = 20;

pub(crate) enum Admitted {
    Hold(Lock),
    /// Its payee's relay must allow it first.
    IfAllowed(Box<Offered>),
}

impl AdmitOfferHandler<'_> {
    /// Gives the room that its payee lacks here, and the cover with the payment. `None` if the
    /// payee's relay must be asked.
    fn cover(&mut self, offer: &Offered) -> Result<Option<(Amount, Cover)>, Rejection> {
        let amount = offer.face.amount;
        let outflows = match &offer.to {
            Destination::Payee(relay, address) if *relay == self.settings.id => {
                return self.keep_cover().allow_own(offer.face, &address.notice).map(Some);
            }
            &Destination::Payee(relay, _) => {
                [0, amount].map(|it| self.position().outflow(relay, it))
            }
            Destination::Purse(_) => [0, amount].map(|it| self.position().outflow_in_notes(it)),
        };
        let cover = self.keep_cover().cover();
        let next = cover.with_payment(outflows).filter(|it| it.carries(amount));
        if next.is_none_or(|it| it.is_tight()) {
            self.liquidity.note_shortage(self.chain.height());
        }
        let next = next.ok_or(Rejection::RelayFunds)?;
        let is_stated = |relay| {
            let all = self.payments.held_for(relay) + self.payments.in_notes_bound_at(relay);
            let statement = self.payments.statements().of(relay);
            statement
                .is_some_and(|it| amount <= it.largest && stake(amount, all + amount) <= it.intake)
        };
        let allowed = match (&offer.to, offer.inquiry) {
            (Destination::Purse(terms), _)
                if terms
                    .binding
                    .is_none_or(|it| it.relay == self.settings.id || is_stated(it.relay)) =>
            {
                Ok(())
            }
            (&Destination::Payee(to, _), _) if is_stated(to) => Ok(()),
            (_, Inquiry::Answered(answer)) => answer,
            (Destination::Payee(..), Inquiry::Asked(..MOST_INQUIRIES)) => return Ok(None),
            _ => Err(Rejection::RelayFunds),
        };
        allowed.map(|()| Some((0, next)))
    }

    /// A record outlives what its payer knows of: its hold may lie in a close, or a peer may have yet to
    /// hear the outcome. So each close, and the ended payments, have room beside the open channel's.
    fn most_records_of(&self, payer: PhoneId) -> usize {
        (self.channels.closing(payer).count() + 2) * MAX_HOLDS
    }

    /// One sale can take a whole purse, and goes as one payment. So a note is judged as the payment
    /// that its purse would then be.
    fn check_purse(
        &mut self,
        payer: PhoneId,
        terms: NoteTerms,
        note: Amount,
    ) -> Result<(), Rejection> {
        let notes = Vec::from_iter(self.payments.notes_in(payer, terms.purse).chain([note]));
        let (sum, on_trunk) = (notes.iter().sum::<Amount>(), Size::as_one(notes.into_iter()));
        let statement = terms.binding.and_then(|it| self.payments.statements().of(it.relay));
        let largest = statement.map_or(self.settings.max_room, |it| it.largest);
        if sum > largest || on_trunk > self.settings.most_on_trunk() {
            return Err(Rejection::Amount);
        }
        let [before, after] = [0, note].map(|it| self.position().outflow_in_notes(it));
        let as_one = Outflow { largest: on_trunk.max(after.largest), ..after };
        let cover = self.keep_cover().cover();
        let is_carried = cover.carries(sum)
            && cover.with_payment([before, as_one]).is_some()
            && statement.is_none_or(|it| stake(on_trunk, sum) <= it.intake);
        if !is_carried {
            self.liquidity.note_shortage(self.chain.height());
        }
        is_carried.then_some(()).ok_or(Rejection::RelayFunds)
    }

    /// Its spend cannot be refused, so the room for that is judged now. A bound purse is locked
    /// twice while it is renewed.
    fn has_room_for_note(&self, payer: PhoneId) -> bool {
        self.payments.unspent_notes_of(&payer) < 2 * MAX_NOTES && self.notes.may_lock_more(payer)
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
        let counted_in = self.limits().check_offer(payer, &offer)?;
        if let Destination::Purse(terms) = offer.to {
            self.check_purse(payer, terms, face.amount)?;
        }
        let Some((room_lacking, cover)) = self.cover(&offer)? else {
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
        self.payments.add(payment.counting_in(counted_in));
        self.payments.set_room_lacking(&face.hash, room_lacking);
        self.keep_cover().promise(cover);
        Ok(Admitted::Hold(hold))
    }
}
