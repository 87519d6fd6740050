//! Closing a channel, and following each close to its last coin.

use std::collections::BTreeMap;

use bitcoin::OutPoint;
use serde::{Deserialize, Serialize};
use tallyfern_channel::closing::{Closing, Ending, Fate, HoldChoice, Resolution, Standing};
use tallyfern_channel::tx::ChainView;
use tallyfern_channel::{Channel, LiveState, records};
use tallyfern_wire::chain::{self, Spend, is_commitment};
use tallyfern_wire::channel::{Coin, Lock};
use tallyfern_wire::deadlines::{SETTLE_BLOCKS, is_final};
use tallyfern_wire::phone::{Rejection, ToRelay};
use tallyfern_wire::{Amount, Height, PaymentHash};

use crate::account::{Claims, Home, Line, OwnCoin, Phase, Wish};
use crate::reading::Facts;
use crate::wallet::Coverage;
use crate::{Event, Incoming, IncomingStage, OutgoingStage, Wallet};

/// A relay could stall many claims with windows this short, and publish more than they can hold.
const SHORT_WINDOW_BLOCKS: u16 = 30;
const STALL_BLOCKS: u64 = 5;
const RELAYS_WORD_MS: u64 = 3000;
/// Finished closes that are kept, to be shown and to remember who cheated.
const KEPT_CLOSES: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CloseReport {
    /// `None` until the funding is spent.
    pub ending: Option<Ending>,
    /// The final payouts, whether or not they have gone into another channel since.
    pub coins: Vec<Coin>,
    pub chain_fees: Amount,
    pub penalty_taken: Amount,
    pub penalty_suffered: Amount,
}

impl CloseReport {
    pub fn on_chain(&self) -> Amount {
        self.coins.iter().map(|coin| coin.amount).sum()
    }
}

#[derive(Clone, Debug, thiserror::Error, PartialEq, Eq)]
pub enum CloseError {
    #[error("this wallet has no open channel")]
    NoChannel,
    #[error("this wallet may be out of date, and closing from it could forfeit the whole channel")]
    Stale,
}

impl Wallet {
    /// Publishes the current state, once towers have confirmed that it is the last (R8). The balance
    /// then waits out the penalty window, while the wallet opens a new channel.
    pub fn close(&mut self) -> Result<(), CloseError> {
        self.check_close()?;
        self.account.edit().wish = Some(Wish::Close);
        Ok(())
    }

    /// For when no tower can be reached. From an old copy of a wallet, it forfeits the channel.
    pub fn close_unchecked(&mut self) -> Result<(), CloseError> {
        self.check_close()?;
        self.begin_closing(true);
        Ok(())
    }

    fn check_close(&self) -> Result<(), CloseError> {
        let home = self.account.home.as_ref().ok_or(CloseError::NoChannel)?;
        if home.stale || home.restored { Err(CloseError::Stale) } else { Ok(()) }
    }

    /// The latest channels that are closing or closed, oldest first.
    pub fn closes(&self) -> impl Iterator<Item = (&Channel, &CloseReport)> {
        self.account.homes().filter_map(|home| Some((&home.channel, home.report()?)))
    }

    /// What the latest close has paid out so far.
    pub fn close_report(&self) -> Option<&CloseReport> {
        self.closes().last().map(|(_, report)| report)
    }

    /// Whether there has been a close, and every close has paid out in full.
    pub fn is_closed(&self) -> bool {
        self.close_report().is_some() && !self.is_closing()
    }

    pub(crate) fn is_closing(&self) -> bool {
        self.account.homes().any(|home| matches!(home.phase, Phase::Closing { .. }))
    }

