//! The payee's side of a payment, from the letter's release to the verdict.

mod accept_proof;
mod claim_after_close;
mod claim_letters;
mod consult_towers;
mod count_attestations;
mod decline_repeat;
mod end_claim;
mod guard_claim;
mod repay_debt;
mod sell_once;
