//! The wallet for apps, exported through UniFFI. See `docs/apps.md`.

mod error;
mod handover;
mod keystore;
mod making;
mod online;
mod records;
mod upkeep;
mod wallet;

uniffi::setup_scaffolding!("tallyfern");
