//! Carrying out a tower's requests to the chain.

use std::collections::BTreeSet;
use std::time::Duration;

use tallyfern_chain::{ChainClient, ChainError, Cursor};
use tallyfern_wire::Height;

use super::trim;
use crate::{ChainAnswer, ChainRequest, Survey};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

pub(super) async fn ask(chain: &ChainClient, request: ChainRequest) -> ChainAnswer {
    try_to_ask(chain, request).await.unwrap_or_else(|error| {
        tracing::warn!(%error, "offers must wait for the next block");
        ChainAnswer::Failed
    })
}

/// Where a tower that has read no block begins.
pub(super) async fn find_start(chain: &ChainClient, depth: Height) -> Cursor {
    loop {
        match chain.start(depth).await {
            Ok(start) => return start,
            Err(ChainError::Refused(_)) => return Cursor::genesis(),
            Err(_) => tokio::time::sleep(ASK_AGAIN_AFTER).await,
        }
    }
}

async fn try_to_ask(chain: &ChainClient, request: ChainRequest) -> Result<ChainAnswer, ChainError> {
    Ok(match request {
        ChainRequest::Survey { outpoints, coins_of } => {
            let watched = BTreeSet::from_iter(outpoints.iter().copied());
            let statuses = chain.outputs_trimmed(&outpoints, |spend| trim::spend(spend, &watched));
            let (statuses, fee_rate) = tokio::try_join!(statuses, chain.fee_rate())?;
            let coins = match coins_of {
                Some(key) => Some(chain.coins(&key).await?),
                None => None,
            };
            ChainAnswer::Survey(Survey { statuses, fee_rate, coins })
        }
        ChainRequest::OldSpends(through, tags) => {
            ChainAnswer::OldSpends(chain.old_spends(through, tags).await?)
        }
        ChainRequest::Broadcast(txs) => {
            let packages = txs.into_iter().map(|tx| vec![tx]).collect();
            ChainAnswer::Broadcast(chain.broadcast(packages).await?)
        }
    })
}
