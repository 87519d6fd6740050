//! Finding the payees whose cutoffs are near. It reads the letters' calendar, and stores nothing.

use tallyfern_admin::PushReason;
use tallyfern_wire::deadlines::{DEFAULT_EXPIRY_BLOCKS, Margins};
use tallyfern_wire::payment::Face;
use tallyfern_wire::{Height, PaymentHash, PhoneId};

use crate::parts::mail::Mailboxes;

/// The blocks before a cutoff at which its payee is called again: 15 minutes, 2 hours and 12 hours.
const STAGES: [(Height, PushReason); 3] = [
    (DEFAULT_EXPIRY_BLOCKS / 96, PushReason::LastCall),
    (DEFAULT_EXPIRY_BLOCKS / 12, PushReason::Urgent),
    (DEFAULT_EXPIRY_BLOCKS / 2, PushReason::Reminder),
];
/// The last leader may have died before it had read or posted these.
const REPEATED_BLOCKS: Height = 30;
const MAX_LETTERS_A_STAGE: usize = 64;

pub(crate) fn reason_for(expiry: Height, tip: Height, margins: Margins) -> PushReason {
    let left = margins.cutoff(expiry).saturating_sub(tip);
    STAGES.iter().find(|stage| left <= stage.0).map_or(PushReason::Payment, |stage| stage.1)
}

pub(crate) struct Reminders {
    /// How far each stage has read the calendar.
    read: [Face; STAGES.len()],
    /// All is read that was due at this height.
    done_at: Height,
}

/// It follows every letter that has reached `stage` at `tip`.
fn end_of(stage: Height, tip: Height, margins: Margins) -> Face {
    let expiry = tip + stage + margins.cutoff_blocks();
    Face { hash: PaymentHash([u8::MAX; 32]), amount: 0, expiry }
}

impl Reminders {
    /// `tip` is the last that the relay had seen, so an outage loses no reminder.
    pub fn new(tip: Height, margins: Margins) -> Self {
        let done_at = tip.saturating_sub(REPEATED_BLOCKS);
        Self { read: STAGES.map(|(stage, _)| end_of(stage, done_at, margins)), done_at }
    }

    pub fn has_more(&self, tip: Height) -> bool {
        self.done_at < tip
    }

    /// Only a payee's first cutoff counts, so a day's sales bring three reminders in all.
    pub fn take_due(&mut self, mail: &Mailboxes, tip: Height, margins: Margins) -> Vec<PhoneId> {
        let (mut payees, mut is_done) = (Vec::new(), true);
        for (read, (stage, _)) in self.read.iter_mut().zip(STAGES) {
            let end = end_of(stage, tip, margins);
            let due =
                Vec::from_iter(mail.expiring(*read, end.expiry + 1).take(MAX_LETTERS_A_STAGE));
            let last = due.get(MAX_LETTERS_A_STAGE - 1).map(|it| it.0);
            (*read, is_done) = (last.unwrap_or(end), is_done && last.is_none());
            let first = due.iter().filter(|(face, letter)| {
                mail.first_waiting_expiry(letter.payee) == Some(face.expiry)
            });
            payees.extend(first.map(|(_, letter)| letter.payee));
        }
        if is_done {
            self.done_at = tip;
        }
        payees
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{letter, parts, phone, secret};

    const MARGINS: Margins = Margins::LONG;

    /// Each letter has a payee and a cutoff. Gives the tips that had reminders, and how many.
    fn reminders(
        letters: &[(u8, Height)],
        tips: impl Iterator<Item = Height>,
    ) -> Vec<(Height, usize)> {
        let (mut mail, mut reminders) = (parts().mail, Reminders::new(0, MARGINS));
        for (number, &(payee, cutoff)) in (0..).zip(letters) {
            let mut it = letter(phone(payee), number);
            it.letter.face.expiry = cutoff + MARGINS.cutoff_blocks();
            mail.post(it, &secret(1));
        }
        let count_at = |tip| {
            let mut count = 0;
            while reminders.has_more(tip) {
                count += reminders.take_due(&mail, tip, MARGINS).len();
            }
            (tip, count)
        };
        tips.map(count_at).filter(|it| it.1 > 0).collect()
    }

    #[test]
    fn a_payee_is_reminded_three_times_of_its_first_cutoff() {
        let due = reminders(&[(1, 43_200), (1, 43_300)], 1..43_200);
        assert_eq!(due, [(21_600, 1), (39_600, 1), (42_750, 1)]);
        let expiry = 43_200 + MARGINS.cutoff_blocks();
        let reasons = [21_599, 21_600, 39_600, 42_750].map(|tip| reason_for(expiry, tip, MARGINS));
        use PushReason::*;
        assert_eq!(reasons, [Payment, Reminder, Urgent, LastCall]);
    }

    #[test]
    fn a_crowded_height_that_an_outage_has_passed_loses_no_reminder() {
        let payroll = Vec::from_iter((1..=200).map(|payee| (payee, 43_200)));
        assert_eq!(reminders(&payroll, [20_000, 30_000, 30_001].into_iter()), [(30_000, 200)]);
    }
}
