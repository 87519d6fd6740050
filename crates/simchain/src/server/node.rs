//! The chain as its leader has it for one term, and what it does with each request.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bitcoin::{OutPoint, Transaction};
use rayon::prelude::*;
use serde::Serialize;
use tallyfern_admin::ChainStatus;
use tallyfern_chain::lean::findings;
use tallyfern_chain::protocol::{
    BATCH_BYTES, ControlRequest, MAX_REQUEST_COST, MAX_REQUEST_ITEMS, Position, Request, TIP_WAIT,
};
use tallyfern_chain::{Cursor, FaucetId, Refusal, Rejection};
use tallyfern_replica::Observer;
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::crypto::{Signature, VerifyKey};
use tallyfern_wire::{Amount, codec};
use tokio::sync::{Mutex, Semaphore, mpsc, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep, timeout};

use super::checks::{Checks, Visit};
use super::config::Config;
use super::directory::{Listing, REREAD_EVERY};
use super::log::Log;
use super::pages::{Detail, PageCache, page};
use super::records::{Records, View};
use super::staging::Staging;
use crate::Ledger;
use crate::ledger::admission::{self, Package, Route, Screened, Verified};
use crate::ledger::faucet;
use crate::ledger::records::History;

/// Waking every core costs more than checking fewer packages than this.
const MIN_PARALLEL_ITEMS: usize = 128;
/// Inputs times bytes. A request with more is checked on one thread, and only so many at once, so
/// that they leave threads for all else.
const COSTLY: u64 = 10_000_000;
const MAX_COSTLY_REQUESTS: usize = 32;
const MAX_MINED_BLOCKS: u64 = 1_000_000;

pub(super) type Answer = Arc<Vec<u8>>;

/// The chain as of its last committed block. Reading it takes no lock.
#[derive(Clone)]
struct Published {
    tip: Cursor,
    fee_rate: Amount,
    view: View,
}

impl Published {
    fn of(ledger: &Ledger<Records>) -> Self {
        Self { tip: ledger.tip(), fee_rate: ledger.fee_rate(), view: ledger.store().view().clone() }
    }
}

/// An error from any of its calls ends the term.
pub(super) struct Node {
    ledger: Mutex<Ledger<Records>>,
    published: watch::Sender<Published>,
    checks: Arc<Checks>,
    costly: Arc<Semaphore>,
    block_ms: watch::Sender<Option<u64>>,
    log: Log,
    pages: PageCache,
    faucet_key: Option<VerifyKey>,
    directory: watch::Sender<Option<Arc<Listing>>>,
    /// The last field, so that its channel closes only once the disk is free.
    pub failures: mpsc::Sender<anyhow::Error>,
}

impl Node {
    /// It blocks.
    pub fn open(
        config: &Config,
        log: Log,
        replica: Observer,
        failures: mpsc::Sender<anyhow::Error>,
    ) -> Result<Self> {
        let mut ledger = Ledger::open(Records::open(log.clone(), replica)?, config.params());
        let block_ms = Staging::resume(&mut ledger).unwrap_or(Some(config.block_ms));
        let directory = Listing::committed(ledger.store()).map(Arc::new);
        ledger.store().view().check()?;
        Ok(Self {
            published: watch::Sender::new(Published::of(&ledger)),
            ledger: Mutex::new(ledger),
            checks: Arc::default(),
            costly: Arc::new(Semaphore::new(MAX_COSTLY_REQUESTS)),
            block_ms: watch::Sender::new(block_ms),
            log,
            pages: PageCache::default(),
            faucet_key: config.faucet_key,
            directory: watch::Sender::new(directory),
            failures,
        })
    }

    /// What is read after this has every block that was announced before it.
    pub async fn confirm_lead(&self) -> Result<()> {
        Ok(self.log.confirm_lead().await?)
    }

    pub fn lead(&self) -> Answer {
        ok(self.log.lead())
    }

    pub fn tip(&self) -> Cursor {
        self.published.borrow().tip
    }

    pub async fn status(self: &Arc<Self>) -> Result<ChainStatus> {
        let block_ms = *self.block_ms.borrow();
        let directory_serial = Some(self.directory.borrow().as_ref().map_or(0, |it| it.serial()));
        self.with_ledger(move |ledger| ChainStatus {
            height: ledger.tip().height,
            block_ms,
            mempool_txs: ledger.mempool_len() as u64,
            fee_rate: ledger.fee_rate(),
            block_slots: ledger.block_slots(),
            used_slots: ledger.used_slots(),
            replica: None,
            directory_serial,
        })
        .await
    }

