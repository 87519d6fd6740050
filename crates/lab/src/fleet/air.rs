//! All that lies between wallets and real sockets: coverage, delay, bandwidth and loss.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::iter::zip;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bitcoin::Transaction;
use tallyfern_chain::ChainClient;
use tallyfern_net::datagram::{
    Experience, Haste, MAX_FIRST_HELLO_BYTES, Outlook, WINDOW_BYTES, first_answer_bytes,
    first_hello_bytes,
};
use tallyfern_net::{ConnectionId, Dial, Event, Limits, Switchboard};
use tallyfern_wallet::phone::ask_chain;
use tallyfern_wallet::{ChainAnswer, ChainQuery, Input, LinkId, Output};
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::crypto::DhPublic;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::Tally;
use super::gateway::ask_together;
use super::packets::{Device, Ending, PipeId};
use super::radio::{Coverage, Lane};
use super::window::{Savings, Window};
use crate::script::{Links, Phone};

const OUTPOINT_BYTES: usize = 36;

/// One unbroken stretch of one wallet's coverage. What belongs to an earlier one is lost.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Stay(Phone, u64);

type LinkKey = (Stay, LinkId);

struct Radio {
    stay: Stay,
    coverage: Coverage,
    /// On links of packets.
    pipe: Option<PipeId>,
    /// On links of frames the phones share one, and the lab adds what connecting would cost.
    own_chain: Option<ChainClient>,
    up: Lane,
    down: Lane,
    /// Those that the wallet has not closed, nor heard the end of.
    links: Vec<RadioLink>,
    reached_chain: bool,
    /// When each input that is on its way arrives.
    arrivals: VecDeque<Instant>,
    poll_at: Option<Instant>,
}

struct RadioLink {
    id: LinkId,
    peer: DhPublic,
    /// Frames that wait for the handshake's answer. `None` once the phone has it.
    waiting: Option<Vec<Vec<u8>>>,
    up: Window,
    down: Window,
    /// The replica that has answered.
    server: Option<SocketAddr>,
    sent_bytes: usize,
}

/// The far end of a link: what the server sees.
#[derive(Default)]
struct Socket {
    connection: Option<ConnectionId>,
    answered: bool,
    close_when_answered: bool,
}

enum Step {
    /// With its long hello, and the round trip that the wallet remembers.
    Dial(LinkKey, Box<Dial>, Option<Vec<u8>>, Outlook),
    Send(LinkKey, Vec<u8>, Haste),
    Close(LinkKey),
    /// As `Close`, but a hello that is under way reaches the server first.
    Fade(LinkKey),
    Ask(Stay, ChainQuery),
    AskGathered,
    Arrive(Stay, Input),
    Poll(Stay),
}

/// What reaches a phone. With no input, it is only time to poll the wallet.
pub(super) struct Arrival {
    pub phone: Phone,
    pub input: Option<Input>,
    /// It used up `cut_after`: the wallet takes it in, but its answer is lost.
    pub is_last: bool,
}

pub(super) struct Air {
    pub switchboard: Switchboard,
    events: mpsc::Receiver<Event>,
    device: Option<Device>,
    chain_address: String,
    chain: ChainClient,
    queries: JoinSet<Vec<(Stay, Option<ChainAnswer>)>>,
    /// Questions to the chain wait this long for others, in the set-up.
    gathering: Duration,
    gathered: Vec<(Stay, ChainQuery)>,
    radios: HashMap<Phone, Radio>,
    savings: Savings,
    sockets: HashMap<LinkKey, Socket>,
    owners: HashMap<ConnectionId, LinkKey>,
    steps: BTreeMap<(Instant, u64), Step>,
    last_number: u64,
}

impl Radio {
    /// Counts a frame, and says whether it was the last of the coverage.
    fn count_frame(&mut self) -> bool {
        let Some(left) = &mut self.coverage.cut_after else { return false };
        *left = left.saturating_sub(1);
        *left == 0
    }

