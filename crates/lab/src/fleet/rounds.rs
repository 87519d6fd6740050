//! Waking many phones, a few hundred at a time, each until it has done all that it can.

use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::admission::Admission;
use super::shard::Shard;
use super::{Coverage, set_up_block};
use crate::script::Phone;

/// Visits at once in the whole fleet. Between these, it depends on how fast they finish.
const MIN_VISITS: u32 = 1024;
const MAX_VISITS_PER_RELAY: u32 = 1024;
/// Long enough for full batches, and so short that no phone takes its relay's silence for a failure.
const VISIT: Duration = Duration::from_secs(1);
/// What an opening waits for besides: two questions to the chain, and its funding to be final.
const OPENING_BLOCKS: u32 = 4;
/// Payees wake this many relays at a time. In a full mesh, payments share a trunk's updates only
/// if few trunks are in use.
const PAYEES_RELAYS: u16 = 8;
/// A dial holds three open files.
const MAX_VISITS_PER_PROCESS: u32 = 4096;
/// A phone whose wallet shows nothing new for this long goes back to sleep.
const PATIENCE: Duration = Duration::from_secs(5);
/// Each payer asks the chain about its funding, and one leader would answer millions singly.
const PAYERS_GATHERING: Duration = Duration::from_millis(50);
const CHECK_PAUSE: Duration = Duration::from_millis(100);

/// Who is woken in a round.
#[derive(Clone, Serialize, Deserialize)]
pub enum Guests {
    /// Those that have been given a coin, and have no channel yet.
    Opening,
    /// Those with a payment that is not saved yet.
    Paying,
    /// Those that are unfinished, and these payees.
    Draining(Vec<Phone>),
}

pub(super) struct Round {
    pub check_at: Instant,
    admission: Admission,
    /// The last is next.
    waiting: Vec<Phone>,
    /// With the time at which each is given up.
    visits: HashMap<Phone, Instant>,
    done: oneshot::Sender<()>,
}

impl Shard {
    /// Phones that are awake join the round, on a perfect link like the others.
    pub fn start_round(&mut self, guests: &Guests, done: oneshot::Sender<()>) {
        let share = self.common.share;
        let phones = self.phones().zip(&self.handsets);
        let chosen = phones.filter(|(_, handset)| match guests {
            Guests::Opening => !handset.opened && handset.is_unfinished(),
            Guests::Paying => handset.unsaved() > 0,
            Guests::Draining(_) => handset.is_unfinished(),
        });
        let mut waiting: BTreeSet<_> = chosen.map(|(phone, _)| phone).collect();
        if let Guests::Draining(phones) = guests {
            waiting.extend(phones.iter().filter(|&&phone| share.shard_of(phone) == self.index));
        }
        let awake: Vec<_> = self.air.covered().collect();
        awake.iter().for_each(|phone| _ = waiting.remove(phone));
        let mut waiting: Vec<_> = waiting.into_iter().rev().collect();
        if matches!(guests, Guests::Draining(_)) {
            let groups = self.common.world.relays.div_ceil(PAYEES_RELAYS);
            waiting.sort_by_key(|&phone| self.common.world.relay_of(phone).0 % groups);
        }
        self.air.gather_questions_for(match guests {
            Guests::Opening => set_up_block(&self.common.world),
            Guests::Paying => PAYERS_GATHERING,
            Guests::Draining(_) => Duration::ZERO,
        });
        let (check_at, visits, admission) =
            (Instant::now(), HashMap::new(), self.admission(guests));
        self.round = Some(Round { check_at, admission, waiting, visits, done });
        awake.into_iter().for_each(|phone| self.visit(phone));
    }

    fn admission(&self, guests: &Guests) -> Admission {
        let (world, share) = (&self.common.world, self.common.share);
        let own = |in_fleet: u32| {
            in_fleet.div_ceil(share.all).min(MAX_VISITS_PER_PROCESS.div_ceil(share.count)) as usize
        };
        let most = own(MAX_VISITS_PER_RELAY * u32::from(world.relays));
        match guests {
            Guests::Opening => {
                let least = own(MIN_VISITS.max(MAX_VISITS_PER_RELAY / 4 * u32::from(world.relays)));
                Admission::new(least..=most, VISIT + OPENING_BLOCKS * set_up_block(world))
            }
            _ => Admission::new(own(MIN_VISITS)..=most, VISIT),
        }
    }

    pub fn check_round(&mut self) {
        let (Some(round), now) = (&mut self.round, Instant::now()) else { return };
        round.check_at = now + CHECK_PAUSE;
        let given_up: Vec<_> = round.visits.extract_if(|_, until| *until <= now).collect();
        let next =
            (round.visits.len()..round.admission.places(now)).map_while(|_| round.waiting.pop());
        let next: Vec<_> = next.collect();
        given_up.into_iter().for_each(|(phone, _)| self.sleep(phone, false));
        next.into_iter().for_each(|phone| self.visit(phone));
        let is_over = |round: &mut Round| round.visits.is_empty() && round.waiting.is_empty();
        if let Some(round) = self.round.take_if(is_over) {
            self.air.gather_questions_for(Duration::ZERO);
            round.done.send(()).ok();
        }
    }

    fn visit(&mut self, phone: Phone) {
        if let Some(round) = &mut self.round {
            round.visits.insert(phone, Instant::now() + PATIENCE);
            for pay in std::mem::take(&mut self.handset(phone).held) {
                self.tap(pay);
            }
            self.end_purses(phone);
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
            round.admission.note_finished(Instant::now());
            round.check_at = round.check_at.min(Instant::now());
            self.sleep(phone, false);
        }
    }
}
