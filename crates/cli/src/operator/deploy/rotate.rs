//! `deploy rotate`: replacing keys, in as many directories as that takes.

use std::path::PathBuf;

use anyhow::ensure;
use clap::Args;
use tallyfern_deploy::deployment::Deployment;

use super::options::{Key, Options};
use super::{block_on, shell, spread_directory};
use crate::terminal::say;

#[derive(Args)]
#[command(after_help = "Examples:
  tallyfern deploy rotate relay-1 tower-0 --key ~/signing.key
  tallyfern deploy rotate authority --key ~/signing.key --new-key ~/signing-2.key

If it is cut short, run it again.")]
pub struct Rotate {
    /// `authority`; or relays, towers, groups, hosts and sites.
    #[arg(value_name = "NAME", required = true)]
    names: Vec<String>,
    #[command(flatten)]
    key: Key,
    /// For `authority`: the file to make for the key that signs from now on.
    #[arg(long, value_name = "FILE")]
    new_key: Option<PathBuf>,
    // Off, as every trader then needs a new certificate. It stops a thief of the old key from
    // certifying names: use it after a theft. The gain was not measured (journal 2821).
    /// For a key that was stolen: void the certificates for names that earlier keys have made.
    #[arg(long, requires = "new_key")]
    void_names: bool,
}

impl Rotate {
    pub fn run(&self, deployment: &mut Deployment, options: &Options) -> anyhow::Result<String> {
        let apply = |deployment: &Deployment| spread_directory(deployment, options);
        let is_authority = |name: &String| name.eq_ignore_ascii_case("authority");
        if let Some(new_key) = &self.new_key {
            ensure!(self.names.iter().all(is_authority), "--new-key goes with `authority` alone");
            block_on(deployment.check_is_current(&shell(options)?))?;
            deployment.rotate_authority(&self.key.path, new_key, self.void_names)?;
            say(format_args!(
                "{} signs this folder's directory. Back it up, and keep the old key until this command is done.",
                new_key.display()
            ))?;
            apply(deployment)?;
            let signer = deployment.directory().signer();
            return Ok(format!("Done. New wallets should check for it with --authority {signer}"));
        }
        ensure!(!self.names.iter().any(is_authority), "`authority` needs --new-key FILE");
        let key = deployment.signing_key(&self.key.path)?;
        let mut wanted = deployment.select_servers(&self.names)?;
        deployment.record_settings()?;
        apply(deployment)?;
        while deployment.step_link_keys(&mut wanted, &key)? {
            say(format_args!("Taking directory {} to every node", deployment.directory().serial))?;
            apply(deployment)?;
        }
        Ok("Done. The new keys are in deployment.toml: back it up.".into())
    }
}
