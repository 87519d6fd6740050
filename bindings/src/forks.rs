//! A fork copies the locks of a call that is under way, and not the thread that would free them.

use std::sync::atomic::{AtomicU64, Ordering};

use crate::error::WalletError;

/// The id of the process that makes a wallet's calls, in the high half, and their number in the low.
#[derive(Default)]
pub struct CallsUnderWay(AtomicU64);

pub struct Call<'a>(&'a CallsUnderWay);

impl CallsUnderWay {
    pub fn begin(&self) -> Result<Call<'_>, WalletError> {
        let ours = u64::from(std::process::id());
        let joined = self.0.fetch_update(Ordering::SeqCst, Ordering::SeqCst, |state| {
            let (process, calls) = (state >> 32, u64::from(state as u32));
            (process == ours || calls == 0).then_some((ours << 32) | (calls + 1))
        });
        let cause = "this process was forked during a call of the wallet; open it after the fork";
        joined.map(|_| Call(self)).map_err(|_| WalletError::Storage(cause.into()))
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Ordering::SeqCst);
    }
}
