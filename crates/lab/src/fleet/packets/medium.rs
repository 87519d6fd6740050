//! All of one shard's links, and the packets that are on their way. It does no I/O.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::mem::take;
use std::net::Ipv4Addr;
use std::ops::AddAssign;
use std::time::{Duration, Instant};

use anyhow::Context;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::packet::Packet;
use super::pipe::{Fate, Pipe, Way};
use crate::script::{Link, Phone};

/// Reserved, so no real host has one.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(240, 0, 0, 0);
const SUBNET_BITS: u8 = 20;
/// The subnet's first two addresses and its last two belong to no pipe.
const MAX_PIPES: u32 = (1 << (SUBNET_BITS - 1)) - 2;
/// Enough for connections to close, on the slowest link.
const LINGER: Duration = Duration::from_secs(30);
/// One in this many packets has its lateness measured.
const LAG_SAMPLING: u64 = 64;

/// One shard's addresses.
#[derive(Clone, Copy)]
pub(super) struct Subnet(u32);

impl Subnet {
    pub const PREFIX: u8 = 32 - SUBNET_BITS;

    pub fn of_shard(index: u32) -> anyhow::Result<Self> {
        let index = u8::try_from(index).context("packet links serve at most 256 threads")?;
        Ok(Self(FIRST_ADDRESS.to_bits() + (u32::from(index) << SUBNET_BITS)))
    }

    /// Where the phones' sockets are.
    pub fn phones(self) -> Ipv4Addr {
        Ipv4Addr::from_bits(self.0 + 1)
    }

