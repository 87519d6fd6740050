//! Closing over revealed claims that the relay does not settle.

use tallyfern_channel::rescue;
use tallyfern_wire::StateNumber;
use tallyfern_wire::places::SHORT_WINDOW_BLOCKS;

use crate::Wallet;
use crate::account::Custody;

const STALL_BLOCKS: u64 = rescue::STALL_BLOCKS as u64;

/// The wait for the settlement of one state's short claims.
#[derive(Default)]
pub(crate) struct Stall(Option<Wait>);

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
        self.0.iter_mut().for_each(|wait| wait.is_heard = true);
    }

    /// Gives since when `waiting` has been the state that waits. A wallet that is run looks in each
    /// block. A longer gap is left out, as the settlement may lie unread. But a relay can bring
    /// gaps about by its talk, so one that ends with that counts for two blocks.
    fn watch(&mut self, waiting: Option<StateNumber>, now_ms: u64, block_ms: u64) -> Option<u64> {
        let same = self.0.filter(|wait| Some(wait.state) == waiting);
        let since_ms = same.map_or(now_ms, |Wait { since_ms, polled_ms, is_heard, .. }| {
            let gap_ms = now_ms.saturating_sub(polled_ms);
            let counted_ms = if is_heard { 2 * block_ms } else { 0 };
            if gap_ms > 2 * block_ms { since_ms + gap_ms - counted_ms } else { since_ms }
        });
        self.0 = waiting.map(|state| Wait { state, since_ms, polled_ms: now_ms, is_heard: false });
        waiting.map(|_| since_ms)
    }
}

impl Wallet {
    /// The one case in which a wallet closes by itself. It counts only time with coverage, in which
    /// the relay has had the chance to answer (R6).
    pub(super) fn close_over_stall(&mut self) {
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
        let short = state.filter(|state| {
            is_alone || state.claims.iter().any(|c| c.window < SHORT_WINDOW_BLOCKS)
        });
        let (number, now_ms) = (short.map(|state| state.number), self.now_ms);
        let block_ms = self.setup.directory.block_ms;
        let since_ms = self.covered().stall.watch(number, now_ms, block_ms);
        if since_ms.is_some() {
            self.is_due(now_ms + block_ms);
        }
        let nearly = since_ms.is_some_and(|ms| self.is_due(ms + (STALL_BLOCKS - 2) * block_ms));
        if nearly && !self.covered().chain.up_to_date {
            // With the towers out of reach, nobody else would say that the relay has published.
            self.suspect_close();
        }
        if since_ms.is_some_and(|ms| self.is_due(ms + STALL_BLOCKS * block_ms)) {
            self.begin_closing(true);
        }
    }
}
