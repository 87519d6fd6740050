//! A wallet command's time online.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use tallyfern_serve::Seat;
use tallyfern_wallet::phone::text::quoted;
use tallyfern_wallet::phone::{Error, Intent, Outage, OwnId, Phone, Status};
use tallyfern_wallet::{Event, ReadOnly};
use tokio::time::{Instant, timeout_at};

use super::Printer;
use super::equal::EqualOrder;
use super::held::Held;
use super::line::Line;
use super::options::Budget;
use super::upkeep::mention_update;

/// Longer than a relay takes to find a new leader.
const NO_COVERAGE_AFTER: Duration = Duration::from_secs(3);
/// For towers to get the diary's page about what a command has just done.
pub const LAST_PAGE_WAIT: Duration = Duration::from_secs(4);

/// Whose silence makes it pointless to wait.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Needs {
    RelayAndChain,
    Chain,
    Nobody,
}

/// Those whose news a command prints.
#[derive(Clone, Copy)]
pub enum Payments {
    All,
    One(u64),
    None,
}

impl Payments {
    fn covers(self, event: &Event) -> bool {
        let id = match *event {
            Event::Queued { id, .. }
            | Event::Rejected { id, .. }
            | Event::Saved { id, .. }
            | Event::Delivered { id, .. }
            | Event::Declined { id }
            | Event::Refunded { id, .. } => Some(id),
            Event::Elsewhere { id, .. } => id,
            Event::Accepted { .. }
            | Event::Missed { .. }
            | Event::Pending { .. }
            | Event::Received { .. }
            | Event::Interrupted { .. }
            | Event::Lapsed { .. } => None,
            _ => return true,
        };
        matches!(self, Self::All) || matches!(self, Self::One(own) if id == Some(own))
    }
}

pub struct Online<'a> {
    pub phone: Held,
    pub printer: &'a Printer,
    deadline: Instant,
    heard: Payments,
    has_ordered: bool,
}

impl<'a> Online<'a> {
    pub fn new(phone: Held, budget: &Budget, printer: &'a Printer) -> Self {
        printer.count_as(phone.directory());
        let heard = if phone.is_shared() { Payments::None } else { Payments::All };
        Self {
            phone,
            printer,
            deadline: Instant::now() + budget.duration(),
            heard,
            has_ordered: false,
        }
    }

    /// The command's order is stored, so a failure of the disk is no refusal from here on.
    pub fn note_order(&mut self) {
        self.has_ordered = true;
    }

    fn is_interruption(&self, error: &Error) -> bool {
        self.has_ordered && matches!(error, Error::Store { .. } | Error::Keystore(_))
    }

    /// A command that has the wallet to itself prints all payments' news, as no other will.
    pub fn hear_of(&mut self, payments: Payments) {
        if self.phone.is_shared() {
            self.heard = payments;
        }
    }

    /// For a command that makes a report of its own.
    pub fn hush(&mut self) {
        self.heard = Payments::None;
    }

    /// Goes offline, and prints the balance.
    pub async fn finish(&mut self) {
        // All is stored on the phone, so a failure here only leaves the page to the next command.
        if self.phone.wallet().is_writing_diary() && !self.phone.is_shared() {
            let (printer, is_written) =
                (self.printer, |it: &Phone| !it.wallet().is_writing_diary());
            let wait = LAST_PAGE_WAIT.min(self.deadline - Instant::now());
            _ = self.phone.run_until(wait, |it| printer.event(it), is_written).await;
        }
        // The chain has answered, so towers may too, though no relay carries the page.
        if !self.phone.is_shared() && self.phone.wallet().has_pages_but_no_relay() {
            self.store_pages(LAST_PAGE_WAIT, |_| true).await;
        }
        self.phone.go_offline().await;
        mention_update(&self.phone, self.printer);
        self.printer.line(&Line::balance(self.phone.wallet()));
    }

    /// Gives towers the diary's pages, and sends no payment. A daemon may always have some more, so
    /// there it waits only for `has_its_part`.
    pub async fn store_pages(&mut self, longest: Duration, has_its_part: impl Fn(&Phone) -> bool) {
        let (printer, wait) = (self.printer, longest.min(self.deadline - Instant::now()));
        let heard = self.heard;
        let on_event = |event| {
            if heard.covers(&event) {
                printer.event(event);
            }
        };
        // All is stored on the phone, so a failure here only leaves the page to the next command.
        match &mut self.phone {
            Held::Alone(phone) => _ = phone.store_pages(wait, on_event).await,
            Held::Shared(seat) => _ = seat.run_until(wait, on_event, has_its_part).await,
        }
    }

