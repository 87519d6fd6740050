//! Where a network's nodes run, and whether it would go on serving without each site.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Overview, Report};

/// The names of the nodes in each place.
type Members = BTreeMap<String, BTreeSet<String>>;

/// Empty for a network on one machine.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Places {
    hosts: Members,
    sites: Members,
    #[serde(skip)]
    folder: Option<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct SiteView {
    pub name: String,
    pub nodes: usize,
    /// How many of them answer.
    pub answering: usize,
    /// The relays and groups, and the chain, that would not serve without it. Empty if it can be lost.
    pub needed_by: Vec<String>,
}

impl Places {
    /// What advised commands need after `--data`, as one word of a shell.
    pub fn set_folder(&mut self, word: Option<String>) {
        self.folder = word;
    }

    pub(crate) fn data_option(&self) -> String {
        self.folder.as_ref().map(|word| format!(" --data {word}")).unwrap_or_default()
    }

    pub fn add(&mut self, node: &str, host: &str, site: Option<&str>) {
        self.hosts.entry(host.into()).or_default().insert(node.into());
        if let Some(site) = site {
            self.sites.entry(site.into()).or_default().insert(node.into());
        }
    }

    /// With `former` where the first of the chain's `replicas` is, and with none of them.
    pub(crate) fn with_former_chain(&self, former: &str, replicas: &[Report]) -> Self {
        let mut places = self.clone();
        for nodes in places.hosts.values_mut().chain(places.sites.values_mut()) {
            nodes.extend(nodes.contains(&replicas[0].node).then(|| former.to_owned()));
            nodes.retain(|node| replicas.iter().all(|it| it.node != *node));
        }
        places.hosts.retain(|_, nodes| !nodes.is_empty());
        places.sites.retain(|_, nodes| !nodes.is_empty());
        places
    }

    /// By the nodes' state now: while one site is down, the others are needed.
    pub(crate) fn judge_sites(&self, overview: &Overview) -> Vec<SiteView> {
        self.sites.iter().map(|(name, nodes)| SiteView::new(name, nodes, overview)).collect()
    }

    /// Those in which no node answers, by name and with their nodes.
    pub(crate) fn silent_sites<'a>(
        &'a self,
        overview: &'a Overview,
    ) -> impl Iterator<Item = (String, &'a BTreeSet<String>)> {
        silent(&self.sites, overview).map(|(name, nodes)| (name.clone(), nodes))
    }

    pub(crate) fn silent_hosts<'a>(
        &'a self,
        overview: &'a Overview,
    ) -> impl Iterator<Item = (String, &'a BTreeSet<String>)> {
        silent(&self.hosts, overview).map(|(name, nodes)| {
            let site = self.sites.iter().find(|(_, all)| all.is_superset(nodes));
            let site = site.map(|(site, _)| format!(" in site {site}")).unwrap_or_default();
            (format!("{name}{site}"), nodes)
        })
    }

    pub(crate) fn host_of(&self, node: &str) -> Option<&String> {
        self.hosts.iter().find(|(_, nodes)| nodes.contains(node)).map(|(host, _)| host)
    }
}

fn silent<'a>(
    places: &'a Members,
    overview: &'a Overview,
) -> impl Iterator<Item = (&'a String, &'a BTreeSet<String>)> {
    let is_silent = |node: &String| {
        overview.report(node).is_some_and(|it| it.status.is_none() && !it.has_refused)
    };
    places.iter().filter(move |(_, nodes)| nodes.iter().all(is_silent))
}

impl SiteView {
    fn new(name: &str, nodes: &BTreeSet<String>, overview: &Overview) -> Self {
        let is_here = |report: &&Report| nodes.contains(&report.node);
        let is_needed = |family: &[Report], slack: i64| {
            let sound = family.iter().filter(is_here).filter(|it| counts_as_slack(it));
            family.iter().any(|it| is_here(&it)) && sound.count() as i64 > slack
        };
        let chain =
            is_needed(&overview.chain_replicas, overview.chain_slack).then(|| "chain".into());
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
    report.membership().is_some_and(|it| it.is_ready)
        || report.tower().is_some_and(|it| it.acknowledges())
}
