//! The relay holds each payment to the wallet's pass by itself, and so would pay a batch in part.

use tallyfern_wallet::{Order, Wallet};
use tallyfern_wire::Amount;
use tallyfern_wire::currency::shown;

use crate::refusal::Code;
use crate::{Refusal, Units};

/// Refuses orders that the pass is known to stop. Those that are new must fit into the day's limit.
/// `is_fresh` is as for [`Wallet::left_of_day`].
pub(super) fn check(
    wallet: &Wallet,
    orders: &[Order],
    is_new: impl Fn(&Order) -> bool,
    is_fresh: bool,
) -> Result<(), Refusal> {
    let Some(pass) = wallet.pass().filter(|_| !orders.is_empty()) else { return Ok(()) };
    let refusal = |cause| Refusal::new(Code::OverLimit, format!("nothing was paid, as {cause}"));
    pass.check_suspension().map_err(|cause| refusal(cause.to_string()))?;
    let Units(needed) = orders.iter().filter(|it| is_new(it)).map(|it| Units(it.amount)).sum();
    let left = wallet.left_of_day(is_fresh).unwrap_or(Amount::MAX);
    if needed <= left {
        return Ok(());
    }
    let money = |it: Amount| shown(it, wallet.directory().currency.as_ref());
    let [needed, left, limit] = [needed, left, pass.day_limit].map(money);
    Err(refusal(format!(
        "the rows to pay add up to {needed}, and this wallet has at most {left} left of its limit of \
         {limit} for a day"
    )))
}

/// Why the pass stops a row of this size on any day.
pub(super) fn obstacle(wallet: &Wallet, amount: Amount) -> Option<String> {
    Some(wallet.pass()?.check_size(amount).err()?.to_string())
}
