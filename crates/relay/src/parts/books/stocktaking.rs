//! Adding up all that a relay holds, from one replica's copy of the records.

use std::collections::BTreeMap;

use bitcoin::OutPoint;
use tallyfern_admin::{self as admin, Money, Tally};
use tallyfern_chain::Cursor;
use tallyfern_replica::StateView;
use tallyfern_wire::chain::{Coin, OutputStatus};
use tallyfern_wire::channel::Side;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::{Amount, PaymentHash, PhoneId, Tag};

use super::{Account, Books};
use crate::parts::amends::Amends;
use crate::parts::channels::{ChannelRecord, Phase};
use crate::parts::mail::{Floats, Grants, Mail, Mailboxes, summand};
use crate::parts::payments::{Payment, Payments};
use crate::parts::utxos::{FEE_COIN, OwnCoin};
use crate::parts::withdrawals::{most_to_withdraw, to_keep};
use crate::plan::Duties;
use crate::store::{LoadError, Prefix, Table, read_all, read_one};

/// It reads every record, so a driver runs it off the leader's thread.
#[derive(Debug)]
pub struct Stocktaking {
    books: admin::Books,
    /// What the chain should have had unspent at the books' height, each with the relay's share of it.
    outputs: Vec<(Coin, Money)>,
}

impl Stocktaking {
    pub fn of(state: &StateView, status: RelayStatus) -> Result<Self, LoadError> {
        let books = admin::Books {
            height: read_one::<Cursor>(state, Prefix::Cursor, &())?.map_or(0, |it| it.height),
            days: read_all(state, Prefix::BooksByDay).collect::<Result<_, _>>()?,
            ..admin::Books::default()
        };
        let mut stock = Self { books, outputs: Vec::new() };
        let coins = stock.count_coins(state)?;
        let (channels, duties) =
            (stock.count_channels(state)?, stock.count_payments(state, status)?);
        let to_keep = to_keep(&duties, channels, Amends::load(state)?.owed());
        stock.books.withdrawable = most_to_withdraw(coins, to_keep);
        Ok(stock)
    }

    /// The next outputs to ask the chain about.
    pub fn unchecked(&self, at_most: usize) -> Vec<OutPoint> {
        self.outputs.iter().rev().take(at_most).map(|(coin, _)| coin.outpoint).collect()
    }

    /// With the chain's answers, in the same order.
    pub fn check(&mut self, statuses: Vec<OutputStatus>) {
        for status in statuses {
            let Some((coin, share)) = self.outputs.pop() else { return };
            let stood = match status {
                OutputStatus::Unspent { amount, .. } => amount == coin.amount,
                OutputStatus::Spent(spend) => spend.height > self.books.height,
                OutputStatus::Unknown => false,
            };
            self.books.missing_on_chain += if stood { 0 } else { share };
        }
    }

    pub fn into_books(self) -> admin::Books {
        self.books
    }

    fn count_coins(&mut self, state: &StateView) -> Result<Vec<Amount>, LoadError> {
        let (mut amounts, mut plain) = (Vec::new(), Vec::new());
        for entry in read_all::<OutPoint, OwnCoin>(state, Prefix::Coins) {
            let (outpoint, own) = entry?;
            let coin = Coin { outpoint, amount: own.amount() };
            self.books.holdings.coins += Money::from(coin.amount);
            self.outputs.push((coin, coin.amount.into()));
            amounts.push(coin.amount);
            plain.extend(own.is_plain().then_some(coin));
        }
        // No funding gets a fee coin.
        self.books.quiet_coin = plain.into_iter().min_by_key(|it| it.amount.abs_diff(FEE_COIN));
        Ok(amounts)
    }

    fn count_channels(&mut self, state: &StateView) -> Result<usize, LoadError> {
        let accounts = Table::<Tag, Account>::load(state, Prefix::BooksByChannel)?;
        let (holdings, mut count) = (&mut self.books.holdings, 0);
        for entry in read_all::<Tag, ChannelRecord>(state, Prefix::Channels) {
            let (tag, record) = entry?;
            count += 1;
            let held = record.share() - accounts.get(&tag).map_or(0, |it| it.absent);
            let stands = match &record.phase {
                Phase::Funding(funding) => funding.is_in_a_block(),
                Phase::Open | Phase::Splicing => true,
                Phase::Replaced { .. } | Phase::Closing(_) => false,
            };
            if !stands || held != record.share() {
                holdings.due_from_closes += held;
                continue;
            }
            let (terms, reserve) = (record.channel.terms(), record.own_reserve());
            self.outputs.push((Coin { outpoint: terms.funding, amount: terms.capacity }, held));
            holdings.locked_in_reserves += reserve;
            match record.phone() {
                Some(_) => holdings.lent_to_phones += held - reserve,
                None => holdings.locked_in_trunks += held - reserve,
            }
        }
        Ok(count)
    }

