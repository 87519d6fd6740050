//! When preimages leave the phone (R4). They go by whole locks, and never by a hash.

use bitcoin::Transaction;
use tallyfern_channel::closing::{Opening, StandingLock};
use tallyfern_channel::rescue::{self, FADE_BLOCKS};
use tallyfern_channel::tx::BUDGET;
use tallyfern_wire::chain::shown_preimages;
use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::deadlines::{Margins, SETTLE_BLOCKS};
use tallyfern_wire::payment::Face;
use tallyfern_wire::{Amount, Height, Preimage};

use super::claims::is_mortal;
use super::open::Progress;
use crate::Wallet;
use crate::account::{Claims, Home};
use crate::reading::Facts;

/// The blocks that a claim has to spare at `tip`.
#[derive(Clone, Copy)]
pub(crate) struct Leeway {
    tip: Height,
    blocks: Height,
    margins: Margins,
    penalty_window: u16,
}

impl Leeway {
    /// It takes half the window that the payment would get alone.
    pub fn serves(self, face: Face) -> bool {
        let timeout = self.margins.claim_timeout(face.expiry);
        let window = self.margins.claim_window(timeout, self.tip, self.penalty_window);
        is_mortal(face, self.tip) && Height::from(window / 2) <= self.blocks
    }
}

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
            // The claim may be out, and its answer lost. So the lock pays if the rate has risen.
            let leeway = self.leeway(standing, facts, standing.funds);
            leeway.is_some_and(|it| payments().all(|got| it.serves(got.face)))
        };
        may_go.then_some(Opening { preimages, is_alone: !self.has_leisure(standing, facts) })
    }

    /// For preimages that only the phone and the payers have. To decline then loses nothing, so the
    /// claim must outlast a whole fade, and cost at most `funds`.
    pub(crate) fn leeway(
        &self,
        standing: &StandingLock,
        facts: &Facts,
        funds: Amount,
    ) -> Option<Leeway> {
        let leeway = self.time_left(standing, facts.tip, facts.age_ms);
        leeway.filter(|_| self.fee_for(standing, facts) <= funds)
    }

    fn time_left(&self, standing: &StandingLock, tip: Height, age_ms: u64) -> Option<Leeway> {
        let lock = &standing.lock;
        let is_due = tip <= self.margins().claim_cutoff(lock.timeout) || self.woke_in_time(lock);
        let blocks = self.spare_blocks(standing, tip, age_ms).filter(|_| is_due)?;
        let penalty_window = self.setup.directory.penalty_window;
        (blocks >= FADE_BLOCKS).then_some(Leeway {
            tip,
            blocks,
            margins: self.margins(),
            penalty_window,
        })
    }

    /// Whether no fee, and no fresher answer, would let the phone begin this claim any more.
    pub(crate) fn is_too_late_to_begin(&self, standing: &StandingLock, tip: Height) -> bool {
        let mut payments = standing.lock.hashes.iter().filter_map(|hash| self.incoming.get(hash));
        self.time_left(standing, tip, 0).is_none_or(|it| payments.any(|got| !it.serves(got.face)))
    }

    /// For preimages that have left behind the towers' gate. One tower may have read them, so silence
    /// can lose too (R19).
    fn can_rescue(&self, standing: &StandingLock, facts: &Facts) -> bool {
        let (woke, lock) = (self.woke_at(facts), &standing.lock);
        let (fee, fade) = if woke >= lock.timeout {
            // A relay with the preimages could have had the lock by now, so silence gives it nothing.
            (self.fee_for(standing, facts), FADE_BLOCKS)
        } else if woke <= standing.published {
            // The reveal has counted the margins. A relay must not switch this off by using them up.
            (standing.going_fee, 0)
        } else {
            (self.fee_for(standing, facts), rescue::fade_blocks(lock))
        };
        let spare = self.spare_blocks(standing, facts.tip, facts.age_ms);
        fee <= standing.funds && spare.is_some_and(|it| it >= fade)
    }

    /// The tip when this coverage began, by the phone's clock.
    fn woke_at(&self, facts: &Facts) -> Height {
        let awake_ms =
            self.coverage.as_ref().map_or(0, |it| self.now_ms.saturating_sub(it.since_ms));
        facts.tip.saturating_sub(self.blocks_in(awake_ms))
    }

    /// How long a claim that leaves now may be held up. `None` if it is late as it is.
    fn spare_blocks(&self, standing: &StandingLock, tip: Height, age_ms: u64) -> Option<Height> {
        let needed = self
            .blocks_in(age_ms)
            .saturating_add(rescue::sending_blocks(standing.batch) + SETTLE_BLOCKS);
        standing.deadline.checked_sub(tip)?.checked_sub(needed)
    }

    fn blocks_in(&self, ms: u64) -> Height {
        (ms / self.setup.directory.block_ms.max(1)).try_into().unwrap_or(Height::MAX)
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
