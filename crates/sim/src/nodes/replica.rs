//! One replica's process: the Raft machine and, while it leads, the relay.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use tallyfern_admin::Load;
use tallyfern_chain::{ChainEvent, Cursor};
use tallyfern_net::{ConnectionId, Event as LinkEvent, LastTalk, LinkId};
use tallyfern_relay::{self as relay, Gate, Node, Output, Proposal, Relay, Sentry, Settings};
use tallyfern_replica::store::{MemoryStore, Store};
use tallyfern_replica::{Event, Identity, Machine, StateView, TICK, Vitals, Write};
use tallyfern_wire::chain::USUAL_FEE_RATE;
use tallyfern_wire::crypto::{Secret, digest};
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::{Amount, Height, RelayId, codec};

use crate::{Actor, Dial, Env, Input, Party};

const TICK_TIMER: u64 = 0;
const WRITE_TIMER: u64 = 1;
const TURN_TIMER: u64 = 2;
const LOOK_TIMER: u64 = 3;
const VITALS_TIMER: u64 = 4;
const VITALS_EVERY_MS: u64 = 500;
/// A follower stands sentry when no block has been committed for this many blocks' time.
const STALL_BLOCKS: u64 = 5;
/// The relay's invariants are checked after one proposal in this many.
const CHECK_EVERY: u64 = 16;
const STOCKTAKING_BLOCKS: u32 = 4;
const SOUND: &str = "a store in memory does not fail";

pub(crate) struct ReplicaNode {
    me: Party,
    relay: u16,
    index: usize,
    machine: Machine,
    store: Arc<MemoryStore>,
    write: Option<Write>,
    term: Option<Term>,
    sentry: Option<Sentry>,
    /// When the chain was last within reach.
    chain_heard_ms: u64,
    /// What was committed at the last look.
    last_cursor: Option<Cursor>,
    fee_rate: Amount,
    started_ms: u64,
}

/// What a replica has asked of the chain.
enum Call {
    Broadcast,
    Tip { asked_ms: u64 },
}

struct Answer {
    tip: Height,
    fee_rate: Amount,
    outbid: Vec<relay::Outbid>,
    shown: Vec<(bitcoin::OutPoint, tallyfern_wire::Preimage)>,
}

/// One spell as the leader.
struct Term {
    number: u64,
    since_ms: u64,
    relay: Relay,
    links: Option<BTreeMap<LinkId, Node>>,
    gate: Gate,
    turn_at_ms: Option<u64>,
    /// What the next turn begins with.
    inputs: Vec<relay::Input>,
    /// Of phones.
    talks: BTreeMap<ConnectionId, LastTalk>,
}

pub(crate) fn relay_settings(env: &Env, relay: u16) -> Settings {
    let seed = env.shape.seed_of(Party::Replica(relay, 0));
    let defaults = Settings::new(RelayId(relay), seed, env.directory.clone());
    let max_room = defaults.max_room.max(env.shape.phone_room);
    // So few that records leave memory and come back all the time.
    let (trunk_balance, resident_records) = (env.shape.trunk_balance, usize::from(relay % 2) * 3);
    let assured_room = env.shape.assures_room.then_some(env.shape.phone_room);
    Settings {
        trunk_balance,
        signed_directory: env.signed_directory(),
        max_room,
        assured_room,
        resident_records,
        renew_after_blocks: env.shape.renew_after_blocks.unwrap_or(defaults.renew_after_blocks),
        blank_lead_blocks: env.shape.blank_lead_blocks.unwrap_or(defaults.blank_lead_blocks),
        max_mailbox: env.shape.max_mailbox.unwrap_or(defaults.max_mailbox),
        ..defaults
    }
}

impl ReplicaNode {
    pub fn new(env: &mut Env, relay: u16, index: usize, store: Arc<MemoryStore>) -> Self {
        let group = u64::from(relay).to_le_bytes();
        let identity = Identity { group, index, size: env.shape.replicas };
        let machine = Machine::new(identity, store.clone(), env.rng.random(), env.shape.tuning);
        let mut machine = machine.expect(SOUND);
        if env.directory.status(RelayId(relay)) == RelayStatus::Abandoned {
            machine.go_on_from_third();
        }
        Self {
            me: Party::Replica(relay, index),
            relay,
            index,
            machine,
            store,
            write: None,
            term: None,
            sentry: None,
            chain_heard_ms: env.now_ms(),
            last_cursor: None,
            fee_rate: USUAL_FEE_RATE,
            started_ms: env.now_ms(),
        }
    }

