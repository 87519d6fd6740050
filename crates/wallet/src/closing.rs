//! Reading the chain: for a new channel, for one that may have been closed, and through a close.

use std::collections::BTreeMap;

use bitcoin::{OutPoint, Transaction};
use serde::{Deserialize, Serialize};
use tallyfern_channel::LiveState;
use tallyfern_channel::closing::{Closing, Ending, Fate, HoldChoice, Resolution, Standing};
use tallyfern_channel::tx::ChainView;
use tallyfern_wire::chain::{OutputStatus, Spend};
use tallyfern_wire::channel::{Coin, Lock};
use tallyfern_wire::deadlines::{SETTLE_BLOCKS, is_final};
use tallyfern_wire::phone::{Rejection, ToRelay};
use tallyfern_wire::{Amount, Height, PaymentHash};

use crate::account::{Claims, Home, Phase};
use crate::wallet::Coverage;
use crate::{ChainAnswer, ChainQuery, Event, IncomingStage, OutgoingStage, Output, Wallet};

/// A relay could stall many claims with windows this short, and publish more than they can hold.
const SHORT_WINDOW_BLOCKS: u16 = 30;
const STALL_BLOCKS: u64 = 5;
/// After this many failed dials the phone looks at its funding itself, once.
const UNREACHABLE_AFTER: u32 = 12;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CloseReport {
    /// `None` until the funding is spent.
    pub ending: Option<Ending>,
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
    #[error("this wallet is an old copy, and closing from it would forfeit the whole channel")]
    Stale,
}

#[derive(Default)]
pub(crate) struct ChainWatch {
    /// The outputs of the unanswered query.
    asked: Option<Vec<OutPoint>>,
    not_before_ms: u64,
    next: ChainQuery,
    offered: Vec<Vec<Transaction>>,
    suspicious: bool,
    /// The phone has acted on a whole answer in this coverage.
    up_to_date: bool,
    /// The state whose short claims await their settlement, and since when.
    stalled: Option<(u64, u64)>,
    ask_verdicts_at_ms: u64,
}

impl Wallet {
    /// Publishes the current state with the next coverage. The balance then waits out the penalty
    /// window, and the wallet must be online once more after that.
    pub fn close(&mut self) -> Result<(), CloseError> {
        match &self.account.home {
            Some(Home { phase: Phase::Closed(_), .. }) | None => Err(CloseError::NoChannel),
            Some(Home { stale: true, .. }) => Err(CloseError::Stale),
            Some(_) => {
                self.begin_closing(true);
                Ok(())
            }
        }
    }

    /// What a close has paid out so far. `None` while the channel is open.
    pub fn close_report(&self) -> Option<&CloseReport> {
        match &self.account.home.as_ref()?.phase {
            Phase::Open => None,
            Phase::Closing { report, .. } | Phase::Closed(report) => Some(report),
        }
    }

    /// Whether a close has paid out in full.
    pub fn is_closed(&self) -> bool {
        matches!(self.account.home, Some(Home { phase: Phase::Closed(_), .. }))
    }

    pub(crate) fn is_closing(&self) -> bool {
        self.close_report().is_some() && !self.is_closed()
    }

    pub(crate) fn has_read_chain(&self) -> bool {
        self.coverage.as_ref().is_some_and(|coverage| {
            !coverage.chain.suspicious && (!self.is_closing() || coverage.chain.up_to_date)
        })
    }

    pub(crate) fn begin_closing(&mut self, resolved: bool) {
        if self.account.home.is_none() {
            return;
        }
        match &mut self.account.edit_home().phase {
            Phase::Closing { publish, .. } => *publish |= resolved,
            Phase::Closed(_) => {}
            phase @ Phase::Open => {
                *phase = Phase::Closing { publish: resolved, report: CloseReport::default() };
                self.emit(Event::Closing);
                self.drop_unsigned_payments();
            }
        }
        if let Some(coverage) = &mut self.coverage {
            coverage.chain.up_to_date = false;
        }
    }

    fn drop_unsigned_payments(&mut self) {
        let unsigned = self.outgoing.select(|sent| {
            sent.stage == OutgoingStage::Queued
                && sent.returned_after.is_none()
                && !self.is_locked(&sent.face.hash)
        });
        unsigned.iter().for_each(|hash| self.reject(hash, Rejection::ChannelClosed));
        let proven =
            self.outgoing.select(|sent| matches!(sent.stage, OutgoingStage::Delivered { .. }));
        proven.iter().for_each(|hash| self.outgoing.finish(hash));
    }

