//! The links to towers, and the phones' requests that are under way on them.

mod allowances;
mod backlogs;
mod bulletins;
mod grants;
mod lags;
mod memberships;
mod needs;
mod samples;

use std::collections::BTreeMap;

use tallyfern_replica::StateView;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::envelope::{Finding, GatedReveal, Share};
use tallyfern_wire::tower::{FromTower, Grant, Ticket, ToTower};
use tallyfern_wire::{ConnectionId, GroupId, Height, Preimage, Tag, TowerId, codec, diary};

use self::allowances::Allowances;
pub(crate) use self::allowances::{Cargo, PaidFrom};
use self::backlogs::Backlogs;
use self::bulletins::Bulletins;
pub(crate) use self::grants::GrantRound;
use self::grants::Grants;
use self::lags::Lags;
use self::memberships::Memberships;
pub(crate) use self::needs::{Need, Prospect};
use self::samples::{Sample, Samples};
use crate::effects::{Effects, Timer};
use crate::io::TurnNumber;
pub(crate) use crate::parts::outgoing::Haste;
use crate::parts::outgoing::Outgoing;
use crate::parts::silence::{Lateness, Silence};
use crate::store::{LoadError, stored};
use crate::timing::{SILENT_MS, TOWER_DOWN_MS, TOWER_REQUEST_MS};

/// With the lifetime, this bounds what one phone can push at the towers' links unanswered.
pub(crate) const MAX_REQUESTS: usize = 8;

pub(crate) struct Towers {
    /// By tower id.
    links: Vec<TowerLink>,
    /// They outlive the phone's session, so that a phone that has revealed may sleep at once.
    requests: BTreeMap<(ConnectionId, u32), TowerRequest>,
    allowances: Allowances,
    backlogs: Backlogs,
    bulletins: Bulletins,
    grants: Grants,
    lags: Lags,
    memberships: Memberships,
    samples: Samples,
    /// When a quorum last answered a phone.
    served_ms: Option<u64>,
}

enum TowerLink {
    Down { since_ms: u64 },
    Up { connection: ConnectionId, outgoing: Outgoing, silence: Silence, lateness: Lateness },
}

/// Where a phone's request stands after one tower's answer.
pub(crate) struct Answered {
    pub tag: Tag,
    pub group: GroupId,
    pub has_quorum: bool,
    pub is_over: bool,
    /// It has a reveal, which is still shut.
    pub is_open_claim: bool,
    /// Those of its reveal, once the towers' shares open that, and its key.
    pub preimages: Option<(Vec<Preimage>, Secret)>,
}

struct TowerRequest {
    sample: Sample,
    group: GroupId,
    reveal: Option<GatedReveal>,
    /// These have a place for each tower of the group.
    awaited: Vec<bool>,
    shares: Vec<Option<Share>>,
    good: usize,
    /// The phone has been told to turn to its second group.
    is_turned: bool,
    is_late: bool,
    /// `None` if it may have waited for a ride.
    sent_ms: Option<u64>,
}

stored!(Towers: bulletins, grants, memberships, samples);

impl Towers {
    pub fn load(state: &StateView, count: usize, now_ms: u64) -> Result<Self, LoadError> {
        let links = (0..count).map(|_| TowerLink::Down { since_ms: now_ms }).collect();
        Ok(Self {
            links,
            requests: BTreeMap::new(),
            allowances: Allowances::default(),
            backlogs: Backlogs::default(),
            bulletins: Bulletins::load(state)?,
            grants: Grants::load(state)?,
            lags: Lags::default(),
            memberships: Memberships::load(state)?,
            samples: Samples::load(state)?,
            served_ms: None,
        })
    }

    fn link(&self, tower: TowerId) -> &TowerLink {
        &self.links[usize::from(tower.0)]
    }

    fn link_mut(&mut self, tower: TowerId) -> &mut TowerLink {
        &mut self.links[usize::from(tower.0)]
    }

    pub fn allowances_mut(&mut self) -> &mut Allowances {
        &mut self.allowances
    }

