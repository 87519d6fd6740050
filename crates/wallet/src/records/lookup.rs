//! Why a number cannot be paid.

use tallyfern_wire::name::Name;
use tallyfern_wire::number::{Number, NumberError};

/// They are written with the account. As many removed ones are remembered.
pub const MAX_CONTACTS: usize = 200;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LookupError {
    #[error(transparent)]
    Typed(#[from] NumberError),
    #[error("this network has no registrar of numbers, as of the last sync. Pay an invoice")]
    NoRegistrar,
    #[error("numbers cannot be checked just now: {0}. If this lasts with coverage, sync")]
    Unreachable(String),
    #[error("{0} is not registered")]
    Unlisted(Number),
    #[error(
        "this wallet has looked up as many numbers today as it may. Its operator can allow it more"
    )]
    OverLimit,
    #[error("{0} is no contact, so it can be paid only with coverage")]
    NoContact(Number),
    #[error("{0} is registered to \"{1}\", and not to the name that was given")]
    OtherName(Number, Name),
    #[error("a name can be checked only for a number")]
    NoNumber,
    #[error(
        "{number} now belongs to \"{now}\", and no longer to the wallet of your contact \"{was}\". If \
         you mean the new one, save the contact again"
    )]
    ChangedHands { number: Number, now: Name, was: Name },
    #[error(
        "{0} no longer belongs to that wallet of \"{1}\". Look it up, and save the contact again"
    )]
    Outdated(Number, Name),
    #[error("the key that vouched for {0} is not the registrar's any more: look it up again")]
    Revoked(Number),
    #[error("a wallet keeps up to {MAX_CONTACTS} contacts. Remove one first")]
    TooManyContacts,
}

impl LookupError {
    /// Whether the same call may succeed later.
    pub fn may_pass(&self) -> bool {
        matches!(self, Self::NoRegistrar | Self::Unreachable(_) | Self::OverLimit)
    }
}
