//! A group that retires keeps second copies until its towers have sealed their stores.

use tallyfern_tower::ToMate::{NoMoreKeys, NoMoreOffers, NoMoreShares};
use tallyfern_wire::{GroupId, frame};

use super::*;
use crate::groups::{grow, retire};

const FIRST: GroupId = GroupId(0);

/// The only honest tower with the record stops.
fn pester_a_parted_tower(retires: bool) {
    let mut plot = plot(1);
    plot.part_honest_towers();
    if retires {
        grow(&mut plot.world);
        retire(&mut plot.world, FIRST);
    }
    plot.pester(true, 5, HONEST[0]);
    plot.assert_not_robbed();
}

#[test]
fn control_a_group_of_four_with_witnesses_lets_no_colluder_steal() {
    pester_a_parted_tower(false);
}

#[test]
fn a_group_of_four_lets_no_colluder_steal_while_it_retires() {
    pester_a_parted_tower(true);
}

/// The colluder tells the first honest tower of only so many of its steps, and the others of all.
fn retire_with_one_tower_behind(steps: usize) -> Plot {
    let mut plot = plot(1);
    let mut told = 0;
    plot.world.tap(move |frame, _| {
        let is_step = (frame.from, frame.to) == (COLLUDER, HONEST[0])
            && matches!(
                frame::only_message(&frame.bytes),
                Ok(Some(NoMoreOffers | NoMoreShares | NoMoreKeys))
            );
        told += usize::from(is_step);
        if is_step && told > steps { Action::Drop } else { Action::Pass }
    });
    grow(&mut plot.world);
    retire(&mut plot.world, FIRST);
    plot
}

#[test]
fn a_colluder_that_tells_only_some_mates_of_its_steps_takes_nothing() {
    for (steps, has_share) in [(0, false), (0, true), (1, false), (1, true), (2, true)] {
        for victim in [HONEST[0], HONEST[1]] {
            let mut plot = retire_with_one_tower_behind(steps);
            plot.pester(has_share, 5, victim);
            plot.world.run_for(5000);
            _ = plot.world.remove_group(FIRST, true);
            plot.publish();
            plot.world.run_for(PATIENCE_MS);
            plot.assert_not_robbed();
        }
    }
}

#[test]
fn a_group_of_four_hands_on_a_stalled_claim_as_it_retires() {
    let mut plot = plot(3);
    plot.world.remove_taps();
    grow(&mut plot.world);
    retire(&mut plot.world, FIRST);
    plot.world.run_for(20_000);
    plot.world.remove_group(FIRST, false).unwrap();
    plot.assert_end(true);
}

/// Its mates have sealed their stores without it. By the chain it is in time, so it takes the one
/// `Missed` for a lie.
#[test]
#[should_panic(expected = "the relay has stolen 200201")]
fn no_colluder_steals_from_a_holder_that_returns_to_a_sealed_group_as_another_stops() {
    let mut plot = plot(2);
    let is_cut = plot.cut_first_honest_tower();
    grow(&mut plot.world);
    plot.world.kill(HONEST[0], Death::Crash);
    is_cut.set(false);
    retire(&mut plot.world, FIRST);
    let window_ms = u64::from(MARGINS.window()) * plot.world.env.directory.block_ms;
    plot.world.run_for(window_ms / 3 + 10_000);
    plot.world.kill(HONEST[1], Death::Crash);
    plot.lie(Reply::Held);
    plot.bring_back(false);
    plot.publish();
    plot.world.run_for(PATIENCE_MS);
    plot.assert_not_robbed();
}
