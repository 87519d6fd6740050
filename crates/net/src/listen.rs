//! Inbound connections.

use std::collections::HashMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use bytes::BytesMut;
use snow::HandshakeState;
use socket2::SockRef;
use tallyfern_wire::crypto::DhPublic;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, watch};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::budget::Budget;
use crate::connection::{Connection, Session};
use crate::datagram::Port;
use crate::framing::{Opening, put_record};
use crate::noise::{MAX_MESSAGE_BYTES, MESSAGE_2_OVERHEAD_BYTES};
use crate::outbox::Ending;
use crate::own_keys::{Call, OwnKeys};
use crate::seats::{Seat, Seats};
use crate::socket::Socket;
use crate::timers::patiently;
use crate::{CloseCause, ConnectionId, Event, Limits, MAX_PENDING_HANDSHAKES, Source, Switchboard};

/// The kernel lowers this to its own limit.
const BACKLOG: u32 = 65_535;
/// For message 1, before which the peer and so its limits are unknown.
const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
/// Replaces `HELLO_TIMEOUT` while others wait for a place. Message 1 travels right behind TCP's
/// own handshake, so this need not cover a round trip.
const CROWDED_HELLO_TIMEOUT: Duration = Duration::from_millis(250);
/// With this many handshakes waiting, as after a failover, more threads do their cryptography.
const RUSH_HANDSHAKES: usize = 64;
/// TCP has a backlog in the kernel. This is that of datagrams.
const MAX_PENDING_DATAGRAMS: usize = 8192;
/// So many may be with those threads at once. A place comes free only when its task runs again, so
/// with a few, a busy listener would shake hands ever more slowly.
const RUSH_PLACES: usize = 256;
const RETRY_PAUSE: Duration = Duration::from_millis(25);

#[derive(Debug, thiserror::Error)]
#[error("cannot listen on {address:?}: {cause}")]
pub struct ListenError {
    pub address: String,
    pub cause: io::Error,
}

/// Gives the address that was bound too. `[::]` means every address of both families, or of IPv4
/// on a machine with no IPv6.
pub async fn bind(address: &str) -> Result<(TcpListener, SocketAddr), ListenError> {
    let bound = async {
        let wanted = crate::names::resolve(address).await?[0];
        let (socket, local) = match wanted {
            SocketAddr::V4(_) => (TcpSocket::new_v4()?, wanted),
            SocketAddr::V6(_) => match TcpSocket::new_v6() {
                Ok(socket) => {
                    SockRef::from(&socket).set_only_v6(false).map(|()| (socket, wanted))?
                }
                Err(_) if wanted.ip().is_unspecified() => {
                    (TcpSocket::new_v4()?, (Ipv4Addr::UNSPECIFIED, wanted.port()).into())
                }
                Err(error) => return Err(error),
            },
        };
        socket.set_reuseaddr(true)?;
        socket.bind(local)?;
        let bound = socket.local_addr()?;
        let is_name = address.parse::<SocketAddr>().is_err() && !address.starts_with("localhost:");
        if is_name && bound.ip().is_loopback() {
            tracing::warn!(
                address,
                %bound,
                "this name means loopback here, so no other machine can connect; listen on an IP \
                 address, or correct /etc/hosts"
            );
        }
        Ok((socket.listen(BACKLOG)?, bound))
    };
    bound.await.map_err(|cause| ListenError { address: address.into(), cause })
}

type LimitsFor = Box<dyn Fn(&DhPublic) -> Option<Limits> + Send + Sync>;

pub struct Listener {
    pub switchboard: Switchboard,
    keys: watch::Receiver<OwnKeys>,
    limits_for: LimitsFor,
    pending: Arc<Semaphore>,
    /// Hellos that came by datagram, and have not yet reached the owner.
    pending_datagrams: Arc<Semaphore>,
    crowded: Notify,
    rush_places: Semaphore,
    rooms: Mutex<HashMap<Limits, Room>>,
}

/// What the connections with one set of limits share.
struct Room {
    seats: Arc<Seats>,
    budget: Arc<Budget>,
}

/// A peer whose message 1 is authentic and for which there is room.
pub struct Admitted {
    pub handshake: HandshakeState,
    pub peer: DhPublic,
    pub(crate) call: Call,
    pub limits: Limits,
    pub seat: Seat,
    pub budget: Arc<Budget>,
}

