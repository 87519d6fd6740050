//! The lines of the history that the pages of all volumes add up to.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;
use tallyfern_wire::{PaymentHash, Tag};

use super::{Place, Reading};
use crate::parts::diary::dockets::docketed_progress;
use crate::parts::diary::entry::{Begun, ChannelStage, Entry, Progress, Step, Subject};
use crate::records::accepted::Accepted;
use crate::records::home::Line;
use crate::records::incoming::IncomingStage;
use crate::records::joining::Reach;
use crate::records::payment::Payment;
use crate::records::revision::Revision;
use crate::records::transfer::{Transfer, TransferStatus};

pub(crate) struct Dating<'a> {
    pub began_s: u64,
    /// Oldest first.
    pub revisions: Vec<&'a Revision>,
}

impl Dating<'_> {
    /// That is after it began if its writer's clock was behind.
    pub fn shown_from_ms(&self) -> u64 {
        let put_off = self.revisions.first().filter(|it| !it.old.is_shown());
        put_off.map_or(self.began_s.saturating_mul(1000), |it| it.revised_ms)
    }
}

pub(crate) struct RecalledPayment<'a> {
    /// Its number is only its place among the diary's entries.
    pub payment: Payment,
    /// The one whose writer has named its channel's line.
    pub volume: u64,
    pub dating: Dating<'a>,
    /// Only a docket says that it is received. Its phone may have been lost before it showed that.
    pub is_docketed: bool,
    /// Its place in the history, likewise.
    first: u64,
    /// The last volume that has told of this claim's end.
    ended_in: Option<u64>,
}

pub(crate) struct RecalledTransfer<'a> {
    pub transfer: Transfer,
    /// The channel whose close it is.
    pub closed: Option<Tag>,
    pub place: Place,
    /// The first source of a withdrawal that is made.
    pub spent: Option<OutPoint>,
    pub dating: Dating<'a>,
}

impl RecalledPayment<'_> {
    fn join(&mut self, later: Self) {
        let mut joined = self.payment.join(&later.payment);
        joined.take_ticket(self.payment.ticket().or(later.payment.ticket()));
        let had_end = self.payment.reach() == joined.reach() && joined.reach() != Reach::Locked;
        // A writer that lacked a note's sale counted it only from its delivery.
        match (self.payment.lacks_sale(), later.payment.lacks_sale()) {
            (true, false) => (self.dating, self.first) = (later.dating, later.first),
            (false, true) => {}
            _ if had_end => {}
            _ => self.dating.revisions.extend(later.dating.revisions),
        }
        if joined.number == later.payment.number {
            self.volume = later.volume;
        }
        if joined.reach() == later.payment.reach() {
            self.ended_in = later.ended_in;
            self.is_docketed = later.is_docketed;
        }
        self.payment = joined;
    }
}

