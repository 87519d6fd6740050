//! Getting a place at two towers before revealing under a short window, and giving it up (R20).
//!
//! Places are the relay's, so they are asked for only through it. A state's penalty record frees
//! them at the group that it goes to, and any other group is told.

use std::collections::BTreeMap;

use tallyfern_wire::deadlines::SETTLE_BLOCKS;
use tallyfern_wire::envelope::{Attestation, Finding, Subject};
use tallyfern_wire::phone::ToRelay;
use tallyfern_wire::places::{self, Windows};
use tallyfern_wire::{GroupId, Height, StateNumber, TowerId};

use super::CLAIM_WAIT_MS;
use super::owing::deadline;
use super::requests::MAX_REQUESTS;
use crate::Wallet;
use crate::account::Claims;
use crate::foresight::Cue;
use crate::invariants::{Broken, holds};

/// Past the cutoff a cancelled payment is refunded, so the phone keeps asking. But all its other
/// payments wait meanwhile.
const PATIENCE_MS: u64 = 6000;
/// After both groups have refused. An honest claim holds its place for three round trips.
const PAUSE_MS: u64 = 300;

pub(crate) enum Placing {
    /// Or no window is short.
    Placed,
    Asking,
    Refused,
}

#[derive(Default)]
pub(super) struct Places {
    placed: Option<StateNumber>,
    search: Option<Search>,
    requests: BTreeMap<u32, Request>,
}

struct Search {
    state: StateNumber,
    since_ms: u64,
    /// In the order of asking.
    groups: [GroupId; 2],
    tries: usize,
    last_request: u32,
    next_ms: u64,
}

struct Request {
    group: GroupId,
    state: StateNumber,
    is_leaving: bool,
    subject: Subject,
    /// Whether each tower has agreed.
    answers: BTreeMap<TowerId, bool>,
}

impl Places {
    /// What an earlier session asked will not be answered.
    pub fn start_session(&mut self) {
        *self = Self { placed: self.placed, ..Self::default() };
    }

    pub fn check(&self) -> Result<(), Broken> {
        holds(self.requests.len() <= MAX_REQUESTS, "a phone has few questions for places open")
    }
}

impl Wallet {
    /// For the claim locks of the last complete state, at no more than `height`.
    pub(crate) fn placing(&self, height: Height) -> Placing {
        let places = &self.coverage.as_ref().expect("claims are decided online").towers.places;
        let (state, now_ms) = (self.home().channel.state(), self.now_ms);
        if places.placed == Some(state.number) || Windows::of(&state.claims).longest().is_none() {
            return Placing::Placed;
        }
        // The relay closes over a claim that is still open at the deadline.
        let is_last_chance =
            height.saturating_add(SETTLE_BLOCKS) >= deadline(self.home(), self.margins());
        let patience_ms = PATIENCE_MS.max(2 * self.longest_try_ms());
        let is_over = |search: &Search| {
            search.state == state.number
                && (search.tries > 1 || now_ms >= search.next_ms)
                && (is_last_chance || now_ms >= search.since_ms + patience_ms)
        };
        if places.search.as_ref().is_some_and(is_over) { Placing::Refused } else { Placing::Asking }
    }

    /// On a slow link an answer cannot come sooner. A relay can feign a round trip of 3 s at most.
    fn longest_try_ms(&self) -> u64 {
        CLAIM_WAIT_MS.max(self.round_trip_ms() + CLAIM_WAIT_MS / 4)
    }

    /// Whether a claim record is about to join the penalty records, and save them an envelope.
    pub(super) fn expects_place(&mut self) -> bool {
        let (state, now_ms) = (self.home().channel.state().number, self.now_ms);
        let Places { placed, search, .. } = &self.towers().places;
        *placed != Some(state)
            && search
                .as_ref()
                .is_some_and(|it| (it.state, it.tries) == (state, 1) && now_ms < it.next_ms)
    }

    pub(super) fn mind_places(&mut self) {
        if self.trading_session().is_some() {
            self.leave_places();
            self.ask_for_places();
        }
    }

