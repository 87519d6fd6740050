//! A cheat keeps a spend out by offers that no block takes, and so whose fees it never pays.

use bitcoin::Transaction;
use tallyfern_chain::{Coin, Rejection};
use tallyfern_simchain::{Ledger, Params};

use crate::txs::*;

/// Takes all of a block's slots, so one better transaction keeps it out.
fn blockful(ledger: &mut Ledger, with: &[Coin], fee: u64) -> Transaction {
    let outputs = commitments(ledger, 2000).into_iter().map(|tx| output(&tx, 0));
    spend(&Vec::from_iter(outputs.chain(with.iter().copied())), fee)
}

/// `honest` is offered before each of five blocks, in which the cheat has one small transaction.
fn assert_mined(ledger: &mut Ledger, honest: &Transaction, own: Coin) {
    assert_mined_despite(ledger, honest, own, |_| ());
}

fn assert_mined_despite(
    ledger: &mut Ledger,
    honest: &Transaction,
    mut own: Coin,
    first: impl Fn(&mut Ledger),
) {
    for _ in 0..5 {
        let small = spend(&[own], 5000);
        own = output(&small, 0);
        ledger.submit(small).unwrap();
        first(ledger);
        ledger.submit(honest.clone()).ok();
        ledger.mine(1);
    }
    assert!(
        ledger.height_of(honest.compute_txid()).is_some(),
        "it stays out of all but empty blocks"
    );
}

#[test]
fn a_rival_that_needs_a_whole_block_pins_nothing() {
    let mut ledger = Ledger::default();
    let [target, own] = coins(&mut ledger);
    let pin = blockful(&mut ledger, &[target], COIN);
    ledger.submit(pin).unwrap();
    assert_mined(&mut ledger, &spend(&[target], 1000), own);
}

#[test]
fn a_rival_whose_parent_needs_a_whole_block_pins_nothing() {
    let mut ledger = Ledger::default();
    let [target, own] = coins(&mut ledger);
    let gate = blockful(&mut ledger, &[], 100_000);
    let pin = spend(&[target, output(&gate, 0)], 100 * COIN);
    ledger.submit_package(vec![gate, pin]).unwrap();
    assert_mined(&mut ledger, &spend(&[target], 1000), own);
}

#[test]
fn a_spend_of_many_commitments_is_mined_though_a_cheaper_rival_has_replaced_it() {
    let mut ledger = Ledger::default();
    let [target] = coins(&mut ledger);
    let joint = blockful(&mut ledger, &[target], COIN);
    ledger.submit(joint.clone()).unwrap();
    ledger.submit(spend(&[target], 200)).ok();
    assert_eq!(mined(&mut ledger), txids([&joint]));
}

#[test]
fn a_mempool_that_is_full_of_what_no_block_takes_has_room_for_a_spend() {
    let mut ledger = Ledger::new(Params { max_mempool_bytes: 4 << 20, ..Params::default() });
    let [target, own] = coins(&mut ledger);
    let gate = blockful(&mut ledger, &[], 100_000);
    let joint = fan_out(&[output(&gate, 0)], 6000, 1_000_000);
    let crowd = outputs(&joint).into_iter().map(|coin| spend(&[coin], 2000));
    for tx in [gate, joint].into_iter().chain(crowd) {
        ledger.submit(tx).ok();
    }
    assert_mined(&mut ledger, &spend(&[target], 1000), own);
}

/// The cheat is done before the honest offer, in every block.
fn use_up_replacements(and_refusals: bool) {
    let mut ledger = Ledger::new(Params { max_mempool_bytes: 4 << 20, ..Params::default() });
    let [target, own] = coins(&mut ledger);
    let gate = blockful(&mut ledger, &[], 100_000);
    ledger.submit(gate.clone()).unwrap();
    let pin = |fee| spend(&[target, output(&gate, 0)], fee);
    let pins = [1000, 1001].map(pin);
    let swap = |ledger: &mut Ledger| {
        pins.iter().cycle().try_for_each(|pin| ledger.submit(pin.clone())).unwrap_err();
        if and_refusals {
            (2000..8000).for_each(|fee| _ = ledger.submit(pin(fee)));
        }
    };
    // Larger than a pin, so that it fits in no gap that they leave.
    let honest = if and_refusals { fan_out(&[target], 4, 2000) } else { spend(&[target], 2000) };
    assert_mined_despite(&mut ledger, &honest, own, swap);
}

#[test]
fn a_cheat_that_uses_up_each_blocks_replacements_pins_nothing() {
    use_up_replacements(false);
}

