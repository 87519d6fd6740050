//! Moving a wallet to a new phone, and taking a read-only file over.

use tallyfern_wallet::phone::{Phone, Qr};

use crate::error::WalletError;
use crate::wallet::Wallet;

/// What the new phone shows the old one. It holds no secret.
#[derive(uniffi::Record)]
pub struct HeirCode {
    text: String,
    /// Its QR code, as a PNG file.
    png: Vec<u8>,
}

#[uniffi::export]
impl Wallet {
    /// On the new phone, while its status is awaiting. It is the same every time.
    fn heir(&self) -> Result<HeirCode, WalletError> {
        let heir = self.phone.interrupt(|phone| phone.heir())??;
        Ok(HeirCode { text: heir.to_string(), png: Qr::of_heir(heir).to_png() })
    }

    /// On the old phone. The next sync moves the channel with no close, and `HandedOver` follows.
    /// Safe to repeat.
    fn hand_over(&self, code: String) -> Result<(), WalletError> {
        let heir = code.parse()?;
        self.change(|phone| phone.hand_over(heir))
    }

    /// On the old phone: the whole wallet, encrypted for the new one. Absent before `HandedOver`.
    fn estate(&self) -> Result<Option<Vec<u8>>, WalletError> {
        Ok(self.phone.interrupt(Phone::estate)??)
    }

    /// On the new phone. It needs no coverage, and is safe to repeat.
    fn inherit(&self, estate: Vec<u8>) -> Result<(), WalletError> {
        self.change(|phone| phone.inherit(&estate))
    }

    /// Restores a read-only wallet in its own file, which keeps its history. The next syncs close
    /// the channel and open another, and every other copy turns read-only. A wallet that is not
    /// read-only keeps its channel. Its next sync asks the towers whether another phone has been
    /// restored since, and if so it turns read-only.
    fn take_over(&self) -> Result<(), WalletError> {
        self.change(|phone| phone.restore_again())
    }
}
