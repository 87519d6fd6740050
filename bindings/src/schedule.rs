//! When an app should sync next.

use tallyfern_wallet::Stamp;
use tallyfern_wire::Height;
use tallyfern_wire::deadlines::DEFAULT_EXPIRY_BLOCKS;

use crate::error::WalletError;
use crate::wallet::Wallet;

/// 30 s. This and the next two are for blocks of 2 s.
const LEAST_PAUSE_BLOCKS: Height = 15;
/// 15 minutes.
const RETRY_BLOCKS: Height = 450;
/// 6 hours, so that a payment outlasts two syncs that the system skips.
const ROUTINE_BLOCKS: Height = DEFAULT_EXPIRY_BLOCKS / 4;

#[derive(Clone, Copy, uniffi::Enum)]
pub enum SyncReason {
    /// No sync has ended since the wallet was opened, or was last given something to do.
    Due,
    /// The last sync left work undone.
    Retry,
    /// A payment, a withdrawal or a close has yet to end.
    Waiting,
    /// Someone may have paid this wallet.
    Routine,
}

#[derive(uniffi::Record)]
pub struct NextSync {
    /// From now. It is 0 once the time has come.
    delay_ms: u64,
    reason: SyncReason,
}

/// The end of a sync, with no order since.
#[derive(Clone, Copy)]
pub struct LastSync {
    ended: Stamp,
    is_finished: bool,
}

impl LastSync {
    pub fn new(ended: Stamp, is_finished: bool) -> Self {
        Self { ended, is_finished }
    }
}

impl SyncReason {
    /// A wait is as long as the wallet has been quiet, so pauses double with no count to store.
    fn pause_ms(self, quiet_ms: u64, block_ms: u64) -> u64 {
        let blocks = match self {
            Self::Due => [0, 0],
            Self::Retry => [LEAST_PAUSE_BLOCKS, RETRY_BLOCKS],
            Self::Waiting => [LEAST_PAUSE_BLOCKS, ROUTINE_BLOCKS],
            Self::Routine => [ROUTINE_BLOCKS, ROUTINE_BLOCKS],
        };
        let [least, most] = blocks.map(|it| block_ms.saturating_mul(it.into()));
        quiet_ms.clamp(least, most)
    }
}

#[uniffi::export]
impl Wallet {
    /// Ask after each sync, and give the answer to the system's scheduler.
    fn next_sync(&self) -> Result<NextSync, WalletError> {
        let Some(LastSync { ended, is_finished }) = self.phone.last_sync() else {
            return Ok(NextSync { delay_ms: 0, reason: SyncReason::Due });
        };
        let wallet = self.reader()?.wallet()?;
        let holdings = wallet.holdings();
        let is_idle = wallet.is_settled() && holdings.closing + holdings.withdrawing == 0;
        let reason = match (is_finished, is_idle) {
            (false, _) => SyncReason::Retry,
            (true, false) => SyncReason::Waiting,
            (true, true) => SyncReason::Routine,
        };
        let latest_ms = self.history(None, 1, None)?.first().map_or(0, |line| line.created_ms());
        let (quiet_ms, block_ms) =
            (ended.date().unix_ms().abs_diff(latest_ms), wallet.directory().block_ms);
        let passed_ms = wallet.stamp().least_ms_since(ended, block_ms);
        Ok(NextSync {
            delay_ms: reason.pause_ms(quiet_ms, block_ms).saturating_sub(passed_ms),
            reason,
        })
    }
}
