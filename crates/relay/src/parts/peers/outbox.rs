//! The messages that one peer must get, whatever happens to the link.
//!
//! An errand only names a record, and the record says whether the message is still needed. So the
//! outbox is as durable as the records, and is rebuilt from them.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tallyfern_wire::forwarding::Bucket;
use tallyfern_wire::payment::Face;
use tallyfern_wire::{Height, PaymentHash};

/// Unanswered errands on one link, so that a backlog does not bury new claims.
const WINDOW: usize = 1024;

/// In order of urgency.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Errand {
    Claimed,
    Verdict,
    Refund,
    Decline,
    Notice { crowded: bool },
}

#[derive(Default)]
pub(crate) struct Outbox {
    waiting: BTreeSet<(Errand, Height, PaymentHash)>,
    sent: BTreeMap<(Errand, PaymentHash), Sent>,
    /// The notices that have met a full mailbox. No queue is empty.
    put_off: BTreeMap<Bucket, VecDeque<PaymentHash>>,
}

struct Sent {
    expiry: Height,
    /// Each notice gets its own answer, in order. For the other errands, one answer does for all.
    answers_due: usize,
}

impl Outbox {
    pub fn push(&mut self, errand: Errand, face: Face) {
        self.waiting.insert((errand, face.expiry, face.hash));
    }

    pub fn cancel(&mut self, errand: Errand, face: Face) {
        self.waiting.remove(&(errand, face.expiry, face.hash));
    }

    /// Whether it is yet to be sent, or an answer to it is yet to come.
    pub fn has(&self, errand: Errand, face: Face) -> bool {
        self.waiting.contains(&(errand, face.expiry, face.hash))
            || self.sent.contains_key(&(errand, face.hash))
    }

    /// The most urgent errand, nearest expiry first. Call `done` when it is answered, or needless.
    pub fn next(&mut self) -> Option<(Errand, PaymentHash)> {
        let (errand, expiry, hash) =
            (self.sent.len() < WINDOW).then(|| self.waiting.pop_first())??;
        let earlier = self.sent.get(&(errand, hash)).map_or(0, |it| it.answers_due);
        let answers_due = if matches!(errand, Errand::Notice { .. }) { earlier + 1 } else { 1 };
        self.sent.insert((errand, hash), Sent { expiry, answers_due });
        Some((errand, hash))
    }

    pub fn done(&mut self, errand: Errand, hash: PaymentHash) {
        if let Entry::Occupied(mut sent) = self.sent.entry((errand, hash)) {
            sent.get_mut().answers_due -= 1;
            if sent.get().answers_due == 0 {
                sent.remove();
            }
        }
    }

    pub fn put_off(&mut self, bucket: Bucket, hash: PaymentHash) {
        self.put_off.entry(bucket).or_default().push_back(hash);
    }

    pub fn has_put_off(&self) -> bool {
        !self.put_off.is_empty()
    }

    pub fn put_off_buckets(&self) -> Vec<Bucket> {
        self.put_off.keys().copied().collect()
    }

    pub fn take_put_off(&mut self, bucket: Bucket) -> Option<PaymentHash> {
        let queue = self.put_off.get_mut(&bucket)?;
        let hash = queue.pop_front();
        queue.is_empty().then(|| self.put_off.remove(&bucket));
        hash
    }

    pub fn is_all_sent(&self) -> bool {
        self.waiting.is_empty()
    }

    /// A claim does not count, as its answer may wait for the chain.
    pub fn is_owed_an_answer(&self) -> bool {
        self.sent.last_key_value().is_some_and(|((errand, _), _)| *errand != Errand::Claimed)
    }

    pub fn on_link_lost(&mut self) {
        let sent = std::mem::take(&mut self.sent).into_iter();
        self.waiting.extend(sent.map(|((errand, hash), it)| (errand, it.expiry, hash)));
    }
}
