//! What payments have lately waited for, and the slow disks that are to blame.

use tallyfern_wire::RelayId;

use super::{Diagnosis, Fault};
use crate::{
    Culprit, Holdup, Latencies, Overview, RelayView, Report, Slowest, Status, Traffic, Wait,
};

/// A healthy step takes a tenth of this.
const SLOW_STEP_MS: u64 = 1000;

/// Of a payment's wait, this much on one step of the servers is no longer well.
const UNWELL_STEP_MS: u64 = 3000;
/// A replica that has begun to lead this often in a minute keeps losing the lead.
const RESTLESS_TERMS: usize = 3;

type Kind = (&'static str, fn(&Traffic) -> &Wait);
const KINDS: [Kind; 3] = [
    ("Wake to paid", |it| &it.paid),
    ("Pay to saved", |it| &it.saved),
    ("Storing at towers, for which `pay` and `sync` stay on,", |it| &it.stored),
];

fn statuses(overview: &Overview) -> impl Iterator<Item = (&Report, &Status)> {
    overview.reports().filter_map(|report| Some((report, report.status.as_ref()?)))
}

fn waits(overview: &Overview, (_, wait): Kind) -> impl Iterator<Item = (RelayId, &Wait)> {
    let relays = overview.relays.iter();
    let steady = relays.filter(|it| !is_restless(it));
    steady.filter_map(move |it| Some((it.id, wait(&it.leader_status()?.recent_traffic))))
}

/// Its phones then mostly wait for a leader, and no leader sees that.
fn is_restless(relay: &RelayView) -> bool {
    relay.leader_status().is_some_and(|it| it.recent_terms >= RESTLESS_TERMS)
}

/// Nodes that are silent or have slow disks. With none, only a leader's own step names a node.
fn suspects<'a>(overview: &'a Overview, slowest: &Slowest) -> Vec<&'a Report> {
    let family = Vec::from_iter(overview.reports().filter(|report| {
        let has = |all: &[Report]| all.iter().any(|it| it.node == report.node);
        match slowest.culprit {
            Culprit::Relay(id) => overview.relays.iter().any(|it| it.id == id && has(&it.replicas)),
            Culprit::Towers(id) => {
                overview.groups.iter().any(|it| id.is_none_or(|id| it.id == id) && has(&it.towers))
            }
            Culprit::Chain => has(&overview.chain_replicas),
        }
    }));
    let is_faulty = |it: &Report| it.status.as_ref().is_none_or(Status::has_slow_disk);
    let is_any_faulty = family.iter().any(|it| is_faulty(it));
    let is_leaders = slowest.step != Holdup::Commit.step();
    let is_suspect =
        |it: &&Report| if is_any_faulty { is_faulty(it) } else { is_leaders && it.leads() };
    family.into_iter().filter(is_suspect).collect()
}

fn named(Report { node, host, .. }: &Report) -> String {
    host.as_ref().map_or_else(|| node.clone(), |host| format!("{node} on host {host}"))
}

fn bound(latencies: &Latencies, share: f64) -> Option<String> {
    Some(match latencies.quantile_ms(share)? {
        u64::MAX => "over a minute".into(),
        ms @ 10_000.. => format!("within {} s", ms.div_ceil(1000)),
        ms => format!("within {ms} ms"),
    })
}

fn in_words(overview: &Overview, kind: Kind) -> Option<String> {
    let all = waits(overview, kind).map(|(_, wait)| wait.latencies());
    let all = all.fold(Latencies::default(), |sum, more| sum.plus(more));
    let (p50, p99) = (bound(&all, 0.5)?, bound(&all, 0.99)?);
    let slowest =
        Slowest::of(waits(overview, kind)).map(|it @ Slowest { step, mean_ms, culprit }| {
            let nodes = Vec::from_iter(suspects(overview, &it).into_iter().map(named));
            let at = if nodes.is_empty() { culprit.to_string() } else { nodes.join(", ") };
            format!(" The slowest step is {step}, at {mean_ms} ms, and most of all at {at}.")
        });
    let (name, slowest) = (kind.0, slowest.unwrap_or_default());
    Some(format!("{name} in the last minute: p50 {p50}, p99 {p99}.{slowest}"))
}

fn capacity(overview: &Overview) -> Option<String> {
    let spare = overview.relays.iter().filter_map(|relay| {
        Some((relay.leader_status()?.load?.spare_percent(), &relay.replicas[relay.leader?]))
    });
    let (percent, leader) = spare.min_by_key(|&(percent, _)| percent)?;
    let (leader, warning) = (named(leader), if percent == 0 { " It is full." } else { "" });
    Some(format!("The least capacity that a leader has left is {percent}%, at {leader}.{warning}"))
}

/// A slow disk is a problem only while payments wait, as any disk stalls now and then.
fn find_slow_disks(overview: &Overview, found: &mut Diagnosis) {
    // Each relay by itself, as one among many would be lost in the mean.
    let each = KINDS.into_iter().flat_map(|kind| waits(overview, kind));
    let slow = each.filter_map(|it| Slowest::of([it])).filter(|it| it.mean_ms >= SLOW_STEP_MS);
    let mut suspects = Vec::from_iter(slow.flat_map(|it| it.culprit.nodes(statuses(overview))));
    // The longest waits have not ended yet, so their steps are not known.
    let mut leaders = overview.relays.iter().filter_map(|it| it.leader_status());
    if leaders.any(|it| it.phones_waiting.phones > 0) {
        suspects.extend(overview.reports());
    }
    for report in suspects {
        if let Some(Status { fsync_ms, .. }) =
            report.status.as_ref().filter(|it| it.has_slow_disk())
        {
            found.add(Fault::SlowDisk, format!("{} takes {fsync_ms} ms to write", named(report)));
        }
    }
}

pub(super) fn find(overview: &Overview, found: &mut Diagnosis) {
    found.waits.extend(KINDS.into_iter().filter_map(|kind| in_words(overview, kind)));
    let restless = overview.relays.iter().filter(|it| is_restless(it)).map(|it| it.id.to_string());
    let restless = Vec::from_iter(restless).join(", ");
    if !restless.is_empty() {
        found
            .waits
            .push(format!("The waits are not known at {restless}, where the lead keeps moving."));
    }
    let each = KINDS.into_iter().flat_map(|kind| waits(overview, kind));
    found.is_slow = !restless.is_empty()
        || each.filter_map(|it| Slowest::of([it])).any(|it| it.mean_ms >= UNWELL_STEP_MS);
    found.waits.extend(capacity(overview));
    find_slow_disks(overview, found);
}
