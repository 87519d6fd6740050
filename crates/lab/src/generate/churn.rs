//! Who is awake when.

use rand::Rng;
use rand::seq::{IndexedRandom, index};
use rand_chacha::ChaCha8Rng;

use super::{Agenda, FaultKind, Options, Stream, ms, random};
use crate::script::{Disk, Event, Millis, Phone};

/// An ordinary phone is awake for one part in this many: three minutes an hour.
const CYCLE_PARTS: Millis = 20;
const TRADER_STAY_MS: std::ops::Range<Millis> = 60_000..180_000;
const TRADER_NAP_MS: std::ops::Range<Millis> = 2000..8000;
/// Phones that were awake before the script began connect over at most this time, not all at once.
const MAX_RAMP_MS: Millis = 30_000;
/// Replays and phone faults come this soon after a wake, while there is still work to disturb.
const DISTURB_MS: Millis = 3000;
const MAX_CUT_FRAMES: u32 = 12;

enum Step {
    Wake { phone: Phone, stay_ms: Millis },
    Sleep { phone: Phone, silent: bool },
    IfAwake(Phone, Event),
}

/// A phone that is asleep at the start and wakes during the script.
pub struct Waker {
    pub phone: Phone,
    /// How long payments have been piling up for it at the start.
    pub asleep_ms: Millis,
}

pub struct Churn<'a> {
    options: &'a Options,
    rng: ChaCha8Rng,
    cycle_ms: Millis,
    /// By phone: where in the cycle it wakes.
    phases_ms: Vec<Millis>,
    /// The ordinary phones in the order in which they wake.
    ring: Vec<Phone>,
    /// Wakes taken from the ring so far.
    turns: usize,
    agenda: Agenda<Step>,
    faults: Vec<FaultKind>,
    /// The ordinary phones that are awake, and by phone its place among them.
    awake: Vec<Phone>,
    places: Vec<Option<u32>>,
    /// In order, with when the script wakes each in its first seconds.
    awake_before: Vec<(Phone, Millis)>,
    pub wakers: Vec<Waker>,
    pub storm: Vec<(Phone, Millis)>,
    /// The same, in order of time.
    storm_wakes: Vec<(Millis, Phone)>,
}

impl<'a> Churn<'a> {
    pub fn new(options: &'a Options) -> Self {
        let mut rng = random(options, Stream::Churn);
        let cycle_ms = ms(options.cycle_s);
        let phases_ms: Vec<_> =
            (0..options.phones).map(|_| rng.random_range(0..cycle_ms)).collect();
        let mut ring: Vec<Phone> = (options.trader_count()..options.phones).collect();
        ring.sort_by_key(|&phone| phases_ms[phone as usize]);
        use FaultKind::*;
        let mut churn = Self {
            options,
            rng,
            cycle_ms,
            phases_ms,
            ring,
            turns: 0,
            agenda: Agenda::new(),
            faults: options.faults_among(&[Cut, Silent, Restart, LostPhone]),
            awake: Vec::new(),
            places: vec![None; options.phones as usize],
            awake_before: Vec::new(),
            wakers: Vec::new(),
            storm: Vec::new(),
            storm_wakes: Vec::new(),
        };
        churn.plan_storm();
        churn.start_in_steady_state();
        churn
    }

    fn plan_storm(&mut self) {
        let options = self.options;
        let from_t = options.storm_at_s.map_or(ms(options.seconds) / 4, ms);
        let end_t = ms(options.seconds);
        let length_ms = match options.storm_is_cut_off {
            true => ms(options.storm_s),
            false => ms(options.storm_s).min(end_t - from_t),
        };
        let chosen = index::sample(&mut self.rng, self.ring.len(), options.storm_phones as usize);
        for (count, at) in chosen.into_iter().enumerate() {
            let peak_ms = length_ms / 10;
            let span_ms = if count % 2 == 0 { 0..peak_ms } else { peak_ms..length_ms };
            let (phone, t) = (self.ring[at], from_t + self.rng.random_range(span_ms));
            let stay_ms = self.draw_stay_ms();
            if t < end_t {
                self.agenda.add(t, Step::Wake { phone, stay_ms });
                self.storm.push((phone, t));
                self.storm_wakes.push((t, phone));
            }
        }
        self.storm.sort_unstable();
        self.storm_wakes.sort_unstable();
    }

    fn start_in_steady_state(&mut self) {
        for phone in 0..self.options.trader_count() {
            let stay_ms = self.rng.random_range(TRADER_NAP_MS.end..TRADER_STAY_MS.end);
            self.agenda.add(0, Step::Wake { phone, stay_ms });
        }
        let end_t = ms(self.options.seconds);
        for phone in self.options.trader_count()..self.options.phones {
            let next_wake_t = self.phases_ms[phone as usize];
            let slept_t = next_wake_t - self.cycle_ms + self.draw_stay_ms();
            if slept_t > 0 {
                let t = self.rng.random_range(0..MAX_RAMP_MS.min(end_t / 10).min(slept_t));
                self.agenda.add(t, Step::Wake { phone, stay_ms: slept_t - t });
                self.awake_before.push((phone, t));
            } else if next_wake_t < end_t || self.storm_t(phone).is_some() {
                self.wakers.push(Waker { phone, asleep_ms: -slept_t });
            }
        }
    }

    fn storm_t(&self, phone: Phone) -> Option<Millis> {
        wake_t(&self.storm, phone)
    }