    fn run_machine(&mut self, env: &mut Env) {
        let output = self.machine.poll().expect(SOUND);
        for (peer, frame) in output.frames {
            env.send_raft(self.me, peer, Some(frame));
        }
        if let Some(write) = output.write {
            self.write = Some(write);
            let at_ms = env.write_ends_ms();
            env.set_timer(self.me, at_ms, WRITE_TIMER);
        }
        while let Some(event) = self.machine.next_event() {
            match event {
                Event::Leading { term, state } => self.lead(env, term, &state),
                Event::Committed { term, sequence } => self.release(env, term, sequence),
                Event::Deposed => {
                    self.term = None;
                    env.stop_following(self.me);
                    env.set_accepting(self.me, false);
                    env.drop_connections(self.me, false);
                }
            }
        }
        env.set_recovering(self.me, self.machine.is_recovering());
    }

    fn lead(&mut self, env: &mut Env, number: u64, state: &StateView) {
        if !env.relay_stores[usize::from(self.relay)].lead(number, self.index, state) {
            env.find(self.me, "promise 2", format_args!("term {number} lacks a committed write"));
        }
        let now_ms = env.now_ms() - self.started_ms;
        let relay = Relay::load(relay_settings(env, self.relay), state, now_ms);
        let mut relay = relay.expect("a relay reads what it wrote");
        // The world's clock never goes back, whatever the disks do.
        let chance = Secret(digest("chance", &[&codec::encode(&(env.now_ms(), self.index))]));
        relay.take_over(self.machine.standing().first_term, chance);
        (self.sentry, self.last_cursor) = (None, None);
        env.stop_following(self.me);
        env.follow_chain(self.me, relay.cursor());

        self.term = Some(Term {
            number,
            since_ms: env.now_ms(),
            relay,
            links: None,
            talks: BTreeMap::new(),
            gate: Gate::default(),
            turn_at_ms: None,
            inputs: Vec::new(),
        });
    }

    fn release(&mut self, env: &mut Env, number: u64, sequence: u64) {
        if !env.relay_stores[usize::from(self.relay)].commit(number, sequence) {
            env.find(self.me, "promise 2", format_args!("term {number} commits a lost write"));
        }
        let term = self.term.as_mut().expect("only a leader commits");
        term.relay.time_commit(env.now_ms() - self.started_ms, &term.gate);
        term.gate.on_committed(sequence).for_each(|output| perform(env, self.me, output));
    }

    fn look_for_stall(&mut self, env: &mut Env) {
        env.set_timer(self.me, env.now_ms() + STALL_BLOCKS * env.shape.block_ms, LOOK_TIMER);
        if self.term.is_some() {
            return;
        }
        let state = StateView::of(&*self.store);
        let cursor = Sentry::committed_cursor(&state).expect(SOUND);
        if self.last_cursor.replace(cursor) != Some(cursor) {
            self.sentry = None;
            env.stop_following(self.me);
        } else if self.sentry.as_ref().is_none_or(|it| it.is_outdated(&state).expect(SOUND)) {
            self.sentry = Some(Sentry::load(relay_settings(env, self.relay), &state).expect(SOUND));
            env.stop_following(self.me);
            env.follow_chain(self.me, cursor);
        }
    }

    /// Simulated machines are never short of CPU.
    fn report_vitals(&mut self, env: &mut Env) {
        env.set_timer(self.me, env.now_ms() + VITALS_EVERY_MS, VITALS_TIMER);
        env.leader_statuses.extend(self.term.as_ref().map(|it| (self.me, it.relay.status())));
        let round_trip_ms = env.chain_round_trip_ms(self.me);
        if round_trip_ms.is_some() {
            self.chain_heard_ms = env.now_ms();
        }
        let chain_ms = round_trip_ms.unwrap_or(env.now_ms() - self.chain_heard_ms);
        let chain_ms = chain_ms.min(Vitals::NO_ANSWER_MS.into()) as u32;
        let now_ms = env.now_ms() - self.started_ms;
        let has_time = self.term.as_ref().is_some_and(|it| it.relay.has_time(now_ms));
        self.machine.report(Vitals { chain_ms, has_time, ..Vitals::default() });
    }

