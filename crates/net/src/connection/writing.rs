//! From the owner's frames to a connection's records and datagrams, with pings and keep-alives.

use std::task::{Context, Poll};
use std::time::Duration;

use bytes::BytesMut;
use tokio::time::Instant;

use super::{Connection, Session};
use crate::framing::{PING, PONG, put_datagram, put_record};
use crate::noise::{MAX_MESSAGE_BYTES, TAG_BYTES};
use crate::outbox::Ending;
use crate::shortcut::Flight;
use crate::timers::beat_before;

const MAX_PAYLOAD_BYTES: usize = MAX_MESSAGE_BYTES - TAG_BYTES;
const MAX_WRITE_BYTES: usize = 2 * MAX_PAYLOAD_BYTES;
/// Beside a shortcut, TCP carries a flight this often, so that no firewall forgets it.
const TCP_EVERY: Duration = Duration::from_secs(30);

pub struct Writing {
    nonce: u64,
    /// Of the session's unwritten bytes.
    written_bytes: usize,
    sent_at: Instant,
    sent_by_tcp_at: Instant,
    /// The last that it sent was only a pong.
    has_ponged: bool,
    /// The reader meets a broken socket too, after the frames that arrived before the break.
    has_ended: bool,
}

impl Writing {
    pub fn new(now: Instant) -> Self {
        Self {
            nonce: 0,
            written_bytes: 0,
            sent_at: now,
            sent_by_tcp_at: now,
            has_ponged: false,
            has_ended: false,
        }
    }

    /// When to `advance` again, even if the owner sends nothing.
    pub fn due(&self, connection: &Connection, session: &Session) -> Option<Instant> {
        let shortcuts = session.shortcut.as_ref().and_then(|it| it.due());
        let due = self.keep_alive_due(connection, session).into_iter().chain(shortcuts).min();
        due.filter(|_| !self.has_ended && session.unwritten.is_empty())
    }

    fn keep_alive_due(&self, connection: &Connection, session: &Session) -> Option<Instant> {
        let (outbox, limits) = (&connection.outbox, &connection.outbox.limits);
        let period = limits.keep_alive?;
        let period = session.stopwatch.as_ref().map_or(period, |_| period.min(limits.ping_every));
        let latest = self.sent_at + period + period / 4;
        Some(match (self.nonce, self.has_ponged) {
            // Until a dialler has sent a record, replays of its hello can take its seat.
            (0, _) if outbox.budget.is_none() => self.sent_at,
            // A pong is no proof, and each would put the first record off again.
            (0, true) => self.sent_at,
            // It does show life, so the next one is waited for.
            (_, true) => latest,
            // Idle links drift to a beat that they share, so that one wake-up serves them all.
            _ => Some(beat_before(connection.switchboard.epoch(), period, latest))
                .filter(|&beat| beat + period / 2 >= latest)
                .unwrap_or(latest),
        })
    }

    /// Sends all that it can.
    pub fn advance(
        &mut self,
        context: &mut Context,
        (connection, session): (&Connection, &mut Session),
        now: Instant,
    ) {
        while !self.has_ended && self.flush(context, session) {
            if std::mem::take(&mut session.owes_pong) {
                put_datagram(&mut session.unwritten, PONG);
                (self.sent_at, self.has_ponged) = (now, true);
            }
            match connection.outbox.try_take(MAX_WRITE_BYTES).transpose() {
                Ok(frames) => {
                    let is_idle = frames.is_none();
                    self.send(frames.unwrap_or_default(), (connection, session), now);
                    if is_idle && session.unwritten.is_empty() {
                        return;
                    }
                }
                Err(Ending::Close) => self.close(session, now),
                Err(Ending::Abandon | Ending::Fail(_)) => self.has_ended = true,
            }
        }
    }

    /// Tells whether all is written.
    fn flush(&mut self, context: &mut Context, session: &mut Session) -> bool {
        while let rest @ [_, ..] = &session.unwritten[self.written_bytes..] {
            match session.socket.writer.poll_write(context, rest) {
                Poll::Ready(Ok(bytes @ 1..)) => self.written_bytes += bytes,
                Poll::Ready(_) => {
                    self.has_ended = true;
                    return false;
                }
                Poll::Pending => return false,
            }
        }
        (session.unwritten, self.written_bytes) = (Vec::new(), 0);
        true
    }

    fn close(&mut self, session: &mut Session, now: Instant) {
        if session.shortcut.as_ref().is_some_and(|it| it.has_unsure_bytes()) {
            self.put_records(&[], session, now);
        } else if session.unwritten.is_empty() {
            session.socket.writer.finish();
            self.has_ended = true;
        }
    }

    /// With no frames, it sends only what is due.
    fn send(
        &mut self,
        frames: BytesMut,
        (connection, session): (&Connection, &mut Session),
        now: Instant,
    ) {
        let is_keep_alive = self.keep_alive_due(connection, session).is_some_and(|at| at <= now);
        let Session { ciphers, shortcut, stopwatch, .. } = session;
        let is_owed = shortcut.as_mut().is_some_and(|it| it.look(ciphers, now));
        if frames.is_empty() && !is_keep_alive && !is_owed {
            return;
        }
        (self.sent_at, self.has_ponged) = (now, false);
        let is_ping = shortcut.as_mut().is_some_and(|it| it.take_lost_ping())
            || stopwatch.as_ref().is_some_and(|it| it.start());
        let flight = Flight { frames, is_keep_alive, is_ping };
        let may_skip_tcp = self.nonce > 0 && now < self.sent_by_tcp_at + TCP_EVERY;
        if may_skip_tcp && shortcut.as_mut().is_some_and(|it| it.try_send(ciphers, &flight, now)) {
            return;
        }
        if is_ping {
            put_datagram(&mut session.unwritten, PING);
        }
        self.put_records(&flight.frames, session, now);
    }

    fn put_records(&mut self, frames: &[u8], session: &mut Session, now: Instant) {
        let Session { ciphers, shortcut, unwritten, .. } = session;
        self.sent_by_tcp_at = now;
        if let Some(shortcut) = shortcut
            && shortcut.put_pieces((ciphers, &mut self.nonce), (frames, unwritten), now)
        {
            return;
        }
        let keep_alive = frames.is_empty().then_some(frames);
        for payload in frames.chunks(MAX_PAYLOAD_BYTES).chain(keep_alive) {
            put_record(unwritten, payload.len() + TAG_BYTES, |out| {
                ciphers.write_message(self.nonce, payload, out)
            })
            .expect("the payload fits, and 62-bit nonces do not run out");
            self.nonce += 1;
        }
    }
}
