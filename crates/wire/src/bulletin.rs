//! A relay's word at the towers that a phone has revoked a state, for when no page says so (R8).
//!
//! An old image of the phone reads it before it publishes. It is the only page of a diary of its
//! own, so towers store, copy and show it as they do any other.

use crate::crypto::{Secret, digest};
use crate::diary::{DiaryKey, DiaryPage, PageId, PageUpload, USUAL_PAGE_BYTES};
use crate::{RevocationSecret, StateNumber};

/// For one channel.
pub struct BulletinKey(DiaryKey);

impl BulletinKey {
    /// From the phone's secret for state 0, which the relay has before it needs the key.
    pub fn new(first: &RevocationSecret) -> Self {
        Self(DiaryKey::new(Secret(first.0).derive("bulletin key", &[])))
    }

    pub fn diary(&self) -> &DiaryKey {
        &self.0
    }

    /// It replaces those of earlier states. `secret` is the phone's for `state`.
    pub fn bulletin(&self, state: StateNumber, secret: &RevocationSecret) -> PageUpload {
        let mut proof = proof_of(secret).to_vec();
        proof.resize(USUAL_PAGE_BYTES, 0);
        let page = DiaryPage::new(&self.0, place_of(state), place_of(state), proof);
        PageUpload { diary: self.0.name(), page, marks: Vec::new() }
    }
}

/// A phone marks each page of its own. One that sends this instead gains only its bulletin's place.
pub fn is_bulletin(PageUpload { page, marks, .. }: &PageUpload) -> bool {
    marks.is_empty() && page.keep_from == page.id && page.sealed.len() == USUAL_PAGE_BYTES
}

pub fn place_of(state: StateNumber) -> PageId {
    PageId { volume: state, number: 0 }
}

/// The state that `page` proves revoked. `secret_of` gives the phone's secret for a state, so nobody
/// can make up a bulletin, whoever has the key.
pub fn revoked_state(
    page: &DiaryPage,
    secret_of: impl FnOnce(StateNumber) -> Option<RevocationSecret>,
) -> Option<StateNumber> {
    let state = page.id.volume;
    page.sealed.starts_with(&proof_of(&secret_of(state)?)).then_some(state)
}

fn proof_of(secret: &RevocationSecret) -> [u8; 32] {
    digest("bulletin", &[&secret.0])
}