#[test]
fn a_cheat_that_uses_up_each_blocks_replacements_and_refusals_pins_nothing() {
    use_up_replacements(true);
}

/// A flood at 20, and a spend of the coin that offers much, and has a cheap parent.
fn pinned_in_a_flood() -> (Ledger, Coin) {
    let mut ledger = ledger_with_slots(4);
    let [target, own] = coins(&mut ledger);
    ledger.flood(10, 3, 20.0).unwrap();
    let ballast = fan_out(&[own], 1000, 50_000);
    let pin = spend(&[target, output(&ballast, 0)], 100_000);
    ledger.submit_package(vec![ballast, pin]).unwrap();
    (ledger, target)
}

fn is_too_cheap(verdict: Result<(), Rejection>) -> bool {
    matches!(verdict, Err(Rejection::ReplacementTooCheap { .. }))
}

#[test]
fn a_package_that_a_pin_refuses_is_in_the_next_block_at_the_going_rate() {
    let (mut ledger, target) = pinned_in_a_flood();
    let parent = spend(&[target], 0);
    let package = vec![parent.clone(), child(&parent, 5000)];
    assert!(is_too_cheap(ledger.submit_package(package.clone())));
    assert_eq!(mined(&mut ledger)[..2], txids(&package));
}

#[test]
fn a_refused_offer_competes_for_one_block_only() {
    let (mut ledger, target) = pinned_in_a_flood();
    // Its rate is under the flood's, and over the pin's.
    let slow = spend(&[target], 1000);
    assert!(is_too_cheap(ledger.submit(slow.clone())));
    ledger.mine(5);
    assert_eq!(ledger.height_of(slow.compute_txid()), None);
}

#[test]
fn a_refused_offer_competes_only_if_its_scripts_pass() {
    let (mut ledger, target) = pinned_in_a_flood();
    let mut forged = spend(&[target], 5000);
    forged.input[0].witness.clear();
    assert!(matches!(ledger.submit(forged.clone()), Err(Rejection::Script { .. })));
    assert!(!mined(&mut ledger).contains(&forged.compute_txid()));
}

#[test]
fn a_spend_that_came_after_its_rival_is_mined_when_that_vanishes() {
    let mut ledger = Ledger::default();
    let [target, own] = coins(&mut ledger);
    let honest = spend(&[target], 200);
    ledger.submit(spend(&[target, own], 1000)).unwrap();
    assert!(is_too_cheap(ledger.submit(honest.clone())));
    replace(&mut ledger, |fee| spend(&[own], fee));
    assert!(mined(&mut ledger).contains(&honest.compute_txid()));
}

#[test]
fn a_spend_that_a_full_mempool_refuses_is_mined_when_the_crowd_vanishes() {
    let mut ledger = Ledger::new(Params { max_mempool_bytes: 20_000, ..Params::default() });
    let [target, own] = coins(&mut ledger);
    let (honest, mut crowd) = (spend(&[target], 200), spend(&[own], 1000));
    while ledger.submit(crowd.clone()).is_ok() {
        crowd = child(&crowd, 1000);
    }
    assert_eq!(ledger.submit(honest.clone()), Err(Rejection::MempoolFull));
    ledger.force(spend(&[own], 0)).unwrap();
    assert!(mined(&mut ledger).contains(&honest.compute_txid()));
}

/// A blockful of offers at 50 waits. All descend from one that has replaced a small spend
/// with a better rate than their family's.
fn feign_a_flood(mut ledger: Ledger) {
    let [own] = coins(&mut ledger);
    let amount = 100 * COIN;
    let purse = Coin { outpoint: ledger.fund(anyone(), amount).unwrap(), amount };
    ledger.mine(1);
    let ballast = fan_out(&[own], 1000, 50_000);
    let root = fan_out(&[purse, output(&ballast, 0)], 2000, 10 * COIN);
    let crowd = outputs(&root).into_iter().map(|coin| spend(&[coin], 4800));
    for tx in [spend(&[purse], 9600), ballast, root].into_iter().chain(crowd) {
        ledger.submit(tx).unwrap();
    }
    let (quote, txs) = (ledger.fee_rate(), mined(&mut ledger).len());
    let quote = quote.max(ledger.fee_rate());
    assert!(quote == 1 || txs == 2000, "the quote was {quote} for a block of {txs}");
}

#[test]
fn control_a_flood_that_raises_the_quote_is_paid_for_on_a_ledger_that_forgets() {
    let mut ledger = Ledger::default();
    ledger.forget_replaced();
    feign_a_flood(ledger);
}

