//! Whether a relay or the chain can spare a replica that runs on an earlier plan.
//!
//! A replica reads its mates' seats at its start. So in a move the new process starts, the old one
//! stops, and each mate restarts. The new replica cannot be well before they all have.

use std::time::Duration;

use tallyfern_admin::{Membership, Overview};

use super::Deployment;
use crate::Node;

/// A start, a recovery and an election end within this, unless something holds them up.
pub(super) const SETTLING: Duration = Duration::from_secs(5);
const FOURTH: usize = 3;

/// The replicas of a relay or of the chain, as they answer at their planned addresses.
pub(super) struct Replicas {
    members: Vec<Member>,
    /// The sum of the planned seats.
    moves: u32,
}

struct Member {
    node: Node,
    own: Option<Membership>,
    leads: bool,
    has_store: bool,
    has_settled: bool,
}

impl Deployment {
    /// With no members for a tower.
    pub(super) fn replicas_beside(&self, node: Node, overview: &Overview) -> Replicas {
        let member = |node: Node| {
            let report = overview.report(&node.to_string());
            let (own, status) =
                (report.and_then(|it| it.membership()), report.and_then(|it| it.status.as_ref()));
            let has_blocks = status.is_some_and(|it| it.height() > 0);
            Member {
                node,
                own,
                leads: report
                    .is_some_and(|it| it.leads() || it.replica().is_some_and(|it| it.awaits_chain)),
                has_store: own.is_some_and(|it| it.is_ready || has_blocks && !it.is_refilling),
                has_settled: status
                    .is_some_and(|it| Duration::from_millis(it.uptime_ms) >= SETTLING),
            }
        };
        let family = self.shape().family_of(node).into_iter();
        Replicas {
            members: family.filter(|it| !matches!(it, Node::Tower(_))).map(member).collect(),
            moves: self.state.plan.seats_beside(node).iter().sum(),
        }
    }
}

impl Replicas {
    fn answers(&self) -> impl Iterator<Item = Membership> {
        self.members.iter().filter_map(|it| it.own)
    }

    fn is_as_planned(&self, own: &Membership) -> bool {
        (own.replicas, own.moves) == (self.members.len(), self.moves)
    }

    /// Those that have yet to read the plan. The leader is last, so that phones see one failover.
    pub fn outdated(&self) -> Vec<Node> {
        let is_outdated = |it: &&Member| it.own.is_some_and(|own| !self.is_as_planned(&own));
        let mut outdated = Vec::from_iter(self.members.iter().filter(is_outdated));
        outdated.sort_by_key(|it| (it.leads, it.own.map(|own| own.is_ready)));
        outdated.into_iter().map(|it| it.node).collect()
    }

    /// Whether one still links to the old process of a replica that has moved.
    pub fn is_moving(&self) -> bool {
        self.answers().any(|it| it.moves != self.moves)
    }

    /// Whether a majority serves that links to no such process.
    pub fn has_moved_on(&self) -> bool {
        let served = self.answers().filter(|it| it.is_ready && self.is_as_planned(it));
        2 * served.count() > self.members.len()
    }

    /// Followers are believed, as the operator may not reach their leader.
    pub fn has_leader(&self) -> bool {
        self.answers().any(|it| it.is_ready)
    }

    pub fn follows_unseen_leader(&self) -> bool {
        self.has_leader() && !self.members.iter().any(|it| it.leads)
    }

    /// Whether the restart of `node` may end a pair that a moved replica's old process leads.
    pub fn may_be_partner_of_unseen_leader(&self, node: Node) -> bool {
        let is_last = self.outdated() == [node];
        let has_mark =
            |it: &Member| it.node == node && it.own.is_some_and(|own| own.replica_away.is_some());
        self.members.len() == FOURTH
            && self.is_moving()
            && self.follows_unseen_leader()
            && (is_last || self.members.iter().any(has_mark))
    }

    /// Empty if the process that runs as `node` can stop now. If the replicas serve nobody, any that
    /// `only_restarts` can, as it may be what the others wait for.
    pub fn why_needed(&self, node: Node, is_down: bool, only_restarts: bool) -> Vec<String> {
        if is_down && only_restarts {
            return Vec::new();
        }
        let others = self.members.iter().enumerate().filter(|(_, it)| it.node != node);
        let why = |(place, it): (usize, &Member)| {
            let Some(own) = it.own else { return Some(format!("{} does not answer", it.node)) };
            let awaits_plan = self.is_as_planned(&own)
                && (self.is_moving() || place == FOURTH)
                && (it.has_settled || !it.has_store);
            let is_fit = is_down || awaits_plan || own.is_ready && !own.is_damaged;
            (!is_fit).then(|| format!("{} is not sound yet", it.node))
        };
        let mut reasons = Vec::from_iter(others.filter_map(why));
        let ready = self.answers().filter(|it| it.is_ready).count();
        if self.answers().filter_map(|it| it.replicas_in_step).any(|in_step| in_step < ready) {
            reasons.push("a replica is not in step with its leader".into());
        }
        if self.is_moving() && !self.has_enough_stores() {
            reasons.push("too few of the other replicas have a store".into());
        }
        reasons
    }

    /// To refill the empty ones: two, or one of a pair (R17).
    fn has_enough_stores(&self) -> bool {
        let kept = || self.members.iter().filter(|it| it.has_store);
        kept().count() >= 2 || kept().any(|it| it.own.is_some_and(|own| own.replica_away.is_some()))
    }
}
