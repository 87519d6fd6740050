//! Signing and verifying for many channels at once, on several cores.
//!
//! Two thirds of the logic's time is spent there. All decisions stay on one thread and in order, so
//! the number of cores changes no result.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tallyfern_channel::{Channel, Examined, Violation};
use tallyfern_wire::channel::{Changes, Step};
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{ToPhone, ToRelay};
use tallyfern_wire::{ConnectionId, Tag, frame};

use crate::borrows::SignInParallelHandler;
use crate::io::{Input, Node};
use crate::parts::signatures::{Counterparty, MIN_SHARED_JOBS};

const MIN_JOBS_A_THREAD: usize = 4;
/// More cost CPU to wake, and gain little beside the part that stays on one thread.
const MAX_THREADS: usize = 4;
static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let pool = ThreadPoolBuilder::new().num_threads(cores.min(MAX_THREADS));
    pool.thread_name(|_| "signer".into()).build().expect("threads can be started")
});

impl SignInParallelHandler<'_> {
    pub fn examine_steps(&mut self, inputs: &[Input]) {
        let mut steps = BTreeMap::new();
        for input in inputs {
            if let Input::Frame { connection, bytes } = input {
                for (tag, step) in self.steps_in(*connection, bytes) {
                    steps.entry(tag).or_insert(step);
                }
            }
        }
        let jobs = steps
            .into_iter()
            .filter_map(|(tag, step)| Some((tag, self.channels.open(&tag)?, step)));
        let examined = share(jobs.collect(), |(tag, channel, step)| (tag, channel.examine(*step)));
        self.signatures.keep_examined(examined);
    }

    fn steps_in(&self, connection: ConnectionId, bytes: &[u8]) -> Vec<(Tag, Box<Step>)> {
        let tag = self.sessions.get(&connection).and_then(|session| session.tag());
        match (self.servers.get(&connection), tag) {
            (Some(Node::Relay(_)), _) => (frame::messages(bytes).into_iter().flatten())
                .filter_map(
                    |it| if let ToPeer::Step(tag, step) = it { Some((tag, step)) } else { None },
                )
                .collect(),
            (None, Some(tag)) => (frame::messages(bytes).into_iter().flatten())
                .filter_map(
                    |it| if let ToRelay::Step(step) = it { Some((tag, step)) } else { None },
                )
                .collect(),
            _ => Vec::new(),
        }
    }

    /// For an open channel.
    pub fn examined(&mut self, tag: Tag, step: Step) -> Examined {
        let known = self.signatures.take_examined(&tag, &step);
        known.unwrap_or_else(|| self.channels.open(&tag).expect("it is open").examine(step))
    }

    /// The proposal stands from now on, and is signed and sent when the turn ends.
    pub fn plan_update(
        &mut self,
        tag: Tag,
        changes: Changes,
        to: Counterparty,
    ) -> Result<(), Violation> {
        self.channels.update(&tag).plan(changes)?;
        self.signatures.add_plan(tag, to);
        Ok(())
    }

    pub fn sign_plans(&mut self) {
        let plans = self.signatures.take_plans().into_iter();
        let jobs = plans.filter_map(|(tag, to)| Some((tag, self.channels.open(&tag)?, to)));
        let signed = share(jobs.collect(), |(tag, channel, to)| {
            let presigned = match &to {
                Counterparty::Phone(_, presigned) => presigned.as_deref(),
                Counterparty::Relay(_) => None,
            };
            (tag, channel.sign_plan(presigned), to)
        });
        for (tag, plan, to) in signed {
            let step = Box::new(self.channels.update(&tag).adopt_plan(plan));
            match to {
                Counterparty::Phone(connection, _) => {
                    if let Some(session) = self.sessions.get_mut(&connection) {
                        let signed = self.channels.open(&tag).filter(|_| step.commitment.is_some());
                        if let Some((state, hash)) = signed.map(Channel::hash_ahead) {
                            session.tell(&ToPhone::HashAhead(state, hash));
                        }
                        session.tell(&ToPhone::Step(step));
                    }
                }
                Counterparty::Relay(relay) => self.peers.tell(relay, ToPeer::Step(tag, step)),
            }
        }
    }
}

fn share<Job: Send, Done: Send>(
    jobs: Vec<Job>,
    work: impl Fn(Job) -> Done + Send + Sync,
) -> Vec<Done> {
    match jobs.len() < MIN_SHARED_JOBS {
        true => jobs.into_iter().map(work).collect(),
        false => POOL
            .install(|| jobs.into_par_iter().with_min_len(MIN_JOBS_A_THREAD).map(work).collect()),
    }
}
