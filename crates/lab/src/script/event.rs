//! A script's events.

use serde::{Deserialize, Serialize};
use tallyfern_wire::{Amount, RelayId};

use super::json::{Fields, quote, within};
use super::world::MAX_DELAY_MS;
use super::{Link, Links, Millis, PaymentId, Phone, RunHeight, Target, Weather, World};

const MAX_FLOOD_TXS: u32 = 1_000_000;
const MAX_FLOOD_FEE: f64 = 1_000_000.0;
const MAX_REORG_DEPTH: u32 = 100_000;

/// Serializes to a line of a script.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Line {
    /// Negative only for a `pay` that is locked during set-up.
    pub t: Millis,
    #[serde(flatten)]
    pub event: Event,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(tag = "op", rename_all = "snake_case")]
pub enum Event {
    Wake {
        phone: Phone,
        #[serde(skip_serializing_if = "Option::is_none")]
        rtt_ms: Option<u32>,
        #[serde(skip_serializing_if = "Option::is_none")]
        kbit_s: Option<u32>,
        /// Coverage ends after this many frames, sent or received.
        #[serde(skip_serializing_if = "Option::is_none")]
        cut_after: Option<u32>,
        #[serde(flatten)]
        weather: Weather,
    },
    Sleep {
        phone: Phone,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        silent: bool,
    },
    /// `disk` is never `Old`.
    Restart {
        phone: Phone,
        disk: Disk,
    },
    Pay(Pay),
    Purse(Purse),
    Sale(Sale),
    Replay {
        phone: Phone,
    },
    Delay {
        from: Target,
        to: Target,
        ms: u32,
    },
    Kill {
        node: Target,
    },
    Pause {
        node: Target,
    },
    Resume {
        node: Target,
    },
    Snapshot {
        node: Target,
    },
    Start {
        node: Target,
        disk: Disk,
    },
    Partition {
        sides: Vec<Vec<Target>>,
    },
    Heal,
    Breach {
        relay: RelayId,
        channels: u32,
        spread: bool,
    },
    Cheat {
        phone: Phone,
    },
    Close {
        phone: Phone,
    },
    /// `fee` is a multiple of the usual fee rate.
    Flood {
        txs: u32,
        blocks: u32,
        fee: f64,
    },
    Reorg {
        depth: u32,
    },
    End,
}

/// The amount and the expiry are the user's to get wrong: the wallet rejects them, not the reader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pay {
    pub id: PaymentId,
    pub from: Phone,
    pub to: Phone,
    pub amount: Amount,
    /// Blocks from the moment of locking. At most one of this and `expires_at` is given.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expiry: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<RunHeight>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Purse {
    pub phone: Phone,
    pub amount: Amount,
    pub blocks: Option<u32>,
    /// The payee that its notes are bound to.
    pub to: Option<Phone>,
}

/// The buyer shows notes, and the trader scans them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Sale {
    pub id: PaymentId,
    pub from: Phone,
    pub to: Phone,
    pub amount: Amount,
    /// The buyer's wallet does not store that they are spent.
    pub forget: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Disk {
    #[default]
    Kept,
    Empty,
    /// The node's last snapshot.
    Old,
}

impl Line {
    /// The line, and the keys in it that mean nothing here.
    pub fn parse(text: &str, world: &World) -> Result<(Self, Vec<String>), String> {
        let mut keys = Fields::parse(text)?;
        let event = Event::parse(&mut keys)?;
        let t = keys.time()?;
        if t < 0 && !matches!(event, Event::Pay(_)) {
            return Err(format!("`t` is {t}, but only a `pay` can come before 0"));
        }
        event.check(world)?;
        Ok((Self { t, event }, keys.unknown_keys()?))
    }
}

impl Event {
    /// A wake on the world's link, or with a round trip of its own.
    pub fn wake(phone: Phone, rtt_ms: Option<u32>, cut_after: Option<u32>) -> Self {
        Self::Wake { phone, rtt_ms, kbit_s: None, cut_after, weather: Weather::default() }
    }

    /// `None` for all but a wake.
    pub fn link(&self, world: &World) -> Option<Link> {
        let Self::Wake { rtt_ms, kbit_s, ref weather, .. } = *self else { return None };
        Some(Link { rtt_ms: rtt_ms.unwrap_or(world.rtt_ms), kbit_s, ..world.link().under(weather) })
    }

    /// The phone that acts: for a `pay`, the payer.
    pub fn phone(&self) -> Option<Phone> {
        match *self {
            Self::Wake { phone, .. }
            | Self::Sleep { phone, .. }
            | Self::Restart { phone, .. }
            | Self::Pay(Pay { from: phone, .. })
            | Self::Replay { phone }
            | Self::Purse(Purse { phone, .. })
            | Self::Sale(Sale { from: phone, .. })
            | Self::Cheat { phone }
            | Self::Close { phone } => Some(phone),
            _ => None,
        }
    }

