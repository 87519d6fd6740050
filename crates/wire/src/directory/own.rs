//! Which directories a server can run on.

use std::path::PathBuf;
use std::sync::Arc;

use super::{Directory, SignedDirectory};
use crate::config::FileError;
use crate::crypto::Secret;
use crate::features::Features;
use crate::rotation::Server;
use crate::secrets::{LinkKeys, SecretsError, ServerSecrets};

/// What a server's config says of its directory and its keys.
#[derive(Clone)]
pub struct DirectoryFiles {
    pub server: Server,
    pub directory: PathBuf,
    pub secrets: Option<PathBuf>,
    pub seed: Option<Secret>,
    pub link_keys: Option<PathBuf>,
}

/// A directory that is sound, with the server's keys as it lists them.
#[derive(Clone)]
pub struct OwnDirectory {
    pub signed: Arc<SignedDirectory>,
    pub directory: Arc<Directory>,
    pub seed: Secret,
    pub link_keys: LinkKeys,
}

impl DirectoryFiles {
    /// Also checks that the secrets are the server's, and that this release can serve.
    pub fn read(&self) -> Result<OwnDirectory, SecretsError> {
        let (secrets, signed) = (self.read_secrets()?, SignedDirectory::read(&self.directory)?);
        let own = OwnDirectory::new(signed, self.server, &secrets);
        Ok(own.map_err(|cause| FileError::new(&self.directory, cause))?)
    }

    pub fn read_secrets(&self) -> Result<ServerSecrets, SecretsError> {
        let secrets = ServerSecrets::load(self.secrets.as_deref(), self.seed)?;
        Ok(secrets.with_link_keys_in(self.link_keys.as_deref())?)
    }
}

impl OwnDirectory {
    pub fn new(
        signed: SignedDirectory,
        server: Server,
        secrets: &ServerSecrets,
    ) -> Result<Self, String> {
        let directory = Arc::new(signed.verified(None)?.clone());
        directory.check_is_fit_for(server)?;
        let link_keys = secrets.link_keys(&directory, server).ok_or_else(|| {
            format!("the seed is not that of {server}, or its secrets lack its latest link key")
        })?;
        Ok(Self { signed: signed.into(), directory, seed: secrets.seed, link_keys })
    }
}

impl Directory {
    /// Says why this release cannot be `server` under it.
    pub fn check_is_fit_for(&self, server: Server) -> Result<(), String> {
        let lacking = self.features.on.without(Features::KNOWN);
        if !lacking.is_empty() {
            return Err(format!("{lacking} is on, and takes a later release than this"));
        }
        self.link_key(server).map(drop).ok_or_else(|| format!("the directory has no {server}"))
    }

    /// Says why a server that runs on `earlier` cannot go on with this one, however many lay between.
    pub fn check_follows(&self, earlier: &Self) -> Result<(), String> {
        let identities = |it: &Self| Vec::from_iter(it.relays.iter().map(|it| it.identity_key));
        let groups = |it: &Self| Vec::from_iter(it.towers.iter().map(|it| it.group));
        let times = |it: &Self| (it.block_ms, it.penalty_window, it.margins);
        let keeps_currency = earlier.currency.is_none() || self.currency == earlier.currency;
        let checks = [
            (self.follows_signer_of(earlier), "is of another network, or of a replaced key"),
            (identities(self).starts_with(&identities(earlier)), "has other relays"),
            (
                self.has_groups_of(earlier) && groups(self).starts_with(&groups(earlier)),
                "has other groups of towers",
            ),
            (times(self) == times(earlier), "has another block time, window or margin"),
            (keeps_currency, "has another currency"),
            (!self.has_parted_from(earlier), "lacks a change that this node has taken"),
        ];
        let failed = checks.into_iter().find(|(holds, _)| !holds);
        failed.map_or(Ok(()), |(_, fault)| Err(format!("it {fault}")))
    }
}
