//! How callers reach a running wallet. What they change goes to its thread, where all that is
//! waiting shares one write. What they only read comes from the files, and holds no payment up.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tallyfern_wallet::phone::{Phone, Store};
use tallyfern_wire::directory::Directory;
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::refusal::Code;
use crate::{Office, Refusal};

const MAX_WAITING_JOBS: usize = 1024;
const READERS: usize = 4;
/// An order expires, and a command changes the office, with no event.
const LONGEST_SLEEP: Duration = Duration::from_secs(1);
/// A caller that waits reads for at most one part in this many of its time.
const READING_SHARE: u32 = 4;

/// It gives what to do once its work is on the disk.
pub(crate) type Job = Box<dyn FnOnce(&Office, &mut Phone) -> Result<Reply, Refusal> + Send>;
pub(crate) type Reply = Box<dyn FnOnce() + Send>;

#[derive(Clone)]
pub(crate) struct Desk(Arc<Shared>);

struct Shared {
    jobs: mpsc::Sender<Job>,
    /// There is one for each of the permits.
    readers: Mutex<Vec<(Office, Store)>>,
    permits: Arc<Semaphore>,
    last_event: watch::Sender<u64>,
    directory: watch::Sender<Arc<Directory>>,
}

fn stopping<E>(_: E) -> Refusal {
    Refusal::new(Code::Storage, "the daemon is stopping. Repeat the call once it is back")
}

impl Desk {
    pub fn new(phone: &Phone) -> Result<(Self, mpsc::Receiver<Job>), Refusal> {
        let reader = |_| Ok((Office::open(phone.store())?, phone.store().reader()?));
        let readers = (0..READERS).map(reader).collect::<Result<_, Refusal>>()?;
        let (jobs, queue) = mpsc::channel(MAX_WAITING_JOBS);
        let shared = Shared {
            jobs,
            readers: Mutex::new(readers),
            permits: Arc::new(Semaphore::new(READERS)),
            last_event: watch::Sender::new(0),
            directory: watch::Sender::new(Arc::new(phone.directory().clone())),
        };
        Ok((Self(Arc::new(shared)), queue))
    }

    /// Wakes those who wait, if there is news.
    pub fn announce(&self, last_event: u64, directory: &Directory) {
        self.0.last_event.send_if_modified(|it| std::mem::replace(it, last_event) != last_event);
        if self.directory().serial != directory.serial {
            self.0.directory.send_replace(Arc::new(directory.clone()));
        }
    }

    pub fn directory(&self) -> Arc<Directory> {
        self.0.directory.borrow().clone()
    }

    /// `work` is on the disk when this returns. If it is refused, it must have queued no payment.
    pub async fn write<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Office, &mut Phone) -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        let (reply, answer) = oneshot::channel();
        let job: Job = Box::new(move |office, phone| {
            let done = office.attempt(|| work(office, phone))?;
            Ok(Box::new(move || drop(reply.send(done))))
        });
        let busy = |_| Refusal::new(Code::Busy, "too many calls are waiting. Repeat this one soon");
        self.0.jobs.try_send(job).map_err(busy)?;
        answer.await.map_err(stopping)?
    }

    pub async fn read<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Office, &Store) -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        let shared = self.0.clone();
        let permit = shared.permits.clone().acquire_owned().await.map_err(stopping)?;
        let read = move || {
            let readers = || shared.readers.lock().expect("nothing panics under this lock");
            let reader = readers().pop().expect("a permit stands for a reader");
            let done = work(&reader.0, &reader.1);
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
        let (deadline, mut news) = (Instant::now() + wait, self.0.last_event.subscribe());
        loop {
            let started = Instant::now();
            let (found, now) = (self.read(work.clone()).await?, Instant::now());
            if is_done(&found) || now >= deadline {
                return Ok(found);
            }
            _ = timeout_at(deadline.min(now + LONGEST_SLEEP), news.changed()).await;
            sleep_until(deadline.min(started + (now - started) * READING_SHARE)).await;
        }
    }
}