    /// Every phone that the event names.
    pub fn phones(&self) -> impl Iterator<Item = Phone> + use<> {
        let payee = match *self {
            Self::Pay(Pay { to, .. }) | Self::Sale(Sale { to, .. }) => Some(to),
            _ => None,
        };
        self.phone().into_iter().chain(payee)
    }

    fn parse(keys: &mut Fields) -> Result<Self, String> {
        Ok(match &*keys.word("op")? {
            "wake" => Self::Wake {
                phone: keys.required("phone")?,
                rtt_ms: keys.optional("rtt_ms")?,
                kbit_s: keys.optional("kbit_s")?,
                cut_after: keys.optional("cut_after")?,
                weather: Weather::parse(keys)?,
            },
            "sleep" => Self::Sleep {
                phone: keys.required("phone")?,
                silent: keys.optional("silent")?.unwrap_or_default(),
            },
            "restart" => Self::Restart {
                phone: keys.required("phone")?,
                disk: keys.choice("disk")?.unwrap_or_default(),
            },
            "pay" => Self::Pay(Pay {
                id: keys.required("id")?,
                from: keys.required("from")?,
                to: keys.required("to")?,
                amount: keys.required("amount")?,
                expiry: keys.optional("expiry")?,
                expires_at: keys.optional::<i32>("expires_at")?.map(RunHeight::from),
            }),
            "purse" => Self::Purse(Purse {
                phone: keys.required("phone")?,
                amount: keys.required("amount")?,
                blocks: keys.optional("blocks")?,
                to: keys.optional("to")?,
            }),
            "sale" => Self::Sale(Sale {
                id: keys.required("id")?,
                from: keys.required("from")?,
                to: keys.required("to")?,
                amount: keys.required("amount")?,
                forget: keys.optional("forget")?.unwrap_or_default(),
            }),
            "replay" => Self::Replay { phone: keys.required("phone")? },
            "delay" => Self::Delay {
                from: keys.required("from")?,
                to: keys.required("to")?,
                ms: keys.required("ms")?,
            },
            "kill" => Self::Kill { node: keys.required("node")? },
            "pause" => Self::Pause { node: keys.required("node")? },
            "resume" => Self::Resume { node: keys.required("node")? },
            "snapshot" => Self::Snapshot { node: keys.required("node")? },
            "start" => Self::Start {
                node: keys.required("node")?,
                disk: keys.choice("disk")?.unwrap_or_default(),
            },
            "partition" => Self::Partition { sides: keys.required("sides")? },
            "heal" => Self::Heal,
            "breach" => Self::Breach {
                relay: RelayId(keys.node_number("relay")?),
                channels: keys.required("channels")?,
                spread: keys.optional("spread")?.unwrap_or_default(),
            },
            "cheat" => Self::Cheat { phone: keys.required("phone")? },
            "close" => Self::Close { phone: keys.required("phone")? },
            "flood" => Self::Flood {
                txs: keys.required("txs")?,
                blocks: keys.required("blocks")?,
                fee: keys.required("fee")?,
            },
            "reorg" => Self::Reorg { depth: keys.required("depth")? },
            "end" => Self::End,
            other => return Err(format!("unknown op {}", quote(other))),
        })
    }

    fn check(&self, world: &World) -> Result<(), String> {
        self.phones().try_for_each(|phone| world.check_phone(phone))?;
        match *self {
            Self::Wake { .. }
                if world.links == Some(Links::Real) && self.link(world) != Some(world.link()) =>
            {
                Err(r#"`links` is "real", so a wake cannot have a link of its own"#.into())
            }
            Self::Wake { rtt_ms, kbit_s, weather, .. } => {
                weather.check(world.links)?;
                within("rtt_ms", rtt_ms.unwrap_or(0), 0..=MAX_DELAY_MS)?;
                within("kbit_s", kbit_s.unwrap_or(1), 1..=u32::MAX).map(drop)
            }
            Self::Restart { disk: Disk::Old, .. } => {
                Err(r#"a phone's `disk` is "kept" or "empty""#.into())
            }
            Self::Pay(Pay { expiry: Some(_), expires_at: Some(_), .. }) => {
                Err("give `expiry` or `expires_at`, not both".into())
            }
            Self::Purse(Purse { to: Some(to), .. }) => world.check_phone(to),
            Self::Delay { from, to, ms } => {
                within("ms", ms, 0..=MAX_DELAY_MS)?;
                world.check_target(from).and(world.check_target(to))
            }
            Self::Kill { node }
            | Self::Pause { node }
            | Self::Resume { node }
            | Self::Snapshot { node }
            | Self::Start { node, .. } => world.check_target(node),
            Self::Partition { ref sides } => {
                sides.iter().flatten().try_for_each(|&node| world.check_target(node))
            }
            Self::Breach { relay, .. } => world.check_target(Target::Relay(relay)),
            Self::Flood { txs, fee, .. } => {
                within("txs", txs, 0..=MAX_FLOOD_TXS)?;
                within("fee", fee, 0.0..=MAX_FLOOD_FEE).map(drop)
            }
            Self::Reorg { depth } => within("depth", depth, 0..=MAX_REORG_DEPTH).map(drop),
            _ => Ok(()),
        }
    }
}
