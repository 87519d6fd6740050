//! The events of deposits and withdrawals. Only the history knows a withdrawal's id.

use super::{Error, Store, Transfer, TransferStatus};
use crate::Event;

impl Store {
    /// Call it before a turn's `transfers` are written. `ordered` is a withdrawal that the turn begins.
    pub(super) fn announce_transfers(
        &self,
        events: &mut Vec<Event>,
        transfers: &[Transfer],
        ordered: Option<u64>,
    ) -> Result<(), Error> {
        // `Deposited` tells of it.
        events.retain(|it| !matches!(it, Event::Spliced { fee: 1.., withdrawn: 0 }));
        for &Transfer { id, status, amount, fee, .. } in transfers {
            let Some(id) = id.filter(|_| status != TransferStatus::Withdrawing) else { continue };
            // A restore brings withdrawals that ended long ago.
            if !self.withdrawal(id)?.map_or(ordered == Some(id), |it| it.status != status) {
                continue;
            }
            let amount = amount.unsigned_abs();
            let (splice, ending) = (
                Event::Spliced { fee, withdrawn: amount },
                match status {
                    TransferStatus::Withdrawn => Event::Withdrawn { id, amount, fee },
                    TransferStatus::Cancelled => Event::WithdrawalCancelled { id, amount },
                    _ => Event::WithdrawalElsewhere { id, amount },
                },
            );
            match events.iter_mut().find(|it| **it == splice) {
                Some(event) => *event = ending,
                None => events.push(ending),
            }
        }
        Ok(())
    }
}
