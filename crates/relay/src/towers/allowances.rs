//! How much of a channel's envelopes the relay carries. It cannot read them, and they use its quota.

use std::collections::BTreeMap;

use tallyfern_channel::Channel;
use tallyfern_wire::envelope::MAX_ENVELOPE_BYTES;
use tallyfern_wire::{StateNumber, Tag};

/// For what was owed before this leader's term.
const FIRST_BYTES: u64 = 2 * MAX_ENVELOPE_BYTES as u64;
/// It gets back so much a second, up to that. Else tries that the towers ignore would use it up for good.
const REGAINED_BYTES: u64 = 64;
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

struct Allowance {
    bytes: u64,
    /// The last state that has added to it.
    state: StateNumber,
    second: u64,
    /// In that state. A diary tells of each that comes or goes.
    holds: usize,
}

impl Allowances {
    /// Tells whether the channel had so much left.
    pub fn take(
        &mut self,
        (tag, cargo): (Tag, Cargo),
        channel: &Channel,
        bytes: u64,
        now_ms: u64,
    ) -> bool {
        let (state, second) = (channel.state().number.saturating_sub(1), now_ms / 1000);
        let left = self.0.entry((tag, cargo)).or_insert(Allowance {
            bytes: FIRST_BYTES,
            state,
            second,
            holds: 0,
        });
        let seconds = second.saturating_sub(std::mem::replace(&mut left.second, second));
        left.bytes += (seconds * REGAINED_BYTES).min(FIRST_BYTES.saturating_sub(left.bytes));
        for state in channel.live_states().map(|live| &live.state) {
            if state.number > left.state {
                let payments = state.claimed_hashes().count() as u64;
                let claim = payments.min(1) * CLAIM_BYTES + payments * CLAIMED_PAYMENT_BYTES;
                left.bytes += COPIES * ((state.number - left.state) * STATE_BYTES + claim);
                left.state = state.number;
                let holds = std::mem::replace(&mut left.holds, state.locks.len());
                if cargo == Cargo::Pages {
                    left.bytes += COPIES * HOLD_BYTES * holds.abs_diff(left.holds) as u64;
                }
            }
        }
        left.bytes.checked_sub(bytes).map(|rest| left.bytes = rest).is_some()
    }

    pub fn forget(&mut self, tag: &Tag) {
        self.0.remove(&(*tag, Cargo::Records));
        self.0.remove(&(*tag, Cargo::Pages));
    }
}
