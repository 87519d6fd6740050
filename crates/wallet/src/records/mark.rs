//! Telling the one file that may write a channel from its copies (R8).

use serde::{Deserialize, Serialize};

/// Kept in the platform's keystore, outside every backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark(pub [u8; 16]);

/// The file's side of the mark. It changes with every write of the account, or an old file put
/// back on the same phone would match. A file that has never been written has neither.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Marks {
    /// What the keystore holds if the wallet stopped between the two writes.
    pub old: Option<Mark>,
    pub fresh: Option<Mark>,
}

impl Marks {
    /// The marks to go on with, if `kept` is one of the two.
    pub fn matching(self, kept: Option<Mark>) -> Option<Self> {
        let is_match = self.fresh.is_none() || [self.old, self.fresh].contains(&kept);
        is_match.then_some(Self { old: self.old, fresh: kept })
    }

    pub fn has_rolled(self) -> bool {
        self.old.is_some()
    }
}