impl Reading {
    fn dating(&self, (volume, number): Place, began_s: u64) -> Dating<'_> {
        let at = |revised_ms| (volume, Subject::Revision(number, revised_ms));
        let all = self.entries.range(at(0)..=at(u64::MAX)).map(|(_, (_, entry))| entry);
        let all = all.filter_map(|it| if let Entry::Revision(it) = it { Some(it) } else { None });
        Dating { began_s, revisions: all.collect() }
    }

    fn progress(&self, (volume, number): Place) -> Option<Progress> {
        let &Entry::Progress(_, progress) = self.get(volume, Subject::Progress(number))? else {
            return None;
        };
        let at = |first| (volume, Subject::Delivered(first));
        Some(match self.entries.range(at(0)..=at(number)).next_back() {
            Some((_, (_, Entry::Delivered(run)))) if run.has(number) => run.advance(progress),
            _ => progress,
        })
    }

    /// The terms in an entry, unless another entry has them too.
    fn terms_in<'a>(&self, volume: u64, entry: &'a Entry) -> Option<(u64, u64, Cow<'a, Begun>)> {
        match *entry {
            Entry::Payment(number, began_s, ref begun) => {
                Some((number, began_s, Cow::Borrowed(begun)))
            }
            Entry::Docket(ref docket) => {
                let got = docket.payments.first()?;
                let is_alone = self.get(volume, Subject::Payment(got.number)).is_none();
                let terms = got.terms.as_ref().filter(|_| is_alone)?;
                Some((got.number, docket.began_s, Cow::Owned(terms.begun())))
            }
            _ => None,
        }
    }

    /// The payments that some volume has as refunded. A relay that lies can file a docket after that.
    fn refunded(&self) -> BTreeSet<PaymentHash> {
        let refunded = self.kept().filter_map(|(volume, entry)| {
            let Entry::Payment(number, _, begun) = entry else { return None };
            let progress = self.progress((volume, *number))?;
            let is_debt = |it| {
                matches!(it, Step::Claimed { stage: IncomingStage::Lapsed, settled: true, .. })
            };
            is_debt(progress.step).then(|| begun.face().hash)
        });
        refunded.collect()
    }

    /// What a docket says of a payment of which its volume has no end.
    fn docketed(&self, place: Place) -> Option<Progress> {
        let Entry::Docket(docket) = self.get(place.0, Subject::Docket(place.1))? else {
            return None;
        };
        let line = match self.progress(place) {
            Some(told) => Some(told.line).filter(|_| !told.step.is_proved()),
            None => docket.payments.first()?.terms.as_ref().map(|it| it.line),
        };
        line.map(docketed_progress)
    }

    fn names_line(&self, volume: u64, line: Line) -> bool {
        let at = |index| (volume, Subject::Channel((line, index)));
        self.entries.range(at(0)..=at(u32::MAX)).next().is_some()
    }

    /// The channel in which a volume's writer last counted the states of that line.
    pub fn funded_index(&self, volume: u64, line: Line) -> Option<u32> {
        let at = |index| (volume, Subject::Standing((line, index)));
        self.entries.range(at(0)..=at(u32::MAX)).rev().find_map(|(_, (_, entry))| match entry {
            Entry::Standing((_, index), it) if it.stage == ChannelStage::Funded => Some(*index),
            _ => None,
        })
    }

    /// Oldest first, each with its place. Several entries that tell of one are joined. The wallet's
    /// `own` volume only repeats what it has.
    pub fn payments_before(&self, own: Option<u64>) -> Vec<(Place, RecalledPayment<'_>)> {
        let (mut all, mut places) = (BTreeMap::<_, Vec<RecalledPayment>>::new(), Vec::new());
        let refunded = self.refunded();
        for (volume, entry) in self.kept().filter(|it| own.is_none_or(|own| it.0 < own)) {
            let Some((number, began_s, begun)) = self.terms_in(volume, entry) else { continue };
            let docketed = self.docketed((volume, number));
            let docketed = docketed.filter(|_| !refunded.contains(&begun.face().hash));
            let Some(progress) = docketed.or(self.progress((volume, number))) else { continue };
            let first = places.len() as u64;
            let Some(mut payment) = begun.payment(first, progress) else { continue };
            if let Some(Entry::Ticket(_, ticket)) = self.get(volume, Subject::Ticket(number)) {
                payment.take_ticket(Some(ticket));
            }
            places.push((volume, number));
            let lines = all.entry(payment.key()).or_default();
            // Its page has overtaken the one that names its channel. So its relay still has it.
            if payment.reach() <= Reach::Locked
                && payment.open
                && !self.names_line(volume, progress.line)
            {
                continue;
            }
            let open = lines.iter().enumerate().filter(|(_, it)| it.ended_in != Some(volume));
            let open = open.map(|(at, it)| (at, &it.payment));
            let at = payment.place_among(open.filter(|(_, it)| it.may_become(&payment)));
            let (dating, ended_in) =
                (self.dating((volume, number), began_s), payment.ends_claim().then_some(volume));
            let is_docketed = docketed.is_some();
            let told = RecalledPayment { payment, volume, dating, is_docketed, first, ended_in };
            match at {
                Some(at) => lines[at].join(told),
                None => lines.push(told),
            }
        }
        let all = all.into_values().flatten().map(|it| (places[it.first as usize], it));
        let mut all = Vec::from_iter(all);
        all.sort_by_key(|(place, _)| *place);
        all
    }

    /// The tickets that were accepted. One that any writer has ended is `None`.
    pub fn awaited(&self) -> BTreeMap<PaymentHash, Option<Accepted>> {
        let mut all = BTreeMap::new();
        for (_, entry) in self.kept() {
            let Entry::Awaited(hash, told) = entry else { continue };
            all.entry(*hash)
                .or_insert_with(|| told.as_deref().cloned())
                .take_if(|_| told.is_none());
        }
        all
    }

    /// Oldest first. Every entry is given, as the books join them.
    pub fn transfers(&self) -> impl Iterator<Item = RecalledTransfer<'_>> {
        self.kept().filter_map(|(volume, entry)| {
            let &Entry::Transfer(began_s, transfer, closed) = entry else { return None };
            let place = (volume, transfer.number);
            let spent = match (transfer.status, self.get(volume, Subject::Sources(place.1))) {
                (TransferStatus::Withdrawn, Some(Entry::Sources(_, coins))) => {
                    coins.first().map(|it| it.outpoint)
                }
                _ => None,
            };
            Some(RecalledTransfer {
                transfer,
                closed,
                place,
                spent,
                dating: self.dating(place, began_s),
            })
        })
    }
}
