//! When a leader makes way, though Raft finds nothing wrong with it, and how.

use raft::{ProgressState, StateRole};

use super::doors::Door;
use super::election::{ELECTION_TICKS, MAX_WRITE_TICKS, TICK};
use super::fitness::{Cause, ENOUGH_MILLICORES, Fitness, Rest, SLOW_MS, Vitals};
use super::{Machine, raft_id};

/// For how long an owner may give no sign of life.
const OWNER_TICKS: u64 = 300;
/// For how long a cause must hold. A link that has come back for all is seen by each within this.
const PATIENCE_TICKS: u64 = 30;
/// In a jam, who has last heard the chain is a matter of luck. So an heir is judged by its slowest
/// answer in so many seconds, and a leader by its latest.
const LUCK_SECONDS: usize = 6;
const TICKS_A_SECOND: u64 = 20;
/// A leader whose disk alone stalls leaves once that has cost its phones as much as a move would.
const STALLED_TICKS: u64 = 24;
/// A disk that takes less than this has no share in another's stall.
const PROMPT_DISK_MS: u32 = 200;
/// The leaders of a busy machine leave it within this much more, one by one, until it has time.
const SPREAD_TICKS: u64 = 50;
/// They leave as many times sooner as the heir has more CPU, up to this.
const MAX_HASTE: u32 = 8;
/// A machine that has come back may go again.
const ORDER_TICKS: u64 = 1200;
/// Its leaders return within this much more, so that their phones do not all dial together.
const ORDER_SPREAD_TICKS: u64 = 1200;
/// The same two for a replica that has been there all along. Until leaders are back, the loss of a
/// site can leave one machine with far more than its share.
const HOMING_TICKS: (u64, u64) = (200, 400);
/// In a jam every machine seems busy or far, and a move would add all its phones' dials. A leader
/// then bears those, and a slow chain, for this long, or up to twice that, unless its heir has room.
const JAM_TICKS: u64 = 1200;
/// While a replica is missing, the machines that are left have its work too, and all are busy. A
/// leader then bears a lack of CPU or a slow chain this many times as long.
const SHARED_TROUBLE_PATIENCE: u64 = 8;
/// After a replica has handed over for a trouble of its own.
const REST_TICKS: u64 = 600;
/// An heir has what had been committed up to twice this long ago.
const LAG_TICKS: u64 = 40;
const MAX_DOUBLINGS: u32 = 6;
const FORGIVEN_AFTER_TICKS: u64 = 2 * 60 * 60 * 20;

#[derive(Default)]
pub(super) struct Succession {
    vitals: Vitals,
    /// The chain's longest time in each second, the latest first.
    chain_ms: [u32; LUCK_SECONDS],
    jammed_since_tick: Option<u64>,
    /// The last that a leader said, which outlasts its silence.
    leader_has_time: bool,
    /// `None` for an owner that has never given one, which is not watched.
    pulse_tick: Option<u64>,
    has_resigned_for_owner: bool,
    hangs: Backoff,
    rests: Backoff,
    /// The term that it left, in which it may try again, and the end of its rest.
    rest: (u64, u64),
    /// For how long a follower has been the better leader, less the time for which none has.
    trouble_ticks: u64,
    /// The same for [`Cause::Order`].
    order_ticks: u64,
    /// What had been committed at the last two multiples of `LAG_TICKS`.
    committed: [u64; 2],
    under_way: Option<HandOver>,
    inherited: Option<Move>,
}

struct HandOver {
    term: u64,
    heir: u64,
    cause: Cause,
    /// Raft has told it to stand. It is silent then, until it has stored its own vote.
    has_caught_up: bool,
    /// The commit index when `until_tick` was set.
    committed: u64,
    /// How much the heir had at the last tick.
    matched: u64,
    until_tick: u64,
}

/// A hand-over, as its heir saw it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Move {
    pub from: usize,
    pub cause: Cause,
    /// The heir's.
    pub term: u64,
}

/// Doubles a time at each use. The cause may lie in the work, and so go with the lead.
#[derive(Default)]
struct Backoff {
    uses: u32,
    used_tick: u64,
}

impl Backoff {
    fn doublings(&self, now: u64) -> u32 {
        if now - self.used_tick > FORGIVEN_AFTER_TICKS { 0 } else { self.uses.min(MAX_DOUBLINGS) }
    }

    fn note_use(&mut self, now: u64) {
        *self = Self { uses: self.doublings(now) + 1, used_tick: now };
    }
}

