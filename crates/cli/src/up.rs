//! `up`: a cluster that stays.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use clap::Args;
use tallyfern_deploy::deployment::Deployment;
use tallyfern_lab::cluster::{Cluster, Shape};
use tallyfern_lab::script::{Disk, Node, World};
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::currency::Currency;
use tallyfern_wire::directory::WITNESSED_GROUP_TOWERS;

use crate::operator::dashboard;
use crate::terminal::{count, say, shell_word, warn};
use crate::{local, process};

pub const DEFAULT_DATA_DIR: &str = "tallyfern-data";

/// A node that keeps ending has a fault that another start will not cure.
const MAX_RESTARTS: usize = 10;
const RESTART_SPAN: Duration = Duration::from_secs(60);
const RESTART_PAUSE: Duration = Duration::from_secs(1);
/// How often the folder is looked at for changes to the relays.
const WATCH_PAUSE: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_secs(10);
const LOCK_FILE: &str = "up.lock";

#[derive(Args)]
pub struct Options {
    /// Where keys, configs, logs, data and wallets are kept.
    #[arg(long, value_name = "DIR", env = "TALLYFERN_DATA", default_value = DEFAULT_DATA_DIR)]
    data: PathBuf,
    #[command(flatten)]
    upgrade: Upgrade,
    #[command(flatten)]
    wishes: Wishes,
}

#[derive(Args)]
pub struct Upgrade {
    // Off, as payees lose time that they were promised. It spares the wait for a drain: give it if
    // the old release can no longer run (journal 6400).
    /// Upgrade from before 0.7.0 though payments are held. Their cutoffs come 39 minutes sooner.
    #[arg(long, global = true, env = "TALLYFERN_MOVE_CUTOFFS")]
    pub move_cutoffs: bool,
}

#[derive(Args)]
#[command(next_help_heading = "Fixed when the cluster is first made")]
pub struct Wishes {
    /// Relays [default: 2]
    #[arg(long)]
    relays: Option<u16>,
    /// Processes for each relay, 1, 3 or 4 [default: 3, or 4 if `deploy` has four named sites]
    #[arg(long)]
    replicas: Option<u8>,
    /// Watchtowers: 4, 5, 8, 9, 10, or 12 or more [default: 4, or 5 if `deploy` has only three sites]
    #[arg(long)]
    towers: Option<u16>,
    /// Time between blocks [default: 2000]
    #[arg(long)]
    block_ms: Option<u64>,
    /// Blocks for which whoever closes a channel waits for their money [default: 1800]
    #[arg(long, value_name = "BLOCKS")]
    penalty_window: Option<u16>,
    /// The currency and its decimals, such as KES:2 [default: none, so amounts are bare numbers]
    #[arg(long, value_name = "CODE:DECIMALS")]
    currency: Option<Currency>,
}

impl Wishes {
    pub fn towers(&self) -> Option<u16> {
        self.towers
    }

    pub fn replicas(&self) -> Option<u8> {
        self.replicas
    }

    pub fn new_shape(&self) -> anyhow::Result<Shape> {
        let usual = World::new(1);
        let world = World {
            relays: self.relays.unwrap_or(2),
            replicas: self.replicas.unwrap_or(3),
            towers: self.towers.unwrap_or(WITNESSED_GROUP_TOWERS),
            block_ms: self.block_ms.unwrap_or(usual.block_ms),
            penalty_window: self.penalty_window.unwrap_or(usual.penalty_window),
            ..usual
        };
        world.check().map_err(anyhow::Error::msg)?;
        let (secret, currency) = (Secret::random(), self.currency.clone());
        Ok(Shape { secret, currency, assured_room: None, ..Shape::from(&world) })
    }

