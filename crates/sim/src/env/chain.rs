//! The chain's process: mining, followers and calls.

use std::any::Any;
use std::collections::BTreeMap;

use bitcoin::Transaction;
use tallyfern_chain::{ChainEvent, Cursor, Rejection};
use tallyfern_simchain::{Ledger, Params};
use tallyfern_wire::chain::is_commitment;

use super::{Env, Input};
use crate::{Party, Shape};

const HEARTBEAT_MS: u64 = 1000;
const HEALTH_MS: u64 = 490;
const CALL_TIMEOUT_MS: u64 = 2000;

pub struct Chain {
    pub ledger: Ledger,
    /// While false, blocks come only from `World::mine`.
    pub is_mining: bool,
    /// As if a reorg took each missing coin only after a phone had looked it up.
    pub finds_any_coin: bool,
    pub(crate) is_up: bool,
    pub(crate) thefts: Vec<tallyfern_lab::thief::Theft>,
    followers: BTreeMap<Party, Follower>,
}

struct Follower {
    cursor: Cursor,
    is_lost: bool,
    busy_until_ms: u64,
}

impl Chain {
    pub(super) fn new(shape: &Shape) -> Self {
        let ledger = Ledger::new(params(shape));
        Self {
            ledger,
            is_mining: true,
            finds_any_coin: false,
            is_up: true,
            thefts: Vec::new(),
            followers: BTreeMap::new(),
        }
    }
}

fn params(shape: &Shape) -> Params {
    Params { block_txs: shape.block_txs, ..Params::default() }
}

impl Env {
    pub(crate) fn run_chain(&mut self) {
        self.repeat(self.shape.block_ms, |env| {
            if env.chain.is_up && env.chain.is_mining {
                env.mine(1);
            }
        });
        self.repeat(HEARTBEAT_MS, Env::feed_followers);
        self.repeat(HEALTH_MS, Env::take_pulse);
    }

    fn repeat(&mut self, every_ms: u64, chore: fn(&mut Env)) {
        self.errand(Party::Chain, Party::Chain, self.now_ms + every_ms, move |env| {
            chore(env);
            env.repeat(every_ms, chore);
        });
    }

    pub(crate) fn mine(&mut self, blocks: u32) {
        self.note_outages(blocks);
        self.chain.ledger.mine(blocks);
        self.history.tips.insert(self.now_ms, self.height());
        if self.shape.trace {
            let block = self.chain.ledger.block(self.height());
            for tx in block.iter().flat_map(|block| &block.txs).filter(|tx| !tx.is_coinbase()) {
                self.trace(Party::Chain, format_args!("confirms {}", describe(tx)));
            }
        }
        crate::nodes::pursue(self);
        self.feed_followers();
    }

    pub(crate) fn lose_mempool(&mut self) {
        self.chain.ledger = Ledger::open(self.chain.ledger.store().clone(), params(&self.shape));
    }

    pub(crate) fn stop_chain(&mut self) {
        self.lose_mempool();
        self.chain.is_up = false;
        // A relay that has lost the chain cannot tell that its last block is the tip.
        let height = self.height();
        let missed = (0..self.shape.relays).map(|relay| (relay, height));
        self.history.outages.extend(missed.clone());
        self.history.downtime.extend(missed);
        self.feed_followers();
    }

    pub fn follow_chain(&mut self, me: Party, cursor: Cursor) {
        self.chain.followers.insert(me, Follower { cursor, is_lost: false, busy_until_ms: 0 });
        self.feed(me);
    }

    pub fn stop_following(&mut self, me: Party) {
        if self.chain.followers.remove(&me).is_some() {
            let is_news = |next: &super::Scheduled| {
                next.to == me && matches!(next.what, super::Happening::Input(Input::Chain(_)))
            };
            self.queue.retain(|_, next| !is_news(next));
            self.held.retain(|(_, next)| !is_news(next));
        }
    }

    pub(crate) fn feed_followers(&mut self) {
        let followers: Vec<_> = self.chain.followers.keys().copied().collect();
        followers.into_iter().for_each(|party| self.feed(party));
    }

