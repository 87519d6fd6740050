//! What a restored wallet does not know, and how its diary tells the next restore of that.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallyfern_wire::diary::PageId;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::{Amount, PaymentHash, RelayId, StateNumber, Tag};

use super::assurance::{Assurance, Sighting};
use super::entry::{Entry, Subject};
use super::grants::Grants;
use super::reading::Reading;
use super::suspects::SuspectNotes;
use super::writer::{Haste, Print};
use super::{Diary, StoredDiary};
use crate::effects::Effects;
use crate::io::Event;
use crate::records::doubt::{Doubt, Doubts};
use crate::records::home::Home;
use crate::records::ids::{IdSet, OrderId};
use crate::records::outgoing::Outgoing;
use crate::records::trail::Trail;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Doubting {
    /// Only those that have ended.
    notes: SuspectNotes,
    grants: Grants,
    rewriting: Rewriting,
    has_warned: bool,
    /// 0.7.0 has restored the wallet, so only the history has the notes that ended since.
    has_unjudged_notes: bool,
    /// The debts that have moved into another channel, until towers have the page that says so.
    untold_debts: BTreeSet<PaymentHash>,
    /// The digests of each batch that towers may lack, by the number of its first payment.
    untold_batches: BTreeMap<u64, [u64; 2]>,
    /// With its channel.
    trail: Option<(Tag, Trail)>,
}

/// Writing all that the wallet knows again, as towers may have lost pages.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum Rewriting {
    #[default]
    None,
    Due,
    From(PageId),
}

impl Diary {
    /// Whether a restore has yet to hear from a quorum of some group.
    pub fn awaits_groups(&self) -> bool {
        self.reading.as_ref().is_some_and(|it| !it.is_for_close())
    }

    /// Whether a restore has taken in the towers' word on this channel.
    pub fn has_told_of(&self, home: &Home) -> bool {
        !self.awaits_groups() || self.proof.has_state_of(&home.ticket.tag)
    }

    /// Whether a restore has read pages that the wallet has yet to take in.
    pub fn has_unrecalled_pages(&self) -> bool {
        let reading = self.reading.as_ref().filter(|it| !it.is_for_close());
        reading.is_some_and(|it| !self.proof.has_read(it.pages()))
    }

    /// Whether every group and each relay with a channel has answered, and no page is missing.
    pub fn is_proved_whole(&self) -> bool {
        self.doubts(false).is_empty()
    }

    pub fn has_lost_pages(&self) -> bool {
        self.doubts(false).contains(&Doubt::LostPages)
    }

    /// `None` while towers are unread, or a relay that may have a later bookmark is silent.
    pub fn has_all_pages(&self) -> Option<bool> {
        let mut doubts = self.doubts(false);
        // A phone that wrote no page has lost none.
        doubts.retain(|&it| it != Doubt::NoDiary);
        (doubts.is_empty() || doubts.contains(&Doubt::LostPages)).then_some(doubts.is_empty())
    }

    /// Whether silent towers may know of a payment that the wallet lacks. See [`Self::doubts`].
    pub fn is_history_unread(&self, has_all_backups: bool) -> bool {
        self.awaits_groups() && self.doubts(has_all_backups).contains(&Doubt::UnreadTowers)
    }

    /// With `has_all_backups`, the relays' bookmarks stand in for the groups that are silent.
    pub fn doubts(&self, has_all_backups: bool) -> Vec<Doubt> {
        let mut doubts = self.proof.doubts();
        let is_proved = has_all_backups && self.proof.has_bookmark() && doubts.is_empty();
        if self.awaits_groups() && !is_proved {
            // The silent towers may have what seems lost.
            doubts.retain(|it| matches!(it, Doubt::SilentRelay(_)));
            doubts.push(Doubt::UnreadTowers);
        }
        doubts
    }

    /// Whether a restore would know in which channel this debt may have been repaid.
    pub fn has_debt(&self, hash: &PaymentHash) -> bool {
        !self.doubting.untold_debts.contains(hash)
    }

    /// That of this payment, or an earlier one.
    pub fn untold_batch(&self, number: u64) -> Option<[u64; 2]> {
        self.doubting.untold_batches.range(..=number).next_back().map(|it| *it.1)
    }

    /// Whether the chain may stand in for this relay's answer.
    pub fn may_excuse(&self, relay: RelayId) -> bool {
        !self.awaits_groups() && self.proof.may_excuse(relay)
    }

    pub fn is_outlived(&self, channel: &Tag) -> bool {
        !self.awaits_groups() && self.proof.is_outlived(channel)
    }

    pub fn suspect_notes(&self) -> &SuspectNotes {
        &self.doubting.notes
    }

    pub fn grants(&self) -> &Grants {
        &self.doubting.grants
    }

