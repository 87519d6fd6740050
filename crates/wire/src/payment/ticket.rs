//! A ticket: the payer's proof that a payment is held, which its payee checks with no coverage.
//!
//! The payee seals the notice again from what the ticket says. If the relay's promise covers the result,
//! the letter that waits is one that this payee can collect.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::{Face, Note, Notice, PaymentSecret};
use crate::crypto::{DhKey, DhPublic, Secret};
use crate::directory::Directory;
use crate::envelope::ONLY_MESSAGE;
use crate::forwarding::Bucket;
use crate::phone::{Promise, Promised};
use crate::sale::Slip;
use crate::text::{NoCode, read_bytes, write_code};
use crate::{Amount, Height, RelayId, codec};

const PREFIX: &str = "tallyticket";
const VERSION: u8 = 1;

/// All of it is sealed to the payee, so a photograph shows no amount, hash or secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaymentTicket {
    ephemeral: DhPublic,
    #[serde(with = "serde_bytes")]
    sealed: Vec<u8>,
}

/// The note follows it.
#[derive(Serialize, Deserialize)]
pub struct TicketTerms {
    pub ephemeral: Secret,
    pub amount: Amount,
    pub expiry: Height,
    /// The relay that the invoice named.
    pub invoice_relay: RelayId,
    pub promise: Promise,
    /// The link key that the notice is sealed to, which the payee's directory may not have. It
    /// stands last, where 0.7.0 passes over it.
    #[serde(skip)]
    pub relay_key: Option<DhPublic>,
}

/// What a ticket has proved to its payee.
#[derive(Debug, PartialEq, Eq)]
pub struct ProvedTicket {
    pub face: Face,
    pub note: Note,
    pub invoice_relay: RelayId,
    pub promise: Promise,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TicketError {
    #[error("this is not a ticket: tickets start with {PREFIX}1")]
    NotATicket,
    #[error("the text has more than one ticket: give one at a time")]
    Several,
    #[error("the ticket is mistyped or cut short: its checksum does not match")]
    Checksum,
    #[error("the ticket cannot be read: {0}")]
    Unreadable(String),
    #[error("the ticket is not for this wallet")]
    OtherPayee,
    #[error("the ticket is from {0}, which this wallet does not know yet; sync first")]
    UnknownRelay(RelayId),
    #[error("the ticket is false: no relay has signed for this payment")]
    Unsigned,
    #[error(
        "this wallet cannot check the ticket: it is false, or a relay has changed its key. If it is \
         true, a sync collects the payment"
    )]
    Unchecked,
}

impl PaymentSecret {
    fn ticket_key(&self) -> Secret {
        self.0.derive("ticket key", &[])
    }
}

impl PaymentTicket {
    /// A payment has one ticket, so give the same terms each time.
    pub fn seal(secret: &PaymentSecret, terms: &TicketTerms, note: &Note) -> Self {
        let plain = codec::encode(&(terms, note, &note.slip, terms.relay_key));
        let sealed = secret.ticket_key().seal(ONLY_MESSAGE, &[], plain);
        Self { ephemeral: DhKey::new(terms.ephemeral).public(), sealed }
    }

    /// For the payee with this `seed`.
    pub fn check(&self, seed: &Secret, directory: &Directory) -> Result<ProvedTicket, TicketError> {
        let key = seed.payment_key();
        let shared = key.agree(&self.ephemeral).ok_or(TicketError::OtherPayee)?;
        let secret = PaymentSecret::new(shared, &self.ephemeral);
        let plain = secret.ticket_key().open(ONLY_MESSAGE, &[], &self.sealed);
        let plain = plain.ok_or(TicketError::OtherPayee)?;
        let (TicketTerms { ephemeral, amount, expiry, invoice_relay, promise, .. }, note) =
            postcard::take_from_bytes(&plain).or(Err(TicketError::Unsigned))?;
        let named = codec::decode_padded::<(Note, Slip, Option<DhPublic>)>(note);
        let named = named.ok().and_then(|(.., relay_key)| relay_key);
        let note = Note::decode(note, &key).ok_or(TicketError::Unsigned)?;
        directory.relay(promise.by()).ok_or(TicketError::UnknownRelay(promise.by()))?;

        let (ephemeral, face) =
            (DhKey::new(ephemeral), Face { hash: secret.preimage().hash(), amount, expiry });
        let (phone, identity) = (seed.link_key().public(), seed.identity_key().public());
        let (release_hash, bucket) =
            (secret.release_token().hash(), Bucket::of(&identity, invoice_relay));
        let is_promised = |relay_key: DhPublic| {
            let to = (&relay_key, &phone, &identity);
            let (notice, spare) = Notice::seal(&ephemeral, &secret, to, &face, &note)?;
            let (_, letter) = notice.open_with(notice.key_from(&spare, &identity)?, face)?;
            letter.open(&key)?;
            let promised = Promised { face, release_hash, notice: &notice, spare, bucket };
            promise.covers(directory, promised).then_some(())
        };
        // A notice stays sealed to the relay that it went to first, which the payee may have left.
        let relays = directory.relay(promise.payee_relay()).into_iter().chain(&directory.relays);
        let replaced = directory.rotations.second_keys.iter().map(|it| it.link_key);
        // A promise is given only once the payee's relay has opened the notice, so any key may be named.
        let mut keys = named.into_iter().chain(relays.map(|it| it.link_key)).chain(replaced);
        let refusal = named.map_or(TicketError::Unchecked, |_| TicketError::Unsigned);
        keys.find_map(is_promised).ok_or(refusal)?;
        Ok(ProvedTicket { face, note, invoice_relay, promise })
    }
}

impl fmt::Display for PaymentTicket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_code(f, PREFIX, &codec::encode_versioned(VERSION, self))
    }
}

/// Takes either letter case, and ignores spaces, line breaks and the text round it.
impl FromStr for PaymentTicket {
    type Err = TicketError;

    fn from_str(text: &str) -> Result<Self, TicketError> {
        let bytes = read_bytes(text, PREFIX).map_err(|cause| match cause {
            NoCode::Missing => TicketError::NotATicket,
            NoCode::Several => TicketError::Several,
            NoCode::Damaged(_) => TicketError::Checksum,
        })?;
        codec::decode_versioned(VERSION, &bytes)
            .map_err(|cause| TicketError::Unreadable(cause.to_string()))
    }
}

#[cfg(test)]
mod tests;
