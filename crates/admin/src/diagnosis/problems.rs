//! Finds every problem in what the nodes have said, and gives each its kind.

use std::collections::BTreeSet;

use tallyfern_wire::RelayId;
use tallyfern_wire::currency::shown;
use tallyfern_wire::directory::{RelayStatus as Listing, WITNESSED_GROUP_TOWERS};

use super::{Diagnosis, Fault};
use crate::quorum::Quorum;
use crate::server::FOREIGN_DISK;
use crate::{
    BreachOutcome, GroupView, LeaderStatus, Outage, Overview, Places, RelayView, Report, Shortage,
    Status, TowerStatus,
};

pub(super) fn find(overview: &Overview, places: &Places, found: &mut Diagnosis) {
    of_nodes(overview, places, found);
    of_chain(overview, found);
    overview.relays.iter().for_each(|relay| of_relay(relay, overview, found));
    of_rejections(overview, found);
    overview.groups.iter().for_each(|group| of_group(group, overview, found));
    let statuses = overview.reports().filter_map(|it| it.status.as_ref());
    let serials =
        statuses.filter(|it| !it.is_draining_payments()).filter_map(Status::directory_serial);
    let serials = BTreeSet::from_iter(serials);
    if serials.len() > 1 {
        found.add(Fault::OutOfDate, format!("nodes run on different directories: {serials:?}"));
    }
    for report in overview.reports() {
        if let Some(refusal) = report.status.as_ref().and_then(|it| it.directory_refusal.as_ref()) {
            found.add(Fault::OutOfDate, format!("{} {refusal}", report.node));
        }
    }
    let releases = overview.releases();
    if releases.len() > 1 {
        let releases = Vec::from_iter(releases).join(", ");
        let problem = format!("nodes run different releases ({releases}); `deploy restart` is due");
        found.add(Fault::OutOfDate, problem);
    }
}

/// Only the towers' word counts, and they cannot tell whose channel they guard.
pub(super) fn unpunished(overview: &Overview) -> Vec<RelayId> {
    let seen = || overview.reports().filter_map(Report::tower).map(|it| &it.breaches);
    let are_all_done = seen().any(|it| it.penalized.count > 0)
        && seen().all(|it| it.open.count == 0 && it.missed.count == 0);
    let is_punished = |relay: &RelayView| {
        let mut own = relay.leader_status().into_iter().flat_map(|it| &it.own_breaches.latest);
        are_all_done && own.all(|it| it.outcome == BreachOutcome::Penalized)
    };
    overview.relays.iter().filter(|it| !is_punished(it)).map(|it| it.id).collect()
}

fn is_chain_down(overview: &Overview) -> bool {
    overview.chain_slack < 0 || witness_of_lost_blocks(overview).is_some()
}

fn waiting_for_blocks(overview: &Overview) -> impl Iterator<Item = &Report> {
    overview.reports().filter(|it| it.status.as_ref().is_some_and(Status::chain_lacks_blocks))
}

/// `None` if the relays follow the chain, and at most one tower of each group does not.
fn witness_of_lost_blocks(overview: &Overview) -> Option<&Report> {
    let mut leaders = overview.relays.iter().filter_map(RelayView::leader_status);
    let is_followed = leaders.any(|it| it.is_fresh);
    let is_outvoted = |witness: &Report| {
        let is_witness = |it: &Report| it.node == witness.node;
        let group = overview.groups.iter().find(|it| it.towers.iter().any(is_witness));
        let is_fresh = |it: &Report| it.tower().is_some_and(|it| it.is_fresh);
        group.is_some_and(|it| it.towers.iter().all(|it| is_witness(it) || is_fresh(it)))
    };
    waiting_for_blocks(overview).find(|it| !(is_followed && is_outvoted(it)))
}

fn of_chain(overview: &Overview, found: &mut Diagnosis) {
    if let Some(Report { node, .. }) = witness_of_lost_blocks(overview) {
        found.add_about(
            "chain",
            Fault::ChainLacksBlocks,
            format!("the chain lacks blocks that {node} has read"),
        );
    } else {
        for Report { node, .. } in waiting_for_blocks(overview) {
            found.add(
                Fault::TowerOfAnotherChain,
                format!("{node} has read blocks that the chain never had"),
            );
        }
    }
    let chain = overview.chain.chain();
    let percent =
        chain.and_then(|it| it.used_slots.saturating_mul(100).checked_div(it.block_slots));
    if let Some(percent @ 50..) = percent {
        let takers = "top-ups and other transactions";
        found.add(Fault::ChainFilling, format!("{takers} take {percent}% of the chain's slots"));
    }
    if overview.chain_replicas.len() == 1 {
        return;
    }
    match overview.chain_slack {
        ..0 => found.add_about(
            "chain",
            Fault::ChainDown,
            "the chain has no leader, or too few sound replicas".into(),
        ),
        0 => found.add(Fault::NoSlack, "the chain has no slack: restart no other replica".into()),
        _ => {}
    }
    if let Some(Report { node, .. }) = Quorum(&overview.chain_replicas).away() {
        let fault = if overview.chain_slack < 0 { Fault::ChainDown } else { Fault::NoSlack };
        found.add(fault, format!("the chain {}", has_marked(node)));
    }
}

