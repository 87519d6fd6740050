//! The dockets that are on their way to towers, for one spell of coverage.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::PaymentHash;
use tallyfern_wire::diary::{DiaryPage, PageId};
use tallyfern_wire::docket::MAX_DOCKETS;

use crate::parts::diary::courier::Courier;
use crate::parts::payee::IncomingPayments;
use crate::records::incoming::IncomingStage;

/// For one claim, and likewise of those that the phone sends by itself.
pub(crate) const AT_ONCE: usize = MAX_DOCKETS / 2;
/// How long a docket's verdicts may pause, before those that have come get a docket of their own.
const VERDICT_GAP_MS: u64 = 1000;
/// Many verdicts come in many frames, and share the dockets that follow the first.
const SEALING_GAP_MS: u64 = 50;
/// Towers that were slow over a claim get twice that long for its docket, up to this.
const LONGEST_WAIT_MS: u64 = 10_000;

/// A docket, and its payments. Each has its number, as a later claim can have the same hash.
pub(crate) type Sealed = (DiaryPage, Vec<(u64, PaymentHash)>);

pub(crate) struct Filing {
    pub courier: Courier,
    open: BTreeMap<PageId, OpenDocket>,
    /// Towers have no room for dockets, so these are pages of the diary, which has room of its own.
    is_in_diary: bool,
    next_sealing_ms: u64,
    /// Those of the last reveal that towers have yet to store, and the number of its last payment.
    heralds: (Vec<PageId>, u64),
}

struct OpenDocket {
    page: DiaryPage,
    payments: Vec<(u64, PaymentHash)>,
    /// Until the phone has all its verdicts, only the relay may file it.
    held: Option<Held>,
}

struct Held {
    request: u32,
    sent_ms: u64,
    /// How many verdicts have come, and when the last did.
    heard: (usize, u64),
}

impl Default for Filing {
    fn default() -> Self {
        Self {
            courier: Courier::for_dockets(),
            open: BTreeMap::new(),
            is_in_diary: false,
            next_sealing_ms: 0,
            heralds: Default::default(),
        }
    }
}

impl Filing {
    pub fn in_diary() -> Self {
        Self { is_in_diary: true, ..Self::default() }
    }

    pub fn is_in_diary(&self) -> bool {
        self.is_in_diary
    }

    pub fn open_ids(&self) -> impl Iterator<Item = PageId> {
        self.open.keys().copied()
    }

    pub fn next_sealing_ms(&self) -> u64 {
        self.next_sealing_ms
    }

    pub fn add_own(&mut self, (page, payments): Sealed, now_ms: u64) {
        self.open.insert(page.id, OpenDocket { page, payments, held: None });
        self.next_sealing_ms = now_ms + SEALING_GAP_MS;
    }

    pub fn add_held(&mut self, (page, payments): Sealed, request: u32, sent_ms: u64) {
        let held = Some(Held { request, sent_ms, heard: (0, 0) });
        self.open.insert(page.id, OpenDocket { page, payments, held });
        let held = self.open.values().rev().filter(|it| it.held.is_some());
        if let Some(forgotten) = held.map(|it| it.page.id).nth(MAX_DOCKETS) {
            self.take(forgotten);
        }
    }

    pub fn await_heralds(&mut self, pages: Vec<PageId>, last: u64) {
        let (earlier, _) = std::mem::replace(&mut self.heralds, (pages, last));
        earlier.into_iter().for_each(|it| self.courier.forget(it));
    }

    pub fn is_herald(&self, id: PageId) -> bool {
        self.heralds.0.contains(&id)
    }

    /// With the last of them, gives the number of their reveal's last payment.
    pub fn on_herald_stored(&mut self, id: PageId) -> Option<u64> {
        let (pages, last) = &mut self.heralds;
        pages.retain(|&it| it != id);
        pages.is_empty().then_some(*last)
    }

    /// Gives its payments.
    pub fn take(&mut self, id: PageId) -> Vec<(u64, PaymentHash)> {
        self.courier.forget(id);
        self.open.remove(&id).map(|it| it.payments).unwrap_or_default()
    }

    /// Each repeat of a reveal has left the relay a docket of the same payments, and it files those no sooner.
    pub fn on_dropped(&mut self, request: u32, now_ms: u64) {
        let Some(errand) = self.courier.errand(request).filter(|it| it.through.is_some()) else {
            return;
        };
        let payments = self.open.get(&errand.page).map(|it| &it.payments);
        let alike = self.open.values().filter(|it| Some(&it.payments) == payments);
        self.courier.on_dropped(&Vec::from_iter(alike.map(|it| it.page.id)), errand.group, now_ms);
    }

    /// Drops those that can show nothing. From its last verdict on, a held one has `patience_ms`.
    pub fn follow(&mut self, incoming: &IncomingPayments, now_ms: u64, patience_ms: u64) {
        let own = self.open.values().filter(|it| it.held.is_none());
        let mut firsts = BTreeSet::from_iter(own.map(|it| (it.payments[0].0, it.payments.len())));
        let mut over = Vec::new();
        for OpenDocket { page, payments, held } in self.open.values_mut() {
            let claims = || {
                let same =
                    |&(number, hash): &_| incoming.numbered(&hash).filter(|it| it.0 == number);
                payments.iter().filter_map(same).map(|it| it.1)
            };
            if let Some(Held { request, sent_ms, heard }) = held {
                // One that has left the book may have been refunded, so the phone never files its docket.
                let count = claims().filter(|it| it.awaits_docket()).count();
                *heard = (count, if count > heard.0 { now_ms } else { heard.1 });
                // Each repeat of a reveal has dockets too, and the phone sends only one of those.
                if count == payments.len() && firsts.insert((payments[0].0, count)) {
                    let wait_ms = (2 * now_ms.saturating_sub(*sent_ms)).min(LONGEST_WAIT_MS);
                    self.courier.set_limit(*request, now_ms + wait_ms.max(patience_ms));
                    *held = None;
                } else if self.courier.errand(*request).is_none() {
                    over.push(page.id);
                }
            }
            if !claims().any(|it| it.stage == IncomingStage::Pending) {
                over.push(page.id);
            }
        }
        over.into_iter().for_each(|id| _ = self.take(id));
        self.courier.follow_work(self.own().count() > 0);
    }

    fn own(&self) -> impl Iterator<Item = &DiaryPage> {
        self.open.values().filter(|it| it.held.is_none()).map(|it| &it.page)
    }

    pub fn free_places(&self) -> usize {
        AT_ONCE.saturating_sub(self.own().count())
    }

    /// The payments that need no further docket just now, and when that next changes by itself.
    pub fn covered(&self, now_ms: u64) -> (BTreeSet<u64>, Option<u64>) {
        let until_ms = |it: &OpenDocket| it.held.as_ref().map(|it| it.heard.1 + VERDICT_GAP_MS);
        let covering = self.open.values().filter(|it| until_ms(it).is_none_or(|ms| now_ms < ms));
        let numbers = covering.clone().flat_map(|it| &it.payments).map(|it| it.0).collect();
        (numbers, covering.filter_map(until_ms).min())
    }

    /// The phone's own that are not on their way.
    pub fn unsent(&self) -> Vec<DiaryPage> {
        self.own().filter(|it| !self.courier.is_carrying(it)).cloned().collect()
    }
}
