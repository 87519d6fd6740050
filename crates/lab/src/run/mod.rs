//! `tallyfern run`: set a cluster up, play a script on it, drain, and audit.
//! See `docs/internals/lab.md`.

mod causes;
mod cue;
mod drain;
mod faults;
mod folder;
mod heists;
mod inquiry;
mod local;
mod measure;
mod outline;
pub mod outside;
mod pace;
mod play;
mod progress;
pub mod remote;
mod setup;
mod verdict;
mod watch;

use std::fmt::Display;
use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Context;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::sleep_until;

use self::cue::Cue;
use self::faults::Faults;
use self::folder::Accepted;
pub(crate) use self::local::run_and_keep_audit;
pub use self::local::{Options, run};
use self::measure::Meter;
use crate::audit::Audit;
use crate::cluster::Cluster;
use crate::fleet::{Crew, Recorder, packets};
use crate::history::{self, Event, Writer};
use crate::report::{Measured, Report};
use crate::script::{self, Reader, World};

const MAX_WAITING_EVENTS: usize = 16 * 1024;
/// For every fleet process to hear of the start, and read its first events.
const START_NOTICE: Duration = Duration::from_millis(100);

/// What all the parts of a run share.
struct Run {
    world: World,
    cluster: Arc<Cluster>,
    fleet: Crew,
    recorder: Recorder,
    seen: tokio::sync::watch::Sender<watch::Seen>,
    crashes: AtomicU32,
    began: Instant,
}

impl Run {
    /// Whether the nodes were started elsewhere.
    fn is_remote(&self) -> bool {
        !self.cluster.is_here(self.cluster.shape().first_node())
    }
}

/// From a cluster with no money to the report. The set-up `began` before, with its files.
async fn conduct(
    script: &Accepted,
    cluster: Cluster,
    fleet: Crew,
    began: Instant,
    cue: Cue<'_>,
) -> anyhow::Result<(Report, Audit)> {
    let history = cluster.folder().0.join(history::FILE_NAME);
    let recorder = Writer::create(&history).and_then(Recorder::new);
    let recorder = recorder.context("cannot write the history")?;
    let (world, (seen, crashes)) = (script.checked.world.clone(), Default::default());
    let run = Run { world, cluster: Arc::new(cluster), fleet, recorder, seen, crashes, began };
    let played = async {
        let phones = run.cluster.unless_a_node_exits(setup::set_up(&run, &script.outline)).await?;
        let measured = tokio::select! {
            measured = perform(&run, script, cue) => measured?,
            Err(error) = watch::watch(&run, phones, &script.outline) => return Err(error),
            Err(error) = faults::mind_crashes(&run) => return Err(error),
        };
        run.recorder.flush()?;
        run.fleet.merge_histories(&history).await.map(|()| measured)
    };
    let shown = async {
        tokio::select! {
            measured = played => measured,
            Err(error) = progress::show(&run.fleet) => Err(error),
        }
    };
    let measured = run.fleet.attend(shown).await?;
    run.fleet.dismiss().await;
    say("auditing");
    verdict::report(run.cluster, measured).await
}

/// From the held payments to the balances.
async fn perform(run: &Run, script: &Accepted, cue: Cue<'_>) -> anyhow::Result<Measured> {
    let checked = &script.checked;
    let mut lines = Reader::open(&run.cluster.folder().0.join(script::FILE_NAME))?;
    if checked.held_at_start > 0 {
        say(format_args!("saving {} held payments", checked.held_at_start));
        run.fleet.hold().await?;
        let held = checked.held_at_start as usize;
        let skipping = spawn_blocking(move || {
            lines.by_ref().take(held).for_each(drop);
            lines
        });
        setup::save_payments(run).await?;
        lines = skipping.await?;
    }
    drain::stop_chain(run).await?;
    let bytes_before = run.fleet.tally().await?.bytes;

    let (set_up_s, events) =
        (run.began.elapsed().as_secs(), checked.events - checked.held_at_start);
    say(format_args!("the set-up took {set_up_s} s"));
    cue.begin(run, &script.outline).await?;
    say(format_args!("playing {events} events over {} s", checked.end_ms / 1000));
    let (meter, start) = (Meter::start(run).await?, Instant::now() + START_NOTICE);
    run.recorder.start(start);
    let (to_faults, fault_events) = mpsc::channel(MAX_WAITING_EVENTS);
    let (to_thief, heists) = mpsc::channel(MAX_WAITING_EVENTS);
    let ((), mut measured, ()) = tokio::try_join!(
        play::play(run, lines, to_faults, to_thief),
        stage_and_measure(run, meter, start, fault_events),
        heists::carry_out(run, heists),
    )?;

    cue.end(run, &script.outline)?;
    let draining = Instant::now();
    run.cluster.wait_for_chain().await?;
    if let Err(error) = run.cluster.wait_until_serving().await {
        say(format_args!("warning: {error:#}"));
    }
    if let Err(error) = drain::drain(run).await {
        say(format_args!("warning: the drain gave up: {error:#}"));
        measured.extra.insert("drain_gave_up".into(), format!("{error:#}").into());
    }
    run.fleet.record_balances().await?;
    measured.phone_bytes = run.fleet.tally().await?.bytes - bytes_before;
    measured.extra.insert("set_up_s".into(), set_up_s.into());
    measured.extra.insert("drain_s".into(), draining.elapsed().as_secs().into());
    measured.extra.insert("nodes_measured".into(), (measured.cpu_s.relay > 0.0).into());
    if !run.is_remote() {
        causes::record(run)?;
        measured.extra.insert("crashes".into(), run.crashes.load(Relaxed).into());
        measure::count_towers(&run.cluster, &mut measured).await;
    }
    Ok(measured)
}

/// Covers the scripted time, and then lifts the faults.
async fn stage_and_measure(
    run: &Run,
    mut meter: Meter,
    start: Instant,
    events: mpsc::Receiver<(Instant, script::Event)>,
) -> anyhow::Result<Measured> {
    let mut faults = Faults::new(run);
    let stage = async {
        sleep_until(start.into()).await;
        run.cluster.control().set_block_ms(Some(run.world.block_ms)).await?;
        faults.stage(events).await
    };
    tokio::select! {
        played = async { tokio::try_join!(run.fleet.play(start), stage) } => played?,
        never = meter.keep_asking(run) => match never {},
    };
    // The tally waits its turn behind the phones' last events.
    let tally = run.fleet.tally().await?;
    run.recorder.record(Event::Drain);
    let mut measured = meter.stop(run).await?;
    say("draining");
    faults.lift().await?;

    let lags_ms = tally.script_lags_ms.into_iter().chain(faults.lags_ms);
    measured.script_lag_ms = measure::percentiles(lags_ms);
    let link_lag_ms = serde_json::to_value(measure::percentiles(tally.link_lags_ms))?;
    measured.extra.insert("link_lag_ms".into(), link_lag_ms);
    measured.extra.extend(tally.packets.figures().map(|(key, count)| (key.into(), count.into())));
    if tally.packets.wakes > 0 {
        let overruns = packets::overruns()?;
        if overruns > 0 {
            say(format_args!("warning: short of CPU, the links lost {overruns} packets more"));
        }
        measured.extra.insert("phone_packets_overrun".into(), overruns.into());
    }
    measured.extra.insert("wallet_troubles".into(), tally.troubles.into());
    Ok(measured)
}

pub(crate) fn say(line: impl Display) {
    writeln!(io::stderr(), "{line}").ok();
}
