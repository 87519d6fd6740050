//! What the cluster could and could not do at each moment, by the history's `fault` lines.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::deadlines::SETTLE_BLOCKS;
use tallyfern_wire::directory::WITNESSED_GROUP_TOWERS;
use tallyfern_wire::{RelayId, TowerId};

use super::time::{Moment, NEVER};
use crate::cluster::Shape;
use crate::history::{Fault, FaultOp};
use crate::script::{Millis, Node, RunHeight, Target, World};

/// A relay that loses its leader serves again within this time.
const ELECTION_MS: Millis = 2000;
/// After an outage: time to restart, read the chain to the tip and elect a leader.
const RECOVERY_MS: Millis = 10_000;
/// A link that is this slow counts as cut.
const LONG_DELAY_MS: u32 = 1000;
/// Two replicas may mark the third as away once they have served without it for this long (R17).
const MAY_MARK_MS: Millis = 9000;
const MUST_MARK_MS: Millis = 13_000;

#[derive(Clone, Default)]
struct Cluster {
    killed: BTreeSet<Node>,
    paused: BTreeSet<Node>,
    /// Restarted replicas that cannot vote until they have heard from both others, or from their
    /// partner in a pair (R17).
    recovering: BTreeSet<Node>,
    absences: BTreeMap<Node, Absence>,
    sides: BTreeMap<Node, usize>,
    long_delays: BTreeSet<Vec<Node>>,
}

/// Of a replica that neither of the others hears.
#[derive(Clone, Copy, Default)]
struct Absence {
    /// For how long the two have served without it, unbroken.
    length_ms: Millis,
    /// It may no longer count in a quorum.
    may_be_marked: bool,
    /// Each of the two must be able to recover from the other.
    is_marked: bool,
}

/// The other two replicas of a group of three.
fn mates(node: Node, world: &World) -> Option<[Node; 2]> {
    let mut group = family_of(node)?.nodes(world);
    group.retain(|&other| other != node);
    group.try_into().ok()
}

fn relay_of(node: Node) -> Option<RelayId> {
    if let Node::Replica(relay, _) = node { Some(relay) } else { None }
}

/// All the replicas of the node's relay, or of the chain.
fn family_of(node: Node) -> Option<Target> {
    if node.is_chain() { Some(Target::Chain) } else { relay_of(node).map(Target::Relay) }
}

fn expand(targets: &[Target], world: &World) -> Vec<Node> {
    targets.iter().flat_map(|target| target.nodes(world)).collect()
}

impl Cluster {
    /// Nothing changes for this long.
    fn last_for(&mut self, length_ms: Millis, world: &World) {
        let relays = (0..world.relays).map(|relay| Target::Relay(RelayId(relay)));
        for node in expand(&Vec::from_iter(relays.chain([Target::Chain])), world) {
            let mut absence = self.absences.remove(&node).unwrap_or_default();
            if self.is_heard_by_pair(node, world) == Some(false) {
                // Over a slow link it may still be heard.
                let is_slowed = self.long_delays.iter().any(|nodes| nodes.contains(&node));
                absence.length_ms += length_ms;
                absence.may_be_marked |= absence.length_ms >= MAY_MARK_MS;
                absence.is_marked |= absence.length_ms >= MUST_MARK_MS && !is_slowed;
            } else {
                absence.length_ms = 0;
            }
            if absence.length_ms > 0 || absence.may_be_marked {
                self.absences.insert(node, absence);
            }
        }
    }

    /// `None` unless the other two replicas serve together.
    fn is_heard_by_pair(&self, node: Node, world: &World) -> Option<bool> {
        let [one, other] = mates(node, world)?;
        let have_recovered = !self.recovering.contains(&one) && !self.recovering.contains(&other);
        (have_recovered && self.can_talk(one, other))
            .then(|| self.can_talk(node, one) || self.can_talk(node, other))
    }

