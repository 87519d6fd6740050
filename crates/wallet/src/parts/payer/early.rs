//! What offers on the hello need: the last height, and which offers went.

use serde::{Deserialize, Serialize};
use tallyfern_wire::{Height, PaymentHash, upgrade};

use crate::parts::stored::Stored;
use crate::records::clocks::{Boot, Clocks};

/// The last height that the phone heard, and when by the phone's clocks.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LastHeight {
    pub height: Height,
    pub at_ms: u64,
    #[serde(with = "upgrade::added_since_0_8")]
    boot: Option<Boot>,
}

/// The payments in the last hello, until its session begins.
#[derive(Default)]
pub(crate) struct OfferedEarly(Vec<PaymentHash>);

impl LastHeight {
    pub fn new(height: Height, at: Clocks) -> Self {
        Self { height, at_ms: at.unix_ms(), boot: at.boot() }
    }

    pub fn at(self) -> Clocks {
        Clocks::new(self.at_ms, self.boot)
    }

    pub fn height(self) -> Height {
        self.height
    }

    pub fn blocks_since(self, now_ms: u64, block_ms: u64) -> Option<Height> {
        (now_ms.checked_sub(self.at_ms)? / block_ms.max(1)).try_into().ok()
    }
}

pub(crate) type StoredLastHeight = Stored<Option<LastHeight>>;

impl StoredLastHeight {
    pub fn note(&mut self, height: Height, at: Clocks) {
        *self.edit() = Some(LastHeight::new(height, at));
    }
}

impl OfferedEarly {
    /// Gives those of the hello before.
    pub fn replace(&mut self, hashes: Vec<PaymentHash>) -> Vec<PaymentHash> {
        std::mem::replace(&mut self.0, hashes)
    }
}
