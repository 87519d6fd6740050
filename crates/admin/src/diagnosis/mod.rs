//! What an operator needs first: whether users are paid, what is at fault, and what to do.

mod fault;
mod problems;
mod service;
mod waits;

use serde::Serialize;
use tallyfern_wire::RelayId;

pub use fault::Fault;
pub use service::{Paid, Service};

use crate::{Overview, Places};

#[derive(Clone, Debug, Default, Serialize)]
pub struct Diagnosis {
    pub service: Service,
    /// Causes come before their symptoms. Empty if all is well.
    findings: Vec<Finding>,
    /// Bad links that a follower stands in for. They are not problems, as a stranger can cause one.
    pub detours: Vec<String>,
    /// Why each leader that was handed the lead has it.
    pub moves: Vec<String>,
    /// The waits with their slowest steps, and the capacity that is left.
    pub waits: Vec<String>,
    /// Payments have lately waited for seconds. That is no problem by itself, as it outlasts its cause.
    #[serde(skip)]
    is_slow: bool,
    /// The relays with an old state that has not been punished.
    #[serde(skip)]
    unpunished: Vec<RelayId>,
    #[serde(skip)]
    lacks_quorum: bool,
    #[serde(skip)]
    is_deployed: bool,
    #[serde(skip)]
    data_option: String,
}

/// All problems of one kind.
#[derive(Clone, Debug, Serialize)]
pub struct Finding {
    pub fault: Fault,
    /// Users wait, or money is at risk, now.
    pub is_urgent: bool,
    pub problems: Vec<String>,
    pub effect: &'static str,
    pub action: String,
    #[serde(skip)]
    subjects: Vec<String>,
}

impl Diagnosis {
    pub(crate) fn of(overview: &Overview, places: &Places) -> Self {
        let relays = overview.relays.iter().map(|it| it.slack);
        let slacks = relays.chain(overview.groups.iter().map(|it| it.slack));
        let mut diagnosis = Self {
            service: Service::of(overview),
            lacks_quorum: slacks.chain([overview.chain_slack]).any(|slack| slack < 0),
            is_deployed: overview.reports().any(|it| it.host.is_some()),
            unpunished: problems::unpunished(overview),
            data_option: places.data_option(),
            ..Self::default()
        };
        for relay in &overview.relays {
            let Some((place, leader)) = relay.leader.zip(relay.leader_status()) else { continue };
            let named = |words: &String| format!("{} {words}", relay.replicas[place].node);
            diagnosis.detours.extend(leader.detours.iter().map(named));
            diagnosis.moves.extend(leader.took_over.iter().map(named));
        }
        problems::find(overview, places, &mut diagnosis);
        waits::find(overview, &mut diagnosis);
        // Whatever the warning is about, all is not well beside it.
        if diagnosis.service.warns() && diagnosis.is_well() {
            diagnosis.add(Fault::Unpaid, diagnosis.service.cause());
        }
        diagnosis
    }

    /// A repeat changes nothing.
    pub fn add(&mut self, fault: Fault, problem: String) {
        let place = self.findings.binary_search_by_key(&fault, |it| it.fault);
        let place = place.unwrap_or_else(|place| {
            let ((effect, action), is_urgent) =
                (fault.advice(self.lacks_quorum), fault.is_urgent(self.lacks_quorum));
            let (problems, action, subjects) = (Vec::new(), action.into(), Vec::new());
            let finding = Finding { fault, is_urgent, problems, effect, action, subjects };
            self.findings.insert(place, finding);
            place
        });
        let problems = &mut self.findings[place].problems;
        if !problems.contains(&problem) {
            problems.push(problem);
        }
    }

    /// `name` is the node, relay, group or site that the advice's command must act on.
    fn add_about(&mut self, name: &str, fault: Fault, problem: String) {
        self.add(fault, problem);
        // That command empties the site's nodes.
        let is_safe = fault != Fault::SiteDown || !self.lacks_quorum;
        let finding = self.findings.iter_mut().find(|it| it.fault == fault);
        let Some(finding) = finding.filter(|it| !it.subjects.iter().any(|it| it == name)) else {
            return;
        };
        finding.subjects.push(name.into());
        if let Some(command) = fault.command(&finding.subjects, self.is_deployed)
            && is_safe
        {
            let (_, action) = fault.advice(self.lacks_quorum);
            let data = &self.data_option;
            finding.action = format!("{action} For that, run `tallyfern {command}{data}`.");
        }
    }

    /// It stays a problem after the penalty, as the relay's keys may be stolen.
    pub fn add_breach_by(&mut self, relay: RelayId) {
        let end = if self.unpunished.contains(&relay) { "" } else { ", and has been punished" };
        let name = relay.to_string();
        self.add_about(&name, Fault::Breach, format!("{name} has published an old state{end}"));
    }

    pub fn findings(&self) -> &[Finding] {
        &self.findings
    }

    pub fn problems(&self) -> impl Iterator<Item = &String> {
        self.findings.iter().flat_map(|finding| &finding.problems)
    }

    pub fn is_well(&self) -> bool {
        self.findings.is_empty()
    }

    /// For a network with no problem.
    pub fn all_clear(&self) -> &'static str {
        self.caveat().unwrap_or("All is well")
    }

    /// What is amiss though it is no problem.
    pub fn caveat(&self) -> Option<&'static str> {
        let detour = (!self.detours.is_empty()).then_some("A link needs a detour");
        detour.or(self.is_slow.then_some("Payments have been slow"))
    }

    pub fn is_urgent(&self) -> bool {
        self.service.warns() || self.findings.iter().any(|it| it.is_urgent)
    }
}
