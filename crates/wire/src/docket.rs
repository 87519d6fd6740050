//! Dockets: what a payee leaves at three towers before it shows payments as *received* (R5).
//!
//! A docket is a page of a second diary, so towers store, copy and show it as they do any other.
//! The payee sends it right behind its reveal, and the relay files it once the verdicts are in.

use serde::{Deserialize, Serialize};

use crate::crypto::Secret;
use crate::diary::PageUpload;
use crate::envelope::ONLY_MESSAGE;
use crate::{GroupId, codec};

/// A relay keeps so many of a session's dockets. Half of them hold a full state's payments.
pub const MAX_DOCKETS: usize = 32;

/// Stands for the upload of a reveal that is not gated, as the phone has reached its towers by itself.
pub const NO_UPLOAD: u32 = 0;

/// Such a reveal's claim record is stored already, so its dockets need keep no secret.
pub const NO_GATE: Secret = Secret([0; 32]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Docket {
    /// Dockets have request numbers of their own.
    pub request: u32,
    pub group: GroupId,
    pub page: DocketPage,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DocketPage {
    /// The phone has heard the verdicts, or the page needs none. So the relay files it at once.
    Open(PageUpload),
    Gated(GatedPage),
}

/// It opens with the key of a gated reveal. So a docket at a tower proves that a quorum has the
/// claim record, and that the relay has called its payments delivered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatedPage {
    /// The request of the upload that has the reveal.
    pub upload: u32,
    /// The place of its first payment among the reveal's, and the place after its last.
    pub places: (u16, u16),
    #[serde(with = "serde_bytes")]
    sealed: Vec<u8>,
}

impl GatedPage {
    /// No two pages of one reveal may begin at the same place.
    pub fn seal(
        (upload, reveal_key): (u32, Secret),
        places: (u16, u16),
        page: &PageUpload,
    ) -> Self {
        let sealed = key(reveal_key, places).seal(ONLY_MESSAGE, &[], codec::encode(page));
        Self { upload, places, sealed }
    }

    pub fn open(&self, reveal_key: Secret) -> Option<PageUpload> {
        codec::decode(&key(reveal_key, self.places).open(ONLY_MESSAGE, &[], &self.sealed)?).ok()
    }

    pub fn sealed_bytes(&self) -> usize {
        self.sealed.len()
    }
}

fn key(reveal_key: Secret, (first, _): (u16, u16)) -> Secret {
    reveal_key.derive("docket key", &[&first.to_le_bytes()])
}
