//! The narrow interface through which nodes reach the chain.

mod control;
mod follow;
mod look;
mod outputs;
mod replicas;

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bitcoin::{OutPoint, Transaction};
use serde::de::DeserializeOwned;
use tallyfern_net::names::{self, Route};
use tallyfern_wire::Preimage;
use tallyfern_wire::chain::Coin;
use tallyfern_wire::crypto::{Secret, SignKey, VerifyKey};
use tallyfern_wire::deadlines::MAX_HEIGHT;
use tallyfern_wire::directory::SignedDirectory;
use tallyfern_wire::{Amount, Height, codec};
use tokio::sync::{Mutex, Notify, Semaphore, mpsc, watch};
use tokio::time::timeout;

pub use control::ChainControl;
pub use look::Look;
use replicas::{Flight, Line, Replicas};

pub use self::replicas::ChainAddresses;
use crate::faucet::{check_grant_count, request_digest};
use crate::package::{check_cost, check_package_cost, check_package_size};
use crate::protocol::{
    BATCH_BYTES, Lead, Link, MAX_REQUEST_COST, MAX_REQUEST_ITEMS, Request, Service, invalid,
};
use crate::{ChainEvent, Cursor, FaucetId, KnownDirectory, Refusal, Rejection};

/// Long enough for a broadcast behind every tower's during a mass breach. It starts again with
/// each `PROGRESS_BYTES` of the answers, as a large close takes longer on a narrow link.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
/// For a chain whose pages are slow too. It is three of the longest round trip that is of use.
const LONGEST_REQUEST_TIMEOUT: Duration = Duration::from_secs(90);
const PROGRESS_BYTES: usize = 4096;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// The peer's kernel acknowledges `WINDOW_BYTES` within a round trip, however busy the chain is.
const UNACKNOWLEDGED_LIMIT: Duration = Duration::from_secs(3);
/// Half of the window that Linux opens by default.
const WINDOW_BYTES: usize = 32 << 10;
/// No firewall forgets a link this soon.
const SURELY_REMEMBERED: Duration = Duration::from_secs(10);
const PHONE_CONNECT_OVERDUE: Duration = Duration::from_millis(600);
const MAX_LINKS: usize = 8;

#[derive(Debug, thiserror::Error)]
pub enum ChainError {
    /// The request may or may not have been carried out.
    #[error("no answer from the chain at {address}: {cause}")]
    Unreachable { address: String, cause: io::Error },
    #[error("the chain refused: {0}")]
    Refused(Refusal),
}

// Not `#[from]`: the message has the cause, and a chain of sources would print it again.
impl From<Refusal> for ChainError {
    fn from(cause: Refusal) -> Self {
        Self::Refused(cause)
    }
}

/// Cheap to clone. It connects when first used, and again whenever it must.
#[derive(Clone)]
pub struct ChainClient(Arc<Pool>);

struct Pool {
    replicas: Replicas,
    greeting: Greeting,
    /// Each with the time of its last answer.
    idle: Mutex<Vec<(Line, Instant)>>,
    links: Semaphore,
    lacks_blocks: AtomicBool,
    /// How long the last answer to a follower took.
    page_ms: AtomicU64,
    /// Of the page that a follower awaits.
    page_progress: watch::Sender<Weak<Progress>>,
}

impl Pool {
    /// A request on a new link takes two round trips.
    fn request_timeout(&self) -> Duration {
        Duration::from_millis(3 * self.page_ms.load(Relaxed))
            .clamp(REQUEST_TIMEOUT, LONGEST_REQUEST_TIMEOUT)
    }

    /// An idle link for a flight of `bytes`. If a firewall has forgotten it, nothing is acknowledged.
    /// A phone's losses look the same, and so does a busy chain whose window is full.
    async fn reuse(&self, bytes: usize) -> io::Result<Option<Line>> {
        let Some((line, used)) = self.idle.lock().await.pop() else { return Ok(None) };
        if self.replicas.are_on_radio() {
            return Ok(Some(line));
        }
        let limit = Duration::from_millis(2 * self.page_ms.load(Relaxed)).max(UNACKNOWLEDGED_LIMIT);
        let limit = (bytes <= WINDOW_BYTES).then_some(limit);
        line.end_if_unacknowledged(limit)?;
        Ok((limit.is_some() || used.elapsed() < SURELY_REMEMBERED).then_some(line))
    }
}

impl ChainClient {
    /// `address` is `host:port`, or those of the chain's replicas in order, joined by commas.
    pub fn new(address: impl Into<ChainAddresses>) -> Self {
        Self::by(address.into(), Route::Wired, Greeting::First)
    }

    /// For a node that must act however far away the chain is. It finds a hung chain later.
    pub fn patient(address: impl Into<ChainAddresses>) -> Self {
        Self::by(address.into(), Route::Wired, Greeting::Rides)
    }

    /// For a network that loses packets, and large ones above all.
    pub fn on_phone(address: impl Into<ChainAddresses>) -> Self {
        let route = Route::Radio { overdue_after: PHONE_CONNECT_OVERDUE };
        Self::by(address.into(), route, Greeting::Rides)
    }

