//! Statements, and the backup of the history.

use tallyfern_wallet::phone::{Period, Statement, StatementLine, Subtotal};

use crate::error::WalletError;
use crate::wallet::Wallet;

/// Once a day is over, its figures never change.
#[uniffi::remote(Record)]
struct Statement {
    zone: String,
    total: Subtotal,
    /// Those that have lines.
    days: Vec<Subtotal>,
    /// Oldest first.
    lines: Vec<StatementLine>,
    /// Lines that an unchecked clock has dated after the period, though they may belong to it. They
    /// are in no sum. If there are any, say that the statement may be incomplete until a sync.
    #[uniffi(default = [])]
    unplaced: Vec<StatementLine>,
}

/// `closing` is `opening + money_in - money_out - fees`.
#[uniffi::remote(Record)]
struct Subtotal {
    first_day: String,
    last_day: String,
    opening: i64,
    money_in: i64,
    money_out: i64,
    fees: i64,
    closing: i64,
}

#[uniffi::remote(Record)]
struct StatementLine {
    /// When the balance changed, as in RFC 3339.
    time: String,
    number: u64,
    /// It changes a line of an earlier day, as a refund does.
    is_revision: bool,
    status: String,
    amount: i64,
    fee: i64,
    balance: i64,
    id: Option<String>,
    reference: Option<String>,
    /// By the payer's clock.
    sold: Option<String>,
    /// The name that the other side gave.
    party: Option<String>,
    order: Option<String>,
    /// Text from a stranger, if the payment came in.
    memo: String,
    /// This and the next two are for a firm's office, and an app has none.
    #[uniffi(default = None)]
    key: Option<String>,
    #[uniffi(default = None)]
    batch: Option<String>,
    #[uniffi(default = None)]
    name: Option<String>,
}

#[uniffi::export]
impl Wallet {
    /// Days look like `2027-01-31`, and a zone like `Africa/Nairobi` or `+03:00`. The default is today, in the device's zone.
    #[uniffi::method(default(first_day = None, last_day = None, zone = None))]
    fn statement(
        &self,
        first_day: Option<String>,
        last_day: Option<String>,
        zone: Option<String>,
    ) -> Result<Statement, WalletError> {
        let today_ms = self.reader()?.date_ms()?;
        let period =
            Period::as_of(today_ms, first_day.as_deref(), last_day.as_deref(), zone.as_deref());
        Ok(self.reader()?.statement(&period.map_err(WalletError::bad_input)?)?)
    }

    /// For a spreadsheet.
    fn statement_csv(&self, statement: Statement) -> Result<String, WalletError> {
        Ok(statement.to_csv(self.reader()?.directory()?.currency.as_ref()))
    }

    /// The whole history, sealed under the words, for `restore`. It can move no money.
    fn backup(&self) -> Result<Vec<u8>, WalletError> {
        Ok(self.reader()?.backup()?)
    }
}
