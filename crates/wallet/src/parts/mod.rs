//! The wallet's state. Only a part's own methods change it.

pub(crate) mod book;
pub(crate) mod chain;
pub(crate) mod channels;
pub(crate) mod contacts;
pub(crate) mod diary;
pub(crate) mod funds;
pub(crate) mod link;
pub(crate) mod numbers;
pub(crate) mod ownership;
pub(crate) mod payee;
pub(crate) mod payer;
pub(crate) mod profile;
pub(crate) mod purse;
pub(crate) mod recovery;
pub(crate) mod relays;
pub(crate) mod stored;
#[cfg(test)]
pub(crate) mod tests;
pub(crate) mod towers;
pub(crate) mod waits;

use std::sync::Arc;

use tallyfern_wire::directory::Directory;

use crate::config::Settings;
use crate::context::Context;
use crate::effects::Effects;
use crate::parts::chain::ChainWatch;
use crate::parts::chain::unburied::StoredUnburied;
use crate::parts::channels::Channels;
use crate::parts::contacts::StoredContacts;
use crate::parts::diary::StoredDiary;
use crate::parts::diary::calls::DiaryCalls;
use crate::parts::funds::Funds;
use crate::parts::link::attempts::{Attempts, ReservedAttempts};
use crate::parts::link::history::LinkHistory;
use crate::parts::link::relay_link::RelayLink;
use crate::parts::link::waking::StoredWakeToken;
use crate::parts::numbers::Numbers;
use crate::parts::ownership::Ownership;
use crate::parts::payee::IncomingPayments;
use crate::parts::payee::accepted::AcceptedPayments;
use crate::parts::payee::contests::Contests;
use crate::parts::payee::unopened::Unopened;
use crate::parts::payer::OutgoingPayments;
use crate::parts::payer::early::{OfferedEarly, StoredLastHeight};
use crate::parts::profile::StoredProfile;
use crate::parts::purse::Purses;
use crate::parts::purse::till::Till;
use crate::parts::recovery::Recovery;
use crate::parts::recovery::backup_fetch::BackupFetch;
use crate::parts::recovery::backup_starts::StoredBackupStarts;
use crate::parts::relays::Relays;
use crate::parts::relays::directory_lookup::DirectoryLookup;
use crate::parts::relays::patience::Patience;
use crate::parts::relays::search::Search;
use crate::parts::relays::visits::Visits;
use crate::parts::towers::Towers;
use crate::parts::towers::closed_claims::ClosedClaims;
use crate::parts::towers::silences::StoredSilences;
use crate::parts::waits::Waits;
use crate::records::payment::{Direction, Payment};

pub(crate) struct Parts {
    pub settings: Settings,
    pub context: Context,
    pub effects: Effects,
    pub directory: Arc<Directory>,
    pub outgoing: OutgoingPayments,
    pub incoming: IncomingPayments,
    pub attempts: Attempts,
    pub contests: Contests,

    // These are written together, as the account.
    pub channels: Channels,
    pub funds: Funds,
    pub relays: Relays,
    pub recovery: Recovery,
    pub ownership: Ownership,
    pub numbers: Numbers,
    pub patience: Patience,
    pub link_history: LinkHistory,
    pub unburied: StoredUnburied,
    pub diary: StoredDiary,
    pub silences: StoredSilences,
    pub backup_starts: StoredBackupStarts,
    pub wake_token: StoredWakeToken,
    pub profile: StoredProfile,
    pub contacts: StoredContacts,
    pub accepted: AcceptedPayments,
    pub purses: Purses,
    pub till: Till,
    pub last_height: StoredLastHeight,
    pub reserved_attempts: ReservedAttempts,

    // These last only while the phone has coverage.
    pub visits: Visits,
    pub search: Search,
    pub directory_lookup: DirectoryLookup,
    pub backup_fetch: BackupFetch,
    pub chain: ChainWatch,
    pub diary_calls: DiaryCalls,
    pub link: RelayLink,
    pub offered_early: OfferedEarly,
    pub unopened: Unopened,
    pub waits: Waits,
    pub towers: Towers,
    pub closed_claims: ClosedClaims,
}

impl Parts {
    /// `was_silent` tells that an earlier coverage has waited for the relay in vain.
    pub fn begin_coverage(&mut self, was_silent: bool) {
        self.end_coverage();
        self.context.set_online(true);
        self.directory_lookup = DirectoryLookup::after(was_silent);
    }

    pub fn end_coverage(&mut self) {
        self.context.set_online(false);
        self.visits = Visits::default();
        self.search = Search::default();
        self.directory_lookup = DirectoryLookup::default();
        self.backup_fetch = BackupFetch::default();
        self.chain = ChainWatch::default();
        self.diary_calls = DiaryCalls::default();
        self.link = RelayLink::default();
        self.offered_early = OfferedEarly::default();
        self.unopened.end_coverage();
        self.waits = Waits::default();
        self.towers = Towers::default();
        self.closed_claims = ClosedClaims::default();
    }

    pub fn load_payments(&mut self, open: Vec<Payment>) {
        for Payment { number, direction, .. } in open {
            match direction {
                Direction::Outgoing(sent) => self.outgoing.load(number, *sent),
                Direction::Incoming(got) => self.incoming.load(number, got),
            }
        }
    }

    pub fn open_payments(&self) -> Vec<Payment> {
        self.outgoing.to_records().chain(self.incoming.to_records()).collect()
    }
}
