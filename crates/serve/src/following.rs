//! Bringing the office up to date with the wallet's file, whichever program has written that.

use serde::{Deserialize, Serialize};
use tallyfern_wallet::phone::{KeptEvent, Store};
use tallyfern_wire::{Height, codec};

use crate::events::Event;
use crate::office::Record;
use crate::{Office, Refusal, Time, events};

const PAGE: u32 = 1000;
const DAY_MS: u64 = 86_400_000;
const EVENTS_ARE_KEPT_MS: u64 = 90 * DAY_MS;

/// The last event that was taken in. If the wallet's file does not have it, it is
/// another file, and is read from its start: to take anything in again does no harm.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Bookmarks {
    /// Its number and its time.
    event: Option<(u64, u64)>,
}

impl Record for Bookmarks {
    const KIND: &'static str = "bookmarks";
}

/// Call it before any of the wallet's events are acknowledged. It leaves those of a restore that has
/// no height yet, as their numbers follow from that.
pub fn follow(office: &Office, store: &Store) -> Result<(), Refusal> {
    office.transact(|| catch_up(office, store))
}

/// As [`follow`], within a transaction.
pub(crate) fn catch_up(office: &Office, store: &Store) -> Result<(), Refusal> {
    let known: Bookmarks = office.get("")?.unwrap_or_default();
    let event = follow_events(office, store, known.event)?;
    let reached = Bookmarks { event };
    if reached == known { Ok(()) } else { office.put("", &reached) }
}

/// Whether the last event that the office has taken in was one of this wallet's file.
pub(crate) fn has_followed(office: &Office, store: &Store) -> Result<bool, Refusal> {
    let Some(Bookmarks { event: Some(mark) }) = office.get("")? else { return Ok(false) };
    let is_acknowledged = store.events_from(0, 1)?.first().is_none_or(|it| it.number > mark.0);
    Ok(is_acknowledged || store.events_from(mark.0, 1)?.first().map(mark_of) == Some(mark))
}

fn mark_of(kept: &KeptEvent) -> (u64, u64) {
    (kept.number, kept.created_ms)
}

/// The lost machine's clock may have been fast, so a restored wallet's numbers lie above all that a
/// clock can give, and those of each later restore higher still. `own` is the wallet's for the event.
fn number_after_restore(height: Height, own: u64) -> u64 {
    /// So that every number stays under 2^53.
    const LAST_HEIGHT: Height = 500_000_000;
    (1 << 52) + (u64::from(height.min(LAST_HEIGHT)) << 23) + own
}

/// Takes in all after `mark`, if the file has that, or else all. Gives the next mark.
fn follow_events(
    office: &Office,
    store: &Store,
    mark: Option<(u64, u64)>,
) -> Result<Option<(u64, u64)>, Refusal> {
    let take_in = |restore: Option<Height>, kept: KeptEvent| {
        let number = restore.map_or(0, |height| number_after_restore(height, kept.number));
        let content = codec::encode(&(kept.number, &kept.event));
        // The time comes first, so that the index grows at its end.
        let source = [&kept.created_ms.to_be_bytes()[..], &office.digest("event", &[&content])];
        let source = source.concat();
        if !office.has_event(&source)?
            && let Some(event) = events::take_in(office, store, kept)?
        {
            office.add_event(&source, &Event { number, ..event })?;
        }
        Ok::<_, Refusal>(())
    };
    let found = store.events_from(mark.map_or(0, |it| it.0), 1)?.first().map(mark_of);
    let mut mark = mark.filter(|it| Some(*it) == found);
    loop {
        let mut page = store.events_from(mark.map_or(0, |it| it.0 + 1), PAGE)?;
        let eras = store.eras()?;
        page.retain(|kept| kept.number <= eras.known_through());
        let Some(last) = page.last() else { return Ok(mark) };
        mark = Some(mark_of(last));
        page.into_iter().try_for_each(|kept| take_in(eras.restore_before(kept.number), kept))?;
    }
}

/// The chain's height and the clock's time, about once a day and oldest first.
#[derive(Default, Serialize, Deserialize)]
struct Milestones(Vec<(Height, u64)>);

impl Record for Milestones {
    const KIND: &'static str = "milestones";
}

impl Milestones {
    fn is_due(&self, now_ms: u64) -> bool {
        self.0.last().is_none_or(|&(_, at_ms)| at_ms.abs_diff(now_ms) >= DAY_MS)
    }

    /// Gives the time before which events are old by the clock, and by the chain too.
    fn add(&mut self, height: Height, now_ms: u64, block_ms: u64) -> Option<u64> {
        self.0.push((height, now_ms));
        let is_old = |&(then, _): &(Height, u64)| {
            u64::from(height.saturating_sub(then)) * block_ms >= EVENTS_ARE_KEPT_MS
        };
        self.0.drain(..self.0.iter().rposition(is_old)?);
        let times = self.0.iter().map(|&(_, at_ms)| at_ms);
        times.chain([now_ms.saturating_sub(EVENTS_ARE_KEPT_MS)]).min()
    }
}

/// The wallet forgets them first, or they could be taken in again.
pub(crate) fn forget_old_events(office: &Office, store: &Store, now: Time) -> Result<(), Refusal> {
    let mut milestones: Milestones = office.get("")?.unwrap_or_default();
    if !milestones.is_due(now.unix_ms()) {
        return Ok(());
    }
    let wallet = store.wallet()?;
    let Some(height) = wallet.last_height() else { return Ok(()) };
    let oldest_ms = milestones.add(height, now.unix_ms(), wallet.directory().block_ms);
    office.put("", &milestones)?;
    let Some(oldest_ms) = oldest_ms else { return Ok(()) };
    let is_old = |kept: &&KeptEvent| kept.created_ms < oldest_ms;
    while let Some(last) = store.events_from(0, PAGE)?.iter().take_while(is_old).last() {
        store.acknowledge(last.number)?;
    }
    office.forget_events_before(Time::from_unix_ms(oldest_ms))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_event_is_old_only_once_the_clock_and_the_chain_both_say_so() {
        let mut milestones = Milestones::default();
        let mut oldest =
            |height, day| milestones.add(height, day * DAY_MS, DAY_MS).map(|it| it / DAY_MS);
        assert_eq!([oldest(0, 1000), oldest(1, 1365), oldest(2, 1002)], [None; 3]);
        assert_eq!(oldest(90, 1090), Some(1000));
        assert_eq!(oldest(91, 2000), Some(1002), "the clock is ahead again");
        assert_eq!(oldest(500, 1092), Some(1002), "the chain has raced");
    }
}
