//! Retiring the trunks whose funds lie idle, by a mutual close.

use tallyfern_channel::tx::Farewell;
use tallyfern_channel::{Channel, Violation, require};
use tallyfern_wire::channel::{Side, Sides};
use tallyfern_wire::crypto::Signature;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::{RelayId, Tag};

use crate::borrows::FollowPlanHandler;
use crate::parts::peers::{Trunk, in_flight_cap};
use crate::timing::{FLOW_BLOCKS, TRUNK_HANDOVER_BLOCKS, YOUNG_TRUNK_BLOCKS};

impl FollowPlanHandler<'_> {
    pub(super) fn close_retired_trunks(&mut self, relay: RelayId) {
        let height = self.chain.height();
        let done = self.peers.trunks(relay).iter().filter(|(tag, trunk)| {
            trunk.is_retiring() && !trunk.has_retired(height) && self.is_done(relay, **tag)
        });
        for tag in Vec::from_iter(done.map(|(tag, _)| *tag)) {
            self.peers.trunks_mut(relay)[&tag].retire(height);
        }
        let (trunks, side) = (self.peers.trunks(relay), self.settings.own_side(relay));
        let is_empty = |(tag, trunk): &(&Tag, &Trunk)| {
            side == Side::Host
                && trunk.has_retired(height)
                && trunk.is_idle()
                && self.channels.can_part(tag)
        };
        for tag in trunks.iter().filter(is_empty).map(|(tag, _)| *tag).collect::<Vec<_>>() {
            let payout = self.channels.seen(&tag).channel.terms().keys.guest;
            self.close_channel().close_mutually(tag, payout, None);
        }
    }

    pub(super) fn retire(&mut self, relay: RelayId, tag: Tag, is_pressing: bool) {
        tracing::info!(%relay, %tag, "retiring a trunk");
        self.peers.tell(relay, ToPeer::Retire(tag));
        if is_pressing {
            self.peers.tell(relay, ToPeer::Hurry(tag));
        }
        self.on_retire(relay, tag, is_pressing);
    }

    pub fn on_retire(&mut self, relay: RelayId, tag: Tag, is_pressing: bool) {
        if self.peers.trunks(relay).get(&tag).is_none() {
            return;
        }
        let trunk = &mut self.peers.trunks_mut(relay)[&tag];
        trunk.retire(self.chain.height() + TRUNK_HANDOVER_BLOCKS);
        if is_pressing {
            trunk.hurry();
        }
        self.close_retired_trunks(relay);
    }

    /// Whether a retiring trunk would carry nothing while its successor opens.
    fn is_done(&self, relay: RelayId, tag: Tag) -> bool {
        let (trunk, record) = (&self.peers.trunks(relay)[&tag], self.channels.seen(&tag));
        let sends = |it: &Channel, side| Trunk::spare(it, side) >= in_flight_cap(it) / 2;
        let is_drained = |side| record.is_open() && !sends(&record.channel, side);
        let has_successor = |side| {
            self.position().lasting_trunks(relay).any(|(other, _, it)| {
                other != tag && self.channels.open(&other).is_some() && sends(it, side)
            })
        };
        let is_replaced = [Side::Host, Side::Guest].into_iter().any(|side| {
            is_drained(side) && (is_drained(side.other()) || has_successor(side.other()))
        });
        let height = self.chain.height();
        let unused_ms = self.context.now_ms.saturating_sub(trunk.used_ms());
        let (least_age, idle_blocks) =
            if trunk.is_hurried() { (0, 1) } else { (YOUNG_TRUNK_BLOCKS, FLOW_BLOCKS) };
        let is_unused = record.channel.side() == Side::Host
            && height >= record.signed_at + least_age
            && unused_ms >= u64::from(idle_blocks) * self.settings.directory.block_ms;
        let has_host_sent = record.channel.state().balances.host < record.first_room;
        let is_spent = is_drained(if has_host_sent { Side::Host } else { Side::Guest })
            && trunk.used_ms() > 0
            && !trunk.has_locks(&record.channel);
        is_unused || is_spent || is_replaced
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
        self.close_channel().close_mutually(tag, keys.guest, Some(tx));
        Ok(())
    }
}
