//! Small flights of a link between servers go by datagram.
//!
//! In a large mesh each link has a few messages a second. Linux acknowledges a segment within 40 ms,
//! so TCP spends a third of its packets on bare acknowledgements. Those of datagrams wait for a
//! flight to ride on (journal 11101).
//!
//! TCP stays the backstop. It carries all that is large or overdue, so a shortcut that fails costs
//! only time.

mod packet;
mod receiver;
mod sender;
mod sorter;

use std::net::{IpAddr, SocketAddr};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::BytesMut;
use snow::StatelessTransportState;
use tokio::time::Instant;

use self::packet::{Head, Kind, OVERHEAD_BYTES};
pub use self::packet::{MAX_DATAGRAM_BYTES, id_of};
use self::receiver::Receiver;
use self::sender::Sender;
pub use self::sorter::Sorter;
use self::sorter::{Arrival, Inbox};
use crate::datagram::{self, Id};
use crate::socket::Reader;
use crate::udp::DatagramSocket;
use crate::{CloseCause, Switchboard};

/// As many as TCP sends after a pause (RFC 6928). A longer flight goes by TCP, which paces it.
const MAX_FLIGHT_DATAGRAMS: usize = 10;
/// While the owner has this much of a link's stream yet to take, its datagrams count as lost.
const MAX_UNDELIVERED_BYTES: usize = 1 << 20;

pub struct Shortcut {
    switchboard: Switchboard,
    inbox: Inbox,
    /// A listener learns it from the dialler's datagrams.
    route: Option<(DatagramSocket, SocketAddr)>,
    /// A listener's datagrams go to no other host than its TCP does.
    dialler: Option<IpAddr>,
    /// What one datagram carries of the stream.
    room_bytes: usize,
    /// A packet has come, so the peer can read pieces.
    is_mutual: bool,
    sender: Sender,
    receiver: Receiver,
}

/// What a link has to send now. Frames apart, it may be only an acknowledgement.
pub struct Flight {
    pub frames: BytesMut,
    pub is_keep_alive: bool,
    pub is_ping: bool,
}

/// What packets have shown besides frames.
#[derive(Default)]
pub struct Signs {
    pub is_alive: bool,
    /// The round trip of the ping that went by datagram.
    pub pong: Option<Duration>,
}

impl Shortcut {
    /// Only a dialler has a `socket` yet.
    pub fn new(
        switchboard: &Switchboard,
        (id, tcp): (Id, &Reader),
        socket: Option<DatagramSocket>,
        now: Instant,
    ) -> Option<Box<Self>> {
        let peer = tcp.peer_address().ok()?;
        let datagram_bytes = tcp.segment_bytes().unwrap_or(datagram::MAX_DATAGRAM_BYTES);
        Some(Box::new(Self {
            switchboard: switchboard.clone(),
            inbox: switchboard.sorter().inbox(id)?,
            dialler: socket.is_none().then_some(peer.ip().to_canonical()),
            route: socket.map(|socket| (socket, peer)),
            room_bytes: datagram_bytes.min(MAX_DATAGRAM_BYTES).checked_sub(OVERHEAD_BYTES + 1)? + 1,
            is_mutual: false,
            sender: Sender::new(now),
            receiver: Receiver::default(),
        }))
    }

    /// Adds what has come to `stream`.
    pub fn take_datagrams(
        &mut self,
        context: &mut Context,
        (ciphers, stream): (&StatelessTransportState, &mut BytesMut),
        now: Instant,
    ) -> Result<Signs, CloseCause> {
        let mut signs = Signs::default();
        while let Poll::Ready(Arrival { bytes, from, socket }) = self.inbox.poll_next(context) {
            let is_foreign = self.dialler.is_some_and(|it| it != from.ip().to_canonical());
            let Some((number, packet)) = packet::open_datagram(ciphers, &bytes)
                .filter(|_| !is_foreign && stream.len() <= MAX_UNDELIVERED_BYTES)
            else {
                continue;
            };
            let (head, data) = packet::read(&packet)?;
            self.is_mutual = true;
            // An older one may be a replay.
            if self.receiver.take_datagram((number, &head), data, stream, now) {
                if self.dialler.is_some() {
                    self.route = Some((socket, from));
                }
                // Probes go on while TCP is dead.
                signs.is_alive |= head.kind != Kind::Probe;
                signs.pong = signs.pong.or(self.sender.hear(&head, now)?);
            }
        }
        Ok(signs)
    }