pub(super) fn in_ms(ticks: u64) -> u32 {
    (ticks * TICK.as_millis() as u64).try_into().unwrap_or(u32::MAX)
}

impl Machine {
    /// The owner is alive. Once it has said so, it must keep saying so, or this replica stops leading.
    pub fn pulse(&mut self) {
        self.succession.pulse_tick = Some(self.ticks);
        if std::mem::take(&mut self.succession.has_resigned_for_owner) {
            self.succession.hangs.note_use(self.ticks);
        }
    }

    /// They hold until the next report. With none, only a slow or damaged disk moves the lead.
    pub fn report(&mut self, vitals: Vitals) {
        let Succession { jammed_since_tick, .. } = &mut self.succession;
        *jammed_since_tick = vitals.is_jammed.then(|| jammed_since_tick.unwrap_or(self.ticks));
        self.succession.vitals = vitals;
    }

    pub(super) fn own_vitals(&self) -> Vitals {
        self.succession.vitals
    }

    /// A late chain alone may be jitter, or this replica's own link.
    pub(super) fn crowded_jam_ticks(&self) -> u64 {
        let Succession { jammed_since_tick, leader_has_time, .. } = self.succession;
        jammed_since_tick.filter(|_| !leader_has_time).map_or(0, |since| self.ticks - since)
    }

    /// Counted in ticks, so a stall of the whole process is none of the owner's.
    pub(super) fn is_owner_hung(&self) -> bool {
        let Succession { pulse_tick, hangs, .. } = &self.succession;
        let is_overdue = |at| self.ticks - at > OWNER_TICKS << hangs.doublings(self.ticks);
        self.peers.len() > 1 && pulse_tick.is_some_and(is_overdue)
    }

    pub(super) fn write_ticks(&self) -> u64 {
        self.write_started_tick.map_or(0, |started| self.ticks - started)
    }

    /// A follower that has this much keeps up.
    pub(super) fn recently_committed(&self) -> u64 {
        self.succession.committed[0]
    }

    pub(super) fn inherited(&self) -> Option<Move> {
        self.succession.inherited.filter(|it| it.term == self.node.raft.term)
    }

    pub(super) fn on_told_to_stand(&mut self, from: usize, cause: Option<Cause>) {
        let term = self.node.raft.term;
        self.succession.inherited = cause.map(|cause| Move { from, cause, term });
    }

    pub(super) fn hear_fitness(&mut self, peer: usize, fitness: Fitness) {
        self.peers[peer].fitness = Some((fitness, self.ticks));
    }

    /// What `peer` has just said of itself.
    pub(super) fn fitness_of(&self, peer: usize) -> Option<Fitness> {
        let (fitness, heard_tick) = self.peers[peer].fitness?;
        (self.ticks - heard_tick <= ELECTION_TICKS as u64).then_some(fitness)
    }

    pub(super) fn leaders_fitness(&self) -> Option<Fitness> {
        let leader = self.leader()?;
        if leader == self.index { Some(self.fitness) } else { self.fitness_of(leader) }
    }

    /// A leader whose own link is full hears its partner by fits and starts, and that is when it must go.
    fn heirs_fitness(&self, peer: usize) -> Option<Fitness> {
        let last = self.peers[peer].fitness.map(|(fitness, _)| fitness);
        self.fitness_of(peer).or(last.filter(|_| self.fitness.vitals.hosts_ms.is_some()))
    }

    /// As the others are to judge this replica.
    fn vitals_at_worst(&mut self) -> Vitals {
        let Succession { vitals, chain_ms, .. } = &mut self.succession;
        if self.ticks.is_multiple_of(TICKS_A_SECOND) {
            chain_ms.rotate_right(1);
            chain_ms[0] = 0;
        }
        chain_ms[0] = chain_ms[0].max(vitals.chain_ms);
        Vitals { chain_ms: chain_ms.iter().copied().fold(0, u32::max), ..*vitals }
    }

