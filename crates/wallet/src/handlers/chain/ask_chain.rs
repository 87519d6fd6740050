//! Putting a question to the chain.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Transaction};
use tallyfern_wire::deadlines::FINALITY_BLOCKS;

use crate::borrows::AskChainHandler;
use crate::io::{ChainQuery, Output};
use crate::parts::chain::Asked;
use crate::records::home::Home;
use crate::timing::BROADCAST_MS;

/// How many indexes before a void channel's may be those of channels that it was spliced from.
const FOREBEAR_KEYS: u32 = 64;

impl AskChainHandler<'_> {
    /// On a slow link, connecting only when the funding is signed would cost a round trip.
    pub fn reach_chain_ahead(&mut self) {
        if !self.chain.is_asking()
            && self.chain.recheck_at_ms().is_none()
            && self.link.slow_round_trip_ms().is_some()
        {
            self.ask_chain(BTreeSet::new(), Vec::new(), true);
        }
    }

    /// The phone has just signed one.
    pub fn expect_funding(&mut self) {
        let blocks_ms = u64::from(1 + FINALITY_BLOCKS) * self.directory.block_ms;
        let at_ms = self.context.now_ms() + BROADCAST_MS + blocks_ms;
        self.chain.expect_final_at(at_ms, self.link.slow_round_trip_ms());
    }

    pub fn ask_chain(
        &mut self,
        mut outputs: BTreeSet<OutPoint>,
        broadcast: Vec<Vec<Transaction>>,
        only_rechecks: bool,
    ) {
        outputs.extend(self.unburied.to_ask());
        let to_anchor = self.anchoring().unanchored();
        outputs.extend(to_anchor);
        outputs.extend(self.diary.transfers.to_ask());
        let (page, void) = (self.recovery.page_to_scan(), self.awaited_amends());
        let keys = self.money().payout_keys(page.clone().chain(void.iter().copied()));
        let outputs: Vec<_> = outputs.into_iter().collect();
        self.chain.on_question(Asked {
            outputs: outputs.clone(),
            page,
            void,
            only_rechecks,
            at_ms: self.context.now_ms(),
            to_anchor,
        });
        let anchor = self.anchoring().anchor();
        let directory = self.chain.directory_check_mut().ask(self.directory);
        let promised =
            self.link.session().map_or(&[][..], |it| it.application.unseen_coins()).to_vec();
        let query = ChainQuery { anchor, broadcast, outputs, keys, promised, directory };
        self.effects.output(Output::AskChain(query));
    }

    /// The channels at whose keys a relay may pay what the phone had gained in them. Any that has
    /// closed may have been void for a while, as the phone slept.
    fn awaited_amends(&self) -> Vec<u32> {
        // The change of the wallet's own spends goes to these keys too, and counts only when final.
        let is_spending = self.channels.next.is_some() || self.funds.wish.is_some();
        let all = self.channels.homes().chain(&self.unburied.spare_homes);
        let is_closed = |home: &Home| self.channels.line(home.line).is_some_and(Home::is_closed);
        let awaited =
            all.filter(|home| self.unburied.is_void(home) || (is_closed(home) && !is_spending));
        let forebears = self.unknown_forebears().into_iter().filter(|_| !is_spending);
        awaited.map(|home| home.index).chain(forebears).collect()
    }

    /// A void splice's money is paid out by the channel before it, whenever the relay publishes
    /// that. If an earlier phone made the splice, this wallet has only that channel's key.
    fn unknown_forebears(&self) -> BTreeSet<u32> {
        let restored = self.reorgs().void_homes().filter(|home| home.is_restored());
        let before = restored.flat_map(|it| it.index.saturating_sub(FOREBEAR_KEYS)..it.index);
        let known = || self.channels.homes().chain(&self.unburied.spare_homes);
        before.filter(|&index| known().all(|home| home.index != index)).collect()
    }
}
