//! Old states that were published, as towers and relays report them.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use maud::{Markup, html};
use tallyfern_admin::{Breach, BreachLog, BreachOutcome, Breaches, Overview, Report, Tally};
use tallyfern_page::{Tone, count, grouped, table, tile};
use tallyfern_wire::currency::Currency;
use tallyfern_wire::{RelayId, Tag};

use super::{amount, worth};
use crate::cheats::Cheats;

const LISTED: usize = 6;

#[derive(Default)]
pub struct Cases {
    open: Tally,
    penalized: Tally,
    missed: Tally,
    latest: BTreeMap<Tag, Case>,
    /// The groups of which no tower answers.
    silent_groups: u64,
    currency: Option<Currency>,
}

struct Case {
    breach: Breach,
    cheat: Cheat,
    guard: String,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cheat {
    Relay(RelayId),
    SomeRelay,
    PhoneOrPeer,
}

impl Cases {
    pub fn of(overview: &Overview, cheats: &Cheats) -> Self {
        let mut cases = Self { currency: overview.currency().cloned(), ..Self::default() };
        for group in &overview.groups {
            // The towers of a group have the same records, so only the best informed one counts.
            let all = group.towers.iter().filter_map(Report::tower).map(|tower| &tower.breaches);
            let best = all.max_by_key(|it| (it.missed.count, it.penalized.count, it.open.count));
            cases.silent_groups += u64::from(best.is_none());
            best.into_iter().for_each(|it| cases.add(it, Cheat::SomeRelay, &group.id.to_string()));
        }
        let leaders = || overview.relays.iter().filter_map(|it| Some((it.id, it.leader_status()?)));
        for (relay, leader) in leaders() {
            cases.add(&leader.breaches, Cheat::PhoneOrPeer, &relay.to_string());
        }
        let are_all_listed = cases.all().count <= cases.latest.len() as u64;
        for (relay, leader) in leaders() {
            for &own in &leader.own_breaches.latest {
                if are_all_listed && !cases.latest.contains_key(&own.tag) {
                    let mut unseen = BreachLog::default();
                    unseen.note(own);
                    cases.add(&unseen.summary(), Cheat::Relay(relay), "none that answers");
                }
            }
        }
        for (tag, case) in &mut cases.latest {
            case.cheat = cheats.of(tag).map_or(case.cheat, Cheat::Relay);
        }
        cases
    }

    fn add(&mut self, breaches: &Breaches, cheat: Cheat, guard: &str) {
        self.open += breaches.open;
        self.penalized += breaches.penalized;
        self.missed += breaches.missed;
        for &breach in &breaches.latest {
            self.latest.insert(breach.tag, Case { breach, cheat, guard: guard.into() });
        }
    }

    fn all(&self) -> Tally {
        [self.open, self.penalized, self.missed].into_iter().sum()
    }

    pub fn tile(&self) -> Markup {
        if self.silent_groups > 0 {
            let (known, silent) = (grouped(self.all().count), count(self.silent_groups, "group"));
            let detail = format!("{known} known; no answer from {silent}");
            return tile("Breaches penalized", Tone::Warning, "unknown", &detail);
        }
        let (tone, detail) = match (self.missed.count, self.open.count) {
            (0, 0) => (
                Tone::Plain,
                format!("{} in penalties", worth(self.penalized.amount, self.currency.as_ref())),
            ),
            (0, open) => (Tone::Warning, format!("{} under way", grouped(open))),
            (missed, _) => (Tone::Bad, format!("{} missed", grouped(missed))),
        };
        let value = format!("{} of {}", grouped(self.penalized.count), grouped(self.all().count));
        tile("Breaches penalized", tone, &value, &detail)
    }

    pub fn section(&self) -> Markup {
        let mut latest: Vec<_> = self.latest.values().collect();
        latest.sort_by_key(|it| {
            (it.breach.outcome != BreachOutcome::Missed, Reverse(it.breach.height), it.cheat)
        });
        latest.truncate(LISTED);
        let rows = html! { @for Case { breach, cheat, guard } in &latest { tr {
            td { code title=(hex::encode(breach.tag.0)) { (hex::encode(&breach.tag.0[..4])) } }
            @match breach.outcome {
                BreachOutcome::Open => td.warning { "under way" },
                BreachOutcome::Penalized => td.good { "penalized" },
                BreachOutcome::Missed => td.bad { "missed" },
            }
            td { (amount(breach.penalty, self.currency.as_ref())) }
            td { (grouped(breach.height.into())) }
            td { @match cheat {
                Cheat::Relay(relay) => (relay.to_string()),
                Cheat::SomeRelay => "a relay",
                Cheat::PhoneOrPeer => "a phone or peer",
            } }
            td { (guard) }
        } } };
        let unlisted = self.all().count.saturating_sub(latest.len() as u64);
        html! { section #breaches {
            h2 { "Breaches and their penalties" }
            @if latest.is_empty() { p.note { "No node that answers has seen an old state published." } }
            @else { (table(&["channel", "", "penalty", "block", "cheat", "guard"], rows)) }
            @if unlisted > 0 { p.note { "and " (grouped(unlisted)) " more" } }
        } }
    }
}
