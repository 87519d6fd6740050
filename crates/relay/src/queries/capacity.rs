//! What the relay has on its trunks, and so what it can send.

use bitcoin::TxIn;
use tallyfern_channel::Channel;
use tallyfern_wire::{Amount, RelayId, Tag};

use crate::borrows::CapacityQuery;
use crate::parts::channels::ChannelRecord;
use crate::parts::peers::Trunk;

impl CapacityQuery<'_> {
    pub fn spare_on_all_trunks(&self) -> Amount {
        self.settings.other_relays().map(|relay| self.spare_on_trunks(relay)).sum()
    }

    /// The funds, and what the trunks would give back.
    pub fn outside_phones(&self) -> Amount {
        self.utxos.funds()
            + self.settings.other_relays().map(|relay| self.own_on_trunks(relay)).sum::<Amount>()
    }

    /// The trunks that are funded and in use, or whose money will be back at once.
    fn counted_trunks(&self, relay: RelayId) -> impl Iterator<Item = &Channel> {
        self.peers.trunks(relay).tags().filter_map(|tag| {
            let is_live =
                |it: &&ChannelRecord| it.is_alive() || self.channels.agreed_payout(tag).is_some();
            let record = self.channels.get(tag).filter(is_live)?;
            (!self.is_still_in_pool(tag) && !self.channels.is_unfunded(tag, self.recent))
                .then_some(&*record.channel)
        })
    }

    /// What the relay can send `relay` as its trunks stand.
    pub fn spare_on_trunks(&self, relay: RelayId) -> Amount {
        self.counted_trunks(relay).map(|channel| Trunk::spare(channel, channel.side())).sum()
    }

    /// What it would have back from them.
    fn own_on_trunks(&self, relay: RelayId) -> Amount {
        self.counted_trunks(relay).map(Trunk::own).sum()
    }

    /// Until a funding confirms, its coins count as the pool's.
    fn is_still_in_pool(&self, tag: &Tag) -> bool {
        let is_own = |input: &TxIn| self.utxos.spendable(input.previous_output).is_some();
        self.channels
            .funding(tag)
            .is_some_and(|it| it.tx.as_ref().is_none_or(|tx| tx.input.iter().any(is_own)))
    }
}
