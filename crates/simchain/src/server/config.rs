//! The chain's TOML file.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tallyfern_admin as admin;
use tallyfern_chain::Refusal;
use tallyfern_replica as replica;
use tallyfern_wire::config::{FileError, anchor_paths, read_toml};
use tallyfern_wire::crypto::{Secret, VerifyKey};

use crate::Params;

const MAX_BLOCK_MS: u64 = 24 * 60 * 60 * 1000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where nodes connect, as `host:port`.
    pub listen: String,
    // Off, as it asks for no key. It lets a test mine, flood and reorganize: set it only for that,
    // on a private address. The gain was not measured. Journal 040 has one use.
    /// Where [`crate::ChainControl`] connects. Whoever reaches it can rewrite the chain.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub control: Option<String>,
    // Off, as only an operator can choose the key; `up` and `deploy` set one. It keeps a
    // thirty-second of all money from strangers, for new relays and towers. Set it on any chain
    // that strangers reach (journal 922).
    /// The faucet keeps some of its money for requests that this key signs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub faucet_key: Option<VerifyKey>,
    /// The network's signed directory, which the chain passes on to phones.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub directory: Option<PathBuf>,
    pub data_dir: PathBuf,
    #[serde(default = "default_block_ms")]
    pub block_ms: u64,
    #[serde(default = "default_block_txs")]
    pub block_txs: u32,
    #[serde(default = "default_max_mempool_mib")]
    pub max_mempool_mib: u32,
    #[serde(default, skip_serializing_if = "admin::Config::is_default")]
    pub admin: admin::Config,
    /// Without it, this is the chain's only replica.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replicas: Option<Replicas>,
}

/// One replica's place among three or four.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Replicas {
    pub index: usize,
    /// Where this replica reaches each one's `listen`.
    pub addresses: Vec<String>,
    /// It listens on its own.
    pub raft_addresses: Vec<String>,
    /// By index, how often each replica has been moved. Mates link only if they agree on that.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub seats: Vec<u32>,
    /// Shared by them all.
    pub key: Secret,
}

fn default_block_ms() -> u64 {
    2000
}

fn default_block_txs() -> u32 {
    Params::default().block_txs
}

fn default_max_mempool_mib() -> u32 {
    (Params::default().max_mempool_bytes >> 20) as u32
}

impl Replicas {
    /// The index and the public address of each of the others.
    pub(super) fn mates(&self) -> impl Iterator<Item = (usize, String)> {
        self.addresses.iter().cloned().enumerate().filter(|(index, _)| *index != self.index)
    }
}

impl Config {
    /// The defaults, with no control address.
    pub fn new(listen: impl Into<String>, data_dir: impl Into<PathBuf>) -> Self {
        Self {
            listen: listen.into(),
            control: None,
            faucet_key: None,
            directory: None,
            data_dir: data_dir.into(),
            block_ms: default_block_ms(),
            block_txs: default_block_txs(),
            max_mempool_mib: default_max_mempool_mib(),
            admin: admin::Config::default(),
            replicas: None,
        }
    }

    /// A relative path counts from the file's folder.
    pub fn read(path: impl AsRef<Path>) -> Result<Self, FileError> {
        let path = path.as_ref();
        let mut config: Self = read_toml(path)?;
        config.check().map_err(|cause| FileError::new(path, cause))?;
        anchor_paths(path, [&mut config.data_dir]);
        config.directory.iter_mut().for_each(|directory| anchor_paths(path, [directory]));
        Ok(config)
    }

    /// Says which value is out of range.
    pub fn check(&self) -> Result<(), Refusal> {
        if let Some(Replicas { index, addresses, raft_addresses, .. }) = &self.replicas {
            let count = addresses.len();
            if !(3..=4).contains(&count) || raft_addresses.len() != count {
                return Err(Refusal(
                    "`addresses` and `raft_addresses` must both have 3, or both 4".into(),
                ));
            } else if *index >= count {
                return Err(Refusal(format!(
                    "`index` is {index}, but must be from 0 to {}",
                    count - 1
                )));
            }
        }
        check_block_ms(self.block_ms)?;
        check_block_txs(self.block_txs)?;
        Refusal::unless_within("max_mempool_mib", self.max_mempool_mib.into(), u32::MAX.into())
    }

    pub(super) fn replica(&self) -> replica::Config {
        let Some(Replicas { index, raft_addresses, seats, key, .. }) = self.replicas.clone() else {
            return only_replica(&self.data_dir);
        };
        replica::Config {
            index,
            addresses: raft_addresses,
            seats,
            data_dir: self.data_dir.clone(),
            key,
        }
    }

    pub(super) fn params(&self) -> Params {
        let max_mempool_bytes = u64::from(self.max_mempool_mib) << 20;
        Params { block_txs: self.block_txs, max_mempool_bytes }
    }
}

/// It has no links, so its address is not used, and its key only names it.
pub(super) fn only_replica(data_dir: &Path) -> replica::Config {
    replica::Config {
        index: 0,
        addresses: vec![String::new()],
        seats: Vec::new(),
        data_dir: data_dir.into(),
        key: Secret([0; 32]),
    }
}

pub(super) fn check_block_ms(block_ms: u64) -> Result<(), Refusal> {
    Refusal::unless_within("block_ms", block_ms, MAX_BLOCK_MS)
}

pub(super) fn check_block_txs(block_txs: u32) -> Result<(), Refusal> {
    Refusal::unless_within("block_txs", block_txs.into(), u32::MAX.into())
}
