//! A sale with little coverage: cancelling, tickets and accepting. See `docs/guides/stall.md`.

use std::time::Duration;

use tallyfern_wire::payment::ticket::PaymentTicket;
use tallyfern_wire::phone::Rejection;
use tallyfern_wire::purse::SealedTender;

use super::store::Extras;
use super::{Error, PaymentStatus, Phone, Store};
use crate::{
    AcceptError, Accepted, Direction, Event, Order, Outgoing, OutgoingStage, PurseError, Span,
    Wallet, Wishes,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cancellation {
    /// No money has moved, and none will.
    Cancelled,
    /// It had ended for this other reason. No money has moved.
    Rejected(Rejection),
    /// This phone will never send it, and its money is free. A restore would not know that until
    /// a sync or [`Phone::store_pages`] has told the towers.
    Cancelling,
    /// Its relay may have had the offer. The next sync cancels it, unless it was saved already.
    Undecided,
}

/// Why a payment has no ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoTicket {
    #[error("only a saved payment has a ticket, and this one is {}", .0.name())]
    NotSaved(PaymentStatus),
    #[error(
        "the payment is saved, but its ticket has not come. That takes coverage, both its relays, and an \
         amount that could be paid to any relay"
    )]
    Unfetched,
    #[error(
        "the payment is from before a restore, which has not found its ticket. It is still paid"
    )]
    Restored,
    #[error("the payment was made from the purse. Give that order again to see its code")]
    InNotes,
}

impl NoTicket {
    /// Whether [`Phone::want_ticket`] and a sync may bring it.
    pub fn may_come(self) -> bool {
        matches!(self, Self::NotSaved(PaymentStatus::Queued) | Self::Unfetched)
    }
}

impl Store {
    fn known_order(&self, id: u64) -> Result<Outgoing, Error> {
        match self.sure_order(id)?.map(|entry| entry.payment.direction) {
            Some(Direction::Outgoing(sent)) => Ok(*sent),
            _ => Err(Error::UnknownPayment(id)),
        }
    }

    /// What the payer shows its payee. It needs no coverage.
    pub fn ticket(&self, id: u64) -> Result<PaymentTicket, Error> {
        let sent = self.known_order(id)?;
        let cause = match sent.ticket() {
            _ if sent.stage != OutgoingStage::Saved => NoTicket::NotSaved(sent.status()),
            Some(ticket) => return Ok(ticket),
            None if sent.is_note() => NoTicket::InNotes,
            None if sent.payee.is_none() => NoTicket::Restored,
            None => NoTicket::Unfetched,
        };
        Err(cause.into())
    }
}

impl Phone {
    /// As [`Self::pay`].
    pub fn pay_with(&mut self, order: Order, wishes: Wishes) -> Result<Outgoing, Error> {
        let id = order.id;
        self.queue(vec![order])?;
        self.queue_wishes(id, wishes)?;
        self.store_order()?;
        self.store.known_order(id)
    }

    /// For a payment that has not ended. As with [`Self::queue`], they are stored by the next turn.
    pub fn queue_wishes(&mut self, id: u64, wishes: Wishes) -> Result<(), Error> {
        if wishes == Wishes::default() { Ok(()) } else { Ok(self.wallet.wish(id, wishes)?) }
    }

    /// For a payment that was made with no wish for a ticket. A sync then brings it.
    pub fn want_ticket(&mut self, id: u64) -> Result<(), Error> {
        self.queue_wishes(id, Wishes { ticket: true, send_within: None })?;
        self.finish_turn()
    }

    /// Calls off a payment that is not saved, with or without coverage. It is safe to repeat.
    pub fn cancel(&mut self, id: u64) -> Result<Cancellation, Error> {
        self.wallet.cancel(id)?;
        self.finish_turn()?;
        let sent = self.store.known_order(id)?;
        match sent.stage {
            OutgoingStage::Rejected(Rejection::Cancelled) => Ok(Cancellation::Cancelled),
            OutgoingStage::Rejected(reason) => Ok(Cancellation::Rejected(reason)),
            _ if sent.is_cancelling() => Ok(Cancellation::Cancelling),
            OutgoingStage::Queued => Ok(Cancellation::Undecided),
            _ if self.wallet.parts.purses.may_withhold(id) => {
                Err(PurseError::OnlyWithheld(id).into())
            }
            stage => Err(Error::TooLateToCancel(stage.into())),
        }
    }

    /// Gives towers the diary's unwritten pages, as after a cancel, and goes offline. It calls no
    /// relay, so nothing leaves the outbox. See [`crate::Wallet::is_diary_stored`].
    pub async fn store_pages(
        &mut self,
        budget: Duration,
        on_event: impl FnMut(Event),
    ) -> Result<(), Error> {
        let is_over = |it: &Self| {
            !it.wallet.parts.backups().has_pages_to_store()
                || it.wallet.parts.backups().is_link_needed()
        };
        self.go_offline().await;
        if is_over(self) {
            return Ok(());
        }
        self.wallet.parts.context.set_for_pages(true);
        self.start_coverage();
        // Unlike `run_until`, it takes no further step of a `leave`.
        let work = async {
            self.finish_turn()?;
            while !is_over(self) {
                self.next_turn().await?;
            }
            Ok(())
        };
        let ran = tokio::time::timeout(budget, work).await.unwrap_or(Ok(()));
        self.take_events().for_each(on_event);
        self.go_offline().await;
        ran
    }

    /// As [`Self::accept`]. What `receipt` gives is stored in the same write, so a caller that is
    /// killed finds it in [`Store::last_receipt`] exactly if the payment was accepted.
    pub fn accept_with_receipt(
        &mut self,
        code: &str,
        least: Option<Span>,
        receipt: impl FnOnce(&Wallet, &Accepted) -> Vec<u8>,
    ) -> Result<(), Error> {
        self.finish_turn()?;
        let accepted = self.without_storing(|it| it.accept(code, least))?;
        let receipt = Some(receipt(&self.wallet, &accepted));
        match self.finish_turn_with(Extras { receipt, ..Extras::default() }) {
            // As in `store_order`: it is in the file.
            Err(_) if self.mark_failure.is_some() => Ok(()),
            stored => stored,
        }
    }

    /// Takes a payment on the code that its payer shows, with or without coverage. It is on the disk
    /// when this returns, and the same payment is refused from then on. See [`crate::Wallet::accept`].
    pub fn accept(&mut self, code: &str, least: Option<Span>) -> Result<Accepted, Error> {
        if SealedTender::is_in(code) {
            return self.accept_notes(&code.parse().map_err(AcceptError::Notes)?, least);
        }
        let ticket: PaymentTicket = code.parse().map_err(AcceptError::from)?;
        // The device may have slept, or its clock have been set, since the last turn.
        self.finish_turn()?;
        let is_received = |hash: &_| self.store.has_received(hash);
        let accepted =
            self.wallet.accept(self.clock.unix_ms(), &ticket, least, is_received, |order| {
                self.store.payments_towards(order)
            })?;
        self.store_order().map(|()| accepted)
    }
}
