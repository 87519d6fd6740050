//! Refusing to upgrade a release before 0.7.0 while it holds payments, whose cutoffs would move.

use anyhow::{Context, Result};
use tallyfern_admin::{Overview, Report};

use super::files::unit_name;
use super::running::version_before;
use super::{Operation, rehearsal};
use crate::old_cutoffs::check_holds_none;
use crate::{EarlyPayments, Node};

pub(super) const ADVICE: &str = "If the old release is stopped, run `tallyfern deploy start`. Run \
                                 `tallyfern deploy drain-payments` with the program of 0.8.0, and \
                                 wait until `status` shows none held. If that cannot be done, add \
                                 --move-cutoffs";
/// Its nodes run the program that starts them.
const REHEARSALS_ADVICE: &str = "While the old release runs, run `tallyfern deploy drain-payments` \
                                 with the program of 0.8.0, and wait until `status` shows none held";

impl Operation<'_> {
    /// Before a whole network is stopped for its upgrade.
    pub(super) async fn check_is_drained(&self) -> Result<()> {
        let overview = self.deployment.network().overview().await;
        held_by_early_relays(&overview)
            .filter(|_| !self.may_move_cutoffs)
            .try_for_each(|(relay, held)| check_holds_none(&relay, held, ADVICE))
            .context("no node was stopped")
    }

    /// A real host checks its own disks.
    pub(super) fn check_rehearsal_is_drained(&self) -> Result<()> {
        let deployment = self.deployment;
        let is_early = deployment.hosts().any(|it| deployment.host_folder(it).has_early_chain());
        let mut early = EarlyPayments::default();
        for node in deployment.nodes().into_iter().filter(|_| is_early && !self.may_move_cutoffs) {
            let folder = deployment.host_folder(deployment.host(node));
            if !rehearsal::is_running(&folder, node) {
                early.read_disk(&folder, node)?;
            }
        }
        early.check_none_is_held(deployment.shape(), REHEARSALS_ADVICE)
    }

    /// Whether the hosts have only the chain's single node, though the plan has its replicas.
    pub(super) fn has_only_former_chain(&self) -> Result<bool> {
        let (deployment, mut units) = (self.deployment, Vec::new());
        if deployment.state.hosting.is_rehearsal {
            return Ok(false);
        }
        for node in deployment.shape().chain_nodes() {
            units.extend(self.shell.units(deployment.host(node), deployment.root())?);
            if units.contains(&unit_name(node)) || !units.contains(&unit_name(Node::Chain(None))) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

fn is_early(report: &Report) -> bool {
    version_before(report, [0, 7]).is_some()
}

fn held_by_early_relays(overview: &Overview) -> impl Iterator<Item = (String, u64)> {
    let early = overview.relays.iter().filter(|relay| relay.replicas.iter().any(is_early));
    early.filter_map(|relay| {
        let held = relay.leader_status()?.held.iter().map(|band| band.payments.count).sum();
        Some((relay.id.to_string(), held))
    })
}
