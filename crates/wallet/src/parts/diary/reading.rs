//! The pages that a restore has read so far, and what they add up to. It is stored, so a reading
//! goes on where a short wake has left it.

mod evidence;
mod history;
mod in_flight;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallyfern_channel::LiveState;
use tallyfern_wire::channel::{Lock, Side};
use tallyfern_wire::diary::{DiaryPage, PageId, PageSet, Wanted};
use tallyfern_wire::directory::{Directory, TowerEntry};
use tallyfern_wire::groups::GroupStatus;
use tallyfern_wire::payment::Face;
use tallyfern_wire::{GroupId, RelayId, Tag, TowerId, upgrade};

pub(crate) use self::history::{Dating, RecalledTransfer};
use crate::parts::contacts::Contacts;
use crate::parts::diary::calls::Load;
use crate::parts::diary::entry::{
    Begun, ChannelName, ChannelStage, ChannelTerms, Entry, Head, Standing, Subject,
};
use crate::parts::diary::pieces::Piece;
use crate::parts::diary::states::BriefState;
use crate::parts::profile::DatedProfile;
use crate::records::home::Line;
use crate::records::ids::IdSet;

/// A volume, and the number that its writer gave a payment or a transfer.
pub(super) type Place = (u64, u64);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Reading {
    pages: PageSet,
    keep_from: PageId,
    /// The latest about each subject of each volume, with the number of its page.
    entries: BTreeMap<(u64, Subject), (u32, Entry)>,
    ids: IdSet,
    profile: DatedProfile,
    /// Those that have shown all that they have.
    towers: BTreeSet<TowerId>,
    /// The last page that each group has given.
    groups: BTreeMap<GroupId, PageId>,
    known_before: upgrade::DroppedSince07<Place>,
    lacked: upgrade::DroppedSince07<BTreeSet<u64>>,
    /// `None` until the wallet has taken in anything.
    recalled: Option<upgrade::DroppedSince07<BTreeSet<Place>>>,
    has_recalled_ids: upgrade::DroppedSince07<bool>,
    /// The wallet has all the rest. It looks only for a state that the lost phone has published
    /// since, or for a later restore.
    is_for_close: bool,
    /// How many groups had been removed when `towers` answered.
    #[serde(with = "upgrade::added_since_0_7")]
    removed_groups: usize,
    /// Those that were not sent ahead of others. Only they show that each earlier one is due.
    #[serde(with = "upgrade::added_since_0_7")]
    in_turn: PageSet,
    #[serde(with = "upgrade::added_since_0_8")]
    contacts: Contacts,
    /// Those that it has read, and the first that no docket has let go.
    #[serde(with = "upgrade::added_since_0_9")]
    dockets: (PageSet, PageId),
}

pub(crate) struct RecalledChannel<'a> {
    pub channel: &'a ChannelTerms,
    pub index: u32,
    pub stage: ChannelStage,
    /// The first is the one that the lost phone may have published. Only one that is over has none.
    pub states: Vec<LiveState>,
    /// What each volume calls its line.
    pub lines: Vec<(u64, Line)>,
    /// The volume whose unfinished withdrawal its funding pays.
    pub withdraws_in: Option<u64>,
}

impl Reading {
    pub fn for_close() -> Self {
        Self { recalled: Some(Default::default()), is_for_close: true, ..Self::default() }
    }

    /// It wants only the pages of the restores that came after `volume`.
    pub fn after(volume: u64) -> Self {
        let keep_from = PageId { volume: volume.saturating_add(1), number: 0 };
        Self { keep_from, ..Self::for_close() }
    }

    /// Whether it leaves out pages that no page has let go.
    pub fn skips_volumes(&self) -> bool {
        self.keep_from > self.pages.last().unwrap_or_default()
    }

    pub fn is_for_close(&self) -> bool {
        self.is_for_close
    }

    pub fn is_recalled(&self) -> bool {
        self.recalled.is_some()
    }

    pub fn note_recalled(&mut self) {
        self.recalled.get_or_insert_default();
    }

    pub fn wanted(&self, load: Load, from: PageId) -> Wanted {
        match load {
            Load::Page => Wanted::new(from.max(self.keep_from), &self.pages),
            Load::Docket => Wanted::new(from.max(self.dockets.1), &self.dockets.0),
        }
    }

    pub fn wants_docket(&self, id: PageId) -> bool {
        id >= self.dockets.1 && !self.dockets.0.contains(id)
    }

