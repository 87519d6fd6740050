//! A handover between two phones: the heir's code, and the estate's file.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use bitcoin::bech32::primitives::decode::CheckedHrpstring;
use bitcoin::bech32::{self, Bech32m, Hrp};
use serde::{Deserialize, Serialize};
use tallyfern_chain::ChainClient;
use tallyfern_wire::codec::{self, DecodeError};
use tallyfern_wire::crypto::{Nonce, Secret};
use tallyfern_wire::directory::Directory;

use super::store::{Extras, Papers};
use super::{Error, Phone};
use crate::records::custody::Role;
use crate::{HandoverError, Heir};

const CODE_PREFIX: Hrp = Hrp::parse_unchecked("tallyheir");
const CODE_VERSION: u8 = 2;
const FILE_HEADER: &[u8] = b"TFestate";
const FILE_VERSION: u8 = 1;
/// The history of millions of payments.
pub const MAX_ESTATE_BYTES: u64 = 1 << 30;
/// For the account, and for what comes in until the handover is done.
const ESTATE_SLACK_BYTES: u64 = 64 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CodeError {
    #[error("this is not a new phone's code: those start with tallyheir1")]
    NotACode,
    #[error("the new phone's code is mistyped or cut short")]
    Mistyped,
    #[error("the new phone's code was made by a later release")]
    Version,
}

impl fmt::Display for Heir {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes = codec::encode_versioned(CODE_VERSION, self);
        bech32::encode_to_fmt::<Bech32m, _>(f, CODE_PREFIX, &bytes).or(Err(fmt::Error))
    }
}

/// Takes either letter case, and ignores spaces and line breaks.
impl FromStr for Heir {
    type Err = CodeError;

    fn from_str(text: &str) -> Result<Self, CodeError> {
        let text = tallyfern_wire::text::squeezed(text);
        if !text.starts_with(CODE_PREFIX.as_str()) {
            return Err(CodeError::NotACode);
        }
        let checked = CheckedHrpstring::new::<Bech32m>(&text).or(Err(CodeError::Mistyped))?;
        let bytes: Vec<_> = checked.byte_iter().collect();
        // Version 1 names no network, and only repeats a handover that it began.
        let version = if bytes.starts_with(&[1]) { 1 } else { CODE_VERSION };
        codec::decode_versioned(version, &bytes).map_err(|error| match error {
            DecodeError::Version { .. } => CodeError::Version,
            _ => CodeError::Mistyped,
        })
    }
}

/// What an estate's file holds, sealed under the words.
#[derive(Serialize, Deserialize)]
pub struct Will {
    heir: Heir,
    /// The wallet needs it before it can read the rest.
    directory: Vec<u8>,
    /// From [`crate::Wallet::estate`], with the old file's [`Papers`].
    estate: Vec<u8>,
}

impl Will {
    fn key(words: &Secret) -> Secret {
        words.derive("estate file", &[])
    }

    fn seal(&self, words: &Secret) -> Vec<u8> {
        let nonce: Nonce = *Secret::random().0.first_chunk().expect("a secret is longer");
        let sealed = Self::key(words).seal(nonce, &[], codec::encode(self));
        [FILE_HEADER, &[FILE_VERSION], &nonce, &sealed].concat()
    }

    pub fn open(words: &Secret, file: &[u8]) -> Result<Self, HandoverError> {
        let (nonce, sealed) = match file.strip_prefix(FILE_HEADER).and_then(<[u8]>::split_first) {
            Some((&FILE_VERSION, rest)) => rest.split_first_chunk().ok_or(HandoverError::Foreign),
            Some(_) => Err(HandoverError::Version),
            None => Err(HandoverError::Foreign),
        }?;
        let plain = Self::key(words).open(*nonce, &[], sealed).ok_or(HandoverError::Foreign)?;
        codec::decode(&plain).map_err(unreadable)
    }
}

fn unreadable(error: DecodeError) -> HandoverError {
    match error {
        DecodeError::Version { .. } => HandoverError::Version,
        _ => HandoverError::Foreign,
    }
}

impl Phone {
    /// The code for the old phone's [`Self::hand_over`]. It is the same until [`Self::inherit`].
    pub fn heir(&self) -> Result<Heir, Error> {
        self.check_disk()?;
        if self.wallet.parts.ownership.is_disowned {
            self.wallet.check_writer()?;
        }
        Ok(self.wallet.heir().ok_or(HandoverError::NotAwaiting)?)
    }

    /// Resolves to move to the phone that showed `heir`, with no close. Under coverage
    /// [`crate::Event::HandedOver`] follows, and [`Self::estate`] is ready. Safe to repeat.
    pub fn hand_over(&mut self, heir: Heir) -> Result<(), Error> {
        if self.wallet.read_only().is_none() {
            self.store.check_fits_in_estate(MAX_ESTATE_BYTES - ESTATE_SLACK_BYTES)?;
        }
        self.wallet.hand_over(heir)?;
        self.finish_turn()
    }

    /// The file for the new phone, once this one is read-only. It can be asked for again.
    pub fn estate(&mut self) -> Result<Option<Vec<u8>>, Error> {
        self.check_disk()?;
        let Role::HandedOver(heir) = self.wallet.parts.ownership.role else { return Ok(None) };
        let directory = self.directory().encode();
        let estate = self.wallet.estate(self.store.papers()?.encode());
        Ok(estate
            .map(|estate| Will { heir, directory, estate }.seal(&self.wallet.parts.settings.seed)))
    }

    /// Becomes the wallet that the old phone was, in one write. A repeat changes nothing.
    pub fn inherit(&mut self, file: &[u8]) -> Result<(), Error> {
        let will = Will::open(&self.wallet.parts.settings.seed, file)?;
        if self.store.inherited()?.is_some_and(|it| it.is_same_phone(&will.heir)) {
            return Ok(self.wallet.check_writer()?);
        }
        if !self.heir()?.is_same_phone(&will.heir) {
            return Err(HandoverError::Foreign.into());
        }
        let theirs: Directory = Directory::decode(&will.directory).map_err(unreadable)?;
        if theirs.authority != self.directory().authority {
            return Err(Error::OtherNetwork);
        }
        let mut wallet = self.store.wallet_on(&*self.keystore)?;
        if theirs.is_later_than(wallet.directory()) && theirs.follows_signer_of(wallet.directory())
        {
            wallet.parts.directory = Arc::new(theirs);
            wallet.parts.effects.store_directory(wallet.parts.directory.clone());
        }
        let papers = Papers::decode(&wallet.inherit(&will.estate)?).map_err(unreadable)?;
        let (mut books, exit) = papers.books_and_exit().map_err(unreadable)?;
        let void = books.take_back_handover();
        self.chain = ChainClient::on_phone(&wallet.directory().chain);
        (self.wallet, self.books, self.exit, self.radio) = (wallet, books, exit, None);
        self.deposits = papers.deposits().into();
        let inheritance = Some((will.heir, papers.with_books(&self.books, void)));
        self.finish_turn_with(Extras { inheritance, ..Extras::default() })?;
        self.judge_older_notes();
        Ok(())
    }
}
