//! Runs a `Machine` on real sockets and a real disk.
//!
//! It has a thread of its own, so that a busy owner cannot delay heartbeats, and one for the disk,
//! so that a slow fsync cannot.

mod links;

use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use tokio::sync::mpsc::{self, Receiver, Sender, UnboundedReceiver, UnboundedSender};
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep_until};

use crate::store::{DiskStore, Store};
use crate::{
    Batch, Config, Error, Event, Identity, Machine, Output, Standing, StateView, TICK, Tuning,
    Write,
};
pub use links::LINK_LIMITS;
use links::Links;

const MAX_QUEUED_EVENTS: usize = 16;
const MAX_INPUTS_PER_TURN: usize = 4096;
/// A round of replication costs three fsyncs and a dozen wake-ups whatever it carries, so a busy
/// leader starts one this often and no more.
const ROUND_INTERVAL: Duration = Duration::from_millis(8);
/// A leader that has been quiet may start this many rounds more without waiting.
const SPARE_ROUNDS: u32 = 4;

enum Command {
    Propose { term: u64, sequence: u64, batch: Batch },
    Stop,
}

/// One replica of a group. Dropping it stops it, and waits for the write under way.
pub struct Replica {
    commands: UnboundedSender<Command>,
    observer: Observer,
    thread: Option<JoinHandle<Result<(), Error>>>,
}

/// Looks at a replica from anywhere. The data folder stays locked while one is left.
#[derive(Clone)]
pub struct Observer {
    store: Arc<dyn Store>,
    standing: watch::Receiver<Standing>,
}

impl Observer {
    /// See [`Replica::applied`].
    pub fn applied(&self) -> StateView {
        StateView::of(&*self.store)
    }

    /// As of the last tick.
    pub fn standing(&self) -> Standing {
        *self.standing.borrow()
    }
}

impl Replica {
    /// The events end only if storage fails. Nothing more is acknowledged then: exit with the error
    /// that `stop` returns.
    pub async fn start(config: Config) -> Result<(Self, Receiver<Event>), Error> {
        identity(&config).check()?;
        let folder = config.data_dir.clone();
        let opening = tokio::task::spawn_blocking(move || DiskStore::open(&folder));
        let store = opening.await.map_err(Error::damaged)??;
        Self::start_on(config, Arc::new(store)).await
    }

    /// Uses `store` in place of `config.data_dir`.
    pub async fn start_on(
        config: Config,
        store: Arc<dyn Store>,
    ) -> Result<(Self, Receiver<Event>), Error> {
        let (commands, inbox) = mpsc::unbounded_channel();
        let (events, receiver) = mpsc::channel(MAX_QUEUED_EVENTS);
        let (started, has_started) = oneshot::channel();
        let (stands, standing) = watch::channel(Standing::default());
        let (own_store, span) = (store.clone(), tracing::Span::current());
        let thread = thread::Builder::new().name("replica".into()).spawn(move || {
            let _in_span = span.enter();
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let result = runtime.block_on(run(&config, own_store, started, inbox, events, stands));
            result.inspect_err(|error| tracing::error!("replica stopped: {error}"))
        })?;
        let replica =
            Self { commands, observer: Observer { store, standing }, thread: Some(thread) };
        match has_started.await {
            Ok(()) => Ok((replica, receiver)),
            Err(_) => Err(replica.stop().expect_err("only an error ends a start")),
        }
    }

    /// Never blocks. See [`Machine::propose`].
    pub fn propose(&self, term: u64, sequence: u64, batch: Batch) {
        // If the replica has failed, the end of its events says so.
        let _ = self.commands.send(Command::Propose { term, sequence, batch });
    }

    /// What this replica has applied, on any role. It trails `Committed` by a tick or a heartbeat.
    pub fn applied(&self) -> StateView {
        self.observer.applied()
    }

    pub fn observer(&self) -> Observer {
        self.observer.clone()
    }

    /// Stops the replica. An error is the one that had already stopped it.
    pub fn stop(mut self) -> Result<(), Error> {
        self.join()
    }

