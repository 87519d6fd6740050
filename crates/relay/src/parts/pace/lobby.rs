//! The members whose hellos wait, and what they are told meanwhile.
//!
//! A greeting costs nearly as much as a claim, so an overloaded relay cannot give one to every phone
//! that wakes. But a phone that hears nothing keeps dialling all three replicas, which costs more still.
//!
//! A phone whose towers are out waits *aside*, with no place in the line. Once greeted, it would dial them.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::phone::{LONGEST_BUSY_MS, ToPhone};
use tallyfern_wire::{ConnectionId, Height, PhoneId, codec};

use super::line::{Arrival, FAR, Line, Place, place};
use crate::effects::{Effects, Timer};
use crate::parts::towers::Need;
use crate::timing::{BUSY_AHEAD_MS, COME_BACK_MS, FIRST_WAIT_MS, REDIAL_MS};

/// Under half of a listener's seats, so that a payee in mid-claim always finds one.
const MAX_CALLS: usize = 8000;

pub(crate) struct Call {
    pub connection: ConnectionId,
    pub hello: Vec<u8>,
    /// Its generation and attempt. Only a phone's last hello waits, as it would displace the rest (R26).
    pub order: (Option<u64>, u64),
    pub deadline: Height,
    /// `None` if it goes in whether or not its towers answer.
    pub need: Option<Need>,
}

#[derive(Default)]
pub(super) struct Lobby {
    waits: BTreeMap<PhoneId, Wait>,
    callers: BTreeMap<ConnectionId, PhoneId>,
    places: BTreeSet<Place>,
    aside: BTreeMap<Arrival, (ConnectionId, Need)>,
    by_due: BTreeSet<(u64, PhoneId)>,
}

/// It outlasts a connection, so that a phone that dials again keeps its place.
struct Wait {
    arrival: Arrival,
    /// When the phone is next told to wait. If it has no call then, it is forgotten.
    due_ms: u64,
    call: Option<Call>,
    has_hung_up: bool,
    /// It is that of a session which has broken.
    is_kept: bool,
}

impl Wait {
    fn place_of(&self, call: &Call) -> Place {
        place(call.deadline, self.arrival, call.connection)
    }
}

fn turn_away(connection: ConnectionId, effects: &mut Effects) {
    // A prime stride spreads the returns of phones that came together.
    let spread_ms = connection.0.wrapping_mul(3821) % u64::from(COME_BACK_MS.1 - COME_BACK_MS.0);
    let come_back = ToPhone::ComeBack(COME_BACK_MS.0 + spread_ms as u16);
    effects.send_at_once(connection, codec::encode(&come_back));
    effects.close_at_once(connection);
}

impl Lobby {
    pub fn count(&self) -> usize {
        self.callers.len()
    }

    pub fn has_call_of(&self, phone: &PhoneId) -> bool {
        self.waits.get(phone).is_some_and(|wait| wait.call.is_some())
    }

    /// Those in line or told to come back, and since when each waits.
    pub fn waiting(&self) -> impl Iterator<Item = (PhoneId, u64)> {
        let waits = self.waits.iter().filter(|(_, wait)| !wait.has_hung_up);
        waits.map(|(&phone, wait)| (phone, wait.arrival.0))
    }

    /// Until the phone has had time to dial again, unless it waits already.
    pub fn keep_place(&mut self, phone: PhoneId, arrival: Arrival, now_ms: u64) {
        if let Entry::Vacant(place) = self.waits.entry(phone) {
            let due_ms = now_ms + REDIAL_MS;
            place.insert(Wait { arrival, due_ms, call: None, has_hung_up: true, is_kept: true });
            self.by_due.insert((due_ms, phone));
        }
    }

    pub fn has_kept_place(&self, phone: &PhoneId) -> bool {
        self.waits.get(phone).is_some_and(|wait| wait.is_kept)
    }

