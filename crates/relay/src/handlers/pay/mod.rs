//! The payer's side of a payment: its offer, its release and its verdict.

pub(super) mod admit_offer;
mod answer_payer;
mod assign_notes;
mod back_notes;
mod decide_payment;
mod give_verdict;
mod keep_cover;
mod take_release;
