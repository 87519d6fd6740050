//! A thief who sits next to the miner, and takes each output of a revoked state as soon as it can.

use std::collections::BTreeMap;

use tallyfern_lab::thief::Theft;
use tallyfern_wire::chain::OutputStatus;
use tallyfern_wire::deadlines::{BURIED_BLOCKS, is_final};

use crate::Env;
use crate::shape::THIEF;

/// Call it after each block.
pub(crate) fn pursue(env: &mut Env) {
    let mut thefts = std::mem::take(&mut env.chain.thefts);
    thefts.retain(|theft| take_outputs(env, theft));
    env.chain.thefts = thefts;
}

/// Tells whether more may come of it.
fn take_outputs(env: &mut Env, theft: &Theft) -> bool {
    let (ledger, mut spends) = (&env.chain.ledger, BTreeMap::new());
    let resolution = loop {
        let resolution = theft.resolve(&spends, ledger.height(), ledger.fee_rate());
        let known = spends.len();
        for &outpoint in &resolution.watch {
            if let OutputStatus::Spent(spend) = ledger.output(outpoint) {
                spends.insert(outpoint, spend);
            }
        }
        if spends.len() == known {
            break resolution;
        }
    };
    let is_buried =
        resolution.last_spend.is_some_and(|it| is_final(it + BURIED_BLOCKS, env.height()));
    resolution.packages.into_iter().for_each(|package| drop(env.broadcast(THIEF, package)));
    !(resolution.done && is_buried)
}