    /// An id that the user has given leaves no doubt, so it never counts as taken.
    pub fn order_id(&mut self, given: Option<u64>, intent: &Intent) -> anyhow::Result<OwnId> {
        let Some(id) = given else { return Ok(self.phone.id_for(intent)?) };
        Ok(OwnId { id, is_taken: false })
    }

    /// Ends a command whose id was taken. `story` continues "an equal order".
    pub fn stop_at_equal(&self, story: &str) -> anyhow::Result<()> {
        Err(EqualOrder::of_id(story, self.phone.unused_id()?).into())
    }

    /// Syncs for half of the time at most. The relay may know of a restore, but its silence stops
    /// nothing.
    pub async fn catch_up(&mut self) -> anyhow::Result<()> {
        let deadline = self.deadline;
        self.deadline -= (deadline - Instant::now()) / 2;
        let is_trading = |it: &Phone| it.wallet().status() == Status::Open;
        self.until_idle_or(is_synced, is_trading).await?.ok();
        self.deadline = deadline;
        self.refuse_read_only()
    }

    /// As [`Seat::renew_pass`]. A wallet that no daemon serves does so only if it is online.
    pub async fn renew_pass(&mut self) -> anyhow::Result<bool> {
        match &mut self.phone {
            Held::Shared(seat) => Ok(seat.renew_pass().await),
            Held::Alone(phone) if phone.wallet().pass().is_some() && is_synced(phone) => {
                phone.go_offline().await;
                self.catch_up().await.map(|()| is_synced(&self.phone))
            }
            Held::Alone(_) => Ok(false),
        }
    }

    /// Says which relays a restore has gone on without. Tells whether there are any.
    pub fn name_ended_relays(&self) -> bool {
        let relays = self.phone.wallet().unanswered_ended_relays();
        let names: Vec<_> = relays.map(|relay| relay.to_string()).collect();
        if !names.is_empty() {
            self.printer.warn(format_args!(
                "Out of service, and silent since the restore: {}. If this wallet had a channel \
                 there that is not closed yet, its money comes only once that relay runs again. \
                 Keep the words, and ask the operator.",
                names.join(", ")
            ));
        }
        !names.is_empty()
    }

    pub fn refuse_read_only(&self) -> anyhow::Result<()> {
        self.phone.wallet().read_only().map_or(Ok(()), |cause| Err(Error::from(cause).into()))
    }

    /// For the calls that wait on the chain alone.
    pub async fn ask_chain(
        &mut self,
        call: impl AsyncFnOnce(&mut Phone) -> Result<(), Error>,
    ) -> anyhow::Result<()> {
        let soon = Instant::now() + Seat::LONGEST_CALL;
        let deadline = if self.phone.is_shared() { self.deadline.min(soon) } else { self.deadline };
        let outcome = timeout_at(deadline, call(&mut self.phone)).await;
        Ok(outcome.map_err(|_| self.slow_chain())??)
    }

    /// As [`Self::ask_chain`], for a wait that does not need the phone.
    pub async fn await_chain(
        &mut self,
        wait: impl Future<Output = Result<(), Error>>,
    ) -> anyhow::Result<()> {
        let outcome = self.phone.meanwhile(timeout_at(self.deadline, wait)).await;
        Ok(outcome.map_err(|_| self.slow_chain())??)
    }

    fn slow_chain(&self) -> anyhow::Error {
        let limit = if Instant::now() < self.deadline { "the daemon can wait" } else { "--wait" };
        let cause = self.phone.chains_name_trouble().map(|it| format!(": {it}"));
        anyhow!("the chain took longer than {limit}{}", cause.unwrap_or_default())
    }

    /// A daemon may never be idle, and carries on by itself. So there a command waits only for `has_its_part`.
    pub async fn until_idle_or(
        &mut self,
        is_idle: impl Fn(&Phone) -> bool,
        has_its_part: impl Fn(&Phone) -> bool,
    ) -> anyhow::Result<Result<(), String>> {
        let is_shared = self.phone.is_shared();
        self.until(Needs::RelayAndChain, |it| (is_shared && has_its_part(it)) || is_idle(it)).await
    }

    /// Gives whether the phone has been up to date with what its relay held at this call.
    pub async fn renew_link(&mut self) -> Box<dyn Fn(&Phone) -> bool> {
        let (printer, budget) = (self.printer, self.deadline - Instant::now());
        match &mut self.phone {
            Held::Alone(_) => Box::new(Phone::is_up_to_date),
            Held::Shared(seat) => seat.renew_link(budget, |it| printer.event(it)).await,
        }
    }

