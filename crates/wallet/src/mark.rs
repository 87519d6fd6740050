//! Telling the one file that may write a channel from its copies (R8).

use serde::{Deserialize, Serialize};

use crate::{Turn, Wallet};

/// Kept in the platform's keystore, outside every backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark(pub [u8; 16]);

/// The file's side of the mark. It changes with every write of the account, or an old file put
/// back on the same phone would match. A file that has never been written has neither.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Marks {
    /// What the keystore holds if the wallet stopped between the two writes.
    old: Option<Mark>,
    fresh: Option<Mark>,
}

impl Marks {
    /// The marks to go on with, if `kept` is one of the two.
    fn matching(self, kept: Option<Mark>) -> Option<Self> {
        let is_match = self.fresh.is_none() || [self.old, self.fresh].contains(&kept);
        is_match.then_some(Self { old: self.old, fresh: kept })
    }

    pub fn has_rolled(self) -> bool {
        self.old.is_some()
    }
}

impl Wallet {
    /// Call it after `restore`, with what the keystore holds, before anything else. A file that
    /// does not match is [`crate::ReadOnly::Copy`].
    pub fn check_mark(&mut self, kept: Option<Mark>) {
        let marks = self.account.marks;
        match marks.matching(kept) {
            _ if marks.has_rolled() && marks.fresh == kept => {}
            // The next turn finishes the keystore's write before anything is sent.
            Some(marks) => self.account.edit().marks = marks,
            None => self.account.disown(Marks { old: None, fresh: kept }),
        }
    }

    /// Puts the account into `turn` if it has changed. The mark rolls only once in a turn, as the
    /// file must keep the one that the keystore has.
    pub(crate) fn store_account(&mut self, turn: &mut Turn) {
        // An old file would offer again what has been rejected since.
        if !self.account.is_unsaved() && (turn.payments.is_empty() || turn.mark.is_some()) {
            return;
        }
        if turn.mark.is_none() {
            turn.mark = Some(Mark(self.draw_bytes()));
            let marks = &mut self.account.edit().marks;
            *marks = Marks { old: marks.fresh, fresh: turn.mark };
        }
        turn.account = Some(self.account.take_write());
    }
}
