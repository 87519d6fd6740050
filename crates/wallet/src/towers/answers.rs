//! Counting towers' answers, and acting on a quorum.

use tallyfern_wire::envelope::{Attestation, Finding, Subject};
use tallyfern_wire::tower::FromTower;
use tallyfern_wire::{GroupId, TowerId, frame};

use super::{Errand, Heights, Request, Towers};
use crate::account::Claims;
use crate::{Event, LinkId, Wallet};

/// Honest towers' heights differ by no more than the blocks of this long, and one on its way.
const TOWER_SKEW_MS: u64 = 5000;

impl Request {
    /// Whether a request that has no quorum can get none from the answers still to come.
    fn is_hopeless(&self, size: usize, quorum: usize) -> bool {
        let good = self.answers.values().filter(|it| it.finding == Finding::Good).count();
        let awaited = size.saturating_sub(self.answers.len() + self.cut_off.len());
        awaited == 0 || good + awaited < quorum
    }

    /// From a quorum that agrees, as one wild height would make the phone refuse every claim.
    fn heights(&self, quorum: usize, skew_blocks: u64) -> Option<Heights> {
        let good = self.answers.values().filter(|answer| answer.finding == Finding::Good);
        let mut heights: Vec<_> = good.map(|answer| answer.height).collect();
        heights.sort_unstable();
        let mut quorums =
            heights.windows(quorum).map(|it| Heights { low: it[0], high: it[quorum - 1] });
        quorums.find(|it| u64::from(it.high - it.low) <= skew_blocks)
    }
}

impl Wallet {
    /// Waiting on could use up the blocks after which the wallet closes over a claim.
    pub(crate) fn on_tower_closed(&mut self, link: LinkId) {
        let directory = self.setup.directory.clone();
        let Towers { links, requests, .. } = self.towers();
        let closed = links.extract_if(.., |_, open| *open == link).next();
        let Some(tower) = closed.and_then(|(id, _)| directory.tower(id)) else { return };
        let (size, quorum) = (directory.group(tower.group).count(), directory.quorum(tower.group));
        let mut hopeless = Vec::new();
        for (&number, sent) in requests {
            if sent.route.is_direct()
                && sent.group == tower.group
                && !sent.answers.contains_key(&tower.id)
            {
                sent.cut_off.insert(tower.id);
                hopeless.extend(sent.is_hopeless(size, quorum).then_some(number));
            }
        }
        hopeless.into_iter().for_each(|number| self.give_up(number));
    }

    pub(crate) fn on_tower_frame(&mut self, link: LinkId, bytes: &[u8]) {
        let tower = self.towers().links.iter().find(|(_, open)| **open == link).map(|(id, _)| *id);
        let (Some(tower), Ok(answers)) = (tower, frame::messages::<FromTower>(bytes)) else {
            return;
        };
        for answer in answers {
            self.on_attestation(answer.request.number, tower, &answer.attestation);
        }
    }

    pub(crate) fn on_attestation(
        &mut self,
        number: u32,
        tower: TowerId,
        attestation: &Attestation,
    ) {
        let asked = self.towers().requests.get(&number).map(|sent| (sent.group, sent.subject));
        let Some((group, subject)) = asked else {
            return self.on_place_answer(number, tower, attestation);
        };
        let directory = &self.setup.directory;
        let (size, quorum) = (directory.group(group).count(), directory.quorum(group));
        let groups = u32::from(directory.group_count());
        let skew_blocks = 1 + TOWER_SKEW_MS.div_ceil(directory.block_ms.max(1));
        if !self.is_genuine(tower, group, &subject, attestation) {
            return;
        }
        // A tower says `Spent` of an upload once it has stored it, which is all that a splice needs.
        let mut answer = *attestation;
        if self.home().replaced && answer.finding == Finding::Spent {
            answer.finding = Finding::Good;
        }
        let Towers { requests, refusals, furthest_group, .. } = self.towers();
        let request = requests.get_mut(&number).expect("it was just found");
        request.answers.insert(tower, answer);
        if request.answers.values().filter(|it| it.finding == Finding::Full).count() > size - quorum
        {
            let next = request.route.offset() % groups + 1;
            *furthest_group = Some(furthest_group.map_or(next, |it| it.min(next)));
        }
        if let Some(state) = request.errand.claim {
            let findings: Vec<_> = request.answers.values().map(|it| it.finding).collect();
            refusals.note(state, group, &findings, size - quorum + 1);
        }
        let good =
            request.answers.values().filter(|answer| answer.finding == Finding::Good).count();
        let heights = request.heights(quorum, skew_blocks);
        // A relay passes on no answer after a quorum's.
        let is_over =
            request.is_hopeless(size, quorum) || (good >= quorum && !request.route.is_direct());
        if heights.is_some() || (good >= quorum && request.errand != Errand::default()) {
            let request = self.towers().requests.remove(&number).expect("it was just found");
            self.on_quorum(&request, heights);
        } else if is_over {
            self.give_up(number);
        }
        if answer.finding == Finding::Spent {
            self.suspect_close();
        }
    }

    pub(super) fn is_genuine(
        &mut self,
        tower: TowerId,
        group: GroupId,
        subject: &Subject,
        answer: &Attestation,
    ) -> bool {
        self.setup.directory.tower(tower).is_some_and(|entry| entry.group == group)
            && self.pair_key(tower).is_some_and(|key| key.verifies(subject, answer))
    }

    fn on_quorum(&mut self, request: &Request, heights: Option<Heights>) {
        let good = || request.answers.iter().filter(|(_, answer)| answer.finding == Finding::Good);

        // The relay may have sat on the answers, so they are as old as the request.
        let (sent_ms, towers) = (request.sent_ms, self.towers());
        if let Some(heights) = heights.filter(|_| towers.height.is_none_or(|it| it.1 <= sent_ms)) {
            (towers.height, towers.heard_ms) = (Some((heights, sent_ms)), Some(sent_ms));
        }
        if towers.is_steered_by(request.errand) {
            (towers.route, towers.failures, towers.not_before_ms) = (request.route, 0, 0);
        }
        if let Some((first, last)) = request.errand.penalties {
            let home = self.account.edit_home();
            let covered: Vec<_> = home.owed.extract_if(.., |it| it.state <= last).collect();
            home.uncovered.retain(|state| state.number > last);
            home.covered_hash = home.covered_hash.then_all(&home.ticket.tag, &covered);
            for (state, (&tower, _)) in
                (first..=last).flat_map(|state| good().map(move |t| (state, t)))
            {
                self.emit(Event::TowerAck { state, tower });
            }
            self.on_places_left(request.group, last);
            self.on_states_covered(last);
        }
        if request.errand.claim == Some(self.home().channel.state().number) {
            self.account.edit_home().claims = Claims::Guarded;
            let claimed: Vec<_> = self.home().channel.state().claimed_hashes().copied().collect();
            claimed.iter().for_each(|hash| self.on_claim_guarded(hash));
        }
        if request.errand != Errand::default() {
            // Whatever is still owed came after this request.
            let is_clear = self.errand() == Errand::default();
            let owed_since_ms = &mut self.towers().owed_since_ms;
            *owed_since_ms = (*owed_since_ms).max(Some(sent_ms)).filter(|_| !is_clear);
        }
        heights.inspect(|heights| self.keep_unclaimed_money(heights.low));
    }
}
