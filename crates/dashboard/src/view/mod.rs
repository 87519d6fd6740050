//! The page.

mod breaches;
mod payments;
mod relays;
mod support;
mod towers;

use std::cmp::Reverse;

use maud::{Markup, PreEscaped, html};
use tallyfern_admin::{Diagnosis, Finding, LeaderStatus, Overview, Paid, RelayView, SiteView};
use tallyfern_page::{Tone, banner, count, document, grouped, table};
use tallyfern_wire::currency::{Currency, shown};

pub use self::support::support;
use crate::cheats::Cheats;
use crate::trend::Trend;

/// Of each kind.
const LISTED: usize = 3;
const LISTED_IF_URGENT: usize = 12;

pub fn page(overview: &Overview, trend: &Trend, cheats: &Cheats) -> String {
    let cases = breaches::Cases::of(overview, cheats);
    let (tone, verdict) = verdict(&overview.diagnosis);
    let chain = overview.chain.chain().map_or("The chain does not answer".into(), |chain| {
        let (height, waiting) =
            (grouped(chain.height.into()), count(chain.mempool_txs, "transaction"));
        format!("Block {height} · {waiting} waiting · fee rate {}", chain.fee_rate)
    });
    let content = html! {
        (banner("network", tone, &verdict, chain))
        (service(&overview.diagnosis))
        (problems(&overview.diagnosis, tone))
        .tiles {
            (payments::tiles(overview, trend))
            (relays::tile(overview))
            (towers::tile(overview))
            (cases.tile())
        }
        (notes("Waits and capacity", &overview.diagnosis.waits, usize::MAX))
        (notes("Detours", &overview.diagnosis.detours, LISTED))
        (sites(&overview.sites))
        .pair { (payments::plots(trend)) }
        .pair { (payments::held(overview)) (cases.section()) }
        (relays::section(overview, trend))
        (notes("Leaders that took over", &overview.diagnosis.moves, LISTED))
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
        p.pill.bad #moved role="alert" { "The dashboard has restarted. Open the link that it printed." }
        p.pill.warning #paused role="status" {
            "Paused while text is selected. What you see is " span #age { "0" } " s old."
        }
        // Outside what is replaced each second, so that it keeps the focus.
        nav { a href="support" { "Support" } }
        main { (content) }
    };
    document(title, head, body)
}

fn verdict(diagnosis: &Diagnosis) -> (Tone, String) {
    if diagnosis.is_well() {
        let tone = if diagnosis.caveat().is_none() { Tone::Good } else { Tone::Warning };
        return (tone, diagnosis.all_clear().into());
    }
    let tone = if diagnosis.is_urgent() { Tone::Bad } else { Tone::Warning };
    (tone, count(diagnosis.findings().len() as u64, "problem"))
}

fn service(diagnosis: &Diagnosis) -> Markup {
    let tone = match diagnosis.service.paid {
        Paid::Everybody => Tone::Good,
        _ if diagnosis.service.is_only_unseen() => Tone::Plain,
        _ => Tone::Bad,
    };
    html! { p.(tone) #service role="status" { (diagnosis.service.to_string()) } }
}

fn problems(diagnosis: &Diagnosis, tone: Tone) -> Markup {
    html! { @if !diagnosis.is_well() { section.(tone) #problems {
        h2 { "Needs attention" span.note { "causes first" } }
        ol { @for it in diagnosis.findings() { (finding(it)) } }
    } } }
}

fn first_few(lines: &[String], listed: usize) -> Markup {
    let unlisted = lines.len().saturating_sub(listed);
    html! { ul {
        @for line in lines.iter().take(listed) { li { (with_code(line)) } }
        @if unlisted > 0 {
            li.note { "and " (unlisted) " more, which " code { "tallyfern status" } " lists" }
        }
    } }
}

fn finding(Finding { problems, effect, action, is_urgent, .. }: &Finding) -> Markup {
    html! { li {
        (first_few(problems, if *is_urgent { LISTED_IF_URGENT } else { LISTED }))
        div {
            p { (effect) }
            p { strong { "To do: " } (with_code(action)) }
        }
    } }
}

/// What stands between backticks is a command.
fn with_code(text: &str) -> Markup {
    html! { @for (at, part) in text.split('`').enumerate() {
        @if at % 2 == 1 { code { (part) } } @else { (part) }
    } }
}

fn notes(title: &str, notes: &[String], listed: usize) -> Markup {
    html! { @if !notes.is_empty() { section {
        h2 { (title) }
        (first_few(notes, listed))
    } } }
}

fn sites(sites: &[SiteView]) -> Markup {
    let rows = html! { @for site in sites { tr {
        td { (site.name) }
        td.(Tone::bad_if(site.answering < site.nodes)) { (site.answering) " of " (site.nodes) }
        @match &site.needed_by[..] {
            [] => td { "yes" },
            all => td.warning title=(all.join(", ")) { "no: " (all.len()) " would stop" },
        }
    } } };
    html! { @if !sites.is_empty() { section #sites {
        h2 { "Sites" }
        (table(&["", "nodes up", "can be lost"], rows))
    } } }
}

/// Among a hundred, one in trouble would be screens away. Those that are alike keep their order.
fn worst_first<T>(all: &[T], tone: impl Fn(&T) -> Tone) -> Vec<&T> {
    let mut sorted = Vec::from_iter(all);
    sorted.sort_by_cached_key(|it| Reverse(tone(it)));
    sorted
}

fn leaders(overview: &Overview) -> impl Iterator<Item = &LeaderStatus> {
    overview.relays.iter().filter_map(RelayView::leader_status)
}

/// To three digits, with the whole number on hover.
fn amount(amount: u64, currency: Option<&Currency>) -> Markup {
    html! { span title=(shown(amount, currency)) { (worth(amount, currency)) } }
}

fn worth(amount: u64, currency: Option<&Currency>) -> String {
    let Some(named) = currency else { return brief(amount) };
    match amount / 10u64.pow(named.decimals().into()) {
        ..1_000_000 => shown(amount, currency),
        whole => format!("{} {}", brief(whole), named.code()),
    }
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
