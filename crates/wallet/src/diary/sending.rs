//! Making pages when they are due, and sending them as the courier says.

use std::collections::BTreeMap;

use tallyfern_wire::diary::{DiaryPage, DiaryRequest};
use tallyfern_wire::directory::TowerEntry;
use tallyfern_wire::envelope::Attestation;
use tallyfern_wire::phone::ToRelay;
use tallyfern_wire::tower::{FromTower, RequestId, ToTower};
use tallyfern_wire::{GroupId, TowerId, codec, frame};

use super::courier::{Errand, Result};
use crate::account::Home;
use crate::towers::Route;
use crate::{LinkId, OutgoingStage, Output, Wallet};

/// With no session for so long, pages go directly.
const SESSION_PATIENCE_MS: u64 = 4000;
/// However long the relay's stalls have made the link's patience (R19).
const MAX_ROUND_TRIP_MS: u64 = 4000;
/// A page holds up what follows it, so on a slow link it takes about a second.
const SLOW_PAGE_BYTES: usize = 990;

impl Wallet {
    /// Whether it would be worth staying online for a moment, so that towers get the latest page.
    pub fn is_writing_diary(&self) -> bool {
        self.has_pages_to_store() && self.has_reached_relay() && !self.is_link_needed()
    }

    /// A relay may forget an outcome only once the diary has it. A visit is too short to wait for that.
    pub(crate) fn holds_back_for_diary(&mut self, message: &ToRelay) -> bool {
        let is_last_word = matches!(message, ToRelay::OutcomeStored(_) | ToRelay::VerdictStored(_));
        let session = self.relay_link().filter(|_| is_last_word && !self.is_visiting());
        session.is_some_and(|session| self.covered().diary.courier.hold_back(session, message))
    }

    pub(crate) fn write_diary(&mut self) {
        self.send_what_is_due();
        // A relay's word that it has more outcomes does not count, as that would cost it nothing.
        let is_put_off = self.is_reopening_after_restore()
            || (self.slow_round_trip_ms().is_some() && self.is_link_needed());
        if !self.has_pages_to_store() || is_put_off {
            self.show_heard_deliveries();
        }
        if !self.has_pages_to_store() || self.is_link_needed() {
            let session = self.relay_link();
            let released = self.covered().diary.courier.release(session);
            released.iter().for_each(|message| self.say_now(message));
        }
    }

    fn send_what_is_due(&mut self) {
        if !self.keeps_diary() {
            return;
        }
        let diary = &self.account.diary;
        let is_due = |height: &_| diary.reading.is_none() && diary.writer.is_chapter_due(*height);
        if let Some(height) = self.height().map(|it| it.low).filter(is_due) {
            self.account.edit().diary.writer.turn_chapter(height);
        }
        self.note_in_diary();
        let session = self.session().filter(|it| it.is_welcomed() && !self.is_visiting());
        let (session, now_ms) = (session.and(self.relay_link()), self.now_ms);
        let channel = self.account.home.as_ref().map(|home| home.index);
        let courier = &mut self.covered().diary.courier;
        courier.follow_channel(channel);
        let (until_ms, idle) = (courier.tend(now_ms, session), courier.take_idle_links());
        until_ms.inspect(|&at_ms| _ = self.is_due(at_ms));
        idle.into_iter().for_each(|link| self.output(Output::Close { link }));
        let writer = &self.account.diary.writer;
        if writer.ticket().is_none() {
            return;
        }
        if writer.is_written() {
            return self.send_notices(session);
        }
        // A restore has no session, and a later one must find its generation.
        let patience_ms = if self.account.recovery.is_some() { 0 } else { SESSION_PATIENCE_MS };
        let courier = &mut self.covered().diary.courier;
        let (route, mut due_ms) = (courier.route(), courier.not_before_ms());
        if session.is_none() && !route.is_direct() {
            due_ms = due_ms.max(courier.wait_for_session(now_ms) + patience_ms);
        }
        if !self.is_link_needed() && self.is_due(due_ms) {
            self.send_pages(route, session);
        }
    }

