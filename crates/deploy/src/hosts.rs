//! Dealing a cluster's nodes out to machines.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use anyhow::{Context, ensure};
use tallyfern_net::Reservations;

use crate::Node;
use crate::Shape;
use crate::lineup::Lineup;
use crate::plan::Addresses;
use crate::spread::LEAST_SITES;

#[derive(Default)]
pub struct Hosts {
    /// Names or IP addresses, by which every machine reaches them.
    pub names: Vec<String>,
    /// The host of the chain's first replica, if not the first. It gets other nodes only if it is among `names`.
    pub chain: Option<String>,
    /// Ports count up from here. With 0 they are this machine's free ones.
    pub first_port: u16,
    /// By host. One that is not listed fails alone, as if it were a site of its own.
    pub sites: BTreeMap<String, String>,
}

impl Hosts {
    pub fn check(&self) -> anyhow::Result<()> {
        ensure!(!self.names.is_empty(), "no host is named");
        let is_plain = |c: char| c.is_ascii_alphanumeric() || ".-_".contains(c);
        for name in self.names.iter().chain(&self.chain) {
            let is_name =
                name.starts_with(|c: char| c.is_ascii_alphanumeric()) && name.chars().all(is_plain);
            // No name is all digits, so such a one must be a whole address.
            let is_numeric = name.chars().all(|c| c.is_ascii_digit() || c == '.');
            let is_sound = name.parse::<IpAddr>().is_ok() || (is_name && !is_numeric);
            ensure!(is_sound, "{name:?} is not a host's name or an IP address");
        }
        let mut seen = BTreeSet::new();
        let twice = self.names.iter().find(|name| !seen.insert(Self::plain_name(name)));
        twice.map_or(Ok(()), |name| anyhow::bail!("the host {name} is named twice"))
    }

    /// A machine's own name often means loopback to it, so only an address is bound.
    pub(crate) fn listen_on(host: &str, port: u16) -> SocketAddr {
        SocketAddr::new(host.parse().unwrap_or(Ipv4Addr::UNSPECIFIED.into()), port)
    }

    /// An IPv6 address gets its brackets.
    pub(crate) fn reach(host: &str, port: u16) -> String {
        let literal = |ip| SocketAddr::new(ip, port).to_string();
        host.parse().map_or_else(|_| format!("{host}:{port}"), literal)
    }

    /// One spelling for each host, with no brackets, as `ssh` takes it.
    pub fn plain_name(host: &str) -> String {
        let bare = host.strip_prefix('[').and_then(|it| it.strip_suffix(']')).unwrap_or(host);
        bare.parse::<IpAddr>().map_or_else(|_| host.to_ascii_lowercase(), |ip| ip.to_string())
    }

    /// A port can be free on one loopback address, and taken on another.
    pub(crate) fn loopback_of(host: &str) -> Ipv4Addr {
        host.parse().ok().filter(Ipv4Addr::is_loopback).unwrap_or(Ipv4Addr::LOCALHOST)
    }

    /// Whether one failure can take both.
    pub(crate) fn fail_together(&self, one: &str, other: &str) -> bool {
        one == other || self.sites.get(one).is_some_and(|it| Some(it) == self.sites.get(other))
    }

    /// The first of the least loaded hosts that fail together with none of `mates`.
    pub(crate) fn choose<L: Ord>(
        &self,
        mates: &[String],
        load: impl Fn(&str) -> L,
    ) -> Option<&String> {
        let is_apart = |name: &&String| !mates.iter().any(|mate| self.fail_together(name, mate));
        self.names.iter().filter(is_apart).min_by_key(|name| load(name))
    }

    /// The host of each replica and tower. A relay's replicas fail apart.
    fn deal(&self, shape: &Shape) -> anyhow::Result<BTreeMap<Node, String>> {
        let relays = shape.relay_ids().map(|relay| Vec::from_iter(shape.replicas_of(relay)));
        let groups = shape.group_ids().map(|group| Vec::from_iter(shape.towers_of(group)));
        let families = Vec::from_iter(relays.chain(groups));
        let needed = families
            .iter()
            .map(Vec::len)
            .max()
            .unwrap_or(0)
            .min(LEAST_SITES)
            .max(shape.replicas.into());
        let places = if self.sites.is_empty() { "hosts" } else { "sites" };
        let mut loads = BTreeMap::<&str, usize>::new();
        let (mut relays, mut groups) = (Vec::new(), Vec::<Vec<String>>::new());
        // Leaders come first, as their heirs must make up for hosts that have one more.
        for _ in shape.relay_ids() {
            let lineup = Lineup { hosts: self, relays: &relays };
            let host = lineup.choose(&[], |_| 0).context("no host is named")?;
            *loads.entry(host).or_default() += 1;
            relays.push(vec![host.clone()]);
        }
        for (place, family) in families.iter().enumerate() {
            let is_relay = matches!(family[..], [Node::Replica(..), ..]);
            // A phone's second group is the next one, and the last group's is the first.
            let first = groups.first().filter(|_| place + 1 == families.len());
            let partners = Vec::from_iter(groups.last().into_iter().chain(first).cloned());
            let mut hosts = relays.get(place).cloned().unwrap_or_default();
            for _ in hosts.len()..family.len() {
                let load = |name: &str| loads.get(name).copied().unwrap_or(0);
                let host = match is_relay {
                    true => Lineup { hosts: self, relays: &relays }.choose(&hosts, load),
                    false => self.choose_for_tower(&hosts, &partners, load),
                };
                let host = host.with_context(|| {
                    format!(
                        "{needed} {places} are needed to keep a relay's replicas and a group's \
                         towers apart"
                    )
                })?;
                *loads.entry(host).or_default() += 1;
                hosts.push(host.clone());
            }
            match is_relay {
                true => relays[place] = hosts,
                false => groups.push(hosts),
            }
        }
        let hosts = relays.into_iter().chain(self.share_out(&groups)).flatten();
        let mut dealt = BTreeMap::from_iter(families.into_iter().flatten().zip(hosts));
        // The first hosts that fail apart, so the operator chooses them by their order.
        let mut hosts = vec![self.chain.as_ref().unwrap_or(&self.names[0]).clone()];
        for _ in 1..shape.chain_replicas {
            let host = self.choose(&hosts, |_| 0);
            hosts.push(
                host.with_context(|| {
                    format!(
                        "{} {places} are needed to keep the chain's replicas apart",
                        shape.chain_replicas
                    )
                })?
                .clone(),
            );
        }
        dealt.extend(shape.chain_nodes().zip(hosts));
        Ok(dealt)
    }

