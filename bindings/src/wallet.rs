//! The wallet object, and its calls that need no coverage.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tallyfern_wallet::phone::{Error, Holdings, Keystore, Phone, StatusFilter, Store, Words};
use tallyfern_wallet::{Life, Order, ReadOnly, Span, Wishes};
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::request::PaymentRequest;
use tokio::runtime::Builder;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::cancellation::{Cancellation, cancelled};
use crate::error::WalletError;
use crate::forks::Held;
use crate::online::SharedPhone;
use crate::records::{Event, HistoryLine, Lifetime, Payment, Request, Withdrawal};

pub const MAX_PAGE: u32 = 1000;
const EVENTS_AT_ONCE: u32 = 100;

/// Every call blocks, and may be made from any thread, during a sync too.
#[derive(uniffi::Object)]
pub struct Wallet {
    /// A connection of its own, so that reading never holds up a sync.
    reader: Mutex<Store>,
    words: Words,
    keystore: Arc<dyn Keystore>,
    has_events: watch::Sender<()>,
    pub(crate) phone: SharedPhone,
}

impl Wallet {
    pub fn new(
        phone: Phone,
        reader: Store,
        keystore: Arc<dyn Keystore>,
    ) -> Result<Self, WalletError> {
        let phone = SharedPhone::new(phone).map_err(|it| WalletError::Storage(it.to_string()))?;
        let words = reader.words().clone();
        Ok(Self {
            reader: Mutex::new(reader),
            words,
            keystore,
            has_events: watch::Sender::new(()),
            phone,
        })
    }

    pub fn reader(&self) -> Result<Held<'_, Store>, WalletError> {
        Ok(self.phone.begin_call()?.lock(&self.reader))
    }

    /// On the phone's runtime, this thread would also run a sync's sockets.
    pub fn wait_apart<T>(&self, work: impl Future<Output = T>) -> Result<T, WalletError> {
        let runtime = Builder::new_current_thread().enable_all().build();
        let runtime = runtime.map_err(|it| WalletError::Storage(it.to_string()))?;
        let done = runtime.block_on(work);
        // A name server may still be silent.
        runtime.shutdown_background();
        Ok(done)
    }

    pub fn announce_events(&self) {
        self.has_events.send_replace(());
    }

    async fn next_events(&self) -> Result<Vec<Event>, WalletError> {
        let mut announcements = self.has_events.subscribe();
        loop {
            let kept = self.reader()?.events(EVENTS_AT_ONCE)?;
            if !kept.is_empty() {
                return Ok(kept.into_iter().filter_map(Event::of).collect());
            }
            announcements.changed().await.expect("the wallet has the sender");
        }
    }

    pub fn change<T>(
        &self,
        call: impl FnOnce(&mut Phone) -> Result<T, Error>,
    ) -> Result<T, WalletError> {
        let outcome = self.phone.order(call);
        self.announce_events();
        outcome
    }

    pub fn invoice(&self) -> Result<Invoice, WalletError> {
        let wallet = self.reader()?.wallet()?;
        // Until it inherits, it does not know its relay.
        if let Some(cause @ ReadOnly::Awaiting) = wallet.read_only() {
            return Err(Error::from(cause).into());
        }
        if !wallet.knows_its_relay() {
            let cause = "no relay knows this wallet yet: sync until its channel is open";
            return Err(WalletError::NotReady(cause.into()));
        }
        if wallet.has_left_in_mid_move() {
            let cause = "the wallet left as it changed relays, and needs a channel to be paid";
            return Err(WalletError::NotReady(cause.into()));
        }
        Ok(wallet.invoice())
    }

    pub fn life_of(
        &self,
        collect_within_seconds: Option<u64>,
        expiry_blocks: Option<u32>,
    ) -> Result<tallyfern_wallet::Lifetime, WalletError> {
        let life = match (collect_within_seconds, expiry_blocks) {
            (None, None) => Life::Usual,
            (Some(seconds), None) => Life::CollectWithin(Span::from_seconds(seconds)),
            (None, Some(blocks)) => Life::Blocks(blocks),
            (Some(_), Some(_)) => {
                return Err(WalletError::bad_input(
                    "give a time to collect or an expiry, not both",
                ));
            }
        };
        life.on(self.reader()?.wallet()?.directory()).map_err(WalletError::bad_input)
    }
}

