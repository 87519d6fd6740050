//! A whole network at one moment.

use std::borrow::Cow;

use futures_util::future::join_all;
use serde::Serialize;
use tallyfern_wire::currency::Currency;
use tallyfern_wire::directory::RelayStatus as Listing;
use tallyfern_wire::{GroupId, Height, RelayId};

use crate::client::Refusal;
use crate::mates::mark_unreached;
use crate::quorum::Quorum;
use crate::server::WRONG_TOKEN;
use crate::{
    ChainStatus, Diagnosis, Endpoint, LeaderStatus, Outage, Places, RelayStatus, Role, SiteView,
    Status, TowerStatus,
};

/// A node this far behind the chain is not just reading the last block.
const LAG_BLOCKS: Height = 5;
/// A replica shows the height in its store, which it brings up to date this much later.
const REPLICA_DELAY_MS: u64 = 800;

/// The nodes that should run, by name, and how to ask them.
#[derive(Clone, Debug)]
pub struct Network {
    pub chain: Vec<(String, Endpoint)>,
    /// The chain's single node, which runs until the `apply` that follows `replicate-chain`.
    pub former_chain: Option<(String, Endpoint)>,
    pub relays: Vec<(RelayId, Vec<(String, Endpoint)>)>,
    pub groups: Vec<(GroupId, Vec<(String, Endpoint)>)>,
    pub places: Places,
}

#[derive(Clone, Debug, Serialize)]
pub struct Overview {
    /// Of the replica that mines, or else of the one with the most blocks.
    pub chain: Report,
    pub chain_replicas: Vec<Report>,
    /// As a relay's `slack`.
    pub chain_slack: i64,
    pub relays: Vec<RelayView>,
    pub groups: Vec<GroupView>,
    pub sites: Vec<SiteView>,
    #[serde(flatten)]
    pub diagnosis: Diagnosis,
}

/// One node's answer: `status`, or else `error`.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub node: String,
    /// In a deployment.
    pub host: Option<String>,
    pub status: Option<Status>,
    pub error: Option<String>,
    /// Behind the chain, if both answered.
    pub lag_blocks: Option<Height>,
    #[serde(skip)]
    usual_lag_blocks: Height,
    /// Its mates cannot dial its public port.
    #[serde(skip)]
    pub(crate) is_unreached: bool,
    /// It has answered with an error, so its machine is up.
    #[serde(skip)]
    pub(crate) has_refused: bool,
}

#[derive(Clone, Debug, Serialize)]
pub struct RelayView {
    pub id: RelayId,
    /// The place in `replicas` of the one that serves.
    pub leader: Option<usize>,
    /// How many more replicas it can lose and still serve. Below 0 it does not serve.
    pub slack: i64,
    pub replicas: Vec<Report>,
    /// Another relay's directory lists it as retired or abandoned.
    #[serde(skip)]
    has_ended: bool,
}

#[derive(Clone, Debug, Serialize)]
pub struct GroupView {
    pub id: GroupId,
    /// How many more towers it can lose and still give phones, and each relay, a quorum.
    pub slack: i64,
    pub towers: Vec<Report>,
    #[serde(skip)]
    gaps: Vec<Gap>,
}

/// The sound towers of a group that one relay does not reach, though it reaches others.
#[derive(Clone, Debug)]
struct Gap {
    relay: RelayId,
    directory_serial: u32,
    /// By name, with the serials of their directories.
    towers: Vec<(String, u32)>,
}

impl Network {
    pub fn nodes(&self) -> impl Iterator<Item = &(String, Endpoint)> {
        let towers = self.groups.iter().flat_map(|(_, towers)| towers);
        let replicas = self.relays.iter().flat_map(|(_, replicas)| replicas);
        self.chain.iter().chain(towers).chain(replicas)
    }

