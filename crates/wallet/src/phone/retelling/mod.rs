//! Reading from the stored history what the diary has to be told again.

#[cfg(test)]
mod tests;

use crate::parts::diary::entry::{Entry, finished_line, is_told};
use crate::parts::diary::retelling::{Portion, Retelling};
use crate::parts::diary::suspects::SuspectNotes;
use crate::phone;
use crate::phone::orders::OWN_IDS;
use crate::phone::store::ALL_DRAWN;
use crate::phone::{Books, Error, HistoryLine, Intent, Store, TransferStatus};
use crate::records::ids::{IdSet, OrderId};
use crate::wallet::Wallet;

/// Of a file from before 0.7.0. Older lines give only their ids.
const WHOLE_LINES: u32 = 1000;
/// A portion fills about one page.
const PORTION: Portion = Portion { lines: 50, ids: 750, in_a_spell: 64 };
const SLOW_PORTION: Portion = Portion { lines: 6, ids: 80, in_a_spell: 1 };

impl Retelling {
    /// Gives the next entries, and what is left after them.
    fn read(self, store: &Store, portion: Portion) -> Result<(Vec<Entry>, Option<Self>), Error> {
        let entry_of = |ids: IdSet| Vec::from_iter((!ids.is_empty()).then_some(Entry::Ids(ids)));
        Ok(match self {
            Self::Ids { before, lines_before } => {
                let has_all_drawn = store.past_ids()?.contains(ALL_DRAWN);
                let second_id = |line: &HistoryLine| second_id(line, has_all_drawn);
                let (mut lines, mut next) = finished_lines(store, before, portion.ids)?;
                if lines.iter().any(|it| second_id(it).is_some()) {
                    (lines, next) = finished_lines(store, before, portion.ids / 2)?;
                }
                let whole = Self::Lines { before: lines_before, left: WHOLE_LINES };
                let rest = next.map_or(whole, |before| Self::Ids { before, lines_before });
                let ids = lines.iter().flat_map(|it| [id_of(it), second_id(it)]);
                let mut entries = entry_of(ids.flatten().collect());
                entries.extend(lines.into_iter().filter(is_suspect_note).flat_map(entries_of));
                (entries, Some(rest))
            }
            Self::Lines { before, left } => {
                let limit = portion.lines.min(left);
                let (lines, next) = finished_lines(store, before, limit)?;
                let rest = next.map(|before| Self::Lines { before, left: left - limit });
                let entries = lines.into_iter().flat_map(entries_of).collect();
                (entries, rest.or(Some(Self::PastIds { first: 0 })))
            }
            Self::PastIds { first } => {
                let count = portion.ids as usize;
                let ids =
                    IdSet::union([&store.past_ids()?, &store.faucet_ids()?]).part(first, count);
                let rest = (!ids.is_empty()).then_some(Self::PastIds { first: first + count });
                (entry_of(ids), rest)
            }
        })
    }
}

/// Call it before each `poll`. Without it no chapter ends, and towers keep every page.
pub(super) fn retell(wallet: &mut Wallet, store: &Store, books: &Books) {
    let portion =
        if wallet.parts.link.slow_round_trip_ms().is_some() { SLOW_PORTION } else { PORTION };
    let now_ms = wallet.parts.context.now_ms();
    while wallet.parts.backups().keeps_diary()
        && wallet.parts.conversation().has_reached_relay()
        && let Some(retelling) = wallet.parts.diary.writer.due_retelling()
        && (wallet.parts.diary_calls.pace.take(portion, now_ms)
            || wallet.parts.diary.writer.has_untold_history())
    {
        // A damaged line must not stop the wallet. The pages that have its id then stay.
        let Ok((mut entries, rest)) = retelling.read(store, portion) else { return };
        for entry in &mut entries {
            if let Entry::Transfer(_, transfer, closed) = entry {
                *closed = books.closed_by(transfer, wallet);
            }
        }
        // An earlier volume may have such a line under another number, and it would count twice.
        let is_keyless = |it: &Entry| matches!(it, Entry::Transfer(_, it, None) if it.id.is_none() && it.output.is_none());
        entries.retain(|it| wallet.parts.recovery.generation == 0 || !is_keyless(it));
        wallet.parts.diary.retell(entries, rest);
    }
}

/// With the `before` of the next page, unless this one is empty.
fn finished_lines(
    store: &Store,
    before: u64,
    limit: u32,
) -> Result<(Vec<HistoryLine>, Option<u64>), Error> {
    let mut lines = store.history(Some(before), limit)?;
    let next = lines.last().map(HistoryLine::number);
    // Each chapter is told of these as they change, and one that is only queued has used no id.
    lines.retain(|it| !matches!(it, HistoryLine::Payment(it) if it.payment.is_open()));
    Ok((lines, next))
}

/// It is all that shows a sale whose id only a lost phone knew.
fn is_suspect_note(line: &HistoryLine) -> bool {
    let HistoryLine::Payment(entry) = line else { return false };
    entry.payment.outgoing().is_some_and(|it| SuspectNotes::default().is_news(it))
}

fn id_of(line: &HistoryLine) -> Option<OrderId> {
    match line {
        HistoryLine::Payment(entry) => entry.payment.order_id().map(OrderId::Payment),
        HistoryLine::Transfer { transfer, .. } => transfer.id.map(OrderId::Withdrawal),
    }
}

/// What an equal order needs to know of one that came with no id.
fn second_id(line: &HistoryLine, has_all_drawn: bool) -> Option<OrderId> {
    let id = id_of(line).map(OrderId::number).filter(|it| OWN_IDS.contains(it))?;
    if has_failed(line) {
        Some(OrderId::Failed(id))
    } else {
        stand_in(line).filter(|_| !has_all_drawn)
    }
}

fn has_failed(line: &HistoryLine) -> bool {
    match line {
        // The other notes of its sale may have been delivered.
        HistoryLine::Payment(it) => {
            it.payment.outgoing().is_some_and(|sent| sent.has_failed() && !sent.is_note())
        }
        HistoryLine::Transfer { transfer, .. } => transfer.status == TransferStatus::Cancelled,
    }
}

/// 0.6.2 drew the id of an order that had none, so that id does not tell an equal order.
fn stand_in(line: &HistoryLine) -> Option<OrderId> {
    let id = |terms: Intent| terms.stand_in();
    Some(match line {
        HistoryLine::Payment(it) => OrderId::Payment(id(Intent::paid(it.payment.outgoing()?)?)),
        HistoryLine::Transfer { transfer, .. } => {
            OrderId::Withdrawal(id(Intent::withdrawn(transfer)?))
        }
    })
}

fn entries_of(line: HistoryLine) -> Vec<Entry> {
    match line {
        HistoryLine::Payment(phone::Entry { created_ms, payment }) => {
            let (begun, progress) = finished_line(&payment.direction);
            vec![
                Entry::Payment(payment.number, created_ms / 1000, begun),
                Entry::Progress(payment.number, progress),
            ]
        }
        HistoryLine::Transfer { created_ms, transfer } => Vec::from_iter(
            is_told(&transfer).then_some(Entry::Transfer(created_ms / 1000, transfer, None)),
        ),
    }
}
