//! The clerk does the office's work that needs no phone, beside the wallet's thread.

use std::sync::Arc;
use std::time::Duration;

use tallyfern_wallet::phone::Store;
use tokio::sync::{Mutex, Notify};
use tokio::task::spawn_blocking;
use tokio::time::{MissedTickBehavior, interval};

use crate::desk::Desk;
use crate::following::{catch_up, forget_old_events};
use crate::jobs::{Jobs, Round, stopping};
use crate::{Office, Refusal, tokens};

const TIDYING_PAUSE: Duration = Duration::from_secs(60);

/// The clerk and the wallet's thread take turns at it, as SQLite's own lock is slow to pass on.
pub struct SharedOffice {
    pub office: Arc<Mutex<Office>>,
    /// Rung when the wallet may have stored something.
    pub bell: Notify,
}

/// Ends only if a write fails.
pub async fn work(
    shared: Arc<SharedOffice>,
    mut store: Store,
    desk: Desk,
    mut jobs: Jobs<Store>,
) -> Result<(), Refusal> {
    let mut tidying = interval(TIDYING_PAUSE);
    tidying.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let (round, tidies) = tokio::select! {
            round = jobs.next_round() => (round, false),
            () = shared.bell.notified() => (Round::empty(), false),
            _ = tidying.tick() => (Round::empty(), true),
        };
        let (office, desk) = (shared.office.clone().lock_owned().await, desk.clone());
        let turn = spawn_blocking(move || {
            let replies = office.transact(|| {
                catch_up(&office, &store)?;
                if tidies {
                    forget_old_events(&office, &store, store.date()?.into())?;
                    tokens::follow_clock(&office, &store)?;
                }
                round.work(&office, &mut store)
            })?;
            replies.send();
            desk.announce(&office).map(|()| store)
        });
        store = turn.await.map_err(stopping)??;
    }
}
