//! Carrying out a tower's requests to the chain.

use tallyfern_chain::{ChainClient, ChainError};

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
            let (statuses, fee_rate) =
                tokio::try_join!(chain.outputs(&outpoints), chain.fee_rate())?;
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
