//! Offers that named an old version of their bucket. Each is small, and its answer can be large.
//!
//! A phone is sent a small bucket whole. A relay that has been drained leaves large ones: those are
//! searched here, with each offer's spare key, and the phone gets just its payee's record.

use std::collections::{BTreeMap, VecDeque};

use tallyfern_channel::{Violation, require};
use tallyfern_wire::forwarding::Bucket;
use tallyfern_wire::limits::MAX_HOLDS;
use tallyfern_wire::phone::{Offer, ToPhone};

use super::Session;
use crate::effects::{Effects, Timer};
use crate::parts::forwardings::Forwardings;
use crate::timing::{LOOKUP_BURST_MS, LOOKUP_RECORD_MS};

const MAX_LOOKS: usize = 2 * MAX_HOLDS;
/// As many as a wallet keeps in one session.
const MAX_SHOWN_RECORDS: usize = 65_536;
/// That is 1.7 kB.
const MAX_SMALL_BUCKET: usize = 16;
/// At the pace, trying this many records counts as showing one.
const TRIALS_PER_RECORD: usize = 256;

#[derive(Default)]
pub(super) struct Lookups {
    count: usize,
    unanswered: VecDeque<Offer>,
    /// The version of each bucket that was shown, and the records in all of those.
    shown_buckets: BTreeMap<Bucket, u64>,
    shown_records: usize,
    /// When those records are due, at the pace.
    paced_ms: u64,
}

impl Session {
    /// Of a large bucket the phone is told nothing, and so its offers name no version.
    pub fn show_bucket(&mut self, bucket: Bucket, forwardings: &Forwardings) {
        if forwardings.count_in(bucket) > MAX_SMALL_BUCKET {
            return;
        }
        for record in forwardings.bucket(bucket) {
            self.tell(&ToPhone::Forwarding(Box::new(record)));
        }
        self.tell(&ToPhone::Bucket(bucket, forwardings.version(bucket)));
    }

    pub fn look_up(
        &mut self,
        offer: Offer,
        forwardings: &Forwardings,
        now_ms: u64,
        effects: &mut Effects,
    ) -> Result<(), Violation> {
        let lookups = &mut self.agenda.lookups;
        lookups.count += 1;
        require(lookups.count <= MAX_LOOKS, "too many lookups")?;
        lookups.unanswered.push_back(offer);
        self.answer_lookups(forwardings, now_ms, effects)
    }

    pub fn answer_lookups(
        &mut self,
        forwardings: &Forwardings,
        now_ms: u64,
        effects: &mut Effects,
    ) -> Result<(), Violation> {
        loop {
            let lookups = &mut self.agenda.lookups;
            let next_ms = lookups.paced_ms.saturating_sub(LOOKUP_BURST_MS);
            let is_due = |_: &mut Offer| effects.is_due(next_ms, Timer::Session(self.connection));
            let Some(offer) = lookups.unanswered.pop_front_if(is_due) else { return Ok(()) };
            let records = match forwardings.count_in(offer.bucket.0) {
                ..=MAX_SMALL_BUCKET => self.answer_with_bucket(&offer, forwardings)?,
                large => {
                    self.answer_by_search(offer, forwardings)?;
                    large.div_ceil(TRIALS_PER_RECORD)
                }
            };
            let lookups = &mut self.agenda.lookups;
            lookups.paced_ms = lookups.paced_ms.max(now_ms) + records as u64 * LOOKUP_RECORD_MS;
        }
    }

    /// Gives the number of records that it has shown.
    fn answer_with_bucket(
        &mut self,
        offer: &Offer,
        forwardings: &Forwardings,
    ) -> Result<usize, Violation> {
        let (bucket, lookups) = (offer.bucket.0, &mut self.agenda.lookups);
        let (version, mut records) = (forwardings.version(bucket), 0);
        if lookups.shown_buckets.insert(bucket, version) != Some(version) {
            records = forwardings.count_in(bucket);
            lookups.shown_records += records;
            require(lookups.shown_records <= MAX_SHOWN_RECORDS, "too many records are looked up")?;
            self.show_bucket(bucket, forwardings);
        }
        self.tell(&ToPhone::LookAgain(offer.face.hash));
        Ok(records)
    }

    fn answer_by_search(
        &mut self,
        offer: Offer,
        forwardings: &Forwardings,
    ) -> Result<(), Violation> {
        let Some(record) = forwardings.unheeded_by(&offer) else {
            return self.agenda.add_offer(offer);
        };
        self.tell(&ToPhone::Forwarding(Box::new(record)));
        self.tell(&ToPhone::LookAgain(offer.face.hash));
        Ok(())
    }
}