    fn check_against(&self, cluster: &Cluster, dir: &Path) -> anyhow::Result<()> {
        let shape = cluster.shape();
        let first_relays = cluster.added_relays().next().map_or(shape.relays, |relay| relay.0);
        let first_towers = cluster.added_towers().next().map_or(shape.towers, |tower| tower.0);
        let check = |flag: &str, wish: Option<u64>, made: u64| {
            ensure!(
                wish.is_none_or(|wish| wish == made),
                "the cluster in {} was made with --{flag} {made}, which cannot change; \
                 leave the option out, or name another folder with --data",
                dir.display()
            );
            Ok(())
        };
        ensure!(
            self.currency.is_none() || self.currency == shape.currency,
            "the cluster in {} was made with another --currency or none, which cannot change",
            dir.display()
        );
        check("relays", self.relays.map(u64::from), first_relays.into())?;
        check("replicas", self.replicas.map(u64::from), shape.replicas.into())?;
        check("towers", self.towers.map(u64::from), first_towers.into())?;
        check("block-ms", self.block_ms, shape.block_ms)?;
        check("penalty-window", self.penalty_window.map(u64::from), shape.penalty_window.into())
    }
}

pub fn run(options: &Options) -> anyhow::Result<ExitCode> {
    let mut new_shape = options.wishes.new_shape()?;
    if !Cluster::exists(&options.data) {
        new_shape = new_shape.with_witnesses()?;
    }
    let _lock = lock(&options.data)?;
    if let Some(Err(error)) = process::unless_stopped(stay_up(options, new_shape))? {
        return Err(error);
    }
    say(format_args!("Stopped. Everything is kept in {}.", options.data.display()))?;
    Ok(ExitCode::SUCCESS)
}

/// Held until this process ends, however it ends.
pub fn lock(dir: &Path) -> anyhow::Result<File> {
    let file = fs::create_dir_all(dir).and_then(|()| File::create(dir.join(LOCK_FILE)));
    let file = file.with_context(|| format!("cannot use {} as a folder", dir.display()))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => {
            bail!("another `tallyfern up` is already running in {}", dir.display())
        }
        Err(error) => Err(error).with_context(|| format!("cannot lock {}", dir.display())),
    }
}

pub fn is_running(dir: &Path) -> bool {
    let is_held = |file: File| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
    File::open(dir.join(LOCK_FILE)).is_ok_and(is_held)
}

async fn stay_up(options: &Options, new_shape: Shape) -> anyhow::Result<Infallible> {
    let dir = &options.data;
    ensure!(
        !Deployment::exists(dir),
        "{} is a deployment, which `tallyfern deploy start` starts",
        dir.display()
    );
    let existed = Cluster::exists(dir);
    let cluster = if existed { local::open(dir)? } else { local::create(dir, new_shape).await? };
    options.wishes.check_against(&cluster, dir)?;
    if cluster.folder().has_early_chain() && !options.upgrade.move_cutoffs {
        let advice = "Run the old release until `status` shows none held";
        let mut early = tallyfern_deploy::EarlyPayments::default();
        for node in cluster.shape().nodes() {
            early.read_disk(cluster.folder(), node)?;
        }
        early.check_none_is_held(cluster.shape(), advice)?;
    }
    let shape = cluster.shape();
    say(format_args!(
        "{} the cluster in {}: a chain, {} of {} and {}.",
        if existed { "Restarting" } else { "Making" },
        dir.display(),
        count(shape.relays, "relay"),
        count(shape.replicas, "replica"),
        count(shape.towers, "tower"),
    ))?;
    cluster.unless_a_node_exits(cluster.resume()).await?;
    if !existed {
        say("Funding the relays, which takes a few blocks...")?;
    }
    cluster.unless_a_node_exits(local::fund(&cluster)).await?;
    cluster.mark_applied()?;
    let _dashboard = dashboard::serve(0, cluster.folder().clone()).await?;
    warn_of_small_groups(&cluster);
    say(next_steps(dir, existed))?;
    keep_up(cluster).await
}

