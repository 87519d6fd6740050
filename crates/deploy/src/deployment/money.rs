//! Changing a relay's fee, and ordering a withdrawal.

use anyhow::{Context, bail, ensure};
use bitcoin::OutPoint;
use serde::{Deserialize, Serialize};
use tallyfern_admin::{Books, DAY_SECONDS, Patience};
use tallyfern_chain::ChainClient;
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::crypto::{SignKey, VerifyKey};
use tallyfern_wire::currency::shown;
use tallyfern_wire::deadlines::{BURIED_BLOCKS, is_final};
use tallyfern_wire::directory::{Directory, FeeRate};
use tallyfern_wire::treasury::{HonouredFee, WithdrawalOrder};
use tallyfern_wire::{Amount, Height, RelayId};

use super::Deployment;
use crate::{Node, Stage};

/// For one relay. Every phone downloads them.
const MAX_HONOURED: usize = 16;
/// The end of a rate that is not listed yet.
const ANNOUNCED: Height = Height::MAX;

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct MoneyOrders {
    fees: Vec<Fee>,
    honoured: Vec<HonouredFee>,
    /// Oldest first. All are kept, so that no id is used twice.
    withdrawals: Vec<Withdrawal>,
}

/// What each relay charges, and what it still honours.
pub(super) struct Fees(Vec<Fee>, Vec<HonouredFee>);

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Fee {
    relay: RelayId,
    rate: FeeRate,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Withdrawal {
    id: String,
    order: WithdrawalOrder,
    ordered_at: Height,
}

pub struct WithdrawalWish {
    pub id: String,
    pub relay: RelayId,
    /// `None` for all that the relay can spare.
    pub amount: Option<Amount>,
    pub to: VerifyKey,
    /// It may take the place of an order that still waits.
    pub replaces: bool,
}

/// What the chain has finally done with an order.
pub enum WithdrawalEnd {
    Paid {
        txid: String,
        height: Height,
    },
    /// The order with this id names the same coin, and was paid.
    Forestalled(String),
    /// Another transaction has spent its coin.
    Lapsed,
}

impl MoneyOrders {
    pub fn list_in(&self, directory: &mut Directory) {
        for entry in &mut directory.relays {
            entry.fee =
                self.fees.iter().find(|it| it.relay == entry.id).map_or(entry.fee, |it| it.rate);
            directory.treasury.withdrawals.extend(self.latest(entry.id).map(|it| it.order));
        }
        directory.treasury.honoured.clone_from(&self.honoured);
    }

    pub fn fees(&self) -> Fees {
        Fees(self.fees.clone(), self.honoured.clone())
    }

    pub fn set_fees(&mut self, Fees(fees, honoured): &Fees) {
        (self.fees, self.honoured) = (fees.clone(), honoured.clone());
    }

    fn latest(&self, relay: RelayId) -> Option<&Withdrawal> {
        self.withdrawals.iter().rfind(|it| it.order.relay == relay)
    }
}

fn is_never_more(one: FeeRate, other: FeeRate) -> bool {
    one.base <= other.base && one.parts_per_million <= other.parts_per_million
}

impl Deployment {
    fn chain(&self) -> ChainClient {
        ChainClient::new(self.directory().chain)
    }

    async fn height(&self) -> anyhow::Result<Height> {
        Ok(self.chain().tip().await.context("the chain does not answer")?.height)
    }

    pub fn check_is_running(&self, relay: RelayId) -> anyhow::Result<()> {
        ensure!(relay.0 < self.shape().relays, "the network has no {relay}");
        ensure!(self.stage(relay) != Stage::Stopped, "{relay} has been removed");
        Ok(())
    }

    /// Takes the relay's fee a step towards `rate`. False if it is there. Every node must run on the
    /// last step: all replicas take a lower fee before any phone can hear of it.
    pub async fn step_fee(
        &mut self,
        relay: RelayId,
        rate: FeeRate,
        grace_days: u16,
        key: &SignKey,
    ) -> anyhow::Result<bool> {
        self.check_is_running(relay)?;
        let old = self.directory().relays[usize::from(relay.0)].fee;
        let is_announced = |it: &HonouredFee| (it.relay, it.until) == (relay, ANNOUNCED);
        // A cut that was announced and then given up takes a step to drop.
        if old == rate && !self.state.money.honoured.iter().any(is_announced) {
            return Ok(false);
        }
        let height = self.height().await?;
        let grace = u64::from(grace_days) * DAY_SECONDS * 1000 / self.shape().block_ms.max(1);
        let until = (u64::from(height) + grace).min((ANNOUNCED - 1).into()) as Height;
        let MoneyOrders { fees, honoured, .. } = &mut self.state.money;
        let announced = HonouredFee { relay, rate, until: ANNOUNCED };
        let is_taken = is_never_more(old, rate) || honoured.contains(&announced);
        honoured.retain(|it| it.until >= height && !is_announced(it));
        ensure!(
            grace_days == 0
                || old == rate
                || honoured.iter().filter(|it| it.relay == relay).count() < MAX_HONOURED,
            "{relay} still honours {MAX_HONOURED} earlier fees; wait, or give --grace-days 0"
        );
        if is_taken {
            fees.retain(|it| it.relay != relay);
            fees.push(Fee { relay, rate });
            let needs_grace = grace_days > 0 && !is_never_more(rate, old);
            honoured.extend(needs_grace.then_some(HonouredFee { relay, rate: old, until }));
        } else {
            honoured.push(announced);
        }
        self.state.tower_changes += 1;
        self.save(Some(key)).map(|()| true)
    }

    /// Signs the order into the directory, or gives the one that has its id.
    pub async fn order_withdrawal(
        &mut self,
        wish: &WithdrawalWish,
        key: &SignKey,
    ) -> anyhow::Result<WithdrawalOrder> {
        if let Some(Withdrawal { id, order, .. }) =
            self.state.money.withdrawals.iter().find(|it| it.id == wish.id)
        {
            let (order, amount) = (*order, wish.amount.unwrap_or(order.amount));
            ensure!(
                (order.relay, order.amount, order.to) == (wish.relay, amount, wish.to),
                "the id {id} is that of another withdrawal, from {}",
                order.relay
            );
            return self.save(Some(key)).map(|()| order);
        }
        let (order, ordered_at) = (self.new_order(wish).await?, self.height().await?);
        self.state.money.withdrawals.push(Withdrawal { id: wish.id.clone(), order, ordered_at });
        self.state.tower_changes += 1;
        self.save(Some(key)).map(|()| order)
    }

    /// The id of the order that its relay has in place of this one.
    pub fn withdrawal_after(&self, id: &str, relay: RelayId) -> Option<&str> {
        self.state.money.latest(relay).map(|it| &*it.id).filter(|&latest| latest != id)
    }

    /// The relay's latest order, unless it has ended. It fails if `wish` would replace one that was paid.
    async fn waiting_withdrawal(
        &self,
        wish: &WithdrawalWish,
    ) -> anyhow::Result<Option<&Withdrawal>> {
        let Some(latest) = self.state.money.latest(wish.relay) else { return Ok(None) };
        let paid = match self.withdrawal_end(&latest.order).await? {
            None => return Ok(Some(latest)),
            Some(WithdrawalEnd::Lapsed) => return Ok(None),
            Some(WithdrawalEnd::Paid { .. }) => latest.id.clone(),
            Some(WithdrawalEnd::Forestalled(earlier)) => earlier,
        };
        ensure!(
            !wish.replaces,
            "withdrawal {paid} was paid, so nothing is left to replace. An order without --replace is paid as well as that one"
        );
        Ok(None)
    }

    async fn new_order(&self, wish: &WithdrawalWish) -> anyhow::Result<WithdrawalOrder> {
        let &WithdrawalWish { relay, to, .. } = wish;
        self.check_is_running(relay)?;
        ensure!(
            self.shape().coin_key(Node::Replica(relay, 0)) != Some(to),
            "that is the address of {relay} itself"
        );
        let waiting = self.waiting_withdrawal(wish).await?;
        let (books, is_coin_unspent) = self.current_books(relay).await?;
        let amount = wish.amount.unwrap_or(books.withdrawable);
        let most = shown(books.withdrawable, self.shape().currency.as_ref());
        ensure!(
            (1..=books.withdrawable).contains(&amount),
            "{relay} can spare {most}; it keeps the rest for its channels, held payments and fees"
        );
        if let Some(Withdrawal { id, order, ordered_at }) = waiting {
            // A coin that a reorg has undone can return at any time, and its order's transaction with it.
            // So a replacement never names another coin. Only a further withdrawal does.
            let is_coin_gone = self.status_of(order.coin).await? == OutputStatus::Unknown
                && self.height().await?.saturating_sub(*ordered_at) > BURIED_BLOCKS;
            if !is_coin_gone {
                ensure!(
                    wish.replaces && (order.amount, order.to) != (amount, to),
                    "withdrawal {id} is not paid yet; repeat that command, or give --replace with other terms"
                );
                return Ok(WithdrawalOrder { amount, to, ..*order });
            }
            ensure!(
                !wish.replaces,
                "withdrawal {id} cannot be replaced: a reorg has undone its coin, and it can still be paid if that returns. An order without --replace is paid as well as that one"
            );
        }
        let Some(coin) = books.quiet_coin else {
            bail!("{relay} has only coins from closes; pay it any small amount first")
        };
        ensure!(is_coin_unspent, "{relay} stays behind the chain; `tallyfern status` says why");
        Ok(WithdrawalOrder { relay, amount, to, coin: coin.outpoint })
    }

    /// Nothing can be withdrawn from a relay once it is removed.
    pub async fn check_has_no_money(&self, relay: RelayId) -> anyhow::Result<()> {
        let height = self.height().await?;
        let books = self.network().books(relay, height).await?;
        ensure!(
            books.height >= height,
            "{relay} stays behind the chain; `tallyfern status` says why"
        );
        ensure!(
            books.withdrawable == 0,
            "{relay} still has {} to withdraw. Take it with `tallyfern deploy withdraw {relay} all \
             ADDRESS --id NAME --key FILE`. It must run until nothing is left",
            shown(books.withdrawable, self.shape().currency.as_ref())
        );
        // Only the relay offers that transaction again if a reorg undoes it.
        if let Some(Withdrawal { id, order, .. }) = self.state.money.latest(relay)
            && let OutputStatus::Spent(spend) = self.status_of(order.coin).await?
        {
            ensure!(is_final(spend.height, height), "withdrawal {id} is not final yet");
        }
        Ok(())
    }

    /// And whether the chain still has the coin that they name, which a newer block can have spent.
    async fn current_books(&self, relay: RelayId) -> anyhow::Result<(Books, bool)> {
        let patience = Patience::start();
        loop {
            let books = self.network().books(relay, self.height().await?).await?;
            let Some(coin) = books.quiet_coin else { return Ok((books, false)) };
            let is_unspent =
                matches!(self.status_of(coin.outpoint).await?, OutputStatus::Unspent { .. });
            // A relay's only coin is about to be split, which would end the order.
            let will_stay = is_unspent && Amount::try_from(books.holdings.coins) != Ok(coin.amount);
            if will_stay || !patience.lasts().await {
                return Ok((books, is_unspent));
            }
        }
    }

    async fn status_of(&self, coin: OutPoint) -> anyhow::Result<OutputStatus> {
        let statuses = self.chain().outputs(&[coin]).await;
        statuses.ok().and_then(|mut it| it.pop()).context("the chain does not answer")
    }

    /// Only the chain is asked, so no lost disk can change the answer.
    pub async fn withdrawal_end(
        &self,
        order: &WithdrawalOrder,
    ) -> anyhow::Result<Option<WithdrawalEnd>> {
        let tip = self.height().await?;
        Ok(match self.status_of(order.coin).await? {
            OutputStatus::Spent(spend) if is_final(spend.height, tip) => {
                let paid =
                    self.state.money.withdrawals.iter().rfind(|it| it.order.is_paid_by(&spend.tx));
                Some(match order.is_paid_by(&spend.tx) {
                    true => {
                        WithdrawalEnd::Paid { txid: spend.txid().to_string(), height: spend.height }
                    }
                    false => paid.map_or(WithdrawalEnd::Lapsed, |it| {
                        WithdrawalEnd::Forestalled(it.id.clone())
                    }),
                })
            }
            _ => None,
        })
    }
}
