//! The question that the chain is being asked, and what its last answer left to do.

pub(crate) mod directory;
pub(crate) mod facts;
pub(crate) mod recent;
pub(crate) mod summons;
pub(crate) mod unburied;
pub(crate) mod waivers;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bitcoin::{OutPoint, Transaction, Txid};
use tallyfern_chain::Anchor;
use tallyfern_wire::chain::{Coin, OutputStatus};
use tallyfern_wire::channel::HoldWaivers;
use tallyfern_wire::deadlines::SETTLE_BLOCKS;
use tallyfern_wire::{Amount, Height, PaymentHash};

use crate::io::ChainAnswer;
use crate::parts::chain::directory::DirectoryCheck;
use crate::parts::chain::facts::Facts;
use crate::parts::chain::waivers::Waivers;
use crate::timing::{CHAIN_BACKOFF, EAGER_MS, SILENT_CHAIN_MS};

/// How often a phone that stays awake looks again at what is not yet buried (R22).
const RECHECK_BLOCKS: u64 = 10;

/// Finds the blocks that had room for the awaited funding, and left it out.
#[derive(Default)]
pub(crate) struct Calm {
    /// The funding, and the tip.
    last_look: Option<(Txid, Height)>,
}

impl Calm {
    /// Those since the last look. A look says little of blocks that came while the phone could not
    /// offer the funding, or of those that a reorg has put in the place of its own.
    fn count(&mut self, funding: Txid, tip: Height, has_room: bool) -> Height {
        let last = std::mem::replace(&mut self.last_look, has_room.then_some((funding, tip)));
        let last = last.filter(|&(txid, _)| has_room && txid == funding);
        last.map_or(0, |(_, last)| tip.saturating_sub(last).min(SETTLE_BLOCKS))
    }
}

pub(crate) struct Asked {
    pub outputs: Vec<OutPoint>,
    /// The channels whose keys are scanned, and then those whose keys await amends.
    pub page: Range<u32>,
    pub void: Vec<u32>,
    pub only_rechecks: bool,
    pub at_ms: u64,
    /// The funding that the answer may anchor.
    pub to_anchor: Option<OutPoint>,
}

#[derive(Default)]
pub(crate) struct ChainWatch {
    asked: Option<Asked>,
    /// `None` until a query of this coverage has been answered, or has failed.
    recheck_at_ms: Option<u64>,
    not_before_ms: u64,
    /// When the last question failed, and the pause before another that can wait.
    silence: Option<(u64, u64)>,
    /// On a slow link: when a question would find the funding final, and the round trip.
    final_at_ms: Option<(u64, u64)>,
    /// What the closes watch and offer.
    watch: BTreeSet<OutPoint>,
    packages: Vec<Vec<Transaction>>,
    offered: Vec<Vec<Transaction>>,
    suspicious: bool,
    /// The phone has acted on a whole answer in this coverage.
    up_to_date: bool,
    seen_coins: Option<SeenCoins>,
    calm: Calm,
    waivers: Waivers,
    /// The last tip at which blocks were seen to lack room.
    crowded_at: Height,
    /// With the time of its question.
    tip: Option<(Height, u64)>,
    /// The last funding whose anchor this coverage has got, or has asked for in vain.
    tried_anchor: Option<OutPoint>,
    directory_check: DirectoryCheck,
}

impl ChainWatch {
    pub fn directory_check(&self) -> &DirectoryCheck {
        &self.directory_check
    }

    pub fn directory_check_mut(&mut self) -> &mut DirectoryCheck {
        &mut self.directory_check
    }

    pub fn timed_tip(&self) -> Option<(Height, u64)> {
        self.tip
    }

    pub fn forget_tip(&mut self) {
        self.tip = None;
    }

    pub fn covered_tip(&self) -> Option<Height> {
        self.tip.map(|(tip, _)| tip)
    }

    /// For news that changes what a close can claim.
    pub fn read_chain_now(&mut self) {
        (self.up_to_date, self.not_before_ms) = (false, 0);
    }

    pub fn waivers(&self) -> &Waivers {
        &self.waivers
    }

    pub fn keep_waivers(
        &mut self,
        given: Vec<HoldWaivers>,
        wanted: &BTreeSet<PaymentHash>,
        now_ms: u64,
    ) -> bool {
        self.waivers.keep(given, wanted, now_ms)
    }

    pub fn next_question_ms(&self, now_ms: u64, haste_ms: u64, may_wait: bool) -> u64 {
        let soonest_ms = self.not_before_ms.saturating_sub(haste_ms).max(now_ms);
        // A question that is too early would still be out when the next one is due.
        let is_near = |&(at_ms, round_trip_ms): &(u64, u64)| soonest_ms + round_trip_ms > at_ms;
        let near = self.final_at_ms.filter(|it| may_wait && is_near(it));
        near.map_or(0, |(at_ms, _)| at_ms).max(soonest_ms)
    }

    /// Adds what the last answer left to watch and to broadcast.
    pub fn add_to_question(
        &mut self,
        outputs: &mut BTreeSet<OutPoint>,
        broadcast: &mut Vec<Vec<Transaction>>,
    ) {
        outputs.extend(&self.watch);
        broadcast.extend(self.packages.iter().cloned());
        self.offered = std::mem::take(&mut self.packages);
    }

