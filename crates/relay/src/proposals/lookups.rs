//! Offers that named an old version of their bucket. Each is small, and its answer can be large.

use std::collections::{BTreeMap, VecDeque};

use tallyfern_channel::{Violation, require};
use tallyfern_wire::forwarding::Bucket;
use tallyfern_wire::limits::MAX_HOLDS;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{ConnectionId, PaymentHash};

use crate::Relay;
use crate::relay::Timer;

const MAX_LOOKS: usize = 2 * MAX_HOLDS;
/// As many as a wallet keeps in one session.
const MAX_SHOWN_RECORDS: usize = 65_536;
/// The pace at which a session gets records: about 55 kB a second.
const RECORD_MS: u64 = 2;
/// How far it can run ahead of that pace.
const BURST_MS: u64 = 1000;

#[derive(Default)]
pub(super) struct Lookups {
    count: usize,
    unanswered: VecDeque<(Bucket, PaymentHash)>,
    /// The version of each bucket that was shown, and the records in all of those.
    shown_buckets: BTreeMap<Bucket, u64>,
    shown_records: usize,
    /// When those records are due, at the pace.
    paced_ms: u64,
}

impl Relay {
    pub(super) fn look_up(
        &mut self,
        connection: ConnectionId,
        bucket: Bucket,
        offer: PaymentHash,
    ) -> Result<(), Violation> {
        let lookups = &mut self.session(connection).agenda.lookups;
        lookups.count += 1;
        require(lookups.count <= MAX_LOOKS, "too many lookups")?;
        lookups.unanswered.push_back((bucket, offer));
        self.answer_lookups(connection)
    }

    pub(crate) fn answer_lookups(&mut self, connection: ConnectionId) -> Result<(), Violation> {
        while let Some(&(bucket, offer)) =
            self.sessions[&connection].agenda.lookups.unanswered.front()
        {
            let lookups = &self.sessions[&connection].agenda.lookups;
            let next_ms = lookups.paced_ms.saturating_sub(BURST_MS);
            if !self.is_due(next_ms, Timer::Session(connection)) {
                break;
            }
            let version = self.forwardings.version(bucket);
            let lookups = &mut self.sessions[&connection].agenda.lookups;
            lookups.unanswered.pop_front();
            if lookups.shown_buckets.insert(bucket, version) != Some(version) {
                let records = self.forwardings.bucket(bucket).count();
                lookups.shown_records += records;
                require(
                    lookups.shown_records <= MAX_SHOWN_RECORDS,
                    "too many records are looked up",
                )?;
                lookups.paced_ms = lookups.paced_ms.max(self.now_ms) + records as u64 * RECORD_MS;
                self.show_bucket(connection, bucket);
            }
            self.session(connection).tell(&ToPhone::LookAgain(offer));
        }
        Ok(())
    }
}
