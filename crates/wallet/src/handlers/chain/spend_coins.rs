//! Spending coins with no relay's help: paying them out, and cancelling a funding that is stuck.

use bitcoin::{OutPoint, Transaction, Txid};
use tallyfern_channel::tx::{COIN_SPEND_FEE, MAX_PAYOUT_COINS, payout, recoin};
use tallyfern_wire::chain::{Coin, OutputStatus, USUAL_FEE_RATE, coin_script};
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::deadlines::SETTLE_BLOCKS;
use tallyfern_wire::{Amount, Height, channel};

use crate::borrows::SpendCoinsHandler;
use crate::io::Event;
use crate::parts::chain::facts::Facts;
use crate::records::coins::{OVERTAKEN, OwnCoin, Payout, Wish};
use crate::records::home::{Custody, Home};
use crate::records::orders::FundsError;
use crate::records::transfer::Transfer;

/// A funding that blocks with room have left out for this long is not valid.
const STUCK_BLOCKS: Height = 2 * SETTLE_BLOCKS;
/// Only a close gets rid of a splice, and it costs the phone a penalty window.
const STUCK_SPLICE_BLOCKS: Height = 30;

impl SpendCoinsHandler<'_> {
    /// The coins that a payout would spend, of those that pass `test`.
    fn coins_for(&self, wish: Payout, test: impl Fn(&OwnCoin) -> bool) -> Vec<OwnCoin> {
        let moves =
            |own: &OwnCoin| wish.amount.is_some() || self.money().key_of(own).public() != wish.to;
        let coins = self.funds.plain_coins().into_iter().filter(test).filter(moves);
        let pays_its_way =
            |own: &OwnCoin| wish.amount.is_some() || own.coin.amount > COIN_SPEND_FEE;
        coins.filter(pays_its_way).take(MAX_PAYOUT_COINS).collect()
    }

    /// The wallet's other coins cover what is held back as far as they can.
    fn keeping_back(&self, wish: Payout, chosen: &[OwnCoin]) -> Payout {
        let others = OwnCoin::sum(&self.funds.plain_coins()) - OwnCoin::sum(chosen);
        Payout { keeps: self.money().kept_from(wish.to).saturating_sub(others), ..wish }
    }

    /// Whether its plain coins alone can pay this withdrawal, though the wallet has a channel.
    pub fn pays_out_beside_channel(&self, amount: Amount, to: VerifyKey) -> bool {
        let wish = Payout { amount: Some(amount), to, coins: 0, keeps: 0 };
        let coins = self.coins_for(wish, |_| true);
        self.channels.usable_home().is_some_and(|it| it.custody == Custody::Own)
            && self.keeping_back(wish, &coins).is_covered_by(&coins)
    }

    /// `withdraw`, or with no amount `leave`, from plain coins.
    pub fn pay_out(&mut self, amount: Option<Amount>, to: VerifyKey) -> Result<(), FundsError> {
        let wish = Payout { amount, to, coins: 0, keeps: 0 };
        let wants_channel = self.funds.stays || self.funds.opening.is_some();
        let coins = self.coins_for(wish, |_| true);
        let spendable = OwnCoin::sum(&coins).saturating_sub(self.keeping_back(wish, &coins).keeps);
        let needed = wish.needs(&coins);
        let ends_opening = amount.is_none() && wants_channel;
        to.point().ok_or(FundsError::Key)?;
        match self.funds.wish {
            Some(Wish::PayOut(it)) if (it.amount, amount, it.to) == (None, None, to) => {
                return Ok(());
            }
            Some(_) if amount.is_none() && self.backups().is_withdrawal_stuck() => {
                self.effects.emit(Event::Trouble(OVERTAKEN.into()));
            }
            Some(_) => return Err(FundsError::Busy),
            None if ends_opening => {}
            None if OwnCoin::sum(&coins) == 0 => return Err(FundsError::NoChannel),
            None if needed > spendable => {
                return Err(FundsError::Funds { needed, spendable });
            }
            None => {}
        }
        let coins = self.funds.plain_coins();
        self.funds.begin_payout(wish, coins);
        self.funds.want_channel(wants_channel && !ends_opening);
        Ok(())
    }

    /// Always the same transaction, so that no crash can make it pay twice.
    fn payout_tx(&self, wish: Payout) -> Option<Transaction> {
        let coins = self.funds.coins.get(..wish.coins.into()).filter(|coins| !coins.is_empty())?;
        let amount = wish.paid_from(coins);
        let coins: Vec<_> = coins.iter().map(|own| (own.coin, self.money().key_of(own))).collect();
        payout(&coins, amount, &wish.to)
    }

    /// Takes note of the wallet's own transactions, before their coins are forgotten.
    pub fn follow_own_spends(&mut self, facts: &Facts) {
        if let Some(Wish::PayOut(wish)) = self.funds.wish
            && let Some(tx) = self.payout_tx(wish)
            && let Some(spend) =
                tx.input.iter().find_map(|it| facts.final_spend(&it.previous_output))
        {
            let is_paid = spend.txid() == tx.compute_txid();
            let is_over = is_paid && wish.amount.is_some();
            if is_over {
                self.funds.drop_wish();
            } else {
                self.funds.take_wish(Wish::PayOut(Payout { coins: 0, ..wish }));
            }
            if is_paid {
                let fee = wish.fee(&self.funds.coins[..wish.coins.into()]);
                self.effects.emit(Event::Spliced { fee, withdrawn: tx.output[0].value.to_sat() });
                self.effects.note_payout(OutPoint::new(spend.txid(), 0));
            }
        }
        let coins = self.funds.plain_coins();
        let find = |outpoint| coins.iter().find(|own| own.coin.outpoint == outpoint).copied();
        for first in &coins {
            let spend = facts.final_spend(&first.coin.outpoint);
            let Some(spend) = spend.filter(|it| it.inputs().next() == Some(first.coin.outpoint))
            else {
                continue;
            };
            if let Some(spent) = spend.inputs().map(find).collect::<Option<Vec<_>>>() {
                self.on_own_spend(&spent, &spend.tx);
            }
        }
    }

    /// Its change is at the key of its first coin.
    fn on_own_spend(&mut self, spent: &[OwnCoin], tx: &Transaction) {
        let (script, txid) =
            (coin_script(&self.money().key_of(&spent[0]).public()), tx.compute_txid());
        let outputs = tx.output.iter().zip(0..);
        let change = outputs.filter(|(it, _)| Some(&it.script_pubkey) == script.as_ref());
        let change: Vec<_> = change
            .map(|(it, vout)| Coin { outpoint: OutPoint { txid, vout }, amount: it.value.to_sat() })
            .collect();
        let paid: Amount = tx.output.iter().map(|output| output.value.to_sat()).sum();
        let is_spent = |coin: &Coin| spent.iter().any(|own| own.coin.outpoint == coin.outpoint);
        self.funds.add_fees(OwnCoin::sum(spent).saturating_sub(paid));
        self.funds.retain_coins(|own| !is_spent(&own.coin));
        let cancels = self.channels.home.is_none()
            && self
                .channels
                .next
                .as_ref()
                .is_some_and(|next| next.inputs().contains(&spent[0].coin.outpoint));
        if cancels && self.funds.opening.iter().any(|it| it.coins.iter().any(is_spent)) {
            self.funds.exchange_opening_coins(is_spent, change);
        } else {
            let channel = spent[0].channel;
            change
                .into_iter()
                .for_each(|coin| self.scan_coins().keep_coin(OwnCoin { coin, channel }));
        }
        if cancels && self.funds.wish.is_none() && tx.output.len() == 1 {
            self.choose_relay().shun_relay("the channel that it signed never confirmed");
        }
    }

    /// Plans a payout, and offers it to the chain.
    pub fn advance_payout(&mut self, facts: &Facts) {
        let Some(Wish::PayOut(mut wish)) = self.funds.wish else { return };
        if wish.coins == 0 && self.channels.home.is_some() {
            // A funding has taken the coins first.
            if !wish.amount.is_some_and(|it| self.pays_out_beside_channel(it, wish.to)) {
                return self.funds.pay_out_from_channel(wish);
            }
            // A splice may yet take them, and only a close would get rid of it.
            let is_asked_for = self.link.session().is_some_and(|it| it.application.is_under_way());
            if is_asked_for || self.channels.next.is_some() {
                return;
            }
        }
        if wish.coins == 0 {
            let statuses: Option<Vec<_>> =
                self.funds.coins().map(|it| facts.status(&it.outpoint)).collect();
            let is_settled = |status: &&OutputStatus| !matches!(status, OutputStatus::Spent(_));
            if !statuses.is_some_and(|all| all.iter().all(is_settled)) {
                return;
            }
            // Leaving is never cancelled, and cannot pay too much.
            let may_spend =
                |own: &OwnCoin| wish.amount.is_none() || !self.unburied.may_vanish(own, facts);
            let chosen = self.coins_for(wish, |own| facts.is_unspent(&own.coin) && may_spend(own));
            wish = self.keeping_back(wish, &chosen);
            if !wish.is_covered_by(&chosen) {
                // Another copy may have put the coins into that channel.
                let is_paying_out = |home: &Home| home.is_restored() && !home.is_closed();
                let awaits_close =
                    wish.amount.is_some() && self.channels.homes().any(is_paying_out);
                if !awaits_close
                    && !self.awaits_final_coins(facts)
                    && !self.unburied.expects_coins_back(facts.tip)
                {
                    self.drop_payout(wish);
                }
                return;
            }
            // No relay has this withdrawal's id, so a restored wallet knows it only by its page.
            let writer = &self.diary.writer;
            if wish.amount.is_some() && writer.ticket().is_some() && !writer.is_written() {
                return;
            }
            wish.coins = chosen.len() as u8;
            let fee = wish.fee(&chosen);
            self.funds.choose_payout_coins(wish, chosen);
            self.tell_of_leave(wish, fee);
        }
        let package = self.payout_tx(wish).map(|tx| vec![tx]);
        self.chain.broadcast(package);
    }

    /// A leave has no line until it is paid, and the phone may be lost before that.
    fn tell_of_leave(&mut self, wish: Payout, fee: Amount) {
        let Some(tx) = self.payout_tx(wish).filter(|_| wish.amount.is_none()) else { return };
        self.diary.tell_leaving(Transfer::of_leave(&tx, wish.to, fee), self.context.date_ms());
    }

    /// Whether a withdrawal that is not signed has enough, once its coins can no longer vanish.
    fn awaits_final_coins(&self, facts: &Facts) -> bool {
        let Some(Wish::PayOut(wish)) = self.funds.wish else { return false };
        let in_time =
            |own: &OwnCoin| facts.is_unspent(&own.coin) || self.unburied.may_vanish(own, facts);
        wish.amount.is_some()
            && wish.coins == 0
            && wish.is_covered_by(&self.coins_for(wish, in_time))
    }

    fn drop_payout(&mut self, wish: Payout) {
        if self.channels.next.is_none() && !self.unburied.has_undone() {
            self.funds.drop_wish();
            let cause = match self.channels.homes().any(|it| it.was_undone() && !it.is_closed()) {
                true => {
                    "the withdrawal is cancelled, as a reorg has left money in a channel that is \
                     closing. Order it anew once that has closed"
                }
                false => "nothing was withdrawn, as the chain lacks the wallet's coins",
            };
            wish.amount.inspect(|_| self.effects.emit(Event::Trouble(cause.into())));
        }
    }

    /// A wake may be far shorter than the patience, so the sum is stored. Only a look that finds
    /// room for the funding gives it.
    fn count_missed_blocks(&mut self, funding: Txid, inputs: &[OutPoint], facts: &Facts) -> Height {
        let is_spent = inputs.iter().any(|input| facts.spends.contains_key(input));
        let is_asked = inputs.iter().all(|input| facts.status(input).is_some());
        let has_room = facts.has_room() && is_asked && !is_spent;
        let missed = self.chain.count_calm_blocks(funding, facts.tip, has_room);
        let block_ms = self.directory.block_ms.max(1);
        let waited_ms = self.patience.waited_ms.saturating_add(u64::from(missed) * block_ms);
        self.patience.set_waited_ms(if is_spent { 0 } else { waited_ms });
        if has_room { (waited_ms / block_ms).try_into().unwrap_or(Height::MAX) } else { 0 }
    }

    /// A relay can sign with a coin that does not exist, and make it later. So the channel is
    /// forgotten only once one of the phone's own coins in it has gone elsewhere.
    pub fn cancel_stuck_funding(&mut self, facts: &Facts) {
        let Some(next) = self.channels.next.as_ref() else {
            return;
        };
        let (txid, inputs) = (next.tx.compute_txid(), next.inputs());
        let blocks = self.count_missed_blocks(txid, &inputs, facts);
        if self.channels.home.is_some() {
            let is_closing =
                self.funds.wish == Some(Wish::Close) || self.channels.usable_home().is_none();
            if blocks >= STUCK_SPLICE_BLOCKS && !is_closing && self.close_channel().close().is_ok()
            {
                self.choose_relay().shun_relay("the splice that it signed never confirmed");
            }
            return;
        }
        if blocks < STUCK_BLOCKS
            || matches!(self.funds.wish, Some(Wish::PayOut(it)) if it.coins > 0)
        {
            return;
        }
        self.recheck_blocks().drop_opening_on_missing_coins(facts);
        let largest =
            self.funds.plain_coins().into_iter().find(|own| inputs.contains(&own.coin.outpoint));
        let cancel = largest.and_then(|own| {
            let (key, Coin { outpoint, amount }) = (self.money().key_of(&own), own.coin);
            let coin = channel::Coin { outpoint, amount, key: key.public() };
            recoin(&coin, &key, &[], USUAL_FEE_RATE, 0)
        });
        match cancel {
            // Its fee could leave the withdrawal short, and its change would pass for a safe coin.
            Some(_) if self.awaits_final_coins(facts) => {}
            Some(tx) => self.chain.broadcast([vec![tx]]),
            None => {
                let dropped = self.channels.take_next().expect("it is stuck");
                self.unburied.note_dropped_funding(*dropped, facts.tip);
                self.choose_relay().shun_relay("the channel that it signed never confirmed");
                self.flush_link().redial();
            }
        }
    }
}
