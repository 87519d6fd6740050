//! What the owner has asked of one connection: frames to send, and how to end.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::task::Waker;

use bytes::BytesMut;
use tokio::sync::Notify;

use crate::budget::{Budget, Share};
use crate::datagram::{Experience, Haste};
use crate::framing::{put_frame, take_front};
use crate::{CloseCause, Limits, Source};

/// A frame of no more than this is taken for a ping.
const PING_BYTES: usize = 8;

#[derive(Clone)]
pub enum Ending {
    Close,
    Abandon,
    Fail(CloseCause),
}

impl From<CloseCause> for Ending {
    fn from(cause: CloseCause) -> Self {
        Self::Fail(cause)
    }
}

struct Queue {
    stream: BytesMut,
    /// All that has ever been queued, and where the last frame in it ends that is awaited.
    pushed_bytes: u64,
    awaited_bytes: u64,
    /// Since all was last written, as the allocation stays until then.
    peak_bytes: usize,
    share: Share,
    ending: Option<Ending>,
    experience: Option<Experience>,
    address: Option<SocketAddr>,
}

pub struct Outbox {
    pub limits: Limits,
    pub budget: Option<Arc<Budget>>,
    is_proven: AtomicBool,
    is_sure: AtomicBool,
    vouched_bytes: AtomicUsize,
    source: OnceLock<Source>,
    queue: Mutex<Queue>,
    writable: Notify,
    /// Takes the place of `writable`, once the handshake is over.
    bell: OnceLock<Waker>,
    ended: Notify,
    business: Notify,
}

impl Outbox {
    pub fn new(limits: Limits, budget: Option<Arc<Budget>>) -> Arc<Self> {
        Arc::new_cyclic(|own| {
            let share = Share::new(budget.clone(), own.clone());
            let queue = Queue {
                stream: BytesMut::new(),
                pushed_bytes: 0,
                awaited_bytes: 0,
                peak_bytes: 0,
                share,
                ending: None,
                experience: None,
                address: None,
            };
            let (is_proven, source, writable, ended, business) = Default::default();
            Self {
                limits,
                budget,
                is_proven,
                is_sure: AtomicBool::new(false),
                vouched_bytes: AtomicUsize::new(0),
                source,
                queue: Mutex::new(queue),
                writable,
                bell: OnceLock::new(),
                ended,
                business,
            }
        })
    }

    /// Whether an authentic record has come over TCP, which no replay of a hello can bring.
    pub fn is_proven(&self) -> bool {
        self.is_proven.load(Relaxed)
    }

    pub fn note_proof(&self) {
        self.is_proven.store(true, Relaxed);
    }

    /// Whether a datagram on this link is all but sure to arrive.
    pub fn is_sure(&self) -> bool {
        self.is_sure.load(Relaxed)
    }

    pub fn set_sure(&self, is_sure: bool) {
        self.is_sure.store(is_sure, Relaxed);
    }

    pub fn vouch(&self, bytes: usize) {
        self.vouched_bytes.store(bytes, Relaxed);
    }

    pub fn vouched_bytes(&self) -> usize {
        self.vouched_bytes.load(Relaxed)
    }

    /// `None` until a packet has come.
    pub fn experience(&self) -> Option<Experience> {
        self.queue().experience
    }

    /// Where the peer's datagrams come from.
    pub fn address(&self) -> Option<SocketAddr> {
        self.queue().address
    }

    pub fn note_experience(&self, seen: Experience, address: Option<SocketAddr>) {
        let mut queue = self.queue();
        (queue.experience, queue.address) = (Some(seen), address);
    }

    pub fn source(&self) -> Source {
        self.source.get().copied().unwrap_or_default()
    }

    /// The first that is proved stands.
    pub fn note_source(&self, source: Source) {
        if source != Source::default() {
            self.source.get_or_init(|| source);
        }
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("no holder panics")
    }

    /// The stream is in order, so all before an awaited frame is awaited too.
    pub fn awaited_bytes(&self) -> u64 {
        self.queue().awaited_bytes
    }

    pub fn push(&self, frame: &[u8]) {
        self.push_with(frame, Haste::Awaited);
    }

    pub fn push_with(&self, frame: &[u8], haste: Haste) {
        let mut queue = self.queue();
        if queue.ending.is_some() {
            return;
        }
        let (limit_bytes, before_bytes) = (self.limits.max_queued_bytes, queue.stream.len());
        let queued = put_frame(&mut queue.stream, frame, self.limits.max_frame_bytes);
        match queued {
            Err(cause) => self.end_locked(queue, Ending::Fail(cause)),
            Ok(()) if queue.stream.len() > limit_bytes => {
                self.end_locked(queue, Ending::Fail(CloseCause::QueueFull { limit_bytes }));
            }
            Ok(()) => {
                queue.pushed_bytes += (queue.stream.len() - before_bytes) as u64;
                if haste == Haste::Awaited {
                    queue.awaited_bytes = queue.pushed_bytes;
                }
                let Queue { stream, peak_bytes, share, .. } = &mut *queue;
                *peak_bytes = stream.len().max(*peak_bytes);
                let evicted = share.set(*peak_bytes);
                drop(queue);
                self.wake_writer();
                if frame.len() > PING_BYTES && haste == Haste::Awaited {
                    self.business.notify_waiters();
                }
                evicted.cut_off();
            }
        }
    }

    /// From now on, each frame and the ending wake `bell`, and nobody who waits in `take`.
    pub fn ring_at(&self, bell: Waker) {
        self.bell.get_or_init(|| bell);
    }

    fn wake_writer(&self) {
        self.bell.get().map_or_else(|| self.writable.notify_one(), Waker::wake_by_ref);
    }

    /// Waits until the owner sends more than a ping, and awaits it.
    pub async fn next_business(&self) {
        self.business.notified().await;
    }

    /// The first ending stands.
    pub fn end(&self, ending: Ending) {
        self.end_locked(self.queue(), ending);
    }

    fn end_locked(&self, mut queue: MutexGuard<Queue>, ending: Ending) {
        if !matches!(queue.ending.get_or_insert(ending), Ending::Close) {
            queue.stream = BytesMut::new();
        }
        drop(queue);
        self.wake_writer();
        self.ended.notify_one();
    }

    pub fn is_empty(&self) -> bool {
        self.queue().stream.is_empty()
    }

    /// Waits for up to `max_bytes` of frames, or for the ending once none are left.
    pub async fn take(&self, max_bytes: usize) -> Result<BytesMut, Ending> {
        loop {
            if let Some(taken) = self.try_take(max_bytes) {
                return taken;
            }
            self.writable.notified().await;
        }
    }

    pub fn try_take(&self, max_bytes: usize) -> Option<Result<BytesMut, Ending>> {
        match &mut *self.queue() {
            Queue { stream, .. } if !stream.is_empty() => Some(Ok(take_front(stream, max_bytes))),
            Queue { ending: Some(ending), .. } => Some(Err(ending.clone())),
            Queue { ending: None, peak_bytes, share, .. } => {
                *peak_bytes = 0;
                share.clear();
                None
            }
        }
    }

    pub fn try_ending(&self) -> Option<Ending> {
        self.queue().ending.clone()
    }

    pub async fn ending(&self) -> Ending {
        loop {
            if let Some(ending) = self.try_ending() {
                return ending;
            }
            self.ended.notified().await;
        }
    }
}
