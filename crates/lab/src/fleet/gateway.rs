//! The set-up's questions to the chain, put together: millions of phones cannot each ask alone.

use std::mem::take;

use tallyfern_chain::ChainClient;
use tallyfern_wallet::phone::ask_chain;
use tallyfern_wallet::{ChainAnswer, ChainQuery};

/// One answer for each query, in order.
pub(super) async fn ask_together(
    chain: &ChainClient,
    mut queries: Vec<ChainQuery>,
) -> Vec<Option<ChainAnswer>> {
    let all = ChainQuery {
        anchor: queries.iter().filter_map(|query| query.anchor).max_by_key(|it| it.block.height),
        broadcast: queries.iter_mut().flat_map(|query| take(&mut query.broadcast)).collect(),
        outputs: queries.iter().flat_map(|query| query.outputs.iter().copied()).collect(),
        promised: queries.iter().flat_map(|query| query.promised.iter().copied()).collect(),
        keys: queries.iter().flat_map(|query| query.keys.iter().copied()).collect(),
        // It does not change during the set-up.
        directory: None,
    };
    let Ok(ChainAnswer { tip, fee_rate, outputs, coins, found, .. }) = ask_chain(chain, all).await
    else {
        return queries.iter().map(|_| None).collect();
    };
    let (mut outputs, mut coins) = (outputs.into_iter(), coins.into_iter());
    let mut found = found.into_iter().peekable();
    let answer = |query: &ChainQuery| {
        let outputs = outputs.by_ref().take(query.outputs.len()).collect();
        let coins = coins.by_ref().take(query.keys.len()).collect();
        let found = query.promised.iter().filter_map(|coin| found.next_if_eq(coin)).collect();
        Some(ChainAnswer { tip, fee_rate, outputs, coins, found, directory: None })
    };
    queries.iter().map(answer).collect()
}
