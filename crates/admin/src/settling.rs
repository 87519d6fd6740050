//! Waiting out what passes by itself, such as an election, before an operator is refused.

use std::time::Duration;

use anyhow::Result;
use tokio::time::{Instant, sleep};

use crate::quorum::Quorum;
use crate::{GroupView, Network, Overview, RelayView, Report};

/// Elections, redials and a few blocks' lag end well within this.
const SETTLING_TIME: Duration = Duration::from_secs(20);
const LOOK_PAUSE: Duration = Duration::from_millis(100);

/// The time that one question gives the nodes to settle.
pub struct Patience {
    until: Instant,
}

impl Patience {
    pub fn start() -> Self {
        Self { until: Instant::now() + SETTLING_TIME }
    }

    /// Pauses before another look. False if there is no time for one.
    pub async fn lasts(&self) -> bool {
        let lasts = Instant::now() < self.until;
        if lasts {
            sleep(LOOK_PAUSE).await;
        }
        lasts
    }
}

impl Network {
    /// What `check` makes of the nodes. While they are settling, a refusal is not final.
    pub async fn judge<T>(&self, check: impl Fn(&Overview) -> Result<T>) -> Result<T> {
        let patience = Patience::start();
        loop {
            let overview = self.overview().await;
            let verdict = check(&overview);
            if verdict.is_ok() || !overview.is_settling() || !patience.lasts().await {
                return verdict;
            }
        }
    }
}

impl Overview {
    /// A silent node and a full tower do not count, as they need the operator.
    fn is_settling(&self) -> bool {
        let chain = Quorum(&self.chain_replicas);
        chain.is_forming()
            || chain.can_elect()
                && (self.relays.iter().any(RelayView::is_settling)
                    || self.groups.iter().any(GroupView::is_settling))
    }
}

impl RelayView {
    fn is_settling(&self) -> bool {
        let quorum = Quorum(&self.replicas);
        let is_unwell = |it: &Report| it.status.is_some() && !it.problems().is_empty();
        quorum.can_elect()
            && self.old_disks().is_none()
            && (quorum.is_forming()
                || self.replicas.iter().any(is_unwell)
                || self.leader_status().is_some_and(|it| it.is_unconfirmed))
    }
}

impl GroupView {
    fn is_settling(&self) -> bool {
        let all_answer = self.towers.iter().all(|it| it.status.is_some());
        let is_catching_up = |report: &Report| {
            report.tower().is_some_and(|it| {
                let can_recover = it.acknowledges() && (it.is_refilled || all_answer);
                !it.is_fresh || (can_recover && !report.problems().is_empty())
            })
        };
        self.towers.iter().any(is_catching_up) || self.missing_links().next().is_some()
    }
}
