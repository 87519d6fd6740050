//! The wallet's own name, and the names of those whom it pays.

use tallyfern_wire::directory::Directory;
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::name::{Card, KnownName};
use tallyfern_wire::sale::Moment;

use super::SaleError;
use crate::parts::profile::Profile;
use crate::phone::{Clock, Error, Phone};

/// What a payer must be shown before it pays.
pub fn payee_name(invoice: &Invoice, directory: &Directory) -> Option<KnownName> {
    invoice.payee_name(directory, Moment::of_ms(Clock::now().unix_ms()))
}

impl Phone {
    /// As [`crate::Wallet::set_profile`]. It refuses a new certificate that payers would not believe.
    pub fn set_profile(&mut self, profile: Profile) -> Result<(), Error> {
        if let Some(Card { name, certificate: Some(certificate) }) = &profile.card
            && profile.card != self.wallet.profile().card
        {
            let own_key = self.store.seed().identity_key().public();
            let now = Moment::of_ms(Clock::now().unix_ms());
            certificate.check(self.directory(), (&own_key, name), now).map_err(SaleError::from)?;
        }
        self.wallet.parts.context.set_time(Clock::now().unix_ms());
        self.wallet.set_profile(profile)?;
        self.store_queued()
    }
}
