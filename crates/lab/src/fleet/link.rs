//! What a run and its fleet processes say to each other. It is all about phones: nothing here
//! starts, stops or touches a node.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bitcoin::OutPoint;
use bitcoin::hashes::{Hash, sha256};
use serde::{Deserialize, Serialize};
use tallyfern_net::Limits;
use tallyfern_wire::Height;
use tallyfern_wire::chain::Coin;
use tallyfern_wire::crypto::DhKey;

use super::{Guests, Needs, Publication};
use crate::cluster::{Folder, Shape};
use crate::script::{self, Links, Phone};

/// For all the fleet's processes to find their run.
pub(super) const JOIN_TIMEOUT: Duration = Duration::from_secs(600);

/// A survey lists every payee, and a busy machine may be silent for a while.
pub(super) const LIMITS: Limits = Limits {
    max_frame_bytes: 1 << 30,
    // All the fleet's processes have one key.
    max_connections_of_a_key: None,
    max_queued_bytes: 1 << 31,
    idle_timeout: Duration::from_secs(120),
    keep_alive: Some(Duration::from_secs(1)),
    ..Limits::servers()
};

pub(super) fn runs_key(shape: &Shape) -> Arc<DhKey> {
    Arc::new(shape.secret.derive("run", &[]).link_key())
}

pub(super) fn fleets_key(shape: &Shape) -> Arc<DhKey> {
    Arc::new(shape.secret.derive("fleet", &[]).link_key())
}

#[derive(Serialize, Deserialize)]
pub(super) struct Hello {
    pub fingerprint: [u8; 32],
    pub threads: u16,
}

/// Equal only for the same release, directory and script.
pub(super) fn fingerprint(dir: &Path) -> anyhow::Result<[u8; 32]> {
    let mut hasher = sha256::Hash::engine();
    io::Write::write_all(&mut hasher, env!("CARGO_PKG_VERSION").as_bytes())?;
    for path in [Folder(dir.into()).directory(), dir.join(script::FILE_NAME)] {
        let hashed = File::open(&path).and_then(|mut file| io::copy(&mut file, &mut hasher));
        hashed.with_context(|| format!("cannot read {}", path.display()))?;
    }
    Ok(sha256::Hash::from_engine(hasher).to_byte_array())
}

/// Phones are dealt out in rows of `all`, each of which starts one shard further on, so that no
/// shard has the phones of one relay only. A process has `count` shards, from `first` on.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Share {
    pub first: u32,
    pub count: u32,
    pub all: u32,
}

impl Share {
    pub fn shard_of(self, phone: Phone) -> u32 {
        (phone % self.all + self.row_of(phone) % self.all) % self.all
    }

    /// The phone's place within its shard.
    pub fn row_of(self, phone: Phone) -> u32 {
        phone / self.all
    }

    /// In order of row.
    pub fn phones_of(self, shard: u32, phones: u32) -> impl Iterator<Item = Phone> + use<> {
        let all = self.all;
        let in_row = move |row: u32| (row * all).checked_add((shard + all - row % all) % all);
        (0..phones.div_ceil(all)).filter_map(in_row).filter(move |&phone| phone < phones)
    }

    /// Which of this process's shards has the phone, if one has.
    pub fn place_of(self, phone: Phone) -> Option<usize> {
        let place = self.shard_of(phone).checked_sub(self.first)?;
        (place < self.count).then_some(place as usize)
    }
}

/// An empty frame answers the hello. Then comes `Join` or `Refuse`.
#[derive(Serialize, Deserialize)]
pub(super) enum ToFleet {
    Join(Share, Links),
    Refuse(String),
    Open(Vec<(Phone, Coin)>),
    Base(Height),
    Tip(Height),
    Published(Publication),
    /// The answer is a frame with this number and then the value.
    Ask(u64, Question),
    /// The run has this process's history.
    Leave,
}

/// Each is described at the method of `Crew` that asks it.
#[derive(Serialize, Deserialize)]
pub(super) enum Question {
    Prepare(Needs),
    Reopened,
    Hold,
    Play { starts_in: Duration },
    Case,
    Steal(Vec<(Phone, OutPoint)>),
    Pursue,
    Round(Guests),
    Pulse,
    Survey,
    Tally,
    Usage { forget_peak: bool },
    RecordBalances,
    History { offset: u64 },
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_phone_has_one_place_and_each_shard_has_phones_of_every_relay() {
        let (share, phones, relays) = (Share { first: 0, count: 8, all: 8 }, 1001, 4);
        let mut dealt = 0;
        for shard in 0..share.all {
            for (row, phone) in (0..).zip(share.phones_of(shard, phones)) {
                assert_eq!((share.shard_of(phone), share.row_of(phone)), (shard, row));
                dealt += 1;
            }
            let has = |relay| share.phones_of(shard, phones).any(|phone| phone % relays == relay);
            assert!((0..relays).all(has));
        }
        assert_eq!(dealt, phones);
    }
}
