//! A card for each group of towers.

use maud::{Markup, html};
use tallyfern_admin::{Disk, GroupView, Overview, Report, TowerStatus};
use tallyfern_page::{Tone, count};

use super::{bar, brief, share, slack_state, worst_first};

const NEARLY_FULL: f64 = 0.9;

pub fn tile(overview: &Overview) -> Markup {
    let groups = || overview.groups.iter().filter(|group| !group.is_joining());
    let towers = || groups().flat_map(|group| &group.towers);
    let sound = towers().filter_map(Report::tower).filter(|it| it.acknowledges()).count();
    let all = towers().count();
    let failing = groups().filter(|group| group.slack < 0).count() as u64;
    let (tone, detail) = match failing {
        0 if sound == all => {
            (Tone::Plain, format!("in {}", count(groups().count() as u64, "group")))
        }
        0 => (Tone::Warning, "every group works".into()),
        _ => (Tone::Bad, format!("no quorum in {}", count(failing, "group"))),
    };
    tallyfern_page::tile("Towers guarding", tone, &format!("{sound} of {all}"), &detail)
}

pub fn section(overview: &Overview) -> Markup {
    let groups = worst_first(&overview.groups, |it| state(it).0);
    html! { section #towers {
        h2 { "Towers" span.note { "records, and how full the quota or the disk is" } }
        .groups { @for group in groups { (card(group)) } }
    } }
}

fn state(group: &GroupView) -> (Tone, &'static str) {
    let work = if group.is_joining() { "joining" } else { "guarding" };
    slack_state(group.slack, group.towers.len(), work)
}

fn card(group: &GroupView) -> Markup {
    let (tone, state) = state(group);
    html! { .group id=(group.id.to_string()) {
        h3 { (group.id.to_string()) span.pill.(tone) { (state) } }
        table { @for report in &group.towers { (row(report)) } }
    } }
}

fn row(report: &Report) -> Markup {
    let problems = report.problems().join("; ");
    html! { tr title=(problems) {
        td { (report.node) }
        @match report.tower().zip(report.status.as_ref()) {
            None => td.bad colspan="2" { "down" },
            Some((tower, status)) => {
                @if problems.is_empty() { td { (brief(tower.records)) } }
                @else { td.warning { (trouble(tower)) } }
                @let full = fullness(tower, status.disk);
                td {
                    (bar(full, if full < NEARLY_FULL { Tone::Good } else { Tone::Warning }))
                    span.percent { (format!("{:.0}%", full * 100.0)) }
                }
            }
        }
    } }
}

fn trouble(tower: &TowerStatus) -> &'static str {
    if tower.is_fresh && !tower.acknowledges() {
        "refusing"
    } else if tower.is_fresh && (!tower.is_refilled || tower.is_salvaging) {
        "refilling"
    } else {
        "behind"
    }
}

fn fullness(tower: &TowerStatus, Disk { free_bytes, total_bytes }: Disk) -> f64 {
    let of_disk = share(total_bytes.saturating_sub(free_bytes), total_bytes);
    of_disk.max(share(tower.record_bytes, tower.quota_bytes))
}
