//! Closing over revealed claims that the relay does not settle.

use tallyfern_channel::rescue::{self, Lag, Rescue};
use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::places::SHORT_WINDOW_BLOCKS;
use tallyfern_wire::{Height, StateNumber};

use crate::Wallet;
use crate::account::{Claims, Custody, Home};
use crate::towers::Heights;

const STALL_BLOCKS: u64 = rescue::STALL_BLOCKS as u64;
/// When a fast link pings a silent relay anyway.
const FIRST_LOOK_MS: u64 = 500;
/// Enough for a change of leader, once two towers hold the claim record.
const GUARDED_ROUND_TRIPS: u64 = 6;
/// Until then: for the record to go to the towers directly, and their answer to come.
const UNGUARDED_ROUND_TRIPS: u64 = 5;

/// The wait for the settlement of one state's short claims.
#[derive(Default)]
pub(crate) struct Stall {
    wait: Option<Wait>,
    /// The last state whose claims this coverage has seen unrevealed.
    unrevealed: Option<StateNumber>,
    /// The least that towers have proved since then. A change of leader makes a later answer slow.
    round_trip_ms: u64,
}

#[derive(Clone, Copy)]
struct Wait {
    state: StateNumber,
    since_ms: u64,
    polled_ms: u64,
    /// The relay has been heard since that poll.
    is_heard: bool,
}

impl Stall {
    pub fn hear_relay(&mut self) {
        self.wait.iter_mut().for_each(|wait| wait.is_heard = true);
    }

    /// Gives since when `waiting` has been the state that waits. A wallet that is run looks in each
    /// block. A longer gap is left out, as the settlement may lie unread. But a relay can bring
    /// gaps about by its talk, so one that ends with that counts for two blocks.
    fn watch(&mut self, waiting: Option<StateNumber>, now_ms: u64, block_ms: u64) -> Option<u64> {
        let same = self.wait.filter(|wait| Some(wait.state) == waiting);
        let since_ms = same.map_or(now_ms, |Wait { since_ms, polled_ms, is_heard, .. }| {
            let gap_ms = now_ms.saturating_sub(polled_ms);
            let counted_ms = if is_heard { 2 * block_ms } else { 0 };
            if gap_ms > 2 * block_ms { since_ms + gap_ms - counted_ms } else { since_ms }
        });
        self.wait =
            waiting.map(|state| Wait { state, since_ms, polled_ms: now_ms, is_heard: false });
        waiting.map(|_| since_ms)
    }
}

impl Wallet {
    /// The wait starts in the turn after a reveal, which the relay could otherwise put off.
    pub(crate) fn look_for_stall_soon(&mut self) {
        self.is_due(self.now_ms + FIRST_LOOK_MS);
    }

    /// The one case in which a wallet closes by itself. It counts only time with coverage, in which
    /// the relay has had the chance to answer (R6).
    pub(super) fn close_over_stall(&mut self) {
        let unrevealed = self.account.home.as_ref().filter(|home| !home.has_revealed());
        let unrevealed = unrevealed.map(|home| home.channel.state().number);
        let (proven_ms, stall) = (self.proven_round_trip_ms(), &mut self.covered().stall);
        if unrevealed.is_some() {
            (stall.unrevealed, stall.round_trip_ms) = (unrevealed, proven_ms);
        }
        stall.round_trip_ms = stall.round_trip_ms.min(proven_ms);
        // Neither the relay's word that it closes, nor its signature on a settlement, keeps it from
        // publishing the locks later. Only its revocation does.
        let waiting = self.account.home.as_ref().filter(|home| {
            home.has_revealed()
                && home.is_exposed()
                && !home.phase.will_publish()
                && home.custody == Custody::Own
        });
        let state = waiting.map(|home| home.channel.state());
        // A long window helps only a claim that towers will make, and one tower can read the record.
        let is_alone = self.is_claim_unguardable();
        // Past the deadline a relay may publish at any time, and so could hoard such claims.
        let height = self.height().map(|it| it.low).max(self.covered_tip()).unwrap_or(0);
        let is_short = |it: &ClaimLock| {
            it.window < SHORT_WINDOW_BLOCKS || self.margins().payee_deadline(it) <= height
        };
        let short = state.filter(|state| is_alone || state.claims.iter().any(is_short));
        let (number, now_ms) = (short.map(|state| state.number), self.now_ms);
        let block_ms = self.setup.directory.block_ms;
        let since_ms = self.covered().stall.watch(number, now_ms, block_ms);
        let home = self.account.home.as_ref();
        let wait_ms = home.zip(since_ms).map_or(0, |(home, ms)| self.stall_ms(home, ms));
        if since_ms.is_some() {
            self.is_due(now_ms + block_ms);
        }
        let nearly = since_ms.is_some_and(|ms| self.is_due(ms + wait_ms - 2 * block_ms));
        if nearly && !self.covered().chain.up_to_date {
            // With the towers out of reach, nobody else would say that the relay has published.
            self.suspect_close();
        }
        if since_ms.is_some_and(|ms| self.is_due(ms + wait_ms)) {
            self.begin_closing(true);
        }
    }

    /// A slow link gets longer where that costs the claim nothing. A relay can feign one, so it does
    /// only in the wake of the reveal. The wait began at `since_ms`.
    fn stall_ms(&self, home: &Home, since_ms: u64) -> u64 {
        let (block_ms, state) = (self.setup.directory.block_ms.max(1), home.channel.state());
        let (usual_ms, is_guarded) = (STALL_BLOCKS * block_ms, home.claims == Claims::Guarded);
        let stall = self.coverage.as_ref().map(|it| &it.stall);
        let stall = stall.filter(|it| it.unrevealed == Some(state.number));
        let Some(stall) = stall.filter(|_| !self.is_claim_unguardable()) else { return usual_ms };
        let round_trips = if is_guarded { GUARDED_ROUND_TRIPS } else { UNGUARDED_ROUND_TRIPS };
        let slow_ms = (round_trips * self.round_trip_ms()).max(usual_ms);
        if is_guarded {
            return slow_ms;
        }
        let Some(Heights { high, .. }) = self.height() else { return usual_ms };
        let waited = self.now_ms.saturating_sub(since_ms) / block_ms;
        let revealed = u64::from(high).saturating_sub(waited);
        let (batch, penalty_window) =
            (state.claimed_hashes().count(), self.setup.directory.penalty_window);
        let lag = Lag::of_link(stall.round_trip_ms, block_ms);
        // It could as well have revealed that much later (R4).
        let is_spare = |blocks: &u64| {
            let height = Height::try_from(revealed + blocks).unwrap_or(Height::MAX);
            let rescue = Rescue { height, penalty_window, lag };
            state.claims.iter().all(|it| {
                height < self.margins().payee_deadline(it) && rescue.is_possible(it, batch)
            })
        };
        let spare = (1..=(slow_ms - usual_ms).div_ceil(block_ms)).rfind(is_spare);
        slow_ms.min(usual_ms + spare.unwrap_or(0) * block_ms)
    }
}
