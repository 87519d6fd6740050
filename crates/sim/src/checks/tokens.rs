//! Refunds in doubt whose token never comes, as a restored payer cannot prove them by a penalty, or
//! in a void channel (R18).
//!
//! The relays then keep the payment, and its channels for 60 days. A payee that has the money waits for 30.

use tallyfern_channel::Channel;
use tallyfern_wallet::{Direction, OutgoingStage, Payment};
use tallyfern_wire::PaymentHash;

use crate::World;

impl World {
    /// Each with its payer and its payee.
    pub(super) fn withheld_tokens(&self) -> impl Iterator<Item = (PaymentHash, [usize; 2])> {
        let history = &self.env.history;
        let stores = history.lost_payments.iter();
        let payments = stores
            .flat_map(|(&it, lost)| lost.iter().chain(self.env.phone_stores[it].payments.values()));
        payments.filter_map(|payment| {
            let Direction::Outgoing(sent) = &payment.direction else { return None };
            let (order, hash) = (history.orders.get(&sent.id)?, sent.face.hash);
            let is_withheld = sent.stage == OutgoingStage::Elsewhere
                && history.doubts.contains(&hash)
                && history.carriers(order.from, &hash).any(|it| self.hides_refunds(it));
            is_withheld.then_some((hash, [order.from, order.to]))
        })
    }

    /// A restored wallet cannot prove that a hold came back from a void channel, a revoked state or an exit.
    pub(super) fn hides_refunds(&self, channel: &Channel) -> bool {
        self.is_void(channel)
            || self.env.history.thief_of(channel).is_some()
            || self.exit_of(channel).is_some()
    }

    pub(super) fn is_token_withheld(&self, hash: &[u8]) -> bool {
        self.withheld_tokens().any(|(it, _)| it.0 == hash)
    }

    /// Whether the phone has open payments, and each only waits for such a token.
    pub(super) fn awaits_only_tokens(&self, phone: usize) -> bool {
        let awaits = |it: &Payment| matches!(&it.direction, Direction::Incoming(got) if self.is_token_withheld(&got.face.hash.0));
        let mut open = self.env.phone_stores[phone].payments.values().filter(|it| it.is_open());
        open.clone().next().is_some() && open.all(awaits)
    }
}
