//! What the relay has, and what it needs for all that it has saved. Admission, lending, trunks,
//! withdrawals and the status all read it here.

mod trunks;

use bitcoin::TxIn;
use tallyfern_admin::Tally;
use tallyfern_channel::Channel;
use tallyfern_wire::credit::Credit;
use tallyfern_wire::{Amount, PaymentHash, PhoneId, RelayId, Tag};

use crate::borrows::PositionQuery;
use crate::parts::channels::ChannelRecord;
use crate::parts::peers::{Trunk, in_flight_cap};
use crate::plan::{ALWAYS_ON_TRUNKS, Cover, Duties, Inflow, Outflow, Size, opening_cost};

impl PositionQuery<'_> {
    /// It reads every trunk. For a single payment, take the `Headroom`.
    pub fn cover(&self) -> Cover {
        let peers = || self.settings.other_relays();
        let sum = |of: &dyn Fn(RelayId) -> Amount| peers().map(of).fold(0, Amount::saturating_add);
        let all = self.utxos.funds() + sum(&|it| self.own_on_trunks(it));
        // A relay with still less has trunks with few of its peers.
        let means = all - sum(&|_| ALWAYS_ON_TRUNKS).min(all / 2);
        let coins = self.utxos.funds() + sum(&|it| self.own_in_closes(it));
        let (own, inflows) = (self.settings.id, Vec::from_iter(peers().map(|it| self.inflow(it))));
        let letters = [true, false].map(|is_covered| self.mail.waiting_from(own, is_covered));
        let Credit { sum: amount, count, .. } =
            letters.into_iter().fold(self.payments.unanswered_to(own), Credit::with);
        let all_letters = inflows.iter().map(|it| &it.letters).chain(&letters).map(|it| it.count);
        let (places, [kept, wanted]) = (self.mail.places(), self.mail.places().openings());
        let mut cover = Cover {
            means,
            coins: coins.saturating_sub(sum(&|it| self.staked(it))),
            for_trunks: sum(&|it| self.outflow(it, 0).cost()) + self.outflow_in_notes(0).cost(),
            own: Tally { count, amount },
            firm: inflows.iter().chain([&self.floats()]).map(Inflow::firm).sum(),
            whole: inflows.iter().chain([&self.floats()]).map(Inflow::whole).sum(),
            placed: places.placed().saturating_sub(self.stale_earmarks().map(|it| it.1).sum()),
            later_letters: all_letters.sum::<u64>().saturating_sub(self.mail.most_top_ups()),
            for_openings: kept * opening_cost(),
            wanted: 0,
            phones: self.loans.count(),
            peers: peers().count() as u64,
        };
        for (relay, inflow) in peers().zip(inflows.into_iter().map(Inflow::recalled)) {
            let with_all = inflow.with_letter(self.mail.waiting_from(relay, false));
            let most = Cover { whole: cover.firm, ..cover }.quota_left(inflow);
            cover.wanted += most.min(with_all.firm().amount - inflow.firm().amount);
        }
        cover.wanted += places.lost() + self.mail.floats().lent() + cover.for_more_openings(wanted);
        cover
    }

    /// Those whose payments have ended or moved before they had a letter.
    pub fn stale_earmarks(&self) -> impl Iterator<Item = ((PhoneId, PaymentHash), Amount)> {
        let earmarks = self.mail.places().earmarks();
        earmarks.filter(|((_, hash), _)| !self.payments.is_unanswered_by(self.settings.id, hash))
    }

    pub fn floats(&self) -> Inflow {
        Inflow::promised(self.mail.floats().total())
    }

    pub fn inflow(&self, relay: RelayId) -> Inflow {
        let (letters, account) =
            (self.mail.waiting_from(relay, true), self.mail.grants().of(relay));
        Inflow { letters, credit: account.kept(), drawn: account.drawn() }
    }

    /// With one `more` payment.
    pub fn outflow(&self, relay: RelayId, more: Amount) -> Outflow {
        let trunks = self.peers.trunks(relay).iter();
        // A lock's amount has left the relay's balance already.
        let locked: Amount = trunks.map(|(_, it)| it.offered_amount()).sum();
        let largest = self.payments.largest_held_for(relay).max(more);
        let (mut spare, mut spare_for_largest, mut most_carried) = (0, 0, 0);
        for (.., channel) in self.lasting_trunks(relay) {
            let sends = Trunk::spare(channel, channel.side());
            let carried = Size::most_under(in_flight_cap(channel)).min(sends);
            (spare, most_carried) = (spare + sends, carried.max(most_carried));
            if carried >= largest {
                spare_for_largest = sends.max(spare_for_largest);
            }
        }
        Outflow {
            held: self.payments.held_for(relay).saturating_sub(locked) + more,
            oversize: self.payments.held_over(relay, most_carried)
                + if more > most_carried { more } else { 0 },
            largest,
            spare,
            spare_for_largest,
        }
    }

    /// With one `more` note.
    pub fn outflow_in_notes(&self, more: Amount) -> Outflow {
        let (held, largest) = (self.payments.in_notes().amount, self.payments.largest_note());
        Outflow::with_no_trunk(held + more, largest.max(more))
    }

    /// What a withdrawal must leave in coins. It is more than the cover needs.
    pub fn duties(&self) -> Duties {
        let relays = self.settings.directory.relays.iter();
        let (draws, cover) = (self.mail.grants().all().filter_map(|it| it.duty()), self.cover());
        Duties {
            status: self.settings.own_status(),
            held: relays.clone().map(|relay| self.payments.held_for(relay.id)).collect(),
            notes: self.payments.in_notes().count,
            count: relays.clone().map(|relay| self.payments.count_for(relay.id)).sum(),
            letters: self.mail.by_origin().chain(draws).chain(self.mail.floats().duty()).collect(),
            idle_credit: cover.set_aside() - cover.needed(),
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

    /// What it would have back from them.
    fn own_on_trunks(&self, relay: RelayId) -> Amount {
        self.counted_trunks(relay).map(|(_, channel)| Trunk::own(channel)).sum()
    }

    /// The part of that in retired trunks that no lock pins.
    fn own_in_closes(&self, relay: RelayId) -> Amount {
        let is_closing = |(trunk, channel): &(&Trunk, &Channel)| {
            self.channels.agreed_payout(&channel.terms().tag()).is_some()
                || (trunk.is_retiring() && !trunk.is_pinned())
        };
        self.counted_trunks(relay).filter(is_closing).map(|(_, it)| Trunk::own(it)).sum()
    }

    /// Until a funding confirms, its coins count as the pool's.
    fn is_still_in_pool(&self, tag: &Tag) -> bool {
        let is_own = |input: &TxIn| self.utxos.spendable(input.previous_output).is_some();
        self.channels
            .funding(tag)
            .is_some_and(|it| it.tx.as_ref().is_none_or(|tx| tx.input.iter().any(is_own)))
    }
}
