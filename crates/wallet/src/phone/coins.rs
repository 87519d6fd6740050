//! A phone's dealings with the chain: the faucet, deposits, withdrawals and leaving.

use std::time::Duration;

use tallyfern_channel::tx::MAX_FUNDING_COINS;
use tallyfern_wire::Amount;
use tallyfern_wire::chain::{Coin, OutputStatus};
use tallyfern_wire::crypto::Secret;
use tokio::time::sleep;

use super::{Address, Error, Phone, Status};
use crate::account::{OwnCoin, Wish};
use crate::{OpenError, Opening, Wallet};

/// What a new channel asks its relay to put in, so that the first payments need no splice.
pub const FIRST_ROOM: Amount = 1_000_000;
const FAUCET_PAUSE: Duration = Duration::from_millis(100);

impl Wallet {
    /// It never changes.
    pub fn address(&self) -> Address {
        Address(self.setup.seed.coin_key().public())
    }
}

impl Phone {
    /// [`Self::open_channel`] with a coin from the simulated chain's faucet, which takes a block.
    /// A call that is repeated after a crash gets the same coin. A `balance` of 0 needs none.
    pub async fn open_from_faucet(&mut self, balance: Amount, room: Amount) -> Result<(), Error> {
        if self.wallet.status() != Status::NoChannel {
            return Err(OpenError::Exists.into());
        }
        let id = self.wallet.setup.seed.derive("faucet", &[&balance.to_le_bytes()]);
        let coins = if balance > 0 { self.draw_coin(id, balance).await? } else { Vec::new() };
        self.open_channel(Opening { coins, balance, room })
    }

    /// Has the simulated chain's faucet pay the wallet's address, and waits for the block.
    pub async fn ask_faucet(&self, amount: Amount) -> Result<(), Error> {
        self.draw_coin(Secret::random(), amount).await.map(drop)
    }

    async fn draw_coin(&self, id: Secret, amount: Amount) -> Result<Vec<Coin>, Error> {
        let coins = self.chain.faucet_once(id.0, vec![(self.wallet.address().0, amount)]).await?;
        let outpoints: Vec<_> = coins.iter().map(|coin| coin.outpoint).collect();
        while self.chain.outputs(&outpoints).await?.contains(&OutputStatus::Unknown) {
            sleep(FAUCET_PAUSE).await;
        }
        Ok(coins)
    }

    /// Adds the largest confirmed coins at the wallet's address to its own. Under coverage they go
    /// into the channel, if there is one and they are worth the fee.
    pub async fn find_coins(&mut self) -> Result<(), Error> {
        let mut coins = self.chain.coins(&self.wallet.address().0).await?;
        coins.sort_by_key(|coin| std::cmp::Reverse(coin.amount));
        for coin in coins.into_iter().take(MAX_FUNDING_COINS) {
            self.wallet.keep_coin(OwnCoin { coin, channel: None });
        }
        self.finish_turn()
    }

    /// Asks for a channel for a wallet that has none, as after [`Self::leave`], with all its coins.
    pub fn open_with_coins(&mut self) -> Result<(), Error> {
        let at_address = self.wallet.account.coins.iter().filter(|own| own.channel.is_none());
        let own: Vec<_> = at_address.copied().take(MAX_FUNDING_COINS).collect();
        let coins = own.iter().map(|own| own.coin).collect();
        self.open_channel(Opening { coins, balance: OwnCoin::sum(&own), room: FIRST_ROOM })
    }

    /// Resolves to pay `amount` on chain. [`crate::Event::Spliced`] follows under coverage.
    pub fn withdraw(&mut self, amount: Amount, to: Address) -> Result<(), Error> {
        self.wallet.withdraw(amount, to.0)?;
        self.finish_turn()
    }

    /// Resolves to end the channel with the relay's help, and to open no other. Safe to repeat.
    pub fn leave(&mut self, to: Address) -> Result<(), Error> {
        if self.wallet.account.wish != Some(Wish::Leave { to: to.0 }) {
            self.wallet.leave(to.0)?;
        }
        self.finish_turn()
    }
}
