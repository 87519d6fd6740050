//! What a replica measures of itself in either role, so that the fittest of the three can lead.

use std::time::Duration;
use std::{io, thread};

use tallyfern_chain::{ChainAddresses, ChainClient, Cursor};
use tallyfern_net::{Ferry, Leader};
use tallyfern_replica::{Liaison, Vitals};
use tokio::runtime::Builder;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use super::cpu::{Cpu, CpuMeter};
use super::late_reads::{LateReads, REMEMBERED_FOR};
use super::pages::Pages;

pub(super) const LOOK_EVERY: Duration = Duration::from_millis(250);
const READ_EVERY: Duration = Duration::from_millis(500);
/// A new link takes three round trips.
const READ_TIMEOUT: Duration = Duration::from_millis(3 * Vitals::NO_ANSWER_MS as u64);
/// A leader whose blocks have not come for this long counts as slow, however quick its reads are.
const BLOCKS_OVERDUE: Duration = Duration::from_secs(5);
/// A leader that has not said how it fares for this long has no time.
const SILENT_FOR: Duration = Duration::from_secs(1);

/// The network counts as congested after this long with no leader. Until then phones should keep asking all replicas.
const FAILOVER: Duration = Duration::from_secs(3);
/// If commits take this long meanwhile, the way through a follower is no better than any other.
const STARVED_COMMIT: Duration = Duration::from_millis(300);
/// What each read may add to the usual time, so that a chain that has moved away becomes usual.
const USUAL_DRIFT: Duration = Duration::from_millis(2);
/// So many reads in a row, each within a tenth of the last, are usual at once. A jam is never so steady.
const STEADY_READS: u32 = 4;

/// What only the leader's logic knows.
#[derive(Clone, Copy)]
pub(super) struct Leading {
    pub at: Instant,
    pub has_time: bool,
    /// What the last commit took, or the next has taken so far.
    pub commit: Duration,
    pub lacks_blocks_since: Option<Instant>,
    /// How much has come of the page of blocks that it awaits.
    pub page_bytes: usize,
}

#[derive(Clone, Copy)]
pub(super) struct SeenTip {
    pub tip: Cursor,
    pub asked_at: Instant,
}

#[derive(Default)]
pub(super) struct ChainTimes {
    last: Duration,
    /// About the shortest of late.
    usual: Option<Duration>,
    awaited_since: Option<Instant>,
}

pub(super) fn keep_timing_chain(
    address: ChainAddresses,
    tips: watch::Sender<Option<SeenTip>>,
) -> watch::Receiver<ChainTimes> {
    let (timer, times) = watch::channel(ChainTimes::default());
    if let Err(error) = on_own_thread(time_chain(address, timer, tips)) {
        tracing::error!(%error, "cannot time the chain, so a slow link to it will not move the lead");
    }
    times
}

