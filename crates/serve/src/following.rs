//! Bringing the office up to date with the wallet's file, whichever program has written that.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyfern_wallet::phone::{KeptEvent, PaymentSummary, Store};
use tallyfern_wire::{PaymentHash, codec};

use crate::office::Record;
use crate::orders::{self, Credit};
use crate::{Office, Refusal, Time, Units, events, history};

const PAGE: u32 = 1000;
const EVENTS_ARE_KEPT: Duration = Duration::from_secs(90 * 86_400);

/// The last event and payment that were taken in. If the wallet's file does not have them, it is
/// another file, and is read from its start: to take anything in again does no harm.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Bookmarks {
    /// Its number and its time.
    event: Option<(u64, u64)>,
    payment: Option<(u64, PaymentHash)>,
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
    let reached = Bookmarks { event, payment: follow_payments(office, store, known.payment)? };
    if reached == known { Ok(()) } else { office.put("", &reached) }
}

/// Takes in all after `mark`, which `page_from` must give first, or else all. Gives the next mark.
fn resume<T, M: PartialEq>(
    mark: Option<(u64, M)>,
    page_from: impl Fn(u64, u32) -> Result<Vec<T>, Refusal>,
    mark_of: impl Fn(&T) -> (u64, M),
    take_in: impl Fn(T) -> Result<(), Refusal>,
) -> Result<Option<(u64, M)>, Refusal> {
    let found = page_from(mark.as_ref().map_or(0, |it| it.0), 1)?.first().map(&mark_of);
    let mut mark = mark.filter(|it| Some(it) == found.as_ref());
    loop {
        let page = page_from(mark.as_ref().map_or(0, |it| it.0 + 1), PAGE)?;
        let Some(last) = page.last() else { return Ok(mark) };
        mark = Some(mark_of(last));
        page.into_iter().try_for_each(&take_in)?;
    }
}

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
        Ok(())
    };
    let page_from = |first, limit| Ok(store.events_from(first, limit)?);
    resume(mark, page_from, |kept| (kept.number, kept.created_ms), take_in)
}

/// A restore brings payments back with no event.
fn follow_payments(
    office: &Office,
    store: &Store,
    mark: Option<(u64, PaymentHash)>,
) -> Result<Option<(u64, PaymentHash)>, Refusal> {
    let take_in = |it: PaymentSummary| {
        if it.id.is_none() {
            let time = Time::from_unix_ms(it.created_ms);
            orders::credit(
                office,
                &it.memo,
                Credit::new(it.hash, Units(it.amount), it.status.into(), time),
            )?;
        }
        history::index(office, it.hash, it.number)
    };
    let page_from = |first, limit| {
        Ok(store.payments_from(first, limit)?.into_iter().map(PaymentSummary::from).collect())
    };
    resume(mark, page_from, |payment| (payment.number, payment.hash), take_in)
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
