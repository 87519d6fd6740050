//! A wallet command's time online.

use std::time::Duration;

use anyhow::bail;
use tallyfern_wallet::Event;
use tallyfern_wallet::phone::{Outage, Phone};
use tokio::time::Instant;

use super::Printer;

/// Longer than a relay takes to find a new leader.
const NO_COVERAGE_AFTER: Duration = Duration::from_secs(3);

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
            let is_lasting = |(outage, _): (&Outage, _)| outage.duration() > NO_COVERAGE_AFTER;
            is_done(phone)
                || refusal.get().is_some()
                || outage(phone, needs).is_some_and(is_lasting)
        };
        self.phone.run_until(self.deadline - Instant::now(), on_event, is_over).await?;
        if let Some(reason) = refusal.get() {
            bail!("{} refused the channel: {reason}", self.phone.wallet().relay());
        }
        if is_done(&self.phone) {
            return Ok(Ok(()));
        }
        let suspects = if needs == Needs::Nobody { Needs::RelayAndChain } else { needs };
        let obstacle = self.phone.wallet().obstacle().map(|obstacle| obstacle.to_string());
        let cause = outage(&self.phone, suspects).map(|(_, cause)| cause).or(obstacle);
        Ok(Err(cause.unwrap_or_else(|| "the time given by --wait ran out".into())))
    }
}

fn outage(phone: &Phone, needs: Needs) -> Option<(&Outage, String)> {
    let relay = phone.relay_outage().filter(|_| needs == Needs::RelayAndChain).map(|outage| {
        (outage, format!("no answer from {} ({})", phone.wallet().relay(), outage.cause))
    });
    let chain = phone.chain_outage().filter(|_| needs != Needs::Nobody);
    relay.or(chain.map(|outage| (outage, outage.cause.clone())))
}
