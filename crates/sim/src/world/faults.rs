//! What a test can do to servers, the network and the chain.

use std::sync::Arc;

use tallyfern_relay::Prefix;
use tallyfern_replica::Batch;
use tallyfern_replica::store::Store;

use super::World;
use crate::nodes::{ReplicaNode, TowerNode};
use crate::{Actor, Input, Party};

/// A power cut loses up to this many unsynced writes' worth, and often all.
const MAX_SPARED_WRITES: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Death {
    /// The process ends. Its peers are told, and its writes survive.
    Crash,
    /// Nobody is told, and unsynced writes are lost.
    PowerCut,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    Kept,
    Empty,
    /// As at the last `snapshot`, or empty if there was none.
    Old,
}

#[derive(Default)]
pub(super) struct Disks<S> {
    pub current: S,
    snapshot: S,
}

impl<S: Default + Clone> Disks<S> {
    fn mount(&mut self, disk: Disk, copy: impl Fn(&S) -> S) -> S {
        match disk {
            Disk::Kept => {}
            Disk::Empty => self.current = S::default(),
            Disk::Old => self.current = copy(&self.snapshot),
        }
        self.current.clone()
    }
}

impl World {
    pub fn is_running(&self, party: Party) -> bool {
        self.actors.contains_key(&party) || (party == Party::Chain && self.env.chain.is_up)
    }

    /// For a server, the chain, or what `replace` put in. Harmless if it is dead.
    pub fn kill(&mut self, party: Party, death: Death) {
        if !self.is_running(party) {
            return;
        }
        self.env.trace(party, format_args!("dies: {death:?}"));
        self.actors.remove(&party);
        self.env.tower_statuses.remove(&party);
        self.env.fuses.remove(&party);
        match (party, death) {
            (Party::Chain, _) => return self.env.stop_chain(),
            (Party::Replica(..), Death::PowerCut) => {
                let kept = self.env.between(0..=MAX_SPARED_WRITES);
                self.replica_disks[&party].current.crash(kept as usize);
            }
            (Party::Replica(_, own), Death::Crash) => {
                let peers = (0..self.env.shape.replicas).filter(|&peer| peer != own);
                peers.for_each(|peer| self.env.send_raft(party, peer, None));
            }
            _ => {}
        }
        self.env.end_life(party, death == Death::PowerCut);
    }

    /// Harmless if it runs, or its group has been retired.
    pub fn start(&mut self, party: Party, disk: Disk) {
        let is_listed = |id| self.env.directory.running_towers().any(|tower| tower.id.0 == id);
        if self.is_running(party) || matches!(party, Party::Tower(id) if !is_listed(id)) {
            return;
        }
        self.env.trace(party, format_args!("starts: {disk:?}"));
        let actor: Box<dyn Actor> = match party {
            Party::Replica(relay, index) => {
                let disks = self.replica_disks.entry(party).or_default();
                let store = disks.mount(disk, |store| Arc::new(store.backup()));
                self.env.set_recovering(party, true);
                Box::new(ReplicaNode::new(&mut self.env, relay, index, store))
            }
            Party::Tower(id) => {
                let disks = self.tower_disks.entry(party).or_default();
                let store = disks.mount(disk, tallyfern_tower::MemoryStore::backup);
                self.env.tower_stores.insert(party, store.clone());
                Box::new(TowerNode::new(&self.env, id, store))
            }
            Party::Chain => return self.env.chain.is_up = true,
            Party::Phone(_) | Party::Stranger(_) => panic!("{party:?} is no server"),
        };
        self.launch(party, actor);
    }

    pub(super) fn launch(&mut self, party: Party, actor: Box<dyn Actor>) {
        self.actors.insert(party, actor);
        self.env.post(party, party, 0, Input::Start);
    }

    pub fn kill_relay(&mut self, relay: u16) {
        self.env.shape.replicas_of(relay).for_each(|replica| self.kill(replica, Death::Crash));
    }

