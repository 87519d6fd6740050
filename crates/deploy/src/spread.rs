//! Which hosts a group's towers go to, so that no phone depends on one site.
//!
//! No site has two towers of a group, unless the operator has asked for that.
//!
//! A claim takes three towers. On three sites a group of four has two in one site, and stops with
//! that site. Its phones then spill to their second group, which must not need the same site.
//! A group of five needs no site.

use tallyfern_wire::GroupId;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::groups::GroupStatus;

use crate::Hosts;

/// With fewer, no group could outlast the loss of each.
pub(crate) const LEAST_SITES: usize = 3;

/// Whether a site may have two towers of a group. While such a site is down, a relay and one of
/// the other towers can rob a payee.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sites {
    Apart,
    Shared,
}

impl Hosts {
    /// Whether a group with towers on `mates` can have another on `host`. A site gets a second only
    /// once every site has one, and never a third.
    pub(crate) fn has_room_for_tower(&self, host: &str, mates: &[String]) -> bool {
        match self.count_beside(host, mates) {
            0 => true,
            1 => {
                self.names.iter().all(|it| self.count_beside(it, mates) > 0)
                    && self.site_count() >= LEAST_SITES
            }
            _ => false,
        }
    }

    /// `partners` are the hosts of the groups with which this one shares phones.
    pub(crate) fn choose_for_tower(
        &self,
        mates: &[String],
        partners: &[Vec<String>],
        load: impl Fn(&str) -> usize,
    ) -> Option<&String> {
        let has_empty_site = self.names.iter().any(|it| self.count_beside(it, mates) == 0);
        if has_empty_site {
            return self.choose(mates, load);
        }
        let free = self.names.iter().filter(|it| self.has_room_for_tower(it, mates));
        free.min_by_key(|&host| {
            let is_needed = partners.iter().any(|group| self.is_needed_by(host, group));
            (is_needed, mates.contains(host), load(host))
        })
    }

    /// Whether a group with towers on these hosts takes no claim without the site of `host`.
    pub(crate) fn is_needed_by(&self, host: &str, towers: &[String]) -> bool {
        self.count_beside(host, towers) > towers.len().saturating_sub(3).max(1)
    }

    fn count_beside(&self, host: &str, others: &[String]) -> usize {
        others.iter().filter(|it| self.fail_together(host, it)).count()
    }

    pub(crate) fn site_count(&self) -> usize {
        let sites = self.names.iter().map(|it| self.sites.get(it).unwrap_or(it));
        std::collections::BTreeSet::from_iter(sites).len()
    }
}

/// Where a network's towers stand.
pub(crate) struct Spread {
    pub hosts: Hosts,
    pub directory: Directory,
    /// The hosts of each group's towers.
    pub groups: Vec<Vec<String>>,
}

impl Spread {
    /// The hosts of the groups to which this one's phones can spill.
    pub fn partners_of(&self, group: GroupId) -> Vec<Vec<String>> {
        let partners = self.staying().filter(|&it| self.directory.may_share_channels(group, it));
        partners.map(|it| self.groups[usize::from(it.0)].clone()).collect()
    }

    /// For each tower that is not its group's first in a site, that group and the site's name.
    pub fn doubled(&self) -> impl Iterator<Item = (GroupId, &String)> {
        self.staying().flat_map(move |group| {
            let towers = &self.groups[usize::from(group.0)];
            let later = towers.iter().enumerate();
            let later =
                later.filter(|&(at, host)| self.hosts.count_beside(host, &towers[..at]) > 0);
            later.map(move |(_, host)| (group, self.hosts.sites.get(host).unwrap_or(host)))
        })
    }

    /// The name of the site without which `group` takes no claim.
    pub fn site_needed_by(&self, group: GroupId) -> Option<&String> {
        self.host_needed_by(group).map(|it| self.hosts.sites.get(it).unwrap_or(it))
    }

    /// Those with phones that the loss of one site would leave with no group.
    pub fn exposed(&self) -> impl Iterator<Item = GroupId> {
        self.staying().filter(|&group| {
            self.host_needed_by(group).is_some_and(|host| {
                self.directory.serving_groups().all(|it| it == group)
                    || self.partners_of(group).iter().any(|it| self.hosts.is_needed_by(host, it))
            })
        })
    }

    fn host_needed_by(&self, group: GroupId) -> Option<&String> {
        let towers = &self.groups[usize::from(group.0)];
        towers.iter().find(|host| self.hosts.is_needed_by(host, towers))
    }

    fn staying(&self) -> impl Iterator<Item = GroupId> {
        let directory = &self.directory;
        directory.group_ids().filter(|&it| directory.group_status(it) < GroupStatus::Retiring)
    }
}

#[cfg(test)]
mod tests {
    use tallyfern_wire::Tag;

    use super::*;
    use crate::{Node, Plan, Shape};

    #[test]
    fn no_site_takes_both_groups_of_any_phone_with_it() {
        for listing in ["abc", "aabbcc", "aaaabc", "abcabcabc", "abcd", "aabcdd"] {
            let names = Vec::from_iter((0..listing.len()).map(|it| format!("h{it}")));
            let sites = names.iter().cloned().zip(listing.chars().map(String::from)).collect();
            let hosts = Hosts { names, sites, first_port: 7000, chain: None };
            for towers in 5..=84 {
                let Some(tower_groups) = Shape::witnessed_groups(towers) else { continue };
                let shape = Shape { towers, tower_groups, ..Shape::sample() };
                let plan = Plan::for_hosts(shape, &hosts).unwrap();
                let directory = plan.directory();
                let outlasts = |group, lost: &String| {
                    let host = |id| plan.host(Node::Tower(id)).unwrap();
                    let left = directory.group(group);
                    left.filter(|it| !hosts.fail_together(host(it.id), lost)).count() >= 3
                };
                for first in 0..directory.group_count() as u8 {
                    let mut tag = Tag(Default::default());
                    tag.0[0] = first;
                    let order = directory.group_order(&tag);
                    for lost in &hosts.names {
                        let left = order.iter().take(2).filter(|&&it| outlasts(it, lost)).count();
                        let least = if listing.contains('d') { order.len().min(2) } else { 1 };
                        assert!(left >= least, "{towers} towers on {listing}, without {lost}");
                    }
                }
            }
        }
    }
}
