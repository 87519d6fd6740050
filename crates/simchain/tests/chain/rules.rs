//! Bitcoin's spending rules, each at its boundary.

use bitcoin::absolute::LockTime;
use bitcoin::opcodes::all::{OP_CLTV, OP_CSV};
use bitcoin::{OutPoint, ScriptBuf, Sequence, Transaction, Witness, transaction};
use tallyfern_chain::{Coin, MAX_FAUCET_OUTPUTS, Rejection};
use tallyfern_simchain::Ledger;
use tallyfern_wire::chain::is_commitment;
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::limits::MAX_AMOUNT;

use crate::txs::*;

fn assert_script_fails(ledger: &mut Ledger, tx: Transaction, input: usize) {
    let txid = tx.compute_txid();
    assert_eq!(ledger.submit(tx.clone()), Err(Rejection::Script { txid, input }));
    assert_eq!(ledger.force(tx), Err(Rejection::Script { txid, input }));
}

/// Mines until `tx` is no longer locked, and returns the height at which it confirms.
fn first_height(ledger: &mut Ledger, tx: &Transaction) -> u32 {
    while let Err(rejection) = ledger.submit(tx.clone()) {
        assert!(matches!(rejection, Rejection::LockTime { .. } | Rejection::RelativeLock(_)));
        assert_eq!(ledger.force(tx.clone()), Err(rejection));
        assert!(ledger.mine(1).height < 1000);
    }
    assert_eq!(mined(ledger), txids([tx]));
    ledger.height()
}

#[test]
fn a_taproot_signature_binds_the_key_the_amount_and_the_outputs() {
    let mut ledger = Ledger::default();
    let coin = ledger.faucet(&[(key(1).public(), COIN)]).unwrap()[0];
    let good = sign(spend(&[coin], 200), &key(1), COIN);
    let mut redirected = good.clone();
    redirected.output[0].value -= bitcoin::Amount::ONE_SAT;
    assert_script_fails(&mut ledger, redirected, 0);
    assert_script_fails(&mut ledger, sign(good.clone(), &key(2), COIN), 0);
    assert_script_fails(&mut ledger, sign(good.clone(), &key(1), COIN + 1), 0);
    assert_eq!(ledger.submit(good), Ok(()));
}

#[test]
fn a_commitment_needs_both_signatures_and_is_final_from_genesis() {
    let (mut ledger, funding) = (Ledger::default(), Funding::new(1));
    let coin = Coin { outpoint: ledger.fund(funding.script.clone(), COIN).unwrap(), amount: COIN };
    let commitment = funding.commitment(coin, anyone(), 1000);
    for signature in 0..2 {
        let (mut forged, mut stack) = (commitment.clone(), commitment.input[0].witness.to_vec());
        stack[signature][5] ^= 1;
        forged.input[0].witness = Witness::from_slice(&stack);
        assert_script_fails(&mut ledger, forged, 0);
    }
    assert_eq!(first_height(&mut ledger, &commitment), 1);
}

#[test]
fn a_commitment_is_known_by_its_leaf_and_both_marks() {
    let [coin] = coins(&mut Ledger::default());
    let commitment = Funding::new(1).commitment(coin, anyone(), 0);
    let after = |change: &dyn Fn(&mut Transaction)| {
        let mut tx = commitment.clone();
        change(&mut tx);
        is_commitment(&tx)
    };
    assert!(is_commitment(&commitment));
    assert!(after(&|tx| tx.input[0].witness.push([0x50])), "an annex hides nothing");
    assert!(!after(&|tx| tx.lock_time = LockTime::from_consensus(0x2100_0000)));
    assert!(!after(&|tx| tx.input[0].sequence = Sequence::ENABLE_RBF_NO_LOCKTIME));
    assert!(!after(&|tx| tx.input[0].witness = Witness::new()));
    assert!(!after(&|tx| {
        let mut stack = tx.input[0].witness.to_vec();
        stack[2][33] += 1;
        tx.input[0].witness = Witness::from_slice(&stack);
    }));
}