impl Listener {
    pub fn new(
        switchboard: Switchboard,
        keys: watch::Receiver<OwnKeys>,
        limits_for: LimitsFor,
    ) -> Arc<Self> {
        let pending = Arc::new(Semaphore::new(MAX_PENDING_HANDSHAKES));
        let (crowded, rooms) = Default::default();
        let rush_places = Semaphore::new(RUSH_PLACES);
        let pending_datagrams = Arc::new(Semaphore::new(MAX_PENDING_DATAGRAMS));
        Arc::new(Self {
            switchboard,
            keys,
            limits_for,
            pending,
            pending_datagrams,
            crowded,
            rush_places,
            rooms,
        })
    }

    pub fn place_for_datagram(&self) -> Option<OwnedSemaphorePermit> {
        self.pending_datagrams.clone().try_acquire_owned().ok()
    }

    pub fn is_in_rush(&self) -> bool {
        let free = self.pending.available_permits() + self.pending_datagrams.available_permits();
        MAX_PENDING_HANDSHAKES + MAX_PENDING_DATAGRAMS - free >= RUSH_HANDSHAKES
    }

    pub async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        if !self.is_in_rush() {
            return work();
        }
        let _place = self.rush_places.acquire().await;
        match spawn_blocking(work).await {
            Ok(result) => result,
            // The runtime is ending, and this task with it.
            Err(_) => std::future::pending().await,
        }
    }

    pub async fn accept_all(self: Arc<Self>, socket: TcpListener, port: Option<Arc<Port>>) {
        if let Some(ferry) = self.switchboard.ferry() {
            let (listener, port) = (Arc::downgrade(&self), port.as_ref().map(Arc::downgrade));
            ferry.set_entrance(Box::new(move |tunnel, caller| {
                let Some(listener) = listener.upgrade() else { return };
                let port = port.as_ref().and_then(Weak::upgrade);
                listener.switchboard.spawn(listener.clone().take_carried(
                    tunnel,
                    caller.into(),
                    port,
                ));
            }));
        }
        let mut failing = false;
        loop {
            match socket.accept().await {
                Ok((stream, _)) if self.switchboard.accepts_soon().await => {
                    failing = false;
                    let place = self.pending_place().await;
                    if let Ok(socket) = Socket::new(stream, self.switchboard.meter()) {
                        tokio::spawn(self.clone().serve(socket, place, port.clone()));
                    }
                }
                Ok((stream, _)) => {
                    stream.set_zero_linger().ok();
                    if let Some(ferry) = self.switchboard.ferry() {
                        ferry.take_caller(stream);
                    }
                }
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    if !std::mem::replace(&mut failing, true) {
                        tracing::warn!(%error, "cannot accept connections for now");
                    }
                    // Usually file descriptors have run out, and dawdlers hold some.
                    self.crowded.notify_waiters();
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
    }

    async fn take_carried(
        self: Arc<Self>,
        tunnel: std::net::TcpStream,
        caller: Source,
        port: Option<Arc<Port>>,
    ) {
        // A caller that finds no place dials again.
        if let Ok(place) = self.pending.clone().try_acquire_owned()
            && let Ok(tunnel) = TcpStream::from_std(tunnel)
            && let Ok(socket) = Socket::new(tunnel, self.switchboard.meter())
        {
            self.serve(socket.carrying(caller), place, port).await;
        }
    }

    /// Makes room at the cost of those who dawdle, never of the newcomer.
    async fn pending_place(&self) -> OwnedSemaphorePermit {
        loop {
            if self.pending.available_permits() == 0 {
                self.crowded.notify_waiters();
            }
            if let Ok(Ok(place)) = timeout(RETRY_PAUSE, self.pending.clone().acquire_owned()).await
            {
                return place;
            }
        }
    }

    async fn serve(
        self: Arc<Self>,
        socket: Socket,
        place: OwnedSemaphorePermit,
        port: Option<Arc<Port>>,
    ) {
        // Boxed, so that an idle connection does not keep the room that its handshake needed.
        let Some((connection, session, _seat)) =
            Box::pin(self.shake_hands(socket, place, port)).await
        else {
            return;
        };
        connection.run(session).await;
    }

    async fn shake_hands(
        self: &Arc<Self>,
        mut socket: Socket,
        place: OwnedSemaphorePermit,
        port: Option<Arc<Port>>,
    ) -> Option<(Connection, Result<Box<Session>, CloseCause>, Seat)> {
        let admitted = match self.read_opening(&mut socket).await? {
            Ok((Opening::Pipe, first)) => {
                port?.take_pipe(socket, &first, place);
                return None;
            }
            Ok((Opening::Tunnel, errand)) => {
                self.switchboard
                    .ferry_for_tunnels()?
                    .take_tunnel(socket.into_std()?, errand.into());
                return None;
            }
            Ok((Opening::Knock, _)) => {
                self.switchboard.ferry()?.answer_knock(socket.into_std()?);
                return None;
            }
            Ok((_, message)) if self.switchboard.is_accepting() => {
                let (listener, source) = (self.clone(), socket.source());
                self.compute(move || listener.admit(&message, source)).await
            }
            Err(CloseCause::VersionMismatch { .. }) => Err(Opening::OtherVersion),
            Ok(_) | Err(_) => return None,
        };
        let Admitted { handshake, peer, call, limits, seat, budget } = match admitted {
            Ok(admitted) => admitted,
            Err(refusal) => {
                socket.writer.write(&refusal.start()).await.ok()?;
                return None;
            }
        };
        let connection = self.switchboard.register(limits, Some(budget));
        seat.give_to(&connection.outbox);
        self.announce(connection.id, peer, call).await;
        drop(place);
        let session = answer(self, &connection, socket, handshake).await;
        Some((connection, session, seat))
    }

    async fn read_opening(
        &self,
        socket: &mut Socket,
    ) -> Option<Result<(Opening, BytesMut), CloseCause>> {
        let crowded_out = async {
            patiently(CROWDED_HELLO_TIMEOUT, std::future::pending::<()>()).await;
            self.crowded.notified().await;
        };
        tokio::select! {
            biased;
            read = patiently(HELLO_TIMEOUT, socket.reader.read_diallers_opening()) => read,
            () = crowded_out => None,
        }
    }

    pub(crate) async fn announce(&self, connection: ConnectionId, peer: DhPublic, call: Call) {
        if let Call::Hello(hello) = call {
            self.switchboard.report(Event::Accepted { connection, peer, hello }).await;
        } else {
            self.switchboard.send(connection, self.keys.borrow().redirection.clone());
            self.switchboard.close(connection);
        }
    }

    pub fn admit(&self, message: &[u8], source: Source) -> Result<Admitted, Opening> {
        let (handshake, call) = self.keys.borrow().open(message).ok_or(Opening::WrongKey)?;
        let peer = handshake.get_remote_static().and_then(|key| key.try_into().ok());
        let peer = DhPublic(peer.expect("message 1 carries a static key"));
        let limits = (self.limits_for)(&peer).ok_or(Opening::NotAdmitted)?;
        // Nobody knows a replaced key, so it has a stranger's limits. Only strangers are redirected.
        if matches!(&call, Call::ToReplacedKey(key) if (self.limits_for)(key) != Some(limits)) {
            return Err(Opening::WrongKey);
        }
        let limits = self.switchboard.fit_to_mesh(limits);
        let mut rooms = self.rooms.lock().expect("no holder panics");
        let Room { seats, budget } = rooms.entry(limits).or_insert_with(|| Room {
            seats: Seats::new(&limits),
            budget: Budget::new(limits.max_shared_bytes()),
        });
        let seat = seats.take(peer, source).ok_or(Opening::Busy)?;
        Ok(Admitted { handshake, peer, call, limits, seat, budget: budget.clone() })
    }
}

/// Waits for the owner's first frame, and seals as much of it as fits into message 2.
async fn answer(
    listener: &Listener,
    connection: &Connection,
    mut socket: Socket,
    mut handshake: HandshakeState,
) -> Result<Box<Session>, CloseCause> {
    let Connection { outbox, switchboard, .. } = connection;
    let first = tokio::select! {
        biased;
        first = patiently(
            outbox.limits.handshake_timeout,
            outbox.take(MAX_MESSAGE_BYTES - MESSAGE_2_OVERHEAD_BYTES),
        ) => first.ok_or(CloseCause::HandshakeTimeout)?,
        // The dialler has no keys yet with which to say more.
        filled = socket.reader.fill() => return Err(filled.err().unwrap_or(CloseCause::Corrupt)),
    };
    let payload = match first {
        Ok(payload) => payload,
        Err(Ending::Fail(cause)) => return Err(cause),
        Err(Ending::Close) => return Err(CloseCause::PeerClosed),
        Err(Ending::Abandon) => {
            switchboard.park_socket(socket.reader, outbox.limits.handshake_timeout);
            return Err(CloseCause::PeerClosed);
        }
    };
    let seal = move || {
        let mut opening = Opening::Message2.start();
        put_record(&mut opening, MESSAGE_2_OVERHEAD_BYTES + payload.len(), |out| {
            handshake.write_message(&payload, out)
        })
        .map_err(|_| CloseCause::Corrupt)?;
        Ok::<_, CloseCause>(Session::new(socket, handshake, BytesMut::new(), opening))
    };
    let mut session = listener.compute(seal).await?;
    if outbox.limits.keep_alive.is_some() {
        session.allow_shortcut(switchboard, None);
    }
    Ok(session)
}
