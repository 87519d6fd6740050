//! The payee's side, from a letter to received: how its parts fit together.

mod answers;
mod claims;
mod inbox;
mod letters;
mod open;
mod record;
mod restoring;
mod revealing;
mod verdicts;

pub(crate) use self::answers::ClaimAnswers;
pub(crate) use self::claims::{is_mortal, pays_in_full};
pub(crate) use self::inbox::{Inbox, OpenLetter};
pub(crate) use self::open::IncomingPayments;
pub use self::record::{Incoming, IncomingStage};
use crate::Wallet;
use crate::account::{Claims, Line};
use crate::invariants::{Broken, holds};

impl Wallet {
    fn is_open(&self, line: Line) -> bool {
        self.account.usable_home().is_some_and(|home| home.line == line)
    }

    pub(crate) fn check_receiving(&self) -> Result<(), Broken> {
        self.incoming.check()?;
        let has_channel = |got: &Incoming| self.account.line(got.line).is_some();
        holds(self.incoming.iter().all(has_channel), "a claimed payment's channel is kept")?;
        let Some(home) = self.account.usable_home() else { return Ok(()) };
        let state = home.channel.state();
        if matches!(home.claims, Claims::Sent | Claims::Guarded) {
            let is_open = |hash| self.incoming.get(hash).is_some_and(|got| !got.settled);
            holds(
                state.claimed_hashes().all(is_open),
                "a revealed lock's payments stay open (R19)",
            )?;
        }
        let Some(session) = self.session() else { return Ok(()) };
        session.inbox.check(&self.incoming)?;
        session.answers.check(state.number)
    }
}