    fn link(&mut self, id: LinkId) -> Option<&mut RadioLink> {
        self.links.iter_mut().find(|link| link.id == id)
    }
}

impl Air {
    pub fn new(chain_address: &str, device: Option<Device>) -> Self {
        let (switchboard, events) = Switchboard::new();
        let (radios, savings, sockets, owners, steps, gathered) = Default::default();
        let (chain, queries, last_number) = (ChainClient::new(chain_address), JoinSet::new(), 0);
        Self {
            switchboard,
            events,
            device,
            chain_address: chain_address.into(),
            chain,
            queries,
            gathering: Duration::ZERO,
            gathered,
            radios,
            savings,
            sockets,
            owners,
            steps,
            last_number,
        }
    }

    /// With no time, each phone asks the chain by itself, and at once.
    pub fn gather_questions_for(&mut self, time: Duration) {
        self.gathering = time;
    }

    pub fn covers(&self, phone: Phone) -> bool {
        self.radios.contains_key(&phone)
    }

    pub fn blocks_udp(&self, phone: Phone) -> bool {
        self.radios.get(&phone).is_some_and(|it| !it.coverage.link.udp)
    }

    pub fn covered(&self) -> impl ExactSizeIterator<Item = Phone> {
        self.radios.keys().copied()
    }

    /// Starts the phone's coverage, or changes what it has.
    pub fn cover(&mut self, phone: Phone, coverage: Coverage) {
        if let Some(radio) = self.radios.get_mut(&phone) {
            radio.coverage = coverage;
            if let (Some(device), Some(pipe)) = (&self.device, radio.pipe) {
                device.change(pipe, coverage.link);
            }
            return;
        }
        let device = self.device.as_ref().filter(|_| coverage.made_of == Links::Packets);
        let pipe = device.map(|device| device.open(phone, coverage.link));
        let own_chain = (coverage.made_of != Links::Frames).then(|| {
            let replicas = self.chain_address.split(',').map(|it| through(pipe, it.into()));
            ChainClient::on_phone(Vec::from_iter(replicas).join(","))
        });
        let (stay, lane) = (Stay(phone, self.next_number()), Lane::new(Instant::now()));
        let (up, down, links, reached_chain, poll_at) = (lane, lane, Vec::new(), false, None);
        let radio = Radio {
            stay,
            coverage,
            pipe,
            own_chain,
            up,
            down,
            links,
            reached_chain,
            arrivals: VecDeque::new(),
            poll_at,
        };
        self.radios.insert(phone, radio);
    }

    fn end_pipe(&self, radio: &Radio, ending: Ending) {
        if let (Some(device), Some(pipe)) = (&self.device, radio.pipe) {
            device.end(pipe, ending);
        }
    }

    /// Adds what has crossed the links.
    pub fn count(&self, tally: &mut Tally) {
        let traffic = self.switchboard.traffic();
        tally.bytes = traffic.sent_bytes + traffic.received_bytes;
        if let Some(device) = &self.device {
            (tally.packets, tally.link_lags_ms) = device.tally();
        }
    }

    /// Ends the coverage at once: frames on their way are lost. Returns what it was.
    pub fn uncover(&mut self, phone: Phone, silent: bool) -> Option<Coverage> {
        let radio = self.radios.remove(&phone)?;
        self.end_pipe(&radio, if silent { Ending::Silent } else { Ending::Reset });
        for link in &radio.links {
            if let Some(server) = link.server {
                self.savings.on_sleep((phone, server), link.sent_bytes, Instant::now());
            }
            match self.forget((radio.stay, link.id)) {
                Some(connection) if silent => self.switchboard.abandon(connection),
                Some(connection) => self.switchboard.close(connection),
                None => {}
            }
        }
        Some(radio.coverage)
    }

