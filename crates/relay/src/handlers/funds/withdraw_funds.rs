//! The operator's withdrawal, and what it must leave.

use crate::borrows::WithdrawFundsHandler;
use crate::parts::withdrawals::{is_affordable, to_keep};
use crate::plan::Duties;

impl WithdrawFundsHandler<'_> {
    /// Old disks do no harm here, as the chain shows whether the order's coin is spent.
    pub fn tend_withdrawal(&mut self) {
        let knows_standing = self.rollback.is_serving() || self.rollback.is_old();
        if self.context.is_sentry || !knows_standing || !self.chain.has_reached_tip() {
            return;
        }
        let order = self.settings.withdrawal().filter(|it| self.utxos.worth_of(&it.coin).is_some());
        let duties = order.map(|_| self.position().duties());
        let to_keep = |it: &Duties| to_keep(it, self.channels.len(), self.amends.owed());
        let [now, recalled] =
            duties.map_or([0; 2], |it| [to_keep(&it), to_keep(&Duties { idle_credit: 0, ..it })]);
        let due = (self.settings.withdrawal(), self.chain.height());
        if let Some(tx) = self.withdrawals.tend(due, now, self.utxos, self.recent) {
            self.effects.broadcast([vec![tx]]);
        }
        // An order that it could not pay anyway may wait for days, and must not end all credit.
        let is_affordable = |it: &_| is_affordable(it, recalled, self.utxos);
        self.liquidity.note_withdrawal(order.is_some_and(is_affordable));
    }
}