    /// As soon as the locks are proposed, so the answers come with the relay's revocation.
    fn ask_for_places(&mut self) {
        let (home, now_ms) = (self.home(), self.now_ms);
        let newest = home.channel.newest_state();
        let (state, windows, ticket) = (newest.number, Windows::of(&newest.claims), home.ticket);
        let is_undecided =
            home.claims == Claims::Untouched || home.channel.pending_changes().is_some();
        if !is_undecided
            || windows.longest().is_none()
            || self.towers().places.placed == Some(state)
        {
            return;
        }
        let known = self.towers().places.search.take().filter(|search| search.state == state);
        let mut search = known.unwrap_or_else(|| {
            let mut groups = places::groups_for(&self.setup.directory, &ticket.tag);
            if self.towers().routing.route().group(&self.group_order()) == groups[1] {
                groups.reverse();
            }
            Search { state, since_ms: now_ms, groups, tries: 0, last_request: 0, next_ms: 0 }
        });
        if self.is_due(search.next_ms) {
            let (group, subject) = (
                search.groups[search.tries % 2],
                places::taking(ticket.relay, state, windows.as_slice()),
            );
            let request = self.register_place(group, state, false, subject);
            self.account.edit_home().places.insert(group, state);
            self.say(&ToRelay::TakePlaces { request, group, state });
            (search.tries, search.last_request) = (search.tries + 1, request);
            search.next_ms = now_ms + self.patience_ms(1).min(self.longest_try_ms());
            self.is_due(search.next_ms);
        }
        self.towers().places.search = Some(search);
    }

    /// Once in each session, until the group has answered.
    fn leave_places(&mut self) {
        let home = self.home();
        let uncovered =
            home.owed.first().map_or(home.channel.state().number, |record| record.state);
        let over = home.places.iter().filter(|&(_, &state)| state < uncovered);
        for (group, state) in over.map(|(&group, &state)| (group, state)).collect::<Vec<_>>() {
            let mut sent = self.towers().places.requests.values();
            if sent.any(|it| it.is_leaving && (it.group, it.state) == (group, state)) {
                continue;
            }
            let subject = places::leaving(state);
            let proofs = self.pair_keys(group).iter().map(|key| key.share(&subject)).collect();
            let request = self.register_place(group, state, true, subject);
            self.say(&ToRelay::LeavePlaces { request, group, state, proofs });
        }
    }

    fn register_place(
        &mut self,
        group: GroupId,
        state: StateNumber,
        is_leaving: bool,
        subject: Subject,
    ) -> u32 {
        let (number, answers) = (self.towers().requests.new_number(), BTreeMap::new());
        let requests = &mut self.towers().places.requests;
        if requests.len() == MAX_REQUESTS {
            requests.pop_first();
        }
        requests.insert(number, Request { group, state, is_leaving, subject, answers });
        number
    }

    pub(super) fn on_place_answer(&mut self, number: u32, tower: TowerId, answer: &Attestation) {
        let asked = self.towers().places.requests.get(&number).map(|it| (it.group, it.subject));
        let Some((group, subject)) = asked else { return };
        if self.session().is_none() || !self.is_genuine(tower, group, &subject, answer) {
            return;
        }
        let (directory, now_ms) = (&self.setup.directory, self.now_ms);
        let (size, quorum) = (directory.group(group).count(), directory.quorum(group));
        let Places { placed, search, requests } = &mut self.towers().places;
        let request = requests.get_mut(&number).expect("it was just found");
        request.answers.insert(tower, answer.finding == Finding::Good);
        let (state, agreed) = (request.state, request.answers.values().filter(|&&it| it).count());
        if agreed >= quorum && request.is_leaving {
            self.on_places_left(group, state);
        } else if agreed >= quorum && *placed < Some(state) {
            *placed = Some(state);
            // The settlement could not be foreseen while the reveal waited.
            self.cue(Cue::Change);
        } else if let Some(search) = search.as_mut().filter(|it| it.last_request == number)
            && request.answers.len() - agreed > size - quorum
        {
            let has_other = search.tries == 1 && search.groups[0] != search.groups[1];
            search.next_ms = search.next_ms.min(now_ms + if has_other { 0 } else { PAUSE_MS });
        }
    }

    /// A quorum of `group` knows that all states up to `covered` can be punished.
    pub(super) fn on_places_left(&mut self, group: GroupId, covered: StateNumber) {
        if self.home().places.get(&group).is_some_and(|&state| state <= covered) {
            self.account.edit_home().places.remove(&group);
        }
    }
}
