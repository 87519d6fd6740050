//! A leader's proposals, and waiting for each to commit.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tallyfern_chain::protocol::Lead;
use tallyfern_replica::{Batch, Event, Liaison, Replica};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep};

/// A pair's leader needs no confirmation, unless an operator has given its seat to another machine.
/// That takes longer than this, and the leader bears its partner's silence for no longer.
const VOUCHED_FOR: Duration = Duration::from_secs(30);
const VOUCH_EVERY: Duration = Duration::from_secs(1);

type Proposal = (Batch, oneshot::Sender<()>);

/// What was proposed may or may not have committed.
#[derive(Debug, thiserror::Error)]
#[error("this replica no longer leads")]
pub(super) struct Deposed;

/// The replicated log, for one term.
#[derive(Clone)]
pub(super) struct Log {
    lead: Lead,
    is_shared: bool,
    proposals: mpsc::UnboundedSender<Proposal>,
    replica: Arc<Liaison>,
    vouched_until: watch::Sender<Instant>,
}

/// The other end of a [`Log`]. Each sender waits for its proposal, which bounds them.
pub(super) struct Proposer {
    term: u64,
    proposals: mpsc::UnboundedReceiver<Proposal>,
}

impl Log {
    pub fn new(lead: Lead, is_shared: bool, replica: Liaison) -> (Self, Proposer) {
        let (sender, proposals) = mpsc::unbounded_channel();
        let (replica, vouched_until) = (Arc::new(replica), watch::Sender::new(Instant::now()));
        let log = Self { lead, is_shared, proposals: sender, replica, vouched_until };
        (log, Proposer { term: lead.term, proposals })
    }

    pub fn lead(&self) -> Lead {
        self.lead
    }

    /// Whether there are other replicas.
    pub fn is_shared(&self) -> bool {
        self.is_shared
    }

    /// It blocks.
    pub fn commit(&self, batch: Batch) -> Result<(), Deposed> {
        self.propose(batch).blocking_recv().or(Err(Deposed))
    }

    /// The replica makes one round trip for all the calls of a round. A pair's leader makes none, so a
    /// partner on a slow host holds up new blocks, and no read.
    pub async fn confirm_lead(&self) -> Result<(), Deposed> {
        let is_sure = || self.leads_pair() && Instant::now() < *self.vouched_until.borrow();
        if !self.is_shared || is_sure() { Ok(()) } else { self.check_lead().await }
    }

    /// Until the term ends. A block may be paused, so none can stand in for these checks.
    pub async fn keep_vouched(&self) -> Result<Infallible, Deposed> {
        loop {
            if self.is_shared {
                self.check_lead().await?;
            }
            sleep(VOUCH_EVERY).await;
        }
    }

    fn leads_pair(&self) -> bool {
        self.replica.standing().paired_term == Some(self.lead.term)
    }

    async fn check_lead(&self) -> Result<(), Deposed> {
        let until = Instant::now() + VOUCHED_FOR;
        self.propose(Batch::default()).await.or(Err(Deposed))?;
        self.vouched_until.send_modify(|it| *it = until.max(*it));
        Ok(())
    }

    fn propose(&self, batch: Batch) -> oneshot::Receiver<()> {
        let (done, committed) = oneshot::channel();
        self.proposals.send((batch, done)).ok();
        committed
    }
}

impl Proposer {
    /// Until the term ends.
    pub async fn run(mut self, replica: &Replica, events: &mut mpsc::Receiver<Event>) {
        let (mut waiting, mut proposed) = (VecDeque::new(), 0);
        loop {
            tokio::select! {
                Some((batch, done)) = self.proposals.recv() => {
                    proposed += 1;
                    replica.propose(self.term, proposed, batch);
                    waiting.push_back(done);
                }
                event = events.recv() => {
                    let Some(Event::Committed { sequence, .. }) = event else { return };
                    let committed = waiting.len() - (proposed - sequence) as usize;
                    waiting.drain(..committed).for_each(|done| _ = done.send(()));
                }
            }
        }
    }
}
