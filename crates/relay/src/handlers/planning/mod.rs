//! Which trunks the relay wants with a peer. It opens them ahead of need, beside the old ones.

mod opening;
mod retiring;

use tallyfern_channel::Channel;
use tallyfern_channel::tx::{MAX_FUNDING_COINS, host_cost};
use tallyfern_wire::channel::Side;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::{Amount, RelayId, Tag};

use crate::borrows::PlanningHandler;
use crate::parts::channels::{ChannelRecord, Phase};
use crate::parts::peers::{ANY_TRUNK, TRUNK_RESERVE, Trunk, cap_for, in_flight_cap};
use crate::timing::TRUNK_RETRY_BLOCKS;

/// A cap is this part of a trunk's balance. A smaller one ties less up, and lets less through at once.
const CAP_PART: Amount = 5;
const SHORT_CAP_PART: Amount = 7;
/// Trunks with one peer that are open or opening.
pub(super) const MAX_TRUNKS: usize = 32;
pub(super) const MIN_BALANCE: Amount = 100_000;

impl PlanningHandler<'_> {
    /// The trunks that are open or about to be, and not retiring.
    fn lasting_trunks(&self, relay: RelayId) -> impl Iterator<Item = (Tag, &Trunk, &Channel)> {
        self.peers.trunks(relay).iter().filter_map(|(tag, trunk)| {
            let record = self.channels.get(tag)?;
            let lasts = match &record.phase {
                Phase::Funding(funding) => {
                    !funding.abandoned
                        && self.chain.height() < record.signed_at + TRUNK_RETRY_BLOCKS
                }
                _ => {
                    record.is_open()
                        && !trunk.is_retiring()
                        && !self.channels.is_unfunded(tag, self.recent)
                }
            };
            lasts.then_some((*tag, trunk, &*record.channel))
        })
    }

    /// Those of them beside which this relay needs no other. One of an outdated kind is used
    /// only until it has a successor.
    fn serving_trunks(&self, relay: RelayId) -> impl Iterator<Item = Tag> {
        let unmet = self.peers.trunks(relay).unmet();
        self.lasting_trunks(relay).filter_map(move |(tag, trunk, channel)| {
            let cap = in_flight_cap(channel);
            let serves = Trunk::spare(channel, channel.side()) >= cap / 2
                && cap >= cap_for(unmet)
                && !trunk.is_jammed(channel)
                && !channel.terms().kind.is_outdated_trunk();
            serves.then_some(tag)
        })
    }

    /// What the relay has yet to send `relay`: undecided payments, and debts that no trunk has taken.
    pub fn need(&self, relay: RelayId) -> Amount {
        let debts = self.payments.debts_to(relay).filter_map(|hash| self.payments.get(&hash));
        // What is held for a retired relay's phones waits for them to move.
        let is_retired = self.settings.directory.status(relay).has_ended();
        let held = if is_retired { 0 } else { self.payments.held_for(relay) };
        held + debts.map(|payment| payment.face.amount).sum::<Amount>()
    }

    /// The balance and the cap of the trunk that this relay lacks, if it lacks one and can pay.
    fn wanted_trunk(&mut self, relay: RelayId) -> Option<(Amount, Amount)> {
        let (trunks, side) = (self.peers.trunks(relay), self.settings.own_side(relay));
        let (need, unmet, halvings) = (self.need(relay), trunks.unmet(), trunks.cap_halvings());
        let spare: Amount = self.lasting_trunks(relay).map(|(.., it)| Trunk::spare(it, side)).sum();
        let is_served = self.serving_trunks(relay).next().is_some();
        let directory = &self.settings.directory;
        let is_leaving =
            [relay, self.settings.id].iter().any(|&it| directory.status(it).has_ended());
        if (is_served && spare >= need)
            || (need == 0 && (is_leaving || self.liquidity.is_short(self.chain.height())))
        {
            return None;
        }
        let funds = self.utxos.funds().saturating_sub(TRUNK_RESERVE);
        let even_share = funds / (4 * self.settings.other_relays().count() as Amount);
        let wanted = even_share.max(need.saturating_sub(spare) * 2).max(2 * cap_for(unmet));
        let balance = wanted.min(self.settings.trunk_balance).min(funds / 4 * 3);
        if balance < wanted.min(self.settings.trunk_balance) {
            self.liquidity.note_shortage(self.chain.height());
        }
        let host_extra = host_cost(ANY_TRUNK, 0, 2 * MAX_FUNDING_COINS);
        let balance = balance.min(self.utxos.reach().saturating_sub(host_extra));
        let part =
            if self.liquidity.is_short(self.chain.height()) { SHORT_CAP_PART } else { CAP_PART };
        let cap =
            ((balance / part) >> halvings).max(cap_for(unmet)).min(self.settings.in_flight_cap());
        let least =
            MIN_BALANCE.min(self.settings.trunk_balance).max(if is_served { spare / 2 } else { 0 });
        let is_worth = balance >= least && balance > cap + unmet;
        if !is_worth && unmet > 0 {
            self.liquidity.note_shortage(self.chain.height());
        }
        is_worth.then_some((balance, cap))
    }

    /// Once a block, and when a link comes up.
    pub fn plan_trunks(&mut self, relay: RelayId) {
        if self.peers.link_to(relay).is_none() {
            return;
        }
        self.drop_stalled_opening(relay);
        self.retire_trunks(relay);
        if let Some((_, cap)) = self.wanted_trunk(relay).filter(|_| !self.is_opening_trunk(relay)) {
            match self.settings.own_side(relay) {
                Side::Host => self.peers.tell(relay, ToPeer::WantTrunk(cap)),
                Side::Guest => self.request_trunk(relay, cap),
            }
        }
    }

    fn unclosed_trunks(&self, relay: RelayId) -> impl Iterator<Item = &ChannelRecord> {
        let records = self.peers.trunks(relay).tags().filter_map(|tag| self.channels.get(tag));
        records.filter(|it| it.is_alive())
    }

    fn is_opening_trunk(&self, relay: RelayId) -> bool {
        self.peers.opening(relay).is_under_way()
            || self.unclosed_trunks(relay).count() >= MAX_TRUNKS
            || self.lasting_trunks(relay).any(|(tag, ..)| self.channels.funding(&tag).is_some())
    }
}
