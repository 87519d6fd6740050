//! `groups`: adding and retiring a cluster's groups of towers.

use std::process::ExitCode;

use clap::{Args, Subcommand};
use tallyfern_deploy::{GroupStep, Roster};
use tallyfern_wire::GroupId;
use tallyfern_wire::groups::GroupStatus;

use crate::arguments;
use crate::operator::block_on;
use crate::roster::{Cluster, place};
use crate::terminal::say;

#[derive(Args)]
#[command(after_help = "Example, to replace group 0 while `tallyfern up` runs in this folder:
  tallyfern groups add
  tallyfern groups open 1
  tallyfern groups retire 0
  tallyfern groups list        # until the others have its records
  tallyfern groups remove 0")]
pub struct Options {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(Subcommand)]
enum Command {
    /// Show each group's stage, and what keeps it from the next.
    List,
    /// Add a group of four towers. No phone uses it until it is opened.
    Add {
        /// For a cluster on several machines, once for each tower.
        #[arg(long, value_name = "HOST:PORT", value_parser = place)]
        at: Vec<(String, u16)>,
    },
    /// Send phones to an added group.
    Open(Group),
    /// Have a group take no more records, and the others copy those that it has. This is for good.
    Retire(Group),
    /// Stop running a retiring group, once the others have its records.
    Remove {
        #[command(flatten)]
        group: Group,
        // Off, as records that heirs have not copied may be lost. It ends a removal that a dead
        // tower blocks: give it only then. The gain was not measured
        // (journal 334, 892).
        /// Go ahead even if a tower does not answer.
        #[arg(long)]
        force: bool,
    },
}

#[derive(Args)]
pub struct Group {
    /// Such as group-1 or 1.
    #[arg(value_name = "GROUP", value_parser = arguments::group)]
    number: u16,
}

impl Group {
    pub fn id(&self) -> GroupId {
        GroupId(self.number)
    }
}

pub fn run(Options { command, cluster }: &Options) -> anyhow::Result<ExitCode> {
    let mut roster = cluster.roster()?;
    let mut take =
        |group: &Group, step| block_on(roster.step_group(group.id(), step)).map(|()| group.id());
    let group = match command {
        Command::List => return list(&roster).map(|()| ExitCode::SUCCESS),
        Command::Add { at } => roster.add_group(at)?,
        Command::Open(group) => take(group, GroupStep::Open)?,
        Command::Retire(group) => take(group, GroupStep::Retire)?,
        Command::Remove { group, force } => take(group, GroupStep::Remove { is_forced: *force })?,
    };
    say(format_args!("{group} is now listed as {}.", roster.group_status(group).name()))?;
    cluster.apply(roster)?;
    Ok(ExitCode::SUCCESS)
}

fn list(roster: &Roster) -> anyhow::Result<()> {
    for (group, status) in roster.groups() {
        let next = match status {
            GroupStatus::Joining => Some((GroupStep::Open, "opened")),
            GroupStatus::Retiring => Some((GroupStep::Remove { is_forced: false }, "removed")),
            GroupStatus::Serving | GroupStatus::Retired { .. } => None,
        };
        let note = next.map(|(step, done)| match block_on(roster.check_group_step(group, step)) {
            Ok(_) => format!("can be {done}"),
            Err(cause) => cause.to_string(),
        });
        let line =
            format!("{:<9} {:<9} {}", group.to_string(), status.name(), note.unwrap_or_default());
        say(line.trim_end())?;
    }
    Ok(())
}
