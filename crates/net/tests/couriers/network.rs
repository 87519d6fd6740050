//! Two couriers and what lies between them, in simulated time. Every step checks the rules that
//! must always hold.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::BytesMut;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyfern_net::datagram::{
    CleanRun, Courier, Experience, Hello, MAX_DATAGRAM_BYTES, Outlook, Packet, Sealed, Tail, Way,
};
use tallyfern_wire::codec;

pub const PHONE: usize = 0;
pub const SERVER: usize = 1;
const HELLO_BYTES: usize = 800;
const UNPADDED_HELLO_BYTES: usize = 300;
const LONE_BIT: u16 = 1 << 13;
const FADE: Duration = Duration::from_millis(200);
const IP_BYTES: usize = 28;

pub fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

pub fn address(number: u16) -> SocketAddr {
    ([192, 0, 2, 1], number).into()
}

#[derive(Clone, Copy)]
pub struct Weather {
    pub round_trip: Duration,
    /// Each is a share of the datagrams in each direction.
    pub loss: f64,
    pub doubled: f64,
    pub has_fades: bool,
    /// Each datagram takes up to this much longer, so they overtake.
    pub jitter: Duration,
    pub per_byte: Duration,
    /// A datagram that finds more than this waiting for the link is lost.
    pub queue_bytes: u32,
    pub max_bytes: usize,
    pub has_tcp: bool,
    /// What the port has seen of its other callers, and whether the phone's hello lets it say so.
    pub has_clean_neighbours: bool,
    pub knows_lone: bool,
    /// What the phone expects, rightly or not.
    pub trusts_datagrams: bool,
}

pub const FAIR: Weather = Weather {
    round_trip: Duration::from_millis(300),
    loss: 0.0,
    doubled: 0.0,
    has_fades: false,
    jitter: Duration::ZERO,
    per_byte: Duration::ZERO,
    queue_bytes: u32::MAX,
    max_bytes: MAX_DATAGRAM_BYTES,
    has_tcp: true,
    has_clean_neighbours: false,
    knows_lone: true,
    trusts_datagrams: false,
};

#[derive(Clone)]
pub struct Flying {
    pub to: usize,
    /// A datagram's way has the phone's address, in either direction.
    pub way: Way,
    pub number: u32,
    pub packet: Packet,
    pub bytes: usize,
}

enum Step {
    Arrive(Flying),
    /// The phone sends it again, unless it has had an answer.
    HelloIsDue,
    HelloArrives(SocketAddr),
    PipeOpens,
}

pub struct End {
    pub courier: Courier,
    pub written: Vec<u8>,
    pub read: BytesMut,
    next_number: u32,
    busy_until: Duration,
    has_pipe: bool,
}

pub struct Network {
    pub now: Duration,
    pub weather: Weather,
    pub ends: [End; 2],
    /// What goes to any other is lost.
    pub phone_address: SocketAddr,
    pub sent: Vec<Flying>,
    steps: BTreeMap<(Duration, usize), Step>,
    step_count: usize,
    is_answered: bool,
    is_dialling: bool,
    /// For each address: three times what the server has had from it, less what it has sent there.
    credit: HashMap<SocketAddr, usize>,
    seed: u64,
    random: ChaCha8Rng,
}

impl Network {
    /// The hello has just reached the server.
    pub fn new(weather: Weather, seed: u64) -> Self {
        Self::after(CleanRun::default(), weather, seed)
    }

    /// The same, for a phone whose last connection has ended with this run.
    pub fn after(clean_run: CleanRun, weather: Weather, seed: u64) -> Self {
        let end = |courier| {
            let (written, read, next_number, busy_until, has_pipe) = Default::default();
            End { courier, written, read, next_number, busy_until, has_pipe }
        };
        let (round_trip, experience) = (weather.round_trip, Experience { clean_run, kbit_s: 0 });
        let trusts_datagrams = weather.trusts_datagrams;
        let outlook = Outlook { round_trip, experience, trusts_datagrams, ..Outlook::default() };
        let field = round_trip.as_millis() as u16 | if weather.knows_lone { LONE_BIT } else { 0 };
        let ends =
            [Courier::dialler(address(1), outlook), Courier::answering(field, clean_run.is_long())];
        let (sent, steps, step_count, is_dialling, credit) = Default::default();
        let mut network = Self {
            now: round_trip / 2,
            weather,
            ends: ends.map(end),
            phone_address: address(2),
            sent,
            steps,
            step_count,
            is_answered: false,
            is_dialling,
            credit,
            seed,
            random: ChaCha8Rng::seed_from_u64(seed),
        };
        network.hello_from(address(2), HELLO_BYTES);
        if round_trip == FAIR.round_trip {
            network.schedule(round_trip / 2 + ms(100), Step::HelloArrives(address(2)));
        }
        network.schedule(round_trip * 4 / 3 + weather.per_byte * 3000, Step::HelloIsDue);
        network
    }

