//! Whether the relay takes a payment that a phone offers.

use tallyfern_wire::channel::{Lock, Side};
use tallyfern_wire::credit::Credit;
use tallyfern_wire::deadlines::MAX_EXPIRY_BLOCKS;
use tallyfern_wire::limits::MAX_HOLDS;
use tallyfern_wire::phone::Rejection;
use tallyfern_wire::purse::MAX_NOTES;
use tallyfern_wire::{Amount, ConnectionId, PhoneId, RelayId, Tag};

use super::keep_cover::Fit;
use crate::borrows::AdmitOfferHandler;
use crate::parts::payments::{Destination, Offered, Payment};
use crate::plan::{Cover, Outflow, Size};
use crate::timing::{CREDIT_PATIENCE_MS, INQUIRY_MS};

/// So often an offer waits for credit, before it is rejected.
const MOST_INQUIRIES: u32 = (CREDIT_PATIENCE_MS / INQUIRY_MS) as u32;

pub(crate) enum Admitted {
    Hold(Lock),
    /// Its payee's relay must grant this draw first. With none, this relay's own credit must come back.
    Later(Box<Offered>, Option<Credit>),
}

/// What an offer may be a part of. One sale can take a whole purse, and goes as one payment.
#[derive(Clone, Copy)]
struct Whole {
    sum: Amount,
    on_trunk: Amount,
}

impl AdmitOfferHandler<'_> {
    fn whole(&self, payer: PhoneId, offer: &Offered) -> Whole {
        let amount = offer.face.amount;
        let Destination::Purse(terms) = offer.to else {
            return Whole { sum: amount, on_trunk: amount };
        };
        let notes = Vec::from_iter(self.payments.notes_in(payer, terms.purse).chain([amount]));
        Whole { sum: notes.iter().sum(), on_trunk: Size::as_one(notes.into_iter()) }
    }

    /// The other relay that must have set coins aside. A note that is bound to an ended one follows its payee.
    fn creditor(&self, offer: &Offered) -> Option<RelayId> {
        let has_ended = |relay| self.settings.directory.status(relay).has_ended();
        offer.payees_relay().filter(|&it| it != self.settings.id && !has_ended(it))
    }

    /// Whether the payee's relay would top any channel up for it. Or else its payee must have the room.
    fn is_within_settings(&self, offer: &Offered, whole: Whole) -> bool {
        let most = match self.creditor(offer) {
            Some(relay) => self.payments.most_for(relay).unwrap_or(Amount::MAX),
            None => self.settings.max_room,
        };
        whole.sum <= most
            && (offer.address().is_some() || whole.on_trunk <= self.settings.most_on_trunk())
    }

    /// Whether this relay's own coins cover it.
    fn fit(&mut self, offer: &Offered, whole: Whole) -> Fit {
        let amount = offer.face.amount;
        let [before, after] = match offer.to {
            Destination::Payee(relay, ref address) if relay == self.settings.id => {
                return self.keep_cover().fit_own(offer.face, &address.notice);
            }
            Destination::Payee(relay, _) => {
                [0, amount].map(|it| self.position().outflow(relay, it))
            }
            Destination::Purse(_) => [0, amount].map(|it| self.position().outflow_in_notes(it)),
        };
        let as_one = Outflow { largest: whole.on_trunk.max(after.largest), ..after };
        self.keep_cover().fit(|cover: Cover| {
            cover.with_payment([before, as_one]).filter(|it| it.carries(whole.sum))?;
            cover.with_payment([before, after])
        })
    }

    pub fn ask_for_credit(&mut self, connection: ConnectionId, offer: &Offered, draw: Credit) {
        if let Some(relay) = self.creditor(offer) {
            self.keep_cover().ask(relay, connection.0, offer, draw);
        }
    }

    /// A record outlives what its payer knows of: its hold may lie in a close, or a peer may have yet to
    /// hear the outcome. So each close, and the ended payments, have room beside the open channel's.
    fn most_records_of(&self, payer: PhoneId) -> usize {
        (self.channels.closing(payer).count() + 2) * MAX_HOLDS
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
        let (whole, creditor) = (self.whole(payer, &offer), self.creditor(&offer));
        let is_usual = self.is_within_settings(&offer, whole);
        (is_usual || !is_note).then_some(()).ok_or(Rejection::Amount)?;
        let draw = Credit { largest: whole.on_trunk, ..Credit::payment(face.amount) };
        let has_credit = creditor.is_none_or(|it| {
            self.payments.credit_left(it).holds(draw) && (is_usual || offer.inquiry.is_allowed)
        });
        if let Some(reason) = offer.inquiry.refusal.filter(|_| !has_credit) {
            return Err(reason);
        }
        let is_absent = |it| !has_credit && self.peers.is_long_absent(it, self.context.now_ms);
        let may_wait = offer.inquiry.times < MOST_INQUIRIES && !creditor.is_some_and(is_absent);
        if offer.inquiry.is_behind && may_wait && creditor.is_none() {
            return Ok(Admitted::Later(offer.into(), None));
        }
        let cover = match self.fit(&offer, whole) {
            Fit::Now(cover) if has_credit => cover,
            Fit::Now(_) if may_wait => return Ok(Admitted::Later(offer.into(), Some(draw))),
            Fit::Soon if may_wait => return Ok(Admitted::Later(offer.into(), None)),
            _ if !is_usual && creditor.is_none() => return Err(Rejection::Amount),
            _ => return Err(Rejection::RelayFunds),
        };
        if cover.is_tight() {
            self.liquidity.note_shortage(self.chain.height());
        }
        let purse_size = creditor.filter(|_| is_note).map(|_| whole.on_trunk);
        offer.address().inspect(|&it| self.payments.addresses_mut().keep(face.hash, it.clone()));
        let payment =
            Payment::proposed(payer, channel, offer, self.payments.is_crowded(&payer), own);
        let hold = Lock {
            hash: face.hash,
            amount: face.amount + fee,
            expiry: face.expiry,
            offered_by: Side::Guest,
        };
        self.payments.add(payment.counting_in(counted_in).in_a_purse(purse_size));
        self.keep_cover().promise(cover);
        creditor.inspect(|&relay| self.keep_cover().report_if_low(relay));
        Ok(Admitted::Hold(hold))
    }
}
