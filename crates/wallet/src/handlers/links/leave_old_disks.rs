//! A relay that has lost its latest records (R24), and leaving it once its operator has given it up.

use tallyfern_channel::Channel;
use tallyfern_channel::closing::Standing;
use tallyfern_wire::deadlines::MAX_EXPIRY_BLOCKS;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::phone::{Ending, Outcome, ToRelay};
use tallyfern_wire::{Height, PaymentHash, RelayId};

use crate::borrows::LeaveOldDisksHandler;
use crate::io::Event;
use crate::records::coins::Wish;
use crate::records::home::{Custody, Home, Line};
use crate::records::incoming::IncomingStage;
use crate::records::outgoing::OutgoingStage;

/// After its channel's close: the longest payment, and as long again for a refund token.
const LONGEST_WAIT_BLOCKS: Height = 2 * MAX_EXPIRY_BLOCKS;

impl LeaveOldDisksHandler<'_> {
    /// The secret is the relay's own, and only shows it that it must publish nothing.
    pub fn on_relay_behind(&mut self) {
        if let Some(secret) = self.channels.channel().and_then(Channel::last_revoked) {
            self.link.say(&ToRelay::Revoked(secret));
        }
    }

    pub fn on_relay_halted(&mut self) {
        let relay = self.conversation().dialled_relay();
        if !self.conversation().is_visiting() && self.visits.hear_of_halt() {
            let is_shared =
                self.channels.usable_home().is_some_and(|it| it.custody == Custody::Shared);
            let next = match self.directory.status(relay) {
                RelayStatus::Abandoned if is_shared => {
                    "Its operator has given it up. This channel is from before 0.3.0 and cannot move \
                     by itself: if no other copy of this wallet has been used, close it unchecked \
                     (`close --unchecked`)"
                }
                RelayStatus::Abandoned => "Its operator has given it up, so its phones move away",
                _ => "Wait for its operator, or close the channel",
            };
            let news = format!("{relay} has lost its latest records, and serves nobody. {next}");
            self.effects.emit(Event::Trouble(news));
        }
        let sent =
            self.outgoing.select(|it| it.outcome.is_none() && self.conversation().is_here(it.line));
        let got = self.incoming.select(|it| {
            it.stage == IncomingStage::Pending && self.conversation().is_here(it.line)
        });
        sent.into_iter().for_each(|hash| self.link.say(&ToRelay::AskOutcome(hash)));
        got.into_iter().for_each(|hash| self.link.say(&ToRelay::AskVerdict(hash)));
        self.link.say(&ToRelay::Ping);
    }

    /// Any relay can say that it never paid. That is a refund only from the payee's own.
    pub fn on_report(&mut self, by: RelayId, hash: PaymentHash, expiry: Height) {
        let is_payees = self
            .outgoing
            .get(&hash)
            .is_some_and(|sent| sent.payees_relay() == Some(by) && sent.face.expiry == expiry);
        if is_payees {
            self.end_payment()
                .on_outcome(Outcome { ending: Ending::Refunded(hash), decided: expiry });
        }
    }

    /// The directory's signature starts this, and never the relay's word.
    pub fn leave_abandoned_relays(&mut self) {
        if !self.channels.homes().any(|home| self.is_given_up(home)) {
            return;
        }
        let is_unpublished = |home: &Home| home.is_exposed() && !home.phase.will_publish();
        let home = self.channels.home.as_ref().filter(|home| self.closes().is_abandoned(home));
        if home.is_some_and(is_unpublished) && self.funds.wish != Some(Wish::Close) {
            // A wallet that may not publish has nothing else to try.
            self.close_channel().resolve_to_close().ok();
        }
        let sent = self.outgoing.select(|sent| {
            let awaits_relay =
                sent.awaits_outcome() || matches!(sent.stage, OutgoingStage::Refunded { .. });
            awaits_relay && self.has_last_word(sent.line)
        });
        sent.iter().for_each(|hash| self.outgoing.leave_to_other_copy(hash, self.effects));
        let got = self.incoming.select(|got| {
            let is_paid = got.stage == IncomingStage::Pending && got.settled && got.guarded;
            is_paid && self.has_last_word(got.line)
        });
        got.iter().for_each(|hash| self.end_claim().leave_unproved(hash));
    }

    /// The directory need not say that a relay is dead or switched off, or has left a summons
    /// unanswered.
    fn is_given_up(&self, home: &Home) -> bool {
        let closed = home.report().and_then(|report| report.ending).zip(self.heights().height());
        let is_long_ago = closed
            .is_some_and(|(end, now)| now.low.saturating_sub(end.height) >= LONGEST_WAIT_BLOCKS);
        let published = home.report().and_then(|report| report.ending?.commitment);
        self.closes().is_abandoned(home)
            || published.is_some_and(|it| it.standing == Standing::Unanswered)
            || is_long_ago
    }

    /// Whether the line's relay is given up, and has had its chance to tell what it knows.
    fn has_last_word(&self, line: Line) -> bool {
        let is_it = |home: &&Home| home.line == line && !self.recovery.may_read_of(Some(home));
        self.channels.ended.iter().filter(is_it).any(|home| {
            self.is_given_up(home)
                && !self.visits.has_yet_to_visit(home.ticket.relay, self.context)
                && !(self.conversation().is_here(line) && self.link.session().is_some())
        })
    }
}
