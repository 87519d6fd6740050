//! Run histories: what the phones and the chain saw. `docs/internals/scripts.md` gives the format.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};

use bitcoin::{OutPoint, Txid};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tallyfern_wire::{Amount, Height, PaymentHash, RelayId, StateNumber, TowerId};

use crate::script::json::{self, Fields, Lines};
use crate::script::{Disk, LineError, Millis, PaymentId, Phone, RunHeight, Target};

/// The history in a run's folder.
pub const FILE_NAME: &str = "history.jsonl";

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Line {
    pub t: Millis,
    pub height: RunHeight,
    #[serde(flatten)]
    pub event: Event,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "ev", rename_all = "snake_case")]
pub enum Event {
    /// The cluster is ready. `base_height` is the chain's own height at the run's height 0.
    Start {
        base_height: Height,
    },
    Online {
        phone: Phone,
    },
    Offline {
        phone: Phone,
    },
    /// The phone has a channel again.
    Opened {
        phone: Phone,
        relay: RelayId,
    },
    Rejected {
        id: PaymentId,
        reason: String,
    },
    Saved {
        id: PaymentId,
        expiry: RunHeight,
        cutoff: RunHeight,
        fee: Amount,
    },
    /// The payee's wallet has stored that it gives the preimage away.
    Revealed {
        id: PaymentId,
    },
    Received {
        id: PaymentId,
        phone: Phone,
        amount: Amount,
    },
    Delivered {
        id: PaymentId,
        decided: RunHeight,
    },
    Refunded {
        id: PaymentId,
        decided: RunHeight,
    },
    /// A restored payer has no proof of how a saved payment ended (R18).
    Elsewhere {
        id: PaymentId,
    },
    TowerAck {
        phone: Phone,
        state: StateNumber,
        tower: TowerId,
    },
    /// A commitment confirmed. The line's `height` is that of its block.
    Published {
        #[serde(flatten)]
        channel: Channel,
        by: Publisher,
        state: StateNumber,
        revoked: bool,
        #[serde(skip_serializing_if = "Option::is_none")]
        txid: Option<Txid>,
    },
    /// A penalty confirmed. The line's `height` is that of its block, and `txid` is the penalty's.
    Penalized {
        #[serde(flatten)]
        channel: Channel,
        state: StateNumber,
        #[serde(skip_serializing_if = "Option::is_none")]
        txid: Option<Txid>,
    },
    /// Why a relay says that it closed the channel whose commitment this is.
    Cause {
        txid: Txid,
        cause: String,
    },
    Fault(Fault),
    Balance(Balance),
    Drain,
    #[serde(untagged)]
    Sale(SaleLine),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "ev", rename_all = "snake_case")]
pub enum SaleLine {
    /// The trader has accepted its notes.
    Sold {
        id: PaymentId,
        amount: Amount,
        cutoff: RunHeight,
        confirmed: bool,
    },
    /// Either wallet has refused.
    Unsold {
        id: PaymentId,
        reason: String,
    },
    NotePaid {
        note: PaymentHash,
        phone: Phone,
        amount: Amount,
        fee: Amount,
    },
    /// A bound note names its sale only if the trader has accepted it.
    NoteReceived {
        note: PaymentHash,
        phone: Phone,
        amount: Amount,
        id: Option<PaymentId>,
    },
    NoteMissed {
        id: PaymentId,
        amount: Amount,
    },
    SpentTwice {
        id: PaymentId,
        amount: Amount,
    },
}

impl SaleLine {
    pub fn id(&self) -> Option<PaymentId> {
        match *self {
            Self::Sold { id, .. }
            | Self::Unsold { id, .. }
            | Self::NoteMissed { id, .. }
            | Self::SpentTwice { id, .. } => Some(id),
            Self::NoteReceived { id, .. } => id,
            Self::NotePaid { .. } => None,
        }
    }

