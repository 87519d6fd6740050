//! Random commands are killed half-way while hosts fail. After each the network must serve if it can,
//! and one more `apply` must reach the plan.
//!
//! `SEEDS=0..20 cargo test --workspace --test commands seeded -- --nocapture` runs more. A seed fixes
//! the commands and the faults, but not how the processes interleave.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tallyfern_deploy::Node;

use super::fleet::Fleet;
use crate::month::{at_bank, bank};
use crate::rig::eventually;

const STEPS: usize = 5;

#[derive(Clone, Copy, Debug)]
enum Change {
    MoveReplica,
    MoveReplicaTwice,
    MoveTower,
    AddReplica,
    Rotate,
    Fee,
    Withdraw,
    Restart,
}

/// When things happen, by the steps that the command has printed.
#[derive(Debug)]
struct Trouble {
    /// Mostly not, or their number would leave few faults for the later steps.
    counts_installs: bool,
    killed_at: Option<usize>,
    /// With 0, before the command.
    host_fails_at: Option<usize>,
    host: String,
    only_logins_fail: bool,
}

impl Trouble {
    /// The host is mostly that of `subject` or of a mate.
    fn draw(fleet: &Fleet, subject: Node, random: &mut StdRng) -> Self {
        let near = hosts_beside(fleet, subject);
        let hosts = if random.random_bool(0.8) { &near } else { &fleet.hosts };
        let mut line = |odds| random.random_bool(odds).then(|| random.random_range(1..5));
        let (killed_at, meanwhile) = (line(0.6), line(0.4));
        Self {
            counts_installs: random.random_bool(0.2),
            killed_at,
            host_fails_at: meanwhile.or(random.random_bool(0.7).then_some(0)),
            host: hosts.choose(random).unwrap().clone(),
            only_logins_fail: random.random_bool(0.1),
        }
    }

    /// Tells whether it is time for that.
    fn fail_host(&self, fleet: &Fleet, line: usize) -> bool {
        match self.host_fails_at == Some(line) {
            false => return false,
            true if self.only_logins_fail => fleet.end_logins(&self.host),
            true => fleet.power_off(&self.host),
        }
        true
    }
}

fn hosts_beside(fleet: &Fleet, node: Node) -> Vec<String> {
    let plan = fleet.plan();
    plan.shape().family_of(node).into_iter().map(|it| plan.host(it).into()).collect()
}

/// Makes the change in the plan, if it is one that waits for `apply`. Gives the command that touches
/// hosts, and a node that it concerns.
fn plan(change: Change, fleet: &Fleet, random: &mut StdRng, step: usize) -> (String, Node) {
    let nodes = fleet.plan().nodes();
    let mut pick = |is_fit: fn(&&Node) -> bool| {
        **Vec::from_iter(nodes.iter().filter(is_fit)).choose(random).unwrap()
    };
    let (replica, tower) =
        (pick(|it| !matches!(it, Node::Tower(_))), pick(|it| matches!(it, Node::Tower(_))));
    let server = pick(|it| !it.is_chain());
    let mut move_away = |verb: &str, node: Node| {
        let taken = hosts_beside(fleet, node);
        let free = Vec::from_iter(fleet.hosts.iter().filter(|it| !taken.contains(it)));
        let words = format!("{verb} {node} {}", free.choose(random).unwrap());
        eventually(|| fleet.deploy(&words));
        ("apply".to_owned(), node)
    };
    match change {
        Change::MoveReplica => move_away("move-replica", replica),
        Change::MoveReplicaTwice => {
            move_away("move-replica", replica);
            move_away("move-replica", replica)
        }
        Change::MoveTower => move_away("move-tower", tower),
        Change::AddReplica => {
            fleet.ok("add-replica");
            ("apply".into(), replica)
        }
        Change::Rotate => (format!("rotate {server}"), server),
        Change::Fee => {
            (format!("fee relay-0 --base {} --ppm 900", random.random_range(0..4)), server)
        }
        Change::Withdraw => (format!("withdraw relay-1 5000 {} --id {step}", bank()), server),
        Change::Restart => (format!("restart {}", fleet.host_of(&replica.to_string())), replica),
    }
}