    fn apply(&mut self, fault: &Fault, world: &World) {
        let nodes = expand(&fault.nodes, world);
        match fault.op {
            FaultOp::Kill => {
                self.paused.retain(|node| !nodes.contains(node));
                self.killed.extend(nodes);
            }
            FaultOp::Pause => self.paused.extend(nodes.iter().filter(|n| !self.killed.contains(n))),
            FaultOp::Resume => self.paused.retain(|node| !nodes.contains(node)),
            FaultOp::Start => {
                let restarted = nodes.into_iter().filter(|node| self.killed.remove(node));
                self.recovering.extend(restarted.filter(|&node| family_of(node).is_some()));
            }
            // Without `sides`, any two of the nodes may have been apart.
            FaultOp::Partition if fault.sides.is_empty() => {
                self.sides = nodes.into_iter().zip(0..).collect();
            }
            FaultOp::Partition => {
                let members = |(side, targets): (usize, &Vec<Target>)| {
                    expand(targets, world).into_iter().map(move |node| (node, side))
                };
                self.sides = fault.sides.iter().enumerate().rev().flat_map(members).collect();
            }
            FaultOp::Heal => self.sides.clear(),
            FaultOp::Delay if fault.ms.is_some_and(|ms| ms < LONG_DELAY_MS) => {
                self.long_delays.remove(&nodes);
            }
            FaultOp::Delay => _ = self.long_delays.insert(nodes),
            _ => {}
        }
        let mut recovering = std::mem::take(&mut self.recovering);
        recovering.retain(|&node| {
            let group = family_of(node).map(|family| family.nodes(world));
            let is_away = |other| self.absences.get(&other).is_some_and(|it| it.is_marked);
            let is_heard =
                |&other: &Node| self.can_talk(node, other) || other != node && is_away(other);
            // One of four needs only two others. It is held to that even if they have lost their stores.
            let unheard = group.iter().flatten().filter(|it| !is_heard(it)).count();
            unheard > usize::from(group.as_ref().is_some_and(|it| it.len() == 4))
        });
        self.recovering = recovering;
        let mut absences = std::mem::take(&mut self.absences);
        absences.retain(|node, _| {
            self.recovering.contains(node) || self.is_heard_by_pair(*node, world) != Some(true)
        });
        self.absences = absences;
    }

    fn runs(&self, node: Node) -> bool {
        !self.killed.contains(&node) && !self.paused.contains(&node)
    }

    fn can_talk(&self, a: Node, b: Node) -> bool {
        let apart = self.sides.get(&a).zip(self.sides.get(&b)).is_some_and(|(a, b)| a != b);
        // A delay between a relay and something else leaves the relay's own links alone.
        let own_link = family_of(a).is_some() && family_of(a) == family_of(b);
        let slows = |nodes: &Vec<Node>| {
            nodes.contains(&a)
                && nodes.contains(&b)
                && (!own_link || nodes.iter().all(|&node| family_of(node) == family_of(a)))
        };
        self.runs(a) && self.runs(b) && (a == b || !apart && !self.long_delays.iter().any(slows))
    }

    /// The replicas that reach a majority.
    fn electable(&self, family: Target, world: &World) -> Vec<Node> {
        let mut voters = family.nodes(world);
        let size = voters.len();
        voters.retain(|node| !self.recovering.contains(node));
        voters.retain(|node| !self.absences.get(node).is_some_and(|it| it.may_be_marked));
        let can_lead = |&node: &Node| {
            let votes = voters.iter().filter(|&&voter| self.can_talk(node, voter)).count();
            2 * votes > size
        };
        voters.iter().copied().filter(can_lead).collect()
    }

    /// A follower passes its callers on to the leader.
    fn reaches_chain(&self, node: Node, world: &World) -> bool {
        self.electable(Target::Chain, world).into_iter().any(|replica| self.can_talk(node, replica))
    }

    /// The replicas that could lead: each reaches the chain and a majority.
    fn leaders(&self, relay: RelayId, world: &World) -> Vec<Node> {
        let mut leaders = self.electable(Target::Relay(relay), world);
        leaders.retain(|&node| self.reaches_chain(node, world));
        leaders
    }

    fn watches(&self, tower: TowerId, world: &World) -> bool {
        self.reaches_chain(Node::Tower(tower), world)
    }

    /// A phone tries each group in turn, so one that has its quorum is enough.
    fn can_store_claims(&self, world: &World) -> bool {
        let shape = Shape::from(world);
        shape.group_ids().any(|group| {
            let size = shape.towers_of(group).count();
            let needed = size.min(2) + usize::from(size >= WITNESSED_GROUP_TOWERS.into());
            shape.towers_of(group).filter(|&it| self.reaches_chain(it, world)).count() >= needed
        })
    }

