//! Getting the height from towers, and the phone's records onto them.

mod answers;
mod closed_claims;
mod cover;
mod direct;
mod heights;
mod keys;
mod owing;
mod requests;
mod route;
mod sending;
mod silences;

use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::phone::Question;
use tallyfern_wire::{GroupId, Height, StateNumber};

pub(crate) use self::closed_claims::ClosedClaims;
pub(crate) use self::cover::Cover;
use self::direct::Direct;
use self::heights::KnownHeight;
pub(crate) use self::heights::{Heights, NEWS_MS, Reckoning};
use self::keys::Keys;
use self::requests::{Requests, Wait};
pub(crate) use self::route::Route;
use self::route::Routing;
pub(crate) use self::silences::Silences;
use crate::account::Home;
use crate::invariants::Broken;
use crate::{OutgoingStage, Output, Wallet};

/// A claim tries its next route after this, or two blocks. A late quorum still counts.
const CLAIM_WAIT_MS: u64 = 2000;

/// For one channel and one spell of coverage.
#[derive(Default)]
pub(crate) struct Towers {
    routing: Routing,
    requests: Requests,
    height: KnownHeight,
    keys: Keys,
    direct: Direct,
    /// The last state whose claim record a group has called late.
    late_claim: Option<StateNumber>,
}

impl Wallet {
    fn towers(&mut self) -> &mut Towers {
        &mut self.covered().towers
    }

    fn home(&self) -> &Home {
        self.account.home.as_ref().expect("towers are consulted for a channel")
    }

    pub(crate) fn check_towers(&self) -> Result<(), Broken> {
        self.account.silences.check()?;
        let Some(Towers { routing, requests, keys, direct, .. }) =
            self.coverage.as_ref().map(|coverage| &coverage.towers)
        else {
            return Ok(());
        };
        routing.check()?;
        requests.check(&self.setup.directory)?;
        keys.check(self.account.home.as_ref())?;
        direct.check(&self.setup.directory)
    }

    pub(crate) fn has_tower_links(&self) -> bool {
        self.coverage.as_ref().is_some_and(|it| it.towers.direct.has_links())
    }

    pub fn margins(&self) -> Margins {
        self.setup.directory.margins
    }

    pub(crate) fn height(&self) -> Option<Heights> {
        self.coverage.as_ref()?.towers.height.fresh(self.now_ms, self.setup.directory.block_ms)
    }

    /// For the steps that give nothing away, so that an idle phone need not ask first.
    pub(crate) fn reckoned_height(&self) -> Option<Reckoning> {
        let height = &self.coverage.as_ref().filter(|_| !self.has_lost_towers())?.towers.height;
        height.reckoned(self.now_ms, self.setup.directory.block_ms)
    }

    /// Whether its height has grown old, and it has asked for another in vain.
    pub(crate) fn has_lost_towers(&self) -> bool {
        let is_lost = |it: &Towers| it.height.is_known() && it.routing.is_lost();
        self.height().is_none() && self.coverage.as_ref().is_some_and(|it| is_lost(&it.towers))
    }

    /// Whether a payment is moving, or the phone has yet to hear from its towers.
    pub(crate) fn wants_height(&self) -> bool {
        self.coverage.as_ref().is_none_or(|coverage| !coverage.towers.height.is_known())
            || self.session().is_some_and(|session| !session.inbox.is_empty())
            || self.channel().is_some_and(|channel| !channel.state().claims.is_empty())
            || self.outgoing.iter().any(|sent| sent.stage == OutgoingStage::Queued)
    }

    /// R21: no claim is revealed in a wake that began past its cutoff.
    pub(crate) fn woke_in_time(&self, claim: &ClaimLock) -> bool {
        let woke_by = self.coverage.as_ref().and_then(|it| it.towers.height.woke_by());
        woke_by.is_some_and(|height| height <= self.margins().claim_cutoff(claim.timeout))
    }

    /// Towers give a closed channel no height.
    pub(crate) fn note_awake_at(&mut self, tip: Height) {
        self.towers().height.note_awake_at(tip);
    }

    pub(crate) fn forget_height(&mut self) {
        self.towers().height.forget();
    }

    /// The question that rides on the hello.
    pub(crate) fn first_question(&mut self) -> Option<Question> {
        self.account
            .usable_home()
            .filter(|_| !self.is_visiting() && self.account.next.is_none())?;
        let (first, towers) = (self.first_route(), self.towers());
        towers.requests.start_session();
        let route = towers.routing.start_session(first);
        Some(self.new_question(route, Wait::UntilWelcome))
    }

    /// The relay's welcome waits a moment for the towers, so without a quorum one is not coming.
    pub(crate) fn give_up_first_question(&mut self) {
        let waits = self.towers().requests.waits().into_iter();
        waits.filter(|it| it.1 == Wait::UntilWelcome).for_each(|(number, _)| self.give_up(number));
    }

    pub(crate) fn consult_towers(&mut self) {
        self.follow_route();
        self.copy_claim_to_relay();
        self.copy_penalties_to_relay();
    }

    /// A claim record that has gone directly takes the relay too, which is one round trip in place
    /// of four. Nothing waits for that copy, so it gives the relay no hold on the route (R19).
    fn copy_claim_to_relay(&mut self) {
        let is_named = self.trading_session().is_some_and(|session| session.is_named());
        let Some(errand) = is_named.then(|| self.errand()) else { return };
        if errand.claim.is_some_and(|state| self.towers().requests.has_only_direct(state)) {
            let route = self.towers().routing.route().through_relay();
            self.upload(errand, route, |_, _| Wait::GivenUp);
        }
    }

