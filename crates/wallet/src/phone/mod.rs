//! The wallet for real use: on a disk and a network. See `docs/guides/wallet.md`.

mod announcing;
mod books;
mod clock;
mod coins;
mod custody;
mod dating;
mod error;
mod filtering;
mod heir;
mod hosts;
mod ids;
mod keystore;
mod leaving;
mod numbers;
mod older;
mod orders;
mod purse;
mod qr;
mod queueing;
mod radio;
mod retelling;
mod sales;
mod stall;
mod standstill;
mod statement;
mod store;
mod summary;
mod support;
#[cfg(test)]
pub(crate) mod tests;
mod words;

use std::cell::Cell;
use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::OutPoint;
use tallyfern_chain::ChainClient;
use tallyfern_channel::Violation;
use tallyfern_wire::RelayId;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::directory::Directory;
use tokio::time::{Instant, sleep_until, timeout};

pub use crate::records::address::{Address, AddressError};
pub use crate::records::status::{Obstacle, Refusal, Status};
pub use crate::records::text;
pub use books::Books;
pub use coins::FIRST_ROOM;
pub use error::{Error, Problem};
pub use filtering::{NoSuchStatus, StatusFilter};
pub use heir::{CodeError, MAX_ESTATE_BYTES, Will};
pub use ids::{BatchId, USUAL_GRANTS};
pub use keystore::{FolderKeystore, Keystore};
pub use numbers::{LOOKUP_WAIT, Payees, names_no_payee, without_payee};
pub use orders::{Intent, OwnId};
pub use qr::Qr;
pub use radio::{Outage, ask_chain};
pub use sales::{
    MAX_REFUNDS, NewOrder, OrderReport, OrderState, Refund, RefundOrder, Sale, SaleDetails,
    SaleError, asked_time, payee_name,
};
pub use stall::{Cancellation, NoTicket};
pub use statement::{Period, PeriodError, Statement, StatementLine, Subtotal};
pub use store::{BackupError, MAX_BACKUP_BYTES};
pub use store::{Entry, EventId, HistoryLine, KeptEvent, Key, KeyKind, Papers, Selection, Store};
pub use summary::{DECLINED, PaymentStatus, PaymentSummary};

pub use crate::records::balance::Holdings;
pub use crate::records::transfer::{Transfer, TransferStatus};
pub use support::support_code;
pub use words::{Words, WordsError};

use self::clock::Clock;
use self::keystore::LockedMark;
use self::leaving::Errands;
use self::radio::Radio;
use self::standstill::Standstill;
use self::store::{Booked, Extras, HistoryBackup};
use crate::{Direction, Event, Input, Opening, Order, Outgoing, Setup, WakeToken, Wallet};

/// Inputs that are waiting together share one write to the disk.
const MAX_TURN_INPUTS: usize = 64;
/// For the last frames to leave. All that they say is stored, and can be said again.
const GOODBYE: Duration = Duration::from_millis(500);

/// A wallet whose every step is on disk before anyone hears of it, so it can be dropped, and its
/// process killed, at any moment. Its futures are safe to cancel. Writes block the calling thread.
pub struct Phone {
    wallet: Wallet,
    store: Store,
    keystore: Arc<dyn Keystore>,
    /// `None` for a file that does not match, or that has no mark yet.
    mark: Option<LockedMark>,
    books: Books,
    /// Where the wallet is leaving to.
    exit: Option<Address>,
    /// Coins that [`Self::find_coins`] has met since. They wait for the leave to end.
    deposits: Vec<OutPoint>,
    /// The id of a withdrawal that the next turn begins.
    queued_withdrawal: Option<u64>,
    errands: Errands,
    standstill: Standstill,
    chain: ChainClient,
    radio: Option<Radio>,
    clock: Clock,
    wake_at: Option<Instant>,
    events: VecDeque<Event>,
    write_failed: bool,
    /// See [`Self::without_storing`].
    defers_turns: bool,
    /// Why the keystore refused the mark of the last turn, which the file has.
    mark_failure: Option<String>,
    /// Why a turn has failed after its order was stored.
    untold_failure: Cell<Option<Error>>,
}