    fn can_deliver(&self, relays: [RelayId; 2], world: &World) -> bool {
        let [payers, payees] = relays.map(|relay| self.leaders(relay, world));
        let linked = relays[0] == relays[1]
            || payers.iter().all(|&a| payees.iter().all(|&b| self.can_talk(a, b)));
        !payers.is_empty() && !payees.is_empty() && linked && self.can_store_claims(world)
    }
}

/// The time from one fault line to the next.
struct Period {
    from: Moment,
    until: Moment,
    cluster: Cluster,
    /// Relays that may have lost their leader at `from`.
    shaken: Vec<RelayId>,
}

pub struct Faults {
    world: World,
    periods: Vec<Period>,
}

impl Faults {
    pub fn new(world: &World, mut lines: Vec<(Moment, Fault)>) -> Self {
        lines.sort_by_key(|(at, _)| at.t);
        let mut periods = Vec::new();
        let from = Moment { t: -NEVER.t, height: -NEVER.height };
        let mut now = Period { from, until: NEVER, cluster: Cluster::default(), shaken: vec![] };
        for (at, fault) in lines {
            let mut cluster = now.cluster.clone();
            cluster.last_for(at.t - now.from.t, world);
            cluster.apply(&fault, world);
            let mut shaken = Vec::new();
            if matches!(fault.op, FaultOp::Kill | FaultOp::Pause | FaultOp::Partition) {
                let named = [fault.nodes, fault.sides.concat()].concat();
                shaken.extend(expand(&named, world).into_iter().filter_map(relay_of));
            }
            periods.push(Period { until: at, ..now });
            now = Period { from: at, until: NEVER, cluster, shaken };
        }
        periods.push(now);
        Self { world: world.clone(), periods }
    }

    fn blocks(&self, ms: Millis) -> RunHeight {
        (ms as u64).div_ceil(self.world.block_ms) as RunHeight
    }

    /// The periods that touch the range, on the scale that `scale` picks.
    fn during(
        &self,
        scale: fn(Moment) -> i64,
        from: i64,
        until: i64,
    ) -> impl Iterator<Item = &Period> {
        let first = self.periods.partition_point(|period| scale(period.until) < from);
        self.periods[first..].iter().take_while(move |period| scale(period.from) <= until)
    }

    /// Whether the relay was out, recovering or electing a leader while the chain was at `height`.
    pub fn could_not_commit(&self, relay: RelayId, height: RunHeight) -> bool {
        self.during(|at| at.height, height - self.blocks(RECOVERY_MS), height).any(|period| {
            let electing = period.shaken.contains(&relay)
                && height <= period.from.height + self.blocks(ELECTION_MS);
            electing || period.cluster.leaders(relay, &self.world).is_empty()
        })
    }

    /// The first time in the range from which the relays could deliver for `length_ms` unbroken.
    pub fn could_deliver_for(
        &self,
        relays: [RelayId; 2],
        (from_t, until_t): (Millis, Millis),
        length_ms: Millis,
    ) -> Option<Millis> {
        let mut clear_t = from_t;
        for period in self.during(|at| at.t, from_t - RECOVERY_MS, until_t) {
            if period.from.t >= clear_t + length_ms {
                break;
            }
            if !period.cluster.can_deliver(relays, &self.world) {
                clear_t = clear_t.max(period.until.t + RECOVERY_MS);
            }
        }
        (clear_t + length_ms <= until_t).then_some(clear_t)
    }

    pub fn tower_could_punish(&self, tower: TowerId, published: RunHeight) -> bool {
        self.worked_in_window(published, |cluster| cluster.watches(tower, &self.world))
    }

    pub fn relay_could_punish(&self, relay: RelayId, published: RunHeight) -> bool {
        self.worked_in_window(published, |cluster| !cluster.leaders(relay, &self.world).is_empty())
    }

    /// Whether a node worked for long enough within the penalty window to get a penalty confirmed.
    fn worked_in_window(&self, published: RunHeight, works: impl Fn(&Cluster) -> bool) -> bool {
        let last = published + RunHeight::from(self.world.penalty_window);
        let mut ready = published;
        self.during(|at| at.height, published, last).any(|period| {
            if !works(&period.cluster) {
                ready = period.until.height + self.blocks(RECOVERY_MS);
            }
            ready + RunHeight::from(SETTLE_BLOCKS) <= period.until.height.min(last)
        })
    }
}