    /// False if the phone has no coverage left. A frame that uses up `cut_after` still arrives.
    pub fn transmit(
        &mut self,
        phone: Phone,
        output: Output,
        (outlook, haste): (Outlook, Haste),
    ) -> bool {
        let (Some(radio), now) = (self.radios.get_mut(&phone), Instant::now()) else {
            return false;
        };
        let (stay, coverage) = (radio.stay, radio.coverage);
        let is_frame = matches!(output, Output::Dial { .. } | Output::Send { .. });
        let is_last = is_frame && radio.count_frame();
        match output {
            Output::Dial { link, addresses, own_key, peer_key, hello, long_hello } => {
                let bytes = first_hello_bytes(hello.len(), outlook) * addresses.len()
                    + long_hello.as_ref().map_or(0, Vec::len);
                let (connecting, down) = match hello.len() > MAX_FIRST_HELLO_BYTES {
                    true => (coverage.round_trip(), Window::default()),
                    false => {
                        // A relay vouches for the greeting of a phone that answers its greetings.
                        let answer_bytes =
                            first_answer_bytes(hello.len(), outlook).max(WINDOW_BYTES);
                        (Duration::ZERO, Window::starting_with(answer_bytes))
                    }
                };
                let due = radio.up.carry_frame(&coverage, now, bytes) + connecting;
                let (waiting, up) = (Some(Vec::new()), Window::default());
                radio.links.push(RadioLink {
                    id: link,
                    peer: peer_key,
                    waiting,
                    up,
                    down,
                    server: None,
                    sent_bytes: 0,
                });
                self.sockets.insert((stay, link), Socket::default());
                let addresses = addresses.into_iter().map(|it| through(radio.pipe, it)).collect();
                let dial = Dial { addresses, own_key, peer_key, hello, limits: Limits::phones() };
                self.schedule(due, Step::Dial((stay, link), Box::new(dial), long_hello, outlook));
            }
            Output::Send { link, bytes } => self.send_with(phone, link, bytes, haste),
            Output::Close { link } => {
                radio.links.retain(|open| open.id != link);
                let due = radio.up.carry_frame(&coverage, now, 0);
                self.schedule(due, Step::Close((stay, link)));
            }
            Output::AskChain(query) => {
                let txs = query.broadcast.iter().flatten().map(Transaction::total_size);
                let bytes = txs.sum::<usize>() + OUTPOINT_BYTES * query.outputs.len();
                let connects = !std::mem::replace(&mut radio.reached_chain, true);
                let connecting = coverage.round_trip() * u32::from(connects);
                let due = radio.up.carry_frame(&coverage, now, bytes) + connecting;
                self.schedule(due, Step::Ask(stay, query));
            }
        }
        if is_last && let Some(mut radio) = self.radios.remove(&phone) {
            self.end_pipe(&radio, Ending::Flush);
            let due = radio.up.carry_frame(&coverage, now, 0);
            for link in radio.links {
                let connecting = coverage.round_trip() * u32::from(link.waiting.is_some());
                self.schedule(due + connecting, Step::Fade((stay, link.id)));
            }
        }
        !is_last
    }

    /// The phone's link to the holder of `peer`, if it has one.
    pub fn link_to(&self, phone: Phone, peer: &DhPublic) -> Option<LinkId> {
        let links = &self.radios.get(&phone)?.links;
        links.iter().find(|link| link.peer == *peer).map(|link| link.id)
    }

    /// What the transport has seen of a link.
    pub fn experience(&self, phone: Phone, link: LinkId) -> Option<Experience> {
        let socket = self.sockets.get(&(self.radios.get(&phone)?.stay, link))?;
        self.switchboard.experience(socket.connection?)
    }

    /// Does not count against `cut_after`.
    pub fn send(&mut self, phone: Phone, id: LinkId, bytes: Vec<u8>) {
        self.send_with(phone, id, bytes, Haste::Awaited);
    }

