//! The wallet's pass.

use tallyfern_wallet::OwnPass;

use crate::error::WalletError;
use crate::wallet::Wallet;

#[uniffi::remote(Record)]
struct OwnPass {
    tier: String,
    /// It can then only collect what is held, withdraw, close and leave.
    is_suspended: bool,
    payment_limit: u64,
    day_limit: u64,
    balance_limit: u64,
    /// Within the day before the last sync began.
    spent: u64,
}

#[uniffi::export]
impl Wallet {
    /// The operator needs it to give a first pass. It is no secret.
    fn wallet_id(&self) -> Result<String, WalletError> {
        Ok(self.reader()?.wallet()?.id().to_string())
    }

    /// As of the last sync. There is none if the network requires none.
    fn own_pass(&self) -> Result<Option<OwnPass>, WalletError> {
        Ok(self.reader()?.wallet()?.pass())
    }
}
