//! The audit at the end of a run, wherever the chain's data is.

use std::iter;
use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use tallyfern_admin::Endpoint;
use tallyfern_chain::{Block, ChainEvent, Cursor};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::audit::{self, Audit};
use crate::cluster::Cluster;
use crate::report::{self, Measured, Report};
use crate::{history, script};

const BLOCK_TIMEOUT: Duration = Duration::from_secs(120);

/// Ends the nodes, if they are this machine's.
pub(super) async fn report(
    cluster: Arc<Cluster>,
    measured: Measured,
) -> anyhow::Result<(Report, Audit)> {
    if cluster.is_here(cluster.shape().first_node()) && cluster.shape().chain_replicas > 1 {
        wait_for_first_replica(&cluster).await?;
    }
    let finish = move || {
        let dir = &cluster.folder().0;
        let audit = if cluster.is_here(cluster.shape().first_node()) {
            cluster.kill_all()?;
            audit::audit(dir)?
        } else {
            let script = script::Reader::open(&dir.join(script::FILE_NAME))?;
            let history = history::Reader::open(&dir.join(history::FILE_NAME))?;
            Audit::of_history(script, history)?.with_chain(served_blocks(&cluster))?
        };
        Ok((report::write_audited(dir, &audit, &measured)?, audit))
    };
    spawn_blocking(finish).await?
}

/// The audit reads its folder, and it may be behind its leader.
async fn wait_for_first_replica(cluster: &Cluster) -> anyhow::Result<()> {
    let (first, tip) = (cluster.shape().first_node(), cluster.chain().tip().await?.height);
    let endpoint = Endpoint::Local(cluster.folder().data(first));
    let has_tip = async || endpoint.status().await.is_ok_and(|it| it.height() >= tip);
    cluster.wait_for(&first.to_string(), has_tip).await
}

/// All blocks of a chain that stands still. It blocks the thread.
fn served_blocks(cluster: &Cluster) -> impl Iterator<Item = anyhow::Result<Block>> {
    let mut events = cluster.chain().follow(Some(Cursor::genesis()));
    iter::from_fn(move || match Handle::current().block_on(timeout(BLOCK_TIMEOUT, events.recv())) {
        Ok(Some(ChainEvent::Connected(block))) => Some(Ok(Arc::unwrap_or_clone(block))),
        Ok(Some(ChainEvent::AtTip { .. })) => None,
        _ => Some(Err(anyhow!("lost the chain in the audit; copy its `chain` folder here"))),
    })
}