#[test]
fn every_input_is_checked() {
    let mut ledger = Ledger::default();
    let mut tx = spend(&coins::<3>(&mut ledger), 500);
    tx.input[2].witness = Witness::new();
    assert_script_fails(&mut ledger, tx, 2);
}

#[test]
fn scripts_enforce_their_lock_time_opcodes() {
    for opcode in [OP_CLTV, OP_CSV] {
        let mut ledger = Ledger::default();
        let script = ScriptBuf::builder().push_int(5).push_opcode(opcode).into_script();
        let coin = Coin { outpoint: ledger.fund(script.to_p2wsh(), COIN).unwrap(), amount: COIN };
        ledger.mine(10);
        let locked = |blocks| {
            let mut tx = spend(&[coin], 200);
            (tx.lock_time, tx.input[0].sequence) =
                (LockTime::from_consensus(blocks), Sequence(blocks));
            tx.input[0].witness = Witness::from_slice(&[&script]);
            tx
        };
        assert_script_fails(&mut ledger, locked(4), 0);
        assert_eq!(ledger.submit(locked(5)), Ok(()));
    }
}

#[test]
fn money_is_not_made_by_amounts_or_by_repeated_inputs() {
    let mut ledger = Ledger::default();
    let [coin] = coins(&mut ledger);
    let paying = |amounts: &[u64]| Transaction {
        output: amounts.iter().map(|&amount| pay(anyone(), amount)).collect(),
        ..spend(&[coin], 0)
    };
    let overspends = Rejection::Overspends { inputs: COIN, outputs: COIN + 1 };
    assert_eq!(ledger.force(paying(&[COIN, 1])), Err(overspends));
    assert_eq!(ledger.force(paying(&[MAX_AMOUNT + 1])), Err(Rejection::AmountOutOfRange));
    assert_eq!(ledger.force(paying(&[2, u64::MAX])), Err(Rejection::AmountOutOfRange));
    assert_eq!(ledger.force(paying(&[])), Err(Rejection::Empty));
    assert_eq!(ledger.force(spend(&[], 0)), Err(Rejection::Empty));
    let twice = Err(Rejection::DuplicateInput(coin.outpoint));
    assert_eq!(ledger.force(spend(&[coin, coin], 500)), twice);
    assert_eq!(ledger.submit_package(vec![spend(&[coin], 500), spend(&[coin], 600)]), twice);
    let from_nothing = spend(&[Coin { outpoint: OutPoint::null(), ..coin }], 0);
    assert_eq!(ledger.force(from_nothing), Err(Rejection::Coinbase));
    assert_eq!(ledger.force(paying(&[COIN])), Ok(()));
}

#[test]
fn an_output_must_exist_and_is_spent_once() {
    let mut ledger = Ledger::default();
    let [coin] = coins(&mut ledger);
    let outpoint = OutPoint { vout: 1, ..coin.outpoint };
    let missing = spend(&[Coin { outpoint, ..coin }], 200);
    assert_eq!(ledger.submit(missing), Err(Rejection::MissingInput(outpoint)));
    ledger.submit(spend(&[coin], 200)).unwrap();
    ledger.mine(1);
    assert_eq!(ledger.force(spend(&[coin], 9000)), Err(Rejection::AlreadySpent(coin.outpoint)));
}

#[test]
fn there_is_no_dust_rule() {
    let mut ledger = Ledger::default();
    let mut tx = spend(&coins::<1>(&mut ledger), 1000);
    tx.output.extend([pay(anyone(), 1), pay(anyone(), 0), pay(ScriptBuf::new_op_return([]), 0)]);
    let sweep = spend(&[output(&tx, 0), output(&tx, 1), output(&tx, 2)], 1000);
    assert_eq!((ledger.submit(tx), ledger.submit(sweep)), (Ok(()), Ok(())));
}

