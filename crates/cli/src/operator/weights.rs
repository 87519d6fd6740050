//! Setting and showing which relays get the new phones.

use anyhow::{Context, ensure};
use clap::Args;
use tallyfern_admin::{Network, Overview};
use tallyfern_wire::RelayId;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::policy::Policy;
use tallyfern_wire::weights::{FULL_WEIGHT, Weights, room};

use super::{block_on, headings, table};
use crate::arguments;
use crate::terminal::money;

#[derive(Args)]
pub struct WeightOptions {
    // Off, as most changes of the policy have nothing to do with weights. Adding a relay does it
    // anyway. Give it when `status` shows a relay with no room and a weight (journal 9421).
    /// Give each relay a weight by the room that it has for phones.
    #[arg(long)]
    weigh_by_room: bool,
    /// A relay's weight for new phones, from 0 to 100, such as relay-1=25.
    #[arg(long, value_name = "RELAY=WEIGHT", value_parser = weight)]
    weight: Vec<(RelayId, u8)>,
}

fn weight(text: &str) -> Result<(RelayId, u8), String> {
    let (relay, weight) = text.split_once('=').ok_or("write it as relay-1=25")?;
    let weight = weight.trim().parse().ok().filter(|&it| it <= FULL_WEIGHT);
    let weight = weight.ok_or(format!("a weight is from 0 to {FULL_WEIGHT}"))?;
    Ok((RelayId(arguments::relay(relay.trim())?), weight))
}

impl WeightOptions {
    pub fn change(
        &self,
        weights: &mut Weights,
        directory: &Directory,
        network: &Network,
    ) -> anyhow::Result<()> {
        if self.weigh_by_room {
            ensure!(weigh(weights, network)? > 0, "no relay has a leader to tell of its room");
        }
        for &(relay, weight) in &self.weight {
            directory.relay(relay).with_context(|| format!("there is no {relay}"))?;
            weights.set(relay, weight);
        }
        Ok(())
    }
}

/// Gives how many relays it has weighed. One with no leader keeps its weight.
fn weigh(weights: &mut Weights, network: &Network) -> anyhow::Result<usize> {
    let overview = block_on(async { Ok(network.overview().await) })?;
    let led = overview.relays.iter().filter_map(|it| Some((it.id, it.leader_status()?)));
    Ok(led.map(|(relay, leader)| weights.set_by_room(relay, leader.phone_channels())).count())
}

/// The policy under which a relay that is added now takes most new phones. `None` if it stays as it is.
pub fn beside_a_new_relay(
    directory: &Directory,
    network: &Network,
) -> anyhow::Result<Option<Policy>> {
    let (known, mut policy) = (directory.policy(), directory.policy());
    let mut by_room = known.weights.clone();
    weigh(&mut by_room, network)?;
    // An operator may have set a lower one, for a small machine.
    for relay in directory.relays.iter().map(|it| it.id) {
        policy.weights.set(relay, by_room.of(relay).min(known.weights.of(relay)));
    }
    Ok(Some(policy).filter(|it| *it != known))
}

pub(super) fn in_words(directory: &Directory) -> String {
    let weights = directory.policy().weights;
    if weights == Weights::default() {
        return "New phones go to all relays alike.".into();
    }
    let each = directory.relays.iter().map(|it| format!("{} {}", it.id, weights.of(it.id)));
    format!("New phones go to relays by these weights: {}.", Vec::from_iter(each).join(", "))
}

pub(super) fn room_table(overview: &Overview) -> Option<String> {
    let rows = Vec::from_iter(overview.relays.iter().filter_map(|relay| {
        let leader = relay.leader_status().filter(|it| it.remains.is_none())?;
        let (phones, weight) = (leader.phone_channels(), leader.weight.unwrap_or(FULL_WEIGHT));
        Some(vec![relay.id.to_string(), money(phones), money(room(phones)), weight.to_string()])
    }));
    let head = headings("TAKES PHONES|CHANNELS|ROOM|WEIGHT");
    (!rows.is_empty()).then(|| table([head].into_iter().chain(rows)))
}
