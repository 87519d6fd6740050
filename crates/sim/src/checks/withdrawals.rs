//! That a wallet which says that its withdrawal is cancelled says what the chain says.

use std::collections::BTreeMap;

use tallyfern_channel::Channel;
use tallyfern_wallet::Wallet;
use tallyfern_wallet::phone::TransferStatus;
use tallyfern_wire::Amount;
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::channel::SPLICE_FEE;

use super::money::DUST;
use crate::{Env, Noted, Party, World};

const WARNING: &str = "the withdrawal is cancelled, as a reorg has left money in a channel";
const REPLACED: &str = "the withdrawal is cancelled, as it waits for the watchtowers";
const SHORTAGE: &str = "nothing was withdrawn";

impl Env {
    /// Notes such a warning if its cause is on chain as it is shown.
    pub(crate) fn weigh_warning(&mut self, phone: usize, wallet: &Wallet, text: &str) {
        let mut transfers = self.phone_stores[phone].transfers.values();
        let cancelled = transfers.rfind(|it| it.status == TransferStatus::Cancelled);
        let Some(amount) = cancelled.map(|it| it.amount.unsigned_abs()) else { return };
        let free = self.free_coins(phone, wallet);
        let mut closes = wallet.closes().filter(|_| !wallet.is_closed());
        let is_undone = text.starts_with(WARNING)
            && free < amount + SPLICE_FEE
            && closes.any(|(channel, _)| self.stands_after_reorg(channel));
        // Another copy may have spent the coins.
        let is_short = text.starts_with(SHORTAGE)
            && self.history.lost_payments.contains_key(&(phone % self.shape.phones))
            && free + wallet.balance().spendable < amount + SPLICE_FEE;
        let is_replaced = text.starts_with(REPLACED)
            && wallet.channel().is_none()
            && self.history.told_to_leave_ms.get(&phone) == Some(&self.now_ms());
        if is_undone || is_short || is_replaced {
            self.history.cancellations.push(self.noted(Party::Phone(phone), amount));
        }
    }

    /// What the chain has at the phone's keys, whether or not the wallet knows of it.
    fn free_coins(&self, phone: usize, wallet: &Wallet) -> Amount {
        let (owner, ledger) = (phone % self.shape.phones, &self.chain.ledger);
        let coin_key = self.shape.seed_of(Party::Phone(owner)).coin_key().public();
        let keys = self.payout_keys(owner).chain([coin_key]);
        let at_keys = keys.flat_map(|key| ledger.coins(&key)).filter(|it| it.amount > DUST);
        let is_unspent = |outpoint| matches!(ledger.output(outpoint), OutputStatus::Unspent { .. });
        let known = wallet.coins().filter(|it| is_unspent(it.outpoint));
        BTreeMap::from_iter(at_keys.chain(known).map(|it| (it.outpoint, it.amount))).values().sum()
    }

    /// Whether the chain has the channel, and a deep reorg has undone its funding or its close.
    fn stands_after_reorg(&self, channel: &Channel) -> bool {
        let (history, funding) = (&self.history, channel.terms().funding);
        let is_its_own = |txid| {
            txid == &funding.txid || history.broadcasts[txid].input[0].previous_output == funding
        };
        history.chain_is_harsh
            && self.chain.ledger.output(funding) != OutputStatus::Unknown
            && history.undone.keys().any(is_its_own)
    }
}

impl World {
    /// Whether the chain bore this warning out, and has not paid the withdrawal since.
    pub(super) fn is_true_cancellation<T>(&self, warning: &Noted<T>, text: &str) -> bool {
        let Party::Phone(phone) = warning.party else { return false };
        let is_unpaid = |amount: Amount| {
            let paid = self.ledger().coins(&self.bank_key(phone % self.env.shape.phones));
            let others = self.env.phone_stores[phone].transfers.values().filter(|it| {
                it.status == TransferStatus::Withdrawn && it.amount.unsigned_abs() == amount
            });
            paid.iter().filter(|coin| coin.amount == amount).count() <= others.count()
        };
        let mut noted = self.env.history.cancellations.iter();
        [WARNING, SHORTAGE, REPLACED].iter().any(|it| text.starts_with(it))
            && noted.any(|it| {
                (it.party, it.at_ms) == (warning.party, warning.at_ms) && is_unpaid(it.what)
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Shape;

    #[test]
    fn coins_that_a_wallet_has_forgotten_are_no_shortage() {
        let mut world = World::new(Shape::default());
        let coin_key = world.env.shape.seed_of(Party::Phone(0)).coin_key().public();
        let payout_key = world.payout_keys(0).next().unwrap();
        world.env.chain.ledger.faucet(&[(coin_key, 5000), (payout_key, 700)]).unwrap();
        world.env.mine(1);
        let free = [0, 1].map(|phone| world.env.free_coins(phone, world.wallet(phone)));
        assert_eq!((free, world.wallet(0).coins().count()), ([5700, 0], 0));
    }
}
