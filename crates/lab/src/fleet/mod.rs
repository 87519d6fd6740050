//! Many scripted phones, each the real wallet with connections of its own.
//!
//! Phones are dealt out to shards, which share nothing but the history. A shard is a thread, in
//! one of the processes that [`join`] a run.

mod admission;
mod air;
mod alarm;
mod commands;
mod crew;
mod gateway;
mod handset;
mod link;
mod market;
mod member;
pub mod packets;
mod purse;
mod radio;
mod recorder;
mod replays;
mod robbery;
mod rounds;
mod shard;
mod survey;
mod window;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use bitcoin::{OutPoint, Txid};
use serde::{Deserialize, Serialize};
use tallyfern_wire::chain::Coin;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::purse::SealedTender;
use tallyfern_wire::{Height, RelayId, StateNumber};
use tokio::sync::{mpsc, oneshot, watch};

pub use self::crew::{Crew, Muster};
use self::link::Share;
pub use self::member::join;
use self::packets::Device;
use self::radio::Coverage;
pub use self::recorder::Recorder;
pub(crate) use self::robbery::patiently;
pub use self::rounds::Guests;
use self::shard::{Common, Shard};
pub use self::survey::{Deadline, Pulse, Survey, Tally};
use crate::cluster::Shape;
use crate::history::{Line, Publisher};
use crate::script::{Event, Links, Pay, Phone, Sale, World};
use crate::thief::Loot;

const MAX_QUEUED_ORDERS: usize = 16 * 1024;
const STOPPED: &str = "a thread of the fleet has stopped";

/// How often blocks come while channels open. Each block costs every relay and tower a write.
pub(crate) fn set_up_block(world: &World) -> Duration {
    Duration::from_millis((u64::from(world.relays) * 10).clamp(100, 400))
}

/// This process's shards. Dropping it stops their phones.
struct Fleet {
    share: Share,
    shards: Vec<mpsc::Sender<Order>>,
    /// Not asked for with an order, which would wait behind a script that is late.
    pulses: Vec<watch::Sender<Pulse>>,
}

/// A shard obeys its orders in turn, none before it is due.
struct Order {
    due: Instant,
    command: Command,
}

enum Command {
    Script(Event),
    /// A payment that is held at the start. Its payer taps it at its next visit.
    Hold(Pay),
    Name(Phone),
    Tender(Sale, oneshot::Sender<Option<SealedTender>>),
    Scan(Sale, SealedTender),
    Open(Phone, Coin),
    UseDirectory(Arc<Directory>),
    Prepare(Arc<Needs>, oneshot::Sender<Vec<(OutPoint, Phone)>>),
    Reopened(oneshot::Sender<Vec<(OutPoint, Phone)>>),
    Published(Publication),
    Rob(RelayId, oneshot::Sender<Vec<Prey>>),
    Cheat(Phone, oneshot::Sender<Option<Loot>>),
    Round(Arc<Guests>, oneshot::Sender<()>),
    Survey(oneshot::Sender<Survey>),
    Tally(oneshot::Sender<Tally>),
    RecordBalances(oneshot::Sender<()>),
}

/// Whose old states and messages the script will want.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Needs {
    pub breached: BTreeSet<RelayId>,
    pub cheaters: BTreeSet<Phone>,
    pub replayers: BTreeSet<Phone>,
    pub lost: BTreeSet<Phone>,
    /// They need their floats before the first sale.
    pub traders: BTreeSet<Phone>,
}

/// A commitment of a phone's channel that has confirmed.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Publication {
    pub phone: Phone,
    pub funding: OutPoint,
    pub by: Publisher,
    pub state: StateNumber,
    pub txid: Txid,
    pub height: Height,
    /// A penalty has proved it revoked, whatever the phone knows.
    pub penalized: bool,
}

/// A channel with a revoked state that towers have acknowledged.
pub struct Prey {
    pub phone: Phone,
    pub loot: Loot,
    /// The `tower_ack` lines of that state.
    pub acks: Vec<Line>,
}

/// What the shards will answer.
pub struct Answers<T>(Vec<oneshot::Receiver<T>>);

impl<T> Answers<T> {
    pub async fn all(self) -> anyhow::Result<Vec<T>> {
        let mut all = Vec::new();
        for answer in self.0 {
            all.push(answer.await.context(STOPPED)?);
        }
        Ok(all)
    }
}

impl Fleet {
    /// Every phone starts asleep, with no channel.
    pub fn start(
        world: &World,
        directory: Arc<Directory>,
        recorder: Recorder,
        share: Share,
        links: Links,
    ) -> anyhow::Result<Self> {
        let shape = Shape::from(world);
        let common = Common { world: world.clone(), shape, directory, recorder, share, links };
        let pulses: Vec<watch::Sender<_>> = (0..share.count).map(|_| Default::default()).collect();
        let start = |(index, pulse)| -> anyhow::Result<_> {
            let start_device =
                || Device::start(index, &common.directory.towers[0].address, world.seed);
            let device = (links == Links::Packets).then(start_device).transpose()?;
            let (common, (sender, orders)) = (common.clone(), mpsc::channel(MAX_QUEUED_ORDERS));
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let run = move || {
                runtime
                    .block_on(async { Shard::new(common, index, device).run(orders, pulse).await })
            };
            thread::Builder::new().name(format!("phones-{index}")).spawn(run)?;
            Ok(sender)
        };
        let shards = (share.first..).zip(pulses.clone()).map(start).collect::<Result<_, _>>();
        Ok(Self { share, shards: shards.context("cannot start the fleet's threads")?, pulses })
    }