impl Phone {
    /// Makes a wallet with fresh words and no channel. `directory` must have been verified.
    pub fn create(
        path: &Path,
        key: &Key,
        keystore: Arc<dyn Keystore>,
        directory: Directory,
        relay: RelayId,
    ) -> Result<Self, Error> {
        directory.relay(relay).ok_or(Error::UnknownRelay(relay))?;
        Self::make(path, key, keystore, directory, &Words::random(), None, |setup| {
            Wallet::new(setup, relay)
        })
    }

    /// Makes a wallet that has its relay close the old channel under coverage, and opens another
    /// with the payout. [`Event::Restored`] follows.
    pub fn restore(
        path: &Path,
        key: &Key,
        keystore: Arc<dyn Keystore>,
        directory: Directory,
        words: &Words,
    ) -> Result<Self, Error> {
        Self::make(path, key, keystore, directory, words, None, Wallet::recover)
    }

    /// As [`Self::restore`], with the history that [`Store::backup`] has sealed. The diary adds what came later.
    pub fn restore_with_history(
        path: &Path,
        key: &Key,
        keystore: Arc<dyn Keystore>,
        directory: Directory,
        words: &Words,
        backup: &[u8],
    ) -> Result<Self, Error> {
        let backup = HistoryBackup::open(backup, words, &directory)?;
        Self::make(path, key, keystore, directory, words, Some(backup.papers()), |it| {
            backup.recover(it)
        })
    }

    /// Makes a wallet that waits for the old phone to hand over: see [`Self::heir`].
    pub fn await_handover(
        path: &Path,
        key: &Key,
        keystore: Arc<dyn Keystore>,
        directory: Directory,
        words: &Words,
    ) -> Result<Self, Error> {
        Self::make(path, key, keystore, directory, words, None, Wallet::await_handover)
    }

    fn make(
        path: &Path,
        key: &Key,
        keystore: Arc<dyn Keystore>,
        directory: Directory,
        words: &Words,
        history: Option<&Papers>,
        start: impl FnOnce(Setup) -> Wallet,
    ) -> Result<Self, Error> {
        let (directory, seed, entropy) = (Arc::new(directory), words.seed(), Secret::random());
        let account =
            start(Setup { directory: directory.clone(), seed, entropy }).take_turn(0).account;
        let account = account.expect("a new account is unsaved");
        Self::with_store(Store::create(path, key, &directory, words, &account, history)?, keystore)
    }

    /// Whether the wallet has never had a channel, and has no coin or history.
    pub fn is_unused(&self) -> Result<bool, Error> {
        Ok(self.wallet.status() == Status::NoChannel
            && self.wallet.coins().next().is_none()
            && self.store.history(None, 1)?.is_empty())
    }

    /// Removes the file of an unused wallet, unless a relay has yet to answer its restore. Tells whether.
    pub fn discard_if_unused(self) -> Result<bool, Error> {
        let is_unused = self.is_unused()? && self.wallet.parts.recovery.unasked.is_empty();
        if is_unused { self.store.remove().map(|()| true) } else { Ok(false) }
    }

    /// Waits a few seconds if another process has the wallet open, or a copy of it. The phone starts
    /// offline, and read-only if the file does not match its mark in `keystore`.
    pub fn open(path: &Path, key: &Key, keystore: Arc<dyn Keystore>) -> Result<Self, Error> {
        Self::with_store(Store::open_locked(path, key)?, keystore)
    }

