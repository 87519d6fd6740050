//! Whether the tower's last block was the tip a moment ago (R6, R13).

/// The chain confirms the tip about once a second.
pub(crate) const FRESH_MS: u64 = 3000;
/// On a slow link it does so once a round trip. From 5 s on it says only what was the tip.
pub(crate) const FOLLOWING_MS: u64 = 6000;
/// After a longer silence, the next word from the chain may have lain in a buffer all along, as it
/// does when this process is frozen. What follows it this much later cannot have.
const PROBATION_MS: u64 = 250;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) enum Freshness<const WITHIN_MS: u64> {
    #[default]
    Unknown,
    Doubted {
        since_ms: u64,
    },
    AtTip {
        heard_ms: u64,
    },
}

impl<const WITHIN_MS: u64> Freshness<WITHIN_MS> {
    pub fn is_fresh(self, now_ms: u64) -> bool {
        matches!(self, Self::AtTip { heard_ms } if now_ms.saturating_sub(heard_ms) <= WITHIN_MS)
    }

    pub fn hear_at_tip(&mut self, now_ms: u64) {
        *self = match *self {
            Self::AtTip { .. } if !self.is_fresh(now_ms) => Self::Doubted { since_ms: now_ms },
            Self::Doubted { since_ms } => match now_ms.saturating_sub(since_ms) {
                ..PROBATION_MS => *self,
                waited_ms if waited_ms <= WITHIN_MS => Self::AtTip { heard_ms: now_ms },
                _ => Self::Doubted { since_ms: now_ms },
            },
            Self::Unknown | Self::AtTip { .. } => Self::AtTip { heard_ms: now_ms },
        };
    }

    /// A far chain's word comes too seldom for a probation to end.
    pub fn hear_was_tip(&mut self, now_ms: u64) {
        *self = Self::AtTip { heard_ms: now_ms };
    }

    /// A rewind or a lost link. It does not lift a doubt, as it too may have lain in a buffer.
    pub fn lose(&mut self, now_ms: u64) {
        *self = match *self {
            Self::Unknown => Self::Unknown,
            _ if self.is_fresh(now_ms) => Self::Unknown,
            _ => Self::Doubted { since_ms: now_ms },
        };
    }
}
