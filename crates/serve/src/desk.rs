//! How callers reach a running wallet. Only what needs the phone waits for its thread, whose turns
//! are long while thousands of payments are held. All else goes to the clerk, or is read from the files.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tallyfern_wallet::phone::{Phone, Store};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::bells::Bells;
use crate::jobs::{Jobs, Queue, stopping};
use crate::outline::Outline;
use crate::seat::{Seat, SharedPhone};
use crate::tokens::Bearer;
use crate::{Key, Office, Refusal};

const READERS: usize = 4;
/// Each takes megabytes, and a reader for a second.
const BATCHES_AT_ONCE: usize = 2;
/// A caller that waits reads for at most one part in this many of its time.
const READING_SHARE: u32 = 4;

tokio::task_local! {
    /// The call that this task serves: its token, and whether it only reads.
    static CALL: (Bearer, bool);
}

/// A call can wait for minutes, so its token is looked up again as its work begins. A call that has
/// changed something must not be refused afterwards, so it may always read.
fn if_still_allowed(is_read: bool) -> impl FnOnce(&Office) -> Result<(), Refusal> {
    let call = CALL.try_with(|it| *it).ok().filter(|&(_, only_reads)| only_reads || !is_read);
    move |office| call.map_or(Ok(()), |(bearer, _)| bearer.token(office).map(drop))
}

#[derive(Clone)]
pub(crate) struct Desk(Arc<Shared>);

struct Shared {
    phone: Queue<Phone>,
    clerk: Queue<Store>,
    /// There is one for each of the permits.
    readers: Mutex<Vec<(Office, Store)>>,
    permits: Arc<Semaphore>,
    batches: Arc<Semaphore>,
    bells: Bells,
    outline: watch::Sender<Arc<Outline>>,
}

impl Desk {
    pub fn new(phone: &Phone) -> Result<(Self, Jobs<Phone>, Jobs<Store>), Refusal> {
        let reader = |_| Ok((Office::open(phone.store())?, phone.store().reader()?));
        let readers = (0..READERS).map(reader).collect::<Result<_, Refusal>>()?;
        let ((to_phone, phones_jobs), (clerk, clerks_jobs)) = (Queue::new(), Queue::new());
        let shared = Shared {
            phone: to_phone,
            clerk,
            readers: Mutex::new(readers),
            permits: Arc::new(Semaphore::new(READERS)),
            batches: Arc::new(Semaphore::new(BATCHES_AT_ONCE)),
            bells: Bells::new(),
            outline: watch::Sender::new(Arc::new(Outline::of(phone.wallet()))),
        };
        Ok((Self(Arc::new(shared)), phones_jobs, clerks_jobs))
    }

    pub async fn on_behalf_of<T>(
        bearer: Bearer,
        only_reads: bool,
        call: impl Future<Output = T>,
    ) -> T {
        CALL.scope((bearer, only_reads), call).await
    }

    /// Gives a call the phone to itself.
    pub async fn seat(&self, shared: &Arc<SharedPhone>) -> Result<Seat, Refusal> {
        let (seat, check) = (shared.seat().await, if_still_allowed(false));
        self.read(|office, _| check(office)).await.map(|()| seat)
    }

    /// Wakes those who wait, if there is news.
    pub fn announce(&self, office: &Office) -> Result<(), Refusal> {
        self.0.bells.ring(office)
    }

    pub fn outline(&self) -> Arc<Outline> {
        self.0.outline.borrow().clone()
    }

    pub fn renew_outline(&self, phone: &Phone) {
        if !self.outline().fits(phone.wallet()) {
            self.0.outline.send_replace(Arc::new(Outline::of(phone.wallet())));
        }
    }

    /// `work` is on the disk when this returns. If it is refused, it must have queued no payment.
    pub async fn with_phone<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Office, &mut Phone) -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        let check = if_still_allowed(false);
        self.0.phone.submit(|office, phone| check(office).and_then(|()| work(office, phone))).await
    }

    /// As [`Self::with_phone`], in an office that has taken in all that the wallet has stored.
    pub async fn with_clerk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Office, &mut Store) -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        let check = if_still_allowed(false);
        self.0.clerk.submit(|office, store| check(office).and_then(|()| work(office, store))).await
    }

    pub async fn admit_batch(&self) -> Result<OwnedSemaphorePermit, Refusal> {
        self.0.batches.clone().acquire_owned().await.map_err(stopping)
    }

    pub async fn read<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Office, &Store) -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        let (shared, check) = (self.0.clone(), if_still_allowed(true));
        let permit = shared.permits.clone().acquire_owned().await.map_err(stopping)?;
        let read = move || {
            let readers = || shared.readers.lock().expect("nothing panics under this lock");
            let reader = readers().pop().expect("a permit stands for a reader");
            let done = check(&reader.0).and_then(|()| work(&reader.0, &reader.1));
            readers().push(reader);
            drop(permit);
            done
        };
        spawn_blocking(read).await.map_err(stopping)?
    }

    /// Reads again after each event, until `is_done` or until `wait` is over.
    pub async fn read_until<T: Send + 'static>(
        &self,
        wait: Duration,
        work: impl Fn(&Office, &Store) -> Result<T, Refusal> + Clone + Send + 'static,
        is_done: impl Fn(&T) -> bool,
    ) -> Result<T, Refusal> {
        self.read_about(None, wait, work, is_done).await
    }

    /// As [`Self::read_until`]. With an `order`, only its own events count.
    pub async fn read_about<T: Send + 'static>(
        &self,
        order: Option<&Key>,
        wait: Duration,
        work: impl Fn(&Office, &Store) -> Result<T, Refusal> + Clone + Send + 'static,
        is_done: impl Fn(&T) -> bool,
    ) -> Result<T, Refusal> {
        let (deadline, mut news) = (Instant::now() + wait, self.0.bells.listen(order));
        loop {
            let started = Instant::now();
            let (found, now) = (self.read(work.clone()).await?, Instant::now());
            if is_done(&found) || now >= deadline {
                return Ok(found);
            }
            _ = timeout_at(deadline.min(now + self.0.bells.longest_sleep(order)), news.changed())
                .await;
            sleep_until(deadline.min(started + (now - started) * READING_SHARE)).await;
        }
    }
}
