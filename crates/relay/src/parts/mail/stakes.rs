//! What the relay keeps for peers' letters that a small trunk would not carry.

use tallyfern_wire::Amount;

use super::{LetterName, Mailboxes, summand};
use crate::plan::{SMALL, Size, stake};

impl Mailboxes {
    /// Largest first, and one for all that are nearly equal.
    pub fn stakes(&self) -> impl Iterator<Item = Amount> {
        self.index.stakes()
    }

    pub fn intake(&self) -> Amount {
        self.intake
    }

    pub fn set_intake(&mut self, intake: Amount) {
        self.intake = intake;
    }

    /// For a peer's letter whose payee lacks so much room for it. The peer may have made it up, so
    /// it gets no more than the relay would allow now, or has kept for it so far.
    pub fn restake(&mut self, name: impl LetterName, lack: Amount) {
        let Some(mail) = self.get(name) else { return };
        let (amount, old) = (summand(mail.letter.face), mail.stake);
        let allowed = self.quotas.awaited(mail.origin).stake;
        let (cap, most) = (Size::bare(amount).cap, self.intake.max(old).max(allowed));
        let is_kept = cap > SMALL.cap && (cap <= old || cap + amount <= most);
        let new = if is_kept { stake(amount, lack.min(amount)).min(most) } else { 0 };
        if new != old {
            self.edit(name).stake = new;
            self.index.set_stake(old, false);
            self.index.set_stake(new, true);
        }
    }
}
