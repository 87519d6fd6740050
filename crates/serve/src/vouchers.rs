//! What the office keeps of each order: its names, its token's charge, and the terms that the
//! wallet does not keep.

use serde::{Deserialize, Serialize};
use tallyfern_wallet::Expiry;
use tallyfern_wire::Amount;

use crate::office::Record;
use crate::payments::Names;
use crate::refusal::Code;
use crate::spending::Now;
use crate::tokens::Token;
use crate::{Office, Refusal, Time};

/// It is stored before its payment or withdrawal, so after a crash the wallet may lack that.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Voucher {
    pub names: Names,
    pub expiry: Option<Expiry>,
    /// With the fee.
    pub total: Amount,
    /// Of a refund: whether its caller asked for all that was left.
    pub is_the_rest: Option<bool>,
}

impl Record for Voucher {
    const KIND: &'static str = "voucher";
}

impl Voucher {
    pub fn get(office: &Office, id: u64) -> Result<Option<Self>, Refusal> {
        office.get(id.to_le_bytes())
    }

    /// For every call that orders one thing. `made` is when the wallet made it, if it has.
    /// A new order is charged, and a repeat must have the first call's terms.
    pub fn admit(
        &self,
        office: &Office,
        token: &Token,
        id: u64,
        made: Option<Time>,
        now: Now,
    ) -> Result<(), Refusal> {
        let Some(made) = made else {
            token.check_payment(self.total)?;
            return token.charge(office, self.put(office, token, id, now)?, now);
        };
        match Self::get(office, id)?.and_then(|first| self.difference_from(&first)) {
            Some(it) => {
                Err(Refusal::new(Code::KeyTaken, format!("this key was used before, with {it}")))
            }
            None => self.put_if_lost(office, token, id, made, now),
        }
    }

    fn difference_from(&self, first: &Self) -> Option<&'static str> {
        match (first.is_the_rest, self.is_the_rest) {
            // 0.7.0 kept none of a refund's terms.
            (None, Some(_)) => None,
            (Some(false), Some(true)) => Some("an amount of its own"),
            _ => (first.expiry != self.expiry).then_some("another time to collect"),
        }
    }

    /// For a repeat of what the wallet made at `time`. An office from a backup may not know of it.
    pub fn put_if_lost(
        &self,
        office: &Office,
        token: &Token,
        id: u64,
        time: Time,
        now: Now,
    ) -> Result<(), Refusal> {
        if Self::get(office, id)?.is_some() {
            return Ok(());
        }
        office.put(id.to_le_bytes(), self)?;
        token.charge_late(office, vec![(id, self.total, time)], now)
    }

    /// Gives what `token` is to be charged for it `now`.
    pub fn put(
        &self,
        office: &Office,
        token: &Token,
        id: u64,
        now: Now,
    ) -> Result<Amount, Refusal> {
        office.put(id.to_le_bytes(), self)?;
        token.replace_charge(office, id, self.total, now).map(|()| self.total)
    }
}
