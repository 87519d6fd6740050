//! The costly work of a turn, which other cores share if the turn is large or the logic is busy.

mod job;
mod pool;

use std::sync::Arc;

use foldhash::HashMap;
use tallyfern_channel::{Channel, Examined, SignedPlan};
use tallyfern_wire::channel::{Presigned, Step};
use tallyfern_wire::crypto::{DhKey, DhPublic, Secret};
use tallyfern_wire::payment::{Face, Notice};
use tallyfern_wire::{ConnectionId, RelayId, Tag};

use self::job::Job;
use self::pool::run_beside;
use crate::store::Readings;

/// A turn with so many inputs shares its work, and any other from so many proposals and drafts on.
/// Less is not worth waking threads for.
const SHARED_FROM: (usize, usize) = (128, 32);
/// Past this, the results that were never taken are dropped.
const MAX_UNTAKEN: usize = 4096;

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
    is_logic_busy: bool,
    is_sharing: bool,
    /// A step for each channel. One that waits for a reveal outlasts its turn.
    examined: HashMap<Tag, Job<Examined>>,
    /// By each notice's ephemeral key.
    notice_keys: HashMap<DhPublic, Job<Option<Secret>>>,
    /// Of this turn.
    plans: Vec<Plan>,
    drafts: Vec<Draft>,
}

impl Signatures {
    pub fn set_logic_busy(&mut self, is_busy: bool) {
        self.is_logic_busy = is_busy;
    }

    pub fn is_logic_busy(&self) -> bool {
        self.is_logic_busy
    }

    pub fn is_sharing(&self) -> bool {
        self.is_sharing
    }

    /// Tells whether the turn shares its work.
    pub fn begin_turn(&mut self, inputs: usize) -> bool {
        if self.examined.len() > MAX_UNTAKEN {
            self.examined.clear();
        }
        self.is_sharing = self.is_logic_busy || inputs >= SHARED_FROM.0;
        self.is_sharing
    }

    pub fn examine_ahead(&mut self, tag: Tag, channel: &Arc<Channel>, step: Step) {
        let channel = channel.clone();
        self.examined.insert(tag, Job::start(move || channel.examine_for_later(step)));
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

    pub fn open_ahead(&mut self, notice: &Notice, link_key: &Arc<DhKey>) {
        if self.notice_keys.len() > MAX_UNTAKEN {
            self.notice_keys.clear();
        }
        self.notice_keys.entry(notice.ephemeral()).or_insert_with(|| {
            let (ephemeral, link_key) = (notice.ephemeral(), link_key.clone());
            Job::start(move || Notice::key_for(&link_key, &ephemeral))
        });
    }

    /// `None` also for a notice that was sealed to another of the relay's keys.
    pub fn take_notice_key(&mut self, notice: &Notice, face: Face) -> Option<Secret> {
        let key = self.notice_keys.remove(&notice.ephemeral())?.finish();
        key.filter(|&key| notice.open_with(key, face).is_some())
    }

    pub fn read_ahead(&self, readings: Readings) {
        if !readings.is_empty() {
            run_beside(|| readings.make());
        }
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

    /// The channels that have had a draft or a plan in this turn.
    pub fn signed_channels(&self) -> Vec<Tag> {
        self.drafts.iter().map(|it| it.0).chain(self.plans.iter().map(|it| it.0)).collect()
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
