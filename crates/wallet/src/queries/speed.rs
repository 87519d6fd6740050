//! How long things may take on the phone's link.

use crate::borrows::SpeedQuery;
use crate::parts::link::connection::{Connection, transfer_ms};
use crate::timing::NARROW_DIAL_MS;

impl SpeedQuery<'_> {
    /// A restore calls many servers at once, and has no session that could tell how wide its link is.
    pub fn is_link_unmeasured(&self) -> bool {
        self.recovery.restore.is_some() || self.backup_fetch.is_calling(self.relays.relay)
    }

    /// Whether the link may be narrow by what the phone has timed, and not only by the relay's notice.
    pub fn has_been_slow(&self) -> bool {
        self.is_link_unmeasured()
            || self.link.is_narrow()
            || self.link.slow_round_trip_ms().is_some()
            || self.link.dial_and_round_trip_ms().is_some_and(|it| it.0 >= NARROW_DIAL_MS)
    }

    /// How long an answer that needs `round_trips` may take.
    pub fn patience_ms(&self, round_trips: u64) -> u64 {
        let usual = self.link_history.round_trip;
        self.link.patience_ms(round_trips, usual)
    }

    /// How long towers may take to answer through the relay.
    pub fn relayed_patience_ms(&self) -> u64 {
        self.patience_ms(2).max(self.link.towers_patience_ms(self.context.now_ms()))
    }

    /// As [`Self::transfer_ms`], behind what the phone has sent already.
    pub fn upload_ms(&self, bytes: u64) -> u64 {
        let queued_ms = self.link.connection().map_or(0, |it| it.queued_ms(self.context.now_ms()));
        queued_ms + self.transfer_ms(bytes)
    }

    /// How long the phone's link may take over sending `bytes`.
    pub fn transfer_ms(&self, bytes: u64) -> u64 {
        // A backup comes down meanwhile, and the answers wait behind it.
        if self.is_link_unmeasured() {
            return 2 * transfer_ms(bytes, true);
        }
        let was_narrow = self.link.is_narrow();
        transfer_ms(
            bytes,
            was_narrow || self.link.connection().is_some_and(Connection::may_be_narrow),
        )
    }
}
