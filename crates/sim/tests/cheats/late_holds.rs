//! A payee collects long after its payer's channel has closed.

use bitcoin::OutPoint;

use crate::scene::*;

#[test]
fn a_relay_pays_the_usual_fee_for_a_hold_whose_preimage_comes_late() {
    let mut world = world();
    let expiry = hold(&mut world, life(4000));
    let funding = world.hosted_channel(PAYER).terms().funding;
    lose_phone(&mut world, PAYER);
    world.wake(PAYER);
    world.run_for(20_000);
    world.sleep(PAYER);
    let blocks = MARGINS.cutoff(expiry) - 20 - world.height();
    pass_blocks(&mut world, blocks);
    visit(&mut world, PAYEE);
    world.run_for(10_000);

    let next =
        |outpoint, vout| OutPoint::new(spender(&world, outpoint).unwrap().compute_txid(), vout);
    let success = spender(&world, next(next(funding, 0), 2)).expect("the hold is taken");
    let taken = success.output[0].value.to_sat();
    assert!(taken + 200 >= COST, "it has burnt {}", COST - taken);
}
