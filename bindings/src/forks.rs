//! A fork copies the locks of a call that is under way, and not the thread that would free them.

use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::error::WalletError;

/// The id of the process that makes the calls, in the high half, and their number in the low.
#[derive(Default)]
pub struct CallsUnderWay(AtomicU64);

pub struct Call<'a>(&'a CallsUnderWay);

/// A lock that is held only within a call, so that no forked child waits for it.
pub struct Held<'a, T> {
    /// Dropped before the call ends.
    guard: MutexGuard<'a, T>,
    _call: Call<'a>,
}

impl CallsUnderWay {
    pub const fn none() -> Self {
        Self(AtomicU64::new(0))
    }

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

impl<'a> Call<'a> {
    pub fn lock<T>(self, mutex: &'a Mutex<T>) -> Held<'a, T> {
        Held { guard: mutex.lock().unwrap_or_else(PoisonError::into_inner), _call: self }
    }
}

impl<T> Deref for Held<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.guard
    }
}

impl<T> DerefMut for Held<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.guard
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Ordering::SeqCst);
    }
}
