//! The faults of a random run, and the limits that the promises put on them.

use std::collections::BTreeSet;

use rand::seq::SliceRandom;
use tallyfern_wire::Height;
use tallyfern_wire::channel::Side;

use super::Run;
use super::ambush::Cue;
use crate::cheats::{TowerLie, Trick};
use crate::{Action, Death, Disk, Party};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fault {
    KillReplica,
    CrashAtWrite,
    CrashPhone,
    KillTower,
    LoseDisk,
    Pause,
    Partition,
    Delay,
    RelayOutage,
    Split,
    Vanish,
    TowerOutage,
    Replay,
    RestartChain,
    Reorg,
    Flood,
    Close,
    Breach,
    Cheat,
    Lie,
    CorruptTower,
    DeepReorg,
    Deluge,
}

use Fault::*;

impl Fault {
    pub const TOLERATED: [Fault; 19] = [
        KillReplica,
        CrashAtWrite,
        CrashPhone,
        KillTower,
        LoseDisk,
        Pause,
        Partition,
        Delay,
        RelayOutage,
        Split,
        Vanish,
        TowerOutage,
        Replay,
        RestartChain,
        Reorg,
        Flood,
        Close,
        Breach,
        Cheat,
    ];
    /// These break the chain assumption.
    pub const HARSH: [Fault; 2] = [DeepReorg, Deluge];

    fn name(self) -> &'static str {
        match self {
            KillReplica => "fault: replica killed",
            CrashAtWrite => "fault: server crashes at a write",
            CrashPhone => "fault: phone crashes at a write",
            KillTower => "fault: tower killed",
            LoseDisk => "fault: old or empty disk",
            Pause => "fault: pause",
            Partition => "fault: partition",
            Delay => "fault: delay",
            RelayOutage => "fault: whole relay dead for long",
            Split => "fault: relay cut off for long",
            Vanish => "fault: phones vanish",
            TowerOutage => "fault: towers dead for long",
            Replay => "fault: releases replayed",
            RestartChain => "fault: chain restart",
            Reorg => "fault: reorg",
            Flood => "fault: flood",
            Close => "fault: user closes",
            Breach => "fault: breach",
            Cheat => "fault: phone cheats",
            Lie => "fault: relay lies",
            CorruptTower => "fault: tower lies",
            DeepReorg => "fault: deep reorg",
            Deluge => "fault: flood that nobody outbids",
        }
    }
}

/// Each chain fault costs a transaction a block, and the chain assumption allows for one.
const CHAIN_FAULT_GAP_BLOCKS: Height = 10;
/// Time for a tower to copy what its group has.
const REFILL_MS: u64 = 8000;
const AMBUSH_MS: u64 = 10_000;
const SHORT_FAULT_MS: (u64, u64) = (50, 6000);
const LONG_FAULT_BLOCKS: (u64, u64) = (10, 79);

#[derive(Default)]
pub(super) struct Limits {
    next_chain_fault: Height,
    /// The replicas that have lost a disk, and may not yet have made up for it (R17).
    amnesiacs: Vec<Party>,
    /// Promise 4 needs one tower that has the record, so they lose disks one at a time.
    next_tower_loss_ms: u64,
    /// At most one tower of a group lies.
    lies: BTreeSet<(u16, TowerLie)>,
    partitions: u64,
    strikes: u64,
}

impl Run {
    pub(super) fn plan_fault(&mut self) {
        if self.mix.faults.is_empty() {
            return;
        }
        let gap_ms = self.below(self.mix.fault_gap_ms);
        self.after(gap_ms, |run| {
            let is_aimed = run.mix.shape.blank_lead_blocks.is_some() && run.chance(0.4);
            let cues = if is_aimed { &Cue::AROUND_BLANKS[..] } else { &Cue::DELICATE };
            let (any, claim) = (Cue::After(run.below(40)), run.pick(cues));
            let Some(cue) = run.pick(&[None, Some(any), Some(claim)]) else {
                return run.strike(&[]);
            };
            let (action, strikes) = (run.pick(&[Action::Pass, Action::Cut]), run.limits.strikes);
            run.ambush.wait_for(cue, action);
            run.after(AMBUSH_MS, move |run| {
                if run.limits.strikes == strikes && run.ambush.call_off() {
                    run.strike(&[]);
                }
            });
        });
    }

    /// Most often at one of `near`, if there are any.
    pub(super) fn strike(&mut self, near: &[Party]) {
        self.limits.strikes += 1;
        let fault = self.pick(&self.mix.faults.clone());
        let (mut relay, mut phone) =
            (self.below(self.mix.shape.relays.into()) as u16, self.any_phone());
        match (!near.is_empty() && self.chance(0.8)).then(|| self.pick(near)) {
            Some(Party::Phone(it)) => {
                (relay, phone) = (self.world.wallet(it).relay().0, it % self.mix.shape.phones)
            }
            Some(Party::Replica(it, _)) => relay = it,
            _ => {}
        }
        if self.inflict(fault, relay, phone) {
            self.count(fault.name());
        }
        self.plan_fault();
    }

