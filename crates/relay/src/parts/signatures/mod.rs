//! The signatures that are being checked or made for a turn, on several cores if it is a large one.

mod job;

use std::sync::Arc;

use foldhash::HashMap;
use tallyfern_channel::{Channel, Examined, SignedPlan};
use tallyfern_wire::channel::{Presigned, Step};
use tallyfern_wire::{ConnectionId, RelayId, Tag};

use self::job::Job;

/// A turn with so many inputs shares its work, and any other from so many proposals and drafts on.
/// Less is not worth waking threads for.
const SHARED_FROM: (usize, usize) = (128, 32);
/// Past this, the steps that were examined and never taken are dropped.
const MAX_EXAMINED: usize = 4096;

#[derive(Clone, Copy)]
pub(crate) enum Counterparty {
    Phone(ConnectionId),
    Relay(RelayId),
}

/// Left to the turn's end, unless the turn shares its work.
pub(crate) struct Signing<T> {
    job: Option<Job<T>>,
    presigned: Option<Arc<Presigned>>,
    sign: fn(&Channel, Option<&Presigned>) -> T,
}

impl<T: Send + 'static> Signing<T> {
    /// `channel` has the plan or the draft that it had at the start.
    pub fn finish(self, channel: &Channel) -> T {
        self.job.map_or_else(|| (self.sign)(channel, self.presigned.as_deref()), Job::finish)
    }
}

type Plan = (Tag, Counterparty, Signing<SignedPlan>);
type Draft = (Tag, ConnectionId, Signing<Step>);

#[derive(Default)]
pub(crate) struct Signatures {
    is_sharing: bool,
    /// A step for each channel. One that waits for a reveal outlasts its turn.
    examined: HashMap<Tag, Job<Examined>>,
    /// Of this turn.
    plans: Vec<Plan>,
    drafts: Vec<Draft>,
}

impl Signatures {
    /// Tells whether the turn shares its work.
    pub fn begin_turn(&mut self, inputs: usize) -> bool {
        if self.examined.len() > MAX_EXAMINED {
            self.examined.clear();
        }
        self.is_sharing = inputs >= SHARED_FROM.0;
        self.is_sharing
    }

    pub fn examine_ahead(&mut self, tag: Tag, channel: &Arc<Channel>, step: Step) {
        let channel = channel.clone();
        self.examined.insert(tag, Job::start(move || channel.examine(step)));
    }

    /// For a step that is to be taken in a later turn.
    pub fn examine_if_sharing(&mut self, tag: Tag, channel: &Arc<Channel>, step: &Step) {
        if self.is_sharing && !self.examined.contains_key(&tag) {
            self.examine_ahead(tag, channel, step.clone());
        }
    }

    pub fn take_examined(&mut self, tag: &Tag, step: &Step) -> Option<Examined> {
        self.examined.remove(tag).map(Job::finish).filter(|it| it.step() == step)
    }

    pub fn add_plan(
        &mut self,
        (tag, channel): (Tag, &Arc<Channel>),
        to: Counterparty,
        presigned: Option<Box<Presigned>>,
    ) {
        let signing = self.start(channel, presigned.map(Arc::from), Channel::sign_plan);
        self.plans.push((tag, to, signing));
    }

    pub fn add_draft(&mut self, (tag, channel): (Tag, &Arc<Channel>), to: ConnectionId) {
        let signing = self.start(channel, None, |channel, _| channel.sign_draft());
        self.drafts.push((tag, to, signing));
    }

    pub fn has_just_drafted_for(&self, connection: ConnectionId) -> bool {
        self.drafts.last().is_some_and(|(_, to, _)| *to == connection)
    }

    /// The logic first does what the pool has not got to, from the other end.
    pub fn take_all(&mut self) -> (Vec<Draft>, Vec<Plan>) {
        let (drafts, plans) = (std::mem::take(&mut self.drafts), std::mem::take(&mut self.plans));
        plans.iter().rev().flat_map(|(.., it)| &it.job).for_each(Job::run_unless_begun);
        drafts.iter().rev().flat_map(|(.., it)| &it.job).for_each(Job::run_unless_begun);
        (drafts, plans)
    }

    fn start<T: Send + 'static>(
        &self,
        channel: &Arc<Channel>,
        presigned: Option<Arc<Presigned>>,
        sign: fn(&Channel, Option<&Presigned>) -> T,
    ) -> Signing<T> {
        let is_shared = self.is_sharing || self.plans.len() + self.drafts.len() >= SHARED_FROM.1;
        let job = is_shared.then(|| {
            let (channel, presigned) = (channel.clone(), presigned.clone());
            Job::start(move || sign(&channel, presigned.as_deref()))
        });
        Signing { job, presigned, sign }
    }
}
