//! Taking a deployment's files to its hosts. The nodes that run take a later directory by themselves.

use std::fs;

use anyhow::ensure;
use tallyfern_admin::Overview;

use super::Operation;
use crate::Node;

fn answers(overview: &Overview, node: Node) -> bool {
    overview.report(&node.to_string()).is_some_and(|it| it.status.is_some())
}

fn names(nodes: &[Node]) -> String {
    Vec::from_iter(nodes.iter().map(Node::to_string)).join(", ")
}

impl Operation<'_> {
    /// Gives the hosts of `nodes` their files, starts what does not run, and waits until all are well.
    /// A dead host keeps no directory from the others, but it makes this fail in the end.
    pub async fn apply(&self, nodes: &[Node]) -> anyhow::Result<()> {
        let deployment = self.deployment;
        let (is_whole, overview) = (nodes == deployment.nodes(), self.overview().await);
        let is_change = is_whole && !self.has_directory(&overview);
        let dead_hosts = if is_change { self.dead_hosts(&overview) } else { Vec::new() };
        self.check_and_install(nodes, &dead_hosts).await?;
        let (unreached, nodes): (Vec<Node>, Vec<_>) =
            nodes.iter().partition(|&&node| dead_hosts.contains(&deployment.host(node)));
        let overview = self.overview().await;
        let missing = nodes.iter().filter(|&&node| !answers(&overview, node));
        let (replicas, others): (Vec<Node>, Vec<_>) =
            missing.partition(|node| matches!(node, Node::Replica(..)));
        self.launch(&others).await?;
        // Towers must know a new relay before it has phones.
        let towers = nodes.iter().copied().filter(|node| matches!(node, Node::Tower(_)));
        self.wait_for_directory(&Vec::from_iter(towers)).await?;
        self.launch(&replicas).await?;
        self.wait_for_directory(&nodes).await?;
        self.introduce_new_replicas(&nodes).await?;
        if !unreached.is_empty() {
            self.publish_if_all_have_it().await?;
            anyhow::bail!(
                "{} did not answer, so {} must get the change later. Run `deploy apply` again once \
                 they are back or replaced",
                dead_hosts.join(", "),
                names(&unreached)
            );
        }
        let settled = self.settle(&nodes).await;
        if is_whole && settled.is_ok() {
            self.wait_until_all_count().await?;
            self.wait_for_trunks().await?;
            deployment.publish()?;
        } else if is_whole {
            // A full group stays unwell through every step that frees it.
            self.publish_if_all_have_it().await?;
        }
        let (overview, own) = (self.overview().await, env!("CARGO_PKG_VERSION"));
        if let Some(other) = overview.releases().into_iter().find(|&it| it != own) {
            (self.tell)(format!(
                "Some nodes still run {other}. Run `tallyfern deploy restart` next"
            ));
        }
        settled
    }

    /// Takes the directory to every node that answers, well or not, and starts none. If too few
    /// answer, it is an [`Self::apply`].
    pub async fn spread_directory(&self) -> anyhow::Result<()> {
        let (nodes, overview) = (self.deployment.nodes(), self.overview().await);
        if !overview.has_quorums() {
            return self.apply(&nodes).await;
        }
        self.check_and_install(&nodes, &self.dead_hosts(&overview)).await?;
        let overview = self.wait_for_directory(&nodes).await?;
        ensure!(overview.has_quorums(), "too few nodes answer now; `tallyfern status` says which");
        let silent = Vec::from_iter(nodes.into_iter().filter(|&node| !answers(&overview, node)));
        if !silent.is_empty() {
            (self.tell)(format!(
                "Passed over {}, which did not answer. Run `deploy apply` once they can run",
                names(&silent)
            ));
        }
        self.deployment.publish()
    }

    /// Changes no host unless every check passes, on the hosts and in the nodes that run.
    pub(super) async fn check_and_install(
        &self,
        nodes: &[Node],
        dead_hosts: &[&str],
    ) -> anyhow::Result<()> {
        let deployment = self.deployment;
        self.check_rehearsal_is_drained()?;
        let is_whole = nodes == deployment.nodes();
        let has_any =
            |host: &&str| is_whole || nodes.iter().any(|&node| deployment.host(node) == *host);
        let hosts = deployment.hosts().filter(has_any);
        let hosts = Vec::from_iter(hosts.filter(|it| !dead_hosts.contains(it)));
        // An old release cannot read the files that this one writes.
        self.check_no_old_release_runs().await?;
        deployment.write_files()?;
        self.check_not_outdated(hosts.iter().copied()).await?;
        deployment.check_for_new_hosts(&hosts, &self.shell)?;
        hosts.iter().try_for_each(|it| deployment.check_no_setting_is_dropped(it, &self.shell))?;
        self.check_chains_disk(nodes).await?;
        let signed = fs::read_to_string(deployment.signed_path())?;
        deployment.network().check_directory(&signed).await?;
        self.install(&hosts)?;
        // A host may have rebooted before its turn.
        self.check_no_old_release_runs().await
    }

    /// Those that answer neither as a machine nor through a node, if the others can do without them.
    fn dead_hosts(&self, overview: &Overview) -> Vec<&str> {
        let (deployment, nodes) = (self.deployment, self.deployment.nodes());
        let is_dead = |&host: &&str| {
            !nodes.iter().any(|&node| deployment.host(node) == host && answers(overview, node))
                && deployment.reach(host, &self.shell).is_err()
        };
        let dead = Vec::from_iter(deployment.hosts().filter(is_dead));
        let can_work = |&node: &Node| {
            let family = deployment.shape().family_of(node);
            let left = family.iter().filter(|&&it| !dead.contains(&deployment.host(it))).count();
            2 * left > family.len() || (matches!(node, Node::Tower(_)) && left >= 2)
        };
        if nodes.iter().all(can_work) { dead } else { Vec::new() }
    }

    async fn settle(&self, nodes: &[Node]) -> anyhow::Result<()> {
        self.wait_until_sound(nodes).await?;
        // One that was only silent at the first look was not waited for.
        self.wait_for_directory(nodes).await?;
        self.wait_until_sound(nodes).await.map(drop)
    }

    async fn wait_for_directory(&self, nodes: &[Node]) -> anyhow::Result<Overview> {
        let (network, serial) = (self.deployment.network(), self.deployment.directory().serial);
        let names = std::collections::BTreeSet::from_iter(nodes.iter().map(Node::to_string));
        network.wait_for_directory(serial, self.patience, |node| names.contains(node)).await
    }

    async fn publish_if_all_have_it(&self) -> anyhow::Result<()> {
        let overview = self.overview().await;
        let is_serving = overview.has_quorums() && self.lacking_trunks(&overview).is_empty();
        if is_serving && self.has_directory(&overview) {
            self.deployment.publish()?;
            (self.tell)("Every node that answers has the directory, so it is published".into());
        }
        Ok(())
    }

    /// Whether every node that answers runs on this folder's.
    fn has_directory(&self, overview: &Overview) -> bool {
        let serial = self.deployment.directory().serial;
        let statuses = overview.reports().filter_map(|it| it.status.as_ref());
        statuses.filter_map(|it| it.directory_serial()).all(|it| it == serial)
    }

    async fn overview(&self) -> Overview {
        self.deployment.network().overview().await
    }
}
