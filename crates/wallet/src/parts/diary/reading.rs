//! The pages that a restore has read so far, and what they add up to. It is stored, so a reading
//! goes on where a short wake has left it.

mod evidence;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallyfern_channel::LiveState;
use tallyfern_wire::channel::{Lock, Side};
use tallyfern_wire::diary::{DiaryPage, PageId, PageSet, Wanted};
use tallyfern_wire::directory::{Directory, TowerEntry};
use tallyfern_wire::groups::GroupStatus;
use tallyfern_wire::payment::Face;
use tallyfern_wire::{GroupId, PaymentHash, Tag, TowerId, upgrade};

use crate::parts::diary::entry::{
    Begun, ChannelName, ChannelStage, ChannelTerms, Entry, Head, Progress, Standing, Step, Subject,
};
use crate::parts::diary::states::BriefState;
use crate::parts::profile::DatedProfile;
use crate::records::home::Line;
use crate::records::ids::IdSet;
use crate::records::incoming::IncomingStage;
use crate::records::outgoing::OutgoingStage;
use crate::records::revision::Revision;
use crate::records::transfer::Transfer;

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
    /// A file that is restored has had all that lies before this place.
    known_before: Place,
    /// It lacks the lines of that volume with these numbers.
    lacked: BTreeSet<u64>,
    /// What the wallet has taken in. `None` until it has taken in anything.
    recalled: Option<BTreeSet<Place>>,
    has_recalled_ids: upgrade::DroppedSince07<bool>,
    /// The restore has all the rest, and looks only for a state that the lost phone has published since.
    is_for_close: bool,
    /// How many groups had been removed when `towers` answered.
    #[serde(with = "upgrade::added_since_0_7")]
    removed_groups: usize,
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

pub(crate) enum Recalled<'a> {
    Payment(&'a Begun, Progress),
    /// With the channel whose close it is.
    Transfer(Transfer, Option<Tag>),
}

/// What makes lines of different volumes one line.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Identity {
    Sent(PaymentHash),
    Claimed(PaymentHash),
}

impl Recalled<'_> {
    fn is_in_purse(&self) -> bool {
        matches!(self, Self::Payment(begun, _) if begun.is_in_purse())
    }

    fn identity(&self) -> Option<Identity> {
        match *self {
            Self::Payment(Begun::Sent { face, .. }, _) => Some(Identity::Sent(face.hash)),
            Self::Payment(claimed, _) => Some(Identity::Claimed(claimed.face().hash)),
            Self::Transfer(..) => None,
        }
    }
}

/// A line of the history.
pub(crate) struct RecalledLine<'a> {
    pub place: Place,
    pub began_s: u64,
    pub line: Recalled<'a>,
    /// Oldest first.
    pub revisions: Vec<&'a Revision>,
    /// The restored file has had this line, though perhaps not its end.
    pub is_known: bool,
}

impl RecalledLine<'_> {
    /// That is after it began if its writer's clock was behind.
    pub fn shown_from_ms(&self) -> u64 {
        let put_off = self.revisions.first().filter(|it| !it.old.is_shown());
        put_off.map_or(self.began_s.saturating_mul(1000), |it| it.revised_ms)
    }
}

impl Reading {
    pub fn new(known_before: Place) -> Self {
        Self { known_before, ..Self::default() }
    }

    pub fn lacking(self, lacked: BTreeSet<u64>) -> Self {
        Self { lacked, ..self }
    }

    fn is_known(&self, place @ (volume, number): Place) -> bool {
        place < self.known_before
            && !(volume == self.known_before.0 && self.lacked.contains(&number))
    }

    pub fn for_close() -> Self {
        Self { recalled: Some(BTreeSet::new()), is_for_close: true, ..Self::default() }
    }

    pub fn is_for_close(&self) -> bool {
        self.is_for_close
    }

    pub fn is_recalled(&self) -> bool {
        self.recalled.is_some()
    }

    pub fn note_recalled(&mut self, places: impl IntoIterator<Item = Place>) {
        self.recalled.get_or_insert_default().extend(places);
    }

    pub fn wanted(&self, from: PageId) -> Wanted {
        Wanted::new(from.max(self.keep_from), &self.pages)
    }

    pub fn add(&mut self, page: &DiaryPage, entries: Vec<Entry>, group: GroupId) {
        let PageId { volume, number } = page.id;
        self.pages.insert(page.id);
        self.keep_from = self.keep_from.max(page.keep_from);
        let last = self.groups.entry(group).or_default();
        *last = page.id.max(*last);
        for entry in entries {
            let key = (volume, entry.subject());
            let replaces = |known: u32| match key.1 {
                Subject::Revision(..) => number < known,
                _ => known < number,
            };
            if let Entry::Profile(told) = entry {
                if told.set_ms > self.profile.set_ms {
                    self.profile = *told;
                }
            } else if let Entry::Ids(ids) = &entry {
                self.ids = IdSet::union([&self.ids, ids]);
            } else if self.entries.get(&key).is_none_or(|(known, _)| replaces(*known)) {
                self.entries.insert(key, (number, entry));
            }
        }
    }

