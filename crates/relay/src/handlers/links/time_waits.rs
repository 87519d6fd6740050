//! What each payment of an awake phone waits for, read off the records after the session's turn.

use tallyfern_admin::Holdup;
use tallyfern_wire::{ConnectionId, PaymentHash};

use crate::borrows::TimeWaitsHandler;
use crate::parts::gauges::{Goal, Stage};
use crate::parts::mail::{Mail, Mailbox};
use crate::parts::payments::Payments;
use crate::parts::sessions::{Session, Splice};
use crate::timing::PHONE_ANSWER_MS;

impl TimeWaitsHandler<'_> {
    pub fn time_waits(&mut self, connection: ConnectionId) {
        let now_ms = self.context.now_ms;
        let is_due = self.gauges.stopwatches().is_due(connection, now_ms);
        let Some(session) = is_due.then(|| self.sessions.get(&connection)).flatten() else {
            return;
        };
        let channel = session.tag().and_then(|tag| self.channels.open(&tag));
        let scene = Scene {
            session,
            mail: self.mail.mailbox(session.phone()),
            payments: self.payments,
            flights: channel
                .map_or(0, |it| 2 * it.state().number + u64::from(it.pending_changes().is_some())),
            is_in_line: self.pace.is_waiting(connection),
            towers: self
                .towers
                .awaited_by(connection)
                .map(|(group, has_reveal)| (Stage::Idle(Holdup::Towers(Some(group))), has_reveal)),
            now_ms,
        };
        let first = scene.first_flight();
        if session.is_greeted() && matches!(first, Stage::Idle(_)) {
            self.gauges.stopwatches_mut().on_greeted_without_height(connection);
        }
        let opening = (!session.is_ready() || matches!(first, Stage::Idle(_))).then_some(first);
        let answer_ms = session.presence().round_trip_ms() + PHONE_ANSWER_MS;
        let stage = |goal, hash: &_| match goal {
            Goal::Paid => scene.of_letter(scene.mail.get(hash)?),
            Goal::Saved => scene.of_offer(hash),
        };
        self.gauges.stopwatches_mut().look(connection, (opening, answer_ms), stage, now_ms);
    }
}

struct Scene<'a> {
    session: &'a Session,
    mail: Mailbox<'a>,
    payments: &'a Payments,
    /// It grows as an update is signed, and again as it completes.
    flights: u64,
    is_in_line: bool,
    /// If towers have yet to answer a request of the phone, and whether that has a reveal.
    towers: Option<(Stage, bool)>,
    now_ms: u64,
}

impl Scene<'_> {
    /// A phone does nothing without a height from its towers.
    fn first_flight(&self) -> Stage {
        let lacks_height = !self.session.presence().has_towers();
        let towers = self.towers.filter(|_| lacks_height).map(|(stage, _)| stage);
        towers.unwrap_or(Stage::Asked(Holdup::Phone, 0))
    }

    fn awaiting_a_start(&self, otherwise: Holdup) -> Stage {
        Stage::Idle(match self.session.splice() {
            Splice::Wanted | Splice::Invited => Holdup::Splice,
            Splice::NotBefore(_) if self.is_in_line => Holdup::Door,
            Splice::NotBefore(_) => otherwise,
        })
    }

    fn of_offer(&self, hash: &PaymentHash) -> Option<Stage> {
        let agenda = self.session.agenda();
        Some(match (self.payments.get(hash), agenda.inquired_of(hash)) {
            (Some(payment), _) if !payment.is_proposed() => return None,
            (Some(_), _) if self.session.is_greeted() => Stage::Asked(Holdup::Phone, 1),
            (None, Some(relay)) => Stage::Asked(Holdup::Trunk(relay), 0),
            _ if !self.session.is_greeted() || agenda.offer_count() == 0 => self.first_flight(),
            _ => self.awaiting_a_start(Holdup::Phone),
        })
    }

    fn of_letter(&self, mail: &Mail) -> Option<Stage> {
        let (letters, face, trunk) =
            (self.session.letters(), mail.letter.face, Holdup::Trunk(mail.origin));
        let stage = if mail.verdict.is_some() || !(mail.is_waiting() || mail.is_pending()) {
            return None;
        } else if mail.is_pending() {
            Stage::Asked(trunk, 1)
        } else if letters.is_ready(face) {
            let awaited = letters.awaited_lock(self.now_ms).and_then(|it| self.mail.get(it));
            self.awaiting_a_start(awaited.map_or(Holdup::Phone, |it| Holdup::Trunk(it.origin)))
        } else if mail.claim.is_some() || mail.upstream.is_some() {
            let towers = self.towers.filter(|&(_, has_reveal)| has_reveal);
            towers.map_or(Stage::Asked(Holdup::Phone, 1 + self.flights), |(stage, _)| stage)
        } else if letters.sent_at_ms(&face.hash).is_some() {
            Stage::Asked(trunk, 0)
        } else if self.session.shown().token(&face.hash).is_some() {
            let lacks_room = letters.blocked().is_some_and(|least| face.amount >= least);
            self.awaiting_a_start(if lacks_room { Holdup::Splice } else { trunk })
        } else {
            self.first_flight()
        };
        Some(stage)
    }
}