    fn parse(name: &str, keys: &mut Fields) -> Result<Option<Self>, String> {
        Ok(Some(match name {
            "sold" => Self::Sold {
                id: keys.required("id")?,
                amount: keys.required("amount")?,
                cutoff: height(keys, "cutoff")?,
                confirmed: keys.required("confirmed")?,
            },
            "unsold" => Self::Unsold { id: keys.required("id")?, reason: keys.required("reason")? },
            "note_paid" => Self::NotePaid {
                note: keys.required("note")?,
                phone: keys.required("phone")?,
                amount: keys.required("amount")?,
                fee: keys.required("fee")?,
            },
            "note_received" => Self::NoteReceived {
                note: keys.required("note")?,
                phone: keys.required("phone")?,
                amount: keys.required("amount")?,
                id: keys.optional("id")?,
            },
            "note_missed" => {
                Self::NoteMissed { id: keys.required("id")?, amount: keys.required("amount")? }
            }
            "spent_twice" => {
                Self::SpentTwice { id: keys.required("id")?, amount: keys.required("amount")? }
            }
            _ => return Ok(None),
        }))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Channel {
    Phone(Phone),
    /// Any value that names the trunk, such as `"0-3"`.
    Trunk(Value),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Publisher {
    Relay,
    Phone,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Fault {
    pub op: FaultOp,
    /// With `.leader` resolved. For a `delay`, the senders and then the receivers.
    pub nodes: Vec<Target>,
    /// Of a `partition`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub sides: Vec<Vec<Target>>,
    /// Of a `delay`; 0 lifts it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ms: Option<u32>,
    /// Of a `start`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub disk: Option<Disk>,
}

impl Fault {
    pub fn new(op: FaultOp, nodes: impl IntoIterator<Item = impl Into<Target>>) -> Self {
        let nodes = nodes.into_iter().map(Into::into).collect();
        Self { op, nodes, sides: Vec::new(), ms: None, disk: None }
    }

    fn parse(keys: &mut Fields) -> Result<Self, String> {
        // The contract leaves the shape of `nodes` open: another tool may list a partition's sides
        // there, or phones.
        let nodes: Vec<Value> = keys.optional("nodes")?.unwrap_or_default();
        let servers =
            |names: &[Value]| names.iter().filter_map(|name| name.as_str()?.parse().ok()).collect();
        let nested = || nodes.iter().filter_map(|side| Some(servers(side.as_array()?))).collect();
        Ok(Self {
            op: keys.choice("op")?.ok_or("`op` is missing")?,
            nodes: servers(&nodes),
            sides: keys.optional("sides")?.unwrap_or_else(nested),
            ms: keys.optional("ms")?,
            disk: keys.choice("disk")?,
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultOp {
    Kill,
    Pause,
    Resume,
    Snapshot,
    Start,
    Partition,
    Heal,
    Delay,
    Breach,
    Flood,
    Reorg,
    #[serde(other)]
    Other,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Balance {
    pub phone: Phone,
    pub channel: Amount,
    pub onchain: Amount,
    pub chain_fees: Amount,
    pub penalty: i64,
    /// The output that backs `channel`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub funding: Option<OutPoint>,
    /// The outputs that make up `onchain`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub coins: Option<Vec<OutPoint>>,
}

/// Heights are read as 32 bits, so that sums of them cannot overflow.
fn height(keys: &mut Fields, key: &'static str) -> Result<RunHeight, String> {
    keys.required::<i32>(key).map(RunHeight::from)
}

impl Channel {
    fn parse(keys: &mut Fields) -> Result<Self, String> {
        match keys.optional("trunk")? {
            Some(trunk) => Ok(Self::Trunk(trunk)),
            None => keys.required("phone").map(Self::Phone),
        }
    }
}

impl Line {
    /// `None` for an event that some other tool added.
    pub fn parse(text: &str) -> Result<Option<Self>, String> {
        let keys = &mut Fields::parse(text)?;
        let Some(event) = Event::parse(keys)? else { return Ok(None) };
        Ok(Some(Self { t: keys.time()?, height: height(keys, "height")?, event }))
    }
}

impl Event {
    fn parse(keys: &mut Fields) -> Result<Option<Self>, String> {
        Ok(Some(match &*keys.word("ev")? {
            "start" => match keys.optional("base_height")? {
                Some(base_height) => Self::Start { base_height },
                None => return Ok(None),
            },
            "online" => Self::Online { phone: keys.required("phone")? },
            "offline" => Self::Offline { phone: keys.required("phone")? },
            "opened" => Self::Opened {
                phone: keys.required("phone")?,
                relay: RelayId(keys.node_number("relay")?),
            },
            "rejected" => {
                Self::Rejected { id: keys.required("id")?, reason: keys.required("reason")? }
            }
            "saved" => Self::Saved {
                id: keys.required("id")?,
                expiry: height(keys, "expiry")?,
                cutoff: height(keys, "cutoff")?,
                fee: keys.required("fee")?,
            },
            "revealed" => Self::Revealed { id: keys.required("id")? },
            "received" => Self::Received {
                id: keys.required("id")?,
                phone: keys.required("phone")?,
                amount: keys.required("amount")?,
            },
            "delivered" => {
                Self::Delivered { id: keys.required("id")?, decided: height(keys, "decided")? }
            }
            "refunded" => {
                Self::Refunded { id: keys.required("id")?, decided: height(keys, "decided")? }
            }
            "elsewhere" => Self::Elsewhere { id: keys.required("id")? },
            "tower_ack" => Self::TowerAck {
                phone: keys.required("phone")?,
                state: keys.required("state")?,
                tower: TowerId(keys.node_number("tower")?),
            },
            "published" => Self::Published {
                channel: Channel::parse(keys)?,
                by: keys.choice("by")?.ok_or("`by` is missing")?,
                state: keys.required("state")?,
                revoked: keys.required("revoked")?,
                txid: keys.optional("txid")?,
            },
            "penalized" => Self::Penalized {
                channel: Channel::parse(keys)?,
                state: keys.required("state")?,
                txid: keys.optional("txid")?,
            },
            "cause" => Self::Cause { txid: keys.required("txid")?, cause: keys.required("cause")? },
            "fault" => Self::Fault(Fault::parse(keys)?),
            "balance" => Self::Balance(Balance {
                phone: keys.required("phone")?,
                channel: keys.required("channel")?,
                onchain: keys.required("onchain")?,
                chain_fees: keys.required("chain_fees")?,
                penalty: keys.required("penalty")?,
                funding: keys.optional("funding")?,
                coins: keys.optional("coins")?,
            }),
            "drain" => Self::Drain,
            other => return Ok(SaleLine::parse(other, keys)?.map(Self::Sale)),
        }))
    }
}

/// Shared by threads. Only whole lines reach the file, so processes on one machine can append too.
pub struct Writer(Mutex<BufWriter<File>>);

impl Writer {
    /// Starts an empty history.
    pub fn create(path: &Path) -> io::Result<Self> {
        File::create(path)?;
        Self::append(path)
    }

    pub fn append(path: &Path) -> io::Result<Self> {
        let file = File::options().create(true).append(true).open(path)?;
        Ok(Self(Mutex::new(BufWriter::with_capacity(64 * 1024, file))))
    }

    pub fn write(&self, line: &Line) -> io::Result<()> {
        let mut bytes = serde_json::to_vec(line)?;
        bytes.push(b'\n');
        self.file().write_all(&bytes)
    }

    /// Call this before the audit: dropping the writer flushes too, but hides a failure.
    pub fn flush(&self) -> io::Result<()> {
        self.file().flush()
    }

    fn file(&self) -> MutexGuard<'_, BufWriter<File>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Yields a history's lines in constant memory, and skips events that other tools added.
pub struct Reader<R = BufReader<File>>(Lines<R>);

impl Reader {
    pub fn open(path: &Path) -> Result<Self, LineError> {
        json::open(path).map(Self::new)
    }
}

impl<R: BufRead> Reader<R> {
    pub fn new(input: R) -> Self {
        Self(Lines::new(input))
    }
}

impl<R: BufRead> Iterator for Reader<R> {
    type Item = Result<Line, LineError>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            if let Some(known) = self.0.parse_next(Line::parse).transpose()?.transpose() {
                return Some(known);
            }
        }
    }
}
