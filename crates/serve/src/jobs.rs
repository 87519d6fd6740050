//! Callers' work for one thread. All that is waiting shares one write to the disk.

use tokio::sync::{mpsc, oneshot};

use crate::refusal::Code;
use crate::{Office, Refusal};

const MAX_WAITING: usize = 1024;
const MAX_ROUND: usize = 256;

type Job<On> = Box<dyn FnOnce(&Office, &mut On) -> Result<Reply, Refusal> + Send>;
type Reply = Box<dyn FnOnce() + Send>;

pub fn stopping<E>(_: E) -> Refusal {
    let cause =
        "the daemon is stopping, and may have stored this call. Repeat it once the daemon is back";
    Refusal::new(Code::Storage, cause)
}

/// The callers' end.
pub struct Queue<On>(mpsc::Sender<Job<On>>);

impl<On> Queue<On> {
    pub fn new() -> (Self, Jobs<On>) {
        let (sender, receiver) = mpsc::channel(MAX_WAITING);
        (Self(sender), Jobs(receiver))
    }

    pub async fn submit<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Office, &mut On) -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        let (reply, answer) = oneshot::channel();
        let job: Job<On> = Box::new(move |office, on| {
            let done = office.attempt(|| work(office, on))?;
            Ok(Box::new(move || drop(reply.send(done))))
        });
        let busy = |_| Refusal::new(Code::Busy, "too many calls are waiting. Repeat this one soon");
        self.0.try_send(job).map_err(busy)?;
        answer.await.map_err(stopping)?
    }
}

pub struct Jobs<On>(mpsc::Receiver<Job<On>>);

impl<On> Jobs<On> {
    /// Safe to cancel.
    pub async fn next_round(&mut self) -> Round<On> {
        let mut jobs = Vec::new();
        self.0.recv_many(&mut jobs, MAX_ROUND).await;
        Round(jobs)
    }
}

pub struct Round<On>(Vec<Job<On>>);

impl<On> Round<On> {
    pub fn empty() -> Self {
        Self(Vec::new())
    }

    /// Call it within a transaction.
    pub fn work(self, office: &Office, on: &mut On) -> Result<Replies, Refusal> {
        self.0.into_iter().map(|job| job(office, on)).collect::<Result<_, _>>().map(Replies)
    }
}

pub struct Replies(Vec<Reply>);

impl Replies {
    /// Only once their round is on the disk.
    pub fn send(self) {
        self.0.into_iter().for_each(|reply| reply());
    }
}
