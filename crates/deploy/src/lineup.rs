//! Which hosts a relay's replicas go to.
//!
//! Replica 0 leads while it is fit, replica 1 takes over from it, and a leader costs four followers.
//! So each host gets its share of leaders, and those of one host or site have their heirs far and wide.

use crate::Hosts;

/// The hosts of the relays so far, each by its replicas' indexes. Some may have only the first.
pub(crate) struct Lineup<'a, 'b> {
    pub hosts: &'a Hosts,
    pub relays: &'b [Vec<String>],
}

impl<'a> Lineup<'a, '_> {
    /// For the replica that follows `mates`. `load` counts all of a host's nodes.
    pub fn choose(&self, mates: &[String], load: impl Fn(&str) -> usize) -> Option<&'a String> {
        let count =
            |holds: &dyn Fn(&[String]) -> bool| self.relays.iter().filter(|it| holds(it)).count();
        self.hosts.choose(mates, |host| {
            let crowding = match mates {
                [] => [
                    count(&|it| it[0] == host),
                    count(&|it| self.hosts.fail_together(&it[0], host)),
                ],
                [leader] => {
                    let inherits = |it: &[String]| it.get(1).is_some_and(|heir| heir == host);
                    let is_lost = |it: &[String]| self.hosts.fail_together(&it[0], leader);
                    [
                        count(&|it| it[0] == host || inherits(it) && is_lost(it)),
                        count(&|it| inherits(it) && it[0] == *leader),
                    ]
                }
                _ => [0; 2],
            };
            (crowding, load(host))
        })
    }
}
