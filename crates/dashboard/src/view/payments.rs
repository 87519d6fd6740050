//! Waits, rates and what is held, over all relays.

use maud::{Markup, html};
use tallyfern_admin::{Bound, EXPIRY_BANDS, Overview, Tally, Waiting};
use tallyfern_page::{Plot, Series, Tone, count, grouped, rate, table, tile, wait};
use tallyfern_wire::Height;

use super::{amount, bar, leaders, share, worth};
use crate::trend::{MOMENT, SPAN, Step, Trend, Work};

/// The third promise.
const PROMISED_MS: u64 = 30_000;
/// A young dashboard's few points would be lost on an axis of the whole span.
const MIN_AXIS_S: f64 = 30.0;

/// Relays count waits in buckets, so only a bound is known.
pub fn quantile(work: &Work, share: f64) -> (Tone, String) {
    match work.wait(share) {
        None => (Tone::Plain, "–".into()),
        Some(Bound::OverMs(ms)) => {
            (Tone::bad_if(ms >= Waiting::AFTER_MS), format!("> {}", wait(ms as f64)))
        }
        Some(Bound::AtMostMs(ms)) => {
            (Tone::bad_if(ms > PROMISED_MS), format!("≤ {}", wait(ms as f64)))
        }
    }
}

pub fn tiles(overview: &Overview, trend: &Trend) -> Markup {
    let (mut work, length) = trend.within(MOMENT);
    // Those that still wait have been unpaid for longer than the tile looks back.
    let waiting = leaders(overview).map(|it| it.phones_waiting).sum::<Waiting>().phones;
    work.waits_in_vain.record_many(Waiting::AFTER_MS + 1, waiting);
    let length_s = length.as_secs_f64();
    let ((tone, p99), (_, p50)) = (quantile(&work, 0.99), quantile(&work, 0.5));
    let wakes = match (work.wake_to_paid.count(), work.waits_in_vain.count()) {
        (0, 0) => "no wait seen in the last 10 s".into(),
        (_, 0) => format!("p50 {p50}"),
        (_, unpaid) => format!("p50 {p50}; {} unpaid", grouped(unpaid)),
    };
    let per_s = rate(work.delivered as f64 / length_s.max(1.0));
    let (longer, length) = trend.within(SPAN);
    let delivered = format!("{} in {}", grouped(longer.delivered), span(length.as_secs_f64()));
    let held: Tally = leaders(overview).map(|it| it.held_payments()).sum();
    let is_whole = leaders(overview).count() == overview.relays.len();
    let worth = format!(
        "worth {}{}",
        worth(held.amount, overview.currency()),
        if is_whole { "" } else { " or more" }
    );
    html! {
        (tile("Wake to paid now, p99", tone, &p99, &wakes))
        (tile("Delivered a second now", Tone::Plain, &per_s, &delivered))
        (tile("Held payments", Tone::Plain, &grouped(held.count), &worth))
    }
}

pub fn plots(trend: &Trend) -> Markup {
    let now = trend.steps.back().map(|step| step.end);
    let series = |name, value: &dyn Fn(Work, f64) -> Option<f64>| {
        let point = |step: &Step| {
            let age = now.unwrap_or(step.end) - step.end;
            (-age.as_secs_f64(), step.work().and_then(|it| value(it, step.length.as_secs_f64())))
        };
        Series { name, points: trend.steps.iter().map(point).collect() }
    };
    let plot = |title: &str, series| Plot {
        title: title.into(),
        x_name: "seconds from now",
        x: -trend.length().as_secs_f64().clamp(MIN_AXIS_S, SPAN.as_secs_f64())..0.0,
        series,
        marks: Vec::new(),
        size_px: (600, 220),
    };
    let bound = |share| {
        move |work: Work, _| {
            let (Bound::AtMostMs(ms) | Bound::OverMs(ms)) = work.wait(share)?;
            Some(ms as f64)
        }
    };
    let waits = vec![series("p50", &bound(0.5)), series("p99", &bound(0.99))];
    let rates = vec![
        series("delivered", &|work, length_s| Some(work.delivered as f64 / length_s)),
        series("saved", &|work, length_s| Some(work.saved as f64 / length_s)),
        series("refunded", &|work, length_s| Some(work.refunded as f64 / length_s)),
    ];
    html! {
        section { (plot("Wake to paid, ms", waits)) }
        section { (plot("Payments a second", rates)) }
    }
}

pub fn held(overview: &Overview) -> Markup {
    let within = |blocks: Height| match overview.chain.chain().and_then(|chain| chain.block_ms) {
        Some(block_ms) => span(f64::from(blocks) * block_ms as f64 / 1000.0),
        None => count(blocks, "block"),
    };
    let band = |within_blocks| -> Tally {
        let all = leaders(overview).flat_map(|leader| &leader.held);
        all.filter(|it| it.within_blocks == within_blocks).map(|it| it.payments).sum()
    };
    let bands = EXPIRY_BANDS.map(|blocks| (blocks, band(blocks)));
    let most = bands.iter().map(|(_, held)| held.count).max().unwrap_or(0);
    let rows = html! {
        @for (at, (blocks, held)) in bands.into_iter().enumerate() { tr {
            td title=(count(blocks, "block")) { (within(blocks)) }
            td.wide { (bar(share(held.count, most), if at == 0 { Tone::Warning } else { Tone::Good })) }
            td { (grouped(held.count)) }
            td { (amount(held.amount, overview.currency())) }
        } }
    };
    let silent = overview.relays.len() - leaders(overview).count();
    let notes: Tally = leaders(overview).map(|it| it.notes).sum();
    html! { section #held {
        h2 { "Held payments by time left to collect" }
        (table(&["within", "", "payments", "worth"], rows))
        @if notes.count > 0 { p.note {
            "Of these, purses have " (count(notes.count, "unspent note")) ", worth "
            (amount(notes.amount, overview.currency())) "."
        } }
        @if silent > 0 { p.note { "Without " (count(silent as u64, "relay")) " that no leader answers for." } }
    } }
}

fn span(seconds: f64) -> String {
    let units = [(86_400.0, "d"), (3600.0, "h"), (60.0, "min")];
    let (unit, name) = units.into_iter().find(|(unit, _)| seconds >= *unit).unwrap_or((1.0, "s"));
    let steps = if unit > 1.0 { 10.0 } else { 1.0 };
    format!("{} {name}", (seconds / unit * steps).round() / steps)
}
