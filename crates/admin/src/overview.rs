//! A whole network at one moment.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use serde::Serialize;
use tallyfern_wire::directory::RelayStatus as Listing;
use tallyfern_wire::{GroupId, Height, RelayId};

use crate::{
    ChainStatus, Endpoint, LeaderStatus, Outage, Peer, RelayStatus, Role, Status, TowerStatus,
};

/// A node this far behind the chain is not just reading the last block.
const LAG_BLOCKS: Height = 5;
/// A replica shows the height in its store, which it brings up to date this much later.
const REPLICA_DELAY_MS: u64 = 800;

/// The nodes that should run, by name, and how to ask them.
#[derive(Clone, Debug)]
pub struct Network {
    pub chain: (String, Endpoint),
    pub relays: Vec<(RelayId, Vec<(String, Endpoint)>)>,
    pub groups: Vec<(GroupId, Vec<(String, Endpoint)>)>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Overview {
    pub chain: Report,
    pub relays: Vec<RelayView>,
    pub groups: Vec<GroupView>,
    /// What needs an operator, in words. Empty if all is well.
    pub problems: Vec<String>,
}

/// One node's answer: `status`, or else `error`.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub node: String,
    pub status: Option<Status>,
    pub error: Option<String>,
    /// Behind the chain, if both answered.
    pub lag_blocks: Option<Height>,
    #[serde(skip)]
    usual_lag_blocks: Height,
}

#[derive(Clone, Debug, Serialize)]
pub struct RelayView {
    pub id: RelayId,
    /// The place in `replicas` of the one that serves.
    pub leader: Option<usize>,
    /// How many more replicas it can lose and still serve. Below 0 it does not serve.
    pub slack: i64,
    pub replicas: Vec<Report>,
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
        [&self.chain].into_iter().chain(towers).chain(replicas)
    }

    /// Asks every node at once. One that hangs delays it by five seconds.
    pub async fn overview(&self) -> Overview {
        let mut reports = join_all(self.nodes().map(Report::ask)).await;
        let tip = reports[0].status.as_ref().map(Status::height);
        let block_ms = reports[0].chain().and_then(|chain| chain.block_ms);
        let delay_blocks = block_ms.map_or(0, |ms| (REPLICA_DELAY_MS / ms.max(1)) as Height);
        for report in &mut reports {
            report.usual_lag_blocks += report.replica().map_or(0, |_| delay_blocks);
            let height = report.status.as_ref().map(Status::height);
            report.lag_blocks = tip.zip(height).map(|(tip, height)| tip.saturating_sub(height));
        }
        let mut reports = reports.into_iter();
        let chain = reports.next().expect("the chain comes first");
        let mut next = |count| reports.by_ref().take(count).collect();
        let groups: Vec<_> = self.groups.iter().map(|(id, it)| (*id, next(it.len()))).collect();
        let relays = self.relays.iter().map(|(id, it)| RelayView::new(*id, next(it.len())));
        let relays: Vec<_> = relays.collect();
        let groups = groups.into_iter().map(|(id, it)| GroupView::new(id, it, &relays)).collect();
        let mut overview = Overview { chain, groups, relays, problems: vec![] };
        overview.problems = overview.find_problems();
        overview
    }
}

