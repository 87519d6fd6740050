//! Joining all that is known of a payment into one line, whatever the order of its sources.

#[cfg(test)]
mod tests;

use std::cmp::max_by_key;

use tallyfern_wire::payment::ticket::PaymentTicket;
use tallyfern_wire::phone::Rejection;
use tallyfern_wire::{Amount, PaymentHash, codec};

use crate::records::home::Line;
use crate::records::incoming::IncomingStage;
use crate::records::outgoing::{Origin, Outgoing, OutgoingStage};
use crate::records::payment::{Direction, Payment};

/// What makes two records those of one payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PaymentKey {
    Sent(PaymentHash),
    /// A payer can write two letters with one hash.
    Claimed(PaymentHash, Amount),
}

/// How far a payment is known to have come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Reach {
    Stranded,
    /// No end at all: its writer had none to tell of.
    Elsewhere,
    Offered,
    /// One copy can give up what another has sent.
    Rejected,
    Cancelled,
    Locked,
    Interrupted,
    Returned,
    Paid,
}

impl Payment {
    pub fn key(&self) -> PaymentKey {
        match &self.direction {
            Direction::Outgoing(sent) => PaymentKey::Sent(sent.face.hash),
            Direction::Incoming(got) => PaymentKey::Claimed(got.face.hash, got.face.amount),
        }
    }

    pub(crate) fn hash(&self) -> PaymentHash {
        let (PaymentKey::Sent(hash) | PaymentKey::Claimed(hash, _)) = self.key();
        hash
    }

    pub(crate) fn line(&self) -> Line {
        match &self.direction {
            Direction::Outgoing(sent) => sent.line,
            Direction::Incoming(got) => got.line,
        }
    }

    pub(crate) fn move_to(&mut self, line: Line) {
        match &mut self.direction {
            Direction::Outgoing(sent) => sent.line = line,
            Direction::Incoming(got) => got.line = line,
        }
    }

    /// A splice starts again at state 0, with all that the old channel had settled or returned.
    pub(crate) fn count_states_afresh(&mut self) {
        match &mut self.direction {
            Direction::Outgoing(sent) => sent.back_from = sent.back_from.map(|_| 0),
            Direction::Incoming(got) if got.settled => got.paid_from = Some(0),
            Direction::Incoming(_) => {}
        }
    }

    pub(crate) fn reach(&self) -> Reach {
        match &self.direction {
            Direction::Outgoing(sent) => match sent.stage {
                OutgoingStage::Queued if sent.is_stranded => Reach::Stranded,
                OutgoingStage::Elsewhere => Reach::Elsewhere,
                OutgoingStage::Queued => Reach::Offered,
                OutgoingStage::Rejected(Rejection::Cancelled) => Reach::Cancelled,
                OutgoingStage::Rejected(_) => Reach::Rejected,
                OutgoingStage::Saved => Reach::Locked,
                OutgoingStage::Refunded { .. } => Reach::Returned,
                OutgoingStage::Delivered { .. } => Reach::Paid,
            },
            Direction::Incoming(got) => match got.stage {
                IncomingStage::Elsewhere => Reach::Elsewhere,
                IncomingStage::Pending => Reach::Locked,
                IncomingStage::Interrupted => Reach::Interrupted,
                IncomingStage::Lapsed => Reach::Returned,
                IncomingStage::Received => Reach::Paid,
            },
        }
    }

    pub(crate) fn progress(&self) -> (Reach, bool) {
        (self.reach(), !self.open)
    }

    /// Whether it is a note of whose sale its writer knew nothing.
    pub(crate) fn lacks_sale(&self) -> bool {
        self.outgoing().is_some_and(|it| it.purse().is_some())
    }

    pub(crate) fn ticket(&self) -> Option<&PaymentTicket> {
        self.outgoing()?.handling.ticket()
    }

    pub(crate) fn take_ticket(&mut self, ticket: Option<&PaymentTicket>) {
        if let (Direction::Outgoing(sent), Some(ticket)) = (&mut self.direction, ticket) {
            sent.handling.keep_ticket(ticket.clone());
        }
    }

    /// For one that nothing can be learnt of any more. If it is undecided, it ends as *elsewhere*.
    pub(crate) fn give_up(&mut self) {
        self.open = false;
        match &mut self.direction {
            Direction::Outgoing(it) if it.is_undecided() => it.stage = OutgoingStage::Elsewhere,
            Direction::Incoming(it) if it.stage == IncomingStage::Pending => {
                it.stage = IncomingStage::Elsewhere
            }
            _ => {}
        }
    }

    /// The record that has come furthest, with the fullest terms of either. Of two that have come
    /// equally far, that is the one with the higher number.
    pub(crate) fn join(&self, other: &Self) -> Self {
        let mut joined = max_by_key(self, other, |it| (it.progress(), it.number)).clone();
        if let (Direction::Outgoing(sent), Some(own), Some(other)) =
            (&mut joined.direction, self.outgoing(), other.outgoing())
        {
            sent.take_terms(max_by_key(own, other, |it| fullness(it)));
        }
        joined
    }

    /// A claim whose lock timed out can be made again, and then has a line of its own.
    pub(crate) fn has_lapsed_unpaid(&self) -> bool {
        let got = self.incoming().filter(|_| !self.open);
        got.is_some_and(|it| it.has_failed() && !it.settled)
    }

    /// Whether this record and a `later` one with its key can be of one line.
    pub(crate) fn may_become(&self, later: &Self) -> bool {
        match (self.has_lapsed_unpaid(), later.has_lapsed_unpaid()) {
            (true, _) => later.has_lapsed_unpaid(),
            (_, true) => self.reach() != Reach::Paid,
            _ => true,
        }
    }

    /// Whether its writer's next record with this key is of another line.
    pub(crate) fn ends_claim(&self) -> bool {
        self.incoming().is_some() && self.progress() >= (Reach::Interrupted, true) && !self.open
    }

    /// Of the `lines` that it can be of, the likeliest.
    pub(crate) fn place_among<'a, P: Ord>(
        &self,
        lines: impl Iterator<Item = (P, &'a Self)>,
    ) -> Option<P> {
        let places = lines.map(|(place, it)| (it.reach() == self.reach(), place));
        places.max().map(|(_, place)| place)
    }
}

fn fullness(sent: &Outgoing) -> impl Ord + use<> {
    let Outgoing { id, payee, memo, origin, purchase, handling, .. } = sent;
    let bytes = codec::encode(&(id, payee, memo, origin, purchase, handling));
    let names_state = matches!(origin, Origin::LabelInState(..));
    (sent.purse().is_none(), payee.is_some(), names_state, bytes.len(), bytes)
}
