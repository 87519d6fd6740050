//! The payee's side of a payment: its letter, its claim and its reveal.

mod carry_to_towers;
pub(crate) mod claim_letters;
mod forward_moved;
mod grant_room;
mod keep_mailbox;
mod take_reveal;
mod wake_payee;
mod watch_claims;
