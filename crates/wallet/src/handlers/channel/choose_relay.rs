//! Which relay is asked for the next channel, and when the wallet gives up on it.

use tallyfern_wire::credit::Credit;
use tallyfern_wire::deadlines::SETTLE_BLOCKS;
use tallyfern_wire::pass::Barrier;
use tallyfern_wire::phone::{AWAIT_CLOSE, HAS_CHANNEL, NO_COVER};
use tallyfern_wire::{Height, RelayId};

use crate::borrows::ChooseRelayHandler;
use crate::io::Event;
use crate::timing::{
    CHANNEL_PATIENCE_MS, COUNT_MS, DOUBT_MS, LONG_SHUN_MS, MAX_GAP_MS, OPENING_MS, SHORT_SHUN_MS,
};

/// The relay that the user chose may only lack a free coin for a block or two.
const FIRST_REFUSALS: u32 = 3;
/// A relay takes only so many fruitless requests in a session.
const SESSION_REFUSALS: u32 = 8;

impl ChooseRelayHandler<'_> {
    fn shun_for(&mut self, pause_ms: u64) {
        let (relay, until_ms) = (self.relays.relay, self.context.now_ms() + pause_ms);
        self.search.shun(relay, until_ms);
    }

    pub fn shun_relay(&mut self, cause: &str) {
        self.effects
            .emit(Event::Delayed(format!("{} is passed over, as {cause}", self.relays.relay)));
        self.shun_for(LONG_SHUN_MS);
    }

    fn other_relays(&self) -> Vec<RelayId> {
        let is_fit = |&it: &_| {
            it != self.relays.relay && self.search.shunned_until_ms(it) <= self.context.now_ms()
        };
        self.money()
            .serving_relays()
            .filter(is_fit)
            .filter(|&it| !self.channels.is_stuck_at(it))
            .collect()
    }

    fn draw_other_relay(&mut self) -> Option<RelayId> {
        let (others, lot) = (self.other_relays(), u32::from_le_bytes(self.effects.draw_bytes()));
        self.directory.policy().weights.draw(&others, lot)
    }

    /// An app's directory can be years old, and list only relays that are full by now.
    fn follow_later_weights(&mut self) {
        let (old, serial) = (self.relays.relay, self.directory.serial);
        if self.channels.homes().next().is_some() || self.channels.next.is_some() {
            self.relays.end_draws();
        } else if self.relays.drawn_under.is_some_and(|it| it < serial) {
            let lot = u32::from_le_bytes(self.effects.draw_bytes());
            self.relays.draw_anew(self.directory.draw_relay(lot).unwrap_or(old), serial);
            if self.relays.relay != old {
                self.restart_patience();
                self.flush_link().redial();
            }
        }
    }

    /// What a relay that the phone moves to must be able to deliver. Its last may be gone, and say nothing.
    pub fn expected(&self, accepted: Credit) -> Option<Credit> {
        let last = self.channels.ended.last().map(|home| home.ticket.relay);
        self.search.expected(accepted).filter(|_| last.is_some_and(|it| it != self.relays.relay))
    }

    /// Tells whether the wallet goes on asking. A user who waits for a first channel is told as
    /// soon as every relay has refused.
    pub fn take_refusal(&mut self, is_splice: bool, reason: &str) -> bool {
        let refusals = self.search.count_refusal();
        if refusals.is_multiple_of(SESSION_REFUSALS) {
            self.flush_link().redial();
        }
        if !is_splice && self.funds.opening.is_some() && Barrier::is_named_by(reason) {
            return false;
        }
        if !is_splice && reason == NO_COVER {
            let is_the_last = self.other_relays().is_empty();
            self.search.count_poor_relay(is_the_last);
            (!is_the_last).then(|| self.shun_for(SHORT_SHUN_MS));
            return true;
        }
        if !is_splice && reason == AWAIT_CLOSE && self.is_last_close_young() {
            self.restart_patience();
            return true;
        }
        let is_early = refusals < FIRST_REFUSALS;
        if is_splice || (is_early && self.funds.opening.is_some()) {
            return true;
        }
        if self.funds.opening.is_some() {
            let goes_on = reason != HAS_CHANNEL && !self.other_relays().is_empty();
            goes_on.then(|| self.shun_for(LONG_SHUN_MS));
            return goes_on;
        }
        // An old copy, whose coins the newest has taken, must not draw its payments elsewhere.
        if reason == HAS_CHANNEL && self.funds.coins.is_empty() {
            self.restart_patience();
        }
        true
    }

    /// Whether the relay's side of the last close may still be locked. No relay's word keeps the wallet longer.
    fn is_last_close_young(&self) -> bool {
        let last = self.channels.ended.last().filter(|it| it.ticket.relay == self.relays.relay);
        let ending = last.and_then(|it| it.report()?.ending);
        // Its split and its payout each wait for a window.
        let most = 2 * (Height::from(self.directory.penalty_window) + SETTLE_BLOCKS);
        ending.zip(self.chain.covered_tip()).is_some_and(|(it, tip)| tip <= it.height + most)
    }

    /// Moves away from a relay that has cheated, takes no more channels, or does not give one.
    pub fn choose_relay(&mut self) {
        self.follow_later_weights();
        if self.channels.home.is_none() && self.channels.next.is_some() {
            return self.watch_silence(false);
        }
        let is_first = self.channels.home.is_none() && self.funds.opening.is_some();
        let (relay, now_ms) = (self.relays.relay, self.context.now_ms());
        let is_stuck = self.money().lacks_channel() && self.channels.is_stuck_at(relay);
        let is_wanted = (is_first || is_stuck || self.money().reopening_coins().is_some())
            && self.funds.wish.is_none();
        let can_ask = is_wanted && !self.conversation().is_visiting();
        self.watch_silence(can_ask);
        self.count_fruitless_time(can_ask);
        // Only an answer shows that the phone has a network at all.
        let is_heard =
            self.link.session().is_some() || (!is_first && self.chain.covered_tip().is_some());
        let starts = is_heard.then_some(now_ms);
        let since_ms = self.search.time_wait(starts, can_ask);
        let is_late = since_ms
            .map(|ms| ms + CHANNEL_PATIENCE_MS)
            .is_some_and(|ms| self.effects.is_due(self.context, ms))
            || (can_ask && self.patience.waited_ms >= CHANNEL_PATIENCE_MS);
        let is_shunned = self.search.shunned_until_ms(relay) > now_ms;
        if !is_wanted
            || !(is_late || is_shunned || self.money().serving_relays().all(|it| it != relay))
        {
            return;
        }
        if let Some(other) = self.draw_other_relay() {
            (!is_shunned).then(|| self.shun_for(SHORT_SHUN_MS));
            self.move_to(other);
        }
    }

    fn watch_silence(&mut self, can_ask: bool) {
        let is_answered = self.link.session().is_some() && !self.conversation().is_visiting();
        let is_waiting = match &self.channels.home {
            _ if self.channels.next.is_some() => true,
            Some(home) => home.is_usable() && self.money().has_coins_to_deposit(),
            None => self.funds.stays || self.funds.opening.is_some(),
        };
        if is_answered && !is_waiting {
            self.patience.set_waited_ms(0);
        }
        let is_silent = can_ask && !is_answered && !self.other_relays().is_empty();
        self.search.time_silence(is_silent, self.context.now_ms());
    }

    /// A wake that is too short for any opening says nothing against the relay. A longer one counts whole.
    fn count_fruitless_time(&mut self, can_ask: bool) {
        let is_asked =
            can_ask && self.conversation().has_reached_relay() && !self.other_relays().is_empty();
        let now_ms = self.context.now_ms();
        let first = (now_ms, now_ms + OPENING_MS + 3 * self.link_history.round_trip_ms());
        let Some((counted_ms, due_ms)) = self.search.time_fruitless_talk(first, is_asked) else {
            return;
        };
        if self.effects.is_due(self.context, due_ms) {
            self.patience.add(due_ms - counted_ms);
            self.search.on_fruitless_talk_counted(now_ms);
            self.effects.is_due(self.context, now_ms + COUNT_MS);
        }
    }

    /// Every wake may be shorter than their turn, so the time since the last update is stored.
    pub fn count_idle_letters(&mut self, are_idle: bool) {
        let next_ms = self.context.now_ms() + COUNT_MS;
        if self
            .search
            .time_idle_letters(next_ms, are_idle)
            .is_some_and(|at_ms| self.effects.is_due(self.context, at_ms))
        {
            self.patience.add(COUNT_MS);
            self.search.on_idle_letters_counted(next_ms);
            self.effects.is_due(self.context, next_ms);
        }
    }

    fn restart_patience(&mut self) {
        self.patience.restart();
        self.search.restart();
    }

    /// Whether the chain's answers are needed to tell a dead relay from a dead network.
    pub fn doubts_relay(&mut self) -> bool {
        let at_ms =
            self.context.online_since_ms() + DOUBT_MS + 2 * self.link_history.round_trip_ms();
        self.search.is_timing_silence()
            && (self.link.failures() > 0 || self.effects.is_due(self.context, at_ms))
    }

    /// The chain has just answered. A wake may be far shorter than the patience, so the sum is stored.
    pub fn count_silence(&mut self) {
        let Some(gap_ms) = self.search.take_silence_ms(self.context.now_ms()) else { return };
        if self.link.session().is_none() {
            self.patience.add(gap_ms.min(MAX_GAP_MS));
        }
    }

    fn move_to(&mut self, relay: RelayId) {
        let old = self.relays.relay;
        self.relays.move_to(relay, self.channels.ended.last().map(|home| home.ticket.relay));
        // Its first hello there closes any channel that an earlier phone has opened since the restore.
        if self.recovery.generation > 0 {
            self.recovery.ask_later(relay);
        }
        self.restart_patience();
        self.effects.emit(Event::Moved { from: old, to: relay });
        self.visit_old_relays().plan_visits();
        self.flush_link().redial();
    }
}