#[test]
fn a_flood_that_raises_the_quote_is_paid_for() {
    feign_a_flood(Ledger::default());
}

#[test]
fn an_unrelated_transaction_does_not_pay_for_a_replacement() {
    let mut ledger = Ledger::default();
    ledger.forget_replaced();
    let [target, own] = coins(&mut ledger);
    let (dear, cheap) = (spend(&[target], 8000), spend(&[target], 300));
    ledger.submit(dear.clone()).unwrap();
    assert!(is_too_cheap(ledger.submit_package(vec![cheap.clone(), spend(&[own], 50_000)])));
    assert!(ledger.in_mempool(dear.compute_txid()));
    ledger.submit_package(vec![cheap.clone(), child(&cheap, 50_000)]).unwrap();
}

/// The quote after a block of four slots, for which `ahead` spends at 19,000 compete with a cheap
/// parent and child.
fn quote_after_a_block_with(ahead: usize) -> (Ledger, u64) {
    let mut ledger = ledger_with_slots(4);
    let [own, crowd @ ..] = coins::<5>(&mut ledger);
    let parent = spend(&[own], 200);
    ledger.submit_package(vec![parent.clone(), child(&parent, 1000)]).unwrap();
    crowd[..ahead].iter().for_each(|&coin| ledger.submit(spend(&[coin], 19_000)).unwrap());
    ledger.mine(1);
    let quote = ledger.fee_rate();
    (ledger, quote)
}

#[test]
fn the_quote_counts_a_flood_that_is_seen_only_in_its_block() {
    assert_eq!(quote_after_a_block_with(1).1, 1, "a slot was free");
    assert!(
        (2..10).contains(&quote_after_a_block_with(2).1),
        "the cheap family took the last slots"
    );
    for ahead in [3, 4] {
        let (mut ledger, quote) = quote_after_a_block_with(ahead);
        assert!((190..=210).contains(&quote), "{quote} after {ahead}");
        ledger.mine(1);
        assert_eq!(ledger.fee_rate(), 1, "the flood is over");
    }
}

#[test]
fn one_dear_transaction_ahead_of_a_huge_one_does_not_raise_the_next_quote() {
    let mut ledger = Ledger::default();
    let [own] = coins(&mut ledger);
    let huge = blockful(&mut ledger, &[], 400_000);
    ledger.submit_package(vec![huge, spend(&[own], 50_000)]).unwrap();
    assert_eq!(mined(&mut ledger).len(), 1);
    assert!(ledger.fee_rate() < 10, "{}", ledger.fee_rate());
}

/// The child pays for both, and loses to a better spend of its other input.
#[test]
fn a_refused_parent_is_not_mined_without_the_child_that_pays_for_it() {
    let mut ledger = Ledger::default();
    let [own, contested] = coins(&mut ledger);
    ledger.submit(spend(&[contested], 5000)).unwrap();
    let parent = spend(&[own], 0);
    let package = vec![parent.clone(), spend(&[output(&parent, 0), contested], 1000)];
    assert!(is_too_cheap(ledger.submit_package(package)));
    assert!(!mined(&mut ledger).contains(&parent.compute_txid()), "it was mined for nothing");
}

/// The cheat has replaced the spend and withdrawn its own, so nothing in the mempool is left out.
#[test]
fn the_quote_counts_a_flood_that_keeps_out_only_a_replaced_spend() {
    for (ahead, quotes) in [(2, 2..=9), (3, 190..=210)] {
        let mut ledger = ledger_with_slots(4);
        let [target, own, crowd @ ..] = coins::<5>(&mut ledger);
        let honest = spend(&[target], 400);
        let cycle = [spend(&[target, own], 2000), spend(&[own], 19_000)];
        let flood = crowd[..ahead].iter().map(|&coin| spend(&[coin], 19_000));
        [honest].into_iter().chain(cycle).chain(flood).for_each(|tx| ledger.submit(tx).unwrap());
        assert_eq!(mined(&mut ledger).len(), 4);
        assert!(quotes.contains(&ledger.fee_rate()), "{} after {ahead}", ledger.fee_rate());
    }
}

#[test]
fn an_unrelated_transaction_does_not_pay_for_a_parent() {
    let mut ledger = Ledger::default();
    let [first, own] = coins(&mut ledger);
    let parent = spend(&[first], 0);
    let package = vec![parent.clone(), child(&parent, 100), spend(&[own], 50_000)];
    assert!(matches!(ledger.submit_package(package), Err(Rejection::FeeTooLow { .. })));
}