    pub fn add_docket(&mut self, page: &DiaryPage, entries: Vec<Entry>) {
        self.dockets.0.insert(page.id);
        self.dockets.1 = self.dockets.1.max(page.keep_from);
        let number = if let Some(Entry::Docket(it)) = entries.first() { it.page } else { u32::MAX };
        for entry in entries {
            // That page of the diary was cut after a herald that is dated by it.
            let known = self.entries.get(&(page.id.volume, entry.subject()));
            if matches!(entry, Entry::Docket(_)) || known.is_none_or(|it| it.0 < number) {
                self.add_entry(PageId { number, ..page.id }, entry);
            }
        }
    }

    pub fn add(&mut self, page: &DiaryPage, entries: Vec<Entry>, group: GroupId) {
        self.pages.insert(page.id);
        self.keep_from = self.keep_from.max(page.keep_from);
        let last = self.groups.entry(group).or_default();
        *last = page.id.max(*last);
        let is_ahead = |it: &Entry| matches!(it, Entry::Ahead);
        if !entries.iter().any(is_ahead) {
            self.in_turn.insert(page.id);
        }
        entries.into_iter().filter(|it| !is_ahead(it)).for_each(|it| self.add_entry(page.id, it));
    }

    fn add_entry(&mut self, PageId { volume, number }: PageId, entry: Entry) {
        let key = (volume, entry.subject());
        let replaces = |known: u32| match key.1 {
            Subject::Revision(..) => number < known,
            _ => known <= number,
        };
        if let Entry::Profile(told) = entry {
            if told.set_ms > self.profile.set_ms {
                self.profile = *told;
            }
        } else if let Entry::Contact(number, told) = entry {
            self.contacts.take_in(number, *told);
        } else if let Entry::Ids(ids) = &entry {
            self.ids = IdSet::union([&self.ids, ids]);
        } else if let Entry::Piece(piece) = entry {
            self.add_piece(PageId { volume, number }, piece);
        } else if let Entry::Docket(docket) = entry {
            for single in docket.into_singles() {
                let has_terms = single.payments.iter().any(|it| it.terms.is_some());
                let single = Entry::Docket(single);
                if has_terms || self.get(volume, single.subject()).is_none() {
                    self.entries.insert((volume, single.subject()), (number, single));
                }
            }
        } else if self.entries.get(&key).is_none_or(|(known, _)| replaces(*known)) {
            self.entries.insert(key, (number, entry));
        }
    }

    /// Until all of them have come, the entry before theirs stands.
    fn add_piece(&mut self, PageId { volume, number }: PageId, piece: Piece) {
        let siblings = piece.siblings().map(|it| (volume, it));
        self.entries.insert((volume, piece.subject()), (number, Entry::Piece(piece)));
        if !siblings.clone().all(|it| self.entries.contains_key(&it)) {
            return;
        }
        let mut last = PageId { volume, number };
        let pieces = siblings.filter_map(|it| {
            let (number, Entry::Piece(piece)) = self.entries.remove(&it)? else { return None };
            last.number = number;
            Some(piece)
        });
        Piece::join(pieces).into_iter().for_each(|it| self.add_entry(last, it));
    }

    /// Whether a group has been removed since towers answered. They may have copied its pages later.
    pub fn has_stale_answers(&self, directory: &Directory) -> bool {
        self.removed_groups != removed_groups(directory)
    }

    pub fn ask_afresh(&mut self, directory: &Directory) {
        (self.towers, self.removed_groups) = (BTreeSet::new(), removed_groups(directory));
    }

    pub fn read_all(&mut self, directory: &Directory) {
        self.is_for_close = false;
        self.ask_afresh(directory);
    }

    pub fn finish_tower(&mut self, tower: TowerId) {
        self.towers.insert(tower);
    }