    /// Tells whether the fault could happen now.
    fn inflict(&mut self, fault: Fault, relay: u16, phone: usize) -> bool {
        let short_ms = self.scale(SHORT_FAULT_MS.0, SHORT_FAULT_MS.1);
        let long_ms =
            self.scale(LONG_FAULT_BLOCKS.0, LONG_FAULT_BLOCKS.1) * self.mix.shape.block_ms;

        let (replica, tower) = (
            self.any_replica(relay),
            Party::Tower(self.below(self.mix.shape.towers.into()) as u16),
        );
        let server = self.pick(&[replica, replica, tower]);
        match fault {
            KillReplica => self.kill(replica, short_ms),
            KillTower => self.kill(tower, short_ms),
            CrashAtWrite => {
                let edge = 1 + self.below(8) as u32;
                self.world.crash_at_write(server, edge);
                self.start_when_dead(server, short_ms);
            }
            CrashPhone => {
                let edge = 1 + self.below(12) as u32;
                self.world.crash_at_write(Party::Phone(phone), edge);
            }
            LoseDisk => return self.lose_disk(server, short_ms),
            Pause => {
                self.world.set_paused(server, true);
                self.after(short_ms, move |run| run.world.set_paused(server, false));
            }
            Partition => {
                let mut parties = self.mix.shape.servers();
                parties.extend(self.chance(0.3).then_some(Party::Chain));
                let is_alone = self.chance(0.5);
                let sides = parties
                    .into_iter()
                    .partition(|&it| if is_alone { it == server } else { self.chance(0.5) });
                self.partition(sides, short_ms);
            }
            Split => {
                let mut parties = self.mix.shape.servers();
                parties.extend(self.chance(0.3).then_some(Party::Chain));
                // Towers lose the chain only if no breach needs them.
                let takes_chain = !self.mix.faults.contains(&Breach) && self.chance(0.5);
                let is_inside =
                    |it: &Party| it.relay() == Some(relay) || (takes_chain && *it == Party::Chain);
                self.partition(parties.into_iter().partition(is_inside), long_ms);
            }
            Delay => {
                let (to, delay_ms) = (self.pick(&self.mix.shape.servers()), self.scale(20, 900));
                let (from, to) = self.pick(&[
                    (server, to),
                    (Party::Chain, server),
                    (server, Party::Phone(phone)),
                ]);
                self.world.delay(from, to, delay_ms);
                self.after(short_ms, move |run| run.world.delay(from, to, 0));
            }
            RelayOutage => self.mix.shape.replicas_of(relay).for_each(|it| self.kill(it, long_ms)),
            Vanish => (0..self.mix.shape.phones).for_each(|phone| self.world.vanish(phone)),
            // Promise 4 needs a tower that runs.
            TowerOutage if self.mix.faults.contains(&Breach) => return false,
            TowerOutage => {
                for tower in 0..self.mix.shape.towers {
                    if self.chance(0.8) {
                        self.kill(Party::Tower(tower), long_ms);
                    }
                }
            }
            Lie if self.world.env.history.cheats.is_empty() => {
                let trick = self.pick(&Trick::ALL);
                self.world.env.trace(replica, format_args!("starts to {trick:?}"));
                self.world.play(relay, trick);
            }
            Lie => return false,
            CorruptTower => return self.corrupt_tower(),
            Replay => return self.world.replay_releases(phone),
            Close => return self.world.close(phone).is_ok(),
            Breach => return self.world.steal(phone, Side::Host),
            Cheat => return self.world.steal(phone, Side::Guest),
            RestartChain | Reorg | Flood | DeepReorg | Deluge => {
                return self.upset_chain(fault, short_ms);
            }
        }
        true
    }

    fn corrupt_tower(&mut self) -> bool {
        let (any, lie) =
            (self.below(self.mix.shape.towers.into()) as u16, self.pick(&TowerLie::ALL));
        let tower = self.liar_beside(any).unwrap_or(any);
        let is_new = self.limits.lies.insert((tower, lie));
        if is_new {
            self.world.corrupt(Party::Tower(tower), lie);
        }
        is_new
    }

    /// Of the group of `tower`, which may be that liar itself.
    fn liar_beside(&self, tower: u16) -> Option<u16> {
        self.limits.lies.iter().map(|it| it.0).find(|&liar| self.are_mates(liar, tower))
    }

