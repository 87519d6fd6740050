//! A session's last request for a float.

use tallyfern_wire::Amount;

/// A session asks again only when one of these has changed.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct FloatNeed {
    pub cap: Amount,
    /// Accepted in open notes, and not yet claimed.
    pub awaited: Amount,
    pub left: Amount,
}

impl FloatNeed {
    pub fn wanted(self) -> Amount {
        self.cap.max(self.awaited)
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum FloatAsk {
    #[default]
    Unsent,
    Unanswered {
        cap: Amount,
        sent_ms: u64,
    },
    Answered(FloatNeed),
    /// The relay has skipped the request, as one of 0.9.0 does.
    Skipped,
}

impl FloatAsk {
    pub fn is_unanswered(self) -> bool {
        matches!(self, Self::Unanswered { .. })
    }

    /// A relay answers in order, so a pong shows that no answer will come to what went ahead of its ping.
    pub fn on_pong(&mut self, pinged_ms: u64) {
        if matches!(*self, Self::Unanswered { sent_ms, .. } if sent_ms < pinged_ms) {
            *self = Self::Skipped;
        }
    }
}