    fn send_with(&mut self, phone: Phone, id: LinkId, bytes: Vec<u8>, haste: Haste) {
        let Some(radio) = self.radios.get_mut(&phone) else { return };
        match radio.links.iter_mut().find(|link| link.id == id) {
            Some(RadioLink { waiting: Some(waiting), .. }) => waiting.push(bytes),
            Some(RadioLink { up, sent_bytes, .. }) => {
                *sent_bytes += bytes.len();
                let due = radio.up.carry_within(up, &radio.coverage, Instant::now(), bytes.len());
                let key = (radio.stay, id);
                self.schedule(due, Step::Send(key, bytes, haste));
            }
            None => {}
        }
    }

    /// Hands a transaction to the chain on behalf of a phone that may have no coverage.
    pub fn publish(&self, tx: Transaction) {
        let chain = self.chain.clone();
        tokio::spawn(async move { chain.broadcast(vec![vec![tx]]).await });
    }

    /// An earlier poll that is due anyway serves as well, as the wallet then asks again.
    pub fn poll_at(&mut self, phone: Phone, due: Instant) {
        let radio = self.radios.get_mut(&phone);
        if let Some(radio) = radio.filter(|radio| radio.poll_at.is_none_or(|at| due < at)) {
            radio.poll_at = Some(due);
            let stay = radio.stay;
            self.schedule(due, Step::Poll(stay));
        }
    }

    /// Whether a further input has reached the phone by now. A script that counts frames gets an answer
    /// to each.
    pub fn has_more_for(&self, phone: Phone, now: Instant) -> bool {
        let radio = self.radios.get(&phone).filter(|it| it.coverage.cut_after.is_none());
        radio.and_then(|it| it.arrivals.front()).is_some_and(|&due| due <= now)
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.steps.first_key_value().map(|((due, _), _)| *due)
    }

    /// Takes the step that is due next, whether or not its time has come.
    pub fn step(&mut self) -> Option<Arrival> {
        let ((due, _), step) = self.steps.pop_first()?;
        match step {
            Step::Dial(key, dial, long_hello, outlook) => {
                let socket = self.sockets.get_mut(&key)?;
                let connection = self.switchboard.dial_with_annex(*dial, long_hello, outlook);
                socket.connection = Some(connection);
                self.owners.insert(connection, key);
            }
            Step::Send(key, bytes, haste) => {
                self.switchboard.send_with(self.sockets.get(&key)?.connection?, bytes, haste);
            }
            Step::Fade(key) if !self.sockets.get(&key)?.answered => {
                self.sockets.get_mut(&key)?.close_when_answered = true;
            }
            Step::Close(key) | Step::Fade(key) => {
                let connection = self.forget(key)?;
                self.switchboard.close(connection);
            }
            Step::Ask(stay, query) => {
                if let Some(chain) = self.radio(stay)?.own_chain.clone() {
                    let answer = async move { vec![(stay, ask_chain(&chain, query).await.ok())] };
                    self.queries.spawn(answer);
                    return None;
                }
                self.gathered.push((stay, query));
                if self.gathering.is_zero() {
                    self.ask_gathered();
                } else if self.gathered.len() == 1 {
                    self.schedule(due + self.gathering, Step::AskGathered);
                }
            }
            Step::AskGathered => self.ask_gathered(),
            Step::Arrive(stay, input) => return self.arrive(stay, input),
            Step::Poll(stay) => {
                self.radio(stay)?.poll_at.take_if(|at| *at == due)?;
                return Some(Arrival { phone: stay.0, input: None, is_last: false });
            }
        }
        None
    }

    fn ask_gathered(&mut self) {
        let (stays, queries): (Vec<_>, _) = self.gathered.drain(..).unzip();
        let chain = self.chain.clone();
        self.queries
            .spawn(async move { zip(stays, ask_together(&chain, queries).await).collect() });
    }

