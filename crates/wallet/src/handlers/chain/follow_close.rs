//! Following each close on chain, to its last coin.

use std::collections::BTreeMap;

use bitcoin::OutPoint;
use tallyfern_channel::closing::{Closing, Ending, HoldChoice, Resolution, Standing};
use tallyfern_channel::tx::{COIN_SPEND_FEE, ChainView};
use tallyfern_channel::{LiveState, records};
use tallyfern_wire::chain::{self, Spend, is_commitment, is_exit};
use tallyfern_wire::channel::{Coin, Lock};
use tallyfern_wire::deadlines::{BURIED_BLOCKS, is_final};
use tallyfern_wire::{Height, PaymentHash};

use crate::borrows::FollowCloseHandler;
use crate::io::Event;
use crate::parts::chain::facts::Facts;
use crate::parts::chain::summons::WayOut;
use crate::parts::chain::unburied::PATIENCE_BLOCKS;
use crate::records::coins::OwnCoin;
use crate::records::evidence::timely_claim;
use crate::records::home::{Home, Line, funding_txid};
use crate::records::phase::CloseReport;

/// Finished closes that are kept, to be shown and to remember who cheated.
const KEPT_CLOSES: usize = 8;
/// A wallet with fewer coins than this still counts the dust that a close pays.
const DUST_PLACES: usize = 512;
/// A relay that cannot see an ancestor's rival pays only after `BURIED_BLOCKS` blocks with room.
const AMENDS_WAIT_BLOCKS: Height = BURIED_BLOCKS + PATIENCE_BLOCKS;

