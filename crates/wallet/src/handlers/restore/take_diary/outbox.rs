//! Ending the orders that a file had only queued when it lost its channel. Another copy of it may
//! have sent or cancelled them.

use std::collections::BTreeSet;

use tallyfern_wire::Height;
use tallyfern_wire::phone::Rejection;

use crate::borrows::TakeDiaryHandler;
use crate::records::custody::Role;
use crate::records::doubt::Doubt;
use crate::records::home::Line;
use crate::records::ids::{IdSet, OrderId};
use crate::records::incoming::IncomingStage;
use crate::records::payment::Payment;

/// A day. For so long after a restore, silent towers or a silent relay may yet tell of an end.
const SILENCE_BLOCKS: Height = 43_200;

impl TakeDiaryHandler<'_> {
    /// Ends the payments that have waited for a source, once none is left to ask.
    pub fn end_untold_payments(&mut self) {
        let since = self.chain.covered_tip().zip(self.recovery.restored_at());
        let is_overdue = since.is_some_and(|(tip, at)| tip.saturating_sub(at) >= SILENCE_BLOCKS);
        if self.recovery.awaits_diary && (is_overdue || !self.diary.awaits_groups()) {
            self.recovery.stop_awaiting_diary();
            let unproved = self.incoming.select(|got| {
                (got.stage == IncomingStage::Pending && got.settled && !got.guarded)
                    && self.channels.line(got.line).is_some_and(|it| it.is_closed())
            });
            unproved.iter().for_each(|hash| self.incoming.leave_unproved(hash, |_| true));
        }
        let cancels = self.outgoing.cancelling(true).filter(|it| self.channels.is_own_cancel(it.1));
        let cancels = BTreeSet::from_iter(cancels.map(|it| it.1.face.hash));
        for (hash, line, _) in self.outgoing.all_stranded() {
            if cancels.contains(&hash) && self.ownership.read_only().is_none() {
                continue;
            }
            let Some(is_unsent) = self.is_outbox_unsent(line, is_overdue) else { continue };
            self.outgoing.take_stranded(&hash);
            if is_unsent {
                self.outgoing.show_rejected(&hash, Rejection::ChannelClosed, self.effects);
            } else {
                self.outgoing.leave_to_other_copy(&hash, self.effects);
            }
        }
    }

    /// Whether it is proved that no copy has sent what is left of it. `None` while that may yet be.
    fn is_outbox_unsent(&self, line: Line, is_overdue: bool) -> Option<bool> {
        // The restored wallet is told to repeat each order under its id, and this file never hears of that.
        if self.ownership.role == Role::Superseded {
            let is_closing = self.channels.home.as_ref().is_some_and(|it| it.line == line);
            return (!is_closing).then_some(false);
        }
        let doubts = self.diary.doubts(false);
        let may_end = |it: &Doubt| matches!(it, Doubt::UnreadTowers | Doubt::SilentRelay(_));
        let is_early = self.recovery.restore.is_some() || doubts.iter().any(may_end);
        (is_overdue || !is_early).then_some(doubts.is_empty())
    }

    /// Another phone has used the id of a stranded order, perhaps to repeat it. Its user knows the
    /// order by that id, and would take `rejected` as leave to pay again.
    pub(super) fn end_rival_of(&mut self, told: &Payment) {
        if let Some(hash) = told.order_id().and_then(|id| self.outgoing.stranded_under(id)) {
            self.outgoing.take_stranded(&hash);
            self.outgoing.leave_to_other_copy(&hash, self.effects);
        }
    }

    /// The diary has these ids, and has let their lines go.
    pub(super) fn end_forgotten_orders(&mut self, ids: &IdSet) {
        let is_used = ids.finder();
        for (hash, _, id) in self.outgoing.all_stranded() {
            if is_used(OrderId::Payment(id)) {
                self.outgoing.take_stranded(&hash);
                self.outgoing.leave_to_other_copy(&hash, self.effects);
            }
        }
    }
}
