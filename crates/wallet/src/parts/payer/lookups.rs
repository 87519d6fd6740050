//! Where payees have moved to, as this session has heard.

use std::collections::BTreeMap;

use tallyfern_channel::{Violation, require};
use tallyfern_wire::RelayId;
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::forwarding::{Bucket, Forwarding};
use tallyfern_wire::invoice::Payee;

const MAX_KNOWN_RECORDS: usize = 65_536;

/// What a session has learnt of phones that moved. A record is checked when it is used.
#[derive(Default)]
pub(crate) struct Lookups {
    versions: BTreeMap<Bucket, u64>,
    records: BTreeMap<(VerifyKey, RelayId), Forwarding>,
}

impl Lookups {
    pub fn keep(&mut self, record: Forwarding) -> Result<(), Violation> {
        self.records.insert((record.identity, record.from), record);
        require(self.records.len() <= MAX_KNOWN_RECORDS, "too many forwarding records")
    }

    pub fn set_version(&mut self, bucket: Bucket, version: u64) -> Result<(), Violation> {
        self.versions.insert(bucket, version);
        require(self.versions.len() <= MAX_KNOWN_RECORDS, "too many buckets")
    }

    /// The relay to pay `payee` through, and the version of the bucket that says so.
    pub fn find(&self, payee: &Payee) -> (RelayId, (Bucket, u64)) {
        let bucket = Bucket::of(&payee.identity_key, payee.relay);
        let record =
            self.records.get(&(payee.identity_key, payee.relay)).filter(|it| it.is_signed());
        (
            record.map_or(payee.relay, |it| it.to),
            (bucket, self.versions.get(&bucket).copied().unwrap_or(0)),
        )
    }
}
