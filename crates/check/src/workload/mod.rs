//! Seeded scripts that owe nothing to the lab's generator.

mod faults;
mod traffic;

use clap::value_parser;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

const RELAYS: u32 = 4;
const TOWERS: u32 = 6;

#[derive(clap::Args)]
pub struct Workload {
    #[arg(long)]
    pub seed: u64,
    #[arg(long, default_value_t = 10_000, value_parser = value_parser!(u32).range(100..=200_000))]
    pub phones: u32,
    /// Payments a second, between bursts of three times as many.
    #[arg(long, default_value_t = 400, value_parser = value_parser!(u32).range(1..=3000))]
    pub rate: u32,
    #[arg(long, default_value_t = 120, value_parser = value_parser!(i64).range(100..=600))]
    pub seconds: i64,
    /// What each phone can receive before it needs a splice. A payment averages about 500.
    #[arg(long, default_value_t = 4000)]
    pub room: u64,
    /// Phones that restart from their seed alone.
    #[arg(long, default_value_t = 100)]
    pub lost_phones: u16,
    /// The round trip of most wakes.
    #[arg(long, default_value_t = 80, value_parser = value_parser!(u32).range(..=2000))]
    pub rtt_ms: u32,
    /// The longest sleep of a phone that is no shop.
    #[arg(long, default_value_t = 130, value_parser = value_parser!(i64).range(10..=3600))]
    pub sleep_s: i64,
    /// The share of phones that a storm wakes, in the minute around the breach.
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(..=100))]
    pub storm_percent: u32,
    // Off, as a run with no faults checks little. It keeps scripted faults from overlapping real
    // ones: use it when cutting machines' power. The gain was not measured (journal 072).
    /// Leave the servers alone, for a run whose faults are staged from outside.
    #[arg(long)]
    pub no_server_faults: bool,
}

struct Draft {
    dice: ChaCha8Rng,
    end_ms: i64,
    events: Vec<(i64, Value)>,
}

impl Draft {
    fn at(&mut self, t: i64, mut event: Value) {
        if t < self.end_ms {
            event["t"] = t.into();
            self.events.push((t, event));
        }
    }
}

impl Workload {
    pub fn lines(&self) -> Vec<Value> {
        let (dice, end_ms) = (ChaCha8Rng::seed_from_u64(self.seed), self.seconds * 1000);
        let mut draft = Draft { dice, end_ms, events: Vec::new() };
        let storm_t = (self.storm_percent > 0).then(|| faults::breach_time(&mut draft));
        traffic::add(&mut draft, self, storm_t);
        let breach_t = storm_t.unwrap_or_else(|| faults::breach_time(&mut draft));
        faults::add_thefts(&mut draft, self, breach_t);
        if !self.no_server_faults {
            faults::add_server_faults(&mut draft);
        }
        draft.events.sort_by_key(|&(t, _)| t);
        let world = json!({"world": {
            "phones": self.phones, "relays": RELAYS, "towers": TOWERS, "penalty_window": 100,
            "phone_inbound": self.room, "rtt_ms": self.rtt_ms, "seed": self.seed,
            "margins": "long",
        }});
        let events = draft.events.into_iter().map(|(_, event)| event);
        [world].into_iter().chain(events).chain([json!({"t": end_ms, "op": "end"})]).collect()
    }
}
