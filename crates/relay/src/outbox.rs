//! The messages that one peer must get, whatever happens to the link.
//!
//! An errand only names a record, and the record says whether the message is still needed. So the
//! outbox is as durable as the records, and is rebuilt from them.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::payment::Face;
use tallyfern_wire::{Height, PaymentHash};

/// Unanswered errands on one link, so that a backlog does not bury new claims.
const WINDOW: usize = 1024;

/// In order of urgency.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Errand {
    Claimed,
    Verdict,
    Notice { crowded: bool },
}

#[derive(Default)]
pub(crate) struct Outbox {
    waiting: BTreeSet<(Errand, Height, PaymentHash)>,
    sent: BTreeMap<(Errand, PaymentHash), Height>,
}

impl Outbox {
    pub fn push(&mut self, errand: Errand, face: Face) {
        self.waiting.insert((errand, face.expiry, face.hash));
    }

    pub fn cancel(&mut self, errand: Errand, face: Face) {
        self.waiting.remove(&(errand, face.expiry, face.hash));
    }

    /// The most urgent errand, nearest expiry first. Call `done` when it is answered, or needless.
    pub fn next(&mut self) -> Option<(Errand, PaymentHash)> {
        let (errand, expiry, hash) =
            (self.sent.len() < WINDOW).then(|| self.waiting.pop_first())??;
        self.sent.insert((errand, hash), expiry);
        Some((errand, hash))
    }

    pub fn done(&mut self, errand: Errand, hash: PaymentHash) {
        self.sent.remove(&(errand, hash));
    }

    pub fn on_link_lost(&mut self) {
        let sent = std::mem::take(&mut self.sent).into_iter();
        self.waiting.extend(sent.map(|((errand, hash), expiry)| (errand, expiry, hash)));
    }
}
