//! `deploy certify`: the operator's word that a wallet has the right to its name.

use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Context;
use clap::{Args, value_parser};
use tallyfern_deploy::deployment::Deployment;
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::name::{Certificate, Name};
use tallyfern_wire::sale::Moment;

use super::options::Key;

const DAY_MS: u64 = 86_400_000;

#[derive(Args)]
#[command(after_help = "Example:
  tallyfern deploy certify tally1... 'Corner Tea Stall' --key ~/signing.key

It prints a code for the wallet's `name --certificate`, and changes nothing on any node.")]
pub struct Certify {
    /// Any invoice of the wallet's.
    invoice: String,
    /// The name that you have checked.
    name: Name,
    /// After this long, payers are shown the name as not certified.
    #[arg(long, value_name = "DAYS", default_value_t = 730, value_parser = value_parser!(u64).range(1..=3650))]
    days: u64,
    #[command(flatten)]
    key: Key,
}

impl Certify {
    pub fn run(&self, deployment: &Deployment) -> anyhow::Result<Certificate> {
        let (payee, directory) = (self.invoice.parse::<Invoice>()?.payee, deployment.directory());
        payee.check_network(&directory)?;
        let key = deployment.signing_key(&self.key.path)?;
        let now_ms = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs() * 1000;
        let until = Moment::of_ms(now_ms + self.days * DAY_MS);
        Certificate::new(&directory, &key, (&payee.identity_key, &self.name), until)
            .context("that key does not sign the directory")
    }
}
