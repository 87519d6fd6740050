//! The page.

mod breaches;
mod payments;
mod relays;
mod towers;

use maud::{Markup, PreEscaped, html};
use tallyfern_admin::{LeaderStatus, Overview, RelayView};
use tallyfern_page::{Tone, banner, count, document, grouped};

use crate::cheats::Cheats;
use crate::trend::Trend;

const LISTED_PROBLEMS: usize = 12;

pub fn page(overview: &Overview, trend: &Trend, cheats: &Cheats) -> String {
    let cases = breaches::Cases::of(overview, cheats);
    let (tone, verdict) = verdict(overview, &cases);
    let chain = overview.chain.chain().map_or("The chain does not answer".into(), |chain| {
        let (height, waiting) =
            (grouped(chain.height.into()), count(chain.mempool_txs, "transaction"));
        format!("Block {height} · {waiting} waiting · fee rate {}", chain.fee_rate)
    });
    let content = html! {
        (banner("network", tone, &verdict, chain))
        .tiles {
            (payments::tiles(overview, trend))
            (relays::tile(overview))
            (towers::tile(overview))
            (cases.tile())
        }
        (problems(&overview.problems, tone))
        .pair { (payments::plots(trend)) }
        .pair { (payments::held(overview)) (cases.section()) }
        (relays::section(overview, trend))
        (towers::section(overview))
    };
    frame(&format!("network: {verdict}"), content)
}

/// For when there is nothing to show.
pub fn notice(words: &str, cause: &str) -> String {
    frame("network", banner("network", Tone::Warning, words, cause))
}

fn frame(title: &str, content: Markup) -> String {
    let head = html! {
        style { (PreEscaped(include_str!("style.css"))) }
        script type="module" src="live.js" {}
    };
    let body = html! {
        p.pill.bad #lost role="alert" { "The dashboard does not answer. What you see is old." }
        p.pill.warning #paused role="status" { "Paused while text is selected." }
        main { (content) }
    };
    document(title, head, body)
}

fn verdict(overview: &Overview, cases: &breaches::Cases) -> (Tone, String) {
    if overview.problems.is_empty() {
        return (Tone::Good, "All is well".into());
    }
    let is_failing = overview.chain.status.is_none()
        || cases.has_missed()
        || leaders(overview).any(|leader| !leader.own_breaches.latest.is_empty())
        || overview.relays.iter().any(|it| it.slack < 0 || it.should_serve() && !it.serves())
        || overview.groups.iter().any(|group| group.slack < 0);
    let tone = if is_failing { Tone::Bad } else { Tone::Warning };
    (tone, count(overview.problems.len() as u64, "problem"))
}

fn problems(problems: &[String], tone: Tone) -> Markup {
    html! { @if !problems.is_empty() { section.(tone) #problems {
        h2 { "Needs attention" }
        ul { @for problem in problems.iter().take(LISTED_PROBLEMS) { li { (problem) } } }
        @if problems.len() > LISTED_PROBLEMS {
            p.note {
                "and " (problems.len() - LISTED_PROBLEMS) " more, which "
                code { "tallyfern status" } " lists"
            }
        }
    } } }
}

fn leaders(overview: &Overview) -> impl Iterator<Item = &LeaderStatus> {
    overview.relays.iter().filter_map(RelayView::leader_status)
}

/// To three digits, with the whole number on hover.
fn amount(amount: u64) -> Markup {
    html! { span title=(grouped(amount)) { (brief(amount)) } }
}

fn brief(number: u64) -> String {
    let units = [(1e12, "T"), (1e9, "B"), (1e6, "M")];
    // From 999.5 on, three digits would round up to 1000.
    let unit = units.into_iter().find(|(unit, _)| number as f64 >= unit * 0.9995);
    match unit.filter(|_| number >= 1_000_000) {
        None => grouped(number),
        Some((unit, letter)) => {
            let value = number as f64 / unit;
            let decimals = usize::from(value < 99.95) + usize::from(value < 9.995);
            format!("{value:.decimals$}\u{a0}{letter}")
        }
    }
}

fn share(part: u64, whole: u64) -> f64 {
    (part as f64 / whole.max(1) as f64).min(1.0)
}

fn bar(share: f64, tone: Tone) -> Markup {
    html! { span.bar.(tone) { @if share > 0.0 { i style=(format!("width:{:.1}%", share * 100.0)) {} } } }
}

/// The tone of a relay or a tower group that can lose so many more members.
fn slack_state(slack: i64, members: usize, serves: &'static str) -> (Tone, &'static str) {
    match slack {
        ..0 => (Tone::Bad, "no quorum"),
        0 if members > 2 => (Tone::Warning, "no slack"),
        _ => (Tone::Plain, serves),
    }
}
