//! Bringing the office up to date with the wallet's file, whichever program has written that.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyfern_wallet::phone::{KeptEvent, Store};
use tallyfern_wire::codec;

use crate::office::Record;
use crate::{Office, Refusal, Time, events};

const PAGE: u32 = 1000;
const EVENTS_ARE_KEPT: Duration = Duration::from_secs(90 * 86_400);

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

/// Call it before any of the wallet's events are acknowledged.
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

/// Takes in all after `mark`, if the file has that, or else all. Gives the next mark.
fn follow_events(
    office: &Office,
    store: &Store,
    mark: Option<(u64, u64)>,
) -> Result<Option<(u64, u64)>, Refusal> {
    let take_in = |kept: KeptEvent| {
        let content = codec::encode(&(kept.number, &kept.event));
        // The time comes first, so that the index grows at its end.
        let source = [&kept.created_ms.to_be_bytes()[..], &office.digest("event", &[&content])];
        let source = source.concat();
        if !office.has_event(&source)?
            && let Some(event) = events::take_in(office, store, kept)?
        {
            office.add_event(&source, &event)?;
        }
        Ok::<_, Refusal>(())
    };
    let mark_of = |kept: &KeptEvent| (kept.number, kept.created_ms);
    let found = store.events_from(mark.map_or(0, |it| it.0), 1)?.first().map(mark_of);
    let mut mark = mark.filter(|it| Some(*it) == found);
    loop {
        let page = store.events_from(mark.map_or(0, |it| it.0 + 1), PAGE)?;
        let Some(last) = page.last() else { return Ok(mark) };
        mark = Some(mark_of(last));
        page.into_iter().try_for_each(take_in)?;
    }
}

/// The wallet forgets them first, or they could be taken in again.
pub(crate) fn forget_old_events(office: &Office, store: &Store, now: Time) -> Result<(), Refusal> {
    let oldest_ms = now.unix_ms().saturating_sub(EVENTS_ARE_KEPT.as_secs() * 1000);
    let is_old = |kept: &&KeptEvent| kept.created_ms < oldest_ms;
    while let Some(last) = store.events_from(0, PAGE)?.iter().take_while(is_old).last() {
        store.acknowledge(last.number)?;
    }
    office.forget_events_before(Time::from_unix_ms(oldest_ms))
}
