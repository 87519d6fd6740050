//! A server's secrets, the file that holds them, and the link keys that it makes of them.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::config::{FileError, read_toml};
use crate::crypto::{DhKey, Secret};
use crate::directory::Directory;
use crate::rotation::Server;

/// A handshake or a notice that is for none of a server's link keys costs a key agreement for each.
pub const MAX_LINK_KEYS: usize = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerSecrets {
    /// Its channels' and coins' keys come from this, so it is never replaced.
    pub seed: Secret,
    /// Newest first. With none, the link key comes from the seed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub link_keys: Vec<Secret>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkKeyFile {
    /// As in [`ServerSecrets`].
    pub link_keys: Vec<Secret>,
}

#[derive(Debug, thiserror::Error)]
pub enum SecretsError {
    #[error("the config must have either `secrets`, which names a file, or `seed`")]
    NotOneSource,
    #[error(transparent)]
    File(#[from] FileError),
}

impl ServerSecrets {
    /// From the file that a config names, or from the seed that one of 0.6.2 holds. A systemd
    /// credential with the file's name takes the file's place.
    pub fn load(file: Option<&Path>, seed: Option<Secret>) -> Result<Self, SecretsError> {
        let file = match (file, seed) {
            (Some(file), None) => credential_for(file).unwrap_or_else(|| file.into()),
            (None, Some(seed)) => return Ok(Self { seed, link_keys: Vec::new() }),
            _ => return Err(SecretsError::NotOneSource),
        };
        let secrets: Self = read_toml(&file)?;
        if secrets.link_keys.len() > MAX_LINK_KEYS {
            return Err(FileError::new(&file, format!("over {MAX_LINK_KEYS} link keys")).into());
        }
        Ok(secrets)
    }

    /// A credential is fixed at a server's start, so later link keys come in a file of their own.
    /// Once that exists, it has them all.
    pub(crate) fn with_link_keys_in(self, file: Option<&Path>) -> Result<Self, FileError> {
        let Some(file) = file.filter(|it| it.exists()) else { return Ok(self) };
        let LinkKeyFile { link_keys } = read_toml(file)?;
        if link_keys.len() > MAX_LINK_KEYS {
            return Err(FileError::new(file, format!("over {MAX_LINK_KEYS} link keys")));
        }
        Ok(Self { link_keys, ..self })
    }

    /// `None` unless it has the key that the directory lists for `server`.
    pub(crate) fn link_keys(&self, directory: &Directory, server: Server) -> Option<LinkKeys> {
        let first = self.link_keys.is_empty().then(|| self.seed.link_key());
        let all = self.link_keys.iter().copied().map(DhKey::new).chain(first).map(Arc::new);
        let (mut listed, former): (Vec<_>, _) =
            all.partition(|key| directory.is_key_of(server, &key.public()));
        let current =
            listed.iter().position(|it| Some(it.public()) == directory.link_key(server))?;
        Some(LinkKeys::new(listed.remove(current), listed.pop(), former))
    }
}

fn credential_for(file: &Path) -> Option<PathBuf> {
    let folder = std::env::var_os("CREDENTIALS_DIRECTORY")?;
    Some(Path::new(&folder).join(file.file_name()?)).filter(|it| it.exists())
}

#[derive(Clone)]
pub struct LinkKeys {
    /// The current one, and then the second key of a replacement that is under way.
    listed: Vec<Arc<DhKey>>,
    former: Vec<Arc<DhKey>>,
}

impl LinkKeys {
    pub fn new(current: Arc<DhKey>, second: Option<Arc<DhKey>>, former: Vec<Arc<DhKey>>) -> Self {
        Self { listed: [current].into_iter().chain(second).collect(), former }
    }

    /// The server dials with it, and vouches with it.
    pub fn current(&self) -> &Arc<DhKey> {
        &self.listed[0]
    }

    /// Those under which it serves.
    pub fn listed(&self) -> &[Arc<DhKey>] {
        &self.listed
    }

    /// The listed ones, and then those that have been replaced. They open what was sealed to them.
    pub fn all(&self) -> impl Iterator<Item = &Arc<DhKey>> {
        self.listed.iter().chain(&self.former)
    }
}

impl From<Arc<DhKey>> for LinkKeys {
    fn from(only: Arc<DhKey>) -> Self {
        Self::new(only, None, Vec::new())
    }
}

/// For a server whose key has never been replaced.
impl From<Secret> for LinkKeys {
    fn from(seed: Secret) -> Self {
        Arc::new(seed.link_key()).into()
    }
}

impl fmt::Debug for LinkKeys {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.all().map(|key| key.public())).finish()
    }
}
