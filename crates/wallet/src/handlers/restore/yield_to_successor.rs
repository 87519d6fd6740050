//! Whether this file may still act for its words, and what its user can do if not (R8).

use crate::borrows::YieldToSuccessorHandler;
use crate::io::Event;
use crate::records::custody::Role;
use crate::records::incoming::is_owed_back;
use crate::records::outgoing::{Outgoing, OutgoingStage};

impl YieldToSuccessorHandler<'_> {
    /// From here on this file can revoke nothing, and sends nothing from its outbox.
    pub fn forswear_channels(&mut self) {
        if let Some(home) = &self.channels.home {
            self.incoming.doubt_guards(home.line);
        }
        self.strand_outbox();
        let is_known_old = self.ownership.role == Role::Outdated;
        let spliced_line = self.channels.forswear(is_known_old);
        self.unburied.forswear(is_known_old);
        self.ownership.take_role(Role::Writer);
        self.funds.drop_wish();
        if let Some(line) = spliced_line {
            self.outgoing.count_states_afresh(line);
            self.incoming.count_states_afresh(line);
        }
        self.scan_coins().drop_opening();
        let is_delivered = |sent: &Outgoing| matches!(sent.stage, OutgoingStage::Delivered { .. });
        self.outgoing.select(is_delivered).iter().for_each(|hash| self.outgoing.finish(hash));
    }

    /// Another copy of this file may have sent any of it.
    fn strand_outbox(&mut self) {
        let unsigned = self.outgoing.select(|sent| {
            self.channels.is_unsigned(sent) && !self.channels.is_restored_line(sent.line)
        });
        for hash in &unsigned {
            if self.outgoing.get(hash).is_some_and(Outgoing::is_note) {
                self.outgoing.leave_to_other_copy(hash, self.effects);
            } else {
                self.outgoing.strand(hash);
            }
        }
    }

    /// `proof` must be something that only another copy of this file can have brought about.
    pub fn on_later_copy(&mut self, proof: &str) {
        self.ownership.take_role(Role::Outdated);
        self.warn_read_only(proof);
    }

    /// Whoever has the words now opens the next channel, and hears the relay's news.
    pub fn on_superseded(&mut self, proof: &str) {
        if self.ownership.read_only().is_some() {
            return;
        }
        self.ownership.take_role(Role::Superseded);
        self.funds.drop_wish();
        self.recovery.ask_nobody();
        self.strand_outbox();
        self.relays.forget_owed_visits();
        self.scan_coins().drop_opening();
        self.flush_link().hang_up();
        self.backup_fetch.end_calls(self.effects);
        self.close_if_superseded();
        self.warn_read_only(proof);
    }

    /// Also for a channel that it had signed for before it heard.
    pub fn close_if_superseded(&mut self) {
        if self.ownership.role == Role::Superseded {
            self.funds.want_channel(false);
            self.close_channel().begin_closing(false);
        }
    }

    /// Once its channels have paid out, a superseded wallet has nothing more to learn. Its debts stay
    /// open, as a restore of this file would take a finished one for repaid.
    pub fn leave_news_to_successor(&mut self) {
        if self.ownership.role == Role::Superseded && !self.channels.is_closing() {
            self.outgoing
                .select(|_| true)
                .iter()
                .for_each(|hash| self.outgoing.leave_to_other_copy(hash, self.effects));
            self.incoming
                .select(|got| !is_owed_back(got))
                .iter()
                .for_each(|hash| self.end_claim().leave_unproved(hash));
        }
    }

    fn warn_read_only(&mut self, proof: &str) {
        let advice = "Use the other copy, or restore this one";
        self.effects
            .emit(Event::Trouble(format!("this wallet is now read-only, as {proof}. {advice}")));
    }
}
