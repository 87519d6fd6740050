//! What the relay has, and what it needs for all that it has saved. Admission, lending, trunks,
//! withdrawals and the status all read it here.

mod trunks;

use bitcoin::TxIn;
use tallyfern_channel::Channel;
use tallyfern_wire::{Amount, RelayId, Tag};

use crate::borrows::PositionQuery;
use crate::parts::channels::ChannelRecord;
use crate::parts::peers::Trunk;
use crate::plan::{ALWAYS_ON_TRUNKS, Cover, Duties};

impl PositionQuery<'_> {
    pub fn cover(&self) -> Cover {
        let (own, peers) = (self.settings.id, || self.settings.other_relays());
        let (mut all, mut pinned, mut small) = (self.utxos.funds(), 0, 0);
        for (own, stuck) in peers().map(|relay| self.own_on_trunks(relay)) {
            (all, pinned, small) = (all + own, pinned + stuck, small + ALWAYS_ON_TRUNKS);
        }
        // A relay with still less has trunks with few of its peers.
        let means = all - small.min(all / 2);
        let for_peers: Amount = peers().map(|it| self.unlocked_for(it)).sum();
        let lacking = self.payments.room_lacking_at(own);
        Cover {
            means,
            pinned: pinned.min(means),
            held: for_peers + self.payments.in_notes().amount,
            largest_held: peers()
                .map(|it| self.payments.largest_held_for(it))
                .fold(self.payments.largest_note(), Amount::max),
            room: lacking.amount,
            roomless: lacking.count,
            // No money is kept for a letter that all of it could not deliver.
            largest_stake: self.mail.stakes().find(|&it| it <= means).unwrap_or(0),
            letters: peers().map(|it| self.mail.sum_from(it)).fold(0, Amount::saturating_add),
        }
    }

    /// A lock's amount has left the relay's balance already.
    fn unlocked_for(&self, relay: RelayId) -> Amount {
        let trunks = self.peers.trunks(relay).iter();
        self.payments.held_for(relay).saturating_sub(trunks.map(|it| it.1.offered_amount()).sum())
    }

    /// What a withdrawal must leave in coins. It is more than the cover needs.
    pub fn duties(&self) -> Duties {
        let relays = self.settings.directory.relays.iter();
        let notes = self.payments.statements().notes(self.chain.height());
        Duties {
            status: self.settings.own_status(),
            held: relays.map(|relay| self.payments.held_for(relay.id)).collect(),
            notes: self.payments.in_notes().count,
            letters: self.mail.by_origin().chain(notes).collect(),
            lent: self.loans.total(),
        }
    }

    pub fn spare_on_all_trunks(&self) -> Amount {
        self.settings.other_relays().map(|relay| self.spare_on_trunks(relay)).sum()
    }

    /// The trunks that are funded and in use, or whose money will be back at once.
    fn counted_trunks(&self, relay: RelayId) -> impl Iterator<Item = (&Trunk, &Channel)> {
        self.peers.trunks(relay).iter().filter_map(|(tag, trunk)| {
            let is_live =
                |it: &&ChannelRecord| it.is_alive() || self.channels.agreed_payout(tag).is_some();
            let record = self.channels.get(tag).filter(is_live)?;
            (!self.is_still_in_pool(tag) && !self.channels.is_unfunded(tag, self.recent))
                .then_some((trunk, &*record.channel))
        })
    }

    /// What the relay can send `relay` as its trunks stand.
    pub fn spare_on_trunks(&self, relay: RelayId) -> Amount {
        self.counted_trunks(relay).map(|(_, channel)| Trunk::spare(channel, channel.side())).sum()
    }

    /// What it would have back from them, and from those of them that are pinned.
    fn own_on_trunks(&self, relay: RelayId) -> (Amount, Amount) {
        self.counted_trunks(relay).fold((0, 0), |(all, pinned), (trunk, channel)| {
            let own = Trunk::own(channel);
            (all + own, pinned + if trunk.is_pinned() { own } else { 0 })
        })
    }

    /// Until a funding confirms, its coins count as the pool's.
    fn is_still_in_pool(&self, tag: &Tag) -> bool {
        let is_own = |input: &TxIn| self.utxos.spendable(input.previous_output).is_some();
        self.channels
            .funding(tag)
            .is_some_and(|it| it.tx.as_ref().is_none_or(|tx| tx.input.iter().any(is_own)))
    }
}
