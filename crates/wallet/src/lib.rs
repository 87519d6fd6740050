//! The phone's wallet.
//!
//! [`Wallet`] is the logic alone: inputs in, and a [`Turn`] of writes, outputs and events out.
//! [`phone::Phone`] runs it on a disk and a network.
//!
//! # The driver's loop
//!
//! The wallet reads no clock, socket, disk or random source, so a driver brings it all four.
//!
//! ```no_run
//! use std::io::Result;
//!
//! use tallyfern_wallet::{Event, Incoming, Input, Output, Payment, PaymentKey, Turn, Wallet};
//! use tallyfern_wire::PaymentHash;
//! use tallyfern_wire::sale::OrderName;
//!
//! trait Surroundings {
//!     fn now_ms(&self) -> u64;
//!     /// `None` if `wake_at_ms` comes first.
//!     fn next_input(&mut self, wake_at_ms: Option<u64>) -> Option<Input>;
//!     fn has_stored(&self, repeat_key: &PaymentHash) -> Result<bool>;
//!     /// Each with the Unix time at which it began.
//!     fn payments_with(&self, key: PaymentKey) -> Vec<(u64, Payment)>;
//!     fn payments_towards(&self, order: &OrderName) -> Result<Vec<Incoming>>;
//!     /// Writes the account, directory and payments in one transaction, and then the mark.
//!     fn store(&mut self, turn: &Turn) -> Result<()>;
//!     fn carry_out(&mut self, output: Output);
//!     fn show(&mut self, event: Event);
//! }
//!
//! // The wallet comes from `Wallet::new`, or from `Wallet::load` and then `check_mark`.
//! fn drive(io: &mut impl Surroundings, mut wallet: Wallet) -> Result<()> {
//!     wallet.handle(io.now_ms(), Input::Online);
//!     loop {
//!         wallet.join_history(|told| io.payments_with(told.key()));
//!         wallet.sort_order_payments(io.now_ms(), |order| io.payments_towards(order))?;
//!         let turn = wallet.poll(io.now_ms(), |key| io.has_stored(key))?;
//!         // Nothing of a turn is sent or shown until its writes are on the disk.
//!         io.store(&turn)?;
//!         turn.outputs.into_iter().for_each(|output| io.carry_out(output));
//!         turn.events.into_iter().for_each(|event| io.show(event));
//!         if wallet.is_synced() {
//!             return Ok(());
//!         }
//!         if let Some(input) = io.next_input(turn.wake_at_ms) {
//!             wallet.handle(io.now_ms(), input);
//!         }
//!     }
//! }
//! ```
//!
//! For `has_stored`, index each payment by its `repeat_key`. A full driver makes two more calls
//! before each `poll`. [`Wallet::join_history`] keeps a restore from giving a stored payment a
//! second line. Without [`Wallet::sort_order_payments`], no order is collected.
//!
//! # Inside
//!
//! Each module uses only those below it.
//!
//! | module | job |
//! | --- | --- |
//! | `phone` | The driver: the file, the keystore, the radio and the books |
//! | `wallet` | Routes each input, and fixes the order of a turn (`advance`) |
//! | `handlers`, `queries` | The steps and the questions that span several parts |
//! | `borrows` | The list of the parts that each of those may read and change |
//! | `upgrade`, `account` | The layouts of earlier releases, and the current one |
//! | `parts` | The state. Only a part's own methods change it. |
//! | `effects`, `records`, `timing` | The turn so far; the values that are stored and shown; how long each wait is |
//!
//! | to add | change |
//! | --- | --- |
//! | A user's order | A method in `wallet/orders.rs`, which calls a handler |
//! | A message | Its arm in `wallet/frames.rs`, which calls a part or a handler |
//! | A stored field | Its part's record, and `account.rs` |
//! | A part | `Parts`, and `part!` in `borrows` |
//! | A handler, or a part that one needs | `borrows/table.rs` |
//!
//! The handlers lie in folders by subject. At its payer, a payment passes through `pay/take_order`,
//! `pay/offer_payment`, `channel/update_channel` and `pay/end_payment`. At its payee,
//! `collect/claim_letters` takes the letter and judges the lock, `collect/consult_towers` gives the
//! towers its record, and `collect/end_claim` shows how it ended. A restore begins in
//! `restore/recover_channel`.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod account;
mod backoff;
mod borrows;
mod config;
mod context;
mod effects;
mod handlers;
mod invariants;
mod io;
mod parts;
pub mod phone;
mod queries;
mod records;
mod retries;
mod timing;
mod upgrade;
#[cfg(test)]
mod vectors;
mod wallet;

pub use config::Setup;
pub use invariants::Broken;
pub use io::*;
pub use parts::contacts::{Contact, ShownContact};
pub use parts::link::waking::{WakeToken, WakeTokenTooLong};
pub use parts::profile::Profile;
pub use records::accepted::{AcceptError, Accepted};
pub use records::balance::Balance;
pub use records::calendar::Date;
pub use records::clocks::Boot;
pub use records::custody::ReadOnly;
pub use records::custody::{HandoverError, Heir};
pub use records::doubt::{AskedId, Doubt, Doubts, IdUse};
pub use records::handling::Wishes;
pub use records::ids::{IdSet, OrderId};
pub use records::incoming::{Incoming, IncomingStage};
pub use records::joining::PaymentKey;
pub use records::life::{Life, LifeError, Lifetime, Span, SpanError};
pub use records::lookup::{LookupError, MAX_CONTACTS};
pub use records::mark::Mark;
pub use records::orders::CloseError;
pub use records::orders::FundsError;
pub use records::orders::Update;
pub use records::orders::{OpenError, Opening};
pub use records::orders::{Order, PayError};
pub use records::outgoing::{Expiry, Outgoing, OutgoingStage};
pub use records::pass::OwnPass;
pub use records::payment::{Direction, Payment};
pub use records::phase::CloseReport;
pub use records::purchase::Purchase;
pub use records::purse::{LostNotes, PaidInNotes, PurseError, PurseSummary, PurseWish};
pub use records::stamp::Stamp;
pub use wallet::Wallet;
