//! Whether a network would go on serving without each of its sites.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Overview, Report};

/// The names of each site's nodes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sites(BTreeMap<String, BTreeSet<String>>);

#[derive(Clone, Debug, Serialize)]
pub struct SiteView {
    pub name: String,
    pub nodes: usize,
    /// How many of them answer.
    pub answering: usize,
    /// The relays and groups, and the chain, that would not serve without it. Empty if it can be lost.
    pub needed_by: Vec<String>,
}

/// Pairs of a site and one of its nodes.
impl FromIterator<(String, String)> for Sites {
    fn from_iter<T: IntoIterator<Item = (String, String)>>(pairs: T) -> Self {
        let mut sites = Self::default();
        pairs
            .into_iter()
            .for_each(|(site, node)| _ = sites.0.entry(site).or_default().insert(node));
        sites
    }
}

impl Sites {
    /// By the nodes' state now: while one site is down, the others are needed.
    pub fn judge(&self, overview: &Overview) -> Vec<SiteView> {
        self.0.iter().map(|(name, nodes)| SiteView::new(name, nodes, overview)).collect()
    }
}

impl SiteView {
    fn new(name: &str, nodes: &BTreeSet<String>, overview: &Overview) -> Self {
        let is_here = |report: &&Report| nodes.contains(&report.node);
        let is_needed = |family: &[Report], slack: i64| {
            let sound = family.iter().filter(is_here).filter(|it| counts_as_slack(it));
            family.iter().any(|it| is_here(&it)) && sound.count() as i64 > slack
        };
        let chain = Some(&overview.chain).filter(is_here).map(|it| it.node.clone());
        let relays = overview.relays.iter().filter(|it| is_needed(&it.replicas, it.slack));
        let groups = overview.groups.iter().filter(|it| is_needed(&it.towers, it.slack));
        let families = relays.map(|it| it.id.to_string()).chain(groups.map(|it| it.id.to_string()));
        Self {
            name: name.into(),
            nodes: nodes.len(),
            answering: overview.reports().filter(is_here).filter(|it| it.status.is_some()).count(),
            needed_by: chain.into_iter().chain(families).collect(),
        }
    }
}

fn counts_as_slack(report: &Report) -> bool {
    report.replica().is_some_and(|it| it.is_ready)
        || report.tower().is_some_and(|it| it.acknowledges())
}
