//! What an older release's data lacks, and the phone works out. A file and an estate both pass here.

#[cfg(test)]
mod tests;

use bitcoin::OutPoint;

use super::Phone;

/// Stands for the deposits that 0.7.0 held back from a leave, as its estates do not name them.
/// The next look at the address holds back every new coin in its place.
pub(super) fn unnamed_deposits() -> OutPoint {
    OutPoint::null()
}

const PAGE_LINES: u32 = 1000;

impl Phone {
    /// A restore by 0.7.0 kept no doubt of the notes that its lost phone had spent.
    pub(super) fn judge_older_notes(&mut self) {
        let (diary, mut before) = (&mut self.wallet.parts.diary, None);
        while diary.has_unjudged_notes() {
            let page = self.store.payments(before, PAGE_LINES);
            // A damaged line must not lock the user out. The next opening tries again.
            let Ok(page) = page else { return };
            let sent = page.iter().filter(|it| !it.payment.is_open());
            diary.judge_notes(sent.filter_map(|it| it.payment.outgoing()));
            before = page.last().map(|it| it.payment.number);
            if before.is_none() {
                diary.on_notes_judged();
            }
        }
    }
}
