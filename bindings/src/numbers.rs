//! Looking numbers up, and contacts.

use std::time::Duration;

use tallyfern_wallet::ShownContact;
use tallyfern_wallet::phone::Error;
use tallyfern_wire::number::Number;
use tallyfern_wire::request::PaymentRequest;

use crate::error::WalletError;
use crate::wallet::Wallet;

type Contact = ShownContact;

/// Whose a phone number or a till number was when the registrar was asked.
#[uniffi::remote(Record)]
struct Contact {
    /// With its country's code, unless it is a till's.
    number: String,
    /// Show it before the user confirms a payment.
    name: String,
    /// From the Unix epoch. If you pay a saved contact with no new look-up, show this too.
    checked_ms: u64,
    /// The number has since been seen with another wallet or none. It is not paid until it is saved again.
    is_outdated: bool,
    /// For `pay`, `pay_from_purse` and `save_contact`.
    request: String,
}

/// Whether a user's text is meant for `look_up`, and is no request.
#[uniffi::export]
fn is_number(text: String) -> bool {
    Number::is_meant_by(&text)
}

impl Wallet {
    fn number(&self, text: &str) -> Result<Number, WalletError> {
        Ok(self.reader()?.payees([])?.number(text).map_err(Error::from)?)
    }
}

#[uniffi::export]
impl Wallet {
    /// Asks the registrar, in one round trip, beside a sync too. It takes a number as people type it.
    /// `NotReady` means that no answer came, or that today's look-ups are used up.
    #[uniffi::method(default(budget_ms = 15000))]
    fn look_up(&self, number: String, budget_ms: u32) -> Result<Contact, WalletError> {
        self.number(&number)?;
        let mut payees = self.reader()?.payees([&*number])?;
        let asking = payees.look_up(Duration::from_millis(budget_ms.into()));
        self.wait_apart(asking)?.map_err(Error::from)?;
        self.change(|phone| phone.note_lookups(&payees))?;
        Ok(Contact::of(payees.invoice(&number).map_err(Error::from)?))
    }

    /// `request` is from `look_up`. If the number changes hands later, payments to it are refused
    /// until it is saved again. The next sync backs it up.
    fn save_contact(&self, request: String) -> Result<(), WalletError> {
        let request: PaymentRequest = request.parse()?;
        self.change(|phone| phone.save_contact(&request.invoice))
    }

    fn remove_contact(&self, number: String) -> Result<(), WalletError> {
        let number = self.number(&number)?;
        self.change(|phone| phone.remove_contact(number))
    }

    /// It needs no coverage.
    fn contact(&self, number: String) -> Result<Option<Contact>, WalletError> {
        let (number, wallet) = (self.number(&number)?, self.reader()?.wallet()?);
        Ok(wallet.contact(number).map(|it| it.shown()))
    }

    fn contacts(&self) -> Result<Vec<Contact>, WalletError> {
        let wallet = self.reader()?.wallet()?;
        Ok(wallet.contacts().map(|it| it.shown()).collect())
    }
}