    fn count_payments(
        &mut self,
        state: &StateView,
        status: RelayStatus,
    ) -> Result<Duties, LoadError> {
        let due = &mut self.books.holdings.due_from_payments;
        let (mut held, mut notes, mut count) = (BTreeMap::<_, Amount>::new(), 0, 0);
        for entry in read_all::<PaymentHash, Payment>(state, Prefix::Payments) {
            let (_, payment) = entry?;
            *due -= Money::from(payment.uncleared);
            notes += u64::from(payment.unspent_note().is_some());
            if payment.outcome().is_none() {
                count += 1;
                *held.entry(payment.payee_relay).or_default() += payment.face.amount;
            }
        }
        let mut letters = BTreeMap::<_, Tally>::new();
        for entry in read_all::<PaymentHash, Mail>(state, Prefix::Mail) {
            let (_, mail) = entry?;
            *due -= Money::from(mail.uncleared);
            *letters.entry(mail.origin).or_default() += Tally::one(summand(mail.letter.face));
        }
        let grants = Grants::load(state)?;
        let loans = read_all::<PhoneId, Amount>(state, Prefix::Loans);
        Ok(Duties {
            status,
            held: held.into_values().collect(),
            notes,
            count,
            letters: letters
                .into_values()
                .chain(grants.all().filter_map(|it| it.duty()))
                .chain(Floats::load(state)?.duty())
                .collect(),
            // The relay recalls it for a withdrawal.
            idle_credit: 0,
            lent: loans.map(|entry| entry.map(|(_, loan)| loan)).sum::<Result<_, _>>()?,
        })
    }
}

impl Books {
    /// For the records of a release that kept no books.
    pub(super) fn open(
        &mut self,
        state: &StateView,
        payments: &mut Payments,
        mail: &mut Mailboxes,
    ) -> Result<(), LoadError> {
        // One scan is many times quicker than a read for each lock.
        let mut delivered = BTreeMap::new();
        for entry in read_all::<PaymentHash, Payment>(state, Prefix::Payments) {
            let (hash, payment) = entry?;
            delivered.extend(payment.preimage().map(|_| (hash, payment.channel)));
        }
        let mut has: Money = 0;
        for entry in read_all::<OutPoint, OwnCoin>(state, Prefix::Coins) {
            has += Money::from(entry?.1.amount());
        }
        for entry in read_all::<Tag, ChannelRecord>(state, Prefix::Channels) {
            let (tag, record) = entry?;
            has += record.share();
            let (emptied, absent) = match &record.phase {
                Phase::Funding(funding) if funding.is_in_a_block() => {
                    has += expect_settlements(&record, &delivered, payments, mail);
                    let Some(old) = funding.replaces else { continue };
                    let spliced = read_one::<ChannelRecord>(state, Prefix::Channels, &old)?;
                    (old, spliced.map_or(0, |it| it.share()))
                }
                Phase::Funding(_) | Phase::Replaced { .. } => (tag, record.share()),
                Phase::Open | Phase::Splicing => {
                    has += expect_settlements(&record, &delivered, payments, mail);
                    continue;
                }
                Phase::Closing(close) => {
                    has += expect_settlements(&record, &delivered, payments, mail);
                    (tag, close.collected_worth())
                }
            };
            self.take_out(emptied, absent);
            has -= absent;
        }
        self.unposted.brought_forward = has;
        Ok(())
    }
}

/// Marks each lock of a delivered payment as due. Gives what they will bring.
fn expect_settlements(
    record: &ChannelRecord,
    delivered: &BTreeMap<PaymentHash, Tag>,
    payments: &mut Payments,
    mail: &mut Mailboxes,
) -> Money {
    let (state, side, mut due) = (record.channel.state(), record.channel.side(), 0);
    // A release with no books had one letter for each hash.
    let mut expect = |hash, sign: i64| {
        let revealed = mail.with_hash(hash).find(|it| it.preimage.is_some());
        let Some((origin, amount)) = revealed.map(|it| (it.origin, it.letter.face.amount)) else {
            return 0;
        };
        mail.clear((origin, hash), sign * amount.cast_signed());
        Money::from(amount)
    };
    for lock in &state.locks {
        let is_hold = record.phone().is_some() && lock.offered_by == Side::Guest;
        if !is_hold && lock.offered_by != side {
            due += expect(lock.hash, -1);
        } else if delivered
            .get(&lock.hash)
            .is_some_and(|&tag| !is_hold || tag == record.channel.terms().tag())
        {
            let coming = lock.amount.cast_signed().saturating_mul(if is_hold { 1 } else { -1 });
            payments.clear(lock.hash, coming.saturating_neg());
            due += Money::from(coming);
        }
    }
    for hash in state.claimed_hashes() {
        due -= expect(*hash, 1);
    }
    due
}