#[uniffi::export]
impl Wallet {
    /// Puts a payment into the outbox, and returns it as it stands. An `id` is paid once, however
    /// often and however late the call is repeated. `amount` and `memo` default to the request's.
    /// The next two arguments are those of `lifetime`. If no sync sends it in `send_within_seconds`, by
    /// default a day, it is rejected. With `ticket`, the sync that saves it also brings its ticket.
    #[uniffi::method(default(
        amount = None, memo = None, expiry_blocks = None, collect_within_seconds = None,
        send_within_seconds = None, ticket = true
    ))]
    #[expect(clippy::too_many_arguments, reason = "apps name them, and most have defaults")]
    fn pay(
        &self,
        id: u64,
        request: String,
        amount: Option<u64>,
        memo: Option<String>,
        expiry_blocks: Option<u32>,
        collect_within_seconds: Option<u64>,
        send_within_seconds: Option<u64>,
        ticket: bool,
    ) -> Result<Payment, WalletError> {
        let request: PaymentRequest = request.parse()?;
        let (amount, memo) =
            (request.amount_to_pay(amount)?, memo.unwrap_or(request.memo().into()));
        let expiry = self.life_of(collect_within_seconds, expiry_blocks)?.expiry();
        let wishes = Wishes { ticket, send_within: send_within_seconds.map(Duration::from_secs) };
        self.change(|phone| {
            phone.pay_with(Order { id, invoice: request.invoice, amount, memo, expiry }, wishes)
        })?;
        self.payment(id)?.ok_or_else(|| WalletError::Storage("the payment cannot be found".into()))
    }

    /// The times that a payment would get, for the user to confirm. The payee has a day to collect
    /// it, unless one of the first two arguments says otherwise. Give the `request` too, as it can ask for more.
    #[uniffi::method(default(collect_within_seconds = None, expiry_blocks = None, request = None))]
    fn lifetime(
        &self,
        collect_within_seconds: Option<u64>,
        expiry_blocks: Option<u32>,
        request: Option<String>,
    ) -> Result<Lifetime, WalletError> {
        let chosen = self.life_of(collect_within_seconds, expiry_blocks)?;
        let Some(request) = request else { return Ok(chosen.into()) };
        let invoice = request.parse::<PaymentRequest>()?.invoice;
        Ok(chosen.for_payee(&invoice, &self.reader()?.directory()?).into())
    }

    /// What comes on top of `amount`. A refund returns it.
    fn fee(&self, amount: u64) -> Result<u64, WalletError> {
        Ok(self.reader()?.wallet()?.fee(amount))
    }

    /// What others pay. It is reusable, and keeps working for good. A new wallet has none until a
    /// sync has opened its channel.
    #[uniffi::method(default(amount = None, memo = ""))]
    fn request(&self, amount: Option<u64>, memo: String) -> Result<Request, WalletError> {
        Ok(PaymentRequest::new(self.invoice()?, amount, memo)?.into())
    }

    /// Up to 100 events, oldest first, waiting up to `wait_ms` for the first. Each comes again, after
    /// a crash too, until it is acknowledged.
    #[uniffi::method(default(wait_ms = 0, cancellation = None))]
    fn events(
        &self,
        wait_ms: u32,
        cancellation: Option<Arc<Cancellation>>,
    ) -> Result<Vec<Event>, WalletError> {
        // On the phone's runtime, this thread would also run a sync's sockets between its reads.
        let timer = Builder::new_current_thread().enable_time().build();
        timer.map_err(|it| WalletError::Storage(it.to_string()))?.block_on(async {
            tokio::select! {
                biased;
                events = self.next_events() => events,
                () = cancelled(cancellation) => Ok(Vec::new()),
                () = sleep(Duration::from_millis(wait_ms.into())) => Ok(Vec::new()),
            }
        })
    }

    /// Forgets the event with this number, and all before it.
    fn acknowledge(&self, number: u64) -> Result<(), WalletError> {
        Ok(self.reader()?.acknowledge(number)?)
    }

    fn balance(&self) -> Result<Holdings, WalletError> {
        Ok(self.reader()?.wallet_on(&*self.keystore)?.holdings())
    }

    /// The payment that was made under `id`. A sale in notes has the amount and status of all its notes.
    /// A restored wallet that cannot tell throws `NotReady`, or `IdTaken` if it has kept only the id.
    fn payment(&self, id: u64) -> Result<Option<Payment>, WalletError> {
        Ok(self.reader()?.payment_as_ordered(id)?.map(Payment::from))
    }

    /// Up to `limit` lines, newest first. For the next page, pass the last one's `number`.
    /// With a `status`, such as `refunded`, only the lines that have it.
    #[uniffi::method(default(before = None, limit = 50, status = None))]
    pub fn history(
        &self,
        before: Option<u64>,
        limit: u32,
        status: Option<String>,
    ) -> Result<Vec<HistoryLine>, WalletError> {
        if limit > MAX_PAGE {
            return Err(WalletError::BadInput(format!("a page has at most {MAX_PAGE} lines")));
        }
        let filter = status.map(|it| it.parse()).transpose().map_err(WalletError::bad_input)?;
        let store = self.reader()?;
        let read = |before, limit| store.history_on(&*self.keystore, before, limit);
        let lines = StatusFilter::page(filter, (before, limit), read)?;
        Ok(lines.into_iter().map(HistoryLine::from).collect())
    }

    /// For the user to write down. Whoever has them has the money.
    fn words(&self) -> String {
        self.words.reveal()
    }

    /// Where coins are sent on chain, for `find_deposits`. It never changes.
    fn address(&self) -> Result<String, WalletError> {
        Ok(self.reader()?.wallet()?.address().to_string())
    }

    /// For a wallet whose status is no channel, or closed. The next sync opens it.
    fn open_channel(&self) -> Result<(), WalletError> {
        self.change(Phone::open_with_coins)
    }

    /// The next sync pays `amount` on chain. It returns the withdrawal as it stands. An `id` is paid
    /// once, however often and however late the call is repeated.
    fn withdraw(&self, amount: u64, address: String, id: u64) -> Result<Withdrawal, WalletError> {
        let to = address.parse()?;
        Ok(self.change(|phone| phone.withdraw_as(id, amount, to))?.into())
    }

    /// Once every payment has ended, syncs send all the money on chain and keep no channel. Safe to
    /// repeat.
    fn leave(&self, address: String) -> Result<(), WalletError> {
        let address = address.parse()?;
        self.change(|phone| phone.leave(address))
    }

    /// The next sync ends the channel without the relay. The money waits for the penalty window.
    /// With the channel's `number` it is safe to repeat. With none it closes whichever is open.
    #[uniffi::method(default(number = None))]
    fn close_channel(&self, number: Option<u32>) -> Result<(), WalletError> {
        self.change(|phone| match number {
            Some(number) => phone.close_numbered(number),
            None => phone.close_channel(),
        })
    }

    /// Names the present channel, if there is one, for `close_channel`.
    fn channel_number(&self) -> Result<Option<u32>, WalletError> {
        self.phone.interrupt(|phone| phone.channel_number())
    }

    /// The last resort for a close whose towers are gone, or a copy whose relay is. If any other copy
    /// has used the channel since this one was made, all its money is lost.
    fn close_channel_unchecked(&self) -> Result<(), WalletError> {
        self.change(Phone::close_channel_unchecked)
    }
}
