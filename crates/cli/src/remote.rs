//! `remote`: the parts of a run on several machines.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread;

use clap::{Subcommand, ValueEnum};
use tallyfern_deploy::Hosts;
use tallyfern_lab::fleet;
use tallyfern_lab::history::FaultOp;
use tallyfern_lab::run::{outside, remote};
use tallyfern_lab::script::Disk;

use crate::terminal::say;
use crate::{lab, local, process};

/// One may be busy with the script while the other keeps the links alive.
const THREADS: NonZeroUsize = NonZeroUsize::new(2).unwrap();

#[derive(Subcommand)]
pub enum Command {
    /// Write the folder that every machine needs: the script, keys, directory and configs.
    Plan {
        script: PathBuf,
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        /// The servers' names or IP addresses, separated by commas. They go round the world's sites.
        #[arg(long, required = true, value_delimiter = ',')]
        hosts: Vec<String>,
        /// The host of the chain's first replica [default: the first]
        #[arg(long, value_name = "HOST")]
        chain: Option<String>,
        /// Ports count up from here. 0 takes free ones, for a trial on this machine alone.
        #[arg(long, default_value_t = 7000, value_name = "PORT")]
        first_port: u16,
    },
    /// Run one host's nodes until Ctrl-C. The same command restarts them.
    Host {
        dir: PathBuf,
        /// This machine, as the plan names it.
        name: String,
    },
    /// Play a share of the phones. One process can hold about 10,000 awake.
    Fleet {
        dir: PathBuf,
        /// Where `remote run` listens.
        #[arg(long, value_name = "HOST:PORT")]
        run: String,
        /// The share of phones goes by these [default: one for each core]
        #[arg(long)]
        threads: Option<NonZeroUsize>,
    },
    /// Set up, play, drain and audit, on nodes and a fleet that were started elsewhere.
    #[command(after_help = lab::EXIT_CODES)]
    Run {
        dir: PathBuf,
        /// Where the fleet's processes find this one.
        #[arg(long, value_name = "HOST:PORT")]
        listen: String,
        /// How many `remote fleet` processes to wait for.
        #[arg(long, value_name = "COUNT")]
        fleets: NonZeroUsize,
        /// After the set-up, wait until this file exists: time to make the network slow and lossy.
        #[arg(long, value_name = "FILE")]
        start_when: Option<PathBuf>,
    },
    /// Add a fault that you have staged to the history, in the folder of `remote run`.
    Note {
        dir: PathBuf,
        #[arg(ignore_case = true)]
        fault: Fault,
        /// Hosts or nodes. For a partition each is a side, with commas within it; a single side is
        /// cut off from all others.
        names: Vec<String>,
        /// When it took effect, in seconds since 1970 on this machine's clock [default: now]
        #[arg(long, value_name = "SECONDS")]
        at: Option<f64>,
        // Off, as nodes usually keep their disks. It makes the run's record say that they did not:
        // give it for a replaced machine. The gain was not measured; journal 057 covers such runs.
        /// The nodes started with empty disks.
        #[arg(long)]
        empty: bool,
    },
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Fault {
    /// Also a power cut, or a destroyed machine.
    Kill,
    Start,
    Pause,
    Resume,
    Partition,
    Heal,
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        process::raise_open_file_limit()?;
        let program = local::this_program()?;
        match self {
            Self::Plan { script, out, hosts, chain, first_port } => {
                plan(&script, &out, Hosts { names: hosts, chain, first_port, ..Hosts::default() })?;
            }
            Self::Host { dir, name } => {
                process::unless_stopped(remote::host(&dir, &name, &program))?.transpose()?;
            }
            Self::Fleet { dir, run, threads } => {
                let threads = threads.map_or_else(thread::available_parallelism, Ok)?;
                process::runtime(THREADS)?.block_on(fleet::join(&dir, &run, threads))?;
            }
            Self::Run { dir, listen, fleets, start_when } => {
                let run = remote::run(&dir, &listen, fleets, &program, start_when.as_deref());
                return lab::conclude(&process::runtime(THREADS)?.block_on(run)?);
            }
            Self::Note { dir, fault, names, at, empty } => {
                let at_ms = at.map_or_else(outside::unix_ms, |seconds| (seconds * 1000.0) as i64);
                let disk = empty.then_some(Disk::Empty);
                let line = outside::note(&dir, fault.op(), &names, disk, at_ms)?;
                say(serde_json::to_string(&line)?)?;
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}

fn plan(script: &Path, out: &Path, hosts: Hosts) -> anyhow::Result<()> {
    let mut nodes = BTreeMap::<_, Vec<_>>::new();
    for (node, host) in remote::plan(script, out, hosts)? {
        nodes.entry(host).or_default().push(node.to_string());
    }
    Ok(nodes
        .iter()
        .try_for_each(|(host, nodes)| say(format_args!("{host}: {}", nodes.join(" "))))?)
}

impl Fault {
    fn op(self) -> FaultOp {
        match self {
            Self::Kill => FaultOp::Kill,
            Self::Start => FaultOp::Start,
            Self::Pause => FaultOp::Pause,
            Self::Resume => FaultOp::Resume,
            Self::Partition => FaultOp::Partition,
            Self::Heal => FaultOp::Heal,
        }
    }
}
