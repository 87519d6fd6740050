//! Turning pages of blocks into events. The follower asks for each page, so a slow one costs the
//! server nothing and a restarted server needs no memory of it.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::{BlockHash, Transaction, consensus};
use serde::de::DeserializeOwned;
use tallyfern_wire::codec;
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, timeout};

use super::{ChainClient, check_height, connect};
use crate::protocol::{CHAIN, Link, Page, Part, Position, Request, invalid};
use crate::{Block, ChainEvent, Cursor, Refusal};

/// Small, as a block can be large and a queued `AtTip` grows stale.
const QUEUED_EVENTS: usize = 32;
/// The server answers within about a second.
const PAGE_TIMEOUT: Duration = Duration::from_secs(5);
/// The timeout starts again with each this much of a page, which takes longer on a narrow link.
const PROGRESS_BYTES: usize = 64 << 10;
const RECONNECT_DELAY: Duration = Duration::from_millis(200);

struct Follower {
    events: mpsc::Sender<ChainEvent>,
    cursor: Option<Cursor>,
    partial: Option<(BlockHash, Vec<Transaction>)>,
    /// `Lost` is said once for each outage.
    lost: bool,
    trim: fn(Transaction) -> Transaction,
    slow_pages: SlowPages,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum SlowPages {
    Awaited,
    GivenUp,
}

impl ChainClient {
    /// As [`Self::follow`], for a node that needs only a part of some transactions. A block has no
    /// bound on its bytes, so each passes through `trim` as it arrives.
    pub fn follow_trimmed(
        &self,
        from: Option<Cursor>,
        trim: fn(Transaction) -> Transaction,
    ) -> mpsc::Receiver<ChainEvent> {
        spawn(self.0.address.clone(), from, trim, SlowPages::Awaited)
    }

    /// As [`Self::follow`], but a link too narrow for a page in 5 s counts as lost. It is for a
    /// relay's leader, which must then hand over, and not fall ever further behind.
    pub fn follow_promptly(&self, from: Option<Cursor>) -> mpsc::Receiver<ChainEvent> {
        spawn(self.0.address.clone(), from, |whole| whole, SlowPages::GivenUp)
    }
}

pub(super) fn spawn(
    address: String,
    from: Option<Cursor>,
    trim: fn(Transaction) -> Transaction,
    slow_pages: SlowPages,
) -> mpsc::Receiver<ChainEvent> {
    let (events, receiver) = mpsc::channel(QUEUED_EVENTS);
    let follower = Follower {
        events: events.clone(),
        cursor: from,
        partial: None,
        lost: false,
        trim,
        slow_pages,
    };
    tokio::spawn(async move {
        tokio::select! {
            () = events.closed() => {}
            () = follower.run(&address) => {}
        }
    });
    receiver
}

impl Follower {
    async fn run(mut self, address: &str) {
        loop {
            let Err(error) = self.read_pages(address).await;
            if !self.lost {
                tracing::warn!(address, %error, "lost the chain; reconnecting");
                self.tell(ChainEvent::Lost).await;
            }
            tokio::time::sleep(RECONNECT_DELAY).await;
        }
    }

    async fn read_pages(&mut self, address: &str) -> io::Result<Infallible> {
        let mut link = connect(address, &CHAIN).await?;
        // Asking first spares a follower that is up to date the wait for its first `AtTip`.
        let tip: Cursor = request(&mut link, Request::Tip, SlowPages::GivenUp).await?;
        check_height(tip.height).map_err(invalid)?;
        let mut cursor = *self.cursor.get_or_insert(tip);
        let mut at_tip = cursor == tip;
        loop {
            if at_tip {
                self.tell(ChainEvent::AtTip { height: cursor.height }).await;
            }
            let partial = self.partial.as_ref().map(|(hash, txs)| (*hash, txs.len() as u32));
            let position = Position { after: cursor, partial };
            let asked = Instant::now();
            let page = request(&mut link, Request::Blocks(position), self.slow_pages).await?;
            // A slow page's blocks are good, but its word on the tip is old.
            let is_slow = asked.elapsed() > PAGE_TIMEOUT;
            at_tip = matches!(page, Page::Parts { at_tip: true, .. }) && !is_slow;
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
            if is_slow {
                // The fault may be this link's alone.
                drop(link);
                link = connect(address, &CHAIN).await?;
            }
        }
    }

    fn assemble(&mut self, parent: Cursor, part: &Part) -> io::Result<Option<Block>> {
        let mut txs = self.partial.take().map(|(_, txs)| txs).unwrap_or_default();
        // The server starts over if a reorg has replaced the block that was half read.
        txs.truncate(part.first_tx as usize);
        for bytes in &part.txs {
            txs.push((self.trim)(consensus::deserialize(bytes).map_err(invalid)?));
        }
        if part.ends_block {
            return Ok(Some(Block::after(parent, part.hash, txs)));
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

async fn request<T: DeserializeOwned>(
    link: &mut Link,
    request: Request,
    slow_pages: SlowPages,
) -> io::Result<T> {
    let (progress, mut heard_bytes) = (Notify::new(), 0);
    let on_bytes = |bytes| {
        heard_bytes += bytes;
        if heard_bytes >= PROGRESS_BYTES && slow_pages == SlowPages::Awaited {
            heard_bytes = 0;
            progress.notify_one();
        }
    };
    let frames = [codec::encode(&request)];
    let stall = async { while timeout(PAGE_TIMEOUT, progress.notified()).await.is_ok() {} };
    let answers = tokio::select! {
        biased;
        answers = link.exchange(&frames, on_bytes) => answers?,
        () = stall => return Err(io::ErrorKind::TimedOut.into()),
    };
    codec::decode::<Result<T, Refusal>>(&answers[0]).map_err(invalid)?.map_err(invalid)
}
