//! A wallet's pass, as its user sees it.

use serde::Serialize;
use tallyfern_wire::Amount;
use tallyfern_wire::phone::Rejection;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct OwnPass {
    pub tier: String,
    pub is_suspended: bool,
    pub payment_limit: Amount,
    pub day_limit: Amount,
    pub balance_limit: Amount,
    /// Within the day before its last sync began.
    pub spent: Amount,
}

impl OwnPass {
    pub fn check_suspension(&self) -> Result<(), Rejection> {
        if self.is_suspended { Err(Rejection::Suspended) } else { Ok(()) }
    }

    pub fn check_size(&self, payment: Amount) -> Result<(), Rejection> {
        if payment > self.payment_limit { Err(Rejection::PaymentLimit) } else { Ok(()) }
    }
}
