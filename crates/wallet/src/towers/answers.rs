//! Taking towers' answers, and acting on a quorum.

use tallyfern_wire::envelope::{Attestation, Finding, Subject};
use tallyfern_wire::tower::FromTower;
use tallyfern_wire::{GroupId, TowerId, codec, frame};

use super::Heights;
use super::requests::{Progress, Sent};
use crate::account::Claims;
use crate::{Event, LinkId, Wallet};

impl Wallet {
    /// Waiting on could use up the blocks that are left to a claim's deadline.
    pub(crate) fn on_tower_closed(&mut self, link: LinkId) {
        let directory = self.setup.directory.clone();
        let closed = self.towers().direct.on_closed(link);
        let Some(tower) = closed.and_then(|id| directory.tower(id)) else { return };
        let hopeless = self.towers().requests.cut_off(tower, &directory);
        hopeless.into_iter().for_each(|number| self.give_up(number));
    }

    /// It saves the phone a wait that the relay could have made it sit through, and does no more.
    pub(crate) fn on_group_unreached(&mut self, number: u32) {
        let requests = &mut self.towers().requests;
        if requests.sent(number).is_some_and(|sent| !sent.route.is_direct()) {
            requests.call_reserve(number);
            self.give_up(number);
        }
    }

    pub(crate) fn on_tower_frame(&mut self, link: LinkId, bytes: &[u8]) {
        let Some((tower, is_first)) = self.towers().direct.on_frame(link) else { return };
        if is_first {
            // It is empty, unless the tower has a later directory.
            codec::decode_padded(bytes)
                .into_iter()
                .for_each(|signed| _ = self.on_directory(&signed));
            return self.end_silence(tower);
        }
        for answer in frame::messages::<FromTower>(bytes).unwrap_or_default() {
            self.on_attestation(answer.request.number, tower, &answer.attestation);
        }
    }

    fn end_silence(&mut self, tower: TowerId) {
        let directory = self.setup.directory.clone();
        let group = directory.tower(tower).expect("towers keep their numbers").group;
        if self.account.silences.contains(group, self.now_ms)
            && self.account.home.is_some()
            && self.towers().direct.has_heard(group, &directory)
        {
            let before = self.first_route();
            self.account.edit().silences.remove(group);
            let first = self.first_route();
            if first < before {
                self.towers().routing.go_back_to(first);
            }
        }
    }

    pub(crate) fn on_attestation(
        &mut self,
        number: u32,
        tower: TowerId,
        attestation: &Attestation,
    ) {
        let Some(sent) = self.towers().requests.sent(number) else {
            return;
        };
        if !self.is_genuine(tower, sent.group, &sent.subject, attestation) {
            return;
        }
        // A tower says `Spent` of an upload once it has stored it, which is all that a splice needs.
        let mut answer = *attestation;
        if self.home().replaced && answer.finding == Finding::Spent {
            answer.finding = Finding::Good;
        }
        let directory = self.setup.directory.clone();
        let (progress, findings) =
            self.towers().requests.count(number, (tower, answer), &directory);
        // So many refusals rule a quorum out.
        let needed = directory.group(sent.group).count() - directory.quorum(sent.group) + 1;
        let agree = |finding| findings.iter().filter(|&&it| it == finding).count() >= needed;
        if agree(Finding::Late) {
            self.towers().late_claim = self.towers().late_claim.max(sent.errand.claim);
        }
        match progress {
            Progress::Quorum { towers, heights, is_short } => {
                if is_short {
                    self.on_records_lost(sent.group);
                }
                self.on_quorum(sent, &towers, heights);
            }
            Progress::Hopeless | Progress::Open => {
                let order = self.group_order();
                if agree(Finding::Full) && sent.route.group(&order) == sent.group {
                    self.towers().routing.on_full(sent.route, order.len());
                }
                if matches!(progress, Progress::Hopeless) {
                    self.give_up(number);
                }
            }
        }
        if matches!(answer.finding, Finding::Spent | Finding::Taken) {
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

    fn on_records_lost(&mut self, group: GroupId) {
        if !(self.home().replaced || self.home().cover.has_gap()) {
            self.account.edit_home().cover.note_gap();
            self.doubt_diary();
            let news = "have lost records that guard this channel, so the wallet has it renewed";
            self.emit(Event::Delayed(format!("the towers of {group} {news}")));
        }
    }

    fn on_quorum(&mut self, sent: Sent, towers: &[TowerId], heights: Option<Heights>) {
        let (errand, now_ms) = (sent.errand, self.now_ms);
        // A tower says `Spent` however long ago it lost the chain.
        let heights = heights.filter(|_| !self.home().replaced);
        heights.inspect(|&heights| self.towers().height.take(heights, sent.at_ms, now_ms));
        self.towers().routing.on_quorum(sent.route, errand.is_upload());
        if let Some((first, last)) = errand.penalties {
            let home = self.account.edit_home();
            let covered: Vec<_> = home.owed.extract_if(.., |it| it.state <= last).collect();
            home.cover.add(sent.group, covered.len());
            home.uncovered.retain(|state| state.number > last);
            home.covered_hash = home.covered_hash.then_all(&home.ticket.tag, &covered);
            for state in first..=last {
                towers.iter().for_each(|&tower| self.emit(Event::TowerAck { state, tower }));
            }
            self.on_states_covered(last);
        }
        if errand.claim == Some(self.home().channel.state().number) {
            self.account.edit_home().claims = Claims::Guarded;
            let claimed: Vec<_> = self.home().channel.state().claimed_hashes().copied().collect();
            claimed.iter().for_each(|hash| self.on_claim_guarded(hash));
        }
        if errand.is_upload() {
            // Whatever is still owed came after this request.
            let (is_owing, routing) = (self.errand().is_upload(), &mut self.towers().routing);
            routing.owe_since(sent.at_ms);
            routing.set_owing(is_owing, sent.at_ms);
        }
        heights.inspect(|heights| self.keep_unclaimed_money(heights.low));
    }
}
