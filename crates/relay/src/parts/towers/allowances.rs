//! How much of a channel's envelopes the relay carries. It cannot read them, and they use its quota.

use std::collections::BTreeMap;

use tallyfern_channel::Channel;
use tallyfern_wire::envelope::MAX_ENVELOPE_BYTES;
use tallyfern_wire::{StateNumber, Tag};

/// For what was owed before this leader's term.
const CREDIT: TokenBucket = TokenBucket::full(2 * MAX_ENVELOPE_BYTES as u64, 64);
/// What a channel has earned by its funding: enough for the page of its next splice.
const EARNED: TokenBucket = TokenBucket::full(8192, 1);
/// A record may be sent again, and to a second group.
const COPIES: u64 = 4;
/// These are at least what a state's penalty record and claim record take, with their envelopes.
const STATE_BYTES: u64 = 1024;
const CLAIM_BYTES: u64 = 4096;
const CLAIMED_PAYMENT_BYTES: u64 = 128;
/// In a diary.
const HOLD_BYTES: u64 = 128;

#[derive(Default)]
pub(crate) struct Allowances(BTreeMap<(Tag, Cargo), Allowance>);

/// Each has an allowance of its own, so that no page can keep a record from its towers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Cargo {
    Records,
    Pages,
}

/// Which part of an allowance has paid.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PaidFrom {
    Earned,
    /// It costs the phone nothing, so towers give it only room that they can spare.
    Credit,
}

/// It refills to its first size. Else tries that the towers ignore would use it up for good.
struct TokenBucket {
    bytes: u64,
    first_bytes: u64,
    bytes_per_second: u64,
}

impl TokenBucket {
    const fn full(bytes: u64, bytes_per_second: u64) -> Self {
        Self { bytes, first_bytes: bytes, bytes_per_second }
    }

    fn refill(&mut self, seconds: u64) {
        let lacking = self.first_bytes.saturating_sub(self.bytes);
        self.bytes += (seconds * self.bytes_per_second).min(lacking);
    }

    fn take(&mut self, bytes: u64) -> bool {
        self.bytes.checked_sub(bytes).map(|rest| self.bytes = rest).is_some()
    }
}

struct Allowance {
    earned: TokenBucket,
    credit: TokenBucket,
    /// The last state that has added to it.
    state: StateNumber,
    second: u64,
    /// In that state. A diary tells of each that comes or goes.
    holds: usize,
}

impl Allowances {
    /// `None` if the channel has too little left.
    pub fn take(
        &mut self,
        (tag, cargo): (Tag, Cargo),
        channel: &Channel,
        bytes: u64,
        now_ms: u64,
    ) -> Option<PaidFrom> {
        let (state, second) = (channel.state().number.saturating_sub(1), now_ms / 1000);
        let left = self.0.entry((tag, cargo)).or_insert(Allowance {
            earned: EARNED,
            credit: CREDIT,
            state,
            second,
            holds: 0,
        });
        let seconds = second.saturating_sub(std::mem::replace(&mut left.second, second));
        left.earned.refill(seconds);
        left.credit.refill(seconds);
        for state in channel.live_states().map(|live| &live.state) {
            if state.number > left.state {
                let payments = state.claimed_hashes().count() as u64;
                let claim = payments.min(1) * CLAIM_BYTES + payments * CLAIMED_PAYMENT_BYTES;
                left.earned.bytes += COPIES * ((state.number - left.state) * STATE_BYTES + claim);
                left.state = state.number;
                let holds = std::mem::replace(&mut left.holds, state.locks.len());
                if cargo == Cargo::Pages {
                    left.earned.bytes += COPIES * HOLD_BYTES * holds.abs_diff(left.holds) as u64;
                }
            }
        }
        if left.earned.take(bytes) {
            return Some(PaidFrom::Earned);
        }
        left.credit.take(bytes).then_some(PaidFrom::Credit)
    }

    pub fn forget(&mut self, tag: &Tag) {
        self.0.remove(&(*tag, Cargo::Records));
        self.0.remove(&(*tag, Cargo::Pages));
    }
}
