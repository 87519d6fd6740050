//! What buyers and traders do at a stall.

use tallyfern_wallet::{AcceptError, Accepted, Direction, Span, Wishes};
use tallyfern_wire::payment::ticket::PaymentTicket;

use super::World;
use crate::Party;

impl World {
    /// A read-only wallet takes no notice, here and in [`Self::want_ticket`].
    pub fn cancel(&mut self, phone: usize, id: u64) {
        self.env.trace(Party::Phone(phone), format_args!("cancels {id}"));
        self.with_wallet(phone, |wallet| wallet.cancel(id)).ok();
    }

    pub fn want_ticket(&mut self, phone: usize, id: u64) {
        let wishes = Wishes { ticket: true, send_within: None };
        self.with_wallet(phone, |wallet| wallet.wish(id, wishes)).ok();
    }

    /// Also for a payment that has ended, as its payer may have kept a picture.
    pub fn ticket(&self, phone: usize, id: u64) -> Option<PaymentTicket> {
        self.env.phone_stores[phone].payments.values().find_map(|it| match &it.direction {
            Direction::Outgoing(sent) if sent.id == id => sent.ticket(),
            _ => None,
        })
    }

    pub fn accept(
        &mut self,
        phone: usize,
        ticket: &PaymentTicket,
        least: Option<Span>,
    ) -> Result<Accepted, AcceptError> {
        self.phones[phone].accept(&mut self.env, ticket, least)
    }
}
