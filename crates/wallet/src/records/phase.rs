//! How far a channel is from having paid out. It is stored with the channel.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallyfern_channel::closing::Ending;
use tallyfern_wire::channel::Coin;
use tallyfern_wire::{Amount, Height, upgrade};

use crate::invariants::{Broken, holds};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CloseReport {
    /// `None` until the funding is spent.
    pub ending: Option<Ending>,
    /// The final payouts, whether or not they have gone into another channel since.
    pub coins: Vec<Coin>,
    pub chain_fees: Amount,
    pub penalty_taken: Amount,
    pub penalty_suffered: Amount,
    /// While a summons stands unanswered: the first block that can have the exit.
    #[serde(with = "upgrade::added")]
    pub exit_height: Option<Height>,
}

impl CloseReport {
    pub fn on_chain(&self) -> Amount {
        self.coins.iter().map(|coin| coin.amount).sum()
    }
}

/// No step leads back to an open channel, as a phone that may have published must never revoke.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct Phase(Stage);

#[derive(Clone, Default, Serialize, Deserialize)]
enum Stage {
    #[default]
    Open,
    /// `publish` if this phone has resolved to publish its own commitment.
    Closing {
        publish: bool,
        report: CloseReport,
        /// It had finished with this very report.
        #[serde(with = "upgrade::added_since_0_9")]
        had_finished: bool,
    },
    Closed(CloseReport),
}

impl Phase {
    pub fn is_open(&self) -> bool {
        matches!(self.0, Stage::Open)
    }

    pub fn is_closing(&self) -> bool {
        matches!(self.0, Stage::Closing { .. })
    }

    /// Whether it is closing, and the funding has not been seen spent.
    pub fn is_unconfirmed(&self) -> bool {
        matches!(&self.0, Stage::Closing { report, .. } if report.ending.is_none())
    }

    pub fn will_publish(&self) -> bool {
        matches!(self.0, Stage::Closing { publish: true, .. })
    }

    pub fn is_closed(&self) -> bool {
        matches!(self.0, Stage::Closed(_))
    }

    pub fn report(&self) -> Option<&CloseReport> {
        match &self.0 {
            Stage::Open => None,
            Stage::Closing { report, .. } | Stage::Closed(report) => Some(report),
        }
    }

    /// A resolve to publish is never taken back by this. Tells whether the channel was open.
    pub fn begin(&mut self, will_publish: bool) -> bool {
        let was_open = self.is_open();
        match &mut self.0 {
            Stage::Open => self.begin_afresh(will_publish),
            Stage::Closing { publish, .. } => *publish |= will_publish,
            Stage::Closed(_) => {}
        }
        was_open
    }

    /// Forgets what was known of the close, as a reorg has undone it.
    pub fn begin_afresh(&mut self, publish: bool) {
        self.0 = Stage::Closing { publish, report: CloseReport::default(), had_finished: false };
    }

    pub fn record(&mut self, latest: CloseReport) {
        if let Stage::Closing { report, had_finished, .. } = &mut self.0 {
            (*report, *had_finished) = (latest, false);
        }
    }

    /// Tells whether that is news.
    pub fn finish(&mut self, last: CloseReport) -> bool {
        let is_repeat =
            matches!(&self.0, Stage::Closing { report, had_finished: true, .. } if *report == last);
        self.0 = Stage::Closed(last);
        !is_repeat
    }

    /// Has the chain read again for a close that had finished.
    pub fn follow_again(&mut self) {
        if let Stage::Closed(report) = &mut self.0 {
            let report = std::mem::take(report);
            self.0 = Stage::Closing { publish: false, report, had_finished: true };
        }
    }

    pub fn check(&self) -> Result<(), Broken> {
        let Some(report) = self.report() else { return Ok(()) };
        let outpoints: BTreeSet<_> = report.coins.iter().map(|coin| coin.outpoint).collect();
        holds(outpoints.len() == report.coins.len(), "a close pays each coin once")?;
        holds(
            !self.is_closed() || report.ending.is_some(),
            "a close that has finished has an ending",
        )
    }
}
