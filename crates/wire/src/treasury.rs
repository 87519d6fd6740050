//! What a directory says of the operator's own money: the fees that still hold, and withdrawals.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Transaction};
use serde::{Deserialize, Serialize};

use crate::chain::coin_script;
use crate::crypto::VerifyKey;
use crate::directory::{Directory, FeeRate};
use crate::limits::MAX_AMOUNT;
use crate::{Amount, Height, RelayId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Treasury {
    pub honoured: Vec<HonouredFee>,
    /// The latest of each relay.
    pub withdrawals: Vec<WithdrawalOrder>,
}

/// A rate that a relay takes beside its listed one, since phones quote from the directory that they have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HonouredFee {
    pub relay: RelayId,
    pub rate: FeeRate,
    pub until: Height,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WithdrawalOrder {
    pub relay: RelayId,
    pub amount: Amount,
    pub to: VerifyKey,
    /// One of the relay's coins, which the transaction must spend. So the chain carries the order out
    /// at most once, whatever the relay forgets.
    pub coin: OutPoint,
}

impl WithdrawalOrder {
    pub fn is_paid_by(&self, tx: &Transaction) -> bool {
        tx.input.iter().any(|input| input.previous_output == self.coin)
            && coin_script(&self.to).is_some_and(|to| {
                tx.output
                    .iter()
                    .any(|it| it.script_pubkey == to && it.value.to_sat() == self.amount)
            })
    }
}

impl Directory {
    /// The least that `relay` takes for a payment of `amount` at this height.
    pub fn least_fee(&self, relay: RelayId, amount: Amount, height: Height) -> Amount {
        let honoured = self.treasury.honoured.iter();
        let honoured = honoured.filter(|it| it.relay == relay && height <= it.until);
        let rates = honoured.map(|it| it.rate).chain(self.relay(relay).map(|it| it.fee));
        rates.map(|rate| rate.on(amount)).min().unwrap_or(Amount::MAX)
    }

    pub fn withdrawal_of(&self, relay: RelayId) -> Option<&WithdrawalOrder> {
        self.treasury.withdrawals.iter().find(|it| it.relay == relay)
    }

    pub(crate) fn check_withdrawals(&self) -> Result<(), String> {
        let mut relays = BTreeSet::new();
        let is_sound = |order: &WithdrawalOrder| {
            relays.insert(order.relay)
                && self.relay(order.relay).is_some()
                && (1..=MAX_AMOUNT).contains(&order.amount)
                && coin_script(&order.to).is_some()
        };
        let are_sound = self.treasury.withdrawals.iter().all(is_sound);
        are_sound
            .then_some(())
            .ok_or("a relay can have one withdrawal, of a real amount to a real key".into())
    }
}
