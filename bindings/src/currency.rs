//! Amounts as the user reads and types them.

use tallyfern_wire::currency::{self, TypedAmount};
use tallyfern_wire::text::numeral;

use crate::error::WalletError;
use crate::wallet::Wallet;

/// With two decimals, every amount in this library counts hundredths.
#[derive(uniffi::Record)]
pub struct Currency {
    code: String,
    decimals: u8,
}

/// Writes and reads amounts. It touches no file, so the UI thread may call it.
#[derive(uniffi::Object)]
pub struct AmountFormat(Option<currency::Currency>);

#[uniffi::export]
impl AmountFormat {
    /// Absent on a network that names none.
    fn currency(&self) -> Option<Currency> {
        self.0.as_ref().map(|it| Currency { code: it.code().into(), decimals: it.decimals() })
    }

    /// "1,025.50 KES", or with no currency "102,550".
    fn format(&self, amount: u64) -> String {
        currency::shown(amount, self.0.as_ref())
    }

    /// Reads what `format` writes. A bare number is in the currency, so "25" is "25.00 KES".
    /// Whatever could mean two amounts, such as "12,50", is `BadInput`.
    fn parse(&self, text: String) -> Result<u64, WalletError> {
        let mut text = numeral(&text);
        if let (Some(ours), (_, None)) = (&self.0, currency::split_code(&text)) {
            text = format!("{text} {}", ours.code());
        }
        let amount = text.parse::<TypedAmount>().and_then(|typed| typed.worth(self.0.as_ref()));
        amount.map_err(WalletError::bad_input)
    }
}

#[uniffi::export]
impl Wallet {
    /// For the network's currency.
    fn amount_format(&self) -> Result<AmountFormat, WalletError> {
        Ok(AmountFormat(self.reader()?.directory()?.currency))
    }
}
