//! Taking the user's orders to pay, deposit, withdraw and leave.

use std::collections::BTreeSet;

use tallyfern_wire::Amount;
use tallyfern_wire::chain::Coin;
use tallyfern_wire::channel::SPLICE_FEE;
use tallyfern_wire::crypto::{DhKey, VerifyKey};
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::limits::MAX_AMOUNT;
use tallyfern_wire::payment::{Face, PaymentSecret};

use crate::borrows::TakeOrderHandler;
use crate::io::Event;
use crate::parts::payer::Terms;
use crate::records::coins::{OVERTAKEN, OwnCoin, Wish, largest};
use crate::records::orders::{FundsError, MAX_COINS, Order, PayError};
use crate::records::outgoing::Sealing;
use crate::records::purchase::Purchase;

impl TakeOrderHandler<'_> {
    pub fn deposit(&mut self, coins: &[Coin]) -> Result<(), FundsError> {
        self.ownership.check_writer()?;
        self.channels.usable_home().ok_or(FundsError::NoChannel)?;
        let worth = coins.iter().try_fold(0, |sum: Amount, coin| sum.checked_add(coin.amount));
        let is_worth =
            worth.is_some_and(|worth| (2 * SPLICE_FEE + 1..=MAX_AMOUNT).contains(&worth));
        if !is_worth || self.funds.coins.len() + coins.len() > MAX_COINS {
            return Err(FundsError::Deposit);
        }
        coins.iter().for_each(|&coin| self.scan_coins().keep_coin(OwnCoin { coin, channel: None }));
        Ok(())
    }

    pub fn withdraw(&mut self, amount: Amount, to: VerifyKey) -> Result<(), FundsError> {
        self.ownership.check_writer()?;
        (amount > 0).then_some(()).ok_or(FundsError::Amount)?;
        if self.has_only_coins() {
            return self.spend_coins().pay_out(Some(amount), to);
        }
        let (needed, spendable) =
            (amount.saturating_add(SPLICE_FEE), self.money().balance().spendable);
        self.check_wish(&to)?;
        // Coins that the pass keeps out of the channel can still leave: by themselves, or through a splice.
        let is_short = needed > spendable && self.money().has_coins_over_limit();
        if is_short && self.spend_coins().pays_out_beside_channel(amount, to) {
            return self.spend_coins().pay_out(Some(amount), to);
        }
        let coins = || self.money().whole_coins(&largest(&self.funds.coins), needed);
        let spendable = spendable + if is_short { OwnCoin::sum(&coins()) } else { 0 };
        if needed > spendable {
            return Err(FundsError::Funds { needed, spendable });
        }
        self.funds.take_wish(Wish::Withdraw { amount, to });
        Ok(())
    }

    pub fn leave(&mut self, to: VerifyKey) -> Result<(), FundsError> {
        self.ownership.check_writer()?;
        if self.has_only_coins() {
            return self.spend_coins().pay_out(None, to);
        }
        match self.check_wish(&to) {
            Err(FundsError::Busy) if self.backups().is_withdrawal_stuck() => {
                self.effects.emit(Event::Trouble(OVERTAKEN.into()));
                // Only the session has the splice's draft, and would sign it once towers had room.
                self.flush_link().redial();
            }
            checked => checked?,
        }
        self.funds.leave(to);
        Ok(())
    }

    fn has_only_coins(&self) -> bool {
        self.channels.home.is_none() && self.recovery.restore.is_none()
    }

    fn check_wish(&self, to: &VerifyKey) -> Result<(), FundsError> {
        self.channels.usable_home().ok_or(FundsError::NoChannel)?;
        to.point().ok_or(FundsError::Key)?;
        self.funds.wish.map_or(Ok(()), |_| Err(FundsError::Busy))
    }

    pub fn pay_all(&mut self, orders: Vec<(Order, Purchase)>) -> Result<(), PayError> {
        let mut new_ids: BTreeSet<_> = orders.iter().map(|(order, _)| order.id).collect();
        self.outgoing.iter().for_each(|sent| _ = new_ids.remove(&sent.id));
        let (orders, purchases): (Vec<_>, Vec<_>) =
            orders.into_iter().filter(|(order, _)| new_ids.remove(&order.id)).unzip();
        if orders.is_empty() {
            return Ok(());
        }
        let line = self.payments().check_orders(&orders)?;
        let seal = |order: &Order| {
            let ephemeral = self.effects.draw();
            let secret = PaymentSecret::for_payer(&DhKey::new(ephemeral), &order.invoice.payee)?;
            let expiry = order.expiry.lengthened_for(&order.invoice, &self.directory);
            Some(Sealing { expiry, ephemeral, secret })
        };
        let sealings: Option<Vec<_>> = orders.iter().map(seal).collect();
        let sealings = sealings.ok_or(PayError::Keys)?;
        for ((order, purchase), sealing) in orders.into_iter().zip(purchases).zip(sealings) {
            let Order { id, invoice: Invoice { payee, .. }, amount, memo, .. } = order;
            let face = Face { hash: sealing.secret.preimage().hash(), amount, expiry: 0 };
            let terms = Terms { id, face, fee: self.payments().fee(amount), memo, purchase, line };
            let queued = self.outgoing.queue(self.numbers.take(), terms, payee, sealing);
            self.effects.emit(queued);
        }
        Ok(())
    }
}
