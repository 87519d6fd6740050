//! What the pages that were read say about those that should be there.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::backup::MAX_BACKUP_CHANNELS;
use tallyfern_wire::diary::{PageId, PageSet};
use tallyfern_wire::{Amount, PaymentHash, RelayId, StateNumber, Tag};

use super::Reading;
use crate::parts::diary::assurance::{Assurance, Told};
use crate::parts::diary::entry::{Begun, ChannelStage, Entry, Standing, Subject};
use crate::parts::diary::states::BriefState;
use crate::records::note::NotePlace;

/// As many as the backups of two relays can have.
const KNOWN_CHANNELS: usize = 2 * MAX_BACKUP_CHANNELS;

impl Reading {
    pub fn pages(&self) -> &PageSet {
        &self.pages
    }

    fn is_assured(&self, volume: u64) -> bool {
        self.get(volume, Subject::Assurance).is_some()
    }

    /// Of the volumes before this one together.
    pub fn assurance(&self, before: u64) -> Assurance {
        let (mut all, mut has_old_gap, mut has_unreadable) = (Assurance::default(), false, false);
        for (volume, entry) in self.kept().filter(|it| it.0 < before) {
            match entry {
                Entry::Assurance(it) if it.is_final => (all, has_old_gap) = (*it.clone(), false),
                Entry::Assurance(it) => all.join(it),
                Entry::Head(head) if !self.is_assured(volume) => has_old_gap = head.has_gap,
                Entry::Unreadable => has_unreadable = true,
                _ => {}
            }
        }
        let is_lost = has_old_gap || has_unreadable;
        let mut seen = Assurance { from: self.keep_from, is_lost, ..Assurance::default() };
        // If the pages that another has overtaken were stored, a bookmark says so.
        let unassured = self.pages.last_of_runs().filter(|it| !self.is_assured(it.volume));
        let ends = self.in_turn.last_of_runs().chain(unassured);
        ends.filter(|it| it.volume < before).for_each(|it| seen.need(it));
        // A docket has let earlier ones go for these pages, and more towers may have it than them.
        for (volume, entry) in self.kept().filter(|it| it.0 < before) {
            if let Entry::Docket(docket) = entry
                && let Some(number) = docket.first_unstored.checked_sub(1)
            {
                seen.need(PageId { volume, number });
            }
        }
        // A restore by 0.7.0 that found no diary kept no note of whether the words had been used.
        let first = self.pages.last_of_runs().next().map_or(0, |it| it.volume);
        if (1..before).contains(&first) && !self.is_assured(first) && !self.has_let_go() {
            seen.note_use_before(first);
        }
        all.join(&seen);
        all
    }

    pub fn last_unassured_volume(&self, before: u64) -> u64 {
        let volumes = self.pages.last_of_runs().map(|it| it.volume);
        volumes.filter(|&it| it < before && !self.is_assured(it)).max().unwrap_or(0)
    }

    /// Whether the last writer before this volume knew every channel that these words have had.
    pub fn names_all(&self, before: u64) -> bool {
        let earlier = self.kept().filter(|it| it.0 < before);
        let heads =
            earlier.filter_map(|it| if let Entry::Head(head) = it.1 { Some(head) } else { None });
        heads.last().is_some_and(|head| head.names_all)
    }

    /// The notes whose sale some page tells of, or whose money has come back.
    pub fn settled_notes(&self) -> impl Iterator<Item = PaymentHash> {
        self.kept().filter_map(|(volume, entry)| {
            let Entry::Payment(number, _, begun) = entry else { return None };
            let &Entry::Progress(_, progress) = self.get(volume, Subject::Progress(*number))?
            else {
                return None;
            };
            let note = begun.sent(progress).filter(|it| it.is_note())?;
            (note.purse().is_none() || note.has_failed()).then_some(note.face.hash)
        })
    }

    /// The price of each sale that has only its note's id, which a sale never keeps. A restore
    /// in place by 0.7.0 wrote those, and its file tells the order's id at its upgrade.
    pub fn renamed_sales(&self) -> impl Iterator<Item = Amount> {
        let (mut in_purses, mut sales) = (BTreeSet::new(), BTreeMap::new());
        for (volume, entry) in self.kept() {
            let Entry::Payment(.., Begun::Sent { id, face, purchase: Some(purchase), .. }) = entry
            else {
                continue;
            };
            match purchase.note.map(|it| it.place) {
                Some(NotePlace::Purse(_)) => _ = in_purses.insert((face.hash, *id)),
                Some(NotePlace::Sale(price)) if in_purses.contains(&(face.hash, *id)) => {
                    sales.entry(*id).or_insert((volume, price));
                }
                _ => {}
            }
        }
        sales.into_values().filter(|it| !self.is_assured(it.0)).map(|(_, price)| price)
    }

    /// Those with a channel that was not over for the volumes other than `own`, and its lowest index.
    pub fn open_relays(&self, own: Option<u64>) -> BTreeMap<RelayId, u32> {
        let open =
            self.channels_without(own).into_iter().filter(|it| it.stage != ChannelStage::Over);
        open.rev().map(|it| (it.channel.ticket.relay, it.index)).collect()
    }

    /// How far the volumes before this one have followed each channel that a relay may still have.
    pub fn last_states(&self, before: u64) -> BTreeMap<Tag, Told> {
        let mut states = BTreeMap::<_, Told>::new();
        for (volume, entry) in self.kept().filter(|it| it.0 < before) {
            let Entry::Channel(name, channel) = entry else { continue };
            let last = states.entry((name.1, channel.ticket.tag)).or_default();
            *last = match self.standing(volume, *name) {
                Some(Standing { stage: ChannelStage::Over, .. }) => {
                    Told { state: StateNumber::MAX, balance: 0 }
                }
                Some(it) => it.states.iter().map(BriefState::told).fold(*last, Ord::max),
                None => *last,
            };
        }
        let latest = states.into_iter().rev().take(KNOWN_CHANNELS);
        latest.map(|((_, tag), last)| (tag, last)).collect()
    }
}
