//! What the wallet tells others of itself.

use serde::{Deserialize, Serialize};
use tallyfern_wire::invoice::{Invoice, Payee};
use tallyfern_wire::name::Card;
use tallyfern_wire::sale::Details;
use tallyfern_wire::{Height, Reference, upgrade};

use crate::parts::stored::Stored;
use crate::records::calendar::Date;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    /// It stands in the wallet's invoices, and its name goes with the wallet's payments.
    pub card: Option<Card>,
    /// Its payments carry neither a name nor a return address.
    pub pays_anonymously: bool,
    /// Its invoices ask each payer for at least so many.
    #[serde(with = "upgrade::added_since_0_8")]
    pub blocks_to_collect: Option<Height>,
}

impl Profile {
    /// A return address takes 101 bytes, so it goes only to a payee with an order or a name.
    pub(crate) fn details_for(
        &self,
        invoice: &Invoice,
        refund_of: Option<Reference>,
        own_address: impl FnOnce() -> Payee,
    ) -> Details {
        let is_open = !self.pays_anonymously;
        let is_sale = refund_of.is_none() && (invoice.bill().is_some() || invoice.card().is_some());
        Details {
            part_of: None,
            bill: invoice.bill().cloned(),
            payer_name: self.card.as_ref().filter(|_| is_open).map(|card| card.name.shortened()),
            return_to: (is_open && is_sale).then(own_address),
            refund_of,
        }
    }
}

/// Of two, the one that was set later holds.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct DatedProfile {
    /// 0 if it has never been set.
    pub set_ms: u64,
    pub profile: Profile,
}

pub(crate) type StoredProfile = Stored<DatedProfile>;

impl StoredProfile {
    pub fn set(&mut self, profile: Profile, now: Date) {
        *self.edit() = DatedProfile { set_ms: now.unix_ms().max(self.set_ms + 1), profile };
    }

    /// From the diary or a backup.
    pub fn recall(&mut self, other: &DatedProfile) {
        if other.set_ms > self.set_ms {
            *self.edit() = other.clone();
        }
    }
}
