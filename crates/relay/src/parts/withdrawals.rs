//! Carrying out the directory's order to withdraw. Every transaction for it spends the coin that it
//! names, so only one of them can confirm.

use bitcoin::{OutPoint, Transaction};
use tallyfern_channel::tx::{payout, payout_fee};
use tallyfern_replica::StateView;
use tallyfern_wire::chain::Coin;
use tallyfern_wire::limits::MAX_AMOUNT;
use tallyfern_wire::treasury::WithdrawalOrder;
use tallyfern_wire::{Amount, Height};

use crate::config::Settings;
use crate::parts::recent::{Recent, inputs};
use crate::parts::utxos::{FEE_RESERVE, MAX_SPENT_COINS, UtxoPool};
use crate::plan::Duties;
use crate::store::{LoadError, Prefix, Table, stored};

/// What a withdrawal must leave.
pub(crate) fn to_keep(duties: &Duties, channels: usize, amends: Amount) -> Amount {
    let for_payments = duties.cost();
    let is_wound_up = duties.status.has_ended() && channels == 0 && for_payments == 0;
    let for_fees = if is_wound_up { 0 } else { FEE_RESERVE };
    for_fees.saturating_add(for_payments).saturating_add(amends)
}

/// But for its fee.
pub(crate) fn is_affordable(order: &WithdrawalOrder, to_keep: Amount, utxos: &UtxoPool) -> bool {
    order.amount <= utxos.total().saturating_sub(to_keep)
}

/// Of these coins, whichever of them the order names.
pub(crate) fn most_to_withdraw(mut coins: Vec<Amount>, to_keep: Amount) -> Amount {
    let worth =
        |coins: &[Amount]| coins.iter().copied().fold(0, Amount::saturating_add).min(MAX_AMOUNT);
    coins.sort_unstable_by(|a, b| b.cmp(a));
    let within_reach =
        if coins.len() > MAX_SPENT_COINS { &coins[..MAX_SPENT_COINS - 1] } else { &coins };
    let most = worth(within_reach).min(worth(&coins).saturating_sub(to_keep));
    most.saturating_sub(payout_fee(coins.len().min(MAX_SPENT_COINS), most, Some(most)))
}

pub(crate) struct Withdrawals {
    /// By the coin that each names, for as long as a reorg could undo it.
    orders: Table<OutPoint, Vec<WithdrawalOrder>>,
    /// Until it confirms or cannot.
    offered: Table<(), Transaction>,
    tended_at: Option<Height>,
}

stored!(Withdrawals: orders, offered);

impl Withdrawals {
    pub fn load(
        state: &StateView,
        settings: &Settings,
        utxos: &mut UtxoPool,
    ) -> Result<Self, LoadError> {
        let offered: Table<(), Transaction> = Table::load(state, Prefix::OfferedWithdrawal)?;
        let named = settings.withdrawal().map(|order| order.coin);
        offered.get(&()).into_iter().flat_map(inputs).chain(named).for_each(|it| utxos.reserve(it));
        utxos.set_leaving(offered.get(&()));
        Ok(Self { orders: Table::load(state, Prefix::Withdrawals)?, offered, tended_at: None })
    }

    pub fn is_ordered(&self, tx: &Transaction, settings: &Settings) -> bool {
        self.orders
            .range(..)
            .flatten()
            .chain(settings.withdrawal())
            .any(|order| order.is_paid_by(tx))
    }

    /// Gives a transaction to broadcast, once a block.
    pub fn tend(
        &mut self,
        (order, height): (Option<&WithdrawalOrder>, Height),
        to_keep: Amount,
        utxos: &mut UtxoPool,
        recent: &Recent,
    ) -> Option<Transaction> {
        if self.tended_at.replace(height) == Some(height) {
            return None;
        }
        let is_own = |coin| utxos.spendable(coin).is_some();
        let is_buried =
            |&coin: &OutPoint| !is_own(coin) && recent.spenders_of(coin).next().is_none();
        for coin in Vec::from_iter(self.orders.iter().map(|it| *it.0).filter(is_buried)) {
            self.orders.remove(&coin);
        }
        // What a reorg has undone is offered again as it was (R22).
        let order = order.filter(|it| is_own(it.coin) && !recent.is_awaited_by_undone(it.coin));
        let stands = |tx| order.is_some_and(|it| it.is_paid_by(tx)) && inputs(tx).all(is_own);
        if self.offered.get(&()).is_some_and(|tx| !stands(tx)) {
            let freed = self.offered.remove(&())?;
            utxos.set_leaving(None);
            inputs(&freed)
                .filter(|&it| !recent.is_awaited_by_undone(it))
                .for_each(|it| utxos.release(it));
        }
        let order = order?;
        utxos.reserve(order.coin);
        if self.offered.get(&()).is_none() {
            self.offered.insert((), sign(order, to_keep, utxos)?);
            let mut rivals = self.orders.remove(&order.coin).unwrap_or_default();
            rivals.extend((!rivals.contains(order)).then_some(order));
            self.orders.insert(order.coin, rivals);
            utxos.set_leaving(self.offered.get(&()));
            tracing::info!(order.amount, "withdrawing");
        }
        let tx = self.offered.get(&())?;
        inputs(tx).for_each(|coin| utxos.reserve(coin));
        Some(tx.clone())
    }
}

/// `None` while the relay cannot afford it. The change goes to the key of the order's coin.
fn sign(order: &WithdrawalOrder, to_keep: Amount, utxos: &UtxoPool) -> Option<Transaction> {
    let others = utxos.largest_unreserved(to_keep == 0);
    let (mut coins, mut worth) = (Vec::new(), 0 as Amount);
    for outpoint in [order.coin].into_iter().chain(others).take(MAX_SPENT_COINS) {
        let (_, amount, key) = utxos.spendable(outpoint)?;
        coins.push((Coin { outpoint, amount }, key));
        worth = worth.saturating_add(amount);
        let cost = order.amount + payout_fee(coins.len(), worth, Some(order.amount));
        if worth >= cost {
            let may_pay =
                utxos.is_plain(&order.coin) && cost <= utxos.total().saturating_sub(to_keep);
            return may_pay.then(|| payout(&coins, Some(order.amount), &order.to))?;
        }
    }
    None
}
