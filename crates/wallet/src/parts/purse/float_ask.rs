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
    /// With the cap at that time.
    Unanswered(Amount),
    Answered(FloatNeed),
}
