//! A sealed copy of the history, for a restore. It has nothing of a channel, so it moves no money (R8).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallyfern_wire::codec::DecodeError;
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::upgrade::{Format, Layout};

use super::sealing::{Cipher, Place};
use super::{Papers, Store, at};
use crate::parts::contacts::Contacts;
use crate::parts::profile::DatedProfile;
use crate::phone::{Error, Problem, Words};
use crate::{OrderId, Setup, Wallet};

/// Some millions of lines.
pub const MAX_BACKUP_BYTES: u64 = 1 << 30;
const MAGIC: &[u8] = b"tallyfern history";
/// The part of a file that has begun with a backup.
pub(super) const TAKEN: &str = "from backup";
pub(super) const TAKEN_VERSION: u8 = 1;
const OUTLINE: Format = Format::new(&[(1, Layout::Of080), (2, Layout::Current)]);
const PLACE: Place = Place::Part("history backup");

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BackupError {
    #[error("this is not a backup of a wallet's history")]
    NotABackup,
    #[error("the backup is damaged, or is of a wallet with other words")]
    Sealed,
    #[error("the backup is from a later release")]
    Version,
    #[error("the backup is of a wallet on another network")]
    Network,
    #[error("the restore has yet to bring back all of the history; sync first")]
    Restoring,
}

#[derive(Serialize, Deserialize)]
struct Outline {
    network: VerifyKey,
    /// The diary's volume, and the number of the next line.
    end: (u64, u64),
    /// The lines that could still change. They are left out, and come from the diary.
    unfinished: BTreeSet<u64>,
    profile: DatedProfile,
    #[serde(with = "tallyfern_wire::upgrade::added_since_0_8")]
    contacts: Contacts,
}

/// For [`crate::phone::Phone::restore_with_history`].
pub struct HistoryBackup {
    outline: Outline,
    papers: Papers,
}

impl Store {
    pub fn began_with_backup(&self) -> Result<bool, Error> {
        Ok(self.optional_part::<()>(TAKEN, TAKEN_VERSION)?.is_some())
    }

    /// Only the wallet's words open it.
    pub fn backup(&self) -> Result<Vec<u8>, Error> {
        let _one_moment = at(&self.path, || Ok(self.connection.unchecked_transaction()?))?;
        let wallet = at(&self.path, || self.read_wallet())?;
        if wallet.parts.diary.awaits_groups() || wallet.parts.recovery.restore.is_some() {
            return Err(BackupError::Restoring.into());
        }
        let mut unfinished: BTreeSet<_> =
            wallet.parts.outgoing.to_records().map(|it| it.number).collect();
        unfinished.extend(wallet.parts.incoming.numbers());
        let transfers = at(&self.path, || self.transfers("", []))?;
        let (books, left_out) = self.books()?.for_backup(transfers.into_iter().map(|it| it.1));
        unfinished.extend(left_out);
        // The diary may never have these lines, and their orders must not be paid. An equal one is new.
        let stopped = wallet.parts.outgoing.cancelling(true);
        let stopped = stopped.flat_map(|it| [OrderId::Payment(it.1.id), OrderId::Failed(it.1.id)]);
        let papers = self.history_papers(&books)?.without_lines(&unfinished);
        let papers = papers.with_past_ids(&stopped.collect());

        let end = (wallet.parts.diary.writer.volume(), wallet.parts.numbers.next_number);
        let outline = Outline {
            network: wallet.directory().authority,
            end,
            unfinished,
            profile: wallet.parts.profile.clone(),
            contacts: wallet.parts.contacts.clone(),
        };
        let plain = [OUTLINE.encode(&outline), papers.encode()].concat();
        let backup = [MAGIC, &self.cipher.seal(PLACE, &plain)].concat();
        let too_long = || self.error(Problem::Io("its history is too long for a backup".into()));
        (backup.len() as u64 <= MAX_BACKUP_BYTES).then_some(backup).ok_or_else(too_long)
    }
}

impl HistoryBackup {
    pub fn open(bytes: &[u8], words: &Words, directory: &Directory) -> Result<Self, BackupError> {
        let sealed = bytes.strip_prefix(MAGIC).ok_or(BackupError::NotABackup)?;
        let plain = Cipher::of(&words.seed()).open(PLACE, sealed).or(Err(BackupError::Sealed))?;
        let read = || {
            let (outline, papers) = OUTLINE.take(&plain)?;
            Ok::<_, DecodeError>(Self { outline, papers: Papers::decode(papers)? })
        };
        let backup = read().or(Err(BackupError::Version))?;
        (backup.outline.network == directory.authority)
            .then_some(backup)
            .ok_or(BackupError::Network)
    }

    pub(in crate::phone) fn papers(&self) -> &Papers {
        &self.papers
    }

    /// As [`Wallet::recover`], for a file that has these lines.
    pub(in crate::phone) fn recover(&self, setup: Setup) -> Wallet {
        let mut wallet = Wallet::recover_after(setup, self.outline.end.1);
        wallet.parts.profile.recall(&self.outline.profile);
        wallet.parts.contacts.recall(&self.outline.contacts);
        wallet
    }
}