    fn with_store(store: Store, keystore: Arc<dyn Keystore>) -> Result<Self, Error> {
        let (wallet, mark) = store.wallet_and_mark(&keystore)?;
        let (chain, clock) = (ChainClient::on_phone(&wallet.parts.directory.chain), Clock::now());
        let (books, exit, deposits) = (store.books()?, store.exit()?, store.deposits()?);
        let (errands, radio, wake_at, events, write_failed) = Default::default();
        let mut phone = Self {
            wallet,
            store,
            keystore,
            mark,
            books,
            exit,
            deposits,
            queued_withdrawal: None,
            errands,
            standstill: Standstill::new(),
            chain,
            radio,
            clock,
            wake_at,
            events,
            write_failed,
            defers_turns: false,
            mark_failure: None,
            untold_failure: Cell::default(),
        };
        phone.recall_hosts();
        phone.judge_older_notes();
        if phone.wallet.parts.is_unsaved() || phone.wallet.parts.incoming.has_unlocked() {
            phone.finish_turn()?;
        }
        Ok(phone)
    }

    /// For the balance, the invoice and the fee.
    pub fn wallet(&self) -> &Wallet {
        &self.wallet
    }

    /// For the history and the kept events.
    pub fn store(&self) -> &Store {
        &self.store
    }

    pub fn directory(&self) -> &Directory {
        self.wallet.directory()
    }

    /// Why [`Self::take_directory`] would say no. A read-only wallet can tell too.
    pub fn check_directory(&self, directory: &Directory) -> Result<(), Violation> {
        self.wallet.check_directory(directory).map(drop)
    }

    /// Takes a later directory, for a phone that knows no server that still runs. It must have been
    /// verified. Tells whether it is of this wallet's network.
    pub fn take_directory(&mut self, directory: &Directory) -> Result<bool, Error> {
        self.wallet.check_writer()?;
        let is_ours = self.wallet.take_directory(directory).is_ok();
        self.chain = ChainClient::on_phone(&self.directory().chain);
        self.finish_turn().map(|()| is_ours)
    }

    /// See [`Wallet::set_wake_token`].
    pub fn set_wake_token(&mut self, token: WakeToken) -> Result<(), Error> {
        self.wallet.set_wake_token(token)?;
        self.finish_turn()
    }

    /// See [`Wallet::note_relay_as_drawn`].
    pub fn note_relay_as_drawn(&mut self) -> Result<(), Error> {
        self.wallet.note_relay_as_drawn();
        self.finish_turn()
    }

    /// Asks for a channel. It opens under coverage, and [`Event::Opened`] follows.
    pub fn open_channel(&mut self, opening: Opening) -> Result<(), Error> {
        self.wallet.open(opening)?;
        self.set_exit(None)?;
        self.finish_turn()
    }

    /// Stores the payment in the outbox, with or without coverage, and returns it as it stands.
    /// An order whose id was used before, however long ago, pays nothing more.
    pub fn pay(&mut self, order: Order) -> Result<Outgoing, Error> {
        self.pay_with(order, crate::Wishes::default())
    }

    /// The payment that was ordered under `id`.
    pub fn sent(&self, id: u64) -> Result<Option<Outgoing>, Error> {
        Ok(self.store.order(id)?.and_then(|entry| match entry.payment.direction {
            Direction::Outgoing(sent) => Some(*sent),
            Direction::Incoming(_) => None,
        }))
    }

    /// Resolves to close the channel on chain, relay or no relay. It goes ahead under coverage.
    pub fn close_channel(&mut self) -> Result<(), Error> {
        self.wallet.close()?;
        self.store_order()
    }

    /// See [`Wallet::close_unchecked`]. If this file is an old copy, it forfeits the channel.
    pub fn close_channel_unchecked(&mut self) -> Result<(), Error> {
        self.wallet.check_last_resort()?;
        let was_read_only = self.wallet.read_only().is_some();
        self.wallet.close_unchecked()?;
        if was_read_only { self.finish_taking_over() } else { self.finish_turn() }
    }

    /// Goes online if need be, and works until `is_done` or until `budget` is spent, which gives
    /// false. Every event goes to `on_event`, once it is stored. The phone stays online, but does
    /// nothing between calls.
    pub async fn run_until(
        &mut self,
        budget: Duration,
        mut on_event: impl FnMut(Event),
        mut is_done: impl FnMut(&Self) -> bool,
    ) -> Result<bool, Error> {
        let work = async {
            self.go_online()?;
            loop {
                self.take_events().for_each(&mut on_event);
                if is_done(self) {
                    return Ok(true);
                }
                if !self.run_errand().await? {
                    self.next_turn().await?;
                }
            }
        };
        timeout(budget, work).await.unwrap_or(Ok(false))
    }

