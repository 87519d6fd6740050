//! Dealing a cluster's nodes out to machines.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use anyhow::{Context, ensure};
use tallyfern_net::Reservations;

use crate::Node;
use crate::Shape;
use crate::plan::Addresses;

pub struct Hosts {
    /// Names or IP addresses, by which every machine reaches them.
    pub names: Vec<String>,
    /// The chain's host, if not the first. It gets other nodes only if it is among `names`.
    pub chain: Option<String>,
    /// Ports count up from here. With 0 they are this machine's free ones.
    pub first_port: u16,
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

    /// In the order of [`Shape::nodes`]. Hosts take turns, so neighbours never share one: the
    /// replicas of a relay, and the towers of a group.
    pub(crate) fn place(&self, shape: &Shape) -> anyhow::Result<Vec<Addresses>> {
        let mut towers: Vec<_> = shape.tower_ids().collect();
        towers.sort_by_key(|&tower| shape.group_of(tower));
        let groups = towers.chunk_by(|&a, &b| shape.group_of(a) == shape.group_of(b));
        let needed = groups.map(<[_]>::len).fold(usize::from(shape.replicas), usize::max);
        ensure!(
            self.names.len() >= needed,
            "{needed} hosts are needed to keep a relay's replicas and a group's towers apart"
        );
        let replicas = shape.relay_ids().flat_map(|relay| shape.replicas_of(relay));
        let turns: Vec<_> = replicas.chain(towers.into_iter().map(Node::Tower)).collect();
        let (mut ports, mut free) = (self.first_port..=u16::MAX, Reservations::default());
        let mut place = |node| {
            let host = match turns.iter().position(|&other| other == node) {
                Some(turn) => &self.names[turn % self.names.len()],
                None => self.chain.as_ref().unwrap_or(&self.names[0]),
            };
            let mut address = || -> anyhow::Result<SocketAddr> {
                let port = match self.first_port {
                    0 => free.any_on(Self::loopback_of(host))?.port(),
                    _ => ports.next().context("the ports run past 65535")?,
                };
                Ok(Self::listen_on(host, port))
            };
            let public = address()?;
            let private = (!matches!(node, Node::Tower(_))).then(address).transpose()?;
            Ok(Addresses { host: Some(host.clone()), public, private, admin: None })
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
            chain: None,
            first_port: 7000,
        }
    }

    #[test]
    fn no_host_has_two_replicas_of_a_relay_or_two_towers_of_a_group() {
        let shape = Shape { relays: 7, towers: 11, ..Shape::sample() };
        for count in 4..=40 {
            let mut taken = BTreeSet::new();
            for (node, at) in shape.nodes().into_iter().zip(hosts(count).place(&shape).unwrap()) {
                let family = match node {
                    Node::Chain => ("chain", 0),
                    Node::Tower(tower) => ("group", shape.group_of(tower).0),
                    Node::Replica(relay, _) => ("relay", relay.0),
                };
                assert!(taken.insert((family, at.host)), "{node} on {count} hosts");
            }
        }
        assert!(hosts(3).place(&shape).err().unwrap().to_string().contains("4 hosts are needed"));
    }
}