    pub fn hello_from(&mut self, from: SocketAddr, bytes: usize) {
        let (message, padding_bytes) = (&[0; 96], bytes - 96 - Hello::OVERHEAD_BYTES);
        let stamp = (self.now - self.weather.round_trip / 2).as_millis() as u16;
        let hello = Hello {
            stamp,
            round_trip_ms: 0,
            mark: 0,
            is_clean: false,
            kbit_s: 0,
            message,
            tail: Tail::Padding(padding_bytes),
        };
        *self.credit.entry(from).or_default() += 3 * bytes;
        self.ends[SERVER].courier.on_hello(self.now, from, &hello);
        self.send_due(SERVER);
    }

    pub fn vouched_hello_from(&mut self, new_address: SocketAddr, vouched_bytes: usize) {
        self.ends[SERVER].courier.vouch(vouched_bytes);
        self.credit.insert(new_address, vouched_bytes);
        self.phone_address = new_address;
        self.hello_from(new_address, HELLO_BYTES);
    }

    pub fn write(&mut self, end: usize, bytes: usize) {
        self.push(end, bytes);
        self.send_due(end);
    }

    /// Nobody waits for these, or for any before them.
    pub fn write_unhurried(&mut self, end: usize, bytes: usize) {
        self.push(end, bytes);
        self.ends[end].courier.await_only(0);
        self.send_due(end);
    }

    fn push(&mut self, end: usize, bytes: usize) {
        let mut data = vec![0; bytes];
        self.random.fill(&mut data[..]);
        self.ends[end].written.extend(&data);
        self.ends[end].courier.push(data[..].into());
    }

    pub fn close(&mut self, end: usize) {
        self.ends[end].courier.close(self.now);
        self.send_due(end);
    }

    pub fn has_all(&self, end: usize) -> bool {
        self.ends[end].read.len() == self.ends[1 - end].written.len()
    }

    /// Writes, and waits until the other end has it.
    pub fn say(&mut self, end: usize, bytes: usize) {
        self.write(end, bytes);
        self.run_until(|it| it.has_all(1 - end));
    }

