//! A relay that loses a replica or a disk, or restarts.

use tallyfern_wire::RelayId;

use super::draft::{Draft, Probe, every, traffic};
use super::evidence::{Evidence, Waits};
use super::{Figure, Options, Scenario};
use crate::cluster::Shape;
use crate::script::{Disk, Event, Millis, Node, Target};

const RELAY: RelayId = RelayId(0);
const PEER: RelayId = RelayId(1);
const LEADER: Target = Target::Leader(RELAY);
const ALL: Target = Target::Relay(RELAY);
const FAILOVER_MS: u32 = 2000;
const RESTART_MS: u32 = 5000;
const REPLICA_MB: u32 = 300;
const DOWN_MS: Millis = 6000;

#[derive(Clone, Copy)]
pub(super) enum Blow {
    Kill,
    Pause,
    CutOff,
}

/// Payments that need the relay, each begun around a fault. Their waits are for the whole
/// payment, so they overstate the gap in service by the round trips that it always takes.
struct Clients {
    waking: Vec<Probe>,
    peers: Vec<Probe>,
    paying: Vec<Probe>,
    busy_merchant: Vec<Probe>,
    idle_merchants: Vec<Probe>,
}

impl Clients {
    fn around(draft: &mut Draft, faults_t: &[Millis]) -> Self {
        let times = faults_t.iter().flat_map(|&t| every(100, t - 300..t + 1500));
        let idle = |&t: &Millis| draft.regulars(PEER, RELAY, [t + 100]);
        Self {
            idle_merchants: faults_t.iter().flat_map(idle).collect(),
            waking: draft.wakers(RELAY, RELAY, times.clone()),
            peers: draft.wakers(RELAY, PEER, times.clone()),
            paying: draft.regulars(RELAY, PEER, times),
            busy_merchant: draft.regulars(PEER, RELAY, every(250, 2000..draft.end_t - 2000)),
        }
    }

    fn figures(&self, evidence: &Evidence) -> Vec<Figure> {
        let waits = [
            ("a phone that wakes, until paid", evidence.until_paid(&self.waking)),
            ("another relay's phone that wakes, until paid", evidence.until_paid(&self.peers)),
            ("an awake payer, until saved", evidence.until_saved(&self.paying)),
            ("a busy merchant, from the tap", evidence.until_paid(&self.busy_merchant)),
            ("an idle merchant, from the tap", evidence.until_paid(&self.idle_merchants)),
        ];
        let figure = |(who, waits): (_, Waits)| {
            Figure::new(format!("longest wait, ms: {who}"), waits.longest()).at_most(FAILOVER_MS)
        };
        waits.into_iter().map(figure).chain([evidence.no_closes(), evidence.no_misses()]).collect()
    }
}

fn under_load(options: &Options, seconds: u32) -> anyhow::Result<Draft> {
    Draft::busy(&traffic(options, 12_000, 1000, seconds))
}

fn judge_failovers(mut draft: Draft, faults_t: &[Millis]) -> anyhow::Result<Scenario> {
    let (clients, needed) = (Clients::around(&mut draft, faults_t), faults_t.len());
    Scenario::new(draft, move |evidence| {
        Ok([clients.figures(evidence), vec![evidence.needless_elections(needed)?]].concat())
    })
}

pub(super) fn leader(options: &Options, blow: Blow) -> anyhow::Result<Scenario> {
    let (mut draft, faults_t) = (under_load(options, 45)?, [10_000, 22_000, 34_000]);
    let servers = Shape::from(&draft.world).nodes().into_iter().map(Target::from);
    let sides = vec![vec![LEADER], servers.collect()];
    for t in faults_t {
        let (fault, repair) = match blow {
            Blow::Kill => {
                (Event::Kill { node: LEADER }, Event::Start { node: ALL, disk: Disk::Kept })
            }
            Blow::Pause => (Event::Pause { node: LEADER }, Event::Resume { node: ALL }),
            Blow::CutOff => (Event::Partition { sides: sides.clone() }, Event::Heal),
        };
        draft.at(t, fault);
        draft.at(t + DOWN_MS, repair);
    }
    judge_failovers(draft, &faults_t)
}

/// Each later kill leaves a majority only with the replica that has just had to catch up.
pub(super) fn disks(options: &Options) -> anyhow::Result<Scenario> {
    let (mut draft, faults_t) = (under_load(options, 45)?, [10_000, 22_000, 34_000]);
    draft.at(0, Event::Snapshot { node: ALL });
    for (t, disk) in faults_t.into_iter().zip([Disk::Old, Disk::Empty, Disk::Kept]) {
        draft.kill(t, LEADER);
        draft.start(t + DOWN_MS, ALL, disk);
    }
    judge_failovers(draft, &faults_t)
}

pub(super) fn full_load(options: &Options) -> anyhow::Result<Scenario> {
    let draft = Draft::busy(&traffic(options, 40_000, 3000, 60))?;
    Scenario::new(draft, |evidence| {
        Ok(vec![
            Figure::new("payments delivered a second", evidence.report.delivered_per_s),
            evidence.needless_elections(0)?,
            evidence.no_closes(),
            evidence.no_misses(),
        ])
    })
}

