//! Outbound connections, and links that redial.

mod persistence;

use std::future::pending;
use std::io::ErrorKind;
use std::iter::zip;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::BytesMut;
use futures_util::stream::{FuturesUnordered, StreamExt};
use tallyfern_wire::crypto::{DhKey, DhPublic};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

pub use self::persistence::Persistence;
use crate::connection::{Connection, Session};
use crate::detour::{Trials, Way};
use crate::framing::{Opening, put_payload, put_record};
use crate::names::Route;
use crate::noise::{self, MESSAGE_1_OVERHEAD_BYTES};
use crate::outbox::{Ending, Outbox};
use crate::socket::{Meter, Socket};
use crate::standby::{stand_by, token_for};
use crate::timers::patiently;
use crate::{CloseCause, Event, Limits, LinkId, MAX_HELLO_BYTES, Switchboard, names};

/// A dial that has waited this much longer than an answer should take asks the followers to carry it.
pub const DETOUR_AFTER: Duration = Duration::from_secs(1);
const MIN_REDIAL_PAUSE: Duration = Duration::from_millis(100);
const MAX_REDIAL_PAUSE: Duration = Duration::from_millis(300);

#[derive(Clone)]
pub struct Dial {
    /// `host:port` of each server that holds `peer_key`.
    pub addresses: Vec<String>,
    pub own_key: Arc<DhKey>,
    pub peer_key: DhPublic,
    /// At most [`MAX_HELLO_BYTES`]. It may be delivered more than once, and lacks forward secrecy.
    pub hello: Vec<u8>,
    pub limits: Limits,
}

pub async fn dial_once(connection: Connection, dial: Box<Dial>) {
    // Boxed, so that an idle connection does not keep the room that its handshake needed.
    let handshake = Box::pin(async {
        tokio::select! {
            biased;
            cause = called_off(&connection) => Err(cause),
            session = shake_hands(&dial, &connection.switchboard, None, Some(DETOUR_AFTER)) => session,
        }
    })
    .await;
    match handshake {
        Ok(Answered { place, session, .. }) => {
            with_tokens_left(
                &connection.switchboard,
                &connection.outbox,
                dial,
                place,
                connection.run(Ok(session)),
            )
            .await;
        }
        Err(cause) => connection.finish(Some(cause)).await,
    }
}

/// While the connection is `carried`, the group's other servers can tell it of a takeover.
pub async fn with_tokens_left(
    switchboard: &Switchboard,
    outbox: &Outbox,
    dial: Box<Dial>,
    place: usize,
    carried: impl Future<Output = ()>,
) {
    let token = token_for(&dial);
    let Dial { addresses: mut others, .. } = { *dial };
    others.swap_remove(place);
    let needs_tokens = !others.is_empty();
    tokio::select! {
        biased;
        () = carried => {}
        _ = apart(stand_by(switchboard, outbox, token, others)), if needs_tokens => {}
    }
}

/// `work` is polled only when it has been woken itself, and not for each packet of its task's link.
fn apart<T>(work: impl Future<Output = T>) -> impl Future<Output = T> {
    let mut one = FuturesUnordered::from_iter([work]);
    async move { one.next().await.expect("there is one") }
}

/// A dial goes on if it has frames to flush, or if the peer must not see it end.
pub async fn called_off(connection: &Connection) -> CloseCause {
    match connection.outbox.ending().await {
        Ending::Fail(cause) => cause,
        Ending::Close if connection.outbox.is_empty() => CloseCause::PeerClosed,
        Ending::Close | Ending::Abandon => pending().await,
    }
}

pub async fn keep_dialling(switchboard: Switchboard, link: LinkId, dial: Dial) {
    let dial = Dial { limits: switchboard.fit_to_mesh(dial.limits), ..dial };
    let (mut trials, mut better) = (Trials::new(&switchboard, &dial), None);
    let mut last_way = Way::default();
    loop {
        let answered = match better.take() {
            Some(better) => Some(better),
            None => tokio::select! {
                biased;
                answered = dial_directly(&switchboard, link, &dial) => answered,
                answered = trials.any_way() => Some(answered),
            },
        };
        let Some(Answered { place, way, mut session }) = answered else { return };
        if way.is_direct() && dial.limits.keep_alive.is_some() {
            session.try_shortcut(&switchboard).await;
        }
        let Some(connection) = switchboard.register_on_link(link, dial.limits, way) else { return };
        if std::mem::replace(&mut last_way, way) != way {
            tracing::warn!(addresses = ?dial.addresses, "this server is now reached {way}");
        }
        switchboard.report(Event::Dialled { link, connection: connection.id }).await;
        let stopwatch =
            switchboard.ferry().map(|_| session.time_with_pings(dial.limits.ping_every));
        let reroute = async {
            if let Some(stopwatch) = &stopwatch {
                better = Some(trials.better_way(way, stopwatch).await);
                connection.outbox.end(Ending::Fail(CloseCause::Rerouted));
            }
            pending().await
        };
        let carried = connection.run(Ok(session));
        tokio::select! {
            biased;
            () = with_tokens_left(&connection.switchboard, &connection.outbox, Box::new(dial.clone()), place, carried) => {}
            () = apart(reroute) => {}
        }
        // Its successor holds the dial until it can answer.
        let is_taken_over =
            matches!(connection.outbox.try_ending(), Some(Ending::Fail(CloseCause::TakenOver)));
        drop(connection);
        if let Some(stopwatch) = &stopwatch {
            better = trials.after_link((way, stopwatch), better).await;
        }
        if better.is_none() && !is_taken_over {
            sleep(MIN_REDIAL_PAUSE).await;
        }
    }
}

