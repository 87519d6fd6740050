//! A phone's dealings with the chain: the faucet and deposits.

use std::time::Duration;

use tallyfern_channel::tx::MAX_FUNDING_COINS;
use tallyfern_wire::Amount;
use tallyfern_wire::chain::{Coin, OutputStatus};
use tallyfern_wire::crypto::Secret;
use tokio::time::sleep;

use super::orders::draw_id;
use super::{Error, Intent, Phone};
use crate::records::coins::{OwnCoin, Wish};
use crate::records::orders::{OpenError, Opening};
use crate::records::status::Status;

/// What a new channel asks its relay to put in, so that the first payments need no splice.
pub const FIRST_ROOM: Amount = 1_000_000;
const FAUCET_PAUSE: Duration = Duration::from_millis(100);

impl Phone {
    pub(super) fn keep_found_coins(&mut self, mut coins: Vec<Coin>) {
        coins.retain(|coin| !self.deposits.contains(&coin.outpoint));
        self.wallet.keep_found_coins(coins);
    }

    /// [`Self::open_channel`] with a coin from the simulated chain's faucet, which takes a block.
    /// A call that is repeated after a crash gets the same coin. A `balance` of 0 needs none.
    pub async fn open_from_faucet(&mut self, balance: Amount, room: Amount) -> Result<(), Error> {
        self.wallet.check_writer()?;
        if self.wallet.status() != Status::NoChannel {
            return Err(OpenError::Exists.into());
        }
        let id = self.wallet.parts.settings.seed.derive("faucet", &[&balance.to_le_bytes()]);
        let coins = if balance > 0 { self.draw_coin(id, balance).await?.0 } else { Vec::new() };
        self.open_channel(Opening { coins, balance, room })
    }

    /// Has the simulated chain's faucet pay the wallet's address, and then finds the coins. The
    /// repeat of a call that did not succeed gets the same coin.
    pub async fn ask_faucet(&mut self, amount: Amount) -> Result<(), Error> {
        self.wallet.check_writer()?;
        let intent = Intent::faucet(amount);
        let id = self.store.noted(&intent)?.unwrap_or_else(draw_id);
        self.store.note(&intent, id)?;
        self.ask_faucet_as(id, amount).await?;
        self.find_coins().await?;
        self.store.forget_note(id)
    }

    /// The same id and amount always get the same coin. It calls a leave off, as any deposit does.
    pub async fn ask_faucet_as(&mut self, id: u64, amount: Amount) -> Result<(), Error> {
        self.order_from_faucet(id, amount)?.await.map(drop)
    }

    /// As [`Self::ask_faucet_as`], with a wait that leaves the phone free. It tells whether a wallet
    /// with these words has had that coin before.
    pub fn order_from_faucet(
        &mut self,
        id: u64,
        amount: Amount,
    ) -> Result<impl Future<Output = Result<bool, Error>> + use<>, Error> {
        self.call_off_leave()?;
        let order = [id, amount].map(u64::to_le_bytes);
        let id = self.wallet.parts.settings.seed.derive("faucet order", &[order.as_flattened()]);
        let (drawn, known) = (self.draw_coin(id, amount), self.wallet.parts.funds.plain_coins());
        Ok(async move {
            let (coins, is_spent) = drawn.await?;
            Ok(is_spent || known.iter().any(|own| coins.contains(&own.coin)))
        })
    }

    /// With whether it has been spent.
    fn draw_coin(
        &self,
        id: Secret,
        amount: Amount,
    ) -> impl Future<Output = Result<(Vec<Coin>, bool), Error>> + use<> {
        let (chain, address) = (self.chain.clone(), self.wallet.address());
        async move {
            let coins = chain.faucet_once(id.0, vec![(address.0, amount)]).await?;
            let outpoints: Vec<_> = coins.iter().map(|coin| coin.outpoint).collect();
            loop {
                let statuses = chain.outputs(&outpoints).await?;
                if !statuses.contains(&OutputStatus::Unknown) {
                    let is_spent = statuses.iter().any(|it| matches!(it, OutputStatus::Spent(_)));
                    return Ok((coins, is_spent));
                }
                sleep(FAUCET_PAUSE).await;
            }
        }
    }

    /// Adds the largest confirmed coins at the wallet's address to its own. Under coverage they go
    /// into the channel, if there is one and they are worth the fee. A restored wallet also looks
    /// for what an earlier phone's closes have paid out. While a leave stands, a new coin that is
    /// worth a deposit waits for its end.
    pub async fn find_coins(&mut self) -> Result<(), Error> {
        self.wallet.check_writer()?;
        let coins = self.chain.coins(&self.wallet.address().0).await?;
        if self.exit.is_some() {
            self.hold_back(&coins)?;
        }
        // A leave that is called off still sends all that the wallet knows of.
        let is_called_off = self.exit.is_none()
            && matches!(self.wallet.parts.funds.wish, Some(Wish::PayOut(it)) if it.amount.is_none());
        if !is_called_off {
            self.keep_found_coins(coins);
        }
        self.wallet.scan_again();
        self.finish_turn()?;
        if let Some(page) = self.wallet.far_page() {
            let keys = self.wallet.payout_keys(page.clone());
            let found = self.chain.look(Vec::new(), &[], &keys).await?.coins;
            self.wallet.keep_payouts(page, found);
            self.finish_turn()?;
        }
        while self.wallet.parts.recovery.scans {
            let page = self.wallet.page_to_scan();
            let keys = self.wallet.payout_keys(page.clone());
            let found = self.chain.look(Vec::new(), &[], &keys).await?.coins;
            self.wallet.on_scan(page, found);
            self.finish_turn()?;
        }
        Ok(())
    }

    /// Asks for a channel for a wallet that has none, as after [`Self::leave`], with all its coins.
    pub fn open_with_coins(&mut self) -> Result<(), Error> {
        self.open_channel(self.opening_with_coins())
    }

    pub(super) fn opening_with_coins(&self) -> Opening {
        let at_address = self.wallet.parts.funds.coins.iter().filter(|own| own.channel.is_none());
        let own: Vec<_> = at_address.copied().take(MAX_FUNDING_COINS).collect();
        let coins = own.iter().map(|own| own.coin).collect();
        Opening { coins, balance: OwnCoin::sum(&own), room: FIRST_ROOM }
    }
}
