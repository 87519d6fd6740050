//! Making pages when they are due, and sending them as the courier says.

use std::collections::BTreeMap;

use tallyfern_wire::backup::Bookmark;
use tallyfern_wire::diary::{DiaryPage, DiaryRequest, Room};
use tallyfern_wire::docket::{Docket, DocketPage};
use tallyfern_wire::envelope::Attestation;
use tallyfern_wire::phone::ToRelay;
use tallyfern_wire::tower::{FromTower, RequestId, ToTower};
use tallyfern_wire::{GroupId, TowerId, codec, frame};

use crate::borrows::WritePagesHandler;
use crate::io::{Event, LinkId, Output};
use crate::parts::diary::calls::Load;
use crate::parts::diary::courier::{Errand, Result};
use crate::parts::diary::entry::Progress;
use crate::parts::diary::writer::Haste;
use crate::parts::towers::route::Route;
use crate::records::coins::Wish;
use crate::records::incoming::{IncomingStage, is_owed_back};
use crate::records::outgoing::Outgoing;
use crate::retries::Pause;
use crate::timing::{MAX_ROUND_TRIP_MS, SESSION_PATIENCE_MS};

/// A page holds up what follows it, so on a slow link it takes about a second.
const SLOW_PAGE_BYTES: usize = 990;
/// How long a cut waits for an update or a verdict that is on its way.
const REST_OF_CUT_MS: u64 = 500;