    fn by(address: ChainAddresses, route: Route, greeting: Greeting) -> Self {
        let links = Semaphore::new(MAX_LINKS);
        Self(Arc::new(Pool {
            replicas: Replicas::new(address, route),
            greeting,
            idle: Mutex::default(),
            links,
            lacks_blocks: AtomicBool::new(false),
            page_ms: AtomicU64::new(0),
            page_progress: watch::Sender::default(),
        }))
    }

    pub fn addresses(&self) -> Arc<str> {
        self.0.replicas.addresses()
    }

    /// The next new link asks all replicas at once, and gives the last known leader no head start.
    pub fn doubt_leader(&self) {
        self.0.replicas.forget_leader();
    }

    /// Whether the chain has last told a follower of this client that it never had that follower's
    /// last block. The follower then waits, as for a lost link.
    pub fn lacks_blocks(&self) -> bool {
        self.0.lacks_blocks.load(Relaxed)
    }

    pub async fn tip(&self) -> Result<Cursor, ChainError> {
        let tip: Cursor = self.call(&Request::Tip).await?;
        check_height(tip.height)?;
        Ok(tip)
    }

    /// The network's directory, if the chain has one that `known` lacks. It is not verified.
    pub async fn directory(
        &self,
        known: KnownDirectory,
    ) -> Result<Option<SignedDirectory>, ChainError> {
        self.call(&Request::Directory(known)).await
    }

    /// Where a tower with no store can begin: `depth` blocks below the tip, or else at block 0.
    pub async fn start(&self, depth: tallyfern_wire::Height) -> Result<Cursor, ChainError> {
        let start: Cursor = self.call(&Request::Start(depth)).await?;
        check_height(start.height)?;
        Ok(start)
    }

    /// One for each of up to [`MAX_REQUEST_ITEMS`] tags.
    pub async fn old_spends(
        &self,
        through: Cursor,
        tags: Vec<tallyfern_wire::Tag>,
    ) -> Result<Vec<Option<crate::OldSpend>>, ChainError> {
        self.call(&Request::OldSpends(through, tags)).await
    }

    /// The index of the replica that mines.
    pub async fn leader(&self) -> Result<u8, ChainError> {
        self.call(&Request::Lead).await.map(|lead: Lead| lead.replica)
    }

    /// Offers any number of packages, in order, and gives one result for each. A package lists
    /// parents first and gets in whole or not at all. What the chain already has is Ok.
    pub async fn broadcast(
        &self,
        packages: Vec<Vec<Transaction>>,
    ) -> Result<Vec<Result<(), Rejection>>, ChainError> {
        // An oversized package would not fit a frame, and must not take the others down with it.
        let check = |txs: &Vec<_>| check_package_size(txs).and_then(|()| check_package_cost(txs));
        let mut results: Vec<_> = packages.iter().map(check).collect();
        let mut unsent = packages.into_iter().enumerate();
        loop {
            let (mut places, mut batch, mut bytes, mut cost) = (Vec::new(), Vec::new(), 0, 0);
            while batch.len() < MAX_REQUEST_ITEMS
                && bytes < BATCH_BYTES
                && cost <= MAX_REQUEST_COST / 2
                && let Some((place, package)) = unsent.find(|(place, _)| results[*place].is_ok())
            {
                bytes += package.iter().map(Transaction::total_size).sum::<usize>();
                cost += check_cost(&package);
                places.push(place);
                batch.push(package);
            }
            if batch.is_empty() {
                return Ok(results);
            }
            let answers: Vec<Result<(), Rejection>> = self.call(&Request::Broadcast(batch)).await?;
            for (place, answer) in places.into_iter().zip(answers) {
                results[place] = answer;
            }
        }
    }

    /// The key's confirmed, unspent plain coins: the [`crate::MAX_COINS`] largest.
    pub async fn coins(&self, key: &VerifyKey) -> Result<Vec<Coin>, ChainError> {
        self.call(&Request::Coins(*key)).await
    }

    /// The rate, for each virtual byte, that would have got into the last block.
    pub async fn fee_rate(&self) -> Result<Amount, ChainError> {
        self.call(&Request::FeeRate).await
    }

    /// As `Ledger::shown`.
    pub async fn shown(
        &self,
        outpoints: &[OutPoint],
    ) -> Result<Vec<(OutPoint, Preimage)>, ChainError> {
        let mut shown = Vec::new();
        for some in outpoints.chunks(MAX_REQUEST_ITEMS) {
            shown.append(&mut self.call(&Request::Shown(some.to_vec())).await?);
        }
        Ok(shown)
    }

    /// New coins, in the order asked. They are spendable at once and confirm in the next block,
    /// even if the chain restarts first.
    pub async fn faucet(&self, grants: Vec<(VerifyKey, Amount)>) -> Result<Vec<Coin>, ChainError> {
        self.faucet_once(Secret::random().0, grants).await
    }

    /// As [`Self::faucet`], but safe to repeat after an error: the same `id` and grants give the
    /// same coins, made once.
    pub async fn faucet_once(
        &self,
        id: FaucetId,
        grants: Vec<(VerifyKey, Amount)>,
    ) -> Result<Vec<Coin>, ChainError> {
        check_grant_count(&grants)?;
        self.call(&Request::Faucet(id, grants)).await
    }

