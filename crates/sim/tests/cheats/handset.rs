//! A phone that says exactly what a test tells it to, and signs it properly.

use std::cell::RefCell;
use std::rc::Rc;

use bitcoin::Transaction;
use tallyfern_channel::{Basis, Channel, ChannelKeys, Draft, Stake};
use tallyfern_net::Event;
use tallyfern_sim::{Actor, Dial, Env, Input, Party, World};
use tallyfern_wire::backup::Generation;
use tallyfern_wire::channel::{ChannelKind, Open};
use tallyfern_wire::crypto::{DhKey, Secret};
use tallyfern_wire::forwarding::Bucket;
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::payment::{Face, Note, Notice, PaymentSecret};
use tallyfern_wire::phone::{Hello, Offer, ToPhone, ToRelay};
use tallyfern_wire::{
    Amount, ConnectionId, Height, RefundToken, RelayId, StateNumber, Tag, codec, frame,
};

type Heard = Rc<RefCell<Vec<ToPhone>>>;

struct Ear(Heard);

impl Actor for Ear {
    fn handle(&mut self, _: &mut Env, _: Party, input: Input) {
        if let Input::Link(Event::Frame { bytes, .. }) = input {
            self.0.borrow_mut().extend(frame::messages::<ToPhone>(&bytes).unwrap());
        }
    }
}

pub struct Handset {
    party: Party,
    pub seed: Secret,
    relay: u16,
    heard: Heard,
    connection: Option<ConnectionId>,
    /// Numbers its hellos, keys and payments.
    count: u64,
    pub generation: Option<Generation>,
}

impl Handset {
    pub fn new(world: &mut World, number: usize, relay: u16) -> Self {
        let (party, heard) = (Party::Stranger(100 + number), Heard::default());
        world.replace(party, Ear(heard.clone()));
        let seed = world.env.shape.seed_of(party);
        Self { party, seed, relay, heard, connection: None, count: 0, generation: None }
    }

    fn fresh(&mut self) -> Secret {
        self.count += 1;
        self.seed.derive("fresh", &[&self.count.to_le_bytes()])
    }

    /// Says hello, and waits for nothing.
    pub fn dial(&mut self, world: &mut World, channel: Option<(Tag, StateNumber)>) {
        self.hang_up(world);
        self.count += 1;
        let (attempt, generation) = (self.count, self.generation);
        let hello = Hello { attempt, channel, generation, ..Hello::default() };
        let to = world.env.shape.replicas_of(self.relay).collect();
        let dial =
            Dial { to, own_key: self.seed.link_key().public(), hello: codec::encode(&hello) };
        self.heard.borrow_mut().clear();
        self.connection = Some(world.env.dial(self.party, dial));
    }

    #[track_caller]
    pub fn connect(&mut self, world: &mut World, channel: Option<&Channel>) {
        self.dial(world, channel.map(|it| (it.terms().tag(), it.state().number)));
        self.expect(world, |it| matches!(it, ToPhone::Welcome(_)));
        self.say(world, ToRelay::Ready);
    }

    pub fn hang_up(&mut self, world: &mut World) {
        self.connection.take().into_iter().for_each(|it| world.env.close(it));
    }

    pub fn say(&self, world: &mut World, message: ToRelay) {
        self.say_all(world, &[message]);
    }

    pub fn say_all(&self, world: &mut World, messages: &[ToRelay]) {
        let bytes = messages.iter().flat_map(codec::encode).collect();
        world.env.inject(self.connection.expect("it has dialled"), bytes);
    }

    /// Takes the first such message, if one comes in time.
    pub fn hear(
        &self,
        world: &mut World,
        limit_ms: u64,
        test: impl Fn(&ToPhone) -> bool,
    ) -> Option<ToPhone> {
        let place = || self.heard.borrow().iter().position(&test);
        let place = world.run_until(limit_ms, |_| place().is_some()).then(place)??;
        Some(self.heard.borrow_mut().remove(place))
    }

    #[track_caller]
    pub fn expect(&self, world: &mut World, test: impl Fn(&ToPhone) -> bool) -> ToPhone {
        let heard = self.hear(world, 10_000, test);
        heard.unwrap_or_else(|| panic!("the set-up failed: it heard {:?}", self.heard.borrow()))
    }

    /// Has the relay sign a funding, and keeps it back. `None` if the relay refuses.
    pub fn ask_for_channel(
        &mut self,
        world: &mut World,
        balance: Amount,
        room: Amount,
    ) -> Option<(Channel, Transaction)> {
        let key = self.seed.coin_key();
        let coins = world.ledger().coins(&key.public()).into_iter().filter(|_| balance > 0);
        let coins = coins.map(|coin| (coin.outpoint, coin.amount, key.clone())).collect();
        let stake = Stake::new(ChannelKeys::new(self.fresh()), balance, coins, key.public());
        self.negotiate(world, stake, room, None)
    }

    /// The same for a splice that changes nothing.
    pub fn ask_for_splice(&mut self, world: &mut World, old: &Channel) -> (Channel, Transaction) {
        self.try_splice(world, old).expect("the relay has funds for a splice")
    }