    fn follow_route(&mut self) {
        self.note_silences();
        for (number, wait) in self.towers().requests.waits() {
            if matches!(wait, Wait::Until(at_ms) if self.is_due(at_ms)) {
                self.give_up(number);
            }
        }
        // A spend of the funding ends nothing until it is final, and the channel is then set aside.
        if self.account.home.as_ref().is_none_or(Home::is_closed) {
            return;
        }
        let (errand, now_ms) = (self.errand(), self.now_ms);
        let is_upload = errand.is_upload();
        if !is_upload && (self.account.next.is_some() || !self.home().is_exposed()) {
            return;
        }
        self.read_chain_if_unheard();
        self.recheck_silences();
        let is_urgent = is_upload || self.offer_awaits_height();
        let (is_wanted, towers) = (self.wants_height(), self.towers());
        towers.routing.set_owing(is_upload, now_ms);
        if towers.requests.awaits(errand) {
            return;
        }
        let wanted_ms = if is_urgent { 0 } else { towers.height.next_question_ms(is_wanted) };
        let due_ms = towers.routing.not_before_ms(errand.claim.is_some()).max(wanted_ms);
        let owed_since_ms = towers.routing.owed_since_ms();
        let patience_ms = self.relays_share_ms(errand).min(self.owed_patience_ms());
        let is_overdue = owed_since_ms.is_some_and(|ms| self.is_due(ms + patience_ms));
        let has_relay = self.session().is_some_and(|session| session.is_named()) && !is_overdue;
        // With the relay out of reach or busy, owed records still go to the towers directly.
        let link = &self.covered().link;
        let can_go =
            has_relay || is_overdue || (is_upload && (link.failures() > 2 || link.is_in_line()));
        if !can_go || !self.is_due(due_ms) {
            return;
        }
        let is_claiming = errand.claim.is_some() || !self.home().channel.state().claims.is_empty();
        if !is_claiming && is_overdue && self.has_called_all_in_vain() {
            self.seek_other_towers();
        }
        if is_overdue {
            self.towers().routing.owe_since(now_ms);
        }
        if !has_relay {
            self.towers().routing.go_direct();
        }
        if !is_upload {
            return self.ask();
        }
        let route = self.towers().routing.route();
        self.upload(errand, route, |wallet, bytes| wallet.wait_for(route, errand, bytes));
    }

    /// The directory has opened or retired a group.
    pub(crate) fn on_regrouping(&mut self) {
        self.coverage.iter_mut().for_each(|it| it.towers.routing.start_over());
    }

    /// The chain's height serves until the new channel's towers answer, which saves a top-up a round trip.
    pub(crate) fn switch_towers(&mut self) {
        let mut height = std::mem::take(&mut self.towers().height);
        if let Some((tip, asked_ms)) = self.covered().chain.timed_tip() {
            height.take(Heights { low: tip, high: tip }, asked_ms, self.now_ms);
        }
        self.forget_towers();
        self.towers().height.inherit(height);
    }

    /// Keys and answers belong to one channel.
    pub(crate) fn forget_towers(&mut self) {
        let mut fresh = Towers { requests: self.towers().requests.emptied(), ..Towers::default() };
        fresh.height.hear_otherwise(self.now_ms);
        self.towers().height.woke_by().inspect(|&height| fresh.height.note_awake_at(height));
        let links = std::mem::replace(self.towers(), fresh).direct.into_links();
        links.for_each(|link| self.output(Output::Close { link }));
    }

    /// A relay that talks, but passes no question on, must not hide that it has published.
    fn read_chain_if_unheard(&mut self) {
        let (since_ms, now_ms) = (self.covered().since_ms, self.now_ms);
        let overdue_ms = self.towers().height.overdue_ms(since_ms);
        if self.is_due(overdue_ms) {
            self.towers().height.hear_otherwise(now_ms);
            self.suspect_close();
        }
    }

    fn give_up(&mut self, number: u32) {
        let (now_ms, towers) = (self.now_ms, self.towers());
        for sent in towers.requests.give_up(number) {
            towers.routing.on_failure(sent.route, sent.errand.is_upload(), now_ms);
        }
    }

    fn group_order(&self) -> Vec<GroupId> {
        self.setup.directory.group_order(&self.home().ticket.tag)
    }

    fn first_route(&self) -> Route {
        Route::first(&self.group_order(), |group| {
            self.account.silences.contains(group, self.now_ms)
        })
    }

    fn has_called_all_in_vain(&mut self) -> bool {
        let directory = self.setup.directory.clone();
        directory.serving_groups().all(|group| self.towers().direct.has_called_in_vain(group))
    }

    /// With no word from the relay either, it is the phone that has no coverage.
    fn note_silences(&mut self) {
        let (now_ms, directory) = (self.now_ms, self.setup.directory.clone());
        for group in self.towers().direct.take_silent(now_ms, &directory) {
            if self.session().is_some() && !self.account.silences.is_recent(group, now_ms) {
                self.account.edit().silences.add(group, now_ms);
            }
        }
        self.towers().direct.next_verdict_ms().inspect(|&at_ms| _ = self.is_due(at_ms));
    }

    /// Dials the groups that it passes over, once in a coverage. No payment waits for that.
    fn recheck_silences(&mut self) {
        if self.session().is_none() || self.towers().routing.route().offset() < 2 {
            return;
        }
        let passed_over = self.first_route().offset();
        for group in self.group_order().into_iter().take(passed_over) {
            if !self.account.silences.is_recent(group, self.now_ms)
                && !self.towers().direct.has_called(group)
            {
                self.call_group(group);
            }
        }
    }
}
