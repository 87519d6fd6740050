//! Looking for damage beside a running replica.

use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use tokio::sync::oneshot;

use crate::Error;
use crate::store::Store;

/// A state of a million keys takes about five minutes.
const STEP: (u64, Duration) = (512 << 10, Duration::from_millis(500));

/// Ends when it has found damage, or when the sender of `stop` is dropped.
pub(super) fn run(store: &dyn Store, stop: Receiver<()>, found: oneshot::Sender<String>) {
    let ((bytes, pause), mut has_warned) = (STEP, false);
    while stop.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
        match store.reread(Some(bytes)) {
            Err(Error::Damaged(cause)) => return drop(found.send(cause)),
            Err(error) if !std::mem::replace(&mut has_warned, true) => {
                tracing::warn!(%error, "cannot reread the store");
            }
            _ => {}
        }
    }
}
