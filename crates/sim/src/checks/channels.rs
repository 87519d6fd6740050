//! The channels that phones and relays have had, and what the chain has made of them.

use bitcoin::{OutPoint, Transaction, Txid};
use tallyfern_channel::Channel;
use tallyfern_wallet::ReadOnly;
use tallyfern_wire::Height;
use tallyfern_wire::chain::{OutputStatus, Spend, is_commitment};
use tallyfern_wire::channel::Side;
use tallyfern_wire::crypto::VerifyKey;

use crate::{Env, World};

impl Env {
    /// A channel whose funding a reorg has undone is paid for at its key too.
    pub(super) fn payout_keys(&self, phone: usize) -> impl Iterator<Item = VerifyKey> {
        let own = self.history.channels.values().filter(move |(owner, _)| *owner == phone);
        own.map(|(_, channel)| channel.terms().keys.guest)
    }
}

impl World {
    pub(super) fn spend(&self, outpoint: OutPoint) -> Option<Spend> {
        match self.ledger().output(outpoint) {
            OutputStatus::Spent(spend) => Some(spend),
            _ => None,
        }
    }

    pub(crate) fn transaction(&self, txid: Txid) -> Option<Transaction> {
        let block = self.ledger().block(self.ledger().height_of(txid)?)?;
        block.txs.into_iter().find(|tx| tx.compute_txid() == txid)
    }

    pub(super) fn funded_at(&self, channel: &Channel) -> Option<Height> {
        self.ledger().height_of(channel.terms().funding.txid)
    }

    pub(super) fn commitment_of(&self, channel: &Channel) -> Option<Spend> {
        self.spend(channel.terms().funding).filter(|spend| is_commitment(&spend.tx))
    }

    /// Each channel that the phone has used, as it last stored it, if its funding is on chain.
    pub(crate) fn channels_of(&self, phone: usize) -> impl Iterator<Item = &Channel> {
        let own = self.env.history.channels.values().filter(move |(owner, _)| *owner == phone);
        own.map(|(_, channel)| channel).filter(|channel| self.funded_at(channel).is_some())
    }

    pub(super) fn payout_keys(&self, phone: usize) -> impl Iterator<Item = VerifyKey> {
        self.env.payout_keys(phone)
    }

    /// The phone whose channel `tx` ends, with its side of that channel.
    pub(super) fn phone_that_spends(&self, tx: &Transaction) -> Option<(usize, &Channel)> {
        let mut channels = self.env.history.channels.values();
        let found = channels.find(|(_, it)| it.terms().funding == tx.input[0].previous_output);
        found.map(|(phone, channel)| (*phone, channel))
    }

    pub(crate) fn funding_is_unspent(&self, phone: usize) -> bool {
        self.wallet(phone).channel().is_some_and(|it| self.spend(it.terms().funding).is_none())
    }

    /// Whether a phone that cheated this relay has left this payment's lock lying on chain.
    pub(super) fn is_left_by_a_cheat(&self, relay: u16, hash: &[u8]) -> bool {
        let cheated = self.env.history.thefts.iter().filter(|(_, (_, side))| *side == Side::Guest);
        cheated.filter_map(|(&tag, _)| self.env.relay_stores[usize::from(relay)].channel(tag)).any(
            |stored| {
                let mut states = stored.channel.live_states().map(|live| &live.state);
                states.any(|it| {
                    it.locks
                        .iter()
                        .map(|lock| &lock.hash)
                        .chain(it.claimed_hashes())
                        .any(|it| it.0 == hash)
                })
            },
        )
    }

    /// Whether the phone has a channel that nobody is closing.
    pub(super) fn is_in_business(&self, phone: usize) -> bool {
        let wallet = self.wallet(phone);
        let is_open = |channel: &Channel| {
            self.commitment_of(channel).is_none()
                && !self.is_held_up(channel)
                && wallet.closes().all(|(closing, _)| closing.terms() != channel.terms())
                && !self.env.history.user_closes.contains(&channel.terms().tag())
        };
        wallet.channel().is_some_and(is_open)
            && wallet.read_only() != Some(ReadOnly::HandedOver)
            && !self.env.history.old_copies.contains(&phone)
    }
}
