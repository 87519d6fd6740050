//! Which way the phone tries next to reach a quorum, and when.

use tallyfern_wire::GroupId;

use crate::invariants::{Broken, holds};
use crate::retries::Pause;
use crate::timing::{NEAR_DEADLINE_MS, ROUTE_RETRIES};

const ROUTES_PER_PAIR: u32 = 4;
/// What goes directly may have to dial first.
pub(crate) const DIRECT_ROUND_TRIPS: u64 = 4;

/// Counts through the ways to a quorum: two groups through the relay, the same two directly,
/// then the next two. So a relay can choose between two groups, and no more.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Route(u32);

impl Route {
    /// To the first pair of `order` that has a group which is not silent.
    pub fn first(order: &[GroupId], is_silent: impl Fn(GroupId) -> bool) -> Self {
        let pair = order.chunks(2).position(|pair| !pair.iter().all(|&group| is_silent(group)));
        Self(4 * pair.unwrap_or(0) as u32)
    }

    pub fn is_direct(self) -> bool {
        self.0 % 4 >= 2
    }

    /// To the same group.
    pub fn through_relay(self) -> Self {
        Self(self.0 / 4 * 4 + self.0 % 2)
    }

    /// To the same group.
    pub fn directly(self) -> Self {
        Self(self.through_relay().0 + 2)
    }

    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }

    /// The same way, in an order that begins with its group.
    pub fn restarted(self) -> Self {
        if self.is_direct() { Self::default().directly() } else { Self::default() }
    }

    /// How many groups it passes over.
    pub fn offset(self) -> usize {
        (self.0 / 4 * 2 + self.0 % 2) as usize
    }

    pub fn group(self, order: &[GroupId]) -> GroupId {
        order[self.offset() % order.len()]
    }
}

#[derive(Default)]
pub(crate) struct Routing {
    route: Route,
    /// An offset. Set by `Full`, which a relay can bring about in any group, and so could otherwise
    /// send the phone to the towers of its choice (R14).
    furthest: Option<usize>,
    failures: u32,
    pause: Pause,
    owed_since_ms: Option<u64>,
    is_near_deadline: bool,
}

impl Routing {
    pub fn route(&self) -> Route {
        self.route
    }

    pub fn owed_since_ms(&self) -> Option<u64> {
        self.owed_since_ms
    }

    /// Whether the first two groups have failed since the last quorum, both ways.
    pub fn is_lost(&self) -> bool {
        self.failures >= ROUTES_PER_PAIR
    }

    /// Whether its dials should send as little as they can. What has kept one phone from two groups
    /// both ways mostly keeps thousands, whose eager dials would keep a swamped network so.
    pub fn may_spare(&self) -> bool {
        self.is_lost() && !self.is_near_deadline
    }

    pub fn set_time_left(&mut self, claims_time_left_ms: Option<u64>) {
        self.is_near_deadline = claims_time_left_ms.is_some_and(|ms| ms < NEAR_DEADLINE_MS);
    }

    /// Before the next upload.
    pub fn pause(&self) -> Pause {
        self.pause
    }

    /// The same way to the second group of the pair.
    pub fn twin_of(&self, route: Route) -> Option<Route> {
        Some(Route(route.0 + 1)).filter(|twin| twin.0 % 2 == 1 && self.allows(*twin))
    }

    pub fn turn_to_twin(&mut self) {
        let twin = self.twin_of(self.route).filter(|it| !it.is_direct());
        self.route = twin.unwrap_or(self.route);
    }

    /// The route for a hello's question. `first` passes over the groups that are known to be silent.
    pub fn start_session(&mut self, first: Route) -> Route {
        let first = if self.allows(first) { first } else { Route::default() };
        let route = if self.route.is_direct() { first } else { self.route.max(first) };
        if self.is_steered_by(false) {
            self.route = route;
        }
        route
    }

    /// A group that was passed over answers again.
    pub fn go_back_to(&mut self, first: Route) {
        self.route = self.route.min(first);
    }

    /// The order of the groups has changed, and with it what the offsets mean.
    pub fn start_over(&mut self) {
        (self.route, self.furthest) = Default::default();
    }

    pub fn go_direct(&mut self) {
        while !self.route.is_direct() {
            self.route.0 += 1;
        }
    }

    pub fn on_failure(&mut self, route: Route, is_upload: bool, now_ms: u64) {
        if route != self.route {
            return;
        }
        let next = [1, 2].map(|step| Route(route.0 + step)).into_iter().find(|&it| self.allows(it));
        self.route = next.unwrap_or_default();
        if self.is_steered_by(is_upload) {
            self.failures += 1;
            self.pause = ROUTE_RETRIES.pause(self.failures, now_ms);
        }
    }

    pub fn on_quorum(&mut self, route: Route, is_upload: bool) {
        // An earlier way has answered meanwhile. Two towers give a height, and may not take a claim.
        let is_overtaken =
            !is_upload && self.failures == 0 && route.is_direct() && !self.route.is_direct();
        // Towers are back. The route stays, so a relay gains only that records go sooner.
        self.pause = Pause::default();
        if self.is_steered_by(is_upload) && !is_overtaken {
            self.failures = 0;
            if self.allows(route) {
                self.route = route;
            }
        }
    }

    pub fn on_full(&mut self, route: Route, groups: usize) {
        let next = route.offset() % groups + 1;
        self.furthest = Some(self.furthest.map_or(next, |it| it.min(next)));
        if !self.allows(self.route) {
            self.route = Route::default();
        }
    }

    pub fn set_owing(&mut self, is_owing: bool, now_ms: u64) {
        self.owed_since_ms = is_owing.then(|| self.owed_since_ms.unwrap_or(now_ms));
    }

    /// Whatever is still owed has waited only since `since_ms`.
    pub fn owe_since(&mut self, since_ms: u64) {
        self.owed_since_ms = self.owed_since_ms.max(Some(since_ms));
    }

    pub fn check(&self) -> Result<(), Broken> {
        holds(self.allows(self.route), "a full group sends a phone no further than the next")?;
        let is_quick = self.failures < ROUTE_RETRIES.budget();
        holds(
            !is_quick || self.pause == Pause::default(),
            "a phone pauses only after many failures",
        )
    }

    pub fn allows(&self, route: Route) -> bool {
        self.furthest.is_none_or(|furthest| route.offset() <= furthest)
    }

    /// While records are owed, only their uploads choose the route and the pauses. A relay can have
    /// as many questions asked, answered or failed as it likes, by hanging up.
    fn is_steered_by(&self, is_upload: bool) -> bool {
        is_upload || self.owed_since_ms.is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_to_a_greetings_question_ends_a_records_pause_and_moves_no_route() {
        let mut routing = Routing::default();
        routing.set_owing(true, 0);
        (0..11).for_each(|_| routing.on_failure(routing.route(), true, 0));
        let route = routing.route();
        assert!(routing.pause() != Pause::default());
        routing.on_quorum(Route::default(), false);
        assert!(routing.pause() == Pause::default() && routing.route() == route);
    }
}
