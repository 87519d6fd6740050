//! A stopwatch for each payment that an awake phone waits for. Nothing is decided by them.

use std::collections::{BTreeMap, VecDeque};
use std::mem;

use tallyfern_admin::{Holdup, Holdups, Traffic};
use tallyfern_wire::limits::MAX_BATCH;
use tallyfern_wire::tower::RequestId;
use tallyfern_wire::{ConnectionId, GroupId, PaymentHash};

use super::uploads::Uploads;

/// About a minute's.
const REMEMBERED_COMMITS: usize = 4096;
/// The recent figures cover from one to two of these.
const PERIOD_MS: u64 = 40_000;
/// A phone that leaves sooner has not given up, and its wait says nothing.
const GIVEN_UP_MS: u64 = 3000;
/// Each further watch of a session puts its next look off by 1 ms, so that a backlog costs no more.
const WATCHES_READ_EACH_TURN: u64 = 8;
/// Offers can come that are never answered.
const MAX_TIMED_OFFERS: usize = 2 * MAX_BATCH;

/// What a payment waits for now.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    Idle(Holdup),
    /// The answer to a message, which first waits for its commit. The number tells messages apart.
    Asked(Holdup, u64),
}

#[derive(Clone, Copy)]
pub(crate) enum Goal {
    Paid,
    Saved,
}

#[derive(Default)]
pub(crate) struct Stopwatches {
    sessions: BTreeMap<ConnectionId, Watches>,
    uploads: Uploads,
    commits: Commits,
    totals: Totals,
}

#[derive(Default)]
struct Watches {
    /// Runs from the hello until the phone has said all that it woke to say.
    opening: Option<Watch>,
    /// Its greeting has left without the height.
    has_height_late: bool,
    /// Such a phone has said all by then.
    opening_ends_ms: Option<u64>,
    /// By [`Goal`].
    payments: [BTreeMap<PaymentHash, Watch>; 2],
    next_look_ms: u64,
}

#[derive(Clone)]
struct Watch {
    stage: Stage,
    since_ms: u64,
    spent: Holdups,
}

impl Watch {
    fn new(holdup: Holdup, since_ms: u64) -> Self {
        Self { stage: Stage::Idle(holdup), since_ms, spent: Holdups::default() }
    }

    fn enter(&mut self, stage: Stage, commits: &Commits, now_ms: u64) {
        if stage != self.stage {
            self.lap(commits, now_ms);
            self.stage = stage;
        }
    }

    fn lap(&mut self, commits: &Commits, now_ms: u64) {
        let took_ms = now_ms.saturating_sub(self.since_ms);
        let (holdup, commit_ms) = match self.stage {
            Stage::Idle(holdup) => (holdup, 0),
            Stage::Asked(holdup, _) => (holdup, commits.took_ms(self.since_ms).min(took_ms)),
        };
        self.spent.add(Holdup::Commit, commit_ms);
        self.spent.add(holdup, took_ms - commit_ms);
        self.since_ms = now_ms;
    }
}

fn has_given_up(spent: &Holdups) -> bool {
    spent.iter().map(|(_, ms)| ms).sum::<u64>() >= GIVEN_UP_MS
}

/// For each commit, when its oldest turn was taken and when it came.
#[derive(Default)]
struct Commits(VecDeque<(u64, u64)>);

impl Commits {
    /// For ever, if that turn is not committed yet.
    fn took_ms(&self, turn_ms: u64) -> u64 {
        let later = self.0.partition_point(|&(oldest_ms, _)| oldest_ms <= turn_ms);
        let own = later.checked_sub(1).and_then(|at| self.0[at].1.checked_sub(turn_ms));
        own.unwrap_or(if later == self.0.len() { u64::MAX } else { 0 })
    }

    fn last_ms(&self) -> u64 {
        self.0.back().map_or(0, |(turn_ms, at_ms)| at_ms.saturating_sub(*turn_ms))
    }
}

#[derive(Default)]
struct Totals {
    all: Traffic,
    /// What `all` was when the last period began, and this one.
    marks: [Traffic; 2],
    period: u64,
}

impl Totals {
    fn at(&mut self, now_ms: u64) -> &mut Traffic {
        for _ in 0..(now_ms / PERIOD_MS).saturating_sub(self.period).min(2) {
            self.marks = [mem::take(&mut self.marks[1]), self.all.clone()];
        }
        self.period = self.period.max(now_ms / PERIOD_MS);
        &mut self.all
    }

