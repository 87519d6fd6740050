//! A sale with little coverage: cancelling, tickets and accepting.

use tallyfern_wallet::Span;
use tallyfern_wallet::phone::{Cancellation, Error, Qr};

use crate::error::WalletError;
use crate::wallet::Wallet;

/// The proof that a payment is held. Only its payee can read it.
#[derive(uniffi::Record)]
pub struct Ticket {
    code: String,
    /// Its QR code, as a PNG file.
    qr_png: Vec<u8>,
}

/// A payment that is held for this wallet. `Received` follows, or else `Missed`.
#[derive(uniffi::Record)]
pub struct AcceptedPayment {
    hash: String,
    reference: String,
    amount: u64,
    /// Text from a stranger.
    memo: String,
    /// Sync before this Unix time.
    collect_by_ms: u64,
    /// False for open notes, which a cheat can spend twice. Show those as funded, not confirmed.
    is_confirmed: bool,
    /// The Unix time that the wallet presumed, if it could not measure it, as after a reboot with no
    /// sync. Have the trader confirm it: if it is in fact later, so much less time is left.
    #[uniffi(default = None)]
    clock_unchecked_ms: Option<u64>,
}

impl AcceptedPayment {
    fn of(wallet: &tallyfern_wallet::Wallet, it: &tallyfern_wallet::Accepted) -> Self {
        let (hash, reference) = (it.face.hash.to_string(), it.face.hash.reference().to_string());
        let (amount, memo) = (it.face.amount, it.memo.clone());
        Self {
            hash,
            reference,
            amount,
            memo,
            collect_by_ms: wallet.collect_by(it).unix_ms(),
            is_confirmed: it.is_confirmed,
            clock_unchecked_ms: it.presumed_ms(),
        }
    }
}

#[uniffi::export]
impl Wallet {
    /// Calls off a payment that is not saved. True if this phone will never send it: it is `Cancelling`
    /// until a sync has told the towers, and gives `Rejected`. One that was `Rejected` already stays so,
    /// with its reason. False if its relay may have had it: the next sync then gives `Rejected`, or
    /// `Saved` if it was too late.
    fn cancel_payment(&self, id: u64) -> Result<bool, WalletError> {
        Ok(self.change(|phone| phone.cancel(id))? != Cancellation::Undecided)
    }

    /// For the payee's `accept`. The sync that saves a payment brings it. `NotReady` means that another may.
    fn ticket(&self, id: u64) -> Result<Ticket, WalletError> {
        let found = self.reader()?.ticket(id);
        if matches!(found, Err(Error::NoTicket(cause)) if cause.may_come()) {
            self.change(|phone| phone.want_ticket(id))?;
        }
        Ok(found.map(|it| Ticket { code: it.to_string(), qr_png: Qr::of_code(&it).to_png() })?)
    }

    /// Checks what a buyer shows, with no coverage, and counts it once. Hand over goods only if it succeeds,
    /// and for the amount that it gives. Unless the second argument says otherwise, six hours must be left to collect.
    #[uniffi::method(default(collect_within_seconds = None))]
    fn accept(
        &self,
        code: String,
        collect_within_seconds: Option<u64>,
    ) -> Result<AcceptedPayment, WalletError> {
        let least = collect_within_seconds.map(Span::from_seconds);
        self.change(|phone| {
            let accepted = phone.accept(&code, least)?;
            Ok(AcceptedPayment::of(phone.wallet(), &accepted))
        })
    }

    /// Those that have yet to arrive, the most urgent first.
    fn accepted(&self) -> Result<Vec<AcceptedPayment>, WalletError> {
        let wallet = self.reader()?.wallet()?;
        Ok(wallet.accepted_sales().iter().map(|it| AcceptedPayment::of(&wallet, it)).collect())
    }
}
