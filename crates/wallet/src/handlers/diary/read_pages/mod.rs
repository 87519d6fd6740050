//! Asking every tower for the pages that a restore lacks. Only one sends pages at a time, so that
//! none crosses the link twice.

mod overtaken;

use tallyfern_wire::diary::{DiaryRequest, Excerpt, PageId, Wanted};
use tallyfern_wire::directory::{Directory, TowerEntry};
use tallyfern_wire::tower::ToTower;
use tallyfern_wire::{TowerId, codec};

use crate::borrows::ReadPagesHandler;
use crate::io::{LinkId, Output, StoredLines};
use crate::parts::diary::calls::Load;
use crate::parts::diary::reader::Stage;
use crate::timing::{
    ALL_SILENT_MS, LONGEST_ROUND_TRIP_MS, READ_PATIENCE, READ_STRAGGLERS_MS, SERVICE_MS,
};

impl ReadPagesHandler<'_> {
    pub fn read_diary(&mut self) {
        let directory = self.directory.clone();
        self.diary.follow_groups(&directory);
        // A restore that gives way must not have taken in the channel of the phone in use.
        let knows_its_place = self.recover_channel().give_way_to_later_restore();
        let reading = self.diary.reading.as_ref().filter(|_| self.ownership.read_only().is_none());
        let Some(reading) = reading else { return };
        let (unread, is_whole) = (reading.unread_towers(&directory), reading.is_whole(&directory));
        let now_ms = self.context.now_ms();
        self.diary_calls.reader.end_overdue(self.context, self.effects);
        let reader = &self.diary_calls.reader;
        let has_tried_all = unread.iter().all(|it| reader.has_failed(it.id));
        let (expects_pages, heard_ms) = (reader.expects_pages(), reader.heard_ms());
        if is_whole
            && knows_its_place
            && !expects_pages
            && (has_tried_all || self.effects.is_due(self.context, heard_ms + READ_STRAGGLERS_MS))
        {
            let links = std::mem::take(&mut self.diary_calls.reader).into_links();
            links.for_each(|link| self.effects.output(Output::Close { link }));
            return self.diary_calls.recall_soon(true, self.context, self.effects);
        }
        // Only the chain's answer shows that the phone has a network at all.
        if self.chain.covered_tip().is_some() && self.diary.is_unread() {
            let since_ms = self.diary_calls.reader.note_network(now_ms);
            // A tower's greeting may take a round trip more than the chain's answer took.
            let took_ms = since_ms.saturating_sub(self.context.online_since_ms());
            let until_ms =
                since_ms + ALL_SILENT_MS.max(took_ms.min(LONGEST_ROUND_TRIP_MS) + SERVICE_MS);
            if has_tried_all || (heard_ms == 0 && self.effects.is_due(self.context, until_ms)) {
                self.diary_calls.recall_soon(false, self.context, self.effects);
            }
        }
        let has_all_it_can = has_tried_all && !self.diary_calls.reader.has_pages_coming();
        if has_all_it_can && !self.diary.is_unread() && self.diary.has_unrecalled_pages() {
            self.diary_calls.recall_soon(false, self.context, self.effects);
        }
        self.call_towers(unread);
        self.give_turn(&directory);
    }

    pub fn end_untold_payments(&mut self) {
        self.take_diary().end_untold_payments();
    }

    pub fn join_history(&mut self, stored: StoredLines) {
        self.take_diary().join_backups(stored);
        if let Some(is_whole) = self.diary_calls.reader.take_recall() {
            self.take_diary().recall_diary(is_whole, stored);
        }
    }

    fn call_towers(&mut self, mut unread: Vec<&TowerEntry>) {
        self.diary_calls.reader.order_calls(&mut unread);
        for tower in unread {
            if self.diary_calls.reader.may_call(tower.id, self.context, self.effects) {
                let (link, asked_ms) = (self.dial_for_diary(tower), self.context.now_ms());
                self.diary_calls.reader.on_dial(link, tower.id, tower.link_key, asked_ms);
                self.diary_calls.reader.expect_dockets(link);
                for load in [Load::Docket, Load::Page] {
                    self.ask_for_pages(
                        (link, tower),
                        self.unread_from((load, PageId::default())),
                        0,
                    );
                }
            }
        }
    }

    fn give_turn(&mut self, directory: &Directory) {
        let wants = |id| self.diary.reading.as_ref().is_some_and(|it| it.wants_docket(id));
        for (link, tower) in self.diary_calls.reader.take_overtaken(wants, self.context.now_ms()) {
            let tower = directory.tower(tower).expect("towers keep their numbers");
            self.ask_for_pages(
                (link, tower),
                self.unread_from((Load::Docket, PageId::default())),
                0,
            );
        }
        let reader = &mut self.diary_calls.reader;
        if let Some((link, tower, from)) = reader.take_turn(self.context, self.effects) {
            let tower = directory.tower(tower).expect("towers keep their numbers");
            let most_bytes = reader.portion_bytes();
            self.ask_for_pages((link, tower), self.unread_from(from), most_bytes);
        }
    }

    fn unread_from(&self, (load, from): (Load, PageId)) -> (Load, Wanted) {
        (load, self.diary.reading.as_ref().expect("it is read").wanted(load, from))
    }

    fn ask_for_pages(
        &mut self,
        (link, tower): (LinkId, &TowerEntry),
        (load, wanted): (Load, Wanted),
        most_bytes: u32,
    ) {
        let keys = self.diary_calls.keys_to(load, &self.settings.seed);
        let (diary, proof) = (keys.name(), keys.reading_proof(tower));
        let read = DiaryRequest::Read { diary, proof, wanted, most_bytes };
        self.effects
            .output(Output::Send { link, bytes: codec::encode(&ToTower::Diary(Box::new(read))) });
        self.effects.is_due(self.context, self.context.now_ms() + READ_PATIENCE.doubled_ms(0));
    }

    pub fn on_reader_frame(&mut self, link: LinkId, bytes: &[u8]) {
        let (now_ms, reader) = (self.context.now_ms(), &mut self.diary_calls.reader);
        let Some((tower, stage)) = reader.call_on(link) else { return };
        if reader.take_greeting(link, now_ms) {
            self.directory_lookup.note_towers_greeting();
            self.take_directory().on_towers_greeting(bytes);
            if self.diary_calls.reader.end_if_redirected(link, &self.directory) {
                self.effects.output(Output::Close { link });
            }
            return;
        }
        let next =
            codec::decode_padded(bytes).ok().and_then(|it| self.take_excerpt(tower, stage, it));
        let reader = &mut self.diary_calls.reader;
        let Some(next) = next else {
            reader.fail(link, now_ms);
            return self.effects.output(Output::Close { link });
        };
        if reader.on_excerpt(link, next, now_ms) {
            self.effects.output(Output::Close { link });
            self.diary.finish_tower(tower);
        }
    }

    /// Gives the tower's next page, or `None` if no honest tower would answer so. Each portion has a
    /// genuine page that is further on, so no tower can keep the phone reading.
    fn take_excerpt(
        &mut self,
        tower: TowerId,
        (load, stage): (Load, Stage),
        Excerpt { pages, next }: Excerpt,
    ) -> Option<Option<PageId>> {
        let group = self.directory.tower(tower)?.group;
        let from = match stage {
            Stage::Probed if pages.is_empty() => return Some(next),
            Stage::Sending(from) => from,
            Stage::Probed | Stage::Has(_) => return None,
        };
        if !pages.is_empty() && self.diary_calls.reader.count_portion() {
            self.diary.store_read_pages();
        }
        for page in &pages {
            let entries = self.diary_calls.keys_to(load, &self.settings.seed).open(page)?;
            match load {
                Load::Page => self.diary.add_read_page(page, entries, group)?,
                Load::Docket => self.diary.add_read_docket(page, entries)?,
            }
        }
        let last = pages.last().map(|page| page.id).filter(|&last| last >= from);
        next.is_none_or(|next| last.is_some_and(|last| last < next)).then_some(next)
    }

    pub fn dial_for_diary(&mut self, tower: &TowerEntry) -> LinkId {
        let (link, own_key) =
            (self.effects.new_link(), self.diary_calls.keys(&self.settings.seed).link());
        self.effects.dial_tower(link, tower, own_key, &self.directory);
        link
    }
}
