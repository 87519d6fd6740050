//! The relay's position with each peer, and the plan that follows from it.

use tallyfern_channel::Channel;
use tallyfern_channel::tx::MAX_FUNDING_COINS;
use tallyfern_wire::channel::Side;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::{Amount, RelayId, Tag};

use crate::borrows::PositionQuery;
use crate::parts::channels::{ChannelRecord, Phase};
use crate::parts::liquidity::Liquidity;
use crate::parts::peers::{Trunk, in_flight_cap};
use crate::plan::{Peer, Plan, Position, Size, Supply};
use crate::timing::{TRUNK_RETRY_BLOCKS, YOUNG_TRUNK_BLOCKS};

impl PositionQuery<'_> {
    pub fn plan(&self, liquidity: &Liquidity) -> Plan {
        let (settings, height) = (self.settings, self.chain.height());
        let staked: Amount = settings.other_relays().map(|relay| self.staked(relay)).sum();
        Plan::of(Position {
            funds: self.utxos.funds().saturating_sub(staked),
            reach: self.utxos.reach(),
            has_few_coins: self.utxos.free_coins_over(0, MAX_FUNDING_COINS) < MAX_FUNDING_COINS,
            largest: Size { balance: settings.trunk_balance, cap: settings.in_flight_cap() },
            was_short: liquidity.is_short(height),
            cover: self.cover(),
            has_lent_float: self.mail.floats().lent() > 0,
            top_ups: liquidity.blocked_top_ups(height),
            peers: settings.other_relays().map(|relay| (relay, self.peer(relay))).collect(),
        })
    }

    /// Until a funding confirms, its coins count as the pool's.
    pub(super) fn staked(&self, relay: RelayId) -> Amount {
        let is_unconfirmed = |tag| self.channels.funding(&tag).is_some_and(|it| it.spent.is_none());
        let signed = self.lasting_trunks(relay).filter(|(tag, ..)| is_unconfirmed(*tag));
        self.peers.opening(relay).staked() + signed.map(|(.., it)| Trunk::own(it)).sum::<Amount>()
    }

    pub fn peer(&self, relay: RelayId) -> Peer {
        let (trunks, height) = (self.peers.trunks(relay), self.chain.height());
        let has_ended = |relay| self.settings.directory.status(relay).has_ended();
        let debts = self.payments.debts_to(relay).filter_map(|hash| self.payments.get(&hash));
        let held = self.payments.held_for(relay);
        Peer {
            // What is held for a retired relay's phones waits for them to move.
            need: debts.map(|it| it.face.amount).sum::<Amount>()
                + if has_ended(relay) { 0 } else { held },
            outflow: self.outflow(relay, 0),
            cap_set_aside: self.inflow(relay).cap().max(self.floats().cap()),
            mean_payment: self.payments.mean_held_for(relay),
            sent_lately: trunks.sent_lately(height),
            refused: trunks.refused(height),
            asked_caps: trunks.asked_caps(height),
            trunks: self.lasting_trunks(relay).map(|it| self.supply(it)).collect(),
            places: self.unclosed_trunks(relay).count(),
            returning: trunks.iter().filter_map(|(tag, trunk)| self.returning(tag, trunk)).sum(),
            staked: self.peers.opening(relay).staked(),
            is_linked: self.peers.link_to(relay).is_some(),
            is_handing_over: trunks
                .iter()
                .any(|(_, it)| it.is_retiring() && !it.has_retired(height)),
            has_ended: has_ended(relay) || has_ended(self.settings.id),
            is_parting: self.settings.own_status() == RelayStatus::Retired && held == 0,
        }
    }

    fn supply(&self, (tag, trunk, channel): (Tag, &Trunk, &Channel)) -> Supply {
        let record = self.channels.seen(&tag);
        let (first, now) = (record.first_room, channel.state().balances.host);
        Supply {
            gained: match channel.side() {
                Side::Host => now.saturating_sub(first),
                Side::Guest => first.saturating_sub(now),
            },
            tag,
            cap: in_flight_cap(channel),
            spare: Trunk::spare(channel, channel.side()),
            peers_spare: Trunk::spare(channel, channel.side().other()),
            room: if trunk.has_clash(self.chain.height()) { 0 } else { trunk.room(channel) },
            own: Trunk::own(channel),
            has_locks: trunk.has_locks(channel),
            is_jammed: trunk.is_jammed(channel),
            is_outdated: channel.terms().kind.is_outdated_trunk(),
            is_open: record.is_open(),
            is_young: self.chain.height() < record.signed_at + YOUNG_TRUNK_BLOCKS,
        }
    }

    /// One lock can pin a trunk for hours, and so can a peer that does not close it.
    fn returning(&self, tag: &Tag, trunk: &Trunk) -> Option<Amount> {
        let record = self.channels.get(tag).filter(|_| trunk.is_due_back(self.chain.height()))?;
        let is_empty = record.is_open() && trunk.is_retiring() && !trunk.has_locks(&record.channel);
        (is_empty || self.channels.agreed_payout(tag).is_some())
            .then(|| Trunk::own(&record.channel))
    }

    /// The trunks that are open or about to be, and not retiring.
    pub fn lasting_trunks(&self, relay: RelayId) -> impl Iterator<Item = (Tag, &Trunk, &Channel)> {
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

    pub fn unclosed_trunks(&self, relay: RelayId) -> impl Iterator<Item = &ChannelRecord> {
        let records = self.peers.trunks(relay).tags().filter_map(|tag| self.channels.get(tag));
        records.filter(|it| it.is_alive())
    }
}
