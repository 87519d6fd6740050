//! What a payer wants done with a payment besides its terms: when to give it up, and a ticket.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyfern_wire::crypto::DhPublic;
use tallyfern_wire::payment::ticket::PaymentTicket;
use tallyfern_wire::phone::Rejection;
use tallyfern_wire::upgrade;

const DAY: Duration = Duration::from_secs(86_400);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Wishes {
    /// Get its ticket as it is saved. That costs the relay a signature, and the phone no round trip.
    pub ticket: bool,
    /// If it is not saved in this time, it is rejected. The default is a day.
    pub send_within: Option<Duration>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Handling {
    /// By the phone's clock, from the payment's first turn.
    queued_ms: Option<u64>,
    send_within: Option<Duration>,
    called_off: Option<Rejection>,
    wants_ticket: bool,
    ticket: Option<Box<PaymentTicket>>,
    /// The link key that its last offer was sealed to. The directory can change before the ticket is made.
    #[serde(with = "upgrade::added_since_0_7")]
    relay_key: Option<DhPublic>,
    /// The phone has seen a block past its expiry while it was still saved.
    #[serde(with = "upgrade::added_since_0_7")]
    has_outlived_expiry: bool,
}

impl Handling {
    pub fn has_outlived_expiry(&self) -> bool {
        self.has_outlived_expiry
    }

    pub fn outlive_expiry(&mut self) {
        self.has_outlived_expiry = true;
    }

    pub fn wish(&mut self, Wishes { ticket, send_within }: Wishes) {
        self.wants_ticket |= ticket;
        self.send_within = send_within.or(self.send_within);
    }

    /// Whether its wait has yet to begin, or has lasted too long.
    pub fn is_due(&self, now_ms: u64, has_order_expired: bool) -> bool {
        // A clock that has gone far back says nothing of how long the payment has waited.
        let waited = self.queued_ms.map(|it| Duration::from_millis(it.abs_diff(now_ms)));
        self.called_off.is_none()
            && waited.is_none_or(|it| has_order_expired || it > self.send_within.unwrap_or(DAY))
    }

    /// Only for one that is due.
    pub fn pass_time(&mut self, now_ms: u64) {
        match self.queued_ms {
            None => self.queued_ms = Some(now_ms),
            Some(_) => self.call_off(Rejection::Unsent),
        }
    }

    pub fn call_off(&mut self, reason: Rejection) {
        self.called_off = Some(reason);
    }

    /// Why it is to end, unless it turns out to be saved.
    pub fn called_off(&self) -> Option<Rejection> {
        self.called_off
    }

    pub fn note_relay_key(&mut self, key: Option<DhPublic>) {
        self.relay_key = key;
    }

    pub fn relay_key(&self) -> Option<DhPublic> {
        self.relay_key
    }

    pub fn lacks_ticket(&self) -> bool {
        self.wants_ticket && self.ticket.is_none()
    }

    pub fn keep_ticket(&mut self, ticket: PaymentTicket) {
        self.ticket = Some(ticket.into());
    }

    pub fn ticket(&self) -> Option<&PaymentTicket> {
        self.ticket.as_deref()
    }
}
