//! Asking every tower for the pages that a restore lacks. Only one sends pages at a time, so that
//! none crosses the link twice.

use std::collections::BTreeMap;

use tallyfern_wire::diary::{DiaryRequest, Excerpt, MAX_PAGE_BYTES, MAX_READ_BYTES, PageId};
use tallyfern_wire::directory::{Directory, TowerEntry};
use tallyfern_wire::tower::ToTower;
use tallyfern_wire::{TowerId, codec};

use crate::{LinkId, Output, Wallet};

const AT_ONCE: usize = 12;
/// From the last answer of any tower, as all of them share the phone's link.
const PATIENCE_MS: u64 = 6000;
/// Once every group has a quorum. The last tower has more only if one of those lies or has lost pages.
const STRAGGLERS_MS: u64 = 500;
/// A tower is as near as the chain. If none has answered so long after that, a restore goes on.
const ALL_SILENT_MS: u64 = 1500;
/// The pause after a failure doubles within these bounds.
const PAUSE_MS: (u64, u64) = (1000, 64_000);
const FIRST_BYTES: u32 = 2048;
/// A portion that comes within this time is followed by one of twice its size.
const QUICK_MS: u64 = 2500;
/// A tower closes the link of a phone that asks 64 times in a second.
pub(super) const GAP_MS: u64 = 20;

/// For one spell of coverage.
#[derive(Default)]
pub(super) struct Reader {
    calls: BTreeMap<LinkId, Call>,
    /// For each tower that has failed: when to try again, and the last pause.
    pauses: BTreeMap<TowerId, (u64, u64)>,
    /// 0 until a tower has answered.
    heard_ms: u64,
    /// When the chain first answered.
    networked_ms: Option<u64>,
    /// The pages are to be taken in, and whether they are all.
    recall: Option<bool>,
    doublings: u32,
}

struct Call {
    tower: TowerId,
    is_greeted: bool,
    asked_ms: u64,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// It has been asked whether it has any page that is wanted.
    Probed,
    /// It has this one, and waits for its turn.
    Has(PageId),
    Sending(PageId),
}

impl Reader {
    pub fn has_link(&self, link: LinkId) -> bool {
        self.calls.contains_key(&link)
    }

    pub fn into_links(self) -> impl Iterator<Item = LinkId> {
        self.calls.into_keys()
    }

    pub fn fail(&mut self, link: LinkId, now_ms: u64) {
        let Some(call) = self.calls.remove(&link) else { return };
        let (at_ms, pause_ms) = self.pauses.entry(call.tower).or_default();
        *pause_ms = (2 * *pause_ms).clamp(PAUSE_MS.0, PAUSE_MS.1);
        *at_ms = now_ms + *pause_ms;
    }

    fn portion_bytes(&self) -> u32 {
        (FIRST_BYTES << self.doublings.min(8)).min(MAX_READ_BYTES)
    }

    /// A portion is allowed 4 kbit/s.
    fn until_ms(&self, call: &Call) -> Option<u64> {
        let transfer_ms = match call.stage {
            Stage::Probed => 0,
            Stage::Has(_) => return None,
            Stage::Sending(_) => 2 * (u64::from(self.portion_bytes()) + MAX_PAGE_BYTES as u64),
        };
        Some(call.asked_ms.max(self.heard_ms) + PATIENCE_MS + transfer_ms)
    }

    /// One that has failed holds nothing up by what it only says.
    fn expects_pages(&self) -> bool {
        let has_failed = |call: &Call| self.pauses.contains_key(&call.tower);
        self.calls.values().any(|call| call.stage != Stage::Probed && !has_failed(call))
    }

