//! The keys of records that no one name is enough for.

use serde::{Deserialize, Serialize};
use tallyfern_wire::PaymentHash;

/// Where a letter is stored: under its hash, unless another was there first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct LetterKey(pub PaymentHash);
