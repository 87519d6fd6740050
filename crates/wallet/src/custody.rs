//! Whether this file may still act for its words, and what its user can do if not (R8).

use serde::{Deserialize, Serialize};
use tallyfern_wire::crypto::Secret;

use crate::account::Custody;
use crate::{Event, Heir, Outgoing, OutgoingStage, Wallet};

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Role {
    #[default]
    Writer,
    /// Still the writer, until its splice into this heir's seed is final.
    Giving(Heir),
    HandedOver(Heir),
    /// With the revocation seed of the channel that it is to be given.
    Awaiting(Secret),
    Superseded,
    Outdated,
}

/// Why a wallet's file moves no money. [`Wallet::take_over`] ends each of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadOnly {
    #[error("this is a copy of a wallet's file, or its mark is gone from this device's keystore")]
    Copy,
    #[error("this wallet's file is out of date: a later copy has used its channel")]
    Outdated,
    /// It still guards its last channel, and may close it.
    #[error("this wallet's words have been restored on another phone")]
    Superseded,
    #[error("this wallet has been handed over to another phone")]
    HandedOver,
    #[error("this wallet is waiting for the old phone to hand over")]
    Awaiting,
}

impl Wallet {
    pub fn read_only(&self) -> Option<ReadOnly> {
        match self.account.role {
            // What is proved of a file holds for its copies too.
            Role::Outdated => Some(ReadOnly::Outdated),
            Role::HandedOver(_) => Some(ReadOnly::HandedOver),
            _ if self.account.is_disowned() => Some(ReadOnly::Copy),
            Role::Writer | Role::Giving(_) => None,
            Role::Awaiting(_) => Some(ReadOnly::Awaiting),
            Role::Superseded => Some(ReadOnly::Superseded),
        }
    }

    pub(crate) fn check_writer(&self) -> Result<(), ReadOnly> {
        self.read_only().map_or(Ok(()), Err)
    }

    /// Whether it neither talks to anyone nor changes.
    pub(crate) fn is_inert(&self) -> bool {
        self.read_only().is_some_and(|cause| cause != ReadOnly::Superseded)
    }

    /// Goes on as a wallet restored from these words, with this file's history. The relay closes the
    /// channel, its payout opens the next, and any other phone with the words turns read-only.
    pub fn take_over(&mut self) {
        self.account.own();
        self.forswear_channels();
        self.begin_recovery();
    }

    /// From here on this file can revoke nothing, and sends nothing from its outbox.
    pub(crate) fn forswear_channels(&mut self) {
        if let Some(home) = &self.account.home {
            self.incoming.doubt_guards(home.line);
        }
        let account = self.account.edit();
        let spliced = account.next.take().filter(|next| next.confirmed.is_some());
        let spliced = spliced.map(|next| next.home);
        let spliced_line = spliced.as_ref().map(|home| home.line);
        let is_known_old = account.role == Role::Outdated;
        account.ended.extend(spliced.or(account.home.take()));
        (account.home, account.role, account.wish) = (None, Role::Writer, None);
        for home in account.ended.iter_mut().chain(account.unburied.spare_homes_mut()) {
            home.channel.erase_seed();
            home.is_old |= is_known_old || home.custody == Custody::Heir;
            (home.custody, home.has_had_backup) = (Custody::Restored, false);
            home.owed.clear();
            home.phase.begin(false);
        }
        if let Some(line) = spliced_line {
            self.outgoing.count_states_afresh(line);
            self.incoming.count_states_afresh(line);
        }
        self.drop_opening();
        let is_delivered = |sent: &Outgoing| matches!(sent.stage, OutgoingStage::Delivered { .. });
        let over = self.outgoing.select(|sent| self.is_unsigned(sent) || is_delivered(sent));
        over.iter().for_each(|hash| self.outgoing.leave_to_other_copy(hash));
    }

    /// `proof` must be something that only another copy of this file can have brought about.
    pub(crate) fn on_later_copy(&mut self, proof: &str) {
        self.account.edit().role = Role::Outdated;
        self.warn_read_only(proof);
    }

    /// Whoever has the words now opens the next channel, and hears the relay's news.
    pub(crate) fn on_superseded(&mut self, proof: &str) {
        if self.read_only().is_some() {
            return;
        }
        let account = self.account.edit();
        (account.role, account.wish) = (Role::Superseded, None);
        account.unasked.clear();
        account.owed_visits.clear();
        self.drop_opening();
        self.hang_up();
        self.end_calls();
        self.close_if_superseded();
        self.warn_read_only(proof);
    }

    /// Also for a channel that it had signed for before it heard.
    pub(crate) fn close_if_superseded(&mut self) {
        if self.account.role == Role::Superseded {
            self.account.edit().stays = false;
            self.begin_closing(false);
        }
    }

    /// Once its channels have paid out, a superseded wallet has nothing more to learn.
    pub(crate) fn leave_news_to_successor(&mut self) {
        if self.account.role == Role::Superseded && !self.is_closing() {
            self.outgoing
                .select(|_| true)
                .iter()
                .for_each(|hash| self.outgoing.leave_to_other_copy(hash));
            self.incoming.select(|_| true).iter().for_each(|hash| self.leave_unproved(hash));
        }
    }

    fn warn_read_only(&mut self, proof: &str) {
        let advice = "Use the other copy, or restore this one";
        self.emit(Event::Trouble(format!("this wallet is now read-only, as {proof}. {advice}")));
    }
}
