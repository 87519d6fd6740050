//! Carrying out a tower's requests to the chain.

use std::collections::BTreeSet;

use tallyfern_chain::{ChainClient, ChainError};

use super::trim;
use crate::{ChainAnswer, ChainRequest, Survey};

pub(super) async fn ask(chain: &ChainClient, request: ChainRequest) -> ChainAnswer {
    try_to_ask(chain, request).await.unwrap_or_else(|error| {
        tracing::warn!(%error, "offers must wait for the next block");
        ChainAnswer::Failed
    })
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
        ChainRequest::Broadcast(txs) => {
            let packages = txs.into_iter().map(|tx| vec![tx]).collect();
            ChainAnswer::Broadcast(chain.broadcast(packages).await?)
        }
    })
}