    /// As [`Self::faucet_once`], but it also gets what the chain keeps for its `faucet_key`.
    pub async fn faucet_signed(
        &self,
        key: &SignKey,
        id: FaucetId,
        grants: Vec<(VerifyKey, Amount)>,
    ) -> Result<Vec<Coin>, ChainError> {
        check_grant_count(&grants)?;
        let signature = key.sign(request_digest(&id, &grants));
        self.call(&Request::SignedFaucet(id, grants, signature)).await
    }

    /// Every block after `from` (`None`: after the tip at first contact), in order, until the
    /// receiver is dropped. A chain that never had `from` counts as lost.
    /// Must be called within a Tokio runtime.
    pub fn follow(&self, from: Option<Cursor>) -> mpsc::Receiver<ChainEvent> {
        follow::spawn(self.clone(), from, None)
    }

    async fn call<T: DeserializeOwned>(&self, request: &Request) -> Result<T, ChainError> {
        self.read(&self.exchange(std::slice::from_ref(request), self.0.greeting).await?[0])
    }

    fn read<T: DeserializeOwned>(&self, answer: &[u8]) -> Result<T, ChainError> {
        let answer: Result<T, Refusal> =
            codec::decode_padded(answer).map_err(|cause| ChainError::Unreachable {
                address: self.0.replicas.addresses().to_string(),
                cause: invalid(cause),
            })?;
        Ok(answer?)
    }

    /// Sends all the requests before it reads their answers.
    async fn exchange(
        &self,
        requests: &[Request],
        greeting: Greeting,
    ) -> Result<Vec<Vec<u8>>, ChainError> {
        let (pool, frames) = (&self.0, requests.iter().map(codec::encode).collect::<Vec<_>>());
        let progress = Progress::default();
        let flight = Flight { frames: &frames, usual_wait: Duration::ZERO, progress: &progress };
        let attempt = async {
            let _permit = pool.links.acquire().await;
            loop {
                let idle = pool.reuse(frames.iter().map(Vec::len).sum()).await?;
                let reused = idle.is_some();
                match pool.replicas.exchange(idle, greeting, flight).await {
                    Ok(answered) => {
                        let mut idle = pool.idle.lock().await;
                        idle.retain(|(line, _)| !answered.outdates(line));
                        idle.push((answered.line, Instant::now()));
                        return Ok(Ok(answered.frames));
                    }
                    // It may have died while idle, as may the others. Every request is safe to repeat.
                    Err(_) if reused => pool.idle.lock().await.clear(),
                    Err(error) => return Err(error),
                }
            }
        };
        answer_before(progress.stall(pool.request_timeout()), &pool.replicas.addresses(), attempt)
            .await
    }
}

/// Tells a stalled answer from one that is slow to come.
#[derive(Default)]
struct Progress {
    heard_bytes: AtomicUsize,
    stepped: Notify,
}

impl Progress {
    fn heard_bytes(&self) -> usize {
        self.heard_bytes.load(Relaxed)
    }

    fn note(&self, bytes: usize) {
        if self.heard_bytes.fetch_add(bytes, Relaxed) % PROGRESS_BYTES + bytes >= PROGRESS_BYTES {
            self.stepped.notify_one();
        }
    }

    /// Ends once a step has taken `limit`.
    async fn stall(&self, limit: Duration) {
        while timeout(limit, self.stepped.notified()).await.is_ok() {}
    }
}

/// How a new connection begins.
#[derive(Clone, Copy)]
enum Greeting {
    /// Which shows a hung chain sooner.
    First,
    /// With the requests, for a link on which a round trip may take seconds.
    Rides,
}

/// Nodes add delays to heights with no check, so none may come in that leaves no room for them.
fn check_height(height: Height) -> Result<(), Refusal> {
    Refusal::unless_within("a height", height.max(1).into(), MAX_HEIGHT.into())
}

async fn connect_by(address: &str, route: Route, service: &Service) -> io::Result<Link> {
    let greeted = async { Link::greet(names::connect_by(address, route).await?, service).await };
    timeout(CONNECT_TIMEOUT, greeted).await?
}

async fn ask<T: DeserializeOwned>(link: &mut Link, frame: &[u8]) -> io::Result<Result<T, Refusal>> {
    link.send(frame).await?;
    codec::decode_padded(&link.receive().await?).map_err(invalid)
}

async fn answer_before<T>(
    limit: impl Future<Output = ()>,
    address: &str,
    attempt: impl Future<Output = io::Result<Result<T, Refusal>>>,
) -> Result<T, ChainError> {
    let outcome = tokio::select! {
        biased;
        outcome = attempt => outcome,
        () = limit => Err(io::ErrorKind::TimedOut.into()),
    };
    let unreachable = |cause| {
        let cause = address.split(',').find_map(names::trouble).map_or(cause, io::Error::other);
        ChainError::Unreachable { address: address.into(), cause }
    };
    Ok(outcome.map_err(unreachable)??)
}
