//! What client and server say over TCP: a greeting each way, then one answer to each request.
//! A frame is a big-endian `u32` length and a postcard value. An answer is `Result<_, Refusal>`.

use std::io::{Error, ErrorKind, Result};
use std::time::Duration;

use bitcoin::{BlockHash, OutPoint, Transaction};
use futures_util::FutureExt;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tallyfern_wire::Amount;
use tallyfern_wire::crypto::{Signature, VerifyKey};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufStream};
use tokio::net::TcpStream;

use crate::{Anchor, Cursor, FaucetId, KnownDirectory, MAX_CHECK_COST};

const VERSION: u8 = 1;

/// The outpoints or packages in one request.
pub const MAX_REQUEST_ITEMS: usize = 1000;
/// A list is cut once it has this much. With one more transaction it still fits a frame.
pub const BATCH_BYTES: usize = 1 << 20;
/// A broadcast is cut once it has half of this, so that one more package still fits.
pub const MAX_REQUEST_COST: u64 = 2 * MAX_CHECK_COST;

/// How long a request for blocks waits at the tip.
pub const TIP_WAIT: Duration = Duration::from_secs(1);

/// One of the server's two ports.
#[derive(Clone, Copy)]
pub struct Service {
    name: &'static str,
    magic: [u8; 7],
    pub max_frame_bytes: usize,
}

impl Service {
    pub fn greeting(&self) -> Vec<u8> {
        [&self.magic[..], &[VERSION]].concat()
    }
}

pub const CHAIN: Service = Service { name: "chain", magic: *b"TFCHAIN", max_frame_bytes: 8 << 20 };
/// A mass breach is one request, so that no block can split it.
pub const CONTROL: Service =
    Service { name: "chain control", magic: *b"TFMINER", max_frame_bytes: 256 << 20 };

#[derive(Serialize, Deserialize)]
pub enum Request {
    Tip,
    /// Answered for as many of the first as fit a batch.
    Outputs(Vec<OutPoint>),
    Broadcast(Vec<Vec<Transaction>>),
    Coins(VerifyKey),
    FeeRate,
    Faucet(FaucetId, Vec<(VerifyKey, Amount)>),
    /// At the tip, the answer waits up to a second for a block.
    Blocks(Position),
    Shown(Vec<OutPoint>),
    /// As `Outputs`, but each spend comes once, and without its padding.
    LeanOutputs(Vec<OutPoint>),
    SignedFaucet(FaucetId, Vec<(VerifyKey, Amount)>, Signature),
    Lead,
    /// As `Tip`, but refused by a chain that has lost the anchor.
    TipAfter(Anchor),
    /// Answered with the network's directory, if the caller lacks that.
    Directory(KnownDirectory),
    /// Answered with those that are confirmed and unspent, with that amount and key.
    Unspent(Vec<tallyfern_wire::channel::Coin>),
    /// Answered with the block so far below the tip, or with block 0 while old spends cannot be
    /// looked up.
    Start(tallyfern_wire::Height),
    /// Answered with each tag's last spend up to this block. A chain that lacks the block refuses.
    OldSpends(crate::Cursor, Vec<tallyfern_wire::Tag>),
    /// As `Blocks`, but with no bytes for a transaction that [is plain](crate::is_plain).
    LeanBlocks(Position),
}

/// The replica that answers on a link. The other two pass their links on to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lead {
    /// Each later leader has a higher one.
    pub term: u64,
    pub replica: u8,
}

#[derive(Serialize, Deserialize)]
pub enum ControlRequest {
    Mine { blocks: u32 },
    Force(Vec<Transaction>),
    Flood { txs: u32, blocks: u32, fee_multiple: f64 },
    Reorg { depth: u32 },
    SetBlockMs(Option<u64>),
    SetBlockTxs(u32),
    MempoolLen,
    ForgetReplaced,
    EndFloods,
}

/// How far a follower has read.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub after: Cursor,
    /// The next block, and how many of its transactions the follower holds.
    pub partial: Option<(BlockHash, u32)>,
}

#[derive(Serialize, Deserialize)]
pub enum Page {
    Rewind { to: Cursor },
    Parts { parts: Vec<Part>, at_tip: bool },
}

/// A block, or a stretch of a large one.
#[derive(Serialize, Deserialize)]
pub struct Part {
    pub hash: BlockHash,
    pub first_tx: u32,
    /// As Bitcoin encodes them.
    pub txs: Vec<ByteBuf>,
    pub ends_block: bool,
}

