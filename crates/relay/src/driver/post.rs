//! Carrying out the logic's outputs, on the thread that serves the sockets.

use bitcoin::Transaction;
use tallyfern_net::Switchboard;
use tokio::sync::mpsc;

use super::haste::haste_of;
use crate::Output;

/// Each link that the logic woke by itself would cost a system call.
///
/// Its queue needs no limit: while its task does not run, no input comes either.
pub(super) struct Post(mpsc::UnboundedSender<Vec<Output>>);

impl Post {
    pub fn start(
        switchboard: Switchboard,
        broadcasts: mpsc::Sender<Vec<Vec<Transaction>>>,
    ) -> Self {
        let (post, mut bundles) = mpsc::unbounded_channel();
        let perform = move |output| match output {
            Output::Send { connection, bytes } => {
                let haste = haste_of(&bytes);
                switchboard.send_with(connection, bytes, haste);
            }
            Output::Vouch { connection, bytes } => switchboard.vouch(connection, bytes),
            Output::Close { connection } => switchboard.close(connection),
            Output::Broadcast(packages) => drop(broadcasts.try_send(packages)),
        };
        tokio::spawn(async move {
            while let Some(bundle) = bundles.recv().await {
                Vec::into_iter(bundle).for_each(&perform);
            }
        });
        Self(post)
    }

    /// In order.
    pub fn perform(&self, outputs: impl IntoIterator<Item = Output>) {
        let bundle = Vec::from_iter(outputs);
        if !bundle.is_empty() {
            self.0.send(bundle).ok();
        }
    }
}
