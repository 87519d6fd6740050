//! What happens to the servers.

use rand::Rng;
use rand::seq::IndexedRandom;
use tallyfern_wire::{RelayId, TowerId};

use super::{Agenda, FaultKind, Options, Stream, ms, random};
use crate::script::{Disk, Event, Millis, Node, Target, World};

/// Time for a node that lost its disk to refill, before anything else may fail.
const REFILL_MS: Millis = 10_000;
/// A failed machine takes one in this many of the leaders and towers.
const MACHINES: usize = 10;

pub fn plan(options: &Options, world: &World) -> Agenda<Event> {
    let mut agenda = Agenda::new();
    let down_ms = ms(options.down_s);
    if options.breach_channels > 0 {
        let t = options.breach_at_s.map_or(ms(options.seconds) * 2 / 3, ms);
        let channels = options.breach_channels;
        agenda.add(t, Event::Breach { relay: RelayId(0), channels, spread: false });
    }
    let leaders = (0..world.relays).map(|relay| Target::Leader(RelayId(relay)));
    let machine = leaders.step_by(MACHINES).chain(towers(world).step_by(MACHINES)).collect();
    let mut taken = Vec::new();
    for (at_s, nodes) in
        [(options.kill_all_at_s, servers(world)), (options.kill_machine_at_s, machine)]
    {
        let Some(t) = at_s.map(ms) else { continue };
        taken.push(t..t + down_ms + REFILL_MS);
        for node in nodes {
            agenda.add(t, Event::Kill { node });
            agenda.add(t + down_ms, Event::Start { node: whole(node), disk: Disk::Kept });
        }
    }
    if let Some(t) = options.lose_site_at_s.map(ms) {
        let node = Target::Site(0);
        taken.push(t..t + down_ms + REFILL_MS);
        // A site that loses its power closes no connection.
        agenda.add(t, Event::Pause { node });
        agenda.add(t + down_ms, Event::Kill { node });
        agenda.add(t + down_ms, Event::Start { node, disk: Disk::Kept });
    }

    use FaultKind::{Kill, Partition, Pause};
    let kinds = options.faults_among(&[Kill, Pause, Partition, FaultKind::Disk]);
    let rng = &mut random(options, Stream::Faults);
    // One at a time, so that no relay or tower group ever lacks two disks.
    let mut free_t = 0;
    while free_t < ms(options.seconds)
        && let Some(&kind) = kinds.choose(rng)
    {
        let from_t = free_t + rng.random_range(0..=2 * ms(options.fault_gap_s));
        let until_t = from_t + rng.random_range(down_ms / 10..=down_ms);
        let node = draw_victim(world, rng);
        let is_copied = match node {
            Target::Chain => false,
            Target::ChainLeader => true,
            Target::Node(Node::Tower(_)) => world.towers >= 3,
            _ => world.replicas > 1,
        };
        let mut disk = Disk::Kept;
        if kind == FaultKind::Disk && is_copied {
            disk = if rng.random() { Disk::Old } else { Disk::Empty };
        }
        let snapshot_t = free_t;
        free_t = until_t + if disk == Disk::Kept { 0 } else { REFILL_MS };
        if taken.iter().any(|span| span.start <= free_t && from_t <= span.end) {
            continue;
        }
        if disk == Disk::Old {
            agenda.add(snapshot_t, Event::Snapshot { node: whole(node) });
        }
        let (fault, repair) = match kind {
            Pause => (Event::Pause { node }, Event::Resume { node: whole(node) }),
            Partition => (cut_off(node, world), Event::Heal),
            _ => (Event::Kill { node }, Event::Start { node: whole(node), disk }),
        };
        agenda.add(from_t, fault);
        agenda.add(until_t, repair);
    }
    agenda
}

fn towers(world: &World) -> impl Iterator<Item = Target> + use<> {
    (0..world.towers).map(|tower| Node::Tower(TowerId(tower)).into())
}

fn servers(world: &World) -> Vec<Target> {
    let relays = (0..world.relays).map(|relay| Target::Relay(RelayId(relay)));
    relays.chain(towers(world)).chain([Target::Chain]).collect()
}

/// A former leader has no name, but starting or resuming its whole relay touches only it.
fn whole(node: Target) -> Target {
    match node {
        Target::Leader(relay) => Target::Relay(relay),
        Target::ChainLeader => Target::Chain,
        _ => node,
    }
}

fn draw_victim(world: &World, rng: &mut impl Rng) -> Target {
    let relay = RelayId(rng.random_range(0..world.relays));
    match rng.random_range(0..10) {
        0..4 => Target::Leader(relay),
        4..6 => Node::Replica(relay, rng.random_range(0..world.replicas)).into(),
        6..9 => Node::Tower(TowerId(rng.random_range(0..world.towers))).into(),
        _ if world.chain_replicas > 1 => Target::ChainLeader,
        _ => Target::Chain,
    }
}

/// The leader's fellows have no names either, so the draw falls on replica 0.
fn cut_off(victim: Target, world: &World) -> Event {
    let victim = victim.nodes(world)[0];
    let nodes = servers(world).into_iter().flat_map(|server| server.nodes(world));
    let others = nodes.filter(|&node| node != victim).map(Target::from).collect();
    Event::Partition { sides: vec![vec![victim.into()], others] }
}
