//! Keeping every forwarding record, so that a payer finds a payee that has moved.
//!
//! A phone gives its records to its new relay, and every other relay reads them from that one's log.

use std::collections::BTreeMap;

use tallyfern_channel::{Violation, require};
use tallyfern_replica::{Batch, StateView};
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::forwarding::{Bucket, Forwarding, MAX_PAST_RELAYS};
use tallyfern_wire::limits::MAX_BATCH;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{ConnectionId, RelayId};

use crate::following::Addresses;
use crate::table::Table;
use crate::{LoadError, Prefix, Relay};

/// Bounds on what one relay can make the others store, and on what a lookup can bring a phone.
const MAX_LOG_RECORDS: u64 = 1_000_000;
const MAX_BUCKET_RECORDS: usize = 512;
/// A full bucket still takes this many for each relay, so that one's junk blocks no move to another.
const ASSURED_RECORDS: usize = 16;
/// A record that moves on frees its place, so those need a bound too. It has room for 96 relays.
const MAX_ASSURED_RECORDS: usize = 3 * MAX_BUCKET_RECORDS;
/// How often a phone that stays here can renew its records under one leader. It does at a restore.
const MAX_RENEWALS: usize = 16 * MAX_PAST_RELAYS;

pub(crate) struct Forwardings {
    all: Table<(Bucket, VerifyKey), Forwarding>,
    /// Those of this relay's phones, in order of arrival.
    log: Table<u64, Forwarding>,
    /// How much of each relay's log this one has, its own included.
    read: Table<RelayId, u64>,
    renewals: BTreeMap<VerifyKey, usize>,
    pub addresses: Addresses,
}

impl Forwardings {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        Ok(Self {
            all: Table::load(state, Prefix::Forwardings)?,
            log: Table::load(state, Prefix::ForwardingLog)?,
            read: Table::load(state, Prefix::ForwardingsRead)?,
            renewals: BTreeMap::new(),
            addresses: Addresses::load(state)?,
        })
    }

    pub fn write_changes(&mut self, batch: &mut Batch) {
        self.all.write_changes(batch);
        self.log.write_changes(batch);
        self.read.write_changes(batch);
        self.addresses.storage().write_changes(batch);
    }

    pub fn bucket(&self, bucket: Bucket) -> impl Iterator<Item = &Forwarding> {
        self.all.range((bucket, VerifyKey([0; 32]))..=(bucket, VerifyKey([0xff; 32])))
    }

    /// Grows whenever a record of the bucket is added or replaced.
    pub fn version(&self, bucket: Bucket) -> u64 {
        self.bucket(bucket).map(Forwarding::rank).sum()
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
        if self.of(record.identity, record.from).is_some_and(is_renewed) {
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
        match bucket().count().checked_sub(MAX_BUCKET_RECORDS) {
            None => true,
            Some(beyond) => {
                beyond < MAX_ASSURED_RECORDS
                    && bucket().filter(|it| it.to == record.to).count() < ASSURED_RECORDS
            }
        }
    }

    /// Tells whether the record was news.
    fn keep(&mut self, record: Forwarding) -> bool {
        let is_news = match self.of(record.identity, record.from) {
            Some(known) => known.rank() < record.rank(),
            None => record.moves > 0 && self.bucket_takes(&record),
        };
        if is_news {
            self.all.insert((record.bucket(), record.identity), record);
        }
        is_news
    }
}

impl Relay {
    pub(crate) fn show_bucket(&mut self, connection: ConnectionId, bucket: Bucket) {
        let session = &mut self.sessions[&connection];
        for record in self.forwardings.bucket(bucket) {
            session.tell(&ToPhone::Forwarding(Box::new(*record)));
        }
        session.tell(&ToPhone::Bucket(bucket, self.forwardings.version(bucket)));
    }

    pub(crate) fn on_moved(
        &mut self,
        connection: ConnectionId,
        record: Forwarding,
    ) -> Result<(), Violation> {
        let (phone, own) = (self.session(connection).phone, self.settings.id);
        let is_known = self.settings.directory.relay(record.from).is_some();
        require(
            is_known && record.to == own && record.is_signed(),
            "a forwarding record is not valid",
        )?;
        // It came behind a signature on a first channel that the relay has just refused.
        let Some(member) = self.members.edit(&phone) else { return Ok(()) };
        require(
            *member.identity.get_or_insert(record.identity) == record.identity,
            "a second identity",
        )?;
        let number = self.forwardings.read(own);
        if self.forwardings.has_place_for(&record) && self.forwardings.keep(record) {
            self.forwardings.log.insert(number, record);
            self.forwardings.read.insert(own, number + 1);
            self.other_relays().for_each(|relay| self.send_forwardings(relay, number));
            self.follow_record(&record);
        }
        self.session(connection).tell(&ToPhone::MoveStored);
        Ok(())
    }

    pub(crate) fn send_forwardings(&mut self, relay: RelayId, from: u64) {
        let page: Vec<_> = self.forwardings.log.range(from..).take(MAX_BATCH).copied().collect();
        if !page.is_empty() {
            let next = from + page.len() as u64;
            self.tell_peer(relay, ToPeer::Forwardings(page, next));
        }
    }

    pub(crate) fn on_forwardings(
        &mut self,
        relay: RelayId,
        page: &[Forwarding],
        next: u64,
    ) -> Result<(), Violation> {
        let read = self.forwardings.read(relay);
        require(page.len() <= MAX_BATCH && next <= MAX_LOG_RECORDS, "too many forwarding records")?;
        if next <= read {
            return Ok(());
        }
        if next - read <= page.len() as u64 {
            let is_valid = |record: &Forwarding| record.to == relay && record.is_signed();
            require(page.iter().all(is_valid), "a forwarding record is not valid")?;
            for record in page {
                self.forwardings.keep(*record).then(|| self.follow_record(record));
            }
            self.forwardings.read.insert(relay, next);
        }
        self.tell_peer(relay, ToPeer::WantForwardings(self.forwardings.read(relay)));
        Ok(())
    }
}
