//! The loop that drives a tower for as long as one store stays open.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tallyfern_chain::{ChainClient, ChainEvent};
use tallyfern_net::event_loop::Beat;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::{JoinSet, yield_now};
use tokio::time::{MissedTickBehavior, interval, sleep_until};

use super::{Post, chain, salvage, upkeep};
use crate::store::{DiskStore, Result};
use crate::{Input, Output, Stats, Store, Tower, Writes};

const TICK: Duration = Duration::from_millis(500);
/// How long one turn goes on taking input before it sends what it has.
const TURN: Duration = Duration::from_micros(500);
/// A busy tower takes its links' input this often.
const BEAT: Duration = Duration::from_millis(14);
/// A small write that no payee waits for comes no sooner than this after the last. Most ride on a
/// payee's.
const IDLE_WRITE_GAP: Duration = Duration::from_millis(50);
/// How long a tower whose disk refused a write serves from memory before it tries the disk again.
const REOPEN_DELAY: Duration = Duration::from_secs(60);
const QUEUED_REPORTS: usize = 16;

pub(super) enum Ending {
    Stopped,
    Reopen,
}

/// Where helpers send inputs, or the error that ends the shift.
pub(super) type Reports = mpsc::Sender<Result<Input>>;

pub(super) struct Shift<'a> {
    post: &'a mut Post,
    tower: Tower<DiskStore>,
    started: Instant,
    chain: ChainClient,
    blocks: mpsc::Receiver<ChainEvent>,
    batches: mpsc::UnboundedSender<Arc<Writes>>,
    reports: (Reports, mpsc::Receiver<Result<Input>>),
    salvaged: mpsc::Receiver<Input>,
    stats: watch::Sender<Stats>,
    chain_requests: JoinSet<()>,
    idle_write_at: Instant,
    failed: Option<Instant>,
    disk_low: bool,
}

impl<'a> Shift<'a> {
    /// Returns once nothing holds the store any more.
    pub async fn work(
        post: &'a mut Post,
        (tower, store): (Tower<DiskStore>, DiskStore),
    ) -> Result<Ending> {
        let reports = mpsc::channel(QUEUED_REPORTS);
        let (batches, unwritten) = mpsc::unbounded_channel();
        let (stats, latest_stats) = watch::channel(tower.stats());
        let (found, salvaged) = mpsc::channel(1);
        let (mut helpers, folder) = (JoinSet::new(), post.data_dir.clone());
        let place = post.settings.mates().filter(|mate| mate.id < post.settings.id).count();
        helpers.spawn(upkeep::run(
            store.clone(),
            folder.clone(),
            place,
            latest_stats,
            reports.0.clone(),
        ));
        helpers.spawn_blocking(move || salvage::run(&folder, &found));
        let (written, (writing, has_written)) = (reports.0.clone(), oneshot::channel::<()>());
        let writer = async move {
            write_batches(store, unwritten, written).await;
            drop(writing);
        };
        post.writers.send(Box::pin(writer)).ok();
        helpers.spawn(async { _ = has_written.await });

        let chain = ChainClient::new(&post.settings.directory.chain);
        let shift = Self {
            post,
            blocks: chain.follow(Some(tower.cursor())),
            tower,
            started: Instant::now(),
            chain,
            batches,
            reports,
            salvaged,
            stats,
            chain_requests: JoinSet::new(),
            idle_write_at: Instant::now(),
            failed: None,
            disk_low: false,
        };
        let ending = shift.take_turns().await;
        helpers.join_all().await;
        ending
    }

    async fn take_turns(mut self) -> Result<Ending> {
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut busy, mut beat) = (false, Beat::new(BEAT));
        loop {
            let is_due = beat.is_due();
            let listening = is_due && !self.tower.is_congested();
            let input = tokio::select! {
                biased;
                _ = &mut self.post.stopped => {
                    self.stats.send_replace(self.tower.stats());
                    return Ok(Ending::Stopped);
                }
                _ = ticks.tick() => {
                    self.stats.send_replace(self.tower.stats());
                    if !self.disk_low && self.failed.is_some_and(|at| at.elapsed() > REOPEN_DELAY) {
                        return Ok(Ending::Reopen);
                    }
                    None
                }
                Some(asker) = self.post.questions.recv() => {
                    asker.send(self.tower.status(self.now_ms())).ok();
                    None
                }
                Some(report) = self.reports.1.recv() => Some(report?),
                Some(event) = self.blocks.recv() => Some(Input::Chain(event)),
                Some(event) = self.post.links.recv(), if listening => Some(Input::Link(event)),
                Some(input) = self.salvaged.recv(), if listening => Some(input),
                () = std::future::ready(()), if busy => None,
                () = sleep_until(self.idle_write_at.into()), if is_due && self.tower.has_idle_write() => None,
                () = beat.due_asleep(), if !is_due => continue,
            };
            let is_from_link = matches!(input, Some(Input::Link(_)));
            self.take_inputs(input)?;
            if is_from_link && self.post.links.is_empty() {
                beat.take();
            }
            self.carry_out();
            busy = self.tower.step(self.now_ms())?;
            self.carry_out();
            if busy || !self.post.links.is_empty() && listening {
                yield_now().await;
            }
        }
    }

    /// Takes `first`, and then whatever else is waiting, so that one write and one frame serve many.
    fn take_inputs(&mut self, first: Option<Input>) -> Result<()> {
        let (started, mut next) = (Instant::now(), first);
        while let Some(input) = next.take() {
            match input {
                Input::WriteFailed => self.failed = Some(Instant::now()),
                Input::DiskSpace { low } => self.disk_low = low,
                _ => {}
            }
            self.tower.handle(self.now_ms(), input)?;
            if started.elapsed() < TURN && !self.tower.is_congested() {
                let link = |_| self.post.links.try_recv().map(Input::Link);
                next = self.blocks.try_recv().map(Input::Chain).or_else(link).ok();
            }
        }
        Ok(())
    }

    fn carry_out(&mut self) {
        let outputs = if self.tower.has_idle_write() && Instant::now() < self.idle_write_at {
            self.tower.take_outputs_but_write()
        } else {
            self.tower.take_outputs()
        };
        for output in outputs {
            match output {
                Output::Send(connection, frame) => self.post.switchboard.send(connection, frame),
                Output::Close(connection) => self.post.switchboard.close(connection),
                Output::Write(batch) => {
                    self.idle_write_at = Instant::now() + IDLE_WRITE_GAP;
                    self.batches.send(batch).ok();
                }
                Output::AskChain(round, request) => {
                    while self.chain_requests.try_join_next().is_some() {}
                    let (chain, reports) = (self.chain.clone(), self.reports.0.clone());
                    self.chain_requests.spawn(async move {
                        let answer = chain::ask(&chain, request).await;
                        reports.send(Ok(Input::ChainAnswer(round, answer))).await.ok();
                    });
                }
            }
        }
    }

    fn now_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }
}

/// It blocks while it writes.
async fn write_batches(
    store: DiskStore,
    mut batches: mpsc::UnboundedReceiver<Arc<Writes>>,
    reports: Reports,
) {
    while let Some(batch) = batches.recv().await {
        let report = store.write(&batch).map_or_else(
            |error| {
                tracing::error!(%error, "the disk refused a write: refusing uploads, still watching");
                Input::WriteFailed
            },
            |()| Input::Written,
        );
        reports.send(Ok(report)).await.ok();
    }
}
