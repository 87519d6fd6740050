//! The script and the history, as `docs/internals/scripts.md` gives them.

use std::io::BufRead;

use anyhow::Context;
use bitcoin::{OutPoint, Txid};
use serde::Deserialize;
use serde::de::DeserializeOwned;

pub type Phone = u32;
pub type Millis = i64;
/// Counted from the start of the run.
pub type Height = i64;

pub struct Record {
    pub(crate) world: World,
    pub(crate) script: Vec<Step>,
    /// In order of time.
    pub(crate) history: Vec<Line>,
}

#[derive(Deserialize)]
struct FirstLine {
    world: World,
}

#[derive(Deserialize)]
#[serde(default)]
pub struct World {
    pub relays: std::num::NonZeroU16,
    pub replicas: u8,
    pub chain_replicas: u8,
    pub towers: u16,
    pub penalty_window: u16,
    pub margins: Margins,
    pub phone_balance: u64,
    pub rtt_ms: u32,
    pub loss_percent: f64,
    pub fade_ms: u32,
}

/// The numbers are those of `docs/reference/protocol.md`.
#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Margins {
    Short,
    Long,
}

impl Margins {
    /// From a payment's cutoff to its expiry.
    pub const fn cutoff_blocks(self) -> Height {
        match self {
            Self::Short => 30,
            Self::Long => 1200,
        }
    }

    /// From the cutoff to the payee's deadline.
    pub fn grace(self) -> Height {
        match self {
            Self::Short => 8,
            Self::Long => 25,
        }
    }
}

impl Default for World {
    fn default() -> Self {
        let (relays, phone_balance) = (4.try_into().expect("not zero"), 1_000_000);
        Self {
            relays,
            replicas: 3,
            chain_replicas: 1,
            towers: 8,
            penalty_window: 1800,
            margins: Margins::Short,
            phone_balance,
            rtt_ms: 0,
            loss_percent: 0.0,
            fade_ms: 0,
        }
    }
}

#[derive(Deserialize)]
pub struct Step {
    pub t: Millis,
    #[serde(flatten)]
    pub op: Op,
}

#[derive(Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
pub enum Op {
    Wake {
        phone: Phone,
        rtt_ms: Option<u32>,
        kbit_s: Option<u32>,
        loss_percent: Option<f64>,
        fade_ms: Option<u32>,
    },
    Sleep {
        phone: Phone,
    },
    Restart {
        phone: Phone,
        disk: Option<String>,
    },
    Pay {
        id: i64,
        from: Phone,
        to: Phone,
        amount: u64,
    },
    Breach {
        relay: u16,
    },
    Cheat {
        phone: Phone,
    },
    Close {
        phone: Phone,
    },
    Kill,
    Pause,
    Partition,
    End,
    #[serde(other)]
    Other,
}

#[derive(Deserialize)]
pub struct Line {
    pub t: Millis,
    pub height: Height,
    #[serde(flatten)]
    pub event: Event,
}

#[derive(Deserialize)]
#[serde(tag = "ev", rename_all = "snake_case")]
pub enum Event {
    Start {
        base_height: u32,
    },
    Online {
        phone: Phone,
    },
    Offline {
        phone: Phone,
    },
    Opened {
        phone: Phone,
        relay: u16,
    },
    Rejected {
        id: i64,
    },
    Saved {
        id: i64,
        expiry: Height,
        cutoff: Height,
        fee: u64,
    },
    Received {
        id: i64,
        phone: Phone,
        amount: u64,
    },
    Delivered {
        id: i64,
        decided: Height,
    },
    Refunded {
        id: i64,
        decided: Height,
    },
    Elsewhere {
        id: i64,
    },
    TowerAck {
        phone: Phone,
        state: u64,
        tower: u16,
    },
    Published(Published),
    Penalized {
        phone: Option<Phone>,
        state: u64,
        txid: Txid,
    },
    Cause {
        txid: Txid,
        cause: String,
    },
    Fault(Fault),
    Balance(Balance),
    Drain,
    #[serde(other)]
    Other,
}

#[derive(Deserialize)]
pub struct Published {
    /// `None` for a trunk.
    pub phone: Option<Phone>,
    pub by: String,
    pub state: u64,
    pub revoked: bool,
    pub txid: Txid,
}

#[derive(Deserialize)]
pub struct Fault {
    pub op: String,
    pub nodes: Vec<String>,
    #[serde(default)]
    pub sides: Vec<Vec<String>>,
    /// Of a `delay`.
    pub ms: Option<u32>,
}

#[derive(Deserialize)]
pub struct Balance {
    pub phone: Phone,
    pub channel: u64,
    pub onchain: u64,
    pub chain_fees: u64,
    pub penalty: i64,
    pub funding: Option<String>,
    #[serde(default)]
    pub coins: Vec<String>,
}

impl Balance {
    /// A name that is no outpoint is given as one that no chain has.
    pub fn outpoints(&self) -> (Option<OutPoint>, Vec<OutPoint>) {
        let parse = |name: &String| name.parse().unwrap_or(OutPoint::null());
        (self.funding.as_ref().map(parse), self.coins.iter().map(parse).collect())
    }
}

impl Record {
    pub fn read(script: impl BufRead, history: impl BufRead) -> anyhow::Result<Self> {
        let mut script = numbered(script);
        let first = script.next().context("the script is empty")?;
        let FirstLine { world } = parse("script", first)?;
        let script = script.map(|line| parse("script", line)).collect::<Result<_, _>>()?;
        let history = numbered(history).map(|line| parse("history", line));
        let mut history: Vec<Line> = history.collect::<Result<_, _>>()?;
        history.sort_by_key(|line| line.t);
        Ok(Self { world, script, history })
    }
}

type Numbered = (usize, std::io::Result<String>);

fn numbered(file: impl BufRead) -> impl Iterator<Item = Numbered> {
    (1..).zip(file.lines()).filter(|(_, line)| !line.as_ref().is_ok_and(|it| it.trim().is_empty()))
}

/// No name or value that is read depends on letter case.
fn parse<T: DeserializeOwned>(file: &str, (number, line): Numbered) -> anyhow::Result<T> {
    let text = |line: String| line.trim_start_matches('\u{feff}').to_ascii_lowercase();
    let parsed = line.and_then(|line| Ok(serde_json::from_str(&text(line))?));
    parsed.with_context(|| format!("line {number} of the {file}"))
}