pub(super) async fn keep_reporting(
    replica: Liaison,
    ferry: Ferry,
    mut cpu: CpuMeter,
    (leading, is_outdated): (watch::Receiver<Option<Leading>>, watch::Receiver<bool>),
    chain: watch::Receiver<ChainTimes>,
    is_cut_off: watch::Sender<bool>,
) {
    let mut late_reads = LateReads::default();
    let (mut led_at, mut pages) = (Instant::now(), Pages::default());
    let mut jammed_until = Instant::now();
    loop {
        sleep(LOOK_EVERY).await;
        let now = Instant::now();
        late_reads.look(chain.borrow().delay(), now);
        let is_stuck = led_at.elapsed() >= FAILOVER
            || leading.borrow().is_some_and(|it| it.commit >= STARVED_COMMIT);
        if late_reads.are_recent() && is_stuck {
            jammed_until = now + REMEMBERED_FOR;
        }
        ferry.set_jammed(now < jammed_until);
        let is_silent = |it: &ChainTimes| it.usual.is_none() || it.latest() > READ_TIMEOUT;
        is_cut_off.send_replace(is_silent(&chain.borrow()));
        let standing = replica.standing();
        led_at = standing.leader.map_or(led_at, |_| Instant::now());
        ferry.set_congested(late_reads.have_lasted() || led_at.elapsed() >= FAILOVER);
        let (Cpu { millicores, is_starved }, leading) = (cpu.read(), *leading.borrow());
        let lacks_blocks =
            leading.and_then(|it| Some(it.at - it.lacks_blocks_since?)) >= Some(BLOCKS_OVERDUE);
        let least_ms = if lacks_blocks { Vitals::NO_ANSWER_MS / 2 } else { 0 };
        let most_ms = pages.most_chain_ms(leading.map_or(0, |it| it.page_bytes));
        let chain_ms = chain.borrow().ms().clamp(least_ms, most_ms);
        let has_time = leading.is_some_and(|it| it.has_time && it.at.elapsed() < SILENT_FOR);
        let is_outdated = *is_outdated.borrow();
        let is_jammed = late_reads.are_recent();
        // So that no leader comes here for the sake of its cores.
        let millicores = if is_jammed && leading.is_none() { 0 } else { millicores };
        replica.report(Vitals {
            chain_ms,
            millicores,
            is_starved,
            has_time,
            is_outdated,
            is_jammed,
            hosts_ms: None,
        });
        ferry.set_leader(
            standing.leader.map(|index| Leader { index, has_time: standing.leader_has_time }),
        );
    }
}

/// A follower's main thread dozes, and a leader's may be swamped. Neither would time the chain fairly.
fn on_own_thread(work: impl Future<Output = ()> + Send + 'static) -> io::Result<()> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    thread::Builder::new().name("vitals".into()).spawn(move || runtime.block_on(work)).map(drop)
}

impl ChainTimes {
    fn latest(&self) -> Duration {
        self.last.max(self.awaited_since.map_or(Duration::ZERO, |since| since.elapsed()))
    }

    fn ms(&self) -> u32 {
        self.latest().as_millis().try_into().unwrap_or(u32::MAX)
    }

    pub fn delay(&self) -> Duration {
        self.usual.map_or(Duration::ZERO, |usual| self.latest().saturating_sub(usual))
    }
}

/// While an answer is late it asks on new links too, so that one dead link does not count.
async fn time_chain(
    address: ChainAddresses,
    times: watch::Sender<ChainTimes>,
    tips: watch::Sender<Option<SeenTip>>,
) {
    let (mut kept, mut steady_reads) = (None, 0);
    while !times.is_closed() {
        times.send_modify(|it| it.awaited_since = Some(Instant::now()));
        let mut tries = interval(READ_EVERY.max(times.borrow().last * 3 / 2));
        tries.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut reads = JoinSet::new();
        let (chain, seen, last) = loop {
            tokio::select! {
                biased;
                Some(read) = reads.join_next() => if let Ok(Some(answered)) = read {
                    break answered;
                },
                _ = tries.tick() => {
                    reads.spawn(time_read(kept.take().unwrap_or_else(|| ChainClient::new(address.clone()))));
                }
            }
        };
        drop(reads);
        kept = Some(chain);
        tips.send_replace(Some(seen));
        let is_alike = last.abs_diff(times.borrow().last) <= last / 10;
        steady_reads = if is_alike { STEADY_READS.min(steady_reads + 1) } else { 0 };
        let usual = times.borrow().usual.filter(|_| steady_reads < STEADY_READS);
        let usual = Some(usual.map_or(last, |it| last.min(it + USUAL_DRIFT)));
        times.send_replace(ChainTimes { last, usual, awaited_since: None });
        sleep(READ_EVERY).await;
    }
}

async fn time_read(chain: ChainClient) -> Option<(ChainClient, SeenTip, Duration)> {
    let asked_at = Instant::now();
    let tip = timeout(READ_TIMEOUT, chain.tip()).await.ok()?.ok()?;
    Some((chain, SeenTip { tip, asked_at }, asked_at.elapsed()))
}
