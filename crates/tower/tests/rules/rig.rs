//! Drives a group of towers in one thread, with no clock, socket or disk.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bitcoin::Transaction;
use tallyfern_chain::{ChainEvent, Rejection};
use tallyfern_net::{CloseCause, ConnectionId, Event, LinkId};
use tallyfern_simchain::Ledger;
use tallyfern_tower::{
    ChainAnswer, ChainRequest, FromMate, Input, MemoryStore, Output, Quotas, Round, Settings,
    Store, Survey, Tower, Writes,
};
use tallyfern_wire::channel::ChannelKind;
use tallyfern_wire::crypto::{DhPublic, Secret};
use tallyfern_wire::directory::Directory;
use tallyfern_wire::envelope::{Finding, Record};
use tallyfern_wire::secrets::LinkKeys;
use tallyfern_wire::tower::{FromTower, Greeting};
use tallyfern_wire::{Amount, Height, TowerId, codec, frame};

use crate::support::network::{directory, seed};
use crate::support::phone::{Channel, Question, grant};

pub const WINDOW: u16 = 150;
pub const BURY_BLOCKS: Height = 200;
pub const RELAY: ConnectionId = ConnectionId(0);

type Lie = Box<dyn Fn(&mut FromMate)>;
type Veto = Box<dyn Fn(&Transaction) -> Result<(), Rejection>>;

pub struct Node {
    pub store: MemoryStore,
    pub tower: Option<Tower<MemoryStore>>,
    /// While set, a write waits in `unwritten`.
    pub slow_disk: bool,
    pub unwritten: Option<Arc<Writes>>,
    pub answers: Vec<FromTower>,
}

pub struct Rig {
    pub ledger: Ledger,
    pub nodes: Vec<Node>,
    pub quotas: Quotas,
    /// For towers that start from now on.
    /// Likewise. It may put them into groups of their own.
    pub regroup: fn(&mut Directory),
    /// Likewise, from a tower's seed.
    pub link_keys: fn(Secret) -> LinkKeys,
    pub now_ms: u64,
    /// Of the channels that it opens.
    pub kind: ChannelKind,
    /// Every transaction that a tower has offered.
    pub offers: Vec<(Transaction, Result<(), Rejection>)>,
    /// Stands for a rule of the chain that the ledger lacks.
    pub veto: Veto,
    /// The chain answers no more of the towers' requests until the next block.
    pub requests_a_block: usize,
    requests_answered: usize,
    unanswered: VecDeque<(usize, Round, ChainRequest)>,
    pub closed: Vec<ConnectionId>,
    pub bytes_between_towers: usize,
    /// Changes what tower 0 answers its mates.
    pub liar: Option<Lie>,
    /// From each end of a link between towers to the tower at the other.
    links: BTreeMap<(usize, ConnectionId), usize>,
    dialled_to_first: BTreeSet<ConnectionId>,
    next_connection: u64,
    channels: usize,
}

impl Rig {
    pub fn new(towers: usize) -> Self {
        Self::with_quotas(towers, Quotas::UNLIMITED)
    }

    pub fn with_quotas(towers: usize, quotas: Quotas) -> Self {
        let node = |_| Node {
            store: MemoryStore::default(),
            tower: None,
            slow_disk: false,
            unwritten: None,
            answers: Vec::new(),
        };
        let mut rig = Self {
            ledger: Ledger::default(),
            nodes: (0..towers).map(node).collect(),
            quotas,
            regroup: |_| {},
            link_keys: LinkKeys::from,
            now_ms: 0,
            kind: ChannelKind::Phone,
            offers: Vec::new(),
            veto: Box::new(|_| Ok(())),
            requests_a_block: usize::MAX,
            requests_answered: 0,
            unanswered: VecDeque::new(),
            closed: Vec::new(),
            bytes_between_towers: 0,
            liar: None,
            links: BTreeMap::new(),
            dialled_to_first: BTreeSet::new(),
            next_connection: 100,
            channels: 0,
        };
        (0..towers).for_each(|tower| rig.start(tower));
        rig
    }

    /// Leaves it yet to hear from the chain.
    pub fn boot(&mut self, tower: usize) {
        let settings = self.settings(tower);
        let node = &mut self.nodes[tower];
        node.tower = Some(Tower::open(settings, node.store.clone()).unwrap());
        self.accept(tower, RELAY, seed("relay", 0).link_key().public());
        for other in self.running() {
            for (from, to) in [(tower, other), (other, tower)] {
                if self.settings(from).sources().any(|source| usize::from(source.id.0) == to) {
                    self.link(from, to);
                }
            }
        }
    }

