//! Keeping every forwarding record, so that a payer finds a payee that has moved.
//!
//! A phone gives its records to its new relay, and every other relay reads them from that one's log.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyfern_replica::StateView;
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::forwarding::{Bucket, Forwarding, MAX_PAST_RELAYS};
use tallyfern_wire::limits::MAX_BATCH;
use tallyfern_wire::payment::{Notice, SpareKey};
use tallyfern_wire::phone::Offer;
use tallyfern_wire::{PaymentHash, RelayId};

use crate::invariants::{Broken, holds};
use crate::parts::payments::{Address, Payments};
use crate::store::{Indexer, LoadError, PagedTable, Prefix, Table, stored};

/// Bounds on what one relay can make the others store, and on what a lookup can bring a phone.
pub(crate) const MAX_LOG_RECORDS: u64 = 1_000_000;
const MAX_BUCKET_RECORDS: usize = 512;
/// A full bucket still takes this many for each relay, so that one's junk blocks no move to another.
const ASSURED_RECORDS: usize = 16;
/// A record that moves on frees its place, so those need a bound too. It has room for 96 relays.
const MAX_ASSURED_RECORDS: usize = 3 * MAX_BUCKET_RECORDS;
/// How often a phone that stays here can renew its records under one leader. It does at a restore.
const MAX_RENEWALS: usize = 16 * MAX_PAST_RELAYS;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct BucketSum {
    records: usize,
    ranks: u64,
}

pub(crate) struct Forwardings {
    all: PagedTable<(Bucket, VerifyKey), Forwarding>,
    sums: PagedTable<Bucket, BucketSum>,
    /// Those of this relay's phones, in order of arrival.
    log: PagedTable<u64, Forwarding>,
    /// How much of each relay's log this one has, its own included.
    read: Table<RelayId, u64>,
    renewals: BTreeMap<VerifyKey, usize>,
}

stored!(Forwardings: all, sums, log, read);

impl Forwardings {
    pub fn load(state: &StateView, indexer: &Indexer) -> Result<Self, LoadError> {
        let mut all = PagedTable::open(state, Prefix::Forwardings)?;
        let mut sums = PagedTable::open(state, Prefix::BucketSums)?;
        let has_no_index = state.scan(&[Prefix::BucketSums as u8]).next().transpose()?.is_none();
        all.index_next(indexer, has_no_index, |_, record| count(&mut sums, record, None))?;
        Ok(Self {
            all,
            sums,
            log: PagedTable::open(state, Prefix::ForwardingLog)?,
            read: Table::load(state, Prefix::ForwardingsRead)?,
            renewals: BTreeMap::new(),
        })
    }

    pub fn bucket(&self, bucket: Bucket) -> impl Iterator<Item = Forwarding> {
        let read =
            move || self.all.copies((bucket, VerifyKey([0; 32]))..=(bucket, VerifyKey([0xff; 32])));
        (self.count_in(bucket) > 0).then(read).into_iter().flatten()
    }

    pub fn count_in(&self, bucket: Bucket) -> usize {
        self.sums.get(&bucket).map_or(0, |it| it.records)
    }

    pub fn check(&self) -> Result<(), Broken> {
        let mut sums = BTreeMap::<_, BucketSum>::new();
        self.all.inspect(|&(bucket, _), record| {
            sums.entry(bucket).or_default().add(record, None);
            holds(record.bucket() == bucket, "a forwarding record lies in its bucket")
        })?;
        self.sums
            .inspect(|bucket, &sum| holds(sums.remove(bucket) == Some(sum), "a bucket adds up"))?;
        holds(sums.is_empty(), "each bucket has a sum")
    }

    /// Grows whenever a record of the bucket is added or replaced.
    pub fn version(&self, bucket: Bucket) -> u64 {
        self.sums.get(&bucket).map_or(0, |it| it.ranks)
    }

    pub fn of(&self, identity: VerifyKey, from: RelayId) -> Option<&Forwarding> {
        self.all.get(&(Bucket::of(&identity, from), identity))
    }

    pub fn read(&self, relay: RelayId) -> u64 {
        self.read.get(&relay).copied().unwrap_or(0)
    }

