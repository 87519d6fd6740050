//! Taking a deployment's files to its hosts. The nodes that run take a later directory by themselves.

use std::collections::BTreeSet;
use std::fs;

use anyhow::{Result, bail, ensure};
use tallyfern_admin::{Overview, RELOAD_SPACING};

use super::Operation;
use super::reconciling::{Reconciler, answers};
use super::replicas::family_name;
use super::survey::{Survey, on_each};
use crate::Node;

fn names(nodes: &[Node]) -> String {
    Vec::from_iter(nodes.iter().map(Node::to_string)).join(", ")
}

impl<'a> Operation<'a> {
    /// Gives the hosts of `nodes` their files, makes what runs what is planned, and waits until all
    /// are well. A dead host keeps nothing from the others, but it makes this fail in the end.
    pub async fn apply(&self, nodes: &[Node]) -> Result<()> {
        let survey = self.check(nodes).await?;
        self.carry_out(nodes, &survey).await?;
        let unreached = nodes.iter().copied().filter(|&it| survey.silence_at(it).is_some());
        let (unreached, dead) =
            (Vec::from_iter(unreached), Vec::from_iter(survey.silent()).join(", "));
        if !unreached.is_empty() {
            self.publish_if_all_have_it().await?;
            bail!(
                "{dead} did not answer, so {} must get the change later. Run `deploy apply` again once \
                 they are back or replaced",
                names(&unreached)
            );
        } else if nodes == self.deployment.nodes() && !dead.is_empty() {
            (self.tell)(format!(
                "Passed over {dead}, which did not answer and has no node to run. `deploy forget-host` drops it"
            ));
        }
        Ok(())
    }

    /// Takes the directory to every node that answers, well or not. If it lists nodes that have yet to
    /// be started, moved or removed, or too few answer, the whole plan is carried out.
    pub async fn spread_directory(&self) -> Result<()> {
        let (deployment, nodes) = (self.deployment, self.deployment.nodes());
        let (survey, overview) = (self.check(&nodes).await?, self.overview().await);
        let is_pending = |&node: &Node| {
            survey.lacks(node) || !deployment.replicas_beside(node, &overview).outdated().is_empty()
        };
        if !overview.has_quorums() || !survey.strays().is_empty() || nodes.iter().any(is_pending) {
            self.carry_out(&nodes, &survey).await?;
        } else {
            self.hand_out_keys(&survey.behind())?;
            self.hand_out_directory(&survey.behind())?;
        }
        let network = deployment.network();
        let patience = self.patience + RELOAD_SPACING * network.relays.len() as u32;
        let overview =
            network.wait_until(patience, |it| self.lacking_directory(it, &nodes)).await?;
        ensure!(overview.has_quorums(), "too few nodes answer now; `tallyfern status` says which");
        let silent = Vec::from_iter(nodes.into_iter().filter(|&node| !answers(&overview, node)));
        if !silent.is_empty() {
            (self.tell)(format!(
                "Passed over {}, which did not answer. Run `deploy apply` once they can run",
                names(&silent)
            ));
        }
        deployment.publish()
    }

    async fn carry_out(&self, nodes: &[Node], survey: &Survey<'a>) -> Result<()> {
        let hosts = self.install(nodes, survey).await?;
        let done = Reconciler::to_apply(self, (nodes, &hosts), survey).run().await;
        let is_whole = nodes == self.deployment.nodes();
        let is_complete = is_whole && nodes.iter().all(|&it| survey.silence_at(it).is_none());
        if is_complete && done.is_ok() {
            self.wait_until_all_count().await?;
            self.wait_for_trunks().await?;
            self.deployment.publish()?;
        } else if is_complete {
            // A full group stays unwell through every step that frees it.
            self.publish_if_all_have_it().await?;
        }
        let (overview, own) = (self.overview().await, env!("CARGO_PKG_VERSION"));
        if let Some(other) = overview.releases().into_iter().find(|&it| it != own) {
            (self.tell)(format!(
                "Some nodes still run {other}. Run `tallyfern deploy restart` next"
            ));
        }
        done
    }

