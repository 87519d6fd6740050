//! A payee, alone, keeps its relay's timeout out of every block until the payer has been refunded.

#[allow(dead_code, reason = "a part of it is used")]
#[path = "../../../simchain/tests/chain/txs.rs"]
mod txs;

use bitcoin::hashes::Hash;
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::{TapSighashType, Transaction, TxOut, Witness};
use tallyfern_chain::Coin;
use tallyfern_sim::cheats::Job;
use tallyfern_sim::{Party, World};
use tallyfern_wire::Amount;
use tallyfern_wire::crypto::SignKey;
use tallyfern_wire::phone::ToRelay;
use txs::{COIN, anyone, output, pay, replace, spend};

use crate::scene::*;

/// The claim with one more input, which is the payee's own coin.
fn with_coin(
    claim: &Transaction,
    lock: &TxOut,
    key: &SignKey,
    coin: Coin,
    fee: Amount,
) -> Transaction {
    let mut tx = claim.clone();
    tx.input.extend(spend(&[coin], 0).input);
    tx.output = vec![pay(anyone(), lock.value.to_sat() + coin.amount - fee)];
    let leaf = claim.input[0].witness.taproot_leaf_script().unwrap().script.tapscript_leaf_hash();
    let spent = [lock.clone(), pay(anyone(), coin.amount)];
    let digest = SighashCache::new(&tx)
        .taproot_script_spend_signature_hash(
            0,
            &Prevouts::All(&spent),
            leaf,
            TapSighashType::Default,
        )
        .unwrap();
    let mut stack = claim.input[0].witness.to_vec();
    let signature = stack.iter_mut().find(|item| matches!(item.len(), 64 | 65)).unwrap();
    *signature = key.sign(digest.to_byte_array()).0.to_vec();
    tx.input[0].witness = Witness::from_slice(&stack);
    tx
}

fn claim_after_the_expiry(cycles: bool, forgets: bool) {
    let mut world = World::new(shape(2));
    if forgets {
        world.env.chain.ledger.forget_replaced();
    }
    let outpoint = world.env.chain.ledger.fund(anyone(), COIN).unwrap();
    let mut coin = Coin { outpoint, amount: COIN };

    // The payee gets a claim lock, and tells nobody the preimage. The relay closes.
    let expiry = hold(&mut world, NEAR);
    let ends = (Party::Phone(PAYEE), Party::Replica(world.env.shape.relay_of(PAYEE), 0));
    world.rewrite(ends, |all| all.retain(|it| !matches!(it, ToRelay::Upload(_))));
    world.wake(PAYEE);
    wait(&mut world, |world| shows(world, PAYEE, is_pending));
    world.sleep(PAYEE);
    let channel = own_channel(&world, PAYEE);
    let preimage = payment_secret(&world, PAYER, 0).preimage();
    world.run_to_height(MARGINS.payee_deadline(&channel.state().claims[0]));
    wait(&mut world, |world| is_spent(world, &channel));

    let claim = Job::new(&channel).knowing(&[preimage]).commitment(world.ledger());
    let commitment = spender(&world, channel.terms().funding).unwrap();
    let lock = commitment.output[claim.input[0].previous_output.vout as usize].clone();
    let (key, mut blocks) = (channel.keys().signer(), 0);
    while world.height() < expiry + 5 {
        // The relay has made this block's offer. No flood is on, and no miner helps.
        world.run_for(world.env.directory.block_ms / 2);
        if cycles && world.ledger().mempool_len() > 0 {
            let ledger = &mut world.env.chain.ledger;
            replace(ledger, |fee| with_coin(&claim, &lock, key, coin, fee));
            coin = output(&replace(ledger, |fee| spend(&[coin], fee)), 0);
            blocks += 1;
        }
        world.run_to_height(world.height() + 1);
    }
    let last = replace(&mut world.env.chain.ledger, |fee| with_coin(&claim, &lock, key, coin, fee));
    outwait(&mut world, expiry);
    visit(&mut world, PAYER);
    let is_refunded = world.wallet(PAYER).balance().spendable == START;
    let is_paid = world.ledger().height_of(last.compute_txid()).is_some();
    assert!(
        is_refunded != is_paid,
        "refunded: {is_refunded}, paid: {is_paid}, for {} in fees over {blocks} blocks",
        COIN - coin.amount
    );
}

#[test]
fn control_a_payee_cannot_claim_after_the_expiry() {
    claim_after_the_expiry(false, true);
}

#[test]
fn a_payee_that_replaces_the_timeout_and_then_its_own_claim_is_not_paid_after_the_refund() {
    claim_after_the_expiry(true, false);
}

#[test]
fn on_a_ledger_that_forgets_a_payee_that_cycles_is_not_paid_after_the_refund() {
    claim_after_the_expiry(true, true);
}
