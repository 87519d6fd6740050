//! The demo's phones, and the voice that reports their events.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::time::Instant;

use anyhow::{Context, bail, ensure};
use tallyfern_channel::Channel;
use tallyfern_lab::cluster::Cluster;
use tallyfern_wallet::phone::{FolderKeystore, Key, Phone};
use tallyfern_wallet::{Event, Order, Outgoing, OutgoingStage, PurseWish, Span, Wallet};
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::{Amount, RelayId, StateNumber, TowerId};

use super::PATIENCE;
use crate::terminal::{money, say};

#[derive(Clone, Copy)]
pub struct Narrator {
    started: Instant,
}

impl Narrator {
    pub fn new() -> Self {
        Self { started: Instant::now() }
    }

    pub fn tell(self, who: impl Display, what: impl Display) {
        let (seconds, who) = (self.started.elapsed().as_secs_f64(), who.to_string());
        // Output that cannot be written is reported at the next heading.
        let _ = say(format_args!("{seconds:6.2} s  {who:<8} {what}"));
    }
}

pub struct Person {
    pub name: &'static str,
    pub phone: Phone,
    /// The towers that have acknowledged each revoked state.
    pub guards: BTreeMap<StateNumber, BTreeSet<TowerId>>,
    narrator: Narrator,
}

impl Person {
    pub fn new(
        name: &'static str,
        cluster: &Cluster,
        relay: RelayId,
        narrator: Narrator,
    ) -> anyhow::Result<Self> {
        let path = cluster.folder().0.join(name).with_extension("wallet");
        let key = Key::Raw(Secret::random());
        let keystore = std::sync::Arc::new(FolderKeystore::new(cluster.folder().0.join("marks")));
        let phone = Phone::create(&path, &key, keystore, (**cluster.directory()).clone(), relay)?;
        Ok(Self { name, phone, guards: BTreeMap::new(), narrator })
    }

    pub async fn open_channel(&mut self, balance: Amount, room: Amount) -> anyhow::Result<()> {
        self.phone.open_from_faucet(balance, room).await?;
        self.stay_until(|phone| phone.wallet().channel().is_some()).await
    }

    pub fn channel(&self) -> anyhow::Result<&Channel> {
        self.phone.wallet().channel().with_context(|| format!("{} has no channel", self.name))
    }

    pub fn sent(&self, id: u64) -> anyhow::Result<Outgoing> {
        self.phone.sent(id)?.with_context(|| format!("{} made no payment {id}", self.name))
    }

    /// With no coverage.
    pub fn pay(&mut self, order: Order) -> anyhow::Result<u64> {
        let sent = self.phone.pay(order)?;
        let (amount, fee) = (money(sent.face.amount), money(sent.fee));
        self.tell(format_args!("taps Pay with no coverage: {amount} for {}, fee {fee}", sent.memo));
        Ok(sent.id)
    }

    pub async fn fill_purse(&mut self, amount: Amount) -> anyhow::Result<()> {
        self.phone.keep_purse(PurseWish::of(amount))?;
        self.visit_until(|wallet| wallet.purses().iter().any(|it| !it.notes.is_empty())).await?;
        let notes: usize = self.phone.wallet().purses().iter().map(|it| it.notes.len()).sum();
        self.tell(format_args!(
            "has {} more in a purse: {notes} notes with no payee yet",
            money(amount)
        ));
        Ok(())
    }

    /// With no coverage. Gives the code.
    pub fn pay_from_purse(&mut self, order: Order) -> anyhow::Result<String> {
        let (amount, memo) = (money(order.amount), order.memo.clone());
        let paid = self.phone.pay_from_purse(order)?;
        let notes = paid.ids.len();
        self.tell(format_args!(
            "shows a QR code with no coverage: {amount} for {memo}, in {notes} notes"
        ));
        Ok(paid.code.to_string())
    }

    /// With no coverage.
    pub fn accept(&mut self, code: &str) -> anyhow::Result<Amount> {
        let amount = self.phone.accept(code, Some(Span::from_seconds(3600)))?.face.amount;
        self.tell(format_args!(
            "scans it with no coverage: {} is FUNDED, not confirmed",
            money(amount)
        ));
        Ok(amount)
    }

    pub async fn visit(&mut self) -> anyhow::Result<()> {
        self.visit_until(|_| true).await
    }

    pub async fn visit_until(&mut self, has_news: impl Fn(&Wallet) -> bool) -> anyhow::Result<()> {
        self.tell("comes online");
        self.stay_until(|phone| phone.wallet().is_synced() && has_news(phone.wallet())).await
    }

    pub async fn visit_for_outcome(&mut self, id: u64) -> anyhow::Result<OutgoingStage> {
        self.visit_until(|wallet| wallet.balance().sending == 0).await?;
        Ok(self.sent(id)?.stage)
    }

    pub async fn visit_for_delivery(&mut self, id: u64) -> anyhow::Result<()> {
        let outcome = self.visit_for_outcome(id).await?;
        ensure!(matches!(outcome, OutgoingStage::Delivered { .. }), "it ended as {outcome:?}");
        Ok(())
    }

    async fn stay_until(&mut self, is_done: impl Fn(&Phone) -> bool) -> anyhow::Result<()> {
        let (name, narrator, mut relay) = (self.name, self.narrator, self.phone.wallet().relay());
        let (woke, setback) = (Instant::now(), std::cell::OnceCell::new());
        let on_event = |event| match event {
            Event::TowerAck { state, tower } => {
                self.guards.entry(state).or_default().insert(tower);
            }
            Event::OpenRefused(reason) => drop(setback.set(reason)),
            Event::Rejected { reason, .. } => drop(setback.set(reason.to_string())),
            Event::Moved { from, to } => {
                narrator.tell(name, format_args!("MOVES from {from} to {to}, unasked"));
                relay = to;
            }
            event => {
                words(event, relay, woke).inspect(|words| narrator.tell(name, words));
            }
        };
        let is_over = |phone: &Phone| is_done(phone) || setback.get().is_some();
        ensure!(self.phone.run_until(PATIENCE, on_event, is_over).await?, "{name} waited in vain");
        if let Some(reason) = setback.get() {
            bail!("{relay} turned {name} down: {reason}");
        }
        self.phone.go_offline().await;
        let spendable = self.phone.wallet().balance().spendable;
        self.tell(format_args!("goes offline with {} to spend", money(spendable)));
        Ok(())
    }

    fn tell(&self, what: impl Display) {
        self.narrator.tell(self.name, what);
    }
}

fn words(event: Event, relay: RelayId, woke: Instant) -> Option<String> {
    Some(match event {
        Event::Opened => format!("has opened a channel with {relay} on chain"),
        Event::Saved { cutoff, .. } => {
            format!("SAVED: {relay} holds the payment until block {cutoff}, and cannot take it")
        }
        Event::Received { amount, memo, .. } => {
            let waited_ms = woke.elapsed().as_millis();
            format!("RECEIVED {} for {memo}, {waited_ms} ms after coming online", money(amount))
        }
        Event::Delivered { decided, .. } => format!("DELIVERED at block {decided}"),
        Event::Refunded { decided, .. } => format!("REFUNDED at block {decided}, fee and all"),
        Event::Closing => "finds that the channel was closed".into(),
        Event::Trouble(trouble) => format!("warning: {trouble}"),
        _ => return None,
    })
}