    /// Asks every node at once. One that hangs delays it by five seconds.
    pub async fn overview(&self) -> Overview {
        let mut reports = join_all(self.nodes().map(Report::ask)).await;
        let (mut chain_nodes, mut places) = (self.chain.len(), Cow::Borrowed(&self.places));
        if let Some(former) = self.ask_former_chain(&reports[..chain_nodes]).await {
            places = Cow::Owned(places.with_former_chain(&former.node, &reports[..chain_nodes]));
            reports.splice(..chain_nodes, [former]);
            chain_nodes = 1;
        }
        let height = |&place: &usize| reports[place].status.as_ref().map(Status::height);
        let highest = (0..chain_nodes).max_by_key(height);
        let foremost = Quorum(&reports[..chain_nodes]).leader().or(highest).unwrap_or(0);
        let tip = reports[foremost].status.as_ref().map(Status::height);
        let block_ms = reports[foremost].chain().and_then(|chain| chain.block_ms);
        let delay_blocks = block_ms.map_or(0, |ms| (REPLICA_DELAY_MS / ms.max(1)) as Height);
        for report in &mut reports {
            report.host = places.host_of(&report.node).cloned();
            report.usual_lag_blocks += report.membership().map_or(0, |_| delay_blocks);
            let height = report.status.as_ref().map(Status::height);
            report.lag_blocks = tip.zip(height).map(|(tip, height)| tip.saturating_sub(height));
        }
        let chain = reports[foremost].clone();
        let mut reports = reports.into_iter();
        let mut next = |count| reports.by_ref().take(count).collect();
        let chain_replicas: Vec<_> = next(chain_nodes);
        let chain_slack = Quorum(&chain_replicas).slack();
        let groups: Vec<_> = self.groups.iter().map(|(id, it)| (*id, next(it.len()))).collect();
        let relays = self.relays.iter().map(|(id, it)| RelayView::new(*id, next(it.len())));
        let mut relays: Vec<_> = relays.collect();
        let peers = relays.iter().filter_map(RelayView::leader_status).flat_map(|it| &it.peers);
        let ended = Vec::from_iter(peers.filter(|it| !it.should_serve).map(|it| it.relay));
        relays.iter_mut().for_each(|relay| relay.has_ended = ended.contains(&relay.id));
        let groups = groups.into_iter().map(|(id, it)| GroupView::new(id, it, &relays)).collect();
        let (sites, diagnosis) = Default::default();
        let mut overview =
            Overview { chain, chain_replicas, chain_slack, groups, relays, sites, diagnosis };
        overview.sites = places.judge_sites(&overview);
        overview.diagnosis = Diagnosis::of(&overview, &places);
        overview
    }

    /// It has the first replica's address and another token, so it has refused that one's question.
    async fn ask_former_chain(&self, replicas: &[Report]) -> Option<Report> {
        let may_run = replicas.first()?.error.as_ref()?.contains(WRONG_TOKEN)
            && replicas.iter().all(|it| it.status.is_none());
        let report = Report::ask(self.former_chain.as_ref().filter(|_| may_run)?).await;
        report.status.is_some().then_some(report)
    }
}

impl Overview {
    /// Those that the answering nodes run.
    pub fn releases(&self) -> std::collections::BTreeSet<&str> {
        self.reports().filter_map(|it| Some(&*it.status.as_ref()?.version)).collect()
    }
}

impl Report {
    async fn ask((node, endpoint): &(String, Endpoint)) -> Self {
        Self::of(node, endpoint.status().await)
    }

    pub(crate) fn of(node: &str, answer: anyhow::Result<Status>) -> Self {
        let error = answer.as_ref().err().map(|error| format!("{error:#}"));
        Self {
            node: node.into(),
            host: None,
            has_refused: answer.as_ref().is_err_and(|error| error.is::<Refusal>()),
            status: answer.ok(),
            error,
            lag_blocks: None,
            usual_lag_blocks: LAG_BLOCKS,
            is_unreached: false,
        }
    }

    pub fn chain(&self) -> Option<&ChainStatus> {
        let Role::Chain(chain) = &self.status.as_ref()?.role else { return None };
        Some(chain)
    }

    pub fn tower(&self) -> Option<&TowerStatus> {
        let Role::Tower(tower) = &self.status.as_ref()?.role else { return None };
        Some(tower)
    }

    pub fn replica(&self) -> Option<&RelayStatus> {
        let Role::Relay(relay) = &self.status.as_ref()?.role else { return None };
        Some(relay)
    }

    /// Whether it copies from its mates, and nothing else is known to be wrong with it.
    pub(crate) fn is_only_catching_up(&self) -> bool {
        let is_refilling =
            |it: &TowerStatus| it.acknowledges() && (!it.is_refilled || it.is_salvaging);
        !self.is_unreached
            && (self.tower().is_some_and(is_refilling)
                || self.membership().is_some_and(|it| it.is_recovering && !it.is_damaged))
    }

