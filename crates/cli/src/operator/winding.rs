//! What is left on a relay that is winding down, and whether it may take its next step.

use anyhow::bail;
use tallyfern_admin::{Network, Remains};
use tallyfern_lab::cluster::Stage;
use tallyfern_wire::RelayId;

use super::block_on;
use crate::terminal::count;

/// From its leader, if that knows that it is at `stage`.
pub fn remains(network: &Network, relay: RelayId, stage: Stage) -> anyhow::Result<Option<Remains>> {
    let relays = network.relays.iter().filter(|(id, _)| *id == relay).cloned().collect();
    let alone = Network { chain: network.chain.clone(), relays, groups: Vec::new() };
    let overview = block_on(async { Ok(alone.overview().await) })?;
    let leader = overview.relays.first().and_then(|it| it.replicas[it.leader?].replica());
    Ok(leader
        .filter(|it| it.listed_as == stage.listed_as())
        .and_then(|it| it.leader.as_ref()?.remains))
}

pub fn check_step(network: &Network, relay: RelayId, to: Stage) -> anyhow::Result<()> {
    let from = match to {
        Stage::Serving | Stage::Draining => return Ok(()),
        Stage::Retired => Stage::Draining,
        Stage::Stopped => Stage::Retired,
    };
    let remains = remains(network, relay, from)?;
    let left = describe(remains);
    match to {
        Stage::Retired if remains.is_none_or(|it| it.channels > 0) => bail!(
            "{relay} {left}. Wait for its phones to move, or add --force to have it close their \
             channels on chain"
        ),
        Stage::Stopped if remains != Some(Remains::default()) => {
            bail!("{relay} {left}. It must run until nothing is left")
        }
        _ => Ok(()),
    }
}

pub fn name(stage: Stage) -> String {
    format!("{stage:?}").to_lowercase()
}

pub fn describe(remains: Option<Remains>) -> String {
    match remains {
        None => "does not say what it has left: it is down, or on an older directory".into(),
        Some(remains) if remains == Remains::default() => "has nothing left".into(),
        Some(Remains { channels, trunks, closing, payments }) => format!(
            "has {}, {}, {} and {}",
            count(channels, "channel"),
            count(trunks, "trunk"),
            count(closing, "unfinished close"),
            count(payments, "held payment"),
        ),
    }
}