#[test]
fn weight_is_limited_only_as_a_block_would_limit_it() {
    let mut ledger = Ledger::default();
    let mut tx = spend(&coins::<1>(&mut ledger), COIN);
    tx.output = vec![pay(anyone(), 0); 23_300];
    assert!(matches!(ledger.submit(tx.clone()), Err(Rejection::TooHeavy { .. })));
    tx.output.truncate(23_200);
    assert_eq!(ledger.submit(tx), Ok(()));
}

#[test]
fn a_height_lock_ends_with_the_block_that_it_names() {
    let mut ledger = Ledger::default();
    let [locked, exempt] = coins(&mut ledger).map(|coin| spend(&[coin], 200));
    let mut exempt = Transaction { lock_time: LockTime::from_consensus(20), ..exempt };
    exempt.input[0].sequence = Sequence::MAX;
    assert_eq!(first_height(&mut ledger, &exempt), 2);
    let locked = Transaction { lock_time: LockTime::from_consensus(20), ..locked };
    assert_eq!(first_height(&mut ledger, &locked), 21);
}

#[test]
fn a_time_lock_goes_by_the_median_of_eleven_blocks() {
    let mut ledger = Ledger::default();
    let tx = spend(&coins::<1>(&mut ledger), 200);
    ledger.mine(19);
    let lock_time = LockTime::from_consensus(ledger.block(20).unwrap().time);
    // Block 21 is the first to be later, and is the median once block 26 is the tip.
    assert_eq!(first_height(&mut ledger, &Transaction { lock_time, ..tx }), 27);
}

#[test]
fn relative_locks_count_from_the_parents_block() {
    let confirms_at = |sequence, version| {
        let mut ledger = Ledger::default();
        ledger.mine(19);
        let mut tx = spend(&coins::<1>(&mut ledger), 200);
        (tx.input[0].sequence, tx.version) = (sequence, transaction::Version(version));
        first_height(&mut ledger, &tx)
    };
    assert_eq!(confirms_at(Sequence::from_height(7), 2), 27);
    assert_eq!(confirms_at(Sequence::from_height(7), -1), 27, "the version is unsigned");
    assert_eq!(confirms_at(Sequence::from_512_second_intervals(1), 2), 20 + 256);
    assert_eq!(confirms_at(Sequence::from_height(7), 1), 21);
    assert_eq!(confirms_at(Sequence(0x8000_0007), 2), 21);
}

#[test]
fn a_relative_lock_of_one_block_cannot_share_its_parents() {
    let mut ledger = Ledger::default();
    let parent = spend(&coins::<1>(&mut ledger), 200);
    let mut locked = child(&parent, 200);
    locked.input[0].sequence = Sequence::from_height(1);
    let early = Err(Rejection::RelativeLock(output(&parent, 0).outpoint));
    assert_eq!(ledger.submit_package(vec![parent.clone(), locked.clone()]), early);
    ledger.submit(parent).unwrap();
    assert_eq!(first_height(&mut ledger, &locked), 3);
}

#[test]
fn the_faucet_refuses_bad_grants_and_makes_nothing_of_them() {
    let (mut ledger, owner) = (Ledger::default(), key(1).public());
    for (grants, cause) in [
        (vec![], "faucet outputs"),
        (vec![(owner, 1); MAX_FAUCET_OUTPUTS + 1], "faucet outputs"),
        (vec![(owner, 1), (owner, 0)], "amount"),
        (vec![(owner, MAX_AMOUNT), (owner, 1)], "more than all the money"),
        (vec![(VerifyKey([0; 32]), 1)], "not a valid key"),
    ] {
        assert!(ledger.faucet(&grants).unwrap_err().0.contains(cause), "{cause}");
    }
    assert_eq!(ledger.mempool_len(), 0);
}
