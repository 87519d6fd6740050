//! That a phone's history adds up to its balance, and says what the chain says.

use tallyfern_wallet::ReadOnly;
use tallyfern_wallet::phone::{Transfer, TransferStatus};
use tallyfern_wire::Amount;
use tallyfern_wire::chain::Coin;
use tallyfern_wire::channel::Side;

use super::Findings;
use crate::{Party, World};

impl World {
    pub(super) fn check_books(&self, phone: usize, findings: &mut Findings) {
        let (store, wallet) = (&self.env.phone_stores[phone], self.wallet(phone));
        let transfers = || store.transfers.values();
        let mut check = |holds, what: &str| {
            let lines = || transfers().map(|it| (it.status, it.amount, it.fee)).collect::<Vec<_>>();
            findings.unless(holds, "history", || format!("phone-{phone} {what}: {:?}", lines()));
        };
        let changes = store.payments.values().map(|it| it.change());
        let sum: i64 = changes.chain(transfers().map(Transfer::change)).sum();
        // A copy that is not its keystore's stores nothing, not even that it is one.
        let is_stored = wallet.read_only() != Some(ReadOnly::Copy);
        check(!is_stored || sum == wallet.holdings().total().cast_signed(), "does not add up");
        // A liar or a reorg can take money from a wallet in ways that it cannot name.
        let has_cheated = self.env.history.thefts.values().any(|&it| it == (phone, Side::Guest));
        let history = &self.env.history;
        let own = || history.channels.values().filter(|it| it.0 == phone).map(|it| &it.1);
        let mut relays = own().filter_map(|it| self.env.hosted(it.terms().tag())).map(|it| it.0);
        if has_cheated || relays.any(|relay| !self.is_honest_relay(relay)) {
            return;
        }
        let had_reorg = history.chain_is_harsh && !history.undone.is_empty();
        let is_named = transfers().all(|it| it.status != TransferStatus::Corrected);
        check(is_named || had_reorg, "has a correction");
        if self.has_lost_a_store(Party::Phone(phone)) {
            return;
        }

        let amount_of = |statuses: &[TransferStatus]| -> i64 {
            transfers().filter(|it| statuses.contains(&it.status)).map(|it| it.amount).sum()
        };
        let worth =
            |coins: Vec<Coin>| coins.iter().map(|it| it.amount).sum::<Amount>().cast_signed();
        let mut unseen = self.ledger().coins(&wallet.address().key());
        unseen.retain(|coin| wallet.coins().all(|known| known != *coin));
        let granted =
            self.env.shape.phone_balance + self.env.history.deposits.get(&phone).unwrap_or(&0);
        let deposited = amount_of(&[TransferStatus::Deposited]);
        check(deposited + worth(unseen) == granted.cast_signed(), "has wrong deposits");
        // What a reorg gives back of a withdrawal or a fee has a line of its own.
        if had_reorg {
            return;
        }
        let sent = amount_of(&[TransferStatus::Withdrawn, TransferStatus::Left]);
        check(-sent == worth(self.ledger().coins(&self.bank_key(phone))), "has wrong withdrawals");
        let paid = transfers().filter(|it| it.status != TransferStatus::Withdrawing);
        check(paid.map(|it| it.fee).sum::<Amount>() == wallet.chain_fees(), "has wrong fees");
        let brought = amount_of(&[TransferStatus::BroughtForward]);
        let was_handed_over = transfers().any(|it| it.status == TransferStatus::Elsewhere);
        check(brought == 0 || was_handed_over, "brings money forward");
    }
}
