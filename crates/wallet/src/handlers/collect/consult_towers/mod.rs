//! Getting the height from towers, and the phone's records onto them.

mod recounting;
mod sending;

use tallyfern_wire::GroupId;
use tallyfern_wire::phone::Question;

use crate::borrows::ConsultTowersHandler;
use crate::parts::towers::heights::Heights;
use crate::parts::towers::requests::Wait;
use crate::parts::towers::route::Route;
use crate::records::home::Home;
use crate::retries::TRIES_LEFT;
use crate::timing::{OWED_PATIENCE_MS, idle_silence_ms};

impl ConsultTowersHandler<'_> {
    /// The question that rides on the hello.
    pub fn first_question(&mut self) -> Option<Question> {
        self.channels
            .usable_home()
            .filter(|_| !self.conversation().is_visiting() && self.channels.next.is_none())?;
        let (first, towers) = (self.heights().first_route(), &mut *self.towers);
        towers.requests.start_session();
        let route = towers.routing.start_session(first);
        (!self.needs_no_question()).then(|| self.new_question(route, Wait::UntilWelcome))
    }

    /// A new leader summons the phones that it has business for. The others find it by their pings, and
    /// are too many to ask towers before their ten minutes are over.
    fn needs_no_question(&self) -> bool {
        let now_ms = self.context.now_ms();
        self.link.effort().is_idle()
            && self.link.effort().is_sparing(now_ms)
            && !self.heights().wants_height()
            && now_ms < self.towers.height.next_question_ms(false)
    }

    /// A relay can choose between a pair's two groups anyway, and cannot turn the phone back (R19).
    pub fn on_group_stalled(&mut self, group: GroupId) {
        let route = self.towers.routing.route();
        if self.channels.home.is_some() && route.group(&self.heights().group_order()) == group {
            self.towers.routing.turn_to_twin();
        }
    }

    pub fn consult_towers(&mut self) {
        self.follow_route();
        self.copy_claim_to_relay();
        self.copy_penalties_to_relay();
        self.recount_records();
        self.repeat_through_relay();
    }

    /// A direct try can take 20 s to fail, so owed records keep taking the relay beside it.
    fn repeat_through_relay(&mut self) {
        let is_named =
            self.conversation().trading_session().is_some_and(|session| session.is_named());
        let is_open = self.channels.home.as_ref().is_some_and(|home| !home.is_closed());
        let towers = &*self.towers;
        if !(is_named && is_open) || towers.requests.awaits_relayed_upload() {
            return;
        }
        let Some(direct_ms) = towers.requests.awaited_upload_ms() else { return };
        // A narrow link has no room for another copy, until answers show that the direct ones have passed.
        let may_be_narrow = self.speed().has_been_slow() || self.link.seemed_narrow();
        let is_uploading = may_be_narrow && towers.requests.may_be_uploading(&self.directory);
        if self.towers.repeats.waits_for_link(is_uploading, self.context.now_ms()) {
            return;
        }
        let (errand, now_ms) = (self.claims().errand(), self.context.now_ms());
        let next_ms = self.towers.repeats.next_ms(direct_ms);
        if !errand.is_upload() || !self.effects.is_due(self.context, next_ms) {
            return;
        }
        let (first, towers) = (self.heights().first_route(), &mut *self.towers);
        let first = if towers.routing.allows(first) { first } else { Route::default() };
        let twin = towers.routing.twin_of(first).filter(|_| towers.repeats.is_turn_of_twin());
        // Or a relay that failed many could push a direct request off the list.
        towers.repeats.last_request().into_iter().for_each(|it| towers.requests.forget(it));
        let mut silent_at_ms = now_ms + OWED_PATIENCE_MS;
        self.upload(errand, twin.unwrap_or(first), |wallet, bytes| {
            silent_at_ms += wallet.speed().upload_ms(bytes);
            Wait::GivenUp
        });
        self.effects.is_due(self.context, silent_at_ms);
        let towers = &mut *self.towers;
        towers.repeats.on_sent(towers.requests.last_number(), silent_at_ms);
    }

    /// A claim record that has gone directly takes the relay too, which is one round trip in place
    /// of four. Nothing waits for that copy, so it gives the relay no hold on the route (R19).
    fn copy_claim_to_relay(&mut self) {
        let is_named =
            self.conversation().trading_session().is_some_and(|session| session.is_named());
        let Some(errand) = is_named.then(|| self.claims().errand()) else { return };
        if errand.claim.is_some_and(|state| self.towers.requests.has_only_direct(state)) {
            let route = self.towers.routing.route().through_relay();
            self.upload(errand, route, |_, _| Wait::GivenUp);
        }
    }

    fn follow_route(&mut self) {
        self.note_silences();
        for (number, wait) in self.towers.requests.waits() {
            if matches!(wait, Wait::Until(at_ms) if self.effects.is_due(self.context, at_ms)) {
                self.towers.give_up(number, self.context);
            }
        }
        // A spend of the funding ends nothing until it is final, and the channel is then set aside.
        if self.channels.home.as_ref().is_none_or(Home::is_closed) {
            return;
        }
        let (errand, now_ms) = (self.claims().errand(), self.context.now_ms());
        let is_upload = errand.is_upload();
        if !is_upload && (self.channels.next.is_some() || !self.channels.home().is_exposed()) {
            return;
        }
        let is_claiming =
            errand.claim.is_some() || !self.channels.home().channel.state().claims.is_empty();
        self.read_chain_if_unheard(is_claiming);
        self.recheck_silences();
        let is_urgent = is_upload || self.payments().offer_awaits_height();
        let time_left_ms = errand.claim.map_or(u64::MAX, |_| self.time_left_for_tries_ms());
        let claims_left_ms = errand.claim.map(|_| self.claims().time_left_ms());
        let (is_wanted, towers) = (self.heights().wants_height(), &mut *self.towers);
        towers.routing.set_time_left(claims_left_ms);
        towers.routing.set_owing(is_upload, now_ms);
        if towers.requests.awaits(errand) {
            return;
        }
        let wanted_ms = if is_urgent { 0 } else { towers.height.next_question_ms(is_wanted) };
        let due_ms = match is_upload {
            true => towers.routing.pause().ends_for_claim_ms(time_left_ms, self.context),
            false => towers.asking.before_question().ends_ms(self.context).max(wanted_ms),
        };
        let owed_since_ms = towers.routing.owed_since_ms();
        let patience_ms = self.claims().relays_share_ms(errand).min(self.owed_patience_ms());
        let is_overdue =
            owed_since_ms.is_some_and(|ms| self.effects.is_due(self.context, ms + patience_ms));
        let has_relay =
            self.link.session().is_some_and(|session| session.is_named()) && !is_overdue;
        // With the relay out of reach or busy, owed records still go to the towers directly.
        let link = &self.link;
        let can_go =
            has_relay || is_overdue || (is_upload && (link.failures() > 2 || link.is_in_line()));
        if !can_go || !self.effects.is_due(self.context, due_ms) {
            return;
        }
        if !is_claiming && is_overdue && self.has_called_all_in_vain() {
            self.find_directory().seek_other_towers();
        }
        if is_overdue {
            self.towers.routing.owe_since(now_ms);
        }
        if !has_relay {
            self.towers.routing.go_direct();
        }
        if !is_upload {
            return self.ask_in_turn();
        }
        let order = self.heights().group_order();
        self.towers.skip_turned_down(&order, errand);
        let route = self.towers.routing.route();
        self.upload(errand, route, |wallet, bytes| wallet.wait_for(route, errand, bytes));
    }

    /// With no height the deadline may be near, and a pause is then a small part of the wait so far.
    fn time_left_for_tries_ms(&self) -> u64 {
        let now_ms = self.context.now_ms();
        match self.towers.height.reckoned(now_ms, self.directory.block_ms) {
            Some(_) => self.claims().time_left_ms(),
            None => now_ms.saturating_sub(self.context.online_since_ms()) * TRIES_LEFT / 8,
        }
    }

    /// A question that may not dial yet goes through the relay again, which leaves the route as it is.
    fn ask_in_turn(&mut self) {
        let now_ms = self.context.now_ms();
        let (order, first) = (self.heights().group_order(), self.heights().first_route());
        let towers = &mut *self.towers;
        towers.skip_answered(&order, now_ms);
        let mut route = towers.routing.route();
        if route.is_direct()
            && !towers.direct.has_quorum_linked(route.group(&order), &self.directory)
        {
            let call_ms = towers.asking.before_call(now_ms).ends_ms(self.context);
            if self.effects.is_due(self.context, call_ms) {
                towers.asking.on_call(now_ms);
            } else if !towers.asking.has_called() {
                return;
            } else {
                route =
                    if towers.asking.is_turn_of_first() { first } else { route.through_relay() };
            }
        }
        towers.asking.on_question(now_ms);
        self.ask(route);
    }

    /// The chain's height serves until the new channel's towers answer, which saves a top-up a round trip.
    pub fn switch_towers(&mut self) {
        let mut height = std::mem::take(&mut self.towers.height);
        if let Some((tip, asked_ms)) = self.chain.timed_tip() {
            height.take(Heights { low: tip, high: tip }, asked_ms, self.context.now_ms());
        }
        self.towers.forget_towers(self.context, self.effects);
        self.towers.height.inherit(height);
    }

    /// A relay that talks, but passes no question on, must not hide that it has published.
    fn read_chain_if_unheard(&mut self, is_claiming: bool) {
        let (since_ms, now_ms) = (self.context.online_since_ms(), self.context.now_ms());
        let grace_ms = if is_claiming { 0 } else { idle_silence_ms(self.context.lot()) };
        let overdue_ms = self.towers.height.overdue_ms(since_ms, grace_ms);
        if self.effects.is_due(self.context, overdue_ms) {
            self.towers.height.hear_otherwise(now_ms);
            self.suspect_close().suspect_close();
        }
    }

    fn has_called_all_in_vain(&mut self) -> bool {
        let directory = self.directory.clone();
        directory.serving_groups().all(|group| self.towers.direct.has_called_in_vain(group))
    }

    /// With no word from the relay either, it is the phone that has no coverage.
    fn note_silences(&mut self) {
        let (now_ms, directory) = (self.context.now_ms(), self.directory.clone());
        for group in self.towers.direct.take_silent(now_ms, &directory) {
            if self.link.session().is_some() && !self.silences.is_recent(group, now_ms) {
                self.silences.edit().add(group, now_ms);
            }
        }
        self.towers
            .direct
            .next_verdict_ms()
            .inspect(|&at_ms| _ = self.effects.is_due(self.context, at_ms));
    }

    /// Dials the groups that it passes over, once in a coverage. No payment waits for that.
    fn recheck_silences(&mut self) {
        if self.link.session().is_none() || self.towers.routing.route().offset() < 2 {
            return;
        }
        let passed_over = self.heights().first_route().offset();
        for group in self.heights().group_order().into_iter().take(passed_over) {
            if !self.silences.is_recent(group, self.context.now_ms())
                && !self.towers.direct.has_called(group)
            {
                self.call_group(group);
            }
        }
    }
}