    pub fn settings(&self, tower: usize) -> Settings {
        let mut directory = directory("", &vec![String::new(); self.nodes.len()], WINDOW);
        (self.regroup)(&mut directory);
        let (id, own_seed, quotas) = (TowerId(tower as u16), seed("tower", tower), self.quotas);
        Settings {
            id,
            seed: own_seed,
            link_keys: (self.link_keys)(own_seed),
            directory: Arc::new(directory),
            signed_directory: None,
            quotas,
            bury_blocks: BURY_BLOCKS,
        }
    }

    pub fn start(&mut self, tower: usize) {
        self.boot(tower);
        self.follow();
    }

    pub fn kill(&mut self, tower: usize) {
        (self.nodes[tower].tower, self.nodes[tower].unwritten) = (None, None);
        let cut = self.links.extract_if(.., |&(end, _), other| end == tower || *other == tower);
        for ((end, connection), _) in cut.collect::<Vec<_>>() {
            self.tell(
                end,
                Input::Link(Event::Closed { connection, cause: CloseCause::PeerClosed }),
            );
        }
    }

    pub fn accept(&mut self, tower: usize, connection: ConnectionId, peer: DhPublic) {
        self.tell(tower, Input::Link(Event::Accepted { connection, peer, hello: Vec::new() }));
    }

    fn link(&mut self, from: usize, to: usize) {
        self.next_connection += 1;
        let connection = ConnectionId(self.next_connection);
        self.links.extend([((from, connection), to), ((to, connection), from)]);
        self.dialled_to_first.extend((to == 0).then_some(connection));
        self.accept(to, connection, seed("tower", from).link_key().public());
        self.nodes[from].tower.as_mut().unwrap().name_link(LinkId(to as u64), TowerId(to as u16));
        self.tell(from, Input::Link(Event::Dialled { link: LinkId(to as u64), connection }));
    }

