//! The calls for a sale with little coverage: cancelling, tickets and accepting.

use std::collections::BTreeSet;

use tallyfern_wire::PaymentHash;
use tallyfern_wire::deadlines::DEFAULT_EXPIRY_BLOCKS;
use tallyfern_wire::payment::ticket::PaymentTicket;
use tallyfern_wire::sale::OrderName;

use crate::records::accepted::{AcceptError, Accepted, USUAL_LEAST_BLOCKS};
use crate::records::calendar::Date;
use crate::records::clocks::Boot;
use crate::records::custody::ReadOnly;
use crate::records::handling::{Handling, Wishes};
use crate::records::incoming::Incoming;
use crate::records::life::Span;
use crate::records::outgoing::Outgoing;
use crate::wallet::Wallet;

impl Wallet {
    /// Whether payments are coming in. On a narrow link, other calls may time out behind them.
    pub fn is_collecting(&self) -> bool {
        let is_restored = |line| self.parts.channels.is_restored_line(line);
        self.parts.link.session().is_some_and(|it| {
            !it.inbox.is_empty() || self.parts.incoming.has_unfinished_claims(is_restored)
        })
    }

    /// It changes nothing in a payment that has ended. [`crate::Outgoing::ticket`] gives the ticket.
    pub fn wish(&mut self, id: u64, wishes: Wishes) -> Result<(), ReadOnly> {
        self.check_writer()?;
        self.parts
            .outgoing
            .handle(|it| it.id == id && it.is_undecided() && !it.is_note(), |it| it.wish(wishes));
        Ok(())
    }

    /// These new orders wait for the pass's limit for a day, where others are rejected.
    pub fn let_outwait_pass(&mut self, ids: &BTreeSet<u64>) {
        let is_named = |it: &Outgoing| ids.contains(&it.id) && it.is_queued();
        self.parts.outgoing.handle(
            |it| is_named(it) && !it.handling.may_outwait_pass(),
            Handling::let_outwait_pass,
        );
    }

    /// Whether the relay has been asked for a ticket, and is still waited for.
    pub fn awaits_tickets(&self) -> bool {
        self.parts.link.session().is_some_and(|it| it.promises.awaited_until_ms().is_some())
    }

    /// A payment that has never been offered is stopped in the next turn, and any other under
    /// coverage, unless its relay has saved it first. `Event::Rejected` follows once towers have that.
    pub fn cancel(&mut self, id: u64) -> Result<(), ReadOnly> {
        self.parts.cancel_payment().cancel(id)
    }

    /// See [`crate::Outgoing::is_cancelling`].
    pub fn is_cancelling(&self, id: u64) -> bool {
        self.parts.outgoing.cancelling(true).any(|(_, sent)| sent.id == id)
    }

    /// Tells what the boot clock reads at `now_ms`. Call it before the first turn, and whenever the
    /// wall clock may have been set. Without it, all that is accepted has `is_clock_unchecked`.
    pub fn set_boot(&mut self, now_ms: u64, boot: Boot) {
        self.parts.context.set_boot(now_ms, boot);
    }

    /// Takes a payment on its ticket, with or without coverage. `least` is the time that must be left
    /// to collect it, by default 10,800 blocks and what this wallet asks for beyond a day. `is_received`
    /// is as for [`Self::poll`], and `towards` as for [`Self::sort_order_payments`].
    pub fn accept<E: From<AcceptError>>(
        &mut self,
        now_ms: u64,
        ticket: &PaymentTicket,
        least: Option<Span>,
        is_received: impl FnMut(&PaymentHash) -> Result<bool, E>,
        towards: impl FnMut(&OrderName) -> Result<Vec<Incoming>, E>,
    ) -> Result<Accepted, E> {
        self.parts.context.set_time(now_ms);
        let least = least.or_else(|| self.least_for_tickets());
        self.parts.accept_proof().accept_ticket(ticket, least, is_received, towards)
    }

    /// A payee that asks for over a day allows a ticket to be as old as any other payee does.
    fn least_for_tickets(&self) -> Option<Span> {
        let asked = self.profile().blocks_to_collect?.min(self.directory().longest_collect());
        let blocks = USUAL_LEAST_BLOCKS + asked.checked_sub(DEFAULT_EXPIRY_BLOCKS)?;
        Some(Span::of_blocks(blocks, self.directory().block_ms))
    }

    /// The wallet must reach its relay before then. No setting of the device's clock changes it.
    pub fn collect_by(&self, accepted: &Accepted) -> Date {
        let cutoff = self.directory().margins.cutoff(accepted.face.expiry);
        self.date_of_block(cutoff).unwrap_or(accepted.first_deadline)
    }

    /// Those that have yet to arrive, the most urgent first.
    pub fn accepted(&self) -> Vec<&Accepted> {
        let is_awaited = |it: &&Accepted| self.parts.incoming.get(&it.face.hash).is_none();
        let mut all = Vec::from_iter(self.parts.accepted.iter().filter(is_awaited));
        all.sort_by_key(|it| it.face.expiry);
        all
    }
}
