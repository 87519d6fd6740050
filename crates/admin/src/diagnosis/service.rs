//! Whether users are being paid at this moment.

use std::collections::BTreeSet;
use std::fmt;

use serde::Serialize;
use tallyfern_wire::RelayId;

use crate::{Overview, RelayView, Waiting};

const NAMED: usize = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Paid {
    Everybody,
    NotEverybody,
    Nobody,
    /// No replica answers, which may be the fault of the machine that asks. Or the relays have yet
    /// to notice that the chain or the towers have no quorum.
    #[default]
    Unknown,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Service {
    pub paid: Paid,
    /// The relays that should serve, and do not.
    pub stopped: Vec<RelayId>,
    /// Pairs of relays that both serve, and between which payments wait for a link.
    pub apart: BTreeSet<(RelayId, RelayId)>,
    /// At the relays where many do.
    pub waiting: Waiting,
    /// What has no quorum, though the relays say that they serve.
    #[serde(skip)]
    doubted: Option<&'static str>,
}

impl Service {
    pub(super) fn of(overview: &Overview) -> Self {
        let needed = || overview.relays.iter().filter(|relay| relay.should_serve());
        let stopped = Vec::from_iter(needed().filter(|it| !it.serves()).map(|it| it.id));
        let serving = || needed().filter(|relay| relay.serves());
        let cuts = |relay: &RelayView| {
            let peers = relay.leader_status().into_iter().flat_map(|leader| &leader.peers);
            let waiting = peers.filter(|peer| !peer.is_linked && peer.owed > 0);
            let waiting = waiting.filter(|peer| serving().any(|it| it.id == peer.relay));
            Vec::from_iter(waiting.map(|it| (relay.id.min(it.relay), relay.id.max(it.relay))))
        };
        let apart = BTreeSet::from_iter(serving().flat_map(cuts));
        let waiting = serving().filter_map(|relay| relay.leader_status()?.many_waiting());
        let waiting = waiting.fold(Waiting::default(), |sum, more| Waiting {
            phones: sum.phones.saturating_add(more.phones),
            payments: sum.payments.saturating_add(more.payments),
        });
        let mut groups = overview.groups.iter().filter(|it| !it.is_joining()).peekable();
        let no_towers = groups.peek().is_some() && groups.all(|it| it.slack < 0);
        let lost = (overview.chain_slack < 0).then_some("the chain's replicas");
        let mut doubted = None;
        let paid = if overview.reports().all(|report| report.replica().is_none()) {
            Paid::Unknown
        } else if serving().next().is_none() {
            Paid::Nobody
        } else if stopped.is_empty() && apart.is_empty() && waiting.phones == 0 {
            doubted = lost.or(no_towers.then_some("the towers"));
            if doubted.is_some() { Paid::Unknown } else { Paid::Everybody }
        } else {
            Paid::NotEverybody
        };
        Self { paid, stopped, apart, waiting, doubted }
    }

    fn sufferers(&self) -> Vec<String> {
        let stopped = some_of(self.stopped.iter().map(ToString::to_string));
        let apart = some_of(self.apart.iter().map(|(one, other)| format!("{one} and {other}")));
        let stopped = stopped.map(|relays| format!("the phones of {relays} are not served"));
        let apart = apart.map(|pairs| format!("payments wait between {pairs}"));
        let waiting = (self.waiting.phones > 0).then(|| describe(self.waiting));
        stopped.into_iter().chain(apart).chain(waiting).collect()
    }
}

pub(super) fn describe(Waiting { phones, payments }: Waiting) -> String {
    let (seconds, plural) = (Waiting::AFTER_MS / 1000, |count| if count == 1 { "" } else { "s" });
    let phones = format!("{phones} phone{} waiting over {seconds} s", plural(phones));
    match payments {
        0 => phones,
        _ => format!("{phones} for {payments} payment{}", plural(payments)),
    }
}

/// `None` if there are none.
fn some_of(names: impl ExactSizeIterator<Item = String>) -> Option<String> {
    let all = names.len();
    let named = Vec::from_iter(names.take(NAMED)).join(", ");
    match all {
        0 => None,
        1..=NAMED => Some(named),
        _ => Some(format!("{named}, and {} more", all - NAMED)),
    }
}

impl fmt::Display for Service {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.paid {
            Paid::Everybody => f.write_str("Users are being paid."),
            Paid::NotEverybody => {
                write!(f, "Some users are not being paid: {}.", self.sufferers().join("; "))
            }
            Paid::Nobody => f.write_str("Nobody is being paid."),
            Paid::Unknown => match self.doubted {
                Some(nodes) => {
                    write!(f, "Users may not be paid: too few of {nodes} answer and are sound.")
                }
                None => f.write_str(
                    "No relay answers this machine, so it cannot tell who is being paid.",
                ),
            },
        }
    }
}