    /// The phone is told at `tell_at_ms`, if it still waits. A full lobby turns its least urgent away.
    pub fn enter(
        &mut self,
        (phone, call): (PhoneId, Call),
        (now_ms, tell_at_ms): (u64, u64),
        line: &mut Line,
        effects: &mut Effects,
    ) {
        let wait = self.waits.entry(phone).or_insert_with(|| Wait {
            arrival: line.next_arrival(now_ms),
            due_ms: now_ms,
            call: None,
            has_hung_up: false,
            is_kept: false,
        });
        if wait.call.as_ref().is_some_and(|waiting| waiting.order >= call.order) {
            return turn_away(call.connection, effects);
        }
        wait.has_hung_up = false;
        self.unseat(phone, line).inspect(|earlier| turn_away(earlier.connection, effects));
        self.seat(phone, call, line);
        self.set_due(phone, tell_at_ms);
        if let Some(&(.., last)) = self.places.last().filter(|_| self.places.len() > MAX_CALLS) {
            let last = self.aside.values().next_back().map_or(last, |it| it.0);
            let phone = self.callers[&last];
            self.unseat(phone, line);
            self.set_due(phone, now_ms + REDIAL_MS);
            turn_away(last, effects);
        }
    }

    /// A letter or an outcome has come that may be more urgent than the phone's other business.
    pub fn hasten(&mut self, phone: PhoneId, deadline: Height, line: &mut Line) {
        if let Some(call) = self.unseat(phone, line) {
            self.seat(phone, Call { deadline: call.deadline.min(deadline), ..call }, line);
        }
    }

    pub fn need_of(&self, connection: ConnectionId) -> Option<Need> {
        let call = self.waits.get(self.callers.get(&connection)?)?.call.as_ref()?;
        call.need.filter(|_| call.deadline >= FAR)
    }

    /// For a caller that has just left the line.
    pub fn set_aside(&mut self, connection: ConnectionId, need: Need) {
        self.aside.insert(self.waits[&self.callers[&connection]].arrival, (connection, need));
    }

    /// In order of arrival, each with its time.
    pub fn aside(&self) -> impl Iterator<Item = (u64, ConnectionId, Need)> {
        self.aside.iter().map(|(arrival, &(connection, need))| (arrival.0, connection, need))
    }

    /// Gives it its old place in the line, and what it is to `need` from now on.
    pub fn bring_back(&mut self, connection: ConnectionId, need: Option<Need>, line: &mut Line) {
        if let Some((phone, call)) = self.take(connection, line) {
            self.seat(phone, Call { need, ..call }, line);
        }
    }

    pub fn take(&mut self, connection: ConnectionId, line: &mut Line) -> Option<(PhoneId, Call)> {
        let phone = *self.callers.get(&connection)?;
        Some((phone, self.unseat(phone, line)?))
    }

    /// For a phone with no call.
    pub fn forget(&mut self, phone: PhoneId) -> Option<Arrival> {
        let wait = self.waits.remove(&phone)?;
        self.by_due.remove(&(wait.due_ms, phone));
        Some(wait.arrival)
    }

    pub fn on_gone(&mut self, connection: ConnectionId, now_ms: u64, line: &mut Line) {
        if let Some((phone, _)) = self.take(connection, line) {
            self.wait(phone).has_hung_up = true;
            self.set_due(phone, now_ms + REDIAL_MS);
        }
    }

    /// Tells callers to wait, before their patience ends.
    pub fn tend(&mut self, now_ms: u64, effects: &mut Effects) {
        while let Some(&(due_ms, phone)) = self.by_due.first()
            && effects.is_due(due_ms, Timer::Line)
        {
            let Wait { arrival: (since_ms, _), call: Some(Call { connection, .. }), .. } =
                *self.wait(phone)
            else {
                self.forget(phone);
                continue;
            };
            let is_new = now_ms < since_ms + u64::from(FIRST_WAIT_MS) - BUSY_AHEAD_MS;
            let wait_ms = if is_new { FIRST_WAIT_MS } else { LONGEST_BUSY_MS };
            effects.send_at_once(connection, codec::encode(&ToPhone::Busy(wait_ms)));
            self.set_due(phone, now_ms + u64::from(wait_ms) - BUSY_AHEAD_MS);
        }
    }

    fn wait(&mut self, phone: PhoneId) -> &mut Wait {
        self.waits.get_mut(&phone).expect("the caller has seen the wait")
    }

    fn set_due(&mut self, phone: PhoneId, due_ms: u64) {
        let earlier_ms = std::mem::replace(&mut self.wait(phone).due_ms, due_ms);
        self.by_due.remove(&(earlier_ms, phone));
        self.by_due.insert((due_ms, phone));
    }

