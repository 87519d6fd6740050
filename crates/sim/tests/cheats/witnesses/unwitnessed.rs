//! Groups of four that are as weak as groups of three.

use super::*;

/// The only honest tower with the record stops, and the relay absconds with what it has learnt.
fn assert_not_robbed(mut plot: Plot) {
    plot.world.vanish(PAYEE);
    plot.pester(true, 5, HONEST[0]);
    let expiry = plot.world.height() + FAR;
    let mut preimages = plot.forger.state().preimages.clone();
    preimages.extend(plot.colluder.read(&plot.world.env, &plot.commitment));
    let channels = [plot.forger.state().channel.clone(), plot.world.hosted_channel(PAYER)];
    abscond(&mut plot.world, &channels, &preimages);
    outwait(&mut plot.world, expiry);
    let left = coins(&plot.world, PAYEE) + cash_out(&mut plot.world, PAYER);
    assert!(left >= 2 * START + AMOUNT - COST, "the relay has stolen {}", 2 * START - left);
}

fn parted(shape: Shape) -> Plot {
    let mut plot = Plot::within(World::new(shape), 1);
    plot.world.vanish(PAYEE);
    plot.part_honest_towers();
    plot
}

#[test]
fn control_a_group_of_four_with_witnesses_lets_no_colluder_steal() {
    assert_not_robbed(parted(four()));
}

#[test]
#[should_panic(expected = "the relay has stolen 200201")]
fn a_group_of_four_lets_no_colluder_steal_while_it_retires() {
    let mut plot = parted(four());
    grow(&mut plot.world);
    retire(&mut plot.world, GroupId(0));
    assert_not_robbed(plot);
}