    /// The call whose turn it is to send pages, unless one is sending.
    fn next_turn(&self) -> Option<(LinkId, &Call, PageId)> {
        let is_free = self.calls.values().all(|it| !matches!(it.stage, Stage::Sending(_)));
        let waiting = self.calls.iter().filter_map(|(&link, call)| match call.stage {
            Stage::Has(from) if is_free => Some((link, call, from)),
            _ => None,
        });
        waiting.min_by_key(|(_, call, _)| self.pauses.contains_key(&call.tower))
    }
}

impl Wallet {
    pub(crate) fn read_diary(&mut self) {
        let directory = self.setup.directory.clone();
        let reading = self.account.diary.reading.as_ref().filter(|_| self.read_only().is_none());
        let Some(reading) = reading else { return };
        let (unread, is_whole) = (reading.unread_towers(&directory), reading.is_whole(&directory));
        let (now_ms, reader) = (self.now_ms, &self.covered().diary.reader);
        let limits =
            reader.calls.iter().filter_map(|(&link, it)| Some((link, reader.until_ms(it)?)));
        for (link, at_ms) in limits.collect::<Vec<_>>() {
            if self.is_due(at_ms) {
                self.covered().diary.reader.fail(link, now_ms);
                self.output(Output::Close { link });
            }
        }
        let reader = &self.covered().diary.reader;
        let has_tried_all = unread.iter().all(|it| reader.pauses.contains_key(&it.id));
        let (expects_pages, heard_ms) = (reader.expects_pages(), reader.heard_ms);
        if is_whole && !expects_pages && (has_tried_all || self.is_due(heard_ms + STRAGGLERS_MS)) {
            let links = std::mem::take(&mut self.covered().diary.reader).into_links();
            links.for_each(|link| self.output(Output::Close { link }));
            return self.recall_soon(true);
        }
        // Only the chain's answer shows that the phone has a network at all.
        if self.covered_tip().is_some() && self.account.diary.is_unread() {
            let since_ms = *self.covered().diary.reader.networked_ms.get_or_insert(now_ms);
            if has_tried_all || (heard_ms == 0 && self.is_due(since_ms + ALL_SILENT_MS)) {
                self.recall_soon(false);
            }
        }
        self.call_towers(unread);
        self.give_turn(&directory);
    }

    /// A tower that has failed once in this coverage is not waited for.
    pub(super) fn expects_pages_for_close(&self) -> bool {
        let reading = self.account.diary.reading.as_ref().filter(|it| it.is_for_close());
        let Some((reading, coverage)) = reading.zip(self.coverage.as_ref()) else { return false };
        let (reader, unread) = (&coverage.diary.reader, reading.unread_towers(self.directory()));
        let is_awaited = |tower: &&TowerEntry| !reader.pauses.contains_key(&tower.id);
        self.read_only().is_none()
            && (reading.is_whole(self.directory()) || unread.iter().any(is_awaited))
    }

    /// The history is compared with what a turn brings only before the turn, so this takes another.
    fn recall_soon(&mut self, is_whole: bool) {
        self.covered().diary.reader.recall = Some(is_whole);
        self.turn.wake_at_ms = Some(self.now_ms);
    }

    pub(crate) fn recall_if_due(&mut self) {
        if let Some(is_whole) = self.coverage.as_mut().and_then(|it| it.diary.reader.recall.take())
        {
            self.recall_diary(is_whole);
        }
    }

    fn call_towers(&mut self, mut unread: Vec<&TowerEntry>) {
        let reader = &self.covered().diary.reader;
        unread.retain(|tower| reader.calls.values().all(|call| call.tower != tower.id));
        unread.sort_by_key(|tower| reader.pauses.get(&tower.id).copied());
        for tower in unread {
            let (asked_ms, reader) = (self.now_ms, &self.covered().diary.reader);
            let at_ms = reader.pauses.get(&tower.id).map_or(0, |it| it.0);
            if reader.calls.len() < AT_ONCE && self.is_due(at_ms) {
                let link = self.dial_for_diary(tower);
                let call =
                    Call { tower: tower.id, is_greeted: false, asked_ms, stage: Stage::Probed };
                self.covered().diary.reader.calls.insert(link, call);
                self.ask_for_pages((link, tower), PageId::default(), 0);
            }
        }
    }

