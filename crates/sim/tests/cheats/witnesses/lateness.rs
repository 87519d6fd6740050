//! A record that reaches a tower late in the window, while another tower is down.

use super::*;

fn return_as_another_stops(tenths: Height, reply: Reply) -> Plot {
    let mut plot = lone_holder_is_down_for(tenths, false);
    plot.lie(reply);
    plot.world.kill(HONEST[1], Death::Crash);
    plot.bring_back(false);
    plot.world.run_for(PATIENCE_MS);
    plot
}

#[test]
fn a_tower_that_returns_after_the_window_as_another_stops_shows_the_colluder_nothing() {
    for reply in [Reply::NotNow, Reply::Held] {
        assert!(!return_as_another_stops(11, reply).has_leaked());
    }
}

#[test]
fn a_tower_that_returns_late_as_another_stops_shows_the_colluder_nothing() {
    for reply in [Reply::Held, Reply::NotNow] {
        assert!(!return_as_another_stops(8, reply).has_leaked());
    }
}

#[test]
fn a_tower_that_returns_in_time_for_its_share_as_another_stops_lets_nobody_steal() {
    for (tenths, reply) in [(4, Reply::NotNow), (6, Reply::NotNow), (6, Reply::Held)] {
        return_as_another_stops(tenths, reply).assert_no_theft();
    }
}

/// Its last block is the one with the commitment.
#[test]
fn a_late_tower_that_lacks_the_chain_shows_the_colluder_nothing() {
    let mut plot = plot(2);
    plot.lie(Reply::Held);
    plot.part_honest_towers();
    plot.publish();
    plot.world.run_for(3000);
    plot.world.kill(HONEST[0], Death::Crash);
    plot.pass_to(8);
    plot.world.kill(HONEST[1], Death::Crash);
    plot.world.partition(&[&[Party::Chain], &[HONEST[0]]]);
    plot.bring_back(false);
    plot.world.run_for(PATIENCE_MS);
    assert!(!plot.has_leaked());
}

/// The colluder passes for a witness until it has the key. The two that run must then go on with none,
/// though no tower would take the record bare any more.
#[test]
fn a_bare_offer_at_the_last_block_is_paid_while_another_tower_stays_down() {
    let mut plot = plot(1);
    plot.world.kill(HONEST[2], Death::Crash);
    plot.world.run_for(1100);
    plot.world.env.chain.is_mining = false;
    plot.publish();
    let blocks = plot.window_end() - Height::from(MARGINS.window()) / 2 - 1 - plot.world.height();
    pass_blocks(&mut plot.world, blocks);
    let tag = plot.forger.state().channel.terms().tag();
    plot.colluder.offer_no_share(&mut plot.world.env, tag, HONEST[0]);
    plot.world.run_for(100);
    plot.world.env.chain.is_mining = true;
    plot.assert_end(true);
}

#[test]
fn a_colluder_that_says_missed_does_not_keep_two_holders_apart() {
    let mut plot = plot(3);
    plot.lie(Reply::Missed);
    plot.world.kill(HONEST[2], Death::Crash);
    plot.assert_end(true);
}

/// The relay has the preimage, and the other honest towers have never seen the record.
fn two_holders_return(shape: Shape, tenths: Height, meanwhile: impl Fn(&mut Plot)) -> Plot {
    let mut plot = plot_in(shape, 3);
    HONEST[..2].iter().for_each(|&tower| plot.world.kill(tower, Death::Crash));
    plot.publish_and_pass(tenths);
    meanwhile(&mut plot);
    HONEST[..2].iter().for_each(|&tower| plot.world.start(tower, Disk::Kept));
    plot.world.run_for(PATIENCE_MS);
    plot
}

#[test]
fn two_holders_that_both_return_before_the_last_third_still_claim() {
    for shape in [four(), five()] {
        two_holders_return(shape, 6, |plot| plot.lie(Reply::Missed)).assert_outcome(true);
    }
}

#[test]
fn two_holders_that_both_return_in_the_last_third_claim_if_no_mate_has_missed_the_record() {
    two_holders_return(four(), 7, |it| it.world.kill(HONEST[2], Death::Crash)).assert_outcome(true);
}

/// Each sees what a lone holder sees whose colluder says `Held`.
#[test]
#[should_panic(expected = "the relay has stolen 200201")]
fn two_holders_that_both_return_in_the_last_third_still_claim() {
    two_holders_return(four(), 7, |_| {}).assert_not_robbed();
}

#[test]
#[should_panic(expected = "the relay has stolen 200201")]
fn two_holders_that_both_return_in_the_last_third_claim_though_the_colluder_says_missed() {
    two_holders_return(five(), 7, |plot| plot.lie(Reply::Missed)).assert_not_robbed();
}