    fn are_mates(&self, one: u16, other: u16) -> bool {
        self.mix.shape.group_of(one) == self.mix.shape.group_of(other)
    }

    /// A liar's acknowledgement may stand for nothing, and promise 4 needs one tower with the record.
    fn is_last_honest_holder(&self, server: Party) -> bool {
        let Party::Tower(tower) = server else { return false };
        let Some(liar) = self.liar_beside(tower).filter(|&liar| liar != tower) else {
            return false;
        };
        let group = (0..self.mix.shape.towers).filter(|&it| self.are_mates(it, tower));
        let mut honest = group.filter(|it| ![tower, liar].contains(it));
        !honest.any(|mate| self.world.has_records_of(Party::Tower(mate), server))
    }

    fn any_replica(&mut self, relay: u16) -> Party {
        let any = Party::Replica(relay, self.below(self.mix.shape.replicas as u64) as usize);
        self.world.leader(relay).filter(|_| self.chance(0.5)).unwrap_or(any)
    }

    fn kill(&mut self, server: Party, down_ms: u64) {
        let death = self.pick(&[Death::Crash, Death::PowerCut]);
        self.world.kill(server, death);
        self.after(down_ms, move |run| run.world.start(server, Disk::Kept));
    }

    fn start_when_dead(&mut self, server: Party, down_ms: u64) {
        self.after(down_ms, move |run| match run.world.is_fused(server) {
            true => run.start_when_dead(server, down_ms),
            false => run.world.start(server, Disk::Kept),
        });
    }

    fn partition(&mut self, (one, other): (Vec<Party>, Vec<Party>), duration_ms: u64) {
        self.world.partition(&[&one, &other]);
        self.limits.partitions += 1;
        let number = self.limits.partitions;
        self.after(duration_ms, move |run| {
            if run.limits.partitions == number {
                run.world.heal();
            }
        });
    }

    /// A copy of the disk is taken now, and the server comes back with it, or with none, later.
    /// At worst one other replica has lagged since then, and the third dies at that moment.
    fn lose_disk(&mut self, server: Party, delay_ms: u64) -> bool {
        self.world.snapshot(server);
        let group =
            server.relay().filter(|_| self.chance(0.5)).map(|it| self.mix.shape.replicas_of(it));
        let mut others: Vec<_> = group.into_iter().flatten().filter(|&it| it != server).collect();
        others.shuffle(&mut self.world.env.rng);
        let (laggard, witness) = (others.pop(), others.pop());
        laggard.inspect(|&laggard| {
            self.partition((vec![laggard], vec![server, witness.unwrap_or(server)]), delay_ms)
        });
        self.after(delay_ms, move |run| {
            if !run.is_last_honest_holder(server) && run.may_lose_disk(server) {
                let (disk, down_ms) =
                    (run.pick(&[Disk::Old, Disk::Old, Disk::Empty]), run.below(SHORT_FAULT_MS.1));
                run.world.kill(server, Death::Crash);
                run.world.start(server, disk);
                run.count(LoseDisk.name());
                witness.inspect(|&witness| run.kill(witness, down_ms));
            }
        });
        false
    }

    fn may_lose_disk(&mut self, server: Party) -> bool {
        let (env, limits) = (&self.world.env, &mut self.limits);
        if server.relay().is_none() {
            let is_calm = env.history.calm_since_ms(env.now_ms()) + REFILL_MS <= env.now_ms();
            let may = limits.next_tower_loss_ms == 0
                || (is_calm && limits.next_tower_loss_ms <= env.now_ms());
            if may {
                limits.next_tower_loss_ms = env.now_ms() + REFILL_MS;
            }
            return may;
        }
        limits.amnesiacs.retain(|&replica| env.is_recovering(replica));
        let may = env.shape.replicas > 1
            && limits.amnesiacs.iter().all(|&it| it == server || it.relay() != server.relay());
        limits.amnesiacs.extend(may.then_some(server));
        may
    }

    fn upset_chain(&mut self, fault: Fault, down_ms: u64) -> bool {
        let height = self.world.height();
        if height < self.limits.next_chain_fault || !self.world.is_running(Party::Chain) {
            return false;
        }
        let blocks = 2 + self.below(7) as u32;
        match fault {
            RestartChain => self.kill(Party::Chain, down_ms),
            Reorg if height > 1 => drop(self.world.reorg(1)),
            DeepReorg if height > 2 => self.plan_deep_reorg(),
            Flood => self.world.flood(blocks, 1.5),
            Deluge => self.world.flood(blocks, 5000.0),
            _ => return false,
        }
        self.limits.next_chain_fault = self.world.height() + blocks + CHAIN_FAULT_GAP_BLOCKS;
        true
    }
}
