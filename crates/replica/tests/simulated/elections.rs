//! How soon a silent leader is replaced, and that one which is only late is not.

use crate::cluster::{CALM, Cluster};
use crate::{commits_within, serving};

fn stall(cluster: &mut Cluster, index: usize, duration_ms: u64) {
    cluster.processes[index].as_mut().unwrap().paused_until_ms = cluster.now_ms + duration_ms;
    cluster.run_for(duration_ms);
}

fn is_replaced_within(cluster: &mut Cluster, within_ms: u64) -> bool {
    let (leader, term) = (cluster.leader().unwrap(), cluster.newest_term());
    cluster.isolate(leader);
    cluster.reaches(within_ms, |it| it.newest_term() > term)
}

/// Quietly, as that is quicker to simulate.
fn forget_lateness(cluster: &mut Cluster) {
    cluster.conditions.load = 0.0;
    cluster.run_for(61_000);
    cluster.conditions = CALM;
    cluster.run_for(2500);
}

#[test]
fn a_punctual_leader_is_replaced_within_400_ms_whichever_it_is() {
    for seed in 0..30 {
        let (mut cluster, _) = serving(seed);
        // The ticks of the three fall out of step.
        (0..3)
            .for_each(|index| stall(&mut cluster, index, 51 + (seed * 7 + 13 * index as u64) % 9));
        for _ in 0..3 {
            forget_lateness(&mut cluster);
            cluster.run_for(seed * 11);
            assert!(is_replaced_within(&mut cluster, 400), "seed {seed}");
            cluster.run_for(2000);
            cluster.cut = Default::default();
        }
    }
}

#[test]
fn the_second_in_turn_does_not_wait_for_a_first_whose_log_is_shorter() {
    for seed in 0..30 {
        let (mut cluster, leader) = serving(seed);
        forget_lateness(&mut cluster);
        cluster.cut[leader][usize::from(leader == 0)] = true;
        for _ in 0..60 {
            cluster.propose_on_leader(false);
            cluster.run_for(2);
        }
        assert!(is_replaced_within(&mut cluster, 340), "seed {seed}");
    }
}

#[test]
fn a_leader_that_grows_ever_later_is_not_replaced() {
    for seed in 0..30 {
        let (mut cluster, leader) = serving(seed);
        let term = cluster.newest_term();
        for duration_ms in [100, 150, 200, 250, 300, 350, 400, 400] {
            cluster.run_for(1000 + seed * 7);
            stall(&mut cluster, leader, duration_ms);
        }
        cluster.run_for(1000);
        assert_eq!(cluster.newest_term(), term, "seed {seed}");
        forget_lateness(&mut cluster);
        assert!(is_replaced_within(&mut cluster, 500), "seed {seed}");
    }
}

#[test]
fn a_leader_that_stalls_over_a_returning_replica_is_not_replaced() {
    for seed in 0..30 {
        let (mut cluster, leader) = serving(seed);
        forget_lateness(&mut cluster);
        let (term, returning) = (cluster.newest_term(), (leader + 1) % 3);
        cluster.crash(returning);
        cluster.run_for(1000);
        cluster.start(returning);
        cluster.run_for(2000 + seed * 7);
        stall(&mut cluster, leader, 450);
        cluster.run_for(1000);
        assert_eq!(cluster.newest_term(), term, "seed {seed}");
    }
}

#[test]
fn a_false_election_is_not_repeated() {
    for seed in 0..30 {
        let (mut cluster, leader) = serving(seed);
        let first_term = cluster.newest_term();
        cluster.run_for(2500);
        stall(&mut cluster, leader, 600);
        cluster.run_for(3000 + seed * 7);
        let (leader, term) = (cluster.leader().unwrap(), cluster.newest_term());
        assert!(term > first_term, "seed {seed}");
        stall(&mut cluster, leader, 420);
        cluster.run_for(1000);
        assert_eq!(cluster.newest_term(), term, "seed {seed}");
    }
}

#[test]
fn a_leader_that_may_have_been_replaced_bears_its_partners_silence_for_less() {
    for seed in 0..4 {
        let (mut cluster, leader) = serving(seed);
        cluster.conditions.load = 0.005;
        cluster.isolate((leader + 1) % 3);
        cluster.run_for(2000);
        cluster.isolate((leader + 2) % 3);
        assert!(cluster.reaches(12_000, |it| !it.believes_it_leads(leader)), "seed {seed}");
    }
}

#[test]
fn a_leader_sits_out_its_partners_silence_only_if_the_third_is_gone_and_not_for_ever() {
    // The third is marked as away after 10 s.
    for (seed, gone_ms) in (0..12).zip([0, 2000, 15_000].into_iter().cycle()) {
        let (mut cluster, leader) = serving(seed);
        cluster.conditions.load = 0.005;
        let (term, [third, partner]) = (cluster.newest_term(), [1, 2].map(|it| (leader + it) % 3));
        cluster.isolate(third);
        cluster.run_for(gone_ms);
        cluster.isolate(partner);
        let stands_down = |it: &Cluster| !it.believes_it_leads(leader);
        if gone_ms == 0 {
            assert!(cluster.reaches(1500, stands_down), "seed {seed}");
            continue;
        }
        assert!(!cluster.reaches(9000, stands_down), "seed {seed}");
        (cluster.cut[leader][partner], cluster.cut[partner][leader]) = (false, false);
        assert!(commits_within(&mut cluster, 1000) && cluster.newest_term() == term, "seed {seed}");
        cluster.run_for(10_000);
        cluster.isolate(partner);
        // By now the third is marked, so that no other leader can be serving.
        assert!(!cluster.reaches(29_000, stands_down), "seed {seed}");
        assert!(cluster.reaches(3000, stands_down), "seed {seed}");
    }
}