    pub(crate) fn begin_closing(&mut self, resolved: bool) {
        let Some(line) = self.account.home.as_ref().map(|home| home.line) else { return };
        self.account.edit().wish.take_if(|wish| resolved || *wish != Wish::Close);
        match &mut self.account.edit_home().phase {
            Phase::Closing { publish, .. } => *publish |= resolved,
            Phase::Closed(_) => {}
            phase @ Phase::Open => {
                *phase = Phase::Closing { publish: resolved, report: CloseReport::default() };
                self.emit(Event::Closing);
                self.drop_unsigned_payments(line);
            }
        }
        if resolved && self.session().is_some_and(|it| it.welcomed) && !self.is_visiting() {
            self.say(&ToRelay::Closing);
        }
        self.coverage.iter_mut().for_each(|coverage| coverage.chain.up_to_date = false);
    }

    fn drop_unsigned_payments(&mut self, line: Line) {
        let unsigned = self.outgoing.select(|sent| {
            sent.line == line
                && sent.stage == OutgoingStage::Queued
                && sent.returned_after.is_none()
                && !self.is_locked(&sent.face.hash)
        });
        // An old copy cannot say that no money moved, as the newest may have paid from the same outbox.
        match self.account.line(line).is_some_and(|home| home.stale) {
            true => unsigned.iter().for_each(|hash| self.leave_to_other_copy(hash)),
            false => unsigned.iter().for_each(|hash| self.reject(hash, Rejection::ChannelClosed)),
        }
        let proven =
            self.outgoing.select(|sent| matches!(sent.stage, OutgoingStage::Delivered { .. }));
        proven.iter().for_each(|hash| self.outgoing.finish(hash));
    }

    pub(crate) fn close_if_due(&mut self) {
        // A relay that answers shows an old copy up, even if the towers have not heard yet (R6).
        let has_asked =
            self.session().is_some_and(|it| it.welcomed) || self.covered().link.failures > 2;
        if self.account.wish == Some(Wish::Close) && has_asked && !self.is_unchecked() {
            self.begin_closing(true);
        }
        self.close_over_stall();
    }

    /// The one case in which a wallet closes by itself. It counts only time with coverage, in which
    /// the relay has had the chance to answer (R6).
    fn close_over_stall(&mut self) {
        // Neither the relay's word that it closes, nor its signature on a settlement, keeps it from
        // publishing the locks later. Only its revocation does.
        let waiting = self.account.home.as_ref().filter(|home| {
            let is_resolved = matches!(home.phase, Phase::Closing { publish: true, .. });
            home.has_revealed() && home.is_exposed() && !is_resolved && !home.restored
        });
        let state = waiting.map(|home| home.channel.state());
        let short =
            state.filter(|state| state.claims.iter().any(|c| c.window < SHORT_WINDOW_BLOCKS));
        let (number, now_ms) = (short.map(|state| state.number), self.now_ms);
        let stalled = &mut self.covered().stalled;
        *stalled = number.map(|number| {
            stalled.filter(|&(state, _)| state == number).unwrap_or((number, now_ms))
        });
        let (since_ms, block_ms) = (stalled.map(|(_, ms)| ms), self.setup.directory.block_ms);
        // An old copy looks stalled too, so the towers are asked in good time whether this is one (R8).
        let nearly = since_ms.is_some_and(|ms| self.is_due(ms + (STALL_BLOCKS - 2) * block_ms));
        // And again at the last moment, as another copy may be updating the channel just now.
        let notice_ms = (2 * self.rtt_ms).min(block_ms);
        let is_close = nearly
            && since_ms.is_some_and(|ms| self.is_due(ms + STALL_BLOCKS * block_ms - notice_ms));
        let checks = u8::from(nearly) + u8::from(is_close);
        if checks != std::mem::replace(&mut self.covered().stall_checks, checks) {
            self.covered().check = Default::default();
            self.check_with_towers();
        }
        if nearly && !self.covered().chain.up_to_date {
            // With the towers out of reach, nobody else would say that the relay has published.
            self.suspect_close();
        }
        if since_ms.is_some_and(|ms| self.is_due(ms + STALL_BLOCKS * block_ms))
            && !self.is_unchecked()
        {
            self.begin_closing(true);
        }
    }

    /// Whether `line` has ended on chain, and was with the relay that the phone is talking to.
    fn has_ended_here(&self, line: Line) -> bool {
        self.is_here(line)
            && self.account.line(line).and_then(Home::report).is_some_and(|it| it.ending.is_some())
    }

