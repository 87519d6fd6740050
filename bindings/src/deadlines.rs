//! Deadlines as times. The chain counts blocks, so these are estimates, which each sync corrects.

use tallyfern_wallet::{Direction, OutgoingStage};

use crate::error::WalletError;
use crate::wallet::Wallet;

/// From the Unix epoch, by the wallet's calendar, whatever the phone's clock shows.
#[derive(uniffi::Record)]
pub struct Deadlines {
    /// A payment that is still held is then refunded.
    collect_by_ms: u64,
    /// One that was in mid-claim is decided by then too.
    expiry_ms: u64,
}

#[uniffi::export]
impl Wallet {
    /// Of the payment that was made under `id`. Absent unless its status is saved.
    fn deadlines(&self, id: u64) -> Result<Option<Deadlines>, WalletError> {
        let expiry = match self.reader()?.order(id)?.map(|entry| entry.payment.direction) {
            Some(Direction::Outgoing(sent)) if sent.stage == OutgoingStage::Saved => {
                sent.face.expiry
            }
            _ => return Ok(None),
        };
        let wallet = self.reader()?.wallet()?;
        let times =
            wallet.time_of_block(wallet.margins().cutoff(expiry)).zip(wallet.time_of_block(expiry));
        Ok(times.map(|(collect_by_ms, expiry_ms)| Deadlines { collect_by_ms, expiry_ms }))
    }

    /// When a block such as `exit_height` is due, in milliseconds from the Unix epoch. Absent until
    /// a sync has learnt the chain's height.
    fn time_of_block(&self, height: u32) -> Result<Option<u64>, WalletError> {
        Ok(self.reader()?.wallet()?.time_of_block(height))
    }
}
