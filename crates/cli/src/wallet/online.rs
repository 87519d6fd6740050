//! A wallet command's time online.

use std::time::Duration;

use anyhow::bail;
use tallyfern_wallet::phone::text::quoted;
use tallyfern_wallet::phone::{Error, Intent, Outage, OwnId, Phone};
use tallyfern_wallet::{Event, ReadOnly};
use tokio::time::{Instant, timeout_at};

use super::Printer;
use super::equal::EqualOrder;
use super::line::Line;
use crate::terminal::warn;

/// Longer than a relay takes to find a new leader.
const NO_COVERAGE_AFTER: Duration = Duration::from_secs(3);
/// For towers to get the diary's page about what a command has just done.
const LAST_PAGE_WAIT: Duration = Duration::from_secs(4);

/// Whose silence makes it pointless to wait.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Needs {
    RelayAndChain,
    Chain,
    Nobody,
}

pub struct Online<'a> {
    pub phone: Phone,
    pub printer: &'a Printer,
    pub deadline: Instant,
}

impl Online<'_> {
    /// Goes offline, and prints the balance.
    pub async fn finish(&mut self) {
        // All is stored on the phone, so a failure here only leaves the page to the next command.
        if self.phone.wallet().is_writing_diary() {
            let (printer, is_written) =
                (self.printer, |it: &Phone| !it.wallet().is_writing_diary());
            _ = self.phone.run_until(LAST_PAGE_WAIT, |it| printer.event(it), is_written).await;
        }
        self.phone.go_offline().await;
        self.printer.line(&Line::balance(self.phone.wallet()));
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
        self.until(Needs::RelayAndChain, is_synced).await?.ok();
        self.deadline = deadline;
        self.refuse_read_only()
    }

    /// Says which relays a restore has gone on without. Tells whether there are any.
    pub fn name_ended_relays(&self) -> bool {
        let relays = self.phone.wallet().unanswered_ended_relays();
        let names: Vec<_> = relays.map(|relay| relay.to_string()).collect();
        if !names.is_empty() {
            warn(format_args!(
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
        let Ok(outcome) = timeout_at(self.deadline, call(&mut self.phone)).await else {
            let cause = self.phone.chains_name_trouble().map(|it| format!(": {it}"));
            bail!("the chain took longer than --wait{}", cause.unwrap_or_default());
        };
        Ok(outcome?)
    }

    /// Prints events until `is_done`, or else gives the cause.
    pub async fn until(
        &mut self,
        needs: Needs,
        is_done: impl Fn(&Phone) -> bool,
    ) -> anyhow::Result<Result<(), String>> {
        let (refusal, printer) = (std::cell::OnceCell::new(), self.printer);
        let on_event = |event| match event {
            Event::OpenRefused(reason) => drop(refusal.set(reason)),
            event => printer.event(event),
        };
        let is_over = |phone: &Phone| {
            let is_lasting = |outage: &Outage| outage.duration() > NO_COVERAGE_AFTER;
            let wallet = phone.wallet();
            let moves_on = needs == Needs::RelayAndChain
                && (wallet.is_outwaiting_relay() || wallet.may_leave_silent_relay());
            let awaited = if moves_on { Needs::Chain } else { needs };
            is_done(phone)
                || is_halted(phone, needs)
                || refusal.get().is_some()
                || (outage(phone, awaited).is_some_and(is_lasting) && !wallet.is_receiving_backup())
        };
        self.phone.run_until(self.deadline - Instant::now(), on_event, is_over).await?;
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
        let cause = cause.or(dial).or(obstacle);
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
