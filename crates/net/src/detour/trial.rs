//! Choosing the way of a link that is down or slow, by a handshake down each way at once.

use std::future::pending;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep, timeout};

use super::silences::Silences;
use super::{Stopwatch, Way};
use crate::dial::{Answered, shake_hands};
use crate::timers::next_beat;
use crate::{Dial, Switchboard};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Between trials that find nothing better. It doubles, as the server may be busy or dead.
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(8);
const LONGEST_PAUSE_WITH_NO_LINK: Duration = Duration::from_secs(2);
/// A detour that works is compared with the direct way this often.
const RETURN_AFTER: Duration = Duration::from_secs(10);
/// Ways whose answers are this close are alike.
const ALIKE: Duration = Duration::from_millis(100);
/// The server that has answered waits only so long for the dialler's first record.
const LONGEST_GRACE: Duration = Duration::from_secs(1);
/// A trial is up to five handshakes, and a shortage of CPU makes every link slow at once. So only
/// this many of a switchboard's links are on trial, or in the pause after one that found nothing.
pub const TRIAL_PLACES: usize = 8;

/// For one kept link. With no ferry there is only one way, and no method returns.
pub struct Trials<'a> {
    switchboard: &'a Switchboard,
    dial: &'a Dial,
    silences: Silences,
}

impl<'a> Trials<'a> {
    pub fn new(switchboard: &'a Switchboard, dial: &'a Dial) -> Self {
        Self { switchboard, dial, silences: Silences::default() }
    }

    /// The link has ended. Gives what is to follow it, which is `better` unless that is shunned.
    pub async fn after_link(
        &mut self,
        (way, stopwatch): (Way, &Stopwatch),
        better: Option<Answered>,
    ) -> Option<Answered> {
        if self.is_silent(stopwatch) || (stopwatch.is_unanswered() && self.is_slow(stopwatch)) {
            self.silences.note(way);
        }
        let next = better.as_ref().map_or(Way::default(), |it| it.way);
        if self.is_shunned(next) { self.run(way).await.or(better) } else { better }
    }

    fn is_shunned(&self, way: Way) -> bool {
        self.silences.shunned().contains(&way)
    }

    /// For a link that is down.
    pub async fn any_way(&self) -> Answered {
        let mut pause = FIRST_PAUSE;
        sleep(pause).await;
        loop {
            let _place = self.switchboard.trial_place().await;
            if let Some(answered) = self.run(Way::default()).await {
                return answered;
            }
            pause = LONGEST_PAUSE_WITH_NO_LINK.min(2 * pause);
            sleep(pause).await;
        }
    }

    pub async fn better_way(&self, present: Way, stopwatch: &Stopwatch) -> Answered {
        let (mut pause, mut tried) = (FIRST_PAUSE, Instant::now());
        let mut kept_place = None;
        loop {
            // A sound link can turn out slow or silent only after its next ping.
            let is_sound = present.is_direct() && pause == FIRST_PAUSE && !stopwatch.is_slow();
            if is_sound && kept_place.is_none() && !stopwatch.is_running() {
                stopwatch.next_ping().await;
            }
            next_beat(self.switchboard.epoch(), LOOK_EVERY).await;
            let is_slow = self.is_slow(stopwatch);
            if !is_slow {
                pause = FIRST_PAUSE.max(pause.saturating_sub(LOOK_EVERY));
            }
            if tried.elapsed() < pause {
                continue;
            }
            drop(kept_place.take());
            let may_return = !present.is_direct() && tried.elapsed() >= RETURN_AFTER;
            if may_return || is_slow {
                let place = self.switchboard.trial_place().await;
                let is_slow = self.is_slow(stopwatch);
                if !may_return && !is_slow {
                    continue;
                }
                let is_better = |it: &Answered| {
                    it.way != present && (is_slow || it.way.is_direct())
                        || self.is_silent(stopwatch)
                };
                if let Some(better) = self.run(present).await.filter(is_better) {
                    return better;
                }
                (pause, tried) = (LONGEST_PAUSE.min(2 * pause), Instant::now());
                kept_place = Some(place);
            }
        }
    }

    /// An answer may be waiting behind the owner's own backlog.
    fn is_slow(&self, stopwatch: &Stopwatch) -> bool {
        stopwatch.is_slow() && !self.switchboard.is_backed_up() || self.is_silent(stopwatch)
    }

    /// A server that was only busy shows life on its links before it answers a new one.
    fn is_silent(&self, stopwatch: &Stopwatch) -> bool {
        let is_overdue = |keep_alive: Duration| stopwatch.silence() > 2 * keep_alive;
        stopwatch.is_running()
            && self.dial.limits.keep_alive.is_some_and(is_overdue)
            && !self.switchboard.is_backed_up()
    }

    /// A detour must be twice as quick as the `present` way. The direct way need only be alike.
    async fn run(&self, present: Way) -> Option<Answered> {
        let Some(ferry) = self.switchboard.ferry() else { return pending().await };
        let (began, has_followers) = (Instant::now(), self.dial.addresses.len() > 1);
        let attempt = |(through, may_be_carried): (Option<usize>, bool)| {
            shake_hands(
                self.dial,
                self.switchboard,
                through,
                may_be_carried.then_some(Duration::ZERO),
            )
        };
        let own_ways = [(None, false)].into_iter().chain(has_followers.then_some((None, true)));
        let ways = own_ways.chain(ferry.others().map(|other| (Some(other), has_followers)));
        let ways = ways.take(if ferry.is_jammed() { 1 } else { usize::MAX });
        let mut attempts: FuturesUnordered<_> = ways.map(attempt).collect();
        let mut best = loop {
            if let Ok(answered) = attempts.next().await? {
                break answered;
            }
        };
        let (took, answered_at) = (began.elapsed(), Instant::now());
        // The server may have begun to accept just after it refused.
        attempts.push(attempt((None, false)));
        while !best.way.is_direct() || self.is_shunned(best.way) {
            let grace = match best.way {
                way if self.is_shunned(way) => LONGEST_GRACE,
                way if way == present => ALIKE,
                _ => LONGEST_GRACE.min(took + ALIKE),
            };
            match timeout(grace.saturating_sub(answered_at.elapsed()), attempts.next()).await {
                Ok(Some(Ok(next))) if self.is_shunned(next.way) => {}
                Ok(Some(Ok(next))) if self.is_shunned(best.way) => best = next,
                Ok(Some(Ok(next))) if next.way.is_direct() || next.way == present => best = next,
                Ok(Some(_)) => {}
                Ok(None) | Err(_) => break,
            }
        }
        Some(best)
    }
}