    fn pipe(self, number: u32) -> PipeId {
        PipeId(self.0 + 2 * (1 + number % MAX_PIPES))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PipeId(u32);

impl PipeId {
    /// Where the pipe's phone finds every server.
    pub fn servers(self) -> Ipv4Addr {
        Ipv4Addr::from_bits(self.0)
    }

    /// Where the servers find its phone.
    fn phone(self) -> Ipv4Addr {
        Ipv4Addr::from_bits(self.0 + 1)
    }

    fn towards(destination: Ipv4Addr) -> (Self, Way) {
        let id = Self(destination.to_bits() & !1);
        (id, if destination == id.servers() { Way::Up } else { Way::Down })
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ending {
    /// Nothing more gets through.
    Silent,
    /// Nothing more gets through, and TCP connections are reset.
    Reset,
    /// The link stays until its connections have had time to close.
    Flush,
}

/// Both directions. `packets` and `ip_bytes` include the lost and the refused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PacketCounts {
    pub wakes: u64,
    pub packets: u64,
    pub lost: u64,
    pub refused: u64,
    pub ip_bytes: u64,
}

impl PacketCounts {
    /// By the report's keys. There are none if no wake had a link of packets.
    pub fn figures(self) -> impl Iterator<Item = (&'static str, u64)> {
        let figures = self.ip_bytes.checked_div(self.wakes).map(|ip_bytes_per_wake| {
            [
                ("phone_packets", self.packets),
                ("phone_packets_per_wake", self.packets.div_ceil(self.wakes)),
                ("phone_packets_lost", self.lost),
                ("phone_packets_refused", self.refused),
                ("phone_ip_bytes", self.ip_bytes),
                ("phone_ip_bytes_per_wake", ip_bytes_per_wake),
            ]
        });
        figures.into_iter().flatten()
    }
}

impl AddAssign for PacketCounts {
    fn add_assign(&mut self, other: Self) {
        self.wakes += other.wakes;
        self.packets += other.packets;
        self.lost += other.lost;
        self.refused += other.refused;
        self.ip_bytes += other.ip_bytes;
    }
}

pub(super) struct Medium {
    subnet: Subnet,
    servers: Ipv4Addr,
    seed: u64,
    /// `None` resets connections.
    pipes: HashMap<PipeId, Option<Pipe>>,
    last_pipe: u32,
    /// In the order in which they go.
    lingering: VecDeque<(Instant, PipeId)>,
    wakes: HashMap<Phone, u32>,
    flying: BTreeMap<(Instant, u64), (PipeId, Way, Packet)>,
    launched: u64,
    counts: PacketCounts,
    lags_ms: Vec<f32>,
}

impl Medium {
    pub fn new(subnet: Subnet, servers: Ipv4Addr, seed: u64) -> Self {
        let (pipes, last_pipe, lingering, wakes, flying, launched, counts, lags_ms) =
            Default::default();
        Self {
            subnet,
            servers,
            seed,
            pipes,
            last_pipe,
            lingering,
            wakes,
            flying,
            launched,
            counts,
            lags_ms,
        }
    }

    /// Its losses depend only on the seed, the phone and how often that has woken.
    pub fn open(&mut self, phone: Phone, link: Link, now: Instant) -> PipeId {
        while let Some((_, gone)) = self.lingering.pop_front_if(|(until, _)| *until <= now) {
            self.pipes.remove(&gone);
        }
        let is_free = |&number: &u32| !self.pipes.contains_key(&self.subnet.pipe(number));
        let free = (self.last_pipe + 1..).take(MAX_PIPES as usize).find(is_free);
        self.last_pipe = free.expect("a process has fewer sockets than that") % MAX_PIPES;
        let wakes = self.wakes.entry(phone).and_modify(|wakes| *wakes += 1).or_default();
        let mut dice = ChaCha8Rng::seed_from_u64(self.seed);
        dice.set_stream(u64::from(phone) << 32 | u64::from(*wakes));
        let id = self.subnet.pipe(self.last_pipe);
        self.pipes.insert(id, Some(Pipe::new(link, dice, now)));
        self.counts.wakes += 1;
        id
    }

    pub fn change(&mut self, id: PipeId, link: Link) {
        self.pipes.get_mut(&id).into_iter().flatten().for_each(|pipe| pipe.change(link));
    }

    pub fn end(&mut self, id: PipeId, ending: Ending, now: Instant) {
        match ending {
            Ending::Silent => _ = self.pipes.remove(&id),
            Ending::Reset => _ = self.pipes.insert(id, None),
            Ending::Flush => {}
        }
        if ending != Ending::Silent {
            self.lingering.push_back((now + LINGER, id));
        }
    }

    /// Takes a packet that a phone or a server has sent, and returns any that are due at once.
    pub fn launch(&mut self, bytes: &[u8], now: Instant) -> Vec<Vec<u8>> {
        let Some(packet) = Packet::parse(bytes) else { return Vec::new() };
        let (id, way) = PipeId::towards(packet.destination());
        match self.pipes.get_mut(&id) {
            None => {}
            Some(None) => return self.resets(id, way, &packet),
            Some(Some(pipe)) => {
                self.counts.packets += 1;
                self.counts.ip_bytes += u64::from(packet.size());
                match pipe.carry(way, &packet, now) {
                    Fate::Lost => self.counts.lost += 1,
                    Fate::Refused => self.counts.refused += 1,
                    Fate::Arrives(due) => {
                        self.launched += 1;
                        self.flying.insert((due, self.launched), (id, way, packet));
                    }
                }
            }
        }
        Vec::new()
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.flying.first_key_value().map(|((due, _), _)| *due)
    }

    /// The next packet that has arrived by `now`.
    pub fn land(&mut self, now: Instant) -> Option<Vec<u8>> {
        loop {
            let next = self.flying.first_entry().filter(|next| next.key().0 <= now)?;
            let ((due, number), (id, way, packet)) = next.remove_entry();
            if number.is_multiple_of(LAG_SAMPLING) {
                self.lags_ms.push((now - due).as_secs_f32() * 1000.0);
            }
            if let Some(Some(_)) = self.pipes.get(&id) {
                return Some(self.addressed(id, way, packet));
            }
        }
    }

    /// Since the last call. The second is how late a sample of packets arrived.
    pub fn tally(&mut self) -> (PacketCounts, Vec<f32>) {
        (take(&mut self.counts), take(&mut self.lags_ms))
    }

    /// A server doubts a reset that follows lost data. Its question gets a reset that it believes.
    fn resets(&self, id: PipeId, way: Way, packet: &Packet) -> Vec<Vec<u8>> {
        let (up, down) = match way {
            Way::Up => (packet.reset_onward(), packet.reset_back()),
            Way::Down => (packet.reset_back(), None),
        };
        let addressed = |(way, reset): (_, Option<_>)| Some(self.addressed(id, way, reset?));
        [(Way::Up, up), (Way::Down, down)].into_iter().filter_map(addressed).collect()
    }

    fn addressed(&self, id: PipeId, way: Way, packet: Packet) -> Vec<u8> {
        match way {
            Way::Up => packet.into_bytes(id.phone(), self.servers),
            Way::Down => packet.into_bytes(id.servers(), self.subnet.phones()),
        }
    }
}

#[cfg(test)]
mod tests;