    fn draw_stay_ms(&mut self) -> Millis {
        let mean_ms = self.cycle_ms / CYCLE_PARTS;
        self.rng.random_range(mean_ms / 2..mean_ms * 3 / 2)
    }

    /// The phone and the time of the ring's `turn`th wake.
    fn turn(&self, turn: usize) -> (Phone, Millis) {
        let phone = self.ring[turn % self.ring.len()];
        (phone, (turn / self.ring.len()) as Millis * self.cycle_ms + self.phases_ms[phone as usize])
    }

    pub fn pop_due(&mut self, t: Millis) -> Option<Event> {
        while let (phone, wake_t) = self.turn(self.turns)
            && wake_t <= t
        {
            self.turns += 1;
            let stay_ms = self.draw_stay_ms();
            self.agenda.add(wake_t, Step::Wake { phone, stay_ms });
        }
        loop {
            match self.agenda.pop_due(t)? {
                Step::Wake { phone, .. } if self.is_awake(phone) => {}
                Step::Wake { phone, stay_ms } => return Some(self.wake(phone, t, stay_ms)),
                Step::Sleep { phone, silent } => {
                    self.sleep(phone, t);
                    return Some(Event::Sleep { phone, silent });
                }
                Step::IfAwake(phone, event) if self.is_awake(phone) => return Some(event),
                Step::IfAwake(..) => {}
            }
        }
    }

    fn is_trader(&self, phone: Phone) -> bool {
        phone < self.options.trader_count()
    }

    fn is_awake(&self, phone: Phone) -> bool {
        self.places[phone as usize].is_some()
    }

    fn wake(&mut self, phone: Phone, t: Millis, stay_ms: Millis) -> Event {
        self.places[phone as usize] = Some(self.awake.len() as u32);
        if !self.is_trader(phone) {
            self.awake.push(phone);
        }
        let soon_t = t + self.rng.random_range(0..=stay_ms.min(DISTURB_MS));
        let mut soon = |event| self.agenda.add(soon_t, Step::IfAwake(phone, event));
        if self.rng.random_bool(self.options.replay_share) {
            soon(Event::Replay { phone });
        }
        let wake = |cut_after| Event::wake(phone, None, cut_after);
        let fault = self.faults.choose(&mut self.rng).copied();
        let fault = fault.filter(|_| self.rng.random_bool(self.options.phone_fault_share));
        let mut cut_after = None;
        match fault {
            Some(FaultKind::Cut) => {
                cut_after = Some(self.rng.random_range(1..=MAX_CUT_FRAMES));
                soon(wake(None));
            }
            Some(FaultKind::Restart) => soon(Event::Restart { phone, disk: Disk::Kept }),
            Some(FaultKind::LostPhone) => soon(Event::Restart { phone, disk: Disk::Empty }),
            _ => {}
        }
        let silent = fault == Some(FaultKind::Silent);
        self.agenda.add(t + stay_ms, Step::Sleep { phone, silent });
        wake(cut_after)
    }

    fn sleep(&mut self, phone: Phone, t: Millis) {
        let place = self.places[phone as usize].take().expect("each wake plans one sleep");
        if self.is_trader(phone) {
            let stay_ms = self.rng.random_range(TRADER_STAY_MS);
            let nap_ms = self.rng.random_range(TRADER_NAP_MS);
            self.agenda.add(t + nap_ms, Step::Wake { phone, stay_ms });
            return;
        }
        self.awake.swap_remove(place as usize);
        if let Some(&moved) = self.awake.get(place as usize) {
            self.places[moved as usize] = Some(place);
        }
    }

    pub fn any_ordinary(&self, rng: &mut impl Rng) -> Phone {
        rng.random_range(self.options.trader_count()..self.options.phones)
    }

    pub fn any_awake(&self, rng: &mut impl Rng) -> Option<Phone> {
        self.awake.choose(rng).copied()
    }

    /// One of the phones that wake in about `within_ms` from `t`, or else the very next.
    pub fn any_about_to_wake(&self, t: Millis, within_ms: Millis, rng: &mut impl Rng) -> Phone {
        let until = |t| self.storm_wakes.partition_point(|&(wake_t, _)| wake_t <= t);
        let in_storm = &self.storm_wakes[until(t)..until(t + within_ms)];
        let everyday = (self.ring.len() as Millis * within_ms / self.cycle_ms) as usize;
        let drawn = rng.random_range(0..=in_storm.len() + everyday);
        match drawn.checked_sub(in_storm.len()) {
            Some(ahead) => self.turn(self.turns + ahead).0,
            None => in_storm[drawn].1,
        }
    }

    pub fn was_awake_before(&self, phone: Phone) -> bool {
        wake_t(&self.awake_before, phone).is_some()
    }

    pub fn sleeps_through(&self, phone: Phone, from_t: Millis, until_t: Millis) -> bool {
        let wait_ms = (self.phases_ms[phone as usize] - from_t).rem_euclid(self.cycle_ms);
        let extra = [self.storm_t(phone), wake_t(&self.awake_before, phone)];
        let is_woken = extra.into_iter().flatten().any(|t| (from_t..=until_t).contains(&t));
        !self.is_awake(phone) && from_t + wait_ms > until_t && !is_woken
    }
}

/// `wakes` are in the order of their phones.
fn wake_t(wakes: &[(Phone, Millis)], phone: Phone) -> Option<Millis> {
    let at = wakes.binary_search_by_key(&phone, |&(phone, _)| phone).ok()?;
    Some(wakes[at].1)
}
