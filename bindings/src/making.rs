//! Making, opening and restoring a wallet, and changing its key.

use std::path::Path;
use std::sync::Arc;

use tallyfern_wallet::phone::{Key, Phone, Store};
use tallyfern_wire::crypto::{Secret, VerifyKey};
use tallyfern_wire::directory::{Directory, SignedDirectory};

use crate::error::WalletError;
use crate::keystore::{Keystore, adapt};
use crate::wallet::Wallet;

/// What the network's operator hands out.
#[derive(uniffi::Record)]
pub struct Network {
    /// The text of `directory.toml`. The wallet's relay brings later ones.
    directory: String,
    /// The key that must have signed it, in hex. Build this into the app.
    authority: String,
}

impl Network {
    fn verified(&self) -> Result<Directory, WalletError> {
        let authority = serde_json::from_value(self.authority.trim().into())
            .map_err(|_| WalletError::bad_input("the authority is 64 hex digits"))?;
        verified_directory(&self.directory, Some(&authority))
    }
}

pub fn verified_directory(
    text: &str,
    authority: Option<&VerifyKey>,
) -> Result<Directory, WalletError> {
    let signed: SignedDirectory = toml::from_str(text).map_err(|error| {
        WalletError::BadInput(format!(
            "the directory cannot be read as the text of a directory.toml: {}",
            error.message()
        ))
    })?;
    signed.verified(authority).cloned().map_err(WalletError::BadInput)
}

fn read_key(bytes: Vec<u8>) -> Result<Key, WalletError> {
    // An array that the app forgot to fill would otherwise pass for a key.
    let bytes = <[u8; 32]>::try_from(bytes).ok().filter(|bytes| *bytes != [0; 32]);
    let key = bytes.map(|bytes| Key::Raw(Secret(bytes)));
    key.ok_or_else(|| WalletError::bad_input("the key must be 32 random bytes"))
}

#[uniffi::export]
impl Wallet {
    /// Makes a wallet with fresh words, encrypted under `key`: 32 random bytes from the app's
    /// keystore. Its first sync opens its channel. It never replaces a wallet.
    #[uniffi::constructor]
    fn create(
        path: String,
        key: Vec<u8>,
        keystore: Arc<dyn Keystore>,
        network: Network,
    ) -> Result<Self, WalletError> {
        let (path, key, directory) = (Path::new(&path), read_key(key)?, network.verified()?);
        let relay = directory.draw_relay(rand::random());
        let relay = relay.ok_or_else(|| WalletError::bad_input("no relay takes new wallets"))?;
        let mut phone = Phone::create(path, &key, adapt(keystore.clone()), directory, relay)?;
        phone.note_relay_as_drawn()?;
        phone.open_with_coins()?;
        Self::new(phone, Store::open(path, &key)?, adapt(keystore))
    }

    /// Makes a wallet from a lost one's words. Its syncs have the relay close the old channel, and
    /// open another with the money.
    /// `history` is what `backup` gave.
    #[uniffi::constructor(default(history = None))]
    fn restore(
        path: String,
        key: Vec<u8>,
        keystore: Arc<dyn Keystore>,
        network: Network,
        words: String,
        history: Option<Vec<u8>>,
    ) -> Result<Self, WalletError> {
        let (path, key) = (Path::new(&path), read_key(key)?);
        let (marks, directory, words) =
            (adapt(keystore.clone()), network.verified()?, &words.parse()?);
        let phone = match history {
            Some(backup) => {
                Phone::restore_with_history(path, &key, marks, directory, words, &backup)
            }
            None => Phone::restore(path, &key, marks, directory, words),
        }?;
        Self::new(phone, Store::open(path, &key)?, adapt(keystore))
    }

    /// Makes the wallet on a new phone that the old one is to hand over to: see `heir`.
    #[uniffi::constructor]
    fn await_handover(
        path: String,
        key: Vec<u8>,
        keystore: Arc<dyn Keystore>,
        network: Network,
        words: String,
    ) -> Result<Self, WalletError> {
        let (path, key, words) = (Path::new(&path), read_key(key)?, words.parse()?);
        let phone = Phone::await_handover(
            path,
            &key,
            adapt(keystore.clone()),
            network.verified()?,
            &words,
        )?;
        Self::new(phone, Store::open(path, &key)?, adapt(keystore))
    }

    /// A wallet can be open only once at a time. It starts offline, and read-only if the file does
    /// not match its mark in `keystore`.
    #[uniffi::constructor]
    fn open(path: String, key: Vec<u8>, keystore: Arc<dyn Keystore>) -> Result<Self, WalletError> {
        let (path, key) = (Path::new(&path), read_key(key)?);
        Self::new(
            Phone::open(path, &key, adapt(keystore.clone()))?,
            Store::open(path, &key)?,
            adapt(keystore),
        )
    }
}

/// Puts a wallet that is not open under another key. It takes the words, so the old key may be lost.
#[uniffi::export]
fn change_key(path: String, words: String, key: Vec<u8>) -> Result<(), WalletError> {
    Ok(Store::change_key(path.as_ref(), &words.parse()?, &read_key(key)?)?)
}
