//! A shard's TUN device, and the thread that moves its packets: wallets must not delay them.

use std::io::{self, ErrorKind::WouldBlock};
use std::net::SocketAddrV4;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use tun_rs::{DeviceBuilder, SyncDevice};

use super::medium::{Ending, Medium, PacketCounts, PipeId, Subnet};
use crate::script::{Link, Phone};

/// Before those that are due get their turn.
const MAX_READS_AT_ONCE: usize = 64;
/// The thread notices by then that its device was dropped.
const MAX_WAIT: Duration = Duration::from_secs(1);

pub struct Device(Arc<Mutex<Medium>>);

impl Device {
    /// Every server must be on the host of `any_server`.
    pub fn start(shard: u32, any_server: &str, seed: u64) -> anyhow::Result<Self> {
        let server: SocketAddrV4 = any_server.parse().context("packet links need one machine")?;
        let subnet = Subnet::of_shard(shard)?;
        let medium = Arc::new(Mutex::new(Medium::new(subnet, *server.ip(), seed)));
        let (tun, shared) = (open_tun(subnet)?, Arc::downgrade(&medium));
        // Phones with dead links would make the run blame the servers.
        let work = move || move_packets(&tun, &shared).expect("the TUN device works");
        thread::Builder::new().name(format!("packets-{shard}")).spawn(work)?;
        Ok(Self(medium))
    }

    pub fn open(&self, phone: Phone, link: Link) -> PipeId {
        lock(&self.0).open(phone, link, Instant::now())
    }

    pub fn change(&self, id: PipeId, link: Link) {
        lock(&self.0).change(id, link);
    }

    pub fn end(&self, id: PipeId, ending: Ending) {
        lock(&self.0).end(id, ending, Instant::now());
    }

    pub fn tally(&self) -> (PacketCounts, Vec<f32>) {
        lock(&self.0).tally()
    }
}

/// Packets that this network's devices have dropped, as their threads were too short of CPU to
/// read them. No script asked for these losses.
pub fn overruns() -> anyhow::Result<u64> {
    Ok(procfs::net::dev_status()?.values().map(|device| device.sent_drop).sum())
}

pub(super) fn open_tun(subnet: Subnet) -> anyhow::Result<SyncDevice> {
    let builder = DeviceBuilder::new().ipv4(subnet.phones(), Subnet::PREFIX, None);
    let tun = builder.mtu(Link::FULL_MTU).build_sync().context("/dev/net/tun")?;
    tun.set_nonblocking(true)?;
    Ok(tun)
}

fn move_packets(tun: &SyncDevice, medium: &Weak<Mutex<Medium>>) -> io::Result<()> {
    let mut buffer = [0; Link::FULL_MTU as usize];
    while let Some(medium) = medium.upgrade() {
        for _ in 0..MAX_READS_AT_ONCE {
            let size = match tun.recv(&mut buffer) {
                Err(error) if error.kind() == WouldBlock => break,
                size => size?,
            };
            let answers = lock(&medium).launch(&buffer[..size], Instant::now());
            answers.iter().try_for_each(|packet| tun.send(packet).map(drop))?;
        }
        let land = || lock(&medium).land(Instant::now());
        std::iter::from_fn(land).try_for_each(|packet| tun.send(&packet).map(drop))?;
        let due = lock(&medium).next_due();
        let wait = due.map_or(MAX_WAIT, |due| due.saturating_duration_since(Instant::now()));
        let wait = Timespec::try_from(wait.min(MAX_WAIT)).expect("a second fits");
        retry_on_intr(|| poll(&mut [PollFd::new(tun, PollFlags::IN)], Some(&wait)))?;
    }
    Ok(())
}

fn lock(medium: &Mutex<Medium>) -> MutexGuard<'_, Medium> {
    medium.lock().expect("no holder panics")
}