    /// `None` if no answer came, or one that does not fit the question.
    pub fn on_answer(
        &mut self,
        answer: Option<ChainAnswer>,
        now_ms: u64,
        block_ms: u64,
    ) -> Option<Answered> {
        let Asked { outputs: asked, page, void, only_rechecks, at_ms, to_anchor } =
            self.asked.take()?;
        self.tried_anchor = to_anchor.or(self.tried_anchor);
        self.not_before_ms = if only_rechecks { 0 } else { now_ms + block_ms / 2 };
        let answer = answer.filter(|it| {
            (it.outputs.len(), it.coins.len()) == (asked.len(), page.len() + void.len())
        });
        let pause_ms = CHAIN_BACKOFF.next_ms(self.silence.map_or(0, |(_, pause_ms)| pause_ms));
        let least_ms = if now_ms >= at_ms + EAGER_MS { SILENT_CHAIN_MS } else { 0 };
        self.silence = answer.is_none().then_some((now_ms, pause_ms.max(least_ms)));
        self.recheck_at_ms = Some(self.spared_until_ms().max(now_ms + RECHECK_BLOCKS * block_ms));
        let ChainAnswer { tip: block, fee_rate, outputs, coins, .. } = answer?;
        let statuses: BTreeMap<_, _> = asked.into_iter().zip(outputs).collect();
        let spent = statuses.iter().filter_map(|(outpoint, status)| match status {
            OutputStatus::Spent(spend) => Some((*outpoint, spend.clone())),
            _ => None,
        });
        let spends: BTreeMap<_, _> = spent.collect();
        let tip = spends.values().map(|spend| spend.height).fold(block.height, Height::max);
        self.tip = Some((tip, at_ms));
        self.suspicious &= only_rechecks;
        let facts = Facts { tip, fee_rate, spends, statuses };
        self.crowded_at = if facts.has_room() { self.crowded_at } else { tip };
        let is_funded = |funding: &OutPoint| matches!(facts.status(funding), Some(&OutputStatus::Unspent { height, .. }) if height <= block.height);
        let anchor = to_anchor.filter(is_funded).map(|funding| Anchor { funding, block });
        Some(Answered { facts, page, void, coins, only_rechecks, anchor })
    }

    /// If more is to be read or sent, the next question is due at `again_ms`.
    pub fn on_followed(&mut self, is_whole: bool, offered: &[Vec<Transaction>]) {
        self.up_to_date = is_whole && (self.packages.is_empty() || self.packages == offered);
        if !self.up_to_date {
            self.not_before_ms = 0;
        }
    }

    pub fn spared_until_ms(&self) -> u64 {
        self.silence.map_or(0, |(at_ms, pause_ms)| at_ms + pause_ms)
    }

    pub fn has_tried_anchor(&self, funding: OutPoint) -> bool {
        self.tried_anchor == Some(funding)
    }

    pub fn is_asking(&self) -> bool {
        self.asked.is_some()
    }

    pub fn on_question(&mut self, asked: Asked) {
        self.asked = Some(asked);
    }

    pub fn recheck_at_ms(&self) -> Option<u64> {
        self.recheck_at_ms
    }

    pub fn is_suspicious(&self) -> bool {
        self.suspicious
    }

    pub fn suspect(&mut self) {
        self.suspicious = true;
    }

    pub fn is_up_to_date(&self) -> bool {
        self.up_to_date
    }

    pub fn outdate(&mut self) {
        self.up_to_date = false;
    }

    pub fn crowded_at(&self) -> Height {
        self.crowded_at
    }

    pub fn seen_coins(&self) -> Option<&SeenCoins> {
        self.seen_coins.as_ref()
    }

    /// `None` if the chain has yet to be asked about some coin.
    pub fn see_coins(&mut self, seen: Option<SeenCoins>) {
        self.seen_coins = seen;
    }

    pub fn watch(&mut self, outputs: BTreeSet<OutPoint>) {
        self.watch = outputs;
    }

    /// They go with the next question.
    pub fn broadcast(&mut self, packages: impl IntoIterator<Item = Vec<Transaction>>) {
        self.packages.extend(packages);
    }

    /// What went with the last question.
    pub fn take_offered(&mut self) -> Vec<Vec<Transaction>> {
        std::mem::take(&mut self.offered)
    }

    pub fn expect_final_at(&mut self, at_ms: u64, slow_round_trip_ms: Option<u64>) {
        self.final_at_ms = slow_round_trip_ms.map(|ms| (at_ms, ms));
    }

    pub fn count_calm_blocks(&mut self, funding: Txid, tip: Height, has_room: bool) -> Height {
        self.calm.count(funding, tip, has_room)
    }
}

pub(crate) struct SeenCoins {
    pub unspent: BTreeSet<OutPoint>,
    pub fee_rate: Amount,
}

/// An answer, with what it was asked for.
pub(crate) struct Answered {
    pub facts: Facts,
    pub page: Range<u32>,
    pub void: Vec<u32>,
    /// Those at each key of `page`, and then of `void`.
    pub coins: Vec<Vec<Coin>>,
    pub only_rechecks: bool,
    pub anchor: Option<Anchor>,
}
