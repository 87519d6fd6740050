//! When a phone had no channel, and which relay it had one with.

use std::collections::HashMap;

use tallyfern_wire::RelayId;

use super::time::{Moment, NEVER};
use crate::script::Millis;

#[derive(Clone, Copy)]
pub enum Close {
    /// The script told the phone to close or cheat.
    Scripted(Millis),
    /// A commitment confirmed. Its line may be written long after its block.
    Confirmed { at: Moment, revoked: bool },
}

/// From the start of a close until the next channel is open.
#[derive(Clone, Copy)]
pub struct Gap {
    pub from_t: Millis,
    pub until_t: Millis,
}

#[derive(Default)]
pub struct Spells {
    pub closes: Vec<Close>,
    pub openings: Vec<(Moment, RelayId)>,
}

impl Spells {
    /// `None` while the phone is with its first relay.
    pub fn relay_at(&self, t: Millis) -> Option<RelayId> {
        let earlier = self.openings.iter().filter(|(at, _)| at.t <= t);
        earlier.max_by_key(|(at, _)| at.t).map(|&(_, relay)| relay)
    }

    /// A breach counts from the theft, not from the confirmation.
    pub fn gaps(
        &self,
        first_relay: RelayId,
        breaches_t: &HashMap<RelayId, Vec<Millis>>,
    ) -> Vec<Gap> {
        let next_t = |is_later: &dyn Fn(Moment) -> bool| {
            let later = self.openings.iter().filter(|(at, _)| is_later(*at));
            later.map(|(at, _)| at.t).min().unwrap_or(NEVER.t)
        };
        let gap = |close: &Close| match *close {
            Close::Scripted(t) => Gap { from_t: t, until_t: next_t(&|at| at.t > t) },
            Close::Confirmed { at, revoked } => {
                let until_t = next_t(&|opened| opened.height > at.height);
                let seen_t = at.t.min(until_t - 1);
                let thefts = breaches_t.get(&self.relay_at(seen_t).unwrap_or(first_relay));
                let thefts = thefts.into_iter().flatten().filter(|&&t| revoked && t <= seen_t);
                Gap { from_t: *thefts.max().unwrap_or(&seen_t), until_t }
            }
        };
        self.closes.iter().map(gap).collect()
    }
}