    pub async fn answer(self: Arc<Self>, request: Request) -> Result<Answer> {
        let items = match &request {
            Request::Outputs(outpoints)
            | Request::LeanOutputs(outpoints)
            | Request::Shown(outpoints) => outpoints.len(),
            Request::Broadcast(packages) => packages.len(),
            Request::Unspent(coins) => coins.len(),
            Request::OldSpends(_, tags) => tags.len(),
            _ => 1,
        };
        let allowed =
            Refusal::unless_within("a list's length", items as u64, MAX_REQUEST_ITEMS as u64);
        if allowed.is_err() {
            return Ok(encode(allowed));
        }
        let published = self.published.borrow().clone();
        Ok(match request {
            Request::Lead => self.lead(),
            Request::Directory(known) => Listing::answer(self.directory.borrow().as_deref(), known),
            Request::Tip => ok(published.tip),
            Request::TipAfter(anchor) => {
                let tip = move |view: &View| History(view).holds(anchor).then_some(published.tip);
                encode(self.read(published.view, tip).await?.ok_or_else(Refusal::unknown_block))
            }
            Request::Outputs(outpoints) => {
                self.read(published.view, move |view| ok(statuses(view, &outpoints))).await?
            }
            Request::LeanOutputs(outpoints) => {
                let find =
                    move |view: &View| ok(findings(&outpoints, |it| History(view).status(it)));
                self.read(published.view, find).await?
            }
            Request::Unspent(coins) => {
                self.read(published.view, move |view| ok(History(view).unspent(&coins))).await?
            }
            Request::Start(depth) => {
                self.read(published.view, move |view| ok(History(view).start(depth))).await?
            }
            Request::OldSpends(through, tags) => {
                let find = move |view: &View| encode(History(view).old_spends(through, &tags));
                self.read(published.view, find).await?
            }
            Request::Coins(key) => {
                self.read(published.view, move |view| ok(History(view).coins(&key))).await?
            }
            Request::Broadcast(packages) => encode(self.broadcast(published.view, packages).await?),
            Request::FeeRate => ok(published.fee_rate),
            Request::Shown(outpoints) => {
                ok(self.with_ledger(move |ledger| ledger.shown(&outpoints)).await?)
            }
            Request::Faucet(id, grants) => self.grant(id, grants, None).await?,
            Request::SignedFaucet(id, grants, signature) => {
                self.grant(id, grants, Some(signature)).await?
            }
            Request::Blocks(position) => self.next_page(position, Detail::Whole).await?,
            Request::LeanBlocks(position) => self.next_page(position, Detail::Lean).await?,
        })
    }

    pub async fn obey(self: Arc<Self>, request: ControlRequest) -> Result<Answer> {
        Ok(match request {
            ControlRequest::Mine { blocks } => encode(self.mine(blocks).await?),
            ControlRequest::Force(txs) => {
                let packages =
                    in_parallel(txs, |tx| admission::package(vec![tx], Route::Forced)).await?;
                ok(self.offer(packages, Route::Forced).await?)
            }
            ControlRequest::Flood { txs, blocks, fee_multiple } => {
                self.stage(move |staging, ledger| staging.flood(ledger, txs, blocks, fee_multiple))
                    .await?
            }
            ControlRequest::EndFloods => self.stage(Staging::end_floods).await?,
            ControlRequest::Reorg { depth } => {
                encode(self.with_ledger(move |ledger| ledger.reorg(depth)).await?)
            }
            ControlRequest::SetBlockMs(block_ms) => {
                let pace = self.block_ms.clone();
                // Under the lock, so that no timed block follows the answer to a pause.
                self.stage(move |staging, _| {
                    staging.set_block_ms(block_ms).map(|()| _ = pace.send_replace(block_ms))
                })
                .await?
            }
            ControlRequest::SetBlockTxs(block_txs) => {
                self.stage(move |staging, ledger| staging.set_block_txs(ledger, block_txs)).await?
            }
            ControlRequest::MempoolLen => ok(self.ledger.lock().await.mempool_len()),
            ControlRequest::ForgetReplaced => self.stage(Staging::forget_replaced).await?,
        })
    }