    /// A later count is needed even if it names the same relay, as it may have to outrank a record
    /// that has yet to come. But one phone must not fill the log with them.
    fn has_place_for(&mut self, record: &Forwarding) -> bool {
        let is_renewed = |known: &Forwarding| known.to == record.to && known.moves < record.moves;
        if self.of(record.identity, record.from).is_some_and(is_renewed)
            || self.is_crowded_out(record)
        {
            let renewals = self.renewals.entry(record.identity).or_default();
            *renewals += 1;
            if *renewals > MAX_RENEWALS {
                return false;
            }
        }
        self.read(record.to) < MAX_LOG_RECORDS
    }

    fn bucket_takes(&self, record: &Forwarding) -> bool {
        let bucket = || self.bucket(record.bucket());
        match self.count_in(record.bucket()).checked_sub(MAX_BUCKET_RECORDS) {
            None => true,
            Some(beyond) => {
                beyond < MAX_ASSURED_RECORDS
                    && bucket().filter(|it| it.to == record.to).count() < ASSURED_RECORDS
            }
        }
    }

    /// Such a record finds no later payment, but those that are held can still follow it.
    pub fn is_crowded_out(&self, record: &Forwarding) -> bool {
        record.moves > 0
            && !self.bucket_takes(record)
            && self.of(record.identity, record.from).is_none()
    }

    /// Tells whether the record was news.
    pub fn keep(&mut self, record: Forwarding) -> bool {
        let known = self.of(record.identity, record.from).map(Forwarding::rank);
        let is_news = match known {
            Some(rank) => rank < record.rank(),
            None => record.moves > 0 && self.bucket_takes(&record),
        };
        if is_news {
            count(&mut self.sums, &record, known);
            self.all.insert((record.bucket(), record.identity), record);
        }
        is_news
    }

    /// Keeps a record of a phone that has moved here. Gives its number in the log, if it is news.
    pub fn log_own(&mut self, record: Forwarding) -> Option<u64> {
        (self.has_place_for(&record) && (self.keep(record) || self.is_crowded_out(&record)))
            .then_some(())?;
        let number = self.read(record.to);
        self.log.insert(number, record);
        self.set_read(record.to, number + 1);
        Some(number)
    }

    pub fn page(&self, from: u64) -> Vec<Forwarding> {
        let numbers = (from..MAX_LOG_RECORDS).take(MAX_BATCH);
        numbers.map_while(|number| self.log.peek(&number, |it| *it)).collect()
    }

    pub fn set_read(&mut self, relay: RelayId, count: u64) {
        self.read.insert(relay, count);
    }

    pub fn has_payee_left(&self, hash: &PaymentHash, relay: RelayId, payments: &Payments) -> bool {
        self.payees_record(hash, payments).is_some_and(|record| record.to != relay)
    }

    /// `None` too if the bucket is as the payer knew it.
    pub fn payees_record(&self, hash: &PaymentHash, payments: &Payments) -> Option<Forwarding> {
        let Address { bucket: (bucket, known), notice, spare, .. } =
            payments.addresses().get(hash)?;
        self.record_for((*bucket, *known), notice, spare)
    }

    pub fn has_payee_moved(&self, offer: &Offer) -> bool {
        self.unheeded_by(offer).is_some()
    }

    /// The record of the offer's payee, if it names another relay than the offer does.
    pub fn unheeded_by(&self, offer: &Offer) -> Option<Forwarding> {
        let record = self.record_for(offer.bucket, &offer.notice, &offer.spare);
        record.filter(|it| it.to != offer.payee_relay)
    }

    fn record_for(
        &self,
        (bucket, known): (Bucket, u64),
        notice: &Notice,
        spare: &SpareKey,
    ) -> Option<Forwarding> {
        (self.version(bucket) != known).then_some(())?;
        self.bucket(bucket).find(|it| notice.key_from(spare, &it.identity).is_some())
    }
}

impl BucketSum {
    /// `replaced` is the rank of the record whose place it takes.
    fn add(&mut self, record: &Forwarding, replaced: Option<u64>) {
        self.records += usize::from(replaced.is_none());
        self.ranks += record.rank() - replaced.unwrap_or(0);
    }
}

fn count(sums: &mut PagedTable<Bucket, BucketSum>, record: &Forwarding, replaced: Option<u64>) {
    let mut sum = sums.get(&record.bucket()).copied().unwrap_or_default();
    sum.add(record, replaced);
    sums.insert(record.bucket(), sum);
}
