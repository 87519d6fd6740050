//! A phone: the wallet, its store and its radio.

use std::collections::BTreeMap;
use std::convert::Infallible;

use rand::Rng;
use tallyfern_channel::Channel;
use tallyfern_lab::thief::Loot;
use tallyfern_net::Event as LinkEvent;
use tallyfern_wallet::Incoming;
use tallyfern_wallet::{self as wallet, ChainAnswer, Event, LinkId, Mark, Output, Setup, Wallet};
use tallyfern_wire::channel::{Side, Sides};
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::payment::ticket::PaymentTicket;
use tallyfern_wire::purse::SealedTender;
use tallyfern_wire::sale::OrderName;
use tallyfern_wire::{ConnectionId, PaymentHash, RelayId};

use crate::{Dial, Env, Input, Party, PhoneStore};

/// Wallets take Unix time.
const EPOCH_MS: u64 = 1_800_000_000_000;

pub struct Phone {
    number: usize,
    /// Differs from `number` for a twin.
    owner: usize,
    pub wallet: Wallet,
    /// It stays with the handset, whatever file is put there.
    pub keystore: Option<Mark>,
    /// What a thief could publish, with the relay's keys or the phone's.
    pub loot: Option<Sides<Loot>>,
    is_online: bool,
    /// When its coverage, or the wallet, last started.
    pub(crate) woke_ms: u64,
    /// Coverage ends after this many more frames.
    pub(crate) frames_left: Option<u32>,
    links: BTreeMap<ConnectionId, LinkId>,
    timer_ms: Option<u64>,
    /// What its clock would have shown as the world began.
    epoch_ms: u64,
    /// How often the handset has been switched off, and when it was last switched on.
    boot: (u64, u64),
}

impl Phone {
    pub(crate) fn new(env: &mut Env, number: usize) -> Self {
        let wallet = Wallet::new(setup(env, number), RelayId(env.shape.relay_of(number)));
        let links = BTreeMap::new();
        Self {
            number,
            owner: number % env.shape.phones,
            wallet,
            keystore: None,
            loot: None,
            is_online: false,
            woke_ms: 0,
            frames_left: None,
            links,
            timer_ms: None,
            epoch_ms: EPOCH_MS,
            boot: (0, 0),
        }
    }

    pub fn is_online(&self) -> bool {
        self.is_online
    }

    fn me(&self) -> Party {
        Party::Phone(self.number)
    }

    pub(crate) fn wake(&mut self, env: &mut Env) {
        if !std::mem::replace(&mut self.is_online, true) {
            env.trace(self.me(), format_args!("wakes"));
            let sleep = env.history.sleeps.iter().rposition(|sleep| sleep.0 == self.number);
            if let Some(last) = sleep {
                env.history.sleeps[last].2 = env.now_ms();
            }
            self.woke_ms = env.now_ms();
            self.take(env, wallet::Input::Online);
        }
    }

    pub(crate) fn sleep(&mut self, env: &mut Env, silent: bool) {
        if std::mem::take(&mut self.is_online) {
            env.trace(self.me(), format_args!("sleeps (silently: {silent})"));
            env.history.sleeps.push((self.number, env.now_ms(), u64::MAX));
            self.frames_left = None;
            self.lose_radio(env, silent);
            self.take(env, wallet::Input::Offline);
        }
    }

    fn lose_radio(&mut self, env: &mut Env, silent: bool) {
        env.end_life(self.me(), silent);
        self.links.clear();
        self.timer_ms = None;
    }

    /// Starts again from its store, with the coverage that it had.
    pub(crate) fn restart(&mut self, env: &mut Env) {
        env.trace(self.me(), format_args!("restarts"));
        env.fuses.remove(&self.me());
        self.woke_ms = env.now_ms();
        self.lose_radio(env, false);
        let setup = setup(env, self.number);
        self.wallet = env.phone_stores[self.number].restore(setup, self.keystore);
        if self.is_online {
            self.take(env, wallet::Input::Online);
        } else {
            self.turn(env);
        }
    }

    /// A running wallet counts on from its start, so only a restart shows it the change.
    pub(crate) fn shift_clock(&mut self, env: &mut Env, by_ms: i64) {
        self.epoch_ms = self.epoch_ms.saturating_add_signed(by_ms);
        self.restart(env);
    }

    pub(crate) fn reboot(&mut self, env: &mut Env, clock_ms: Option<u64>) {
        self.boot = (self.boot.0 + 1, env.now_ms());
        self.epoch_ms = clock_ms.map_or(self.epoch_ms, |it| it.saturating_sub(env.now_ms()));
        self.restart(env);
    }

