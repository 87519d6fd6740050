//! `status`: a whole network on one screen.

use std::collections::BTreeMap;
use std::process::ExitCode;

use clap::Args;
use serde::Serialize;
use tallyfern_admin::{
    Bound, Breach, Diagnosis, EXPIRY_BANDS, Finding, GroupView, LeaderStatus, Overview, RelayView,
    Report, SiteView, Tally,
};
use tallyfern_wire::currency::shown;

use super::{Target, block_on, headings, table, weights, winding};
use crate::terminal::{count, harmless, money, say};

const LISTED_BREACHES: usize = 10;

#[derive(Args)]
#[command(
    after_help = "Exit codes: 0 if all is well, 1 if there is a problem, 2 if it cannot ask."
)]
pub struct Options {
    #[command(flatten)]
    target: Target,
    // Off, as people read the output. It gives programs fixed fields: use it in scripts. The gain
    // was not measured; journal 160 covers the command.
    /// Print every node's whole answer, as one JSON object.
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Whole<'a> {
    #[serde(flatten)]
    overview: &'a Overview,
    problems: Vec<&'a String>,
}

pub fn run(Options { target, json }: &Options) -> anyhow::Result<ExitCode> {
    let network = target.network()?;
    let overview = block_on(async { Ok(network.overview().await) })?;
    let problems = overview.diagnosis.problems().collect();
    say(match json {
        true => serde_json::to_string(&Whole { overview: &overview, problems })?,
        false => page(&overview),
    })?;
    Ok(if overview.diagnosis.is_well() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn page(overview: &Overview) -> String {
    let chain = overview.chain.chain().map(|it| {
        let miner = match (overview.chain_replicas.len(), overview.chain.leads()) {
            (1, _) => String::new(),
            (_, true) => format!(
                " {} leads, with slack {}.",
                overview.chain.node,
                slack(overview.chain_slack)
            ),
            (_, false) => " No replica leads.".into(),
        };
        format!(
            "Chain: block {}, {} waiting.{miner}",
            it.height,
            count(it.mempool_txs, "transaction")
        )
    });
    let relays = [headings(
        "RELAY|LEADER|SLACK|LAG|ONLINE|HELD|MAIL|DELIVERED|REJECTED|WAKE P99|FUNDS|TRUNK SPARE|FREE",
    )];
    let relays = table(relays.into_iter().chain(overview.relays.iter().map(relay_row)));
    let towers = [headings(
        "TOWER|GROUP|SLACK|LAG|RECORDS|QUOTA USED|DISK FREE|DAYS LEFT|FEE COINS|OPEN CASES",
    )];
    let towers = table(towers.into_iter().chain(overview.groups.iter().flat_map(tower_rows)));
    let winding = overview.relays.iter().filter_map(|relay| {
        let listed_as = relay.replicas[relay.leader?].replica()?.listed_as;
        let stage = format!("{listed_as:?}").to_lowercase();
        let left = winding::known_remains(relay.leader_status()?, listed_as)?;
        let left = winding::describe(Some(left));
        let coins = match relay.leader_status()?.liquidity.coins {
            0 => String::new(),
            coins => format!(", apart from {} in coins", shown(coins, overview.currency())),
        };
        Some(format!("{} is {stage}, and {left}{coins}.", relay.id))
    });
    let set_aside = overview.reports().filter_map(|report| {
        let stores = report.status.as_ref().map(|it| it.damaged_stores).filter(|&it| it > 0)?;
        let stores = count(stores as u64, "damaged store");
        Some(format!("{} has set aside {stores}. Check its disk.", report.node))
    });
    let verdict = verdict(&overview.diagnosis);
    let parts = chain
        .into_iter()
        .chain([relays, held(overview), towers])
        .chain(weights::room_table(overview))
        .chain(phones(overview))
        .chain(site_table(&overview.sites))
        .chain(breaches(overview))
        .chain(waits(&overview.diagnosis));
    parts.chain(winding).chain(set_aside).chain([verdict]).collect::<Vec<_>>().join("\n\n")
}

fn waits(Diagnosis { waits, .. }: &Diagnosis) -> Option<String> {
    (!waits.is_empty()).then(|| Vec::from_iter(waits.iter().map(|it| harmless(it))).join("\n"))
}

/// It comes last, so that it stays on the screen.
fn verdict(diagnosis: &Diagnosis) -> String {
    let notes = diagnosis.moves.iter().chain(&diagnosis.detours).map(|it| harmless(it) + ".\n");
    let head = String::from_iter(notes) + &diagnosis.service.to_string();
    if diagnosis.is_well() {
        return format!("{head}\n{}.", diagnosis.all_clear());
    }
    let findings = Vec::from_iter(diagnosis.findings().iter().map(finding));
    format!("{head}\n\nProblems:\n{}", findings.join("\n"))
}

fn finding(Finding { problems, effect, action, .. }: &Finding) -> String {
    let lines = problems.iter().map(|problem| format!("  {}\n", harmless(problem)));
    format!("{}    Effect: {effect}\n    To do: {action}", String::from_iter(lines))
}

fn slack(spare: i64) -> String {
    if spare < 0 { "down".into() } else { spare.to_string() }
}

fn lag<'a>(reports: impl IntoIterator<Item = &'a Report>) -> String {
    let most = reports.into_iter().filter_map(|report| report.lag_blocks).max();
    most.map_or("?".into(), |blocks| blocks.to_string())
}

fn relay_row(relay: &RelayView) -> Vec<String> {
    let Some((place, leader)) = relay.leader.zip(relay.leader_status()) else {
        return vec![relay.id.to_string(), "none".into(), "-".into(), lag(&relay.replicas)];
    };
    vec![
        relay.id.to_string(),
        relay.replicas[place].node.clone(),
        slack(relay.slack),
        lag(&relay.replicas),
        money(leader.phones_online),
        money(leader.held_payments().count),
        money(leader.mailbox_letters),
        money(leader.all_time.delivered.max(leader.delivered.count)),
        money(leader.rejected.values().sum()),
        p99(leader),
        shown(leader.liquidity.coins, leader.currency.as_ref()),
        shown(leader.liquidity.trunk_spare, leader.currency.as_ref()),
        shown(leader.liquidity.free, leader.currency.as_ref()),
    ]
}

fn p99(leader: &LeaderStatus) -> String {
    match leader.wake_to_paid.quantile_beside(&leader.waits_in_vain, 0.99) {
        None => "-".into(),
        Some(Bound::OverMs(ms)) => format!("> {ms} ms"),
        Some(Bound::AtMostMs(ms)) => format!("< {ms} ms"),
    }
}

fn leaders(overview: &Overview) -> impl Iterator<Item = &LeaderStatus> {
    overview.relays.iter().filter_map(RelayView::leader_status)
}

fn phones(overview: &Overview) -> Option<String> {
    let mut counts = BTreeMap::<_, u64>::new();
    for (features, &count) in leaders(overview).flat_map(|leader| &leader.phones_by_features) {
        counts.entry(features).and_modify(|it| *it = it.saturating_add(count)).or_insert(count);
    }
    let row = |(features, &count): (&&String, &u64)| vec![harmless(features), money(count)];
    let head = headings("WITH THE FEATURES|PHONES");
    (!counts.is_empty()).then(|| table([head].into_iter().chain(counts.iter().map(row))))
}

fn held(overview: &Overview) -> String {
    let row = |(place, blocks): (usize, u32)| {
        let bands = leaders(overview).filter_map(|leader| leader.held.get(place));
        let Tally { count, amount } = bands.map(|band| band.payments).sum();
        vec![
            format!("within {} blocks", money(blocks.into())),
            money(count),
            shown(amount, overview.currency()),
        ]
    };
    let rows = EXPIRY_BANDS.into_iter().enumerate().map(row);
    let notes: Tally = leaders(overview).map(|it| it.notes).sum();
    let notes = (notes.count > 0).then(|| {
        let value = shown(notes.amount, overview.currency());
        vec!["of those, unspent notes".into(), money(notes.count), value]
    });
    table([headings("HELD, CUTOFF|PAYMENTS|VALUE")].into_iter().chain(rows).chain(notes))
}

fn tower_rows(group: &GroupView) -> impl Iterator<Item = Vec<String>> {
    let percent =
        |part: u64, whole: u64| format!("{:.0}%", 100.0 * part as f64 / whole.max(1) as f64);
    group.towers.iter().map(move |report| {
        let mut row =
            vec![report.node.clone(), group.id.to_string(), slack(group.slack), lag([report])];
        if let Some((tower, status)) = report.tower().zip(report.status.as_ref()) {
            row.extend([
                money(tower.records),
                percent(tower.record_bytes, tower.quota_bytes),
                percent(status.disk.free_bytes, status.disk.total_bytes),
                tower.days_left.map_or("-".into(), money),
                tower.fee_coins.map_or("?".into(), |coins| coins.count.to_string()),
                money(tower.open_cases),
            ]);
        }
        row
    })
}

fn site_table(sites: &[SiteView]) -> Option<String> {
    let row = |site: &SiteView| {
        let verdict = match &site.needed_by[..] {
            [] => "yes".into(),
            families => format!("no: {} would stop", families.join(", ")),
        };
        vec![harmless(&site.name), format!("{} of {}", site.answering, site.nodes), verdict]
    };
    let head = headings("SITE|NODES UP|CAN BE LOST");
    (!sites.is_empty()).then(|| table([head].into_iter().chain(sites.iter().map(row))))
}

fn breaches(overview: &Overview) -> Option<String> {
    let towers = overview.reports().filter_map(Report::tower).map(|tower| &tower.breaches);
    let relays = leaders(overview).flat_map(|leader| [&leader.own_breaches, &leader.breaches]);
    let mut latest = BTreeMap::<_, Breach>::new();
    for breach in relays.chain(towers).flat_map(|breaches| &breaches.latest) {
        let known = latest.entry((breach.height, breach.tag)).or_insert(*breach);
        *known = std::cmp::max_by_key(*known, *breach, |it| (it.outcome as u8, it.penalty));
    }
    let row = |it: &Breach| {
        let outcome = format!("{:?}", it.outcome).to_lowercase();
        vec![
            it.tag.to_string(),
            it.height.to_string(),
            shown(it.penalty, overview.currency()),
            outcome,
        ]
    };
    let rows = latest.values().rev().take(LISTED_BREACHES).map(row);
    let head = headings("LATEST BREACHES|BLOCK|PENALTY|OUTCOME");
    (!latest.is_empty()).then(|| table([head].into_iter().chain(rows)))
}