    fn seat(&mut self, phone: PhoneId, call: Call, line: &mut Line) {
        self.callers.insert(call.connection, phone);
        let wait = self.wait(phone);
        let place = wait.place_of(&call);
        line.add_hello(place, call.deadline);
        wait.call = Some(call);
        self.places.insert(place);
    }

    fn unseat(&mut self, phone: PhoneId, line: &mut Line) -> Option<Call> {
        let wait = self.waits.get_mut(&phone)?;
        let call = wait.call.take()?;
        line.leave(wait.place_of(&call));
        self.aside.remove(&wait.arrival);
        self.places.remove(&wait.place_of(&call));
        self.callers.remove(&call.connection);
        Some(call)
    }
}

#[cfg(test)]
mod tests {
    use tallyfern_wire::crypto::DhPublic;

    use super::super::LAST;
    use super::*;
    use crate::io::Output;

    #[derive(Default)]
    struct Bench(Lobby, Line, Effects);

    impl Bench {
        fn call(&mut self, phone: u16, (connection, attempt): (u64, u64), deadline: Height) {
            let (connection, order) = (ConnectionId(connection), (None, attempt));
            let call = Call { connection, hello: Vec::new(), order, deadline, need: None };
            self.0.enter((key(phone), call), (0, 0), &mut self.1, &mut self.2);
        }

        fn told_at(&mut self, now_ms: u64) -> Vec<(u64, ToPhone)> {
            self.2.set_time(now_ms);
            self.0.tend(now_ms, &mut self.2);
            let told = |output| match output {
                Output::Send { connection, bytes } => {
                    Some((connection.0, codec::decode(&bytes).ok()?))
                }
                _ => None,
            };
            self.2
                .end_turn(Default::default(), false)
                .at_once
                .into_iter()
                .filter_map(told)
                .collect()
        }

        fn turned_away(&mut self) -> Vec<u64> {
            let told = self.told_at(0).into_iter();
            told.filter(|it| matches!(it.1, ToPhone::ComeBack(_))).map(|it| it.0).collect()
        }

        fn first(&self) -> u64 {
            self.1.first().unwrap().2.0
        }
    }

    fn key(phone: u16) -> PhoneId {
        DhPublic(std::array::from_fn(|at| phone.to_le_bytes()[at % 2]))
    }

    #[test]
    fn a_caller_is_told_again_before_its_patience_ends_and_ever_more_rarely() {
        let mut bench = Bench::default();
        bench.call(0, (0, 0), LAST);
        let told =
            (0..60).filter_map(|second| Some((second, bench.told_at(second * 1000).pop()?.1)));
        let wanted = [(0, 10_000), (8, 20_000), (26, 20_000), (44, 20_000)];
        assert!(told.eq(wanted.map(|(second, ms)| (second, ToPhone::Busy(ms)))));
    }

    #[test]
    fn a_phone_has_one_seat_and_a_replayed_hello_does_not_take_it() {
        let mut bench = Bench::default();
        [(1, 7), (2, 6), (3, 7), (4, 8)].into_iter().for_each(|dial| bench.call(0, dial, 100));
        assert_eq!((bench.turned_away(), bench.first()), (vec![2, 3, 1], 4));
    }

    #[test]
    fn a_full_lobby_turns_away_the_least_urgent_who_still_count_as_waiting() {
        let mut bench = Bench::default();
        bench.call(0, (0, 0), LAST);
        (1..=MAX_CALLS as u16).for_each(|phone| bench.call(phone, (phone.into(), 0), 500));
        bench.call(9000, (9000, 0), 600);
        assert_eq!(bench.turned_away(), [0, 9000]);
        assert_eq!(bench.0.waiting().count(), MAX_CALLS + 2);
        bench.told_at(REDIAL_MS);
        assert_eq!(bench.0.waiting().count(), MAX_CALLS);
    }

    #[test]
    fn a_place_outlasts_its_connection_and_a_new_letter_moves_it_up() {
        let mut bench = Bench::default();
        (0..3).for_each(|phone| bench.call(phone, (phone.into(), 0), LAST));
        bench.0.on_gone(ConnectionId(0), 0, &mut bench.1);
        assert_eq!((bench.first(), bench.0.waiting().count()), (1, 2));
        bench.call(0, (3, 1), LAST);
        assert_eq!(bench.first(), 3);
        bench.0.hasten(key(2), 500, &mut bench.1);
        assert_eq!(bench.first(), 2);
    }
}
