//! What a payer wants done with a payment besides its terms: when to give it up, and a ticket.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyfern_wire::crypto::DhPublic;
use tallyfern_wire::payment::ticket::PaymentTicket;
use tallyfern_wire::phone::Rejection;
use tallyfern_wire::sale::Bill;
use tallyfern_wire::upgrade;

use crate::records::calendar::Date;
use crate::records::clocks::Elapsed;
use crate::records::stamp::Stamp;

const DAY: Duration = Duration::from_secs(86_400);
/// A day until its first offer, one for the limit to pass, and one for its wallet to come back.
const WITH_A_WAIT_FOR_THE_PASS: Duration = DAY.saturating_mul(3);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Wishes {
    /// Get its ticket as it is saved. That costs the relay a signature, and the phone no round trip.
    pub ticket: bool,
    /// If it is not saved in this time, it is rejected. The default is a day.
    pub send_within: Option<Duration>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Handling {
    /// The wall clock's reading at the payment's first turn, if an earlier release took that.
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
    /// The payment's first turn.
    #[serde(with = "upgrade::added_since_0_9")]
    queued: Option<Box<Stamp>>,
    /// The sessions in which its relay has said that an offer of it has lapsed.
    #[serde(with = "upgrade::added_since_0_9")]
    lapses: u8,
    /// It had ended as *elsewhere*, and is open again only to hear of its end.
    #[serde(with = "upgrade::added_since_0_9")]
    was_elsewhere: bool,
    #[serde(with = "upgrade::added_since_0_9")]
    at_days_limit: AtDaysLimit,
}

/// What becomes of a payment that does not fit into what its pass has left for the day.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum AtDaysLimit {
    /// Its payer hears at once, and may pay in another way.
    #[default]
    IsRejected,
    /// A batch is taken whole, so its rows wait.
    WillWait,
    Waits,
}

/// Whether a queued payment may still be sent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Timeliness {
    InTime,
    Stale,
    /// Only the relay's date can tell. Until then it is neither offered nor rejected.
    Unknown,
}

impl Handling {
    pub fn has_outlived_expiry(&self) -> bool {
        self.has_outlived_expiry
    }

    pub fn outlive_expiry(&mut self) {
        self.has_outlived_expiry = true;
    }

    pub fn note_lapse(&mut self) {
        self.lapses = self.lapses.saturating_add(1);
    }

    /// How many wakes have ended in the midst of its renewals.
    pub fn cut_renewals(&self) -> u8 {
        self.lapses.saturating_sub(1)
    }

    pub fn was_elsewhere(&self) -> bool {
        self.was_elsewhere
    }

    pub fn note_elsewhere(&mut self) {
        self.was_elsewhere = true;
    }

    pub fn wish(&mut self, Wishes { ticket, send_within }: Wishes) {
        self.wants_ticket |= ticket;
        self.send_within = send_within.or(self.send_within);
    }

    /// `bill` is of the order that it pays. The true date is no earlier than `earliest`.
    pub fn timeliness(
        &self,
        bill: Option<&Bill>,
        (now, earliest): (Stamp, Date),
        awaits_date: bool,
    ) -> Timeliness {
        let (least_ms, waited) = match (&self.queued, self.queued_ms) {
            (Some(then), _) => (now.least_ms_since(**then, 0), now.since(**then)),
            (None, Some(ms)) => {
                let by_date = now.date().unix_ms().abs_diff(ms);
                (0, Elapsed::Presumed(by_date.min(now.clocks().unix_ms().abs_diff(ms))))
            }
            (None, None) => (0, Elapsed::Measured(0)),
        };
        let is_over = |waited_ms, date: Date| {
            let usual = if self.is_outwaiting_pass() { WITH_A_WAIT_FOR_THE_PASS } else { DAY };
            Duration::from_millis(waited_ms) > self.send_within.unwrap_or(usual)
                || bill.is_some_and(|it| it.has_expired(date.moment()))
        };
        let needs_date = !waited.is_measured() || bill.is_some_and(|it| it.expires().is_some());
        if is_over(least_ms, earliest) {
            Timeliness::Stale
        } else if needs_date && awaits_date {
            Timeliness::Unknown
        } else if is_over(waited.ms(), now.date()) {
            Timeliness::Stale
        } else {
            Timeliness::InTime
        }
    }

    pub fn let_outwait_pass(&mut self) {
        self.at_days_limit = AtDaysLimit::WillWait;
    }

    pub fn may_outwait_pass(&self) -> bool {
        self.at_days_limit != AtDaysLimit::IsRejected
    }

    pub fn outwait_pass(&mut self) {
        self.at_days_limit = AtDaysLimit::Waits;
    }

    /// Whether the pass has ever held it up.
    pub fn is_outwaiting_pass(&self) -> bool {
        self.at_days_limit == AtDaysLimit::Waits
    }

    pub fn has_begun_wait(&self) -> bool {
        self.queued.is_some() || self.queued_ms.is_some()
    }

    pub fn begin_wait(&mut self, now: Stamp) {
        self.queued = Some(now.into());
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
