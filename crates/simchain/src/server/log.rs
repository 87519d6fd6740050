//! A leader's proposals, and waiting for each to commit.

use std::collections::VecDeque;

use tallyfern_chain::protocol::Lead;
use tallyfern_replica::{Batch, Event, Replica};
use tokio::sync::{mpsc, oneshot};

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
}

/// The other end of a [`Log`]. Each sender waits for its proposal, which bounds them.
pub(super) struct Proposer {
    term: u64,
    proposals: mpsc::UnboundedReceiver<Proposal>,
}

impl Log {
    pub fn new(lead: Lead, is_shared: bool) -> (Self, Proposer) {
        let (sender, proposals) = mpsc::unbounded_channel();
        (Self { lead, is_shared, proposals: sender }, Proposer { term: lead.term, proposals })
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

    /// The replica makes one round trip for all the calls of a round.
    pub async fn confirm_lead(&self) -> Result<(), Deposed> {
        if self.is_shared { self.propose(Batch::default()).await.or(Err(Deposed)) } else { Ok(()) }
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
