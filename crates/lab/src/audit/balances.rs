//! Every phone ends with what its payments add up to.

use std::collections::HashMap;

use super::record::{Outcome, Record};
use super::{Kind, Violations};
use crate::script::Phone;

pub fn check(record: &Record, found: &mut Violations) {
    let mut spent: HashMap<Phone, i128> = HashMap::new();
    for payment in &record.payments {
        if let Some(Outcome::Delivered { .. }) = payment.outcome {
            let fee = payment.saved.map_or(0, |saved| saved.fee);
            *spent.entry(payment.from).or_default() += i128::from(payment.amount) + i128::from(fee);
        }
    }
    record.sales.costs().for_each(|(phone, cost)| *spent.entry(phone).or_default() += cost);
    // For each phone whose channel was closed: whether with a revoked state.
    let mut breached: HashMap<Phone, bool> = HashMap::new();
    for ((close, _), published) in &record.published {
        if let Some(phone) = close.phone {
            *breached.entry(phone).or_default() |= published.revoked;
        }
    }
    for (phone, seen) in record.sorted_phones() {
        let name = format_args!("phone {phone}");
        if phone >= record.world.phones {
            found.add(Kind::BadHistory, name, "it is not in the world");
            continue;
        }
        let Some(balance) = &seen.balance else {
            found.add(Kind::WrongBalance, name, "no `balance` line");
            continue;
        };
        let parts = [balance.channel, balance.onchain, balance.chain_fees];
        let has = parts.into_iter().map(i128::from).sum::<i128>() - i128::from(balance.penalty);
        let due = i128::from(record.world.phone_balance) + seen.received
            - spent.get(&phone).unwrap_or(&0);
        if has != due {
            found.add(Kind::WrongBalance, name, format_args!("accounts for {has}, not {due}"));
        }
        // Otherwise `penalty` could explain away any error.
        let (penalty, breached) = (balance.penalty, breached.get(&phone));
        if (penalty > 0 && breached.is_none()) || (penalty < 0 && breached != Some(&true)) {
            let cause = format_args!("a `penalty` of {penalty} that no close explains");
            found.add(Kind::WrongBalance, name, cause);
        }
    }
}
