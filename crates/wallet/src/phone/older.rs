//! What an older release's data lacks, and the phone works out. A file and an estate both pass here.

#[cfg(test)]
mod tests;

use bitcoin::OutPoint;

use super::{Entry, Error, Phone, Store};
use crate::{IdSet, OrderId};

/// Stands for the deposits that 0.7.0 held back from a leave, as its estates do not name them.
/// The next look at the address holds back every new coin in its place.
pub(super) fn unnamed_deposits() -> OutPoint {
    OutPoint::null()
}

const PAGE_LINES: u32 = 1000;

/// A restore in place by 0.7.0 could give a sale's record the id of its note. Its row kept the order's.
fn replaced_ids(store: &Store, lines: &[Entry]) -> Result<IdSet, Error> {
    let mut ids = Vec::new();
    for Entry { payment, .. } in lines {
        ids.extend(store.first_id(payment.number)?.filter(|&id| Some(id) != payment.order_id()));
    }
    Ok(ids.into_iter().map(OrderId::Payment).collect())
}

impl Phone {
    /// A restore by 0.7.0 kept no doubt of the notes that its lost phone had spent, and told the
    /// diary of some sales by the wrong ids.
    pub(super) fn judge_older_notes(&mut self) {
        let (diary, mut before) = (&mut self.wallet.parts.diary, None);
        while diary.has_unjudged_notes() {
            let page = self.store.payments(before, PAGE_LINES);
            // A damaged line must not lock the user out. The next opening tries again.
            let Ok(page) = page else { return };
            let Ok(ids) = replaced_ids(&self.store, &page) else { return };
            if !ids.is_empty() {
                self.wallet.parts.effects.recall_ids(&ids);
                diary.tell_ids(ids);
            }
            let sent = page.iter().filter(|it| !it.payment.is_open());
            diary.judge_notes(sent.filter_map(|it| it.payment.outgoing()));
            before = page.last().map(|it| it.payment.number);
            if before.is_none() {
                diary.on_notes_judged();
            }
        }
    }
}
