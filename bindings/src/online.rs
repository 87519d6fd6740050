//! The calls that use the network. They run on the caller's thread.

use std::io;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::Duration;

use tallyfern_wallet::phone::{Error, Phone};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{Mutex, MutexGuard, watch};
use tokio::time::{Instant, timeout, timeout_at};

use crate::cancellation::{Cancellation, cancelled};
use crate::causes::SyncOutcome;
use crate::error::WalletError;
use crate::forks::{Call, CallsUnderWay};
use crate::keystore;
use crate::schedule::LastSync;
use crate::wallet::Wallet;

/// Of a sync's budget, kept for its last frames to leave.
const GOODBYE_SHARE: u32 = 10;
const MAX_GOODBYE: Duration = Duration::from_millis(500);

/// A phone that a sync lends to other calls between two of its turns.
pub struct SharedPhone {
    phone: Mutex<Phone>,
    calls: CallsUnderWay,
    waiting_calls: watch::Sender<usize>,
    online: Mutex<()>,
    /// Changed only under the phone's lock, so that no order hides behind a sync that missed it.
    last_sync: watch::Sender<Option<LastSync>>,
    /// Taken only by the drop.
    runtime: Option<Runtime>,
}

/// A panic becomes the app's exception, and may have left the phone in the middle of a step.
struct Lent<'a>(MutexGuard<'a, Phone>);

impl Drop for Lent<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.halt();
        }
        // A garbage collector may keep the wallet long after the app has opened it again.
        self.0.unlock_if_halted();
    }
}

impl Deref for Lent<'_> {
    type Target = Phone;

    fn deref(&self) -> &Phone {
        &self.0
    }
}

impl DerefMut for Lent<'_> {
    fn deref_mut(&mut self) -> &mut Phone {
        &mut self.0
    }
}

/// A garbage collector can free a wallet inside another's call, where a runtime must not wait.
impl Drop for SharedPhone {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

impl SharedPhone {
    pub fn new(phone: Phone) -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build().map(Some)?;
        let (calls, waiting_calls, online, last_sync) = Default::default();
        Ok(Self { phone: Mutex::new(phone), calls, waiting_calls, online, last_sync, runtime })
    }

    fn runtime(&self) -> &Runtime {
        self.runtime.as_ref().expect("it is not being dropped")
    }

    /// Refuses a call that could wait for a lock which nobody will free.
    pub fn begin_call(&self) -> Result<Call<'_>, WalletError> {
        if keystore::is_running_on_this_thread() {
            return Err(WalletError::Busy(
                "a wallet cannot be called from within its keystore".into(),
            ));
        }
        self.calls.begin()
    }

    pub fn interrupt<T>(&self, call: impl FnOnce(&mut Phone) -> T) -> Result<T, WalletError> {
        let _call = self.begin_call()?;
        let _may_dial = self.runtime().enter();
        self.waiting_calls.send_modify(|count| *count += 1);
        let mut phone = Lent(self.phone.blocking_lock());
        self.waiting_calls.send_modify(|count| *count -= 1);
        let outcome = call(&mut phone);
        drop(phone.take_events());
        Ok(outcome)
    }

    /// As [`Self::interrupt`], for a call that leaves work to the next sync.
    pub fn order<T, E: Into<WalletError>>(
        &self,
        call: impl FnOnce(&mut Phone) -> Result<T, E>,
    ) -> Result<T, WalletError> {
        self.interrupt(|phone| call(phone).inspect(|_| self.make_sync_due()))?.map_err(E::into)
    }

    fn make_sync_due(&self) {
        self.last_sync.send_replace(None);
    }

    pub fn last_sync(&self) -> Option<LastSync> {
        *self.last_sync.borrow()
    }

    fn go_online<T>(
        &self,
        work: impl Future<Output = Result<T, WalletError>>,
    ) -> Result<T, WalletError> {
        let _call = self.begin_call()?;
        let busy = |_| WalletError::Busy("another call of this wallet is online".into());
        let _alone = self.online.try_lock().map_err(busy)?;
        self.runtime().block_on(work)
    }

    /// The lock is fair, so a call that waits for it gets it before this loop does again.
    async fn work_until(
        &self,
        is_done: impl Fn(&Phone) -> bool,
        on_event: impl Fn(),
    ) -> Result<SyncOutcome, Error> {
        let mut waiting_calls = self.waiting_calls.subscribe();
        loop {
            let mut phone = Lent(self.phone.lock().await);
            tokio::select! {
                biased;
                done = phone.run_until(Duration::MAX, |_| on_event(), &is_done) => {
                    return done.map(|_| SyncOutcome::when_up_to_date(&phone));
                }
                _ = waiting_calls.wait_for(|count| *count > 0) => {}
            }
            drop(phone);
            tokio::task::yield_now().await;
        }
    }
}

