//! The start of a term: loading the parts, and taking up the work that their records call for.

use tallyfern_replica::{Batch, StateView};
use tallyfern_wire::crypto::Secret;

use super::Relay;
use crate::config::Settings;
use crate::parts::seeds::Seeds;
use crate::parts::{Indexed, Parts, Unfinished};
use crate::store::LoadError;

impl Relay {
    /// The relay then needs the chain from its `cursor` on before it `is_ready`. It goes on reading
    /// from `state`, until `Input::Applied` gives it a later one.
    pub fn load(settings: Settings, state: &StateView, now_ms: u64) -> Result<Self, LoadError> {
        Self::load_rest(settings, state, Indexed::load(state, usize::MAX)?, now_ms)
    }

    /// As `load`, which puts all the indexes that an earlier release lacked into its first turn. This
    /// indexes `most_records` of each table at most. If some are left, it gives a batch in place of
    /// the relay: commit that, and call it again on the state that results.
    pub fn load_or_index(
        settings: Settings,
        state: &StateView,
        most_records: usize,
        now_ms: u64,
    ) -> Result<Result<Self, Batch>, LoadError> {
        match Indexed::load(state, most_records)?.if_whole() {
            Ok(indexed) => Self::load_rest(settings, state, indexed, now_ms).map(Ok),
            Err(batch) => Ok(Err(batch)),
        }
    }

    fn load_rest(
        settings: Settings,
        state: &StateView,
        indexed: Indexed,
        now_ms: u64,
    ) -> Result<Self, LoadError> {
        let (parts, unfinished) = Parts::load(settings, state, indexed, now_ms)?;
        let mut relay = Self { parts };
        relay.take_up(unfinished);
        Ok(relay)
    }

    /// Comes right after `load`. `first_term` is the first that had a leader in this replica's
    /// process. If the relay has served since then, this is a failover, and nobody is waited for.
    /// `chance` must never have been given before, by any replica.
    pub fn take_over(&mut self, first_term: Option<u64>, chance: Secret) {
        self.parts.seeds = Seeds::new(chance);
        self.review_census();
        if self.parts.settings.is_abandoned() {
            self.parts.halt_if_old().halt("its operator has abandoned it".into());
        }
        self.parts.rollback.take_over(first_term, self.parts.chain.height());
        self.parts.rollback.waits_since().inspect(|&it| self.parts.chain.note_out_since(it));
    }

    fn take_up(&mut self, unfinished: Unfinished) {
        unfinished
            .channels
            .into_iter()
            .for_each(|tag| self.parts.enter_phase().take_up_channel(tag));
        unfinished
            .payments
            .into_iter()
            .for_each(|hash| self.parts.decide_payment().take_up_payment(hash));
        unfinished.mail.into_iter().for_each(|key| self.parts.keep_mailbox().take_up_mail(key));
        for peer in self.parts.settings.other_relays() {
            self.parts.decide_payment().recall_unproposed_locks(peer);
        }
        self.parts.carry_to_towers().take_up_bulletins();
        self.parts.wakes.call_payees(self.parts.context.now_ms, &mut self.parts.effects);
        self.parts.wakes.begin_reminders(self.parts.chain.height(), self.parts.settings.margins());
    }

    /// For a later directory that changes nothing from which a part was made.
    pub(crate) fn replace_settings(&mut self, settings: Settings) {
        self.parts.settings = settings;
        self.review_census();
    }

    pub(crate) fn into_sentry(mut self) -> Self {
        self.parts.context.is_sentry = true;
        self
    }
}
