//! Which parts each handler and query may touch. `table` is the list, and [`tallyfern_borrows`]
//! explains and enforces it.

tallyfern_borrows::lent_parts!();

/// The type of each field of `Parts`.
#[rustfmt::skip]
macro_rules! part {
    (amends) => { crate::parts::amends::Amends };
    (books) => { crate::parts::books::Books };
    (chain) => { crate::parts::chain::Chain };
    (channels) => { crate::parts::channels::Channels };
    (closes) => { crate::parts::closes::Closes };
    (forwardings) => { crate::parts::forwardings::Forwardings };
    (gauges) => { crate::parts::gauges::Gauges };
    (liquidity) => { crate::parts::liquidity::Liquidity };
    (loans) => { crate::parts::loans::Loans };
    (mail) => { crate::parts::mail::Mailboxes };
    (members) => { crate::parts::members::Members };
    (notes) => { crate::parts::notes::Notes };
    (pace) => { crate::parts::pace::Pace };
    (payments) => { crate::parts::payments::Payments };
    (peers) => { crate::parts::peers::Peers };
    (receipts) => { crate::parts::receipts::PhoneReceipts };
    (recent) => { crate::parts::recent::Recent };
    (registrar) => { crate::parts::registrar::RegistrarLink };
    (releases) => { crate::parts::releases::Releases };
    (rollback) => { crate::parts::rollback::Rollback };
    (seeds) => { crate::parts::seeds::Seeds };
    (servers) => { crate::parts::servers::Servers };
    (sessions) => { crate::parts::sessions::Sessions };
    (signatures) => { crate::parts::signatures::Signatures };
    (sunset) => { crate::upgrade::Sunset };
    (towers) => { crate::parts::towers::Towers };
    (utxos) => { crate::parts::utxos::UtxoPool };
    (wakes) => { crate::parts::wakes::Wakes };
    (withdrawals) => { crate::parts::withdrawals::Withdrawals };
}

mod table;

pub(crate) use self::table::*;
