//! Restarting nodes so that every relay and every group of towers goes on serving.

use std::fmt::Display;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tokio::time::{Instant, sleep};

use crate::quorum::Quorum;
use crate::{Network, Overview, RelayView, Report};

const POLL_PAUSE: Duration = Duration::from_millis(100);

impl Network {
    /// The chain, and the relay or group that `node` is in. A group comes with all relays, as only
    /// they can tell whether its towers are reached.
    pub fn around(&self, node: &str) -> Self {
        let has_it = |nodes: &[(String, _)]| nodes.iter().any(|(name, _)| name == node);
        let groups: Vec<_> = self.groups.iter().filter(|(_, it)| has_it(it)).cloned().collect();
        let relays = self.relays.iter().filter(|(_, it)| has_it(it) || !groups.is_empty());
        Self {
            chain: self.chain.clone(),
            former_chain: self.former_chain.clone(),
            relays: relays.cloned().collect(),
            groups,
            places: self.places.clone(),
        }
    }

    /// Asks until `obstacles` finds none, and otherwise fails with the last ones.
    pub async fn wait_until(
        &self,
        patience: Duration,
        obstacles: impl Fn(&Overview) -> Vec<String>,
    ) -> Result<Overview> {
        let started = Instant::now();
        loop {
            let overview = self.overview().await;
            match obstacles(&overview) {
                none if none.is_empty() => return Ok(overview),
                some if started.elapsed() >= patience => bail!("{}", some.join("; ")),
                _ => sleep(POLL_PAUSE).await,
            }
        }
    }

    /// Calls `restart` for one node at a time, each only while the others of its relay or group are
    /// sound. A silent node goes first, unless it must wait for a pair that has stopped. A relay's
    /// leader goes last, so that its phones see one failover.
    pub async fn restart<N: Copy + Display>(
        &self,
        nodes: &[N],
        patience: Duration,
        restart: impl Fn(N) -> Result<()>,
    ) -> Result<()> {
        let mut left = nodes.to_vec();
        while let Some(first) = left.first() {
            let family = self.around(&first.to_string());
            let overview = family.overview().await;
            let rank = |report: &Report| {
                (
                    overview.away_from_stopped_pair().is_some_and(|it| it.node == report.node),
                    report.status.is_some(),
                    report.problems().is_empty(),
                    report.leads(),
                )
            };
            let report_of = |node: &N| overview.family().find(|it| it.node == node.to_string());
            let ranked = left
                .iter()
                .enumerate()
                .filter_map(|(place, node)| Some((rank(report_of(node)?), place)));
            let node = left.remove(ranked.min().map_or(0, |(_, place)| place));
            let name = &node.to_string();
            let before = (family.wait_until(patience, |it| it.why_not_restart(name)).await)
                .with_context(|| format!("{name} cannot be spared, and was left alone"))?;
            restart(node)?;
            (family.wait_until(patience, |it| it.why_not_back(name, &before)).await).with_context(
                || format!("{name} has not come back, so no other node was touched"),
            )?;
        }
        Ok(())
    }
}

/// A tower that watches the chain, but takes no records.
fn is_full(report: &Report) -> bool {
    report.tower().is_some_and(|it| it.is_fresh && !it.acknowledges())
}

/// These are for an overview [`Network::around`] the node.
impl Overview {
    /// Empty if its relay or group can do without it. A replica needs both others to serve
    /// meanwhile, and a tower all its mates.
    pub fn why_needed(&self, node: &str) -> Vec<String> {
        // Only its leader knows which towers a relay reaches.
        let may_elect = |relay: &&RelayView| {
            relay.should_serve() && relay.leader.is_none() && Quorum(&relay.replicas).can_elect()
        };
        let is_sound_tower =
            self.report(node).and_then(Report::tower).is_some_and(|it| it.acknowledges());
        let electing = self.relays.iter().filter(|_| is_sound_tower).filter(may_elect);
        let unknown =
            electing.map(|it| format!("{} has no leader to say which towers it reaches", it.id));
        self.problems_beside(node, |_| false).into_iter().chain(unknown).collect()
    }

