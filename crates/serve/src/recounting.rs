//! Charging tokens for what an office has missed, as one from a backup has.
//!
//! Nothing tells which token made such a payment, so it counts against each that has a daily limit.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallyfern_wallet::Doubt;
use tallyfern_wallet::phone::{HistoryLine, PaymentSummary, Phone, Selection, Store};
use tallyfern_wire::Amount;
use tallyfern_wire::crypto::Secret;

use crate::office::Record;
use crate::spending::{DAY_MS, Now};
use crate::tokens::Token;
use crate::vouchers::Voucher;
use crate::{Office, Refusal, Time};

/// The ids that people type and that commands draw are lower. A key's is all but never.
const LEAST_KEYED_ID: u64 = 1_000_000_000_000;

/// The office may lack charges.
#[derive(Serialize, Deserialize)]
struct Gap {
    name: Secret,
    /// When a token was first charged for all of it. A day later none of it counts.
    counted: Option<Time>,
}

impl Record for Gap {
    const KIND: &'static str = "gap";
}

/// By the token's name: the last gap for which it has been charged.
#[derive(Serialize, Deserialize)]
struct Recounted(Secret);

impl Record for Recounted {
    const KIND: &'static str = "recounted";
}

pub(crate) fn note_gap(office: &Office) -> Result<(), Refusal> {
    office.put("", &Gap { name: Secret::random(), counted: None })
}

impl Token {
    /// Call it before the token is charged. It gives the present, once the token has all its charges.
    pub(crate) fn catch_up(&self, office: &Office, phone: &Phone) -> Result<Now, Refusal> {
        let now = Now::of(phone.wallet());
        let since_ms = now.time().unix_ms().saturating_sub(DAY_MS);
        let Some(Gap { name, counted }) = office.get("")? else { return Ok(now) };
        if self.daily_limit.is_none()
            || counted.is_some_and(|it| it.unix_ms() < since_ms)
            || office.get(&self.name)?.is_some_and(|Recounted(last)| last.0 == name.0)
        {
            return Ok(now);
        }
        let may_learn_more = |it| matches!(it, Doubt::UnreadTowers | Doubt::SilentRelay(_));
        office.within_transaction(|| {
            self.charge_late(office, unvouched(office, phone.store(), since_ms)?, now)?;
            if !phone.wallet().doubts().iter().any(may_learn_more) {
                office.put(&self.name, &Recounted(name))?;
                office.put("", &Gap { name, counted: counted.or(Some(now.time())) })?;
            }
            Ok(now)
        })
    }
}

/// The id, the total and the time of each order since then that was made under a key that the office lacks.
fn unvouched(
    office: &Office,
    store: &Store,
    since_ms: u64,
) -> Result<Vec<(u64, Amount, Time)>, Refusal> {
    // A refund's id follows from its sale, whoever has asked for it.
    let is_lost = |id: u64, is_refund: bool| {
        Ok::<_, Refusal>((is_refund || id >= LEAST_KEYED_ID) && Voucher::get(office, id)?.is_none())
    };
    let all = Selection {
        before: None,
        limit: u32::MAX,
        created_ms: since_ms..u64::MAX,
        is_incoming: None,
    };
    let (mut orders, mut parts, mut lost_sales) = (Vec::new(), Vec::new(), BTreeSet::new());
    for line in store.select(&all)? {
        let time = Time::from_unix_ms(line.created_ms());
        match line {
            HistoryLine::Payment(entry) => {
                let PaymentSummary { id: Some(id), hash, amount, fee, sale, .. } = entry.into()
                else {
                    continue;
                };
                let order = (id, amount.saturating_add(fee), time);
                match sale.part_of.filter(|it| *it != hash.reference()) {
                    // Only a sale's largest note has the order's id.
                    Some(sale) => parts.push((sale.0, order)),
                    None if is_lost(id, sale.refund_of.is_some())? => {
                        lost_sales.insert(hash.reference().0);
                        orders.push(order);
                    }
                    None => {}
                }
            }
            HistoryLine::Transfer { transfer, .. } => {
                if let Some(id) = transfer.id
                    && is_lost(id, false)?
                {
                    orders.push((
                        id,
                        transfer.amount.unsigned_abs().saturating_add(transfer.fee),
                        time,
                    ));
                }
            }
        }
    }
    orders.extend(parts.into_iter().filter(|(sale, _)| lost_sales.contains(sale)).map(|it| it.1));
    Ok(orders)
}