    pub(super) fn tick_succession(&mut self) {
        let vitals = self.vitals_at_worst();
        if let Some(leader) = self.leaders_fitness() {
            self.succession.leader_has_time = leader.vitals.has_time;
        }
        let (raft, succession) = (&self.node.raft, &self.succession);
        let under_way = succession.under_way.as_ref().filter(|it| it.term == raft.term);
        self.fitness = Fitness {
            is_settled_among_four: self.is_settled_among_four(),
            is_sound: self.may_stand() && self.damage.is_none() && !self.is_owner_hung(),
            is_resting: self.ticks < succession.rest.1,
            disk_ms: in_ms(self.syncs.at_worst(self.write_ticks())),
            remoteness: self.remoteness(),
            stretch: self.own_stretch(),
            vitals,
            leaves_for: under_way.map(|it| it.cause),
            door: Door::Unknown,
        };
        if self.ticks.is_multiple_of(LAG_TICKS) {
            self.succession.committed = [succession.committed[1], raft.raft_log.committed];
        }
        // It may have to take over, to pass on its log.
        if raft.state != StateRole::Leader || self.is_taking_over() {
            (self.succession.trouble_ticks, self.succession.order_ticks) = (0, 0);
        } else if self.is_owner_hung() {
            self.succession.has_resigned_for_owner = true;
            self.resign("its owner does not respond");
        } else if raft.lead_transferee.is_none() {
            self.weigh_heirs();
        }
    }

    fn weigh_heirs(&mut self) {
        let (best, term, now) = (self.best_heir(), self.node.raft.term, self.ticks);
        let heirs_millicores =
            best.and_then(|(_, it)| self.fitness_of(it)).map_or(0, |it| it.vitals.millicores);
        let haste = (heirs_millicores / self.fitness.vitals.millicores.max(1)).clamp(1, MAX_HASTE);
        let is_whole = self.voting_others().all(|peer| self.fitness_of(peer).is_some());
        let patience = if is_whole { 1 } else { SHARED_TROUBLE_PATIENCE };
        let is_steady = |&(_, heir): &(Cause, usize)| {
            is_whole && now - self.peers[heir].unlinked_tick >= ORDER_TICKS + ORDER_SPREAD_TICKS
        };
        let (order_patience, order_spread) =
            best.filter(is_steady).map_or((ORDER_TICKS, ORDER_SPREAD_TICKS), |_| HOMING_TICKS);
        let stalls_alone = self.lone_stall_ticks().is_some();
        let own_turn_ticks = (PATIENCE_TICKS + self.run % SPREAD_TICKS) * patience;
        let Succession { trouble_ticks, order_ticks, rest, rests, .. } = &mut self.succession;
        let is_for_order = best.map(|(cause, _)| cause == Cause::Order);
        for (ticks, counts) in [(&mut *trouble_ticks, false), (&mut *order_ticks, true)] {
            *ticks = ticks.saturating_add_signed(if is_for_order == Some(counts) { 1 } else { -1 });
        }
        let Some((cause, heir)) = best else { return };
        // A follower that is jammed itself says that it has no CPU.
        let has_room = |cause| cause == Cause::BusyMachine && heirs_millicores >= ENOUGH_MILLICORES;
        let is_due = match cause {
            Cause::Order => *order_ticks >= order_patience + self.run % order_spread,
            Cause::BusyMachine | Cause::Distance | Cause::SlowChain
                if self.fitness.vitals.is_jammed && !has_room(cause) =>
            {
                *trouble_ticks >= JAM_TICKS + self.run % JAM_TICKS
            }
            Cause::BusyMachine => *trouble_ticks * u64::from(haste) >= own_turn_ticks,
            Cause::SlowChain if !is_whole => *trouble_ticks >= own_turn_ticks,
            Cause::OldDirectory | Cause::Damage => true,
            Cause::SlowDisk if stalls_alone => true,
            _ => *trouble_ticks >= PATIENCE_TICKS,
        };
        if !is_due {
            return;
        }
        (*trouble_ticks, *order_ticks) = (0, 0);
        if cause != Cause::Order && rest.0 != term {
            *rest = (term, now + (REST_TICKS << rests.doublings(now)));
            rests.note_use(now);
        }
        self.hand_over(heir, cause);
    }

    /// What stalls have cost, if that is too much, and a commit now waits for this disk alone.
    fn lone_stall_ticks(&self) -> Option<u64> {
        let log = &self.node.raft.raft_log;
        let is_prompt = |peer| self.fitness_of(peer).is_some_and(|it| it.disk_ms < PROMPT_DISK_MS);
        let is_alone = log.committed > log.persisted && self.voting_others().all(is_prompt);
        let stalled = self.syncs.stalled(self.write_ticks(), self.ticks);
        stalled.filter(|&ticks| is_alone && ticks >= STALLED_TICKS)
    }

