//! Phones whose first two groups of towers are both out.
//!
//! Once greeted, each dials eight towers, which costs those more than several wakes. When a site is lost
//! and one more machine stalls, that can be a third of all phones. So they wait, and a few go in at a time.
//! An outage that outlasts their wait is no stall, and they may well reach towers that the relay does not.

use std::collections::BTreeMap;

use tallyfern_wire::ConnectionId;

use super::Pace;
use crate::effects::{Effects, Timer};
use crate::parts::towers::{Need, Prospect};
use crate::timing::{HOPELESS_GAP_MS, STRANDED_BURST_MS, STRANDED_GAP_MS, STRANDED_LONGEST_MS};

/// More that return at once would jam a network that has little room, on top of the usual wakes.
const UNBRAKED_RETURNS: usize = 16;

#[derive(Default)]
pub(super) struct Stranded {
    looked_at_ms: u64,
    free_at_ms: u64,
}

impl Stranded {
    fn next_look_ms(&self) -> u64 {
        self.looked_at_ms + STRANDED_GAP_MS
    }

    fn take_turn(&mut self, prospect: Prospect, now_ms: u64) -> bool {
        let has_turn = self.free_at_ms <= now_ms + STRANDED_BURST_MS;
        if has_turn {
            let gap_ms =
                if prospect == Prospect::Further { STRANDED_GAP_MS } else { HOPELESS_GAP_MS };
            self.free_at_ms = self.free_at_ms.max(now_ms) + gap_ms;
        }
        has_turn
    }
}

impl Pace {
    /// Tells whether the connection that has been called is a caller's that must wait for its towers.
    pub fn sets_aside(
        &mut self,
        connection: ConnectionId,
        prospect_of: impl FnOnce(Need) -> Prospect,
        now_ms: u64,
    ) -> bool {
        let Some(need) = self.lobby.need_of(connection) else { return false };
        let prospect = prospect_of(need);
        let waits = prospect != Prospect::AtOnce
            && (self.lobby.aside().next().is_some() || !self.stranded.take_turn(prospect, now_ms));
        if waits {
            self.lobby.set_aside(connection, need);
        }
        waits
    }

    /// Those whose towers are back, or whose turn has come, stand in line again.
    pub fn look_aside(&mut self, prospect_of: impl Fn(Need) -> Prospect, now_ms: u64) {
        if now_ms < self.stranded.next_look_ms() || self.lobby.aside().next().is_none() {
            return;
        }
        let (mut judged, mut back) = (BTreeMap::new(), Vec::new());
        self.stranded.looked_at_ms = now_ms;
        for (since_ms, connection, need) in self.lobby.aside() {
            let prospect = *judged.entry(need).or_insert_with(|| prospect_of(need));
            if since_ms + STRANDED_LONGEST_MS <= now_ms {
                back.push((connection, None));
            } else if prospect == Prospect::AtOnce {
                back.push((connection, Some(need)));
            } else if self.stranded.take_turn(prospect, now_ms) {
                back.push((connection, None));
            }
        }
        if back.len() > UNBRAKED_RETURNS {
            self.brake.put_on(now_ms);
        }
        for (connection, need) in back {
            self.lobby.bring_back(connection, need, &mut self.line);
        }
    }

    pub(super) fn plan_look_aside(&self, now_ms: u64, effects: &mut Effects) {
        if self.lobby.aside().next().is_some() {
            effects.is_due(self.stranded.next_look_ms().max(now_ms + 1), Timer::Line);
        }
    }
}