    pub fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let limit = self.now + ms(3_600_000);
        while !is_done(self) {
            assert!(self.step(limit), "it is stuck, with seed {}", self.seed);
        }
    }

    pub fn run_for(&mut self, time: Duration) {
        let until = self.now + time;
        while self.step(until) {}
        self.now = until;
    }

    pub fn is_quiet(&self) -> bool {
        self.next_event().is_none()
    }

    pub fn ip_bytes(&self) -> usize {
        self.sent.iter().map(|it| it.bytes + IP_BYTES).sum()
    }

    /// Of the stream, counting each repeat.
    pub fn data_bytes(&self, is_counted: impl Fn(&Flying) -> bool) -> usize {
        self.sent.iter().filter(|it| is_counted(it)).map(|it| it.packet.data.len()).sum()
    }

    fn next_event(&self) -> Option<Duration> {
        let timers = self.ends.iter().filter_map(|end| end.courier.next_due());
        timers.chain(self.steps.keys().next().map(|key| key.0)).min()
    }

    fn step(&mut self, limit: Duration) -> bool {
        let Some(at) = self.next_event().filter(|&at| at <= limit) else { return false };
        self.now = at;
        match self.steps.first_entry().filter(|it| it.key().0 <= at).map(|it| it.remove()) {
            Some(Step::Arrive(flying)) => self.arrive(&flying),
            Some(Step::HelloIsDue) if self.is_answered => {}
            Some(Step::HelloIsDue) => {
                let arrives = Step::HelloArrives(self.phone_address);
                self.schedule(at + self.weather.round_trip / 2, arrives);
                self.schedule(at + at.min(ms(8000)), Step::HelloIsDue);
            }
            Some(Step::HelloArrives(_)) if self.random.random_bool(self.weather.loss) => {}
            Some(Step::HelloArrives(from)) => self.hello_from(from, UNPADDED_HELLO_BYTES),
            Some(Step::PipeOpens) => self.join_pipe(PHONE),
            None => {}
        }
        [PHONE, SERVER].into_iter().for_each(|end| self.send_due(end));
        true
    }

    fn join_pipe(&mut self, end: usize) {
        if !std::mem::replace(&mut self.ends[end].has_pipe, true) {
            self.ends[end].courier.join_pipe(0);
        }
    }

    pub fn arrive(&mut self, &Flying { to, mut way, number, ref packet, bytes }: &Flying) {
        match way {
            Way::Pipe => self.join_pipe(to),
            Way::Datagram(at) if to == PHONE && at != self.phone_address => return,
            Way::Datagram(_) if to == PHONE => way = Way::Datagram(address(1)),
            Way::Datagram(from) => *self.credit.entry(from).or_default() += 3 * bytes,
        }
        self.is_answered |= to == PHONE;
        let [phone, server] = &mut self.ends;
        let (end, other) = if to == PHONE { (phone, server) } else { (server, phone) };
        let before = end.read.len();
        end.courier.on_packet(self.now, way, number, packet, &mut end.read).unwrap();
        assert_eq!(end.read[before..], other.written[before..end.read.len()]);
        assert!(!end.courier.peer_has_closed() || end.read.len() == other.written.len());
    }

    fn send_due(&mut self, from: usize) {
        self.ends[SERVER].courier.set_clean_neighbours(self.weather.has_clean_neighbours);
        loop {
            let end = &mut self.ends[from];
            let Some((mut way, packet)) = end.courier.next_packet(self.now, true) else { break };
            let welcome_bytes = usize::from(end.courier.is_welcoming()) * Sealed::WELCOME_BYTES;
            let bytes = Sealed::OVERHEAD_BYTES + welcome_bytes + codec::encode(&packet).len();
            assert!(bytes <= MAX_DATAGRAM_BYTES);
            match &mut way {
                Way::Datagram(at) if from == PHONE => *at = self.phone_address,
                Way::Datagram(at) if packet.challenge.is_some() || *at != self.phone_address => {
                    let credit = self.credit.entry(*at).or_default();
                    let was_phones = packet.challenge.is_none()
                        && self
                            .sent
                            .iter()
                            .any(|it| it.to == SERVER && it.way == Way::Datagram(*at));
                    assert!(
                        was_phones || *credit >= bytes,
                        "it amplifies, with seed {}",
                        self.seed
                    );
                    *credit = credit.saturating_sub(bytes);
                }
                _ => {}
            }
            let number = end.next_number;
            end.next_number += 1;
            self.launch(Flying { to: 1 - from, way, number, packet, bytes });
        }
        let courier = &self.ends[from].courier;
        assert!(courier.next_due().is_none_or(|due| due > self.now), "it spins");
        if from == PHONE && courier.wants_pipe() && self.weather.has_tcp && !self.is_dialling {
            self.is_dialling = true;
            self.schedule(self.now + self.weather.round_trip, Step::PipeOpens);
        }
    }

    fn launch(&mut self, flying: Flying) {
        let Weather { round_trip, loss, doubled, jitter, per_byte, max_bytes, .. } = self.weather;
        let busy_until = &mut self.ends[1 - flying.to].busy_until;
        self.sent.push(flying.clone());
        if flying.way != Way::Pipe
            && *busy_until > self.now + per_byte * self.weather.queue_bytes
            && !per_byte.is_zero()
        {
            return;
        }
        *busy_until = self.now.max(*busy_until) + per_byte * (flying.bytes + IP_BYTES) as u32;
        let at = *busy_until + round_trip / 2;
        if flying.way == Way::Pipe {
            return self.schedule(at, Step::Arrive(flying));
        }
        let slot = (self.now + ms(self.seed * 37)).as_millis() / FADE.as_millis();
        let mut fade =
            ChaCha8Rng::seed_from_u64(self.seed << 32 | (slot as u64) << 1 | flying.to as u64);
        let draw = if self.weather.has_fades { &mut fade } else { &mut self.random };
        if draw.random_bool(loss) || flying.bytes > max_bytes {
            return;
        }
        for _ in 0..1 + usize::from(self.random.random_bool(doubled)) {
            let late = jitter.mul_f64(self.random.random());
            self.schedule(at + late, Step::Arrive(flying.clone()));
        }
    }

    fn schedule(&mut self, at: Duration, step: Step) {
        self.step_count += 1;
        self.steps.insert((at, self.step_count), step);
    }
}
