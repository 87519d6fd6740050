//! Relays: held payments, mailboxes and trunks.
//!
//! [`Relay`] is the leader's logic alone: inputs in, and a [`Turn`] of writes and outputs out.
//! A [`Gate`] holds the outputs until the writes are committed. [`run`] drives both on sockets and a replicated log.
//!
//! # The driver's loop
//!
//! A replica that has won a term loads a relay from its copy of the records, and drops it when the
//! term ends. The relay reads no clock, socket or random source, so the driver brings it all three.
//!
//! ```no_run
//! use tallyfern_relay::{Gate, Input, LoadError, Output, Relay, Settings};
//! use tallyfern_replica::{Batch, StateView};
//! use tallyfern_wire::crypto::Secret;
//!
//! enum Event {
//!     Inputs(Vec<Input>),
//!     Committed(u64),
//!     Timer,
//! }
//!
//! trait Surroundings {
//!     fn now_ms(&self) -> u64;
//!     /// `None` once the term is over.
//!     fn next_event(&mut self, wake_at_ms: Option<u64>) -> Option<Event>;
//!     fn replicate(&mut self, sequence: u64, batch: Batch);
//!     fn carry_out(&mut self, output: Output);
//!     fn read_tip(&mut self, asked_ms: u64);
//! }
//!
//! fn lead(io: &mut impl Surroundings, own: Settings, state: &StateView) -> Result<(), LoadError> {
//!     let mut relay = Relay::load(own, state, io.now_ms())?;
//!     relay.take_over(None, Secret::random());
//!     // The first inputs are the blocks after `relay.cursor()`. Once the relay `is_ready`, the
//!     // driver accepts connections and keeps links to its `nodes_to_dial`.
//!     let (mut gate, mut wake_at_ms) = (Gate::default(), None);
//!     while let Some(event) = io.next_event(wake_at_ms) {
//!         match event {
//!             Event::Inputs(inputs) => relay.handle_all(io.now_ms(), inputs),
//!             Event::Committed(sequence) => {
//!                 relay.time_commit(io.now_ms(), &gate);
//!                 gate.on_committed(sequence).for_each(|output| io.carry_out(output));
//!             }
//!             Event::Timer => {}
//!         }
//!         let cleared = gate.pass(relay.poll(io.now_ms()));
//!         cleared.outputs.into_iter().for_each(|output| io.carry_out(output));
//!         cleared.proposal.into_iter().for_each(|it| io.replicate(it.sequence, it.batch));
//!         cleared.read_tip.into_iter().for_each(|asked_ms| io.read_tip(asked_ms));
//!         wake_at_ms = cleared.wake_at_ms;
//!     }
//!     Ok(())
//! }
//! ```
//!
//! # Inside
//!
//! Each module uses only those below it.
//!
//! | module | job |
//! | --- | --- |
//! | `relay` | Routes each input, and fixes the order of a turn ([`Relay::poll`]) |
//! | `handlers`, `queries` | The steps and the questions that span several parts |
//! | `borrows` | The list of the parts that each of those may read and change |
//! | `parts` | The state. Only a part's own methods change its fields. |
//! | `plan` | Where the relay's money must go, as a pure function of its position |
//! | `upgrade` | What is kept for the data and the channels of earlier releases |
//! | `store`, `effects`, `timing` | Replicated tables; outputs, timers and deadlines; how long each wait is |
//!
//! | to add | change |
//! | --- | --- |
//! | A message | Its arm in `relay/phones.rs` or `relay/peers.rs`, which calls a part or a handler |
//! | A table | [`Prefix`], and the `stored!` line of the part that owns it |
//! | A part | `Parts`, and `part!` in `borrows` |
//! | A handler, or a part that one needs | `borrows/table.rs` |
//!
//! The handlers lie in folders by subject. A payment passes through `channel/update_channel`,
//! `pay/admit_offer` and `pay/decide_payment` at its payer's relay, and then `collect/keep_mailbox`
//! at its payee's. When the payee wakes, `collect/claim_letters` asks for it, `pay/take_release` and
//! `channel/update_trunk` carry it over, and `collect/take_reveal` takes the preimage back to the
//! payer's relay, which answers in `pay/give_verdict`.

#[macro_use(handler, query)]
extern crate tallyfern_borrows;

mod admin;
mod borrows;
mod config;
mod context;
mod driver;
mod effects;
#[cfg(test)]
mod fixtures;
mod gate;
mod handlers;
mod invariants;
mod io;
mod old_cutoffs;
mod parts;
mod plan;
mod queries;
mod relay;
mod sentry;
mod store;
mod timing;
mod upgrade;

pub use admin::owner_of_code;
pub use config::{Config, Settings};
pub use driver::{idle_pongs, run};
pub use gate::{Cleared, Gate, Proposal};
pub use invariants::Broken;
pub use io::{Input, Node, Outbid, Output, Turn, timed_out};
pub use old_cutoffs::payments_with_old_cutoffs;
pub use parts::books::Stocktaking;
pub use parts::pace::Delays;
pub use parts::seeds::channel_keys;
pub use parts::utxos::FEE_RESERVE;
pub use relay::Relay;
pub use sentry::Sentry;
pub use store::{LoadError, Prefix, whole_record};