    /// The same for a tower, in an overview of the whole network.
    pub fn why_tower_is_needed(&self, tower: &str) -> Vec<String> {
        let mut around = self.clone();
        around.groups.retain(|group| group.towers.iter().any(|it| it.node == tower));
        around.why_needed(tower)
    }

    /// The replica that is away from a pair which has stopped. The pair's restart needs no third (R17).
    fn away_from_stopped_pair(&self) -> Option<&Report> {
        self.own_quorum().filter(|(_, quorum)| quorum.leader().is_none())?.1.away()
    }

    /// A restart keeps the records, so a full tower is waited for only if the group has a quorum that
    /// this restart would take away.
    ///
    /// A silent member of a pair needs only a partner that answers, which cannot be well without it.
    fn why_not_restart(&self, node: &str) -> Vec<String> {
        let acknowledges = |report: &Report| report.tower().is_some_and(|it| it.acknowledges());
        let is_in_quorum = self.report(node).is_some_and(acknowledges)
            && self.groups.iter().any(|group| {
                group.towers.iter().filter(|it| acknowledges(it)).count() == group.quorum()
            });
        let is_silent = self.report(node).is_some_and(|it| it.status.is_none());
        let away = self.away_from_stopped_pair().filter(|it| is_silent && it.node != node);
        self.problems_beside(node, |report| {
            (is_full(report) && !is_in_quorum)
                || away.is_some_and(|it| it.node == report.node || report.status.is_some())
        })
    }

    /// A tower that was full before is back once it watches again.
    fn why_not_back(&self, node: &str, before: &Self) -> Vec<String> {
        let is_old = before.run_of(node).is_some() && self.run_of(node) == before.run_of(node);
        let old = is_old.then(|| format!("the old process of {node} still answers"));
        let was_full = before.report(node).is_some_and(is_full);
        let own = self.report(node).filter(|it| !(was_full && is_full(it)));
        let own = own.into_iter().flat_map(Report::problems);
        let is_pair_enough = before.away_from_stopped_pair().is_some_and(|it| it.node != node);
        let stragglers = self.stragglers(is_pair_enough.into());
        own.chain(old).chain(stragglers).chain(self.links_awaited_by(node)).collect()
    }

    fn problems_beside(&self, node: &str, is_excused: impl Fn(&Report) -> bool) -> Vec<String> {
        let is_sound = self.report(node).is_some_and(|it| it.problems().is_empty());
        let others = self.family().filter(|it| it.node != node && !is_excused(it));
        let links = self.groups.iter().flat_map(|it| it.links_needed_beside(node));
        let stragglers = self.stragglers(0).filter(|_| is_sound);
        others.flat_map(Report::problems).chain(stragglers).chain(links).collect()
    }

    /// The node and its mates.
    fn family(&self) -> impl Iterator<Item = &Report> {
        let replicas = self.own_quorum().into_iter().flat_map(|(_, quorum)| quorum.0);
        self.groups.iter().flat_map(|group| &group.towers).chain(replicas)
    }

    /// The replicas of the node's relay or of the chain, with its name.
    fn own_quorum(&self) -> Option<(String, Quorum<'_>)> {
        match (&self.groups[..], &self.relays[..]) {
            ([], []) => Some(("the chain".into(), Quorum(&self.chain_replicas))),
            ([], [relay, ..]) => Some((relay.id.to_string(), Quorum(&relay.replicas))),
            _ => None,
        }
    }

    fn run_of(&self, node: &str) -> Option<u32> {
        Some(self.report(node)?.status.as_ref()?.run)
    }

    /// What only a leader can tell.
    fn stragglers(&self, excused: usize) -> impl Iterator<Item = String> {
        self.own_quorum().into_iter().filter_map(move |(name, quorum)| match quorum.in_step() {
            None => Some(format!("{name} has no leader")),
            Some(in_step) if in_step + excused < quorum.0.len() => {
                Some(format!("a replica of {name} is not in step with its leader"))
            }
            Some(_) => None,
        })
    }
}