    pub fn upgrade_from_0_7(&mut self, is_restored: bool, silent: impl Iterator<Item = RelayId>) {
        self.proof.upgrade(self.writer.volume());
        // 0.7.0 told nothing by which to know an order that equals one of 0.6.2.
        self.writer.retell_ids();
        silent.for_each(|relay| self.proof.await_relay(relay));
        self.doubting.has_unjudged_notes = is_restored;
    }

    pub fn has_unjudged_notes(&self) -> bool {
        self.doubting.has_unjudged_notes
    }

    /// Call it before the reading begins. The file has open channels at `relays`.
    pub(super) fn begin_doubting(&mut self, relays: impl Iterator<Item = RelayId>) {
        let known_before = (!self.awaits_groups()).then(|| self.writer.first_unstored());
        self.end_volume();
        self.proof.begin_again(known_before, relays);
        (self.doubting.grants, self.doubting.has_warned) = Default::default();
    }

    pub(super) fn end_volume(&mut self) {
        // Some of its pages may never be stored now.
        if let Rewriting::From(_) = self.doubting.rewriting {
            self.doubting.rewriting = Rewriting::Due;
        }
        self.writer.stored_through().into_iter().for_each(|last| self.proof.end_volume(last));
    }
}

impl StoredDiary {
    pub fn grants_mut(&mut self) -> &mut Grants {
        &mut self.edit().doubting.grants
    }

    /// Pages of `own_volume` only repeat what this restore has learnt.
    pub fn weigh_reading(
        &mut self,
        reading: &Reading,
        own_volume: Option<u64>,
        directory: &Directory,
    ) {
        let names_all = reading.names_all(own_volume.unwrap_or(u64::MAX));
        let relays = directory.relays.iter().map(|it| it.id);
        let suspects = relays.filter(|&it| !names_all && !directory.status(it).has_ended());
        let diary = self.edit();
        diary.proof.on_diary(reading, own_volume, suspects);
        reading.settled_notes().for_each(|hash| diary.doubting.notes.clear(&hash));
        reading.renamed_sales().for_each(|price| diary.doubting.notes.add_sale(price));
    }

    pub fn follow_groups(&mut self, directory: &Directory) {
        if self.reading.as_ref().is_some_and(|it| it.has_stale_answers(directory)) {
            self.edit().reading.iter_mut().for_each(|it| it.ask_afresh(directory));
        }
    }

    pub fn weigh_backup(&mut self, relay: RelayId, bookmark: Option<PageId>, cut: Option<u32>) {
        let bookmark = bookmark.filter(|it| it.volume < self.writer.volume());
        self.edit().proof.on_backup(relay, bookmark, cut);
    }

    /// A relay has named a channel that is later than any that the wallet knows. It may be over.
    pub fn on_unknown_channel(&mut self) {
        let volume = self.writer.volume();
        self.edit().proof.on_use_before(volume);
    }

    /// For a signature on the update to `state`, which settles these payments.
    pub fn lay_trail(
        &mut self,
        tag: Tag,
        state: StateNumber,
        mut settled: Vec<(u64, PaymentHash)>,
    ) -> Trail {
        let is_stored = |number| self.writer.has_stored_payments(number);
        let is_told = |number| self.writer.print(Subject::Progress(number)).is_some();
        settled.retain(|&(number, _)| !(is_told(number) && is_stored(number)));
        let old =
            self.doubting.trail.clone().filter(|it| it.0 == tag).map(|it| it.1).unwrap_or_default();
        let trail = old.after(state, settled, is_stored);
        if trail != old {
            if trail.last_update() == state {
                self.edit().writer.note_trail();
            }
            self.edit().doubting.trail = (trail.last_update() > 0).then(|| (tag, trail.clone()));
        }
        trail
    }

    /// `sent` is the sum of the backup's payments, if those are all that no bookmark covers. It may
    /// lack a payment that `hidden_in` has held.
    pub fn compare_with_backup(
        &mut self,
        home: &Home,
        sent: Option<Amount>,
        hidden_in: StateNumber,
    ) {
        let state = home.channel.state();
        let sighting = Sighting {
            volume: self.writer.volume(),
            tag: home.ticket.tag,
            state: state.number,
            hidden_in,
            was_told: home.channel.exit().is_some(),
            worth: sent.map(|it| it.saturating_add(state.balances.guest)),
        };
        self.edit().proof.on_sighting(sighting);
    }

    /// The chain has this state of the channel, and neither the diary nor a backup has.
    pub fn weigh_hidden_state(&mut self, &Ticket { relay, tag, .. }: &Ticket, state: StateNumber) {
        let volume = self.writer.volume();
        let sighting =
            Sighting { volume, tag, state, hidden_in: state, was_told: false, worth: None };
        if self.proof.is_withheld_news(relay, &sighting) {
            self.edit().proof.on_sighting(sighting);
        }
    }