impl Report {
    async fn ask((node, endpoint): &(String, Endpoint)) -> Self {
        let answer = endpoint.status().await;
        let error = answer.as_ref().err().map(|error| format!("{error:#}"));
        Self {
            node: node.clone(),
            status: answer.ok(),
            error,
            lag_blocks: None,
            usual_lag_blocks: LAG_BLOCKS,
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

    /// Empty if it answers, is healthy and keeps up with the chain.
    pub fn problems(&self) -> Vec<String> {
        let silence = self.error.iter().map(|error| format!("does not answer ({error})"));
        let own = self.status.iter().flat_map(Status::own_problems).map(String::from);
        let lag = self.lag_blocks.filter(|&lag| lag > self.usual_lag_blocks);
        let lag = lag.map(|lag| format!("is {lag} blocks behind the chain"));
        silence.chain(own).chain(lag).map(|problem| format!("{} {problem}", self.node)).collect()
    }
}

impl RelayView {
    fn new(id: RelayId, replicas: Vec<Report>) -> Self {
        let statuses = || replicas.iter().filter_map(Report::replica);
        // A leader that is cut off takes a second to find out.
        let leader = statuses().filter(|it| it.leader.is_some()).max_by_key(|it| it.term);
        let in_step = leader.and_then(|it| it.leader.as_ref()).map_or(0, |it| it.replicas_in_step);
        let sound = statuses().filter(|it| it.is_ready).count().min(in_step);
        let slack = sound as i64 - (replicas.len() / 2 + 1) as i64;
        let leader = leader.and_then(|it| replicas.iter().position(|of| of.replica() == Some(it)));
        Self { id, leader, slack, replicas }
    }

    pub fn leader_status(&self) -> Option<&LeaderStatus> {
        self.replicas[self.leader?].replica()?.leader.as_deref()
    }

    /// The replica that the other two have marked as away. One that lags may hold an old mark.
    pub fn away(&self) -> Option<&Report> {
        let statuses = self.replicas.iter().filter_map(Report::replica);
        let rank = |it: &&RelayStatus| (it.leader.is_some(), it.term, it.replica_away.is_some());
        self.replicas.get(statuses.max_by_key(rank)?.replica_away?)
    }

    fn pair_problem(&self) -> Option<String> {
        let (relay, away) = (self.id, &self.away()?.node);
        Some(format!(
            "{relay} has marked {away} as away, and needs both other replicas until it is back"
        ))
    }

    /// Says so if it has halted. Once it is abandoned, it only waits for its channels to close.
    pub fn old_disks(&self) -> Option<String> {
        let leader = self.replicas[self.leader?].replica()?;
        let proof = leader.leader.as_ref()?.old_disks.as_ref()?;
        let advice = "Put its latest disks back, or abandon it";
        (leader.listed_as != Listing::Abandoned)
            .then(|| format!("{} has old disks, and serves nobody: {proof}. {advice}", self.id))
    }

    /// By the newest directory that a replica has.
    pub fn listed_as(&self) -> Option<Listing> {
        let replicas = self.replicas.iter().filter_map(Report::replica);
        replicas.max_by_key(|it| it.directory_serial).map(|it| it.listed_as)
    }

    /// A retired or abandoned relay only waits for its channels to close.
    pub fn should_serve(&self) -> bool {
        !matches!(self.listed_as(), Some(Listing::Retired | Listing::Abandoned))
    }

    /// Its leader's worst.
    pub fn outage(&self) -> Option<Outage> {
        self.replicas[self.leader?].replica()?.outages().next()
    }

    pub fn serves(&self) -> bool {
        self.should_serve() && self.slack >= 0 && self.leader.is_some() && self.outage().is_none()
    }

    fn problems(&self, network: &Overview) -> Vec<String> {
        let replicas = self.replicas.iter().filter_map(Report::replica);
        let summons = replicas.filter_map(|it| it.summons_blocks_left).min().map(|blocks| {
            format!(
                "{} is summoned: in {blocks} blocks a phone can take its whole channel",
                self.id
            )
        });
        self.service_problems(network).into_iter().chain(summons).collect()
    }

    fn service_problems(&self, network: &Overview) -> Vec<String> {
        let Some(leader) = self.leader_status() else {
            let leaderless = format!("{} has no leader that answers", self.id);
            return [leaderless].into_iter().chain(self.pair_problem()).collect();
        };
        if leader.old_disks.is_some() {
            return Vec::from_iter(self.old_disks());
        }
        // What is held for a relay that has been stopped follows its payee.
        let (running, unlisted): (Vec<&Peer>, Vec<_>) =
            leader.peers.iter().partition(|it| network.relays.iter().any(|of| of.id == it.relay));
        let unlisted = unlisted.into_iter().filter(|it| it.should_serve);
        let towers = leader.towers.iter().map(ToString::to_string);
        let towers = towers.filter(|name| network.report(name).is_none());
        let unlisted = unlisted.map(|it| it.relay.to_string()).chain(towers);
        let unlisted = unlisted.map(|it| format!("knows {it}, which this list of nodes lacks"));
        let cut_off = running.into_iter().filter(|peer| !peer.is_linked && peer.owed > 0);
        let cut_off =
            cut_off.map(|peer| format!("holds payments for {}, but has no link to it", peer.relay));
        let unreached = network.groups.iter().filter(|it| it.is_cut_off_from(leader));
        let unreached = unreached.map(|group| format!("reaches too few towers of {}", group.id));
        let emptied = leader.groups_emptied.iter();
        let emptied = emptied.map(|group| format!("has found that {group} has lost its records"));
        let checks = [
            (leader.reaches_no_group, Outage::NoTowers.problem()),
            (self.slack < 1 && self.replicas.len() > 1, "has no slack: restart no other replica"),
            (leader.liquidity.is_short && leader.remains.is_none(), "is short of funds"),
            (
                leader.liquidity.is_past_loss_bound,
                "has lost too much today, and takes no new phones",
            ),
            (leader.liquidity.coins / 2 < leader.liquidity.fee_reserve, "has little left for fees"),
            (leader.has_overdue_lock, "has a forwarded payment that is about to expire"),
            (leader.breaches.missed.count > 0, "has missed a penalty"),
            (!leader.own_breaches.latest.is_empty(), "has published an old state"),
        ];
        let failed = checks.into_iter().filter_map(|(fails, text)| fails.then_some(text.into()));
        failed
            .chain(unlisted)
            .chain(cut_off)
            .chain(unreached)
            .chain(emptied)
            .map(|problem: String| format!("{} {problem}", self.id))
            .chain(self.pair_problem())
            .collect()
    }
}

impl GroupView {
    fn new(id: GroupId, towers: Vec<Report>, relays: &[RelayView]) -> Self {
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
        self.sound().count() as i64 - self.towers.len().min(2) as i64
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
    fn is_cut_off_from(&self, leader: &LeaderStatus) -> bool {
        let unreached = self.sound().filter(|(_, it)| leader.towers_unreached.contains(&it.id));
        (0..unreached.count() as i64).contains(&self.own_slack())
    }

    fn problems(&self) -> Vec<String> {
        let towers = || self.towers.iter().filter_map(Report::tower);
        let is_filling = |it: &TowerStatus| {
            it.record_bytes > it.quota_bytes / 5 * 4
                || it.fullest_relay_bytes > it.relay_quota_bytes / 5 * 4
        };
        let has_missed = |tower: &TowerStatus| tower.breaches.missed.count > 0;
        let checks = [
            (self.slack < 0, "cannot give phones a quorum"),
            (self.slack == 0 && self.towers.len() > 2, "has no slack: restart no other tower"),
            (towers().any(has_missed), "has missed a penalty"),
            (towers().any(is_filling), "has a tower that has used over 80% of a quota"),
        ];
        let failed = checks.into_iter().filter(|(fails, _)| *fails);
        let unreached = self.gaps.iter().flat_map(|gap| gap.problems(During::Service, |_| true));
        failed.map(|(_, problem)| format!("{} {problem}", self.id)).chain(unreached).collect()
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

    pub fn reports(&self) -> impl Iterator<Item = &Report> {
        let towers = self.groups.iter().flat_map(|group| &group.towers);
        let replicas = self.relays.iter().flat_map(|relay| &relay.replicas);
        [&self.chain].into_iter().chain(towers).chain(replicas)
    }

    pub fn report(&self, node: &str) -> Option<&Report> {
        self.reports().find(|report| report.node == node)
    }

    fn find_problems(&self) -> Vec<String> {
        let relays = self.relays.iter().flat_map(|relay| relay.problems(self));
        let groups = self.groups.iter().flat_map(GroupView::problems);
        let serials: BTreeSet<_> =
            self.reports().filter_map(|it| it.status.as_ref()?.directory_serial()).collect();
        let mixed =
            (serials.len() > 1).then(|| format!("nodes run on different directories: {serials:?}"));
        relays.chain(groups).chain(self.reports().flat_map(Report::problems)).chain(mixed).collect()
    }
}
