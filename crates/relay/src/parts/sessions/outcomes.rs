//! Telling a payer its old outcomes a portion at a time, so that they hold no payment up.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};

use tallyfern_channel::Channel;
use tallyfern_wire::phone::{Ending, ToPhone, Verdict};
use tallyfern_wire::{PaymentHash, StateNumber};

use super::Session;
use super::reminders::{Reminder, Reminders};
use crate::parts::channels::{Channels, Phase};
use crate::parts::mail::Mailboxes;
use crate::parts::payments::{Payment, Payments};

/// Until the phone has said what its link carries. They are enough for it to tell.
const FIRST_PORTION: usize = 64;
/// Beside letters, a portion is this many times smaller.
const BESIDE_LETTERS: usize = 4;
/// A link that carries fewer letters than this takes long over its portions,
const NARROW_PORTION: usize = 100;
/// so each comes with so many later deliveries in brief. They take 3 s at 8 kbit/s.
const BRIEF_PORTION: usize = 256;
/// Their frames then stay small, so that the phone can time them.
const BRIEFS_IN_A_MESSAGE: usize = 32;
/// Of those whose locks are gone. With their preimages they fill a sixteenth of a phone's queue at most,
/// and any more follow as the link drains.
const GREETING_VERDICTS: usize = 1024;

/// The payments whose outcomes a session has yet to tell, refunds first. Their holds stand.
#[derive(Default)]
pub(crate) struct Untold {
    line: VecDeque<PaymentHash>,
    /// So many at the line's start have been told in brief.
    briefed: usize,
    has_told_of_more: bool,
    pub(super) reminders: Reminders,
}

impl Untold {
    pub fn is_empty(&self) -> bool {
        self.line.is_empty()
    }
}

impl Session {
    /// The phone has signed for every state up to `signed`.
    pub fn tell_endings(
        &mut self,
        signed: StateNumber,
        channels: &Channels,
        mail: &Mailboxes,
        payments: &Payments,
    ) {
        // An old copy must hear at once of what another has paid, or it would offer that again.
        let channel = self.tag.and_then(|tag| channels.open(&tag));
        let channel = channel.filter(|it| it.state().number <= signed);
        let outcomes = self.tell_outcomes(channel, mail, payments);
        let mut verdicts = Vec::new();
        let record = self.tag.and_then(|tag| channels.get(&tag));
        // Its lock may stand untaken, long after the relay has stopped waiting for that.
        let is_closing = record.is_some_and(|it| matches!(it.phase, Phase::Closing(_)));
        let (mut room, mut overflow) = (GREETING_VERDICTS, Vec::new());
        for mail in mail.of(self.phone) {
            let is_open = mail.claim.is_some() || mail.verdict.is_none();
            let (hash, verdict) = (mail.letter.face.hash, mail.untold_verdict());
            if verdict == Some(Verdict::Delivered) && channel.is_some() && !is_open && !is_closing {
                verdicts.push(mail);
                continue;
            }
            let revealed = mail.preimage.filter(|_| is_open || is_closing);
            if is_open || room > 0 {
                room -= usize::from(!is_open && (revealed.is_some() || verdict.is_some()));
                revealed.inspect(|&preimage| self.tell(&ToPhone::Revealed(preimage)));
                verdict.inspect(|&verdict| self.tell(&ToPhone::Verdict(hash, verdict)));
            } else {
                overflow.extend(revealed.map(|_| Reminder::Revealed(hash)));
                overflow.extend(verdict.map(|_| Reminder::Verdict(hash)));
            }
        }
        // The phone may have yet to hear the latest.
        verdicts.sort_by_key(|it| Reverse(it.letter.face.expiry));
        let verdicts = verdicts.iter().map(|it| Reminder::Verdict(it.letter.face.hash));
        self.untold.reminders = overflow.into_iter().chain(verdicts).chain(outcomes).collect();
        self.remind_in_greeting(mail, payments);
    }

