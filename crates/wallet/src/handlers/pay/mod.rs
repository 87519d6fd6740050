//! The payer's side of a payment, from the order to its outcome.

mod acknowledge_end;
mod ask_outcomes;
mod cancel_payment;
mod end_payment;
mod get_ticket;
pub(super) mod offer_payment;
mod purse;
mod renew_order;
mod take_order;
mod visit_old_relays;
