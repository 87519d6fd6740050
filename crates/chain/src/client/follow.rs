//! Turning pages of blocks into events. The follower asks for each page, so a slow one costs the
//! server nothing and a restarted server needs no memory of it.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bitcoin::{BlockHash, Transaction, consensus};
use serde::de::DeserializeOwned;
use tallyfern_wire::codec;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use super::replicas::{Answer, Flight, Line};
use super::{ChainClient, Greeting, Pool, Progress, check_height};
use crate::protocol::{Page, Part, Position, Request, TIP_WAIT, invalid};
use crate::{Block, ChainEvent, Cursor, Refusal};

/// Small, as a block can be large and a queued `AtTip` grows stale.
const QUEUED_EVENTS: usize = 32;
/// The server answers within about a second.
const PAGE_TIMEOUT: Duration = Duration::from_secs(5);
/// It starts again as a page makes progress.
const SLOW_PAGE_TIMEOUT: Duration = Duration::from_secs(30);
/// A new link is the wider one once it has brought this much more than the first.
const WIDER_BY_BYTES: usize = 16 << 10;
/// A tower believes the first word on the tip after such a silence only once a second has come.
const LONG_SILENCE: Duration = Duration::from_secs(3);
/// The next page would bring that a whole second later.
const SECOND_WORD_AFTER: Duration = Duration::from_millis(300);
const RECONNECT_DELAY: Duration = Duration::from_millis(200);

struct Follower {
    events: mpsc::Sender<ChainEvent>,
    cursor: Option<Cursor>,
    /// With a gap for each transaction that was left out.
    partial: Option<(BlockHash, Vec<Option<Transaction>>)>,
    /// `Lost` is said once for each outage.
    lost: bool,
    last_word: Instant,
    /// Only a lean follower has one.
    trim: Option<Trim>,
}

type Trim = fn(Transaction) -> Transaction;

impl ChainClient {
    /// As [`Self::follow`], for a node that needs no [plain](crate::is_plain) transaction, and only a
    /// part of others. A block has no bound on its bytes, so each passes through `trim` as it arrives.
    pub fn follow_trimmed(&self, from: Option<Cursor>, trim: Trim) -> mpsc::Receiver<ChainEvent> {
        spawn(self.clone(), from, Some(trim))
    }

    /// Whether a follower's last page took over 5 s. Such a follower may fall ever further behind.
    pub fn has_slow_pages(&self) -> bool {
        Duration::from_millis(self.0.page_ms.load(Relaxed)) > PAGE_TIMEOUT
    }

    /// How much has come of the page that a follower still awaits.
    pub fn page_bytes(&self) -> usize {
        self.0.page_progress.borrow().upgrade().map_or(0, |it| it.heard_bytes())
    }
}

pub(super) fn spawn(
    chain: ChainClient,
    from: Option<Cursor>,
    trim: Option<Trim>,
) -> mpsc::Receiver<ChainEvent> {
    let (events, receiver) = mpsc::channel(QUEUED_EVENTS);
    let (partial, lost, last_word) = (None, false, Instant::now());
    let follower =
        Follower { events: events.clone(), cursor: from, partial, lost, last_word, trim };
    tokio::spawn(async move {
        tokio::select! {
            () = events.closed() => {}
            () = follower.run(&chain.0) => {}
        }
    });
    receiver
}

impl Follower {
    async fn run(mut self, pool: &Pool) {
        loop {
            let Err(error) = self.read_pages(pool).await;
            let refusal = error.get_ref().and_then(|it| it.downcast_ref());
            if refusal == Some(&Refusal::unknown_block()) && !pool.lacks_blocks.swap(true, Relaxed)
            {
                tracing::error!("{error}");
            }
            if !self.lost {
                tracing::warn!(address = &*pool.replicas.addresses(), %error, "lost the chain; reconnecting");
                self.tell(ChainEvent::Lost).await;
            }
            sleep(RECONNECT_DELAY).await;
        }
    }

