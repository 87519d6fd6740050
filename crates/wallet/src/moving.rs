//! A new channel after a close, telling every relay where it is, and finding payees that have moved.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tallyfern_channel::{Violation, require};
use tallyfern_wire::RelayId;
use tallyfern_wire::chain::USUAL_FEE_RATE;
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::directory::{Directory, SignedDirectory};
use tallyfern_wire::forwarding::{Bucket, Forwarding, MAX_LOOKUPS};
use tallyfern_wire::invoice::Payee;
use tallyfern_wire::phone::ToRelay;

use crate::account::{Home, OwnCoin};
use crate::choosing::was_cheated;
use crate::session::Session;
use crate::{OutgoingStage, Wallet};

const MAX_KNOWN_RECORDS: usize = 65_536;

/// What a session has learnt of phones that moved. A record is checked when it is used.
#[derive(Default)]
pub(crate) struct Lookups {
    versions: BTreeMap<Bucket, u64>,
    records: BTreeMap<(VerifyKey, RelayId), Forwarding>,
}

impl Lookups {
    pub fn keep(&mut self, record: Forwarding) -> Result<(), Violation> {
        self.records.insert((record.identity, record.from), record);
        require(self.records.len() <= MAX_KNOWN_RECORDS, "too many forwarding records")
    }

    pub fn set_version(&mut self, bucket: Bucket, version: u64) -> Result<(), Violation> {
        self.versions.insert(bucket, version);
        require(self.versions.len() <= MAX_KNOWN_RECORDS, "too many buckets")
    }

    /// The relay to pay `payee` through, and the version of the bucket that says so.
    pub fn find(&self, payee: &Payee) -> (RelayId, (Bucket, u64)) {
        let bucket = Bucket::of(&payee.identity_key, payee.relay);
        let record =
            self.records.get(&(payee.identity_key, payee.relay)).filter(|it| it.is_signed());
        (
            record.map_or(payee.relay, |it| it.to),
            (bucket, self.versions.get(&bucket).copied().unwrap_or(0)),
        )
    }
}

/// How many of the forwarding records that a session has sent its relay has yet to store.
#[derive(Default)]
pub(crate) struct Announcement(Option<usize>);

impl Announcement {
    fn is_made(&self) -> bool {
        self.0.is_some()
    }

    /// Tells whether all are stored now.
    fn on_stored(&mut self) -> bool {
        self.0 = self.0.map(|count| count.saturating_sub(1));
        self.0 == Some(0)
    }

    pub fn start_again(&mut self) {
        self.0 = None;
    }
}

impl Wallet {
    pub(crate) fn lookups(&self) -> Vec<Bucket> {
        let queued = self.outgoing.iter().filter(|sent| sent.stage == OutgoingStage::Queued);
        let payees = queued.filter_map(|sent| sent.payee);
        let buckets: BTreeSet<_> =
            payees.map(|payee| Bucket::of(&payee.identity_key, payee.relay)).collect();
        buckets.into_iter().take(MAX_LOOKUPS).collect()
    }

    pub(crate) fn on_directory(&mut self, signed: &SignedDirectory) -> Result<(), Violation> {
        let newer = signed
            .verified(Some(&self.setup.directory.authority))
            .or(Err(Violation("a directory is not signed")))?;
        self.take_directory(newer)
    }

    /// Tells whether it is a later one. Its signature must have been checked.
    pub(crate) fn check_directory(&self, newer: &Directory) -> Result<bool, Violation> {
        let known = &self.setup.directory;
        require(newer.authority == known.authority, "a directory belongs to another network")?;
        let is_later = newer.is_later_than(known) && newer.relays.len() >= known.relays.len();
        // Whoever has stolen a replaced key can still sign with it, and name successors of their own.
        require(
            newer.follows_signer_of(known) || !(is_later || newer.serial > known.serial),
            "a directory is signed by a key that has been replaced",
        )?;
        if is_later {
            require(newer.margins == known.margins, "a directory has other margins")?;
            let keeps_currency = known.currency.is_none() || newer.currency == known.currency;
            require(keeps_currency, "a directory has another currency")?;
            // Nothing would have handed the records of the missing groups on.
            require(newer.has_groups_of(known), "a directory has other tower groups")?;
        }
        Ok(is_later)
    }

    /// It must have been verified. One that is no later changes nothing.
    pub fn take_directory(&mut self, newer: &Directory) -> Result<(), Violation> {
        if self.check_directory(newer)? {
            let known = &self.setup.directory;
            let is_regrouped = newer.group_changes != known.group_changes;
            // Another phone with these words may have gone to a relay that this one had not heard of.
            if self.account.generation > 0 {
                let added = &newer.relays[known.relays.len()..];
                added.iter().for_each(|relay| self.ask_later(relay.id));
            }
            self.setup.directory = Arc::new(newer.clone());
            self.turn.directory = Some(self.setup.directory.clone());
            if is_regrouped {
                self.on_regrouping();
            }
        }
        Ok(())
    }

    pub(crate) fn lacks_channel(&self) -> bool {
        let account = &self.account;
        account.stays
            && account.home.is_none()
            && account.next.is_none()
            && account.recovery.is_none()
    }

    /// A new channel waits for its own penalty, and for blocks with room, so that thousands of
    /// victims do not crowd out each other's penalties.
    pub(crate) fn reopening_coins(&self) -> Option<Vec<OwnCoin>> {
        let seen = self.coverage.as_ref()?.chain.seen_coins.as_ref()?;
        let is_over = |home: &Home| {
            home.is_closed()
                || (home.report().is_some_and(|it| it.ending.is_some()) && !was_cheated(home))
                || (home.is_stuck() && home.ticket.relay != self.account.relay)
        };
        let can_open = self.lacks_channel()
            && !self.account.scans
            && seen.fee_rate <= USUAL_FEE_RATE
            && self.account.ended.iter().all(is_over);
        self.unspent_coins().filter(|_| can_open)
    }

    /// Printed invoices name earlier relays, so every relay is told where the phone is now. That
    /// goes with its signature on the new channel, so that a phone lost later has been heard of.
    pub(crate) fn announce_move(&mut self) {
        let is_known =
            |it: &&Session| self.trading_session().is_some() || it.application.is_committed();
        if !self.account.move_is_stored
            && self.session().filter(is_known).is_some_and(|it| !it.announcement.is_made())
        {
            let (identity, account) = (self.setup.seed.identity_key(), &self.account);
            let record = |&from| Forwarding::new(&identity, from, account.relay, account.moves);
            let records: Vec<_> = account.past_relays.iter().map(record).collect();
            self.talk().announcement = Announcement(Some(records.len()));
            records.into_iter().for_each(|record| self.say(&ToRelay::Moved(Box::new(record))));
        }
    }

    pub(crate) fn on_move_stored(&mut self) {
        if self.talk().announcement.on_stored() {
            self.account.edit().move_is_stored = true;
        }
    }
}
