//! Asking a relay how the payments of a channel that has ended turned out.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use tallyfern_wire::PaymentHash;
use tallyfern_wire::channel::HoldWaivers;
use tallyfern_wire::phone::{MAX_WAIVERS, ToRelay};

use crate::borrows::AskOutcomesHandler;
use crate::records::home::{Home, Line};
use crate::records::incoming::{Incoming, IncomingStage};

impl AskOutcomesHandler<'_> {
    /// Whether `line` has ended on chain, and was with the relay that the phone is talking to.
    fn has_ended_here(&self, line: Line) -> bool {
        self.conversation().is_here(line)
            && self.channels.line(line).and_then(Home::report).is_some_and(|it| it.ending.is_some())
    }

    /// The relay says only when asked that it has no news: it never got the preimages, or another
    /// copy of the wallet has had the news.
    pub fn ask_for_news(&mut self) {
        let Some(at_ms) = self
            .link
            .session()
            .filter(|it| it.is_welcomed())
            .map(|it| it.inquiries.next_for_news_ms())
        else {
            return;
        };
        self.claim_after_close().ask_for_locked_letters();
        self.ask_for_waivers();
        let got = self.incoming.select(|got| self.awaits_verdict(got));
        let sent = self
            .outgoing
            .select(|sent| sent.awaits_outcome() && self.conversation().is_here(sent.line));
        if got.len() + sent.len() > 0 && self.effects.is_due(self.context, at_ms) {
            got.into_iter().for_each(|hash| self.link.say(&ToRelay::AskVerdict(hash)));
            sent.into_iter().for_each(|hash| self.link.say(&ToRelay::AskOutcome(hash)));
            let next_ms = self.context.now_ms() + self.directory.block_ms;
            self.link.talk().inquiries.pause_news(next_ms);
            self.effects.is_due(self.context, next_ms);
        }
    }

    fn ask_for_waivers(&mut self) {
        let mut wanted = self
            .outgoing
            .select(|it| self.channels.wants_waiver(it) && self.conversation().is_here(it.line));
        let (now_ms, block_ms) = (self.context.now_ms(), self.directory.block_ms);
        let waivers = self.chain.waivers();
        wanted.retain(|hash| !waivers.has_fresh(hash, now_ms, block_ms));
        // Holds that are too small to take stay on the list, and must not fill each wake's question.
        let size = |hash: &_| self.outgoing.get(hash).map(|it| it.total());
        wanted.sort_by_key(|hash| (waivers.get(hash).is_some(), Reverse(size(hash))));
        wanted.truncate(MAX_WAIVERS);
        let next_ms =
            self.link.talk().inquiries.next_for_waivers_ms().filter(|_| !wanted.is_empty());
        if next_ms.is_some_and(|at_ms| self.effects.is_due(self.context, at_ms)) {
            self.link.talk().inquiries.ask_for_waivers();
            self.link.say(&ToRelay::AskWaivers(wanted));
        }
    }

    pub fn on_waivers(&mut self, given: Vec<HoldWaivers>) {
        let (now_ms, block_ms) = (self.context.now_ms(), self.directory.block_ms);
        let wanted =
            BTreeSet::from_iter(self.outgoing.select(|sent| self.channels.wants_waiver(sent)));
        self.link.talk().inquiries.on_waivers(now_ms + block_ms);
        if self.chain.keep_waivers(given, &wanted, now_ms) {
            self.chain.read_chain_now();
        }
    }

    /// While the claim can still be taken, only the chain decides it.
    fn awaits_verdict(&self, got: &Incoming) -> bool {
        let is_over = got.settled || self.channels.line(got.line).is_some_and(Home::is_closed);
        got.stage == IncomingStage::Pending && self.has_ended_here(got.line) && is_over
    }

    pub fn on_unclaimed(&mut self, hash: &PaymentHash, has_all_pages: Option<bool>) {
        let is_unproved = |got| {
            self.awaits_verdict(got)
                && !(got.delivered && got.settled)
                && !self.recovery.may_read_of(self.channels.line(got.line))
        };
        if self.incoming.get(hash).is_some_and(is_unproved) {
            self.end_claim().on_claim_denied(hash, has_all_pages);
        }
    }
}