    pub fn judge_notes<'a>(&mut self, ended: impl Iterator<Item = &'a Outgoing>) {
        for note in ended {
            if self.doubting.notes.is_news(note) {
                self.edit().doubting.notes.judge(note);
            }
        }
    }

    pub fn on_notes_judged(&mut self) {
        self.edit().doubting.has_unjudged_notes = false;
    }

    /// The lost phone had a channel there of which no page tells.
    pub fn await_relay(&mut self, relay: RelayId) {
        if !self.proof.has_awaited(relay) {
            self.edit().proof.await_relay(relay);
        }
    }

    pub fn on_payout_spent(&mut self, channel: &Ticket) {
        self.edit().proof.on_payout_spent(channel.tag, channel.relay);
    }

    pub fn note_debt(&mut self, hash: PaymentHash) {
        self.edit().doubting.untold_debts.insert(hash);
    }

    pub fn on_debt_stored(&mut self, hash: &PaymentHash) {
        if !self.has_debt(hash) {
            self.edit().doubting.untold_debts.remove(hash);
        }
    }

    /// Call it before the turn notes any debt.
    pub fn follow_debts(&mut self) {
        let is_stored = self.writer.has_told_all() && self.writer.is_written();
        if is_stored && !self.doubting.untold_debts.is_empty() {
            self.edit().doubting.untold_debts.clear();
        }
    }

    /// Once in each restore.
    pub fn warn_of_doubts(&mut self) -> Option<Event> {
        let is_due = !self.doubting.has_warned && !self.awaits_groups();
        (is_due && !self.is_proved_whole()).then(|| {
            let doubts = Doubts::from_iter(self.doubts(false));
            self.edit().doubting.has_warned = true;
            Event::Delayed(format!(
                "{doubts}. So this wallet cannot tell which orders it has paid, and takes no new \
                 one until it can, or you allow that"
            ))
        })
    }

    /// Towers that have lost records have lost their pages of that time too.
    pub fn doubt_diary(&mut self) {
        self.edit().doubting.rewriting = Rewriting::Due;
    }

    pub fn tell_ids(&mut self, ids: IdSet) {
        self.edit().writer.tell(Entry::Ids(ids), None, Haste::Now);
    }

    pub fn tell_batch(&mut self, digests: [u64; 2], effects: &mut Effects) {
        let ids = IdSet::from_iter(digests.map(OrderId::Batch));
        effects.recall_ids(&ids);
        self.tell_ids(ids);
    }

    /// Its payments have numbers from `first` on.
    pub fn label_with_batch(&mut self, first: u64, digests: [u64; 2]) {
        self.edit().doubting.untold_batches.insert(first, digests);
    }

    /// Call it before any page is made. The history's lines have numbers below `next_number`.
    pub fn assure(&mut self, directory: &Directory, next_number: u64) {
        if self.writer.is_written() && !self.doubting.untold_batches.is_empty() {
            self.edit().doubting.untold_batches.clear();
        }
        let from = self.proof.complete_from();
        if !self.awaits_groups() {
            self.rewrite_if_due(directory, next_number);
        }
        let (kept, is_final) = (self.writer.keep_from(), !self.awaits_groups());
        if kept > self.proof.complete_from() {
            self.edit().proof.on_complete(kept);
        }
        let mut assurance = self.proof.assurance(is_final);
        let lacking_ids = |it: &Assurance| Assurance { used_before: Some(0), ..it.clone() };
        if self.doubting.rewriting == Rewriting::None && self.writer.has_untold_ids() {
            assurance = lacking_ids(&assurance);
        }
        let told = self.writer.print(Subject::Assurance);
        if self.writer.volume() == 0
            && told.is_none()
            && assurance == (Assurance { is_final, ..Default::default() })
        {
            return;
        }
        let print = Some(Print::of(&assurance));
        if told != print {
            let ends_doubt = self.proof.complete_from() > from
                || told == Some(Print::of(&lacking_ids(&assurance)));
            // A doubt needs no page before the next one, which could hide its cause.
            let haste = if ends_doubt { Haste::Soon } else { Haste::None };
            self.edit().writer.tell(Entry::Assurance(assurance.into()), print, haste);
        }
    }

    /// A phone cannot tell whether a group was removed before its pages were copied.
    fn rewrite_if_due(&mut self, directory: &Directory, next_number: u64) {
        let is_gone = |group| directory.group_status(group).is_retired();
        let is_due = match self.doubting.rewriting {
            Rewriting::None => self.proof.knows_lost_pages(),
            Rewriting::Due => true,
            Rewriting::From(_) => false,
        };
        if is_due || self.writer.has_used_group(is_gone) {
            let diary = self.edit();
            diary.doubting.rewriting = Rewriting::From(diary.writer.rewrite(next_number, is_gone));
        } else if let Rewriting::From(first) = self.doubting.rewriting
            && self.writer.has_retold_all()
        {
            let diary = self.edit();
            diary.doubting.rewriting = Rewriting::None;
            diary.proof.on_complete(first);
        }
    }
}