    pub fn start_relay(&mut self, relay: u16) {
        self.env.shape.replicas_of(relay).for_each(|replica| self.start(replica, Disk::Kept));
    }

    /// Cuts the power at the `edge`th edge of a write from now, counting from 1: odd ones come just
    /// before a write and even ones just after. A phone restarts by itself.
    pub fn crash_at_write(&mut self, party: Party, edge: u32) {
        self.env.fuses.insert(party, edge.max(1));
    }

    /// Whether the crash that `crash_at_write` asked for has yet to come.
    pub fn is_fused(&self, party: Party) -> bool {
        self.env.fuses.contains_key(&party)
    }

    pub fn snapshot(&mut self, party: Party) {
        if let Some(disks) = self.replica_disks.get_mut(&party) {
            disks.snapshot = Arc::new(disks.current.backup());
        } else if let Some(disks) = self.tower_disks.get_mut(&party) {
            disks.snapshot = disks.current.backup();
        }
    }

    /// Takes a table from a stopped replica's disk, as if a release without it had written that.
    pub fn drop_table(&mut self, replica: Party, table: Prefix) {
        let (state, store) = (self.replica_state(replica), &self.replica_disks[&replica].current);
        let rows: Vec<_> =
            state.scan(&[table as u8]).map(|row| row.expect("it is in memory").0).collect();
        let mut batch = Batch::default();
        for (key, _) in store.view().range(Vec::new(), vec![u8::MAX]).flatten() {
            // A replica puts a letter and the number of a copy before each key of its state.
            if key[0] == b's' && rows.iter().any(|row| key[1 + size_of::<u64>()..] == **row) {
                batch.delete(key.to_vec());
            }
        }
        store.write(&batch, true).expect("it is in memory");
    }

    /// Leaves a stopped replica's records as releases before 0.7.0 stored them, with no indexes.
    pub fn drop_indexes(&mut self, replica: Party) {
        let relay = replica.relay().expect("only a relay has indexes");
        for &index in Prefix::INDEXES {
            self.drop_table(replica, index);
            self.env.relay_stores[usize::from(relay)].forget(index);
        }
    }

    /// Changes every value on a stopped replica's disk, as if another release had written it.
    pub fn edit_disk(&mut self, replica: Party, edit: impl Fn(&mut [u8])) {
        let (store, mut batch) = (&self.replica_disks[&replica].current, Batch::default());
        for (key, value) in store.view().range(Vec::new(), vec![u8::MAX]).flatten() {
            let mut value = value.to_vec();
            edit(&mut value);
            batch.put(key.to_vec(), value);
        }
        store.write(&batch, true).expect("it is in memory");
    }

    /// A paused party's inputs wait for it.
    pub fn set_paused(&mut self, party: Party, paused: bool) {
        self.env.trace(party, format_args!("paused: {paused}"));
        self.env.set_paused(party, paused);
    }

    /// Replaces the last partition. Parties on no side reach all.
    pub fn partition(&mut self, sides: &[&[Party]]) {
        self.env.trace(Party::Chain, format_args!("partition: {sides:?}"));
        self.env.set_sides(sides);
    }

    pub fn heal(&mut self) {
        self.partition(&[]);
    }

    /// From now on, what the one sends to the other takes this much longer.
    pub fn delay(&mut self, from: Party, to: Party, delay_ms: u64) {
        self.env.trace(from, format_args!("is delayed by {delay_ms} ms towards {to:?}"));
        self.env.delays_ms.insert((from, to), delay_ms);
    }

    /// Strangers fill `blocks` blocks at `fee_multiple` times the usual rate.
    pub fn flood(&mut self, blocks: u32, fee_multiple: f64) {
        self.env.trace(Party::Chain, format_args!("flood of {blocks} blocks at {fee_multiple}"));
        // A refusal only means that enough floods are running already.
        self.env.chain.ledger.flood(self.env.shape.block_txs, blocks, fee_multiple).ok();
    }
}
