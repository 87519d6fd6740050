//! Which relay published which old state.
//!
//! A tower cannot tell whose channel it guards. The relay can, but forgets the channel sooner.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_admin::{Overview, RelayView, Report};
use tallyfern_wire::directory::RelayStatus as Listing;
use tallyfern_wire::{RelayId, Tag};

#[derive(Default)]
pub struct Cheats(BTreeMap<Tag, RelayId>);

/// Past this many, those that no node lists any more are forgotten.
const REMEMBERED: usize = 4096;

impl Cheats {
    pub fn record(&mut self, overview: &Overview) {
        if self.0.len() > REMEMBERED {
            let towers = overview.reports().filter_map(Report::tower).map(|it| &it.breaches);
            let leaders = overview.relays.iter().filter_map(RelayView::leader_status);
            let lists = towers.chain(leaders.map(|it| &it.breaches));
            let listed: BTreeSet<_> = lists.flat_map(|it| &it.latest).map(|it| it.tag).collect();
            self.0.retain(|tag, _| listed.contains(tag));
        }
        for relay in &overview.relays {
            let own = relay.leader_status().into_iter().flat_map(|it| &it.own_breaches.latest);
            self.0.extend(own.map(|breach| (breach.tag, relay.id)));
        }
    }

    /// Those that the operator has yet to drain.
    pub fn still_serving(&self, overview: &Overview) -> Vec<RelayId> {
        let takes_phones = |it: &&RelayView| it.listed_as() == Some(Listing::Serving);
        let serving = overview.relays.iter().filter(takes_phones).map(|it| it.id);
        serving.filter(|relay| self.0.values().any(|it| it == relay)).collect()
    }

    pub fn of(&self, tag: &Tag) -> Option<RelayId> {
        self.0.get(tag).copied()
    }
}