    /// Empty if it answers, is healthy and keeps up with the chain.
    pub fn problems(&self) -> Vec<String> {
        let silence = self.error.iter().map(|error| format!("does not answer ({error})"));
        let own = self.status.iter().flat_map(Status::own_problems).map(String::from);
        let lag = self.lag_blocks.filter(|&lag| lag > self.usual_lag_blocks);
        let lag = lag.map(|lag| format!("is {lag} blocks behind the chain"));
        // A leader says so itself. No follower is blamed while the chain answers nobody.
        let is_cut_off =
            |it: &&RelayStatus| it.is_cut_off_from_chain && it.leader.is_none() && !it.awaits_chain;
        let cut_off = self.replica().filter(is_cut_off).and(self.lag_blocks);
        let own = own.chain(cut_off.map(|_| Outage::NoChain.problem().into()));
        let shut = self.is_unreached.then(|| "cannot be dialled on its public port".into());
        let own = own.chain(shut);
        let host = self.host.as_ref().map(|host| format!(", on host {host}")).unwrap_or_default();
        silence.chain(own).chain(lag).map(|it| format!("{} {it}{host}", self.node)).collect()
    }
}

impl RelayView {
    fn new(id: RelayId, mut replicas: Vec<Report>) -> Self {
        mark_unreached(&mut replicas);
        let (leader, slack) = (Quorum(&replicas).leader(), Quorum(&replicas).slack());
        // A replica without the chain can vote, but cannot serve.
        let able =
            replicas.iter().filter_map(Report::replica).filter(|it| !it.is_cut_off_from_chain);
        let slack = slack.min(able.count().saturating_sub(1) as i64);
        let open = replicas.iter().filter(|it| it.status.is_some() && !it.is_unreached);
        let slack = slack.min(open.count() as i64 - 1);
        Self { id, leader, slack, replicas, has_ended: false }
    }

    pub fn leader_status(&self) -> Option<&LeaderStatus> {
        self.replicas[self.leader?].replica()?.leader.as_deref()
    }

    /// The replica that the other two have marked as away.
    pub fn away(&self) -> Option<&Report> {
        Quorum(&self.replicas).away()
    }

    /// Says so if it has halted. Once it is abandoned, it only waits for its channels to close.
    pub fn old_disks(&self) -> Option<String> {
        let leader = self.replicas[self.leader?].replica()?;
        let proof = leader.leader.as_ref()?.old_disks.as_ref()?;
        (leader.listed_as != Listing::Abandoned)
            .then(|| format!("{} has old disks, and serves nobody: {proof}", self.id))
    }

    /// By the newest directory that a replica has.
    pub fn listed_as(&self) -> Option<Listing> {
        let replicas = self.replicas.iter().filter_map(Report::replica);
        replicas.max_by_key(|it| it.directory_serial).map(|it| it.listed_as)
    }

    /// A retired or abandoned relay only waits for its channels to close.
    pub fn should_serve(&self) -> bool {
        !self.listed_as().map_or(self.has_ended, |it| it.has_ended())
    }

    /// A retired relay may still hold some.
    pub(crate) fn carries_payments(&self) -> bool {
        let remains = self.leader_status().and_then(|it| it.remains);
        self.should_serve() || remains.is_none_or(|it| it.payments > 0)
    }

    /// Its leader's worst.
    pub fn outage(&self) -> Option<Outage> {
        self.replicas[self.leader?].replica()?.outages().next()
    }

    /// Whether it has lately rejected payments for lack of funds, or rejects all in a drain.
    pub(crate) fn rejects(&self) -> bool {
        let leader = self.leader.and_then(|place| self.replicas[place].status.as_ref());
        leader.is_some_and(Status::is_draining_payments)
            || self.leader_status().is_some_and(|it| !it.shortages.is_empty())
    }

    pub fn serves(&self) -> bool {
        self.should_serve() && self.slack >= 0 && self.leader.is_some() && self.outage().is_none()
    }
}

impl GroupView {
    fn new(id: GroupId, mut towers: Vec<Report>, relays: &[RelayView]) -> Self {
        mark_unreached(&mut towers);
        let mut group = Self { id, slack: 0, towers, gaps: Vec::new() };
        group.gaps = relays.iter().filter_map(|relay| group.gap_of(relay)).collect();
        let (own, widest) = (group.own_slack(), group.gaps.iter().map(|it| it.towers.len()).max());
        // A relay that is left with no quorum is a problem of its own: the group is not down.
        group.slack = (own - widest.unwrap_or(0) as i64).max(own.min(0));
        group
    }

