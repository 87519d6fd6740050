//! Random runs. A seed picks a world, a few kinds of fault and their pace, and every later choice.

mod ambush;
mod faults;
mod groups;
mod lives;
mod mix;
mod notes;
mod orders;
mod reorgs;
mod stall;
mod users;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::Rng;
use rand::seq::IndexedRandom;
use tallyfern_wallet::Event;
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::phone::Rejection;

use crate::{Finding, World};
use ambush::Ambush;
use mix::Mix;

/// How a seed went.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    pub findings: Vec<Finding>,
    /// The same for two runs only if the same was sent, and stored and shown by phones, at the same times.
    pub digest: u64,
    /// How often each thing happened, to show what the seeds reach.
    pub counts: BTreeMap<&'static str, u64>,
}

/// A panic, in the product or here, is a finding.
pub fn run(seed: u64, trace: bool) -> Report {
    run_with(Margins::SHORT, seed, trace)
}

/// Long margins add 1,200 blocks to a run that leaves a payment unfinished.
pub fn run_with(margins: Margins, seed: u64, trace: bool) -> Report {
    or_panic(|| {
        let mut mix = Mix::new(seed);
        mix.shape.margins = margins;
        Run::new(mix, trace).play()
    })
}

/// The seed's world, with no life event and no need of a splice.
pub fn run_roomy(seed: u64, trace: bool) -> Report {
    or_panic(|| Run::new(Mix::new(seed).roomy(), trace).play())
}

/// The seed's world, with relays that are short of funds.
pub fn run_tight(seed: u64, trace: bool) -> Report {
    or_panic(|| Run::new(Mix::new(seed).tight(), trace).play())
}

pub(crate) fn or_panic(play: impl FnOnce() -> Report) -> Report {
    catch_unwind(AssertUnwindSafe(play)).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let detail = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("?").to_owned();
        Report { findings: vec![Finding { check: "panic", detail }], ..Report::default() }
    })
}

type Step = Box<dyn FnOnce(&mut Run)>;

struct Run {
    world: World,
    mix: Mix,
    /// By time, and then in the order in which they were planned.
    plans: BTreeMap<(u64, u64), Step>,
    planned: u64,
    ambush: Ambush,
    limits: faults::Limits,
    counts: BTreeMap<&'static str, u64>,
}

impl Run {
    fn new(mut mix: Mix, trace: bool) -> Self {
        mix.shape.trace = trace;
        if trace {
            println!("{mix:#?}");
        }
        let build = if mix.opens_late { World::without_channels } else { World::new };
        let mut world = build(mix.shape.clone());
        let ambush = Ambush::lay(&mut world);
        let (plans, counts) = Default::default();
        Self { world, mix, plans, planned: 0, ambush, limits: Default::default(), counts }
    }

    fn play(mut self) -> Report {
        self.world.env.weather = self.mix.weather;
        self.world.env.history.chain_is_harsh = self.mix.is_harsh();
        let end_ms = self.world.now_ms() + self.mix.duration_ms;
        self.start_users();
        self.open_market();
        self.plan_fault();
        self.plan_life_event();
        self.plan_regrouping();
        while self.world.now_ms() < end_ms {
            let next_ms = self.plans.keys().next().map_or(end_ms, |&(at_ms, _)| at_ms.min(end_ms));
            if self.world.step(next_ms) {
                if let Some(parties) = self.ambush.take_sprung() {
                    self.strike(&parties);
                }
            } else if let Some(next) = self.plans.first_entry().filter(|it| it.key().0 <= next_ms) {
                next.remove()(&mut self);
            }
        }
        self.world.remove_taps();
        self.leave_liars();
        self.world.update_towers();
        self.world.drain();
        let findings = self.world.check();
        self.count_outcomes();
        Report { findings, digest: self.world.env.digest(), counts: self.counts }
    }

    fn after(&mut self, delay_ms: u64, step: impl FnOnce(&mut Run) + 'static) {
        self.planned += 1;
        self.plans.insert((self.world.now_ms() + delay_ms, self.planned), Box::new(step));
    }

    fn below(&mut self, bound: u64) -> u64 {
        self.world.env.rng.random_range(0..bound)
    }

    /// Spread evenly over the orders of magnitude from `least` to `most`.
    fn scale(&mut self, least: u64, most: u64) -> u64 {
        let ceiling = (least << self.below(u64::from((most / least).ilog2()) + 1)) * 2;
        (ceiling / 2 + self.below(ceiling / 2)).min(most)
    }

    fn chance(&mut self, probability: f64) -> bool {
        self.world.env.chance(probability)
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.world.env.rng).expect("there is a choice")
    }

    fn any_phone(&mut self) -> usize {
        self.below(self.mix.shape.phones as u64) as usize
    }

    fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }

    fn count_outcomes(&mut self) {
        let history = &self.world.env.history;
        let events = history.events.iter().filter_map(|event| match event.what {
            Event::Delivered { .. } => Some("payments delivered"),
            Event::Refunded { .. } => Some("payments refunded"),
            Event::Rejected { reason: Rejection::Cancelled | Rejection::Unsent, .. } => {
                Some("payments called off")
            }
            Event::Missed { .. } => Some("tickets missed"),
            Event::Rejected { .. } => Some("payments rejected"),
            Event::SpentTwice { .. } => Some("double spends proved"),
            Event::Interrupted { .. } => Some("claims that were interrupted"),
            Event::Lapsed { .. } => Some("claims that lapsed"),
            Event::Spliced { .. } => Some("splices"),
            Event::Moved { .. } => Some("moves"),
            Event::Opened => Some("channels opened"),
            _ => None,
        });
        let logs = history.logs.iter().filter_map(|line| match line.what.as_str() {
            text if text.contains("vanished in mid-claim") => Some("closes over a claim"),
            text if text.contains("trunk lock is about to expire") => Some("closes of a trunk"),
            text if text.contains("received a snapshot") => Some("Raft snapshots"),
            text if text.starts_with("replica leads") => Some("terms"),
            _ => None,
        });
        let seen = self.world.rarities().iter().copied();
        let all: Vec<_> = events.chain(logs).chain(seen).collect();
        all.into_iter().for_each(|what| self.count(what));
        self.counts.insert("virtual seconds", self.world.now_ms() / 1000);
        self.counts.insert("harsh runs", self.mix.is_harsh().into());
    }
}
