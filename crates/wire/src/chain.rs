//! Facts about the chain, as protocol logic takes them.

use bitcoin::key::TweakedPublicKey;
use bitcoin::{ScriptBuf, Transaction};
use serde::{Deserialize, Serialize};

use crate::crypto::VerifyKey;
use crate::{Amount, Height};

/// The usual fee, for each virtual byte.
pub const USUAL_FEE_RATE: Amount = 1;

/// A confirmed transaction that spends some output.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spend {
    pub height: Height,
    pub tx: Transaction,
}

/// What confirmed blocks say of one output. The mempool does not count.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutputStatus {
    Unknown,
    Unspent { height: Height, amount: Amount },
    Spent(Spend),
}

/// The script of a plain coin, or `None` if `key` is not on the curve.
pub fn coin_script(key: &VerifyKey) -> Option<ScriptBuf> {
    key.point().map(TweakedPublicKey::dangerous_assume_tweaked).map(ScriptBuf::new_p2tr_tweaked)
}
