//! One question to the chain at a time, for all that the wallet has to see for itself.

use std::collections::BTreeSet;

use tallyfern_wire::chain::Spend;

use crate::borrows::WatchChainHandler;
use crate::io::ChainAnswer;
use crate::parts::chain::facts::Facts;
use crate::parts::chain::{Answered, SeenCoins};
use crate::records::coins::{OwnCoin, Wish};
use crate::timing::UNHEARD_MS;

/// After this many failed dials the phone looks at its funding itself, once.
const UNREACHABLE_AFTER: u32 = 12;

impl WatchChainHandler<'_> {
    fn has_chain_work(&self) -> bool {
        let awaits_coins = self.money().lacks_channel() && self.money().reopening_coins().is_none();
        let awaits_deposit = self.channels.usable_home().is_some()
            && self.money().has_coins_to_deposit()
            && self.money().deposit_coins().is_none();
        self.channels.next.is_some()
            || self.recovery.restore.is_some()
            || self.recovery.scans
            || self.unburied.has_undone()
            || self.channels.is_closing()
            || awaits_coins
            || awaits_deposit
            // With no channel, no tower says when an awaited payment's time is over.
            || (self.channels.home.is_none() && !self.accepted.is_empty())
            || matches!(self.funds.wish, Some(Wish::PayOut(_)))
    }

    fn has_claim(&self) -> bool {
        let mut states = self.channels.home.iter().flat_map(|it| it.channel.live_states());
        states.any(|live| !live.state.claims.is_empty())
    }

    pub fn watch_chain(&mut self) {
        self.open_channel().look_for_relays_coins();
        if self.link.failures() >= UNREACHABLE_AFTER && !self.chain.is_up_to_date() {
            self.suspect_close().suspect_close();
        }
        // The relay's last secret says that a splice is final, so most of the pause is left out.
        let is_news =
            self.link.session().is_some_and(|session| session.application.has_last_secret());
        let haste_ms = if is_news { self.directory.block_ms * 9 / 20 } else { 0 };
        let (now_ms, may_wait) = (self.context.now_ms(), !is_news && !self.channels.is_closing());
        let has_work = self.has_chain_work()
            || self.choose_relay().doubts_relay()
            || self.offer_payment().doubts_height();
        // With no chain, towers give no height, so every phone that is awake grows suspicious.
        let is_spared = !has_work && (self.link.effort().is_sparing(now_ms) || !self.has_claim());
        let spared_ms = if is_spared { self.chain.spared_until_ms() } else { 0 };
        let not_before_ms = self.chain.next_question_ms(now_ms, haste_ms, may_wait).max(spared_ms);
        if self.chain.is_asking() {
            return;
        } else if !(has_work || self.chain.is_suspicious()) {
            return self.ask_again();
        } else if !self.effects.is_due(self.context, not_before_ms) {
            return;
        }
        let unclosed = || self.channels.homes().filter(|home| !home.is_closed());
        let mut outputs: BTreeSet<_> =
            unclosed().map(|home| home.channel.terms().funding).collect();
        outputs.extend(self.diary.possible_homes().map(|home| home.channel.terms().funding));
        outputs.extend(self.channels.next.iter().flat_map(|next| next.inputs()));
        outputs.extend(self.funds.coins.iter().map(|own| own.coin.outpoint));
        let funding = self
            .channels
            .next
            .iter()
            .filter(|next| next.confirmed.is_none())
            .map(|next| next.tx.clone());
        let farewells = unclosed().filter_map(|home| home.farewell.clone());
        let mut broadcast: Vec<_> =
            self.unburied.to_offer().chain(funding).chain(farewells).map(|tx| vec![tx]).collect();
        self.chain.add_to_question(&mut outputs, &mut broadcast);
        self.ask_chain().ask_chain(outputs, broadcast, false);
    }

    /// R22. The session neither waits for this, nor is disturbed unless something is undone.
    fn ask_again(&mut self) {
        let at_ms = self.chain.recheck_at_ms().unwrap_or(0);
        let is_due = self.anchoring().is_due()
            || (!self.unburied.is_empty() && self.effects.is_due(self.context, at_ms));
        if self.chain.directory_check().is_wanted() || (is_due && !self.awaits_greeting()) {
            self.ask_chain().ask_chain(BTreeSet::new(), Vec::new(), true);
        }
    }

    /// A relay that keeps phones in line is sparing the chain too, and no payment moves meanwhile. One
    /// that was silent in the last wake may be gone.
    fn awaits_greeting(&mut self) -> bool {
        self.link.session().is_none()
            && self.link.began_ms().is_some()
            && self.channels.usable_home().is_some()
            && !self.directory_lookup.follows_silence()
            && !self.effects.is_due(self.context, self.context.online_since_ms() + UNHEARD_MS)
    }

    pub fn on_chain_answer(&mut self, answer: Option<ChainAnswer>) {
        answer.iter().for_each(|it| self.open_channel().on_relays_coins(&it.found));
        let answered = self.chain.on_answer(answer, self.context.now_ms(), self.directory.block_ms);
        let Some(Answered { facts, page, void, mut coins, only_rechecks, anchor }) = answered
        else {
            return;
        };

        self.choose_relay().count_silence();
        self.recheck_blocks().recheck(&facts, anchor);
        self.scan_coins().keep_payouts(void, coins.split_off(page.len()));
        if only_rechecks {
            self.take_diary().follow_recalled_withdrawals(&facts);
            return self.recheck_blocks().forget_buried(&facts);
        }
        let offered = self.chain.take_offered();
        self.incoming.on_claims_broadcast(offered.iter().flatten());
        self.spend_coins().follow_own_spends(&facts);
        self.open_channel().follow_next(&facts);
        self.take_diary().follow_possible_homes(&facts);
        self.see_coins(&facts);
        self.spend_coins().advance_payout(&facts);
        self.spend_coins().cancel_stuck_funding(&facts);
        self.scan_coins().on_scan(page, coins, Some(&facts));
        let is_whole = self.follow_close().follow_closes(&facts) && !self.recovery.scans;
        self.recheck_blocks().forget_buried(&facts);
        self.chain.on_followed(is_whole, &offered);
    }

    fn see_coins(&mut self, facts: &Facts) {
        let is_spent = |own: &OwnCoin| facts.final_spend(&own.coin.outpoint).is_some();
        // A funding that this wallet has given up may confirm after all.
        let is_foreign = |spend: &Spend| {
            let txid = spend.txid();
            self.channels
                .homes()
                .all(|it| it.is_restored() || it.channel.terms().funding.txid != txid)
        };
        let is_taken =
            |own: &OwnCoin| facts.final_spend(&own.coin.outpoint).is_some_and(is_foreign);
        if self.funds.coins.iter().any(|own| own.channel.is_some() && is_taken(own)) {
            self.recover_channel().on_payout_taken();
        }
        if self.funds.coins.iter().any(is_spent) {
            self.funds.retain_coins(|own| !is_spent(own));
        }
        let all_asked = self.funds.coins().all(|coin| facts.status(&coin.outpoint).is_some());
        let unspent =
            self.funds.coins().filter(|it| facts.is_unspent(it)).map(|it| it.outpoint).collect();
        self.chain.see_coins(all_asked.then_some(SeenCoins { unspent, fee_rate: facts.fee_rate }));
    }
}
