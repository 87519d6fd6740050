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

use super::{Needs, Publication};
use crate::cluster::{Folder, Shape};
use crate::script::{self, Phone};

/// For all the fleet's processes to find their run.
pub(super) const JOIN_TIMEOUT: Duration = Duration::from_secs(600);

/// A survey lists every held payment, and a busy machine may be silent for a while.
pub(super) const LIMITS: Limits = Limits {
    max_frame_bytes: 1 << 30,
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

/// Phone `p` is in shard `p % all`. A process has `count` shards, from `first` on.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Share {
    pub first: u32,
    pub count: u32,
    pub all: u32,
}

impl Share {
    /// Which of this process's shards has the phone, if one has.
    pub fn place_of(self, phone: Phone) -> Option<usize> {
        let place = (phone % self.all).checked_sub(self.first)?;
        (place < self.count).then_some(place as usize)
    }
}

/// An empty frame answers the hello. Then comes `Join` or `Refuse`.
#[derive(Serialize, Deserialize)]
pub(super) enum ToFleet {
    Join(Share),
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
    Round(Option<Vec<Phone>>),
    Survey,
    Tally,
    Usage { forget_peak: bool },
    RecordBalances,
    History { offset: u64 },
}
