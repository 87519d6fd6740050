//! Whether a hold that is not saved yet would still give its payee all the time that was asked for.

use tallyfern_wire::{Height, PaymentHash};

use crate::borrows::PaymentsQuery;
use crate::records::life::head_start;
use crate::records::outgoing::{Expiry, Outgoing};

/// A hold may take this long to be saved, however short its life. Else a slow link would never pay.
const SAVING_MS: u64 = 30_000;

impl PaymentsQuery<'_> {
    /// The payments that are to end unless the relay has saved them. A proposal stands for as long as
    /// its payer sleeps, so some have lost a part of their lives.
    pub fn to_call_off(&self) -> Vec<PaymentHash> {
        let by_towers = self.heights().reckoned_height().map(|it| it.heights.low);
        let height = by_towers.or_else(|| self.height_by_clock());
        let is_late = |sent: &Outgoing| {
            sent.is_queued()
                && height.is_some_and(|it| self.is_too_late_at(it, sent))
                && self.channels.is_locked(&sent.face.hash)
                && self
                    .link
                    .session()
                    .is_none_or(|it| !it.offers.is_of_this_session(&sent.face.hash))
        };
        self.outgoing.select(|it| it.outcome.is_none() && (it.is_being_called_off() || is_late(it)))
    }

    pub fn height_by_clock(&self) -> Option<Height> {
        let last = self.last_height.as_ref()?;
        let blocks = last.blocks_since(self.context.now_ms(), self.directory.block_ms)?;
        Some(last.height.saturating_add(blocks))
    }

    /// To be saved with the expiry of its last offer.
    pub fn is_too_late_at(&self, height: Height, sent: &Outgoing) -> bool {
        let Some(Expiry::After(life)) = sent.sealing().map(|it| it.expiry) else { return false };
        let saving = Height::try_from(SAVING_MS / self.directory.block_ms.max(1));
        let grace =
            saving.unwrap_or(Height::MAX).saturating_sub(head_start(life, self.directory.margins));
        height.saturating_add(life) > sent.face.expiry.saturating_add(grace)
    }

    /// Whether its order goes back to the outbox once its money is safe.
    pub fn may_renew(&self, sent: &Outgoing) -> bool {
        sent.wants_renewal()
            && self.ownership.check_writer().is_ok()
            && self.channels.usable_home().is_some_and(|home| home.line == sent.line)
    }
}