    pub fn unread_towers<'a>(&self, directory: &'a Directory) -> Vec<&'a TowerEntry> {
        let may_have_pages = |group| {
            matches!(directory.group_status(group), GroupStatus::Serving | GroupStatus::Retiring)
        };
        let towers = directory.towers.iter().filter(|it| may_have_pages(it.group));
        towers.filter(|it| !self.towers.contains(&it.id)).collect()
    }

    /// Whether it has met every quorum that may have stored a page.
    pub fn is_whole(&self, directory: &Directory) -> bool {
        self.unread_towers(directory).iter().all(|it| self.has_quorum_of(it.group, directory))
    }

    fn has_quorum_of(&self, group: GroupId, directory: &Directory) -> bool {
        let unread = directory.group(group).filter(|tower| !self.towers.contains(&tower.id));
        unread.count() < directory.quorum(group)
    }

    pub fn groups(&self) -> &BTreeMap<GroupId, PageId> {
        &self.groups
    }

    pub fn contacts(&self) -> &Contacts {
        &self.contacts
    }

    pub fn profile(&self) -> &DatedProfile {
        &self.profile
    }

    pub fn ids(&self) -> &IdSet {
        &self.ids
    }

    /// Whether a group has shown some pages, and none of its towers has come to their end.
    pub fn is_broken_off(&self, directory: &Directory) -> bool {
        let is_read = |&group| directory.group(group).any(|it| self.towers.contains(&it.id));
        !self.groups.keys().all(is_read)
    }

    pub fn last_volume(&self) -> u64 {
        self.pages.last().map_or(0, |page| page.volume)
    }

    /// By volume. A tower may still have pages that were let go, without those that ended them.
    fn kept(&self) -> impl Iterator<Item = (u64, &Entry)> {
        let all = self.entries.iter().map(|(&(volume, _), (number, it))| (volume, *number, it));
        let kept = all.filter(|&(volume, number, _)| PageId { volume, number } >= self.keep_from);
        kept.map(|(volume, _, entry)| (volume, entry))
    }

    fn get(&self, volume: u64, subject: Subject) -> Option<&Entry> {
        self.entries.get(&(volume, subject)).map(|(_, entry)| entry)
    }

    /// Oldest first.
    pub fn heads(&self) -> impl Iterator<Item = &Head> {
        self.kept().filter_map(|it| if let Entry::Head(head) = it.1 { Some(head) } else { None })
    }

    pub fn cheats(&self) -> impl Iterator<Item = RelayId> {
        self.kept()
            .filter_map(|it| if let Entry::Cheat(relay) = it.1 { Some(*relay) } else { None })
    }

    fn state(&self, volume: u64, brief: &BriefState) -> LiveState {
        let begun = |number| match self.get(volume, Subject::Payment(number))? {
            Entry::Payment(.., begun) => Some(begun),
            _ => None,
        };
        let hold_of = |number| match *begun(number)? {
            Begun::Sent { face: Face { hash, amount, expiry }, fee, .. } => {
                Some(Lock { hash, amount: amount + fee, expiry, offered_by: Side::Guest })
            }
            Begun::Claimed { .. } => None,
        };
        let whole = brief.whole(hold_of, |number| Some(begun(number)?.face().hash));
        whole.unwrap_or_else(|| brief.without_locks())
    }

    fn standing(&self, volume: u64, name: ChannelName) -> Option<&Standing> {
        let entry = self.get(volume, Subject::Standing(name))?;
        if let Entry::Standing(_, standing) = entry { Some(standing) } else { None }
    }

    /// By index. The latest volume says how each stands, and the latest state is from any.
    pub fn channels(&self) -> Vec<RecalledChannel<'_>> {
        self.channels_without(None)
    }

    /// Likewise, but the wallet's `own` volume has no say.
    pub fn channels_without(&self, own: Option<u64>) -> Vec<RecalledChannel<'_>> {
        let mut channels = BTreeMap::<Tag, (RecalledChannel, Option<_>)>::new();
        let mut stages = BTreeMap::new();
        for (volume, entry) in self.kept().filter(|it| Some(it.0) != own) {
            let &Entry::Channel(name @ (line, index), ref channel) = entry else { continue };
            let (stage, (states, lines)) = (ChannelStage::Possible, Default::default());
            let first =
                RecalledChannel { channel, index, stage, states, lines, withdraws_in: None };
            let (recalled, rank) = channels.entry(channel.ticket.tag).or_insert((first, None));
            recalled.lines.push((volume, line));
            let Some(Standing { stage, states }) = self.standing(volume, name) else { continue };
            // A restore can have one channel under two names, and let one of them go.
            let said = (volume, *stage != ChannelStage::Over, *stage);
            let said = stages
                .entry(channel.ticket.tag)
                .and_modify(|it| *it = said.max(*it))
                .or_insert(said);
            recalled.stage = said.2;
            if *stage == ChannelStage::Withdrawing {
                recalled.withdraws_in = Some(volume);
            }
            if let latest @ Some(_) = states.first().map(BriefState::rank)
                && latest > *rank
            {
                *rank = latest;
                recalled.states = states.iter().map(|it| self.state(volume, it)).collect();
            }
        }
        let mut channels = Vec::from_iter(channels.into_values().map(|it| it.0));
        channels.sort_by_key(|it| it.index);
        channels
    }
}

fn removed_groups(directory: &Directory) -> usize {
    directory.group_ids().filter(|&it| directory.group_status(it).is_retired()).count()
}
