//! The leader's side of its owner: proposals in, events out.

use std::collections::VecDeque;

use raft::StateRole;

use super::Machine;
use crate::{Batch, Event, MAX_BATCH_BYTES, MAX_KEY_BYTES};

/// Exists from `Leading` to `Deposed`.
#[derive(Default)]
pub(super) struct Leadership {
    term: u64,
    /// Proposals that will share one log entry, and the sequence number of the last.
    gathered: Option<(Batch, u64)>,
    waiting: VecDeque<Waiting>,
    /// A majority followed this leader after the check with this sequence number was proposed.
    confirmed_sequence: u64,
}

struct Waiting {
    sequence: u64,
    /// The proposal's own entry or, for a check, the last one before it.
    index: u64,
    is_check: bool,
}

impl Machine {
    /// The caller numbers proposals from 1 in each term; one for another term is dropped. An empty
    /// batch only confirms leadership. A batch past a limit deposes this leader.
    pub fn propose(&mut self, term: u64, sequence: u64, batch: Batch) {
        let Some(leadership) = self.leadership().filter(|it| it.term == term) else { return };
        if batch.bytes() > MAX_BATCH_BYTES || batch.iter().any(|(key, _)| key.len() > MAX_KEY_BYTES)
        {
            return self.resign("a proposed batch or key is too large");
        }
        let gathered_bytes = leadership.gathered.as_ref().map_or(0, |(batch, _)| batch.bytes());
        if gathered_bytes > 0 && gathered_bytes + batch.bytes() > self.tuning.message_bytes {
            self.submit_gathered();
        }
        if let Some(leadership) = self.leadership() {
            let (gathered, last_sequence) = leadership.gathered.get_or_insert_default();
            gathered.append(batch);
            *last_sequence = sequence;
        }
    }

    /// Events wait here until taken, and a later `Committed` replaces an earlier one.
    pub fn next_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub fn has_event(&self) -> bool {
        !self.events.is_empty()
    }

    /// Ends the leadership if Raft has.
    fn leadership(&mut self) -> Option<&mut Leadership> {
        let raft = &self.node.raft;
        let is_over = |it: &mut Leadership| raft.state != StateRole::Leader || raft.term != it.term;
        if let Some(Leadership { term, .. }) = self.leadership.take_if(is_over) {
            tracing::info!(term, "replica no longer leads");
            // An owner that has yet to hear of this term need never hear of it.
            match self.events.pop_back_if(|last| matches!(last, Event::Leading { .. })) {
                Some(_) => {}
                None => self.events.push_back(Event::Deposed),
            }
        }
        self.leadership.as_mut()
    }

    pub(super) fn resign(&mut self, reason: &str) {
        let raft = &mut self.node.raft;
        tracing::error!(term = raft.term, "replica gives up the lead: {reason}");
        raft.become_follower(raft.term, raft::INVALID_ID);
    }

    pub(super) fn submit_gathered(&mut self) {
        let Some((batch, sequence)) = self.leadership().and_then(|it| it.gathered.take()) else {
            return;
        };
        let is_check = batch.is_empty();
        if is_check {
            self.node.read_index(sequence.to_be_bytes().into());
        } else if self.node.propose(Vec::new(), batch.into_encoded()).is_err() {
            return self.resign("too many proposed bytes are waiting for the other replicas");
        }
        let index = self.node.raft.raft_log.last_index();
        if let Some(leadership) = self.leadership() {
            leadership.waiting.push_back(Waiting { sequence, index, is_check });
        }
    }

    pub(super) fn confirm_check(&mut self, context: &[u8]) {
        if let (Some(leadership), Ok(sequence)) = (self.leadership(), context.try_into()) {
            leadership.confirmed_sequence = u64::from_be_bytes(sequence);
        }
    }

    /// Elected, but the owner has not been told: the store has yet to apply the earlier terms.
    pub(super) fn is_taking_over(&self) -> bool {
        self.node.raft.state == StateRole::Leader && self.leadership.is_none()
    }

    pub(super) fn report_progress(&mut self) {
        let (term, applied) = (self.node.raft.term, self.node.store().applied());
        if let Some(Leadership { waiting, confirmed_sequence, .. }) = self.leadership() {
            // A committed entry also confirms the checks before it.
            let reached = waiting.partition_point(|it| it.index <= applied.index);
            let is_done = |it: &Waiting| !it.is_check || it.sequence <= *confirmed_sequence;
            let done = waiting.range(..reached).rposition(is_done).map_or(0, |last| last + 1);
            let newest = waiting.drain(..done).next_back();
            if let Some(Waiting { sequence, .. }) = newest {
                self.events.pop_back_if(|last| matches!(last, Event::Committed { .. }));
                self.events.push_back(Event::Committed { term, sequence });
            }
        } else if self.is_taking_over() && self.node.store().stored().applied.term == term {
            tracing::info!(term, "replica leads");
            self.events.push_back(Event::Leading { term, state: self.node.store().state() });
            self.leadership = Some(Leadership { term, ..Leadership::default() });
        }
    }
}
