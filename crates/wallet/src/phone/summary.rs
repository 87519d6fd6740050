//! A wallet's payments and money as a user is shown them.

use serde::Serialize;
use tallyfern_wire::{Amount, Height, PaymentHash};

use super::{Entry, Status};
use crate::{
    Balance, Direction, Event, Incoming, IncomingStage, Outgoing, OutgoingStage, Payment, Wallet,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PaymentStatus {
    Queued,
    Saved,
    Delivered,
    Refunded,
    Rejected,
    Pending,
    Received,
    Lapsed,
    Elsewhere,
}

impl PaymentStatus {
    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

impl From<OutgoingStage> for PaymentStatus {
    fn from(stage: OutgoingStage) -> Self {
        match stage {
            OutgoingStage::Queued => Self::Queued,
            OutgoingStage::Saved => Self::Saved,
            OutgoingStage::Delivered { .. } => Self::Delivered,
            OutgoingStage::Refunded { .. } => Self::Refunded,
            OutgoingStage::Rejected(_) => Self::Rejected,
            OutgoingStage::Elsewhere => Self::Elsewhere,
        }
    }
}

impl From<IncomingStage> for PaymentStatus {
    fn from(stage: IncomingStage) -> Self {
        match stage {
            IncomingStage::Pending => Self::Pending,
            IncomingStage::Received => Self::Received,
            IncomingStage::Lapsed => Self::Lapsed,
            IncomingStage::Elsewhere => Self::Elsewhere,
        }
    }
}

impl Outgoing {
    pub(super) fn change(&self) -> i64 {
        let is_spent = self.is_undecided() || matches!(self.stage, OutgoingStage::Delivered { .. });
        if is_spent { -self.total().cast_signed() } else { 0 }
    }
}

impl Incoming {
    pub(super) fn change(&self) -> i64 {
        let is_kept = matches!(self.stage, IncomingStage::Pending | IncomingStage::Received);
        if is_kept { self.face.amount.cast_signed() } else { 0 }
    }
}

impl Payment {
    /// What it adds to [`Holdings::total`].
    pub fn change(&self) -> i64 {
        match &self.direction {
            Direction::Outgoing(sent) => sent.change(),
            Direction::Incoming(got) => got.change(),
        }
    }

    pub(super) fn status(&self) -> PaymentStatus {
        match &self.direction {
            Direction::Outgoing(sent) => sent.stage.into(),
            Direction::Incoming(got) => got.stage.into(),
        }
    }
}

/// So that an app that waits for a payment's last event always gets one.
pub(super) fn ended_elsewhere(payment: &Payment) -> Option<Event> {
    let hash = match &payment.direction {
        Direction::Outgoing(sent) => sent.face.hash,
        Direction::Incoming(got) => got.face.hash,
    };
    let is_over = payment.status() == PaymentStatus::Elsewhere && !payment.is_open();
    is_over.then(|| Event::Elsewhere { id: payment.order_id(), hash })
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentSummary {
    pub number: u64,
    pub created_ms: u64,
    /// `None` for a payment to this wallet.
    pub id: Option<u64>,
    pub hash: PaymentHash,
    pub status: PaymentStatus,
    pub amount: Amount,
    /// 0 once it has come back.
    pub fee: Amount,
    /// What it adds to [`Holdings::total`].
    pub change: i64,
    pub memo: String,
    /// Why it was rejected.
    pub reason: Option<String>,
}

impl From<Entry> for PaymentSummary {
    fn from(Entry { created_ms, payment }: Entry) -> Self {
        let (number, id, change) = (payment.number, payment.order_id(), payment.change());
        let (status, face, fee, memo, reason) = match payment.direction {
            Direction::Outgoing(sent) => {
                let (fee, reason) = match sent.stage {
                    OutgoingStage::Rejected(reason) => (0, Some(reason.to_string())),
                    OutgoingStage::Refunded { .. } => (0, None),
                    _ => (sent.fee, None),
                };
                (sent.stage.into(), sent.face, fee, sent.memo, reason)
            }
            Direction::Incoming(got) => (got.stage.into(), got.face, 0, got.memo, None),
        };
        let (hash, amount) = (face.hash, face.amount);
        Self { number, created_ms, id, hash, status, amount, fee, change, memo, reason }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Holdings {
    pub status: Status,
    pub spendable: Amount,
    pub sending: Amount,
    pub pending: Amount,
    pub withdrawing: Amount,
    pub closing: Amount,
    /// The part of `closing` that waits for a relay to close a channel from before a restore.
    pub stuck: Amount,
    pub on_chain: Amount,
    /// Once that relay is summoned: the block from which a sync takes the channel without it.
    pub exit_height: Option<Height>,
}

impl Holdings {
    /// All that is not on its way out. The history's lines add up to it.
    pub fn total(&self) -> Amount {
        self.spendable + self.pending + self.closing + self.on_chain
    }
}

impl Wallet {
    /// Whether a sync has nothing left to send or to collect. A wallet that has left can still be
    /// paid, so it needs its relay's word too, unless that is retired or abandoned.
    pub fn is_up_to_date(&self) -> bool {
        let is_cut_off = matches!(self.status(), Status::Closed | Status::NoChannel)
            && self.directory().status(self.relay()).has_ended();
        (self.is_synced() && !self.has_unshown_letters()) || (is_cut_off && self.is_settled())
    }

    pub fn has_reached_relay(&self) -> bool {
        self.session().is_some_and(|session| session.is_welcomed())
    }

    pub fn holdings(&self) -> Holdings {
        self.count_holdings().0
    }

    /// With how much of the pending money is nowhere in the wallet, as `leave` has sent it on.
    pub(super) fn count_holdings(&self) -> (Holdings, Amount) {
        let Balance { spendable, sending, pending, channel, stuck, .. } = self.balance();
        let (status, withdrawing) = (self.status(), self.awaited_withdrawal());
        let mut closing = self.awaited_from_closes();
        // The restored wallet spends these coins, and this file no longer looks at them.
        let is_written_off = status == Status::Superseded && !self.is_closing();
        let mut on_chain =
            if is_written_off { 0 } else { self.plain_money(|_| true) + self.spliced_in() };
        // Pending money and a withdrawal are shown apart, wherever they lie.
        let mut apart = (self.held_back() + withdrawing).saturating_sub(channel + self.coming());
        let has_channel = self.account.home.is_some();
        let mut pots = [&mut on_chain, &mut closing];
        pots.rotate_left(has_channel.into());
        for pot in pots {
            let taken = apart.min(*pot);
            (*pot, apart) = (*pot - taken, apart - taken);
        }
        let stuck = stuck.min(closing);
        let holdings = Holdings {
            status,
            spendable,
            sending,
            pending,
            withdrawing,
            closing,
            stuck,
            on_chain,
            exit_height: self.exit_height(),
        };
        (holdings, if self.read_only().is_some() { 0 } else { apart })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::phone::tests::turn;

    #[test]
    fn a_payment_that_is_left_to_another_copy_gets_a_last_event() {
        let mut payment = turn(1..2, &[1]).payments.remove(0);
        assert_eq!(ended_elsewhere(&payment), None);
        let Direction::Incoming(got) = &mut payment.direction else { unreachable!() };
        got.stage = IncomingStage::Elsewhere;
        let hash = got.face.hash;
        assert_eq!(ended_elsewhere(&payment), Some(Event::Elsewhere { id: None, hash }));
    }
}
