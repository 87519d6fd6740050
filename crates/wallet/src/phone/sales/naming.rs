//! What the wallet's invoices say of it, and what others' say of them.

use tallyfern_wire::directory::Directory;
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::name::{Card, KnownName};

use super::SaleError;
use crate::parts::profile::Profile;
use crate::phone::{Error, Phone};
use crate::records::calendar::Date;
use crate::records::life::{Span, blocks_to_ask};

/// What a payer must be shown before it pays.
pub fn payee_name(invoice: &Invoice, directory: &Directory, now: Date) -> Option<KnownName> {
    invoice.payee_name(directory, now.moment())
}

/// The least time to collect that a payment of `invoice` gets, if its payee asks for one.
pub fn asked_time(invoice: &Invoice, directory: &Directory) -> Option<Span> {
    directory.blocks_asked_by(invoice).map(|it| Span::of_blocks(it, directory.block_ms))
}

impl Phone {
    /// Has the invoices that are made from now on ask each payer for at least this time.
    pub fn set_time_to_collect(&mut self, span: Option<Span>) -> Result<(), Error> {
        let asked = span.map(|it| blocks_to_ask(it, self.directory())).transpose();
        let blocks_to_collect = asked.map_err(SaleError::from)?;
        self.set_profile(Profile { blocks_to_collect, ..self.wallet.profile().clone() })
    }

    /// As [`crate::Wallet::set_profile`]. It refuses a new certificate that payers would not believe.
    pub fn set_profile(&mut self, profile: Profile) -> Result<(), Error> {
        if let Some(Card { name, certificate: Some(certificate) }) = &profile.card
            && profile.card != self.wallet.profile().card
        {
            let own_key = self.store.seed().identity_key().public();
            let now = self.wallet.date().moment();
            certificate.check(self.directory(), (&own_key, name), now).map_err(SaleError::from)?;
        }
        self.tell_time();
        self.wallet.set_profile(profile)?;
        self.store_queued()
    }
}
