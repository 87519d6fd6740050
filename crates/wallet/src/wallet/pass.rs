//! What the wallet can tell its user of its pass.

use tallyfern_wire::Amount;
use tallyfern_wire::pass::{Allowance, Tier, WalletId};
use tallyfern_wire::text::visible;

use crate::records::outgoing::OutgoingStage;
use crate::records::pass::OwnPass;
use crate::records::purse::PurseError;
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

    /// What will count towards its limit for a day, once it is saved.
    pub fn amount_in_outbox(&self) -> Amount {
        let queued = self.parts.outgoing.iter().filter(|it| it.stage == OutgoingStage::Queued);
        queued.map(|it| it.face.amount).sum()
    }

    /// Whether its relay would let a purse have `amount`, as of the last sync.
    pub fn check_pass_for_purse(&self, amount: Amount) -> Result<(), PurseError> {
        let Some(pass) = self.pass().filter(|_| amount > 0) else { return Ok(()) };
        pass.check_suspension().and(pass.check_size(amount)).map_err(PurseError::Pass)
    }

    /// Whether coins stay out of the channel only because of the pass.
    pub fn has_coins_over_limit(&self) -> bool {
        let coins = &self.parts.funds.coins;
        self.parts.money().within_limit(coins.clone()).len() < coins.len()
    }
}
