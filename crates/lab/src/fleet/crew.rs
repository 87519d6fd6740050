//! All of the fleet's processes, as the run sees them.

use std::collections::HashMap;
use std::fs::File;
use std::io::Write;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use anyhow::{Context, anyhow, bail};
use bitcoin::{OutPoint, Transaction};
use serde::de::DeserializeOwned;
use tallyfern_net::{ConnectionId, Event, Switchboard};
use tallyfern_wire::chain::Coin;
use tallyfern_wire::crypto::DhPublic;
use tallyfern_wire::{Height, codec};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use super::link::{self, Hello, JOIN_TIMEOUT, LIMITS, Question, Share, ToFleet};
use super::{Guests, Needs, Publication, Pulse, Survey, Tally};
use crate::cluster::{Shape, Usage};
use crate::script::{Links, Phone};

/// A run that waits for its fleet.
pub struct Muster {
    pub address: SocketAddr,
    switchboard: Switchboard,
    events: mpsc::Receiver<Event>,
    fingerprint: [u8; 32],
}

impl Muster {
    pub async fn listen(dir: &Path, shape: &Shape, address: &str) -> anyhow::Result<Self> {
        let fingerprint = link::fingerprint(dir)?;
        let ((switchboard, events), fleet) = (Switchboard::new(), link::fleets_key(shape).public());
        let limits_for = move |peer: &DhPublic| (*peer == fleet).then_some(LIMITS);
        let address = switchboard.listen(address, link::runs_key(shape), limits_for).await?;
        Ok(Self { address, switchboard, events, fingerprint })
    }

    /// Deals the phones out once that many processes have joined, by their threads.
    pub async fn gather(mut self, processes: NonZeroUsize, links: Links) -> anyhow::Result<Crew> {
        let mut joined = Vec::new();
        while joined.len() < processes.get() {
            let event = timeout(JOIN_TIMEOUT, self.events.recv()).await.ok().flatten();
            let count = joined.len();
            match event.with_context(|| format!("{count} of {processes} fleet processes joined"))? {
                Event::Accepted { connection, hello, .. } => {
                    self.switchboard.send(connection, Vec::new());
                    match codec::decode::<Hello>(&hello) {
                        Ok(it) if it.fingerprint == self.fingerprint && it.threads > 0 => {
                            joined.push((connection, u32::from(it.threads)));
                        }
                        _ => refuse(&self.switchboard, connection, MISMATCH),
                    }
                }
                Event::Closed { connection, .. } => joined.retain(|it| it.0 != connection),
                Event::Frame { .. } | Event::Dialled { .. } => {}
            }
        }
        let (mut members, mut first) = (Vec::new(), 0);
        let all = joined.iter().map(|&(_, threads)| threads).sum();
        for (connection, count) in joined {
            let share = Share { first, count, all };
            self.switchboard.send(connection, codec::encode(&ToFleet::Join(share, links)));
            members.push(Member { connection, share });
            first += count;
        }
        let (switchboard, (waiting, questions)) = (self.switchboard, Default::default());
        let events = self.events.into();
        Ok(Crew { switchboard, members, events, waiting, questions })
    }
}

const MISMATCH: &str = "the run has another script, list of hosts or release";

fn refuse(switchboard: &Switchboard, connection: ConnectionId, cause: &str) {
    switchboard.send(connection, codec::encode(&ToFleet::Refuse(cause.into())));
    switchboard.close(connection);
}

struct Member {
    connection: ConnectionId,
    share: Share,
}

impl Member {
    fn has(&self, phone: Phone) -> bool {
        self.share.place_of(phone).is_some()
    }
}

/// Answers arrive only within [`Self::attend`]. Dropping it ends every fleet process.
pub struct Crew {
    switchboard: Switchboard,
    members: Vec<Member>,
    events: tokio::sync::Mutex<mpsc::Receiver<Event>>,
    waiting: Mutex<HashMap<u64, oneshot::Sender<Vec<u8>>>>,
    questions: AtomicU64,
}

impl Crew {
    /// Runs `work`, unless a fleet process is lost first: its phones' storage goes with it.
    pub async fn attend<T>(
        &self,
        work: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        let listen = async {
            let mut events = self.events.lock().await;
            loop {
                self.take_in(events.recv().await.context("lost the fleet")?)?;
            }
        };
        tokio::select! {
            done = work => done,
            lost = listen => lost,
        }
    }

    fn take_in(&self, event: Event) -> anyhow::Result<()> {
        let is_member = |id| self.members.iter().any(|member| member.connection == id);
        match event {
            Event::Frame { connection, bytes } if is_member(connection) => {
                let (number, answer) = bytes.split_first_chunk().context("a short answer")?;
                if let Some(asker) = self.waiting().remove(&u64::from_le_bytes(*number)) {
                    asker.send(answer.into()).ok();
                }
            }
            Event::Closed { connection, cause } if is_member(connection) => {
                bail!("lost a fleet process ({cause}); see its output");
            }
            Event::Accepted { connection, .. } => {
                self.switchboard.send(connection, Vec::new());
                refuse(&self.switchboard, connection, "the run has all its fleet processes");
            }
            _ => {}
        }
        Ok(())
    }

    /// The channels open in the next round.
    pub fn open(&self, coins: &[(Phone, Coin)]) {
        self.tell(|it| ToFleet::Open(coins.iter().filter(|c| it.has(c.0)).copied().collect()));
    }

    /// Ends the opening of channels. Returns the phone behind each funding output.
    pub async fn prepare(&self, needs: &Needs) -> anyhow::Result<HashMap<OutPoint, Phone>> {
        let fundings = self.ask::<Vec<_>>(|_| Question::Prepare(needs.clone())).await?;
        Ok(fundings.into_iter().flatten().collect())
    }

