//! A relay replica's TOML file.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tallyfern_admin as admin;
use tallyfern_net::OwnKeys;
use tallyfern_wire::config::{FileError, anchor_paths, read_toml};
use tallyfern_wire::crypto::{DhPublic, Secret};
use tallyfern_wire::directory::{Directory, DirectoryFiles, OwnDirectory, SignedDirectory};
use tallyfern_wire::features::Features;
use tallyfern_wire::limits::MAX_AMOUNT;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::rotation::Server;
use tallyfern_wire::secrets::LinkKeys;
use tallyfern_wire::{Amount, Height, RelayId, codec};

use crate::io::Node;

const DEFAULT_TRUNK_BALANCE: Amount = 100_000_000_000;
const MIN_TRUNK_BALANCE: Amount = 1000;
/// With less, a host would refuse the trunk, or a lock's cost would not fit its cap.
const LEAST_USEFUL_TRUNK_BALANCE: Amount = 20_000;
const DEFAULT_MAX_ROOM: Amount = 10_000_000_000;
/// Ninety days.
const DEFAULT_RENEW_AFTER_BLOCKS: Height = 90 * 43_200;
/// Six hours.
const BLANK_LEAD_BLOCKS: Height = 10_800;
const BLANK_PART: Amount = 32;
/// Enough to outlast a session at thousands of payments a second.
const RESIDENT_RECORDS: usize = 8192;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub id: RelayId,
    /// This replica's place in `raft_addresses`.
    pub replica: usize,
    /// `host:port` for phones and other relays.
    pub listen: String,
    /// `host:port` of each replica's log: three or four, or one for development.
    pub raft_addresses: Vec<String>,
    /// By index, how often each replica has been moved. Mates link only if they agree on that.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub seats: Vec<u32>,
    /// The signed directory file.
    pub directory: PathBuf,
    pub data_dir: PathBuf,
    /// The file of its secrets, which are the same on every replica of the relay.
    pub secrets: Option<PathBuf>,
    /// In place of `secrets`, in a config from before 0.7.0.
    pub seed: Option<Secret>,
    /// A file whose `link_keys` replace those of its secrets, once it exists.
    pub link_keys: Option<PathBuf>,
    pub trunk_balance: Option<Amount>,
    pub max_room: Option<Amount>,
    // Off, as strangers could then borrow all of the relay's funds, and the default loss meter goes
    // too. It turns no new phone away, where the default gave 137 of 300 funded strangers no
    // channel. Set it only where every phone is known, as in the lab (journal 114).
    pub assured_room: Option<Amount>,
    pub max_daily_loss: Option<Amount>,
    pub renew_after_blocks: Option<Height>,
    // Off, as the gateway is the operator's own. With it the relay has the feature *wake*, so phones
    // need not poll: set it once that gateway runs (journal 2542).
    pub push_gateway: Option<admin::PushGateway>,
    #[serde(default, skip_serializing_if = "admin::Config::is_default")]
    pub admin: admin::Config,
}

#[derive(Clone)]
pub struct Settings {
    pub id: RelayId,
    pub seed: Secret,
    pub link_keys: LinkKeys,
    /// Those that it has, whether or not they are on.
    pub features: Features,
    pub directory: Arc<Directory>,
    /// For phones whose copy is older.
    pub signed_directory: Option<Arc<SignedDirectory>>,
    /// The most that the relay puts into one trunk.
    pub trunk_balance: Amount,
    /// The most that the relay puts into one phone's channel.
    pub max_room: Amount,
    /// For a network with no strangers: every new phone is taken, and gets this much if it asks.
    pub assured_room: Option<Amount>,
    /// What phones' closes and splices may cost in a day. `None` is a part of the funds.
    pub max_daily_loss: Option<Amount>,
    /// A busy channel is spliced at this age, so that towers can drop its records.
    pub renew_after_blocks: Height,
    /// A letter goes into a blank draft only so long before its cutoff. The relay backs the lock a
    /// round trip sooner than it would sign any other, and must then close if the phone stays away.
    pub blank_lead_blocks: Height,
    /// With so many letters a mailbox is full.
    pub max_mailbox: usize,
    /// Blank drafts end once blank locks, drafted or signed, hold this part of the funds.
    pub blank_part: Amount,
    /// How many payments stay in memory once they are stored. As much mail does, and half as many
    /// channels.
    pub resident_records: usize,
}

