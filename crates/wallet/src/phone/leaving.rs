//! Leaving with all the money, wherever it lies, and coming back for payments that are still held.

use bitcoin::OutPoint;
use tallyfern_wire::Amount;
use tallyfern_wire::chain::Coin;
use tallyfern_wire::channel::SPLICE_FEE;

use super::older::unnamed_deposits;
use super::radio::CoinsQuery;
use super::{Address, Error, Holdings, Phone, Status};
use crate::records::coins::Wish;
use crate::records::home::Home;
use crate::records::home::was_cheated;
use crate::{Event, FundsError, Outgoing};

const DEPOSIT_WAITS: &str = "a deposit was found while the wallet is leaving. It stays at the \
    wallet's address, and is in the balance once the leave is over";

/// What has been done for a wallet with no channel in this coverage.
#[derive(Default)]
pub(super) struct Errands {
    /// At its address, since it last sent anything.
    has_looked: bool,
    /// The index of the next channel at the last look. Each deposit raises it.
    looked_before: Option<u32>,
    looking: CoinsQuery,
    /// What it last tried to send. Coins that the chain lacks would be tried for ever.
    tried: Option<Belongings>,
    /// With no payment since. A relay's word alone has the wallet come back only once.
    has_reopened: bool,
}

#[derive(PartialEq)]
struct Belongings {
    coins: Vec<OutPoint>,
    has_channel: bool,
    held_back: Amount,
}

impl Errands {
    pub(super) fn follow(&mut self, events: &[Event]) {
        self.has_reopened &= !events.iter().any(|it| matches!(it, Event::Received { .. }));
    }
}

impl Phone {
    /// Resolves to send all that the wallet has to `to`, and to keep no channel. That takes in the
    /// coins at its address, and what closes have yet to pay out. Safe to repeat, afterwards too.
    pub fn leave(&mut self, to: Address) -> Result<(), Error> {
        self.wallet.check_writer()?;
        self.check_disk()?;
        if self.wallet.parts.funds.wish != Some(Wish::Leave { to: to.0 }) {
            let is_idle = matches!(
                self.wallet.status(),
                Status::NoChannel | Status::Closing | Status::Closed
            );
            let wish = self.wallet.parts.funds.wish;
            let is_unsigned = matches!(wish, Some(Wish::PayOut(it)) if it.is_unsigned_withdrawal())
                || self.wallet.parts.backups().withdrawal_awaits_page();
            match self.wallet.leave(to.0) {
                Err(FundsError::NoChannel | FundsError::Funds { .. }) if is_idle => {}
                // It follows that withdrawal, or takes its place if no towers store its id.
                Err(FundsError::Busy) if is_unsigned => {}
                wished => wished?,
            }
        }
        self.errands = Errands::default();
        self.wallet.parts.recovery.ask_again();
        // A repeat carries the same leave on, so the deposits that it has held back stay.
        if self.exit != Some(to) {
            self.set_exit(Some(to))?;
        }
        // The leave stands once the file has its address, so it is the next call that fails.
        self.untold_failure = self.finish_turn().err().into();
        Ok(())
    }

    /// Undoes [`Self::leave`], but for what the wallet has signed away already.
    pub fn call_off_leave(&mut self) -> Result<(), Error> {
        self.wallet.check_writer()?;
        self.set_exit(None)?;
        let (own, parts) = (self.wallet.address().0, &mut self.wallet.parts);
        let is_unsigned = parts.channels.usable_home().is_some_and(|it| it.farewell.is_none());
        parts.funds.stay(own, is_unsigned);
        self.store_queued()
    }

    /// Whether [`Self::leave`] has more to send, now or once a close has paid out.
    pub fn is_leaving(&self) -> bool {
        self.exit.is_some() && self.wallet.read_only().is_none()
    }

