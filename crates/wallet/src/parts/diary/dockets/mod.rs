//! Dockets: a payment is shown as *received* only once a claim's quorum of towers has one (R5).
//!
//! They are the pages of a second diary. A relay may never file one, so that diary can have gaps,
//! and each docket goes once the wallet's diary has its payments' ends.

pub(crate) mod filing;
pub(crate) mod herald;
pub(crate) mod shelf;

use serde::{Deserialize, Serialize};
use tallyfern_wire::diary::MAX_PAGE_BYTES;
use tallyfern_wire::sale::Slip;
use tallyfern_wire::{Amount, Height, Preimage, codec};

use crate::parts::diary::entry::{Begun, Progress, Step};
use crate::parts::diary::keys::MAX_ENTRY_BYTES;
use crate::records::home::Line;
use crate::records::incoming::{Incoming, IncomingStage, NO_STATE};

/// What a docket says: its payments are guarded, and their relay has called them delivered.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct DocketEntry {
    /// The diary's next page, in the docket's volume. A restore dates the docket by it.
    pub page: u32,
    /// Two towers had each page before this one, which may be why earlier dockets have gone.
    pub first_unstored: u32,
    pub began_s: u64,
    pub payments: Vec<Docketed>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Docketed {
    pub number: u64,
    /// `None` where towers are short of room, and a page has them.
    pub terms: Option<Terms>,
}

/// All that a line of the history needs, as the payment may be on no page.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Terms {
    pub line: Line,
    preimage: Preimage,
    pub amount: Amount,
    expiry: Height,
    memo: String,
    slip: Slip,
}

/// More than a page takes beside its payments.
const HEAD_BYTES: usize = MAX_PAGE_BYTES - MAX_ENTRY_BYTES + 24;
/// A smaller page would save less padding than its signature and its answers take.
const LEAST_SPLIT_BYTES: usize = 1024;

impl DocketEntry {
    /// Splits `payments`, in order, into those of each page. A page is padded to a power of two, so
    /// for a link that `is_slow` each is the largest that the rest can fill.
    pub fn split(payments: Vec<Docketed>, is_slow: bool) -> Vec<Vec<Docketed>> {
        let sizes = Vec::from_iter(payments.iter().map(|it| codec::encode(it).len()));
        let (mut all, mut left, mut free) = (Vec::<Vec<_>>::new(), sizes.iter().sum::<usize>(), 0);
        for (payment, bytes) in payments.into_iter().zip(sizes) {
            if bytes > free {
                let filled = if is_slow { 1 << (left + HEAD_BYTES).ilog2() } else { usize::MAX };
                free = filled.clamp(LEAST_SPLIT_BYTES, MAX_PAGE_BYTES) - HEAD_BYTES;
                all.push(Vec::new());
            }
            all.last_mut().expect("the first has begun one").push(payment);
            (left, free) = (left - bytes, free.saturating_sub(bytes));
        }
        all
    }

    /// One for each of its payments.
    pub fn into_singles(self) -> impl Iterator<Item = Self> {
        let Self { page, first_unstored, began_s, payments } = self;
        payments.into_iter().map(move |it| Self {
            page,
            first_unstored,
            began_s,
            payments: vec![it],
        })
    }
}

impl Terms {
    pub fn of(got: &Incoming) -> Self {
        let (amount, expiry) = (got.face.amount, got.face.expiry);
        let (memo, slip) = (got.memo.clone(), got.slip.clone());
        Self { line: got.line, preimage: got.preimage, amount, expiry, memo, slip }
    }

    /// A payment that is received needs no refund token.
    pub fn begun(&self) -> Begun {
        let Self { preimage, amount, expiry, .. } = *self;
        let (memo, slip) = (self.memo.clone(), self.slip.clone());
        Begun::Claimed { preimage, amount, expiry, memo, refund_hash: None, slip }
    }
}

/// It stays open until its channel's close, so that the restored wallet's diary tells of it.
pub(crate) fn docketed_progress(line: Line) -> Progress {
    let step = Step::Claimed {
        stage: IncomingStage::Received,
        settled: false,
        guarded: true,
        delivered: true,
        known_to_relay: true,
        paid_from: Some(NO_STATE),
    };
    Progress { line, is_open: true, step }
}
