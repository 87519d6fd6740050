//! Starting, stopping and restarting a deployment's nodes, in an order that keeps payments going.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use tallyfern_admin::Fault::StoresLost;
use tallyfern_admin::{Overview, RelayView, Report};
use tallyfern_chain::{ChainClient, ChainError};
use tallyfern_wire::Amount;
use tallyfern_wire::crypto::digest;
use tallyfern_wire::directory::MAX_GROUP_TOWERS;

use super::files::unit_name;
use super::reconciling::Reconciler;
use super::{Deployment, Machine, Shell, rehearsal};
use crate::{Folder, Node, Stage};

/// The first release that speaks this one's protocols.
const OLDEST_MATE: [u32; 2] = [0, 9];
/// A node's first start makes one of these in its data folder. The second is an older chain's.
const STORE_FILES: [&str; 2] = ["version", "ledger/version"];

/// One command's work on the hosts. Each call can be repeated after a failure.
pub struct Operation<'a> {
    pub deployment: &'a Deployment,
    pub shell: Shell,
    /// The `tallyfern` that hosts are given.
    pub program: &'a Path,
    /// For each wait.
    pub patience: Duration,
    /// Upgrade from before 0.7.0 though payments are held.
    pub may_move_cutoffs: bool,
    pub tell: &'a dyn Fn(String),
}

/// The node's version, if that is older than `release`.
pub(super) fn version_before(report: &Report, release: [u32; 2]) -> Option<&str> {
    report.status.as_ref().filter(|it| it.is_before(release)).map(|it| &*it.version)
}

fn relays_of<'a>(overview: &'a Overview, nodes: &'a [Node]) -> impl Iterator<Item = &'a RelayView> {
    let is_named = |relay: &&RelayView| {
        nodes.iter().any(|it| matches!(it, Node::Replica(id, _) if *id == relay.id))
    };
    overview.relays.iter().filter(is_named)
}

impl Deployment {
    /// Says why its relay or group cannot do without the node now.
    pub async fn check_spare(&self, node: Node) -> anyhow::Result<()> {
        let (network, name) = (self.network(), &node.to_string());
        let check = |overview: &Overview| {
            let reasons = overview.why_needed(name);
            anyhow::ensure!(reasons.is_empty(), "{}", reasons.join("; "));
            Ok(())
        };
        network.around(name).judge(check).await
    }

    pub(super) fn has_data_on(
        &self,
        host: &str,
        node: Node,
        shell: &Shell,
    ) -> anyhow::Result<bool> {
        let disk = Folder(PathBuf::new()).data(node);
        let [new, old] = STORE_FILES.map(|it| disk.join(it).display().to_string());
        if self.is_rehearsal() {
            return Ok([new, old].iter().any(|it| self.host_folder(host).0.join(it).exists()));
        }
        Ok(shell.read(host, self.root(), [&new, &old])?.iter().any(|it| !it.trim().is_empty()))
    }

    /// The nodes that a host still has, though the plan has moved or removed them.
    /// Another network's host is an error, as its units have the same names.
    pub(super) fn leftovers_on(&self, host: &str, shell: &Shell) -> anyhow::Result<Vec<Node>> {
        self.check_against_host(host, shell)?;
        let mut nodes = self.past_and_present_nodes();
        nodes.retain(|&node| self.host(node) != host || self.is_removed(node));
        if self.state.hosting.is_rehearsal {
            nodes.retain(|&node| rehearsal::is_running(&self.host_folder(host), node));
        } else {
            let units = shell.units(host, self.root())?;
            nodes.retain(|&node| units.contains(&unit_name(node)));
        }
        Ok(nodes)
    }
}