    /// The channels that phones have opened since the set-up, or since the last call.
    pub async fn reopened(&self) -> anyhow::Result<Vec<(OutPoint, Phone)>> {
        Ok(self.ask::<Vec<_>>(|_| Question::Reopened).await?.concat())
    }

    pub fn set_base(&self, height: Height) {
        self.tell(|_| ToFleet::Base(height));
    }

    pub fn set_tip(&self, height: Height) {
        self.tell(|_| ToFleet::Tip(height));
    }

    /// Hands the phones the payments with a negative `t`.
    pub async fn hold(&self) -> anyhow::Result<()> {
        self.ask::<()>(|_| Question::Hold).await.map(drop)
    }

    /// Each process plays its share of the script. The start travels as a wait, so that machines
    /// need not agree on the time.
    pub async fn play(&self, start: Instant) -> anyhow::Result<()> {
        let starts_in = || start.saturating_duration_since(Instant::now());
        self.ask::<()>(|_| Question::Play { starts_in: starts_in() }).await.map(drop)
    }

    /// The phones that the script's next `breach` or `cheat` could use, with their fundings.
    pub async fn case(&self) -> anyhow::Result<Vec<(Phone, OutPoint)>> {
        Ok(self.ask::<Vec<_>>(|_| Question::Case).await?.concat())
    }

    /// Of the last case, these phones' fundings and revoked commitments. Each phone comes with
    /// the first input of its funding.
    pub async fn steal(
        &self,
        phones: &[(Phone, OutPoint)],
    ) -> anyhow::Result<Vec<(OutPoint, Transaction)>> {
        let own = |it: &Member| phones.iter().filter(|phone| it.has(phone.0)).copied().collect();
        Ok(self.ask::<Vec<_>>(|it| Question::Steal(own(it))).await?.concat())
    }

    /// Thieves take the outputs of what was stolen last, as soon as they can.
    pub async fn pursue(&self) -> anyhow::Result<()> {
        self.ask::<()>(|_| Question::Pursue).await.map(drop)
    }

    /// Writes the `published` line, as only the phone knows whether the state was revoked.
    pub fn published(&self, publication: Publication) {
        for member in self.members.iter().filter(|member| member.has(publication.phone)) {
            let frame = codec::encode(&ToFleet::Published(publication));
            self.switchboard.send(member.connection, frame);
        }
    }

    /// Wakes the guests, each until it has done what it can. Afterwards every phone sleeps.
    pub async fn round(&self, guests: Guests) -> anyhow::Result<()> {
        let own = |member: &Member| match &guests {
            Guests::Draining(phones) => Guests::Draining(
                phones.iter().copied().filter(|&phone| member.has(phone)).collect(),
            ),
            guests => guests.clone(),
        };
        self.ask::<()>(|member| Question::Round(own(member))).await.map(drop)
    }

    pub async fn pulse(&self) -> anyhow::Result<Pulse> {
        Ok(self.ask::<Pulse>(|_| Question::Pulse).await?.into_iter().sum())
    }

    pub async fn survey(&self) -> anyhow::Result<Survey> {
        Ok(self.ask::<Survey>(|_| Question::Survey).await?.into_iter().sum())
    }

    pub async fn tally(&self) -> anyhow::Result<Tally> {
        Ok(self.ask::<Tally>(|_| Question::Tally).await?.into_iter().sum())
    }

    /// Of each process.
    pub async fn usage(&self, forget_peak: bool) -> anyhow::Result<Vec<Usage>> {
        self.ask(|_| Question::Usage { forget_peak }).await
    }

    /// For each phone that the script has named, or whose channel has closed.
    pub async fn record_balances(&self) -> anyhow::Result<()> {
        self.ask::<()>(|_| Question::RecordBalances).await.map(drop)
    }

    /// Appends each process's share of the history to `history`, whole lines at a time.
    pub async fn merge_histories(&self, history: &Path) -> anyhow::Result<()> {
        let mut file = File::options().append(true).open(history)?;
        for member in &self.members {
            let mut offset = 0;
            loop {
                let answer = self.send_question(member, Question::History { offset }).await?;
                let lines: String = codec::decode(&answer)?;
                if lines.is_empty() {
                    break;
                }
                file.write_all(lines.as_bytes()).context("cannot write the history")?;
                offset += lines.len() as u64;
            }
        }
        Ok(())
    }

    /// Lets the processes remove their shares of the history, and end.
    pub async fn dismiss(self) {
        self.tell(|_| ToFleet::Leave);
        self.switchboard.shut_down().await;
    }

    fn tell(&self, message: impl Fn(&Member) -> ToFleet) {
        for member in &self.members {
            self.switchboard.send(member.connection, codec::encode(&message(member)));
        }
    }

    async fn ask<T: DeserializeOwned>(
        &self,
        question: impl Fn(&Member) -> Question,
    ) -> anyhow::Result<Vec<T>> {
        let asked = self.members.iter().map(|it| self.send_question(it, question(it)));
        let mut answers = Vec::new();
        for answer in asked.collect::<Vec<_>>() {
            let answer = answer.await.map_err(|_| anyhow!("lost the fleet"))?;
            answers.push(codec::decode(&answer).context("a fleet process of another release")?);
        }
        Ok(answers)
    }

    fn send_question(&self, member: &Member, question: Question) -> oneshot::Receiver<Vec<u8>> {
        let (number, (asker, answer)) = (self.questions.fetch_add(1, Relaxed), oneshot::channel());
        self.waiting().insert(number, asker);
        self.switchboard.send(member.connection, codec::encode(&ToFleet::Ask(number, question)));
        answer
    }

    fn waiting(&self) -> MutexGuard<'_, HashMap<u64, oneshot::Sender<Vec<u8>>>> {
        self.waiting.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