    /// Sends and collects all that it can, and goes offline. False if `budget` ran out first, or
    /// with a [`Wallet::lasting_obstacle`]: the next call carries on.
    pub async fn sync(
        &mut self,
        budget: Duration,
        on_event: impl FnMut(Event),
    ) -> Result<bool, Error> {
        let goodbye = GOODBYE.min(budget / 10);
        let synced = self.run_until(budget - goodbye, on_event, Self::is_up_to_date).await;
        let _ = timeout(goodbye, self.go_offline()).await;
        Ok(synced? && self.wallet.lasting_obstacle().is_none())
    }

    pub async fn go_offline(&mut self) {
        self.wallet.handle(self.clock.unix_ms(), Input::Offline);
        if let Some(radio) = self.radio.take() {
            self.keep_hosts();
            let _ = timeout(GOODBYE, radio.shut_down()).await;
        }
    }

    /// The events of calls made outside [`Self::run_until`], which would otherwise pass them on.
    pub fn take_events(&mut self) -> impl Iterator<Item = Event> + use<> {
        std::mem::take(&mut self.events).into_iter()
    }

    /// Why the relay cannot be reached just now.
    pub fn relay_outage(&self) -> Option<&Outage> {
        self.radio.as_ref()?.relay_outage.as_ref()
    }

    /// What a dial that has neither failed nor been answered is waiting for. The chain can have failed
    /// before it, and is then named too.
    pub fn unanswered_dial(&self) -> Option<String> {
        let dial = self.radio.as_ref()?.unanswered_dial(&self.wallet)?;
        Some(match self.chain_outage() {
            Some(chain) => format!("{dial}, and {}", chain.cause),
            None => dial,
        })
    }

    pub fn chain_outage(&self) -> Option<&Outage> {
        self.radio.as_ref()?.chain_outage.as_ref()
    }

    fn go_online(&mut self) -> Result<(), Error> {
        self.wallet.parts.context.set_for_pages(false);
        if self.radio.is_none() {
            self.start_coverage();
        }
        self.finish_turn()
    }

    fn start_coverage(&mut self) {
        (self.clock, self.errands) = (Clock::now(), Errands::default());
        self.standstill = Standstill::new();
        if *self.chain.addresses() != self.directory().chain {
            self.chain = ChainClient::on_phone(&self.directory().chain);
        }
        self.radio = Some(Radio::new(self.chain.clone()));
        self.wallet.handle(self.clock.unix_ms(), Input::Online);
    }

    async fn next_turn(&mut self) -> Result<(), Error> {
        let radio = self.radio.as_mut().expect("the phone has just gone online");
        let wake_at = self.wake_at;
        let first = tokio::select! {
            input = radio.next_input() => Some(input),
            () = sleep_until(wake_at.unwrap_or_else(Instant::now)), if wake_at.is_some() => None,
        };
        radio.tell_of_link(&mut self.wallet);
        let waiting = std::iter::from_fn(|| radio.waiting_input());
        for input in first.into_iter().chain(waiting).take(MAX_TURN_INPUTS) {
            self.wallet.handle(self.clock.unix_ms(), input);
        }
        self.finish_turn()
    }

    #[cfg(test)]
    pub(crate) fn store_as_it_is(&mut self, turn: &crate::Turn) {
        self.store.write(turn, &Booked::default(), 0).unwrap();
    }

    fn finish_turn(&mut self) -> Result<(), Error> {
        self.finish_turn_with(Extras::default())
    }

    /// For a caller that outlives a panic in one of the phone's calls. As after a failed write,
    /// nothing more is stored or sent until the wallet is opened again.
    pub fn halt(&mut self) {
        self.write_failed = true;
    }

