//! A site is lost with its towers of the group.

use super::*;

#[test]
fn no_colluder_steals_when_any_one_of_four_sites_is_lost() {
    for (colluder, lost) in (0..16).map(|it| (it / 4, it % 4)).filter(|(one, other)| one != other) {
        let mut plot = Plot::with_colluder(World::new(four()), 3, Party::Tower(colluder));
        plot.world.vanish(PAYEE);
        plot.world.kill(Party::Tower(lost), Death::Crash);
        plot.assert_end(true);
    }
}

/// No reveal opens, but the one honest tower that runs finds no witness.
#[test]
#[should_panic(expected = "the relay has stolen 200201")]
fn no_colluder_steals_while_a_site_with_two_towers_of_four_is_down() {
    let mut world = World::new(four());
    HONEST[1..].iter().for_each(|&tower| world.kill(tower, Death::Crash));
    let mut plot = Plot::within(world, 4);
    plot.world.vanish(PAYEE);
    plot.lie(Reply::Held);
    plot.publish();
    plot.world.run_for(PATIENCE_MS);
    plot.assert_not_robbed();
}

/// The relay gives the upload to its colluder and to the two towers of one site.
fn lose_both_holders_of_five_after(ms: u64) -> Plot {
    let mut plot = plot_in(five(), 3);
    plot.world.run_for(ms);
    HONEST[..2].iter().for_each(|&tower| plot.world.kill(tower, Death::Crash));
    plot
}

#[test]
fn no_colluder_steals_once_a_site_with_two_towers_of_five_has_offered_the_record() {
    lose_both_holders_of_five_after(8000).assert_end(true);
}

#[test]
#[should_panic(expected = "the relay has stolen 200201")]
fn no_colluder_steals_when_a_site_with_two_towers_of_five_fails_as_it_acknowledges() {
    lose_both_holders_of_five_after(0).assert_not_robbed();
}

#[test]
fn no_colluder_steals_while_a_site_with_two_towers_of_five_is_down() {
    let mut world = World::new(five());
    [3, 4].into_iter().for_each(|tower| world.kill(Party::Tower(tower), Death::Crash));
    let mut plot = Plot::within(world, 5);
    plot.world.vanish(PAYEE);
    plot.assert_end(true);
}