    pub fn bulletins_mut(&mut self) -> &mut Bulletins {
        &mut self.bulletins
    }

    pub fn memberships_mut(&mut self) -> &mut Memberships {
        &mut self.memberships
    }

    pub fn forget_channel(&mut self, tag: &Tag) {
        self.allowances.forget(tag);
        self.grants.forget(tag);
    }

    pub fn grants_mut(&mut self) -> &mut Grants {
        &mut self.grants
    }

    /// To those that may lack it, in the two groups between which a full quota can send a phone (R14).
    /// `sent` is when it last went out. Gives the round, if it goes out now.
    pub fn grant(
        &mut self,
        grant: Grant,
        sent: Option<GrantRound>,
        directory: &Directory,
        now_ms: u64,
    ) -> Option<GrantRound> {
        let round = self.grants.current_round(directory.serial, now_ms);
        // An earlier leader may have missed the answers that make the next grant a renewal.
        let is_unanswered =
            grant.diary.is_none() && !grant.is_renewal && self.grants.await_keepers(grant.tag);
        let sent = sent.filter(|_| !is_unanswered);
        if sent == Some(round) {
            return None;
        }
        let order = directory.group_order(&grant.diary.as_ref().map_or(grant.tag, diary::tag));
        let towers = order.into_iter().take(2).flat_map(|group| directory.group(group));
        let is_due =
            |&tower: &TowerId| sent.is_none_or(|it| self.grants.may_lack(tower, it, round));
        let due = Vec::from_iter(towers.map(|it| it.id).filter(is_due));
        for &tower in &due {
            self.grants.note_sent(tower, &grant);
            self.tell(tower, &ToTower::Grant(grant), Haste::Soon);
        }
        (!due.is_empty()).then_some(round)
    }

    pub fn on_linked(&mut self, tower: TowerId, connection: ConnectionId) {
        let (outgoing, silence, lateness) = Default::default();
        *self.link_mut(tower) = TowerLink::Up { connection, outgoing, silence, lateness };
    }

    /// Asks `tower` and its mates whether they still have their records.
    pub fn check_group_of(&mut self, tower: TowerId, directory: &Directory) {
        let Some(group) = directory.tower(tower).map(|it| it.group) else { return };
        for question in self.samples.questions(group) {
            directory.group(group).for_each(|member| self.tell(member.id, &question, Haste::Now));
        }
    }

    /// Those whose towers have all been found to lack records.
    pub fn short_groups(
        &self,
        directory: &Directory,
        height: Height,
    ) -> impl Iterator<Item = GroupId> {
        self.samples.short_groups(height).filter(|&it| !directory.group_status(it).is_retired())
    }

    /// The `emptied` groups are judged by their towers' greetings instead.
    pub fn check_sample(
        &mut self,
        tower: TowerId,
        answer: &FromTower,
        directory: &Directory,
        height: Height,
        emptied: &[GroupId],
    ) {
        let Some(group) = directory.tower(tower).map(|it| it.group) else { return };
        match self.requests.get(&(ConnectionId(answer.request.session), answer.request.number)) {
            Some(request) => self.samples.on_phones_answer(group, request.sample.tag, answer),
            None => self.samples.on_answer((tower, group), answer, directory, height),
        }
        if emptied.contains(&group) {
            self.samples.forget_loss(group);
        }
    }

    pub fn on_lost(&mut self, tower: TowerId, now_ms: u64) {
        self.lags.on_heard(tower);
        if let TowerLink::Up { silence, .. } = self.link(tower) {
            // One that was silent has been out since then, and gets no time to come back.
            let since_ms = silence.since_ms().unwrap_or(now_ms);
            *self.link_mut(tower) = TowerLink::Down { since_ms };
        }
    }

    /// Also a group that this relay has not heard of.
    pub fn is_down(&self, group: GroupId, directory: &Directory, now_ms: u64) -> bool {
        self.lacks(directory.quorum(group), group, directory, now_ms)
    }

