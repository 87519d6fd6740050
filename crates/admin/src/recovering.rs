//! Going on from the only store that a relay, or the chain, has left.

use std::time::Duration;

use anyhow::{Context, Result, bail};

use crate::quorum::Quorum;
use crate::{Network, Overview, Report};

/// A pair's partner recovers from the last store by itself, and needs this long to say so.
const SURE_AFTER_MS: u64 = 3000;

impl Overview {
    /// Each relay and the chain, by name and with its replicas.
    pub fn replicated(&self) -> impl Iterator<Item = (String, &[Report])> {
        let relays = self.relays.iter().map(|it| (it.id.to_string(), &it.replicas[..]));
        relays.chain([("chain".into(), &self.chain_replicas[..])])
    }

    /// Those whose leader does not count its fourth replica yet.
    pub fn growing(&self) -> impl Iterator<Item = String> {
        self.replicated().filter(|it| Quorum(it.1).is_growing()).map(|it| it.0)
    }

    fn quorum_of(&self, family: &str) -> Quorum<'_> {
        Quorum(self.replicated().find(|it| it.0 == family).map_or(&[], |it| it.1))
    }

    fn describe_loss(&self, family: &str, last: &Report) -> String {
        let (node, end) = (&last.node, last.status.as_ref().map_or(0, |it| it.height()));
        let heights = self.reports().filter_map(|it| Some(it.status.as_ref()?.height()));
        let behind = heights.max().unwrap_or(end) - end;
        let price = match family {
            "chain" => {
                "If a relay or a tower has read a block that it lacks, that node does not go on"
            }
            _ => {
                "If it lacks a change that a tower, a peer or a phone has seen, the relay halts, and must be abandoned"
            }
        };
        format!(
            "{node} has the only store, which ends at block {end}, {behind} behind the foremost node. It \
             may lack the last commits, and all since it last heard the others. {price}."
        )
    }
}

/// Empty once `family` either serves, or surely has only one store.
fn why_not_recover(quorum: Quorum, family: &str) -> Vec<String> {
    let has_waited =
        |it: &&Report| it.status.as_ref().is_some_and(|it| it.uptime_ms >= SURE_AFTER_MS);
    let is_stuck = quorum.lost_stores().is_some_and(|(lost, _)| lost.iter().all(has_waited));
    // A leader that has just lost its followers still calls itself one.
    let sound = quorum.0.iter().filter(|it| it.membership().is_some_and(|it| !it.is_recovering));
    if is_stuck || (quorum.leader().is_some() && 2 * sound.count() > quorum.0.len()) {
        return Vec::new();
    }
    let problems = quorum.0.iter().flat_map(Report::problems);
    problems.chain([format!("{family} has no leader")]).collect()
}

impl Network {
    /// `go_on` gets what the last store may lack, and the name of a replica that has lost its own.
    /// It is not called if `family` serves without that.
    pub async fn recover(
        &self,
        family: &str,
        patience: Duration,
        go_on: impl FnOnce(String, &str) -> Result<()>,
    ) -> Result<bool> {
        let doubts = |it: &Overview| why_not_recover(it.quorum_of(family), family);
        let overview = (self.wait_until(patience, doubts).await).with_context(|| {
            format!("nothing was changed, as it takes all replicas of {family} running, and only one with a store")
        })?;
        let Some((lost, last)) = overview.quorum_of(family).lost_stores() else { return Ok(false) };
        go_on(overview.describe_loss(family, last), &lost[0].node)?;
        let unwell = |it: &Overview| {
            let quorum = it.quorum_of(family);
            let is_recovering = |it: &&Report| it.membership().is_none_or(|it| it.is_recovering);
            let late = quorum.0.iter().filter(is_recovering).flat_map(Report::problems);
            late.chain(quorum.leader().is_none().then(|| format!("{family} has no leader")))
                .collect()
        };
        let overview = self.wait_until(patience, unwell).await?;
        let relay = overview.relays.iter().find(|it| it.id.to_string() == family);
        if let Some(halt) = relay.and_then(|it| it.old_disks()) {
            bail!("{halt}; `tallyfern status` says what is left to do");
        }
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use anyhow::anyhow;
    use serde_json::json;

    use super::*;
    use crate::{Disk, Membership};

    fn replica(height: u32, uptime_ms: u64, own: Membership) -> Report {
        let status = json!({
            "version": "", "run": 0, "uptime_ms": uptime_ms, "disk": Disk::default(), "role": "chain",
            "height": height, "mempool_txs": 0, "fee_rate": 0, "replica": own,
        });
        Report::of("chain", Ok(serde_json::from_value(status).unwrap()))
    }

    #[test]
    fn a_leader_that_has_yet_to_miss_its_followers_is_not_taken_to_serve() {
        let sound = Membership { replicas: 3, is_ready: true, ..Membership::default() };
        let leader = replica(70, 60_000, Membership { replicas_in_step: Some(3), ..sound });
        let follower = replica(70, 60_000, sound);
        let empty = Membership { is_ready: false, is_recovering: true, ..sound };
        let (starting, waiting) = (replica(0, 100, empty), replica(0, SURE_AFTER_MS, empty));
        let silent = Report::of("chain", Err(anyhow!("connection refused")));
        // `None` while it must wait, and then whether there is a loss to go on from.
        let verdict = |others: [&Report; 2]| {
            let replicas = [&leader, others[0], others[1]].map(Report::clone);
            let quorum = Quorum(&replicas);
            why_not_recover(quorum, "chain").is_empty().then(|| quorum.lost_stores().is_some())
        };
        assert_eq!(verdict([&silent, &silent]), None);
        assert_eq!(verdict([&starting, &silent]), None);
        assert_eq!(verdict([&starting, &starting]), None);
        assert_eq!(verdict([&waiting, &waiting]), Some(true));
        assert_eq!(verdict([&follower, &starting]), Some(false));
        assert_eq!(verdict([&follower, &silent]), Some(false));
    }
}