    /// `channel` is the phone's, if it has its latest state. Gives those that it has signed away.
    fn tell_outcomes(
        &mut self,
        channel: Option<&Channel>,
        mail: &Mailboxes,
        payments: &Payments,
    ) -> Vec<Reminder> {
        let phone = self.phone;
        let updates = channel.iter().flat_map(|it| [it.pending_changes(), it.draft_changes()]);
        let leaving: BTreeSet<_> = updates.flatten().flat_map(|it| it.resolved()).collect();
        // The phone must store each outcome before it signs the hold away, or calls it saved.
        let may_wait = |it: &&Payment| {
            let ending = it.untold_outcome().map(|outcome| outcome.ending);
            matches!(ending, Some(Ending::Delivered(_) | Ending::Refunded(_) | Ending::Declined(_)))
                && channel.is_some_and(|channel| channel.state().lock(&it.face.hash).is_some())
                && !leaving.contains(&it.face.hash)
        };
        let is_signed_away = |it: &&Payment| {
            let is_of_channel = channel.is_some() && Some(it.channel) == self.tag;
            is_of_channel && it.preimage().is_some() && !it.has_hold
        };
        let (known, others): (Vec<_>, Vec<_>) = payments.of(phone).partition(is_signed_away);
        let (mut later, now): (Vec<_>, Vec<_>) = others.into_iter().partition(may_wait);
        later.sort_by_key(|it| it.preimage().is_some());
        for payment in now {
            payment.untold_outcome().inspect(|&outcome| self.tell_outcome(outcome));
            self.agenda.ended.extend(payment.outcome().map(|_| payment.face.hash));
        }
        // A withdrawn draft has left its holds there.
        later.iter().for_each(|it| _ = self.agenda.ended.remove(&it.face.hash));
        self.untold.briefed = 0;
        self.untold.line = later.iter().map(|it| it.face.hash).collect();
        let has_letters = mail.of(phone).any(|mail| mail.is_waiting());
        self.tell_portion(self.portion(has_letters), payments);
        known.iter().map(|it| Reminder::Outcome(it.face.hash)).collect()
    }

    /// Each portion follows the update that resolves the last.
    pub fn tell_more_outcomes(&mut self, channels: &Channels, payments: &Payments) {
        if self.untold.is_empty() || !self.is_ready() {
            return;
        }
        if self.tag.is_none_or(|tag| !channels.can_splice(&tag)) {
            self.tell_portion(usize::MAX, payments);
        } else if self.agenda.ended.is_empty() {
            let has_letters = !self.letters.shown.is_empty();
            let portion = self.portion(has_letters);
            let is_narrow = self.letters.shown.most().is_some_and(|it| it < NARROW_PORTION);
            self.tell_portion(portion, payments);
            if is_narrow && !has_letters {
                self.tell_in_brief(payments);
            }
        }
    }

    /// The link is idle behind a greeting, until the phone's answer has come.
    pub fn follow_greeting_in_brief(&mut self, payments: &Payments) {
        if !self.untold.is_empty() {
            self.frames.end_frame();
            self.tell_in_brief(payments);
        }
    }

    fn tell_in_brief(&mut self, payments: &Payments) {
        let Untold { line, briefed, .. } = &mut self.untold;
        let next = line.iter().skip(*briefed).take(BRIEF_PORTION);
        *briefed += next.len();
        let brief = |hash| {
            let payment = payments.get(hash)?;
            Some((*payment.preimage()?.0.first_chunk()?, payment.untold_outcome()?.decided))
        };
        let deliveries = Vec::from_iter(next.filter_map(brief));
        for some in deliveries.chunks(BRIEFS_IN_A_MESSAGE) {
            self.tell(&ToPhone::Deliveries(some.to_vec()));
        }
    }

    /// With its preimage in the update, an outcome is half as long as a letter.
    fn portion(&self, has_letters: bool) -> usize {
        let most = self.letters.shown.most().unwrap_or(FIRST_PORTION);
        if has_letters { most / BESIDE_LETTERS } else { most }
    }

    fn tell_portion(&mut self, portion: usize, payments: &Payments) {
        let mut left = portion;
        while left > 0
            && let Some(hash) = self.untold.line.pop_front()
        {
            self.untold.briefed = self.untold.briefed.saturating_sub(1);
            if let Some(outcome) = payments.get(&hash).and_then(Payment::untold_outcome) {
                self.tell_outcome(outcome);
                left -= 1;
            }
        }
        let more = !self.untold.is_empty();
        if std::mem::replace(&mut self.untold.has_told_of_more, more) != more {
            self.tell(&ToPhone::MoreOutcomes(more));
        }
    }
}