    /// Asks every host and node whether it can take this plan. It changes none.
    pub(super) async fn check(&self, nodes: &[Node]) -> Result<Survey<'a>> {
        let deployment = self.deployment;
        self.check_rehearsal_is_drained()?;
        // An old release cannot read the files that this one writes.
        self.check_no_old_release_runs().await?;
        deployment.write_files()?;
        let (survey, overview) = (deployment.survey(&self.shell)?, self.overview().await);
        deployment.check_against_reports(&overview)?;
        self.check_silent_hosts_are_dead(nodes, &survey, &overview)?;
        self.check_moves_can_end(&survey, &overview)?;
        self.check_chains_disk(nodes).await?;
        let signed = fs::read_to_string(deployment.signed_path())?;
        deployment.network().check_directory(&signed).await.map(|()| survey)
    }

    /// Gives the hosts of `nodes` that answer their files, and names those hosts.
    pub(super) async fn install(
        &self,
        nodes: &[Node],
        survey: &Survey<'a>,
    ) -> Result<Vec<&'a str>> {
        let (deployment, shell, mut hosts) = (self.deployment, &self.shell, survey.answering());
        let settings = on_each(&hosts, |it| deployment.check_no_setting_is_dropped(it, shell));
        settings.into_iter().try_for_each(|it| it.1)?;
        if nodes != deployment.nodes() {
            hosts.retain(|&host| nodes.iter().any(|&node| deployment.host(node) == host));
        }
        self.install_on(&hosts, &survey.behind())?;
        // A host may have rebooted before its turn.
        self.check_no_old_release_runs().await.map(|()| hosts)
    }

    /// A host that takes no login is passed over only if none of its nodes answers, no name asks for
    /// it, and the network runs without it.
    fn check_silent_hosts_are_dead(
        &self,
        nodes: &[Node],
        survey: &Survey,
        overview: &Overview,
    ) -> Result<()> {
        let (deployment, all) = (self.deployment, self.deployment.nodes());
        let can_work = |&node: &Node| {
            let family = deployment.shape().family_of(node);
            let left = family.iter().filter(|&&it| survey.silence_at(it).is_none()).count();
            2 * left > family.len() || (matches!(node, Node::Tower(_)) && left >= 2)
        };
        let runs = all.iter().any(|&it| answers(overview, it)) && all.iter().all(can_work);
        for &node in nodes {
            if let Some(cause) = survey.silence_at(node) {
                let is_dead = nodes == all && runs && !answers(overview, node);
                ensure!(is_dead, "{cause}. No host was changed");
            }
        }
        Ok(())
    }

    /// Once a directory lists a node's new place, callers leave its old process.
    fn check_moves_can_end(&self, survey: &Survey, overview: &Overview) -> Result<()> {
        let (deployment, strays) = (self.deployment, survey.strays());
        for node in deployment.nodes().into_iter().filter(|&it| !survey.is_listed(it)) {
            let is_move = strays.iter().any(|it| it.is_running && it.planned == Some(node))
                || deployment.replicas_beside(node, overview).is_moving();
            let family = deployment.shape().family_of(node);
            if let Some(&mate) =
                family.iter().find(|&&it| is_move && survey.silence_at(it).is_some())
            {
                bail!(
                    "{node} is to move, and cannot be spared while {}, the host of {mate}, does not \
                     answer. No host was changed. Bring that host back, replace it, or move {node} back",
                    deployment.host(mate)
                );
            }
        }
        Ok(())
    }

    /// Those of `nodes` that answer and run on an earlier directory. A leader that only its followers
    /// reach may do so too, and only it can commit a later one.
    pub(super) fn lacking_directory(&self, overview: &Overview, nodes: &[Node]) -> Vec<String> {
        let (deployment, names) =
            (self.deployment, BTreeSet::from_iter(nodes.iter().map(Node::to_string)));
        let firsts =
            BTreeSet::from_iter(nodes.iter().map(|&it| deployment.shape().family_of(it)[0]));
        let unseen = firsts
            .into_iter()
            .filter(|&it| deployment.replicas_beside(it, overview).follows_unseen_leader());
        let unseen = unseen.map(|it| {
            format!(
                "{} follows a leader that does not answer here. Reach that host, switch it off, or move its replica",
                family_name(it)
            )
        });
        let serial = deployment.state.serial();
        let chain = overview.chain.chain().and_then(|it| it.directory_serial);
        let chain = chain.filter(|&it| it < serial && names.contains(&overview.chain.node));
        let chain =
            chain.map(|_| format!("{} still hands out an older directory", overview.chain.node));
        let servers = overview.lacking_directory(serial, |it| names.contains(it));
        servers.into_iter().chain(chain).chain(unseen).collect()
    }

    async fn publish_if_all_have_it(&self) -> Result<()> {
        let (overview, nodes) = (self.overview().await, self.deployment.nodes());
        let is_serving = overview.has_quorums() && self.lacking_trunks(&overview).is_empty();
        if is_serving && self.lacking_directory(&overview, &nodes).is_empty() {
            self.deployment.publish()?;
            (self.tell)("Every node that answers has the directory, so it is published".into());
        }
        Ok(())
    }

    async fn overview(&self) -> Overview {
        self.deployment.network().overview().await
    }
}
