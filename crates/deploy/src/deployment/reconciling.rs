//! The one loop that makes what runs what is planned. It looks at the nodes, takes the next step that
//! is safe just then, and looks again. It keeps nothing on disk, so a repeat goes on from any state.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use tallyfern_admin::{Overview, RELOAD_SPACING, Report};
use tokio::time::sleep;

use super::sparing::{Replicas, SETTLING};
use super::survey::{Stray, Survey};
use super::{Operation, rehearsal};
use crate::Node;

const LOOK_PAUSE: Duration = Duration::from_millis(100);
/// So long does the leader of the chain's pair answer after it has last heard its partner.
const PAIRS_LEASE: Duration = Duration::from_secs(30);

enum Step<'a> {
    /// Those that are silent, and then every one's first coins.
    Start(Vec<Node>),
    Retire(Stray<'a>),
    Restart {
        node: Node,
        outwaits_old_leader: bool,
    },
}

pub(super) struct Reconciler<'a> {
    operation: &'a Operation<'a>,
    /// Only these are touched.
    nodes: Vec<Node>,
    /// Those whose hosts are dead.
    passed_over: Vec<Node>,
    /// Whether the hosts have just been given the plan. If not, nothing is stopped.
    is_installed: bool,
    strays: Vec<Stray<'a>>,
    started: BTreeSet<Node>,
    restarted: BTreeSet<Node>,
    equipped: BTreeSet<Node>,
    /// By its first replica: since when a relay or the chain has had no leader.
    leaderless_since: BTreeMap<Node, Instant>,
    stepped_at: Instant,
}

pub(super) fn answers(overview: &Overview, node: Node) -> bool {
    overview.report(&node.to_string()).is_some_and(|it| it.status.is_some())
}

impl<'a> Reconciler<'a> {
    /// It only starts those of `nodes` that do not run.
    pub fn to_start(operation: &'a Operation<'a>, nodes: &[Node]) -> Self {
        Self {
            operation,
            nodes: nodes.into(),
            passed_over: Vec::new(),
            is_installed: false,
            strays: Vec::new(),
            started: BTreeSet::new(),
            restarted: BTreeSet::new(),
            equipped: BTreeSet::new(),
            leaderless_since: BTreeMap::new(),
            stepped_at: Instant::now(),
        }
    }

    /// For `nodes`, once `hosts` have their files.
    pub fn to_apply(
        operation: &'a Operation<'a>,
        (nodes, hosts): (&[Node], &[&str]),
        survey: &Survey<'a>,
    ) -> Self {
        let (passed_over, nodes): (_, Vec<_>) =
            nodes.iter().partition(|&&it| survey.silence_at(it).is_some());
        let mut strays = survey.strays();
        strays.retain(|it| it.planned.is_some() || hosts.contains(&it.host));
        Self { passed_over, is_installed: true, strays, ..Self::to_start(operation, &nodes) }
    }

    /// Until all its nodes are well. Beside a dead host they cannot be, so it only does all it can.
    pub async fn run(mut self) -> Result<()> {
        let (network, patience) = (self.operation.deployment.network(), self.operation.patience);
        let reloads = RELOAD_SPACING * network.relays.len() as u32 * u32::from(self.is_installed);
        loop {
            let (overview, mut obstacles) = (network.overview().await, Vec::new());
            self.note_leaders(&overview);
            // A disk that takes no writes can have an old address.
            let is_as_planned = |it: &Stray| {
                self.is_at_home(it) && it.planned.is_some_and(|it| answers(&overview, it))
            };
            self.strays = self.strays.iter().filter(|it| !is_as_planned(it)).cloned().collect();
            if let Some(step) = self.next_step(&overview, &mut obstacles) {
                self.take(step, &overview).await?;
                self.stepped_at = Instant::now();
                continue;
            }
            self.check_none_has_ended()?;
            if self.is_installed {
                obstacles.extend(self.operation.lacking_directory(&overview, &self.nodes));
            }
            if self.passed_over.is_empty() {
                obstacles.extend(self.operation.problems_of(&overview, &self.nodes));
            }
            if obstacles.is_empty() {
                return self.operation.check_none_has_halted(&overview, &self.nodes);
            } else if self.stepped_at.elapsed() >= patience + reloads {
                let error = anyhow!(obstacles.join("; "));
                return Err(error).with_context(|| format!("not well after {patience:?}"));
            }
            sleep(LOOK_PAUSE).await;
        }
    }