fn has_marked(node: &str) -> String {
    format!("has marked {node} as away, and needs both other replicas until it is back")
}

/// A silent node is blamed on the largest place in which all are silent.
fn of_nodes(overview: &Overview, places: &Places, found: &mut Diagnosis) {
    let sites = places.silent_sites(overview).map(|it| (Fault::SiteDown, it));
    let hosts = places.silent_hosts(overview).map(|it| (Fault::HostDown, it));
    let mut silent = Vec::<(Fault, &BTreeSet<String>)>::new();
    for (fault, (name, nodes)) in sites.chain(hosts) {
        if !silent.iter().any(|(_, wider)| wider.is_superset(nodes)) {
            let kind = if fault == Fault::SiteDown { "site" } else { "host" };
            found.add_about(
                &name,
                fault,
                format!("{kind} {name} is down or cut off: none of its nodes answers"),
            );
            silent.push((fault, nodes));
        }
    }
    let explained = of_lost_stores(overview, found);
    for report in overview.reports().filter(|it| !explained.contains(&&it.node)) {
        let place = silent.iter().find(|(_, nodes)| nodes.contains(&report.node));
        let is_among = |family: &[Report]| family.iter().any(|it| it.node == report.node);
        let is_of_chain = is_among(&overview.chain_replicas);
        let stopped_relay =
            overview.relays.iter().find(|it| it.slack < 0 && is_among(&it.replicas));
        let is_needed = stopped_relay.is_some()
            || overview.groups.iter().any(|it| it.slack < 0 && is_among(&it.towers));
        for problem in report.problems() {
            let fault = match place {
                _ if problem.contains(FOREIGN_DISK) => Fault::ForeignDisk,
                _ if is_of_chain && (is_chain_down(overview) || report.leads()) => Fault::ChainDown,
                Some(&(fault, _)) => fault,
                None if stopped_relay.is_some_and(|it| !it.should_serve()) => Fault::EndedRelayDown,
                None if report.status.is_none() && is_needed => Fault::NeededNodeDown,
                None if report.status.is_none() => Fault::NodeDown,
                // It cannot know a leader, however sound it is.
                None if stopped_relay.is_some_and(|it| !Quorum(&it.replicas).can_elect()) => {
                    Fault::RelayDown
                }
                None if is_chain_down(overview) && problem.contains(Outage::NoChain.problem()) => {
                    Fault::WithoutChain
                }
                None if report.is_only_catching_up() => Fault::CatchingUp,
                None => Fault::NodeUnwell,
            };
            // A replica that answers needs its mates started.
            let relay = stopped_relay.filter(|_| report.status.is_some());
            let subject = relay.map_or(report.node.clone(), |it| it.id.to_string());
            found.add_about(&subject, fault, problem);
        }
    }
}

/// Gives the replicas of each relay, and of the chain, that has only one store left.
fn of_lost_stores<'a>(overview: &'a Overview, found: &mut Diagnosis) -> Vec<&'a String> {
    let mut explained = Vec::new();
    for relay in overview.relays.iter().filter(|it| it.replicas.len() > 1) {
        if let unseen @ [_, ..] = &Quorum(&relay.replicas).unseen_stores()[..] {
            let names = Vec::from_iter(unseen.iter().map(|it| &*it.node)).join(", ");
            // Silence says nothing of a disk, and is no ground for a step that is for good.
            if unseen.iter().any(|it| it.status.is_some()) {
                let problem = format!("{} lacks the stores of {names}", relay.id);
                found.add_about(&relay.id.to_string(), Fault::StoresMayBeLost, problem);
            } else {
                let problem = format!("{} waits for {names}, whose disks may be sound", relay.id);
                found.add(Fault::StoresUnseen, problem);
            }
        }
    }
    for (name, replicas) in overview.replicated() {
        if Quorum(replicas).is_growing() {
            found.add(Fault::OutOfDate, format!("{name} has yet to count its fourth replica"));
        }
        if let Some((lost, last)) = Quorum(replicas).lost_stores() {
            let names = Vec::from_iter(lost.iter().map(|it| &*it.node)).join(" and ");
            let problem =
                format!("{names} have lost their stores, and {} has the only copy", last.node);
            found.add_about(&name, Fault::StoresLost, problem);
            let is_refilling = |it: &&Report| it.membership().is_some_and(|own| own.is_refilling);
            for Report { node, .. } in lost.into_iter().filter(is_refilling) {
                found.add(Fault::StoresLost, format!("{node} has set a damaged store aside"));
            }
            explained.extend(replicas.iter().map(|it| &it.node));
        }
    }
    explained
}

