//! Which relay is asked for the next channel, and when the wallet gives up on it.

use std::collections::BTreeMap;

use tallyfern_channel::closing::Standing;
use tallyfern_wire::RelayId;
use tallyfern_wire::channel::Side;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::forwarding::MAX_PAST_RELAYS;
use tallyfern_wire::phone::HAS_CHANNEL;

use crate::account::Home;
use crate::{Event, Wallet};

/// For a relay to sign a funding, or to close a restored wallet's channel: five round trips on the
/// slowest link, and as long again.
pub(crate) const PATIENCE_MS: u64 = 20_000;
/// A relay that has neither answered nor refused by then is compared with the chain.
const DOUBT_MS: u64 = 1000;
/// The network may have been gone for most of a longer gap between two answers of the chain.
const MAX_GAP_MS: u64 = 4000;
/// Beside its round trips, what a sound opening may take.
const OPENING_MS: u64 = 2000;
/// Between two writes of how long a relay that answers has given no channel.
const COUNT_MS: u64 = 1000;
/// A relay that had no channel to give may have one soon.
const SHORT_PAUSE_MS: u64 = 60_000;
/// Each stuck funding costs the phone a transaction.
const LONG_PAUSE_MS: u64 = 3_600_000;
/// The relay that the user chose may only lack a free coin for a block or two.
const FIRST_REFUSALS: u32 = 3;
/// A relay takes only so many fruitless requests in a session.
const SESSION_REFUSALS: u32 = 8;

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
}

pub(crate) fn was_cheated(home: &Home) -> bool {
    let published = home.report().and_then(|report| report.ending?.commitment);
    let is_forfeit = |standing| matches!(standing, Standing::Revoked | Standing::Unanswered);
    published.is_some_and(|it| it.by == Side::Host && is_forfeit(it.standing))
}

/// Once a reorg has undone a splice, the relay must publish the last state of the old channel,
/// though that is revoked (R22).
fn was_freed(home: &Home) -> bool {
    let published = home.report().and_then(|report| report.ending?.commitment);
    home.was_undone() && published.is_some_and(|it| it.state == home.channel.state().number)
}

impl Wallet {
    /// The relays that take new phones, and have not cheated this one.
    pub(crate) fn serving_relays(&self) -> impl Iterator<Item = RelayId> {
        let cheated = |relay| {
            let mut there = self.account.ended.iter().filter(|home| home.ticket.relay == relay);
            there.any(|home| was_cheated(home) && !was_freed(home))
        };
        let relays = self.setup.directory.relays.iter();
        relays
            .filter(move |it| it.status == RelayStatus::Serving && !cheated(it.id))
            .map(|it| it.id)
    }

    pub(crate) fn shunned_until_ms(&self, relay: RelayId) -> u64 {
        self.coverage.as_ref().and_then(|it| it.search.shunned.get(&relay)).map_or(0, |&ms| ms)
    }

    fn shun_for(&mut self, pause_ms: u64) {
        let (relay, until_ms) = (self.account.relay, self.now_ms + pause_ms);
        self.covered().search.shunned.insert(relay, until_ms);
    }

    pub(crate) fn shun_relay(&mut self, cause: &str) {
        self.emit(Event::Delayed(format!("{} is passed over, as {cause}", self.account.relay)));
        self.shun_for(LONG_PAUSE_MS);
    }

    /// Whether `relay` has yet to close a channel from before a restore.
    pub(crate) fn is_stuck_at(&self, relay: RelayId) -> bool {
        self.account.ended.iter().any(|home| home.is_stuck() && home.ticket.relay == relay)
    }

    fn other_relays(&self) -> Vec<RelayId> {
        let is_fit = |&it: &_| it != self.account.relay && self.shunned_until_ms(it) <= self.now_ms;
        self.serving_relays().filter(is_fit).filter(|&it| !self.is_stuck_at(it)).collect()
    }

    pub(crate) fn draw_other_relay(&mut self) -> Option<RelayId> {
        let (others, draw) = (self.other_relays(), u32::from_le_bytes(self.draw_bytes()));
        others.get(draw as usize % others.len().max(1)).copied()
    }

    /// Tells whether the wallet goes on asking. A user who waits for a first channel is told as
    /// soon as every relay has refused.
    pub(crate) fn take_refusal(&mut self, is_splice: bool, reason: &str) -> bool {
        self.covered().search.refusals += 1;
        if self.covered().search.refusals.is_multiple_of(SESSION_REFUSALS) {
            self.redial();
        }
        let is_early = self.covered().search.refusals < FIRST_REFUSALS;
        if is_splice || (is_early && self.account.opening.is_some()) {
            return true;
        }
        if self.account.opening.is_some() {
            let goes_on = reason != HAS_CHANNEL && !self.other_relays().is_empty();
            goes_on.then(|| self.shun_for(LONG_PAUSE_MS));
            return goes_on;
        }
        // An old copy, whose coins the newest has taken, must not draw its payments elsewhere.
        if reason == HAS_CHANNEL && self.account.coins.is_empty() {
            self.restart_patience();
        }
        true
    }