    /// Whether a group has been removed since towers answered. They may have copied its pages later.
    pub fn has_stale_answers(&self, directory: &Directory) -> bool {
        self.removed_groups != removed_groups(directory)
    }

    pub fn ask_afresh(&mut self, directory: &Directory) {
        (self.towers, self.removed_groups) = (BTreeSet::new(), removed_groups(directory));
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

    pub fn profile(&self) -> &DatedProfile {
        &self.profile
    }

    pub fn take_ids(&mut self) -> IdSet {
        std::mem::take(&mut self.ids)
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

    fn revisions(&self, (volume, number): Place) -> Vec<&Revision> {
        let at = |revised_ms| (volume, Subject::Revision(number, revised_ms));
        let all = self.entries.range(at(0)..=at(u64::MAX)).map(|(_, (_, entry))| entry);
        all.filter_map(|it| if let Entry::Revision(it) = it { Some(it) } else { None }).collect()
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
        for (volume, entry) in self.kept().filter(|it| Some(it.0) != own) {
            let &Entry::Channel(name @ (line, index), ref channel) = entry else { continue };
            let (stage, (states, lines)) = (ChannelStage::Possible, Default::default());
            let first =
                RecalledChannel { channel, index, stage, states, lines, withdraws_in: None };
            let (recalled, rank) = channels.entry(channel.ticket.tag).or_insert((first, None));
            recalled.lines.push((volume, line));
            let Some(Standing { stage, states }) = self.standing(volume, name) else { continue };
            recalled.stage = *stage;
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

    /// Those that the wallet has yet to take in, oldest first. One that several volumes tell of
    /// is given once, with the most that any of them knows of its end. Every entry of a transfer
    /// is always given, as the books join those.
    pub fn lines(&self) -> Vec<RecalledLine<'_>> {
        let (mut lines, mut latest) = (BTreeMap::<Place, RecalledLine>::new(), BTreeMap::new());
        for (volume, entry) in self.kept() {
            let (number, mut began_s, mut line) = match *entry {
                Entry::Transfer(began_s, it, closed) => {
                    (it.number, began_s, Recalled::Transfer(it, closed))
                }
                Entry::Payment(number, began_s, ref begun) => {
                    let progress = self.get(volume, Subject::Progress(number));
                    let Some(&Entry::Progress(_, progress)) = progress else { continue };
                    (number, began_s, Recalled::Payment(begun, progress))
                }
                _ => continue,
            };
            let place = (volume, number);
            let seemed_unspent = line.is_in_purse();
            let (identity, mut revisions) = (line.identity(), Vec::new());
            let before = identity.as_ref().and_then(|it| latest.get(it)).copied();
            if let Some(before) = before.filter(|it: &Place| it.0 < volume) {
                let replaced = match (&lines[&before].line, &mut line) {
                    (&Recalled::Payment(_, earlier), _) if is_lapsed(earlier) => None,
                    (&Recalled::Payment(first, earlier), Recalled::Payment(begun, progress)) => {
                        // The later writer may have had it only from a relay's backup.
                        if !first.is_in_purse() {
                            began_s = lines[&before].began_s;
                            *begun = if begun.is_in_purse() { first } else { begun };
                        }
                        *progress = if is_proved(earlier) { earlier } else { *progress };
                        lines.remove(&before)
                    }
                    _ => lines.remove(&before),
                };
                revisions.extend(replaced.into_iter().flat_map(|it| it.revisions));
            }
            // A writer that lacked a note's sale counted it only from its delivery.
            if seemed_unspent == line.is_in_purse() {
                revisions.extend(self.revisions(place));
            }
            latest.extend(identity.map(|it| (it, place)));
            lines.insert(
                place,
                RecalledLine { place, began_s, line, revisions, is_known: self.is_known(place) },
            );
        }
        let is_new = |it: &RecalledLine| self.recalled.iter().all(|all| !all.contains(&it.place));
        lines
            .into_values()
            .filter(|it| matches!(it.line, Recalled::Transfer(..)) || is_new(it))
            .collect()
    }
}

fn removed_groups(directory: &Directory) -> usize {
    directory.group_ids().filter(|&it| directory.group_status(it).is_retired()).count()
}

/// Its payer may have had it claimed again.
fn is_lapsed(Progress { step, is_open, .. }: Progress) -> bool {
    !is_open && matches!(step, Step::Claimed { stage: IncomingStage::Lapsed, .. })
}

/// Whether it has finished, and not as *elsewhere*.
fn is_proved(Progress { step, is_open, .. }: Progress) -> bool {
    !is_open
        && !matches!(
            step,
            Step::Sent { stage: OutgoingStage::Elsewhere, .. }
                | Step::Claimed { stage: IncomingStage::Elsewhere, .. }
        )
}
