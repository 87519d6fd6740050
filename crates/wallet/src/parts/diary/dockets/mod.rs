//! Dockets: a payment is shown as *received* only once a claim's quorum of towers has one (R5).
//!
//! They are the pages of a second diary. A relay may never file one, so that diary can have gaps,
//! and each docket goes once the wallet's diary has its payments' ends.

pub(crate) mod filing;
pub(crate) mod shelf;

use serde::{Deserialize, Serialize};
use tallyfern_wire::sale::Slip;
use tallyfern_wire::{Amount, Height, Preimage, codec};

use crate::parts::diary::entry::{Begun, Progress, Step};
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

/// More than the rest of an entry takes.
const HEAD_BYTES: usize = 24;

impl DocketEntry {
    /// Splits `payments`, in order, so that each entry takes at most `most_bytes`, or has only one.
    pub fn split(payments: Vec<Docketed>, most_bytes: usize) -> Vec<Vec<Docketed>> {
        let (mut all, mut used) = (Vec::<Vec<_>>::new(), 0);
        for payment in payments {
            let bytes = codec::encode(&payment).len();
            match all.last_mut().filter(|_| used + bytes <= most_bytes) {
                Some(last) => last.push(payment),
                None => {
                    all.push(vec![payment]);
                    used = HEAD_BYTES;
                }
            }
            used += bytes;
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
