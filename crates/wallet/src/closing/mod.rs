//! Deciding to close a channel, and beginning to.

mod following;

use serde::{Deserialize, Serialize};
use tallyfern_channel::Channel;
use tallyfern_channel::closing::Ending;
use tallyfern_wire::channel::Coin;
use tallyfern_wire::phone::{Rejection, ToRelay};
use tallyfern_wire::{Amount, PaymentHash};

use crate::account::{Home, Line, Phase, Wish};
use crate::{Event, Incoming, IncomingStage, OutgoingStage, Wallet};

/// A relay could stall many claims with windows this short, and publish more than they can hold.
const SHORT_WINDOW_BLOCKS: u16 = 30;
const STALL_BLOCKS: u64 = 5;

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
        // Nor can one that has a payment from a backup, whose state may be old.
        let is_stale = self.account.line(line).is_some_and(|home| home.stale);
        for hash in &unsigned {
            match is_stale || self.outgoing.get(hash).is_some_and(|sent| sent.payee.is_none()) {
                true => self.leave_to_other_copy(hash),
                false => self.reject(hash, Rejection::ChannelClosed),
            }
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
        // A long window helps only a claim that towers will make, and one tower can read the record.
        let is_alone = self.is_claim_unguardable();
        let short = state.filter(|state| {
            is_alone || state.claims.iter().any(|c| c.window < SHORT_WINDOW_BLOCKS)
        });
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
}