    pub(crate) fn suspect_close(&mut self) {
        if self.account.home.as_ref().is_some_and(|home| home.phase == Phase::Open) {
            self.covered().chain.suspicious = true;
        }
    }

    pub(crate) fn watch_chain(&mut self) {
        self.close_over_stall();
        self.ask_verdicts();
        let Coverage { link, chain, .. } = self.covered();
        if link.failures >= UNREACHABLE_AFTER && !chain.up_to_date {
            self.suspect_close();
        }
        let needed = !self.account.candidates.is_empty() || self.is_closing();
        let chain = &self.covered().chain;
        let not_before_ms = chain.not_before_ms;
        if chain.asked.is_some() || !(needed || chain.suspicious) || !self.is_due(not_before_ms) {
            return;
        }
        let mut query = std::mem::take(&mut self.covered().chain.next);
        if query.outputs.is_empty() {
            let homes = self.account.home.iter().chain(&self.account.candidates);
            query.outputs = homes.map(|home| home.channel.terms().funding).collect();
        }
        self.covered().chain.asked = Some(query.outputs.clone());
        self.output(Output::AskChain(query));
    }

    /// The one case in which a wallet closes by itself. It counts only time with coverage, in which
    /// the relay has had the chance to answer (R6).
    fn close_over_stall(&mut self) {
        // Neither the relay's word that it closes, nor its signature on a settlement, keeps it from
        // publishing the locks later. Only its revocation does.
        let waiting = self.account.home.as_ref().filter(|home| {
            let is_resolved = matches!(home.phase, Phase::Closing { publish: true, .. });
            home.has_revealed() && home.is_exposed() && !is_resolved
        });
        let state = waiting.map(|home| home.channel.state());
        let short =
            state.filter(|state| state.claims.iter().any(|c| c.window < SHORT_WINDOW_BLOCKS));
        let Some(number) = short.map(|state| state.number) else { return };
        let (now_ms, stalled) = (self.now_ms, &mut self.covered().chain.stalled);
        let since_ms = stalled.filter(|&(state, _)| state == number).map_or(now_ms, |(_, ms)| ms);
        *stalled = Some((number, since_ms));
        if self.is_due(since_ms + STALL_BLOCKS * self.setup.directory.block_ms) {
            self.begin_closing(true);
        }
    }

    /// A relay that never got the preimages has no verdict to send, and says so only when asked.
    fn ask_verdicts(&mut self) {
        let ended = self.close_report().is_some_and(|report| report.ending.is_some());
        if !ended || self.incoming.len() == 0 || self.session().is_none() {
            return;
        }
        let at_ms = self.covered().chain.ask_verdicts_at_ms;
        if self.is_due(at_ms) {
            for hash in self.incoming.select(|got| got.stage == IncomingStage::Pending) {
                self.say(&ToRelay::AskVerdict(hash));
            }
            let next_ms = self.now_ms + self.setup.directory.block_ms;
            self.covered().chain.ask_verdicts_at_ms = next_ms;
            self.is_due(next_ms);
        }
    }

    pub(crate) fn on_unclaimed(&mut self, hash: &PaymentHash) {
        // While the claim can still be taken, only the chain decides it.
        let pending = self.incoming.get(hash).is_some_and(|got| {
            let is_over = got.settled || self.is_closed();
            got.stage == IncomingStage::Pending && is_over && !(got.delivered && got.settled)
        });
        if pending && self.close_report().is_some_and(|report| report.ending.is_some()) {
            self.show_lapsed(hash);
            self.incoming.finish(hash);
        }
    }

