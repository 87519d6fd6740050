//! The support code, by the wallet's calendar.

use crate::Wallet;

/// Whoever is told it, and has the operator's tokens, sees the wallet's channel and payments for some hours.
pub fn support_code(wallet: &Wallet) -> String {
    wallet.support_code(wallet.date().unix_ms()).to_string()
}
