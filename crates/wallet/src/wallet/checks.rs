//! What must hold of the wallet's parts after every turn.

use std::collections::BTreeSet;

use tallyfern_wire::channel::Lock;

use crate::invariants::{Broken, holds};
use crate::io::Turn;
use crate::parts::towers::Towers;
use crate::records::home::{Claims, Custody, Home};
use crate::records::incoming::Incoming;
use crate::records::outgoing::Outgoing;
use crate::records::payment::Payment;
use crate::wallet::Wallet;

impl Wallet {
    fn check_closing(&self) -> Result<(), Broken> {
        self.parts.channels.homes().try_for_each(|home| home.phase.check())?;
        holds(
            !self.parts.channels.ended.iter().any(Home::is_usable),
            "no channel that has ended is open",
        )?;
        let lines: BTreeSet<_> = self.parts.channels.homes().map(|home| home.line).collect();
        holds(lines.len() == self.parts.channels.homes().count(), "each line has one channel")?;
        // After a restore or a reorg, the states that are kept need not be those that were signed.
        let has_stopped =
            |home: &Home| !(home.is_usable() || home.is_restored() || home.was_undone());
        let is_stranded = |sent: &Outgoing| {
            self.parts.channels.is_unsigned(sent)
                && self.parts.channels.line(sent.line).is_some_and(has_stopped)
        };
        holds(
            !self.parts.outgoing.iter().any(is_stranded),
            "a close empties the channel's outbox",
        )?;
        self.parts.unopened.check()
    }

    /// For simulators and fuzzers. `turn` is the last poll's, as only it has the payments that finished.
    pub fn check(&self, turn: &Turn) -> Result<(), Broken> {
        turn.payments.iter().try_for_each(Payment::check)?;
        self.check_numbers()?;
        self.check_link(turn.wake_at_ms)?;
        self.check_paying()?;
        self.check_receiving()?;
        self.check_closing()?;
        self.check_towers()
    }

    /// A payment is stored in place of any other with its number.
    fn check_numbers(&self) -> Result<(), Broken> {
        let (mut numbers, mut seen) =
            (self.parts.outgoing.numbers().chain(self.parts.incoming.numbers()), BTreeSet::new());
        let is_own = |number| number < self.parts.numbers.next_number && seen.insert(number);
        holds(numbers.all(is_own), "each payment has a number that no other will get")
    }

    /// `wake_at_ms` is what the last turn asked for.
    fn check_link(&self, wake_at_ms: Option<u64>) -> Result<(), Broken> {
        if !self.parts.context.is_online() {
            return Ok(());
        }
        let link = &self.parts.link;
        holds(
            !self.parts.ownership.is_inert() || link.id().is_none(),
            "a read-only file talks to no relay",
        )?;
        let is_trading = self.parts.conversation().trading_session().is_some();
        holds(
            !(is_trading && self.parts.conversation().is_visiting()),
            "an earlier relay moves no payments",
        )?;
        link.check(wake_at_ms, self.parts.link_history.round_trip)
    }

    fn check_paying(&self) -> Result<(), Broken> {
        self.parts.outgoing.check()?;
        let has_channel = |sent: &Outgoing| self.parts.channels.line(sent.line).is_some();
        holds(self.parts.outgoing.iter().all(has_channel), "a sent payment's channel is kept")?;
        // An heir's channel is no longer this file's, and a reorg can bring back holds that had ended.
        let is_own = |home: &&Home| home.custody != Custody::Heir && !home.was_undone();
        if let Some(home) = self.parts.channels.usable_home().filter(is_own) {
            let is_payment = |hold: &Lock| {
                self.parts
                    .outgoing
                    .get(&hold.hash)
                    .is_some_and(|sent| sent.hold() == *hold && !sent.safe)
            };
            let holds_payments = home.channel.state().locks.iter().all(is_payment);
            holds(holds_payments, "each hold is that of an open payment, whose money is not back")?;
        }
        self.parts
            .link
            .session()
            .map_or(Ok(()), |it| it.offers.check(it.is_welcomed(), &self.parts.outgoing))
    }

    fn check_receiving(&self) -> Result<(), Broken> {
        self.parts.incoming.check()?;
        let has_channel = |got: &Incoming| self.parts.channels.line(got.line).is_some();
        holds(self.parts.incoming.iter().all(has_channel), "a claimed payment's channel is kept")?;
        let Some(home) = self.parts.channels.usable_home() else { return Ok(()) };
        let state = home.channel.state();
        if matches!(home.claims, Claims::Sent | Claims::Guarded) {
            let is_open = |hash| self.parts.incoming.get(hash).is_some_and(|got| !got.settled);
            holds(
                state.claimed_hashes().all(is_open),
                "a revealed lock's payments stay open (R19)",
            )?;
        }
        let Some(session) = self.parts.link.session() else { return Ok(()) };
        session.inbox.check(&self.parts.incoming)?;
        session.answers.check(state.number)
    }

    fn check_towers(&self) -> Result<(), Broken> {
        self.parts.silences.check()?;
        let Towers { routing, requests, keys, direct, .. } = &self.parts.towers;
        routing.check()?;
        requests.check(&self.parts.directory)?;
        keys.check(self.parts.channels.home.as_ref())?;
        direct.check(&self.parts.directory)
    }
}
