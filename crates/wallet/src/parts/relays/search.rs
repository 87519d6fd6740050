//! Which relays are passed over, and how long the current one has been waited for.

use std::collections::BTreeMap;

use tallyfern_wire::RelayId;
use tallyfern_wire::credit::Credit;

use crate::timing::COUNT_MS;

/// How the search for a channel has gone in this coverage.
#[derive(Default)]
pub(crate) struct Search {
    /// When the current relay could first have been asked.
    since_ms: Option<u64>,
    /// While the relay is silent: up to when that has been counted.
    counted_ms: Option<u64>,
    has_met_silence: bool,
    /// While the relay answers: up to when that has been counted, and when it is counted next.
    fruitless_ms: Option<(u64, u64)>,
    /// While letters that do not move hold a deposit's splice up: when that is counted next.
    idle_ms: Option<u64>,
    /// Relays that are not asked, and until when.
    shunned: BTreeMap<RelayId, u64>,
    refusals: u32,
    /// What the last relay has said will follow the phone.
    following: Credit,
    /// The relays that could not cover that.
    poor_relays: u32,
}

/// After so many the phone takes any relay, as it cannot use its own money with none.
const MOST_POOR_RELAYS: u32 = 4;

impl Search {
    pub fn note_following(&mut self, following: Credit) {
        self.following = following;
    }

    /// What the next relay should be able to deliver, if the phone has `accepted` some of it.
    pub fn expected(&self, accepted: Credit) -> Option<Credit> {
        let all = self.following.at_least(accepted);
        (all.sum > 0 && self.poor_relays < MOST_POOR_RELAYS).then_some(all)
    }

    pub fn count_poor_relay(&mut self, is_the_last: bool) {
        self.poor_relays = if is_the_last { MOST_POOR_RELAYS } else { self.poor_relays + 1 };
    }

    pub fn shunned_until_ms(&self, relay: RelayId) -> u64 {
        self.shunned.get(&relay).map_or(0, |&ms| ms)
    }

    pub fn shun(&mut self, relay: RelayId, until_ms: u64) {
        self.shunned.insert(relay, until_ms);
    }

    /// Gives how many there have been.
    pub fn count_refusal(&mut self) -> u32 {
        self.refusals += 1;
        self.refusals
    }

    /// Gives since when the wallet has waited for a channel. The wait ends once it cannot ask for one.
    pub fn time_wait(&mut self, starts: Option<u64>, can_ask: bool) -> Option<u64> {
        self.since_ms = self.since_ms.or(starts).filter(|_| can_ask);
        self.since_ms
    }

    pub fn time_silence(&mut self, is_silent: bool, now_ms: u64) {
        self.counted_ms = self.counted_ms.or(Some(now_ms)).filter(|_| is_silent);
        self.has_met_silence |= is_silent;
    }

    pub fn is_timing_silence(&self) -> bool {
        self.counted_ms.is_some()
    }

    pub fn has_met_silence(&self) -> bool {
        self.has_met_silence
    }

    /// The silence since the last call.
    pub fn take_silence_ms(&mut self, now_ms: u64) -> Option<u64> {
        Some(now_ms.saturating_sub(std::mem::replace(self.counted_ms.as_mut()?, now_ms)))
    }

    /// Gives when the talk was last counted, and when it is to be counted next.
    pub fn time_fruitless_talk(&mut self, first: (u64, u64), is_asked: bool) -> Option<(u64, u64)> {
        self.fruitless_ms = self.fruitless_ms.or(Some(first)).filter(|_| is_asked);
        self.fruitless_ms
    }

    pub fn on_fruitless_talk_counted(&mut self, now_ms: u64) {
        self.fruitless_ms = Some((now_ms, now_ms + COUNT_MS));
    }

    /// Gives when the idle time is to be counted next.
    pub fn time_idle_letters(&mut self, first_ms: u64, are_idle: bool) -> Option<u64> {
        self.idle_ms = self.idle_ms.or(Some(first_ms)).filter(|_| are_idle);
        self.idle_ms
    }

    pub fn on_idle_letters_counted(&mut self, next_ms: u64) {
        self.idle_ms = Some(next_ms);
    }

    pub fn restart(&mut self) {
        (self.since_ms, self.counted_ms, self.fruitless_ms) = (None, None, None);
    }
}
