//! The calls that ask towers and other relays for a later directory.

use std::collections::{BTreeMap, VecDeque};

use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::{RelayId, TowerId};

use crate::context::Context;
use crate::effects::Effects;
use crate::io::{LinkId, Output};
use crate::timing::{LOOKUP_RETRIES, ROUND_RETRIES, TOWERS_WORD_MS};

/// So many calls are left open, in case the link is slow. Each other one ends when the next begins.
const PATIENT_CALLS: usize = 2;
/// From this call on the chain is asked too, unless a source has answered.
const CHAINS_TURN: u32 = 3;

#[derive(Clone, Copy)]
pub(crate) enum Source {
    Tower(TowerId),
    Relay(RelayId),
}

impl Source {
    fn is_tower(self) -> bool {
        matches!(self, Self::Tower(_))
    }
}

#[derive(Default)]
pub(crate) struct DirectoryLookup {
    /// The phone's relay, and since when it has been dialled in vain.
    silent: Option<(RelayId, u64)>,
    has_heard_relay: bool,
    has_heard_tower: bool,
    /// An earlier wake has waited in vain, and this one has had no word from the relay yet.
    follows_silence: bool,
    /// Set once a silent relay of the phone's has turned out to take no more phones: how it was listed.
    doubted_as: Option<RelayStatus>,
    rounds: u32,
    round: Round,
    next_round_ms: u64,
}

/// It goes on until a later directory has come, or a tower and a relay have said that there is none.
#[derive(Default)]
struct Round {
    untried: VecDeque<Source>,
    calls: BTreeMap<LinkId, Source>,
    next_call_ms: u64,
    /// The calls that have been neither answered nor refused.
    unanswered: u32,
    has_towers_word: bool,
    tried: u32,
    is_answered: bool,
    /// The towers are silent, so the relay's answer does not end it.
    is_for_towers: bool,
}

impl DirectoryLookup {
    pub fn after(was_silent: bool) -> Self {
        Self { follows_silence: was_silent, ..Self::default() }
    }

    pub fn note_towers_greeting(&mut self) {
        self.has_heard_tower = true;
    }

    pub fn put_next_round_off(&mut self, context: &Context) {
        self.next_round_ms = ROUND_RETRIES.pause(self.rounds, context.now_ms()).ends_ms(context);
    }

    pub fn has_link(&self, link: LinkId) -> bool {
        self.round.calls.contains_key(&link)
    }

    pub fn on_source_closed(&mut self, link: LinkId) {
        let round = &mut self.round;
        round.calls.remove(&link);
        // Any other call has outlasted its patience, so it was not refused.
        if round.unanswered < LOOKUP_RETRIES.budget() && round.calls.keys().all(|&it| it < link) {
            (round.next_call_ms, round.unanswered) = (0, round.unanswered.saturating_sub(1));
        }
    }

    pub fn end_round(&mut self, effects: &mut Effects) {
        for link in std::mem::take(&mut self.round).calls.into_keys() {
            effects.output(Output::Close { link });
        }
    }

    /// Gives since when `relay` has been dialled in vain.
    pub fn time_silence(
        &mut self,
        relay: RelayId,
        is_dialled: bool,
        is_heard: bool,
        now_ms: u64,
    ) -> u64 {
        let since = self.silent.filter(|it| it.0 == relay).unwrap_or((relay, now_ms));
        self.silent = is_dialled.then_some(since);
        self.has_heard_relay |= is_heard;
        self.follows_silence &= !is_heard;
        since.1
    }

    pub fn is_in_first_round(&self) -> bool {
        match self.rounds {
            0 => self.silent.is_some(),
            1 => !self.round.calls.is_empty(),
            _ => false,
        }
    }

    /// The call to hang up before another is made.
    pub fn take_hasty_call(&mut self) -> Option<LinkId> {
        let calls = &mut self.round.calls;
        (calls.len() > PATIENT_CALLS).then(|| calls.pop_last())?.map(|(link, _)| link)
    }

    pub fn on_dial(&mut self, link: LinkId, source: Source, next_call_ms: u64, context: &Context) {
        let round = &mut self.round;
        round.untried.pop_front();
        round.calls.insert(link, source);
        (round.unanswered, round.tried) = (round.unanswered + 1, round.tried + 1);
        let pause = LOOKUP_RETRIES.pause(round.unanswered, next_call_ms);
        round.next_call_ms = pause.ends_ms(context).max(next_call_ms);
    }

    /// One source speaks for all of its kind. Gives the calls that are needless now.
    pub fn on_no_news(&mut self, is_tower: bool) -> Vec<LinkId> {
        let round = &mut self.round;
        round.untried.retain(|it| it.is_tower() != is_tower);
        (round.has_towers_word, round.next_call_ms) = (round.has_towers_word || is_tower, 0);
        (round.unanswered, round.is_answered) = (0, true);
        self.next_round_ms += if is_tower { TOWERS_WORD_MS } else { 0 };
        let needless = round.calls.extract_if(.., |_, it| it.is_tower() == is_tower);
        needless.map(|it| it.0).collect()
    }

    /// All the servers that the phone knows may have been replaced.
    pub fn finds_nobody(&self) -> bool {
        let Round { tried, is_answered, ref untried, .. } = self.round;
        !is_answered && (tried >= CHAINS_TURN || (tried > 0 && untried.is_empty()))
    }

    pub fn has_heard_tower(&self) -> bool {
        self.has_heard_tower
    }

    pub fn has_heard_relay(&self) -> bool {
        self.has_heard_relay
    }

    pub fn follows_silence(&self) -> bool {
        self.follows_silence
    }

    pub fn is_for_towers(&self) -> bool {
        self.round.is_for_towers
    }

    /// Tells whether the relay has yet to be doubted with this status.
    pub fn doubt_as(&mut self, status: RelayStatus) -> bool {
        self.doubted_as.replace(status) != Some(status)
    }

    pub fn has_doubted(&self) -> bool {
        self.doubted_as.is_some()
    }

    pub fn next_round_ms(&self) -> u64 {
        self.next_round_ms
    }

    pub fn begin_round(&mut self, untried: VecDeque<Source>, is_for_towers: bool) {
        self.round = Round { untried, is_for_towers, ..Round::default() };
        self.rounds += 1;
    }

    /// A wallet that `has_channel` is content with a tower's word.
    pub fn next_source(&self, has_channel: bool) -> Option<Source> {
        self.round.untried.front().copied().filter(|_| !(self.round.has_towers_word && has_channel))
    }

    pub fn next_call_ms(&self) -> u64 {
        self.round.next_call_ms
    }

    pub fn is_towers(&self, link: LinkId) -> bool {
        self.round.calls[&link].is_tower()
    }
}
