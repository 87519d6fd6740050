//! A relay that has lost its latest records (R24), and leaving it once its operator has given it up.

use tallyfern_channel::Channel;
use tallyfern_channel::closing::Standing;
use tallyfern_wire::deadlines::MAX_EXPIRY_BLOCKS;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::phone::{Ending, Outcome, ToRelay};
use tallyfern_wire::{Height, PaymentHash, RelayId};

use crate::account::{Custody, Home, Line, Wish};
use crate::{Event, IncomingStage, OutgoingStage, Wallet};

/// After its channel's close: the longest payment, and as long again for a refund token.
const RETIRED_WAIT_BLOCKS: Height = 2 * MAX_EXPIRY_BLOCKS;

impl Wallet {
    /// The secret is the relay's own, and only shows it that it must publish nothing.
    pub(crate) fn on_relay_behind(&mut self) {
        if let Some(secret) = self.channel().and_then(Channel::last_revoked) {
            self.say(&ToRelay::Revoked(secret));
        }
    }

    pub(crate) fn on_relay_halted(&mut self) {
        let relay = self.dialled_relay();
        if !self.is_visiting() && !std::mem::replace(&mut self.covered().has_heard_of_halt, true) {
            let is_shared =
                self.account.usable_home().is_some_and(|it| it.custody == Custody::Shared);
            let next = match self.setup.directory.status(relay) {
                RelayStatus::Abandoned if is_shared => {
                    "Its operator has given it up. This channel is from before 0.3.0 and cannot move \
                     by itself: if no other copy of this wallet has been used, close it unchecked \
                     (`close --unchecked`)"
                }
                RelayStatus::Abandoned => "Its operator has given it up, so its phones move away",
                _ => "Wait for its operator, or close the channel",
            };
            let news = format!("{relay} has lost its latest records, and serves nobody. {next}");
            self.emit(Event::Trouble(news));
        }
        let sent = self.outgoing.select(|it| it.outcome.is_none() && self.is_here(it.line));
        let got =
            self.incoming.select(|it| it.stage == IncomingStage::Pending && self.is_here(it.line));
        sent.into_iter().for_each(|hash| self.say(&ToRelay::AskOutcome(hash)));
        got.into_iter().for_each(|hash| self.say(&ToRelay::AskVerdict(hash)));
        self.say(&ToRelay::Ping);
    }

    /// Any relay can say that it never paid. That is a refund only from the payee's own.
    pub(crate) fn on_report(&mut self, by: RelayId, hash: PaymentHash, expiry: Height) {
        let is_payees = self
            .outgoing
            .get(&hash)
            .is_some_and(|sent| sent.payees_relay() == Some(by) && sent.face.expiry == expiry);
        if is_payees {
            self.on_outcome(Outcome { ending: Ending::Refunded(hash), decided: expiry });
        }
    }

    /// The directory's signature starts this, and never the relay's word.
    pub(crate) fn leave_abandoned_relays(&mut self) {
        if !self.account.homes().any(|home| self.is_given_up(home)) {
            return;
        }
        let is_unpublished = |home: &Home| home.is_exposed() && !home.phase.will_publish();
        let home = self.account.home.as_ref().filter(|home| self.is_abandoned(home));
        if home.is_some_and(is_unpublished) && self.account.wish != Some(Wish::Close) {
            // A wallet that may not publish has nothing else to try.
            self.resolve_to_close().ok();
        }
        let sent = self.outgoing.select(|sent| {
            let awaits_relay =
                sent.awaits_outcome() || matches!(sent.stage, OutgoingStage::Refunded { .. });
            awaits_relay && self.has_last_word(sent.line)
        });
        sent.iter().for_each(|hash| self.outgoing.leave_to_other_copy(hash));
        let got = self.incoming.select(|got| {
            let is_paid = got.stage == IncomingStage::Pending && got.settled && got.guarded;
            is_paid && self.has_last_word(got.line)
        });
        got.iter().for_each(|hash| self.leave_unproved(hash));
    }

    pub(crate) fn is_abandoned(&self, home: &Home) -> bool {
        self.setup.directory.status(home.ticket.relay) == RelayStatus::Abandoned
    }

    /// A retired relay is switched off in the end, and the directory does not say when. Nor need it
    /// list one that has left a summons unanswered.
    fn is_given_up(&self, home: &Home) -> bool {
        let closed = home.report().and_then(|report| report.ending).zip(self.height());
        let is_long_ago = closed
            .is_some_and(|(end, now)| now.low.saturating_sub(end.height) >= RETIRED_WAIT_BLOCKS);
        let published = home.report().and_then(|report| report.ending?.commitment);
        self.is_abandoned(home)
            || published.is_some_and(|it| it.standing == Standing::Unanswered)
            || (is_long_ago && self.setup.directory.status(home.ticket.relay).has_ended())
    }

    /// Whether the line's relay is given up, and has had its chance to tell what it knows.
    fn has_last_word(&self, line: Line) -> bool {
        self.account.ended.iter().filter(|home| home.line == line).any(|home| {
            self.is_given_up(home)
                && !self.has_yet_to_visit(home.ticket.relay)
                && !(self.is_here(line) && self.session().is_some())
        })
    }
}