    /// Moves away from a relay that has cheated, takes no more channels, or does not give one.
    pub(crate) fn choose_relay(&mut self) {
        let account = &self.account;
        if account.home.is_none() && account.next.is_some() {
            return self.watch_silence(false);
        }
        let is_first = account.home.is_none() && account.opening.is_some();
        let (relay, now_ms) = (account.relay, self.now_ms);
        let is_stuck = self.lacks_channel() && self.is_stuck_at(relay);
        let is_wanted =
            (is_first || is_stuck || self.reopening_coins().is_some()) && account.wish.is_none();
        let can_ask = is_wanted && !self.is_visiting();
        self.watch_silence(can_ask);
        self.count_fruitless_time(can_ask);
        // Only an answer shows that the phone has a network at all.
        let is_heard = self.session().is_some() || (!is_first && self.covered_tip().is_some());
        let starts = is_heard.then_some(now_ms);
        let since_ms = &mut self.covered().search.since_ms;
        *since_ms = since_ms.or(starts).filter(|_| can_ask);
        let is_late = since_ms.map(|ms| ms + PATIENCE_MS).is_some_and(|ms| self.is_due(ms))
            || (can_ask && self.account.waited_ms >= PATIENCE_MS);
        let is_shunned = self.shunned_until_ms(relay) > now_ms;
        if !is_wanted || !(is_late || is_shunned || self.serving_relays().all(|it| it != relay)) {
            return;
        }
        if let Some(other) = self.draw_other_relay() {
            (!is_shunned).then(|| self.shun_for(SHORT_PAUSE_MS));
            self.move_to(other);
        }
    }

    fn watch_silence(&mut self, can_ask: bool) {
        let is_answered = self.session().is_some() && !self.is_visiting();
        let account = &self.account;
        let is_waiting = match &account.home {
            _ if account.next.is_some() => true,
            Some(home) => home.is_usable() && self.has_coins_to_deposit(),
            None => account.stays || account.opening.is_some(),
        };
        if is_answered && !is_waiting {
            self.set_waited_ms(0);
        }
        let is_silent = can_ask && !is_answered && !self.other_relays().is_empty();
        let (now_ms, search) = (self.now_ms, &mut self.covered().search);
        search.counted_ms = search.counted_ms.or(Some(now_ms)).filter(|_| is_silent);
        search.has_met_silence |= is_silent;
    }

    /// A wake that is too short for any opening says nothing against the relay. A longer one counts whole.
    fn count_fruitless_time(&mut self, can_ask: bool) {
        let is_asked = can_ask && self.has_reached_relay() && !self.other_relays().is_empty();
        let now_ms = self.now_ms;
        let first = (now_ms, now_ms + OPENING_MS + 3 * self.round_trip_ms());
        let fruitless_ms = &mut self.covered().search.fruitless_ms;
        *fruitless_ms = fruitless_ms.or(Some(first)).filter(|_| is_asked);
        let Some((counted_ms, due_ms)) = *fruitless_ms else { return };
        if self.is_due(due_ms) {
            self.account.edit().waited_ms += due_ms - counted_ms;
            self.covered().search.fruitless_ms = Some((now_ms, now_ms + COUNT_MS));
            self.is_due(now_ms + COUNT_MS);
        }
    }

    /// Every wake may be shorter than their turn, so the time since the last update is stored.
    pub(crate) fn count_idle_letters(&mut self, are_idle: bool) {
        let next_ms = self.now_ms + COUNT_MS;
        let idle_ms = &mut self.covered().search.idle_ms;
        *idle_ms = idle_ms.or(Some(next_ms)).filter(|_| are_idle);
        if (*idle_ms).is_some_and(|at_ms| self.is_due(at_ms)) {
            self.account.edit().waited_ms += COUNT_MS;
            self.covered().search.idle_ms = Some(next_ms);
            self.is_due(next_ms);
        }
    }

    /// Writes only a change.
    pub(crate) fn set_waited_ms(&mut self, waited_ms: u64) {
        if self.account.waited_ms != waited_ms {
            self.account.edit().waited_ms = waited_ms;
        }
    }

    fn restart_patience(&mut self) {
        self.account.edit().waited_ms = 0;
        let search = &mut self.covered().search;
        (search.since_ms, search.counted_ms, search.fruitless_ms) = (None, None, None);
    }

    /// Whether the chain's answers are needed to tell a dead relay from a dead network.
    pub(crate) fn doubts_relay(&mut self) -> bool {
        let at_ms = self.covered().since_ms + DOUBT_MS + 2 * self.round_trip_ms();
        self.covered().search.counted_ms.is_some()
            && (self.covered().link.failures() > 0 || self.is_due(at_ms))
    }

    /// The chain has just answered. A wake may be far shorter than the patience, so the sum is stored.
    pub(crate) fn count_silence(&mut self) {
        let now_ms = self.now_ms;
        let Some(counted_ms) = &mut self.covered().search.counted_ms else { return };
        let gap_ms = now_ms.saturating_sub(std::mem::replace(counted_ms, now_ms));
        if self.session().is_none() {
            self.account.edit().waited_ms += gap_ms.min(MAX_GAP_MS);
        }
    }

    /// Whether staying online takes the wallet from its silent relay to another.
    pub fn is_outwaiting_relay(&self) -> bool {
        self.coverage.as_ref().is_some_and(|it| it.search.has_met_silence)
            && self.covered_tip().is_some()
            && self.account.home.is_none()
    }

    fn move_to(&mut self, relay: RelayId) {
        let account = self.account.edit();
        let old = account.relay;
        // Relays that were only tried must not push out those that printed invoices name.
        if account.ended.last().is_some_and(|home| home.ticket.relay == old) {
            account.past_relays.retain(|&past| past != old);
            account.past_relays.insert(0, old);
        } else if !account.past_relays.contains(&old) {
            account.past_relays.push(old);
        }
        account.past_relays.truncate(MAX_PAST_RELAYS);
        (account.relay, account.moves, account.move_is_stored) =
            (relay, account.moves.saturating_add(1), false);
        // Its first hello there closes any channel that an earlier phone has opened since the restore.
        if account.generation > 0 {
            self.ask_later(relay);
        }
        self.restart_patience();
        self.emit(Event::Moved { from: old, to: relay });
        self.plan_visits();
        self.redial();
    }
}
