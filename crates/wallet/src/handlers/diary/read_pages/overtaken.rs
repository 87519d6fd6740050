//! Asking towers, before a close, whether a later copy of this file has written (R8).

use tallyfern_wire::diary::{Excerpt, PageId, PageSet, Wanted};
use tallyfern_wire::directory::{Directory, TowerEntry};
use tallyfern_wire::{GroupId, codec};

use crate::borrows::ReadPagesHandler;
use crate::io::{LinkId, Output};
use crate::parts::diary::overtaking::Overtaking;
use crate::parts::diary::reader::Stage;

impl ReadPagesHandler<'_> {
    pub fn ask_for_later_pages(&mut self) {
        if !self.closes().needs_towers_word() {
            self.end_later_calls();
            self.diary_calls.overtaking = Overtaking::default();
            return;
        }
        if !self.diary_calls.overtaking.is_answered() {
            self.ask_both_groups();
        }
        let overtaking = &self.diary_calls.overtaking;
        if overtaking.is_answered() && !overtaking.is_vouched() && !self.closes().awaits_page() {
            self.diary_calls.overtaking.note_vouched();
            self.chain.read_chain_now();
        }
    }

    /// A relay can steer a later copy's next page to either, and no further (R14).
    fn both_groups(&mut self, directory: &Directory) -> Vec<GroupId> {
        let order = self.diary_calls.keys(&self.settings.seed).group_order(directory);
        self.diary.writer.groups_in_turn(order).into_iter().take(2).collect()
    }

    fn ask_both_groups(&mut self) {
        let directory = self.directory.clone();
        let groups = self.both_groups(&directory);
        self.diary_calls.overtaking.calls.end_overdue(self.context, self.effects);
        let overtaking = &self.diary_calls.overtaking;
        if groups.iter().all(|&group| overtaking.rules_out(group, &directory))
            && !overtaking.calls.expects_pages()
        {
            return self.on_no_later_page();
        }
        let is_unheard =
            |it: &&TowerEntry| groups.contains(&it.group) && !overtaking.is_clear(it.id);
        let mut unheard = Vec::from_iter(directory.towers.iter().filter(is_unheard));
        overtaking.calls.order_calls(&mut unheard);
        let now_ms = self.context.now_ms();
        for tower in unheard {
            if self.diary_calls.overtaking.calls.may_call(tower.id, self.context, self.effects) {
                let link = self.dial_for_diary(tower);
                self.diary_calls.overtaking.calls.on_dial(link, tower.id, tower.link_key, now_ms);
                self.ask_from((link, tower), self.diary.writer.first_unstored(), 0);
            }
        }
        let calls = &mut self.diary_calls.overtaking.calls;
        if let Some((link, tower, from)) = calls.take_turn(self.context, self.effects) {
            let tower = directory.tower(tower).expect("towers keep their numbers");
            let most_bytes = calls.portion_bytes();
            self.ask_from((link, tower), from, most_bytes);
        }
    }

    fn ask_from(&mut self, call: (LinkId, &TowerEntry), from: PageId, most_bytes: u32) {
        self.ask_for_pages(call, Wanted::new(from, &PageSet::default()), most_bytes);
    }

    fn on_no_later_page(&mut self) {
        self.end_later_calls();
        if self.diary_calls.overtaking.note_answered() {
            // Those towers would go on refusing it.
            self.diary.leave_volume(self.effects);
        }
    }

    fn end_later_calls(&mut self) {
        let links = std::mem::take(&mut self.diary_calls.overtaking.calls).into_links();
        links.for_each(|link| self.effects.output(Output::Close { link }));
    }

    pub fn on_later_pages(&mut self, link: LinkId, bytes: &[u8]) {
        let (now_ms, calls) = (self.context.now_ms(), &mut self.diary_calls.overtaking.calls);
        let Some((tower, stage)) = calls.call_on(link) else { return };
        if calls.take_greeting(link, now_ms) {
            self.take_directory().on_towers_greeting(bytes);
            if self.diary_calls.overtaking.calls.end_if_redirected(link, &self.directory) {
                self.effects.output(Output::Close { link });
            }
            return;
        }
        let next = codec::decode_padded(bytes).ok().and_then(|it| self.judge_excerpt(stage, it));
        let overtaking = &mut self.diary_calls.overtaking;
        match next {
            Some(next) => overtaking.calls.on_excerpt(link, next, now_ms),
            None => overtaking.calls.fail(link, now_ms),
        }
        if next == Some(None) {
            overtaking.note_clear(tower);
        }
        if next.flatten().is_none() {
            self.effects.output(Output::Close { link });
        }
    }

    /// Gives the tower's next page, or `None` if it has not answered as an honest one would, or has
    /// shown this file up. The first pages may be this file's own.
    fn judge_excerpt(
        &mut self,
        stage: Stage,
        Excerpt { pages, next }: Excerpt,
    ) -> Option<Option<PageId>> {
        let (name, writer) =
            (self.diary_calls.keys(&self.settings.seed).name(), &self.diary.writer);
        if !pages.iter().all(|page| page.is_of(&name)) {
            return None;
        }
        if pages.iter().any(|page| writer.is_by_another(page)) {
            self.yield_to_successor()
                .on_later_copy("its towers have pages that a later copy wrote");
            return None;
        }
        // A later volume is a restore's, which revokes nothing in this file's channel.
        let next = next.filter(|it| it.volume == writer.volume());
        let is_further = |from| {
            let last = pages.last().map(|page| page.id).filter(|&last| last >= from);
            next.is_none_or(|next| last.is_some_and(|last| last < next))
        };
        match stage {
            Stage::Probed => Some(next),
            Stage::Sending(from) => is_further(from).then_some(next),
            Stage::Has(_) => None,
        }
    }
}