    async fn stage(
        self: &Arc<Self>,
        change: impl FnOnce(&mut Staging, &mut Ledger<Records>) -> Result<(), Refusal> + Send + 'static,
    ) -> Result<Answer> {
        let has_heirs = self.log.is_shared();
        let stage = move |ledger: &mut Ledger<Records>| {
            let mut staging = Staging::read(ledger.store());
            change(&mut staging, ledger)?;
            if has_heirs {
                staging.write(ledger.store_mut());
            }
            Ok(())
        };
        Ok(encode(self.with_ledger(stage).await?))
    }

    pub async fn keep_directory(self: Arc<Self>, file: Option<PathBuf>) -> Result<Infallible> {
        let Some(file) = file else { return std::future::pending().await };
        loop {
            let (file, current) = (file.clone(), self.directory.borrow().clone());
            let news = spawn_blocking(move || Listing::news_in(&file, current.as_deref())).await?;
            if let Some(news) = news.map(Arc::new) {
                let committed = news.clone();
                self.with_ledger(move |ledger| committed.commit(ledger.store_mut())).await?;
                self.directory.send_replace(Some(news));
            }
            sleep(REREAD_EVERY).await;
        }
    }

    pub async fn mine_on_time(self: Arc<Self>) -> Result<Infallible> {
        let mut setting = self.block_ms.subscribe();
        loop {
            let block_ms = setting.wait_for(Option::is_some).await?.unwrap_or_default();
            let period = Duration::from_millis(block_ms);
            let mut ticks = interval_at(Instant::now() + period, period);
            // A chain that was stopped for a while must not spend its nodes' deadlines in a burst.
            ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
            loop {
                tokio::select! {
                    _ = setting.changed() => break,
                    _ = ticks.tick() => {}
                }
                let setting = setting.clone();
                let due = move || setting.has_changed().is_ok_and(|changed| !changed);
                self.with_ledger(move |ledger| due().then(|| ledger.mine(1))).await?;
            }
        }
    }

    async fn grant(
        self: &Arc<Self>,
        id: FaucetId,
        grants: Vec<(VerifyKey, Amount)>,
        signature: Option<Signature>,
    ) -> Result<Answer> {
        let key = self.faucet_key;
        let check =
            move || (faucet::outputs(&grants), faucet::Asker::of(key, signature, &id, &grants));
        let (outputs, asker) = spawn_blocking(check).await?;
        Ok(encode(self.with_ledger(move |ledger| ledger.grant(id, outputs?, asker?)).await?))
    }

    async fn mine(self: &Arc<Self>, mut blocks: u32) -> Result<Result<Cursor, Refusal>> {
        let allowed = Refusal::unless_within("blocks", blocks.max(1).into(), MAX_MINED_BLOCKS);
        while allowed.is_ok() && blocks > 0 {
            blocks -= self.with_ledger(move |ledger| ledger.mine_some(blocks)).await?;
        }
        Ok(allowed.map(|()| self.tip()))
    }

    /// Nodes offer a transaction until they see it confirm, so many are in `view` already.
    async fn broadcast(
        self: &Arc<Self>,
        view: View,
        packages: Vec<Vec<Transaction>>,
    ) -> Result<Result<Vec<Result<(), Rejection>>, Refusal>> {
        let unconfirmed = move |view: &View| {
            let cost: u64 = packages.iter().map(tallyfern_chain::package::check_cost).sum();
            Refusal::unless_within(
                "a request's inputs times bytes",
                cost.max(1),
                MAX_REQUEST_COST,
            )?;
            let new = |txs| {
                let mut offers = admission::package(txs, Route::Mempool)?;
                if offers.iter().all(|offer| History(view).height_of(offer.txid).is_some()) {
                    offers.clear();
                }
                Ok(offers)
            };
            Ok(packages.into_iter().map(new).collect::<Vec<Package>>())
        };
        Ok(match self.read(view, unconfirmed).await? {
            Ok(packages) if packages.iter().flatten().all(Vec::is_empty) => {
                Ok(packages.into_iter().map(|package| package.map(drop)).collect())
            }
            Ok(packages) => Ok(self.offer(packages, Route::Mempool).await?),
            Err(refusal) => Err(refusal),
        })
    }