pub struct Link {
    stream: BufStream<TcpStream>,
    service: Service,
    is_greeted: bool,
}

impl Link {
    /// Both ends greet in the same way.
    pub async fn greet(mut stream: TcpStream, service: &Service) -> Result<Self> {
        stream.write_all(&service.greeting()).await?;
        Self::await_greeting(stream, service).await
    }

    /// For an end that has sent its own.
    pub async fn await_greeting(stream: TcpStream, service: &Service) -> Result<Self> {
        let mut link = Self::new(stream, service)?;
        link.hear_greeting().await?;
        Ok(link)
    }

    /// The greeting leaves with the first frame, and the peer's is read before the first answer.
    pub async fn begin(stream: TcpStream, service: &Service) -> Result<Self> {
        let mut link = Self::new(stream, service)?;
        link.stream.write_all(&service.greeting()).await?;
        Ok(link)
    }

    fn new(stream: TcpStream, service: &Service) -> Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self { stream: BufStream::new(stream), service: *service, is_greeted: false })
    }

    pub(crate) fn end_if_unacknowledged(&self, limit: Option<Duration>) -> Result<()> {
        tallyfern_net::end_if_unacknowledged(self.stream.get_ref(), limit)
    }

    async fn hear_greeting(&mut self) -> Result<()> {
        let mut greeting = [0; 8];
        self.stream.read_exact(&mut greeting).await?;
        let ([magic @ .., version], name) = (greeting, self.service.name);
        if magic != self.service.magic {
            return Err(invalid(format!("the peer does not speak the {name} protocol")));
        }
        if version != VERSION {
            return Err(invalid(format!("the peer speaks version {version}, not {VERSION}")));
        }
        self.is_greeted = true;
        Ok(())
    }

    pub async fn send(&mut self, frame: &[u8]) -> Result<()> {
        self.write(frame).await?;
        self.stream.flush().await
    }

    /// The answers to one flight share their packets, whose headers are dear on a narrow link.
    pub async fn answer(&mut self, frame: &[u8]) -> Result<()> {
        let next = self.waiting().split_first_chunk();
        match next.is_some_and(|(length, rest)| rest.len() >= u32::from_be_bytes(*length) as usize)
        {
            true => self.write(frame).await,
            false => self.send(frame).await,
        }
    }

    pub async fn send_all(&mut self, frames: &[Vec<u8>]) -> Result<()> {
        for frame in frames {
            self.write(frame).await?;
        }
        self.stream.flush().await
    }

    pub async fn receive_all(
        &mut self,
        count: usize,
        mut on_bytes: impl FnMut(usize),
    ) -> Result<Vec<Vec<u8>>> {
        let mut answers = Vec::new();
        while answers.len() < count {
            answers.push(self.receive_noting(&mut on_bytes).await?);
        }
        Ok(answers)
    }

    /// It leaves with the next frame that is sent.
    pub async fn write(&mut self, frame: &[u8]) -> Result<()> {
        self.check_length(frame.len())?;
        self.stream.write_u32(frame.len() as u32).await?;
        self.stream.write_all(frame).await
    }

    pub async fn receive(&mut self) -> Result<Vec<u8>> {
        self.receive_noting(drop).await
    }

    /// Tells `on_bytes` how many more have come, after each read.
    pub async fn receive_noting(&mut self, mut on_bytes: impl FnMut(usize)) -> Result<Vec<u8>> {
        if !self.is_greeted {
            self.hear_greeting().await?;
        }
        let length = self.stream.read_u32().await?;
        self.check_length(length as usize)?;
        // Grows as bytes arrive, so that a length alone reserves no memory.
        let (mut frame, mut rest) = (Vec::new(), (&mut self.stream).take(length.into()));
        while rest.limit() > 0 {
            match rest.read_buf(&mut frame).await? {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                bytes => on_bytes(bytes),
            }
        }
        Ok(frame)
    }

    /// The first bytes of further frames, as far as they have come.
    pub fn waiting(&mut self) -> &[u8] {
        self.stream.fill_buf().now_or_never().and_then(Result::ok).unwrap_or_default()
    }

    fn check_length(&self, bytes: usize) -> Result<()> {
        let limit = self.service.max_frame_bytes;
        if bytes > limit {
            return Err(invalid(format!("a frame of {bytes} bytes is over the limit of {limit}")));
        }
        Ok(())
    }
}

pub fn invalid(cause: impl ToString) -> Error {
    Error::new(ErrorKind::InvalidData, cause.to_string())
}