    /// In the order of [`Shape::nodes`].
    pub(crate) fn place(&self, shape: &Shape) -> anyhow::Result<Vec<Addresses>> {
        let dealt = self.deal(shape)?;
        let (mut ports, mut free) = (self.first_port..=u16::MAX, Reservations::default());
        let mut place = |node| {
            let host = &dealt[&node];
            let mut address = || -> anyhow::Result<SocketAddr> {
                let port = match self.first_port {
                    0 => free.any_on(Self::loopback_of(host))?.port(),
                    _ => ports.next().context("the ports run past 65535")?,
                };
                Ok(Self::listen_on(host, port))
            };
            let public = address()?;
            let private = (!matches!(node, Node::Tower(_))).then(&mut address).transpose()?;
            let control = matches!(node, Node::Chain(Some(_))).then(address).transpose()?;
            Ok(Addresses { host: Some(host.clone()), public, private, control, admin: None })
        };
        shape.nodes().into_iter().map(&mut place).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hosts(count: usize) -> Hosts {
        Hosts {
            names: (0..count).map(|n| format!("h{n}")).collect(),
            first_port: 7000,
            ..Hosts::default()
        }
    }

    #[test]
    fn no_host_has_two_replicas_of_a_relay_or_two_towers_of_a_group() {
        let shape = Shape { relays: 7, towers: 11, chain_replicas: 3, ..Shape::sample() };
        for count in 4..=40 {
            let mut taken = BTreeSet::new();
            for (node, at) in shape.nodes().into_iter().zip(hosts(count).place(&shape).unwrap()) {
                let family = match node {
                    Node::Chain(_) => ("chain", 0),
                    Node::Tower(tower) => ("group", shape.group_of(tower).0),
                    Node::Replica(relay, _) => ("relay", relay.0),
                };
                assert!(taken.insert((family, at.host)), "{node} on {count} hosts");
            }
        }
        assert!(hosts(2).place(&shape).err().unwrap().to_string().contains("3 hosts are needed"));
    }

    #[test]
    fn leaders_are_spread_and_stay_so_whichever_host_or_site_is_lost() {
        let shape = Shape { relays: 40, towers: 60, ..Shape::sample() };
        for (count, listing) in
            [(6, ""), (11, ""), (12, ""), (12, "aaaabbbbcccc"), (9, "abcabcabc")]
        {
            let mut hosts = hosts(count);
            hosts.sites =
                hosts.names.iter().cloned().zip(listing.chars().map(String::from)).collect();
            let dealt = hosts.deal(&shape).unwrap();
            let assert_even = |is_lost: &dyn Fn(&str) -> bool, slack| {
                let leader =
                    |relay| shape.replicas_of(relay).map(|it| &dealt[&it]).find(|it| !is_lost(it));
                let led_from =
                    |host| shape.relay_ids().filter(|&it| leader(it) == Some(host)).count();
                let counts =
                    Vec::from_iter(hosts.names.iter().filter(|it| !is_lost(it)).map(led_from));
                assert!(
                    counts.iter().all(|&it| it <= 40usize.div_ceil(counts.len()) + slack),
                    "{counts:?}"
                );
            };
            assert_even(&|_| false, 0);
            for lost in &hosts.names {
                assert_even(&|host| host == lost, 1);
                assert_even(&|host| hosts.fail_together(host, lost), 0);
                assert!(dealt.values().filter(|it| *it == lost).count() <= dealt.len() / count + 2);
            }
        }
    }

    #[test]
    fn no_site_has_two_of_a_family_however_its_hosts_are_listed() {
        let shape = Shape { relays: 6, towers: 9, chain_replicas: 3, ..Shape::sample() };
        for listing in ["aaabbbccc", "abcabcabc", "aaaaaaabc", "abccccddd", "aabbccdde"] {
            let mut hosts = hosts(listing.len());
            let sites = listing.chars().map(String::from);
            hosts.sites = hosts.names.iter().cloned().zip(sites).collect();
            let dealt = hosts.deal(&shape).unwrap();
            let site = |node: &Node| &hosts.sites[&dealt[node]];
            for node in dealt.keys() {
                let sites = BTreeSet::from_iter(shape.family_of(*node).iter().map(site));
                assert_eq!(sites.len(), 3, "{node} in {listing}");
            }
            let firsts = shape.relay_ids().map(|relay| site(&Node::Replica(relay, 0)));
            assert!(BTreeSet::from_iter(firsts).len() >= 3, "{listing}");
            assert_eq!(BTreeSet::from_iter(dealt.values()).len(), listing.len(), "an idle host");
        }
    }
}