    pub(crate) fn on_chain_answer(&mut self, answer: Option<ChainAnswer>) {
        let next_ms = self.now_ms + self.setup.directory.block_ms / 2;
        let chain = &mut self.covered().chain;
        let Some(asked) = chain.asked.take() else { return };
        chain.not_before_ms = next_ms;
        let Some(answer) = answer.filter(|answer| answer.outputs.len() == asked.len()) else {
            return;
        };
        let Some(funding) = self.channel().map(|channel| channel.terms().funding) else {
            return self.on_candidate_outputs(&answer);
        };
        let spent =
            asked.iter().zip(answer.outputs).filter_map(|(outpoint, status)| match status {
                OutputStatus::Spent(spend) => Some((*outpoint, spend)),
                _ => None,
            });
        let spends: BTreeMap<_, _> = spent.collect();
        if spends.contains_key(&funding) && self.close_report().is_none() {
            self.begin_closing(false);
        }
        let closing = self.is_closing();
        let chain = &mut self.covered().chain;
        (chain.suspicious, chain.up_to_date) = (false, !closing);
        if closing {
            let tip = spends.values().map(|spend| spend.height).fold(answer.tip, Height::max);
            let resolution = self.resolve(&spends, tip, answer.fee_rate);
            self.follow(resolution, &asked, tip);
        }
    }

    fn resolve(
        &self,
        spends: &BTreeMap<OutPoint, Spend>,
        tip: Height,
        fee_rate: Amount,
    ) -> Resolution {
        let home = self.account.home.as_ref().expect("only a channel closes");
        let channel = &home.channel;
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
            None => HoldChoice::Leave,
        };
        let unsigned = |state| LiveState { state, their_splits: None, their_commitment: None };
        let uncovered = home.uncovered.iter().cloned().map(unsigned);
        let closing = Closing {
            terms: channel.terms(),
            side: channel.side(),
            key: channel.keys().signer(),
            live: &uncovered.chain(channel.live_states().cloned()).collect::<Vec<_>>(),
            publish: !home.stale && matches!(home.phase, Phase::Closing { publish: true, .. }),
            their_secret: &|state| channel.their_secret(state),
            preimage: &preimage,
            hold: &hold,
        };
        closing.resolve(ChainView { spends, tip, fee_rate, fee_coin: None })
    }

    fn follow(&mut self, mut resolution: Resolution, asked: &[OutPoint], tip: Height) {
        let asked: std::collections::BTreeSet<_> = asked.iter().collect();
        let complete = resolution.watch.iter().all(|outpoint| asked.contains(outpoint));
        let chain = &mut self.covered().chain;
        let broadcast =
            if complete { std::mem::take(&mut resolution.packages) } else { Vec::new() };
        let news = !complete || (!broadcast.is_empty() && broadcast != chain.offered);
        if news {
            chain.not_before_ms = 0;
        }
        chain.up_to_date = !news;
        if complete {
            chain.offered.clone_from(&broadcast);
        }
        chain.next = ChainQuery { broadcast, outputs: std::mem::take(&mut resolution.watch) };
        if complete {
            self.record_fates(&resolution, tip);
            self.record_report(resolution);
        }
    }

    fn record_fates(&mut self, resolution: &Resolution, tip: Height) {
        let Some(ending) = resolution.ending.filter(|ending| is_final(ending.height, tip)) else {
            return;
        };
        // What a revoked commitment leaves out comes back only with the penalty.
        let is_live = ending.commitment.is_some_and(|it| it.standing == Standing::Live);
        let paid_outright = resolution.done || is_live;
        for hash in self.outgoing.select(|sent| sent.is_undecided() && !sent.safe) {
            match resolution.locks.get(&hash).copied().unwrap_or(Fate::Absent) {
                Fate::Succeeded { preimage, height } => {
                    self.show_delivered(&preimage, height);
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
        for hash in self.incoming.select(|got| !got.settled) {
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
        let paid = self.incoming.select(|got| got.settled && !got.guarded && !is_breach_open);
        paid.iter().for_each(|hash| self.on_claim_guarded(hash));
    }

    fn record_report(&mut self, resolution: Resolution) {
        let Resolution { ending, coins, chain_fees, penalty_taken, penalty_suffered, done, .. } =
            resolution;
        let latest = CloseReport { ending, coins, chain_fees, penalty_taken, penalty_suffered };
        if done {
            self.account.edit_home().phase = Phase::Closed(latest);
            self.covered().chain.up_to_date = true;
            self.emit(Event::Closed);
        } else if self.close_report() != Some(&latest)
            && let Phase::Closing { report, .. } = &mut self.account.edit_home().phase
        {
            *report = latest;
        }
    }
}