    fn give_turn(&mut self, directory: &Directory) {
        let (now_ms, reader) = (self.now_ms, &self.covered().diary.reader);
        let Some((link, call, from)) = reader.next_turn() else { return };
        let (tower, at_ms, most_bytes) =
            (call.tower, call.asked_ms + GAP_MS, reader.portion_bytes());
        if self.is_due(at_ms) {
            let call = self.covered().diary.reader.calls.get_mut(&link).expect("it was just found");
            (call.stage, call.asked_ms) = (Stage::Sending(from), now_ms);
            let tower = directory.tower(tower).expect("towers keep their numbers");
            self.ask_for_pages((link, tower), from, most_bytes);
        }
    }

    fn ask_for_pages(
        &mut self,
        (link, tower): (LinkId, &TowerEntry),
        from: PageId,
        most_bytes: u32,
    ) {
        let wanted = self.account.diary.reading.as_ref().expect("it is read").wanted(from);
        let keys = self.diary_keys();
        let (diary, proof) = (keys.name(), keys.reading_proof(tower));
        let read = DiaryRequest::Read { diary, proof, wanted, most_bytes };
        self.output(Output::Send { link, bytes: codec::encode(&ToTower::Diary(Box::new(read))) });
        self.is_due(self.now_ms + PATIENCE_MS);
    }

    pub(super) fn on_reader_frame(&mut self, link: LinkId, bytes: &[u8]) {
        let (now_ms, reader) = (self.now_ms, &mut self.covered().diary.reader);
        let Some(call) = reader.calls.get_mut(&link) else { return };
        if !std::mem::replace(&mut call.is_greeted, true) {
            reader.heard_ms =
                if reader.pauses.contains_key(&call.tower) { reader.heard_ms } else { now_ms };
            self.covered().seeking.note_towers_greeting();
            return self.on_towers_greeting(bytes);
        }
        let (tower, stage, is_quick) = (call.tower, call.stage, now_ms < call.asked_ms + QUICK_MS);
        let next =
            codec::decode_padded(bytes).ok().and_then(|it| self.take_excerpt(tower, stage, it));
        let reader = &mut self.covered().diary.reader;
        let Some(next) = next else {
            reader.fail(link, now_ms);
            return self.output(Output::Close { link });
        };
        if stage != Stage::Probed {
            reader.doublings =
                if is_quick { reader.doublings + 1 } else { reader.doublings }.min(8);
        }
        reader.heard_ms = now_ms;
        if let Some(next) = next {
            reader.calls.entry(link).and_modify(|call| call.stage = Stage::Has(next));
        } else {
            reader.calls.remove(&link);
            self.output(Output::Close { link });
            self.account.edit().diary.reading.iter_mut().for_each(|it| it.finish_tower(tower));
        }
    }

    /// Gives the tower's next page, or `None` if no honest tower would answer so. Each portion has a
    /// genuine page that is further on, so no tower can keep the phone reading.
    fn take_excerpt(
        &mut self,
        tower: TowerId,
        stage: Stage,
        Excerpt { pages, next }: Excerpt,
    ) -> Option<Option<PageId>> {
        let group = self.setup.directory.tower(tower)?.group;
        let from = match stage {
            Stage::Probed if pages.is_empty() => return Some(next),
            Stage::Sending(from) => from,
            Stage::Probed | Stage::Has(_) => return None,
        };
        for page in &pages {
            let entries = self.diary_keys().open(page)?;
            self.account.edit().diary.reading.as_mut()?.add(page, entries, group);
        }
        let last = pages.last().map(|page| page.id).filter(|&last| last >= from);
        next.is_none_or(|next| last.is_some_and(|last| last < next)).then_some(next)
    }
}
