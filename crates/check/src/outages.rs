//! Which servers could work when, by the history's `fault` lines.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::record::{Event, Fault, Millis, Record};

/// After a fault is lifted, servers have this long to find each other.
pub const RECOVERY_MS: Millis = 10_000;
/// A link that is this slow counts as cut. Over a faster one a node still follows the chain.
const LONG_DELAY_MS: u32 = 5000;
/// Two replicas that have served without the third may have marked it as away after this long, and
/// must have after that long (R17).
const MARKED_AFTER_MS: Range<Millis> = 9000..13_000;

/// Holds from `since` until the next one.
#[derive(Clone, Default)]
pub struct Weather {
    since: Millis,
    relays: u16,
    replicas: u8,
    chain_replicas: u8,
    dead: BTreeSet<String>,
    paused: BTreeSet<String>,
    /// Replicas that have heard neither both others nor their partner in a pair since they started.
    recovering: BTreeSet<String>,
    /// Replicas without which the other two serve, and since when.
    missing: BTreeMap<String, Millis>,
    /// Those that may be marked as away, and whether they must be.
    marked: BTreeMap<String, bool>,
    sides: Vec<Vec<String>>,
    /// The ends of each long delay.
    slowed: BTreeSet<Vec<String>>,
}

pub struct Outages(Vec<Weather>);

impl Outages {
    pub fn new(record: &Record) -> Self {
        let (relays, replicas) = (record.world.relays.get(), record.world.replicas);
        let mut now = Weather {
            since: Millis::MIN,
            relays,
            replicas,
            chain_replicas: record.world.chain_replicas,
            ..Weather::default()
        };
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
        for (node, since) in &self.missing {
            // Over a slow link it may still be heard.
            let is_unheard = self.slowed.iter().all(|ends| !ends.contains(node));
            if t - since >= MARKED_AFTER_MS.start {
                *self.marked.entry(node.clone()).or_default() |=
                    is_unheard && t - since >= MARKED_AFTER_MS.end;
            }
        }
        let nodes = fault.nodes.iter().cloned();
        match fault.op.as_str() {
            "kill" => {
                self.dead.extend(nodes.clone());
                self.paused.retain(|node| !fault.nodes.contains(node));
                self.recovering.extend(nodes.filter(|node| node.contains('.')));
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
            let mut needed = self.mates(node).filter(|it| self.marked.get(it) != Some(&true));
            !self.reaches(node, node) || needed.any(|mate| !self.reaches(node, &mate))
        };
        self.recovering = self.recovering.iter().filter(is_alone).cloned().collect();
        self.note_who_is_missing();
    }

    fn note_who_is_missing(&mut self) {
        let servers =
            (0..self.relays).map(|relay| format!("relay-{relay}")).chain(["chain".into()]);
        for node in Vec::from_iter(servers.flat_map(|server| self.replicas_of(&server))) {
            let [one, other] = &Vec::from_iter(self.mates(&node))[..] else { continue };
            let is_at_work = |node: &String| !self.recovering.contains(node);
            let mates_serve = is_at_work(one) && is_at_work(other) && self.reaches(one, other);
            let is_heard = self.reaches(&node, one) || self.reaches(&node, other);
            if mates_serve && is_heard && is_at_work(&node) {
                self.marked.remove(&node);
            }
            if mates_serve && !is_heard {
                self.missing.entry(node).or_insert(self.since);
            } else {
                self.missing.remove(&node);
            }
        }
    }

    fn replicas_of(&self, server: &str) -> Vec<String> {
        match (server, if server == "chain" { self.chain_replicas } else { self.replicas }) {
            ("chain", 1) => vec![server.into()],
            (_, count) => (0..count).map(|index| format!("{server}.{index}")).collect(),
        }
    }

    /// The other replicas of its relay, or of the chain.
    fn mates(&self, node: &str) -> impl Iterator<Item = String> {
        self.replicas_of(server_of(node)).into_iter().filter(move |mate| mate != node)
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

    /// Its replicas that reach a majority.
    fn electable(&self, server: &str) -> Vec<String> {
        let replicas = self.replicas_of(server);
        let size = replicas.len();
        let counts = |it: &String| !self.recovering.contains(it) && !self.marked.contains_key(it);
        let voters: Vec<_> = replicas.into_iter().filter(counts).collect();
        let is_fit = |node: &&String| {
            let votes = voters.iter().filter(|voter| self.reaches(node, voter)).count();
            2 * votes > size
        };
        voters.iter().filter(is_fit).cloned().collect()
    }

    /// A follower passes its callers on to the leader.
    fn reaches_chain(&self, node: &str) -> bool {
        self.electable("chain").iter().any(|replica| self.reaches(node, replica))
    }

    fn fit_to_lead(&self, relay: u16) -> Vec<String> {
        self.electable(&format!("relay-{relay}"))
            .into_iter()
            .filter(|it| self.reaches_chain(it))
            .collect()
    }

    pub fn relays_talk(&self, a: u16, b: u16) -> bool {
        let others = self.fit_to_lead(b);
        self.fit_to_lead(a).iter().any(|a| others.iter().any(|b| self.reaches(a, b)))
    }

    pub fn relay_serves(&self, relay: u16) -> bool {
        !self.fit_to_lead(relay).is_empty()
    }

    pub fn tower_watches(&self, tower: u16) -> bool {
        self.reaches_chain(&format!("tower-{tower}"))
    }
}