fn of_relay(relay: &RelayView, overview: &Overview, found: &mut Diagnosis) {
    let name = relay.id.to_string();
    let mut add = |fault, problem: &str| match fault {
        Fault::GroupDown => found.add(fault, format!("{name} {problem}")),
        _ => found.add_about(&name, fault, format!("{name} {problem}")),
    };
    let down = if relay.should_serve() { Fault::RelayDown } else { Fault::EndedRelayDown };
    let awaits_chain = relay.replicas.iter().filter_map(Report::replica).any(|it| it.awaits_chain);
    match relay.leader_status() {
        None if awaits_chain && is_chain_down(overview) => {
            add(Fault::WithoutChain, "has no leader that answers")
        }
        None if relay.should_serve() => add(down, "has no leader that answers"),
        None => add(down, "has no leader that answers, so its closes wait"),
        Some(leader) if leader.old_disks.is_none() => of_leader(leader, relay, overview, &mut add),
        Some(_) => {}
    }
    if let Some(Report { node, .. }) = relay.away().filter(|_| relay.carries_payments()) {
        add(if relay.slack < 0 { down } else { Fault::NoSlack }, &has_marked(node));
    }
    let replicas = relay.replicas.iter().filter_map(Report::replica);
    if let Some(blocks) = replicas.filter_map(|it| it.summons_blocks_left).min() {
        let price = "a phone can take its whole channel";
        add(Fault::Summons, &format!("is summoned: in {blocks} blocks {price}"));
    }
    if let Some(halt) = relay.old_disks() {
        found.add_about(&name, Fault::OldDisks, halt);
    }
    let takes_phones = relay.listed_as() == Some(Listing::Serving);
    let has_cheated = |it: &LeaderStatus| {
        !it.own_breaches.latest.is_empty() || (takes_phones && it.first_own_breach.is_some())
    };
    if relay.leader_status().is_some_and(has_cheated) {
        found.add_breach_by(relay.id);
    }
}

/// A run is listed for a while after its relay has got money, so those that are still poor come first.
fn of_rejections(overview: &Overview, found: &mut Diagnosis) {
    let mut runs = Vec::new();
    for relay in &overview.relays {
        for run in relay.leader_status().iter().flat_map(|it| &it.shortages) {
            // A relay that is down promises no funds either, and has its own advice.
            let poor = overview.relays.iter().find(|it| it.id == run.at && it.serves());
            let Some(poor) = poor.and_then(RelayView::leader_status) else { continue };
            runs.push((run.at == relay.id && !poor.liquidity.is_short, relay.id, run));
        }
    }
    runs.sort_by_key(|&(is_over, ..)| is_over);
    for (is_over, relay, Shortage { at, payments, smallest }) in runs {
        let lacks = if is_over { "lacked" } else { "lacks" };
        let (smallest, plural) =
            (shown(*smallest, overview.currency()), if *payments == 1 { "" } else { "s" });
        let problem = format!(
            "{at} {lacks} funds, so {relay} has rejected {payments} payment{plural}, down to {smallest}"
        );
        found.add_about(&at.to_string(), Fault::Rejecting, problem);
    }
}

