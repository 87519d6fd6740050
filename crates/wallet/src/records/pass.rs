//! A wallet's pass, as its user sees it.

use serde::Serialize;
use tallyfern_wire::Amount;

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
