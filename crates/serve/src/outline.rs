//! What callers need to know of the wallet, and that seldom changes.

use tallyfern_wallet::phone::{Sale, Status, Store};
use tallyfern_wallet::{Profile, Wallet};
use tallyfern_wire::currency::Currency;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::request::PaymentRequest;
use tallyfern_wire::{Amount, RelayId};

use crate::Refusal;
use crate::refusal::Code;

pub struct Outline {
    directory: Directory,
    relay: RelayId,
    status: Status,
    profile: Profile,
    /// `None` while payments to it would not reach the wallet.
    invoice: Option<Invoice>,
}

fn can_be_paid(wallet: &Wallet) -> bool {
    wallet.knows_its_relay() && !wallet.has_left_in_mid_move()
}

impl Outline {
    pub fn of(wallet: &Wallet) -> Self {
        Self {
            directory: wallet.directory().clone(),
            relay: wallet.relay(),
            status: wallet.status(),
            profile: wallet.profile().clone(),
            invoice: can_be_paid(wallet).then(|| wallet.invoice()),
        }
    }

    pub fn fits(&self, wallet: &Wallet) -> bool {
        (self.directory.serial, self.relay, self.status, self.invoice.is_some())
            == (wallet.directory().serial, wallet.relay(), wallet.status(), can_be_paid(wallet))
            && self.profile == *wallet.profile()
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    pub fn currency(&self) -> Option<&Currency> {
        self.directory.currency.as_ref()
    }

    pub fn request(&self, amount: Option<Amount>, memo: String) -> Result<PaymentRequest, Refusal> {
        PaymentRequest::new(self.invoice()?, amount, memo).map_err(Refusal::invalid)
    }

    pub fn request_for(&self, store: &Store, sale: &Sale) -> Result<PaymentRequest, Refusal> {
        Ok(store.request_for(sale, self.invoice()?)?)
    }

    pub fn invoice(&self) -> Result<Invoice, Refusal> {
        if let Some(cause) = self.status.read_only() {
            return Err(Refusal::new(Code::ReadOnly, cause));
        }
        let early =
            || Refusal::new(Code::NotReady, "this wallet can be paid once it has a channel");
        self.invoice.clone().ok_or_else(early)
    }
}