    fn join(&mut self) -> Result<(), Error> {
        let _ = self.commands.send(Command::Stop);
        self.thread.take().map_or(Ok(()), |thread| thread.join().expect("the replica panicked"))
    }
}

impl Drop for Replica {
    fn drop(&mut self) {
        if !thread::panicking() {
            let _ = self.join();
        }
    }
}

fn identity(config: &Config) -> Identity {
    let name = config.key.derive("replica group", &[]);
    let group = std::array::from_fn(|index| name.0[index]);
    Identity { group, index: config.index, size: config.addresses.len() }
}

async fn run(
    config: &Config,
    store: Arc<dyn Store>,
    started: oneshot::Sender<()>,
    mut commands: UnboundedReceiver<Command>,
    events: Sender<Event>,
    standing: watch::Sender<Standing>,
) -> Result<(), Error> {
    let run = rand::random();
    let mut machine = Machine::new(identity(config), store.clone(), run, Tuning::default())?;
    let (mut links, mut arrivals) = Links::listen(config).await?;
    let mut disk = Disk::start(store)?;
    let _ = started.send(());
    let mut ticks = interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut new_commands, mut new_arrivals) = (Vec::new(), Vec::new());
    let mut next_round = Instant::now();
    loop {
        let Output { frames, write } = machine.poll()?;
        write.into_iter().for_each(|write| disk.begin(write));
        frames.into_iter().for_each(|(peer, frame)| links.send(peer, frame));
        tokio::select! {
            biased;
            Ok(permit) = events.reserve(), if machine.has_event() => {
                permit.send(machine.next_event().expect("there is one"));
            }
            _ = ticks.tick() => {
                machine.tick();
                standing.send_replace(machine.standing());
                links.dial_missing();
            }
            Some(result) = disk.results.recv() => {
                result?;
                machine.written();
            }
            1.. = arrivals.recv_many(&mut new_arrivals, MAX_INPUTS_PER_TURN) => {}
            () = gather(&mut commands, &mut new_commands, &mut next_round) => {}
        }
        for arrival in new_arrivals.drain(..) {
            links.handle(arrival, &mut machine)?;
        }
        for command in new_commands.drain(..) {
            let Command::Propose { term, sequence, batch } = command else { return Ok(()) };
            machine.propose(term, sequence, batch);
        }
    }
}

/// Waits for the next round's commands. Nothing is lost if it is cancelled.
async fn gather(
    commands: &mut UnboundedReceiver<Command>,
    gathered: &mut Vec<Command>,
    next_round: &mut Instant,
) {
    if *next_round > Instant::now() {
        sleep_until(*next_round).await;
    }
    if commands.recv_many(gathered, MAX_INPUTS_PER_TURN).await == 0 {
        gathered.push(Command::Stop);
    }
    *next_round =
        (*next_round).max(Instant::now() - SPARE_ROUNDS * ROUND_INTERVAL) + ROUND_INTERVAL;
}

/// The thread that writes.
struct Disk {
    /// `None` ends the thread.
    writes: UnboundedSender<Option<Write>>,
    results: UnboundedReceiver<Result<(), Error>>,
    thread: Option<JoinHandle<()>>,
}

impl Disk {
    fn start(store: Arc<dyn Store>) -> Result<Self, Error> {
        let (writes, mut inbox) = mpsc::unbounded_channel();
        let (outbox, results) = mpsc::unbounded_channel();
        let thread = thread::Builder::new().name("replica-disk".into()).spawn(move || {
            while let Some(Some(Write { batch, sync })) = inbox.blocking_recv() {
                let _ = outbox.send(store.write(&batch, sync));
            }
        })?;
        Ok(Self { writes, results, thread: Some(thread) })
    }

    fn begin(&self, write: Write) {
        let _ = self.writes.send(Some(write));
    }
}

/// Waits, so that the data folder is free once the replica has stopped.
impl Drop for Disk {
    fn drop(&mut self) {
        let _ = self.writes.send(None);
        let _ = self.thread.take().map(JoinHandle::join);
    }
}