    async fn read_pages(&mut self, pool: &Pool) -> io::Result<Infallible> {
        let mut reader = Reader { pool, link: None };
        // Asking first spares a follower that is up to date the wait for its first `AtTip`.
        let (tip, mut round_trip): (Cursor, _) = reader.ask(&Request::Tip).await?;
        check_height(tip.height).map_err(invalid)?;
        let mut cursor = *self.cursor.get_or_insert(tip);
        let mut tip_age = (cursor == tip).then_some(round_trip);
        loop {
            // A slow page's blocks are good, but its word on the tip is old.
            match tip_age {
                Some(age) if age <= PAGE_TIMEOUT => {
                    self.tell(ChainEvent::AtTip { height: cursor.height }).await;
                    let earlier = std::mem::replace(&mut self.last_word, Instant::now());
                    if earlier.elapsed() > LONG_SILENCE && round_trip < TIP_WAIT {
                        sleep(SECOND_WORD_AFTER).await;
                        let tip: Cursor;
                        (tip, round_trip) = reader.ask(&Request::Tip).await?;
                        tip_age = (cursor == tip).then_some(round_trip);
                        continue;
                    }
                }
                Some(age) if age <= SLOW_PAGE_TIMEOUT => self.tell(ChainEvent::WasTip).await,
                _ => {}
            }
            let partial = self.partial.as_ref().map(|(hash, txs)| (*hash, txs.len() as u32));
            let position = Position { after: cursor, partial };
            let request = if self.trim.is_some() { Request::LeanBlocks } else { Request::Blocks };
            let (page, took) = reader.ask(&request(position)).await?;
            pool.lacks_blocks.store(false, Relaxed);
            tip_age = matches!(page, Page::Parts { at_tip: true, .. }).then_some(took);
            match page {
                Page::Rewind { to } => {
                    check_height(to.height).map_err(invalid)?;
                    (cursor, self.cursor, self.partial) = (to, Some(to), None);
                    self.tell(ChainEvent::Rewound { to }).await;
                }
                Page::Parts { parts, .. } => {
                    for part in parts {
                        if let Some(block) = self.assemble(cursor, &part)? {
                            cursor = block.cursor();
                            self.cursor = Some(cursor);
                            self.tell(ChainEvent::Connected(Arc::new(block))).await;
                        }
                    }
                }
            }
        }
    }

    fn assemble(&mut self, parent: Cursor, part: &Part) -> io::Result<Option<Block>> {
        let mut txs = self.partial.take().map(|(_, txs)| txs).unwrap_or_default();
        // The server starts over if a reorg has replaced the block that was half read.
        txs.truncate(part.first_tx as usize);
        for bytes in &part.txs {
            let read = || consensus::deserialize(bytes).map_err(invalid);
            txs.push(match self.trim {
                Some(_) if bytes.is_empty() => None,
                Some(trim) => Some(trim(read()?)),
                None => Some(read()?),
            });
        }
        if part.ends_block {
            return Ok(Some(Block::after(parent, part.hash, txs.into_iter().flatten().collect())));
        }
        self.partial = Some((part.hash, txs));
        Ok(None)
    }

    async fn tell(&mut self, event: ChainEvent) {
        self.lost = event == ChainEvent::Lost;
        // A dropped receiver ends the whole task.
        self.events.send(event).await.ok();
    }
}

/// One question at a time, on a link that it keeps while that is the first to answer.
struct Reader<'a> {
    pool: &'a Pool,
    link: Option<Line>,
}

impl Reader<'_> {
    /// With how long the answer took.
    async fn ask<T: DeserializeOwned>(&mut self, request: &Request) -> io::Result<(T, Duration)> {
        let (frames, link) = ([codec::encode(request)], self.link.take());
        let progress = Arc::<Progress>::default();
        self.pool.page_progress.send_replace(Arc::downgrade(&progress));
        let answer = tokio::select! {
            biased;
            answer = self.await_slowly(link, &frames, &progress) => answer?,
            answer = self.try_other_links(&frames, &progress) => answer?,
        };
        self.link = Some(answer.line);
        self.pool.page_ms.store(answer.took.as_millis() as u64, Relaxed);
        let value =
            codec::decode_padded::<Result<T, Refusal>>(&answer.frames[0]).map_err(invalid)?;
        Ok((value.map_err(io::Error::other)?, answer.took))
    }

    async fn await_slowly(
        &self,
        link: Option<Line>,
        frames: &[Vec<u8>],
        progress: &Progress,
    ) -> io::Result<Answer> {
        let round_trips = if link.is_some() { 1 } else { 2 };
        tokio::select! {
            biased;
            answer = self.exchange(link, frames, progress) => answer,
            () = progress.stall(round_trips * SLOW_PAGE_TIMEOUT) => Err(io::ErrorKind::TimedOut.into()),
        }
    }

    /// The fault may be the first link's alone. If all are narrow, each try takes from it, so the
    /// pauses double once its page has begun to come.
    async fn try_other_links(&self, frames: &[Vec<u8>], first: &Progress) -> io::Result<Answer> {
        let mut pause = PAGE_TIMEOUT;
        loop {
            sleep(pause).await;
            let other = Progress::default();
            if let Ok(Ok(answer)) = timeout(PAGE_TIMEOUT, self.exchange(None, frames, &other)).await
            {
                return Ok(answer);
            }
            if other.heard_bytes() > first.heard_bytes() + WIDER_BY_BYTES {
                return Err(io::Error::other("a new link is wider"));
            }
            if first.heard_bytes() > 0 {
                pause = (2 * pause).min(SLOW_PAGE_TIMEOUT);
            }
        }
    }

    async fn exchange(
        &self,
        link: Option<Line>,
        frames: &[Vec<u8>],
        progress: &Progress,
    ) -> io::Result<Answer> {
        self.pool
            .replicas
            .exchange(link, Greeting::Rides, Flight { frames, usual_wait: TIP_WAIT, progress })
            .await
    }
}
