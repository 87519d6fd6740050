//! A UDP socket that many connections share. On Linux one system call moves many datagrams.

use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::time::Instant;

use crate::shortcut::MAX_DATAGRAM_BYTES;
use crate::socket::Meter;

/// Asked for, and lowered by the kernel to its own limit.
pub const BUFFER_BYTES: usize = 4 << 20;
const READS_A_CALL: usize = 16;
const SENDS_A_CALL: usize = 64;
/// Covers a server's beat. A longer wait in the socket must show in the round trip, or the peer would
/// send again while this end is only behind.
const LONGEST_BACKDATING: Duration = Duration::from_millis(25);

/// The last byte shows that a datagram is too long.
type Slot = [u8; MAX_DATAGRAM_BYTES + 1];

#[derive(Clone)]
pub struct DatagramSocket(Arc<Bound>);

struct Bound {
    socket: UdpSocket,
    meter: Arc<Meter>,
    is_given_up: AtomicBool,
}

/// Room for what one call reads.
pub struct Slots(Vec<Slot>);

impl Default for Slots {
    fn default() -> Self {
        Self(vec![[0; size_of::<Slot>()]; READS_A_CALL])
    }
}

/// What has been read into a slot.
struct Filling {
    bytes: usize,
    from: Option<SocketAddr>,
    waited: Duration,
}

impl DatagramSocket {
    pub async fn bind(address: SocketAddr, meter: &Arc<Meter>) -> io::Result<Self> {
        let socket = UdpSocket::bind(address).await?;
        let options = socket2::SockRef::from(&socket);
        options.set_recv_buffer_size(BUFFER_BYTES)?;
        options.set_send_buffer_size(BUFFER_BYTES)?;
        system::stamp_arrivals(&socket);
        socket.writable().await?;
        Ok(Self(Arc::new(Bound { socket, meter: meter.clone(), is_given_up: false.into() })))
    }

    /// Whether the kernel has given less than was asked for. Linux doubles what it gives.
    pub fn has_small_buffers(&self) -> bool {
        let options = socket2::SockRef::from(&self.0.socket);
        let sizes = [options.recv_buffer_size(), options.send_buffer_size()];
        sizes.into_iter().flatten().any(|bytes| bytes < 2 * BUFFER_BYTES)
    }

    /// Never waits. Tells whether it left: if not, it is as good as lost.
    pub fn send(&self, datagram: &[u8], to: SocketAddr) -> bool {
        self.0.socket.try_send_to(datagram, to).map(|sent| self.0.meter.count_sent(sent)).is_ok()
    }

    pub async fn readable(&self) {
        // An error shows in `try_receive` too.
        let _ = self.0.socket.readable().await;
    }

    /// Gives `take` some datagrams, with their senders and times. Tells whether more may wait. After
    /// an error the socket stays readable, so the caller must not just ask again.
    pub fn try_receive(
        &self,
        Slots(slots): &mut Slots,
        mut take: impl FnMut(&[u8], SocketAddr, Instant),
    ) -> io::Result<bool> {
        let (socket, mut fillings) = (&self.0.socket, Vec::new());
        let read =
            socket.try_io(Interest::READABLE, || system::receive(socket, slots, &mut fillings));
        let now = Instant::now();
        for (slot, Filling { bytes, from, waited }) in slots.iter().zip(fillings) {
            self.0.meter.count_received(bytes);
            if let Some(from) = from {
                take(&slot[..bytes], from, now - waited.min(LONGEST_BACKDATING));
            }
        }
        match read {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(false),
            read => read.map(|()| true),
        }
    }

    /// Tells all who share the socket that nobody reads it any more.
    pub fn give_up(&self) {
        self.0.is_given_up.store(true, Relaxed);
    }

    pub fn is_given_up(&self) -> bool {
        self.0.is_given_up.load(Relaxed)
    }
}

/// Datagrams that leave together, at the latest with `flush`.
#[derive(Default)]
pub struct Sack {
    socket: Option<DatagramSocket>,
    bytes: Vec<u8>,
    datagrams: Vec<(Range<usize>, SocketAddr)>,
}

impl Sack {
    pub fn put(&mut self, socket: &DatagramSocket, datagram: &[u8], to: SocketAddr) {
        let is_same = self.socket.as_ref().is_some_and(|it| Arc::ptr_eq(&it.0, &socket.0));
        if !is_same || self.datagrams.len() == SENDS_A_CALL {
            self.flush();
            self.socket = Some(socket.clone());
        }
        self.datagrams.push((self.bytes.len()..self.bytes.len() + datagram.len(), to));
        self.bytes.extend_from_slice(datagram);
    }

