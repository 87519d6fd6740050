//! Changes to a deployment's files. [`super::Operation::apply`] takes them to the hosts.

use anyhow::{Context, ensure};
use tallyfern_admin::{Overview, Report};
use tallyfern_wire::RelayId;
use tallyfern_wire::crypto::{Secret, SignKey};
use tallyfern_wire::groups::GroupStatus;

use super::{Deployment, Machine, Shell};
use crate::Node;
use crate::lineup::Lineup;
use crate::plan::Addresses;
use crate::shape::{MAX_RELAYS, check_count};
use crate::{Hosts, Stage};

impl Deployment {
    /// Adds a host, or gives one a new private address or site. A known host keeps its site if
    /// `machine` has none, and its private address if `machine` has only a site.
    pub fn set_host(&mut self, machine: Machine) -> anyhow::Result<()> {
        let machines = &mut self.state.hosting.machines;
        match machines.iter_mut().find(|it| it.name == machine.name) {
            Some(known) => {
                known.private =
                    machine.private.or(known.private.filter(|_| machine.site.is_some()));
                known.site = machine.site.or(known.site.take());
            }
            None => machines.push(machine),
        }
        self.state.hosting.check()?;
        self.nodes().into_iter().try_for_each(|node| self.state.settle(node))?;
        self.save(None)
    }

    /// Its folder stays, as a rehearsal has its disks there. A host that does not answer counts as dead.
    pub fn forget_host(&mut self, name: &str, shell: &Shell) -> anyhow::Result<()> {
        let name = self.state.hosting.machine(name)?.name.clone();
        if let Some(node) = self.nodes().into_iter().find(|&node| self.host(node) == name) {
            anyhow::bail!("{node} is still on {name}");
        }
        if let Some(node) = self.leftovers_on(&name, shell).unwrap_or_default().first() {
            anyhow::bail!("{node} still runs on {name}; `deploy apply` stops it");
        }
        self.state.hosting.machines.retain(|machine| machine.name != name);
        self.save(None)
    }

    /// By default a relay's quota at the towers shrinks as relays are added.
    pub async fn check_room_for_relay(&self) -> anyhow::Result<()> {
        self.network().judge(|overview| self.check_quotas(overview)).await
    }

    fn check_quotas(&self, overview: &Overview) -> anyhow::Result<()> {
        let relays = self.shape().relays;
        let quotas = |tower, usual_disk_bytes| {
            let config = self.config_of(Node::Tower(tower))?;
            let config: tallyfern_tower::Config = toml::from_str(&config)?;
            let disk_bytes = config.max_disk_mib.map(|mib| u64::from(mib.get()) << 20);
            anyhow::Ok([relays, relays + 1].map(|relays| {
                config.relay_quota_bytes(disk_bytes.unwrap_or(usual_disk_bytes), relays.into())
            }))
        };
        let (directory, answered) =
            (self.directory(), Vec::from_iter(overview.reports().filter_map(Report::tower)));
        // Each record is on two towers, so all but one of a group have every record between them.
        let knows_use_of = |group| {
            let towers = || answered.iter().filter(move |it| it.group == group);
            towers().any(|it| it.is_refilled)
                || towers().filter(|it| it.was_refilled).count() + 1
                    >= directory.group(group).count()
        };
        for tower in directory.running_towers() {
            // Whether the quota falls does not depend on the disk's size.
            let ([now, then], group) = (quotas(tower.id, 1 << 40)?, tower.group);
            ensure!(
                then >= now
                    || directory.group_status(group) == GroupStatus::Joining
                    || knows_use_of(group),
                "no tower of {group} answers that has heard from all its mates since it started, \
                 and another relay would lower each one's quota there; bring them all back first, \
                 or set `max_relay_mib` under [tower] in settings.toml"
            );
        }
        for tower in answered {
            let [now, then] = quotas(tower.id, tower.quota_bytes)?;
            ensure!(
                then >= now || tower.fullest_relay_bytes <= then / 5 * 4,
                "a relay has {} MiB at {}, and with another relay its quota would fall to {} MiB; \
                 first set `max_relay_mib` under [tower] in settings.toml",
                tower.fullest_relay_bytes >> 20,
                tower.id,
                then >> 20
            );
        }
        Ok(())
    }

