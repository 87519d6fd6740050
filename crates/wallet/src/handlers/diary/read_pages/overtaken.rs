//! Asking towers, before a close, whether a later copy of this file has written (R8).

use std::collections::BTreeSet;

use tallyfern_wire::bulletin::{self, BulletinKey};
use tallyfern_wire::diary::{DiaryRequest, Excerpt, PageId, PageSet, Wanted, reading_digest};
use tallyfern_wire::directory::{Directory, TowerEntry};
use tallyfern_wire::tower::ToTower;
use tallyfern_wire::{GroupId, codec};

use crate::borrows::ReadPagesHandler;
use crate::io::{LinkId, Output};
use crate::parts::diary::calls::Load;
use crate::parts::diary::overtaking::Overtaking;
use crate::parts::diary::reader::Stage;
use crate::records::home::Home;

impl ReadPagesHandler<'_> {
    pub fn ask_for_later_pages(&mut self) {
        if !self.closes().needs_towers_word() {
            self.end_later_calls();
            self.diary_calls.overtaking = Overtaking::default();
            return;
        }
        if !self.diary_calls.overtaking.is_answered() {
            self.ask_groups();
        }
        let overtaking = &self.diary_calls.overtaking;
        if overtaking.is_answered() && !overtaking.is_vouched() && !self.closes().awaits_page() {
            self.diary_calls.overtaking.note_vouched();
            self.chain.read_chain_now();
        }
    }

    /// All that may have a later copy's next page, or its relay's bulletin. Under one directory that is
    /// two groups for each, as a relay can steer a page no further (R14).
    fn groups_to_ask(&mut self, directory: &Directory) -> BTreeSet<GroupId> {
        if self.closes().may_have_strayed() {
            return directory.keeping_groups().collect();
        }
        let order = self.diary_calls.keys(&self.settings.seed).group_order(directory);
        let for_page = self.diary.writer.groups_in_turn(order).into_iter().take(2);
        let order = self.channels.home.as_ref().map(|it| directory.group_order(&it.ticket.tag));
        for_page.chain(order.into_iter().flatten().take(2)).collect()
    }

    fn ask_groups(&mut self) {
        let directory = self.directory.clone();
        let groups = self.groups_to_ask(&directory);
        self.diary_calls.overtaking.follow_groups(&directory);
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
                self.ask_for_bulletin(link, tower);
                self.ask_from((link, tower), self.diary.writer.first_unstored(), 0);
            }
        }
        let calls = &mut self.diary_calls.overtaking.calls;
        if let Some((link, tower, (_, from))) = calls.take_turn(self.context, self.effects) {
            let tower = directory.tower(tower).expect("towers keep their numbers");
            let most_bytes = calls.portion_bytes();
            self.ask_from((link, tower), from, most_bytes);
        }
    }

    /// Only the first that is wanted. An honest relay leaves no other, and a dishonest one need leave none.
    fn ask_for_bulletin(&mut self, link: LinkId, tower: &TowerEntry) {
        let Some(home) = &self.channels.home else { return };
        let Some(key) = home.channel.keys().secret_of(0).map(|it| BulletinKey::new(&it)) else {
            return;
        };
        let (diary, proof) =
            (key.diary().name(), key.diary().sign(reading_digest(&tower.link_key)));
        let wanted = Wanted::new(bulletin::place_of(home.first_unrevoked()), &PageSet::default());
        let read = DiaryRequest::Read { diary, proof, wanted, most_bytes: 1 };
        let bytes = codec::encode(&ToTower::Diary(Box::new(read)));
        self.effects.output(Output::Send { link, bytes });
        self.diary_calls.overtaking.await_bulletin(link);
    }

    /// `None` unless the call goes on.
    fn judge_bulletin(&mut self, bytes: &[u8]) -> Option<()> {
        let Excerpt { pages, .. } = codec::decode_padded(bytes).ok()?;
        let is_proof = |(page, home): (_, &Home)| {
            bulletin::revoked_state(page, |state| home.channel.keys().secret_of(state))
                >= Some(home.first_unrevoked())
        };
        if pages.first().zip(self.channels.home.as_ref()).is_some_and(is_proof) {
            self.yield_to_successor().on_later_copy("its towers know of a later state");
            return None;
        }
        Some(())
    }

    fn ask_from(&mut self, call: (LinkId, &TowerEntry), from: PageId, most_bytes: u32) {
        self.ask_for_pages(call, (Load::Page, Wanted::new(from, &PageSet::default())), most_bytes);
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
        let Some((tower, (_, stage))) = calls.call_on(link) else { return };
        if calls.take_greeting(link, now_ms) {
            self.take_directory().on_towers_greeting(bytes);
            if self.diary_calls.overtaking.calls.end_if_redirected(link, &self.directory) {
                self.effects.output(Output::Close { link });
            }
            return;
        }
        let next = match self.diary_calls.overtaking.take_bulletin(link) {
            true if self.judge_bulletin(bytes).is_some() => return,
            true => None,
            false => codec::decode_padded(bytes).ok().and_then(|it| self.judge_excerpt(stage, it)),
        };
        let overtaking = &mut self.diary_calls.overtaking;
        match next {
            Some(next) => _ = overtaking.calls.on_excerpt(link, next, now_ms),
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
