//! A hold that a phone has offered, for a payee or as a note.

use tallyfern_wire::backup::MAX_LABEL_BYTES;
use tallyfern_wire::payment::Face;
use tallyfern_wire::phone::{Offer, Rejection};
use tallyfern_wire::purse::{NoteOffer, NoteTerms};
use tallyfern_wire::{Amount, RelayId, ReleaseHash};

use super::Address;

pub(crate) struct Offered {
    pub face: Face,
    pub fee: Amount,
    pub release_hash: ReleaseHash,
    pub label: Vec<u8>,
    pub to: Destination,
    pub inquiry: Inquiry,
}

/// How an offer has waited for credit: its payee's relay's, or this relay's own to come back.
#[derive(Clone, Copy, Default)]
pub(crate) struct Inquiry {
    pub times: u32,
    /// The payee's relay has said no.
    pub refusal: Option<Rejection>,
    /// Or yes.
    pub is_allowed: bool,
    /// An earlier offer of its payer waits for credit to come back, and this one must not take its coins.
    pub is_behind: bool,
    /// Among those that wait.
    pub place: usize,
}

pub(crate) enum Destination {
    Payee(RelayId, Address),
    Purse(NoteTerms),
}

impl Offered {
    /// `None` for a note that may go to any.
    pub fn payees_relay(&self) -> Option<RelayId> {
        match &self.to {
            Destination::Payee(relay, _) => Some(*relay),
            Destination::Purse(terms) => terms.binding.map(|it| it.relay),
        }
    }

    pub fn is_within_limit(&self) -> bool {
        self.label.len() <= MAX_LABEL_BYTES
            && self.address().is_none_or(|it| it.notice.is_within_limit())
    }

    pub fn address(&self) -> Option<&Address> {
        let Destination::Payee(_, address) = &self.to else { return None };
        Some(address)
    }
}

impl From<Offer> for Offered {
    fn from(offer: Offer) -> Self {
        let Offer { face, fee, release_hash, payee_relay, notice, spare, bucket, label } = offer;
        let to = Destination::Payee(payee_relay, Address { bucket, notice, spare, key: None });
        Self { face, fee, release_hash, label, to, inquiry: Inquiry::default() }
    }
}

impl From<NoteOffer> for Offered {
    fn from(NoteOffer { face, fee, release_hash, terms, label }: NoteOffer) -> Self {
        Self {
            face,
            fee,
            release_hash,
            label,
            to: Destination::Purse(terms),
            inquiry: Inquiry::default(),
        }
    }
}
