//! Paying a phone on chain what it had gained in a channel whose funding is void.
//!
//! What the phone brought to the channel is still its own, and what it spent there the relay loses.

use bitcoin::{OutPoint, Txid};
use serde::{Deserialize, Serialize};
use tallyfern_channel::tx::{payout, payout_fee};
use tallyfern_wire::chain::Coin;
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::{Amount, Tag};

use crate::Relay;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Amends {
    to: VerifyKey,
    amount: Amount,
    /// The transaction that pays it, once the relay has had the coins.
    txid: Option<Txid>,
}

impl Relay {
    pub(super) fn owe_amends(&mut self, tag: Tag) {
        let Some(record) = self.channels.get(&tag).filter(|_| self.phone_of(&tag).is_some()) else {
            return;
        };
        // Every claim lock counts as paid: the phone may have taken it on a branch that the relay never saw.
        let kept = record.channel.binding_states().map(|state| state.balances.host);
        let least_kept = kept.min().expect("one state is live");
        let (to, amount) =
            (record.channel.terms().keys.guest, record.first_room.saturating_sub(least_kept));
        if amount > 0 && self.amends.get(&tag).is_none() {
            tracing::warn!(%tag, amount, "paying a phone what it gained in a void channel");
            self.amends.insert(tag, Amends { to, amount, txid: None });
        }
    }

    pub(super) fn on_amends_void(&mut self, txid: Txid) {
        let found = self.amends.iter().find(|(_, it)| it.txid == Some(txid)).map(|(&tag, _)| tag);
        found.and_then(|tag| self.amends.edit(&tag)).into_iter().for_each(|it| it.txid = None);
    }

    pub(super) fn pay_amends(&mut self) {
        for (tag, amends) in self.amends.iter().map(|(&tag, &it)| (tag, it)).collect::<Vec<_>>() {
            match amends.txid {
                Some(txid) if self.recent.knows(&txid) => {}
                Some(_) => drop(self.amends.remove(&tag)),
                None if self.is_back(&tag) => drop(self.amends.remove(&tag)),
                None => match self.offer_amends(tag, amends) {
                    Some(txid) => self.amends.insert(tag, Amends { txid: Some(txid), ..amends }),
                    None => self.note_shortage(),
                },
            }
        }
    }

    /// Those that are not to be offered any more.
    pub(super) fn needless_amends(&self) -> Vec<Txid> {
        self.amends.iter().filter(|(tag, _)| self.is_back(tag)).filter_map(|it| it.1.txid).collect()
    }

    /// Whether the funding has returned, so that the channel's close pays the phone.
    fn is_back(&self, tag: &Tag) -> bool {
        self.channels.get(tag).is_some() && self.void_since(tag).is_none()
    }

    /// They spend a coin of the funding, if the relay still has one, so that only one of the two confirms.
    fn offer_amends(&mut self, tag: Tag, Amends { to, amount, .. }: Amends) -> Option<Txid> {
        let pledged = self.funding_txid(&tag).map_or(Vec::new(), |it| self.recent.inputs_of(&it));
        let cost = |coins| amount + payout_fee(coins, amount, Some(amount));
        let coins = self.purse.take_with_one_of(&pledged, cost)?.into_iter();
        let coins: Vec<_> =
            coins.map(|(outpoint, amount, key)| (Coin { outpoint, amount }, key)).collect();
        let tx = payout(&coins, Some(amount), &to).expect("the coins cover it");
        let txid = tx.compute_txid();
        let change = tx.output.get(1).and_then(|rest| {
            let coin = self.purse.at_key_of(coins[0].0.outpoint, rest.value.to_sat())?;
            Some((OutPoint::new(txid, 1), coin))
        });
        self.recent.offer(tx, Vec::from_iter(change));
        Some(txid)
    }
}
