//! Offers that came in a hello. Any that the phone might now make otherwise, it is told to make again.

use tallyfern_channel::Violation;
use tallyfern_wire::deadlines::MAX_EXPIRY_BLOCKS;
use tallyfern_wire::phone::{EarlyOffer, ToPhone};
use tallyfern_wire::{ConnectionId, Height};

use crate::borrows::GreetPhoneHandler;
use crate::parts::gauges::Goal;

/// A guess of the height may change a payee's time to collect by one part in this many.
const LIFE_TO_ERROR: Height = 100;

impl GreetPhoneHandler<'_> {
    pub(super) fn on_early_offer(
        &mut self,
        connection: ConnectionId,
        early: EarlyOffer,
    ) -> Result<(), Violation> {
        let hash = early.offer.face.hash;
        self.gauges.stopwatches_mut().start(connection, Goal::Saved, hash, self.context.now_ms);
        let is_new = self.payments.get(&hash).is_none();
        // A proposal would stand, and the copy of the wallet that is in use would never sign it.
        let is_old_copy = self.sessions[&connection].presence().is_wary(self.context.now_ms);
        if is_new
            && !is_old_copy
            && self.is_guessed_well(&early)
            && !self.forwardings.has_payee_moved(&early.offer)
        {
            return self.sessions[&connection].agenda_mut().add_offer(early.offer);
        }
        self.sessions[&connection].tell(&ToPhone::LookAgain(hash));
        Ok(())
    }

    fn is_guessed_well(&self, EarlyOffer { offer, guess }: &EarlyOffer) -> bool {
        let (height, expiry) = (self.chain.height(), offer.face.expiry);
        guess.is_none_or(|guess| {
            guess.abs_diff(height) <= self.settings.margins().cutoff(expiry).saturating_sub(guess) / LIFE_TO_ERROR
                // A block may come while the greeting waits.
                && (self.settings.margins().cutoff_blocks() + 1..=MAX_EXPIRY_BLOCKS).contains(&expiry.saturating_sub(height))
        })
    }
}
