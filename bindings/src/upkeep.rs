//! Keeping a wallet in step with its network: a new directory, a wake token, and news of updates.

use tallyfern_wallet::{self as wallet, WakeToken};

use crate::error::WalletError;
use crate::making::verified_directory;
use crate::wallet::Wallet;

/// The network requires a feature that this app lacks. `lacking` is its name.
#[derive(uniffi::Enum)]
pub enum Update {
    /// Everything works until that block.
    Soon { lacking: String, from_height: u32 },
    /// The wallet makes no new payment. It still collects, withdraws and leaves.
    Needed { lacking: String },
}

#[uniffi::export]
impl Wallet {
    /// Whether the app should be updated, as of the last sync.
    fn update(&self) -> Result<Option<Update>, WalletError> {
        Ok(self.reader()?.wallet()?.update().map(|update| match update {
            wallet::Update::Soon { lacking, from } => {
                Update::Soon { lacking: lacking.to_string(), from_height: from }
            }
            wallet::Update::Needed { lacking } => Update::Needed { lacking: lacking.to_string() },
        }))
    }

    /// Up to 512 bytes, which the relay posts to the operator's push gateway when a payment waits.
    /// The next sync takes it there. An empty token asks for no pushes.
    fn set_wake_token(&self, token: Vec<u8>) -> Result<(), WalletError> {
        let token = WakeToken::new(token).map_err(WalletError::bad_input)?;
        self.phone.order(|phone| phone.set_wake_token(token))
    }

    /// Sixteen digits for the user to read out. They show the operator's support this wallet's channel,
    /// held payments and latest rejections, for 6 to 12 hours. It needs no coverage.
    fn support_code(&self) -> Result<String, WalletError> {
        Ok(wallet::phone::support_code(&self.reader()?.wallet()?))
    }

    /// Why a restored wallet may be unable to tell whether an order is new, in words for its user.
    fn doubts(&self) -> Result<Vec<String>, WalletError> {
        Ok(self.reader()?.wallet()?.doubts().iter().map(|it| it.to_string()).collect())
    }

    /// Lets ten orders pass that `doubts` would stop. Show the user those first: an order that only the
    /// lost phone knew is paid again if it is repeated.
    fn allow_orders(&self) -> Result<(), WalletError> {
        self.phone.order(|phone| phone.allow_orders(wallet::phone::USUAL_GRANTS).map(drop))
    }

    /// Takes the text of a `directory.toml`, for a wallet that knows no server that still runs.
    /// One that is no later than the wallet's own changes nothing.
    fn take_directory(&self, directory: String) -> Result<(), WalletError> {
        let directory = verified_directory(&directory, None)?;
        self.phone.order(|phone| {
            phone.check_directory(&directory).map_err(WalletError::bad_input)?;
            phone.take_directory(&directory).map(drop).map_err(WalletError::from)
        })
    }
}