    /// Whether fewer than `needed` of the group's towers may answer.
    pub fn lacks(&self, needed: usize, group: GroupId, directory: &Directory, now_ms: u64) -> bool {
        let may_answer = |tower| match self.link(tower) {
            TowerLink::Down { since_ms } => now_ms < since_ms + TOWER_DOWN_MS,
            TowerLink::Up { .. } => true,
        };
        let hopes = directory.group(group).filter(|tower| may_answer(tower.id)).count();
        hopes < needed.max(1) || directory.group_status(group).is_retired()
    }

    pub fn served_ms(&self) -> Option<u64> {
        self.served_ms
    }

    pub fn is_linked(&self, tower: TowerId) -> bool {
        matches!(self.link(tower), TowerLink::Up { .. })
    }

    /// It has a link, on which it neither keeps silent nor keeps answering too late.
    pub fn reaches(&self, tower: TowerId, now_ms: u64) -> bool {
        let TowerLink::Up { silence, lateness, .. } = self.link(tower) else { return false };
        !silence.is_long(now_ms) && !lateness.is_long(now_ms)
    }

    /// For a message whose answer nothing here waits for. With no link it is dropped.
    pub fn tell(&mut self, tower: TowerId, message: &ToTower, haste: Haste) {
        if let TowerLink::Up { outgoing, .. } = self.link_mut(tower) {
            outgoing.frames_for(haste).push(message);
        }
    }

    /// Likewise, for one that must wait for the commit of `turn`.
    pub fn tell_after(
        &self,
        turn: TurnNumber,
        tower: TowerId,
        message: &ToTower,
        effects: &mut Effects,
    ) {
        if let TowerLink::Up { connection, .. } = self.link(tower) {
            effects.send_after(turn, *connection, codec::encode(message));
        }
    }

    /// Sends each tower of `group` the `message` for its place there. Gives how many it has reached.
    pub fn ask(
        &mut self,
        key @ (connection, _): (ConnectionId, u32),
        (Ticket { tag, uploader, .. }, group): (Ticket, GroupId),
        reveal: Option<GatedReveal>,
        (message, haste): (impl Fn(usize) -> ToTower, Haste),
        directory: &Directory,
        now_ms: u64,
    ) -> usize {
        let own = self.requests.range((connection, 0)..=(connection, u32::MAX));
        let (is_full, late) = (own.clone().count() >= MAX_REQUESTS, own.filter(|it| it.1.is_late));
        let oldest_late = late.map(|(&key, _)| key).next().filter(|_| is_full);
        if self.requests.contains_key(&key) || is_full && oldest_late.is_none() {
            return 0;
        }
        oldest_late.and_then(|it| self.requests.remove(&it));
        let mut awaited = Vec::new();
        for (place, tower) in directory.group(group).enumerate() {
            awaited.push(self.is_linked(tower.id));
            if let TowerLink::Up { outgoing, silence, .. } = self.link_mut(tower.id) {
                match message(place) {
                    it @ ToTower::Ask { .. } => outgoing.frames_for_question(now_ms).push(&it),
                    it => outgoing.frames_for(haste).push(&it),
                }
                silence.expect_answer(now_ms);
            }
        }
        let reached = awaited.iter().filter(|&&reached| reached).count();
        // Counted even with no quorum, or one tower's link could be flooded.
        if reached > 0 {
            let shares = vec![None; awaited.len()];
            let sample = Sample { tag, uploader, penalties: u64::MAX };
            let (good, is_turned, is_late) = Default::default();
            let sent_ms = (haste == Haste::Now).then_some(now_ms);
            self.requests.insert(
                key,
                TowerRequest {
                    sample,
                    group,
                    reveal,
                    awaited,
                    shares,
                    good,
                    is_turned,
                    is_late,
                    sent_ms,
                },
            );
        }
        reached
    }

