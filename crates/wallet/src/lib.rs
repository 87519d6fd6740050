//! The phone's wallet.