/// `None` once the link has been ended.
async fn dial_directly(switchboard: &Switchboard, link: LinkId, dial: &Dial) -> Option<Answered> {
    let (mut pause, mut last_cause) = (MIN_REDIAL_PAUSE, None);
    while switchboard.has_link(link) {
        match shake_hands(dial, switchboard, None, None).await {
            Ok(answered) => return Some(answered),
            Err(cause) if last_cause.as_ref() == Some(&cause) => {}
            Err(cause) => {
                if cause == CloseCause::HandshakeTimeout {
                    let half = dial.limits.handshake_timeout / 2;
                    tracing::warn!(
                        addresses = ?dial.addresses,
                        "no link: the server is silent, or a round trip to it takes over {half:?}"
                    );
                } else if is_outage(&cause) {
                    tracing::debug!(addresses = ?dial.addresses, %cause, "link is down");
                } else {
                    tracing::warn!(addresses = ?dial.addresses, %cause, "link is refused");
                }
                last_cause = Some(cause);
            }
        }
        sleep(pause).await;
        pause = MAX_REDIAL_PAUSE.min(pause * 3 / 2);
    }
    None
}

/// Whether the server is merely down or not leading, which says the least about why a dial failed.
fn is_outage(cause: &CloseCause) -> bool {
    use CloseCause::{HandshakeTimeout, Io, NoNameServer, NoNetwork, NotAccepting, Unreachable};
    matches!(
        cause,
        Unreachable { .. }
            | NoNameServer { .. }
            | NoNetwork
            | NotAccepting
            | HandshakeTimeout
            | Io(_)
    )
}

pub struct Answered {
    /// Of the address that has answered.
    pub place: usize,
    pub way: Way,
    pub session: Box<Session>,
}

/// Sends one message 1 to every address, and keeps the first socket whose answer is authentic.
pub async fn shake_hands(
    dial: &Dial,
    switchboard: &Switchboard,
    through: Option<usize>,
    detour_after: Option<Duration>,
) -> Result<Answered, CloseCause> {
    if dial.hello.len() > MAX_HELLO_BYTES {
        return Err(CloseCause::HelloTooLarge { bytes: dial.hello.len() });
    }
    let mut handshake = noise::initiator(&dial.own_key, &dial.peer_key);
    let mut opening = Opening::Message1.start();
    put_record(&mut opening, MESSAGE_1_OVERHEAD_BYTES + dial.hello.len(), |out| {
        handshake.write_message(&dial.hello, out)
    })
    .map_err(|_| CloseCause::WrongKey)?;

    let mut stream = BytesMut::new();
    let open = |message: &[u8]| {
        put_payload(&mut stream, message, |sealed, out| handshake.read_message(sealed, out))
    };
    let (answer, persistence) = (Opening::Message2, Persistence::Wired);
    let question = Question { opening, answer, persistence, through, detour_after };
    let (place, socket, ()) = ask_all(dial, &question, switchboard, open).await?;
    let way = Way { through, is_carried: socket.reader.is_carried() };
    Ok(Answered { place, way, session: Session::new(socket, handshake, stream, Vec::new()) })
}

/// What each address is asked, by TCP.
pub struct Question {
    pub opening: Vec<u8>,
    pub answer: Opening,
    pub persistence: Persistence,
    /// See [`Way::through`].
    pub through: Option<usize>,
    /// From then on, or once all have refused, it asks followers to carry it to their leader.
    pub detour_after: Option<Duration>,
}

