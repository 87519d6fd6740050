//! Contacts, and the rule that a number is paid only to the wallet that its payer means.

use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::number::Number;

use crate::parts::contacts::Contact;
use crate::records::calendar::Date;
use crate::records::lookup::{LookupError, MAX_CONTACTS};
use crate::wallet::Wallet;

/// A newer look-up that changes nothing else is worth a page of the diary after this long.
const REFRESH_MS: u64 = 7 * 86_400_000;

impl Wallet {
    /// In the order of their numbers.
    pub fn contacts(&self) -> impl Iterator<Item = &Contact> {
        self.parts.contacts.saved()
    }

    pub fn contact(&self, number: Number) -> Option<&Contact> {
        self.parts.contacts.get(number)
    }

    /// For every new payment. An invoice that was not found under a number passes.
    pub fn check_listing(&self, invoice: &Invoice) -> Result<(), LookupError> {
        let Some(listing) = invoice.listing() else { return Ok(()) };
        let (number, name) = (listing.number(), || listing.name().clone());
        self.check_signer(invoice)?;
        match self.contact(number) {
            None => Ok(()),
            Some(saved) if saved.is_wallet_of(invoice) && !saved.is_outdated() => Ok(()),
            Some(saved) if listing.at_ms() <= saved.listing().at_ms() => {
                Err(LookupError::Outdated(number, name()))
            }
            Some(saved) if saved.is_wallet_of(invoice) => {
                Err(LookupError::Outdated(number, name()))
            }
            Some(saved) => {
                let was = saved.listing().name().clone();
                Err(LookupError::ChangedHands { number, now: name(), was })
            }
        }
    }

    fn check_signer(&self, invoice: &Invoice) -> Result<Number, LookupError> {
        let listing = invoice.listing().ok_or(LookupError::NoNumber)?;
        let stands = listing.is_by(self.directory().policy().registrar.as_ref());
        stands.then_some(listing.number()).ok_or(LookupError::Revoked(listing.number()))
    }

    /// It takes the place of whoever had that number.
    pub(crate) fn save_contact(&mut self, invoice: &Invoice, now: Date) -> Result<(), LookupError> {
        let number = self.check_signer(invoice)?;
        if self.contact(number).is_none() && self.contacts().count() >= MAX_CONTACTS {
            return Err(LookupError::TooManyContacts);
        }
        self.parts.contacts.set(number, Contact::of(invoice), now);
        Ok(())
    }

    pub(crate) fn remove_contact(&mut self, number: Number, now: Date) {
        if self.contact(number).is_some() {
            self.parts.contacts.set(number, None, now);
        }
    }

    /// `found` is what the registrar has just said of `number`. It never changes a contact's wallet.
    pub(crate) fn note_lookup(&mut self, number: Number, found: Option<&Invoice>, now: Date) {
        let Some(saved) = self.contact(number) else { return };
        let next = match found.filter(|it| saved.is_wallet_of(it)).zip(found.and_then(Contact::of))
        {
            Some((invoice, fresh)) => {
                let (old, new) = (saved.listing(), fresh.listing());
                let is_same = self.check_listing(&saved.invoice()).is_ok()
                    && (old.name(), saved.invoice().to_bytes()) == (new.name(), invoice.to_bytes());
                (!is_same || old.at_ms().abs_diff(new.at_ms()) > REFRESH_MS).then_some(fresh)
            }
            None => (!saved.is_outdated()).then(|| saved.outdated()),
        };
        if next.is_some() {
            self.parts.contacts.set(number, next, now);
        }
    }
}