    /// Whether a close may yet pay this wallet. One that has paid all can stay open for the relay's part.
    pub fn awaits_payout(&self) -> bool {
        let Holdings { closing, pending, .. } = self.wallet.holdings();
        let is_sending = self.wallet.parts.outgoing.iter().any(Outgoing::is_undecided);
        let is_open_ended = |home: &Home| {
            home.phase.is_unconfirmed() || (home.phase.is_closing() && was_cheated(home))
        };
        self.wallet.is_closing()
            && (closing + pending > 0
                || is_sending
                || self.wallet.parts.channels.homes().any(is_open_ended))
    }

    /// What [`Self::leave`] does not send yet, as it may have to go back to its payers.
    pub fn held_back(&self) -> Amount {
        self.wallet.parts.money().held_back()
    }

    /// Whether a wallet with no channel has sent all that [`Self::leave`] can send now.
    pub fn has_sent_all(&self) -> bool {
        self.wallet.status() == Status::Closed
            && self.wallet.parts.funds.wish.is_none()
            && self.wallet.has_read_chain()
            && !self.wallet.is_fetching_backups()
            && self.next_errand().is_none()
    }

    /// Where the latest channel has sent its balance and how much, if `leave` ended it.
    pub fn paid_at_farewell(&self) -> Option<(Address, Amount)> {
        let left = self.books.close(self.wallet.parts.channels.ended.last()?.line)?;
        Some((left.address()?, left.amount.unsigned_abs()))
    }

    /// Whether a sync has nothing left to send or to collect.
    pub fn is_up_to_date(&self) -> bool {
        self.wallet.is_up_to_date() && self.next_errand().is_none()
    }

    pub(super) fn set_exit(&mut self, exit: Option<Address>) -> Result<(), Error> {
        self.store_exit(exit, Vec::new())
    }

    fn store_exit(&mut self, exit: Option<Address>, deposits: Vec<OutPoint>) -> Result<(), Error> {
        self.check_disk()?;
        if (self.exit, &self.deposits) != (exit, &deposits) {
            self.store.set_exit(exit, &deposits).inspect_err(|_| self.write_failed = true)?;
            // Those that have waited are still to be found.
            self.errands.has_looked &= self.deposits.len() <= deposits.len();
            (self.exit, self.deposits) = (exit, deposits);
        }
        Ok(())
    }

    /// Keeps new coins out of the leave that stands. No wallet can tell whether they came before
    /// it was ordered, as that needs no coverage.
    pub(super) fn hold_back(&mut self, coins: &[Coin]) -> Result<(), Error> {
        let is_deposit = |it: &&Coin| it.amount > 2 * SPLICE_FEE && !self.wallet.knows_coin(it);
        let deposits = Vec::from_iter(coins.iter().filter(is_deposit).map(|it| it.outpoint));
        if deposits.iter().any(|it| !self.deposits.contains(it)) {
            self.wallet.parts.effects.emit(Event::Trouble(DEPOSIT_WAITS.into()));
        }
        self.store_exit(self.exit, deposits)
    }

