//! `policy`: the operator's rules for its customers, in a deployment or under `up`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::Args;
use tallyfern_admin::Network;
use tallyfern_deploy::deployment::Deployment;
use tallyfern_wallet::{Life, Span};
use tallyfern_wire::directory::Directory;
use tallyfern_wire::policy::Policy;
use tallyfern_wire::registrar::Registrar;

use super::tiers::{self, PassOptions};
use super::weights::{self, WeightOptions};
use crate::roster::Cluster;
use crate::terminal::{harmless, say};

#[derive(Args)]
#[command(after_help = "Examples:
  tallyfern policy
  tallyfern policy --longest-collect 14d --key ~/signing.key
  tallyfern policy --tier basic --payment 70000 --day 150000 --balance 300000 --passes on

Wallets follow a change from their next sync on.")]
pub struct Options {
    /// The longest time to collect that an invoice can ask for, such as 7d.
    #[arg(long, value_name = "TIME")]
    longest_collect: Option<Span>,
    /// What `registrar init` has printed. It revokes any earlier registrar's key.
    #[arg(long, value_name = "CODE")]
    registrar: Option<Registrar>,
    // Off, as no number can be paid afterwards. Give it if the key is stolen, and no new one is ready (journal 9192).
    /// Revoke the registrar's key, and have none.
    #[arg(long, conflicts_with = "registrar")]
    no_registrar: bool,
    #[command(flatten)]
    passes: PassOptions,
    #[command(flatten)]
    weights: WeightOptions,
    /// For a deployment: the file of the key that signs the directory.
    #[arg(long, value_name = "FILE", env = "TALLYFERN_SIGNING_KEY")]
    key: Option<PathBuf>,
    #[command(flatten)]
    cluster: Cluster,
}

impl Options {
    /// `None` if it stays as it is.
    fn changed(&self, directory: &Directory, network: &Network) -> anyhow::Result<Option<Policy>> {
        let mut policy = directory.policy();
        if let Some(span) = self.longest_collect {
            let life = Life::CollectWithin(span).on(directory)?.blocks();
            policy.longest_collect = directory.margins.blocks_to_collect(life);
        }
        policy.registrar =
            self.registrar.clone().or(policy.registrar).filter(|_| !self.no_registrar);
        self.passes.change(&mut policy, directory.currency.as_ref())?;
        self.weights.change(&mut policy.weights, directory, network)?;
        Ok(Some(policy).filter(|it| *it != directory.policy()))
    }

    fn in_deployment(&self) -> anyhow::Result<Directory> {
        let mut deployment = Deployment::open(self.cluster.folder())?;
        if let Some(policy) = self.changed(&deployment.directory(), &deployment.network())? {
            let key = self.key.as_deref().context("a change to a deployment needs --key")?;
            deployment.set_policy(&policy, &deployment.signing_key(key)?)?;
            say("`tallyfern deploy apply` takes the change to the hosts.")?;
        }
        Ok(deployment.directory())
    }

    fn under_up(&self) -> anyhow::Result<Directory> {
        let mut roster = self.cluster.roster()?;
        let Some(policy) = self.changed(&roster.directory(), &roster.network())? else {
            return roster.publish().map(|()| roster.directory());
        };
        roster.set_policy(&policy)?;
        let directory = roster.directory();
        self.cluster.apply(roster).map(|()| directory)
    }
}

pub fn run(options: &Options) -> anyhow::Result<ExitCode> {
    let directory = match Deployment::exists(options.cluster.folder()) {
        true => options.in_deployment()?,
        false => options.under_up()?,
    };
    let longest = Span::of_blocks(directory.longest_collect(), directory.block_ms);
    say(format_args!("An invoice can ask for up to {longest} to collect."))?;
    say(directory.policy().registrar.map_or("There is no registrar of numbers.".into(), |it| {
        format!(
            "The registrar of numbers is at {}, with the key {}.",
            harmless(&it.address),
            it.key
        )
    }))?;
    say(tiers::in_words(&directory))?;
    say(weights::in_words(&directory))?;
    Ok(ExitCode::SUCCESS)
}
