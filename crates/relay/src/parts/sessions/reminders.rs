//! Telling a phone again of the endings that it has not acknowledged, as it has missed them or its
//! towers lack their pages. Their locks are gone, so they go a portion at a time, as the link drains.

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
/// A verdict is a quarter as long as a letter. So of the letters that a link carries in a batch's time,
/// one in this many is the portion that uses a quarter of it.
const LETTERS_FOR_A_VERDICT: usize = 2;

#[derive(Clone, Copy)]
pub(super) enum Reminder {
    Revealed(PaymentHash),
    Verdict(PaymentHash),
    Outcome(PaymentHash),
}

impl Reminder {
    /// `None` once the phone has acknowledged it.
    fn message(self, mail: Mailbox, payments: &Payments) -> Option<ToPhone> {
        Some(match self {
            Self::Revealed(hash) => ToPhone::Revealed(mail.get(&hash)?.preimage?),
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
    /// When it was sent.
    sent_ms: Option<u64>,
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

    /// A portion that is acknowledged is followed at once, by a larger one. Otherwise the next follows
    /// after a pause, and is small unless the phone still talks on a link that has proved wide.
    pub fn remind_further(
        &mut self,
        (mail, payments): (&Mailboxes, &Payments),
        now_ms: u64,
        effects: &mut Effects,
    ) {
        let Reminders { line, last, sent_ms } = &mut self.untold.reminders;
        let Some((last, size)) = last.filter(|_| !line.is_empty()) else { return };
        let sent_ms = *sent_ms.get_or_insert(now_ms);
        if !self.is_ready() || !self.untold.is_empty() {
            return;
        }
        let shown = &self.letters.shown;
        let carried = shown.most().or(shown.busy_places()).map(|it| it.min(MAX_ANNOUNCED_LETTERS));
        let wide = carried.filter(|_| !shown.is_narrow());
        // A busy payee always has letters, so they slow the portions only on a link that may be narrow.
        let has_room = shown.is_empty() || wide.is_some();
        let next_ms = sent_ms + if has_room { PAUSE_MS } else { 2 * PAUSE_MS };
        let portion = if has_room && last.message(mail.mailbox(self.phone), payments).is_none() {
            (4 * size).min(carried.unwrap_or(MAX_ANNOUNCED_LETTERS))
        } else if effects.is_due(next_ms, Timer::Session(self.connection)) {
            let talks = self.presence.heard_ms() > sent_ms;
            wide.filter(|_| talks).map_or(0, |letters| letters / LETTERS_FOR_A_VERDICT)
        } else {
            return;
        };
        self.remind(portion.max(LEAST_PORTION), mail, payments);
        self.untold.reminders.sent_ms = Some(now_ms);
        if !self.untold.reminders.line.is_empty() {
            effects.is_due(now_ms + PAUSE_MS, Timer::Session(self.connection));
        }
    }

    fn remind(&mut self, portion: usize, mail: &Mailboxes, payments: &Payments) {
        let mail = mail.mailbox(self.phone);
        let reminders = &mut self.untold.reminders;
        let told = Vec::from_iter(reminders.line.drain(..portion.min(reminders.line.len())));
        (reminders.last, reminders.sent_ms) = (told.last().map(|&it| (it, portion)), None);
        told.iter().filter_map(|it| it.message(mail, payments)).for_each(|it| self.tell(&it));
    }
}
