//! What the phone owes its towers, and how long its relay may take over carrying that (R19).
//!
//! Nothing here depends on what the relay has said.

use tallyfern_wire::deadlines::{MIN_CLAIM_WINDOW_BLOCKS, Margins};
use tallyfern_wire::envelope::Record;
use tallyfern_wire::{Height, Preimage};

use crate::borrows::ClaimsQuery;
use crate::parts::towers::requests::Errand;
use crate::records::home::{Claims, Home};

impl ClaimsQuery<'_> {
    /// A reveal stores all that its claim record is made of: the state, which stays until the relay
    /// revokes it, and the payments, which stay open as long as their lock stands.
    pub fn errand(&self) -> Errand {
        let home = self.channels.home();
        let state = |record: &Record| record.state;
        let is_owed = home.claims == Claims::Sent && !self.is_claim_late() && self.has_preimages();
        Errand {
            penalties: home.owed.first().map(state).zip(home.owed.last().map(state)),
            claim: is_owed.then(|| home.channel.state().number),
        }
    }

    /// Half the time that is sure to remain, which leaves the other half for going directly.
    pub fn relays_share_ms(&self, errand: Errand) -> u64 {
        if errand.claim.is_none() {
            return u64::MAX;
        }
        let left = |high: Height| {
            deadline(self.channels.home(), self.directory.margins)
                .saturating_sub(high.saturating_add(1))
        };
        let blocks = self.heights().height().map_or(MIN_CLAIM_WINDOW_BLOCKS, |it| left(it.high));
        (u64::from(blocks) * self.directory.block_ms / 2).max(1)
    }

    /// Until the first deadline of a claim, by the phone's clock. It only sets the pace of tries.
    pub fn time_left_ms(&self) -> u64 {
        let home = self.channels.home.as_ref().filter(|it| !it.channel.state().claims.is_empty());
        let Some(home) = home else { return u64::MAX };
        let reckoning = self.towers.height.reckoned(self.context.now_ms(), self.directory.block_ms);
        let high = reckoning.map_or(Height::MAX, |it| it.heights.high);
        let blocks = deadline(home, self.directory.margins).saturating_sub(high);
        u64::from(blocks) * self.directory.block_ms
    }

    pub fn claimed_preimages(&self) -> Vec<Preimage> {
        let locks = self.channels.home().channel.state().claims.iter();
        locks.filter_map(|lock| self.preimages_of(self.channels.home(), lock)).flatten().collect()
    }

    /// A wallet of 0.2.0 may have dropped a payment whose lock still stands.
    fn has_preimages(&self) -> bool {
        self.claimed_preimages().len()
            == self.channels.home().channel.state().claimed_hashes().count()
    }

    fn is_claim_late(&self) -> bool {
        let late = self.towers.late_claim();
        late == Some(self.channels.home().channel.state().number)
    }
}

pub(super) fn deadline(home: &Home, margins: Margins) -> Height {
    home.channel.state().claims.iter().map(|claim| margins.payee_deadline(claim)).min().unwrap_or(0)
}
