//! Whether users are being paid at this moment.

use std::collections::BTreeSet;
use std::fmt;

use serde::Serialize;
use tallyfern_wire::RelayId;

use crate::{LeaderStatus, Overview, RelayView, Waiting};

const NAMED: usize = 3;
/// After this long with no phone, a relay cannot tell that phones reach it.
const RECENT_PHONE_MS: u64 = 5 * 60_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Paid {
    Everybody,
    NotEverybody,
    Nobody,
    /// No replica answers, which may be the fault of the machine that asks. Or the relays have yet
    /// to notice that the chain or the towers have no quorum. Or no phone has shown lately how it fares.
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
    /// The relays that have lately rejected payments, for lack of funds or in a drain.
    pub rejecting: Vec<RelayId>,
    /// At the relays where many have.
    pub gave_up: Waiting,
    /// The relays that have had no phone lately, each with the milliseconds since its leader's last.
    pub unseen: Vec<(RelayId, Option<u64>)>,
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
        let leaders = || serving().filter_map(|relay| Some((relay.id, relay.leader_status()?)));
        let waiting = leaders().filter_map(|(_, it)| it.many_waiting()).sum::<Waiting>();
        let gave_up =
            leaders().filter_map(|(_, it)| it.if_many(it.phones_gave_up)).sum::<Waiting>();
        let rejecting = Vec::from_iter(serving().filter(|it| it.rejects()).map(|it| it.id));
        // A relay with no phones has nobody to pay, but some relay must have seen one.
        let is_any_seen = leaders().any(|(_, it)| has_recent_phone(it));
        let unseen = leaders()
            .filter(|(_, it)| !has_recent_phone(it) && (it.phone_channels() > 0 || !is_any_seen));
        let unseen = Vec::from_iter(unseen.map(|(relay, it)| (relay, it.last_phone_ms)));
        let mut groups = overview.groups.iter().filter(|it| !it.is_joining()).peekable();
        let no_towers = groups.peek().is_some() && groups.all(|it| it.slack < 0);
        let lost = (overview.chain_slack < 0).then_some("the chain's replicas");
        let mut doubted = None;
        let paid = if overview.reports().all(|report| report.replica().is_none()) {
            Paid::Unknown
        } else if serving().next().is_none() {
            Paid::Nobody
        } else if stopped.is_empty()
            && apart.is_empty()
            && rejecting.is_empty()
            && waiting.phones == 0
        {
            doubted = lost.or(no_towers.then_some("the towers"));
            let is_seen = doubted.is_none() && unseen.is_empty() && gave_up.phones == 0;
            if is_seen { Paid::Everybody } else { Paid::Unknown }
        } else {
            Paid::NotEverybody
        };
        Self { paid, stopped, apart, waiting, rejecting, gave_up, unseen, doubted }
    }

    /// Whether nothing but the lack of recent phones keeps it from saying that users are paid.
    pub fn is_only_unseen(&self) -> bool {
        self.paid == Paid::Unknown
            && !self.unseen.is_empty()
            && self.doubted.is_none()
            && self.gave_up.phones == 0
    }

    /// Whether it says that users are not paid, or may not be.
    pub fn warns(&self) -> bool {
        self.paid != Paid::Everybody && !self.is_only_unseen()
    }

    /// The warning, as a problem is worded.
    pub(super) fn cause(&self) -> String {
        let warning = self.to_string();
        let cause = warning.split_once(": ").map_or(&*warning, |(_, cause)| cause);
        cause.trim_end_matches('.').into()
    }

    fn doubt(&self) -> String {
        if let Some(nodes) = self.doubted {
            return format!("Users may not be paid: too few of {nodes} answer and are sound.");
        }
        if self.gave_up.phones > 0 {
            let phones = describe(self.gave_up);
            return format!(
                "Users may not be paid: {phones} gave up, and no later wake has been paid."
            );
        }
        let sighting = |(relay, last_ms): &(RelayId, Option<u64>)| match last_ms {
            Some(ms) => format!("{relay} for {} min", ms / 60_000),
            None => format!("{relay} since its leader began"),
        };
        match some_of(self.unseen.iter().map(sighting)) {
            Some(relays) => {
                format!("It is not known whether users are paid: no phone has reached {relays}.")
            }
            None => "No relay answers this machine, so it cannot tell who is being paid.".into(),
        }
    }

    fn sufferers(&self) -> Vec<String> {
        let stopped = some_of(self.stopped.iter().map(ToString::to_string));
        let apart = some_of(self.apart.iter().map(|(one, other)| format!("{one} and {other}")));
        let stopped = stopped.map(|relays| format!("the phones of {relays} are not served"));
        let apart = apart.map(|pairs| format!("payments wait between {pairs}"));
        let waiting = (self.waiting.phones > 0).then(|| describe(self.waiting));
        let rejecting = some_of(self.rejecting.iter().map(ToString::to_string));
        let rejecting = rejecting.map(|relays| format!("new payments are rejected at {relays}"));
        stopped.into_iter().chain(apart).chain(rejecting).chain(waiting).collect()
    }
}

/// A phone that stays online is talking to it.
fn has_recent_phone(leader: &LeaderStatus) -> bool {
    leader.phones_online > 0 || leader.last_phone_ms.is_some_and(|ms| ms < RECENT_PHONE_MS)
}

impl std::iter::Sum for Waiting {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, more| Self {
            phones: sum.phones.saturating_add(more.phones),
            payments: sum.payments.saturating_add(more.payments),
        })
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
            Paid::Unknown => f.write_str(&self.doubt()),
        }
    }
}
