//! Waking many phones, a few hundred at a time, each until it has done all that it can.

use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant};

use tokio::sync::oneshot;

use super::Coverage;
use super::shard::Shard;
use crate::script::Phone;

/// In the whole fleet. A dial holds three open files, and a listener takes 1,024 hellos at once.
const MAX_VISITS: u32 = 1024;
/// A phone whose wallet shows nothing new for this long goes back to sleep.
const PATIENCE: Duration = Duration::from_secs(5);
const CHECK_PAUSE: Duration = Duration::from_millis(100);

pub(super) struct Round {
    pub check_at: Instant,
    waiting: BTreeSet<Phone>,
    /// With the time at which each is given up.
    visits: HashMap<Phone, Instant>,
    done: oneshot::Sender<()>,
}

impl Shard {
    /// Phones that are awake join the round, on a perfect link like the others.
    pub fn start_round(&mut self, mut waiting: BTreeSet<Phone>, done: oneshot::Sender<()>) {
        let awake: Vec<_> = self.air.covered().collect();
        awake.iter().for_each(|phone| _ = waiting.remove(phone));
        self.round =
            Some(Round { check_at: Instant::now(), waiting, visits: HashMap::new(), done });
        awake.into_iter().for_each(|phone| self.visit(phone));
    }

    pub fn check_round(&mut self) {
        let (Some(round), now) = (&mut self.round, Instant::now()) else { return };
        round.check_at = now + CHECK_PAUSE;
        let given_up: Vec<_> = round.visits.extract_if(|_, until| *until <= now).collect();
        let room = MAX_VISITS.div_ceil(self.common.shards) as usize;
        let next = (round.visits.len()..room).map_while(|_| round.waiting.pop_first());
        let next: Vec<_> = next.collect();
        given_up.into_iter().for_each(|(phone, _)| self.sleep(phone, false));
        next.into_iter().for_each(|phone| self.visit(phone));
        let is_over = |round: &mut Round| round.visits.is_empty() && round.waiting.is_empty();
        if let Some(round) = self.round.take_if(is_over) {
            round.done.send(()).ok();
        }
    }

    fn visit(&mut self, phone: Phone) {
        if let Some(round) = &mut self.round {
            round.visits.insert(phone, Instant::now() + PATIENCE);
            self.wake(phone, Coverage::default());
        }
    }

    pub fn prolong_visit(&mut self, phone: Phone) {
        if let Some(until) = self.round.as_mut().and_then(|round| round.visits.get_mut(&phone)) {
            *until = Instant::now() + PATIENCE;
        }
    }

    pub fn end_visit_if_synced(&mut self, phone: Phone) {
        let visiting = self.round.as_ref().is_some_and(|round| round.visits.contains_key(&phone));
        if visiting
            && self.wallet(phone).is_synced()
            // With a closed channel, a wallet is synced before its relay has answered for these.
            && self.wallet(phone).balance().pending == 0
            && let Some(round) = &mut self.round
        {
            round.visits.remove(&phone);
            round.check_at = round.check_at.min(Instant::now());
            self.sleep(phone, false);
        }
    }
}
