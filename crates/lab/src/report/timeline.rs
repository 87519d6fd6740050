//! A run's figures over time. A longer run gets longer steps, and no more of them.

use std::collections::BTreeMap;

use tallyfern_page::{Mark, Plot, Series};

use super::{Percentiles, Wait, waits_to_paid, waits_to_saved};
use crate::audit::Record;
use crate::history::{Fault, FaultOp};
use crate::script::{Disk, Millis, RunHeight};

const MAX_STEPS: Millis = 200;
const SIZE_PX: (u32, u32) = (1100, 320);
const NAMED_NODES: usize = 2;

#[derive(Clone, Debug)]
pub struct Timeline {
    /// Each with the stem of its file's name.
    pub plots: Vec<(&'static str, Plot)>,
    /// In scripted time, in order.
    pub faults: Vec<Mark>,
    pub step_ms: Millis,
}

/// Scripted time, cut into equal steps. The last may be shorter.
struct Steps {
    step_ms: Millis,
    end_t: Millis,
}

impl Timeline {
    pub(super) fn of(record: &Record) -> Self {
        let steps = Steps::until(record.drain_t);
        let mut faults: Vec<_> =
            record.fault_lines.iter().filter(|(t, _)| (0..record.drain_t).contains(t)).collect();
        faults.sort_by_key(|(t, _)| *t);
        let faults: Vec<_> = faults.into_iter().filter_map(|(t, fault)| mark(*t, fault)).collect();
        let plot = |title: &str, series| Plot {
            title: title.into(),
            x_name: "seconds",
            x: 0.0..seconds(steps.end_t),
            series,
            marks: faults.clone(),
            size_px: SIZE_PX,
        };
        let payments = || record.payments.iter();
        let rates = vec![
            steps.rate("received", payments().filter_map(|it| it.received_t)),
            steps.rate("saved", payments().filter_map(|it| Some(it.saved?.t))),
            steps.rate("tapped", payments().map(|it| it.tap_t)),
        ];
        let mut plots = vec![
            ("wake-to-paid", plot("Wake to paid, ms", steps.tails(waits_to_paid(record)))),
            ("throughput", plot("Payments a second", rates)),
            ("pay-to-saved", plot("Pay to saved, ms", steps.tails(waits_to_saved(record)))),
        ];
        plots.extend(penalties(record).map(|plot| ("penalties", plot)));
        Self { plots, faults, step_ms: steps.step_ms }
    }
}

impl Steps {
    fn until(end_t: Millis) -> Self {
        let mut round = (2..18).flat_map(|power| [1, 2, 5].map(|it| it * Millis::pow(10, power)));
        let step_ms = round.find(|&step_ms| end_t / step_ms < MAX_STEPS);
        Self { step_ms: step_ms.unwrap_or(Millis::MAX), end_t }
    }

    /// Each step's middle and length, in seconds, and the values that fall into it.
    fn gather<T>(&self, values: impl Iterator<Item = (Millis, T)>) -> Vec<(f64, f64, Vec<T>)> {
        let step = |from_t: Millis| {
            let length_s = seconds(self.step_ms.min(self.end_t - from_t));
            (seconds(from_t) + length_s / 2.0, length_s, Vec::new())
        };
        let mut steps: Vec<_> = (0..self.end_t).step_by(self.step_ms as usize).map(step).collect();
        for (t, value) in values.filter(|(t, _)| (0..self.end_t).contains(t)) {
            steps[(t / self.step_ms) as usize].2.push(value);
        }
        steps
    }

    fn rate(&self, name: &'static str, times: impl Iterator<Item = Millis>) -> Series {
        let mut steps = self.gather(times.map(|t| (t, ())));
        // A few events in a sliver of time would look like a spike.
        steps.pop_if(|(_, length_s, _)| *length_s < seconds(self.step_ms) / 2.0);
        let point = |(x, length_s, all): (_, f64, Vec<()>)| (x, Some(all.len() as f64 / length_s));
        Series { name, points: steps.into_iter().map(point).collect() }
    }

    /// By the step in which each wait ended.
    fn tails(&self, waits: impl Iterator<Item = Wait>) -> Vec<Series> {
        let steps = self.gather(waits.map(|wait| (wait.end_t, wait.ms as f64)));
        let tails: Vec<_> = steps.into_iter().map(|(x, _, ms)| (x, Percentiles::of(ms))).collect();
        let series = |name, pick: fn(&Percentiles) -> f64| Series {
            name,
            points: tails.iter().map(|(x, it)| (*x, (it.count > 0).then(|| pick(it)))).collect(),
        };
        vec![series("p50", |it| it.p50), series("p99", |it| it.p99), series("max", |it| it.max)]
    }
}

fn seconds(ms: Millis) -> f64 {
    ms as f64 / 1000.0
}

fn mark(t: Millis, fault: &Fault) -> Option<Mark> {
    let is_harm = match fault.op {
        FaultOp::Snapshot | FaultOp::Other => return None,
        FaultOp::Start | FaultOp::Resume | FaultOp::Heal => false,
        _ => fault.ms != Some(0),
    };
    // Of a partition, the smallest side says the most.
    let nodes = fault.sides.iter().min_by_key(|side| side.len()).unwrap_or(&fault.nodes);
    let mut words = vec![format!("{:?}", fault.op).to_lowercase()];
    words.extend(nodes.iter().take(NAMED_NODES).map(ToString::to_string));
    words.extend((nodes.len() > NAMED_NODES).then(|| format!("+{}", nodes.len() - NAMED_NODES)));
    words.extend(fault.ms.map(|ms| format!("{ms} ms")));
    let lost_disk = fault.disk.filter(|&disk| disk != Disk::Kept);
    words.extend(lost_disk.map(|disk| format!("({disk:?} disk)").to_lowercase()));
    Some(Mark { x: seconds(t), label: words.join(" "), is_harm })
}

/// By block, and on into the drain, as the window is counted in blocks.
fn penalties(record: &Record) -> Option<Plot> {
    let breaches = record.published.values().filter(|it| it.revoked).map(|it| it.at.height);
    // A reorg repeats lines, and the last one counts.
    let penalties = record.penalized.values().flat_map(|all| all.iter().max_by_key(|it| it.at.t));
    let (breaches, penalties) = (tally(breaches), tally(penalties.map(|it| it.at.height)));
    let first = breaches.keys().next()? - 1;
    let last = breaches.keys().chain(penalties.keys()).max()? + 1;
    let series = |name, by_height: BTreeMap<RunHeight, u32>| {
        let (mut points, mut total) = (vec![(first as f64, Some(0.0))], 0.0);
        for (height, count) in by_height {
            points.push((height as f64, Some(total)));
            total += f64::from(count);
            points.push((height as f64, Some(total)));
        }
        points.push((last as f64, Some(total)));
        Series { name, points }
    };
    Some(Plot {
        title: "Channels so far".into(),
        x_name: "block",
        x: first as f64..last as f64,
        series: vec![series("penalized", penalties), series("breached", breaches)],
        marks: Vec::new(),
        size_px: SIZE_PX,
    })
}

fn tally(heights: impl Iterator<Item = RunHeight>) -> BTreeMap<RunHeight, u32> {
    let mut counts = BTreeMap::new();
    heights.for_each(|height| *counts.entry(height).or_default() += 1);
    counts
}