    /// Script checks run on every core, with the ledger unlocked.
    async fn offer(
        self: &Arc<Self>,
        packages: Vec<Package>,
        route: Route,
    ) -> Result<Vec<Result<(), Rejection>>> {
        let txs = packages.iter().flatten().flatten().map(|offer| &*offer.tx);
        let place =
            match route == Route::Mempool && tallyfern_chain::package::check_cost(txs) > COSTLY {
                true => Some(self.costly.clone().acquire_owned().await?),
                false => None,
            };
        let screened = self.with_ledger(move |ledger| ledger.screen(packages, route)).await?;
        let visit = Arc::new(Visit::new(self.checks.clone()));
        let shared = visit.clone();
        let verify = move |package: Result<Screened, Rejection>| {
            package?.verify(|tx, check| shared.check(tx.compute_wtxid(), check))
        };
        let verified = match place {
            None => in_parallel(screened, verify).await?,
            // The place stays taken though the sender has gone.
            Some(place) => {
                spawn_blocking(move || (screened.into_iter().map(verify).collect(), place)).await?.0
            }
        };
        self.admit(verified, route).await
    }

    /// Junk is free, so it may delay a refused offer by one block but never push it out. All that
    /// have waited get in together. The port bounds their bytes, as their requests are unanswered.
    async fn admit(
        self: &Arc<Self>,
        packages: Vec<Result<Verified, Rejection>>,
        route: Route,
    ) -> Result<Vec<Result<(), Rejection>>> {
        let (left, tip) =
            self.with_ledger(move |it| (it.admit_what_fits(packages, route), it.tip())).await?;
        if left.iter().flatten().all(Verified::is_empty) {
            return Ok(left.into_iter().map(|package| package.map(drop)).collect());
        }
        self.published.subscribe().wait_for(|published| published.tip != tip).await?;
        self.with_ledger(move |ledger| ledger.admit(left, route)).await
    }

    async fn next_page(self: &Arc<Self>, position: Position, detail: Detail) -> Result<Answer> {
        let mut news = self.published.subscribe();
        timeout(TIP_WAIT, news.wait_for(|published| published.tip != position.after)).await.ok();
        self.confirm_lead().await?;
        let Published { tip, view, .. } = news.borrow().clone();
        let read = || self.read(view, move |view| encode(page(view, tip, (position, detail))));
        self.pages.slot((position, detail), tip).get_or_try_init(read).await.cloned()
    }

    /// The lock is fair, so neither mining nor requests can starve the other.
    async fn with_ledger<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&mut Ledger<Records>) -> T + Send + 'static,
    ) -> Result<T> {
        let node = self.clone();
        spawn_blocking(move || {
            let mut ledger = node.ledger.blocking_lock();
            let outcome = work(&mut ledger);
            ledger.store().view().check()?;
            if ledger.tip() != node.tip() {
                node.published.send_replace(Published::of(&ledger));
            }
            Ok(outcome)
        })
        .await?
    }

    async fn read<T: Send + 'static>(
        self: &Arc<Self>,
        view: View,
        work: impl FnOnce(&View) -> T + Send + 'static,
    ) -> Result<T> {
        let node = self.clone();
        spawn_blocking(move || {
            let answer = work(&view);
            let checked = view.check();
            // The node outlives every view, so that a stopped server has let go of its disk.
            drop((view, node));
            checked.map(|()| answer)
        })
        .await?
    }
}

async fn in_parallel<T: Send + 'static, U: Send + 'static>(
    items: Vec<T>,
    work: impl Fn(T) -> U + Send + Sync + 'static,
) -> Result<Vec<U>> {
    let all = move || match items.len() {
        ..MIN_PARALLEL_ITEMS => items.into_iter().map(work).collect(),
        _ => items.into_par_iter().with_min_len(MIN_PARALLEL_ITEMS / 4).map(work).collect(),
    };
    Ok(spawn_blocking(all).await?)
}

fn statuses(view: &View, outpoints: &[OutPoint]) -> Vec<OutputStatus> {
    let mut bytes = 0;
    let next = |&outpoint| {
        let status = (bytes < BATCH_BYTES).then(|| History(view).status(outpoint))?;
        if let OutputStatus::Spent(spend) = &status {
            bytes += spend.tx.total_size();
        }
        Some(status)
    };
    outpoints.iter().map_while(next).collect()
}

fn ok(value: impl Serialize) -> Answer {
    encode(Ok(value))
}

fn encode(outcome: Result<impl Serialize, Refusal>) -> Answer {
    Arc::new(codec::encode(&outcome))
}
