//! What the wallet can tell its user of its pass.

use tallyfern_wire::pass::{Allowance, Tier, WalletId};
use tallyfern_wire::text::visible;

use crate::records::pass::OwnPass;
use crate::wallet::Wallet;

impl Wallet {
    /// The operator needs it to give a first pass.
    pub fn id(&self) -> WalletId {
        WalletId(self.parts.settings.seed.link_key().public())
    }

    /// As of the last sync. `None` if the network requires none, or no relay has told of one.
    pub fn pass(&self) -> Option<OwnPass> {
        let Allowance { pass, spent, .. } = self.parts.funds.allowance?;
        let Tier { name, payment, day, balance } = self.directory().tier_of(pass)?;
        Some(OwnPass {
            tier: visible(&name).replace(char::is_control, ""),
            is_suspended: pass.is_suspended,
            payment_limit: payment,
            day_limit: day,
            balance_limit: balance,
            spent,
        })
    }

    /// Whether coins stay out of the channel only because of the pass.
    pub fn has_coins_over_limit(&self) -> bool {
        let coins = &self.parts.funds.coins;
        self.parts.money().within_limit(coins.clone()).len() < coins.len()
    }
}
