//! Hosts whose links pass only so many packets a second, in and out together.
//!
//! Each frame is a packet. The queue has no end, so a link that is offered too much grows ever slower,
//! where a real one would lose packets and carry their repeats.

use std::collections::BTreeMap;

use super::Env;
use crate::Party;

#[derive(Default)]
pub(super) struct Hosts {
    /// Each host goes by its first party.
    host_of: BTreeMap<Party, Party>,
    links: BTreeMap<Party, Link>,
}

#[derive(Default)]
struct Link {
    packet_us: u64,
    free_at_us: u64,
}

impl Hosts {
    fn between(&self, one: Party, other: Party) -> impl Iterator<Item = Party> + use<> {
        let hosts = [one, other].map(|party| self.host_of.get(&party).copied());
        hosts.into_iter().flatten().filter(move |_| hosts[0] != hosts[1])
    }

    /// How long a packet between the two would wait.
    pub fn queue_ms(&self, one: Party, other: Party, now_ms: u64) -> u64 {
        let wait_ms = |host| (self.links[&host].free_at_us / 1000).saturating_sub(now_ms);
        self.between(one, other).map(wait_ms).sum()
    }

    /// Gives how long the packet waits.
    pub fn pass(&mut self, from: Party, to: Party, now_ms: u64) -> u64 {
        let wait_ms = self.queue_ms(from, to, now_ms);
        for host in self.between(from, to) {
            let link = self.links.entry(host).or_default();
            link.free_at_us = link.free_at_us.max(now_ms * 1000) + link.packet_us;
        }
        wait_ms
    }
}

impl Env {
    /// From now on these servers share a host, whose link passes so many packets a second. Call it
    /// again with the same servers for another limit.
    pub fn limit_packets(&mut self, servers: &[Party], per_second: u64) {
        self.hosts.host_of.extend(servers.iter().map(|&it| (it, servers[0])));
        self.hosts.links.entry(servers[0]).or_default().packet_us = 1_000_000 / per_second;
    }

    /// How long a packet between the two would now wait for their hosts' links.
    pub fn queue_ms(&self, one: Party, other: Party) -> u64 {
        self.hosts.queue_ms(one, other, self.now_ms)
    }
}