    /// The group of one of the phone's requests, and whether that has a reveal. Those go first.
    pub fn awaited_by(&self, connection: ConnectionId) -> Option<(GroupId, bool)> {
        let own = self.requests.range((connection, 0)..=(connection, u32::MAX));
        let own = own.filter(|it| !it.1.is_late);
        own.map(|(_, it)| (it.group, it.reveal.is_some())).max_by_key(|&(_, has_reveal)| has_reveal)
    }

    /// The request's time is up. It is kept a while longer, or towers that have fallen behind would
    /// do all their work in vain.
    pub fn on_request_due(
        &mut self,
        key @ (connection, number): (ConnectionId, u32),
        directory: &Directory,
        now_ms: u64,
        effects: &mut Effects,
    ) {
        let Some(request) = self.requests.get_mut(&key) else { return };
        if std::mem::replace(&mut request.is_late, true) {
            return drop(self.requests.remove(&key));
        }
        effects
            .is_due(now_ms + SILENT_MS - TOWER_REQUEST_MS, Timer::TowerRequest(connection, number));
        for (tower, is_awaited) in directory.group(request.group).zip(request.awaited.clone()) {
            if is_awaited && let TowerLink::Up { lateness, .. } = self.link_mut(tower.id) {
                lateness.miss_answer(now_ms);
            }
        }
    }

    /// `None` if no request waits for this answer.
    pub fn on_answer(
        &mut self,
        tower: TowerId,
        answer: FromTower,
        directory: &Directory,
        now_ms: u64,
    ) -> Option<Answered> {
        if let TowerLink::Up { silence, .. } = self.link_mut(tower) {
            silence.end();
        }
        self.lags.on_heard(tower);
        let key = (ConnectionId(answer.request.session), answer.request.number);
        let request = self.requests.get_mut(&key)?;
        let TowerRequest { sample: Sample { tag, .. }, group, .. } = *request;
        let place = directory.group(group).position(|member| member.id == tower);
        let place = place.filter(|&place| std::mem::take(&mut request.awaited[place]))?;
        for (mate, _) in directory.group(group).zip(&request.awaited).filter(|it| *it.1) {
            self.lags.on_outrun(mate.id, now_ms);
        }
        request.shares[place] = answer.share;
        request.good += usize::from(answer.attestation.finding == Finding::Good);
        let preimages = request.reveal.as_ref().and_then(|it| it.open_with_key(&request.shares));
        let has_quorum = request.good >= directory.quorum(group)
            && request.reveal.is_some() == preimages.is_some();
        request.sample.penalties = request.sample.penalties.min(answer.attestation.penalties);
        if has_quorum {
            self.samples.note(group, request.sample);
            self.served_ms = Some(now_ms);
        }
        let is_over = has_quorum || !request.awaited.contains(&true);
        let (is_open_claim, is_late) = (!is_over && request.reveal.is_some(), request.is_late);
        // An answer that follows the quorum's cannot be timed, and has the benefit of the doubt.
        for member in directory.group(group).filter(|it| !is_late && (is_over || it.id == tower)) {
            if let TowerLink::Up { lateness, .. } = self.link_mut(member.id) {
                lateness.end();
            }
        }
        if is_over && let Some(sent_ms) = self.requests.remove(&key).and_then(|it| it.sent_ms) {
            for member in directory.group(group) {
                if let TowerLink::Up { outgoing, .. } = self.link_mut(member.id) {
                    outgoing.time_answer(now_ms.saturating_sub(sent_ms));
                }
            }
        }
        Some(Answered { tag, group, has_quorum, is_over, is_open_claim, preimages })
    }

    /// These frames only pass on what phones have said, so they wait for no commit.
    pub fn send_due(&mut self, (now_ms, is_busy): (u64, bool), effects: &mut Effects) {
        for link in &mut self.links {
            if let TowerLink::Up { connection, outgoing, .. } = link
                && !outgoing.is_empty()
            {
                let frames = outgoing.take_due((now_ms, is_busy), effects);
                frames.for_each(|bytes| effects.send_at_once(*connection, bytes));
            }
        }
    }
}
