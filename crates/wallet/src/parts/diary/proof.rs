//! Whether a restore has found all that the lost phone did.
//!
//! Each offered payment is at its relay or on a stored page. A relay forgets one only with a
//! bookmark for its page, and each volume says where the one before it ends. So a restore needs
//! every page up to those, and the backup of each relay that has an open channel.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallyfern_wire::diary::{PageId, PageSet};
use tallyfern_wire::{RelayId, StateNumber, Tag, upgrade};

use crate::parts::diary::assurance::{Assurance, Sighting, Told};
use crate::parts::diary::reading::Reading;
use crate::records::doubt::Doubt;

/// So that an assurance fits a page.
const MAX_SIGHTINGS: usize = 32;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Proof {
    /// The diary's last state of each recent channel. `None` until it has been read.
    told: Option<BTreeMap<Tag, Told>>,
    /// Only 0.7.0 filled this and the next, which [`Self::upgrade`] empties.
    old_backups: BTreeMap<Tag, (StateNumber, bool)>,
    old_verdict: u8,
    #[serde(with = "upgrade::added_since_0_7")]
    evidence: Evidence,
}

#[derive(Default, Serialize, Deserialize)]
struct Evidence {
    /// From the relays, and from this file's earlier restores.
    own: Assurance,
    /// From the pages that the wallet has taken in.
    found: Assurance,
    read: PageSet,
    /// Where this file's earlier volumes end. Only another file needs those pages.
    written: Assurance,
    /// The file has all that the pages before this one say.
    known_before: PageId,
    answered: BTreeSet<RelayId>,
    /// The lost phone has spent what these channels paid out, perhaps on another.
    outlived: BTreeMap<Tag, RelayId>,
    /// The lowest index of a channel that the diary has open at each relay.
    open: BTreeMap<RelayId, u32>,
    /// The highest index of a channel whose payments each relay has not all given.
    cuts: BTreeMap<RelayId, u32>,
    last_bookmark: Option<PageId>,
    /// The last volume that 0.7.0 may have written, whose relays forgot payments with no bookmark.
    unmarked_volume: u64,
}

impl Proof {
    /// For a record that 0.7.0 stored while it wrote `volume`.
    pub fn upgrade(&mut self, volume: u64) {
        const FOUND_GAP: u8 = 1;
        let own = &mut self.evidence.own;
        own.is_lost |= std::mem::take(&mut self.old_verdict) == FOUND_GAP;
        // Its restore found no diary, and kept no note of whether the words had been used.
        if self.told.as_ref().is_some_and(BTreeMap::is_empty) {
            own.note_use_before(volume);
        }
        for (tag, (state, was_told)) in std::mem::take(&mut self.old_backups) {
            own.ahead.insert(Sighting { volume, tag, state, hidden_in: 0, was_told, worth: None });
        }
    }

    /// For a file that is restored. It has taken in every page before `known_before`, if it has
    /// found them all. Its doubts stay until evidence clears them.
    pub fn begin_again(
        &mut self,
        known_before: Option<PageId>,
        relays: impl Iterator<Item = RelayId>,
    ) {
        let known_before = known_before.filter(|_| !self.lacks_pages());
        let known_before = known_before.unwrap_or(self.evidence.known_before);
        let mut own = self.assurance(false);
        own.silent.extend(relays);
        let evidence = Evidence { own, known_before, ..Evidence::default() };
        *self = Self { evidence, ..Self::default() };
    }

    /// Pages of `own_volume` only repeat what this restore has learnt. `suspects` may have a channel
    /// that the diary does not name.
    pub fn on_diary(
        &mut self,
        reading: &Reading,
        own_volume: Option<u64>,
        suspects: impl Iterator<Item = RelayId>,
    ) {
        let (before, evidence) = (own_volume.unwrap_or(u64::MAX), &mut self.evidence);
        evidence.found = reading.assurance(before);
        evidence.open = reading.open_relays(own_volume);
        evidence.found.silent.extend(evidence.open.keys().copied().chain(suspects));
        for ahead in [&mut evidence.found.ahead, &mut evidence.own.ahead] {
            let is_open = |it: &Sighting| it.shortfall(&reading.last_states(it.volume)).is_some();
            ahead.retain(|it| it.volume >= before || is_open(it));
        }
        evidence.read = reading.pages().clone();
        evidence.unmarked_volume = reading.last_unassured_volume(before);
        self.told = Some(reading.last_states(before));
    }

    pub fn on_backup(&mut self, relay: RelayId, bookmark: Option<PageId>, cut: Option<u32>) {
        let evidence = &mut self.evidence;
        evidence.cuts.extend(cut.map(|index| (relay, index)));
        evidence.answered.insert(relay);
        evidence.last_bookmark = evidence.last_bookmark.max(bookmark);
        bookmark.into_iter().for_each(|page| evidence.own.need(page));
    }

    /// It may have payments that no page has, unless it has answered.
    pub fn await_relay(&mut self, relay: RelayId) {
        self.evidence.own.silent.insert(relay);
    }

    /// Whether `relay` has answered without it, and it has yet to be weighed.
    pub fn is_withheld_news(&self, relay: RelayId, channel: &Sighting) -> bool {
        self.evidence.answered.contains(&relay) && !self.evidence.own.ahead.contains(channel)
    }