    /// Plays a phone's event at `due`. Calls must come in order of time.
    pub async fn play(&self, due: Instant, event: Event) -> anyhow::Result<()> {
        if let Event::Sale(sale) = event {
            return self.sell(due, sale).await;
        }
        if let Event::Pay(pay) = &event {
            self.tell(pay.to, due, Command::Name(pay.to)).await?;
        }
        let phone = event.phone().context("the event is not a phone's")?;
        self.tell(phone, due, Command::Script(event)).await
    }

    async fn sell(
        &self,
        due: Instant,
        sale @ Sale { id, from, to, .. }: Sale,
    ) -> anyhow::Result<()> {
        let are_here = [from, to].iter().all(|&phone| self.share.place_of(phone).is_some());
        anyhow::ensure!(are_here, "sale {id} needs both its phones in one process of the fleet");
        let (reply, code) = oneshot::channel();
        self.tell(to, due, Command::Name(to)).await?;
        self.tell(from, due, Command::Tender(sale, reply)).await?;
        let Some(code) = code.await.context(STOPPED)? else { return Ok(()) };
        self.tell(to, due, Command::Scan(sale, code)).await
    }

    pub async fn hold(&self, pay: Pay) -> anyhow::Result<()> {
        let now = Instant::now();
        self.tell(pay.to, now, Command::Name(pay.to)).await?;
        self.tell(pay.from, now, Command::Hold(pay)).await
    }

    pub async fn open(&self, phone: Phone, coin: Coin) -> anyhow::Result<()> {
        self.tell(phone, Instant::now(), Command::Open(phone, coin)).await
    }

    pub async fn prepare(
        &self,
        directory: &Arc<Directory>,
        needs: Needs,
    ) -> anyhow::Result<Vec<(OutPoint, Phone)>> {
        for shard in self.share.first..self.share.first + self.share.count {
            self.tell(shard, Instant::now(), Command::UseDirectory(directory.clone())).await?;
        }
        let needs = Arc::new(needs);
        let fundings = self.ask_now(|reply| Command::Prepare(needs.clone(), reply)).await?;
        Ok(fundings.into_iter().flatten().collect())
    }

    pub async fn reopened(&self) -> anyhow::Result<Vec<(OutPoint, Phone)>> {
        Ok(self.ask_now(Command::Reopened).await?.concat())
    }

    pub async fn published(&self, publication: Publication) -> anyhow::Result<()> {
        self.tell(publication.phone, Instant::now(), Command::Published(publication)).await
    }

    /// The relay's channels that a thief could rob at `due`.
    pub async fn rob(&self, due: Instant, relay: RelayId) -> anyhow::Result<Answers<Vec<Prey>>> {
        self.ask(due, |reply| Command::Rob(relay, reply)).await
    }

    /// What the phone could cheat with at `due`.
    pub async fn cheat(&self, due: Instant, phone: Phone) -> anyhow::Result<Answers<Option<Loot>>> {
        let (reply, answer) = oneshot::channel();
        self.tell(phone, due, Command::Cheat(phone, reply)).await?;
        Ok(Answers(self.share.place_of(phone).map(|_| answer).into_iter().collect()))
    }

    pub async fn round(&self, guests: Guests) -> anyhow::Result<()> {
        let guests = Arc::new(guests);
        self.ask_now(|done| Command::Round(guests.clone(), done)).await.map(drop)
    }

    pub fn pulse(&self) -> Pulse {
        let sum = self.pulses.iter().map(|pulse| *pulse.borrow()).sum();
        self.pulses.iter().for_each(|pulse| pulse.send_modify(|pulse| pulse.lag_ms = 0.0));
        sum
    }

    pub async fn survey(&self) -> anyhow::Result<Survey> {
        Ok(self.ask_now(Command::Survey).await?.into_iter().sum())
    }

    pub async fn tally(&self) -> anyhow::Result<Tally> {
        Ok(self.ask_now(Command::Tally).await?.into_iter().sum())
    }

    pub async fn record_balances(&self) -> anyhow::Result<()> {
        self.ask_now(Command::RecordBalances).await.map(drop)
    }

    /// Does nothing for a phone of another process.
    async fn tell(&self, phone: Phone, due: Instant, command: Command) -> anyhow::Result<()> {
        let Some(place) = self.share.place_of(phone) else { return Ok(()) };
        self.shards[place].send(Order { due, command }).await.map_err(|_| anyhow!(STOPPED))
    }

    async fn ask<T>(
        &self,
        due: Instant,
        command: impl Fn(oneshot::Sender<T>) -> Command,
    ) -> anyhow::Result<Answers<T>> {
        let mut answers = Vec::new();
        for shard in self.share.first..self.share.first + self.share.count {
            let (reply, answer) = oneshot::channel();
            self.tell(shard, due, command(reply)).await?;
            answers.push(answer);
        }
        Ok(Answers(answers))
    }

    async fn ask_now<T>(
        &self,
        command: impl Fn(oneshot::Sender<T>) -> Command,
    ) -> anyhow::Result<Vec<T>> {
        self.ask(Instant::now(), command).await?.all().await
    }
}
