//! Telling a payer its old outcomes a portion at a time, so that they hold no payment up.

use std::collections::{BTreeSet, VecDeque};

use tallyfern_wire::phone::{Ending, ToPhone};
use tallyfern_wire::{ConnectionId, PaymentHash, StateNumber};

use crate::Relay;
use crate::payments::Payment;

/// Until the phone has said what its link carries. They are enough for it to tell.
const FIRST_PORTION: usize = 64;
/// Beside letters, a portion is this many times smaller.
const BESIDE_LETTERS: usize = 4;
/// A link that carries fewer letters than this takes long over its portions,
const NARROW_PORTION: usize = 100;
/// so each comes with so many later deliveries in brief. They take 3 s at 8 kbit/s.
const BRIEF_PORTION: usize = 256;

/// The payments whose outcomes a session has yet to tell, refunds first. Their holds stand.
#[derive(Default)]
pub(crate) struct Untold {
    line: VecDeque<PaymentHash>,
    /// So many at the line's start have been told in brief.
    briefed: usize,
    has_told_of_more: bool,
}

impl Untold {
    pub fn is_empty(&self) -> bool {
        self.line.is_empty()
    }
}

impl Relay {
    /// The phone has signed for every state up to `signed`.
    pub(super) fn tell_outcomes(&mut self, connection: ConnectionId, signed: StateNumber) {
        let (phone, tag) = (self.sessions[&connection].phone, self.sessions[&connection].tag);
        // An old copy must hear at once of what another has paid, or it would offer that again.
        let channel = tag.and_then(|tag| self.open_channel(&tag));
        let channel = channel.filter(|it| it.state().number <= signed);
        let updates = channel.iter().flat_map(|it| [it.pending_changes(), it.draft_changes()]);
        let leaving: BTreeSet<_> = updates.flatten().flat_map(|it| it.resolved()).collect();
        // The phone must store each outcome before it signs the hold away, or calls it saved.
        let may_wait = |it: &&Payment| {
            let ending = it.untold_outcome().map(|outcome| outcome.ending);
            matches!(ending, Some(Ending::Delivered(_) | Ending::Refunded(_)))
                && channel.is_some_and(|channel| channel.state().lock(&it.face.hash).is_some())
                && !leaving.contains(&it.face.hash)
        };
        let (mut later, now): (Vec<_>, Vec<_>) = self.payments.of(phone).partition(may_wait);
        later.sort_by_key(|it| it.preimage().is_some());
        let session = &mut self.sessions[&connection];
        for payment in now {
            payment.untold_outcome().inspect(|&outcome| session.tell_outcome(outcome));
            session.agenda.ended.extend(payment.outcome().map(|_| payment.face.hash));
        }
        // A withdrawn draft has left its holds there.
        later.iter().for_each(|it| _ = session.agenda.ended.remove(&it.face.hash));
        session.untold.briefed = 0;
        session.untold.line = later.iter().map(|it| it.face.hash).collect();
        let has_letters = self.mail.of(phone).any(|mail| mail.is_waiting());
        self.tell_portion(connection, self.portion(connection, has_letters));
    }

    /// Each portion follows the update that resolves the last.
    pub(super) fn tell_more_outcomes(&mut self, connection: ConnectionId) {
        let session = &self.sessions[&connection];
        if session.untold.is_empty() || session.stage != super::Stage::Ready {
            return;
        }
        if session.tag.is_none_or(|tag| !self.can_splice(&tag)) {
            self.tell_portion(connection, usize::MAX);
        } else if session.agenda.ended.is_empty() {
            let has_letters = !session.letters.shown.is_empty();
            let portion = self.portion(connection, has_letters);
            let is_narrow = session.letters.shown.most().is_some_and(|it| it < NARROW_PORTION);
            self.tell_portion(connection, portion);
            if is_narrow && !has_letters {
                self.tell_in_brief(connection);
            }
        }
    }

    fn tell_in_brief(&mut self, connection: ConnectionId) {
        let session = &mut self.sessions[&connection];
        let Untold { line, briefed, .. } = &mut session.untold;
        let next = line.iter().skip(*briefed).take(BRIEF_PORTION);
        *briefed += next.len();
        let brief = |hash| {
            let payment = self.payments.get(hash)?;
            Some((*payment.preimage()?.0.first_chunk()?, payment.untold_outcome()?.decided))
        };
        let deliveries = Vec::from_iter(next.filter_map(brief));
        if !deliveries.is_empty() {
            session.tell(&ToPhone::Deliveries(deliveries));
        }
    }

    /// With its preimage in the update, an outcome is half as long as a letter.
    fn portion(&self, connection: ConnectionId, has_letters: bool) -> usize {
        let most = self.sessions[&connection].letters.shown.most().unwrap_or(FIRST_PORTION);
        if has_letters { most / BESIDE_LETTERS } else { most }
    }

    fn tell_portion(&mut self, connection: ConnectionId, portion: usize) {
        let session = &mut self.sessions[&connection];
        let mut left = portion;
        while left > 0
            && let Some(hash) = session.untold.line.pop_front()
        {
            session.untold.briefed = session.untold.briefed.saturating_sub(1);
            if let Some(outcome) = self.payments.get(&hash).and_then(Payment::untold_outcome) {
                session.tell_outcome(outcome);
                left -= 1;
            }
        }
        let more = !session.untold.is_empty();
        if std::mem::replace(&mut session.untold.has_told_of_more, more) != more {
            session.tell(&ToPhone::MoreOutcomes(more));
        }
    }
}
