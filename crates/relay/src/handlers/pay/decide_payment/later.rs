//! Repeating the notices that met a full mailbox. Their payments stay held, and their draws open.
//!
//! A payer's relay does not know a payee, but knows its bucket. In each block it tries one notice of
//! each bucket, and each that is taken lets two more go. So a full mailbox costs next to nothing,
//! holds no other up, and fills again as fast as its payee empties it.

use tallyfern_wire::forwarding::Bucket;
use tallyfern_wire::{PaymentHash, RelayId};

use crate::borrows::DecidePaymentHandler;
use crate::parts::peers::Errand;

impl DecidePaymentHandler<'_> {
    pub fn on_notice_put_off(&mut self, relay: RelayId, hash: PaymentHash) {
        for crowded in [false, true] {
            self.peers.outbox_mut(relay).done(Errand::Notice { crowded }, hash);
        }
        if let Some(bucket) = self.bucket_of(relay, &hash) {
            self.peers.outbox_mut(relay).put_off(bucket, hash);
        }
    }

    /// Once a block.
    pub fn repeat_put_off_notices(&mut self) {
        for relay in self.peers.ids() {
            for bucket in self.peers.outbox(relay).put_off_buckets() {
                self.repeat_next(relay, bucket);
            }
        }
    }

    /// Before the payment loses its notice.
    pub(super) fn follow_taken_notice(&mut self, relay: RelayId, hash: &PaymentHash) {
        if self.peers.outbox(relay).has_put_off()
            && let Some(bucket) = self.bucket_of(relay, hash)
        {
            (0..2).for_each(|_| self.repeat_next(relay, bucket));
        }
    }

    fn repeat_next(&mut self, relay: RelayId, bucket: Bucket) {
        while let Some(hash) = self.peers.outbox_mut(relay).take_put_off(bucket) {
            if let Some(payment) = self.payments.to(relay, &hash).filter(|it| it.notice.is_some()) {
                return self.peers.outbox_mut(relay).push(payment.notice_errand(), payment.face);
            }
        }
    }

    /// `None` unless the payment's notice is yet to be taken there.
    fn bucket_of(&self, relay: RelayId, hash: &PaymentHash) -> Option<Bucket> {
        self.payments.to(relay, hash).filter(|it| it.is_held() && it.notice.is_some())?;
        Some(self.payments.addresses().get(hash)?.bucket.0)
    }
}
