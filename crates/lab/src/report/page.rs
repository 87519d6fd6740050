//! `report.html`.

use maud::{Markup, html};
use tallyfern_page::{Tone, banner, count, document, grouped, rate, table, tile, wait};

use super::{ByRole, Percentiles, Report};
use crate::scenarios::Figure;

const MAX_LISTED_FAULTS: usize = 500;

pub(super) fn render(report: &Report, title: &str, figures: &[Figure]) -> String {
    let missed = figures.iter().filter(|figure| !figure.is_met()).count() as u64;
    let (tone, verdict) = match (report.violations, missed) {
        (0, 0) => (Tone::Good, "Audit clean".into()),
        (0, _) => (Tone::Warning, format!("Audit clean; {} missed", count(missed, "target"))),
        (violations, _) => (Tone::Bad, count(violations, "violation")),
    };
    let world = &report.world;
    let shape = format!(
        "{}, {} of {}, {}, {} ms round trip, {:.0} s",
        count(world.phones, "phone"),
        count(world.relays, "relay"),
        count(world.replicas, "replica"),
        count(world.towers, "tower"),
        world.rtt_ms,
        report.scripted_s,
    );
    let body = html! { main {
        (banner(title, tone, &verdict, shape))
        (tiles(report))
        @if let Some(caveat) = report.caveat() { p.(Tone::Warning) { (caveat) } }
        @if report.violations > 0 {
            section { h2 { "Violations" } pre { (report.violations_by_kind.to_string()) } }
        }
        @if !figures.is_empty() { (targets(figures)) }
        @for (_, plot) in &report.timeline.plots { section { (plot) } }
        p.note {
            "Each point covers " (wait(report.timeline.step_ms as f64)) ". A wait is plotted where "
            "it ended, and a gap means that none did. Times and rates leave out the drain."
            @if !report.chain_checked { " The audit had no chain data to compare with." }
        }
        .pair { (waits(report)) (costs(report)) }
        (findings(report))
        (faults(report))
    } };
    document(title, html! {}, body)
}

fn tiles(report: &Report) -> Markup {
    let (counts, paid) = (&report.counts, report.wake_to_paid_ms);
    let shown = |ms| if paid.count == 0 { "none".into() } else { wait(ms) };
    let [delivered, refunded, rejected, missed] =
        [counts.delivered, counts.refunded, counts.rejected, counts.missed].map(grouped);
    let tail = format!("p50 {}, longest {}", shown(paid.p50), shown(paid.max));
    let drained = format!("and {} in the drain", grouped(report.delivered_in_drain));
    let others = format!("{refunded} refunded, {rejected} rejected");
    let closes = format!("and {}", count(counts.force_closes, "force-close"));
    let penalized = format!("{} of {}", grouped(counts.penalized), grouped(counts.breaches));
    // An early refund can excuse a miss, so the verdict is the audit's.
    let missed_tone = if counts.missed > 0 { Tone::Warning } else { Tone::Plain };
    let is_unpunished = counts.penalized < counts.breaches;
    html! { .tiles {
        (tile("Wake to paid, p99", Tone::Plain, &shown(paid.p99), &tail))
        (tile("Delivered a second", Tone::Plain, &rate(report.delivered_per_s), &drained))
        (tile("Delivered", Tone::Plain, &delivered, &others))
        (tile("Missed", missed_tone, &missed, "unpaid after 30 s online"))
        (tile("Breaches penalized", Tone::bad_if(is_unpunished), &penalized, &closes))
    } }
}

fn targets(figures: &[Figure]) -> Markup {
    let rows = html! {
        @for figure in figures { tr {
            td {
                (figure.name)
                @if let Some(ms) = figure.script_lag_ms { span.note { " script lag " (wait(ms)) } }
            }
            td { (figure.shown_value()) }
            td { (figure.targets().collect::<Vec<_>>().join(", ")) }
            @if !figure.is_met() { td.bad { "missed" } }
            @else if figure.targets().next().is_some() { td.good { "met" } }
            @else { td {} }
        } }
    };
    html! { section { h2 { "Figures" } (table(&["", "value", "target", ""], rows)) } }
}

fn waits(report: &Report) -> Markup {
    let all = [
        ("Wake to paid", report.wake_to_paid_ms),
        ("… if held at the wake", report.held_wake_to_paid_ms),
        ("Pay to saved", report.pay_to_saved_ms),
        ("Script lag", report.measured.script_lag_ms),
    ];
    let rows = html! {
        @for (name, Percentiles { count, p50, p99, p999, max }) in all { tr {
            td { (name) }
            td { (grouped(count)) }
            @for ms in [p50, p99, p999, max] { td { @if count > 0 { (wait(ms)) } } }
        } }
    };
    html! { section { h2 { "Waits" } (table(&["", "count", "p50", "p99", "p99.9", "max"], rows)) } }
}

fn costs(report: &Report) -> Markup {
    let by_role = |ByRole { relay, tower, chain, phones }| [relay, tower, chain, phones];
    let (cpu_s, peak_mb) = (by_role(report.measured.cpu_s), by_role(report.measured.peak_rss_mb));
    let rows = html! {
        @for (at, role) in ["Relays", "Towers", "Chain", "Phones"].into_iter().enumerate() { tr {
            td { (role) }
            td { (format!("{:.1}", cpu_s[at])) }
            td { (grouped(peak_mb[at].round() as u64)) }
        } }
    };
    html! { section { h2 { "Costs" } (table(&["", "CPU, s", "peak memory, MB"], rows)) } }
}

fn findings(report: &Report) -> Markup {
    let lines = report.findings();
    html! { @if !lines.is_empty() { section {
        h2 { "What payments waited for" }
        @for (heading, text) in lines { p { strong { (heading) } ": " (text) } }
    } } }
}

fn faults(report: &Report) -> Markup {
    let faults = &report.timeline.faults;
    let rows = html! {
        @for fault in faults.iter().take(MAX_LISTED_FAULTS) { tr {
            td.(if fault.is_harm { Tone::Bad } else { Tone::Good }) { (fault.label) }
            td { (format!("{:.1}", fault.x)) }
        } }
    };
    html! { @if !faults.is_empty() { section {
        h2 { "Faults" }
        (table(&["", "at second"], rows))
        @if faults.len() > MAX_LISTED_FAULTS {
            p.note { "The history has " (faults.len() - MAX_LISTED_FAULTS) " more." }
        }
    } } }
}