    pub fn add_relay(&mut self, wanted: &[String], key: &SignKey) -> anyhow::Result<RelayId> {
        let (relay, replicas) = (RelayId(self.shape().relays), usize::from(self.shape().replicas));
        check_count("relays", relay.0 + 1, MAX_RELAYS)?;
        // A command for three replicas still works for four.
        let counts = [0, replicas.min(3), replicas];
        ensure!(counts.contains(&wanted.len()), "name {replicas} hosts, or none");
        let hosts_of =
            |relay| self.shape().replicas_of(relay).map(|it| self.host(it).to_owned()).collect();
        let (relays, mut hosts) =
            (Vec::from_iter(self.shape().relay_ids().map(hosts_of)), Vec::new());
        for place in 0..replicas {
            hosts.push(self.choose_host(wanted.get(place), &hosts, &relays, relay)?);
        }
        self.state.plan.shape.relays += 1;
        for (node, host) in self.shape().replicas_of(relay).zip(hosts) {
            self.insert(node, &host)?;
        }
        self.state.plan.push_step(relay, Stage::Serving);
        self.save(Some(key)).map(|()| relay)
    }

    /// The only replica becomes the first of three, at its address and with its data.
    pub fn replicate_chain(&mut self, wanted: &[String], key: &SignKey) -> anyhow::Result<()> {
        ensure!(self.shape().chain_replicas == 1, "the chain has three replicas already, or more");
        ensure!([0, 2].contains(&wanted.len()), "name 2 hosts, or none");
        let mut hosts = vec![self.host(Node::Chain(None)).to_owned()];
        for place in 0..2 {
            hosts.push(self.choose_host(wanted.get(place), &hosts, &[], "the chain")?);
        }
        self.state.plan.shape.chain_replicas = 3;
        self.state.plan.chain_key = Some(Secret::random());
        for (node, host) in self.shape().chain_nodes().zip(hosts).skip(1) {
            self.insert(node, &host)?;
        }
        self.state.tower_changes += 1;
        self.save(Some(key))
    }

    /// False if it is there already.
    pub fn check_step(&self, relay: RelayId, stage: Stage) -> anyhow::Result<bool> {
        self.state.plan.check_step(relay, stage)
    }

    /// Safe to repeat. Only [`Stage::Stopped`] needs no key.
    pub fn step(
        &mut self,
        relay: RelayId,
        stage: Stage,
        key: Option<&SignKey>,
    ) -> anyhow::Result<()> {
        if self.check_step(relay, stage)? {
            self.state.plan.push_step(relay, stage);
        }
        self.save(key)
    }

    /// By default, the one with the fewest nodes whose site has none of `family` yet.
    /// `relays` is for a [`Lineup`], and empty for the chain.
    pub(super) fn choose_host(
        &self,
        wanted: Option<&String>,
        taken: &[String],
        relays: &[Vec<String>],
        family: impl std::fmt::Display,
    ) -> anyhow::Result<String> {
        let (hosting, nodes) = (&self.state.hosting, self.nodes());
        hosting.check_sites_are_known()?;
        let hosts = hosting.hosts();
        let load = |name: &str| nodes.iter().filter(|&&node| self.host(node) == name).count();
        let host = match wanted {
            Some(name) => &hosting.machine(name)?.name,
            None => {
                Lineup { hosts: &hosts, relays }.choose(taken, load).with_context(|| match hosts
                    .sites
                    .is_empty()
                {
                    true => format!("every host has a node of {family}; `deploy host` adds one"),
                    false => {
                        format!("every site has a node of {family}; `deploy host --site` adds one")
                    }
                })?
            }
        };
        ensure!(!taken.contains(host), "{host} would have two nodes of {family}");
        if taken.iter().any(|mate| hosts.fail_together(host, mate)) {
            anyhow::bail!("site {} would have two nodes of {family}", hosts.sites[host]);
        }
        Ok(host.clone())
    }

    /// For a node that the shape has just got.
    pub(super) fn insert(&mut self, node: Node, host: &str) -> anyhow::Result<()> {
        let public = Hosts::listen_on(host, self.state.next_port(host)?);
        let at = Addresses {
            host: Some(host.into()),
            public,
            private: None,
            control: None,
            admin: None,
        };
        let place = self.state.plan.place_of(node);
        self.state.plan.addresses.insert(place, at);
        if !matches!(node, Node::Tower(_)) {
            let private = Hosts::listen_on(host, self.state.next_port(host)?);
            self.state.plan.addresses_mut(node).private = Some(private);
        }
        self.state.settle(node)
    }
}