impl WritePagesHandler<'_> {
    pub(super) fn diary_groups(&mut self) -> Vec<GroupId> {
        let directory = self.directory.clone();
        self.diary_calls.keys(&self.settings.seed).group_order(&directory)
    }

    pub fn write_diary(&mut self, is_unsaved: bool) {
        self.send_what_is_due(is_unsaved);
        // A read-only file writes no more pages, and no restore goes by what it has shown.
        let is_stored = self.backups().keeps_diary() && self.diary.writer.has_stored_news();
        if is_stored || self.ownership.read_only().is_some() {
            self.end_payment().show_heard_deliveries(|_| true);
        }
        self.say_last_words();
        if self.backups().keeps_diary() {
            self.diary.let_dockets_go();
        }
    }

    pub(super) fn carrying_session(&self) -> Option<LinkId> {
        let session =
            self.link.session().filter(|it| it.is_welcomed() && !self.conversation().is_visiting());
        session.and(self.link.relay_link())
    }

    pub(super) fn relayed_page_patience_ms(&self) -> u64 {
        self.speed().relayed_patience_ms().min(2 * MAX_ROUND_TRIP_MS)
    }

    fn say_last_words(&mut self) {
        if !self.backups().keeps_diary() {
            return;
        }
        let due = self.diary_calls.last_words.take_due(self.link.relay_link(), &self.diary.writer);
        // A relay keeps nothing for a phone until that has a channel.
        let is_funded = |it: &Event| matches!(it, Event::Opened | Event::Spliced { .. });
        if !due.is_empty() || self.effects.events().iter().any(is_funded) {
            self.say_bookmark();
        }
        for message in &due {
            if let ToRelay::Repay(hash) = message {
                self.diary.on_debt_stored(hash);
            }
        }
        // A restore that reaches no tower learns of a debt only from its relay's backup.
        let forgets_debt = |message: &ToRelay| match message {
            ToRelay::VerdictStored(hash) => self.incoming.get(hash).is_some_and(is_owed_back),
            _ => false,
        };
        due.iter().filter(|it| !forgets_debt(it)).for_each(|message| self.link.say(message));
    }

    /// A relay that has yet to give its backup must keep the lost phone's.
    fn say_bookmark(&mut self) {
        let is_unasked = self.recovery.unasked.contains_key(&self.conversation().dialled_relay());
        let page = self.diary.writer.stored_through().filter(|_| !is_unasked);
        if let Some((page, session)) =
            page.zip(self.link.session_mut().filter(|it| it.is_welcomed()))
        {
            session.say(&ToRelay::Bookmark(Bookmark::new(&self.settings.seed, page)));
        }
    }

    fn send_what_is_due(&mut self, is_unsaved: bool) {
        if !self.backups().keeps_diary() {
            return;
        }
        let diary = &self.diary;
        let is_due = |height: &_| diary.reading.is_none() && diary.writer.is_chapter_due(*height);
        if let Some(height) = self.heights().height().map(|it| it.low).filter(is_due) {
            self.diary.turn_chapter(height);
        }
        self.note_changes().note_in_diary(is_unsaved);
        let (session, now_ms) = (self.carrying_session(), self.context.now_ms());
        let channel = self.channels.home.as_ref().map(|home| home.index);
        let courier = &mut self.diary_calls.courier;
        courier.follow_channel(channel);
        if self.effects.events().iter().any(|it| matches!(it, Event::TowerAck { .. })) {
            courier.on_towers_heard();
        }
        let (until_ms, idle) = (courier.tend(now_ms, session), courier.take_idle_links());
        until_ms.inspect(|&at_ms| _ = self.effects.is_due(self.context, at_ms));
        idle.into_iter().for_each(|link| self.effects.output(Output::Close { link }));
        let writer = &self.diary.writer;
        if writer.ticket().is_none() {
            return;
        }
        self.diary_calls.courier.follow_work(!writer.is_written());
        self.ask_for_room(session);
        if self.diary.writer.is_written() {
            return self.send_notices(session);
        }
        if self.closes().holds_pages_back() {
            return;
        }
        // A restore has no session, and a later one must find its generation. A close, and a
        // withdrawal from plain coins, wait for their pages and may have no relay.
        let is_urgent = self.recovery.restore.is_some()
            || self.closes().is_any_waiting()
            || matches!(self.funds.wish, Some(Wish::PayOut(_)));
        let patience_ms =
            if is_urgent || self.context.is_for_pages() { 0 } else { SESSION_PATIENCE_MS };
        let courier = &mut self.diary_calls.courier;
        let (route, mut due_ms) = (courier.route(), courier.not_before_ms(self.context));
        if session.is_none() && !route.is_direct() {
            let patience = Pause::up_to(patience_ms, courier.wait_for_session(now_ms));
            due_ms = due_ms.max(patience.ends_ms(self.context));
        }
        self.seal_withdrawals();
        self.seal_short_page();
        let (is_free, short) = (!self.backups().is_link_needed(), self.diary.writer.short_page());
        if !(is_free || short.is_some()) || !self.effects.is_due(self.context, due_ms) {
            return;
        }
        if session.is_none() && self.closes().must_read_first() {
            return self.diary_calls.overtaking.ask_before_page(self.context, self.effects);
        }
        if let Some(page) = short.filter(|it| !self.diary_calls.courier.is_carrying(it)).cloned() {
            let bytes = page.sealed.len();
            self.send_due_page(page, route, session, bytes);
        }
        if is_free {
            self.send_pages(route, session);
        }
    }

    /// On a slow link other pages wait until the payments have moved, and these orders wait for theirs.
    fn seal_withdrawals(&mut self) {
        let writer = &self.diary.writer;
        if writer.short_page().is_some() || self.link.slow_round_trip_ms().is_none() {
            return;
        }
        let withdrawn = self.outgoing.select(Outgoing::is_withdrawn);
        let lines = withdrawn.iter().filter_map(|hash| self.outgoing.numbered(hash));
        let lines = lines.map(|(number, sent)| (number, Progress::of_sent(sent, true)));
        let lines = Vec::from_iter(lines.filter(|&(it, step)| !writer.has_withdrawn(it, step)));
        if !lines.is_empty() {
            let keys = self.diary_calls.keys(&self.settings.seed);
            self.diary.seal_withdrawals(keys, self.effects.draw_bytes(), &lines);
        }
    }

    /// Promise 3: a slow link cannot carry the full entries of many deliveries in time.
    fn seal_short_page(&mut self) {
        let writer = &self.diary.writer;
        if !writer.wants_short_page() || self.link.slow_round_trip_ms().is_none() {
            return;
        }
        let heard = self.outgoing.heard_deliveries().filter(|it| writer.can_name(it.0));
        let mut heard = Vec::from_iter(heard.map(|(number, _, decided)| (number, decided)));
        heard.sort_unstable();
        if !heard.is_empty() {
            let keys = self.diary_calls.keys(&self.settings.seed);
            self.diary.seal_short_page(keys, self.effects.draw_bytes(), &heard);
        }
    }

    fn send_pages(&mut self, route: Route, session: Option<LinkId>) {
        // With no session or channel the link's width is not known, and a relay carries little.
        // A page may have failed because the link is narrow.
        let is_slow = self.link.slow_round_trip_ms().is_some()
            || self.diary_calls.courier.has_failed()
            || session.is_none()
            || self.channels.home.is_none();
        if self.diary.writer.is_cut_due(is_slow) && (is_slow || !self.awaits_rest_of_cut()) {
            self.diary_calls.courier.on_cut();
            let most_bytes = if is_slow { SLOW_PAGE_BYTES } else { usize::MAX };
            let keys = self.diary_calls.keys(&self.settings.seed);
            self.diary.seal_cut(keys, || self.effects.draw_bytes(), most_bytes);
        }
        let (courier, due) = (&self.diary_calls.courier, || self.diary.writer.due_pages(is_slow));
        let ahead = due().map(|it| it.sealed.len()).sum();
        let waiting = due().filter(|it| !courier.is_carrying(it));
        for page in waiting.cloned().collect::<Vec<_>>() {
            self.send_due_page(page, route, session, ahead);
        }
    }

    /// A payment's end and the update that settles it come close together, in either order, and
    /// share a cut. The wait has a limit, as the relay can withhold the second. A wake's first state
    /// waits for nothing, as its page shows an old image up (R8).
    fn awaits_rest_of_cut(&mut self) -> bool {
        let home = self.channels.usable_home();
        let Some((home, haste)) = home.zip(self.diary.writer.haste_of_steps()) else {
            return false;
        };
        let awaits_update = haste == Haste::Soon && home.channel.pending_changes().is_some();
        let awaits_verdict = self.diary_calls.courier.has_sent()
            && !home.phase.will_publish()
            && self.incoming.iter().any(|it| it.settled && it.stage == IncomingStage::Pending);
        if !awaits_update && !awaits_verdict {
            return false;
        }
        let since_ms = self.diary_calls.courier.put_cut_off(self.context.now_ms());
        !self.effects.is_due(self.context, since_ms + REST_OF_CUT_MS)
    }

    fn send_due_page(
        &mut self,
        page: DiaryPage,
        route: Route,
        session: Option<LinkId>,
        ahead: usize,
    ) {
        let order = self.diary_groups();
        let order = self.diary.writer.groups_in_turn(order);
        self.send_page(page, (route.group(&order), route), session, Some(ahead));
    }

    /// A wallet that has no room writes no pages, so only a repeat can tell it of more.
    fn ask_for_room(&mut self, session: Option<LinkId>) {
        let writer = &self.diary.writer;
        let is_due = session.is_some() && writer.free_places() == 0;
        let Some(page) = writer.room().probe().filter(|_| is_due) else { return };
        if self.effects.is_due(self.context, self.diary_calls.courier.probe_ms()) {
            let (page, order) = (page.clone(), self.diary_groups());
            self.diary_calls.courier.on_probe(self.context.now_ms());
            self.effects.is_due(self.context, self.diary_calls.courier.probe_ms());
            // An image from when room was ample looks for later pages in only two groups (R8).
            let writer = &self.diary.writer;
            let most = if writer.has_told_all() && writer.is_written() { usize::MAX } else { 2 };
            for group in writer.groups_in_turn(order).into_iter().take(most) {
                self.send_page(page.clone(), (group, Route::default()), session, None);
            }
        }
    }

    fn send_notices(&mut self, session: Option<LinkId>) {
        let courier = &self.diary_calls.courier;
        let is_due = |group| courier.lacks_notice(group) && self.directory.is_serving(group);
        let notice = self.diary.writer.notices().find(|it| is_due(it.1));
        if let Some((page, group)) = notice.filter(|_| session.is_some()) {
            self.send_page(page.clone(), (group, Route::default()), session, None);
        }
    }

    /// `ahead` is the bytes of all the pages that are on their way, or `None` for a notice.
    fn send_page(
        &mut self,
        page: DiaryPage,
        to: (GroupId, Route),
        session: Option<LinkId>,
        ahead: Option<usize>,
    ) {
        self.send_load((Load::Page, page), to, session, ahead);
    }

    pub(super) fn send_load(
        &mut self,
        (load, page): (Load, DiaryPage),
        (group, route): (GroupId, Route),
        session: Option<LinkId>,
        ahead: Option<usize>,
    ) {
        let through = session.filter(|_| !route.is_direct());
        // What goes directly may have to dial first, and has a copy for each tower.
        let (patience_ms, copies) = match through {
            Some(_) => (self.relayed_page_patience_ms(), 1),
            None => (self.speed().patience_ms(4).min(4 * MAX_ROUND_TRIP_MS), 3),
        };
        let (is_notice, ahead) = (ahead.is_none(), ahead.unwrap_or(0));
        let until_ms =
            self.context.now_ms() + patience_ms + self.speed().upload_ms(copies * ahead as u64);
        self.effects.is_due(self.context, until_ms);
        let (id, subject, until_ms) = (page.id, page.subject(), Some(until_ms));
        let findings = BTreeMap::new();
        let errand =
            Errand { page: id, subject, group, route, through, is_notice, until_ms, findings };
        let number = self.diary_calls.courier_of(load).add(errand, self.context.now_ms());
        let keys = self.diary_calls.keys_of(load, &self.settings.seed);
        let upload = keys.upload(page, self.directory.group(group));
        if through.is_some() && load == Load::Docket {
            let docket = Docket { request: number, group, page: DocketPage::Open(upload) };
            return self.link.talk().say_wrapped(&ToRelay::Docket(docket.into()));
        } else if through.is_some() {
            return self.link.say(&ToRelay::Page {
                request: number,
                group,
                upload: Box::new(upload),
            });
        }
        let ticket = self.diary.writer.ticket().expect("the caller has seen it");
        let request = RequestId { session: 0, number };
        let write = DiaryRequest::Write { request, ticket, is_earned: false, upload };
        let bytes = codec::encode(&ToTower::Diary(Box::new(write)));
        for tower in self.directory.clone().group(group) {
            let link = self.diary_calls.courier_of(load).link_to(tower.id).unwrap_or_else(|| {
                let link = self.read_pages().dial_for_diary(tower);
                self.diary_calls.courier_of(load).on_dial(link, tower.id);
                link
            });
            self.link.share_link(bytes.len() as u64, self.context);
            self.effects.output(Output::Send { link, bytes: bytes.clone() });
        }
    }

    pub fn on_courier_frame(&mut self, link: LinkId, bytes: &[u8]) {
        let load = if self.diary_calls.courier.has_link(link) { Load::Page } else { Load::Docket };
        let count = match load {
            Load::Page => Self::on_page_attestation,
            Load::Docket => Self::on_docket_attestation,
        };
        match self.diary_calls.courier_of(load).on_frame(link) {
            Some((_, true)) => self.take_directory().on_towers_greeting(bytes),
            Some((tower, false)) => {
                for answer in frame::messages::<FromTower>(bytes).unwrap_or_default() {
                    count(self, answer.request.number, tower, &answer.attestation);
                }
            }
            None => {}
        }
    }

    pub(super) fn count_answer(
        &mut self,
        load: Load,
        number: u32,
        tower: TowerId,
        answer: &Attestation,
    ) -> Option<Result> {
        let (directory, now_ms) = (self.directory.clone(), self.context.now_ms());
        let &Errand { group, subject, .. } = self.diary_calls.courier_of(load).errand(number)?;
        let tower = directory.tower(tower)?;
        let is_genuine = tower.group == group
            && self
                .diary_calls
                .keys_of(load, &self.settings.seed)
                .pair(tower)
                .is_some_and(|key| key.verifies(&subject, answer));
        let courier = self.diary_calls.courier_of(load);
        let answer = (tower.id, answer.finding, Room::from_count(answer.penalties));
        is_genuine.then(|| courier.count(number, answer, (&directory, now_ms)))?
    }

    pub fn on_page_attestation(&mut self, number: u32, tower: TowerId, answer: &Attestation) {
        match self.count_answer(Load::Page, number, tower, answer) {
            Some(Result::Stored(page, group, room)) => {
                self.diary.note_room(page, group, room);
                let home = self.diary_groups()[0];
                let runs = self.diary.on_stored(page, group, home);
                if !runs.is_empty() {
                    let is_stored = |number| runs.iter().any(|run| run.has(number));
                    self.end_payment().show_heard_deliveries(is_stored);
                }
                // A splice may pay a withdrawal, of which no backup tells.
                if self.link.session().is_some_and(|it| it.application.drafted().is_some()) {
                    self.say_bookmark();
                }
                self.open_channel().sign_once_in_diary();
            }
            // The words may have had another file, which this one is no copy of.
            Some(Result::Taken) if self.diary.writer.stored_through().is_none() => {
                self.diary.leave_volume(self.effects);
                self.diary_calls.end_diary_calls(self.effects);
            }
            Some(Result::Taken) => {
                let links = std::mem::take(&mut self.diary_calls.courier).into_links();
                links.for_each(|link| self.effects.output(Output::Close { link }));
                self.diary_calls.overtaking.note_taken_page();
            }
            Some(Result::Full) => self.diary.note_no_room(),
            None => {}
        }
    }
}
