//! A listener's UDP port, and the connections that begin with a datagram or a pipe.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::yield_now;
use tokio::time::{Instant, interval, sleep};

use super::carrier::{Carrier, Welcome};
use super::format::Message2;
use super::routes::{Arrival, Inbox, Routes, Source};
use super::seal::Seal;
use super::{Courier, Datagram, Hello, Id, MAX_DATAGRAM_BYTES, Notice, WINDOW_BYTES};
use crate::connection::Connection;
use crate::framing::Opening;
use crate::listen::{Admitted, Listener};
use crate::outbox::Ending;
use crate::seats::Seat;
use crate::socket::{DatagramSocket, Socket};
use crate::standby::{self, Sign, Tokens};
use crate::timers::patiently;
use crate::{CloseCause, Switchboard};

/// Connections whose dialler has only sent a datagram, perhaps under a false address. They can fill
/// under half of the phones' seats. Past it hellos are dropped, and phones come by TCP.
const MAX_UNPROVEN: usize = 8192;
/// As many as a pass has tasks. An acknowledgement that is left unread makes its flight go again.
const MAX_READS_AT_ONCE: usize = 1024;
/// Lets a follower's datagrams gather, so that one wake-up reads many.
const FOLLOWERS_READ_PAUSE: Duration = Duration::from_millis(20);
const BIND_AGAIN_PAUSE: Duration = Duration::from_secs(1);

pub struct Port {
    listener: Arc<Listener>,
    socket: OnceLock<DatagramSocket>,
    routes: Routes,
    unproven: Arc<Semaphore>,
}

/// A hello that waits to be opened.
struct Caller {
    id: Id,
    source: crate::Source,
    message: Vec<u8>,
    round_trip_ms: u16,
    began: Instant,
    inbox: Inbox,
    place: OwnedSemaphorePermit,
    unproven: Option<OwnedSemaphorePermit>,
}

impl Port {
    /// Phones can come by TCP, so the server does not stop for a port that is taken.
    pub async fn open(listener: Arc<Listener>, address: SocketAddr) -> Arc<Self> {
        let (socket, routes) = Default::default();
        let unproven = Arc::new(Semaphore::new(MAX_UNPROVEN));
        let port = Arc::new(Self { listener, socket, routes, unproven });
        let (own, meter) = (port.clone(), port.switchboard().meter().clone());
        let mut bound = DatagramSocket::bind(address, &meter).await;
        if let Err(error) = &bound {
            tracing::warn!(%address, %error, "until this UDP port is free, phones are slower");
        }
        port.switchboard().spawn(async move {
            loop {
                match bound {
                    Ok(socket) => return own.serve(own.socket.get_or_init(|| socket)).await,
                    Err(_) => sleep(BIND_AGAIN_PAUSE).await,
                }
                bound = DatagramSocket::bind(address, &meter).await;
            }
        });
        port
    }

    fn switchboard(&self) -> &Switchboard {
        &self.listener.switchboard
    }

    async fn serve(self: &Arc<Self>, socket: &DatagramSocket) {
        let (mut tokens, mut accepting) = (Tokens::default(), self.switchboard().watch_accepting());
        let mut sweeps = interval(standby::SWEEP_EVERY);
        loop {
            tokio::select! {
                biased;
                Ok(()) = accepting.changed() => {
                    if self.switchboard().may_accept_soon() && !tokens.is_empty() { self.announce(socket, std::mem::take(&mut tokens));
                    }
                }
                _ = sweeps.tick(), if !tokens.is_empty() => tokens.sweep(Instant::now()),
                () = socket.readable() => {
                    let mut reads = 0..MAX_READS_AT_ONCE;
                    if reads.all(|_| self.read_one(socket, &mut tokens)) {
                        yield_now().await;
                    } else if !self.switchboard().may_accept_soon() {
                        sleep(FOLLOWERS_READ_PAUSE).await;
                    }
                }
            }
        }
    }

    fn announce(&self, socket: &DatagramSocket, tokens: Tokens) {
        let (board, routes, line) =
            (self.switchboard(), self.routes.clone(), tokens.into_line(Instant::now()));
        board.spawn(board.post().news.announce(socket.clone(), line, move |id| !routes.has(id)));
    }