    pub(crate) fn handle(&mut self, env: &mut Env, input: Input) {
        match input {
            Input::Timer(at_ms) if self.timer_ms == Some(at_ms) => {
                self.timer_ms = None;
                self.turn(env);
            }
            Input::Link(LinkEvent::Frame { connection, bytes }) => {
                if let Some(&link) = self.links.get(&connection) {
                    self.wallet
                        .handle(self.epoch_ms + env.now_ms(), wallet::Input::Frame { link, bytes });
                    self.count_frame();
                    self.turn(env);
                }
            }
            Input::Link(LinkEvent::Closed { connection, .. }) => {
                if let Some(link) = self.links.remove(&connection) {
                    self.take(env, wallet::Input::Closed { link });
                }
            }
            Input::Reply(reply) => self
                .take(env, wallet::Input::Chain(super::reply::<(), Option<_>>(reply).1.flatten())),
            _ => {}
        }
    }

    pub(crate) fn accept(
        &mut self,
        env: &mut Env,
        ticket: &PaymentTicket,
        least: Option<wallet::Span>,
    ) -> Result<wallet::Accepted, wallet::AcceptError> {
        let (store, now_ms) = (&env.phone_stores[self.number], self.epoch_ms + env.now_ms());
        let answer = self.wallet.accept(
            now_ms,
            ticket,
            least,
            |hash| Ok(has_received(store, hash)),
            |order| Ok(towards(store, order)),
        );
        env.trace(self.me(), format_args!("is shown a ticket: {answer:?}"));
        self.turn(env);
        answer
    }

    pub(crate) fn accept_notes(
        &mut self,
        env: &mut Env,
        code: &SealedTender,
        least: Option<wallet::Span>,
    ) -> Result<wallet::Accepted, wallet::AcceptError> {
        let (store, now_ms) = (&env.phone_stores[self.number], self.clock_ms(env));
        let answer = self.wallet.accept_notes(
            now_ms,
            code,
            least,
            |hash| Ok(has_received(store, hash)),
            |order| Ok(towards(store, order)),
        );
        env.trace(self.me(), format_args!("is shown notes: {answer:?}"));
        self.turn(env);
        answer
    }

    pub(crate) fn clock_ms(&self, env: &Env) -> u64 {
        self.epoch_ms + env.now_ms()
    }

    fn count_frame(&mut self) {
        self.frames_left = self.frames_left.map(|left| left.saturating_sub(1));
    }

    fn take(&mut self, env: &mut Env, input: wallet::Input) {
        self.wallet.handle(self.epoch_ms + env.now_ms(), input);
        self.turn(env);
    }

    pub(crate) fn turn(&mut self, env: &mut Env) {
        let store = &env.phone_stores[self.number];
        let (me, now_ms) = (self.me(), self.epoch_ms + env.now_ms());
        let (boot_id, booted_ms) = self.boot;
        self.wallet.set_boot(now_ms, wallet::Boot::new(Some(boot_id), env.now_ms() - booted_ms));
        self.wallet.join_history(|told| store.lines_of(told));
        let Ok(()) =
            self.wallet.sort_order_payments(now_ms, |it| Ok::<_, Infallible>(towards(store, it)));
        let Ok(mut turn) =
            self.wallet.poll(now_ms, |hash| Ok::<_, Infallible>(has_received(store, hash)));
        let payments: Vec<_> = turn.payments.iter().map(|it| it.encode()).collect();
        env.add_to_digest(
            me,
            (&turn.account, payments, tallyfern_wire::codec::encode(&turn.events)),
        );
        if let Err(broken) = self.wallet.check(&turn) {
            env.find(me, "invariant", format_args!("{broken}"));
        }
        if turn.account.is_some() || turn.directory.is_some() || !turn.payments.is_empty() {
            if env.crashes_here(me) {
                return self.restart(env);
            }
            let store = &mut env.phone_stores[self.number];
            store.keep_books(&mut self.wallet, &mut turn, now_ms);
            turn.account.into_iter().for_each(|account| store.account = account);
            turn.directory.into_iter().for_each(|directory| store.directory = directory);
            store.payments.extend(turn.payments.into_iter().map(|it| (it.number, it)));
            store.past_ids = tallyfern_wallet::IdSet::union([&store.past_ids, &turn.recalled_ids]);
            self.note_channel(env);
            if env.crashes_here(me) {
                // A wallet's file keeps them in the same transaction, so its user still sees them.
                turn.events.into_iter().for_each(|event| self.show(env, event));
                return self.restart(env);
            }
            self.keystore = turn.mark.or(self.keystore);
        }
        turn.events.into_iter().for_each(|event| self.show(env, event));
        for output in turn.outputs {
            if self.frames_left != Some(0) {
                self.perform(env, output);
            }
        }
        if self.frames_left == Some(0) {
            let silent = env.chance(0.5);
            return self.sleep(env, silent);
        }
        let at_ms = turn.wake_at_ms.map(|at_ms| at_ms - self.epoch_ms);
        if let Some(at_ms) = at_ms.filter(|&at_ms| self.timer_ms != Some(at_ms)) {
            env.set_timer(me, at_ms, at_ms);
        }
        self.timer_ms = at_ms;
    }