impl Settings {
    pub(crate) fn nodes_to_dial(&self) -> Vec<(Node, Vec<String>, DhPublic)> {
        let directory = &self.directory;
        let relays = directory.relays.iter().filter(|relay| relay.id > self.id);
        let relays =
            relays.map(|relay| (Node::Relay(relay.id), relay.addresses.clone(), relay.link_key));
        let towers = directory.running_towers();
        let towers = towers
            .map(|tower| (Node::Tower(tower.id), vec![tower.address.clone()], tower.link_key));
        relays.chain(towers).collect()
    }

    /// With the default amounts.
    pub fn new(id: RelayId, seed: Secret, directory: Arc<Directory>) -> Self {
        Self {
            id,
            seed,
            link_keys: seed.into(),
            features: Features::KNOWN,
            directory,
            signed_directory: None,
            trunk_balance: DEFAULT_TRUNK_BALANCE,
            max_room: DEFAULT_MAX_ROOM,
            assured_room: None,
            max_daily_loss: None,
            renew_after_blocks: DEFAULT_RENEW_AFTER_BLOCKS,
            blank_lead_blocks: BLANK_LEAD_BLOCKS,
            max_mailbox: tallyfern_wire::limits::MAX_MAILBOX,
            blank_part: BLANK_PART,
            resident_records: RESIDENT_RECORDS,
        }
    }

    /// The same, with another directory.
    pub(crate) fn under(&self, own: OwnDirectory) -> Self {
        let OwnDirectory { signed, directory, link_keys, .. } = own;
        Self { directory, signed_directory: Some(signed), link_keys, ..self.clone() }
    }

    pub(crate) fn features_in_use(&self) -> Features {
        self.features.shared_with(self.directory.features.on)
    }

    pub(crate) fn own_keys(&self) -> OwnKeys {
        let news = self.signed_directory.as_deref().map(|it| ToPhone::Directory(it.clone().into()));
        let redirection = news.as_ref().map(codec::encode).unwrap_or_default();
        OwnKeys { keys: self.link_keys.clone(), redirection }
    }

    /// Leaves most of a trunk's balance free to flow (R11).
    pub(crate) fn in_flight_cap(&self) -> Amount {
        self.trunk_balance / 5
    }
}

impl Config {
    /// Relative paths count from the file's folder.
    pub fn read(path: impl AsRef<Path>) -> Result<Self, FileError> {
        let mut config: Self = read_toml(path.as_ref())?;
        anchor_paths(path.as_ref(), [&mut config.directory, &mut config.data_dir]);
        anchor_paths(path.as_ref(), config.secrets.iter_mut().chain(&mut config.link_keys));
        Ok(config)
    }

    /// Says which value is out of range.
    pub fn check(&self) -> Result<()> {
        let (balances, most_room) = (MIN_TRUNK_BALANCE..=MAX_AMOUNT / 4, MAX_AMOUNT / 2);
        ensure!(
            self.trunk_balance.is_none_or(|it| balances.contains(&it)),
            "trunk_balance must be within {balances:?}"
        );
        ensure!(self.max_room <= Some(most_room), "max_room must be at most {most_room}");
        Ok(())
    }

    /// Checks the config against its directory.
    pub fn settings(&self) -> Result<Settings> {
        self.settings_under(self.directory_files().read()?)
    }

    pub(crate) fn directory_files(&self) -> DirectoryFiles {
        let Self { id, directory, secrets, seed, link_keys, .. } = self.clone();
        DirectoryFiles { server: Server::Relay(id), directory, secrets, seed, link_keys }
    }

    pub(crate) fn settings_under(&self, own: OwnDirectory) -> Result<Settings> {
        self.check()?;
        let trunk_balance = self.trunk_balance.unwrap_or(DEFAULT_TRUNK_BALANCE);
        let trunk_balance = trunk_balance.max(LEAST_USEFUL_TRUNK_BALANCE);
        let max_room = self.max_room.unwrap_or(DEFAULT_MAX_ROOM);
        let defaults = Settings::new(self.id, own.seed, own.directory.clone()).under(own);
        let (assured_room, max_daily_loss) = (self.assured_room, self.max_daily_loss);
        Ok(Settings {
            features: Features::of_program(self.push_gateway.is_some()),
            trunk_balance,
            max_room,
            assured_room,
            max_daily_loss,
            renew_after_blocks: self.renew_after_blocks.unwrap_or(DEFAULT_RENEW_AFTER_BLOCKS),
            ..defaults
        })
    }

    pub(crate) fn replica_config(&self, settings: &Settings) -> tallyfern_replica::Config {
        tallyfern_replica::Config {
            index: self.replica,
            addresses: self.raft_addresses.clone(),
            seats: self.seats.clone(),
            data_dir: self.data_dir.clone(),
            key: settings.seed.derive("replica key", &[]),
        }
    }
}
