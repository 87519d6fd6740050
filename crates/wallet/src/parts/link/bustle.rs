//! Whether the next greeting is likely to be long.

use serde::{Deserialize, Serialize};

/// About as many letters as fit in the answer to an ordinary hello.
const MANY_LETTERS: usize = 16;
/// So that one session that is cut short does not make a till a quiet phone. The welcome that
/// follows the letters counts as the first.
const SESSIONS: u8 = 3;

/// For how many more sessions the wallet expects many letters.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Bustle(u8);

impl Bustle {
    pub fn expects_many(self) -> bool {
        self.0 > 0
    }

    pub fn after_welcome(self) -> Self {
        Self(self.0.saturating_sub(1))
    }

    /// `count` is of this session's letters.
    pub fn after_letters(self, count: usize) -> Self {
        if count >= MANY_LETTERS { Self(SESSIONS) } else { self }
    }
}
