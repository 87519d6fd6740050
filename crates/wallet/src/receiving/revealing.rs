//! When preimages leave the phone (R4). They go by whole locks, and never by a hash.

use bitcoin::Transaction;
use tallyfern_channel::closing::{Opening, StandingLock};
use tallyfern_channel::rescue::{self, FADE_BLOCKS};
use tallyfern_channel::tx::BUDGET;
use tallyfern_wire::chain::shown_preimages;
use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::deadlines::{self, SETTLE_BLOCKS};
use tallyfern_wire::{Amount, Height, Preimage};

use super::claims::is_mortal;
use super::open::Progress;
use crate::account::{Claims, Home};
use crate::reading::Facts;
use crate::{Incoming, Wallet};

impl Wallet {
    /// The only reader of preimages, for towers, the relay and the chain. `None` unless the lock pays
    /// payments of its own line, each once and in full.
    pub(crate) fn preimages_of(&self, home: &Home, lock: &ClaimLock) -> Option<Vec<Preimage>> {
        let own = |hash| self.incoming.get(hash).filter(|got| got.line == home.line);
        let preimages = lock.hashes.iter().map(|hash| Some(own(hash)?.preimage));
        preimages.collect::<Option<_>>().filter(|_| self.pays_incoming_in_full(lock))
    }

    /// A claim that cannot win would only hand the relay the preimages. A wallet that `is_wary` has
    /// yet to see whether towers punish the state.
    pub(crate) fn may_reveal(
        &self,
        home: &Home,
        standing: &StandingLock,
        facts: &Facts,
        is_wary: bool,
    ) -> Option<Opening> {
        let (lock, state) = (&standing.lock, home.channel.state());
        // A reorg has undone the claim, whose payments may have finished.
        let undone = lock.hashes.iter().map(|hash| self.account.unburied.shown_preimage(hash));
        if let Some(preimages) = undone.collect() {
            return Some(Opening { preimages, is_alone: true });
        }
        let preimages = self.preimages_of(home, lock)?;
        if home.claims == Claims::Guarded
            && state.number == standing.state
            && state.claims.contains(lock)
        {
            return Some(Opening { preimages, is_alone: false });
        }
        let payments = || lock.hashes.iter().filter_map(|hash| self.incoming.get(hash));
        let has_left = payments().all(|got| got.paying_state().is_some());
        let may_go = if is_wary && !has_left {
            false
        } else if payments().all(|got| got.known_to_relay) {
            true
        } else if has_left {
            self.can_rescue(standing, facts)
        } else {
            let fade = payments().map(|got| self.half_window(got, facts.tip)).max();
            payments().all(|got| is_mortal(got.face, facts.tip))
                && self.can_open(standing, facts, fade.unwrap_or(0))
        };
        may_go.then_some(Opening { preimages, is_alone: !self.has_leisure(standing, facts) })
    }

    /// For preimages that only the phone and the payers have. To decline then loses nothing, so the
    /// claim must outlast a whole fade, or `at_least` blocks, and cost the payee no fee.
    pub(crate) fn can_open(
        &self,
        standing: &StandingLock,
        facts: &Facts,
        at_least: Height,
    ) -> bool {
        self.fee_for(standing, facts) <= BUDGET
            && self.is_in_time(standing, facts, FADE_BLOCKS.max(at_least))
    }

    /// For preimages that have left behind the towers' gate. One tower may have read them, so silence
    /// can lose too (R19).
    fn can_rescue(&self, standing: &StandingLock, facts: &Facts) -> bool {
        self.fee_for(standing, facts) <= standing.funds
            && self.is_in_time(standing, facts, rescue::fade_blocks(&standing.lock))
    }

    fn is_in_time(&self, standing: &StandingLock, facts: &Facts, fade: Height) -> bool {
        let age = facts.age_ms / self.setup.directory.block_ms.max(1);
        let needed = rescue::sending_blocks(standing.batch) + fade + SETTLE_BLOCKS;
        u64::from(facts.tip) + age + u64::from(needed) <= standing.deadline.into()
    }

    /// The budget of a full lock covers only the usual rate.
    fn has_leisure(&self, standing: &StandingLock, facts: &Facts) -> bool {
        let left = standing.deadline.saturating_sub(facts.tip);
        standing.going_fee <= BUDGET
            && rescue::has_leisure(left, self.setup.directory.penalty_window)
    }

    fn fee_for(&self, standing: &StandingLock, facts: &Facts) -> Amount {
        if self.has_leisure(standing, facts) { standing.going_fee } else { standing.deadline_fee }
    }

    fn half_window(&self, got: &Incoming, tip: Height) -> Height {
        let timeout = deadlines::claim_timeout(got.face.expiry);
        (deadlines::claim_window(timeout, tip, self.setup.directory.penalty_window) / 2).into()
    }

    /// The chain has had these, so their claims go on however late. Until it has answered, they may
    /// never have left.
    pub(crate) fn on_claims_broadcast<'a>(&mut self, sent: impl Iterator<Item = &'a Transaction>) {
        for hash in sent.flat_map(shown_preimages).map(|preimage| preimage.hash()) {
            if self.incoming.get(&hash).is_some_and(|got| !got.known_to_relay) {
                self.incoming.note(&hash, Progress::KnownToRelay);
            }
        }
    }
}
