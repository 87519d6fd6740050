//! `up`: a cluster that stays.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use clap::Args;
use tallyfern_lab::cluster::{Cluster, Shape};
use tallyfern_lab::script::{Disk, World};
use tallyfern_wire::crypto::Secret;

use crate::terminal::{count, say, shell_word, warn};
use crate::{local, process};

pub const DEFAULT_DATA_DIR: &str = "tallyfern-data";

/// A node that keeps ending has a fault that another start will not cure.
const MAX_RESTARTS: usize = 10;
const RESTART_SPAN: Duration = Duration::from_secs(60);
const RESTART_PAUSE: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct Options {
    /// Where keys, configs, logs, data and wallets are kept.
    #[arg(long, value_name = "DIR", env = "TALLYFERN_DATA", default_value = DEFAULT_DATA_DIR)]
    data: PathBuf,
    #[command(flatten)]
    wishes: Wishes,
}

#[derive(Args)]
#[command(next_help_heading = "Fixed when the cluster is first made")]
struct Wishes {
    /// Relays [default: 2]
    #[arg(long)]
    relays: Option<u16>,
    /// Processes for each relay, 1 or 3 [default: 3]
    #[arg(long)]
    replicas: Option<u8>,
    /// Watchtowers [default: 3]
    #[arg(long)]
    towers: Option<u16>,
    /// Time between blocks [default: 2000]
    #[arg(long)]
    block_ms: Option<u64>,
    /// Blocks for which whoever closes a channel waits for their money [default: 1800]
    #[arg(long, value_name = "BLOCKS")]
    penalty_window: Option<u16>,
}

impl Wishes {
    fn new_shape(&self) -> anyhow::Result<Shape> {
        let usual = World::new(1);
        let world = World {
            relays: self.relays.unwrap_or(2),
            replicas: self.replicas.unwrap_or(3),
            towers: self.towers.unwrap_or(3),
            block_ms: self.block_ms.unwrap_or(usual.block_ms),
            penalty_window: self.penalty_window.unwrap_or(usual.penalty_window),
            ..usual
        };
        world.check().map_err(anyhow::Error::msg)?;
        Ok(Shape { secret: Secret::random(), ..Shape::of(&world) })
    }

    fn check_against(&self, shape: &Shape, dir: &Path) -> anyhow::Result<()> {
        let check = |flag: &str, wish: Option<u64>, made: u64| {
            ensure!(
                wish.is_none_or(|wish| wish == made),
                "the cluster in {} was made with --{flag} {made}, which cannot change; \
                 leave the option out, or name another folder with --data",
                dir.display()
            );
            Ok(())
        };
        check("relays", self.relays.map(u64::from), shape.relays.into())?;
        check("replicas", self.replicas.map(u64::from), shape.replicas.into())?;
        check("towers", self.towers.map(u64::from), shape.towers.into())?;
        check("block-ms", self.block_ms, shape.block_ms)?;
        check("penalty-window", self.penalty_window.map(u64::from), shape.penalty_window.into())
    }
}

pub fn run(options: &Options) -> anyhow::Result<ExitCode> {
    let new_shape = options.wishes.new_shape()?;
    let _lock = lock(&options.data)?;
    if let Some(Err(error)) = process::unless_stopped(stay_up(options, new_shape))? {
        return Err(error);
    }
    say(format_args!("Stopped. Everything is kept in {}.", options.data.display()))?;
    Ok(ExitCode::SUCCESS)
}

/// Held until this process ends, however it ends.
fn lock(dir: &Path) -> anyhow::Result<File> {
    let file = fs::create_dir_all(dir).and_then(|()| File::create(dir.join("up.lock")));
    let file = file.with_context(|| format!("cannot use {} as a folder", dir.display()))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => {
            bail!("another `tallyfern up` is already running in {}", dir.display())
        }
        Err(error) => Err(error).with_context(|| format!("cannot lock {}", dir.display())),
    }
}

async fn stay_up(options: &Options, new_shape: Shape) -> anyhow::Result<Infallible> {
    let dir = &options.data;
    let existed = Cluster::exists(dir);
    let cluster = if existed { local::open(dir)? } else { local::create(dir, new_shape).await? };
    let shape = cluster.shape();
    options.wishes.check_against(shape, dir)?;
    say(format_args!(
        "{} the cluster in {}: a chain, {} of {} and {}.",
        if existed { "Restarting" } else { "Making" },
        dir.display(),
        count(shape.relays, "relay"),
        count(shape.replicas, "replica"),
        count(shape.towers, "tower"),
    ))?;
    cluster.start_all().await?;
    if !existed {
        say("Funding the relays, which takes a few blocks...")?;
    }
    local::fund(&cluster).await?;
    say(next_steps(dir, existed))?;
    restart_what_ends(&cluster).await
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

async fn restart_what_ends(cluster: &Cluster) -> anyhow::Result<Infallible> {
    let mut recent = VecDeque::new();
    loop {
        let exit = cluster.next_exit().await;
        recent.retain(|(_, at): &(_, Instant)| at.elapsed() < RESTART_SPAN);
        if recent.iter().filter(|(node, _)| *node == exit.node).count() >= MAX_RESTARTS {
            return Err(exit).context("a node keeps failing, so the cluster has stopped");
        }
        recent.push_back((exit.node, Instant::now()));
        warn(format_args!("{exit}\nStarting {} again.", exit.node));
        tokio::time::sleep(RESTART_PAUSE).await;
        cluster.start(exit.node, Disk::Kept)?;
    }
}