    fn record(&mut self, goal: Goal, spent: &Holdups, now_ms: u64) {
        match goal {
            Goal::Paid => self.at(now_ms).paid.record(spent),
            Goal::Saved => self.at(now_ms).saved.record(spent),
        }
    }
}

impl Stopwatches {
    pub fn on_committed(&mut self, turn_ms: u64, now_ms: u64) {
        if self.commits.0.len() == REMEMBERED_COMMITS {
            self.commits.0.pop_front();
        }
        self.commits.0.push_back((turn_ms, now_ms));
    }

    /// The phone has called since `woke_ms`.
    pub fn on_let_in(&mut self, connection: ConnectionId, woke_ms: u64, now_ms: u64) {
        let mut opening = Watch::new(Holdup::Door, woke_ms);
        opening.enter(Stage::Idle(Holdup::Towers(None)), &self.commits, now_ms);
        self.sessions.insert(connection, Watches { opening: Some(opening), ..Watches::default() });
    }

    /// What a phone wakes to, and what it wakes with, has waited since its hello.
    pub fn start(&mut self, connection: ConnectionId, goal: Goal, hash: PaymentHash, now_ms: u64) {
        let Watches { opening, opening_ends_ms, payments, .. } =
            self.sessions.entry(connection).or_default();
        opening.take_if(|_| opening_ends_ms.is_some_and(|ms| ms < now_ms));
        let watches = &mut payments[goal as usize];
        if matches!(goal, Goal::Paid) || watches.len() < MAX_TIMED_OFFERS {
            let new = || opening.clone().unwrap_or(Watch::new(Holdup::Phone, now_ms));
            watches.entry(hash).or_insert_with(new);
        }
    }

    pub fn on_greeted_without_height(&mut self, connection: ConnectionId) {
        self.sessions.entry(connection).and_modify(|it| it.has_height_late = true);
    }

    /// Whether the phone has yet to say all that it woke to say.
    pub fn is_opening(&self, connection: ConnectionId) -> bool {
        self.sessions.get(&connection).is_some_and(|it| it.opening.is_some())
    }

    /// Whether each payment to that phone waits for the phone itself.
    pub fn awaits_only_phone(&self, connection: ConnectionId) -> bool {
        let watches = self.sessions.get(&connection).map(|it| &it.payments[Goal::Paid as usize]);
        let awaits_phone = |it: &Watch| match it.stage {
            Stage::Idle(holdup) => holdup == Holdup::Phone,
            Stage::Asked(holdup, _) => {
                holdup == Holdup::Phone && self.commits.took_ms(it.since_ms) < u64::MAX
            }
        };
        watches.is_some_and(|it| !it.is_empty() && it.values().all(awaits_phone))
    }

    pub fn on_upload(&mut self, ids: (ConnectionId, RequestId), to: (GroupId, usize), now_ms: u64) {
        if let Some(spent) = self.uploads.on_carried(ids, to, now_ms) {
            self.totals.at(now_ms).stored.record(&spent);
        }
    }

    pub fn on_tower_answer(&mut self, ids: (ConnectionId, RequestId), now_ms: u64) {
        if let Some(spent) = self.uploads.on_answer(ids, now_ms) {
            self.totals.at(now_ms).stored.record(&spent);
        }
    }

    /// For a payment to a phone that is awake already.
    pub fn on_letter(&mut self, connection: ConnectionId, hash: PaymentHash, now_ms: u64) {
        let letters =
            &mut self.sessions.entry(connection).or_default().payments[Goal::Paid as usize];
        letters.entry(hash).or_insert(Watch::new(Holdup::Phone, now_ms));
    }

    /// Whether the session has watches, and it is time to look at them.
    pub fn is_due(&self, connection: ConnectionId, now_ms: u64) -> bool {
        self.sessions.get(&connection).is_some_and(|it| it.next_look_ms <= now_ms)
    }

    /// A watch whose stage is `None` has nothing left to wait for. The phone answers within `answer_ms`.
    pub fn look(
        &mut self,
        connection: ConnectionId,
        (mut opening, answer_ms): (Option<Stage>, u64),
        stage: impl Fn(Goal, &PaymentHash) -> Option<Stage>,
        now_ms: u64,
    ) {
        let Some(watches) = self.sessions.get_mut(&connection) else { return };
        let goes_on = |watch: &mut Watch, stage: Option<Stage>| {
            stage.map(|stage| watch.enter(stage, &self.commits, now_ms)).is_some()
        };
        // What the phone could not offer without a height comes in its answer to that.
        if opening.is_none() && std::mem::take(&mut watches.has_height_late) {
            watches.opening_ends_ms = Some(now_ms + answer_ms);
        }
        if watches.opening_ends_ms.is_some_and(|ms| now_ms <= ms) {
            opening = opening.or(Some(Stage::Asked(Holdup::Phone, 0)));
        }
        watches.opening.take_if(|watch| !goes_on(watch, opening));
        for goal in [Goal::Paid, Goal::Saved] {
            watches.payments[goal as usize].retain(|hash, watch| goes_on(watch, stage(goal, hash)));
        }
        let count = watches.payments.iter().map(BTreeMap::len).sum::<usize>() as u64;
        watches.next_look_ms = now_ms + count.saturating_sub(WATCHES_READ_EACH_TURN);
        if count == 0 && watches.opening.is_none() {
            self.sessions.remove(&connection);
        }
    }