    fn best_heir(&self) -> Option<(Cause, usize)> {
        let raft = &self.node.raft;
        let lasting_ticks = || self.syncs.at_best(self.write_ticks());
        let disk_ms = in_ms(self.lone_stall_ticks().unwrap_or_else(lasting_ticks));
        let own =
            Fitness { disk_ms, vitals: self.own_vitals(), door: self.own_door(), ..self.fitness };
        let may_leave = !own.is_resting || self.succession.rest.0 == raft.term;
        let weigh = |peer: usize| {
            let progress = raft.prs().get(raft_id(peer))?;
            let takes_part = progress.state == ProgressState::Replicate && !self.is_uncounted(peer);
            let heir = self.heirs_fitness(peer).filter(|_| takes_part)?;
            let heir = Fitness { door: self.heirs_door(peer), ..heir };
            let disk_ms = |it| self.fitness_of(it).map_or(u32::MAX, |it| it.disk_ms);
            let rest = Rest::of(self.voting_others().filter(|&it| it != peer).map(disk_ms));
            let (rank, cause) = own.yields_to(&heir, peer < self.index, rest)?;
            let shares_trouble = heir.vitals.chain_ms >= SLOW_MS && !self.has_prompt_link(peer);
            (!shares_trouble || !matches!(cause, Cause::NoChain | Cause::SlowChain))
                .then_some(())?;
            // Commits wait while an heir catches up, which costs nothing if nobody is served.
            (cause == Cause::NoChain || progress.matched >= self.recently_committed())
                .then_some(())?;
            let drawback = match cause {
                Cause::Order => 0,
                Cause::BusyMachine => u32::MAX - heir.vitals.millicores,
                _ => heir.wait_ms(&own, rest),
            };
            let order = (rank, heir.door == Door::Shut, drawback);
            (may_leave || cause.is_urgent()).then_some((order, (cause, peer)))
        };
        self.others().filter_map(weigh).min_by_key(|&(order, _)| order).map(|(_, best)| best)
    }

    /// Proposals wait until `heir` leads. It has 5 s after the last commit to catch up, and 5 s to
    /// stand. While earlier entries still commit, proposals would wait behind those anyway. A leader
    /// with no chain serves nobody, so it waits for as long as its heir gains.
    fn hand_over(&mut self, heir: usize, cause: Cause) {
        let term = self.node.raft.term;
        if cause == Cause::Order {
            tracing::info!(term, "this leader hands over to replica {heir}: {cause}");
        } else {
            tracing::warn!(term, "this leader hands over to replica {heir}: {cause}");
        }
        let (heir, until_tick) = (raft_id(heir), self.ticks + MAX_WRITE_TICKS);
        self.node.transfer_leader(heir);
        self.fitness.leaves_for = Some(cause);
        let committed = self.node.raft.raft_log.committed;
        let (has_caught_up, matched) = (false, 0);
        self.succession.under_way =
            Some(HandOver { term, heir, cause, has_caught_up, committed, matched, until_tick });
    }

    /// Raft gives up a hand-over after one election's time, which is too short for a slow disk. And
    /// an entry proposed after that would cost the heir its election.
    pub(super) fn tick_leader(&mut self) {
        let (now, lacks_chain) = (self.ticks, self.own_vitals().lacks_chain());
        let (raft, under_way) = (&mut self.node.raft, &mut self.succession.under_way);
        *under_way = under_way.take().and_then(|mut it| {
            let progress = raft.prs().get(it.heir)?;
            let has_all = progress.matched == raft.raft_log.last_index();
            let gains = std::mem::replace(&mut it.matched, progress.matched) < progress.matched;
            let is_moving = it.committed < raft.raft_log.committed || gains && lacks_chain;
            if !it.has_caught_up && (has_all || is_moving) {
                (it.has_caught_up, it.committed) = (has_all, raft.raft_log.committed);
                it.until_tick = now + MAX_WRITE_TICKS;
            }
            let is_on = raft.term == it.term && raft.lead_transferee == Some(it.heir);
            let is_linked = progress.state == ProgressState::Replicate;
            (is_on && is_linked && now < it.until_tick).then_some(it)
        });
        let awaited = under_way.as_ref().filter(|it| {
            it.has_caught_up || raft.prs().get(it.heir).is_some_and(|it| it.recent_active)
        });
        raft.tick();
        if let Some(HandOver { heir, .. }) = awaited.filter(|_| raft.state == StateRole::Leader) {
            raft.lead_transferee = Some(*heir);
        }
    }
}
