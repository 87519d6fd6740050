//! The wallet for apps, exported through UniFFI. See `docs/guides/apps.md`.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod cancellation;
mod causes;
mod currency;
mod deadlines;
mod error;
mod forks;
mod handover;
mod keystore;
mod log_thread;
mod logging;
mod making;
mod numbers;
mod online;
mod pass;
mod purse;
mod records;
mod sales;
mod schedule;
mod stall;
mod statement;
mod upkeep;
mod wallet;

uniffi::setup_scaffolding!("tallyfern");