    fn feed(&mut self, party: Party) {
        let is_lost = !self.reaches_chain(party);
        let at_ms = self.now_ms + self.latency_ms(Party::Chain, party);
        let Chain { ledger, followers, .. } = &mut self.chain;
        let follower = followers.get_mut(&party).expect("the caller has seen it");
        let was_lost = std::mem::replace(&mut follower.is_lost, is_lost);
        let events: Vec<_> = match is_lost {
            true => (!was_lost).then_some(ChainEvent::Lost).into_iter().collect(),
            false => {
                ledger.events_after(std::mem::replace(&mut follower.cursor, ledger.tip())).collect()
            }
        };
        // Catching up takes time, in which a node must not act (R6).
        let (first_ms, block_ms) = (follower.busy_until_ms.max(at_ms), self.weather.disk_ms);
        follower.busy_until_ms = first_ms + block_ms * events.len().saturating_sub(1) as u64;
        for (event, place) in events.into_iter().zip(0..) {
            self.post(party, party, first_ms + block_ms * place, Input::Chain(event));
        }
    }

    fn reaches_chain(&self, party: Party) -> bool {
        self.chain.is_up && !self.is_cut(party, Party::Chain)
    }

    /// `None` if it would get no answer.
    pub(crate) fn chain_round_trip_ms(&self, me: Party) -> Option<u64> {
        let ways = [(me, Party::Chain), (Party::Chain, me)];
        let delay_ms: u64 = ways.iter().filter_map(|way| self.delays_ms.get(way)).sum();
        let queues_ms = 2 * self.queue_ms(me, Party::Chain);
        self.reaches_chain(me).then_some(self.shape.server_rtt_ms + delay_ms + queues_ms)
    }

    /// Runs `call` at the chain. The `Input::Reply` holds `(token, Option<T>)`, with `None` if the
    /// chain could not be reached.
    pub fn call_chain<K: Any, T: Any>(
        &mut self,
        me: Party,
        token: K,
        call: impl FnOnce(&mut Env) -> T + 'static,
    ) {
        *self.history.chain_calls.entry(me).or_default() += 1;
        let (at_ms, life) = (self.now_ms + self.latency_ms(me, Party::Chain), self.life(me));
        self.errand(Party::Chain, Party::Chain, at_ms, move |env| {
            let answer = env.reaches_chain(me).then(|| call(env));
            let wait_ms = if env.is_cut(me, Party::Chain) { CALL_TIMEOUT_MS } else { 0 };
            let at_ms = env.now_ms + wait_ms + env.latency_ms(Party::Chain, me);
            if env.life(me) == life {
                env.post(me, me, at_ms, Input::Reply(Box::new((token, answer))));
            }
        });
    }

    /// Offers a package to the mempool at once, in `by`'s name.
    pub fn broadcast(&mut self, by: Party, package: Vec<Transaction>) -> Result<(), Rejection> {
        let (handset, by) = (by, self.shape.owner(by));
        // To offer again what has been in a block is no decision to publish.
        let is_new = |tx: &&Transaction| !self.history.undone.contains_key(&tx.compute_txid());
        let new: Vec<_> = package.iter().filter(is_new).cloned().collect();
        self.history.broadcasts.extend(new.iter().map(|tx| (tx.compute_txid(), tx.clone())));
        for tx in new.iter().filter(|tx| is_commitment(tx)) {
            if !self.history.commitments.iter().any(|seen| seen.party == by && seen.what == *tx) {
                self.history.commitments.push(self.noted(handset, tx.clone()));
                if by.relay().is_some_and(|relay| self.is_only_end_of_splice(relay, tx)) {
                    self.history.void_splice_closes.insert((by, tx.compute_txid()));
                }
            }
        }
        self.check_broadcast(by, &new);
        let shown: Vec<_> = package.iter().filter(|_| self.shape.trace).map(describe).collect();
        let result = self.chain.ledger.submit_package(package);
        self.trace(by, format_args!("broadcasts {}: {result:?}", shown.join(" + ")));
        result
    }
}

fn describe(tx: &Transaction) -> String {
    let short = |txid: bitcoin::Txid| txid.to_string()[..6].to_owned();
    let spent = tx.input.iter().map(|input| input.previous_output);
    let spent: Vec<_> = spent.map(|it| format!("{}:{}", short(it.txid), it.vout)).collect();
    let paid: Vec<_> = tx.output.iter().map(|output| output.value.to_sat()).collect();
    let state = tallyfern_channel::records::state_number(tx);
    let kind = state.map(|state| format!(" (commitment {state})")).unwrap_or_default();
    format!("{}{kind} {} -> {paid:?}", short(tx.compute_txid()), spent.join(","))
}
