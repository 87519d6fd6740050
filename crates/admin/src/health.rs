//! Whether one node can do its job now.

use tallyfern_wire::envelope::MAX_ENVELOPE_BYTES;

use crate::{Role, Status, TowerStatus};

impl TowerStatus {
    /// Whether it counts towards its group's quorum.
    pub fn acknowledges(&self) -> bool {
        self.is_fresh && self.is_writable && !self.is_over_quota()
    }

    /// A tower stops short of its quota, by up to one envelope.
    fn is_over_quota(&self) -> bool {
        self.record_bytes.saturating_add(MAX_ENVELOPE_BYTES as u64) > self.quota_bytes
    }
}

impl Status {
    /// Empty if it is healthy.
    pub fn problems(&self) -> Vec<&'static str> {
        let leader = if let Role::Relay(relay) = &self.role { relay.leader.as_ref() } else { None };
        let is_old = leader.is_some_and(|leader| leader.old_disks.is_some());
        [self.own_problems(), Vec::from_iter(is_old.then_some("has old disks, and serves nobody"))]
            .concat()
    }

    /// Without old disks, which are the whole relay's problem and must not keep it from a restart.
    pub(crate) fn own_problems(&self) -> Vec<&'static str> {
        let checks = match &self.role {
            Role::Chain(chain) => vec![(chain.block_ms.is_none(), "is not mining")],
            Role::Tower(tower) => vec![
                (!tower.is_fresh, "does not have the chain's tip"),
                (!tower.is_writable, "refuses records: its disk is full or failing"),
                (tower.is_over_quota(), "refuses records: its quota is used up"),
                (!tower.is_refilled, "has yet to catch up with the other towers of its group"),
            ],
            Role::Relay(relay) => vec![
                (
                    relay.is_damaged && relay.replicas == 1,
                    "has a damaged store, and no other replica to copy from",
                ),
                (
                    relay.is_damaged && relay.replicas > 1,
                    "has a damaged store, which it replaces once both other replicas are sound",
                ),
                (
                    relay.is_refilling,
                    "has set a damaged store aside, and needs both others' to refill",
                ),
                (
                    relay.is_recovering,
                    "is recovering, for which both other replicas must be up, and at most one store lost",
                ),
                (!relay.is_recovering && !relay.is_ready, "knows no leader, or its disk hangs"),
                (
                    relay.awaits_chain || relay.leader.as_ref().is_some_and(|it| !it.is_fresh),
                    "does not have the chain's tip",
                ),
                (
                    relay.leader.as_ref().is_some_and(|leader| leader.is_unconfirmed),
                    "serves nobody until a tower or relay says whether its disks are old",
                ),
            ],
        };
        checks.into_iter().filter_map(|(fails, problem)| fails.then_some(problem)).collect()
    }
}
