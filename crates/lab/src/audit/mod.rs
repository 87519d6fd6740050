//! Checks a finished run against the promises. It knows only the script, the history and the chain.

mod balances;
mod chain;
mod closes;
mod faults;
mod holdings;
mod ledger;
mod news;
mod payments;
mod record;
mod sales;
mod spells;
mod thefts;
mod time;
mod usage;
mod violations;

use std::fmt;
use std::io::BufRead;
use std::path::Path;

use anyhow::Context;
use serde::Serialize;
use tallyfern_chain::Block;

pub(crate) use record::{Payment, Record};
pub use tallyfern_deploy::CHAIN_DIR;
pub use usage::ChainUse;
pub use violations::{Kind, Violations};

use crate::script::RunHeight;
use crate::{history, script};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Counts {
    pub payments: u64,
    pub delivered: u64,
    pub refunded: u64,
    pub rejected: u64,
    /// Also those that are shortfalls.
    pub missed: u64,
    /// Commitments that confirmed and were not revoked.
    pub force_closes: u64,
    /// Revoked commitments that confirmed.
    pub breaches: u64,
    pub penalized: u64,
    pub slowest_penalty_blocks: RunHeight,
}

pub struct Audit {
    pub counts: Counts,
    pub found: Violations,
    /// Whether the history was also compared with the chain.
    pub chain_checked: bool,
    pub chain_use: ChainUse,
    pub(crate) record: Record,
}

/// Audits a run's folder, whose chain must have stopped.
/// An error means that a file cannot be read, not that a promise was broken.
pub fn audit(dir: &Path) -> anyhow::Result<Audit> {
    let script = script::Reader::open(&dir.join(script::FILE_NAME)).context(script::FILE_NAME)?;
    let history = history::Reader::open(&dir.join(history::FILE_NAME))?;
    let audit = Audit::of_history(script, history)?;
    let chain_dir = dir.join(CHAIN_DIR);
    if !chain_dir.exists() {
        return Ok(audit);
    }
    tallyfern_simchain::read_blocks(&chain_dir)
        .and_then(|blocks| audit.with_chain(blocks))
        .with_context(|| format!("cannot read {}", chain_dir.display()))
}

impl Audit {
    /// Every check that needs no chain.
    pub fn of_history(
        script: script::Reader<impl BufRead>,
        history: history::Reader<impl BufRead>,
    ) -> anyhow::Result<Self> {
        let (mut counts, mut found) = Default::default();
        let record = Record::read(script, history, &mut found)?;
        payments::check(&record, &mut counts, &mut found);
        news::check(&record, &mut found);
        sales::check(&record, &mut found);
        closes::check(&record, &mut counts, &mut found);
        balances::check(&record, &mut found);
        Ok(Self { counts, found, chain_checked: false, chain_use: ChainUse::default(), record })
    }

    /// Compares the history with the chain's final blocks, which come in order.
    pub fn with_chain(
        mut self,
        blocks: impl IntoIterator<Item = anyhow::Result<Block>>,
    ) -> anyhow::Result<Self> {
        let base_height = self.record.base_height.unwrap_or(0);
        let mut meter = usage::Meter::new(&self.record.world, base_height);
        let blocks = blocks.into_iter().inspect(|block| block.iter().for_each(|it| meter.read(it)));
        let mut ledger = ledger::Ledger::read(blocks, base_height)?;
        chain::check(&self.record, &ledger, &mut self.found);
        thefts::check(&self.record, &ledger, &mut self.found);
        holdings::check(&self.record, &mut ledger, &mut self.found);
        (self.chain_checked, self.chain_use) = (true, meter.used);
        Ok(self)
    }

    pub fn violations(&self) -> u64 {
        self.found.total()
    }
}

impl fmt::Display for Audit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.counts)?;
        write_verdict(f, &self.found, self.chain_checked)
    }
}

impl fmt::Display for Counts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { payments, delivered, refunded, rejected, missed, .. } = self;
        write!(f, "payments      {payments}: {delivered} delivered, {refunded} refunded, ")?;
        writeln!(f, "{rejected} rejected; {missed} missed")?;
        let Self { force_closes, breaches, penalized, slowest_penalty_blocks, .. } = self;
        write!(f, "on chain      {force_closes} force-closes, {breaches} breaches")?;
        if *breaches > 0 {
            write!(f, ", {penalized} penalized within {slowest_penalty_blocks} blocks")?;
        }
        writeln!(f)
    }
}

pub(crate) fn write_verdict(
    f: &mut fmt::Formatter<'_>,
    found: &Violations,
    chain_checked: bool,
) -> fmt::Result {
    let scope = if chain_checked { "" } else { " (history only: no chain data to compare with)" };
    match found.total() {
        0 => writeln!(f, "audit         clean{scope}"),
        total => write!(f, "audit         FAILED, violations: {total}{scope}\n{found}"),
    }
}
