//! Blocks for followers, a bounded page at a time.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, PoisonError};

use bitcoin::consensus;
use serde_bytes::ByteBuf;
use tallyfern_chain::protocol::{BATCH_BYTES, Page, Part, Position};
use tallyfern_chain::{Cursor, Refusal, is_plain};
use tokio::sync::OnceCell;

use crate::Read;
use crate::ledger::records::History;

/// What a part takes beside its transactions, at most.
const PART_BYTES: usize = 48;
/// Enough for followers that are spread over one very large block.
const CACHED_PAGES: usize = 64;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Detail {
    Whole,
    /// Plain transactions keep only their places. They still count towards a page's size, as they are read.
    Lean,
}

pub(super) fn page(
    store: &impl Read,
    tip: Cursor,
    (position, detail): (Position, Detail),
) -> Result<Page, Refusal> {
    let history = History(store);
    let to = history.fork_point(position.after).ok_or_else(Refusal::unknown_block)?;
    if to != position.after {
        return Ok(Page::Rewind { to });
    }
    let (mut parts, mut bytes, mut height) = (Vec::new(), 0, to.height);
    for header in history.headers_after(to.height) {
        let resumed = position.partial.filter(|&(hash, _)| hash == header.hash);
        let first_tx = resumed.map_or(0, |(_, held)| held.min(header.txs));
        let mut txs = Vec::new();
        bytes += PART_BYTES;
        for tx in history.encoded_txs(height + 1, first_tx..header.txs) {
            bytes += tx.len();
            let is_left_out =
                detail == Detail::Lean && consensus::deserialize(&tx).is_ok_and(|it| is_plain(&it));
            txs.push(if is_left_out { ByteBuf::new() } else { tx.into() });
            if bytes >= BATCH_BYTES {
                break;
            }
        }
        let ends_block = first_tx + txs.len() as u32 == header.txs;
        parts.push(Part { hash: header.hash, first_tx, txs, ends_block });
        height += u32::from(ends_block);
        if bytes >= BATCH_BYTES {
            break;
        }
    }
    Ok(Page::Parts { parts, at_tip: height == tip.height })
}

type Slot = Arc<OnceCell<Arc<Vec<u8>>>>;
type Asked = (Position, Detail);

/// Followers at the tip all ask for the same page, which is read and encoded once.
#[derive(Default)]
pub(super) struct PageCache(Mutex<VecDeque<((Asked, Cursor), Slot)>>);

impl PageCache {
    pub fn slot(&self, asked: Asked, tip: Cursor) -> Slot {
        let mut slots = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, slot)) = slots.iter().find(|(key, _)| *key == (asked, tip)) {
            return slot.clone();
        }
        let slot = Slot::default();
        slots.truncate(CACHED_PAGES - 1);
        slots.push_front(((asked, tip), slot.clone()));
        slot
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::ScriptBuf;

    use super::*;
    use crate::Ledger;

    #[test]
    fn a_half_read_block_is_resumed_unless_a_reorg_replaced_it() {
        let mut ledger = Ledger::default();
        for _ in 0..3 {
            ledger.fund(ScriptBuf::from_bytes(vec![0; BATCH_BYTES / 2]), 1).unwrap();
        }
        let hash = ledger.mine(1).hash;
        let read = |ledger: &Ledger, partial| {
            let position = Position { after: Cursor::genesis(), partial };
            let Ok(Page::Parts { parts, at_tip }) =
                page(ledger.store(), ledger.tip(), (position, Detail::Whole))
            else {
                panic!("genesis is on every branch");
            };
            (parts[0].first_tx, parts[0].txs.len(), at_tip)
        };
        assert_eq!(read(&ledger, None), (0, 2, false));
        assert_eq!(read(&ledger, Some((hash, 2))), (2, 1, true));
        ledger.reorg(1).unwrap();
        assert_eq!(read(&ledger, Some((hash, 2))), (0, 0, true));
    }
}
