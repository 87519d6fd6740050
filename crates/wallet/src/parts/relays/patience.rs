//! How long the wallet has waited in vain, over all its wakes.

use crate::parts::stored::Stored;

pub(crate) type Patience = Stored<PatienceRecord>;

pub(crate) struct PatienceRecord {
    /// For how long, over all wakes, the wallet has waited in vain for its next channel: for a relay to
    /// give one, for letters to let a deposit's splice begin, or for blocks with room to take `next`.
    pub waited_ms: u64,
}

impl Patience {
    /// Writes only a change.
    pub fn set_waited_ms(&mut self, waited_ms: u64) {
        if self.waited_ms != waited_ms {
            self.edit().waited_ms = waited_ms;
        }
    }

    pub fn add(&mut self, ms: u64) {
        self.edit().waited_ms += ms;
    }

    pub fn restart(&mut self) {
        self.edit().waited_ms = 0;
    }
}
