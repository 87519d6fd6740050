//! Following a later directory on its way to the nodes that run.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::join_all;

use crate::{Network, Overview, Report};

/// Leaders load a changed directory in turn, this far apart, or all phones would dial at once.
pub const RELOAD_SPACING: Duration = Duration::from_millis(500);

impl Network {
    /// Fails if a node that answers would refuse the directory in this text.
    pub async fn check_directory(&self, signed: &str) -> Result<()> {
        let ask = async |(node, endpoint): &(String, crate::Endpoint)| {
            let cause = endpoint.check_directory(signed).await.ok()??;
            Some(format!("{node} would refuse the directory, as {cause}"))
        };
        let refusals = Vec::from_iter(join_all(self.nodes().map(ask)).await.into_iter().flatten());
        ensure!(refusals.is_empty(), "{}. No host was changed", refusals.join("; "));
        Ok(())
    }

    /// Until each node that answers, and `is_awaited`, runs on the directory with this serial.
    pub async fn wait_for_directory(
        &self,
        serial: u32,
        patience: Duration,
        is_awaited: impl Fn(&str) -> bool,
    ) -> Result<Overview> {
        let patience = patience + RELOAD_SPACING * self.relays.len() as u32;
        self.wait_until(patience, |it| it.lacking_directory(serial, &is_awaited)).await
    }
}

impl Overview {
    /// Each relay's replica and each tower that answers, `is_awaited`, and lacks that directory.
    pub fn lacking_directory(&self, serial: u32, is_awaited: impl Fn(&str) -> bool) -> Vec<String> {
        let lack = |report: &Report| {
            let status = report.status.as_ref().filter(|_| is_awaited(&report.node))?;
            let refusal = status.directory_refusal.as_deref();
            let cause = refusal.unwrap_or("still runs on an older directory");
            (status.directory_serial()? < serial).then(|| format!("{} {cause}", report.node))
        };
        self.reports().filter_map(lack).collect()
    }

    /// Whether enough nodes answer for the chain and for every relay and group to work.
    pub fn has_quorums(&self) -> bool {
        let answering = |all: &[Report]| all.iter().filter(|it| it.status.is_some()).count();
        let replicas = self.relays.iter().map(|it| &it.replicas).chain([&self.chain_replicas]);
        replicas.into_iter().all(|all| 2 * answering(all) > all.len())
            && self.groups.iter().all(|it| answering(&it.towers) >= it.quorum())
    }
}
