//! The operator's rules for its customers. They are the first of a directory's [`LaterFields`].

use serde::{Deserialize, Serialize};

use crate::crypto::DhPublic;
use crate::deadlines::{DEFAULT_EXPIRY_BLOCKS, MAX_EXPIRY_BLOCKS};
use crate::directory::{Directory, LaterFields};
use crate::invoice::Invoice;
use crate::pass::PassRules;
use crate::registrar::Registrar;
use crate::weights::Weights;
use crate::{Height, codec};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// The most blocks to collect in that an invoice can ask for. A payer may give more.
    pub longest_collect: Height,
    pub registrar: Option<Registrar>,
    pub passes: PassRules,
    pub weights: Weights,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            longest_collect: 7 * DEFAULT_EXPIRY_BLOCKS,
            registrar: None,
            passes: PassRules::default(),
            weights: Weights::default(),
        }
    }
}

impl From<&Policy> for LaterFields {
    fn from(policy: &Policy) -> Self {
        Self(if *policy == Policy::default() { Vec::new() } else { codec::encode(policy) })
    }
}

impl Directory {
    pub fn policy(&self) -> Policy {
        codec::decode_padded(&self.later.0).unwrap_or_default()
    }

    pub fn is_registrars_key(&self, link_key: &DhPublic) -> bool {
        self.policy().registrar.is_some_and(|it| it.link_key == *link_key)
    }

    /// The policy's bound, as far as relays hold a payment for so long.
    pub fn longest_collect(&self) -> Height {
        self.policy().longest_collect.min(self.margins.blocks_to_collect(MAX_EXPIRY_BLOCKS))
    }

    /// The least that every payment of this invoice gets.
    pub fn blocks_asked_by(&self, invoice: &Invoice) -> Option<Height> {
        invoice.blocks_to_collect().map(|asked| asked.min(self.longest_collect()))
    }
}