    /// Never waits. What the system refuses is as good as lost.
    pub fn flush(&mut self) {
        let Some(DatagramSocket(bound)) = self.socket.take() else { return };
        let datagrams = self.datagrams.drain(..).map(|(range, to)| (&self.bytes[range], to));
        let mut rest = &Vec::from_iter(datagrams)[..];
        while !rest.is_empty() {
            let sent = system::send(&bound.socket, rest).unwrap_or(0);
            bound.meter.count_sent(rest[..sent].iter().map(|(it, _)| it.len()).sum());
            rest = &rest[sent.max(1)..];
        }
        self.bytes.clear();
    }
}

#[cfg(target_os = "linux")]
mod system {
    use std::io::{IoSlice, IoSliceMut};
    use std::os::fd::AsRawFd;
    use std::time::UNIX_EPOCH;

    use nix::sys::socket::{
        ControlMessageOwned, MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg, setsockopt, sockopt,
    };
    use nix::sys::time::TimeSpec;
    use rustix::net::{MMsgHdr, SendAncillaryBuffer, SendFlags, SocketAddrAny, sendmmsg};

    use super::*;

    /// Without stamps, a train that is read in one go only makes its link seem wider.
    pub fn stamp_arrivals(socket: &UdpSocket) {
        setsockopt(socket, sockopt::ReceiveTimestampns, &true).ok();
    }

    /// Ends with `WouldBlock` once the socket is empty, even if it has filled some slots.
    pub fn receive(
        socket: &UdpSocket,
        slots: &mut [Slot],
        fillings: &mut Vec<Filling>,
    ) -> io::Result<()> {
        let stamp = Some(nix::cmsg_space!(TimeSpec));
        let mut headers = MultiHeaders::<SockaddrStorage>::preallocate(slots.len(), stamp);
        let mut buffers = Vec::from_iter(slots.iter_mut().map(|it| [IoSliceMut::new(it)]));
        let (fd, flags) = (socket.as_raw_fd(), MsgFlags::empty());
        let messages = recvmmsg(fd, &mut headers, &mut buffers, flags, None)?;
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        for message in messages {
            let from = message.address.and_then(|it| {
                let v4 = it.as_sockaddr_in().map(|&it| SocketAddr::from(it));
                v4.or_else(|| it.as_sockaddr_in6().map(|&it| it.into()))
            });
            let waited = match message.cmsgs().ok().and_then(|mut it| it.next()) {
                Some(ControlMessageOwned::ScmTimestampns(at)) => now.saturating_sub(at.into()),
                _ => Duration::ZERO,
            };
            fillings.push(Filling { bytes: message.bytes, from, waited });
        }
        if fillings.len() < READS_A_CALL { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
    }

    /// Gives how many of the first have left.
    pub fn send(socket: &UdpSocket, datagrams: &[(&[u8], SocketAddr)]) -> io::Result<usize> {
        let mut parts = Vec::from_iter(datagrams.iter().map(|&(bytes, to)| {
            (SocketAddrAny::from(to), [IoSlice::new(bytes)], SendAncillaryBuffer::default())
        }));
        let headers = parts.iter_mut().map(|(to, it, none)| MMsgHdr::new_with_addr(to, it, none));
        Ok(sendmmsg(socket, &mut Vec::from_iter(headers), SendFlags::empty())?)
    }
}

/// Phones have few datagrams, so they move one at a time.
#[cfg(not(target_os = "linux"))]
mod system {
    use rustix::net::{RecvFlags, SendFlags, recvfrom, sendto};

    use super::*;

    pub fn stamp_arrivals(_: &UdpSocket) {}

    pub fn receive(
        socket: &UdpSocket,
        slots: &mut [Slot],
        fillings: &mut Vec<Filling>,
    ) -> io::Result<()> {
        let (bytes, _, from) = recvfrom(socket, &mut slots[0], RecvFlags::empty())?;
        let from = from.and_then(|it| it.try_into().ok());
        fillings.push(Filling { bytes, from, waited: Duration::ZERO });
        Ok(())
    }

    pub fn send(socket: &UdpSocket, datagrams: &[(&[u8], SocketAddr)]) -> io::Result<usize> {
        let (bytes, to) = datagrams[0];
        sendto(socket, bytes, SendFlags::empty(), &to)?;
        Ok(1)
    }
}