    /// The news has yet to be committed, which should take as long as it last did.
    pub fn stop(&mut self, connection: ConnectionId, goal: Goal, hash: PaymentHash, now_ms: u64) {
        if let Some(mut watch) = self.take(connection, goal, hash) {
            watch.lap(&self.commits, now_ms);
            watch.spent.add(Holdup::Commit, self.commits.last_ms());
            self.totals.record(goal, &watch.spent, now_ms);
        }
    }

    pub fn on_rejected(&mut self, connection: ConnectionId, hash: PaymentHash) {
        self.take(connection, Goal::Saved, hash);
    }

    pub fn on_put_aside(&mut self, connection: ConnectionId, hash: PaymentHash) {
        self.take(connection, Goal::Paid, hash);
    }

    fn take(&mut self, connection: ConnectionId, goal: Goal, hash: PaymentHash) -> Option<Watch> {
        self.sessions.get_mut(&connection)?.payments[goal as usize].remove(&hash)
    }

    /// The longest waits are those that never end, so they must count too.
    pub fn on_gone(&mut self, connection: ConnectionId, now_ms: u64) {
        for spent in self.uploads.on_gone(connection, now_ms).filter(has_given_up) {
            self.totals.at(now_ms).stored.record(&spent);
        }
        let Some(Watches { payments, .. }) = self.sessions.remove(&connection) else { return };
        for (goal, watches) in [Goal::Paid, Goal::Saved].into_iter().zip(payments) {
            for mut watch in watches.into_values() {
                watch.lap(&self.commits, now_ms);
                if has_given_up(&watch.spent) {
                    self.totals.record(goal, &watch.spent, now_ms);
                }
            }
        }
    }

    pub fn traffic(&self) -> &Traffic {
        &self.totals.all
    }

    pub fn recent_traffic(&self, now_ms: u64) -> Traffic {
        let Totals { all, marks, period } = &self.totals;
        let periods_since = (now_ms / PERIOD_MS).saturating_sub(*period);
        all.since(marks.get(periods_since as usize).unwrap_or(all))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PHONE: ConnectionId = ConnectionId(1);
    const HASH: PaymentHash = PaymentHash([1; 32]);

    fn asked_at_100() -> Stopwatches {
        let mut watches = Stopwatches::default();
        watches.on_let_in(PHONE, 0, 70);
        watches.start(PHONE, Goal::Paid, HASH, 70);
        watches.look(PHONE, (None, 0), |_, _| Some(Stage::Asked(Holdup::Phone, 0)), 100);
        watches
    }

    fn steps_ms(traffic: &Traffic) -> [u64; 6] {
        Holdup::STEPS.map(|step| traffic.paid.mean_ms(step))
    }

    #[test]
    fn a_stalled_commit_is_not_put_down_to_the_phone() {
        let mut watches = asked_at_100();
        watches.on_committed(90, 1100);
        watches.on_committed(1200, 1210);
        watches.stop(PHONE, Goal::Paid, HASH, 1400);
        assert_eq!(steps_ms(watches.traffic()), [70, 1010, 0, 30, 0, 300]);
        assert_eq!(watches.traffic().paid.latencies().sum_ms, 1410);
    }

    #[test]
    fn a_phone_that_gives_up_counts_and_is_recent_for_about_a_minute() {
        let [mut brief, mut patient] = [asked_at_100(), asked_at_100()];
        brief.on_gone(PHONE, 2000);
        patient.on_gone(PHONE, 25_000);
        assert_eq!(brief.traffic().paid.latencies().count(), 0);
        assert_eq!(steps_ms(patient.traffic()), [70, 24_900, 0, 30, 0, 0]);
        let recent = |now_ms| patient.recent_traffic(now_ms).paid.latencies().count();
        assert_eq!([25_000, 79_000, 80_000].map(recent), [1, 1, 0]);
    }
}
