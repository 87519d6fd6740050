//! Asking the chain for the network's directory, when no relay or tower answers.

use tallyfern_chain::KnownDirectory;
use tallyfern_wire::directory::Directory;

const PAUSE_MS: u64 = 60_000;

#[derive(Default)]
pub(crate) struct DirectoryCheck {
    next_ms: u64,
    is_wanted: bool,
}

impl DirectoryCheck {
    pub fn set_need(&mut self, is_needed: bool, now_ms: u64) {
        self.is_wanted &= is_needed;
        if is_needed && now_ms >= self.next_ms {
            (self.is_wanted, self.next_ms) = (true, now_ms + PAUSE_MS);
        }
    }

    pub fn is_wanted(&self) -> bool {
        self.is_wanted
    }

    pub fn ask(&mut self, own: &Directory) -> Option<KnownDirectory> {
        std::mem::take(&mut self.is_wanted).then(|| KnownDirectory::of(own))
    }
}
