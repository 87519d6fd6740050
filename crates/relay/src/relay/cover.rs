//! Routes what a phone says of payments that its relay has set no coins aside for.

use tallyfern_channel::Violation;
use tallyfern_wire::credit::Credit;
use tallyfern_wire::phone::{Extent, Goods};
use tallyfern_wire::{Amount, ConnectionId, PaymentHash};

use super::Relay;

impl Relay {
    pub(super) fn on_float_asked(&mut self, connection: ConnectionId, wanted: Amount) {
        let phone = self.parts.sessions[&connection].phone();
        let till = (phone, self.parts.members.restores_of(&phone));
        let answer = self.parts.keep_cover().on_float_asked(till, wanted);
        self.parts.sessions[&connection].tell(&answer);
    }

    pub(super) fn on_sale_named(
        &mut self,
        connection: ConnectionId,
        notes: Vec<PaymentHash>,
        name @ (_, goods): (Extent, Goods),
    ) -> Result<(), Violation> {
        let session = &mut self.parts.sessions[&connection];
        let (phone, is_guess) = (session.phone(), session.replace_names_lost_sale(false));
        session.on_sale_named(notes.clone(), name, is_guess, &self.parts.mail)?;
        if goods == Goods::Given && !is_guess {
            let till = (phone, self.parts.members.restores_of(&phone));
            notes.chunks(1).for_each(|note| self.parts.keep_cover().cover_notes(till, note, true));
        }
        Ok(())
    }

    pub(super) fn on_payments_expected(
        &mut self,
        connection: ConnectionId,
        payments: Credit,
    ) -> Result<(), Violation> {
        self.parts.sessions[&connection].count_unpaid_effort()?;
        let is_covered = self.parts.keep_cover().could_cover(payments);
        self.parts.sessions[&connection].set_lacks_cover(!is_covered);
        Ok(())
    }
}
