//! Asking a relay how the payments of a channel that has ended turned out.

use std::collections::BTreeSet;

use tallyfern_channel::closing::{Published, Standing};
use tallyfern_wire::PaymentHash;
use tallyfern_wire::channel::{HoldWaivers, Side};
use tallyfern_wire::phone::{MAX_WAIVERS, ToRelay};

use crate::account::{Home, Line};
use crate::{Incoming, IncomingStage, Outgoing, Wallet};

impl Wallet {
    /// Whether `line` has ended on chain, and was with the relay that the phone is talking to.
    fn has_ended_here(&self, line: Line) -> bool {
        self.is_here(line)
            && self.account.line(line).and_then(Home::report).is_some_and(|it| it.ending.is_some())
    }

    /// The relay says only when asked that it has no news: it never got the preimages, or another
    /// copy of the wallet has had the news.
    pub(crate) fn ask_for_news(&mut self) {
        let Some(at_ms) =
            self.session().filter(|it| it.is_welcomed()).map(|it| it.inquiries.next_for_news_ms())
        else {
            return;
        };
        self.ask_for_locked_letters();
        self.ask_for_waivers();
        let got = self.incoming.select(|got| self.awaits_verdict(got));
        let sent = self.outgoing.select(|sent| sent.awaits_outcome() && self.is_here(sent.line));
        if got.len() + sent.len() > 0 && self.is_due(at_ms) {
            got.into_iter().for_each(|hash| self.say(&ToRelay::AskVerdict(hash)));
            sent.into_iter().for_each(|hash| self.say(&ToRelay::AskOutcome(hash)));
            let next_ms = self.now_ms + self.setup.directory.block_ms;
            self.talk().inquiries.pause_news(next_ms);
            self.is_due(next_ms);
        }
    }

    /// Whether its relay has refunded it, and can give its published hold back at once (R25).
    pub(crate) fn wants_waiver(&self, sent: &Outgoing) -> bool {
        let can_waive = |home: &Home| {
            let published = home.report().and_then(|report| report.ending?.commitment);
            home.phase.is_closing()
                && home.channel.terms().kind.waives_holds()
                && published.is_some_and(|it| it.standing == Standing::Live)
                && home.states().any(|state| state.lock(&sent.face.hash).is_some())
        };
        sent.is_undecided()
            && sent.outcome.is_some()
            && sent.delivery().is_none()
            && !sent.safe
            && self.account.line(sent.line).is_some_and(can_waive)
    }

    fn ask_for_waivers(&mut self) {
        let mut wanted = self.outgoing.select(|it| self.wants_waiver(it) && self.is_here(it.line));
        let (now_ms, block_ms) = (self.now_ms, self.setup.directory.block_ms);
        let waivers = &self.covered().chain.waivers;
        wanted.retain(|hash| !waivers.has_fresh(hash, now_ms, block_ms));
        wanted.sort_by_key(|hash| waivers.get(hash).is_some());
        wanted.truncate(MAX_WAIVERS);
        let next_ms = self.talk().inquiries.next_for_waivers_ms().filter(|_| !wanted.is_empty());
        if next_ms.is_some_and(|at_ms| self.is_due(at_ms)) {
            self.talk().inquiries.ask_for_waivers();
            self.say(&ToRelay::AskWaivers(wanted));
        }
    }

    pub(crate) fn on_waivers(&mut self, given: Vec<HoldWaivers>) {
        let (now_ms, block_ms) = (self.now_ms, self.setup.directory.block_ms);
        self.talk().inquiries.on_waivers(now_ms + block_ms);
        let wanted = BTreeSet::from_iter(self.outgoing.select(|sent| self.wants_waiver(sent)));
        if self.covered().chain.waivers.keep(given, &wanted, now_ms) {
            self.read_chain_now();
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
            if self.incoming.get(hash).is_some_and(|got| self.is_paid_by_relay(got)) {
                self.on_paid_claim_denied(hash);
            }
            self.leave_unproved(hash);
        }
    }

    /// A penalty also pays a claim that its relay never saw, and that it rightly offers again.
    fn is_paid_by_relay(&self, got: &Incoming) -> bool {
        let home = self.account.line(got.line).filter(|home| !home.is_restored());
        let ending = home.and_then(Home::report).and_then(|report| report.ending);
        // An old commitment of the phone's own can be from before the claim, and pays nothing of it.
        let is_own_and_old = |it: Published| {
            it.by == Side::Guest && home.is_some_and(|home| it.state < home.channel.state().number)
        };
        let is_live = |it: Published| it.standing == Standing::Live && !is_own_and_old(it);
        got.settled && got.guarded && ending.is_some_and(|it| it.commitment.is_none_or(is_live))
    }
}
