//! Retiring the trunks whose funds lie idle, by a mutual close.

use tallyfern_channel::tx::Farewell;
use tallyfern_channel::{Violation, require};
use tallyfern_wire::channel::{Side, Sides};
use tallyfern_wire::crypto::Signature;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::{RelayId, Tag};

use super::MIN_BALANCE;
use crate::borrows::PlanningHandler;
use crate::parts::peers::{Trunk, cap_for, in_flight_cap};
use crate::timing::{TRUNK_HANDOVER_BLOCKS, YOUNG_TRUNK_BLOCKS};

/// With more open trunks than this, a drained one is retired even if funds are plentiful.
const USUAL_TRUNKS: usize = 3;

impl PlanningHandler<'_> {
    pub(super) fn retire_trunks(&mut self, relay: RelayId) {
        let (trunks, side, height) =
            (self.peers.trunks(relay), self.settings.own_side(relay), self.chain.height());
        let is_empty = |(tag, trunk): &(&Tag, &Trunk)| {
            side == Side::Host
                && trunk.has_retired(height)
                && trunk.is_idle()
                && self.channels.can_part(tag)
        };
        for tag in trunks.iter().filter(is_empty).map(|(tag, _)| *tag).collect::<Vec<_>>() {
            let payout = self.channels.seen(&tag).channel.terms().keys.guest;
            self.closing().close_mutually(tag, payout, None);
        }
        if let Some(tag) = self.idlest_trunk(relay) {
            tracing::info!(%relay, %tag, "retiring a trunk");
            self.on_retire(relay, tag);
            self.peers.tell(relay, ToPeer::Retire(tag));
        }
    }

    /// One at a time, so that the others carry on.
    fn idlest_trunk(&self, relay: RelayId) -> Option<Tag> {
        let (trunks, side) = (self.peers.trunks(relay), self.settings.own_side(relay));
        let held = self.payments.held_for(relay);
        let is_handing_over =
            trunks.iter().any(|(_, it)| it.is_retiring() && !it.has_retired(self.chain.height()));
        let is_leaving = self.settings.own_status() == RelayStatus::Retired && held == 0;
        let is_crowded = self.lasting_trunks(relay).count() > USUAL_TRUNKS;
        let idle = self.lasting_trunks(relay).filter(|(tag, _, channel)| {
            let (spare, cap) =
                (Sides::from_fn(|side| Trunk::spare(channel, side)), in_flight_cap(channel));
            let is_settled = self.channels.get(tag).is_some_and(|it| {
                it.is_open() && self.chain.height() >= it.signed_at + YOUNG_TRUNK_BLOCKS
            });
            let is_surplus = self.liquidity.is_short(self.chain.height())
                && spare[side] >= cap.max(2 * held).max(MIN_BALANCE);
            let is_too_small = self.liquidity.is_short(self.chain.height())
                && cap < cap_for(trunks.unmet())
                && !self.is_opening_trunk(relay);
            let is_drained = is_crowded && spare[side.other()] < cap / 2 && spare[side] >= 2 * held;
            // Its cap and its reserve are wanted for the next.
            let is_spent =
                self.liquidity.is_short(self.chain.height()) && spare[side] < (cap / 2).min(held);
            let is_outdated = channel.terms().kind.is_outdated_trunk()
                && self.serving_trunks(relay).any(|it| self.channels.open(&it).is_some());
            is_settled
                && !is_handing_over
                && (is_leaving
                    || is_surplus
                    || is_too_small
                    || is_drained
                    || is_spent
                    || is_outdated)
        });
        idle.max_by_key(|(.., channel)| Trunk::spare(channel, side)).map(|(tag, ..)| tag)
    }

    pub fn on_retire(&mut self, relay: RelayId, tag: Tag) {
        if self.peers.trunks(relay).get(&tag).is_none() {
            return;
        }
        let is_drained = self.channels.open(&tag).is_some_and(|it| {
            Trunk::spare(it, Side::Host).min(Trunk::spare(it, Side::Guest)) < in_flight_cap(it) / 2
        });
        let has_successor = self
            .lasting_trunks(relay)
            .any(|(other, ..)| other != tag && self.channels.open(&other).is_some());
        let at = self.chain.height()
            + if is_drained && has_successor { 0 } else { TRUNK_HANDOVER_BLOCKS };
        self.peers.trunks_mut(relay)[&tag].retire(at);
    }

    /// A mutual close of the current state is always safe to finish.
    pub fn on_mutual_close(
        &mut self,
        relay: RelayId,
        tag: Tag,
        host: Signature,
    ) -> Result<(), Violation> {
        let is_theirs = self.settings.own_side(relay) == Side::Guest
            && self.peers.trunks(relay).get(&tag).is_some();
        let Some(channel) =
            self.channels.open(&tag).filter(|_| is_theirs && self.channels.can_part(&tag))
        else {
            return Ok(());
        };
        let (keys, signer) = (channel.terms().keys, channel.keys().signer());
        let farewell =
            Farewell::new(channel.terms(), channel.state(), &keys.guest).expect("it has no locks");
        require(
            keys.host.verifies(farewell.digest(), &host),
            "a friendly close's signature is wrong",
        )?;
        let guest = signer.sign(farewell.digest());
        let tx = farewell.signed(Sides { host, guest });
        self.closing().close_mutually(tag, keys.guest, Some(tx));
        Ok(())
    }
}
