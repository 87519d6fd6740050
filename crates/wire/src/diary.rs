//! A wallet's diary: sealed pages at its towers, from which its words bring back its channels,
//! payments and ids. Nothing in a page can be published, so an old one can forfeit nothing (R8).

mod key;
mod pages;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use serde::{Deserialize, Serialize};

pub use self::key::{DiaryKey, DiaryName, DiarySignature};
pub use self::pages::PageSet;
use crate::crypto::{DhKey, DhPublic, digest};
use crate::envelope::{PairKey, Subject};
use crate::tower::{RequestId, Ticket};
use crate::{Tag, codec};

/// Only a docket is so small, or a page from before 0.9.0.
pub const MIN_PAGE_BYTES: usize = 256;
/// It holds a single payment and its state. A larger page has a power of two of bytes, so a page's
/// size says little.
pub const USUAL_PAGE_BYTES: usize = 448;
pub const MAX_PAGE_BYTES: usize = 8 * 1024;
/// A tower's answer takes no further page once it is this long.
pub const MAX_READ_BYTES: u32 = 32 * 1024;
/// A reader names this many runs of the pages that it has. It is sent the others again.
pub const MAX_HELD_RUNS: usize = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PageId {
    /// Each restore begins a volume, with the number of its generation.
    pub volume: u64,
    pub number: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiaryPage {
    pub id: PageId,
    /// The writer's word that the pages before this one may go. No page goes without it.
    pub keep_from: PageId,
    #[serde(with = "serde_bytes")]
    pub sealed: Vec<u8>,
    signature: DiarySignature,
}

impl DiaryPage {
    pub fn new(diary: &DiaryKey, id: PageId, keep_from: PageId, sealed: Vec<u8>) -> Self {
        let signature = diary.sign(signed(id, keep_from, &sealed));
        Self { id, keep_from, sealed, signature }
    }

    #[must_use]
    pub fn is_of(&self, diary: &DiaryName) -> bool {
        let Self { id, keep_from, sealed, signature } = self;
        self.is_well_formed() && diary.verifies(signed(*id, *keep_from, sealed), signature)
    }

    #[must_use]
    pub fn is_well_formed(&self) -> bool {
        self.keep_from <= self.id
            && self.id.number < u32::MAX
            && (self.sealed.len() == USUAL_PAGE_BYTES || self.sealed.len().is_power_of_two())
            && (MIN_PAGE_BYTES..=MAX_PAGE_BYTES).contains(&self.sealed.len())
    }

    /// What a tower's answer about it attests.
    pub fn subject(&self) -> Subject {
        Subject::of_body(&codec::append(self, Vec::with_capacity(self.sealed.len() + 128)))
    }
}

fn signed(id: PageId, keep_from: PageId, sealed: &[u8]) -> [u8; 32] {
    digest("diary page", &[&codec::encode(&(id, keep_from)), sealed])
}

/// A page on its way to a tower. It needs no envelope, as it is sealed and signed already.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageUpload {
    /// Names the diary, and has signed each of its pages.
    pub diary: DiaryName,
    pub page: DiaryPage,
    /// One for each tower of the group. A tower that finds its own is spared the signature.
    pub marks: Vec<PageMark>,
}

/// Shows one tower that a page comes from its writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageMark([u8; 8]);

impl PageMark {
    pub fn new(pair_key: &PairKey, page: &Subject) -> Self {
        // No answer about a page has a share, so only the two ends ever know this one.
        Self(*pair_key.share(page).0.first_chunk().expect("a share is longer"))
    }
}

impl PageUpload {
    /// `subject` is the page's.
    #[must_use]
    pub fn is_marked_for(&self, pair_key: &PairKey, subject: &Subject) -> bool {
        let own = PageMark::new(pair_key, subject);
        self.marks.iter().any(|mark| verify_slices_are_equal(&mark.0, &own.0).is_ok())
    }
}

/// Shared by a diary's writer and one tower, from either end. `None` if `other` is of low order.
pub fn pair_key(own: &DhKey, other: &DhPublic, diary: &DiaryName) -> Option<PairKey> {
    PairKey::new(own, other, &tag(diary))
}

/// Gives the order in which a diary uses the groups of towers.
pub fn tag(diary: &DiaryName) -> Tag {
    Tag(*digest("diary tag", &[&diary.0]).first_chunk().expect("a hash is longer"))
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiaryRequest {
    /// It is answered as an upload is: `Good` once the page is on disk, whatever the chain says.
    Write {
        request: RequestId,
        /// Of any of the wallet's channels. It names the relay whose quota the diary uses.
        ticket: Ticket,
        /// As in an upload.
        is_earned: bool,
        upload: PageUpload,
    },
    /// Only from a phone. The answer is a frame with one `Excerpt`.
    Read { diary: DiaryName, proof: DiarySignature, wanted: Wanted, most_bytes: u32 },
}

/// What a diary can still count on at a tower, which says so with each page that it stores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Room {
    Bytes(u64),
    /// More than all the payments that a wallet can have open would take.
    #[default]
    Ample,
}

impl Room {
    const AMPLE_BYTES: u64 = 16 << 20;

    pub fn of(bytes: u64) -> Self {
        if bytes < Self::AMPLE_BYTES { Self::Bytes(bytes) } else { Self::Ample }
    }

    /// As an attestation has it. Towers before 0.10.0 always gave 0.
    pub fn to_count(self) -> u64 {
        match self {
            Self::Bytes(bytes) => bytes + 1,
            Self::Ample => 0,
        }
    }

    pub fn from_count(count: u64) -> Self {
        count.checked_sub(1).map_or(Self::Ample, Self::of)
    }
}

/// What the diary's key signs, so that nobody else can have this tower show its pages.
pub fn reading_digest(tower: &DhPublic) -> [u8; 32] {
    digest("diary reading", &[&tower.0])
}

/// The pages from `from` on, except those that are `held`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wanted {
    pub from: PageId,
    pub held: PageSet,
}

impl Wanted {
    pub fn new(from: PageId, held: &PageSet) -> Self {
        Self { from, held: held.runs_from(from, MAX_HELD_RUNS) }
    }
}

/// Some wanted pages, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excerpt {
    pub pages: Vec<DiaryPage>,
    /// The next that is wanted, if the tower has one.
    pub next: Option<PageId>,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::Secret;

    #[test]
    fn a_page_proves_its_diary_its_place_and_what_may_go() {
        let (key, at) = (DiaryKey::new(Secret([1; 32])), |number| PageId { volume: 0, number });
        let page = DiaryPage::new(&key, at(5), at(2), vec![7; MIN_PAGE_BYTES]);
        assert!(page.is_of(&key.name()));
        assert!(!page.is_of(&DiaryKey::new(Secret([2; 32])).name()));
        let forged = [
            DiaryPage { id: at(6), ..page.clone() },
            DiaryPage { keep_from: at(5), ..page.clone() },
            DiaryPage { sealed: vec![8; MIN_PAGE_BYTES], ..page },
            DiaryPage::new(&key, at(5), at(6), vec![7; MIN_PAGE_BYTES]),
            DiaryPage::new(&key, at(5), at(2), vec![7; MIN_PAGE_BYTES + 1]),
            DiaryPage::new(&key, at(5), at(2), vec![7; 2 * MAX_PAGE_BYTES]),
        ];
        assert!(forged.iter().all(|it| !it.is_of(&key.name())));
    }
}
