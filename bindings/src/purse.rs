//! A sale with both phones offline. The payee calls `accept`, as for a ticket.

use tallyfern_wallet::phone::Qr;
use tallyfern_wallet::{Life, Order, PaidInNotes, PurseWish, Span};
use tallyfern_wire::request::PaymentRequest;

use crate::error::WalletError;
use crate::wallet::Wallet;

/// Notes that share a cutoff.
#[derive(uniffi::Record)]
pub struct Purse {
    /// Those that can be spent now, smallest first.
    notes: Vec<u64>,
    /// All of them, with their fees.
    locked: u64,
    /// The block after which unspent ones come back.
    cutoff: u32,
    /// The identity key of the one payee that they are bound to, in hex.
    payee: Option<String>,
}

/// What the payee's `accept` takes. Only that payee can read it.
#[derive(uniffi::Record)]
pub struct Notes {
    code: String,
    /// Its QR code, as a PNG file.
    qr_png: Vec<u8>,
    fee: u64,
    /// Each note is a payment of its own. The largest comes first, and has the order's id.
    ids: Vec<u64>,
    is_bound: bool,
}

#[uniffi::export]
impl Wallet {
    /// Has each sync keep `amount` in notes. 0 ends that. With a payee's request they are bound to her. They pay
    /// any `sales` prices exactly that are multiples of `step`, and last three days unless `lasting_seconds` is given.
    #[uniffi::method(default(payee = None, lasting_seconds = None, sales = 4, step = 1))]
    fn keep_purse(
        &self,
        amount: u64,
        payee: Option<String>,
        lasting_seconds: Option<u64>,
        sales: u8,
        step: u64,
    ) -> Result<(), WalletError> {
        let request = payee.as_deref().map(str::parse::<PaymentRequest>).transpose()?;
        let wish = PurseWish {
            sales,
            step,
            payee: request.map(|it| it.invoice.payee),
            ..PurseWish::of(amount)
        };
        let wish =
            wish.lasting(lasting_seconds.map(Span::from_seconds), &self.reader()?.directory()?);
        let wish = wish.map_err(WalletError::bad_input)?;
        self.change(|phone| phone.keep_purse(wish))
    }

    fn purses(&self) -> Result<Vec<Purse>, WalletError> {
        let purses = self.reader()?.wallet()?.purses().into_iter().map(|it| {
            let payee = it.payee.map(|payee| payee.identity_key.to_string());
            Purse { notes: it.notes, locked: it.locked, cutoff: it.cutoff, payee }
        });
        Ok(purses.collect())
    }

    /// As `pay`, with notes and no coverage. A repeat gives the same code until the notes have ended.
    #[uniffi::method(default(amount = None, memo = None))]
    fn pay_from_purse(
        &self,
        id: u64,
        request: String,
        amount: Option<u64>,
        memo: Option<String>,
    ) -> Result<Notes, WalletError> {
        let request: PaymentRequest = request.parse()?;
        let (amount, memo) =
            (request.amount_to_pay(amount)?, memo.unwrap_or(request.memo().into()));
        let expiry =
            Life::Usual.on(&self.reader()?.directory()?).map_err(WalletError::bad_input)?.expiry();
        let order = Order { id, invoice: request.invoice, amount, memo, expiry };
        let PaidInNotes { code, fee, ids, is_bound } =
            self.change(|phone| phone.pay_from_purse(order))?;
        Ok(Notes {
            code: code.to_string(),
            qr_png: Qr::of_code(&code).to_png(),
            fee,
            ids,
            is_bound,
        })
    }

    /// For notes that the payee has refused. This phone will not submit them, so they come back at their
    /// cutoff unless she does. False if it may have submitted them already.
    fn withhold_notes(&self, id: u64) -> Result<bool, WalletError> {
        self.change(|phone| phone.withhold_sale(id))
    }

    /// The most that `accept` takes in open notes that are not yet collected. It is 0 at first.
    fn note_cap(&self) -> Result<u64, WalletError> {
        Ok(self.reader()?.wallet()?.note_cap())
    }

    fn set_note_cap(&self, cap: u64) -> Result<(), WalletError> {
        self.change(|phone| phone.set_note_cap(cap))
    }
}