    /// On a slow link, payments that wait for their turn come before any page but a new channel's.
    /// Outcomes come in portions from the greeting on, before the link's width is known.
    fn is_link_needed(&self) -> bool {
        if self.is_reopening_after_restore() {
            return true;
        }
        // Its relay is about to forget it, and a restore would then pay its id again.
        if self.account.diary.writer.lacks_delivered_order() {
            return false;
        }
        let session = self.trading_session().filter(|it| !it.application.is_committed());
        session.is_some_and(|session| {
            let has_work = || {
                !session.inbox.is_empty()
                    || session.inbox.has_more()
                    || self.incoming.iter().any(|got| !got.guarded && !got.settled)
                    || self.outgoing.iter().any(|sent| sent.stage == OutgoingStage::Queued)
            };
            session.offers.has_more_outcomes()
                || (self.slow_round_trip_ms().is_some() && has_work())
        })
    }

    /// Its pages only repeat the last volume, and would go to each tower apart, beside its backup.
    fn is_reopening_after_restore(&self) -> bool {
        let account = &self.account;
        account.home.is_none()
            && (account.recovery.is_some() || account.stays)
            && account.ended.iter().any(Home::is_restored)
            && account.diary.writer.has_stored_volume()
            && self.session().is_none_or(|session| !session.application.is_committed())
    }

    fn send_pages(&mut self, route: Route, session: Option<LinkId>) {
        // With no session or channel the link's width is not known, and a relay carries little.
        let is_slow = self.slow_round_trip_ms().is_some()
            || route.is_direct()
            || session.is_none()
            || self.account.home.is_none();
        while self.account.diary.writer.is_page_due(is_slow) {
            let (nonce, most_bytes) =
                (self.draw_bytes(), if is_slow { SLOW_PAGE_BYTES } else { usize::MAX });
            let keys = self.coverage.as_mut().expect("it is online").diary.keys(&self.setup.seed);
            self.account.edit().diary.writer.write_page(keys, nonce, most_bytes);
        }
        let courier = &self.coverage.as_ref().expect("it is online").diary.courier;
        let waiting = self.account.diary.writer.unstored().filter(|it| !courier.is_carrying(it));
        for page in waiting.cloned().collect::<Vec<_>>() {
            // It stays with the group that it has spilled to, so that its pages lie in few runs.
            let (mut order, last) = (self.diary_groups(), self.account.diary.writer.last_group());
            let start = order.iter().position(|&group| Some(group) == last);
            order.rotate_left(start.unwrap_or(0));
            self.send_page(page, (route.group(&order), route), session, false);
        }
    }

    fn send_notices(&mut self, session: Option<LinkId>) {
        let courier = &self.coverage.as_ref().expect("it is online").diary.courier;
        let is_due = |group| courier.lacks_notice(group) && self.setup.directory.is_serving(group);
        let notice = self.account.diary.writer.notices().find(|it| is_due(it.1));
        if let Some((page, group)) = notice.filter(|_| session.is_some()) {
            self.send_page(page.clone(), (group, Route::default()), session, true);
        }
    }

