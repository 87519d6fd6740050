//! Phones whose first two groups of towers are both out.
//!
//! Once greeted, each dials eight towers, which costs those more than several wakes. When a site is lost
//! and one more machine stalls, that can be a third of all phones. So they wait, and a few go in at a time.

use std::collections::BTreeMap;

use tallyfern_wire::ConnectionId;

use super::Pace;
use crate::effects::{Effects, Timer};
use crate::parts::towers::{Need, Prospect};
use crate::timing::{HOPELESS_GAP_MS, STRANDED_BURST_MS, STRANDED_GAP_MS, STRANDED_LONGEST_MS};

/// Once their towers are back, so many stand in line again at each look, and one more after so many
/// looks. A link may be up only for a moment, and the line would let a crowd in within a second.
const RETURNS: (usize, usize) = (4, 4);

#[derive(Default)]
pub(super) struct Stranded {
    /// The looks in a row that have left some aside whose towers were back.
    full_looks: usize,
    free_at_ms: u64,
    next_look_ms: u64,
}

impl Stranded {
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
        if now_ms < self.stranded.next_look_ms || self.lobby.aside().next().is_none() {
            return;
        }
        self.stranded.next_look_ms = now_ms + STRANDED_GAP_MS;
        let (mut judged, mut back) = (BTreeMap::new(), Vec::new());
        let (most, mut ready) = (RETURNS.0 + self.stranded.full_looks / RETURNS.1, 0);
        for (since_ms, connection, need) in self.lobby.aside() {
            let prospect = *judged.entry(need).or_insert_with(|| prospect_of(need));
            if prospect == Prospect::AtOnce {
                ready += 1;
                back.extend((ready <= most).then_some((connection, Some(need))));
            } else if self.stranded.take_turn(prospect, now_ms)
                || since_ms + STRANDED_LONGEST_MS <= now_ms
            {
                back.push((connection, None));
            }
        }
        self.stranded.full_looks = if ready > most { self.stranded.full_looks + 1 } else { 0 };
        for (connection, need) in back {
            self.lobby.bring_back(connection, need, &mut self.line);
        }
    }

    pub(super) fn plan_look_aside(&self, now_ms: u64, effects: &mut Effects) {
        if self.lobby.aside().next().is_some() {
            effects.is_due(self.stranded.next_look_ms.max(now_ms + 1), Timer::Line);
        }
    }
}
