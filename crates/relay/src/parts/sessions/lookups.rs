//! Offers that named an old version of their bucket. Each is small, and its answer can be large.

use std::collections::{BTreeMap, VecDeque};

use tallyfern_channel::{Violation, require};
use tallyfern_wire::PaymentHash;
use tallyfern_wire::forwarding::Bucket;
use tallyfern_wire::limits::MAX_HOLDS;
use tallyfern_wire::phone::ToPhone;

use super::Session;
use crate::effects::{Effects, Timer};
use crate::parts::forwardings::Forwardings;
use crate::timing::{LOOKUP_BURST_MS, LOOKUP_RECORD_MS};

const MAX_LOOKS: usize = 2 * MAX_HOLDS;
/// As many as a wallet keeps in one session.
const MAX_SHOWN_RECORDS: usize = 65_536;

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

impl Session {
    pub fn show_bucket(&mut self, bucket: Bucket, forwardings: &Forwardings) {
        for record in forwardings.bucket(bucket) {
            self.tell(&ToPhone::Forwarding(Box::new(*record)));
        }
        self.tell(&ToPhone::Bucket(bucket, forwardings.version(bucket)));
    }

    pub fn look_up(
        &mut self,
        bucket: Bucket,
        offer: PaymentHash,
        forwardings: &Forwardings,
        now_ms: u64,
        effects: &mut Effects,
    ) -> Result<(), Violation> {
        let lookups = &mut self.agenda.lookups;
        lookups.count += 1;
        require(lookups.count <= MAX_LOOKS, "too many lookups")?;
        lookups.unanswered.push_back((bucket, offer));
        self.answer_lookups(forwardings, now_ms, effects)
    }

    pub fn answer_lookups(
        &mut self,
        forwardings: &Forwardings,
        now_ms: u64,
        effects: &mut Effects,
    ) -> Result<(), Violation> {
        while let Some(&(bucket, offer)) = self.agenda.lookups.unanswered.front() {
            let lookups = &self.agenda.lookups;
            let next_ms = lookups.paced_ms.saturating_sub(LOOKUP_BURST_MS);
            if !effects.is_due(next_ms, Timer::Session(self.connection)) {
                break;
            }
            let version = forwardings.version(bucket);
            let lookups = &mut self.agenda.lookups;
            lookups.unanswered.pop_front();
            if lookups.shown_buckets.insert(bucket, version) != Some(version) {
                let records = forwardings.bucket(bucket).count();
                lookups.shown_records += records;
                require(
                    lookups.shown_records <= MAX_SHOWN_RECORDS,
                    "too many records are looked up",
                )?;
                lookups.paced_ms = lookups.paced_ms.max(now_ms) + records as u64 * LOOKUP_RECORD_MS;
                self.show_bucket(bucket, forwardings);
            }
            self.tell(&ToPhone::LookAgain(offer));
        }
        Ok(())
    }
}