impl FollowCloseHandler<'_> {
    /// A superseded wallet leaves the verdict to the one that hears it.
    fn awaits_burial(&self, line: Line, resolution: &Resolution, tip: Height) -> bool {
        let claims = self.incoming.iter().filter(|got| got.line == line);
        let mut heights = claims.filter_map(|got| timely_claim(got, resolution));
        self.ownership.read_only().is_none() && heights.any(|height| tip < height + BURIED_BLOCKS)
    }

    /// Only its relay's backup can show what a state that the diary lacks has done with a claim.
    fn awaits_proof_of_claim(&self, home: &Home, resolution: &Resolution, tip: Height) -> bool {
        let published = resolution.ending.and_then(|it| it.commitment);
        let window = Height::from(self.directory.penalty_window);
        let mut claims = self.incoming.iter().filter(|got| got.line == home.line && !got.guarded);
        home.is_restored()
            && self.recovery.unasked.contains_key(&home.ticket.relay)
            && published.is_some_and(|it| it.standing == Standing::Unknown)
            && claims.any(|got| tip < got.face.expiry.saturating_add(window))
    }

    /// Tells whether `facts` had every output that the closes depend on.
    pub fn follow_closes(&mut self, facts: &Facts) -> bool {
        let spend =
            self.channels.channel().and_then(|channel| facts.spends.get(&channel.terms().funding));
        let own = |home: &Home| {
            self.channels
                .next
                .iter()
                .map(|next| &next.tx)
                .chain(&home.farewell)
                .any(|tx| Some(tx.compute_txid()) == spend.map(Spend::txid))
        };
        let mut skipped = None;
        match self.channels.home.as_ref().zip(spend) {
            Some((home, spend)) if is_commitment(&spend.tx) => {
                let newest = home.channel.newest_state().number;
                if records::state_number(&spend.tx) > Some(newest) {
                    self.yield_to_successor()
                        .on_later_copy("its channel has closed in a later state");
                    return true;
                }
                self.close_channel().begin_closing(false);
            }
            Some((home, _)) if own(home) => skipped = home.farewell.is_none().then_some(home.line),
            Some((home, spend)) if !is_final(spend.height, facts.tip) => {
                skipped = Some(home.line);
                self.suspect_close().suspect_close();
            }
            Some(_) => {
                self.yield_to_successor()
                    .on_later_copy("another copy has spliced or closed its channel");
                return true;
            }
            None => {}
        }
        // Where a later copy has spliced, only a diary or a backup says which payments went along.
        let awaits_backup = |home: &&Home| {
            let spend = facts.spends.get(&home.channel.terms().funding);
            home.is_restored()
                && !self.diary.names_all()
                && self.recovery.unasked.contains_key(&home.ticket.relay)
                && spend.is_some_and(|spend| !is_commitment(&spend.tx) && !is_exit(&spend.tx))
        };
        let spliced = Vec::from_iter(self.channels.homes().filter(awaits_backup).map(|it| it.line));
        let closing = self
            .channels
            .homes()
            .filter(|it| !awaits_backup(it))
            .filter(|it| it.phase.is_closing() && Some(it.line) != skipped);
        // A summons could keep out a splice that a reorg has undone, at the relay's cost (R22).
        let asked_at = self.recovery.restored_at().filter(|_| !self.unburied.has_undone());
        let resolve = |home: &Home| {
            let mut resolution = self.resolve(home, facts);
            self.drop_surplus_dust(home, &mut resolution.coins);
            resolution.done &= !self.waits_for_amends(home.line, facts.tip);
            resolution.done &= !self.awaits_burial(home.line, &resolution, facts.tip);
            resolution.done &= !self.awaits_proof_of_claim(home, &resolution, facts.tip);
            // The lost phone may have spent them long ago.
            let doubted = resolution.coins.iter().filter(|_| home.is_restored());
            resolution.watch.extend(doubted.map(|coin| coin.outpoint));
            if let Some(way) = WayOut::of(home).filter(|_| resolution.ending.is_none()) {
                resolution.watch.push(way.bell());
                resolution.packages.extend(way.next(facts, asked_at).map(|tx| vec![tx]));
            }
            (home.line, resolution)
        };
        let resolutions: Vec<_> = closing.map(resolve).collect();
        spliced.into_iter().for_each(|line| self.channels.note_checked(line));
        let mut is_whole = true;
        self.chain.watch(resolutions.iter().flat_map(|(_, it)| it.watch.iter().copied()).collect());
        for (line, mut resolution) in resolutions {
            if resolution.watch.iter().any(|outpoint| facts.status(outpoint).is_none()) {
                is_whole = false;
                continue;
            }
            // An old file's balance may have been spent in the channel, which the chain does not show.
            let is_told = |home: &Home| home.has_had_backup || self.diary.has_told_of(home);
            if resolution.ending.is_some() || self.channels.line(line).is_some_and(is_told) {
                self.channels.note_checked(line);
            }
            self.unburied.note_close(line, &resolution.watch, facts);
            self.chain.broadcast(resolution.packages.drain(..));
            self.judge_close().record_fates(line, &resolution, facts.tip);
            self.claim_after_close().note_unopened_locks(line, &resolution, facts.tip);
            // Only its relay can say whether a lock is blank, and a close that is over claims none.
            resolution.done &= !self.unopened.may_yet_open(line);
            self.record_report(line, resolution, facts);
        }
        is_whole
    }

    /// Anybody can add outputs to a tower's penalty, and a coin that is not worth spending stays for good.
    fn drop_surplus_dust(&self, home: &Home, coins: &mut Vec<Coin>) {
        let known = home.report().map_or(&[][..], |report| &report.coins);
        let mut places = DUST_PLACES.saturating_sub(self.funds.coins.len().max(known.len()));
        let mut take_place = || places.checked_sub(1).map(|left| places = left).is_some();
        coins.retain(|it| it.amount > COIN_SPEND_FEE || known.contains(it) || take_place());
    }

    fn resolve(&self, home: &Home, facts: &Facts) -> Resolution {
        let Facts { spends, tip, fee_rate, .. } = facts;
        if let Some(void) = self.unburied.resolve_void(home, *tip) {
            return void;
        }
        let (channel, tip, spends): (_, _, &BTreeMap<OutPoint, Spend>) =
            (&home.channel, *tip, spends);
        let txid = spends.get(&channel.terms().funding).map(Spend::txid);
        let hold = |hold: &Lock| match self.outgoing.get(&hold.hash) {
            Some(sent) if sent.delivery().is_some() => HoldChoice::Leave,
            Some(_) => HoldChoice::Take,
            None if home.shown.contains(&hold.hash) && !home.was_undone() => HoldChoice::Leave,
            // A relay forgets a refund once the lost phone has stored it, though the hold still stands.
            None if home.is_restored() => HoldChoice::Take,
            None if home.was_undone() => HoldChoice::Take,
            None => HoldChoice::Leave,
        };
        let unheard = txid.and_then(|it| home.unheard_published_as(it)).map(|it| it.live().clone());
        let uncovered =
            unheard.into_iter().chain(home.uncovered.iter().cloned().map(LiveState::unsigned));
        let can_publish = !(home.is_old || home.replaced || self.closes().awaits_towers(home));
        let closing = Closing {
            terms: channel.terms(),
            side: channel.side(),
            key: channel.keys().signer(),
            live: &uncovered.chain(channel.live_states().cloned()).collect::<Vec<_>>(),
            publish: can_publish && home.phase.will_publish(),
            may_be_behind: home.is_restored(),
            their_secret: &|state| channel.their_secret(state),
            preimage: &|_| None,
            hold: &hold,
        };
        let chain = ChainView { spends, tip, fee_rate: *fee_rate, fee_coin: None };
        // An early split would end the window in which towers can punish a state that is revoked.
        let waivers = (!home.is_old || home.is_restored()).then(|| self.chain.waivers());
        let waiver = |hash: &PaymentHash| waivers?.get(hash);
        closing.resolve_as_payee(
            chain,
            &|lock| self.claims().preimages_to_show(home, lock),
            &waiver,
        )
    }

    fn record_report(&mut self, line: Line, mut resolution: Resolution, facts: &Facts) {
        let tip = facts.tip;
        let home = self.channels.line(line).expect("it was just resolved");
        let (known, channel) = (home.report().expect("it is closing").clone(), Some(home.index));
        leave_out_late_children(&mut resolution, &known.coins, facts);
        let Resolution {
            ending,
            mut coins,
            mut chain_fees,
            penalty_taken,
            penalty_suffered,
            done,
            last_spend,
            ..
        } = resolution;
        let (is_restored, relay) = (home.is_restored(), home.ticket.relay);
        let exit_height =
            WayOut::of(home).filter(|_| ending.is_none()).and_then(|way| way.exit_height(facts));
        if last_spend.is_some_and(|height| !is_final(height, tip)) {
            let paid = ending.filter(|it| is_final(it.height, tip)).map(|it| it.txid);
            coins.retain(|coin| Some(coin.outpoint.txid) == paid && !known.coins.contains(coin));
            coins.splice(..0, known.coins.clone());
        }
        // What is counted of the payouts is what their fees have left.
        if !done && self.reorgs().unlisted_payouts(home, &coins) > 0 {
            chain_fees = chain_fees.max(known.chain_fees);
        }
        for &Coin { outpoint, amount, .. } in
            coins.iter().filter(|coin| !known.coins.contains(coin))
        {
            let funds =
                |spend: &Spend, home: &Home| home.channel.terms().funding.txid == spend.txid();
            match facts.final_spend(&outpoint).filter(|_| is_restored) {
                None => self
                    .scan_coins()
                    .keep_coin(OwnCoin { coin: chain::Coin { outpoint, amount }, channel }),
                Some(spend) if self.channels.homes().any(|home| funds(spend, home)) => {}
                Some(_) => {
                    self.channels.line(line).inspect(|it| self.diary.on_payout_spent(&it.ticket));
                    self.take_directory().ask_every_relay()
                }
            }
        }
        // The next channel waits for this one's payout, as it does for any other (`set_home_aside`).
        let ending = ending.filter(|it| is_final(it.height, tip) || !is_restored);
        if is_restored && done {
            self.channels.note_lost_phones_leave(line, facts);
        }
        if known.ending.is_some() && ending.is_none() {
            self.channels.on_unfinal_close_undone(line);
        }
        let is_unknown = |ending: Option<Ending>| ending.is_some_and(|it| it.is_unknown_of_guest());
        if is_restored && is_unknown(ending) && !is_unknown(known.ending) {
            self.diary.read_diary_for_close(self.context, self.effects);
        }
        if let Some(height) = exit_height.filter(|_| known.exit_height.is_none()) {
            self.effects.emit(Event::Delayed(format!(
                "{relay} has not closed the old channel, so the wallet has summoned it on chain. If \
                 it does not answer, the first sync from block {height} on takes all of that channel"
            )));
        }
        let latest =
            CloseReport { ending, coins, chain_fees, penalty_taken, penalty_suffered, exit_height };
        if done {
            // What looked like a close may have been the lost phone's splice, into a channel of its own.
            let home = self
                .channels
                .line(line)
                .filter(|home| home.is_restored() && home.farewell.is_none());
            let relay = home
                .map(|home| home.ticket.relay)
                .filter(|_| ending.is_some_and(|it| it.commitment.is_none()));
            relay.into_iter().for_each(|relay| self.recovery.ask_later(relay));
            // The phone may have seen a claim on chain before its relay did, and missed the verdict.
            // And a relay takes no word from a visitor while a reorg has its channel open again.
            let has_news =
                |home: &&Home| home.was_undone() || home.states().any(|it| !it.claims.is_empty());
            let relay = self.channels.line(line).filter(has_news).map(|home| home.ticket.relay);
            relay.into_iter().for_each(|relay| self.visit_old_relays().owe_visit(relay));
            let is_news = self.channels.finish_close(line, latest);
            self.effects.emit_all(is_news.then_some(Event::Closed));
        } else if known != latest {
            self.channels.record_close(line, latest);
        }
        if ending.is_some_and(|ending| is_final(ending.height, tip))
            && self.channels.home.as_ref().is_some_and(|it| it.line == line)
            && self.channels.next.as_ref().is_none_or(|splice| splice.withdrawn == 0)
        {
            self.set_home_aside();
        }
    }

    /// The channel has ended for good, so another may open while it pays out.
    pub fn set_home_aside(&mut self) {
        let is_finished = |home: &Home| home.is_closed() && !self.money().has_payments(home.line);
        let oldest = self
            .channels
            .ended
            .iter()
            .position(is_finished)
            .filter(|_| self.channels.ended.len() >= KEPT_CLOSES);
        self.funds.add_fees(oldest.map_or(0, |at| self.channels.forget_ended(at)));
        let relay = self.channels.set_home_aside();
        self.funds.drop_channel_wish();
        self.visit_old_relays().owe_visit(relay);
        self.towers.forget_towers(self.context, self.effects);
        self.flush_link().redial();
    }

    /// No close of the line is over meanwhile, whichever of its channels the chain has.
    fn waits_for_amends(&self, line: Line, tip: Height) -> bool {
        let unpaid = self
            .reorgs()
            .void_homes()
            .filter(|it| it.line == line && self.reorgs().unpaid_amends(it) > 0);
        let recent = &self.unburied.recent;
        let mut since = unpaid.filter_map(|home| recent.void_since(funding_txid(home)));
        since.any(|since| tip < since + AMENDS_WAIT_BLOCKS)
    }
}

/// A payout that has been counted is the wallet's coin, and a child of it is followed as any other
/// spend of the wallet's, with its fee.
fn leave_out_late_children(resolution: &mut Resolution, counted: &[Coin], facts: &Facts) {
    let Resolution { coins, chain_fees, .. } = resolution;
    for payout in counted {
        let Some(child) = facts.spends.get(&payout.outpoint).filter(|_| !coins.contains(payout))
        else {
            continue;
        };
        let txid = child.txid();
        let left = coins.extract_if(.., |it| it.outpoint.txid == txid).map(|it| it.amount).sum();
        *chain_fees = chain_fees.saturating_sub(payout.amount.saturating_sub(left));
        coins.push(*payout);
    }
}