    fn on_chain_event(&mut self, env: &mut Env, event: ChainEvent) {
        if let Some(sentry) = &mut self.sentry {
            return perform(env, self.me, Output::Broadcast(sentry.watch(event, self.fee_rate)));
        }
        if self.term.is_none() {
            return;
        }
        if let ChainEvent::AtTip { height } = event {
            env.relay_stores[usize::from(self.relay)].told_tip = height;
            perform(env, self.me, Output::Broadcast(Vec::new()));
            self.tell_relay(env, relay::Input::FeeRate(self.fee_rate));
            if let Some(term) = self.term.as_ref().filter(|it| it.relay.status().is_unconfirmed) {
                env.note_unconfirmed(self.relay, term.since_ms);
            }
            if height % STOCKTAKING_BLOCKS == 0 {
                let stock = relay::Stocktaking::of(
                    &StateView::of(&*self.store),
                    env.directory.relays[usize::from(self.relay)].status,
                );
                let books = stock.expect("the leader has read them").into_books();
                if books.difference() != 0 {
                    env.find(
                        self.me,
                        "relay's books",
                        format_args!("they are off by {}: {books:?}", books.difference()),
                    );
                }
            }
            self.tell_relay(env, relay::Input::Applied(StateView::of(&*self.store)));
        }
        self.tell_relay(env, relay::Input::Chain(event));
        let term = self.term.as_mut().expect("it was just seen");
        if term.links.is_none() && term.relay.is_ready() {
            let own_key = env.directory.relays[usize::from(self.relay)].link_key;
            let dial = |(node, addresses, _): (_, Vec<_>, _)| {
                (env.keep_dialling(self.me, Dial::new(&addresses, own_key, Vec::new())), node)
            };
            term.links = Some(term.relay.nodes_to_dial().into_iter().map(dial).collect());
            env.set_accepting(self.me, true);
        }
    }

    fn on_reply(&mut self, env: &mut Env, (call, answer): (Call, Option<Answer>)) {
        let (height, fee_rate) = answer.as_ref().map(|it| (it.tip, it.fee_rate)).unzip();
        if let Some(Answer { outbid, shown, .. }) = answer.filter(|_| self.term.is_some()) {
            if !outbid.is_empty() {
                self.tell_relay(env, relay::Input::Outbid(outbid));
            }
            if !shown.is_empty() {
                self.tell_relay(env, relay::Input::Shown(shown));
            }
        }
        match call {
            Call::Broadcast => {
                let Some(rate) = fee_rate.filter(|&it| it != self.fee_rate) else { return };
                self.fee_rate = rate;
                if self.term.is_some() {
                    self.tell_relay(env, relay::Input::FeeRate(rate));
                }
            }
            Call::Tip { asked_ms } if self.term.is_some() => {
                self.tell_relay(env, relay::Input::Tip { asked_ms, height })
            }
            Call::Tip { .. } => {}
        }
    }

    fn on_link_event(&mut self, env: &mut Env, event: LinkEvent) {
        let Some(Term { links: Some(links), talks, .. }) = &mut self.term else { return };
        let input = match event {
            LinkEvent::Accepted { connection, peer, hello } => {
                if env.directory.relay_with_key(&peer).is_none() {
                    talks.insert(connection, LastTalk::default());
                }
                relay::Input::Accepted { connection, peer, hello }
            }
            LinkEvent::Dialled { link, connection } => {
                relay::Input::Dialled { connection, node: links[&link] }
            }
            LinkEvent::Frame { connection, bytes } => {
                let now = Duration::from_millis(env.now_ms());
                if let Some(last) = talks.get_mut(&connection)
                    && let Some(pong) = relay::idle_pongs().answer(&bytes, last, now)
                {
                    return env.send(connection, pong.into());
                }
                relay::Input::Frame { connection, bytes }
            }
            LinkEvent::Closed { connection, .. } => relay::Input::Closed { connection },
        };
        self.tell_relay(env, input);
    }

    /// The turn comes once the inputs of this instant are in, or a moment later.
    fn tell_relay(&mut self, env: &mut Env, input: relay::Input) {
        let term = self.term.as_mut().expect("the caller has seen the term");
        let is_urgent = matches!(input, relay::Input::Chain(_));
        term.inputs.push(input);
        if is_urgent {
            term.handle_inputs(env, env.now_ms() - self.started_ms);
        }
        let at_ms = env.now_ms() + env.between(0..=env.weather.jitter_ms.min(2));
        term.turn_by(env, self.me, at_ms);
    }

