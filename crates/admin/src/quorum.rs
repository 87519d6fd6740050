//! What a relay and the chain have in common: replicas, of which a majority must serve.

use serde::{Deserialize, Serialize};
use tallyfern_wire::Height;

use crate::{Report, Role, Status};

/// One replica's place among its mates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Membership {
    pub replicas: usize,
    pub term: u64,
    /// Only from the one that serves: the replicas that take its log as it grows, itself included.
    pub replicas_in_step: Option<usize>,
    /// It has recovered, knows a leader, and its disk responds.
    pub is_ready: bool,
    pub is_recovering: bool,
    pub is_damaged: bool,
    pub is_refilling: bool,
    pub replica_away: Option<usize>,
    /// Its config names four replicas, and it does not know yet that the fourth counts.
    #[serde(default)]
    pub is_growing: bool,
    /// How many moves of its replicas its config has.
    #[serde(default)]
    pub moves: u32,
}

impl Status {
    /// `None` for a tower.
    pub(crate) fn membership(&self) -> Option<Membership> {
        let alone = Membership {
            replicas: 1,
            replicas_in_step: Some(1),
            is_ready: true,
            ..Default::default()
        };
        match &self.role {
            Role::Tower(_) => None,
            Role::Chain(chain) => Some(chain.replica.unwrap_or(alone)),
            Role::Relay(relay) => Some(Membership {
                replicas: relay.replicas,
                term: relay.term,
                replicas_in_step: relay.leader.as_ref().map(|it| it.replicas_in_step),
                is_ready: relay.is_ready,
                is_recovering: relay.is_recovering,
                is_damaged: relay.is_damaged,
                is_refilling: relay.is_refilling,
                replica_away: relay.replica_away,
                is_growing: relay.is_growing,
                moves: relay.moves,
            }),
        }
    }
}

impl Report {
    pub fn membership(&self) -> Option<Membership> {
        self.status.as_ref()?.membership()
    }

    fn height(&self) -> Option<Height> {
        self.status.as_ref().map(Status::height)
    }

    /// It waits with no store.
    fn is_empty(&self) -> bool {
        self.membership().is_some_and(|own| own.is_recovering) && self.height() == Some(0)
    }

    pub fn leads(&self) -> bool {
        self.membership().is_some_and(|it| it.replicas_in_step.is_some())
    }
}

/// All the replicas of a relay, or of the chain.
#[derive(Clone, Copy)]
pub(crate) struct Quorum<'a>(pub &'a [Report]);

impl<'a> Quorum<'a> {
    /// Its place. A leader that is cut off takes a second to find out.
    pub fn leader(self) -> Option<usize> {
        let leaders = (0..self.0.len()).filter(|&place| self.0[place].leads());
        leaders.max_by_key(|&place| self.0[place].membership().map(|it| it.term))
    }

    pub fn in_step(self) -> Option<usize> {
        self.0[self.leader()?].membership()?.replicas_in_step
    }

    fn answering(self) -> usize {
        self.0.iter().filter_map(Report::membership).count()
    }

    pub fn can_elect(self) -> bool {
        2 * self.answering() > self.0.len()
    }

    /// A majority answers, and they are not all in step behind a leader yet.
    pub fn is_forming(self) -> bool {
        self.can_elect() && self.in_step().unwrap_or(0) < self.answering()
    }

    /// How many more replicas it can lose and still serve. Below 0 it does not serve.
    pub fn slack(self) -> i64 {
        let ready = self.0.iter().filter_map(Report::membership).filter(|it| it.is_ready);
        ready.count().min(self.in_step().unwrap_or(0)) as i64 - (self.0.len() / 2 + 1) as i64
    }

    /// The replicas that wait with no store, and the only one that has its own. A fourth that does
    /// not count yet is no witness, so it may be the later of two.
    pub fn lost_stores(self) -> Option<(Vec<&'a Report>, &'a Report)> {
        let (lost, others): (Vec<_>, Vec<_>) = self.0.iter().partition(|it| it.is_empty());
        let is_uncounted = |it: &Report| {
            std::ptr::eq(it, &self.0[self.0.len() - 1])
                && it.membership().is_some_and(|it| it.is_growing)
        };
        let last = match others[..] {
            [last] => last,
            [one, fourth] if is_uncounted(fourth) && one.height() >= fourth.height() => one,
            [one, fourth] if is_uncounted(fourth) && one.status.is_some() => fourth,
            _ => return None,
        };
        (lost.len() > 1 && last.height() > Some(0)).then_some((lost, last))
    }

    /// Whether it has four replicas, and its leader counts only three.
    pub fn is_growing(self) -> bool {
        let leader = self.leader().and_then(|place| self.0[place].membership());
        leader.is_some_and(|it| it.is_growing || it.replicas < self.0.len())
    }

    /// Those that are silent or wait with no store, if the others are too few to serve.
    pub fn unseen_stores(self) -> Vec<&'a Report> {
        let unseen = self.0.iter().filter(|it| it.status.is_none() || it.is_empty());
        let unseen = Vec::from_iter(unseen);
        let is_new = unseen.iter().all(|it| it.is_empty());
        if 2 * unseen.len() < self.0.len() || is_new { Vec::new() } else { unseen }
    }

    /// The replica that the other two have marked as away. One that lags may hold an old mark.
    pub fn away(self) -> Option<&'a Report> {
        let rank =
            |it: &Membership| (it.replicas_in_step.is_some(), it.term, it.replica_away.is_some());
        self.0.get(self.0.iter().filter_map(Report::membership).max_by_key(rank)?.replica_away?)
    }
}
