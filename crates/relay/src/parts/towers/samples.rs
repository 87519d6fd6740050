//! A group whose towers have all got old disks looks well. So whenever one of them has a new link,
//! the leader asks them all about the last channel whose records they were seen to have.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::crypto::DhPublic;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::envelope::{Attestation, Challenge, Finding};
use tallyfern_wire::tower::{FromTower, RequestId, ToTower};
use tallyfern_wire::{GroupId, Tag, TowerId};

/// No phone's session has so high a number, and no page's has it.
const SESSION: u64 = 1 << 62;

#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub tag: Tag,
    pub uploader: DhPublic,
    /// The fewest penalty records that a tower of a quorum had.
    pub penalties: u64,
}

#[derive(Default)]
pub(super) struct Samples {
    latest: BTreeMap<GroupId, Sample>,
    rounds: BTreeMap<GroupId, Round>,
    last_number: u32,
    /// Reported for as long as this leader leads.
    short_groups: BTreeSet<GroupId>,
}

/// It lasts until one tower has the records, or all lack them.
struct Round {
    number: u32,
    sample: Sample,
    lacking: BTreeSet<TowerId>,
}

impl Samples {
    pub fn short_groups(&self) -> &BTreeSet<GroupId> {
        &self.short_groups
    }

    pub fn note(&mut self, group: GroupId, sample: Sample) {
        self.latest.extend((sample.penalties > 0).then_some((group, sample)));
    }

    /// For every tower of the group. An open round keeps its sample, as a later one may be from after the loss.
    pub fn question(&mut self, group: GroupId) -> Option<ToTower> {
        let open = self.rounds.get(&group).map(|round| &round.sample);
        let sample @ Sample { tag, uploader, .. } = *open.or(self.latest.get(&group))?;
        self.last_number = self.last_number.wrapping_add(1);
        let request = RequestId { session: SESSION, number: self.last_number };
        self.rounds
            .insert(group, Round { number: request.number, sample, lacking: BTreeSet::new() });
        Some(ToTower::Ask { request, tag, uploader, challenge: Challenge(Default::default()) })
    }

    pub fn on_answer(&mut self, tower: TowerId, answer: &FromTower, directory: &Directory) {
        let Some(group) = directory.tower(tower).map(|it| it.group) else { return };
        let is_asked =
            |it: &&mut Round| answer.request == RequestId { session: SESSION, number: it.number };
        let Some(round) = self.rounds.get_mut(&group).filter(is_asked) else { return };
        // A closed channel's records may have been buried.
        let Attestation { finding, penalties, .. } = answer.attestation;
        if finding != Finding::Spent && penalties < round.sample.penalties {
            round.lacking.insert(tower);
            if round.lacking.len() < directory.group(group).count() {
                return;
            }
            tracing::error!(%group, "all its towers lack records that they had");
            self.short_groups.insert(group);
        }
        self.rounds.remove(&group);
    }
}