    fn arrive(&mut self, stay: Stay, input: Input) -> Option<Arrival> {
        let (radio, mut is_last) = (self.radio(stay)?, false);
        radio.arrivals.pop_front();
        match input {
            Input::Frame { link, .. } => {
                let waiting = radio.link(link)?.waiting.take();
                is_last = radio.count_frame();
                waiting.into_iter().flatten().for_each(|bytes| self.send(stay.0, link, bytes));
            }
            Input::Closed { link } => {
                radio.link(link)?;
                radio.links.retain(|open| open.id != link);
            }
            _ => {}
        }
        Some(Arrival { phone: stay.0, input: Some(input), is_last })
    }

    /// Waits until servers have sent something, and starts it on its way. Safe to cancel.
    pub async fn receive(&mut self) {
        tokio::select! {
            Some(event) = self.events.recv() => {
                self.take_in(event);
                self.take_in_waiting();
            }
            Some(Ok(answers)) = self.queries.join_next() => {
                for (stay, answer) in answers {
                    let outputs = answer.iter().flat_map(|answer| &answer.outputs);
                    self.send_down(stay, outputs.map(status_bytes).sum(), Input::Chain(answer));
                }
            }
            else => std::future::pending().await,
        }
    }

    fn take_in_waiting(&mut self) {
        while let Ok(event) = self.events.try_recv() {
            self.take_in(event);
        }
    }

    fn take_in(&mut self, event: Event) -> Option<()> {
        match event {
            Event::Frame { connection, bytes } => {
                let key @ (stay, link) = *self.owners.get(&connection)?;
                let socket = self.sockets.get_mut(&key)?;
                let is_first = !std::mem::replace(&mut socket.answered, true);
                if socket.close_when_answered {
                    self.schedule(Instant::now(), Step::Close(key));
                }
                if is_first {
                    self.note_server(key, connection);
                }
                self.send_down(stay, bytes.len(), Input::Frame { link, bytes })
            }
            Event::Closed { connection, .. } => {
                let key @ (stay, link) = *self.owners.get(&connection)?;
                self.forget(key);
                self.send_down(stay, 0, Input::Closed { link })
            }
            Event::Accepted { .. } | Event::Dialled { .. } => None,
        }
    }

    fn note_server(&mut self, (stay, id): LinkKey, connection: ConnectionId) -> Option<()> {
        let server = self.switchboard.address(connection)?;
        let saved_bytes = self.savings.take((stay.0, server), Instant::now());
        let link = self.radio(stay)?.link(id)?;
        link.server = Some(server);
        link.down.add_to_first_flight(saved_bytes);
        Some(())
    }

    fn send_down(&mut self, stay: Stay, bytes: usize, input: Input) -> Option<()> {
        let (Radio { coverage, down, links, arrivals, .. }, now) =
            (self.radio(stay)?, Instant::now());
        let due = match input {
            Input::Frame { link, .. } => {
                let link = links.iter_mut().find(|open| open.id == link)?;
                down.carry_within(&mut link.down, coverage, now, bytes)
            }
            _ => down.carry_frame(coverage, now, bytes),
        };
        arrivals.push_back(due);
        self.schedule(due, Step::Arrive(stay, input));
        Some(())
    }

    fn radio(&mut self, stay: Stay) -> Option<&mut Radio> {
        self.radios.get_mut(&stay.0).filter(|radio| radio.stay == stay)
    }

    fn forget(&mut self, key: LinkKey) -> Option<ConnectionId> {
        let connection = self.sockets.remove(&key)?.connection?;
        self.owners.remove(&connection);
        Some(connection)
    }

    fn schedule(&mut self, due: Instant, step: Step) {
        let number = self.next_number();
        self.steps.insert((due, number), step);
    }

    fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }
}

/// The address at which a phone behind `pipe` finds the server at `address`.
fn through(pipe: Option<PipeId>, address: String) -> String {
    let Some(pipe) = pipe else { return address };
    let server: SocketAddr = address.parse().expect("on one machine, hosts have no names");
    SocketAddr::from((pipe.servers(), server.port())).to_string()
}

fn status_bytes(status: &OutputStatus) -> usize {
    if let OutputStatus::Spent(spend) = status { spend.tx.total_size() } else { 16 }
}