impl Operation<'_> {
    /// It could not be restarted in turn, and the chain would pass deadlines while its relay is down.
    pub(super) async fn check_no_old_release_runs(&self) -> anyhow::Result<()> {
        let overview = self.deployment.network().overview().await;
        for report in overview.reports() {
            if let (node, Some(version)) = (&report.node, version_before(report, OLDEST_MATE)) {
                anyhow::bail!(
                    "{node} runs {version}, which cannot work beside this release. No node was \
                     started. Run `tallyfern deploy stop --force`, and then `tallyfern deploy apply`"
                );
            }
        }
        Ok(())
    }

    pub async fn start(&self, nodes: &[Node]) -> anyhow::Result<()> {
        // A real host starts the release that it has, and a rehearsal starts this one.
        if self.deployment.state.hosting.is_rehearsal {
            self.check_no_old_release_runs().await?;
        }
        self.check_not_outdated(self.hosts_of(nodes)).await?;
        self.check_chains_disk(nodes).await?;
        if nodes == self.deployment.nodes() && self.has_only_former_chain()? {
            // The `apply` after `replicate-chain` is still to come, or was refused.
            let others = Vec::from_iter(nodes.iter().copied().filter(|it| !it.is_chain()));
            for &node in [Node::Chain(None)].iter().chain(&others) {
                self.control("Starting", "start", node)?;
            }
            let problems = |overview: &Overview| self.problems_of(overview, &others);
            return self.deployment.network().wait_until(self.patience, problems).await.map(drop);
        }
        Reconciler::to_start(self, nodes).run().await
    }

    /// Unless it is forced, it stops only what its relay or group can spare.
    pub async fn stop(&self, nodes: &[Node], is_forced: bool) -> anyhow::Result<()> {
        let (mut hosts, mut failures) = (self.hosts_of(nodes), Vec::new());
        if is_forced {
            let reach = |host| self.deployment.reach(host, &self.shell);
            hosts.retain(|host| reach(host).map_err(|error| failures.push(error)).is_ok());
        }
        self.check_not_outdated(hosts.iter().copied()).await?;
        if !is_forced {
            for (place, &node) in nodes.iter().enumerate() {
                let family = self.deployment.shape().family_of(node);
                let spare = if family.len() == MAX_GROUP_TOWERS { 2 } else { 1 };
                let gone = nodes[..place].iter().filter(|it| family.contains(it)).count();
                let is_needed = family.len() < 3 || gone >= spare;
                anyhow::ensure!(
                    !is_needed,
                    "payments would stop without {node}; add --force to stop it all the same"
                );
                self.check_may_stop(node).await?;
            }
        }
        if nodes == self.deployment.nodes() {
            self.check_is_drained().await?;
            for Machine { name, .. } in &self.deployment.state.hosting.machines {
                // A dead host that the plan no longer needs must not keep the others running.
                let leftovers = self.deployment.leftovers_on(name, &self.shell);
                let skip = |error| (self.tell)(format!("Skipped {name}: {error:#}"));
                for node in leftovers.map_err(skip).unwrap_or_default() {
                    self.control_on(name, "Stopping", "stop", node)?;
                }
            }
        }
        // The chain and the towers watch to the last.
        let reached = nodes.iter().rev().filter(|&&it| hosts.contains(self.deployment.host(it)));
        let mut families = BTreeSet::new();
        for &node in reached {
            // A mate may have failed since. The first check has covered a group's second tower.
            if families.insert(self.deployment.shape().family_of(node))
                && !is_forced
                && nodes.len() > 1
            {
                self.check_may_stop(node).await?;
            }
            failures.extend(self.control("Stopping", "stop", node).err());
        }
        let causes = Vec::from_iter(failures.iter().map(|error| format!("{error:#}"))).join("; ");
        anyhow::ensure!(
            causes.is_empty(),
            "{causes}. Nodes there may still run. Those on other hosts are stopped"
        );
        Ok(())
    }

    async fn check_may_stop(&self, node: Node) -> anyhow::Result<()> {
        let checked = self.deployment.check_spare(node).await;
        checked.with_context(|| {
            format!("{node} cannot be spared; add --force to stop it all the same")
        })
    }

    /// One at a time, each only while all others of its relay or group are sound.
    pub async fn restart(&self, nodes: &[Node]) -> anyhow::Result<()> {
        self.check_no_old_release_runs().await?;
        self.check_not_outdated(self.hosts_of(nodes)).await?;
        self.check_chains_disk(nodes).await?;
        self.share_old_receipts(nodes)?;
        let restart = |node| self.control("Restarting", "restart", node);
        self.deployment.network().restart(nodes, self.patience, restart).await
    }

    /// From the simulated chain's faucet. A tower gets it as many coins.
    pub async fn fund(&self, node: Node, amount: Amount) -> anyhow::Result<()> {
        // The relay may have been retired since.
        self.deployment.check_against_nodes().await?;
        let coins = self.deployment.state.plan.coins(node, amount);
        let key = self.deployment.shape().faucet_key();
        self.chain()
            .faucet_signed(&key, rand::random(), coins)
            .await
            .map(drop)
            .context("the faucet gave nothing")
    }

    pub(super) async fn check_not_outdated(
        &self,
        hosts: impl IntoIterator<Item = &str>,
    ) -> anyhow::Result<()> {
        hosts.into_iter().try_for_each(|it| self.deployment.check_against_host(it, &self.shell))?;
        self.deployment.check_against_nodes().await
    }

    /// If all its replicas started empty, the chain would undo every channel.
    pub(super) async fn check_chains_disk(&self, nodes: &[Node]) -> anyhow::Result<()> {
        if !nodes.iter().any(|node| node.is_chain()) {
            return Ok(());
        }
        let (shape, overview) =
            (self.deployment.shape(), self.deployment.network().overview().await);
        if overview.chain.status.is_some() || shape.chain_nodes().any(|it| self.has_data(it)) {
            return Ok(());
        }
        // Nodes start only after the chain has, and the directory is published after them.
        let has_run =
            overview.reports().any(|it| it.status.as_ref().is_some_and(|it| it.height() > 0))
                || self.deployment.folder.directory().exists()
                || shape.nodes().into_iter().any(|it| !it.is_chain() && self.has_data(it));
        let hosts = Vec::from_iter(shape.chain_nodes().map(|it| self.deployment.host(it)));
        anyhow::ensure!(
            !has_run,
            "this network has run, but has no data of the chain on {}. Put a disk back: an empty \
             chain has none of its channels or coins",
            hosts.join(" or ")
        );
        Ok(())
    }

    /// A host that does not answer shows none.
    fn has_data(&self, node: Node) -> bool {
        self.deployment.has_data_on(self.deployment.host(node), node, &self.shell).unwrap_or(false)
    }

    fn hosts_of(&self, nodes: &[Node]) -> BTreeSet<&str> {
        nodes.iter().map(|&node| self.deployment.host(node)).collect()
    }

    fn chain(&self) -> ChainClient {
        ChainClient::new(self.deployment.directory().chain)
    }

    /// Gives a node its first coins, once in the chain's life.
    pub(super) async fn equip(&self, node: Node) -> anyhow::Result<()> {
        let coins = self.deployment.state.plan.first_coins(node);
        let id = digest("first coins", &[&coins[0].0.0]);
        match self.chain().faucet_signed(&self.deployment.shape().faucet_key(), id, coins).await {
            Err(ChainError::Refused(cause)) => anyhow::bail!("{node} got no coins: {cause}"),
            given => given.map(drop).context("the chain does not answer; start it first"),
        }
    }

    /// Empty if all of `nodes` are well.
    pub(super) fn problems_of(&self, overview: &Overview, nodes: &[Node]) -> Vec<String> {
        let names: BTreeSet<_> = nodes.iter().map(Node::to_string).collect();
        // Only its leader can tell whether a relay's disks are old.
        let leaderless = relays_of(overview, nodes).filter(|it| it.leader.is_none());
        let named = overview.reports().filter(|it| names.contains(&it.node));
        let links = names.iter().flat_map(|it| overview.links_awaited_by(it));
        let problems = named.flat_map(Report::problems).chain(links);
        let leaderless = leaderless.map(|it| format!("{} has no leader", it.id));
        let mut problems = Vec::from_iter(problems.chain(leaderless));
        // No wait mends that.
        let lost = overview.diagnosis.findings().iter().filter(|it| it.fault == StoresLost);
        let advice = lost.map(|it| format!("{}. {}", it.problems.join("; "), it.action));
        if !problems.is_empty() {
            problems.extend(advice);
        }
        problems
    }

    pub(super) fn check_none_has_halted(
        &self,
        overview: &Overview,
        nodes: &[Node],
    ) -> anyhow::Result<()> {
        let halted = relays_of(overview, nodes).find_map(RelayView::old_disks);
        halted.map_or(Ok(()), |problem| Err(anyhow::Error::msg(problem)))
    }

    /// Until then a relay takes payments for another, but cannot deliver them.
    pub(super) async fn wait_for_trunks(&self) -> anyhow::Result<()> {
        let lacking = |overview: &Overview| self.lacking_trunks(overview);
        let network = self.deployment.network();
        if !lacking(&network.overview().await).is_empty() {
            (self.tell)("Waiting for the relays' trunks".into());
        }
        network.wait_until(self.patience, lacking).await.map(drop)
    }

    pub(super) fn lacking_trunks(&self, overview: &Overview) -> Vec<String> {
        let is_serving = |relay| self.deployment.stage(relay) == Stage::Serving;
        let relays = overview.relays.iter().filter(|relay| is_serving(relay.id));
        let lack = |relay: &RelayView| {
            let Some(leader) = relay.leader_status() else {
                return Some(format!("{} has no leader", relay.id));
            };
            let mut peers = leader.peers.iter().filter(|peer| is_serving(peer.relay));
            let peer = peers.find(|peer| !peer.is_linked || peer.open_trunks == 0)?;
            Some(format!("{} has no trunk or no link to {}", relay.id, peer.relay))
        };
        relays.filter_map(lack).collect()
    }

    pub(super) fn control(&self, doing: &str, verb: &str, node: Node) -> anyhow::Result<()> {
        self.control_on(self.deployment.host(node), doing, verb, node)
    }

    fn control_on(&self, host: &str, doing: &str, verb: &str, node: Node) -> anyhow::Result<()> {
        (self.tell)(format!("{doing} {node} on {host}"));
        if !self.deployment.state.hosting.is_rehearsal {
            return self.shell.systemctl(host, verb, node);
        }
        let folder = self.deployment.host_folder(host);
        if verb != "start" {
            rehearsal::stop(&folder, node)?;
        }
        if verb != "stop" {
            rehearsal::start(&folder, node, self.program)?;
        }
        Ok(())
    }
}