    /// For a caller that cannot drop a phone at will. One that has halted can only be opened again,
    /// and this lets that succeed.
    pub fn unlock_if_halted(&mut self) {
        if self.write_failed || self.mark_failure.is_some() {
            self.mark = None;
            self.store.stop_writing();
        }
    }

    /// After a failed write, what is in memory must not be acted on or shown.
    fn check_disk(&self) -> Result<(), Error> {
        self.untold_failure.take().map_or(Ok(()), Err)?;
        if let Some(cause) = &self.mark_failure {
            return Err(Error::Keystore(std::io::Error::other(cause.clone())));
        }
        if self.write_failed { Err(self.store.error(Problem::WriteFailedEarlier)) } else { Ok(()) }
    }

    /// Save, then send (R7, R8).
    fn finish_turn_with(&mut self, extras: Extras) -> Result<(), Error> {
        self.check_disk()?;
        if self.defers_turns {
            return Ok(());
        }
        // R4: after a suspension every height and answer is older than it looks, so all are dropped.
        if self.clock.has_slipped() {
            if self.radio.is_some() {
                self.wallet.handle(self.clock.unix_ms(), Input::Offline);
                self.start_coverage();
            } else {
                self.clock = Clock::now();
            }
        }
        let now_ms = self.clock.unix_ms();
        self.wallet.set_boot(now_ms, clock::boot());
        let date_ms = self.check_date(now_ms).inspect_err(|_| self.write_failed = true)?;
        retelling::retell(&mut self.wallet, &self.store, &self.books);
        self.wallet.join_history(|told| self.store.lines_of(told));
        // A letter that could not be looked up must not be claimed in a later turn.
        (self.wallet.sort_order_payments(now_ms, |order| self.store.payments_towards(order)))
            .inspect_err(|_| self.write_failed = true)?;
        let mut turn = (self.wallet.poll(now_ms, |hash| self.store.has_received(hash)))
            .inspect_err(|_| self.write_failed = true)?;
        let news = turn.payments.iter().filter(|it| !turn.old_news.contains(&it.number));
        turn.events.extend(news.filter_map(summary::ended_elsewhere));
        let mut books = self.books.clone();
        let stored = self.store.transfers_for(&turn).inspect_err(|_| self.write_failed = true)?;
        let ordered = self.queued_withdrawal.take();
        let transfers = &books.follow(&mut self.wallet, &mut turn, ordered, &stored);
        (self.store.announce_transfers(&mut turn.events, transfers, ordered))
            .inspect_err(|_| self.write_failed = true)?;
        let has_future_lines = (self.store.expect_future_lines(&turn, date_ms))
            .inspect_err(|_| self.write_failed = true)?;
        let revisions = (self.store.revise(&mut turn, transfers, date_ms))
            .inspect_err(|_| self.write_failed = true)?;
        self.wallet.note_revisions(revisions, &mut turn);
        let booked = Booked { books: Some(&books).filter(|it| **it != self.books), transfers };
        // An estate's lines have no rows yet, and bring their own dates.
        if extras.inheritance.is_none() {
            self.note_first_lines(&turn, transfers).inspect_err(|_| self.write_failed = true)?;
        }
        self.store_turn(&turn, &booked, extras, now_ms)
            .inspect_err(|_| self.write_failed = true)?;
        self.books = books;
        if has_future_lines {
            self.check_date(now_ms).inspect_err(|_| self.write_failed = true)?;
        }
        tracing::debug!(
            payments = turn.payments.len(),
            outputs = turn.outputs.len(),
            "a turn is stored"
        );
        if let Some(radio) = &mut self.radio {
            turn.outputs.into_iter().for_each(|output| radio.carry_out(output, &self.wallet));
        }
        self.errands.follow(&turn.events);
        let is_waiting = self.wallet.obstacle().is_some();
        self.standstill.follow(Instant::now().into_std(), is_waiting, &turn.events);
        self.events.extend(turn.events);
        self.wake_at = turn.wake_at_ms.and_then(|unix_ms| self.clock.instant(unix_ms));
        Ok(())
    }
}
