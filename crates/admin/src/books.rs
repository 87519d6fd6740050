//! A relay's books: what has changed its money, day by day, and where that money is now.

use std::collections::BTreeMap;
use std::iter::Sum;
use std::ops::AddAssign;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tallyfern_wire::chain::Coin;
use tallyfern_wire::{Amount, Height, RelayId};

use crate::{Endpoint, Network, Patience, Role};

/// Signed, and wide enough for any sum of amounts.
pub type Money = i128;
/// Since 1970, in UTC.
pub type Day = u32;
pub const DAY_SECONDS: u64 = 86_400;

const SURVEY_TIMEOUT: Duration = Duration::from_secs(600);

/// Each is counted when it happens. A reorg takes it back on the day of the reorg.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flows {
    /// What the relay had when it began to keep books.
    pub brought_forward: Money,
    pub paid_in: Money,
    pub payment_fees: Money,
    /// From phones that deposit or withdraw.
    pub splice_fees: Money,
    /// What came in for a payment beyond its fee and what went out for it.
    pub recovered_on_payments: Money,
    /// What closes paid beyond the relay's share, such as penalties.
    pub won_in_closes: Money,
    pub chain_fees: Money,
    pub lost_on_payments: Money,
    pub lost_in_closes: Money,
    /// Spent by a transaction of which the relay has no record.
    pub lost_coins: Money,
    pub withdrawn: Money,
}

impl Flows {
    /// Each with its name, and whether it adds to the relay's money (1) or takes from it (-1).
    fn fields(&mut self) -> [(&'static str, Money, &mut Money); 11] {
        [
            ("brought_forward", 1, &mut self.brought_forward),
            ("paid_in", 1, &mut self.paid_in),
            ("payment_fees", 1, &mut self.payment_fees),
            ("splice_fees", 1, &mut self.splice_fees),
            ("recovered_on_payments", 1, &mut self.recovered_on_payments),
            ("won_in_closes", 1, &mut self.won_in_closes),
            ("chain_fees", -1, &mut self.chain_fees),
            ("lost_on_payments", -1, &mut self.lost_on_payments),
            ("lost_in_closes", -1, &mut self.lost_in_closes),
            ("lost_coins", -1, &mut self.lost_coins),
            ("withdrawn", -1, &mut self.withdrawn),
        ]
    }

    /// What goes out is negative.
    pub fn lines(mut self) -> [(&'static str, Money); 11] {
        self.fields().map(|(name, sign, amount)| (name, amount.saturating_mul(sign)))
    }

    pub fn net(self) -> Money {
        self.lines().into_iter().map(|it| it.1).fold(0, Money::saturating_add)
    }

    pub fn times(mut self, factor: Money) -> Self {
        self.fields().into_iter().for_each(|it| *it.2 *= factor);
        self
    }
}

impl AddAssign for Flows {
    fn add_assign(&mut self, mut more: Self) {
        for (own, more) in self.fields().into_iter().zip(more.fields()) {
            *own.2 = own.2.saturating_add(*more.2);
        }
    }
}

impl Sum for Flows {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        let mut sum = Self::default();
        all.for_each(|flows| sum += flows);
        sum
    }
}

/// Added up from each coin, channel and payment, and never from [`Flows`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    pub coins: Money,
    /// Their room to receive.
    pub lent_to_phones: Money,
    pub locked_in_trunks: Money,
    /// For the fees of closing the channels that it hosts.
    pub locked_in_reserves: Money,
    /// Of channels that are closing, or whose funding a reorg has undone.
    pub due_from_closes: Money,
    /// Fees earned and money passed on, less what has come in for those payments.
    pub due_from_payments: Money,
}

impl Holdings {
    pub fn lines(self) -> [(&'static str, Money); 6] {
        [
            ("coins", self.coins),
            ("lent_to_phones", self.lent_to_phones),
            ("locked_in_trunks", self.locked_in_trunks),
            ("locked_in_reserves", self.locked_in_reserves),
            ("due_from_closes", self.due_from_closes),
            ("due_from_payments", self.due_from_payments),
        ]
    }

    pub fn total(self) -> Money {
        self.lines().into_iter().map(|it| it.1).sum()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Books {
    pub height: Height,
    pub days: BTreeMap<Day, Flows>,
    pub holdings: Holdings,
    /// The coins and open channels among the holdings that the chain did not have at that height.
    pub missing_on_chain: Money,
    pub withdrawable: Amount,
    /// The one that an order to withdraw should name, as the relay is least likely to spend it.
    pub quiet_coin: Option<Coin>,
    /// Neither the leader nor most replicas have answered, so there may be later books.
    #[serde(skip)]
    pub is_from_minority: bool,
}

impl Books {
    pub fn totals(&self) -> Flows {
        self.days.values().copied().sum()
    }

    /// What the relay holds beyond what its flows add up to.
    pub fn difference(&self) -> Money {
        self.holdings.total() - self.totals().net()
    }

    pub fn reconcile(&self) -> bool {
        self.difference() == 0 && self.missing_on_chain == 0
    }
}

impl Network {
    /// 0 if the chain does not answer.
    pub async fn height(&self) -> Height {
        let answers = join_all(self.chain.iter().map(|(_, endpoint)| endpoint.status())).await;
        answers.iter().flatten().map(|it| it.height()).max().unwrap_or(0)
    }

    /// From the relay's leader, or else from the replica that has read most blocks. While a majority
    /// answers, it waits for books that include the block at `height`: a store lags its leader.
    pub async fn books(&self, relay: RelayId, height: Height) -> Result<Books> {
        let replicas = self.relays.iter().find(|it| it.0 == relay);
        let replicas = &replicas.with_context(|| format!("no {relay} is running"))?.1;
        let patience = Patience::start();
        loop {
            let asked = replicas.iter().map(|(_, endpoint)| async move {
                let Role::Relay(status) = endpoint.status().await.ok()?.role else { return None };
                Some((status, endpoint))
            });
            let answers = Vec::from_iter(join_all(asked).await.into_iter().flatten());
            let best = answers.iter().max_by_key(|(it, _)| (it.leader.is_some(), it.height));
            let (status, endpoint) =
                best.with_context(|| format!("no replica of {relay} answers"))?;
            let has_halted = status.leader.as_ref().is_some_and(|it| it.old_disks.is_some());
            let is_majority = 2 * answers.len() > replicas.len();
            let is_from_minority = !is_majority && status.leader.is_none();
            let books = survey(endpoint).await.map(|books| Books { is_from_minority, ..books });
            let is_current = books.as_ref().is_ok_and(|it| it.height >= height);
            if is_current || has_halted || !is_majority || !patience.lasts().await {
                return books.with_context(|| format!("cannot get the books of {relay}"));
            }
        }
    }
}

async fn survey(replica: &Endpoint) -> Result<Books> {
    let surveyed = tokio::time::timeout(SURVEY_TIMEOUT, async {
        loop {
            if let Some(books) = replica.books().await? {
                return Ok(books);
            }
        }
    });
    surveyed.await.context("they take too long").flatten()
}
