//! A row for each relay: its replicas, its load and its liquidity.

use maud::{Markup, html};
use tallyfern_admin::{LeaderStatus, Overview, RelayView, Report};
use tallyfern_page::{Tone, grouped, table};
use tallyfern_wire::directory::RelayStatus as Listing;

use super::payments::quantile;
use super::{amount, bar, leaders, share, slack_state, worst_first};
use crate::trend::{Trend, Work};

const COLUMNS: [&str; 13] = [
    "",
    "replicas",
    "state",
    "online",
    "channels",
    "held",
    "wake p99, 5 min",
    "rejected, 5 min",
    "coins",
    "free",
    "owed",
    "trunk room",
    "owed ÷ room",
];

pub fn tile(overview: &Overview) -> Markup {
    let serving = overview.relays.iter().filter(|relay| relay.serves()).count();
    let online = leaders(overview).map(|it| it.phones_online).fold(0, u64::saturating_add);
    let all = overview.relays.iter().filter(|relay| relay.should_serve()).count();
    let (value, detail) =
        (format!("{serving} of {all}"), format!("{} phones online", grouped(online)));
    tallyfern_page::tile("Relays serving", Tone::bad_if(serving < all), &value, &detail)
}

pub fn section(overview: &Overview, trend: &Trend) -> Markup {
    let rows = html! { @for relay in worst_first(&overview.relays, |it| state(it).0) {
        @let (tone, state) = state(relay);
        tr.(tone) id=(relay.id.to_string()) {
            td { (relay.id.to_string()) }
            td { @for (at, report) in relay.replicas.iter().enumerate() {
                (chip(at, report, relay.leader == Some(at)))
            } }
            td.(tone) {
                @if relay.listed_as() == Some(Listing::Draining) && tone != Tone::Plain { "draining, " }
                (state)
            }
            @match relay.leader_status() {
                Some(leader) => (figures(leader, &trend.of(relay.id))),
                None => td colspan=(COLUMNS.len() - 3) {},
            }
        }
    } };
    html! { section #relays {
        h2 {
            "Relays and their liquidity"
            span.note {
                span.chip.leads { "★" } " leads " span.chip.good { "●" } " follows "
                span.chip.warning { "!" } " not ready " span.chip.bad { "✕" } " down"
            }
        }
        (table(&COLUMNS, rows))
    } }
}

fn state(relay: &RelayView) -> (Tone, &'static str) {
    if !relay.should_serve() {
        let is_abandoned = relay.listed_as() == Some(Listing::Abandoned);
        let tone = if relay.leader.is_some() { Tone::Plain } else { Tone::Warning };
        return (tone, if is_abandoned { "abandoned" } else { "retired" });
    }
    if relay.leader.is_none() {
        return (Tone::Bad, "no leader");
    }
    if let Some(outage) = relay.outage() {
        return (Tone::Bad, outage.name());
    }
    let serves = if relay.listed_as() == Some(Listing::Draining) { "draining" } else { "serving" };
    slack_state(relay.slack, relay.replicas.len(), serves)
}

fn chip(at: usize, report: &Report, leads: bool) -> Markup {
    let problems = report.problems();
    let (class, sign, words) = match (&report.status, problems.is_empty()) {
        (None, _) => ("bad", "✕", problems.join("; ")),
        (_, false) => ("warning", if leads { "★" } else { "!" }, problems.join("; ")),
        (_, true) if leads => ("leads", "★", format!("{} leads", report.node)),
        (_, true) => ("good", "●", format!("{} follows", report.node)),
    };
    html! { span.chip.(class) title=(words) { (sign) " " (at) } }
}

fn figures(leader: &LeaderStatus, lately: &Work) -> Markup {
    let funds = leader.liquidity;
    let held = leader.held_payments();
    let (wait_tone, p99) = quantile(lately, 0.99);
    let is_short = funds.is_short && leader.remains.is_none();
    let amount = |sum| amount(sum, leader.currency.as_ref());
    let used = share(funds.owed, funds.trunk_spare);
    html! {
        td { (grouped(leader.phones_online)) }
        td { (grouped(leader.phone_channels())) }
        td { (grouped(held.count)) }
        td.(wait_tone) { (p99) }
        td.(Tone::bad_if(!leader.shortages.is_empty())) { (grouped(lately.rejected)) }
        td.(Tone::bad_if(is_short)) { @if is_short { "short: " } (amount(funds.coins)) }
        td { (amount(funds.free)) }
        td { (amount(funds.owed)) }
        td { (amount(funds.trunk_spare)) }
        td { (bar(used, if used < 1.0 { Tone::Good } else { Tone::Warning })) }
    }
}