    /// Until these payments have left the outbox.
    pub async fn until_sent(&mut self, ids: &BTreeSet<u64>) -> anyhow::Result<Result<(), String>> {
        let are_sent = |it: &Phone| {
            !it.wallet().outbox().any(|id| ids.contains(&id))
                && !ids.iter().any(|&id| it.wallet().is_unsubmitted(id))
        };
        let sent = self.until_idle_or(is_synced, are_sent).await;
        self.despite_disk(sent)
    }

    /// As [`Self::until_sent`], but the rest of the sync gets only a moment. The outcomes and the
    /// diary's pages of many rows can take minutes, and any later sync carries on with them.
    pub async fn until_rows_are_sent(
        &mut self,
        ids: &BTreeSet<u64>,
    ) -> anyhow::Result<Result<(), String>> {
        let is_over =
            |it: &Phone| !it.wallet().outbox().any(|id| ids.contains(&id)) || is_synced(it);
        let sent = self.until(Needs::RelayAndChain, is_over).await;
        if !matches!(sent, Ok(Ok(()))) {
            return self.despite_disk(sent);
        }
        self.deadline = self.deadline.min(Instant::now() + LAST_PAGE_WAIT);
        self.until_sent(ids).await.map(|_| Ok(()))
    }

    fn despite_disk(
        &self,
        sent: anyhow::Result<Result<(), String>>,
    ) -> anyhow::Result<Result<(), String>> {
        sent.or_else(|error| match error.downcast_ref() {
            Some(cause) if self.is_interruption(cause) => Ok(Err(cause.to_string())),
            _ => Err(error),
        })
    }

    /// Prints events until `is_done`, or else gives the cause.
    pub async fn until(
        &mut self,
        needs: Needs,
        is_done: impl Fn(&Phone) -> bool,
    ) -> anyhow::Result<Result<(), String>> {
        let (refusal, printer, heard) = (std::cell::OnceCell::new(), self.printer, self.heard);
        let on_event = |event| match event {
            Event::OpenRefused(reason) => drop(refusal.set(reason)),
            event if heard.covers(&event) => printer.event(event),
            _ => {}
        };
        let is_over = |phone: &Phone| {
            let is_lasting = |outage: &Outage| outage.duration() > NO_COVERAGE_AFTER;
            let wallet = phone.wallet();
            let moves_on = needs == Needs::RelayAndChain
                && (wallet.is_outwaiting_relay() || wallet.may_leave_silent_relay());
            let awaited = if moves_on { Needs::Chain } else { needs };
            let is_link_busy = wallet.is_receiving_backup() || wallet.is_collecting();
            is_done(phone)
                || is_halted(phone, needs)
                || refusal.get().is_some()
                || (outage(phone, awaited).is_some_and(is_lasting) && !is_link_busy)
        };
        match self.phone.run_until(self.deadline - Instant::now(), on_event, is_over).await {
            Err(cause) if self.is_interruption(&cause) => {
                return Err(cause).context("the order is stored, and the next sync carries on");
            }
            ran => ran?,
        };
        if let Some(reason) = refusal.get() {
            bail!("{} refused the channel: {}", self.phone.wallet().relay(), quoted(reason));
        }
        if is_done(&self.phone) {
            return Ok(Ok(()));
        }
        if is_halted(&self.phone, needs) {
            self.refuse_read_only()?;
        }
        let suspects = if needs == Needs::Nobody { Needs::RelayAndChain } else { needs };
        let obstacle = self.phone.obstacle().map(|obstacle| obstacle.to_string());
        let cause = outage(&self.phone, suspects).map(|outage| outage.cause.clone());
        let dial = self.phone.unanswered_dial().filter(|_| suspects == Needs::RelayAndChain);
        let cause = dial.filter(|_| self.phone.relay_outage().is_none()).or(cause).or(obstacle);
        Ok(Err(cause.unwrap_or_else(|| "the time given by --wait ran out".into())))
    }
}

/// A superseded wallet still guards its last channel, and follows its close on chain.
fn is_halted(phone: &Phone, needs: Needs) -> bool {
    match phone.wallet().read_only() {
        Some(ReadOnly::Superseded) => needs == Needs::RelayAndChain && is_synced(phone),
        cause => cause.is_some(),
    }
}

pub fn is_synced(phone: &Phone) -> bool {
    phone.wallet().is_synced()
}

fn outage(phone: &Phone, needs: Needs) -> Option<&Outage> {
    let relay = phone.relay_outage().filter(|_| needs == Needs::RelayAndChain);
    relay.or(phone.chain_outage().filter(|_| needs != Needs::Nobody))
}