    /// `None` if the relay refuses.
    pub fn try_splice(
        &mut self,
        world: &mut World,
        old: &Channel,
    ) -> Option<(Channel, Transaction)> {
        self.say(world, ToRelay::WantSplice);
        self.expect(world, |it| *it == ToPhone::Invitation);
        let (keys, change) = (ChannelKeys::new(self.fresh()), self.seed.coin_key().public());
        let stake = Stake::new(keys, old.state().balances.guest, Vec::new(), change);
        self.negotiate(world, stake, 0, Some(old))
    }

    /// Takes a new coin in, as if a close with holds had paid it out.
    pub fn try_free_deposit(
        &mut self,
        world: &mut World,
        old: &Channel,
    ) -> Option<(Channel, Transaction)> {
        let key = self.seed.coin_key();
        let coin = world.env.chain.ledger.faucet(&[(key.public(), 5000)]).unwrap()[0];
        let (balance, change) = (old.state().balances.guest + coin.amount, key.public());
        let coins = vec![(coin.outpoint, coin.amount, key)];
        let stake = Stake::new(ChannelKeys::new(self.fresh()), balance, coins, change);
        self.say(world, ToRelay::WantSplice);
        self.expect(world, |it| *it == ToPhone::Invitation);
        self.negotiate(world, stake, 0, Some(old))
    }

    fn negotiate(
        &mut self,
        world: &mut World,
        stake: Stake,
        host_balance: Amount,
        old: Option<&Channel>,
    ) -> Option<(Channel, Transaction)> {
        let (kind, guest) = (ChannelKind::Phone, stake.contribution.clone());
        let request = Open::Request { kind, guest, host_balance, splice_fee: old.map(|_| 0) };
        let (uploader, index) = (self.seed.link_key().public(), self.count as u32);
        self.say(world, ToRelay::Request { request: request.into(), uploader, index });
        let is_answer = |it: &ToPhone| matches!(it, ToPhone::Open(_) | ToPhone::OpenRefused(_));
        let ToPhone::Open(accept) = self.expect(world, is_answer) else { return None };
        let penalty_window = world.env.shape.penalty_window;
        let basis = Basis { kind, penalty_window, splice: old.map(|old| (old, 0)) };
        let (draft, commit) = Draft::commit(basis, stake, *accept).unwrap();
        self.say(world, ToRelay::Open(commit.into()));
        let ToPhone::Open(fund) = self.expect(world, is_answer) else { return None };
        let (funded, tx) = draft.sign(*fund).unwrap();
        Some((funded.channel, tx))
    }

    /// Opens a channel by the rules, and stays connected.
    pub fn open(&mut self, world: &mut World, balance: Amount, room: Amount) -> Option<Channel> {
        if balance > 0 {
            world.env.chain.ledger.faucet(&[(self.seed.coin_key().public(), balance)]).unwrap();
            world.run_to_height(world.height() + 1);
        }
        self.connect(world, None);
        let (channel, funding) = self.ask_for_channel(world, balance, room)?;
        world.env.chain.ledger.submit(funding).unwrap();
        world.run_to_height(world.height() + 2);
        Some(channel)
    }

    /// A sound offer for the simulator's phone `payee`.
    pub fn offer(&mut self, world: &World, payee: usize, amount: Amount, expiry: Height) -> Offer {
        let (shape, directory) = (&world.env.shape, &world.env.directory);
        let payee_relay = RelayId(shape.relay_of(payee));
        let payee = Invoice::new(directory, payee_relay, &shape.seed_of(Party::Phone(payee))).payee;
        let ephemeral = DhKey::new(self.fresh());
        let secret = PaymentSecret::for_payer(&ephemeral, &payee).unwrap();
        let face = Face { hash: secret.preimage().hash(), amount, expiry };
        let note = Note::new(RefundToken([1; 32]).hash(), String::new());
        let relay_key = &directory.relay(payee_relay).unwrap().link_key;
        let to = (relay_key, &payee.phone, &payee.identity_key);
        let (notice, spare) = Notice::seal(&ephemeral, &secret, to, &face, &note).unwrap();
        Offer {
            face,
            fee: directory.relay(RelayId(self.relay)).unwrap().fee.on(amount),
            release_hash: secret.release_token().hash(),
            payee_relay,
            notice,
            spare,
            bucket: (Bucket::of(&payee.identity_key, payee_relay), 0),
            label: Vec::new(),
        }
    }

    /// Signs whatever the relay proposes next, to the end.
    #[track_caller]
    pub fn update(&self, world: &mut World, channel: &mut Channel) {
        let next = channel.state().number + 1;
        while channel.state().number < next {
            let is_step = |it: &ToPhone| matches!(it, ToPhone::Step(_) | ToPhone::Draft(_));
            let (ToPhone::Step(step) | ToPhone::Draft(step)) = self.expect(world, is_step) else {
                unreachable!()
            };
            if let Some(reply) = channel.receive(*step, |_| Ok(())).unwrap().reply {
                self.say(world, ToRelay::Step(reply.into()));
            }
        }
    }

    /// Until the holds are saved.
    #[track_caller]
    pub fn pay(&self, world: &mut World, channel: &mut Channel, offers: Vec<Offer>) {
        let offers: Vec<_> = offers.into_iter().map(|it| ToRelay::Offer(it.into())).collect();
        self.say_all(world, &offers);
        self.update(world, channel);
        self.expect(world, |it| matches!(it, ToPhone::Saved(_)));
    }
}
