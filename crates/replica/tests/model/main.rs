//! Every run of a small model of Raft with recovery (R17) and pairs, within bounds.
//!
//! `BOUNDS=3,3,1 cargo test --release -p tallyfern-replica --test model -- --nocapture` sets the
//! most log entries, terms and restarts.

mod group;

use std::collections::HashSet;
use std::hash::{Hash, Hasher};

use group::{Bounds, Group, Loss, Rule, Step};

/// Each takes a few seconds.
const QUICK: &str = "2,2,1 1,2,2";

/// Stands for a state. Among 100 million states, two share one with a chance of 0.03%.
#[derive(Default)]
struct Fingerprint(u64);

impl Hasher for Fingerprint {
    fn write(&mut self, bytes: &[u8]) {
        bytes.iter().for_each(|&byte| self.write_u64(byte.into()));
    }

    fn write_u64(&mut self, number: u64) {
        let mixed = (self.0 ^ number).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        self.0 = mixed ^ mixed >> 29;
    }

    fn write_usize(&mut self, number: usize) {
        self.write_u64(number as u64);
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

struct Search {
    bounds: Bounds,
    /// With a rule taken out, it looks for one kind of loss alone.
    without: Option<(Rule, Loss)>,
    seen: HashSet<u64>,
    path: Vec<Step>,
}

impl Search {
    /// The number of states, or a loss and the steps that lead to it.
    fn run(bounds: Bounds, without: Option<(Rule, Loss)>) -> Result<usize, (Loss, Vec<Step>)> {
        let mut search = Self { bounds, without, seen: HashSet::new(), path: Vec::new() };
        search.visit(Group::new()).map(|()| search.seen.len()).map_err(|loss| (loss, search.path))
    }

    fn visit(&mut self, group: Group) -> Result<(), Loss> {
        let mut fingerprint = Fingerprint::default();
        group.hash(&mut fingerprint);
        if !self.seen.insert(fingerprint.finish()) {
            return Ok(());
        }
        let (without, sought) = self.without.unzip();
        for step in group.steps(self.bounds, without) {
            self.path.push(step);
            match group.after(step, without) {
                Err(loss) if sought.is_some_and(|it| it != loss) => {}
                next => self.visit(next?)?,
            }
            self.path.pop();
        }
        Ok(())
    }
}

fn parse(text: &str) -> Bounds {
    let numbers: Vec<u8> = text.split(',').map(|it| it.parse().unwrap()).collect();
    let [entries, terms, restarts] = numbers[..] else { panic!("BOUNDS looks like 3,3,1") };
    Bounds { entries, terms, restarts }
}

#[test]
fn no_run_loses_a_confirmed_entry_or_has_two_leaders_in_a_term() {
    for bounds in std::env::var("BOUNDS").unwrap_or(QUICK.into()).split(' ').map(parse) {
        println!("{bounds:?}: {} states", Search::run(bounds, None).unwrap());
    }
}

#[test]
fn some_run_does_if_any_one_rule_is_taken_out() {
    use Loss::{ConfirmedEntryReplaced, LeaderLacksConfirmedEntry, TwoLeadersInATerm};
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
        let found = Search::run(Bounds { entries, terms, restarts }, Some((rule, loss)));
        println!("without {rule:?}: {:?}", found.expect_err("the model does not need the rule"));
    }
}