    /// The relay says only when asked that it has no news: it never got the preimages, or another
    /// copy of the wallet has had the news.
    pub(crate) fn ask_for_news(&mut self) {
        let Some(at_ms) = self.session().filter(|it| it.welcomed).map(|it| it.ask_for_news_at_ms)
        else {
            return;
        };
        let got = self.incoming.select(|got| self.awaits_verdict(got));
        let sent = self.outgoing.select(|sent| sent.awaits_outcome() && self.is_here(sent.line));
        if got.len() + sent.len() > 0 && self.is_due(at_ms) {
            got.into_iter().for_each(|hash| self.say(&ToRelay::AskVerdict(hash)));
            sent.into_iter().for_each(|hash| self.say(&ToRelay::AskOutcome(hash)));
            let next_ms = self.now_ms + self.setup.directory.block_ms;
            self.talk().ask_for_news_at_ms = next_ms;
            self.is_due(next_ms);
        }
    }

    fn awaits_verdict(&self, got: &Incoming) -> bool {
        let is_restored = got.refund_hash.is_none() && got.settled && got.guarded;
        got.stage == IncomingStage::Pending
            && (self.has_ended_here(got.line) || (is_restored && self.is_here(got.line)))
    }

    pub(crate) fn on_unclaimed(&mut self, hash: &PaymentHash) {
        let Some(got) = self.incoming.get(hash).filter(|got| self.awaits_verdict(got)) else {
            return;
        };
        // While the claim can still be taken, only the chain decides it.
        let is_over = got.settled || self.account.line(got.line).is_some_and(Home::is_closed);
        if !is_over || (got.delivered && got.settled) {
            return;
        }
        // A relay that has had the preimage drops it only once a verdict has been shown.
        if got.known_to_relay && got.settled {
            self.incoming.edit(hash).expect("it is open").stage = IncomingStage::Elsewhere;
        } else {
            self.show_lapsed(hash);
        }
        self.incoming.finish(hash);
    }

    /// Tells whether `facts` had every output that the closes depend on.
    pub(crate) fn follow_closes(&mut self, facts: &Facts) -> bool {
        let spend = self.channel().and_then(|channel| facts.spends.get(&channel.terms().funding));
        let own = |home: &Home| {
            self.account
                .next
                .iter()
                .map(|next| &next.tx)
                .chain(&home.farewell)
                .any(|tx| Some(tx.compute_txid()) == spend.map(|it| it.tx.compute_txid()))
        };
        let mut skipped = None;
        match self.account.home.as_ref().zip(spend) {
            Some((home, spend)) if is_commitment(&spend.tx) => {
                let newest = home.channel.newest_state().number;
                if !home.restored && records::state_number(&spend.tx) > Some(newest) {
                    self.mark_stale("its channel has closed in a later state");
                }
                self.begin_closing(false);
            }
            Some((home, _)) if own(home) => skipped = home.farewell.is_none().then_some(home.line),
            Some((home, spend)) if !is_final(spend.height, facts.tip) => {
                skipped = Some(home.line);
                self.suspect_close();
            }
            Some((home, _)) if home.restored => self.recover_again(),
            Some((home, _)) => {
                skipped = Some(home.line);
                self.mark_stale("another copy has spliced or closed its channel");
            }
            None => {}
        }
        let closing = self
            .account
            .homes()
            .filter(|it| matches!(it.phase, Phase::Closing { .. }) && Some(it.line) != skipped);
        let resolutions: Vec<_> =
            closing.map(|home| (home.line, self.resolve(home, facts))).collect();
        let (mut is_whole, chain) = (!self.awaits_relays_word(), &mut self.covered().chain);
        chain.watch = resolutions.iter().flat_map(|(_, it)| it.watch.iter().copied()).collect();
        for (line, mut resolution) in resolutions {
            if resolution.watch.iter().any(|outpoint| facts.status(outpoint).is_none()) {
                is_whole = false;
                continue;
            }
            self.covered().chain.packages.append(&mut resolution.packages);
            self.record_fates(line, &resolution, facts.tip);
            self.record_report(line, resolution, facts.tip);
        }
        is_whole
    }

