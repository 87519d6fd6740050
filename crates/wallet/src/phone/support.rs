//! The support code, by the phone's clock.

use super::clock::Clock;
use crate::Wallet;

/// Whoever is told it, and has the operator's tokens, sees the wallet's channel and payments for some hours.
pub fn support_code(wallet: &Wallet) -> String {
    wallet.support_code(Clock::now().unix_ms()).to_string()
}
