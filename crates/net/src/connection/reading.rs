//! From a connection's records and datagrams to its owner's frames.

use std::task::{Context, Poll, ready};

use bytes::BytesMut;
use futures_util::future::BoxFuture;
use tokio::time::Instant;

use super::{Connection, PROOF_TIMEOUT, Session};
use crate::delivery::Delivery;
use crate::framing::{PIECE, PING, PONG, put_payload, take_record};
use crate::shortcut::Signs;
use crate::timers::Patience;
use crate::{CloseCause, Event};

pub struct Reading {
    delivery: Delivery,
    nonce: u64,
    is_piece_next: bool,
    /// A frame that has found the owner's queue full.
    handing: Option<BoxFuture<'static, ()>>,
    rests_until: Option<Instant>,
    /// Only a wait for the peer counts: time spent on a full queue is our own.
    silence: Option<Patience>,
    /// Any byte shows life, as a record may be slow to cross. But a replayed hello has no record.
    proof: Option<Patience>,
}

impl Reading {
    pub fn new(connection: &Connection, now: Instant) -> Self {
        let limits = &connection.outbox.limits;
        let proof = |_| Patience::new(limits.idle_timeout + PROOF_TIMEOUT, now);
        Self {
            delivery: Delivery::new(connection),
            nonce: 0,
            is_piece_next: false,
            handing: None,
            rests_until: None,
            silence: None,
            proof: limits.keep_alive.map(proof),
        }
    }

    /// When to `advance` again, even if nothing comes.
    pub fn due(&self) -> Option<Instant> {
        let waits = self.silence.iter().chain(&self.proof).map(Patience::due);
        waits.chain(self.rests_until).min()
    }

    /// Hands over all that it can.
    pub fn advance(
        &mut self,
        context: &mut Context,
        (connection, session): (&Connection, &mut Session),
        now: Instant,
    ) -> Result<(), CloseCause> {
        if let Some(shortcut) = &mut session.shortcut {
            let before = session.stream.len();
            let signs =
                shortcut.take_datagrams(context, (&session.ciphers, &mut session.stream), now)?;
            self.delivery.spend(session.stream.len() - before, now);
            self.heed(signs, session);
        }
        let outbox = &connection.outbox;
        if self.read(context, (connection, session), now)?.is_pending() {
            self.silence = None;
        } else if self.silence(connection, session, now).is_over(now) {
            return Err(CloseCause::IdleTimeout);
        }
        let early_bytes = session.shortcut.as_ref().map_or(0, |it| it.held_bytes());
        let unread_bytes = session.socket.reader.received.len();
        self.delivery.hold(unread_bytes + session.stream.len() + early_bytes);
        self.proof.take_if(|_| outbox.is_proven());
        match self.proof.as_mut().is_some_and(|it| it.is_over(now)) {
            true => Err(CloseCause::HandshakeTimeout),
            false => Ok(()),
        }
    }

    fn silence(
        &mut self,
        connection: &Connection,
        session: &Session,
        now: Instant,
    ) -> &mut Patience {
        let (outbox, limits) = (&connection.outbox, &connection.outbox.limits);
        // A dialler's first keep-alive comes a whole round trip after the answer has left.
        let is_awaited = limits.keep_alive.is_some() && outbox.budget.is_some() && self.nonce == 0;
        self.silence.get_or_insert_with(|| {
            session.stopwatch.iter().for_each(|it| it.note_life());
            let way_back = limits.handshake_timeout / 2 * u32::from(is_awaited);
            Patience::new(limits.idle_timeout + way_back, now)
        })
    }

    fn heed(&mut self, Signs { is_alive, pong }: Signs, session: &Session) {
        self.silence.take_if(|_| is_alive);
        if let Some((stopwatch, round_trip)) = session.stopwatch.as_ref().zip(pong) {
            stopwatch.stop_at(round_trip);
        }
    }

    /// Ready once only the peer can bring more.
    fn read(
        &mut self,
        context: &mut Context,
        (connection, session): (&Connection, &mut Session),
        now: Instant,
    ) -> Poll<Result<(), CloseCause>> {
        let mut has_taken = false;
        loop {
            ready!(self.hand_over(context, (connection, &mut session.stream), now))?;
            let reader = &mut session.socket.reader;
            if let Some(record) = take_record(&mut reader.received) {
                self.open(&record, (connection, session), now)?;
                has_taken = true;
                continue;
            }
            self.delivery.trim(&mut session.stream);
            if std::mem::take(&mut has_taken) {
                reader.received = BytesMut::from(&reader.received[..]);
            }
            let kept_bytes = reader.received.len();
            if reader.poll_fill(context)?.is_pending() {
                return Poll::Ready(Ok(()));
            }
            self.silence = None;
            self.delivery.spend(reader.received.len() - kept_bytes, now);
            self.delivery.hold(reader.received.len() + session.stream.len());
        }
    }

    /// Ready once `stream` has no whole frame, and the pace allows more.
    fn hand_over(
        &mut self,
        context: &mut Context,
        (connection, stream): (&Connection, &mut BytesMut),
        now: Instant,
    ) -> Poll<Result<(), CloseCause>> {
        loop {
            self.handing.take_if(|it| it.as_mut().poll(context).is_ready());
            self.rests_until = self.delivery.rests_until(now);
            if self.handing.is_some() || self.rests_until.is_some() {
                return Poll::Pending;
            }
            let Some(bytes) = self.delivery.next_frame(connection, stream)? else {
                return Poll::Ready(Ok(()));
            };
            let (board, connection) = (&connection.switchboard, connection.id);
            if let Err(event) = board.try_report(Event::Frame { connection, bytes }) {
                let board = board.clone();
                self.handing = Some(Box::pin(async move { board.report(event).await }));
            }
        }
    }

    fn open(
        &mut self,
        record: &[u8],
        (connection, session): (&Connection, &mut Session),
        now: Instant,
    ) -> Result<(), CloseCause> {
        let Session { ciphers, stream, shortcut, stopwatch, owes_pong, .. } = session;
        match (record, stopwatch, shortcut) {
            (_, _, Some(shortcut)) if self.is_piece_next => {
                let signs = shortcut.take_piece((ciphers, self.nonce), (record, stream), now)?;
                self.is_piece_next = false;
                self.heed(signs, session);
            }
            (PIECE, _, Some(_)) => {
                self.is_piece_next = true;
                return Ok(());
            }
            (PING, ..) if connection.outbox.limits.keep_alive.is_some() => {
                *owes_pong = true;
                return Ok(());
            }
            (PONG, Some(stopwatch), _) => {
                stopwatch.stop();
                return Ok(());
            }
            (_, _, shortcut) => {
                let before = stream.len();
                put_payload(stream, record, |it, out| ciphers.read_message(self.nonce, it, out))?;
                shortcut.iter_mut().for_each(|it| it.count_plain(stream.len() - before, stream));
            }
        }
        self.nonce += 1;
        connection.outbox.note_proof();
        Ok(())
    }
}
