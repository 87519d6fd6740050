//! Taking wake tokens to the operator's push gateway, at a pace that makes no storm of wakes.

use std::collections::BTreeMap;
use std::time::Duration;

use tallyfern_admin::{Push, PushGateway};
use tokio::sync::{mpsc, watch};

const TOKENS_A_POST: usize = 250;
const PAUSE: Duration = Duration::from_millis(250);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(2);
/// Past this, as when the gateway is down for long, further pushes are dropped.
const MAX_QUEUED: usize = 100_000;

pub(super) struct Pusher {
    queue: mpsc::Sender<Push>,
    failure: watch::Receiver<Option<String>>,
}

impl Pusher {
    pub fn start(gateway: PushGateway) -> Self {
        let ((queue, mut queued), (failed, failure)) =
            (mpsc::channel(MAX_QUEUED), watch::channel(None));
        tokio::spawn(async move {
            let mut pushes = Vec::<Push>::new();
            while queued.recv_many(&mut pushes, TOKENS_A_POST).await > 0 {
                let mut posts = BTreeMap::<_, Vec<_>>::new();
                pushes.drain(..).for_each(|(why, token)| posts.entry(why).or_default().push(token));
                for (reason, tokens) in posts.into_iter().rev() {
                    while let Err(error) = gateway.post(reason, &tokens).await {
                        let cause = format!("{error:#}");
                        if failed.send_replace(Some(cause.clone())).is_none() {
                            tracing::warn!(cause, "the push gateway takes no tokens");
                        }
                        tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
                    }
                    failed.send_replace(None);
                }
                tokio::time::sleep(PAUSE).await;
            }
        });
        Self { queue, failure }
    }

    pub fn push(&self, pushes: Vec<Push>) {
        pushes.into_iter().for_each(|push| drop(self.queue.try_send(push)));
    }

    /// Why the last post failed, if it did.
    pub fn failure(&self) -> Option<String> {
        self.failure.borrow().clone()
    }
}
