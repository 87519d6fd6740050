//! Taking towers' answers, and acting on a quorum.

use tallyfern_wire::envelope::{Attestation, Finding, Subject};
use tallyfern_wire::tower::FromTower;
use tallyfern_wire::{GroupId, TowerId, codec, frame};

use crate::borrows::CountAttestationsHandler;
use crate::io::{Event, LinkId};
use crate::parts::towers::heights::Heights;
use crate::parts::towers::requests::{Progress, Sent};
use crate::records::home::Claims;
use crate::records::status::Refusal;

impl CountAttestationsHandler<'_> {
    /// Waiting on could use up the blocks that are left to a claim's deadline.
    pub fn on_tower_closed(&mut self, link: LinkId) {
        let directory = self.directory.clone();
        let closed = self.towers.direct.on_closed(link);
        let Some(tower) = closed.and_then(|id| directory.tower(id)) else { return };
        let hopeless = self.towers.requests.cut_off(tower, &directory);
        hopeless.into_iter().for_each(|number| self.towers.give_up(number, self.context));
    }

    pub fn on_tower_frame(&mut self, link: LinkId, bytes: &[u8]) {
        let Some((tower, is_first)) = self.towers.direct.on_frame(link) else { return };
        if is_first {
            // It is empty, unless the tower has a later directory.
            codec::decode_padded(bytes)
                .into_iter()
                .for_each(|signed| _ = self.take_directory().on_directory(&signed));
            return self.end_silence(tower);
        }
        for answer in frame::messages::<FromTower>(bytes).unwrap_or_default() {
            self.on_attestation(answer.request.number, tower, &answer.attestation);
        }
    }

    fn end_silence(&mut self, tower: TowerId) {
        let directory = self.directory.clone();
        let group = directory.tower(tower).expect("towers keep their numbers").group;
        if self.silences.contains(group, self.context.now_ms())
            && self.channels.home.is_some()
            && self.towers.direct.has_heard(group, &directory)
        {
            let before = self.heights().first_route();
            self.silences.edit().remove(group);
            let first = self.heights().first_route();
            if first < before {
                self.towers.routing.go_back_to(first);
            }
        }
    }

    pub fn on_attestation(&mut self, number: u32, tower: TowerId, attestation: &Attestation) {
        let Some(sent) = self.towers.requests.sent(number) else {
            return self.on_recounted(number, tower, attestation);
        };
        if !self.is_genuine(tower, sent.group, &sent.subject, attestation) {
            return;
        }
        // A tower says `Spent` of an upload once it has stored it, which is all that a splice needs.
        let mut answer = *attestation;
        if self.channels.home().replaced && answer.finding == Finding::Spent {
            answer.finding = Finding::Good;
        }
        let directory = self.directory.clone();
        let (progress, findings) = self.towers.requests.count(number, (tower, answer), &directory);
        // So many refusals rule a quorum out.
        let needed = directory.group(sent.group).count() - sent.quorum(&directory) + 1;
        let agree = |finding| findings.iter().filter(|&&it| it == finding).count() >= needed;
        if agree(Finding::Late) {
            self.towers.note_late_claim(sent.errand.claim);
        }
        if agree(Finding::Behind) {
            self.towers.on_group_behind(sent);
        }
        if let Some(refusal) = Refusal::of(answer.finding).filter(|_| agree(answer.finding)) {
            self.towers.note_refusal(refusal);
        }
        match progress {
            Progress::Quorum { towers, heights, is_short } => {
                self.towers.recounts.note_asked(sent.group, sent.penalties, sent.at_ms);
                if is_short {
                    self.on_records_lost(sent.group, towers.len());
                }
                self.on_quorum(sent, &towers, heights);
            }
            Progress::Hopeless | Progress::Open => {
                let order = self.heights().group_order();
                if agree(Finding::Full) && sent.route.group(&order) == sent.group {
                    self.towers.routing.on_full(sent.route, order.len());
                }
                if matches!(progress, Progress::Hopeless) {
                    self.towers.give_up(number, self.context);
                }
            }
        }
        if matches!(answer.finding, Finding::Spent | Finding::Taken) {
            self.suspect_close().suspect_close();
        }
    }

    fn on_recounted(&mut self, number: u32, tower: TowerId, answer: &Attestation) {
        let Some((group, subject)) = self.towers.recounts.asked(number) else { return };
        let quorum = self.directory.quorum(group);
        if self.is_genuine(tower, group, &subject, answer)
            && self.towers.recounts.is_short_with((tower, answer), quorum)
        {
            self.on_records_lost(group, quorum);
        }
    }

    fn is_genuine(
        &mut self,
        tower: TowerId,
        group: GroupId,
        subject: &Subject,
        answer: &Attestation,
    ) -> bool {
        self.directory.tower(tower).is_some_and(|entry| entry.group == group)
            && self
                .consult_towers()
                .pair_key(tower)
                .is_some_and(|key| key.verifies(subject, answer))
    }

    fn on_records_lost(&mut self, group: GroupId, answers: usize) {
        if !(self.channels.home().replaced || self.channels.home().cover.has_gap()) {
            self.channels.note_lost_records();
            self.diary.doubt_diary();
            let news = "have lost records that guard this channel, so the wallet has it renewed";
            // In a group of four, the two that have acknowledged a record may both be unheard.
            let unheard = self.directory.group(group).count().saturating_sub(answers);
            let doubt = if unheard < self.directory.quorum(group) { "" } else { "may " };
            self.effects.emit(Event::Delayed(format!("the towers of {group} {doubt}{news}")));
        }
    }

    fn on_quorum(&mut self, sent: Sent, towers: &[TowerId], heights: Option<Heights>) {
        let (errand, now_ms) = (sent.errand, self.context.now_ms());
        // A tower says `Spent` however long ago it lost the chain.
        let heights = heights.filter(|_| !self.channels.home().replaced);
        heights.inspect(|&heights| self.towers.height.take(heights, sent.at_ms, now_ms));
        self.towers.on_quorum(sent.route, errand.is_upload());
        if let Some((first, last)) = errand.penalties {
            self.channels.on_covered(sent.group, last);
            for state in first..=last {
                towers
                    .iter()
                    .for_each(|&tower| self.effects.emit(Event::TowerAck { state, tower }));
            }
            self.end_payment().on_states_covered(last);
        }
        if errand.claim == Some(self.channels.home().channel.state().number) {
            self.channels.note_claims(Claims::Guarded);
            let claimed: Vec<_> =
                self.channels.home().channel.state().claimed_hashes().copied().collect();
            claimed.iter().for_each(|hash| self.end_claim().on_claim_guarded(hash));
        }
        if errand.is_upload() {
            // Whatever is still owed came after this request.
            let (is_owing, routing) =
                (self.claims().errand().is_upload(), &mut self.towers.routing);
            routing.owe_since(sent.at_ms);
            routing.set_owing(is_owing, sent.at_ms);
        }
        heights.inspect(|heights| self.end_claim().keep_unclaimed_money(heights.low));
    }
}
