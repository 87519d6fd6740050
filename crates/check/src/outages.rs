//! Which servers could work when, by the history's `fault` lines.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::record::{Event, Fault, Millis, Record};

/// After a fault is lifted, servers have this long to find each other.
pub const RECOVERY_MS: Millis = 10_000;
/// A link that is this slow counts as cut. Over a faster one a node still follows the chain.
const LONG_DELAY_MS: u32 = 5000;

/// Holds from `since` until the next one.
#[derive(Clone, Default)]
pub struct Weather {
    since: Millis,
    replicas: u8,
    dead: BTreeSet<String>,
    paused: BTreeSet<String>,
    /// Replicas that have not heard from both others since they started (R17).
    recovering: BTreeSet<String>,
    sides: Vec<Vec<String>>,
    /// The ends of each long delay.
    slowed: BTreeSet<Vec<String>>,
}

pub struct Outages(Vec<Weather>);

impl Outages {
    pub fn new(record: &Record) -> Self {
        let replicas = record.world.replicas;
        let mut now = Weather { since: Millis::MIN, replicas, ..Weather::default() };
        let mut all = vec![now.clone()];
        for line in &record.history {
            if let Event::Fault(fault) = &line.event {
                now.apply(line.t, fault);
                all.push(now.clone());
            }
        }
        Self(all)
    }

    /// The spans in which `works` did not hold, each with its time to recover.
    pub fn spans_without(&self, works: impl Fn(&Weather) -> bool) -> Vec<Range<Millis>> {
        let ends = self.0.iter().skip(1).map(|next| next.since).chain([Millis::MAX]);
        let broken = self.0.iter().zip(ends).filter(|(weather, _)| !works(weather));
        broken.map(|(weather, end)| weather.since..end.saturating_add(RECOVERY_MS)).collect()
    }
}

/// The first moment from which `within` has `length_ms` free of `spans`, which are in order.
pub fn first_clear(
    within: Range<Millis>,
    length_ms: Millis,
    spans: &[Range<Millis>],
) -> Option<Millis> {
    let mut start = within.start;
    for span in spans {
        if span.start < start.saturating_add(length_ms) {
            start = start.max(span.end);
        }
    }
    (start.saturating_add(length_ms) <= within.end).then_some(start)
}

/// `relay-1` for `relay-1.2`.
fn server_of(node: &str) -> &str {
    node.split_once('.').map_or(node, |(server, _)| server)
}

impl Weather {
    fn apply(&mut self, t: Millis, fault: &Fault) {
        self.since = t;
        let nodes = fault.nodes.iter().cloned();
        match fault.op.as_str() {
            "kill" => {
                self.dead.extend(nodes.clone());
                self.paused.retain(|node| !fault.nodes.contains(node));
                self.recovering.extend(nodes.filter(|node| node.starts_with("relay")));
            }
            "start" => self.dead.retain(|node| !fault.nodes.contains(node)),
            "pause" => self.paused.extend(nodes),
            "resume" => self.paused.retain(|node| !fault.nodes.contains(node)),
            "partition" => self.sides.clone_from(&fault.sides),
            "heal" => self.sides.clear(),
            "delay" if fault.ms >= Some(LONG_DELAY_MS) => _ = self.slowed.insert(nodes.collect()),
            "delay" => _ = self.slowed.remove(&fault.nodes),
            _ => {}
        }
        let is_alone = |node: &&String| {
            let relay = server_of(node);
            (0..self.replicas).any(|index| !self.reaches(node, &format!("{relay}.{index}")))
        };
        self.recovering = self.recovering.iter().filter(is_alone).cloned().collect();
    }

    fn reaches(&self, a: &str, b: &str) -> bool {
        let runs = |node| !self.dead.contains(node) && !self.paused.contains(node);
        let side = |node| self.sides.iter().position(|side| side.iter().any(|it| it == node));
        let is_cut = side(a).zip(side(b)).is_some_and(|(a, b)| a != b);
        runs(a) && runs(b) && !is_cut && (a == b || !self.is_slow(a, b))
    }

    /// A delay between a relay and something else leaves the relay's own links alone.
    fn is_slow(&self, a: &str, b: &str) -> bool {
        self.slowed.iter().any(|ends| {
            let is_within = ends.iter().all(|end| server_of(end) == server_of(a));
            [a, b].iter().all(|node| ends.iter().any(|end| end == node))
                && (is_within || server_of(a) != server_of(b))
        })
    }

    /// The replicas that reach the chain and a majority.
    fn fit_to_lead(&self, relay: u16) -> Vec<String> {
        let replicas = (0..self.replicas).map(|index| format!("relay-{relay}.{index}"));
        let voters: Vec<_> = replicas.filter(|it| !self.recovering.contains(it)).collect();
        let is_fit = |node: &&String| {
            let votes = voters.iter().filter(|voter| self.reaches(node, voter)).count();
            2 * votes > self.replicas.into() && self.reaches(node, "chain")
        };
        voters.iter().filter(is_fit).cloned().collect()
    }

    pub fn relays_talk(&self, a: u16, b: u16) -> bool {
        let others = self.fit_to_lead(b);
        self.fit_to_lead(a).iter().any(|a| others.iter().any(|b| self.reaches(a, b)))
    }

    pub fn relay_serves(&self, relay: u16) -> bool {
        !self.fit_to_lead(relay).is_empty()
    }

    pub fn tower_watches(&self, tower: u16) -> bool {
        self.reaches(&format!("tower-{tower}"), "chain")
    }
}
