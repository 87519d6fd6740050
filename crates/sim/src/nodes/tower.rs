//! One tower's process.

use std::sync::Arc;

use tallyfern_chain::{ChainEvent, is_plain};
use tallyfern_tower::{
    self as tower, ChainAnswer, ChainRequest, MemoryStore, Output, Settings, Store, Survey, Tower,
    Writes,
};
use tallyfern_wire::{Height, TowerId};

use crate::{Actor, Dial, Env, Input, Party};

const TICK_MS: u64 = 500;
const TICK_TIMER: u64 = 0;
const WRITE_TIMER: u64 = 1;
/// Beyond the penalty window, and deeper than any simulated reorg.
const EXTRA_BURY_BLOCKS: Height = 60;
const SOUND: &str = "a store in memory does not fail";

pub(crate) struct TowerNode {
    settings: Settings,
    tower: Tower<MemoryStore>,
    store: MemoryStore,
    write: Option<Arc<Writes>>,
}

impl TowerNode {
    pub fn new(env: &Env, id: u16, store: MemoryStore) -> Self {
        let settings = Settings {
            id: TowerId(id),
            seed: env.shape.seed_of(Party::Tower(id)),
            link_keys: env.shape.seed_of(Party::Tower(id)).into(),
            directory: env.directory.clone(),
            signed_directory: env.signed_directory(),
            quotas: env.shape.tower_quotas,
            bury_blocks: Height::from(env.shape.penalty_window) + EXTRA_BURY_BLOCKS,
        };
        let tower = Tower::open(settings.clone(), store.clone()).expect(SOUND);
        Self { settings, tower, store, write: None }
    }

    fn start(&mut self, env: &mut Env, me: Party) {
        env.set_accepting(me, true);
        let start = env.chain.ledger.start(self.settings.bury_blocks);
        self.tower.handle(env.now_ms(), tower::Input::Start(start)).expect(SOUND);
        env.follow_chain(me, self.tower.cursor());
        let own_key = env.directory.towers[usize::from(self.settings.id.0)].link_key;
        for mate in self.settings.sources() {
            let link = env.keep_dialling(
                me,
                Dial { to: vec![Party::Tower(mate.id.0)], own_key, hello: Vec::new() },
            );
            self.tower.name_link(link, mate.id);
        }
    }

    fn carry_out(&mut self, env: &mut Env, me: Party) {
        for output in self.tower.take_outputs() {
            match output {
                Output::Send(connection, bytes) => env.send(connection, bytes),
                Output::Close(connection) => env.close(connection),
                Output::Write(writes) => {
                    self.write = Some(writes);
                    let at_ms = env.write_ends_ms();
                    env.set_timer(me, at_ms, WRITE_TIMER);
                }
                Output::AskChain(round, request) => {
                    env.call_chain(me, round, move |env| answer(env, me, request));
                }
            }
        }
    }
}

fn answer(env: &mut Env, me: Party, request: ChainRequest) -> ChainAnswer {
    let ledger = &env.chain.ledger;
    match request {
        ChainRequest::Survey { outpoints, coins_of } => ChainAnswer::Survey(Survey {
            statuses: outpoints.into_iter().map(|outpoint| ledger.output(outpoint)).collect(),
            fee_rate: ledger.fee_rate(),
            coins: coins_of.map(|key| ledger.coins(&key)),
        }),
        ChainRequest::OldSpends(through, tags) => {
            ledger.old_spends(through, &tags).map_or(ChainAnswer::Failed, ChainAnswer::OldSpends)
        }
        ChainRequest::Broadcast(txs) => {
            ChainAnswer::Broadcast(txs.into_iter().map(|tx| env.broadcast(me, vec![tx])).collect())
        }
    }
}

impl Actor for TowerNode {
    fn handle(&mut self, env: &mut Env, me: Party, input: Input) {
        let input = match input {
            Input::Start | Input::Timer(TICK_TIMER) => {
                if matches!(input, Input::Start) {
                    self.start(env, me);
                }
                env.set_timer(me, env.now_ms() + TICK_MS, TICK_TIMER);
                env.tower_statuses.insert(me, self.tower.status(env.now_ms()));
                None
            }
            Input::Timer(_) => {
                if env.crashes_here(me) {
                    return;
                }
                self.store.write(&self.write.take().expect("a write set the timer")).expect(SOUND);
                if env.crashes_here(me) {
                    return;
                }
                Some(tower::Input::Written)
            }
            Input::Link(event) => Some(tower::Input::Link(event)),
            Input::Chain(ChainEvent::Connected(mut block)) => {
                if block.txs.iter().any(is_plain) {
                    Arc::make_mut(&mut block).txs.retain(|tx| !is_plain(tx));
                }
                Some(tower::Input::Chain(ChainEvent::Connected(block)))
            }
            Input::Chain(event) => Some(tower::Input::Chain(event)),
            Input::Reply(reply) => {
                let (round, answer) = super::reply(reply);
                Some(tower::Input::ChainAnswer(round, answer.unwrap_or(ChainAnswer::Failed)))
            }
            Input::Raft(..) => None,
        };
        if let Some(input) = input {
            let mut input = Some(input);
            (env.around_towers)(&mut || {
                input
                    .take()
                    .into_iter()
                    .for_each(|it| self.tower.handle(env.now_ms(), it).expect(SOUND));
            });
            self.carry_out(env, me);
        }
        while self.tower.step(env.now_ms()).expect(SOUND) {}
        self.carry_out(env, me);
    }
}
