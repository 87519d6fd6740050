//! Paying a phone on chain what it had gained in a channel whose funding is void.
//!
//! What the phone brought to the channel is still its own, and what it spent there the relay loses.

use bitcoin::{OutPoint, Txid};
use tallyfern_channel::tx::{payout, payout_fee};
use tallyfern_wire::Tag;
use tallyfern_wire::chain::Coin;

use crate::borrows::MakeAmendsHandler;
use crate::parts::amends::Compensation;

impl MakeAmendsHandler<'_> {
    pub fn owe_amends(&mut self, tag: Tag) {
        let Some(record) =
            self.channels.get(&tag).filter(|_| self.channels.phone_of(&tag).is_some())
        else {
            return;
        };
        // Every claim lock counts as paid: the phone may have taken it on a branch that the relay never saw.
        let kept = record.channel.binding_states().map(|state| state.balances.host);
        let least_kept = kept.min().expect("one state is live");
        let (to, amount) =
            (record.channel.terms().keys.guest, record.first_room.saturating_sub(least_kept));
        self.amends.owe(tag, to, amount);
    }

    pub fn pay_amends(&mut self) {
        for (tag, amends) in self.amends.iter().map(|(&tag, &it)| (tag, it)).collect::<Vec<_>>() {
            match amends.txid {
                Some(txid) if self.recent.knows(&txid) => {}
                Some(_) => self.amends.forget(&tag),
                None if self.is_back(&tag) => self.amends.forget(&tag),
                None => match self.offer_amends(tag, amends) {
                    Some(txid) => self.amends.on_offered(&tag, txid),
                    None => self.liquidity.note_shortage(self.chain.height()),
                },
            }
        }
    }

    /// Those that are not to be offered any more.
    pub fn needless_amends(&self) -> Vec<Txid> {
        self.amends.iter().filter(|(tag, _)| self.is_back(tag)).filter_map(|it| it.1.txid).collect()
    }

    /// Whether the funding has returned, so that the channel's close pays the phone.
    fn is_back(&self, tag: &Tag) -> bool {
        self.channels.get(tag).is_some() && self.channels.void_since(tag, self.recent).is_none()
    }

    /// They spend a coin of the funding, if the relay still has one, so that only one of the two confirms.
    fn offer_amends(
        &mut self,
        tag: Tag,
        Compensation { to, amount, .. }: Compensation,
    ) -> Option<Txid> {
        let pledged =
            self.channels.funding_txid(&tag).map_or(Vec::new(), |it| self.recent.inputs_of(&it));
        let cost = |coins| amount + payout_fee(coins, amount, Some(amount));
        let coins = self.utxos.take_with_one_of(&pledged, cost)?.into_iter();
        let coins: Vec<_> =
            coins.map(|(outpoint, amount, key)| (Coin { outpoint, amount }, key)).collect();
        let tx = payout(&coins, Some(amount), &to).expect("the coins cover it");
        let txid = tx.compute_txid();
        let change = tx.output.get(1).and_then(|rest| {
            let coin = self.utxos.at_key_of(coins[0].0.outpoint, rest.value.to_sat())?;
            Some((OutPoint::new(txid, 1), coin))
        });
        self.recent.offer(tx, Vec::from_iter(change));
        Some(txid)
    }
}
