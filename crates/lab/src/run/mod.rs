//! `tallyfern run`: set a cluster up, play a script on it, drain, and audit. See `docs/lab.md`.

mod drain;
mod faults;
mod folder;
mod heists;
mod measure;
mod outline;
mod pace;
mod play;
mod setup;
mod watch;

use std::fmt::Display;
use std::io::{self, Write};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::thread;
use std::time::Instant;

use anyhow::Context;
use bitcoin::OutPoint;
use tokio::sync::mpsc;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep_until;

use self::faults::Faults;
use self::folder::Accepted;
use self::measure::Meter;
use crate::cluster::{Cluster, Shape};
use crate::fleet::{Fleet, Recorder};
use crate::history::{self, Event, Writer};
use crate::report::{self, Measured, Report};
use crate::script::{self, Checked, Line, LineError, Reader, World};
use crate::thief;

const MAX_FLEET_THREADS: usize = 16;
const MAX_WAITING_EVENTS: usize = 16 * 1024;

pub struct Options {
    /// The `tallyfern` binary that the nodes run.
    pub program: PathBuf,
    pub fleet_threads: NonZeroUsize,
}

impl Options {
    /// The phones get half of the cores, up to sixteen.
    pub fn new(program: impl Into<PathBuf>) -> Self {
        let cores = thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let threads = NonZeroUsize::new((cores / 2).min(MAX_FLEET_THREADS));
        Self { program: program.into(), fleet_threads: threads.unwrap_or(NonZeroUsize::MIN) }
    }
}

/// What all the parts of a run share.
struct Run {
    world: World,
    cluster: Arc<Cluster>,
    fleet: Fleet,
    recorder: Recorder,
    seen: tokio::sync::watch::Sender<watch::Seen>,
    crashes: AtomicU32,
}

/// Progress and warnings go to standard error. A script that cannot be played gives a
/// [`LineError`], before any node starts. Dropping the future ends every node.
pub async fn run(script: &Path, out: &Path, options: Options) -> anyhow::Result<Report> {
    let paths = (script.to_owned(), out.to_owned());
    let accepted = spawn_blocking(move || folder::accept(&paths.0, &paths.1)).await??;
    let Accepted { checked, outline, _lock } = accepted;
    checked.warnings.iter().for_each(|warning| say(format_args!("warning: {warning}")));

    let (world, shape) = (checked.world.clone(), Shape::of(&checked.world));
    let cluster =
        Cluster::create_with_proxies(out, shape, &options.program, &outline.proxied).await?;
    let recorder = Writer::create(&out.join(history::FILE_NAME)).and_then(Recorder::new);
    let recorder = recorder.context("cannot write the history")?;
    let directory = setup::hurried_directory(&cluster);
    let fleet = Fleet::start(&world, directory, recorder.clone(), options.fleet_threads)?;
    let (cluster, (seen, crashes)) = (Arc::new(cluster), Default::default());
    let run = Run { world, cluster, fleet, recorder, seen, crashes };

    let channels = run.cluster.unless_a_node_exits(setup::set_up(&run, &outline)).await?;
    let reader = Reader::open(&out.join(script::FILE_NAME))?;
    let measured = tokio::select! {
        measured = perform(&run, &checked, reader, &channels.coins) => measured?,
        Err(error) = watch::watch(&run, channels.phones) => return Err(error),
        Err(error) = faults::mind_crashes(&run) => return Err(error),
    };
    let (Run { cluster, recorder, fleet, .. }, out) = (run, out.to_owned());
    drop(fleet);
    say("auditing");
    let finish = move || {
        cluster.kill_all()?;
        recorder.flush()?;
        report::write(&out, &measured)
    };
    spawn_blocking(finish).await?
}

/// From the held payments to the balances.
async fn perform(
    run: &Run,
    checked: &Checked,
    reader: Reader,
    phone_coins: &[OutPoint],
) -> anyhow::Result<Measured> {
    let mut lines = reader.peekable();
    let is_held = |line: &Result<Line, LineError>| line.as_ref().is_ok_and(|line| line.t < 0);
    while let Some(line) = lines.next_if(is_held) {
        run.fleet.play(Instant::now(), line?.event).await?;
    }
    if checked.held_at_start > 0 {
        say(format_args!("saving {} held payments", checked.held_at_start));
        setup::save_payments(&run.fleet).await?;
    }
    drain::stop_chain(run).await?;
    let ((gang, thefts), mut thieves) = (mpsc::channel(1), JoinSet::new());
    thieves.spawn(thief::pursue(run.cluster.chain().clone(), thefts));
    let bytes_before = run.fleet.tally().await?.bytes;

    say(format_args!("playing {} events over {} s", checked.events, checked.end_ms / 1000));
    let (meter, start) = (Meter::start(&run.cluster), Instant::now() + play::LOOKAHEAD / 4);
    run.recorder.start(start);
    let (to_faults, fault_events) = mpsc::channel(MAX_WAITING_EVENTS);
    let (to_thief, heists) = mpsc::channel(MAX_WAITING_EVENTS);
    let ((), mut measured, ()) = tokio::try_join!(
        play::play(run, lines, to_faults, to_thief),
        stage_and_measure(run, meter, start, fault_events),
        heists::carry_out(run, phone_coins, heists, &gang),
    )?;

    if let Err(error) = run.cluster.wait_until_serving().await {
        say(format_args!("warning: {error:#}"));
    }
    if let Err(error) = drain::drain(run).await {
        say(format_args!("warning: the drain gave up: {error:#}"));
        measured.extra.insert("drain_gave_up".into(), format!("{error:#}").into());
    }
    run.fleet.record_balances().await?;
    measured.phone_bytes = run.fleet.tally().await?.bytes - bytes_before;
    measured.extra.insert("crashes".into(), run.crashes.load(Relaxed).into());
    measure::count_towers(&run.cluster, &mut measured).await;
    Ok(measured)
}

/// Covers the scripted time, and then lifts the faults.
async fn stage_and_measure(
    run: &Run,
    meter: Meter,
    start: Instant,
    events: mpsc::Receiver<(Instant, script::Event)>,
) -> anyhow::Result<Measured> {
    let mut faults = Faults::new(run);
    sleep_until(start.into()).await;
    run.cluster.control().set_block_ms(Some(run.world.block_ms)).await?;
    faults.stage(events).await?;
    // The tally waits its turn behind the phones' last events.
    let tally = run.fleet.tally().await?;
    run.recorder.record(Event::Drain);
    let mut measured = meter.stop(&run.cluster);
    say("draining");
    faults.lift().await?;

    let lags_ms = tally.script_lags_ms.into_iter().chain(faults.lags_ms);
    measured.script_lag_ms = measure::percentiles(lags_ms);
    let link_lag_ms = serde_json::to_value(measure::percentiles(tally.link_lags_ms))?;
    measured.extra.insert("link_lag_ms".into(), link_lag_ms);
    measured.extra.insert("wallet_troubles".into(), tally.troubles.into());
    Ok(measured)
}

fn say(line: impl Display) {
    writeln!(io::stderr(), "{line}").ok();
}
