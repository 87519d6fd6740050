//! The channel steps whose signatures are checked or made together, on several cores.

use std::collections::BTreeMap;

use tallyfern_channel::Examined;
use tallyfern_wire::channel::{Presigned, Step};
use tallyfern_wire::{ConnectionId, RelayId, Tag};

/// Fewer jobs are not worth waking threads for. A relay that keeps up rarely has this many.
pub(crate) const MIN_SHARED_JOBS: usize = 24;

pub(crate) enum Counterparty {
    Phone(ConnectionId, Option<Box<Presigned>>),
    Relay(RelayId),
}

#[derive(Default)]
pub(crate) struct Signatures {
    /// The first step for each channel among the inputs that are being handled.
    examined: BTreeMap<Tag, Examined>,
    /// Proposed in this turn, and not yet signed.
    plans: Vec<(Tag, Counterparty)>,
}

impl Signatures {
    /// Replaces those that were kept before.
    pub fn keep_examined(&mut self, steps: impl IntoIterator<Item = (Tag, Examined)>) {
        self.examined = steps.into_iter().collect();
    }

    pub fn take_examined(&mut self, tag: &Tag, step: &Step) -> Option<Examined> {
        self.examined.remove(tag).filter(|it| it.step() == step)
    }

    pub fn add_plan(&mut self, tag: Tag, to: Counterparty) {
        self.plans.push((tag, to));
    }

    pub fn take_plans(&mut self) -> Vec<(Tag, Counterparty)> {
        std::mem::take(&mut self.plans)
    }
}
