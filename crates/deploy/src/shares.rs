//! Which of a site's hosts gets each tower, so that a lost site loads all that are left alike.
//!
//! A group that stops with a site sends its claims to the next one. If groups sat on the same few
//! sets of hosts, one set would then have twice its share, and another nothing.

use std::collections::BTreeMap;

use crate::Hosts;

fn towers_on(host: &str, groups: &[Vec<String>]) -> usize {
    groups.iter().flatten().filter(|it| *it == host).count()
}

impl Hosts {
    /// Each tower stays in its site, and a host gains one at most.
    /// `groups` has the hosts of each group, in the groups' order.
    pub(crate) fn share_out(&self, groups: &[Vec<String>]) -> Vec<Vec<String>> {
        let mut claims = BTreeMap::<(&String, Option<&String>), usize>::new();
        let mut shared = Vec::<Vec<String>>::new();
        for (place, group) in groups.iter().enumerate() {
            let previous = &groups[(place + groups.len() - 1) % groups.len()];
            let first = shared.first().filter(|_| place + 1 == groups.len());
            let partners = Vec::from_iter(shared.last().into_iter().chain(first).flatten());
            let mut hosts = Vec::new();
            for dealt in group {
                let shares = self.shares(dealt, group, previous);
                let site = self.names.iter().filter(|it| self.fail_together(it, dealt));
                let host = site.min_by_key(|&host| {
                    let load = |&(lost, share)| share * claims.get(&(host, lost)).unwrap_or(&0);
                    let load: usize = shares.iter().map(load).sum();
                    let is_full = towers_on(host, &shared) > towers_on(host, groups);
                    // One slow host should not stop both groups of a phone.
                    (hosts.contains(host), is_full, partners.contains(&host), load, host != dealt)
                });
                let host = host.expect("a host is in its own site");
                for (lost, share) in shares {
                    *claims.entry((host, lost)).or_default() += share;
                }
                hosts.push(host.clone());
            }
            shared.push(hosts);
        }
        shared
    }

    /// How many groups' claims a tower of `group` on `host` takes: with all sites up, and without each
    /// other site, which its first host names.
    fn shares(
        &self,
        host: &str,
        group: &[String],
        previous: &[String],
    ) -> Vec<(Option<&String>, usize)> {
        let is_first =
            |it: &&String| self.names.iter().find(|name| self.fail_together(name, it)) == Some(*it);
        let others = self.names.iter().filter(is_first).filter(|it| !self.fail_together(it, host));
        let without = others.filter(|lost| !self.is_needed_by(lost, group));
        let shares = without.map(|it| (Some(it), 1 + usize::from(self.is_needed_by(it, previous))));
        shares.chain([(None, 1)]).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Node, Plan, Shape};

    /// An even share of the claims would be three eighths.
    #[test]
    fn without_a_site_no_host_has_half_of_the_claims_or_can_strand_over_a_third_of_the_phones() {
        for listing in ["abcabcabcabc", "aaaabbbbcccc"] {
            let names = Vec::from_iter((0..listing.len()).map(|it| format!("h{it}")));
            let sites = names.iter().cloned().zip(listing.chars().map(String::from)).collect();
            let hosts = Hosts { names, sites, first_port: 7000, chain: None };
            let shape = Shape { relays: 40, towers: 60, ..Shape::sample() };
            let shape = shape.with_witnesses().unwrap();
            let plan = Plan::for_hosts(shape.clone(), &hosts).unwrap();
            for (lost, host) in
                hosts.names.iter().flat_map(|a| hosts.names.iter().map(move |b| (a, b)))
            {
                let left = Vec::from_iter(shape.group_ids().map(|group| {
                    let all = shape.towers_of(group).map(|it: Node| plan.host(it).unwrap());
                    Vec::from_iter(all.filter(|it| !hosts.fail_together(it, lost)))
                }));
                let serving = |home: usize| {
                    [home, (home + 1) % 15]
                        .into_iter()
                        .map(|it| &left[it])
                        .filter(|it| it.len() >= 3)
                };
                let has_host = |group: &Vec<&str>| group.contains(&&**host);
                let claims = (0..15).filter(|&it| serving(it).next().is_some_and(has_host)).count();
                let stranded = (0..15).filter(|&it| serving(it).all(has_host)).count();
                assert!(
                    claims <= 7 && stranded <= 5,
                    "{host} without {lost}: {claims}, {stranded}"
                );
            }
        }
    }
}
