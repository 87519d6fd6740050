//! A later directory that the relay has told of, and has yet to send.

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Refresh {
    #[default]
    None,
    /// The phone's payments go first, until this time.
    PutOff {
        until_ms: u64,
    },
    Asked,
}

impl Refresh {
    pub fn is_pending(self) -> bool {
        self != Self::None
    }

    pub fn hurry(&mut self) {
        if let Self::PutOff { until_ms } = self {
            *until_ms = 0;
        }
    }
}