#[uniffi::export]
impl Wallet {
    /// Goes online for at most `budget_ms`: sends the outbox, collects payments and learns outcomes.
    /// It returns once that is done, or with `stay` only when the budget ends. Then it is offline.
    #[uniffi::method(default(cancellation = None, stay = false))]
    fn sync(
        &self,
        budget_ms: u32,
        cancellation: Option<Arc<Cancellation>>,
        stay: bool,
    ) -> Result<SyncOutcome, WalletError> {
        let budget = Duration::from_millis(budget_ms.into());
        let goodbye = MAX_GOODBYE.min(budget / GOODBYE_SHARE);
        self.phone.go_online(async {
            tracing::info!(budget_ms, stay, "a sync begins");
            let is_done = |phone: &Phone| !stay && phone.is_up_to_date();
            let work = self.phone.work_until(is_done, || self.announce_events());
            let ending = tokio::select! {
                biased;
                () = cancelled(cancellation) => Ok(Some(SyncOutcome::Cancelled)),
                worked = timeout(budget - goodbye, work) => match worked {
                    Ok(outcome) => outcome.map(Some),
                    Err(_) => Ok(None),
                },
            };
            let mut phone = Lent(self.phone.phone.lock().await);
            let so_far = SyncOutcome::so_far(&phone);
            let is_finished = ending.is_ok() && matches!(so_far, SyncOutcome::Finished);
            self.phone
                .last_sync
                .send_replace(Some(LastSync::new(phone.wallet().stamp(), is_finished)));
            let _ = timeout(goodbye, phone.go_offline()).await;
            let ending = ending.inspect_err(|_| tracing::warn!("a sync has failed"));
            let outcome = ending?.unwrap_or(so_far);
            tracing::info!(?outcome, "a sync has ended");
            Ok(outcome)
        })
    }

    /// Looks for coins at the wallet's address, which a sync does not. The next sync takes them in.
    /// On the simulated chain, `faucet` first sends that much there, once however often a call
    /// that failed is repeated. A cancelled call fails with `Chain`.
    #[uniffi::method(default(faucet = None, cancellation = None))]
    fn find_deposits(
        &self,
        budget_ms: u32,
        faucet: Option<u64>,
        cancellation: Option<Arc<Cancellation>>,
    ) -> Result<(), WalletError> {
        let deadline = Instant::now() + Duration::from_millis(budget_ms.into());
        self.phone.go_online(async {
            let work = async {
                let mut phone = Lent(self.phone.phone.lock().await);
                let before = phone.wallet().holdings().on_chain;
                let found = match faucet {
                    Some(amount) => phone.ask_faucet(amount).await,
                    None => phone.find_coins().await,
                };
                if phone.wallet().holdings().on_chain > before {
                    self.phone.make_sync_due();
                }
                found
            };
            let late = |_| WalletError::Chain("the chain did not answer in time".into());
            tokio::select! {
                biased;
                () = cancelled(cancellation) => Err(WalletError::Chain("it was cancelled".into())),
                found = timeout_at(deadline, work) => Ok(found.map_err(late)??),
            }
        })
    }
}