    /// Another copy may have gone on while this one slept with its commitment unpublished (R6).
    fn awaits_relays_word(&self) -> bool {
        let is_due = |home: &Home| {
            home.is_exposed() && matches!(home.phase, Phase::Closing { publish: true, .. })
        };
        let is_early =
            |it: &Coverage| it.link.failures == 0 && self.now_ms < it.since_ms + RELAYS_WORD_MS;
        self.account.home.as_ref().is_some_and(is_due)
            && self.coverage.as_deref().is_some_and(is_early)
            && !self.session().is_some_and(|it| it.welcomed && !self.is_visiting())
    }

    fn resolve(&self, home: &Home, Facts { spends, tip, fee_rate, .. }: &Facts) -> Resolution {
        let (channel, tip, spends): (_, _, &BTreeMap<OutPoint, Spend>) =
            (&home.channel, *tip, spends);
        let published = spends.get(&channel.terms().funding).map_or(tip, |spend| spend.height);
        // R4: a claim that cannot win would only hand the relay the preimages.
        let preimage = |hash: &PaymentHash| {
            let got = self.incoming.get(hash)?;
            let claim = channel.state().claims.iter().find(|claim| claim.hashes.contains(hash))?;
            let in_time =
                tip + SETTLE_BLOCKS <= claim.timeout.max(published + Height::from(claim.window));
            let given = home.claims == Claims::Guarded || got.known_to_relay;
            (in_time || given).then_some(got.preimage)
        };
        let hold = |hold: &Lock| match self.outgoing.get(&hold.hash) {
            Some(_) => HoldChoice::Take,
            // A relay forgets a refund once the lost phone has stored it, though the hold still stands.
            None if home.restored => HoldChoice::Take,
            None => HoldChoice::Leave,
        };
        let unsigned = |state| LiveState { state, their_splits: None, their_commitment: None };
        let uncovered = home.uncovered.iter().cloned().map(unsigned);
        let can_publish =
            !(home.stale || home.restored || home.replaced || self.awaits_relays_word());
        let closing = Closing {
            terms: channel.terms(),
            side: channel.side(),
            key: channel.keys().signer(),
            live: &uncovered.chain(channel.live_states().cloned()).collect::<Vec<_>>(),
            publish: can_publish && matches!(home.phase, Phase::Closing { publish: true, .. }),
            their_secret: &|state| channel.their_secret(state),
            preimage: &preimage,
            hold: &hold,
        };
        closing.resolve(ChainView { spends, tip, fee_rate: *fee_rate, fee_coin: None })
    }