    fn sound(&self) -> impl Iterator<Item = (&String, &TowerStatus)> {
        let towers = self.towers.iter().filter_map(|it| Some((&it.node, it.tower()?)));
        towers.filter(|(_, tower)| tower.acknowledges())
    }

    /// By the towers' own word.
    fn own_slack(&self) -> i64 {
        self.sound().count() as i64 - self.quorum() as i64
    }

    /// How many of its towers a payee needs.
    pub(crate) fn quorum(&self) -> usize {
        let has_witnesses = self.towers.iter().filter_map(Report::tower).any(|it| it.has_witnesses);
        self.towers.len().min(2 + usize::from(has_witnesses))
    }

    /// A relay that reaches none, or that serves nobody, loses nothing with one more tower.
    fn gap_of(&self, relay: &RelayView) -> Option<Gap> {
        let replica = relay.replicas[relay.leader?].replica()?;
        let leader = replica.leader.as_ref()?;
        let unreached = self.sound().filter(|(_, it)| leader.towers_unreached.contains(&it.id));
        let towers: Vec<_> =
            unreached.map(|(name, it)| (name.clone(), it.directory_serial)).collect();
        let needs_towers = relay.should_serve() && leader.old_disks.is_none();
        (needs_towers && (1..self.sound().count()).contains(&towers.len())).then_some(Gap {
            relay: relay.id,
            directory_serial: replica.directory_serial,
            towers,
        })
    }

    /// The links whose lack leaves a relay no quorum without `node`.
    pub(crate) fn links_needed_beside(&self, node: &str) -> Vec<String> {
        let is_sound = self.sound().any(|(name, _)| name == node);
        let needs_it = |gap: &&Gap| {
            gap.towers.len() as i64 >= self.own_slack()
                && gap.towers.iter().all(|(name, _)| name != node)
        };
        let gaps = self.gaps.iter().filter(|_| is_sound).filter(needs_it);
        gaps.flat_map(|gap| gap.problems(During::Service, |_| true)).collect()
    }

    /// No phone uses it yet, by the newest directory that one of its towers has.
    pub fn is_joining(&self) -> bool {
        let towers = self.towers.iter().filter_map(Report::tower);
        towers.max_by_key(|it| it.directory_serial).is_some_and(|it| it.is_joining)
    }

    /// Whether it would have a quorum, but for the links that `leader` lacks.
    pub(crate) fn is_cut_off_from(&self, leader: &LeaderStatus) -> bool {
        let unreached = self.sound().filter(|(_, it)| leader.towers_unreached.contains(&it.id));
        (0..unreached.count() as i64).contains(&self.own_slack())
    }

    /// Each sound tower that a relay does not reach, in words.
    pub(crate) fn missing_links(&self) -> impl Iterator<Item = String> {
        self.gaps.iter().flat_map(|gap| gap.problems(During::Service, |_| true))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum During {
    Service,
    /// A relay whose own restart is still to come may look for a moved tower at its old host.
    Restarts,
}

impl Gap {
    fn problems(&self, during: During, is_meant: impl Fn(&str) -> bool) -> Vec<String> {
        let counts = |serial| during == During::Service || serial <= self.directory_serial;
        let towers = self.towers.iter().filter(|(name, serial)| is_meant(name) && counts(*serial));
        towers.map(|(name, _)| format!("{} does not reach {name}", self.relay)).collect()
    }
}

impl Overview {
    /// The relays' links that a tower still lacks, if it has just started.
    pub fn links_awaited_by(&self, node: &str) -> Vec<String> {
        let gaps = self.groups.iter().flat_map(|group| &group.gaps);
        gaps.flat_map(|gap| gap.problems(During::Restarts, |it| it == node)).collect()
    }

    pub fn currency(&self) -> Option<&Currency> {
        self.relays.iter().find_map(|relay| relay.leader_status()?.currency.as_ref())
    }

    pub fn reports(&self) -> impl Iterator<Item = &Report> {
        let towers = self.groups.iter().flat_map(|group| &group.towers);
        let replicas = self.relays.iter().flat_map(|relay| &relay.replicas);
        self.chain_replicas.iter().chain(towers).chain(replicas)
    }

    pub fn report(&self, node: &str) -> Option<&Report> {
        self.reports().find(|report| report.node == node)
    }
}
