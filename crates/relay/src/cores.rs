//! Signing and verifying for many channels at once, on several cores.
//!
//! Two thirds of the logic's time is spent there. All decisions stay on one thread and in order, so
//! the number of cores changes no result.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tallyfern_channel::{Examined, Violation};
use tallyfern_wire::channel::{Changes, Presigned, Step};
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{ToPhone, ToRelay};
use tallyfern_wire::{ConnectionId, RelayId, Tag, frame};

use crate::{Input, Node, Relay};

/// Fewer jobs are not worth waking threads for. A relay that keeps up rarely has this many.
const MIN_SHARED_JOBS: usize = 24;
const MIN_JOBS_A_THREAD: usize = 4;
/// More cost CPU to wake, and gain little beside the part that stays on one thread.
const MAX_THREADS: usize = 4;

static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let pool = ThreadPoolBuilder::new().num_threads(cores.min(MAX_THREADS));
    pool.thread_name(|_| "signer".into()).build().expect("threads can be started")
});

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

pub(crate) enum Counterparty {
    Phone(ConnectionId, Option<Box<Presigned>>),
    Relay(RelayId),
}

#[derive(Default)]
pub(crate) struct Signing {
    /// The first step for each channel among the inputs that are being handled.
    examined: BTreeMap<Tag, Examined>,
    /// Proposed in this turn, and not yet signed.
    plans: Vec<(Tag, Counterparty)>,
}

impl Relay {
    /// The same as `handle` for each, but quicker for many.
    pub fn handle_all(&mut self, now_ms: u64, inputs: Vec<Input>) {
        if inputs.len() >= MIN_SHARED_JOBS {
            self.examine_steps(&inputs);
        }
        inputs.into_iter().for_each(|input| self.handle(now_ms, input));
        self.signing.examined.clear();
    }

    fn examine_steps(&mut self, inputs: &[Input]) {
        let mut steps = BTreeMap::new();
        for input in inputs {
            if let Input::Frame { connection, bytes } = input {
                for (tag, step) in self.steps_in(*connection, bytes) {
                    steps.entry(tag).or_insert(step);
                }
            }
        }
        let jobs =
            steps.into_iter().filter_map(|(tag, step)| Some((tag, self.open_channel(&tag)?, step)));
        let examined = share(jobs.collect(), |(tag, channel, step)| (tag, channel.examine(*step)));
        self.signing.examined = examined.into_iter().collect();
    }

    fn steps_in(&self, connection: ConnectionId, bytes: &[u8]) -> Vec<(Tag, Box<Step>)> {
        let tag = self.sessions.get(&connection).and_then(|session| session.tag);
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
    pub(crate) fn examined(&mut self, tag: Tag, step: Step) -> Examined {
        let known = self.signing.examined.remove(&tag).filter(|it| *it.step() == step);
        known.unwrap_or_else(|| self.open_channel(&tag).expect("it is open").examine(step))
    }

    /// The proposal stands from now on, and is signed and sent when the turn ends.
    pub(crate) fn plan_update(
        &mut self,
        tag: Tag,
        changes: Changes,
        to: Counterparty,
    ) -> Result<(), Violation> {
        self.channels.update(&tag).plan(changes)?;
        self.signing.plans.push((tag, to));
        Ok(())
    }

    pub(crate) fn sign_plans(&mut self) {
        let plans = std::mem::take(&mut self.signing.plans).into_iter();
        let jobs = plans.filter_map(|(tag, to)| Some((tag, self.open_channel(&tag)?, to)));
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
                        session.tell(&ToPhone::Step(step));
                    }
                }
                Counterparty::Relay(relay) => self.tell_peer(relay, ToPeer::Step(tag, step)),
            }
        }
    }
}
