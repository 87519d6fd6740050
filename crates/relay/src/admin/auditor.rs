//! Taking stock of a replica's records, and checking them against the chain.

use std::time::Duration;

use anyhow::{Context, Result};
use tallyfern_admin::Books;
use tallyfern_chain::ChainClient;
use tallyfern_replica::{Observer, StateView};
use tokio::sync::Mutex;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{Instant, timeout};

use crate::config::Settings;
use crate::parts::books::Stocktaking;

/// A large relay takes longer than a request may, so its caller asks again.
const WAIT: Duration = Duration::from_secs(2);
const OUTPUTS_PER_QUESTION: usize = 1000;

/// One audit runs at a time.
#[derive(Default)]
pub(super) struct Auditor(Mutex<Option<Audit>>);

struct Audit {
    task: JoinHandle<Result<Books>>,
    last_asked: Instant,
}

impl Auditor {
    /// `None` while it is still at work.
    pub async fn books(&self, replica: &Observer, settings: &Settings) -> Result<Option<Books>> {
        let Ok(mut running) = timeout(WAIT / 2, self.0.lock()).await else { return Ok(None) };
        // Whoever began it has gone.
        running.take_if(|it| it.task.is_finished() && it.last_asked.elapsed() > 2 * WAIT);
        let audit = running.get_or_insert_with(|| Audit {
            task: tokio::spawn(audit(replica.applied(), settings.clone())),
            last_asked: Instant::now(),
        });
        audit.last_asked = Instant::now();
        let Ok(books) = timeout(WAIT, &mut audit.task).await else { return Ok(None) };
        *running = None;
        books?.map(Some)
    }
}

async fn audit(state: StateView, settings: Settings) -> Result<Books> {
    let (chain, status) = (ChainClient::new(&settings.directory.chain), settings.own_status());
    let mut stock = spawn_blocking(move || Stocktaking::of(&state, status)).await??;
    loop {
        let outpoints = stock.unchecked(OUTPUTS_PER_QUESTION);
        if outpoints.is_empty() {
            return Ok(stock.into_books());
        }
        stock.check(chain.outputs(&outpoints).await.context("the chain does not answer")?);
    }
}
