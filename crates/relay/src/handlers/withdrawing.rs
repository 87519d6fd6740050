//! The operator's withdrawal, and what it must leave.

use crate::borrows::WithdrawingHandler;
use crate::parts::withdrawals::to_keep;
use crate::plan::Duties;

impl WithdrawingHandler<'_> {
    /// Old disks do no harm here, as the chain shows whether the order's coin is spent.
    pub fn tend_withdrawal(&mut self) {
        let knows_standing = self.rollback.is_serving() || self.rollback.is_old();
        if self.context.is_sentry || !knows_standing || !self.chain.has_reached_tip() {
            return;
        }
        let relays = self.settings.directory.relays.iter();
        let to_keep = || {
            let duties = Duties {
                status: self.settings.own_status(),
                held: relays.map(|relay| self.payments.held_for(relay.id)).collect(),
                notes: self.payments.in_notes().count,
                letters: self.mail.by_origin().collect(),
                lent: self.loans.total(),
            };
            to_keep(&duties, self.channels.len(), self.amends.owed())
        };
        let due = (self.settings.withdrawal(), self.chain.height());
        if let Some(tx) = self.withdrawals.tend(due, to_keep, self.utxos, self.recent) {
            self.effects.broadcast([vec![tx]]);
        }
    }
}
