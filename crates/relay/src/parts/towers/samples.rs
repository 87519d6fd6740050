//! A group whose towers have all got old disks looks well. So whenever one of them has a new link,
//! the leader asks them all about the last channel whose records they were seen to have.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallyfern_replica::StateView;
use tallyfern_wire::crypto::DhPublic;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::envelope::{Attestation, Challenge, Finding};
use tallyfern_wire::tower::{FromTower, RequestId, ToTower};
use tallyfern_wire::{GroupId, Height, Tag, TowerId};

use crate::store::{LoadError, Prefix, Table, stored};
use crate::timing::LOST_RECORDS_BLOCKS;

/// No phone's session has so high a number, and no page's has it.
const SESSION: u64 = 1 << 62;
/// No round has its number.
const ABOUT_LOSS: RequestId = RequestId { session: SESSION, number: 0 };

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Sample {
    pub tag: Tag,
    pub uploader: DhPublic,
    /// The fewest penalty records that a tower of a quorum had.
    pub penalties: u64,
}

impl Sample {
    fn question(self, request: RequestId) -> ToTower {
        let Self { tag, uploader, .. } = self;
        ToTower::Ask { request, tag, uploader, challenge: Challenge(Default::default()) }
    }
}

pub(super) struct Samples {
    latest: BTreeMap<GroupId, Sample>,
    rounds: BTreeMap<GroupId, Round>,
    last_number: u32,
    losses: Table<GroupId, Loss>,
}

stored!(Samples: losses);

#[derive(Clone, Serialize, Deserialize)]
struct Loss {
    found_at: Height,
    /// What only a tower that has got the lost records back can show.
    proof: Sample,
}

/// It lasts until one tower has the records, or all lack them.
struct Round {
    number: u32,
    sample: Sample,
    lacking: BTreeSet<TowerId>,
}

impl Samples {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        let (latest, rounds, last_number) = Default::default();
        Ok(Self { latest, rounds, last_number, losses: Table::load(state, Prefix::GroupLosses)? })
    }

    pub fn short_groups(&self, height: Height) -> impl Iterator<Item = GroupId> {
        let is_recent = move |it: &Loss| height.saturating_sub(it.found_at) <= LOST_RECORDS_BLOCKS;
        self.losses.iter().filter(move |(_, loss)| is_recent(loss)).map(|(&group, _)| group)
    }

    pub fn forget_loss(&mut self, group: GroupId) {
        self.losses.remove(&group);
    }

    pub fn note(&mut self, group: GroupId, sample: Sample) {
        self.latest.extend((sample.penalties > 0).then_some((group, sample)));
    }

    /// For every tower of the group.
    pub fn questions(&mut self, group: GroupId) -> Vec<ToTower> {
        let about_loss = self.losses.get(&group).map(|loss| loss.proof.question(ABOUT_LOSS));
        about_loss.into_iter().chain(self.begin_round(group)).collect()
    }

    /// An open round keeps its sample, as a later one may be from after the loss.
    fn begin_round(&mut self, group: GroupId) -> Option<ToTower> {
        let open = self.rounds.get(&group).map(|round| &round.sample);
        let sample = *open.or(self.latest.get(&group))?;
        self.last_number = self.last_number.wrapping_add(1).max(1);
        let request = RequestId { session: SESSION, number: self.last_number };
        self.rounds
            .insert(group, Round { number: request.number, sample, lacking: BTreeSet::new() });
        Some(sample.question(request))
    }

    /// A channel's later records must not pass for its lost ones.
    pub fn on_phones_answer(&mut self, group: GroupId, tag: Tag, answer: &FromTower) {
        let penalties = answer.attestation.penalties;
        let is_reached = |it: &Loss| it.proof.tag == tag && it.proof.penalties <= penalties;
        if self.losses.get(&group).is_some_and(is_reached)
            && let Some(loss) = self.losses.edit(&group)
        {
            loss.proof.penalties = penalties.saturating_add(1);
        }
    }

    pub fn on_answer(
        &mut self,
        (tower, group): (TowerId, GroupId),
        answer: &FromTower,
        directory: &Directory,
        height: Height,
    ) {
        let Attestation { finding, penalties, .. } = answer.attestation;
        if answer.request == ABOUT_LOSS
            && self.losses.get(&group).is_some_and(|loss| penalties >= loss.proof.penalties)
        {
            return self.forget_loss(group);
        }
        let is_asked =
            |it: &&mut Round| answer.request == RequestId { session: SESSION, number: it.number };
        let Some(round) = self.rounds.get_mut(&group).filter(is_asked) else { return };
        // A closed channel's records may have been buried.
        if finding != Finding::Spent && penalties < round.sample.penalties {
            round.lacking.insert(tower);
            if round.lacking.len() < directory.group(group).count() {
                return;
            }
            tracing::error!(%group, "all its towers lack records that they had");
            self.losses.insert(group, Loss { found_at: height, proof: round.sample });
            self.latest.remove(&group);
        }
        self.rounds.remove(&group);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{parts, settings};

    #[test]
    fn a_loss_is_reported_until_the_channels_in_use_have_been_renewed() {
        let (mut samples, uploader) = (parts().towers.samples, settings().seed.link_key().public());
        let proof = Sample { tag: Tag([1; 16]), uploader, penalties: 1 };
        samples.losses.insert(GroupId(0), Loss { found_at: 9, proof });
        let heights = [8, 9 + LOST_RECORDS_BLOCKS, 10 + LOST_RECORDS_BLOCKS];
        assert_eq!(heights.map(|it| samples.short_groups(it).count()), [1, 1, 0]);
    }
}
