//! The limits at the relay that pass by themselves. An order that meets one stays in the outbox.

use tallyfern_wire::Amount;
use tallyfern_wire::phone::Rejection;

use crate::records::outgoing::Outgoing;

/// The relay frees a place once the diary has the end of the payment that had it.
const PLACES_PAUSE_MS: u64 = 1000;
/// A day's limit passes by the hour, and with each refund.
const PASS_PAUSE_MS: u64 = 60_000;

/// One refusal holds back all the orders that would get the same, so a long outbox costs the relay
/// one batch for each pause.
#[derive(Default)]
pub(crate) struct Delays {
    places_until_ms: Option<u64>,
    /// With the least amount that the pass has stopped.
    pass_until_ms: Option<(u64, Amount)>,
}

impl Delays {
    /// Tells whether `sent` is to wait. A purse asks for its notes again by itself.
    pub fn begin(&mut self, sent: &Outgoing, reason: Rejection, now_ms: u64) -> bool {
        match reason {
            Rejection::TooManyHolds if !sent.is_note() => {
                self.places_until_ms = Some(now_ms + PLACES_PAUSE_MS);
            }
            Rejection::DayLimit | Rejection::LimitsUnknown if sent.handling.may_outwait_pass() => {
                let least = self.pass_until_ms.map_or(Amount::MAX, |it| it.1);
                self.pass_until_ms = Some((now_ms + PASS_PAUSE_MS, least.min(sent.face.amount)));
            }
            _ => return false,
        }
        true
    }

    /// Ends the pauses that are over, and gives the time of the next end.
    pub fn lift(&mut self, now_ms: u64) -> Option<u64> {
        self.places_until_ms.take_if(|it| *it <= now_ms);
        self.pass_until_ms.take_if(|it| it.0 <= now_ms);
        self.places_until_ms.into_iter().chain(self.pass_until_ms.map(|it| it.0)).min()
    }

    pub fn hold_back(&self, sent: &Outgoing) -> bool {
        (self.places_until_ms.is_some() && !sent.is_note()) || self.hold_back_for_pass(sent)
    }

    /// That can take a day, so no sync waits for it.
    pub fn hold_back_for_pass(&self, sent: &Outgoing) -> bool {
        self.pass_until_ms.is_some_and(|(_, least)| sent.face.amount >= least)
            && sent.handling.may_outwait_pass()
    }
}
