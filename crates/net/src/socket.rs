//! A TCP connection that counts its bytes and holds no buffer while it waits.

use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use bytes::BytesMut;
use tokio::io::{AsyncRead, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

use crate::CloseCause;
use crate::framing::Opening;

const READ_BYTES: usize = 64 * 1024;

/// TCP and UDP payload bytes of a whole switchboard, handshakes and keep-alives included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

#[derive(Default)]
pub struct Meter {
    sent_bytes: AtomicU64,
    received_bytes: AtomicU64,
}

impl Meter {
    pub fn count_sent(&self, bytes: usize) {
        self.sent_bytes.fetch_add(bytes as u64, Relaxed);
    }

    pub fn count_received(&self, bytes: usize) {
        self.received_bytes.fetch_add(bytes as u64, Relaxed);
    }

    pub fn traffic(&self) -> Traffic {
        Traffic {
            sent_bytes: self.sent_bytes.load(Relaxed),
            received_bytes: self.received_bytes.load(Relaxed),
        }
    }
}

/// Dropping it resets the connection, which leaves neither end in TIME_WAIT.
pub struct Socket {
    pub reader: Reader,
    pub writer: Writer,
}

impl Socket {
    pub fn new(stream: TcpStream, meter: &Arc<Meter>) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        stream.set_zero_linger()?;
        let (reading, writing) = stream.into_split();
        Ok(Self {
            reader: Reader { half: reading, received: BytesMut::new(), meter: meter.clone() },
            writer: Writer { half: Some(writing), meter: meter.clone() },
        })
    }
}

pub struct Reader {
    half: OwnedReadHalf,
    pub received: BytesMut,
    meter: Arc<Meter>,
}

impl Reader {
    /// Adds at least one byte to `received`. Loses nothing if cancelled.
    pub async fn fill(&mut self) -> Result<(), CloseCause> {
        poll_fn(|context| self.poll_fill(context)).await
    }

    fn poll_fill(&mut self, context: &mut Context) -> Poll<Result<(), CloseCause>> {
        let mut scratch = [const { MaybeUninit::uninit() }; READ_BYTES];
        let mut scratch = ReadBuf::uninit(&mut scratch);
        ready!(Pin::new(&mut self.half).poll_read(context, &mut scratch))?;
        let arrived = scratch.filled();
        self.meter.count_received(arrived.len());
        self.received.extend_from_slice(arrived);
        Poll::Ready(if arrived.is_empty() { Err(CloseCause::PeerClosed) } else { Ok(()) })
    }

    pub async fn read_opening(&mut self, expected: Opening) -> Result<BytesMut, CloseCause> {
        loop {
            if let Some(message) = expected.take(&mut self.received)? {
                return Ok(message);
            }
            self.fill().await?;
        }
    }

    pub async fn discard_until_closed(&mut self) {
        while self.fill().await.is_ok() {
            self.received = BytesMut::new();
        }
    }
}

pub struct Writer {
    half: Option<OwnedWriteHalf>,
    meter: Arc<Meter>,
}

impl Writer {
    pub async fn write(&mut self, bytes: &[u8]) -> Result<(), CloseCause> {
        self.half.as_mut().ok_or(CloseCause::PeerClosed)?.write_all(bytes).await?;
        self.meter.count_sent(bytes.len());
        Ok(())
    }

    /// Sends FIN, after all that was written.
    pub fn finish(&mut self) {
        self.half = None;
    }
}

impl Drop for Writer {
    /// Only `finish` may send FIN, which tells the peer that it has had everything.
    fn drop(&mut self) {
        if let Some(half) = self.half.take() {
            half.forget();
        }
    }
}