/// Gives what the command has printed, and whether the host has failed meanwhile.
fn run(fleet: &Fleet, words: &str, trouble: &Trouble) -> (String, bool) {
    let (reader, writer) = std::io::pipe().unwrap();
    let mut command = fleet.command(&format!("{words} --wait 6"));
    command.stdout(writer.try_clone().unwrap()).stderr(writer).process_group(0);
    let mut child = command.spawn().unwrap();
    drop(command);
    let (mut said, mut has_failed) = (String::new(), false);
    let mut steps = 0;
    for line in BufReader::new(reader).lines().map(Result::unwrap) {
        said += &format!("  {line}\n");
        let is_step = match line.split(' ').next() {
            Some("Taking" | "Starting" | "Stopping" | "Restarting") => true,
            Some("Installing") => trouble.counts_installs || !words.starts_with("apply"),
            _ => false,
        };
        steps += usize::from(is_step);
        has_failed |= is_step && trouble.fail_host(fleet, steps);
        if is_step && trouble.killed_at == Some(steps) {
            child.kill().unwrap();
        }
    }
    child.wait().unwrap();
    // A host finishes the script that it has begun.
    eventually(|| (!has_members(child.id())).then_some(()).ok_or("a script still runs".into()));
    if has_failed && !trouble.only_logins_fail {
        fleet.power_off(&trouble.host);
    }
    (said, has_failed)
}

fn has_members(group: u32) -> bool {
    let is_member = |stat: String| {
        let fields = Vec::from_iter(stat.rsplit_once(") ")?.1.split(' ').take(3).map(String::from));
        Some(fields[0] != "Z" && fields[2] == group.to_string())
    };
    let mut processes = fs::read_dir("/proc").unwrap().flatten();
    processes
        .any(|it| fs::read_to_string(it.path().join("stat")).ok().and_then(is_member) == Some(true))
}

async fn play(seed: u64) {
    use Change::*;
    let (fleet, mut random) = (Fleet::start(2), StdRng::seed_from_u64(seed));
    let mut changes = [
        MoveReplica,
        MoveReplica,
        MoveReplicaTwice,
        MoveTower,
        AddReplica,
        Rotate,
        Fee,
        Withdraw,
        Restart,
    ];
    changes.shuffle(&mut random);
    let mut withdrawn = Vec::new();
    for (step, &change) in changes[..STEPS].iter().enumerate() {
        let (words, subject) = plan(change, &fleet, &mut random, step);
        let trouble = Trouble::draw(&fleet, subject, &mut random);
        println!("seed {seed}: {change:?} by `{words}`, with {trouble:?}");
        let had_failed = trouble.fail_host(&fleet, 0);
        if had_failed {
            fleet.assert_serves();
        }
        let (said, has_failed) = run(&fleet, &words, &trouble);
        print!("{said}");
        // No command can know that a host is about to fail beside the node that it takes out.
        let took_node_out =
            matches!(change, MoveTower) || said.contains("Stopping") || said.contains("Restarting");
        if !(has_failed && took_node_out) {
            fleet.assert_serves();
        }
        if had_failed || has_failed {
            fleet.boot(&trouble.host);
            fleet.assert_serves();
        }
        fleet.ok("apply");
        fleet.assert_is_as_planned();
        if matches!(change, Withdraw) {
            fleet.ok(&words);
            withdrawn.push(5000);
        }
    }
    fleet.assert_serves();
    assert_eq!((at_bank(&fleet.shell).await, fleet.shell.force_closes().await), (withdrawn, 0));
}

#[tokio::test]
async fn the_network_serves_and_apply_reaches_the_plan_whatever_is_killed() {
    // This one fails hosts in the middle of two moves.
    let seeds = std::env::var("SEEDS").unwrap_or("0..1".into());
    let (first, end) = seeds.split_once("..").expect("a range such as 0..20");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        play(seed).await;
    }
}
