//! Every run of two small models of Raft with recovery (R17), one with pairs and one with four replicas,
//! within bounds.
//!
//! `BOUNDS=3,3,1 cargo test --release -p tallyfern-replica --test model -- --nocapture` sets the
//! most log entries, terms and restarts.

mod four;
mod group;
mod search;

use four::Four;
use group::{Group, Rule};
use search::Loss::{ConfirmedEntryReplaced, LeaderLacksConfirmedEntry, TwoLeadersInATerm};
use search::{Bounds, Model, Search};

/// Each takes a few seconds.
const QUICK: &str = "2,2,1 1,2,2";
const QUICK_FOR_FOUR: &str = "1,2,1 0,2,2";

fn parse(text: &str) -> Bounds {
    let numbers: Vec<u8> = text.split(',').map(|it| it.parse().unwrap()).collect();
    let [entries, terms, restarts] = numbers[..] else { panic!("BOUNDS looks like 3,3,1") };
    Bounds { entries, terms, restarts }
}

#[test]
fn no_run_loses_a_confirmed_entry_or_has_two_leaders_in_a_term() {
    for bounds in std::env::var("BOUNDS").unwrap_or(QUICK.into()).split(' ').map(parse) {
        println!("{bounds:?}: {} states", Search::run(Group::new(), bounds, None).unwrap());
    }
}

#[test]
fn some_run_does_if_any_one_rule_is_taken_out() {
    for (rule, loss, (entries, terms, restarts)) in [
        (Rule::NoVoteFromAway, TwoLeadersInATerm, (2, 2, 1)),
        (Rule::NoEntriesToAway, ConfirmedEntryReplaced, (2, 2, 1)),
        (Rule::BackOnceCommitted, LeaderLacksConfirmedEntry, (2, 2, 1)),
        (Rule::WordOnceCommitted, ConfirmedEntryReplaced, (2, 2, 1)),
        (Rule::WordEndsAtReturn, LeaderLacksConfirmedEntry, (3, 2, 1)),
        (Rule::NoWordBetweenLostStores, LeaderLacksConfirmedEntry, (2, 2, 2)),
        (Rule::OwnWordOnlyIfAhead, LeaderLacksConfirmedEntry, (3, 2, 1)),
        (Rule::VotesByGoal, LeaderLacksConfirmedEntry, (2, 2, 1)),
        (Rule::CatchesUpBeforeStanding, LeaderLacksConfirmedEntry, (2, 2, 1)),
        (Rule::NoStandIn, LeaderLacksConfirmedEntry, (2, 2, 1)),
        (Rule::NoWordWithoutMark, ConfirmedEntryReplaced, (1, 2, 1)),
    ] {
        let found =
            Search::run(Group::new(), Bounds { entries, terms, restarts }, Some((rule, loss)));
        println!("without {rule:?}: {:?}", found.expect_err("the model does not need the rule"));
    }
}

#[test]
fn nor_does_any_run_of_four_or_of_three_that_grow() {
    for bounds in std::env::var("BOUNDS").unwrap_or(QUICK_FOR_FOUR.into()).split(' ').map(parse) {
        // The mark takes an entry.
        for has_grown in [true, false].into_iter().filter(|&it| it || bounds.entries > 0) {
            let states = Search::run(Four::new(has_grown), bounds, None).unwrap();
            println!("{bounds:?}, grown {has_grown}: {states} states");
        }
    }
}

#[test]
fn some_run_of_four_does_if_any_one_rule_is_taken_out() {
    use four::Rule::*;
    // The next test has `OnlyKeptStoresTellOfFour`.
    // No loss is known without `LostStoreDoesNotStand`, which is a precaution.
    for (rule, loss, has_grown, (entries, terms, restarts)) in [
        (TwoAnswers, TwoLeadersInATerm, true, (0, 2, 1)),
        (OnlyKeptStoresCount, TwoLeadersInATerm, true, (0, 2, 2)),
        (AsksUntilAllAnswer, TwoLeadersInATerm, true, (0, 2, 2)),
        (AsksAgainAfterALoss, TwoLeadersInATerm, true, (0, 2, 2)),
        (ForgoesVote, TwoLeadersInATerm, true, (0, 2, 2)),
        (VotesByGoal, LeaderLacksConfirmedEntry, false, (1, 2, 1)),
        (CatchesUpBeforeStanding, LeaderLacksConfirmedEntry, false, (1, 2, 1)),
        (FourthStandsOnceCommitted, TwoLeadersInATerm, false, (1, 2, 1)),
        (AnyTwoOnceCommitted, TwoLeadersInATerm, false, (1, 2, 1)),
        (MarkCountsAtOnce, TwoLeadersInATerm, false, (1, 2, 1)),
    ] {
        let bounds = Bounds { entries, terms, restarts };
        let found = Search::run(Four::new(has_grown), bounds, Some((rule, loss)));
        println!("without {rule:?}: {:?}", found.expect_err("the model does not need the rule"));
    }
}

/// A search from the start takes minutes, so this one begins where the mark has committed.
#[test]
fn a_growing_group_loses_an_entry_if_a_lost_store_may_tell_of_the_mark() {
    use four::Step::*;
    let search = |without: Option<four::Rule>| {
        let mut steps = [
            Propose { leader: 0, is_mark: true },
            Replicate { leader: 0, follower: 1, length: 1 },
            Stand(1),
            RestartEmpty { replica: 1 },
            Ask { replica: 1, peer: 3 },
            Replicate { leader: 0, follower: 3, length: 1 },
        ]
        .into_iter();
        let start = steps.try_fold(Four::new(false), |group, step| group.after(step, without));
        let without = without.map(|rule| (rule, LeaderLacksConfirmedEntry));
        Search::run(start.unwrap(), parse("1,2,2"), without)
    };
    search(None).unwrap();
    search(Some(four::Rule::OnlyKeptStoresTellOfFour)).expect_err("it does not need the rule");
}
