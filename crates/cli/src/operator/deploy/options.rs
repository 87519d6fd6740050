//! The arguments of `deploy`.

use std::path::PathBuf;

use clap::{Args, Subcommand};
use tallyfern_deploy::Sites;
use tallyfern_wire::features::Features;
use tallyfern_wire::{Amount, Height};

use super::certify::Certify;
use super::money::{Fee, Withdraw};
use super::rotate::Rotate;
use crate::arguments::{self, number, relay};
use crate::groups::Group;
use crate::up::{DEFAULT_DATA_DIR, Upgrade, Wishes};

/// Less would not pay for its own spending.
const MIN_FUNDING: Amount = 10_000;

#[derive(Args)]
#[command(after_help = "Example, with three hosts in hosts.txt:
  tallyfern deploy init hosts.txt --key ~/signing.key
  tallyfern deploy apply
  tallyfern status
  tallyfern deploy restart

A NAME is a node (relay-1.2, tower-0, chain.0), chain, a relay (relay-1), a group of towers (group-0), a host or a site.")]
pub struct Options {
    #[command(subcommand)]
    pub command: Command,
    /// The deployment's folder.
    #[arg(long, global = true, value_name = "DIR")]
    #[arg(env = "TALLYFERN_DATA", default_value = DEFAULT_DATA_DIR)]
    pub data: PathBuf,
    /// Given a host and a script, this command runs the script there as root.
    #[arg(long, global = true, value_name = "COMMAND", env = "TALLYFERN_SSH")]
    #[arg(
        default_value = "ssh -l root -o BatchMode=yes -o ConnectTimeout=10 -o ServerAliveInterval=10"
    )]
    pub ssh: String,
    /// The longest time to wait for one node, or for one script on a host.
    #[arg(long, global = true, value_name = "SECONDS", default_value_t = 120)]
    pub wait: u32,
    #[command(flatten)]
    pub upgrade: Upgrade,
}

#[derive(Subcommand)]
pub enum Command {
    /// Write a new network's keys, directory, configs, systemd units and Prometheus config.
    Init(Init),
    /// Show each node's host and addresses.
    List,
    /// Install on the hosts, start what does not run, and wait until all have the directory.
    Apply(Nodes),
    /// Start nodes, and wait until they are well.
    Start(Nodes),
    /// Stop nodes that can be spared.
    Stop {
        #[command(flatten)]
        nodes: Nodes,
        // Off, as payments stop while deadlines run on. It can stop the chain or a whole network:
        // give it for an upgrade that changes the protocol, or a shutdown. The gain was not
        // measured (journal 161, 231).
        /// Also those without which payments stop.
        #[arg(long)]
        force: bool,
    },
    /// Restart nodes one at a time, each only while its relay or group can spare it.
    Restart(Nodes),
    /// Rebuild a lost site's nodes on the machines that its hosts' names now lead to, towers first.
    ReplaceSite {
        /// Its old machines must never come back.
        site: String,
    },
    /// Give a relay or a tower money from the simulated chain's faucet.
    Fund {
        /// Such as relay-1 or tower-0.
        name: String,
        /// A tower gets it as many small coins.
        #[arg(value_parser = |text: &str| arguments::at_least(MIN_FUNDING, text))]
        amount: Amount,
    },
    /// Replace an outdated deployment.toml with the newest that the hosts were given.
    Fetch {
        /// The file of the signing key. It is needed only if hosts have directories that have parted ways.
        #[arg(long, value_name = "FILE", env = "TALLYFERN_SIGNING_KEY")]
        key: Option<PathBuf>,
    },
    /// What `apply` runs on each host, before it changes any.
    #[command(hide = true)]
    CheckHost { root: PathBuf, running_units: Vec<String> },
    /// What a node's unit runs, before it gives the node its disk.
    #[command(hide = true)]
    CheckDisk { disk: PathBuf },
    /// Replace the link keys of relays or towers, or the key that signs the directory.
    Rotate(Rotate),
    /// Certify a wallet's name, once you have checked who owns the wallet.
    Certify(Certify),
    /// Change what a relay charges for a payment.
    Fee(Fee),
    /// Pay a relay's money to an address, exactly once.
    Withdraw(Withdraw),
    /// Turn an optional feature on, once every node has it.
    Feature {
        /// Such as wake.
        name: Features,
        /// From this block on, phones without it can make no payment [default: never]
        #[arg(long, value_name = "HEIGHT")]
        require_from: Option<Height>,
        #[command(flatten)]
        key: Key,
    },
    /// Add a host, or give one a new private address or site.
    Host {
        /// Its DNS name or IP address.
        name: String,
        /// Its IP address on the network that only your machines reach.
        private: Option<String>,
        /// Where it stands. No site gets two nodes of one relay or group.
        #[arg(long, value_name = "NAME")]
        site: Option<String>,
    },
    /// Reach a host no more, once it has no nodes.
    ForgetHost {
        /// As it was added.
        name: String,
    },
    /// Give a chain that has one replica two more. It stops until the first has been copied.
    ReplicateChain {
        /// Their hosts, separated by a comma [default: those with the fewest nodes]
        #[arg(long, value_name = "HOSTS", value_delimiter = ',')]
        on: Vec<String>,
        #[command(flatten)]
        key: Key,
    },
    /// Give the chain and every relay a fourth replica. Each needs a site that has none of its others.
    AddReplica {
        #[command(flatten)]
        key: Key,
    },
    /// Run a replica on another host, where it starts empty. Its old machine can then do no harm.
    MoveReplica {
        /// Such as relay-1.2 or chain.0.
        replica: String,
        /// One that `deploy host` has added, in a site with no other replica of that relay.
        host: String,
        #[command(flatten)]
        key: Key,
    },
    /// Go on from the only disk that a relay or the chain has left. This is for good.
    Recover {
        /// Such as relay-1, or chain.
        name: String,
    },
    /// Add a relay.
    AddRelay {
        /// Its replicas' hosts, separated by commas [default: those with the fewest nodes]
        #[arg(long, value_name = "HOSTS", value_delimiter = ',')]
        on: Vec<String>,
        #[command(flatten)]
        key: Key,
    },
    /// Add a tower to a group, which can have five. It gets two if four would depend on one site.
    AddTower {
        /// Such as group-0.
        #[arg(value_parser = arguments::group)]
        group: u16,
        /// Its host [default: the one with the fewest nodes]
        #[arg(long, value_name = "HOST")]
        on: Option<String>,
        #[command(flatten)]
        sharing: Sharing,
        #[command(flatten)]
        key: Key,
    },
    /// Add a group of towers: four, or five if four would depend on one site. No phone uses it until it is opened.
    AddGroup {
        /// Its towers' hosts, separated by commas [default: those with the fewest nodes]
        #[arg(long, value_name = "HOSTS", value_delimiter = ',')]
        on: Vec<String>,
        #[command(flatten)]
        sharing: Sharing,
        #[command(flatten)]
        key: Key,
    },
    /// Send phones to an added group.
    OpenGroup {
        #[command(flatten)]
        group: Group,
        #[command(flatten)]
        key: Key,
    },
    /// Have a group take no more records, and the others copy those that it has. This is for good.
    RetireGroup {
        #[command(flatten)]
        group: Group,
        #[command(flatten)]
        key: Key,
    },
    /// Run a retiring group no more, once the others have its records.
    RemoveGroup {
        #[command(flatten)]
        group: Group,
        // Off, as records that heirs have not copied may be lost. It ends a removal that a dead
        // tower blocks: give it only then. The gain was not measured
        // (journal 334, 892).
        /// Go ahead even if a tower does not answer.
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        key: Key,
    },
    /// Run a tower on another host, where it copies its group's records.
    MoveTower {
        /// Such as tower-1.
        #[arg(value_parser = |text: &str| number(text, "tower-"))]
        tower: u16,
        /// One that `deploy host` has added, in a site with no other tower of that group.
        host: String,
        #[command(flatten)]
        key: Key,
    },
    /// Have a relay open no more channels, and its phones move away as they wake. This is for good.
    Drain {
        /// Such as relay-1.
        #[arg(value_parser = relay)]
        relay: u16,
        #[command(flatten)]
        key: Key,
    },
    /// Have a drained relay take no more payments, and close its trunks.
    Retire {
        /// Such as relay-1.
        #[arg(value_parser = relay)]
        relay: u16,
        // Off, as it closes sleeping phones' channels on chain. It lets a relay retire without
        // waiting for them: give it once they have had time to move. The gain was not measured
        // (journal 068).
        /// Go ahead even if it has channels left. It closes those on chain.
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        key: Key,
    },
    /// Give up a relay whose disks are old: its phones and peers close on chain. This is for good.
    Abandon {
        /// Such as relay-1.
        #[arg(value_parser = relay)]
        relay: u16,
        // Off, as abandoning is for good and closes every channel. It frees phones from a relay
        // that cannot report its own state: give it if its disks are gone. The gain was not
        // measured (journal 236).
        /// Go ahead even if it does not say that its disks are old.
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        key: Key,
    },
    /// Run a retired or abandoned relay no more, once it has nothing left.
    Remove {
        /// Such as relay-1.
        #[arg(value_parser = relay)]
        relay: u16,
    },
}