    fn turn(&mut self, env: &mut Env) {
        let is_due = |term: &&mut Term| term.turn_at_ms.is_some_and(|at_ms| at_ms <= env.now_ms());
        let Some(term) = self.term.as_mut().filter(is_due) else { return };
        term.turn_at_ms = None;
        let logic_percent = if env.weather.overloads > 0.0 { 100 } else { 0 };
        term.relay.set_load(Load { logic_percent, cores_percent: 0 });
        term.handle_inputs(env, env.now_ms() - self.started_ms);
        if env.chance(env.weather.overloads) {
            term.relay.handle(env.now_ms() - self.started_ms, relay::Input::Overloaded);
        }
        let is_cut_off = env.chain_round_trip_ms(self.me).is_none();
        let queues_ms = 2 * env.queue_ms(self.me, Party::Chain);
        let standing = self.machine.standing();
        let delays = relay::Delays {
            way_ms: standing.way_ms.into(),
            disks_ms: standing.disks_ms.into(),
            chain_ms: if is_cut_off { env.now_ms() - self.chain_heard_ms } else { queues_ms },
        };
        term.relay.time_servers(env.now_ms() - self.started_ms, &term.gate, delays);
        let mut turn = relay::Turn::default();
        (env.around_relays)(&mut || turn = term.relay.poll(env.now_ms() - self.started_ms));
        let turn = term.gate.pass(turn);
        if let Some(asked_ms) = turn.read_tip {
            env.call_chain(self.me, Call::Tip { asked_ms }, tip_and_fee_rate);
        }
        turn.outputs.into_iter().for_each(|output| perform(env, self.me, output));
        if let Some(Proposal { sequence, batch, .. }) = turn.proposal {
            env.note_drafts(self.relay, &batch);
            let store = &mut env.relay_stores[usize::from(self.relay)];
            store.propose(term.number, sequence, &batch);
            self.machine.propose(term.number, sequence, batch);

            if sequence % CHECK_EVERY == 1
                && let Err(broken) = term.relay.check()
            {
                env.find(self.me, "invariant", format_args!("{broken}"));
            }
        }
        if let Some(at_ms) = turn.wake_at_ms {
            let at_ms = (at_ms + self.started_ms).max(env.now_ms() + 1);
            term.turn_by(env, self.me, at_ms);
        }
    }
}

impl Term {
    fn handle_inputs(&mut self, env: &Env, now_ms: u64) {
        (env.around_relays)(&mut || {
            self.relay.handle_all(now_ms, std::mem::take(&mut self.inputs))
        });
    }

    fn turn_by(&mut self, env: &mut Env, me: Party, at_ms: u64) {
        if self.turn_at_ms.is_none_or(|set_ms| at_ms < set_ms) {
            self.turn_at_ms = Some(at_ms);
            env.set_timer(me, at_ms, TURN_TIMER);
        }
    }
}

fn perform(env: &mut Env, me: Party, output: Output) {
    match output {
        Output::Send { connection, bytes } => env.send(connection, bytes),
        Output::Vouch { .. } => {}
        Output::Close { connection } => env.close(connection),
        Output::Broadcast(packages) => env.call_chain(me, Call::Broadcast, move |env| {
            let timed_out = relay::timed_out(&packages);
            let broadcast = |package: Vec<bitcoin::Transaction>| {
                relay::Outbid::of(package.last()?.compute_txid(), env.broadcast(me, package))
            };
            let outbid = packages.into_iter().filter_map(broadcast).collect();
            Answer { outbid, shown: env.chain.ledger.shown(&timed_out), ..tip_and_fee_rate(env) }
        }),
    }
}

fn tip_and_fee_rate(env: &mut Env) -> Answer {
    Answer {
        tip: env.height(),
        fee_rate: env.chain.ledger.fee_rate(),
        outbid: Vec::new(),
        shown: Vec::new(),
    }
}

impl Actor for ReplicaNode {
    fn handle(&mut self, env: &mut Env, me: Party, input: Input) {
        match input {
            Input::Start => {
                self.look_for_stall(env);
                self.report_vitals(env);
                return self.handle(env, me, Input::Timer(TICK_TIMER));
            }
            Input::Timer(LOOK_TIMER) => return self.look_for_stall(env),
            Input::Timer(VITALS_TIMER) => return self.report_vitals(env),
            Input::Timer(TICK_TIMER) => {
                env.set_timer(me, env.now_ms() + TICK.as_millis() as u64, TICK_TIMER);
                self.machine.tick();
            }
            Input::Timer(WRITE_TIMER) => {
                let Write { batch, sync } = self.write.take().expect("a write set the timer");
                if env.crashes_here(me) {
                    return;
                }
                self.store.write(&batch, sync).expect(SOUND);
                if env.crashes_here(me) {
                    return;
                }
                self.machine.written();
            }
            Input::Timer(_) => self.turn(env),
            Input::Raft(peer, Some(frame)) => self.machine.receive(peer, &frame).expect(SOUND),
            Input::Raft(peer, None) => self.machine.link_closed(peer),
            Input::Link(event) => return self.on_link_event(env, event),
            Input::Chain(event) => return self.on_chain_event(env, event),
            Input::Reply(reply) => return self.on_reply(env, super::reply(reply)),
        }
        self.run_machine(env);
    }
}
