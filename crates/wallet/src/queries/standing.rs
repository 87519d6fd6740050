//! Where the wallet is in its life, and which relays it has yet to hear from.

use std::collections::BTreeSet;

use tallyfern_wire::RelayId;

use crate::borrows::StandingQuery;
use crate::records::coins::Wish;
use crate::records::home::Home;
use crate::records::incoming::IncomingStage;
use crate::records::outgoing::Outgoing;
use crate::records::status::Status;

impl StandingQuery<'_> {
    pub fn has_left_in_mid_move(&self) -> bool {
        let is_here = |home: &Home| home.ticket.relay == self.relays.relay;
        self.status() == Status::Closed
            && !self.relays.move_is_stored
            && !self.channels.ended.iter().rfind(|home| !home.is_restored()).is_some_and(is_here)
            // Backups come in any order, and at any time.
            && !self.channels.ended.iter().any(|home| home.is_restored() && is_here(home))
    }

    pub fn status(&self) -> Status {
        if let Some(status) = self.ownership.read_only().and_then(Status::of_read_only) {
            return status;
        }
        let Some(home) = &self.channels.home else {
            return match self.channels.ended.last() {
                _ if self.recovery.restore.is_some() => Status::Restoring,
                _ if matches!(self.funds.wish, Some(Wish::PayOut(it)) if it.amount.is_none()) => {
                    Status::Leaving
                }
                _ if self.funds.stays => Status::Reopening,
                _ if self.funds.opening.is_some() => Status::Opening,
                Some(_) => Status::Closed,
                None => Status::NoChannel,
            };
        };
        match self.funds.wish {
            _ if !home.is_usable() => Status::Closing,
            Some(Wish::Close) => Status::Closing,
            Some(Wish::Leave { .. }) => Status::Leaving,
            _ if self.ownership.named_heir().is_some() => Status::HandingOver,
            _ => Status::Open,
        }
    }

    /// The earlier relays that have word of a payment, wait for a refund token, or must close a channel.
    /// After a leave in mid-move, payments still go to the last one.
    pub fn awaited_relays(&self) -> BTreeSet<RelayId> {
        let is_untold = |sent: &Outgoing| {
            sent.outcome.is_none() || !sent.is_undecided() || self.channels.wants_waiver(sent)
        };
        let awaits = |home: &&Home| {
            home.is_stuck()
                || self.is_still_paid_at(home.ticket.relay)
                || self.unopened.lacks_locked_letters(home.line)
                || self.outgoing.iter().any(|sent| sent.line == home.line && is_untold(sent))
                || (self.incoming.iter())
                    .any(|got| got.line == home.line && got.stage == IncomingStage::Pending)
        };
        let earlier = self.channels.ended.iter().filter(|it| it.ticket.relay != self.relays.relay);
        earlier.filter(awaits).map(|home| home.ticket.relay).collect()
    }

    fn is_still_paid_at(&self, relay: RelayId) -> bool {
        self.relays.past_relays.first() == Some(&relay)
            && !self.directory.status(relay).has_ended()
            && self.has_left_in_mid_move()
    }

    /// Whether an earlier relay waits for the phone's word, and has not been tried since.
    pub fn owes_first_visit(&self) -> bool {
        let mut put_off = self.visits.put_off().iter();
        let is_put_off = put_off.any(|relay| self.awaited_relays().contains(relay));
        (is_put_off || self.relays.owed_visits.keys().any(|&relay| relay != self.relays.relay))
            && !self.visits.has_revisited()
    }
}
