//! The relay's ferry, and what a leader tells its operator of the detours that it takes.

use std::collections::{HashMap, VecDeque};
use std::io;

use tallyfern_admin::DirectoryFeed;
use tallyfern_net::{Ferry, Group, LinkId, Switchboard};
use tallyfern_replica::Liaison;

use super::vitals::LOOK_EVERY;
use crate::{Config, Node, Settings};

const LOOKS_A_MINUTE: usize = (60_000 / LOOK_EVERY.as_millis()) as usize;

pub(super) fn start_ferry(config: &Config, Settings { seed, .. }: &Settings) -> io::Result<Ferry> {
    let replicas = config.raft_addresses.iter().cloned().enumerate();
    Ferry::start(Group {
        key: seed.derive("ferry key", &[]),
        others: replicas.filter(|(index, _)| *index != config.replica).collect(),
    })
}

/// At the addresses that callers find in the directory.
pub(super) async fn keep_knocking(replica: Liaison, config: Config, feed: DirectoryFeed) {
    let mates = || {
        let directory = feed.latest().directory;
        let addresses = directory.relay(config.id).into_iter().flat_map(|it| it.addresses.clone());
        let replicas = addresses.take(config.raft_addresses.len()).enumerate();
        replicas.filter(|(index, _)| *index != config.replica).collect()
    };
    replica.keep_knocking(mates).await;
}

/// One for each term.
pub(super) struct Detours {
    ferry: Ferry,
    /// The ferry's count at each look of the last minute.
    carried_in: VecDeque<u64>,
}

impl Detours {
    pub fn new(ferry: Ferry) -> Self {
        Self { carried_in: [ferry.carried_in()].into(), ferry }
    }

    pub fn look(&mut self) {
        if self.carried_in.len() >= LOOKS_A_MINUTE {
            self.carried_in.pop_front();
        }
        self.carried_in.push_back(self.ferry.carried_in());
    }

    pub fn in_words(
        &self,
        switchboard: &Switchboard,
        links: &HashMap<LinkId, Node>,
    ) -> Vec<String> {
        let describe = |(link, way)| match links.get(&link)? {
            Node::Relay(relay) => Some(format!("reaches {relay} {way}")),
            Node::Tower(tower) => Some(format!("reaches {tower} {way}")),
        };
        let mut words: Vec<_> = switchboard.detours().into_iter().filter_map(describe).collect();
        words.sort();
        if let dials @ 1.. = self.ferry.carried_in() - self.carried_in[0] {
            words.push(format!(
                "has been dialled through its followers in the last minute ({dials} in all)"
            ));
        }
        words
    }
}
