//! The numbers that the user has saved, each with the wallet that had it then.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyfern_wire::crypto::DhPublic;
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::number::Number;
use tallyfern_wire::registrar::{Listed, Listing};
use tallyfern_wire::request::PaymentRequest;

use crate::parts::stored::Stored;
use crate::records::calendar::Date;
use crate::records::lookup::MAX_CONTACTS;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    listed: Listed,
    payment_key: DhPublic,
    is_outdated: bool,
}

/// Whose a number was when the registrar was asked, as every interface shows it.
pub struct ShownContact {
    pub number: String,
    pub name: String,
    pub checked_ms: u64,
    pub is_outdated: bool,
    pub request: String,
}

impl ShownContact {
    /// `invoice` must have been found under a number.
    pub fn of(invoice: Invoice) -> Self {
        let listing = invoice.listing().expect("it was found under a number");
        let (number, name) = (listing.number().to_string(), listing.name().to_string());
        let (checked_ms, request) = (listing.at_ms(), PaymentRequest::from(invoice).to_string());
        Self { number, name, checked_ms, is_outdated: false, request }
    }
}

impl Contact {
    /// `None` unless the invoice was found under a number.
    pub(crate) fn of(invoice: &Invoice) -> Option<Self> {
        let payment_key = invoice.payee.payment_key;
        Some(Self { listed: Listed::of(invoice)?, payment_key, is_outdated: false })
    }

    pub fn listing(&self) -> &Listing {
        self.listed.listing()
    }

    pub fn invoice(&self) -> Invoice {
        self.listed.open().expect("it was checked before it was saved")
    }

    pub fn shown(&self) -> ShownContact {
        ShownContact { is_outdated: self.is_outdated, ..ShownContact::of(self.invoice()) }
    }

    /// The number has been seen with another wallet or none, so it is not paid until it is saved again.
    pub fn is_outdated(&self) -> bool {
        self.is_outdated
    }

    pub(crate) fn outdated(&self) -> Self {
        Self { is_outdated: true, ..self.clone() }
    }

    pub(crate) fn is_wallet_of(&self, invoice: &Invoice) -> bool {
        self.payment_key == invoice.payee.payment_key
    }
}

/// Of two for one number, the one that was set later holds.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct DatedContact {
    pub set_ms: u64,
    /// `None` once it is removed, so that no older page of the diary brings it back.
    pub contact: Option<Contact>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Contacts(BTreeMap<Number, DatedContact>);

pub(crate) type StoredContacts = Stored<Contacts>;

impl Contacts {
    pub fn get(&self, number: Number) -> Option<&Contact> {
        self.0.get(&number)?.contact.as_ref()
    }

    pub fn saved(&self) -> impl Iterator<Item = &Contact> {
        self.0.values().filter_map(|it| it.contact.as_ref())
    }

    pub fn dated(&self) -> impl Iterator<Item = (Number, &DatedContact)> {
        self.0.iter().map(|(&number, it)| (number, it))
    }

    fn is_news(&self, number: Number, told: &DatedContact) -> bool {
        self.0.get(&number).is_none_or(|known| known.set_ms < told.set_ms)
    }

    pub fn take_in(&mut self, number: Number, told: DatedContact) {
        if self.is_news(number, &told) {
            self.0.insert(number, told);
        }
    }
}

impl StoredContacts {
    pub fn set(&mut self, number: Number, contact: Option<Contact>, now: Date) {
        let set_ms = self.0.get(&number).map_or(0, |it| it.set_ms + 1).max(now.unix_ms());
        self.edit().0.insert(number, DatedContact { set_ms, contact });
        let mut removed = Vec::from_iter(self.dated().filter(|it| it.1.contact.is_none()));
        removed.sort_by_key(|it| std::cmp::Reverse(it.1.set_ms));
        for forgotten in Vec::from_iter(removed.iter().skip(MAX_CONTACTS).map(|it| it.0)) {
            self.edit().0.remove(&forgotten);
        }
    }

    /// From the diary or a backup.
    pub fn recall(&mut self, others: &Contacts) {
        for (number, told) in others.dated() {
            if self.is_news(number, told) {
                self.edit().take_in(number, told.clone());
            }
        }
    }
}