    fn running(&self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&tower| self.nodes[tower].tower.is_some()).collect()
    }

    pub fn tell(&mut self, tower: usize, input: Input) {
        if let Some(tower) = &mut self.nodes[tower].tower {
            tower.handle(self.now_ms, input).unwrap();
        }
    }

    /// Gives a tower the blocks that it lacks, but no word that they end at the tip.
    pub fn read_blocks(&mut self, tower: usize) {
        let cursor = self.nodes[tower].tower.as_ref().unwrap().cursor();
        let events = self.ledger.events_after(cursor);
        for event in events.filter(|it| !matches!(it, ChainEvent::AtTip { .. })).collect::<Vec<_>>()
        {
            self.tell(tower, Input::Chain(event));
        }
    }

    pub fn follow(&mut self) {
        for tower in self.running() {
            self.read_blocks(tower);
            self.tell(tower, Input::Chain(ChainEvent::AtTip { height: self.ledger.height() }));
        }
        self.settle();
    }

    /// A second passes for each block.
    pub fn mine(&mut self, blocks: Height) {
        for _ in 0..blocks {
            self.ledger.mine(1);
            self.now_ms += 1000;
            self.requests_answered = 0;
            self.follow();
        }
    }

    /// Runs until no tower has anything left to do.
    pub fn settle(&mut self) {
        let mut busy = true;
        while std::mem::take(&mut busy) {
            busy |= self.answer_requests();
            for index in self.running() {
                let tower = self.nodes[index].tower.as_mut().unwrap();
                busy |= tower.step(self.now_ms).unwrap();
                for output in tower.take_outputs() {
                    busy = true;
                    self.carry_out(index, output);
                }
                if !self.nodes[index].slow_disk {
                    busy |= self.finish_write(index);
                }
            }
        }
    }

    pub fn finish_write(&mut self, tower: usize) -> bool {
        let Some(writes) = self.nodes[tower].unwritten.take() else { return false };
        self.nodes[tower].store.write(&writes).unwrap();
        self.tell(tower, Input::Written);
        true
    }

    fn carry_out(&mut self, tower: usize, output: Output) {
        match output {
            Output::Send(connection, mut bytes) => match self.links.get(&(tower, connection)) {
                Some(&mate) => {
                    let is_answer = tower == 0 && self.dialled_to_first.contains(&connection);
                    if let Some(lie) = self.liar.as_ref().filter(|_| is_answer && !bytes.is_empty())
                    {
                        let mut answer = codec::decode(&bytes).unwrap();
                        lie(&mut answer);
                        bytes = codec::encode(&answer);
                    }
                    self.bytes_between_towers += bytes.len();
                    self.tell(mate, Input::Link(Event::Frame { connection, bytes }));
                }
                None if codec::decode::<Greeting>(&bytes).is_ok() => {}
                None => {
                    self.nodes[tower].answers.extend(frame::messages::<FromTower>(&bytes).unwrap())
                }
            },
            Output::Close(connection) => self.closed.push(connection),
            Output::Write(writes) => self.nodes[tower].unwritten = Some(writes),
            Output::AskChain(round, request) => {
                self.unanswered.push_back((tower, round, request));
                self.answer_requests();
            }
        }
    }

    fn answer_requests(&mut self) -> bool {
        let before = self.requests_answered;
        while self.requests_answered < self.requests_a_block
            && let Some((tower, round, request)) = self.unanswered.pop_front()
        {
            self.requests_answered += 1;
            let answer = self.ask_ledger(request);
            self.tell(tower, Input::ChainAnswer(round, answer));
        }
        self.requests_answered > before
    }

    fn ask_ledger(&mut self, request: ChainRequest) -> ChainAnswer {
        match request {
            ChainRequest::Survey { outpoints, coins_of } => ChainAnswer::Survey(Survey {
                statuses: outpoints.into_iter().map(|it| self.ledger.output(it)).collect(),
                fee_rate: self.ledger.fee_rate(),
                coins: coins_of.map(|key| self.ledger.coins(&key)),
            }),
            ChainRequest::OldSpends(through, tags) => self
                .ledger
                .old_spends(through, &tags)
                .map_or(ChainAnswer::Failed, ChainAnswer::OldSpends),
            ChainRequest::Broadcast(txs) => {
                let submit = |tx| (self.veto)(tx).and_then(|()| self.ledger.submit(tx.clone()));
                let results: Vec<_> = txs.iter().map(submit).collect();
                self.offers.extend(txs.into_iter().zip(results.clone()));
                ChainAnswer::Broadcast(results)
            }
        }
    }

    pub fn send(&mut self, tower: usize, question: &Question) {
        let bytes = codec::encode(&question.message);
        self.tell(tower, Input::Link(Event::Frame { connection: RELAY, bytes }));
        self.settle();
    }

    /// What a tower sends now on a link that the test holds the other end of.
    pub fn overhear(&mut self, tower: usize, link: ConnectionId) -> Vec<Vec<u8>> {
        let mut frames = Vec::new();
        for _ in 0..2 {
            for output in self.nodes[tower].tower.as_mut().unwrap().take_outputs() {
                match output {
                    Output::Send(to, bytes) if to == link => frames.push(bytes),
                    output => self.carry_out(tower, output),
                }
            }
            if !self.nodes[tower].slow_disk {
                self.finish_write(tower);
            }
        }
        frames.retain(|frame| !frame.is_empty());
        frames
    }

    pub fn answer(&mut self, tower: usize, question: &Question) -> Option<Finding> {
        self.nodes[tower].answers.pop().map(|answer| question.finding(&answer))
    }

    pub fn ask(&mut self, tower: usize, question: &Question) -> Finding {
        self.send(tower, question);
        self.answer(tower, question).expect("the tower answers")
    }

    pub fn upload(&mut self, tower: usize, channel: &Channel, records: &[Record]) -> Finding {
        self.ask(tower, &channel.uploader(tower).upload(records))
    }

    /// Uploads to every running tower.
    pub fn cover(&mut self, channel: &Channel, records: &[Record]) {
        for tower in self.running() {
            assert_eq!(self.upload(tower, channel, records), Finding::Good);
        }
    }

    pub fn open_channel(&mut self) -> Channel {
        self.channels += 1;
        let coin = self.ledger.faucet(&[grant(self.kind)]).unwrap()[0];
        let (channel, funding) = Channel::open(self.kind, self.channels, coin, WINDOW);
        self.ledger.force(funding).unwrap();
        channel
    }

    pub fn publish(&mut self, commitment: Transaction) {
        self.ledger.force(commitment).unwrap();
        self.mine(1);
    }

    pub fn phone_money(&self, channel: &Channel) -> Amount {
        self.ledger.coins(&channel.phone_key()).iter().map(|coin| coin.amount).sum()
    }

    /// The phone has the whole channel, less fees.
    pub fn is_avenged(&self, channel: &Channel) -> bool {
        self.phone_money(channel) > crate::support::phone::BALANCES
    }

    pub fn records(&self, tower: usize) -> u64 {
        self.nodes[tower].tower.as_ref().unwrap().stats().records
    }

    pub fn disk_holds(&self, tower: usize, bytes: &[u8]) -> bool {
        let holds = |value: &Vec<u8>| value.windows(bytes.len()).any(|window| window == bytes);
        self.nodes[tower].store.contents().values().any(holds)
    }
}
