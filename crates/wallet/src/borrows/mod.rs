//! Which parts each handler and query may touch. `table` is the list, and [`tallyfern_borrows`]
//! explains and enforces it.

tallyfern_borrows::lent_parts!();

/// The type of each field of `Parts`.
#[rustfmt::skip]
macro_rules! part {
    (accepted) => { crate::parts::payee::accepted::AcceptedPayments };
    (attempts) => { crate::parts::link::attempts::Attempts };
    (backup_fetch) => { crate::parts::recovery::backup_fetch::BackupFetch };
    (backup_starts) => { crate::parts::recovery::backup_starts::StoredBackupStarts };
    (chain) => { crate::parts::chain::ChainWatch };
    (channels) => { crate::parts::channels::Channels };
    (closed_claims) => { crate::parts::towers::closed_claims::ClosedClaims };
    (contests) => { crate::parts::payee::contests::Contests };
    (diary) => { crate::parts::diary::StoredDiary };
    (diary_calls) => { crate::parts::diary::calls::DiaryCalls };
    (directory) => { std::sync::Arc<tallyfern_wire::directory::Directory> };
    (directory_lookup) => { crate::parts::relays::directory_lookup::DirectoryLookup };
    (funds) => { crate::parts::funds::Funds };
    (incoming) => { crate::parts::payee::IncomingPayments };
    (last_height) => { crate::parts::payer::early::StoredLastHeight };
    (link) => { crate::parts::link::relay_link::RelayLink };
    (link_history) => { crate::parts::link::history::LinkHistory };
    (numbers) => { crate::parts::numbers::Numbers };
    (offered_early) => { crate::parts::payer::early::OfferedEarly };
    (outgoing) => { crate::parts::payer::OutgoingPayments };
    (ownership) => { crate::parts::ownership::Ownership };
    (patience) => { crate::parts::relays::patience::Patience };
    (purses) => { crate::parts::purse::Purses };
    (recovery) => { crate::parts::recovery::Recovery };
    (relays) => { crate::parts::relays::Relays };
    (reserved_attempts) => { crate::parts::link::attempts::ReservedAttempts };
    (search) => { crate::parts::relays::search::Search };
    (silences) => { crate::parts::towers::silences::StoredSilences };
    (till) => { crate::parts::purse::till::Till };
    (towers) => { crate::parts::towers::Towers };
    (unburied) => { crate::parts::chain::unburied::StoredUnburied };
    (unopened) => { crate::parts::payee::unopened::Unopened };
    (visits) => { crate::parts::relays::visits::Visits };
    (waits) => { crate::parts::waits::Waits };
    (wake_token) => { crate::parts::link::waking::StoredWakeToken };
}

mod table;

pub(crate) use self::table::*;
