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

pub(crate) struct Filing {
    pub courier: Courier,
    open: BTreeMap<PageId, OpenDocket>,
    /// Towers have no room for dockets, so these are pages of the diary, which has room of its own.
    is_in_diary: bool,
}

struct OpenDocket {
    page: DiaryPage,
    /// Each with its number, as a later claim can have the same hash.
    payments: Vec<(u64, PaymentHash)>,
    /// Until the phone has all its verdicts, only the relay may file it.
    held: Option<Held>,
}

struct Held {
    request: u32,
    /// How many verdicts have come, and when the last did.
    heard: (usize, u64),
}

impl Default for Filing {
    fn default() -> Self {
        Self { courier: Courier::for_dockets(), open: BTreeMap::new(), is_in_diary: false }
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

    /// `held_as` is its request, if the relay has it.
    pub fn add(
        &mut self,
        page: DiaryPage,
        payments: Vec<(u64, PaymentHash)>,
        held_as: Option<u32>,
    ) {
        let held = held_as.map(|request| Held { request, heard: (0, 0) });
        self.open.insert(page.id, OpenDocket { page, payments, held });
        let held = self.open.values().rev().filter(|it| it.held.is_some());
        if let Some(forgotten) = held.map(|it| it.page.id).nth(MAX_DOCKETS) {
            self.take(forgotten);
        }
    }

    /// Gives its payments.
    pub fn take(&mut self, id: PageId) -> Vec<(u64, PaymentHash)> {
        self.courier.forget(id);
        self.open.remove(&id).map(|it| it.payments).unwrap_or_default()
    }

    /// Drops those that can show nothing. With its last verdict, a held one has until `answered_by_ms`.
    pub fn follow(&mut self, incoming: &IncomingPayments, now_ms: u64, answered_by_ms: u64) {
        let mut over = Vec::new();
        for OpenDocket { page, payments, held } in self.open.values_mut() {
            let claims = || {
                let same =
                    |&(number, hash): &_| incoming.numbered(&hash).filter(|it| it.0 == number);
                payments.iter().filter_map(same).map(|it| it.1)
            };
            if let Some(Held { request, heard }) = held {
                // One that has left the book may have been refunded, so the phone never files its docket.
                let count = claims().filter(|it| it.awaits_docket()).count();
                *heard = (count, if count > heard.0 { now_ms } else { heard.1 });
                if count == payments.len() {
                    self.courier.set_limit(*request, answered_by_ms);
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