    fn next_step(&self, overview: &Overview, obstacles: &mut Vec<String>) -> Option<Step<'a>> {
        self.next_retirement(overview, obstacles)
            .or_else(|| self.next_start(overview, obstacles))
            .or_else(|| self.next_restart(overview, obstacles))
    }

    fn next_retirement(
        &self,
        overview: &Overview,
        obstacles: &mut Vec<String>,
    ) -> Option<Step<'a>> {
        let may_go = |stray: &&Stray| {
            let Some(node) = stray.planned else { return true };
            if !self.nodes.contains(&node) {
                return false;
            }
            let (replicas, is_at_home) = (self.replicas(node, overview), self.is_at_home(stray));
            let is_replaced = !is_at_home
                && match overview.report(&stray.name).filter(|it| it.tower().is_some()) {
                    // Through a tunnel, the old process may be the one that answers.
                    Some(tower) => tower.problems().is_empty() && self.started.contains(&node),
                    None => replicas.has_moved_on(),
                };
            let reasons = match node {
                _ if !stray.is_running || is_replaced => Vec::new(),
                Node::Tower(_) => overview.why_tower_is_needed(&stray.name),
                // A mate that restarts with the new seats needs an answer from the new process.
                _ if !is_at_home && !answers(overview, node) => {
                    vec!["its successor does not answer".into()]
                }
                _ => replicas.why_needed(node, self.is_down(node), false),
            };
            let waits = !self.has_dead_mate(node);
            is_spared(
                &format!("{node} on {}", stray.host),
                reasons,
                waits.then_some(&mut *obstacles),
            )
        };
        self.strays.iter().find(may_go).cloned().map(Step::Retire)
    }

    /// The chain comes first. Towers must know a new relay before it has phones.
    fn next_start(&self, overview: &Overview, obstacles: &mut Vec<String>) -> Option<Step<'a>> {
        let is_due = |node: &Node| {
            let is_displaced =
                self.strays.iter().any(|it| it.planned == Some(*node) && self.is_at_home(it));
            let lacks_coins = !node.is_chain() && !self.equipped.contains(node);
            !is_displaced && (lacks_coins || self.needs_start(*node, overview))
        };
        let due = |is_meant: fn(&Node) -> bool| {
            let nodes = Vec::from_iter(self.nodes.iter().copied().filter(is_meant).filter(is_due));
            (!nodes.is_empty()).then_some(Step::Start(nodes))
        };
        if let Some(&first) = self.nodes.iter().find(|it| it.is_chain()) {
            let chain = due(|it| it.is_chain());
            if chain.is_some() {
                return chain;
            } else if !self.replicas(first, overview).has_leader() {
                obstacles.extend(overview.chain_replicas.iter().flat_map(Report::problems));
                obstacles.push("the chain has no leader".into());
                return None;
            }
        }
        let is_tower = |it: &Node| matches!(it, Node::Tower(_));
        due(is_tower).or_else(|| {
            let towers = Vec::from_iter(self.nodes.iter().copied().filter(is_tower));
            let is_known = !self.is_installed
                || self.operation.lacking_directory(overview, &towers).is_empty();
            due(|it| matches!(it, Node::Replica(..))).filter(|_| is_known)
        })
    }

    fn next_restart(&self, overview: &Overview, obstacles: &mut Vec<String>) -> Option<Step<'a>> {
        for first in self.families().filter(|_| self.is_installed) {
            let (replicas, family) = (self.replicas(first, overview), self.family_of(first));
            let is_of_family = |it: &Stray| it.planned.is_some_and(|it| family.contains(&it));
            let Some(node) = replicas.outdated().into_iter().find(|it| self.nodes.contains(it))
            else {
                continue;
            };
            let old = self.strays.iter().find(|it| it.is_running && is_of_family(it));
            let outwaits_old_leader =
                node.is_chain() && replicas.may_be_partner_of_unseen_leader(node);
            let reasons = match old {
                Some(Stray { name, host, .. }) => vec![format!("{name} still runs on {host}")],
                _ if self.restarted.contains(&node) => vec!["a restart has not helped".into()],
                _ if outwaits_old_leader && self.stepped_at.elapsed() < SETTLING => {
                    vec!["the chain's leader does not answer".into()]
                }
                _ => replicas.why_needed(node, self.is_down(node), true),
            };
            let waits = !self.has_dead_mate(first) || old.is_none() && !replicas.has_leader();
            if is_spared(&node.to_string(), reasons, waits.then_some(&mut *obstacles)) {
                return Some(Step::Restart { node, outwaits_old_leader });
            }
        }
        None
    }

    async fn take(&mut self, step: Step<'a>, overview: &Overview) -> Result<()> {
        let operation = self.operation;
        match step {
            Step::Start(nodes) => {
                let silent = nodes.iter().copied().filter(|&it| self.needs_start(it, overview));
                let silent = Vec::from_iter(silent);
                operation.share_old_receipts(&silent)?;
                for node in nodes {
                    if silent.contains(&node) {
                        operation.control("Starting", "start", node)?;
                        self.started.insert(node);
                    }
                    if !node.is_chain() && self.equipped.insert(node) {
                        operation.equip(node).await?;
                    }
                }
            }
            Step::Retire(stray) => {
                match stray.planned.filter(|_| self.is_at_home(&stray)) {
                    Some(node) => self.restart(node)?,
                    None => operation.remove(&stray)?,
                }
                self.strays.retain(|it| *it != stray);
            }
            Step::Restart { node, outwaits_old_leader } => {
                if outwaits_old_leader {
                    (operation.tell)(format!(
                        "The chain's old leader may answer for {} s more, so the chain waits that long",
                        PAIRS_LEASE.as_secs()
                    ));
                    operation.control("Stopping", "stop", node)?;
                    sleep(PAIRS_LEASE).await;
                }
                self.restart(node)?;
            }
        }
        Ok(())
    }

    fn restart(&mut self, node: Node) -> Result<()> {
        self.operation.control("Restarting", "restart", node)?;
        self.started.insert(node);
        self.restarted.insert(node);
        self.leaderless_since.clear();
        Ok(())
    }

    fn needs_start(&self, node: Node, overview: &Overview) -> bool {
        !self.started.contains(&node) && !answers(overview, node)
    }

    /// Whether it has its planned host, and only other ports.
    fn is_at_home(&self, stray: &Stray) -> bool {
        stray.planned.is_some_and(|it| self.operation.deployment.host(it) == stray.host)
    }

    fn family_of(&self, node: Node) -> Vec<Node> {
        self.operation.deployment.shape().family_of(node)
    }

    /// The first replica of the chain, and of each relay, that has one of its nodes.
    fn families(&self) -> impl Iterator<Item = Node> + use<> {
        let replicas = self.nodes.iter().filter(|it| !matches!(it, Node::Tower(_)));
        BTreeSet::from_iter(replicas.map(|&it| self.family_of(it)[0])).into_iter()
    }

    fn replicas(&self, node: Node, overview: &Overview) -> Replicas {
        self.operation.deployment.replicas_beside(node, overview)
    }

    fn has_dead_mate(&self, node: Node) -> bool {
        self.family_of(node).iter().any(|it| self.passed_over.contains(it))
    }

    fn note_leaders(&mut self, overview: &Overview) {
        for first in self.families() {
            match self.replicas(first, overview).has_leader() {
                true => drop(self.leaderless_since.remove(&first)),
                false => drop(self.leaderless_since.entry(first).or_insert_with(Instant::now)),
            }
        }
    }

    /// For longer than an election takes.
    fn is_down(&self, node: Node) -> bool {
        let since = self.leaderless_since.get(&self.family_of(node)[0]);
        since.is_some_and(|it| it.elapsed() >= SETTLING)
    }

    /// Nothing restarts a rehearsal's node, so there is no use in waiting for one.
    fn check_none_has_ended(&self) -> Result<()> {
        let deployment = self.operation.deployment;
        for &node in self.started.iter().filter(|_| deployment.is_rehearsal()) {
            let folder = deployment.host_folder(deployment.host(node));
            if let Some(cause) = rehearsal::cause_of_end(&folder, node) {
                let log = folder.log(node);
                anyhow::bail!("{node} has ended; the last line of {}: {cause}", log.display());
            }
        }
        Ok(())
    }
}

/// Whether there are no `reasons` to keep the process. If waiting may help, they join `obstacles`.
fn is_spared(process: &str, reasons: Vec<String>, obstacles: Option<&mut Vec<String>>) -> bool {
    if let Some(obstacles) = obstacles.filter(|_| !reasons.is_empty()) {
        let reasons = reasons.join(", and ");
        obstacles.push(format!("{process} cannot be spared, and was left alone, as {reasons}"));
    }
    reasons.is_empty()
}