    fn next_errand(&self) -> Option<Errand> {
        let (wallet, errands, status) = (&self.wallet, &self.errands, self.wallet.status());
        let all = || Belongings {
            coins: wallet.coins().map(|coin| coin.outpoint).collect(),
            has_channel: status == Status::Open,
            held_back: self.held_back(),
        };
        let must_collect = wallet.has_unshown_letters() && !errands.has_reopened;
        let is_stuck = wallet.parts.backups().is_withdrawal_stuck();
        match (status, self.exit) {
            (_, Some(to)) if is_stuck && errands.tried != Some(all()) => {
                Some(Errand::Send(to, all()))
            }
            _ if wallet.parts.funds.wish.is_some() || wallet.read_only().is_some() => None,
            (Status::Closed, _) | (Status::NoChannel, Some(_)) if !errands.has_looked => {
                Some(Errand::Look)
            }
            (Status::Open, None) if self.awaits_more_coins() => Some(Errand::Look),
            (Status::Closed, None) if must_collect => Some(Errand::Reopen),
            (Status::Closed, None) if self.must_move() => Some(Errand::Move),
            // It has come back for a payment, and leaves again with that.
            (Status::Opening | Status::Open, _) if !wallet.is_up_to_date() => None,
            (Status::Reopening, _) if wallet.parts.money().has_debts() => None,
            (_, None) | (Status::Closing | Status::Restoring, _) => None,
            (_, Some(to)) if errands.tried != Some(all()) => Some(Errand::Send(to, all())),
            // A payment that is known to be held belongs to this leave.
            (Status::Closed, _) if must_collect && wallet.parts.channels.next.is_none() => {
                Some(Errand::Reopen)
            }
            (Status::Closed | Status::NoChannel, _)
                if !self.awaits_payout()
                    && self.held_back() == 0
                    && wallet.parts.accepted.is_empty()
                    && wallet.unanswered_relay().is_none() =>
            {
                Some(Errand::Finish)
            }
            // The leave goes on from the next relay.
            (Status::Closed, _) if self.must_move() => Some(Errand::Reopen),
            _ => None,
        }
    }

    fn awaits_more_coins(&self) -> bool {
        let wallet = &self.wallet;
        wallet.has_unlisted_coins()
            && self.errands.looked_before != Some(wallet.parts.channels.next_channel)
            && wallet.is_up_to_date()
            && !wallet.parts.money().has_coins_to_deposit()
            && !wallet.has_coins_over_limit()
    }

    /// A relay that has ended shows no payment, and only a channel tells the others where they go.
    fn must_move(&self) -> bool {
        let wallet = &self.wallet;
        wallet.is_sought_at_ended_relay()
            && wallet.serving_relays().next().is_some()
            && wallet.parts.channels.next.is_none()
            && !self.errands.has_reopened
    }

    pub(super) fn on_look(&mut self, coins: Vec<Coin>) -> Result<(), Error> {
        if self.deposits.contains(&unnamed_deposits()) {
            self.hold_back(&coins)?;
        }
        self.keep_found_coins(coins);
        self.errands.has_looked = self.wallet.status() != Status::Open;
        self.errands.looked_before = Some(self.wallet.parts.channels.next_channel);
        Ok(())
    }

    /// Tells whether there was one.
    pub(super) async fn run_errand(&mut self) -> Result<bool, Error> {
        let errand = self.next_errand();
        if !matches!(errand, Some(Errand::Look)) {
            // Its answer would be stale by the next look.
            self.errands.looking = CoinsQuery::new();
        }
        match errand {
            None => return Ok(false),
            Some(Errand::Look) => {
                let radio = self.radio.as_mut().expect("the phone has just gone online");
                let key = self.wallet.address().0;
                if let Some(coins) = radio.coins_at(key, &mut self.errands.looking).await {
                    self.on_look(coins)?;
                }
            }
            Some(Errand::Send(to, all)) => {
                let is_sending = self.wallet.leave(to.0).is_ok();
                let ends_channel = is_sending && self.wallet.channel().is_some();
                self.errands.has_looked &= !is_sending;
                self.errands.tried = Some(all).filter(|_| !ends_channel);
            }
            Some(Errand::Finish) => self.set_exit(None)?,
            Some(Errand::Reopen) => {
                self.errands.has_reopened = true;
                self.wallet.open(self.opening_with_coins())?;
            }
            Some(Errand::Move) => {
                self.errands.has_reopened = true;
                self.set_exit(Some(self.wallet.address()))?;
                self.wallet.open(self.opening_with_coins())?;
            }
        }
        self.finish_turn().map(|()| true)
    }
}

enum Errand {
    /// For coins at the wallet's address.
    Look,
    Send(Address, Belongings),
    Finish,
    /// Only a channel can collect a payment.
    Reopen,
    /// Open a channel at a relay that serves, and leave it for the wallet's own address.
    Move,
}
