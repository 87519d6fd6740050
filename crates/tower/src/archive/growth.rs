//! How long a tower's room will last, at the pace of the last week or two.

use serde::{Deserialize, Serialize};
use tallyfern_wire::Height;

use super::Archive;
use crate::store::Store;

const DAY_BLOCKS: Height = 43_200;
const WEEK_BLOCKS: Height = 7 * DAY_BLOCKS;
/// An hour. Less says nothing of a day.
const LEAST_BLOCKS: Height = DAY_BLOCKS / 24;

/// What each quota counted at one height: all records, the fullest relay's, and diaries.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Mark {
    height: Height,
    bytes: [u64; 3],
}

/// The older mark comes first. `None` until the store has been filled from its mates.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Growth(Option<[Mark; 2]>);

impl<S: Store> Archive<S> {
    fn growth_mark(&self) -> Mark {
        let totals = &self.totals;
        let bytes = [totals.bytes, totals.fullest_relay_bytes(), totals.all_diary_bytes()];
        Mark { height: totals.cursor.height, bytes }
    }

    /// Only at the tip, and not in a refill: neither old blocks nor old records are growth.
    pub fn measure_growth(&mut self) {
        let now = self.growth_mark();
        let [_, newer] = *self.totals.growth.0.get_or_insert([now; 2]);
        if now.height.saturating_sub(newer.height) >= WEEK_BLOCKS {
            self.totals.growth = Growth(Some([newer, now]));
        }
    }

    /// Until the first quota is used up, or the disk's `free_bytes`. `None` if nothing grows, or it is
    /// too early to say.
    pub fn days_left(&self, free_bytes: u64) -> Option<u64> {
        let ([then, _], now) = (self.totals.growth.0?, self.growth_mark());
        let blocks = now.height.checked_sub(then.height).filter(|&it| it >= LEAST_BLOCKS)?;
        let quotas = [self.quotas.disk_bytes, self.quotas.relay_bytes, self.diary_quota()];
        let of_quota = |at: usize| {
            (quotas[at].saturating_sub(now.bytes[at]), now.bytes[at].saturating_sub(then.bytes[at]))
        };
        let stored = |Mark { bytes: [records, _, diaries], .. }| records + diaries;
        let of_disk = (free_bytes, stored(now).saturating_sub(stored(then)));
        let days = (0..quotas.len()).map(of_quota).chain([of_disk]).filter_map(|(room, grown)| {
            let blocks_left = (u128::from(room) * u128::from(blocks)).checked_div(grown.into())?;
            u64::try_from(blocks_left / u128::from(DAY_BLOCKS)).ok()
        });
        days.min()
    }
}