    fn note_channel(&mut self, env: &mut Env) {
        let closed = self.wallet.closes().map(|(channel, _)| channel);
        let age = |it: &Channel| {
            (it.state().number, it.newest_state().number, it.publishable().state.number)
        };
        for channel in closed.chain(self.wallet.channel()) {
            env.history.note_locks(channel);
            env.note_stored_claims(self.number, channel);
            let known = env.history.channels.get(&channel.terms().tag());
            if known.is_none_or(|(_, known)| age(known) <= age(channel)) {
                env.history.channels.insert(channel.terms().tag(), (self.owner, channel.clone()));
            }
        }
        // An old copy would make the thief think that a live state is revoked.
        let is_newest = |it: &&Channel| age(it) == age(&env.history.channels[&it.terms().tag()].1);
        let Some(channel) = self.wallet.channel().filter(is_newest) else { return };
        self.loot.take_if(|loot| loot.host.terms() != channel.terms());
        let loot =
            self.loot.get_or_insert_with(|| Sides::from_fn(|side| Loot::hasty(side, channel)));
        loot.host.observe(channel);
        loot.guest.observe(channel);
    }

    fn show(&mut self, env: &mut Env, event: Event) {
        if let (Event::TowerAck { state, .. }, Some(loot)) = (&event, &mut self.loot) {
            loot[Side::Host].acknowledge(*state);
        }
        if let Event::Refunded { id, .. } = event {
            env.check_refund(self.owner, id);
        }
        if let Event::Trouble(text) = &event {
            env.weigh_warning(self.number, &self.wallet, text);
        }
        env.trace(self.me(), format_args!("shows {event:?}"));
        env.history.events.push(env.noted(self.me(), event));
    }

    fn perform(&mut self, env: &mut Env, output: Output) {
        let me = self.me();
        let find = |link| self.links.iter().find(|(_, it)| **it == link).map(|(id, _)| *id);
        match output {
            Output::Dial { link, addresses, own_key, hello, long_hello, .. } => {
                let long_hello = long_hello.filter(|_| !env.chance(env.weather.phone_breaks));
                let first = long_hello.unwrap_or_else(|| hello.clone());
                let dial = Dial::new(&addresses, own_key.public(), first);
                self.links.insert(env.call(me, dial, &hello, self.wallet.outlook()), link);
                self.count_frame();
            }
            Output::Send { link, bytes } => {
                find(link).into_iter().for_each(|connection| env.send(connection, bytes.clone()));
                self.count_frame();
            }
            Output::Close { link } => {
                if let Some(connection) = find(link) {
                    self.links.remove(&connection);
                    env.close(connection);
                }
            }
            Output::AskChain(query) => env.call_chain(me, (), move |env| {
                query.broadcast.into_iter().for_each(|package| _ = env.broadcast(me, package));
                let ledger = &env.chain.ledger;
                let asked = query.outputs.iter().copied().collect();
                let status = |&it| tallyfern_chain::without_padding(ledger.output(it), &asked);
                let outputs = query.outputs.iter().map(status).collect();
                let coins = query.keys.iter().map(|key| ledger.coins(key)).collect();
                let (tip, fee_rate) = (ledger.tip(), ledger.fee_rate());
                let is_same_chain = query.anchor.is_none_or(|it| ledger.holds(it));
                let latest = tallyfern_chain::KnownDirectory::of(&env.directory);
                let news = query.directory.filter(|known| known.lacks(latest));
                let directory =
                    news.and_then(|_| Some(Box::new((*env.signed_directory()?).clone())));
                let found = match env.chain.finds_any_coin {
                    true => query.promised,
                    false => ledger.unspent(&query.promised),
                };
                is_same_chain.then_some(ChainAnswer {
                    tip,
                    fee_rate,
                    outputs,
                    coins,
                    found,
                    directory,
                })
            }),
        }
    }
}

fn towards(store: &PhoneStore, order: &OrderName) -> Vec<Incoming> {
    let all = store.payments.values().filter_map(|it| it.incoming());
    all.filter(|got| got.bill().is_some_and(|it| it.order() == order)).cloned().collect()
}

fn has_received(store: &PhoneStore, hash: &PaymentHash) -> bool {
    store.payments.values().any(|payment| payment.repeat_key() == Some(*hash))
}

pub(crate) fn setup(env: &mut Env, number: usize) -> Setup {
    let (directory, seed) =
        (env.phone_stores[number].directory.clone(), env.shape.seed_of(Party::Phone(number)));
    Setup { directory, seed, entropy: Secret(env.rng.random()) }
}
