//! The operator's withdrawal, and what it must leave.

use crate::borrows::WithdrawFundsHandler;
use crate::parts::withdrawals::to_keep;

impl WithdrawFundsHandler<'_> {
    /// Old disks do no harm here, as the chain shows whether the order's coin is spent.
    pub fn tend_withdrawal(&mut self) {
        let knows_standing = self.rollback.is_serving() || self.rollback.is_old();
        if self.context.is_sentry || !knows_standing || !self.chain.has_reached_tip() {
            return;
        }
        let order = self.settings.withdrawal().filter(|it| self.utxos.worth_of(&it.coin).is_some());
        let duties = order.map(|_| self.position().duties());
        let to_keep =
            || duties.map_or(0, |it| to_keep(&it, self.channels.len(), self.amends.owed()));
        let due = (self.settings.withdrawal(), self.chain.height());
        if let Some(tx) = self.withdrawals.tend(due, to_keep, self.utxos, self.recent) {
            self.effects.broadcast([vec![tx]]);
        }
    }
}