#[derive(Args)]
pub struct Nodes {
    /// Nodes (relay-1.2, tower-0, chain.0), chain, relays (relay-1), groups (group-0), hosts or sites [default: all]
    pub names: Vec<String>,
}

#[derive(Args)]
pub struct Key {
    /// The file of the key that signs the directory. Keep it away from the hosts.
    #[arg(long = "key", value_name = "FILE", env = "TALLYFERN_SIGNING_KEY")]
    pub path: PathBuf,
}

#[derive(Args)]
pub struct Init {
    /// A text file. Each line has a host's name or IP address, then perhaps its private address, then perhaps site=NAME.
    pub hosts: PathBuf,
    #[command(flatten)]
    pub key: Key,
    // Off, as one machine is no real network. It needs no hosts: use it to practise or test the
    // operator's steps. The gain was not measured (journal 161).
    /// Run the nodes on this machine, with no ssh or systemd. The hosts are 127.0.0.2 and so on.
    #[arg(long)]
    pub rehearsal: bool,
    /// The folder on each host.
    #[arg(long, value_name = "DIR", default_value = "/opt/tallyfern")]
    pub root: String,
    /// Ports count up from here [default: 7000, or in a rehearsal free ones]
    #[arg(long, value_name = "PORT")]
    pub first_port: Option<u16>,
    /// What each relay first gets from the faucet [default: plenty]
    #[arg(long, value_name = "AMOUNT", value_parser = arguments::amount_or_zero)]
    pub relay_funds: Option<Amount>,
    #[command(flatten)]
    pub sharing: Sharing,
    #[command(flatten)]
    pub wishes: Wishes,
}

#[derive(Args)]
pub struct Sharing {
    // Off, as it allows a theft. It saves a fourth site, so use it only if none can be had (journal 12002).
    /// Let a site have two towers of a group. While that site is down, a relay and one other tower can rob a payee.
    #[arg(long)]
    share_sites: bool,
}

impl Sharing {
    pub fn sites(&self) -> Sites {
        if self.share_sites { Sites::Shared } else { Sites::Apart }
    }
}
