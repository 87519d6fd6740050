//! The passes in the book, as the operator gives and changes them.

use rusqlite::{OptionalExtension, params};
use serde::{Deserialize, Serialize};
use tallyfern_wire::directory::Directory;
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::number::Number;
use tallyfern_wire::pass::{Pass, PassRules, WalletId};
use tallyfern_wire::request::PaymentRequest;
use tallyfern_wire::{PhoneId, RelayId};

use crate::book::invalid;
use crate::{Book, BookError, census, seats};

/// A field that is left out stays as it is.
#[derive(Clone, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PassChange {
    pub tier: Option<String>,
    pub is_suspended: Option<bool>,
}

#[derive(Debug, Serialize)]
pub struct IssuedPass {
    /// Its id.
    pub wallet: String,
    pub tier: String,
    pub is_suspended: bool,
    /// The one that lets it pay.
    pub relay: Option<RelayId>,
    /// No relay lets the wallet pay by any other pass, or by none.
    pub is_in_force: bool,
}

impl Book {
    /// `text` is a wallet's id, its invoice, or a number that is registered for it.
    pub fn wallet(&self, text: &str) -> Result<PhoneId, BookError> {
        if WalletId::is_meant_by(text) {
            return Ok(text.parse::<WalletId>().map_err(invalid)?.0);
        }
        let invoice: Invoice = if Number::is_meant_by(text) {
            let number = self.number(text)?;
            let entry = self.get(number)?.ok_or(BookError::Unlisted(number))?;
            entry.invoice.parse().map_err(invalid)?
        } else {
            text.parse::<PaymentRequest>().map_err(invalid)?.invoice
        };
        invoice.payee.check_authority(&self.config.authority).map_err(invalid)?;
        Ok(invoice.payee.phone)
    }

    /// Stores all or none, on the disk. Tells how many passes are new.
    pub fn put_passes(
        &mut self,
        changes: &[(PhoneId, PassChange)],
        rules: &PassRules,
    ) -> Result<usize, BookError> {
        self.change(|book| {
            let mut new_count = 0;
            for (holder, change) in changes {
                let old = read(book, holder)?;
                let tier = change.tier.as_deref().map(|it| rules.place_of(it)).transpose();
                let is_suspended = change.is_suspended.or(old.map(|it| it.is_suspended));
                // A suspension must not fail because the census has yet to reach that wallet.
                // But its end must give no pass to a wallet that has had none.
                let is_stranger = note_stranger(book, holder, (old, change))?;
                let usual = old.map(|it| it.tier).filter(|_| !is_stranger);
                let usual = usual.or(is_suspended.filter(|&it| it).map(|_| 0));
                let tier = tier.map_err(invalid)?.or(usual);
                let tier = tier.ok_or_else(|| invalid("a wallet's first pass needs a `tier`"))?;
                let pass = Pass { tier, is_suspended: is_suspended.unwrap_or(false) };
                new_count += usize::from(old.is_none());
                if old != Some(pass) {
                    write(book, holder, pass)?;
                    seats::mark_all(book, holder)?;
                }
            }
            Ok(new_count)
        })
    }

    pub fn pass(&self, holder: PhoneId, directory: &Directory) -> Result<IssuedPass, BookError> {
        let book = self.connection.unchecked_transaction()?;
        let pass = read(&book, &holder)?.ok_or(BookError::NoPass)?;
        let (seats, rules) = (seats::of(&book, &holder)?, directory.policy().passes);
        let relay = seats.iter().find(|it| it.is_home()).map(|it| it.relay);
        let is_behind =
            seats.iter().any(|it| it.is_behind() && !directory.status(it.relay).has_ended());
        // Passes may have been off under any directory that the registrar has missed, and let a stranger in.
        let serial = if relay.is_some() { 0 } else { directory.serial };
        let is_counted = !rules.are_required() || census::is_done(&book, directory, serial)?;
        Ok(IssuedPass {
            wallet: WalletId(holder).to_string(),
            tier: rules.tier_of(pass).map(|it| it.name.clone()).unwrap_or_default(),
            is_suspended: pass.is_suspended,
            relay,
            is_in_force: is_counted && !is_behind,
        })
    }
}

/// Whether the wallet has only ever been suspended, and no relay has named it.
fn note_stranger(
    book: &rusqlite::Connection,
    holder: &PhoneId,
    (old, change): (Option<Pass>, &PassChange),
) -> Result<bool, BookError> {
    let run = |statement| book.prepare_cached(statement)?.execute([holder.0]);
    if change.tier.is_some() {
        run("DELETE FROM strangers WHERE holder = ?")?;
    } else if old.is_none() {
        run("INSERT OR IGNORE INTO strangers VALUES (?)")?;
    }
    let is_noted =
        book.prepare_cached("SELECT 1 FROM strangers WHERE holder = ?")?.exists([holder.0])?;
    Ok(is_noted && seats::of(book, holder)?.is_empty())
}

pub(crate) fn read(
    book: &rusqlite::Connection,
    holder: &PhoneId,
) -> rusqlite::Result<Option<Pass>> {
    let mut query =
        book.prepare_cached("SELECT tier, is_suspended FROM passes WHERE holder = ?")?;
    let pass = |row: &rusqlite::Row| Ok(Pass { tier: row.get(0)?, is_suspended: row.get(1)? });
    query.query_row([holder.0], pass).optional()
}

pub(crate) fn write(
    book: &rusqlite::Connection,
    holder: &PhoneId,
    pass: Pass,
) -> rusqlite::Result<()> {
    let row = params![holder.0, pass.tier, pass.is_suspended];
    book.prepare_cached("REPLACE INTO passes VALUES (?, ?, ?)")?.execute(row).map(drop)
}