/// Only an earlier release has made them.
fn warn_of_small_groups(cluster: &Cluster) {
    let directory = cluster.directory();
    for group in directory.serving_groups().filter(|&it| !directory.has_witnesses(it)) {
        warn(format_args!(
            "warning: {group} has fewer than four towers, so a relay and one tower can steal while \
             a second is down. `tallyfern groups --help` shows how to replace it"
        ));
    }
}

/// Starts the nodes that end, and applies each change to the roster. The caller holds the [`lock`].
pub async fn keep_up(mut cluster: Cluster) -> anyhow::Result<Infallible> {
    let mut keeper = Keeper::default();
    loop {
        let outcome = match cluster.reload() {
            Ok(true) => keeper.during(&cluster, apply_changes(&cluster)).await?,
            unchanged => unchanged.map(drop),
        };
        let pause = outcome.map(|()| WATCH_PAUSE).unwrap_or_else(|error| {
            warn(format_args!("The cluster cannot be changed yet: {error:#}"));
            RETRY_PAUSE
        });
        keeper.during(&cluster, tokio::time::sleep(pause)).await?;
    }
}

async fn apply_changes(cluster: &Cluster) -> anyhow::Result<()> {
    cluster.roll_out(|action, node| drop(say(format_args!("{action} {node}")))).await?;
    local::fund(cluster).await?;
    cluster.mark_applied()?;
    Ok(say(format_args!("Every node has directory {}.", cluster.directory().serial))?)
}

fn next_steps(dir: &Path, existed: bool) -> String {
    let place = match std::path::absolute(dir) {
        Ok(whole) if dir != Path::new(DEFAULT_DATA_DIR) => {
            format!("\n  export TALLYFERN_DATA={}", shell_word(&whole))
        }
        _ => String::new(),
    };
    let unless_made = if existed { "    # unless you have already" } else { "" };
    // After `cargo run`, no `tallyfern` is on the PATH.
    let program = shell_word(Path::new(&std::env::args_os().next().unwrap_or_default()));
    format!(
        "Ready. Try this from another shell in this folder:
{place}
  {program} wallet new --wallet alice{unless_made}
  {program} wallet new --wallet bob
  {program} wallet pay --wallet alice $({program} wallet invoice --wallet bob) 2500 --memo lunch
  {program} wallet sync --wallet bob
  {program} wallet history --wallet bob

Logs are in {}. Ctrl-C stops the cluster.",
        dir.join("logs").display()
    )
}

/// Starts again the nodes that end.
#[derive(Default)]
struct Keeper {
    recent: VecDeque<(Node, Instant)>,
    /// The latest of them has not been started yet.
    is_due: bool,
}

impl Keeper {
    async fn during<T>(
        &mut self,
        cluster: &Cluster,
        work: impl Future<Output = T>,
    ) -> anyhow::Result<T> {
        tokio::select! {
            biased;
            Err(error) = self.keep(cluster) => Err(error),
            done = work => Ok(done),
        }
    }

    /// Safe to cancel.
    async fn keep(&mut self, cluster: &Cluster) -> anyhow::Result<Infallible> {
        loop {
            if let Some(&(node, ended)) = self.recent.back().filter(|_| self.is_due) {
                tokio::time::sleep_until((ended + RESTART_PAUSE).into()).await;
                if !cluster.is_removed(node) {
                    cluster.start(node, Disk::Kept)?;
                }
                self.is_due = false;
            }
            let exit = cluster.next_exit().await;
            self.recent.retain(|(_, at)| at.elapsed() < RESTART_SPAN);
            if self.recent.iter().filter(|(node, _)| *node == exit.node).count() >= MAX_RESTARTS {
                return Err(exit).context("a node keeps failing, so the cluster has stopped");
            }
            self.recent.push_back((exit.node, Instant::now()));
            self.is_due = true;
            warn(format_args!("{exit}\nStarting {} again.", exit.node));
        }
    }
}