    /// For a record that follows [`crate::framing::PIECE`].
    pub fn take_piece(
        &mut self,
        (ciphers, nonce): (&StatelessTransportState, u64),
        (record, stream): (&[u8], &mut BytesMut),
        now: Instant,
    ) -> Result<Signs, CloseCause> {
        let packet = packet::open_piece(ciphers, nonce, record)?;
        let (head, data) = packet::read(&packet)?;
        self.is_mutual = true;
        self.receiver.take_piece(&head, data, stream, now)?;
        Ok(Signs { is_alive: true, pong: self.sender.hear(&head, now)? })
    }

    /// A plain record has added so many bytes to `stream`.
    pub fn count_plain(&mut self, bytes: usize, stream: &mut BytesMut) {
        self.receiver.count(bytes, stream);
    }

    pub fn held_bytes(&self) -> usize {
        self.receiver.early_bytes()
    }

    /// Gives up on what is overdue, and sends a probe if one is due. Tells whether a flight must
    /// leave now even with no frames.
    pub fn look(&mut self, ciphers: &StatelessTransportState, now: Instant) -> bool {
        self.sender.close_if_overdue(now);
        if self.route.is_some()
            && let Some(number) = self.sender.take_probe(now)
        {
            let head = self.receiver.head(Kind::Probe, 0, now);
            self.post(ciphers, (number, head), &vec![0; self.room_bytes]);
        }
        self.sender.must_repeat() || self.answer_due().is_some_and(|at| at <= now)
    }

    /// When to `look` again.
    pub fn due(&self) -> Option<Instant> {
        let senders = self.sender.due().filter(|_| self.route.is_some());
        senders.into_iter().chain(self.answer_due()).min()
    }

    fn answer_due(&self) -> Option<Instant> {
        self.receiver.answer_due(self.switchboard.epoch())
    }

    /// Tells whether the flight has left. If not, it is for [`Self::put_pieces`].
    pub fn try_send(
        &mut self,
        ciphers: &StatelessTransportState,
        flight: &Flight,
        now: Instant,
    ) -> bool {
        let Flight { frames, is_keep_alive, is_ping } = flight;
        if frames.len() > MAX_FLIGHT_DATAGRAMS * self.room_bytes
            || !self.sender.has_room(frames.len())
        {
            return false;
        }
        let is_awaited = !frames.is_empty() || *is_keep_alive || *is_ping;
        let kind = if is_awaited { Kind::Awaited } else { Kind::Plain };
        for data in frames.chunks(self.room_bytes).chain(frames.is_empty().then_some(&[][..])) {
            let (number, offset) = self.sender.number(data);
            self.post(ciphers, (number, self.receiver.head(kind, offset, now)), data);
        }
        if is_awaited {
            self.sender.await_datagram(*is_ping, now);
        }
        self.receiver.on_answered();
        true
    }

    fn post(&self, ciphers: &StatelessTransportState, head: (u64, Head), data: &[u8]) {
        let (socket, to) = self.route.as_ref().expect("only a probe opens it, and that needs one");
        let datagram = packet::seal_datagram(ciphers, self.inbox.id(), head, data);
        self.switchboard.sorter().post(&self.switchboard, socket, &datagram, *to);
    }

    /// Whether a ping that went by datagram has to go again.
    pub fn take_lost_ping(&mut self) -> bool {
        self.sender.take_lost_ping()
    }

    /// Whether a close would lose bytes that have only gone by datagram.
    pub fn has_unsure_bytes(&self) -> bool {
        self.sender.has_unsure_bytes()
    }

    /// Appends the records for TCP. If it tells that it has not, the frames go in plain ones.
    pub fn put_pieces(
        &mut self,
        (ciphers, nonce): (&StatelessTransportState, &mut u64),
        (frames, out): (&[u8], &mut Vec<u8>),
        now: Instant,
    ) -> bool {
        let (mut offset, repeated) = self.sender.turn_to_tcp(frames.len(), now);
        if !self.is_mutual {
            return false;
        }
        let kind = if self.sender.is_open() { Kind::Awaited } else { Kind::Plain };
        let parts = [&repeated[..], frames].map(|it| it.chunks(packet::MAX_PIECE_BYTES));
        let nothing = (repeated.is_empty() && frames.is_empty()).then_some(&[][..]);
        for data in parts.into_iter().flatten().chain(nothing) {
            packet::put_piece(out, (ciphers, *nonce), self.receiver.head(kind, offset, now), data);
            (offset, *nonce) = (offset + data.len() as u64, *nonce + 1);
        }
        self.receiver.on_answered();
        true
    }
}
