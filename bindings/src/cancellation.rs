//! Ending a call that waits, from another thread.

use std::future::pending;
use std::sync::Arc;

use tokio::sync::watch;

/// Ends the calls that it is given to, from any thread, even before they start.
#[derive(uniffi::Object)]
pub struct Cancellation(watch::Sender<bool>);

#[uniffi::export]
impl Cancellation {
    #[uniffi::constructor]
    fn new() -> Self {
        Self(watch::Sender::new(false))
    }

    /// It never waits, so the UI thread may call it.
    fn cancel(&self) {
        self.0.send_replace(true);
    }
}

pub async fn cancelled(cancellation: Option<Arc<Cancellation>>) {
    match cancellation {
        Some(it) => drop(it.0.subscribe().wait_for(|is_cancelled| *is_cancelled).await),
        None => pending().await,
    }
}
