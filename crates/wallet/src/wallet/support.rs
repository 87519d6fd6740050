//! The code that lets support see this wallet.

use tallyfern_wire::support::{Hints, SupportCode};

use crate::records::outgoing::OutgoingStage;
use crate::wallet::Wallet;

impl Wallet {
    /// It needs no coverage.
    pub fn support_code(&self, unix_ms: u64) -> SupportCode {
        let (parts, relay) = (&self.parts, self.parts.relays.relay);
        let hints = Hints {
            has_unsent_payments: parts.outgoing.iter().any(|it| it.stage == OutgoingStage::Queued),
            has_money_outside: !parts.funds.coins.is_empty() || self.holdings().closing > 0,
            lacks_channel: parts.channels.usable_home().is_none(),
            is_read_only: self.read_only().is_some(),
        };
        let relay_key =
            &parts.directory.relay(relay).expect("a directory keeps its relays").link_key;
        SupportCode::new(&parts.settings.seed.link_key(), (relay, relay_key), hints, unix_ms / 1000)
    }
}
