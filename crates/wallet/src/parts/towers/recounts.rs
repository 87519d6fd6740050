//! Asking each group that has the channel's records whether it still has them all.
//!
//! Every answer has a count. But new requests follow today's order of the groups, so they may never
//! come to a group that has the earlier records.

use std::collections::BTreeMap;

use tallyfern_wire::envelope::{Attestation, Finding, Subject};
use tallyfern_wire::{GroupId, TowerId};

use crate::timing::RECOUNT_MS;

/// For one channel and one spell of coverage.
#[derive(Default)]
pub(crate) struct Recounts {
    /// How many records each group's last request has expected, and when.
    asked: BTreeMap<GroupId, (u64, u64)>,
    open: Option<Recount>,
}

struct Recount {
    number: u32,
    group: GroupId,
    subject: Subject,
    until_ms: u64,
    records: u64,
    counts: BTreeMap<TowerId, u64>,
}

impl Recounts {
    /// For any request, as its answers are held to `records` too.
    pub fn note_asked(&mut self, group: GroupId, records: u64, now_ms: u64) {
        self.asked.insert(group, (records, now_ms));
    }

    pub fn is_due(&self, group: GroupId, records: u64, now_ms: u64) -> bool {
        let last = self.asked.get(&group);
        records > 0 && last.is_none_or(|&(held, ms)| held < records || ms + RECOUNT_MS <= now_ms)
    }

    pub fn begin(
        &mut self,
        (number, subject): (u32, Subject),
        (group, records): (GroupId, u64),
        [now_ms, until_ms]: [u64; 2],
    ) {
        self.note_asked(group, records, now_ms);
        let counts = BTreeMap::new();
        self.open = Some(Recount { number, group, subject, until_ms, records, counts });
    }

    /// The number and the time limit of the one that is awaited.
    pub fn awaited(&self) -> Option<(u32, u64)> {
        self.open.as_ref().map(|it| (it.number, it.until_ms))
    }

    pub fn give_up(&mut self, number: u32) {
        self.open.take_if(|it| it.number == number);
    }

    pub fn asked(&self, number: u32) -> Option<(GroupId, Subject)> {
        self.open.as_ref().filter(|it| it.number == number).map(|it| (it.group, it.subject))
    }

    /// For a genuine answer. Tells whether it completes a quorum of which no tower has all records.
    pub fn is_short_with(
        &mut self,
        (tower, answer): (TowerId, &Attestation),
        quorum: usize,
    ) -> bool {
        if let Some(open) = self.open.as_mut().filter(|_| answer.finding == Finding::Good) {
            open.counts.insert(tower, answer.penalties);
        }
        let over = self.open.take_if(|it| it.counts.len() >= quorum);
        over.is_some_and(|it| it.counts.values().all(|&count| count < it.records))
    }
}
