//! Reorgs of up to 100 blocks, whose transactions return, are dropped or are replaced.

use bitcoin::{OutPoint, Transaction};
use tallyfern_wire::Height;
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::deadlines::BURIED_BLOCKS;

use super::Run;
use crate::Party;

/// What is left of a breach's window when its penalty is undone.
const SPARE_WINDOW_BLOCKS: Height = 12;
const AGEING_MS: u64 = 3000;

impl Run {
    /// A run has fewer than 100 blocks of its own, so now and then the chain is mined ahead first.
    pub(super) fn plan_deep_reorg(&mut self) {
        let depth = self.scale(2, 64) as Height;
        // A breach needs its window block by block.
        if !self.world.env.history.thefts.is_empty() || !self.chance(0.1) {
            return self.reorg_deeply(depth);
        }
        self.world.mine(BURIED_BLOCKS - depth);
        let delay_ms = self.below(AGEING_MS);
        self.after(delay_ms, |run| run.reorg_deeply(BURIED_BLOCKS));
    }

    fn reorg_deeply(&mut self, depth: Height) {
        let tip = self.world.height();
        let fork = self.fork_for_breaches(tip.saturating_sub(depth).max(1));
        let depth = tip - fork;
        if depth > BURIED_BLOCKS || !self.world.is_running(Party::Chain) {
            return;
        }
        let fate = self.below(3);
        let undone =
            if fate == 0 { self.world.reorg(depth) } else { self.world.reorg_and_drop(depth) };
        if fate == 2 {
            undone.iter().for_each(|tx| self.maybe_replace(tx));
        }
        let mut funded =
            self.world.env.history.channels.values().map(|(_, it)| it.terms().funding.txid);
        if funded.any(|txid| undone.iter().any(|tx| tx.compute_txid() == txid)) {
            self.count("reorgs that undo a phone's funding");
        }
    }

    fn maybe_replace(&mut self, tx: &Transaction) {
        let mut rivals = self.world.rivals_of(tx);
        rivals.extend(self.world.respend(tx).filter(|_| self.chance(0.3)));
        if !rivals.is_empty() {
            let rival = rivals.swap_remove(self.below(rivals.len() as u64) as usize);
            if self.world.confirm_instead(rival) {
                self.count("transactions replaced in a reorg");
            }
        }
    }

    /// A real window is 18 times the deepest reorg, and these are shorter than one. So a reorg that
    /// would undo a penalty and use its window up undoes the breach too.
    fn fork_for_breaches(&self, fork: Height) -> Height {
        let (world, window) = (&self.world, Height::from(self.mix.shape.penalty_window));
        let spend = |outpoint| match world.ledger().output(outpoint) {
            OutputStatus::Spent(spend) => Some(spend),
            _ => None,
        };
        let history = &world.env.history;
        let breaches =
            history.thefts.keys().filter_map(|tag| spend(history.channels[tag].1.terms().funding));
        let mut late = breaches.filter(|breach| {
            let penalty = spend(OutPoint::new(breach.tx.compute_txid(), 0));
            breach.height <= fork
                && penalty.is_none_or(|it| it.height > fork)
                && world.height() + SPARE_WINDOW_BLOCKS > breach.height + window
        });
        late.next().map_or(fork, |breach| self.fork_for_breaches(breach.height - 1))
    }
}
