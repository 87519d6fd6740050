//! `relays`: adding, draining and retiring a cluster's relays.

use std::process::ExitCode;

use anyhow::Context;
use clap::{Args, Subcommand};
use tallyfern_deploy::{Roster, Stage};
use tallyfern_wallet::phone::Address;
use tallyfern_wire::RelayId;

use crate::arguments;
use crate::operator::winding::{self, describe, name};
use crate::operator::{block_on, recovered, weights};
use crate::roster::{Cluster, place};
use crate::terminal::say;

#[derive(Args)]
#[command(after_help = "Example, to replace relay 0 while `tallyfern up` runs in this folder:
  tallyfern relays add
  tallyfern relays drain 0
  tallyfern relays list        # until its phones have moved
  tallyfern relays retire 0
  tallyfern relays stop 0      # once nothing is left")]
pub struct Options {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(Subcommand)]
enum Command {
    /// Show each relay's stage, and what is left on those that are winding down.
    List,
    /// Add a relay.
    Add {
        /// For a cluster on several machines, once for each replica. It also uses the next port.
        #[arg(long, value_name = "HOST:PORT", value_parser = place)]
        at: Vec<(String, u16)>,
    },
    /// Have a relay open no more channels, and its phones move away as they wake. This is for good.
    Drain {
        /// Such as relay-1 or 1.
        #[arg(value_parser = arguments::relay)]
        relay: u16,
    },
    /// Have a drained relay take no more payments, and close its trunks.
    Retire {
        /// Such as relay-1 or 1.
        #[arg(value_parser = arguments::relay)]
        relay: u16,
        // Off, as it closes sleeping phones' channels on chain. It lets a relay retire without
        // waiting for them: give it once they have had time to move. The gain was not measured
        // (journal 068).
        /// Go ahead even if it has channels left. It closes those on chain.
        #[arg(long)]
        force: bool,
    },
    /// Give up a relay whose disks are old: its phones and peers close on chain. This is for good.
    Abandon {
        /// Such as relay-1 or 1.
        #[arg(value_parser = arguments::relay)]
        relay: u16,
        // Off, as abandoning is for good and closes every channel. It frees phones from a relay
        // that cannot report its own state: give it if its disks are gone. The gain was not
        // measured (journal 236).
        /// Go ahead even if it does not say that its disks are old.
        #[arg(long)]
        force: bool,
    },
    /// Go on from the only disk that a relay has left. This is for good.
    Recover {
        /// Such as relay-1 or 1.
        #[arg(value_parser = arguments::relay)]
        relay: u16,
    },
    /// Stop running a retired or abandoned relay that has nothing left.
    Stop {
        /// Such as relay-1 or 1.
        #[arg(value_parser = arguments::relay)]
        relay: u16,
    },
}

pub fn run(Options { command, cluster }: &Options) -> anyhow::Result<ExitCode> {
    let mut roster = cluster.roster()?;
    match *command {
        Command::List => return list(&roster).map(|()| ExitCode::SUCCESS),
        Command::Recover { relay } => {
            let recovery =
                roster.recover(RelayId(relay), cluster.patience(), |loss| drop(say(loss)));
            return Ok(say(recovered(block_on(recovery)?)).map(|()| ExitCode::SUCCESS)?);
        }
        Command::Add { ref at } => {
            let policy = weights::beside_a_new_relay(&roster.directory(), &roster.network())?;
            let relay = roster.add(at)?;
            policy.iter().try_for_each(|it| roster.set_policy(it))?;
            let address = Address::of(roster.coin_key(relay)).context("its key is not valid")?;
            say(format_args!("Added {relay}. It keeps its money at {address}."))?;
        }
        Command::Drain { relay } => step(&mut roster, RelayId(relay), Stage::Draining, false)?,
        Command::Retire { relay, force } => {
            step(&mut roster, RelayId(relay), Stage::Retired, force)?
        }
        Command::Abandon { relay, force } => {
            step(&mut roster, RelayId(relay), Stage::Abandoned, force)?
        }
        Command::Stop { relay } => step(&mut roster, RelayId(relay), Stage::Stopped, false)?,
    }
    cluster.apply(roster)?;
    Ok(ExitCode::SUCCESS)
}

fn step(roster: &mut Roster, relay: RelayId, stage: Stage, force: bool) -> anyhow::Result<()> {
    if roster.check_step(relay, stage)? && !force {
        winding::check_step(&roster.network(), relay, roster.stage(relay), stage)?;
    }
    roster.step(relay, stage)?;
    Ok(say(format_args!("{relay} is now listed as {}.", name(roster.stage(relay))))?)
}

fn list(roster: &Roster) -> anyhow::Result<()> {
    for (relay, stage) in roster.relays() {
        let is_winding_down = matches!(stage, Stage::Draining | Stage::Retired | Stage::Abandoned);
        let left = if is_winding_down {
            describe(winding::remains(&roster.network(), relay, stage)?)
        } else {
            String::new()
        };
        say(format!("{:<9} {:<9} {left}", relay.to_string(), name(stage)).trim_end())?;
    }
    Ok(())
}
