//! What changes as the script begins and ends, beyond its own events.

use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use tokio::time::sleep;

use super::outline::Outline;
use super::{Run, say};
use crate::cluster::Cores;

const GATE_POLL_PAUSE: Duration = Duration::from_millis(20);

pub(super) enum Cue<'a> {
    /// Servers and phones keep to their own cores, if the world says so.
    Here { fleet_pids: Vec<u32> },
    /// The script waits until the `gate` exists.
    Remote { gate: Option<&'a Path> },
}

impl Cue<'_> {
    pub async fn begin(&self, run: &Run, outline: &Outline) -> anyhow::Result<()> {
        if let Self::Remote { gate: Some(gate) } = self {
            say(format_args!("waiting for {}", gate.display()));
            let failure = || format!("cannot look for {}", gate.display());
            while !gate.try_exists().with_context(failure)? {
                sleep(GATE_POLL_PAUSE).await;
            }
        }
        outline.cores.map_or(Ok(()), |(servers, phones)| self.confine(run, servers, phones))
    }

    pub fn end(&self, run: &Run, outline: &Outline) -> anyhow::Result<()> {
        let all = outline.cores.map(|(servers, phones)| servers.and(phones));
        all.map_or(Ok(()), |all| self.confine(run, all, all))
    }

    fn confine(&self, run: &Run, servers: Cores, phones: Cores) -> anyhow::Result<()> {
        let Self::Here { fleet_pids } = self else { return Ok(()) };
        run.cluster.confine(servers)?;
        // This process carries the frames between sites, which is the network's work.
        fleet_pids.iter().chain([&std::process::id()]).try_for_each(|&pid| phones.confine(pid))
    }
}
