//! What the phone owes its towers, and how long its relay may take over carrying that (R19).
//!
//! Nothing here depends on what the relay has said.

use tallyfern_wire::deadlines::{MIN_CLAIM_WINDOW_BLOCKS, Margins};
use tallyfern_wire::envelope::Record;
use tallyfern_wire::{Height, Preimage};

use super::requests::Errand;
use crate::Wallet;
use crate::account::{Claims, Home};

/// Records that stay owed this long go directly.
pub(super) const OWED_PATIENCE_MS: u64 = 4000;

impl Wallet {
    /// A reveal stores all that its claim record is made of: the state, which stays until the relay
    /// revokes it, and the payments, which stay open as long as their lock stands.
    pub(super) fn errand(&self) -> Errand {
        let home = self.home();
        let state = |record: &Record| record.state;
        let is_owed = home.claims == Claims::Sent && !self.is_claim_late() && self.has_preimages();
        Errand {
            penalties: home.owed.first().map(state).zip(home.owed.last().map(state)),
            claim: is_owed.then(|| home.channel.state().number),
        }
    }

    /// Half the time that is sure to remain, which leaves the other half for going directly.
    pub(super) fn relays_share_ms(&self, errand: Errand) -> u64 {
        if errand.claim.is_none() {
            return u64::MAX;
        }
        let left = |high: Height| {
            deadline(self.home(), self.margins()).saturating_sub(high.saturating_add(1))
        };
        let blocks = self.height().map_or(MIN_CLAIM_WINDOW_BLOCKS, |it| left(it.high));
        (u64::from(blocks) * self.setup.directory.block_ms / 2).max(1)
    }

    pub(crate) fn claimed_preimages(&self) -> Vec<Preimage> {
        let locks = self.home().channel.state().claims.iter();
        locks.filter_map(|lock| self.preimages_of(self.home(), lock)).flatten().collect()
    }

    /// A wallet of 0.2.0 may have dropped a payment whose lock still stands.
    fn has_preimages(&self) -> bool {
        self.claimed_preimages().len() == self.home().channel.state().claimed_hashes().count()
    }

    fn is_claim_late(&self) -> bool {
        let late = self.coverage.as_ref().and_then(|it| it.towers.late_claim);
        late == Some(self.home().channel.state().number)
    }
}

pub(super) fn deadline(home: &Home, margins: Margins) -> Height {
    home.channel.state().claims.iter().map(|claim| margins.payee_deadline(claim)).min().unwrap_or(0)
}