/// Only the third replica has what was saved while the laggard hung, so the relay must wait for it.
pub(super) fn amnesiac(options: &Options) -> anyhow::Result<Scenario> {
    let mut draft = under_load(options, 35)?;
    let [knower, amnesiac, laggard] = [0, 1, 2].map(|place| Node::Replica(RELAY, place));
    let (lost_t, back_t) = (12_000, 24_000);
    draft.at(4000, Event::Pause { node: laggard.into() });
    let at_risk = draft.regulars(RELAY, PEER, every(100, 7000..lost_t - 1000));
    draft.kill(lost_t, knower);
    draft.kill(lost_t, amnesiac);
    draft.start(lost_t + 500, amnesiac, Disk::Empty);
    draft.at(lost_t + 500, Event::Resume { node: laggard.into() });
    draft.start(back_t, knower, Disk::Kept);
    let waking = draft.wakers(RELAY, RELAY, every(100, back_t..back_t + 1500));
    Scenario::new(draft, move |evidence| {
        let saved_t = evidence.record.payments.iter().filter_map(|payment| {
            payment.saved.filter(|_| evidence.record.world.relay_of(payment.from) == RELAY)
        });
        let unsafe_span = lost_t + 500..back_t;
        let wrongly_saved = saved_t.filter(|saved| unsafe_span.contains(&saved.t));
        let saved_by_two = evidence.until_saved(&at_risk).longest();
        let served = evidence.until_paid(&waking).longest();
        Ok(vec![
            Figure::new("longest wait until saved without the laggard, ms", saved_by_two)
                .at_most(1000),
            Figure::count("payments saved by the amnesiac and the laggard", wrongly_saved)
                .at_most(0),
            Figure::new("from the third replica's start until paid, ms", served)
                .at_most(RESTART_MS),
            evidence.no_closes(),
        ])
    })
}

/// A site that loses its power closes no connection, so the second absence is a pause.
pub(super) fn pair(options: &Options) -> anyhow::Result<Scenario> {
    let mut draft = under_load(options, 50)?;
    let [silent, restarted, dead] = [0, 1, 2].map(|place| Node::Replica(RELAY, place));
    draft.kill(5000, dead);
    draft.start(20_000, dead, Disk::Kept);
    draft.at(25_000, Event::Pause { node: silent.into() });
    draft.at(48_000, Event::Resume { node: silent.into() });
    let mut waking = Vec::new();
    for t in [10_000, 40_000] {
        draft.kill(t, restarted);
        draft.start(t + 1000, restarted, Disk::Kept);
        waking.extend(draft.wakers(RELAY, RELAY, every(100, t..t + 3000)));
    }
    Scenario::new(draft, move |evidence| {
        let longest = evidence.until_paid(&waking).longest();
        Ok(vec![
            Figure::new("longest wait, ms: a phone that wakes, until paid", longest)
                .at_most(1000 + FAILOVER_MS),
            evidence.no_closes(),
            evidence.no_misses(),
        ])
    })
}

/// The only relay, so it has both the payer's and the payee's record of every payment.
pub(super) fn restart(options: &Options) -> anyhow::Result<Scenario> {
    let mut draft = Draft::quiet(options, 1);
    let phones = draft.phones(options.scaled(50_000));
    for (from, step) in phones.clone().flat_map(|from| (1..=6).map(move |step| (from, step))) {
        draft.hold(from, (from + step) % phones.end);
    }
    let (start_t, kill_t, pause_t) = (3000, 20_000, 36_000);
    draft.kill(start_t - 1000, ALL);
    draft.start(start_t, ALL, Disk::Kept);
    draft.kill(kill_t, LEADER);
    draft.start(kill_t + 11_000, ALL, Disk::Kept);
    draft.at(pause_t, Event::Pause { node: LEADER });
    let [restarted, failed_over, hung] = [start_t, kill_t, pause_t]
        .map(|t| (t, draft.wakers(RELAY, RELAY, every(100, t + 100..t + 10_000))));
    draft.end_t = pause_t + 12_000;
    Scenario::new(draft, move |evidence| {
        let first_paid = |(t, probes): &(Millis, Vec<Probe>)| {
            let paid_t = probes.iter().filter_map(|it| evidence.payment(it.id).received_t).min();
            Waits::of([(*t, paid_t)]).longest()
        };
        let largest_mb = evidence.report.measured.extra.get("largest_replica_mb");
        Ok(vec![
            Figure::new("from the restart until a phone is paid, ms", first_paid(&restarted))
                .at_most(RESTART_MS),
            Figure::new(
                "from the leader's death until a phone is paid, ms",
                first_paid(&failed_over),
            )
            .at_most(FAILOVER_MS),
            Figure::new("from the leader's hang until a phone is paid, ms", first_paid(&hung))
                .at_most(FAILOVER_MS),
            evidence.relay_memory(),
            Figure::new("memory of the largest replica, MB", largest_mb.and_then(|it| it.as_f64()))
                .at_most(REPLICA_MB),
            evidence.needless_elections(3)?,
            evidence.no_closes(),
        ])
    })
}
