//! Whether anybody waits for what the phone sends.

use tallyfern_net::datagram::Haste;

use crate::records::outgoing::OutgoingStage;
use crate::wallet::Wallet;

impl Wallet {
    /// What the transport should be told of the last turn's frames. Once all payments are saved or
    /// shown, the rest only tidies up: records, pages, and words that let the relay forget.
    pub fn haste(&self) -> Haste {
        let parts = &self.parts;
        let only_tidies = parts.link.session().is_some_and(|it| it.is_trading() && it.is_idle())
            && parts.incoming.len() == 0
            && !parts.outgoing.iter().any(|it| it.stage == OutgoingStage::Queued)
            && !parts.notes().has_work()
            && !self.awaits_tickets()
            && !self.has_funding_work()
            && parts.funds.wish.is_none()
            && !parts.channels.is_closing()
            && !parts.towers.has_tower_links();
        if only_tidies { Haste::Unhurried } else { Haste::Awaited }
    }
}