fn of_leader(
    leader: &LeaderStatus,
    relay: &RelayView,
    overview: &Overview,
    add: &mut impl FnMut(Fault, &str),
) {
    if let Some(cause) = &leader.push_failure {
        add(Fault::NoPushes, &format!("cannot post to its push gateway ({cause})"));
    }
    let funds = leader.liquidity;
    let has_no_slack = relay.slack == 0 && relay.replicas.len() > 1 && relay.carries_payments();
    let pays_fees = relay.should_serve() || leader.channels > 0;
    let checks = [
        (leader.reaches_no_group, no_towers(overview), Outage::NoTowers.problem()),
        (relay.slack < 0, Fault::RelayDown, "has too few sound replicas"),
        (has_no_slack, Fault::NoSlack, "has no slack: restart no other replica"),
        (funds.is_short && leader.remains.is_none(), Fault::ShortOfFunds, "is short of funds"),
        (
            funds.is_past_loss_bound,
            Fault::PastLossBound,
            "has lost too much today, and takes no new phones",
        ),
        (
            pays_fees && funds.coins / 2 < funds.fee_reserve,
            Fault::ShortOfFunds,
            "has little left for fees",
        ),
        (
            leader.has_overdue_lock,
            Fault::LinkDown,
            "has a forwarded payment that is about to expire",
        ),
        (leader.breaches.missed.count > 0, Fault::MissedPenalty, "has missed a penalty"),
    ];
    checks.into_iter().filter(|it| it.0).for_each(|(_, fault, problem)| add(fault, problem));
    let lacks =
        |name: &dyn std::fmt::Display| format!("knows {name}, which this list of nodes lacks");
    if let Some(waiting) = leader.many_waiting() {
        add(Fault::PhonesWaiting, &format!("has {}", super::service::describe(waiting)));
    }
    let block_slots = overview.chain.chain().map_or(0, |it| it.block_slots);
    let (channels, slots) =
        (leader.channels, block_slots.saturating_mul(leader.penalty_window.into()));
    // A penalty takes a slot, and outbids the usual traffic. The other half is for late towers.
    if slots > 0 && channels > slots / 2 {
        let problem = format!("has {channels} channels, and a penalty window only {slots} slots");
        add(Fault::RelayTooLarge, &problem);
    }
    for peer in &leader.peers {
        // What is held for a relay that has been stopped follows its payee.
        let runs = overview.relays.iter().any(|it| it.id == peer.relay);
        // The silence of one that has no leader has its own cause.
        let leads = overview.relays.iter().any(|it| it.id == peer.relay && it.leader.is_some());
        if !runs && peer.should_serve {
            add(Fault::OutOfDate, &lacks(&peer.relay));
        } else if leads && !peer.is_linked && peer.owed > 0 {
            add(
                Fault::LinkDown,
                &format!("holds payments for {}, but has no link to it", peer.relay),
            );
        }
    }
    for tower in leader.towers.iter().filter(|it| overview.report(&it.to_string()).is_none()) {
        add(Fault::OutOfDate, &lacks(tower));
    }
    for group in overview.groups.iter().filter(|it| it.is_cut_off_from(leader)) {
        add(Fault::LinkDown, &format!("reaches too few towers of {}", group.id));
    }
    for group in &leader.groups_emptied {
        add(Fault::RecordsLost, &format!("has found that {group} has lost its records"));
    }
}

/// Why a relay reaches no group.
fn no_towers(overview: &Overview) -> Fault {
    if overview.groups.iter().any(|it| it.slack >= 0) { Fault::LinkDown } else { Fault::GroupDown }
}

fn of_group(group: &GroupView, overview: &Overview, found: &mut Diagnosis) {
    let towers = || group.towers.iter().filter_map(Report::tower);
    let is_filling = |it: &TowerStatus| {
        it.record_bytes > it.quota_bytes / 5 * 4
            || it.fullest_relay_bytes > it.relay_quota_bytes / 5 * 4
    };
    let lacks_chain = is_chain_down(overview) && towers().any(|tower| !tower.is_fresh);
    let or_chain = |fault| if lacks_chain { Fault::WithoutChain } else { fault };
    let has_no_slack = group.slack == 0 && group.towers.len() > 2;
    let has_missed = towers().any(|tower| tower.breaches.missed.count > 0);
    // On one machine all towers fail together, however many they are.
    let is_small = found.is_deployed && group.towers.len() < WITNESSED_GROUP_TOWERS.into();
    let checks = [
        (is_small, Fault::SmallGroup, "has fewer than four towers"),
        (group.slack < 0, or_chain(Fault::GroupDown), "cannot give phones a quorum"),
        (has_no_slack, or_chain(Fault::NoSlack), "has no slack: restart no other tower"),
        (has_missed, Fault::MissedPenalty, "has missed a penalty"),
        (
            towers().any(is_filling),
            Fault::QuotaFilling,
            "has a tower that has used over 80% of a quota",
        ),
        (
            towers().any(|it| it.diary_quota_percent > 80),
            Fault::QuotaFilling,
            "has a tower that has used over 80% of a quota for wallets' diaries",
        ),
    ];
    for (_, fault, problem) in checks.into_iter().filter(|it| it.0) {
        found.add_about(&group.id.to_string(), fault, format!("{} {problem}", group.id));
    }
    group.missing_links().for_each(|problem| found.add(Fault::NoSlack, problem));
}
