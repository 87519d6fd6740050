//! Taking a buyer's notes with no coverage.

use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::payment::Face;
use tallyfern_wire::purse::{Funded, MAX_AWAITED_NOTES, SealedTender, Tender};
use tallyfern_wire::sale::OrderName;
use tallyfern_wire::{Amount, PaymentHash};

use crate::borrows::AcceptProofHandler;
use crate::io::Event;
use crate::parts::purse::till::Taking;
use crate::records::accepted::{AcceptError, Accepted};
use crate::records::incoming::Incoming;
use crate::records::life::Span;

impl AcceptProofHandler<'_> {
    pub fn accept_notes<E: From<AcceptError>>(
        &mut self,
        code: &SealedTender,
        least: Option<Span>,
        is_stored: impl FnMut(&PaymentHash) -> Result<bool, E>,
        towards: impl FnMut(&OrderName) -> Result<Vec<Incoming>, E>,
    ) -> Result<Accepted, E> {
        let (tender, Funded { payments, assignment, is_key_known }) = self.check_tender(code)?;
        let signed = (tender.backing.height(), AcceptError::PurseBeforeRestore);
        let (mut notes, now) = self.judge(payments, signed, least, is_stored, towards)?;
        // Only the relay that a bound note names has reserved its hash.
        let is_reserved = tender.is_bound && tender.payee_relay == self.relays.relay;
        let is_confirmed = is_reserved && is_key_known;
        let amounts = Vec::from_iter(notes.iter().map(|it| it.face.amount));
        let amount: Amount = amounts.iter().sum();
        let (cap, unconfirmed) = (self.till.cap, self.accepted.awaited(self.incoming, false));
        if !is_confirmed && unconfirmed.saturating_add(amount) > cap {
            let over_cap = AcceptError::OverCap { amount, unconfirmed, cap };
            return Err(if is_reserved { AcceptError::OtherKey } else { over_cap }.into());
        }
        // Its relay holds it to the limit that the lost phone had heard of.
        if self.recovery.generation > 0 && !self.money().knows_limit_of_sales() {
            return Err(AcceptError::NotReady.into());
        }
        let awaited = unconfirmed.saturating_add(self.accepted.awaited(self.incoming, true));
        self.money().check_sale(amount.saturating_add(awaited)).map_err(AcceptError::Barred)?;
        self.check_promise(&notes, is_confirmed)?;
        for note in &mut notes {
            note.is_confirmed = is_confirmed;
            _ = self.accepted.add(note.clone(), now);
        }
        let largest = notes.pop().expect("a tender has notes");
        let Accepted { face: Face { hash, expiry, .. }, .. } = largest;
        let collect_by_ms = largest.first_deadline.unix_ms();
        let memo = largest.memo.clone();
        self.till.take(Taking {
            assignment,
            amounts,
            memo: memo.clone(),
            expiry,
            is_answered: false,
        });
        self.effects.emit(match is_confirmed {
            true => Event::Accepted { hash, amount, memo, collect_by_ms },
            false => Event::Funded { hash, amount, memo, collect_by_ms },
        });
        Ok(Accepted { face: Face { amount, ..largest.face }, ..largest })
    }

    /// The last check: her relay must be sure to deliver the sale. It has coins for bound notes from
    /// their backing on. Open ones take her float.
    fn check_promise(&mut self, notes: &[Accepted], is_confirmed: bool) -> Result<(), AcceptError> {
        let awaited = self.till.takings.iter().flat_map(|it| it.assignment.hashes());
        let is_awaited =
            |hash: &_| self.accepted.get(hash).is_some() && self.incoming.get(hash).is_none();
        if awaited.filter(is_awaited).count() + notes.len() > MAX_AWAITED_NOTES {
            return Err(AcceptError::TooManyNotes);
        } else if is_confirmed {
            return Ok(());
        }
        let (home, awaited) =
            (self.channels.home.as_ref(), self.accepted.awaited(self.incoming, false));
        let expiry = notes.iter().map(|it| it.face.expiry).max().unwrap_or(0);
        let amount = notes.iter().map(|it| it.face.amount).sum();
        let left = self.till.promised(home, expiry, awaited);
        (amount <= left).then_some(()).ok_or(AcceptError::OverFloat { amount, left })?;
        let float = self.till.float_in(home).map_or(0, |it| it.left);
        self.till.lower_float_to(float.saturating_sub(amount));
        Ok(())
    }

    fn check_tender(&self, code: &SealedTender) -> Result<(Tender, Funded), AcceptError> {
        let (seed, own) = (&self.settings.seed, self.relays.relay);
        let (payee, key) = (Invoice::new(self.directory, own, seed).payee, seed.payment_key());
        let tender = code.open(&key)?;
        let funded = tender.check((&payee, &key), self.directory)?;
        let Tender { purse, payee_relay, .. } = tender;
        if self.directory.status(purse.relay).has_ended() {
            Err(AcceptError::OutOfReach(purse.relay))
        } else if payee_relay != own && !self.relays.past_relays.contains(&payee_relay) {
            Err(AcceptError::OutOfReach(payee_relay))
        } else if !tender.is_bound && self.till.was_cheated_by(purse.key) {
            Err(AcceptError::KnownCheat)
        } else {
            Ok((tender, funded))
        }
    }
}
