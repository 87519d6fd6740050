//! Holding a payment to its payer's pass as it is saved. Its proposal may have stood for a day.

use tallyfern_admin::SetbackCause;
use tallyfern_wire::ConnectionId;

use crate::borrows::KeepPassesHandler;

impl KeepPassesHandler<'_> {
    /// Before a step of the phone's. Nobody relies on a payment until that has saved it.
    pub fn judge_proposed(&mut self, connection: ConnectionId) {
        let (phone, tag) = (self.sessions[&connection].phone(), self.sessions[&connection].tag());
        let Some(channel) = tag.and_then(|tag| self.channels.open(&tag)) else { return };
        let changes = channel.pending_changes().into_iter().chain(channel.draft_changes());
        let mut holds = changes.flat_map(|it| &it.added).map(|it| it.hash).peekable();
        if holds.peek().is_none() || !self.limits().has_limits(phone) {
            return;
        }
        let day = self.limits().day();
        // The latest go first, if the day has no room for all.
        for hash in Vec::from_iter(holds).into_iter().rev() {
            let Some(payment) = self.payments.get(&hash).filter(|it| it.is_proposed()) else {
                continue;
            };
            let face = payment.face;
            match self.limits().check_saving(payment) {
                Ok(()) => self.payments.count_in(&hash, day),
                Err(reason) => {
                    let (cause, height) = (SetbackCause::Rejected(reason), self.chain.height());
                    self.gauges.setbacks_mut().note_payment(phone, face, cause, height);
                    self.decide_payment().on_called_off(phone, hash);
                }
            }
        }
    }
}
