//! Whether one node can do its job now.

use tallyfern_wire::envelope::MAX_ENVELOPE_BYTES;

use crate::{LeaderStatus, RelayStatus, Role, Status, TowerStatus, Waiting};

const RECOVERING: &str =
    "is recovering, for which both other replicas must be up, and at most one store lost";

/// Why a relay's leader does not serve its phones. `/health`, the alerts, `status` and the dashboard
/// all go by this.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outage {
    OldDisks,
    NoChain,
    NoWitness,
    NoTowers,
}

impl Outage {
    pub fn name(self) -> &'static str {
        match self {
            Self::OldDisks => "old disks",
            Self::NoChain => "no chain",
            Self::NoWitness => "no witness",
            Self::NoTowers => "no towers",
        }
    }

    pub fn problem(self) -> &'static str {
        match self {
            Self::OldDisks => "has old disks, and serves nobody",
            Self::NoChain => "does not have the chain's tip",
            Self::NoWitness => {
                "serves nobody until half of the towers and relays say whether its disks are old. If \
                 they have lost their own, see \"All disks old\" in replication.md"
            }
            Self::NoTowers => "reaches a quorum of no group of towers",
        }
    }

    /// If not, it is the whole relay's, and must not keep a replica from a restart.
    fn is_the_replicas(self) -> bool {
        matches!(self, Self::NoChain | Self::NoWitness)
    }
}

impl RelayStatus {
    /// The worst first. A follower has none.
    pub fn outages(&self) -> impl Iterator<Item = Outage> + use<> {
        let leader = self.leader.as_deref();
        let checks = [
            (leader.is_some_and(|it| it.old_disks.is_some()), Outage::OldDisks),
            (self.awaits_chain || leader.is_some_and(|it| !it.is_fresh), Outage::NoChain),
            (leader.is_some_and(|it| it.is_unconfirmed), Outage::NoWitness),
            (leader.is_some_and(|it| it.reaches_no_group), Outage::NoTowers),
        ];
        checks.into_iter().filter_map(|(fails, outage)| fails.then_some(outage))
    }
}

impl LeaderStatus {
    pub(crate) fn many_waiting(&self) -> Option<Waiting> {
        self.if_many(self.phones_waiting)
    }

    /// If they are a hundredth of its phones. Fewer may just have slow links.
    pub(crate) fn if_many(&self, some: Waiting) -> Option<Waiting> {
        (some.phones > 0 && some.phones >= self.phones_online / 100).then_some(some)
    }
}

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
        let shared = self.outages().filter(|it| !it.is_the_replicas()).map(Outage::problem);
        self.own_problems().into_iter().chain(shared).collect()
    }

    fn outages(&self) -> impl Iterator<Item = Outage> {
        let relay = if let Role::Relay(relay) = &self.role { Some(relay) } else { None };
        relay.into_iter().flat_map(RelayStatus::outages)
    }

    /// Without those of its whole relay.
    pub(crate) fn own_problems(&self) -> Vec<&'static str> {
        let checks = match &self.role {
            Role::Chain(chain) => vec![(chain.block_ms.is_none(), "is not mining")],
            Role::Tower(tower) => vec![
                (!tower.is_fresh, "does not have the chain's tip"),
                (!tower.is_writable, "refuses records: its disk is full or failing"),
                (tower.is_over_quota(), "refuses records: its quota is used up"),
                (!tower.is_refilled, "has yet to catch up with the other towers of its group"),
                (tower.is_salvaging, "has yet to take back the records of a damaged store"),
            ],
            Role::Relay(_) => Vec::new(),
        };
        let of_replica = self.membership().map(|it| {
            [
                (
                    it.is_damaged && it.replicas == 1,
                    "has a damaged store, and no other replica to copy from",
                ),
                (
                    it.is_damaged && it.replicas > 1,
                    "has a damaged store, which it replaces once all other replicas are sound",
                ),
                (
                    it.is_refilling,
                    "has set a damaged store aside, and needs both others' to refill",
                ),
                (it.is_recovering, RECOVERING),
                (!it.is_recovering && !it.is_ready, "knows no leader, or its disk hangs"),
            ]
        });
        let checks = checks.into_iter().chain(of_replica.into_iter().flatten());
        let failed = checks.filter_map(|(fails, problem)| fails.then_some(problem));
        failed
            .chain(self.outages().filter(|it| it.is_the_replicas()).map(Outage::problem))
            .collect()
    }
}