    pub fn on_payout_spent(&mut self, channel: Tag, relay: RelayId) {
        self.evidence.outlived.insert(channel, relay);
    }

    /// Whether its payout is spent, though the diary has it open.
    pub fn is_outlived(&self, channel: &Tag) -> bool {
        let told = self.told.as_ref().and_then(|it| it.get(channel));
        self.evidence.outlived.contains_key(channel)
            && told.is_some_and(|it| it.state < StateNumber::MAX)
    }

    pub fn has_state_of(&self, channel: &Tag) -> bool {
        self.told.as_ref().is_some_and(|it| it.contains_key(channel))
    }

    pub fn has_awaited(&self, relay: RelayId) -> bool {
        self.evidence.own.silent.contains(&relay)
    }

    pub fn may_excuse(&self, relay: RelayId) -> bool {
        !self.evidence.answered.contains(&relay)
            && self.evidence.outlived.values().all(|&it| it != relay)
    }

    pub fn on_sighting(&mut self, channel: Sighting) {
        self.on_use_before(channel.volume);
        self.evidence.own.ahead.insert(channel);
    }

    /// A relay has shown a use of the words that the file does not know.
    pub fn on_use_before(&mut self, volume: u64) {
        self.evidence.own.note_use_before(volume);
    }

    /// This file goes on in another volume.
    pub fn end_volume(&mut self, last: PageId) {
        self.evidence.written.need(last);
    }

    /// The pages since `from` have all that this file knows, so no restore looks for earlier ones.
    pub fn on_complete(&mut self, from: PageId) {
        self.evidence.own.is_lost |= self.lacks_pages();
        self.evidence.own.from = from.max(self.evidence.own.from);
    }

    pub fn has_read(&self, pages: &PageSet) -> bool {
        self.evidence.read == *pages
    }

    pub fn complete_from(&self) -> PageId {
        self.evidence.own.from
    }

    fn all(&self) -> Assurance {
        let mut all = self.evidence.own.clone();
        all.join(&self.evidence.found);
        all.silent.retain(|relay| !self.evidence.answered.contains(relay));
        let is_cut = |(relay, index)| self.evidence.cuts.get(relay) >= Some(index);
        all.is_lost |= self.evidence.open.iter().any(is_cut);
        let read = &self.evidence.read;
        all.used_before.take_if(|&mut volume| read.last_of_runs().any(|it| it.volume < volume));
        all
    }

    fn lacks_pages(&self) -> bool {
        self.all().lacks_pages(&self.evidence.read, self.evidence.known_before)
    }

    /// Whether the towers lack pages whose contents this file has.
    pub fn knows_lost_pages(&self) -> bool {
        !self.lacks_pages() && self.all().lacks_pages(&self.evidence.read, PageId::default())
    }

    /// Whether the diary has been taken in, and a relay has told how far it must go.
    pub fn has_bookmark(&self) -> bool {
        let Evidence { last_bookmark, unmarked_volume, .. } = self.evidence;
        self.told.is_some() && last_bookmark.is_some_and(|it| it.volume >= unmarked_volume)
    }

    /// Each with the sum that is missing. Those of earlier restores were judged as the diary came.
    fn unexplained(&self, all: &Assurance) -> impl Iterator<Item = (Sighting, u64)> {
        let last_read = self.evidence.found.ends.keys().last().copied();
        all.ahead.iter().filter_map(move |&it| match &self.told {
            Some(told) if Some(it.volume) > last_read => {
                let it = Sighting { worth: it.worth.filter(|_| self.has_bookmark()), ..it };
                Some((it, it.shortfall(told)?))
            }
            _ => Some((it, 0)),
        })
    }

    /// For this file's own volume. It `is_final` once every group has answered.
    pub fn assurance(&self, is_final: bool) -> Assurance {
        let mut all = self.all();
        // A file that has never read a diary has nothing to compare a backup with.
        let ahead = self.unexplained(&all).filter(|_| self.told.is_some() || !is_final);
        let ahead = Vec::from_iter(ahead.map(|(it, _)| it));
        all.is_lost |= ahead.len() > MAX_SIGHTINGS;
        all.ahead = ahead.into_iter().take(MAX_SIGHTINGS).collect();
        all.join(&self.evidence.written);
        Assurance { is_final, ..all }
    }

    /// As far as the diary has been taken in.
    pub fn doubts(&self) -> Vec<Doubt> {
        let all = self.all();
        let mut doubts = Vec::from_iter(all.silent.iter().copied().map(Doubt::SilentRelay));
        let sums = self.unexplained(&all).filter(|_| self.told.is_some()).map(|(_, sum)| sum);
        let sum = sums.reduce(u64::saturating_add);
        if all.is_lost || sum.is_some() || (self.told.is_some() && self.lacks_pages()) {
            doubts.push(Doubt::LostPages);
        } else if self.told.is_some() && all.used_before.is_some() {
            doubts.push(Doubt::NoDiary);
        }
        doubts.extend(sum.filter(|&it| it > 0).map(Doubt::Unexplained));
        doubts
    }
}
