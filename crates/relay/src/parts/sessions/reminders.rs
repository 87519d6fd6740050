//! Telling a phone again of the deliveries that it has not acknowledged, as its towers lack their
//! pages. Their locks are gone, so they go behind all else, a portion at a time.

use std::collections::VecDeque;

use tallyfern_wire::PaymentHash;
use tallyfern_wire::limits::{LETTER_BATCH_MS, MAX_ANNOUNCED_LETTERS};
use tallyfern_wire::phone::ToPhone;

use super::Session;
use crate::effects::{Effects, Timer};
use crate::parts::mail::{Mailbox, Mailboxes};
use crate::parts::payments::Payments;

/// In the greeting, and while the phone acknowledges none. They take 0.6 s at 8 kbit/s.
const LEAST_PORTION: usize = 16;
/// So such portions use a quarter of the narrowest link.
const PAUSE_MS: u64 = LETTER_BATCH_MS / 2;

#[derive(Clone, Copy)]
pub(super) enum Reminder {
    Verdict(PaymentHash),
    Outcome(PaymentHash),
}

impl Reminder {
    /// `None` once the phone has acknowledged it.
    fn message(self, mail: Mailbox, payments: &Payments) -> Option<ToPhone> {
        Some(match self {
            Self::Verdict(hash) => ToPhone::Verdict(hash, mail.get(&hash)?.untold_verdict()?),
            Self::Outcome(hash) => ToPhone::Outcome(payments.get(&hash)?.untold_outcome()?),
        })
    }
}

#[derive(Default)]
pub(super) struct Reminders {
    line: VecDeque<Reminder>,
    /// The end of the last portion, and its size.
    last: Option<(Reminder, usize)>,
    /// When the next portion goes, though the last is not acknowledged.
    next_ms: Option<u64>,
}

impl FromIterator<Reminder> for Reminders {
    fn from_iter<I: IntoIterator<Item = Reminder>>(all: I) -> Self {
        Self { line: all.into_iter().collect(), ..Self::default() }
    }
}

impl Session {
    pub(super) fn remind_in_greeting(&mut self, mail: &Mailboxes, payments: &Payments) {
        self.remind(LEAST_PORTION, mail, payments);
    }

    /// A portion that is acknowledged is followed at once, by a larger one.
    pub fn remind_further(
        &mut self,
        (mail, payments): (&Mailboxes, &Payments),
        now_ms: u64,
        effects: &mut Effects,
    ) {
        let is_idle = self.is_ready() && self.untold.is_empty() && self.letters.shown.is_empty();
        let Reminders { line, last, next_ms } = &mut self.untold.reminders;
        let Some((last, size)) = last.filter(|_| !line.is_empty()) else { return };
        let next_ms = *next_ms.get_or_insert(now_ms + PAUSE_MS);
        if is_idle && last.message(mail.mailbox(self.phone), payments).is_none() {
            let most = self.letters.shown.most().unwrap_or(MAX_ANNOUNCED_LETTERS);
            self.remind((4 * size).min(most).max(LEAST_PORTION), mail, payments);
        } else if is_idle && effects.is_due(next_ms, Timer::Session(self.connection)) {
            self.remind(LEAST_PORTION, mail, payments);
        }
    }

    fn remind(&mut self, portion: usize, mail: &Mailboxes, payments: &Payments) {
        let mail = mail.mailbox(self.phone);
        let reminders = &mut self.untold.reminders;
        let told = Vec::from_iter(reminders.line.drain(..portion.min(reminders.line.len())));
        (reminders.last, reminders.next_ms) = (told.last().map(|&it| (it, portion)), None);
        told.iter().filter_map(|it| it.message(mail, payments)).for_each(|it| self.tell(&it));
    }
}
