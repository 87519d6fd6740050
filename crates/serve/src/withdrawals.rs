//! Withdrawals under the caller's keys.

use serde::Deserialize;
use tallyfern_wallet::AskedId;
use tallyfern_wallet::phone::{Address, Phone, Store};
use tallyfern_wire::channel::SPLICE_FEE;
use utoipa::ToSchema;

use crate::history::Transfer;
use crate::payments::{Names, absence};
use crate::tokens::Token;
use crate::values::AmountText;
use crate::vouchers::Voucher;
use crate::{Key, Office, Refusal, Time};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewWithdrawal {
    /// A Taproot address.
    address: String,
    /// What the address gets. A fee of 700 comes on top.
    amount: AmountText,
}

fn id(office: &Office, key: &Key) -> u64 {
    office.id("withdrawal", &[key.as_ref()])
}

/// Tells whether the withdrawal is new.
pub fn put(
    office: &Office,
    phone: &mut Phone,
    token: &Token,
    key: Key,
    new: &NewWithdrawal,
) -> Result<bool, Refusal> {
    let to: Address = new.address.parse().map_err(Refusal::invalid)?;
    let (id, amount) = (id(office, &key), new.amount.worth(phone.directory().currency.as_ref())?);
    let is_new = phone.withdrawal_terms(id)?.is_none();
    let stored = phone.store().dated_withdrawal(id)?.map(|(at_ms, _)| Time::from_unix_ms(at_ms));
    let voucher =
        Voucher { names: Names::of_key(key), total: amount + SPLICE_FEE, ..Voucher::default() };
    let now = token.catch_up(office, phone)?;
    voucher.admit(office, token, id, stored.or((!is_new).then(|| now.time())), now)?;
    Ok(phone.queue_withdrawal(id, amount, to).map(|()| is_new)?)
}

pub fn get(office: &Office, store: &Store, key: &Key) -> Result<Transfer, Refusal> {
    let id = id(office, key);
    let known = store.withdrawal(id)?.ok_or_else(|| absence(store, AskedId::Withdrawal(id)))?;
    Transfer::of(office, known)
}