    fn record_fates(&mut self, line: Line, resolution: &Resolution, tip: Height) {
        let Some(ending) = resolution.ending.filter(|ending| is_final(ending.height, tip)) else {
            return;
        };
        // What a revoked commitment leaves out comes back only with the penalty.
        let is_live = ending.commitment.is_some_and(|it| it.standing == Standing::Live);
        let paid_outright = resolution.done || is_live;
        for hash in
            self.outgoing.select(|sent| sent.line == line && sent.is_undecided() && !sent.safe)
        {
            match resolution.locks.get(&hash).copied().unwrap_or(Fate::Absent) {
                Fate::Succeeded { preimage, height } => {
                    // A relay takes a hold long after it has decided.
                    let expiry = self.outgoing.get(&hash).map_or(height, |sent| sent.face.expiry);
                    self.show_delivered(&preimage, height.min(expiry));
                    self.outgoing.finish(&hash);
                }
                Fate::TimedOut { height } | Fate::Penalized { height } if is_final(height, tip) => {
                    self.on_money_safe(&hash);
                }
                Fate::Absent if paid_outright => self.on_money_safe(&hash),
                // Nothing more will be learnt, as when the commitment is one that it has forgotten.
                Fate::Open if resolution.done => self.on_money_safe(&hash),
                _ => {}
            }
        }
        for hash in self.incoming.select(|got| got.line == line && !got.settled) {
            match resolution.claims.get(&hash).copied().unwrap_or(Fate::Absent) {
                Fate::Succeeded { height, .. } if is_final(height, tip) => {
                    // R5: the payer's relay sees this claim before it could refund.
                    if self.incoming.get(&hash).is_some_and(|got| is_final(height, got.face.expiry))
                    {
                        self.show_received(&hash);
                    }
                    self.on_claim_settled(&hash);
                }
                Fate::Penalized { height } if is_final(height, tip) => self.on_claim_settled(&hash),
                Fate::Absent if paid_outright => self.on_claim_settled(&hash),
                // The lock of a live state stands, and it is too late to take it (R4).
                Fate::Open if resolution.done && is_live => {
                    self.show_lapsed(&hash);
                    self.incoming.finish(&hash);
                }
                Fate::Open if resolution.done => self.on_claim_settled(&hash),
                Fate::TimedOut { height } | Fate::Stolen { height } if is_final(height, tip) => {
                    self.show_lapsed(&hash);
                    self.incoming.finish(&hash);
                }
                _ => {}
            }
        }
        let is_breach_open = !paid_outright && resolution.penalty_taken == 0;
        let paid = self
            .incoming
            .select(|got| got.line == line && got.settled && !got.guarded && !is_breach_open);
        paid.iter().for_each(|hash| self.on_claim_guarded(hash));
    }

    fn record_report(&mut self, line: Line, resolution: Resolution, tip: Height) {
        let Resolution {
            ending,
            mut coins,
            chain_fees,
            penalty_taken,
            penalty_suffered,
            done,
            last_spend,
            ..
        } = resolution;
        let home = self.account.line(line).expect("it was just resolved");
        let (known, channel) = (home.report().expect("it is closing").clone(), Some(home.index));
        if last_spend.is_some_and(|height| !is_final(height, tip)) {
            coins.clone_from(&known.coins);
        }
        for &Coin { outpoint, amount, .. } in
            coins.iter().filter(|coin| !known.coins.contains(coin))
        {
            self.keep_coin(OwnCoin { coin: chain::Coin { outpoint, amount }, channel });
        }
        let latest = CloseReport { ending, coins, chain_fees, penalty_taken, penalty_suffered };
        if done {
            // What looked like a close may have been another copy's splice, into a channel of its own.
            let home =
                self.account.line(line).filter(|home| home.restored && home.farewell.is_none());
            let relay = home
                .map(|home| home.ticket.relay)
                .filter(|_| ending.is_some_and(|it| it.commitment.is_none()));
            relay.into_iter().for_each(|relay| self.ask_later(relay));
            self.account.edit_line(line).phase = Phase::Closed(latest);
            self.emit(Event::Closed);
        } else if known != latest
            && let Phase::Closing { report, .. } = &mut self.account.edit_line(line).phase
        {
            *report = latest;
        }
        if ending.is_some_and(|ending| is_final(ending.height, tip))
            && self.account.home.as_ref().is_some_and(|it| it.line == line)
        {
            self.set_home_aside();
        }
    }

    /// The channel has ended for good, so another may open while it pays out.
    fn set_home_aside(&mut self) {
        let is_finished = |home: &Home| home.is_closed() && !self.has_payments(home.line);
        let oldest = self
            .account
            .ended
            .iter()
            .position(is_finished)
            .filter(|_| self.account.ended.len() >= KEPT_CLOSES);
        let account = self.account.edit();
        account.past_fees +=
            oldest.map_or(0, |at| account.ended.remove(at).report().map_or(0, |it| it.chain_fees));
        let home = account.home.take().expect("it has just ended");
        // An old copy leaves the next channel to the newest one.
        account.stays &= !home.stale;
        account.wish = None;
        let (was_restored, relay) = (home.restored, home.ticket.relay);
        account.ended.push(home);
        self.owe_visit(relay);
        self.forget_towers();
        if was_restored { self.recover_elsewhere(relay) } else { self.redial() }
    }
}
