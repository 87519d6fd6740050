//! What the phone owes its towers, and how long its relay may take over carrying that (R19).
//!
//! Nothing here depends on what the relay has said.

use std::collections::BTreeSet;

use tallyfern_channel::records;
use tallyfern_wire::deadlines::{MIN_CLAIM_WINDOW_BLOCKS, Margins};
use tallyfern_wire::envelope::{Finding, Record, RecordKind};
use tallyfern_wire::{GroupId, Height, Preimage, StateNumber};

use super::requests::Errand;
use crate::Wallet;
use crate::account::{Claims, Home};

/// Records that stay owed this long go directly.
pub(super) const OWED_PATIENCE_MS: u64 = 4000;
/// A relay can fill its own quota in any number of groups.
const REFUSING_GROUPS: usize = 2;

/// Why towers have not taken the claim record of one state.
#[derive(Default)]
pub(super) struct Refusals {
    state: StateNumber,
    is_late: bool,
    groups: BTreeSet<GroupId>,
}

impl Refusals {
    /// `findings` are a group's answers so far, of which `needed` rule a quorum out.
    pub fn note(
        &mut self,
        state: StateNumber,
        group: GroupId,
        findings: &[Finding],
        needed: usize,
    ) {
        if state > self.state {
            *self = Self { state, ..Self::default() };
        }
        let agree = |any: &[Finding]| {
            state == self.state && findings.iter().filter(|it| any.contains(it)).count() >= needed
        };
        let (is_late, is_refused) =
            (agree(&[Finding::Late]), agree(&[Finding::Late, Finding::Full, Finding::Denied]));
        self.is_late |= is_late;
        self.groups.extend(is_refused.then_some(group));
    }
}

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

    /// Whether the preimages have left the phone, and no tower is going to claim with them.
    pub(crate) fn is_claim_unguardable(&self) -> bool {
        let directory = &self.setup.directory;
        let needed = directory.serving_groups().take(REFUSING_GROUPS).count();
        let serving =
            |it: &Refusals| it.groups.iter().filter(|&&it| directory.is_serving(it)).count();
        self.account.home.as_ref().is_some_and(|home| home.claims == Claims::Sent)
            && (self.is_claim_late() || self.refusals().is_some_and(|it| serving(it) >= needed))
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
        self.refusals().is_some_and(|it| it.is_late)
    }

    fn refusals(&self) -> Option<&Refusals> {
        let refusals = &self.coverage.as_ref()?.towers.refusals;
        Some(refusals).filter(|it| it.state == self.home().channel.state().number)
    }
}

pub(super) fn deadline(home: &Home, margins: Margins) -> Height {
    home.channel.state().claims.iter().map(|claim| margins.payee_deadline(claim)).min().unwrap_or(0)
}

/// For the last complete state, whatever update the relay has begun since.
pub(super) fn claim_record(home: &Home, preimages: &[Preimage], margins: Margins) -> Record {
    let channel = &home.channel;
    let live = channel.live_states().next().expect("a channel has a complete state");
    let bytes = records::claim_record(channel.terms(), live, channel.keys().signer(), preimages);
    let bytes = bytes.expect("the record is owed only with all its preimages");
    Record {
        state: live.state.number,
        kind: RecordKind::Claim { deadline: deadline(home, margins) },
        bytes,
    }
}