/// Gives the place and the socket of the first address whose first record will `open`.
pub async fn ask_all<T>(
    dial: &Dial,
    question: &Question,
    switchboard: &Switchboard,
    mut open: impl FnMut(&[u8]) -> Result<T, CloseCause>,
) -> Result<(usize, Socket, T), CloseCause> {
    let began = Instant::now();
    let detour_after = question.detour_after.filter(|_| dial.addresses.len() > 1);
    let (persistence, has_failure) = (question.persistence, &watch::Sender::new(false));
    let has_wanted_detour = &Vec::from_iter(dial.addresses.iter().map(|_| AtomicBool::new(false)));
    let attempt = |index: usize, turn: Turn| async move {
        match (turn, persistence.head_start(index)) {
            (Turn::First, Duration::ZERO) | (Turn::Last, _) => {}
            (Turn::First, wait) => {
                drop(timeout(wait, has_failure.subscribe().wait_for(|&it| it)).await);
            }
            (Turn::Again { failures }, _) => {
                // The pauses grow, and the dial could end before it had asked for a detour.
                let due = detour_after.filter(|_| !has_wanted_detour[index].load(Relaxed));
                let most = due.and_then(|it| it.checked_sub(began.elapsed()));
                sleep(
                    persistence.pause(failures, began.elapsed()).min(most.unwrap_or(Duration::MAX)),
                )
                .await;
            }
        }
        // A connection may take seconds, so this is decided as it stands.
        let wants_detour = || {
            let is_due = detour_after.is_some_and(|it| began.elapsed() >= it);
            has_wanted_detour[index].store(is_due, Relaxed);
            is_due || turn == Turn::Last
        };
        (index, turn, ask(dial, index, question, wants_detour, switchboard).await)
    };
    let mut attempts: FuturesUnordered<_> =
        (0..dial.addresses.len()).map(|index| attempt(index, Turn::First)).collect();
    let mut failures = vec![None; dial.addresses.len()];
    let mut has_last_turn = detour_after.is_some();
    let race = async {
        while failures.contains(&None) {
            let (index, turn, answer) = attempts.next().await?;
            match answer.and_then(|(socket, message)| Ok((index, socket, open(&message)?))) {
                Ok(authentic) => return Some(authentic),
                Err(cause) => {
                    if is_outage(&cause) {
                        attempts.push(attempt(index, turn.next()));
                    }
                    has_failure.send_replace(true);
                    failures[index] = Some(cause);
                }
            }
            if !failures.contains(&None) && std::mem::take(&mut has_last_turn) {
                attempts.clear();
                for (index, failure) in failures.iter_mut().enumerate() {
                    let may_carry = !has_wanted_detour[index].load(Relaxed);
                    if failure.take_if(|it| may_carry && *it == CloseCause::NotAccepting).is_some()
                    {
                        attempts.push(attempt(index, Turn::Last));
                    }
                }
            }
        }
        None
    };
    let winner = patiently(dial.limits.handshake_timeout, race).await.flatten();
    if winner.is_none() && failures.contains(&Some(CloseCause::NotAccepting)) {
        sleep_until(began + persistence.wait_for_election()).await;
    }
    winner.ok_or_else(|| most_telling(&dial.addresses, failures))
}

#[derive(Clone, Copy, PartialEq)]
enum Turn {
    First,
    Again {
        failures: u32,
    },
    /// All have refused, but a follower may know a leader that the dialler cannot reach.
    Last,
}

impl Turn {
    fn next(self) -> Self {
        let earlier = if let Self::Again { failures } = self { failures } else { 0 };
        Self::Again { failures: earlier + 1 }
    }
}

async fn ask(
    dial: &Dial,
    place: usize,
    question: &Question,
    wants_detour: impl FnOnce() -> bool,
    switchboard: &Switchboard,
) -> Result<(Socket, BytesMut), CloseCause> {
    let exchange = async {
        let meter = switchboard.meter();
        let mut socket = match question.through.zip(switchboard.ferry()) {
            Some((other, ferry)) => {
                let tunnel = Box::pin(ferry.connect_through(other, dial.peer_key, place));
                Socket::new(tunnel.await?, meter)?
            }
            None => {
                let (address, persistence) = (&dial.addresses[place], question.persistence);
                let connecting = connect(address, persistence.route(place), meter);
                let connected = timeout(persistence.connect_limit(place), connecting).await;
                let Ok(socket) = connected else { return pending().await };
                socket?
            }
        };
        let mut opening = if wants_detour() { Opening::Detour.start() } else { Vec::new() };
        opening.extend(&question.opening);
        socket.writer.write(&opening).await?;
        let message = socket.reader.read_opening(question.answer).await?;
        Ok((socket, message))
    };
    exchange.await.map_err(|cause| match cause {
        CloseCause::PeerClosed => CloseCause::NotAccepting,
        cause => cause,
    })
}

pub async fn connect(
    address: &str,
    route: Route,
    meter: &Arc<Meter>,
) -> Result<Socket, CloseCause> {
    let stream = names::connect_by(address, route).await.map_err(|error| match error.kind() {
        ErrorKind::ConnectionReset => CloseCause::PeerClosed,
        ErrorKind::NetworkUnreachable | ErrorKind::NetworkDown => CloseCause::NoNetwork,
        _ => CloseCause::Unreachable { address: address.into(), reason: error.to_string() },
    })?;
    Ok(Socket::new(stream, meter)?)
}

/// `None` stands for an address that never answered.
fn most_telling(addresses: &[String], failures: Vec<Option<CloseCause>>) -> CloseCause {
    let silence = |address: &String| match names::is_unanswered(address) {
        true => CloseCause::NoNameServer { address: address.clone() },
        false => CloseCause::HandshakeTimeout,
    };
    let causes = zip(addresses, failures).map(|(at, cause)| cause.unwrap_or_else(|| silence(at)));
    // Where one address has a route, the lack of one to another is not the trouble.
    let rank = |cause: &CloseCause| {
        (is_outage(cause), *cause != CloseCause::HandshakeTimeout, *cause == CloseCause::NoNetwork)
    };
    causes.min_by_key(rank).unwrap_or(CloseCause::NoAddress)
}
