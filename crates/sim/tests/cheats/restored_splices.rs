//! R12: the holds follow whichever channel confirms.

use tallyfern_sim::cheats::{Job, Miner};
use tallyfern_wire::backup::Generation;
use tallyfern_wire::channel::Side;
use tallyfern_wire::phone::{ToPhone, ToRelay};

use crate::handset::Handset;
use crate::scene::*;

/// The payer's splice confirms while the relay is closing the old channel, and the payer closes the
/// new one in the next block. Gives what the payer has on chain in the end.
fn close_both_ends_of_a_splice(says_restored: bool) -> u64 {
    let mut world = world();
    let mut payer = Handset::new(&mut world, 0, 0);
    let mut old = payer.open(&mut world, START, 0).unwrap();
    let expiry = world.height() + FAR;
    let offer = payer.offer(&world, PAYEE, AMOUNT, expiry);
    let hash = offer.face.hash;
    payer.pay(&mut world, &mut old, vec![offer]);

    // The hold is in both channels, and neither updates until the splice is final.
    let (new, splice) = payer.ask_for_splice(&mut world, &old);
    visit(&mut world, PAYEE);
    assert!(shows(&world, PAYEE, is_received));
    payer.expect(&mut world, |it| matches!(it, ToPhone::Outcome(_)));
    payer.say(&mut world, ToRelay::OutcomeStored(hash));

    // Just after a block, the splice enters the mempool like any other transaction.
    world.run_to_height(world.height() + 1);
    let txid = splice.compute_txid();
    world.env.chain.ledger.submit(splice).unwrap();
    payer.generation = says_restored.then(|| Generation::new(&payer.seed, 1));
    payer.connect(&mut world, Some(&old));
    payer.hang_up(&mut world);
    world.run_to_height(world.height() + 1);
    assert!(world.ledger().height_of(txid).is_some(), "the splice has confirmed");

    world.turn_thief(ACCOMPLICE, vec![Job::new(&new)], Miner::Neutral);
    outwait(&mut world, expiry);
    pass_blocks(&mut world, 10);
    assert_eq!(world.wallet(PAYEE).balance().channel, START + AMOUNT);
    on_chain(&world, &new, Side::Guest)
}

#[test]
fn control_a_payer_that_closes_its_splice_at_once_pays_for_a_delivery() {
    assert_swept(close_both_ends_of_a_splice(false), START - COST, "the payer");
}

#[test]
fn a_payer_that_says_it_was_restored_in_mid_splice_still_pays_for_a_delivery() {
    assert_swept(close_both_ends_of_a_splice(true), START - COST, "the payer");
}
