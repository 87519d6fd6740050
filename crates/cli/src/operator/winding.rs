//! What is left on a relay that is winding down, and whether it may take its next step.

use anyhow::bail;
use tallyfern_admin::{LeaderStatus, Network, Overview, Remains};
use tallyfern_deploy::Stage;
use tallyfern_wire::RelayId;
use tallyfern_wire::directory::RelayStatus;

use super::block_on;
use crate::terminal::count;

pub fn remains(network: &Network, relay: RelayId, stage: Stage) -> anyhow::Result<Option<Remains>> {
    let overview = block_on(async { Ok(alone(network, relay).overview().await) })?;
    Ok(leader(&overview, stage).and_then(|it| known_remains(it, stage.listed_as())))
}

/// Disks that may be old say nothing of what is left. Only an abandoned relay counts what the
/// chain shows too.
pub fn known_remains(leader: &LeaderStatus, listed_as: RelayStatus) -> Option<Remains> {
    let is_in_doubt = leader.old_disks.is_some() || leader.is_unconfirmed;
    leader.remains.filter(|_| !is_in_doubt || listed_as == RelayStatus::Abandoned)
}

fn alone(network: &Network, relay: RelayId) -> Network {
    let relays = network.relays.iter().filter(|(id, _)| *id == relay).cloned().collect();
    Network { relays, groups: Vec::new(), ..network.clone() }
}

/// That of the only relay, if it knows that it is at `stage`.
fn leader(overview: &Overview, stage: Stage) -> Option<&LeaderStatus> {
    let leader = overview.relays.first().and_then(|it| it.replicas[it.leader?].replica());
    leader.filter(|it| it.listed_as == stage.listed_as())?.leader.as_deref()
}

pub fn check_step(network: &Network, relay: RelayId, from: Stage, to: Stage) -> anyhow::Result<()> {
    if to <= Stage::Draining {
        return Ok(());
    }
    block_on(alone(network, relay).judge(|it| check_remains(it, relay, from, to)))
}

fn check_remains(
    overview: &Overview,
    relay: RelayId,
    from: Stage,
    to: Stage,
) -> anyhow::Result<()> {
    let leader = leader(overview, from);
    let is_old = leader.is_some_and(|it| it.old_disks.is_some());
    let remains = leader.and_then(|it| known_remains(it, from.listed_as()));
    let left = describe(remains);
    match to {
        Stage::Abandoned if !is_old => bail!(
            "{relay} does not say that its disks are old. Abandoning it closes all its channels on \
             chain, for good; add --force to do that all the same"
        ),
        Stage::Retired | Stage::Stopped if is_old && from != Stage::Abandoned => bail!(
            "{relay} has old disks, and cannot tell what it has left. Put its latest disks back, \
             or abandon it"
        ),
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
        None => "does not say what it has left: it is down, unsure of its disks, or on an older directory".into(),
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
