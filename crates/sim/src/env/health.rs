//! Noting, from outside, when servers were not doing their job. The checks excuse nothing else.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use bitcoin::{TxIn, Txid};
use tallyfern_wire::chain::{OutputStatus, USUAL_FEE_RATE};
use tallyfern_wire::deadlines::BURIED_BLOCKS;
use tallyfern_wire::{Height, Tag};

use super::Env;
use crate::{Party, StoredChannel};

/// Ample for a relay to dial a witness and hear from it.
const WITNESS_MS: u64 = 10_000;

impl Env {
    /// The replica that serves phones in the newest term.
    pub fn leader(&self, relay: u16) -> Option<Party> {
        let leader = Party::Replica(relay, self.relay_stores[usize::from(relay)].leader);
        self.is_accepting(leader).then_some(leader)
    }

    /// The first relay that has had the channel, and its last record of it.
    pub fn hosted(&self, tag: Tag) -> Option<(u16, StoredChannel)> {
        self.relay_stores
            .iter()
            .zip(0..)
            .find_map(|(store, relay)| Some((relay, store.channel(tag)?)))
    }

    fn is_linked(&self, one: u16, other: u16) -> bool {
        let Some((one, other)) = self.leader(one).zip(self.leader(other)) else { return false };
        let works = |from, to| self.connection(from, to).is_some() && !self.is_slowed(from, to);
        one == other || (works(one, other) && works(other, one))
    }

    fn is_slowed(&self, from: Party, to: Party) -> bool {
        let is_delayed = self.delays_ms.get(&(from, to)).is_some_and(|&delay_ms| delay_ms > 0);
        is_delayed || self.is_cut(from, to) || self.is_paused(to)
    }

    fn is_in_touch(&self, relay: u16) -> bool {
        (0..self.shape.relays).all(|other| self.is_linked(relay, other))
    }

    /// Just before `blocks` blocks are mined.
    pub(super) fn note_outages(&mut self, blocks: u32) {
        let tip = self.height();
        for relay in 0..self.shape.relays {
            let store = &self.relay_stores[usize::from(relay)];
            let follows = (store.height(), store.told_tip) == (tip, tip)
                && self.leader(relay).is_some_and(|it| !self.is_paused(it));
            let is_up = follows && self.is_in_touch(relay);
            let missed = |has_tip| (tip + u32::from(has_tip)..tip + blocks).map(|it| (relay, it));
            if !is_up {
                self.note_disturbance();
            }
            self.history.outages.extend(missed(is_up));
            self.history.downtime.extend(missed(follows));
        }
    }

    /// Whether the relays have together missed more blocks than the margins are there to absorb.
    pub(crate) fn had_outage(&self, relays: &[u16], heights: RangeInclusive<Height>) -> bool {
        let relays = BTreeSet::from_iter(relays).into_iter();
        let missed = relays.map(|&it| self.history.missed_blocks(it, heights.clone()));
        missed.sum::<usize>() + 1 >= self.shape.margins.margin() as usize
    }

    pub(super) fn take_pulse(&mut self) {
        let is_calm = self.chain.is_up
            && self.chain.is_mining
            && self.chain.ledger.fee_rate() <= USUAL_FEE_RATE
            && !self.is_in_reorg()
            && self.paused.is_empty()
            && self.sides.is_empty()
            && self.delays_ms.values().all(|&delay_ms| delay_ms == 0)
            && self.weather.phone_breaks + self.weather.server_breaks + self.weather.overloads
                == 0.0
            && self.directory.running_towers().all(|it| self.is_accepting(Party::Tower(it.id.0)))
            && (0..self.shape.relays).all(|relay| self.is_in_touch(relay));
        if !is_calm {
            self.note_disturbance();
        }
    }

    /// Whether something that a reorg undid is still out, and may yet come back.
    fn is_in_reorg(&self) -> bool {
        self.history.chain_is_harsh
            && self.history.last_reorg.is_some_and(|tip| self.height() <= tip + BURIED_BLOCKS)
            && self.history.undone.keys().any(|txid| self.may_come_back(txid))
    }

    fn may_come_back(&self, txid: &Txid) -> bool {
        let is_free = |input: &TxIn| match self.chain.ledger.output(input.previous_output) {
            OutputStatus::Unspent { .. } => true,
            OutputStatus::Spent(_) => false,
            OutputStatus::Unknown => self.may_come_back(&input.previous_output.txid),
        };
        self.chain.ledger.height_of(*txid).is_none()
            && self.history.broadcasts.get(txid).is_some_and(|tx| tx.input.iter().all(is_free))
    }

    /// This is the relay's own word, so a fault must bear it out.
    pub(crate) fn note_unconfirmed(&mut self, relay: u16, led_since_ms: u64) {
        self.history.unconfirmed.insert((relay, self.height()));
        if self.history.calm_since_ms(self.now_ms).max(led_since_ms) + WITNESS_MS < self.now_ms {
            let relay = Party::Replica(relay, 0);
            self.find(relay, "R24", format_args!("it may not publish, though all witnesses run"));
        }
    }

    pub(crate) fn note_disturbance(&mut self) {
        self.history.disturbed_ms.insert(self.now_ms);
    }
}

#[cfg(test)]
mod tests {
    use tallyfern_wire::deadlines::Margins;

    use crate::{Party, Shape, World};

    #[test]
    fn a_cut_is_no_downtime_and_an_outage_must_outlast_the_margin() {
        let shape = Shape { relays: 2, replicas: 1, margins: Margins::LONG, ..Shape::default() };
        let mut world = World::new(shape);
        let start = world.height() + 1;
        world.run_to_height(start);
        world.partition(&[&[Party::Replica(0, 0)], &[Party::Replica(1, 0)]]);
        for (blocks, is_out) in [(10, false), (50, true)] {
            world.run_for(blocks * world.env.shape.block_ms);
            assert_eq!(world.env.had_outage(&[0], start..=world.height()), is_out);
        }
        let was_down = |it: &World| (start..it.height()).any(|at| it.env.history.was_down(0, at));
        assert!(!was_down(&world));
        world.kill_relay(0);
        world.run_to_height(world.height() + 2);
        assert!(was_down(&world));
    }
}
