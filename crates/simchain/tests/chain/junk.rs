//! A cheat fills the chain's memory with rival spends of one coin, of which it pays for one.

use bitcoin::Transaction;
use tallyfern_chain::{Coin, Rejection};
use tallyfern_simchain::{Config, Ledger, Params};
use tallyfern_wire::Amount;
use tallyfern_wire::chain::OutputStatus;
use tokio::time::timeout;

use crate::server::{Chain, PATIENCE, config};
use crate::txs::*;

/// Each replaces the last, until that is refused. Together they take over 3 MiB.
fn junk(coin: Coin, least_fee: Amount) -> Vec<Transaction> {
    (0..800).map(|turn| fan_out(&[coin], 80, least_fee + turn * 4000)).collect()
}

/// Gives the block that a penalty of 200 and its child are offered for, behind a pin and junk.
fn block_in_a_flood(least_junk_fee: Amount, flood: f64) -> (Vec<bitcoin::Txid>, bool) {
    let mut ledger = Ledger::new(Params { block_txs: 4, max_mempool_bytes: 1 << 20 });
    let amount = 100 * COIN;
    let purse = Coin { outpoint: ledger.fund(anyone(), amount).unwrap(), amount };
    let [target, own, fee_coin] = coins(&mut ledger);
    ledger.flood(10, 3, flood).unwrap();
    let ballast = fan_out(&[own], 1000, 45_000);
    let pin = spend(&[target, output(&ballast, 0)], 40_000);
    ledger.submit_package(vec![ballast, pin]).unwrap();
    junk(purse, least_junk_fee).into_iter().for_each(|tx| _ = ledger.submit(tx));
    // These leave no gap.
    (200..220).for_each(|fee| _ = ledger.submit(spend(&[purse], fee)));

    let penalty = fan_out(&[target], 2, 200);
    let bump = spend(&[output(&penalty, 1), fee_coin], 10_000);
    ledger.submit_package(vec![penalty.clone(), bump]).unwrap_err();
    let block = mined(&mut ledger);
    let has_penalty = block.contains(&penalty.compute_txid());
    (block, has_penalty)
}

#[test]
fn junk_at_any_price_keeps_out_no_penalty_whose_child_outbids_the_flood() {
    for least_fee in [4000, 50 * COIN] {
        assert!(block_in_a_flood(least_fee, 3.0).1, "junk from {least_fee} has kept it out");
    }
}

#[test]
fn control_a_flood_that_outbids_the_child_keeps_it_out_and_fills_the_block() {
    let (block, has_penalty) = block_in_a_flood(4000, 100.0);
    assert!(block.len() == 4 && !has_penalty);
}

#[tokio::test]
async fn a_server_that_is_full_of_junk_makes_a_refused_offer_wait_a_block_and_then_mines_it() {
    let folder = tempfile::tempdir().unwrap();
    let chain = Chain::start(Config { max_mempool_mib: 1, ..config(&folder) }).await;
    let (owner, amount) = (key(1), 400 * COIN);
    let granted = chain.client.faucet(vec![(owner.public(), amount)]).await.unwrap();
    let split = sign(fan_out(&granted, 4, 0), &owner, amount);
    let [target, own, purse, unrelated] = outputs(&split)[..] else { unreachable!() };
    chain.control.force(vec![split]).await.unwrap();
    chain.control.mine(1).await.unwrap();

    // A flood at 3 keeps the pin out of blocks, so its fee is never paid.
    chain.control.set_block_txs(4).await.unwrap();
    chain.control.flood(10, 5, 3.0).await.unwrap();
    let ballast = fan_out(&[own], 1000, 45_000);
    let pin = spend(&[target, output(&ballast, 0)], 40_000);
    assert_eq!(chain.broadcast(&[ballast, pin]).await, [Ok(()), Ok(())]);
    // The room runs out in the second request, which is small enough to go whole.
    let (junk, penalty) = (junk(purse, 50 * COIN), spend(&[target], 2000));
    chain.broadcast(&junk[..490]).await;
    let fillers = (200..220).map(|fee| spend(&[purse], fee));
    let honest = [penalty.clone(), spend(&[unrelated], 2000)];
    let last =
        junk[700..].iter().cloned().chain(fillers).chain(honest).map(|tx| vec![tx]).collect();
    let (client, before) = (chain.client.clone(), chain.control.mempool_len().await.unwrap());
    let offer = tokio::spawn(async move { client.broadcast(last).await.unwrap() });
    let unrelated_is_in = async { while chain.control.mempool_len().await.unwrap() == before {} };
    timeout(PATIENCE, unrelated_is_in).await.expect("an offer that is not refused has waited");

    chain.control.mine(1).await.unwrap();
    let verdicts = offer.await.unwrap();
    assert!(matches!(verdicts[..], [.., Err(Rejection::ReplacementTooCheap { .. }), Ok(())]));
    let status = async || chain.client.outputs(&[target.outpoint]).await.unwrap().remove(0);
    let was_taken_at_once = matches!(status().await, OutputStatus::Spent(_));
    chain.control.mine(1).await.unwrap();
    assert!(matches!(status().await, OutputStatus::Spent(it) if *it.tx == penalty), "it is out");
    assert!(!was_taken_at_once, "refused offers take memory without bound");
}