    fn send_page(
        &mut self,
        page: DiaryPage,
        (group, route): (GroupId, Route),
        session: Option<LinkId>,
        is_notice: bool,
    ) {
        let through = session.filter(|_| !route.is_direct());
        // What goes directly may have to dial first, and has a copy for each tower.
        let (round_trips, copies) = if through.is_some() { (2, 1) } else { (4, 3) };
        let ahead: usize = self.account.diary.writer.unstored().map(|it| it.sealed.len()).sum();
        let patience_ms = self.patience_ms(round_trips).min(round_trips * MAX_ROUND_TRIP_MS);
        let until_ms = self.now_ms + patience_ms + self.transfer_ms(copies * ahead as u64);
        self.is_due(until_ms);
        let (id, subject, until_ms) = (page.id, page.subject(), Some(until_ms));
        let findings = BTreeMap::new();
        let errand =
            Errand { page: id, subject, group, route, through, is_notice, until_ms, findings };
        let (now_ms, courier) = (self.now_ms, &mut self.covered().diary.courier);
        let number = courier.add(errand, now_ms);
        let upload = self.diary_keys().upload(page);
        if through.is_some() {
            return self.say(&ToRelay::Page { request: number, group, upload: Box::new(upload) });
        }
        let ticket = self.account.diary.writer.ticket().expect("the caller has seen it");
        let request = RequestId { session: 0, number };
        let write = DiaryRequest::Write { request, ticket, is_earned: false, upload };
        let bytes = codec::encode(&ToTower::Diary(Box::new(write)));
        for tower in self.setup.directory.clone().group(group) {
            let link = self.covered().diary.courier.link_to(tower.id).unwrap_or_else(|| {
                let link = self.dial_for_diary(tower);
                self.covered().diary.courier.on_dial(link, tower.id);
                link
            });
            self.share_link(bytes.len() as u64);
            self.output(Output::Send { link, bytes: bytes.clone() });
        }
    }

    pub(super) fn dial_for_diary(&mut self, tower: &TowerEntry) -> LinkId {
        let (link, own_key) = (self.new_link(), self.diary_keys().link());
        let (addresses, peer_key) = (vec![tower.address.clone()], tower.link_key);
        let hello = codec::encode(&self.setup.directory.serial);
        self.output(Output::Dial { link, addresses, own_key, peer_key, hello });
        link
    }

    pub(super) fn on_courier_frame(&mut self, link: LinkId, bytes: &[u8]) {
        match self.covered().diary.courier.on_frame(link) {
            Some((_, true)) => self.on_towers_greeting(bytes),
            Some((tower, false)) => {
                for answer in frame::messages::<FromTower>(bytes).unwrap_or_default() {
                    self.on_page_attestation(answer.request.number, tower, &answer.attestation);
                }
            }
            None => {}
        }
    }

    /// It is empty, unless the tower has a later directory.
    pub(super) fn on_towers_greeting(&mut self, bytes: &[u8]) {
        codec::decode_padded(bytes).into_iter().for_each(|signed| _ = self.on_directory(&signed));
    }

    pub(crate) fn on_page_uncarried(&mut self, number: u32) {
        let (now_ms, courier) = (self.now_ms, &mut self.covered().diary.courier);
        if courier.errand(number).is_some_and(|it| it.through.is_some()) {
            courier.give_up(number, now_ms);
        }
    }

    pub(crate) fn on_page_attestation(
        &mut self,
        number: u32,
        tower: TowerId,
        answer: &Attestation,
    ) {
        let (directory, now_ms) = (self.setup.directory.clone(), self.now_ms);
        let errand = self.covered().diary.courier.errand(number).map(|it| (it.group, it.subject));
        let Some(((group, subject), tower)) = errand.zip(directory.tower(tower)) else { return };
        let is_genuine = tower.group == group
            && self.diary_keys().pair(tower).is_some_and(|key| key.verifies(&subject, answer));
        let courier = &mut self.covered().diary.courier;
        let count = || courier.count(number, (tower.id, answer.finding), (&directory, now_ms));
        match is_genuine.then(count).flatten() {
            Some(Result::Stored(page, group)) => {
                let home = self.diary_groups()[0];
                self.account.edit().diary.writer.on_stored(page, group, home);
                self.sign_once_in_diary();
            }
            Some(Result::Taken) => {
                let step = 1 + u64::from(u16::from_le_bytes(self.draw_bytes()));
                let writer = &mut self.account.edit().diary.writer;
                writer.begin_volume(writer.volume().saturating_add(step));
                self.end_diary_calls();
            }
            None => {}
        }
    }
}
