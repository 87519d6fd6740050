//! When a dial that hears nothing sends its hello again.

use std::iter::repeat_n;
use std::ops::Range;
use std::time::Duration;

use super::round_trip::RoundTrip;
use super::{MAX_FIRST_HELLO_BYTES, Outlook, Urgency, first_hello_bytes};
use crate::dial::DETOUR_AFTER;

/// A sparing dial repeats its hello so often, at a pace that it draws from this range. A hello is one
/// packet, and with fewer a dial that had lost them would be dead for most of its payee's 30 s.
const SPARING_REPEATS: (usize, Range<Duration>) =
    (3, Duration::from_millis(3300)..Duration::from_millis(4700));
/// The same for an idle dial, and for one that has rested.
const IDLE_REPEATS: (usize, Range<Duration>) = (1, Duration::from_secs(5)..Duration::from_secs(10));

pub(super) fn sparing(outlook: Outlook, has_rested: bool) -> (usize, Range<Duration>) {
    if outlook.urgency == Urgency::Idle || has_rested { IDLE_REPEATS } else { SPARING_REPEATS }
}

/// Between the hellos to the address at `place`. Only a sparing dial keeps the `pace` that it drew.
pub(super) fn pauses(
    outlook: Outlook,
    upload_bytes: usize,
    place: usize,
    pace: Duration,
) -> Box<dyn Iterator<Item = Duration> + Send> {
    let round_trip = RoundTrip::expected(outlook);
    if !outlook.is_sparing {
        let is_clean = outlook.experience.clean_run.is_long();
        return Box::new(round_trip.hello_pauses(upload_bytes, place == 0, is_clean));
    }
    // An idle dial has one more before TCP starts, as a receipt would spare it all of that.
    let early = (outlook.urgency == Urgency::Idle)
        .then(|| round_trip.patience(0, upload_bytes) + DETOUR_AFTER / 4);
    Box::new(early.into_iter().chain(repeat_n(pace, sparing(outlook, false).0)))
}

/// Those pauses with the worst draw, for a simulator. `hello_bytes` includes a long hello.
pub fn longest_hello_pauses(
    outlook: Outlook,
    hello_bytes: usize,
    addresses: usize,
    place: usize,
) -> impl Iterator<Item = Duration> {
    let bytes = addresses * first_hello_bytes(hello_bytes.min(MAX_FIRST_HELLO_BYTES), outlook);
    pauses(outlook, bytes, place, sparing(outlook, false).1.end)
}
