//! Taking a payment on its proof, with no coverage, and following it until it has arrived.

mod notes;
mod reckoning;

use std::collections::BTreeSet;

use tallyfern_wire::payment::ticket::{PaymentTicket, ProvedTicket};
use tallyfern_wire::payment::{Face, Note};
use tallyfern_wire::sale::OrderName;
use tallyfern_wire::{Height, PaymentHash};

use self::reckoning::Estimate;
use crate::borrows::AcceptProofHandler;
use crate::parts::payer::early::LastHeight;
use crate::records::accepted::{AcceptError, Accepted, USUAL_LEAST_BLOCKS};
use crate::records::coins::Wish;
use crate::records::incoming::{Incoming, IncomingStage};
use crate::records::life::Span;
use crate::records::repeats::{is_paid, kept_key, paid_key};

impl AcceptProofHandler<'_> {
    /// `least` is the time that must be left to collect. `is_stored` is as for `Wallet::poll`.
    pub fn accept_ticket<E: From<AcceptError>>(
        &mut self,
        ticket: &PaymentTicket,
        least: Option<Span>,
        is_stored: impl FnMut(&PaymentHash) -> Result<bool, E>,
        towards: impl FnMut(&OrderName) -> Result<Vec<Incoming>, E>,
    ) -> Result<Accepted, E> {
        let ProvedTicket { face, note, promise, .. } = self.check_ticket(ticket)?;
        let signed = (promise.height(), AcceptError::BeforeRestore);
        let (mut sale, now) = self.judge(vec![(face, note)], signed, least, is_stored, towards)?;
        self.effects.emit(self.accepted.add(sale[0].clone(), now));
        Ok(sale.remove(0))
    }

    fn check_ticket(&self, ticket: &PaymentTicket) -> Result<ProvedTicket, AcceptError> {
        let proved = ticket.check(&self.settings.seed, self.directory)?;
        let ProvedTicket { invoice_relay, promise, .. } = proved;
        self.check_readiness()?;
        let own = self.relays.relay;
        // A payment follows its payee only from a relay that the payee has left.
        let is_in_reach = match invoice_relay == own {
            true => promise.payee_relay() == own,
            false => self.relays.past_relays.contains(&invoice_relay),
        };
        match self.directory.status(promise.by()).has_ended() {
            true => Err(AcceptError::OutOfReach(promise.by())),
            false if is_in_reach => Ok(proved),
            false => Err(AcceptError::OutOfReach(promise.payee_relay())),
        }
    }

    fn check_readiness(&self) -> Result<(), AcceptError> {
        self.ownership.check_writer()?;
        let lacks_history = self.recovery.restore.is_some()
            || self.diary.is_history_unread(self.recovery.unasked.is_empty());
        let keeps_channel = self.channels.usable_home().is_some() || self.funds.stays;
        let is_leaving = matches!(self.funds.wish, Some(Wish::Leave { .. }));
        if keeps_channel && !is_leaving && !lacks_history {
            Ok(())
        } else {
            Err(AcceptError::NotReady)
        }
    }

    /// Gives one sale's payments and the height, if all may be accepted. A relay had signed for them at `signed_at`.
    pub(super) fn judge<E: From<AcceptError>>(
        &mut self,
        sale: Vec<(Face, Note)>,
        (signed_at, if_before_restore): (Height, AcceptError),
        least: Option<Span>,
        mut is_stored: impl FnMut(&PaymentHash) -> Result<bool, E>,
        towards: impl FnMut(&OrderName) -> Result<Vec<Incoming>, E>,
    ) -> Result<(Vec<Accepted>, LastHeight), E> {
        self.check_readiness()?;
        for (Face { hash, .. }, _) in &sale {
            self.check_is_new(hash)?;
            if has_line(hash, &mut is_stored)? {
                return Err(AcceptError::Collected.into());
            }
        }
        self.check_orders(&sale, signed_at, towards)?;
        // What the lost phone accepted with no coverage, it could tell nobody.
        if self.recovery.generation > 0 && Some(signed_at) <= self.recovery.restored_at() {
            return Err(if_before_restore.into());
        }
        if !self.accepted.has_room_for(sale.len()) {
            return Err(AcceptError::TooMany.into());
        }
        let now = self.reckon(signed_at).ok_or(AcceptError::Clock)?;
        let timed = sale.into_iter().map(|(face, note)| self.timed(face, note, now, least));
        Ok((timed.collect::<Result<_, _>>()?, now.to_keep()))
    }

    fn check_orders<E: From<AcceptError>>(
        &self,
        sale: &[(Face, Note)],
        signed_at: Height,
        mut towards: impl FnMut(&OrderName) -> Result<Vec<Incoming>, E>,
    ) -> Result<(), E> {
        for bill in sale.iter().filter_map(|(_, note)| note.slip.bill()) {
            let parts = sale.iter().filter(|(_, note)| note.slip.bill() == Some(bill));
            if parts.map(|(face, _)| face.amount).fold(0, u64::saturating_add) < bill.amount() {
                return Err(AcceptError::PartOfOrder.into());
            }
            if self.accepted.may_have_declined(signed_at) {
                return Err(AcceptError::MayBeDeclined.into());
            }
            let is_own = |hash| sale.iter().any(|(face, _)| face.hash == hash);
            self.takings().of(bill, towards(bill.order())?).check_room(is_own)?;
        }
        Ok(())
    }

    fn check_is_new(&self, hash: &PaymentHash) -> Result<(), AcceptError> {
        if let Some(known) = self.accepted.get(hash) {
            let now = self.reckon(0).map_or(self.context.date(), Estimate::date);
            let ago_ms = now.ms_since(known.accepted_at);
            return Err(AcceptError::AcceptedBefore { ago: Span::from_seconds(ago_ms / 1000) });
        }
        let is_claimed = self.incoming.get(hash).is_some()
            || self.incoming.finished().any(|got| got.face.hash == *hash);
        if is_claimed { Err(AcceptError::Collected) } else { Ok(()) }
    }

    fn timed(
        &self,
        face: Face,
        Note { memo, slip, .. }: Note,
        now: Estimate,
        least: Option<Span>,
    ) -> Result<Accepted, AcceptError> {
        let span = |blocks| Span::of_blocks(blocks, self.directory.block_ms);
        let cutoff = self.directory.margins.cutoff(face.expiry);
        let left = span(cutoff.saturating_sub(now.height()));
        let least = least.unwrap_or(span(USUAL_LEAST_BLOCKS)).max(Span::from_seconds(1));
        if left < least {
            return Err(AcceptError::TooLate { left, least });
        }
        Ok(Accepted {
            face,
            memo,
            slip,
            accepted_at: now.date(),
            first_deadline: now.date_of(cutoff, self.directory.block_ms),
            is_confirmed: true,
            is_clock_unchecked: !now.is_measured(),
        })
    }

    /// Awaits the tickets that a lost phone had accepted, and gives up those that it had ended.
    pub fn follow_recalled_tickets<E>(
        &mut self,
        mut is_stored: impl FnMut(&PaymentHash) -> Result<bool, E>,
    ) -> Result<(), E> {
        let mut recalled = self.effects.take_recalled_tickets();
        recalled.retain(|hash, told| told.is_some() != self.accepted.get(hash).is_some());
        if recalled.is_empty() {
            return Ok(());
        }
        let unstored = self.incoming.iter().chain(self.incoming.finished());
        let paid = unstored.filter(|got| got.is_received() || is_paid(got));
        let paid = BTreeSet::from_iter(paid.map(|got| got.face.hash));
        for (hash, told) in recalled {
            let is_collected = paid.contains(&hash) || has_line(&hash, &mut is_stored)?;
            match told {
                Some(accepted) if !is_collected => self.accepted.await_again(accepted),
                None if is_collected => drop(self.accepted.end(hash, None)),
                None if self.incoming.get(&hash).is_none() => {
                    self.effects.emit_all(self.accepted.end(hash, None))
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Last in a turn, while it still has the payments that it has finished.
    pub fn follow_accepted(&mut self) {
        for (_, got, _) in self.incoming.changes(false) {
            if got.stage == IncomingStage::Received || is_paid(got) {
                self.effects.emit_all(self.accepted.end(got.face.hash, Some(got.face)));
            }
        }
        self.accepted.forget_releases(|it| self.incoming.get(&it.hash).is_some());
        let is_informed = self.ownership.check_writer().is_ok() && !self.diary.is_unread();
        let height = self.heights().height().map(|it| it.low).or(self.chain.covered_tip());
        let Some(height) = height.filter(|_| is_informed) else { return };
        self.accepted.forget_releases(|it| height > it.expiry);
        // A close may yet bring a claim lock to light, which is paid on chain.
        let last_chance = |face: Face| match self.channels.is_closing() {
            true => face.expiry,
            false => self.directory.margins.last_deadline(face.expiry),
        };
        let is_missed =
            |it: &Face| height > last_chance(*it) && self.incoming.get(&it.hash).is_none();
        for face in Vec::from_iter(self.accepted.iter().map(|it| it.face).filter(is_missed)) {
            let now = LastHeight::new(height, self.context.clocks(), self.context.date());
            self.effects.emit_all(self.accepted.miss(face.hash, now));
        }
        if self.heights().height().is_some() {
            self.accepted.forget_reckoning(height);
        }
    }
}

/// Whether the stored history has the payment as received, or with its money kept.
fn has_line<E>(
    hash: &PaymentHash,
    mut is_stored: impl FnMut(&PaymentHash) -> Result<bool, E>,
) -> Result<bool, E> {
    Ok(is_stored(hash)? || is_stored(&kept_key(hash))? || is_stored(&paid_key(hash))?)
}
