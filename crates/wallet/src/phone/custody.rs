//! Keeping a phone's file and its mark in step, and taking a read-only file over (R8).

use std::sync::Arc;

use tallyfern_wire::RelayId;

use super::keystore::{LockedMark, MarkName};
use super::store::{Booked, Extras};
use super::{Error, Keystore, Phone, Problem, Status, Store};
use crate::account::Home;
use crate::mark::Marks;
use crate::{Turn, Wallet};

/// A look is void only if a writer has made two whole turns during it.
const MAX_LOOKS: usize = 100;

impl Store {
    /// As [`Self::wallet`], and read-only if the file does not match `keystore`. It takes no lock.
    pub fn wallet_on(&self, keystore: &dyn Keystore) -> Result<Wallet, Error> {
        let kept = || self.mark_name()?.map(|it| it.read(keystore)).transpose();
        for _ in 0..MAX_LOOKS {
            let before = kept()?.flatten();
            let wallet = self.checked_wallet(before)?;
            if !wallet.account.is_disowned() || kept()?.flatten() == before {
                return Ok(wallet);
            }
        }
        Err(self.error(Problem::InUse))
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
        if wallet.account.is_disowned() {
            // If it is taken over, it gets a mark of its own, and the true file can still close.
            wallet.account.disown(Marks::default());
            return Ok((wallet, None));
        }
        Ok((wallet, lock))
    }

    fn lock_mark(&self, keystore: &Arc<dyn Keystore>, name: MarkName) -> Result<LockedMark, Error> {
        LockedMark::new(keystore.clone(), name)?.ok_or_else(|| self.error(Problem::CopyInUse))
    }
}

impl Wallet {
    /// Whether a restore has yet to find the old channel, have it closed, or open the next.
    pub fn is_restoring(&self) -> bool {
        let (ended, status) = (&self.account.ended, self.status());
        status == Status::Restoring
            || self.silent_relay().is_some()
            || ended.iter().any(Home::is_stuck)
            || (status == Status::Reopening && ended.last().is_none_or(Home::is_restored))
    }

    /// One that has yet to close a restored wallet's channel, or may have the channel of one that has
    /// found no money.
    pub fn silent_relay(&self) -> Option<RelayId> {
        let stuck = self.account.unasked.keys().copied().find(|&relay| self.is_stuck_at(relay));
        stuck.or(self.unanswered_relay().filter(|_| !self.has_found_money()))
    }

    /// Whether a relay or the diary has shown a channel with money in this restore.
    pub fn has_found_money(&self) -> bool {
        // A file's own channel may be long gone, and an empty one an earlier restore's stopgap.
        let is_found = |home: &Home| {
            let state = home.channel.state();
            let is_empty = state.balances.guest == 0 && state.locks.is_empty();
            home.is_restored() && (home.has_had_backup || home.channel.is_recalled()) && !is_empty
        };
        self.account.ended.iter().any(is_found)
    }

    /// One that has not answered since the restore. It may have more, unless the diary rules that out.
    pub fn unanswered_relay(&self) -> Option<RelayId> {
        let is_up = |relay: &RelayId| !self.directory().status(*relay).has_ended();
        let may_have_more =
            |relay: &RelayId| !self.account.diary.names_all() || self.is_stuck_at(*relay);
        self.account.unasked.keys().copied().filter(may_have_more).find(is_up)
    }

    /// Those that are retired or abandoned, and have not answered since the restore. Nothing waits
    /// for them, as they may be gone for good. But one that is only down may have the channel.
    pub fn unanswered_ended_relays(&self) -> impl Iterator<Item = RelayId> {
        let has_ended = |relay: &RelayId| self.directory().status(*relay).has_ended();
        self.account.unasked.keys().copied().filter(has_ended)
    }

    /// Whether a close that this wallet has resolved on has yet to confirm.
    pub fn is_publishing(&self) -> bool {
        let is_unconfirmed = |home: &Home| home.phase.will_publish() && home.phase.is_unconfirmed();
        let is_ending = self.channel().is_some() && self.status() != Status::Open;
        is_ending || self.account.ended.iter().any(is_unconfirmed)
    }
}

impl Phone {
    /// Goes on as a restore from this wallet's words, and keeps its history. Under coverage the relay
    /// closes the channel, its payout opens the next, and every other copy turns read-only.
    pub fn take_over(&mut self) -> Result<(), Error> {
        self.wallet.take_over();
        self.finish_taking_over()
    }

    /// Another copy may have ended this file's `leave` long ago. So it goes before the file can write.
    pub(super) fn finish_taking_over(&mut self) -> Result<(), Error> {
        self.set_exit(None)?;
        self.finish_turn()
    }

    /// The file, and then the mark. A file that does not match is left as it is.
    pub(super) fn store_turn(
        &mut self,
        turn: &Turn,
        booked: &Booked,
        mut extras: Extras,
        now_ms: u64,
    ) -> Result<(), Error> {
        if self.wallet.account.is_disowned() {
            return Ok(());
        }
        if self.mark.is_none() && turn.mark.is_some() {
            let name = MarkName::random();
            self.mark = Some(self.store.lock_mark(&self.keystore, name)?);
            extras.mark_name = Some(name);
        }
        self.store.write_with(turn, booked, &extras, now_ms)?;
        self.mark.iter().zip(turn.mark).try_for_each(|(locked, mark)| locked.write(mark))?;
        if !self.wallet.account.is_unsaved() {
            return Ok(());
        }
        // Until its mark has rolled, a copy of the file would match any other device.
        let mut again = Turn::default();
        self.wallet.store_account(&mut again);
        self.store_turn(&again, &Booked::default(), Extras::default(), now_ms)
    }
}