    /// Tells whether there may be more to read.
    fn read_one(self: &Arc<Self>, socket: &DatagramSocket, tokens: &mut Tokens) -> bool {
        let mut buffer = [0; MAX_DATAGRAM_BYTES + 1];
        let (bytes, from) = match socket.try_receive(&mut buffer) {
            Ok(Some(received)) => received,
            Ok(None) => return false,
            // It is still readable, and the caller yields after a run of reads.
            Err(_) => return true,
        };
        let arrival = Arrival::new(bytes, Source::Address(from));
        let Some(stray) = arrival.and_then(|it| self.routes.deliver(it)) else { return true };
        let answer = |notice: Notice, id| socket.send(&notice.datagram(id), from);
        match stray.datagram() {
            Datagram::Hello(hello) if !self.switchboard().may_accept_soon() => {
                tokens.keep(hello.id(), from, Sign::Hello, stray.at);
            }
            Datagram::Hello(hello) => {
                let unproven = self.unproven.clone().try_acquire_owned().ok();
                if let Some(place) = unproven.as_ref().and(self.listener.place_for_datagram()) {
                    if self.listener.is_in_rush() {
                        answer(Notice::Heard, hello.id());
                    }
                    self.take_caller(stray, place, unproven);
                }
            }
            Datagram::Sealed(sealed) => drop(answer(Notice::Gone, sealed.id)),
            Datagram::Notice(Notice::Busy, token) if self.switchboard().may_accept_soon() => {
                self.switchboard().summon([standby::token_in(token)]);
            }
            // A leader takes none. One that was hung finds those of its successor's phones.
            Datagram::Notice(notice @ (Notice::Enlist | Notice::Renew | Notice::Busy), token) => {
                let sign = match notice {
                    Notice::Busy => Sign::Busy,
                    Notice::Enlist => Sign::Enlist,
                    _ => Sign::Idle,
                };
                let is_kept =
                    !self.switchboard().is_accepting() && tokens.keep(token, from, sign, stray.at);
                if is_kept && notice == Notice::Enlist {
                    answer(Notice::Receipt, token);
                }
            }
            Datagram::Notice(..) => {}
        }
        true
    }

    pub fn take_pipe(self: Arc<Self>, socket: Socket, first: &[u8], place: OwnedSemaphorePermit) {
        let arrival = Arrival::new(first, Source::Pipe(socket));
        if let Some(stray) = arrival.and_then(|it| self.routes.deliver(it)) {
            self.take_caller(stray, place, None);
        }
    }

    fn take_caller(
        self: &Arc<Self>,
        arrival: Box<Arrival>,
        place: OwnedSemaphorePermit,
        unproven: Option<OwnedSemaphorePermit>,
    ) {
        let Datagram::Hello(hello @ Hello { message, round_trip_ms, .. }) = arrival.datagram()
        else {
            return;
        };
        let (id, message, began) = (hello.id(), message.to_vec(), arrival.at);
        let source = match &arrival.source {
            Source::Pipe(socket) => socket.source(),
            Source::Address(_) => crate::Source::default(),
        };
        let inbox = self.routes.inbox(id);
        self.routes.deliver(arrival);
        let Some(inbox) = inbox else { return };
        let caller = Caller { id, source, message, round_trip_ms, began, inbox, place, unproven };
        let greeted = Box::pin(self.clone().greet(caller));
        tokio::spawn(async move {
            match greeted.await {
                Some((connection, Ok(carrier), _seat)) => carrier.run(&connection).await,
                Some((connection, Err(cause), _seat)) => connection.finish(Some(cause)).await,
                None => {}
            }
        });
    }

    /// No answer is sent before the owner's first frame: a leader that cannot answer must not win a dial.
    async fn greet(
        self: Arc<Self>,
        caller: Caller,
    ) -> Option<(Connection, Result<Box<Carrier>, CloseCause>, Arc<Seat>)> {
        let Caller { id, source, message, round_trip_ms, began, inbox, place, unproven } = caller;
        if !self.switchboard().accepts_soon().await {
            return None;
        }
        let listener = self.listener.clone();
        let (admitted, message_2) =
            match self.listener.compute(move || shake_hands(&listener, &message, source)).await {
                Ok(shaken) => shaken,
                Err(refusal) => {
                    refuse(inbox, refusal).await;
                    return None;
                }
            };
        let Admitted { handshake, peer, call, limits, seat, budget } = admitted;
        let connection = self.switchboard().register(limits, Some(budget));
        let seat = Arc::new(seat);
        seat.give_to(&connection.outbox);
        self.listener.announce(connection.id, peer, call).await;
        drop(place);
        let first = patiently(limits.handshake_timeout, connection.outbox.take(WINDOW_BYTES)).await;
        let carrier = match first {
            Some(Ok(frames)) => {
                let (mut courier, seal) =
                    (Courier::answering(round_trip_ms), Seal::new(id, handshake));
                courier.vouch(connection.outbox.vouched_bytes());
                let socket = self.socket.get().cloned();
                let mut carrier = Carrier::new(courier, seal, inbox, socket, began);
                carrier.welcome_with(Welcome { message_2, mark: 0, _unproven: unproven }, frames);
                carrier.charge_when_proved(seat.clone());
                Ok(carrier)
            }
            Some(Err(Ending::Fail(cause))) => Err(cause),
            Some(Err(Ending::Close | Ending::Abandon)) => Err(CloseCause::PeerClosed),
            None => Err(CloseCause::HandshakeTimeout),
        };
        Some((connection, carrier, seat))
    }
}

fn shake_hands(
    listener: &Listener,
    message_1: &[u8],
    source: crate::Source,
) -> Result<(Admitted, Message2), Opening> {
    let (mut admitted, mut message_2) =
        (listener.admit(message_1, source)?, [0; size_of::<Message2>()]);
    admitted.handshake.write_message(&[], &mut message_2).map_err(|_| Opening::WrongKey)?;
    Ok((admitted, message_2))
}

/// A datagram gets no refusal. The dialler soon asks by TCP, and hears the cause there.
async fn refuse(inbox: Inbox, refusal: Opening) {
    for arrival in inbox.close() {
        if let Source::Pipe(mut socket) = arrival.source {
            let _ = socket.writer.write(&refusal.start()).await;
        }
    }
}
