//! Deciding to close a channel, and beginning to.

mod fates;
mod following;
mod unopened;

use serde::{Deserialize, Serialize};
use tallyfern_channel::Channel;
use tallyfern_channel::closing::Ending;
use tallyfern_wire::channel::Coin;
use tallyfern_wire::phone::{Rejection, ToRelay};
use tallyfern_wire::places::SHORT_WINDOW_BLOCKS;
use tallyfern_wire::{Amount, PaymentHash};

pub(crate) use self::unopened::Unopened;
use crate::account::{Custody, Home, Line, Phase, Wish};
use crate::{Event, Incoming, IncomingStage, OutgoingStage, ReadOnly, Wallet};

const STALL_BLOCKS: u64 = 5;
const SHARED_CLOSE: &str = "a channel from before 0.3.0 needs its relay to close. If that is gone or \
                            refuses, and no other copy of this wallet has been used, close it unchecked";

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
    #[error("{0}, so closing from it could forfeit the whole channel")]
    ReadOnly(ReadOnly),
}

impl Wallet {
    /// Publishes the current state. The balance then waits out the penalty window, while the wallet
    /// opens a new channel. A channel of 0.2.0 is spliced first, as other copies can revoke in it (R8).
    pub fn close(&mut self) -> Result<(), CloseError> {
        if let Some(cause) = self.read_only().filter(|_| self.is_inert()) {
            return Err(CloseError::ReadOnly(cause));
        }
        let home = self.account.home.as_ref().ok_or(CloseError::NoChannel)?;
        let is_ending =
            matches!(home.phase, Phase::Closing { publish: true, .. }) || !home.is_exposed();
        if home.custody != Custody::Shared {
            self.begin_closing(true);
        } else if !is_ending {
            self.account.edit().wish = Some(Wish::Close);
            self.emit(Event::Delayed(SHARED_CLOSE.into()));
        }
        Ok(())
    }

    /// The last resort when the relay is gone, for a copy of a wallet's file or a channel of 0.2.0.
    /// If any other copy has used the channel since, it is forfeited.
    pub fn close_unchecked(&mut self) -> Result<(), CloseError> {
        let is_candidate = |home: &Home| home.is_stuck() && !home.is_old;
        let has_one = self.account.home.is_some() || self.account.ended.iter().any(is_candidate);
        match self.read_only() {
            // A restore would forget the splice, which may have all the money by now. A channel that
            // is closing passes that on to its splice, and revokes nothing.
            Some(ReadOnly::Copy) if self.account.home.is_some() && self.account.next.is_some() => {
                self.account.own();
                self.begin_closing(true);
                return Ok(());
            }
            Some(ReadOnly::Copy) if has_one => self.take_over(),
            None | Some(ReadOnly::Superseded | ReadOnly::Copy) => {}
            Some(cause) => return Err(CloseError::ReadOnly(cause)),
        }
        // A channel that the wallet has opened since needs no last resort.
        let Some(line) = self.account.ended.iter().rfind(|it| is_candidate(it)).map(|it| it.line)
        else {
            self.account.home.as_ref().ok_or(CloseError::NoChannel)?;
            self.begin_closing(true);
            return Ok(());
        };
        if let Phase::Closing { publish, .. } = &mut self.account.edit_line(line).phase {
            *publish = true;
        }
        self.coverage.iter_mut().for_each(|coverage| coverage.chain.up_to_date = false);
        Ok(())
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
        self.account.edit().wish = None;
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
        let unsigned = self.outgoing.select(|sent| sent.line == line && self.is_unsigned(sent));
        unsigned.iter().for_each(|hash| self.reject(hash, Rejection::ChannelClosed));
        let proven =
            self.outgoing.select(|sent| matches!(sent.stage, OutgoingStage::Delivered { .. }));
        proven.iter().for_each(|hash| self.outgoing.finish(hash));
    }

    pub(crate) fn close_if_due(&mut self) {
        let is_own = self.account.home.as_ref().is_some_and(|home| home.custody == Custody::Own);
        if self.account.wish == Some(Wish::Close) && is_own {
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
            home.has_revealed() && home.is_exposed() && !is_resolved && home.custody == Custody::Own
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
        let nearly = since_ms.is_some_and(|ms| self.is_due(ms + (STALL_BLOCKS - 2) * block_ms));
        if nearly && !self.covered().chain.up_to_date {
            // With the towers out of reach, nobody else would say that the relay has published.
            self.suspect_close();
        }
        if since_ms.is_some_and(|ms| self.is_due(ms + STALL_BLOCKS * block_ms)) {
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
        self.ask_for_locked_letters();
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

    /// While the claim can still be taken, only the chain decides it.
    fn awaits_verdict(&self, got: &Incoming) -> bool {
        let is_over = got.settled || self.account.line(got.line).is_some_and(Home::is_closed);
        got.stage == IncomingStage::Pending && self.has_ended_here(got.line) && is_over
    }

    pub(crate) fn on_unclaimed(&mut self, hash: &PaymentHash) {
        let is_unproved = |got| self.awaits_verdict(got) && !(got.delivered && got.settled);
        if self.incoming.get(hash).is_some_and(is_unproved) {
            self.leave_unproved(hash);
        }
    }
}
