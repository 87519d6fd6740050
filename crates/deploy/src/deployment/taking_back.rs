//! Taking back a move that no host has heard of. Unlike another move, that needs no sound mates.

use tallyfern_wire::directory::Directory;

use super::survey::on_each;
use super::{Deployment, Shell};
use crate::{Hosts, Node};

impl Deployment {
    /// False unless the hosts still have `node` on `home`. They all get a plan before any gets its
    /// directory or a config, so most of its family's hosts can tell.
    pub(super) fn take_move_back(&mut self, node: Node, home: &str, shell: &Shell) -> bool {
        let published = Directory::read(&self.folder.directory(), None);
        let is_at_home = |address: &str| {
            address.rsplit_once(':').is_some_and(|it| Hosts::plain_name(it.0) == home)
        };
        let was_at_home =
            published.is_ok_and(|it| listed_address(&it, node).is_some_and(is_at_home));
        // A rehearsal's hosts have each plan at once.
        if !was_at_home || self.is_rehearsal() {
            return false;
        }
        let family = self.shape().family_of(node);
        let hosts = family.iter().map(|&it| if it == node { home } else { self.host(it) });
        let plans = on_each(&Vec::from_iter(hosts), |host| self.state_on(host, shell));
        let plans = Vec::from_iter(plans.into_iter().filter_map(|it| Some(it.1?.plan)));
        let plans = Vec::from_iter(plans.iter().filter(|it| it.shape.nodes().contains(&node)));
        let name = node.to_string();
        let agree = plans.iter().all(|it| {
            it.host(node) == Some(home) && it.seats.get(&name) == plans[0].seats.get(&name)
        });
        if !agree || 2 * plans.len() <= family.len() {
            return false;
        }
        *self.state.plan.addresses_mut(node) = plans[0].addresses_of(node).clone();
        self.state.plan.seats.remove(&name);
        self.state.plan.seats.extend(plans[0].seats.get(&name).map(|&seat| (name, seat)));
        true
    }
}

fn listed_address(directory: &Directory, node: Node) -> Option<&str> {
    match node {
        Node::Chain(index) => directory.chain_addresses().nth(index?.into()),
        Node::Tower(id) => Some(&directory.tower(id)?.address),
        Node::Replica(id, index) => Some(directory.relay(id)?.addresses.get(usize::from(index))?),
    }
}
