//! Keeping a phone's file and its mark in step, and taking a read-only file over (R8).

use std::sync::Arc;

use super::keystore::{LockedMark, MarkName};
use super::store::{Booked, Eras, Extras};
use super::{Error, Keystore, Phone, Problem, Store};
use crate::io::Turn;
use crate::records::mark::Marks;
use crate::wallet::Wallet;

/// A look is void only if a writer has made two whole turns during it.
const MAX_LOOKS: usize = 100;

impl Store {
    /// As [`Self::wallet`], and read-only if the file does not match `keystore`. It takes no lock.
    pub fn wallet_on(&self, keystore: &dyn Keystore) -> Result<Wallet, Error> {
        let kept = || self.mark_name()?.map(|it| it.read(keystore)).transpose();
        for _ in 0..MAX_LOOKS {
            let before = kept()?.flatten();
            let wallet = self.checked_wallet(before)?;
            if !wallet.parts.ownership.is_disowned || kept()?.flatten() == before {
                return Ok(wallet);
            }
        }
        Err(self.error(Problem::InUse))
    }

    /// Each restore begins another, and it is 0 before the first. `None` while one has yet to.
    pub fn generation(&self) -> Result<Option<u64>, Error> {
        let recovery = &self.account()?.parts.recovery;
        Ok((!recovery.awaits_generation()).then_some(recovery.generation))
    }

    /// For the one process that may write. Only a file that matches keeps its mark's lock.
    pub(super) fn wallet_and_mark(
        &self,
        keystore: &Arc<dyn Keystore>,
    ) -> Result<(Wallet, Option<LockedMark>), Error> {
        let name = self.mark_name()?;
        let lock = name.map(|name| self.lock_mark(keystore, name)).transpose()?;
        let kept = name.map(|name| name.read(&**keystore)).transpose()?.flatten();
        let mut wallet = self.checked_wallet(kept)?;
        if wallet.parts.ownership.is_disowned {
            // If it is taken over, it gets a mark of its own, and the true file can still close.
            wallet.parts.ownership.disown(Marks::default());
            return Ok((wallet, None));
        }
        Ok((wallet, lock))
    }

    fn lock_mark(&self, keystore: &Arc<dyn Keystore>, name: MarkName) -> Result<LockedMark, Error> {
        LockedMark::new(keystore.clone(), name)?.ok_or_else(|| self.error(Problem::CopyInUse))
    }
}

impl Phone {
    /// Goes on as a restore from this wallet's words, and keeps its history. Under coverage the relay
    /// closes the channel, its payout opens the next, and every other copy turns read-only.
    pub fn take_over(&mut self) -> Result<(), Error> {
        self.wallet.take_over();
        self.finish_taking_over()
    }

    /// For a user who asks for a restore of this file, perhaps not for the first time. One that is
    /// unfinished goes on, and no longer gives way to those that other phones have made meanwhile.
    /// A writable file looks for a later restore. If it then turns read-only, call this again.
    pub fn restore_again(&mut self) -> Result<(), Error> {
        if self.wallet.read_only().is_some() {
            return self.take_over();
        }
        self.wallet.parts.recovery.redate_restore();
        self.wallet.look_for_later_restore();
        self.finish_turn()
    }

    /// Another copy may have ended this file's `leave` long ago. So it goes before the file can write.
    pub(super) fn finish_taking_over(&mut self) -> Result<(), Error> {
        self.set_exit(None)?;
        self.finish_turn()
    }

    /// An order stands once the file has it, so its call must succeed even if its mark then fails.
    /// The next call reports that.
    pub fn store_order(&mut self) -> Result<(), Error> {
        self.check_disk()?;
        match self.store_queued() {
            Err(_) if self.mark_failure.is_some() => Ok(()),
            stored => stored,
        }
    }

    /// The file, and then the mark. A file that does not match is left as it is.
    pub(super) fn store_turn(
        &mut self,
        turn: &Turn,
        booked: &Booked,
        mut extras: Extras,
        now_ms: u64,
    ) -> Result<(), Error> {
        if self.wallet.parts.ownership.is_disowned {
            return Ok(());
        }
        if self.mark.is_none() && turn.mark.is_some() {
            let name = MarkName::random();
            self.mark = Some(self.store.lock_mark(&self.keystore, name)?);
            extras.mark_name = Some(name);
        }
        let recovery = &self.wallet.parts.recovery;
        extras.restored_at = match recovery.awaits_generation() {
            true => Some(Eras::UNKNOWN_HEIGHT),
            false => (recovery.generation > 0).then(|| recovery.generations_height()),
        };
        extras.is_read_only = self.wallet.read_only().is_some();
        extras.date_ms = Some(self.wallet.parts.context.date_ms());
        self.store.write_with(turn, booked, &extras, now_ms)?;
        (self.mark.iter().zip(turn.mark).try_for_each(|(locked, mark)| locked.write(mark)))
            .inspect_err(|cause| self.mark_failure = Some(cause.to_string()))
            .map_err(Error::Keystore)?;
        if !self.wallet.parts.is_unsaved() {
            return Ok(());
        }
        // Until its mark has rolled, a copy of the file would match any other device.
        let mut again = Turn::default();
        self.wallet.store_account(&mut again);
        self.store_turn(&again, &Booked::default(), Extras::default(), now_ms)
    }
}
